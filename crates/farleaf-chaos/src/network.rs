//! A loopback TCP proxy in front of each memory server, which can cut any link in either direction.
//!
//! A cut holds bytes, connection attempts and closes in transit and delivers them when it heals, as
//! TCP does across a real partition. So every cut also tests that late frames are harmless.

use std::collections::HashSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use farleaf_launcher::proxy::{Connection, Direction, Proxy};
use parking_lot::{Mutex, RwLock};
use procfs::process::{FDTarget, Process};

const MAX_CHUNK_BYTES: usize = 64 << 10;
/// How often a held connection checks whether its cut has healed.
const HEAL_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// A set of links that carry nothing. `None` matches every value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cut {
    /// The process that opened the connection.
    pub(crate) process_id: Option<u32>,
    /// The addresses of the proxies.
    pub(crate) proxies: Option<Vec<SocketAddr>>,
    pub(crate) direction: Option<Direction>,
}

/// The local and remote ports of a connection.
type PortPair = (u16, u16);

struct ActiveCut {
    cut: Cut,
    is_healed: AtomicBool,
    /// The connections that `cut.process_id` is known to have had, and when they were last listed.
    connections: Mutex<(HashSet<PortPair>, Instant)>,
}

impl ActiveCut {
    fn affects(&self, connection: &Connection, direction: Direction) -> bool {
        self.cut.direction.is_none_or(|cut_direction| cut_direction == direction)
            && self.cut.proxies.as_ref().is_none_or(|it| it.contains(&connection.proxy))
            && self.cut.process_id.is_none_or(|process_id| {
                let (known, listed_at) = &mut *self.connections.lock();
                if *listed_at <= connection.accepted_at {
                    *listed_at = Instant::now();
                    known.extend(list_connections(process_id).unwrap_or_default());
                }
                known.contains(&(connection.client.port(), connection.proxy.port()))
            })
    }
}

/// Lists the IPv4 connections of a process, which takes milliseconds.
fn list_connections(process_id: u32) -> procfs::ProcResult<HashSet<PortPair>> {
    let process = Process::new(process_id as i32)?;
    let inodes: HashSet<u64> = (process.fd()?.flatten())
        .filter_map(
            |file| if let FDTarget::Socket(inode) = file.target { Some(inode) } else { None },
        )
        .collect();
    let sockets = process.tcp()?.into_iter().filter(|socket| inodes.contains(&socket.inode));
    Ok(sockets.map(|socket| (socket.local_address.port(), socket.remote_address.port())).collect())
}

/// The cuts that all proxies obey.
#[derive(Clone, Default)]
pub(crate) struct Network {
    cuts: Arc<RwLock<Vec<Arc<ActiveCut>>>>,
}

impl Network {
    pub(crate) fn add_cut(&self, cut: Cut) -> procfs::ProcResult<()> {
        let listed_at = Instant::now();
        let known = cut.process_id.map(list_connections).transpose()?.unwrap_or_default();
        let connections = Mutex::new((known, listed_at));
        self.cuts.write().push(Arc::new(ActiveCut { cut, is_healed: false.into(), connections }));
        Ok(())
    }

    pub(crate) fn heal_cuts(&self) {
        for active in self.cuts.write().drain(..) {
            active.is_healed.store(true, Ordering::Relaxed);
        }
    }

    /// Starts a proxy for the server at `upstream` on an ephemeral port.
    pub(crate) fn start_proxy(&self, upstream: SocketAddr) -> io::Result<Proxy> {
        let network = self.clone();
        Proxy::start(upstream, MAX_CHUNK_BYTES, move |connection, direction, _| {
            network.wait_until_open(connection, direction);
        })
    }

    fn wait_until_open(&self, connection: &Connection, direction: Direction) {
        let cuts = self.cuts.read().clone();
        for cut in cuts.iter().filter(|cut| cut.affects(connection, direction)) {
            while !cut.is_healed.load(Ordering::Relaxed) {
                thread::sleep(HEAL_POLL_INTERVAL);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{Ipv4Addr, TcpListener, TcpStream};

    use super::*;

    /// Returns a proxy and both ends of one connection through it.
    fn connect_through_proxy(network: &Network) -> (Proxy, TcpStream, TcpStream) {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let proxy = network.start_proxy(listener.local_addr().unwrap()).unwrap();
        let compute = TcpStream::connect(proxy.get_address()).unwrap();
        (proxy, compute, listener.accept().unwrap().0)
    }

    fn read_byte(mut stream: &TcpStream, timeout: Duration) -> Option<u8> {
        let mut byte = [0];
        stream.set_read_timeout(Some(timeout)).unwrap();
        stream.read_exact(&mut byte).ok().map(|()| byte[0])
    }

    const SHORT_TIMEOUT: Duration = Duration::from_millis(100);
    const LONG_TIMEOUT: Duration = Duration::from_secs(30);

    #[test]
    fn one_way_cut_holds_bytes_until_it_heals() {
        let network = Network::default();
        let (_proxy, mut compute, mut memory) = connect_through_proxy(&network);
        let process_id = Some(std::process::id());
        let cut = Cut { process_id, proxies: None, direction: Some(Direction::ToServer) };
        network.add_cut(cut).unwrap();
        compute.write_all(&[1]).unwrap();
        memory.write_all(&[2]).unwrap();
        assert_eq!(read_byte(&compute, LONG_TIMEOUT), Some(2));
        assert_eq!(read_byte(&memory, SHORT_TIMEOUT), None);
        network.heal_cuts();
        assert_eq!(read_byte(&memory, LONG_TIMEOUT), Some(1));
    }

    #[test]
    fn cuts_of_another_process_and_another_proxy_hold_nothing() {
        let network = Network::default();
        let (_proxy, mut compute, memory) = connect_through_proxy(&network);
        let (other_proxy, ..) = connect_through_proxy(&network);
        let process_id = Some(std::os::unix::process::parent_id());
        network.add_cut(Cut { process_id, ..Cut::default() }).unwrap();
        network
            .add_cut(Cut { proxies: Some(vec![other_proxy.get_address()]), ..Cut::default() })
            .unwrap();
        compute.write_all(&[1]).unwrap();
        assert_eq!(read_byte(&memory, LONG_TIMEOUT), Some(1));
    }
}
