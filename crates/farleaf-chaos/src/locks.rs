//! Reads every lock word of the pool during a compute fault, to see when the victim's are free.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use farleaf::transport::Driver;
use farleaf_membership::{JoinError, Lease, observe};

use crate::clock::Clock;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(15);

/// A thread that samples the lock words until it is stopped or dropped.
pub(crate) struct LockSampler {
    is_stopped: Arc<AtomicBool>,
    thread: Option<JoinHandle<Result<Duration>>>,
}

impl LockSampler {
    pub(crate) fn start(addresses: Vec<String>, clock: Clock) -> Self {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let stop_flag = is_stopped.clone();
        let thread = thread::spawn(move || {
            let mut driver = Driver::new(None)?;
            let fabric = driver.get_fabric();
            driver.block_on(async {
                let lease = observe(&fabric, &addresses).await?;
                let sampling = sample_lock_words(&lease, clock, &stop_flag);
                let result = lease.run_with_heartbeats(sampling).await;
                lease.release().await;
                Ok(result??)
            })?
        });
        Self { is_stopped, thread: Some(thread) }
    }

    /// Returns the time from which no lock word named a lease that has ended by now.
    pub(crate) fn stop(mut self) -> Result<Duration> {
        let thread = self.thread.take().expect("only stop takes the thread");
        drop(self);
        thread.join().expect("the sampler does not panic")
    }
}

impl Drop for LockSampler {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

async fn sample_lock_words(
    lease: &Lease,
    clock: Clock,
    is_stopped: &AtomicBool,
) -> Result<Duration, JoinError> {
    // For each holder, the end of the sample after the last one that showed it.
    let mut free_times = BTreeMap::new();
    let mut holders = lease.list_lock_holders().await?;
    while !is_stopped.load(Ordering::Relaxed) {
        lease.fabric.sleep(SAMPLE_INTERVAL).await;
        let previous_holders = std::mem::replace(&mut holders, lease.list_lock_holders().await?);
        let now = clock.get_time();
        free_times.extend(previous_holders.into_iter().map(|holder| (holder, now)));
    }
    let live_leases = lease.list_live_leases().await?;
    free_times.retain(|holder, _| !live_leases.contains(holder));
    Ok(free_times.into_values().max().unwrap_or_default())
}
