//! The listener, buffered sockets and HTTP endpoints that the servers of Farleaf share.
//!
//! An [`Acceptor`] thread hands each new [`Socket`] to the [`Inbox`] of the event loop that has the
//! fewest. A [`PolledListener`] lets a loop accept for itself.

mod acceptor;
mod activity;
mod byte_queue;
mod http;
mod listener;
mod refusal;
mod socket;
mod threads;

pub use acceptor::{Acceptor, Inbox, InboxSender, PolledListener, create_inbox};
pub use activity::Activity;
pub use byte_queue::ByteQueue;
pub use http::{Endpoints, HttpServer};
pub use listener::{BoundSocket, bind_listener};
pub use socket::Socket;
pub use threads::start_thread;
