//! Measures the machine of this process while its generators work.

use std::sync::mpsc;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};

use crate::record::Record;
use crate::scenario::Kind;
use crate::usage::{CoreUsage, ProcessUsage};

/// Runs `execute`, and adds the usage of the machine from `timed_from` on to its record.
pub(super) fn measure_usage(
    process_index: u64,
    timed_from: SystemTime,
    execute: impl FnOnce() -> Result<Record>,
) -> Result<Record> {
    let (end_sender, end_receiver) = mpsc::channel::<()>();
    let sampler = std::thread::spawn(move || -> Result<CoreUsage> {
        // Both waits end when `end_sender` is dropped.
        _ = end_receiver
            .recv_timeout(timed_from.duration_since(SystemTime::now()).unwrap_or_default());
        let (started_at, initial) = (Instant::now(), CoreUsage::read_totals()?);
        _ = end_receiver.recv();
        let tick_count =
            (started_at.elapsed().as_secs_f64() * procfs::ticks_per_second() as f64).max(1.0);
        Ok(CoreUsage::read_totals()?
            .combine_with(initial, |end, start| (end - start).max(0.0) / tick_count))
    });
    let mut record = execute()?;
    drop(end_sender);
    let cores = sampler.join().expect("the sampler does not panic").context("cannot read /proc")?;
    record.processes.push(ProcessUsage {
        process_index,
        elapsed_seconds: record.elapsed_seconds,
        cores,
        lookup_p99_ms: record.get_kind(Kind::Lookup).latency_us.get_quantile(0.99) as f64 / 1e3,
        served_count: record.served_counts.iter().sum(),
    });
    Ok(record)
}
