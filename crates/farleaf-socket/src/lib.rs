//! The listener and the buffered sockets that the servers of Farleaf share.
//!
//! An [`Acceptor`] thread hands each new [`Socket`] to the [`Inbox`] of the event loop that has the
//! fewest.

mod acceptor;
mod listener;
mod socket;

pub use acceptor::{Acceptor, Inbox, InboxSender, create_inbox};
pub use listener::bind_listener;
pub use socket::Socket;
