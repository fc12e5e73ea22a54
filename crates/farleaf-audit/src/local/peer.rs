//! Finds the process at the other end of a loopback connection. All compute servers use the same
//! address for a memory server, so nothing else distinguishes their connections.

use std::net::{Ipv4Addr, TcpStream};

use anyhow::Result;
use procfs::process::{FDTarget, Process};
use rustix::net::{AddressFamily, SocketType, netlink, socket};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const NLM_F_REQUEST: u16 = 1;
const IPPROTO_TCP: u8 = 6;
/// The size of `nlmsghdr` and `inet_diag_req_v2`.
const REQUEST_BYTES: u32 = 72;
/// The offset of `idiag_inode` in a reply.
const INODE_OFFSET: usize = 84;

/// Returns the process among `pids` that holds the other end of `stream`.
pub fn find_peer_pid(stream: &TcpStream, pids: &[u32]) -> Result<Option<u32>> {
    let Some(inode) = query_peer_inode(stream)? else {
        return Ok(None);
    };
    Ok(pids.iter().copied().find(|&pid| {
        let descriptors = Process::new(pid as i32).and_then(|process| process.fd());
        let mut targets = descriptors.into_iter().flatten().flatten().map(|entry| entry.target);
        targets.any(|target| matches!(target, FDTarget::Socket(other) if other == inode))
    }))
}

/// Looks up one socket with `sock_diag(7)`. Reading `/proc/net/tcp` instead takes tens of
/// milliseconds, which would delay every reconnection.
fn query_peer_inode(stream: &TcpStream) -> Result<Option<u64>> {
    let address = [&Ipv4Addr::LOCALHOST.octets()[..], &[0; 12]].concat();
    let request = [
        &REQUEST_BYTES.to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &NLM_F_REQUEST.to_ne_bytes(),
        &[0; 8], // Sequence number and port id.
        &[AddressFamily::INET.as_raw() as u8, IPPROTO_TCP, 0, 0],
        &[0xff; 4], // All TCP states.
        &stream.peer_addr()?.port().to_be_bytes(),
        &stream.local_addr()?.port().to_be_bytes(),
        &address,
        &address,
        &[0; 4],    // Any interface.
        &[0xff; 8], // No cookie.
    ];
    let kernel = socket(AddressFamily::NETLINK, SocketType::DGRAM, Some(netlink::SOCK_DIAG))?;
    rustix::io::write(&kernel, &request.concat())?;
    let mut reply = [0; 1024];
    rustix::io::read(&kernel, &mut reply)?;
    let is_found = reply[4..6] == SOCK_DIAG_BY_FAMILY.to_ne_bytes();
    let inode = u32::from_ne_bytes(reply[INODE_OFFSET..][..4].try_into()?);
    Ok(is_found.then_some(inode.into()))
}

#[test]
fn finds_the_process_that_connected() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (stream, pid) = (listener.accept().unwrap().0, std::process::id());
    assert_eq!(find_peer_pid(&stream, &[0, pid]).unwrap(), Some(pid));
    assert_eq!(find_peer_pid(&stream, &[0]).unwrap(), None);
}
