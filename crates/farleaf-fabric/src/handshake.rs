//! The handshake that starts every connection to a memory server.
//!
//! It is three messages of [`MESSAGE_BYTES`], and the server sends first:
//!
//! 1. The server sends its nonce, whether it has a token, and whether it uses TLS.
//! 2. The client sends its nonce, an HMAC-SHA256 of both nonces under the token, and whether it reads clock notices.
//! 3. The server sends its verdict and, if the client's proof holds, a proof of its own and a [`ClockReading`].
//!
//! The token is never sent. Frames follow the third message. With TLS, a session starts after the first
//! message, and both proofs also cover its channel binding. So the token authenticates that session, and a
//! client that was told to omit TLS is refused.

use std::sync::Arc;

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;

use crate::Timestamp;
use crate::wire::WIRE_VERSION;

/// Size of every handshake message.
pub const MESSAGE_BYTES: usize = 64;

/// One handshake message: magic (8 bytes), the lowest wire version of its sender (4), flag (1), the number of
/// higher versions that the sender supports (1), the TLS flag (1), the flag of clock notices (1), nonce (16) and proof (32).
/// The size, the magic and the position of the versions are the same in every wire version. A connection uses the highest
/// version of both sides.
pub type Message = [u8; MESSAGE_BYTES];
/// Bytes from a cryptographic random generator, used for one handshake only.
pub type Nonce = [u8; 16];

type Proof = [u8; 32];

const MAGIC: &[u8; 8] = b"FARLEAF\n";
const CLOCK_NOTICE_FLAG_INDEX: usize = 15;
// Distinct labels keep the proof of one side from being replayed as that of the other.
const CLIENT_LABEL: &[u8] = b"farleaf client";
const SERVER_LABEL: &[u8] = b"farleaf server";

/// The shared secret of a pool. Its `Debug` output is redacted.
#[derive(Clone)]
pub struct Token(Arc<[u8]>);

impl Token {
    /// Creates a token from `secret` without a byte order mark and its surrounding ASCII whitespace,
    /// such as the line end of a file. Returns `None` if nothing remains.
    pub fn new(secret: impl AsRef<[u8]>) -> Option<Self> {
        let secret = secret.as_ref();
        let secret = secret.strip_prefix("\u{feff}".as_bytes()).unwrap_or(secret).trim_ascii();
        (!secret.is_empty()).then(|| Self(secret.into()))
    }

    /// Returns the secret, to pass it to a child process. Never log it.
    pub fn expose_secret(&self) -> &[u8] {
        &self.0
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Token(<redacted>)")
    }
}

/// Why a handshake failed. A retry gives the same result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum HandshakeError {
    #[error("the peer does not speak the Farleaf memory protocol")]
    WrongProtocol,
    #[error(
        "the peer has wire version {peer}, and this process has wire version {local}{}",
        describe_migration(*peer)
    )]
    VersionMismatch { local: u32, peer: u32 },
    #[error("the memory server requires a token, and none is set (FARLEAF_TOKEN)")]
    MissingToken,
    #[error("a token is set (FARLEAF_TOKEN), but the memory server has none")]
    UnexpectedToken,
    #[error("the token differs from that of the memory server")]
    WrongToken,
}

/// Returns the steps that carry over the pool of a server with `peer_version`, if it is older.
fn describe_migration(peer_version: u32) -> &'static str {
    match peer_version {
        1 | 2 => {
            ". It runs Farleaf 0.4.1 or earlier, whose pools this version cannot use. To migrate, \
             keep those memory servers running, stop all writers, and run `farleaf dump FILE` with \
             their executable. Then start memory servers of this version on other ports and with \
             another --data-dir, and run `farleaf init` and `farleaf restore FILE` with this version"
        }
        3 => {
            ". It runs Farleaf 0.5.0. To upgrade in place, stop all compute servers and then all memory \
             servers gracefully, start them with this version and the same --data-dir, and run \
             `farleaf upgrade`"
        }
        _ => "",
    }
}

#[derive(Default)]
struct Fields {
    /// In the first message, whether the server has a token. In the third, whether it accepts.
    flag: bool,
    uses_tls: bool,
    nonce: Nonce,
    proof: Proof,
}

impl Fields {
    fn encode(&self) -> Message {
        let mut message = [0; MESSAGE_BYTES];
        message[..8].copy_from_slice(MAGIC);
        message[8..12].copy_from_slice(&WIRE_VERSION.to_le_bytes());
        message[12] = self.flag.into();
        message[14] = self.uses_tls.into();
        message[16..32].copy_from_slice(&self.nonce);
        message[32..].copy_from_slice(&self.proof);
        message
    }

    fn decode(message: &Message) -> Result<Self, HandshakeError> {
        if !message.starts_with(MAGIC) {
            return Err(HandshakeError::WrongProtocol);
        }
        let peer = u32::from_le_bytes([message[8], message[9], message[10], message[11]]);
        if !(peer..=peer.saturating_add(message[13].into())).contains(&WIRE_VERSION) {
            return Err(HandshakeError::VersionMismatch { local: WIRE_VERSION, peer });
        }
        let mut fields =
            Self { flag: message[12] != 0, uses_tls: message[14] != 0, ..Self::default() };
        fields.nonce.copy_from_slice(&message[16..32]);
        fields.proof.copy_from_slice(&message[32..]);
        Ok(fields)
    }
}

/// The time of a memory server. It takes the place of the nonce in the third message, which releases up to 0.6.0
/// leave zero and ignore.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClockReading {
    /// Identifies the origin of `time`. It is not 0.
    pub clock_id: u64,
    /// The time on a monotonic clock.
    pub time: Timestamp,
}

