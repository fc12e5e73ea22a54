//! TCP proxies in front of the memory servers, which cut links without privileges.
//!
//! A cut holds bytes and connection closes, and delivers them when it ends. So the writes of a
//! compute server that was cut off do arrive after its lease, and must be rejected.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Condvar, Mutex, Weak};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::peer::find_peer_pid;

/// The direction of traffic.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    Requests,
    Replies,
}

/// The traffic that a cut holds. `None` matches everything.
#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub compute_pid: Option<u32>,
    pub memory_index: Option<usize>,
    pub direction: Option<Direction>,
}

impl Cut {
    fn matches_traffic(&self, link: Link, direction: Direction) -> bool {
        self.compute_pid.is_none_or(|pid| link.compute_pid == Some(pid))
            && self.memory_index.is_none_or(|index| index == link.memory_index)
            && self.direction.is_none_or(|cut_direction| cut_direction == direction)
    }
}

#[derive(Default)]
pub struct Routes {
    /// The address of each memory server, or `None` while it is dead.
    pub memory_addresses: Vec<Option<String>>,
    pub compute_pids: Vec<u32>,
    pub cuts: Vec<Cut>,
    /// Traffic that is held for this long after each read of its socket.
    pub delays: Vec<(Cut, Duration)>,
}

#[derive(Default)]
pub struct Network {
    routes: Mutex<Routes>,
    routes_changed: Condvar,
    /// The client side of each connection.
    clients: Mutex<Vec<(Link, Weak<TcpStream>)>>,
}

#[derive(Clone, Copy)]
struct Link {
    compute_pid: Option<u32>,
    memory_index: usize,
}

impl Network {
    pub fn update_routes(&self, update: impl FnOnce(&mut Routes)) {
        update(&mut self.routes.lock().unwrap());
        self.routes_changed.notify_all();
    }

    /// Starts the proxy of one memory server, which runs until the process exits.
    pub fn start_proxy(self: &Arc<Self>, memory_index: usize) -> Result<SocketAddr> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?;
        let network = Arc::clone(self);
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let network = Arc::clone(&network);
                // An error closes the connection, as a dead memory server would.
                thread::spawn(move || network.forward_connection(&Arc::new(client), memory_index));
            }
        });
        Ok(address)
    }

    /// Closes the connections of one compute server to one memory server. New ones work.
    pub fn reset_connections(&self, compute_pid: u32, memory_index: usize) {
        for (link, client) in self.clients.lock().unwrap().iter() {
            if (link.compute_pid, link.memory_index) == (Some(compute_pid), memory_index) {
                // The peer may have closed the socket already.
                _ = client.upgrade().map(|client| client.shutdown(Shutdown::Both));
            }
        }
    }

    fn forward_connection(&self, client: &Arc<TcpStream>, memory_index: usize) -> Result<()> {
        let pids = self.routes.lock().unwrap().compute_pids.clone();
        let link = Link { compute_pid: find_peer_pid(client, &pids)?, memory_index };
        let mut clients = self.clients.lock().unwrap();
        clients.retain(|(_, client)| client.strong_count() > 0);
        clients.push((link, Arc::downgrade(client)));
        drop(clients);
        self.wait_until_open(link, Direction::Requests);
        let Some(address) = self.routes.lock().unwrap().memory_addresses[memory_index].clone()
        else {
            return Ok(());
        };
        let server = TcpStream::connect(address)?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        thread::scope(|scope| {
            scope.spawn(|| self.forward_bytes(client, &server, link, Direction::Requests));
            self.forward_bytes(&server, client, link, Direction::Replies);
        });
        Ok(())
    }

    fn forward_bytes(&self, mut from: &TcpStream, mut to: &TcpStream, link: Link, way: Direction) {
        let mut buffer = vec![0; 1 << 16];
        loop {
            let length = from.read(&mut buffer).unwrap_or(0);
            self.wait_until_open(link, way);
            if length == 0 || to.write_all(&buffer[..length]).is_err() {
                // The peer may have closed the socket already.
                _ = to.shutdown(Shutdown::Write);
                return;
            }
        }
    }

    fn wait_until_open(&self, link: Link, direction: Direction) {
        let is_cut = |routes: &mut Routes| {
            routes.cuts.iter().any(|cut| cut.matches_traffic(link, direction))
        };
        let routes = self.routes_changed.wait_while(self.routes.lock().unwrap(), is_cut).unwrap();
        let delays = routes.delays.iter().filter(|(cut, _)| cut.matches_traffic(link, direction));
        let delay = delays.map(|(_, delay)| delay).sum();
        drop(routes);
        thread::sleep(delay);
    }
}
