//! A loopback TCP proxy whose owner can observe, delay or hold the bytes in transit.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Instant;

/// One direction of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Direction {
    ToServer,
    ToClient,
}

/// One connection through a proxy.
pub struct Connection {
    /// The address of the client.
    pub client: SocketAddr,
    /// The address of the proxy.
    pub proxy: SocketAddr,
    /// When the proxy accepted it.
    pub accepted_at: Instant,
}

type Hook = dyn Fn(&Connection, Direction, &[u8]) + Send + Sync;

/// The stable address of one server. Dropping it closes the listener.
pub struct Proxy(Arc<State>);

struct State {
    address: SocketAddr,
    upstream: Mutex<Option<SocketAddr>>,
    is_stopped: AtomicBool,
    max_chunk_bytes: usize,
    hook: Box<Hook>,
}

impl Proxy {
    /// Starts a proxy for the server at `upstream` on an ephemeral port. It calls `hook` before it forwards a chunk
    /// of up to `max_chunk_bytes`, and without bytes before it forwards a connection attempt or a close.
    pub fn start(
        upstream: SocketAddr,
        max_chunk_bytes: usize,
        hook: impl Fn(&Connection, Direction, &[u8]) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let state = Arc::new(State {
            address: listener.local_addr()?,
            upstream: Mutex::new(Some(upstream)),
            is_stopped: AtomicBool::new(false),
            max_chunk_bytes,
            hook: Box::new(hook),
        });
        let proxy = Self(state.clone());
        thread::spawn(move || {
            while let Ok((stream, client)) = listener.accept()
                && !state.is_stopped.load(Ordering::Relaxed)
            {
                let connection =
                    Connection { client, proxy: state.address, accepted_at: Instant::now() };
                let state = state.clone();
                thread::spawn(move || state.serve_connection(&connection, &stream));
            }
        });
        Ok(proxy)
    }

    /// Returns the address that clients connect to.
    pub fn get_address(&self) -> SocketAddr {
        self.0.address
    }

    /// Sends later connections to `upstream`, or closes them. The port of a killed server must not be
    /// used, since another process may take it.
    pub fn set_upstream(&self, upstream: Option<SocketAddr>) {
        *self.0.upstream.lock().expect("no thread panics with this lock") = upstream;
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::Relaxed);
        // The connection wakes the thread that waits in `accept`.
        let _ = TcpStream::connect(self.0.address);
    }
}

impl State {
    fn serve_connection(&self, connection: &Connection, client: &TcpStream) -> io::Result<()> {
        (self.hook)(connection, Direction::ToServer, &[]);
        let upstream = *self.upstream.lock().expect("no thread panics with this lock");
        let server = upstream
            .map_or(Err(io::ErrorKind::ConnectionRefused.into()), TcpStream::connect)
            .inspect_err(|_| (self.hook)(connection, Direction::ToClient, &[]))?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| self.forward_bytes(connection, Direction::ToClient, &server, client));
            self.forward_bytes(connection, Direction::ToServer, client, &server);
        });
        Ok(())
    }

    fn forward_bytes(
        &self,
        connection: &Connection,
        direction: Direction,
        mut source: &TcpStream,
        mut target: &TcpStream,
    ) {
        let mut buffer = vec![0; self.max_chunk_bytes];
        loop {
            let length = source.read(&mut buffer).unwrap_or(0);
            (self.hook)(connection, direction, &buffer[..length]);
            if length == 0 || target.write_all(&buffer[..length]).is_err() {
                let _ = target.shutdown(Shutdown::Both);
                return;
            }
        }
    }
}
