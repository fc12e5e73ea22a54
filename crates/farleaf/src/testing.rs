//! A formatted pool inside the test process, reached over loopback TCP. It needs the `testing`
//! feature. Every function panics on failure.

use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};

use farleaf_memory::Server;
pub use farleaf_memory::ServerOptions;
use farleaf_socket::BoundSocket;

use crate::{Options, admin};

/// Resolves the `HOST:PORT` string `address` with `lookup` instead of DNS, in the whole process.
pub fn override_lookup(
    address: &str,
    lookup: impl Fn() -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
) {
    crate::transport::resolver::set_lookup_function(address, Arc::new(lookup));
}

/// Discards the last known addresses of the `HOST:PORT` string `address`.
pub fn clear_cached_addresses(address: &str) {
    crate::transport::resolver::clear_cached_addresses(address);
}

/// Memory servers on threads of this process. Dropping the cluster stops them.
pub struct TestCluster {
    server_options: ServerOptions,
    addresses: Vec<String>,
    servers: Vec<Option<Server>>,
    /// The ports of the stopped servers, which the kernel would otherwise assign to the servers of other tests.
    reserved_ports: Vec<BoundSocket>,
}

impl TestCluster {
    /// Starts and formats three servers of 16 MiB.
    pub fn start() -> Self {
        Self::start_with(3, |_| {})
    }

    /// Starts and formats `server_count` servers. `configure` can change their settings.
    pub fn start_with(server_count: usize, configure: impl FnOnce(&mut ServerOptions)) -> Self {
        let cluster = Self::start_unformatted(server_count, configure);
        admin::format_pool(&cluster.get_options()).expect("new servers can be formatted");
        cluster
    }

    /// As [`TestCluster::start_with`], without formatting.
    pub fn start_unformatted(
        server_count: usize,
        configure: impl FnOnce(&mut ServerOptions),
    ) -> Self {
        let mut server_options = ServerOptions::new("127.0.0.1:0", 16 << 20);
        server_options.thread_count = 1;
        configure(&mut server_options);
        let mut cluster = Self {
            server_options,
            addresses: Vec::new(),
            servers: Vec::new(),
            reserved_ports: Vec::new(),
        };
        for _ in 0..server_count {
            cluster.start_server();
        }
        cluster
    }

    /// Returns default client options with the addresses and the token of this cluster.
    pub fn get_options(&self) -> Options {
        let token = self.server_options.token.as_ref();
        Options::new(&self.addresses)
            .with_token(token.map_or(&[][..], |token| token.expose_secret()))
    }

    /// Returns the address of each server, stopped ones included.
    pub fn get_addresses(&self) -> &[String] {
        &self.addresses
    }

    /// Starts one more server, which is not a member of the pool, and returns its address.
    pub fn start_server(&mut self) -> String {
        // A server prefaults its memory on every core. Many at once would stall the running servers of
        // other tests for long enough to be evicted.
        static START_LOCK: Mutex<()> = Mutex::new(());
        let _guard = START_LOCK.lock();
        let server = Server::start(self.server_options.clone()).expect("a memory server starts");
        let address = server.get_address().to_string();
        self.addresses.push(address.clone());
        self.servers.push(Some(server));
        address
    }

    /// Returns the leases that the running servers list, summed over those. One that has ended counts until
    /// it is released.
    pub fn count_leases(&self) -> usize {
        let memories = self.servers.iter().flatten().map(Server::get_memory);
        memories.map(|memory| memory.get_lease_table(Default::default()).leases.len()).sum()
    }

    /// Stops the server at `index`, as in a crash. Its address refuses connections until the cluster is dropped.
    pub fn stop_server(&mut self, index: usize) {
        self.servers[index] = None;
        self.reserved_ports.extend(BoundSocket::bind(&self.addresses[index], None));
    }
}
