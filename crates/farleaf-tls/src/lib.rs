//! TLS for the non-blocking connections of Farleaf.
//!
//! A [`TlsCodec`] converts between plaintext and TLS records, and does no I/O. A server creates one for each
//! connection from its [`TlsAcceptor`].
//!
//! The links to memory servers need no certificates. A server has a random key, which a client accepts
//! unseen. Both then prove that they have the token of the pool, and each proof covers the
//! [channel binding](TlsCodec::get_channel_binding) of its own TLS session. A machine in between has two
//! sessions with different bindings, so neither side accepts the proof that it relays.

mod acceptor;
mod codec;
mod link;

pub use acceptor::TlsAcceptor;
pub use codec::{ChannelBinding, TlsCodec};
