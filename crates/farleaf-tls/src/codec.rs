//! One TLS session.

use std::io::{self, BufRead, ErrorKind, Write};

use rustls::{Connection, SupportedCipherSuite};

/// The plaintext of one record.
const MAX_RECORD_BYTES: usize = 16 << 10;
/// rustls refuses a longer message of the handshake.
const MAX_BUFFERED_BYTES: usize = 64 << 10;
/// The records that a closing connection may need for its last replies.
const RECORD_MARGIN: u64 = 1 << 18;

/// The `tls-exporter` value of RFC 9266, which only the two ends of one session know.
pub type ChannelBinding = [u8; 32];

/// Converts between the plaintext and the records of one TLS session. It buffers only an incomplete record,
/// and the plaintext that precedes the end of the handshake.
pub struct TlsCodec {
    connection: Box<Connection>,
    /// The bytes that have arrived since the last plaintext.
    undecrypted_length: usize,
    /// The records with plaintext that were sent.
    record_count: u64,
}

impl TlsCodec {
    pub(crate) fn new(connection: impl Into<Connection>) -> Self {
        let mut connection = Box::new(connection.into());
        connection.set_buffer_limit(None);
        Self { connection, undecrypted_length: 0, record_count: 0 }
    }

    /// Returns the records of `plaintext`, after any that the session itself has to send.
    pub fn encrypt(&mut self, plaintext: &[u8]) -> io::Result<Vec<u8>> {
        let mut records = Vec::new();
        self.queue_plaintext(plaintext)?;
        self.write_records(&mut records)?;
        Ok(records)
    }

    /// Encrypts `plaintext`, and keeps its records for [`TlsCodec::write_records`].
    pub fn queue_plaintext(&mut self, plaintext: &[u8]) -> io::Result<()> {
        self.record_count += plaintext.len().div_ceil(MAX_RECORD_BYTES) as u64;
        self.connection.writer().write_all(plaintext)
    }

    /// Returns whether the session should be closed, because it will soon fail. TLS 1.2 cannot change its keys, and
    /// AES-GCM permits only so many records under one key.
    #[inline]
    pub fn is_near_record_limit(&self) -> bool {
        self.record_count >= RECORD_MARGIN
            && matches!(self.connection.negotiated_cipher_suite(),
            Some(SupportedCipherSuite::Tls12(suite)) if self.record_count + RECORD_MARGIN >= suite.common.confidentiality_limit)
    }

    /// Returns about how many received bytes the session holds, in an incomplete handshake or record.
    #[inline]
    pub fn estimate_buffered_bytes(&self) -> usize {
        self.undecrypted_length.min(MAX_BUFFERED_BYTES)
    }

    /// Passes all records to `output` by vectored writes, which must not block.
    pub fn write_records(&mut self, output: &mut dyn Write) -> io::Result<()> {
        while self.connection.wants_write() {
            self.connection.write_tls(output)?;
        }
        Ok(())
    }

    /// Appends the plaintext of `records` to `plaintext`, and returns whether the peer has closed the
    /// session. Call [`TlsCodec::encrypt`] afterwards, since the handshake may have to answer.
    pub fn decrypt(&mut self, mut records: &[u8], plaintext: &mut Vec<u8>) -> io::Result<bool> {
        self.undecrypted_length += records.len();
        while !records.is_empty() {
            self.connection.read_tls(&mut records)?;
            self.connection.process_new_packets().map_err(io::Error::other)?;
            let mut reader = self.connection.reader();
            loop {
                let length = match reader.fill_buf() {
                    Ok([]) => return Ok(true),
                    Ok(chunk) => {
                        plaintext.extend_from_slice(chunk);
                        self.undecrypted_length = 0;
                        chunk.len()
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(error) => return Err(error),
                };
                reader.consume(length);
            }
        }
        Ok(false)
    }

    /// Makes the next [`TlsCodec::encrypt`] close the session.
    pub fn close(&mut self) {
        self.connection.send_close_notify();
    }

    /// Returns the channel binding, or `None` until the handshake is complete.
    pub fn get_channel_binding(&self) -> Option<ChannelBinding> {
        self.connection.export_keying_material([0; _], b"EXPORTER-Channel-Binding", None).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TlsAcceptor;

    fn connect(acceptor: &TlsAcceptor) -> (TlsCodec, TlsCodec) {
        let (mut client, mut server) = (TlsCodec::connect_link(), acceptor.accept());
        assert_eq!(client.get_channel_binding(), None);
        while server.get_channel_binding().is_none() {
            server.decrypt(&client.encrypt(&[]).unwrap(), &mut Vec::new()).unwrap();
            client.decrypt(&server.encrypt(&[]).unwrap(), &mut Vec::new()).unwrap();
        }
        (client, server)
    }

    #[test]
    fn only_the_two_ends_of_a_session_share_a_channel_binding() {
        let acceptor = TlsAcceptor::for_links().unwrap();
        let ((client, server), (other_client, _)) = (connect(&acceptor), connect(&acceptor));
        assert_eq!(client.get_channel_binding(), server.get_channel_binding());
        assert_ne!(client.get_channel_binding(), other_client.get_channel_binding());
    }

    #[test]
    fn plaintext_survives_any_division_of_its_records() {
        let (mut client, mut server) = connect(&TlsAcceptor::for_links().unwrap());
        let expected: Vec<u8> = (0..200_000).map(|index| (index % 251) as u8).collect();
        for chunk_length in [1, 1000, 17_000, usize::MAX] {
            let mut plaintext = Vec::new();
            for chunk in client.encrypt(&expected).unwrap().chunks(chunk_length) {
                assert!(!server.decrypt(chunk, &mut plaintext).unwrap());
            }
            assert!(plaintext == expected, "chunk_length {chunk_length}");
        }
        client.close();
        assert!(server.decrypt(&client.encrypt(&[]).unwrap(), &mut Vec::new()).unwrap());
    }

    #[test]
    fn a_changed_record_is_an_error() {
        let (mut client, mut server) = connect(&TlsAcceptor::for_links().unwrap());
        let (mut records, mut plaintext) = (client.encrypt(b"frame").unwrap(), Vec::new());
        records[6] ^= 1;
        assert!(server.decrypt(&records, &mut plaintext).is_err());
        assert_eq!(plaintext, []);
    }
}
