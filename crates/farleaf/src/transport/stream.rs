//! A non-blocking connection to a memory server, with or without TLS.

use std::io::{self, ErrorKind};
use std::mem::MaybeUninit;

use farleaf_tls::TlsCodec;
use mio::net::TcpStream;
use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};

/// The most bytes of TLS records that one system call receives.
const RECORD_BUFFER_BYTES: usize = 64 << 10;

pub(super) struct Stream {
    pub(super) socket: TcpStream,
    pub(super) tls: Option<TlsCodec>,
}

impl Stream {
    /// Appends to `input` with one system call. Without TLS, it receives at most the spare capacity of `input`.
    /// The end of the stream is an error.
    #[inline]
    pub(super) fn receive(&mut self, input: &mut Vec<u8>) -> io::Result<Receipt> {
        let room = input.capacity() - input.len();
        match &mut self.tls {
            None => {
                let result = recv(&self.socket, spare_capacity(input), RecvFlags::empty());
                Receipt::new(result.map(|(length, _)| length), room)
            }
            Some(tls) => receive_records(&self.socket, tls, input),
        }
    }
}

fn receive_records(
    socket: &TcpStream,
    tls: &mut TlsCodec,
    input: &mut Vec<u8>,
) -> io::Result<Receipt> {
    let mut buffer = [MaybeUninit::uninit(); RECORD_BUFFER_BYTES];
    let result = recv(socket, &mut buffer, RecvFlags::empty()).map(|((records, _), _)| records);
    if let Ok(records) = &result {
        tls.decrypt(records, input)?;
    }
    Receipt::new(result.map(|records| records.len()), RECORD_BUFFER_BYTES)
}

/// How much one system call has received.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Receipt {
    Nothing,
    /// All bytes that had arrived. Further ones raise an event.
    Short,
    /// As many bytes as fit.
    Full,
}

impl Receipt {
    #[inline]
    fn new(result: Result<usize, Errno>, room: usize) -> io::Result<Self> {
        match result {
            Ok(0) => Err(io::Error::new(ErrorKind::UnexpectedEof, "closed by the memory server")),
            Ok(length) => Ok(if length < room { Self::Short } else { Self::Full }),
            Err(Errno::AGAIN) => Ok(Self::Nothing),
            Err(error) => Err(error.into()),
        }
    }
}
