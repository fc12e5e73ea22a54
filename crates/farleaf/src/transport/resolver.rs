//! Resolves host names on temporary threads, since `getaddrinfo` blocks.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, OnceLock};

use super::signal::WorkerWaker;

/// The socket addresses of a `HOST:PORT` string, once they are known.
pub(super) type Resolution = Arc<OnceLock<io::Result<Vec<SocketAddr>>>>;

/// Results are not cached, because a replaced server can keep its name and change its address.
pub(super) struct Resolver {
    waker: WorkerWaker,
    /// Connections share a running lookup, so a stalled name server costs one thread per name.
    running: HashMap<String, Resolution>,
}

impl Resolver {
    pub(super) fn new(waker: WorkerWaker) -> Self {
        Self { waker, running: HashMap::new() }
    }

    /// Starts to resolve `address`. The driver is woken when the result is set.
    pub(super) fn resolve_address(&mut self, address: &str) -> Resolution {
        if let Ok(numeric) = address.parse() {
            return Arc::new(OnceLock::from(Ok(vec![numeric])));
        }
        self.running.retain(|_, resolution| resolution.get().is_none());
        let start_lookup = || {
            let resolution = Resolution::default();
            let (name, output, waker) =
                (address.to_owned(), resolution.clone(), self.waker.clone());
            let thread = std::thread::Builder::new().name("farleaf-resolve".to_owned());
            if let Err(error) = thread.spawn(move || {
                output.get_or_init(|| name.to_socket_addrs().map(Vec::from_iter));
                waker.wake();
            }) {
                resolution.get_or_init(|| Err(error));
            }
            resolution
        };
        self.running.entry(address.to_owned()).or_insert_with(start_lookup).clone()
    }
}
