//! Opens a listening socket.

use std::fmt::Display;
use std::io;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Type};

/// A whole cluster can connect at once. The kernel lowers this to `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;

/// A socket that has its port and refuses connections, for a server that is still starting.
#[derive(Debug)]
pub struct BoundSocket {
    socket: socket2::Socket,
    address: SocketAddr,
}

impl BoundSocket {
    /// Binds to `address`, and raises the limit on open files of the process to its hard limit.
    ///
    /// `missing_secret` names the secret of the server if none is set. Only a loopback address is
    /// accepted then.
    pub fn bind(address: &str, missing_secret: Option<&str>) -> io::Result<Self> {
        resolve_and_bind(address, missing_secret).map_err(|error| add_address(error, address))
    }

    /// Returns the address, with the port that the kernel chose for port 0.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Starts to listen.
    pub fn listen(self) -> io::Result<TcpListener> {
        self.socket.listen(BACKLOG).map_err(|error| add_address(error, self.address))?;
        Ok(self.socket.into())
    }
}

/// As [`BoundSocket::bind`], and listens at once.
pub fn bind_listener(address: &str, missing_secret: Option<&str>) -> io::Result<TcpListener> {
    BoundSocket::bind(address, missing_secret)?.listen()
}

fn add_address(error: io::Error, address: impl Display) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
}

fn resolve_and_bind(address: &str, missing_secret: Option<&str>) -> io::Result<BoundSocket> {
    // Clients that try one address of a name such as `localhost` try IPv4.
    let address = address.to_socket_addrs()?.min_by_key(SocketAddr::is_ipv6);
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    if let Some(secret) = missing_secret
        && !address.ip().to_canonical().is_loopback()
    {
        let message = format!("an address beyond loopback requires {secret}");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

    let socket = socket2::Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    let address = socket.local_addr()?.as_socket().ok_or(io::ErrorKind::AddrNotAvailable)?;
    Ok(BoundSocket { socket, address })
}
