//! Divides the file descriptors of the process between clients and the pool.

use std::{fs, io};

use farleaf::{Options, admin};
use rustix::process::{Resource, getrlimit};

/// Besides its link to each member, a worker that rejoins has a spare link and a probe. The third
/// covers members that are added later.
const DESCRIPTORS_PER_MEMBER: usize = 3;
/// DNS lookups, and overlapping attempts to connect to a silent server.
const DESCRIPTORS_PER_WORKER: usize = 12;
/// The connections of the HTTP endpoints, and the sockets of refused clients.
const OTHER_DESCRIPTORS: usize = 80;

/// Returns the number of clients that leaves enough descriptors to reconnect to the pool. Call it
/// when the workers have joined.
pub(crate) fn get_connection_limit(options: &Options) -> io::Result<usize> {
    let member_count = admin::estimate_status(options)
        .map_or(0, |status| status.memory_servers.len() + status.evicted_servers.len())
        .max(options.get_memory_servers().len());
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    // A query of the pool's status counts as one more worker.
    let worker_count = options.get_thread_count() + 1;
    let reserved_count = fs::read_dir("/proc/self/fd").map_or(0, Iterator::count)
        + OTHER_DESCRIPTORS
        + worker_count * (DESCRIPTORS_PER_WORKER + DESCRIPTORS_PER_MEMBER * member_count);
    limit.checked_sub(reserved_count).filter(|&count| count > 0).ok_or_else(|| {
        io::Error::other(format!(
            "the limit of {limit} file descriptors leaves none for clients, since the connections \
             to the pool need {reserved_count}: raise the limit, or use fewer threads"
        ))
    })
}