impl ClockReading {
    /// Adds the reading to the third `message` of a successful handshake.
    pub fn encode(self, message: &mut Message) {
        let words = [self.clock_id, self.time.0].map(u64::to_le_bytes);
        message[16..32].copy_from_slice(words.as_flattened());
    }

    /// Returns the reading in the third `message`, if it has one.
    pub fn decode(message: &Message) -> Option<Self> {
        let [clock_id, time] = [2, 3].map(|index| u64::from_le_bytes(message.as_chunks().0[index]));
        (clock_id != 0).then_some(Self { clock_id, time: Timestamp(time) })
    }
}

/// Makes the `message` of a client ask for each [`ClockNotice`](crate::wire::ClockNotice). A server that has none
/// ignores the flag.
pub fn request_clock_notices(message: &mut Message) {
    message[CLOCK_NOTICE_FLAG_INDEX] = 1;
}

/// Returns whether the `message` of a client asks for clock notices.
pub fn are_clock_notices_requested(message: &Message) -> bool {
    message[CLOCK_NOTICE_FLAG_INDEX] != 0
}

/// Returns whether the first `message` of a server announces TLS.
pub fn is_tls_announced(message: &Message) -> bool {
    Fields::decode(message).is_ok_and(|fields| fields.uses_tls)
}

fn create_mac(
    token: Option<&Token>,
    label: &[u8],
    nonces: [Nonce; 2],
    channel_binding: &[u8],
) -> Hmac<Sha256> {
    Hmac::new_from_slice(token.map_or(&[], Token::expose_secret))
        .expect("HMAC accepts a key of any length")
        .chain_update(label)
        .chain_update(nonces.as_flattened())
        .chain_update(channel_binding)
}

/// The client's side of a handshake.
#[derive(Debug)]
pub struct ClientHandshake {
    token: Option<Token>,
    nonce: Nonce,
    server_nonce: Option<Nonce>,
    channel_binding: Vec<u8>,
}

impl ClientHandshake {
    /// Starts a handshake. The caller then waits for a message from the server.
    pub fn new(token: Option<Token>, nonce: Nonce) -> Self {
        Self { token, nonce, server_nonce: None, channel_binding: Vec::new() }
    }

    /// Makes the proofs cover a TLS session. Call it before the first message is handled.
    pub fn bind_channel(&mut self, channel_binding: &[u8]) {
        self.channel_binding = channel_binding.to_vec();
    }

    /// Handles a message from the server. `Some` is a message to send, after which the caller waits
    /// for the next one. `None` means that the handshake is complete.
    pub fn handle_message(&mut self, message: &Message) -> Result<Option<Message>, HandshakeError> {
        let fields = Fields::decode(message)?;
        let token = self.token.as_ref();
        if let Some(server_nonce) = self.server_nonce {
            let mac =
                create_mac(token, SERVER_LABEL, [server_nonce, self.nonce], &self.channel_binding);
            let is_verified = fields.flag && mac.verify_slice(&fields.proof).is_ok();
            return if is_verified { Ok(None) } else { Err(HandshakeError::WrongToken) };
        }
        match (token, fields.flag) {
            (None, true) => return Err(HandshakeError::MissingToken),
            (Some(_), false) => return Err(HandshakeError::UnexpectedToken),
            _ => self.server_nonce = Some(fields.nonce),
        }
        let mac =
            create_mac(token, CLIENT_LABEL, [fields.nonce, self.nonce], &self.channel_binding);
        let proof = mac.finalize().into_bytes().into();
        Ok(Some(Fields { nonce: self.nonce, proof, ..Fields::default() }.encode()))
    }
}

/// The server's side of a handshake.
#[derive(Debug)]
pub struct ServerHandshake {
    tokens: Vec<Token>,
    nonce: Nonce,
    channel_binding: Vec<u8>,
}

impl ServerHandshake {
    /// Starts a handshake that accepts any of `tokens`, and returns the first message to send.
    pub fn start(tokens: impl IntoIterator<Item = Token>, nonce: Nonce) -> (Self, Message) {
        let tokens = Vec::from_iter(tokens);
        let message = Fields { flag: !tokens.is_empty(), nonce, ..Fields::default() }.encode();
        (Self { tokens, nonce, channel_binding: Vec::new() }, message)
    }

    /// Returns the first message of a server that uses TLS.
    pub fn announce_tls(&self) -> Message {
        let flag = !self.tokens.is_empty();
        Fields { flag, uses_tls: true, nonce: self.nonce, ..Fields::default() }.encode()
    }

    /// Makes the proofs cover a TLS session. Call it before [`ServerHandshake::finish`].
    pub fn bind_channel(&mut self, channel_binding: &[u8]) {
        self.channel_binding = channel_binding.to_vec();
    }

    /// Handles the client's message. Returns the last message, which is sent in either case, and
    /// whether the client is authenticated.
    pub fn finish(&self, message: &Message) -> (Message, Result<(), HandshakeError>) {
        match self.verify_client(message) {
            Ok(proof) => (Fields { flag: true, proof, ..Fields::default() }.encode(), Ok(())),
            Err(error) => (Fields::default().encode(), Err(error)),
        }
    }

    /// Returns the server's proof if the client's proof holds.
    fn verify_client(&self, message: &Message) -> Result<Proof, HandshakeError> {
        let fields = Fields::decode(message)?;
        let nonces = [self.nonce, fields.nonce];
        let create_mac = |token, label| create_mac(token, label, nonces, &self.channel_binding);
        let token = (self.tokens.iter().map(Some))
            .chain(self.tokens.is_empty().then_some(None))
            .find(|&token| create_mac(token, CLIENT_LABEL).verify_slice(&fields.proof).is_ok())
            .ok_or(HandshakeError::WrongToken)?;
        Ok(create_mac(token, SERVER_LABEL).finalize().into_bytes().into())
    }
}
