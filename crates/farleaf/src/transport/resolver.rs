//! Resolves host names, and keeps the last known addresses of each name for the whole process.
//!
//! Every new connection starts a lookup, because a replaced server can keep its name and change its
//! address. If that lookup fails or is slow, the connection uses the last known addresses.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Waker};
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use farleaf_fabric::{Fabric, Sleep, Timestamp};
use futures::FutureExt;

use super::signal::WorkerWaker;

/// Once a lookup has run for this long, connections use the result of the previous one.
const STALE_RESULT_DELAY: Duration = Duration::from_millis(20);
/// A lookup that takes longer is logged.
const SLOW_LOOKUP_DURATION: Duration = Duration::from_secs(1);

/// The socket addresses of a `HOST:PORT` string, or the text of the error.
type LookupResult = Result<Vec<SocketAddr>, String>;
/// Replaces `getaddrinfo` for one `HOST:PORT` string.
pub(crate) type LookupFunction = Arc<dyn Fn() -> io::Result<Vec<SocketAddr>> + Send + Sync>;

#[derive(Default)]
struct CacheEntry {
    /// The latest success, or else the latest failure. It is `None` during the first lookup.
    result: Option<LookupResult>,
    /// The start of the running lookup. Connections share it, so a stalled name server costs one
    /// thread per name.
    started_at: Option<Instant>,
    /// The drivers to wake when the running lookup ends.
    wakers: Vec<WorkerWaker>,
    /// Whether the latest lookup failed or was slow. Only a change is logged.
    is_degraded: bool,
    lookup_function: Option<LookupFunction>,
}

fn lock_cache() -> MutexGuard<'static, BTreeMap<String, CacheEntry>> {
    static CACHE: Mutex<BTreeMap<String, CacheEntry>> = Mutex::new(BTreeMap::new());
    CACHE.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(feature = "testing")]
pub(crate) fn set_lookup_function(address: &str, function: LookupFunction) {
    lock_cache().entry(address.to_owned()).or_default().lookup_function = Some(function);
}

#[cfg(feature = "testing")]
pub(crate) fn clear_cached_addresses(address: &str) {
    // A running lookup may have an earlier function, and would store its result afterwards.
    while lock_cache().get(address).is_some_and(|entry| entry.started_at.is_some()) {
        thread::sleep(Duration::from_millis(1));
    }
    lock_cache().entry(address.to_owned()).or_default().result = None;
}

pub(super) struct Resolver {
    waker: WorkerWaker,
    fabric: Rc<Fabric>,
}

impl Resolver {
    pub(super) fn new(waker: WorkerWaker, fabric: Rc<Fabric>) -> Self {
        Self { waker, fabric }
    }

    /// Starts to resolve `address`. The driver is woken when the result is available.
    pub(super) fn resolve_address(&self, address: &str) -> Resolution {
        let mut stale_delay = Duration::ZERO;
        if address.parse::<SocketAddr>().is_err() {
            let mut cache = lock_cache();
            let entry = cache.entry(address.to_owned()).or_default();
            if entry.started_at.is_none() {
                start_lookup(address, entry);
            }
            if let Some(started_at) = entry.started_at {
                stale_delay = STALE_RESULT_DELAY.saturating_sub(started_at.elapsed());
                if entry.result.is_none() || !stale_delay.is_zero() {
                    entry.wakers.push(self.waker.clone());
                }
            }
        }
        Resolution {
            address: address.to_owned(),
            stale_timer: self.fabric.sleep(stale_delay),
            fabric: self.fabric.clone(),
            is_first_lookup: false,
        }
    }
}

/// Runs the lookup on a temporary thread, since `getaddrinfo` blocks.
fn start_lookup(address: &str, entry: &mut CacheEntry) {
    let (name, function) = (address.to_owned(), entry.lookup_function.clone());
    let started_at = *entry.started_at.insert(Instant::now());
    let spawning = thread::Builder::new().name("farleaf-resolve".to_owned()).spawn(move || {
        let result = function.map_or_else(|| name.to_socket_addrs().map(Vec::from_iter), |it| it());
        let (duration, error) =
            (started_at.elapsed(), result.as_ref().err().map(|e| e.to_string()));
        let is_degraded = error.is_some() || duration > SLOW_LOOKUP_DURATION;
        let was_degraded = {
            let mut cache = lock_cache();
            let entry = cache.get_mut(&name).expect("cache entries are never removed");
            entry.finish_lookup(result);
            mem::replace(&mut entry.is_degraded, is_degraded)
        };
        match (was_degraded, is_degraded) {
            (false, true) => tracing::warn!(
                address = name,
                error,
                ?duration,
                "a DNS lookup failed or was slow; connections use the last known addresses, if any"
            ),
            (true, false) => tracing::info!(address = name, "DNS lookups succeed again"),
            _ => {}
        }
    });
    if let Err(error) = spawning {
        entry.finish_lookup(Err(error));
    }
}

impl CacheEntry {
    fn finish_lookup(&mut self, result: io::Result<Vec<SocketAddr>>) {
        if result.is_ok() || !matches!(self.result, Some(Ok(_))) {
            self.result = Some(result.map_err(|error| error.to_string()));
        }
        self.started_at = None;
        self.wakers.drain(..).for_each(|waker| waker.wake());
    }
}

/// The addresses that one connection waits for.
pub(super) struct Resolution {
    address: String,
    pub(super) fabric: Rc<Fabric>,
    stale_timer: Sleep,
    /// Whether the fabric has been told that a connection waits for the first lookup of `address`.
    is_first_lookup: bool,
}

impl Resolution {
    /// Returns the result once it is available.
    pub(super) fn poll_result(&mut self) -> Option<LookupResult> {
        if let Ok(numeric) = self.address.parse() {
            return Some(Ok(vec![numeric]));
        }
        let cache = lock_cache();
        let entry = &cache[&self.address];
        if entry.result.is_none() {
            self.is_first_lookup = true;
            self.fabric.set_first_lookup_end(&self.address, Timestamp(u64::MAX));
        }
        let is_due = entry.started_at.is_none() || has_expired(&mut self.stale_timer);
        entry.result.as_ref().filter(|_| is_due).cloned()
    }
}

impl Drop for Resolution {
    fn drop(&mut self) {
        if self.is_first_lookup {
            self.fabric.set_first_lookup_end(&self.address, self.fabric.get_time());
        }
    }
}

/// Returns whether `timer` has expired. Otherwise its deadline ends the next wait of the driver.
pub(super) fn has_expired(timer: &mut Sleep) -> bool {
    timer.poll_unpin(&mut Context::from_waker(Waker::noop())).is_ready()
}
