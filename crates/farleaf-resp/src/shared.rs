//! What the threads of a server share.

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Instant;

use crate::clients::ClientList;
use crate::log_limiter::LogLimiter;
use crate::metrics::Snapshot;
use crate::options::ServerOptions;
use crate::slow_log::SlowLog;

pub(crate) struct Shared {
    pub(crate) options: ServerOptions,
    pub(crate) started_at: Instant,
    pub(crate) slow_log: SlowLog,
    pub(crate) clients: ClientList,
    pub(crate) failed_login_log: LogLimiter,
    /// For the unauthenticated connections that the server closes.
    pub(crate) eviction_log: LogLimiter,
    /// Set before the first connection is accepted.
    pub(crate) max_connections: OnceLock<usize>,
    /// See [`Server::take_large_buffer_flag`](crate::Server::take_large_buffer_flag).
    pub(crate) has_large_buffers: AtomicBool,
    /// Each thread counts privately, and copies its counters here a few times per second.
    snapshots: Mutex<Vec<Arc<Snapshot>>>,
}

impl Shared {
    pub(crate) fn new(options: ServerOptions) -> Self {
        Self {
            snapshots: Mutex::new(vec![Arc::default(); options.client.get_thread_count()]),
            options,
            started_at: Instant::now(),
            slow_log: SlowLog::default(),
            clients: ClientList::default(),
            failed_login_log: LogLimiter::new("failed logins"),
            eviction_log: LogLimiter::new("closed unauthenticated connections"),
            max_connections: OnceLock::new(),
            has_large_buffers: AtomicBool::new(false),
        }
    }

    pub(crate) fn get_max_connections(&self) -> usize {
        self.max_connections.get().copied().unwrap_or(self.options.max_connections)
    }

    pub(crate) fn publish_snapshot(&self, thread_index: usize, snapshot: Snapshot) {
        self.lock_snapshots()[thread_index] = Arc::new(snapshot);
    }

    pub(crate) fn copy_snapshots(&self) -> Vec<Arc<Snapshot>> {
        self.lock_snapshots().clone()
    }

    fn lock_snapshots(&self) -> MutexGuard<'_, Vec<Arc<Snapshot>>> {
        self.snapshots.lock().expect("no thread panics while it copies a snapshot")
    }
}
