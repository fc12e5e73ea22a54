//! The message to a connection beyond the limit.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use farleaf_tls::{TlsAcceptor, TlsCodec};

use crate::threads::start_thread;

/// This many connections wait for their handshake. A further one is closed without the message.
const MAX_WAITING_COUNT: usize = 8;
/// The handshakes run one at a time, so each has only this long.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum Refuser {
    Plain(&'static [u8]),
    /// The queue of the thread that runs the handshakes. That thread ends with it.
    Tls(SyncSender<TcpStream>),
}

impl Refuser {
    pub(crate) fn start(message: &'static [u8], tls: Option<TlsAcceptor>) -> io::Result<Self> {
        let Some(tls) = tls else { return Ok(Self::Plain(message)) };
        let (sender, receiver) = sync_channel(MAX_WAITING_COUNT);
        start_thread("refuser", move || {
            // A failure concerns only that client.
            receiver.into_iter().for_each(|it| _ = send_encrypted(it, tls.accept(), message));
        })?;
        Ok(Self::Tls(sender))
    }

    /// Sends the message and closes `stream`, without blocking.
    pub(crate) fn refuse_stream(&self, mut stream: TcpStream) -> io::Result<()> {
        match self {
            // The send buffer of a new socket is empty.
            Self::Plain(message) => stream.write_all(message),
            Self::Tls(sender) => sender.try_send(stream).map_err(io::Error::other),
        }
    }
}

fn send_encrypted(mut stream: TcpStream, mut codec: TlsCodec, message: &[u8]) -> io::Result<()> {
    let (deadline, mut records) = (Instant::now() + HANDSHAKE_TIMEOUT, [0; 16 << 10]);
    stream.set_write_timeout(Some(HANDSHAKE_TIMEOUT))?;
    stream.set_nodelay(true)?;
    while codec.get_channel_binding().is_none() {
        // A timeout of zero is an error.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        let length = stream.read(&mut records)?;
        if length == 0 || codec.decrypt(&records[..length], &mut Vec::new())? {
            return Ok(());
        }
        stream.write_all(&codec.encrypt(&[])?)?;
    }
    codec.queue_plaintext(message)?;
    codec.close();
    stream.write_all(&codec.encrypt(&[])?)
}
