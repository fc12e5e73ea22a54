//! How much memory a benchmark needs, and how much the machine has.

use farleaf_launcher::measure_machine_memory;

use crate::arguments::count_cores;
use crate::plan::Plan;
use crate::workload::{Mix, Workload};

/// The bytes of an entry in a leaf beyond its key and value, with its share of the inner nodes.
const ENTRY_OVERHEAD_BYTES: f64 = 6.0;
/// A longer value takes whole overflow nodes, which leaves up to one node unused.
const MAX_INLINE_BYTES: usize = 1024;
const OVERFLOW_PADDING_BYTES: f64 = 4096.0;
/// Both copies of the spare nodes of one worker.
const WORKER_BYTES: f64 = (8 << 20) as f64;
/// Both copies of the partly filled leaves of one depot.
const DEPOT_BYTES: f64 = (24 << 10) as f64;
/// The pool of a rate search has room for this rate.
const MAX_RATE_PER_CORE: f64 = 700_000.0;
/// The probes of a search insert about as much as this many at the final rate. Each lasts for at most 1 s,
/// and no longer than the hold.
const SEARCH_PROBE_COUNT: f64 = 25.0;
/// A rate search takes at most this share of the available memory.
const SEARCH_MEMORY_SHARE: f64 = 0.5;
const DEFAULT_DATA_BYTES_PER_CORE: f64 = 34e6;

pub(super) fn get_available_bytes() -> u64 {
    measure_machine_memory().map_or(0, |memory| memory.available_bytes)
}

/// Returns the default history size: a million 34-byte entries per core, if memory allows.
pub(super) fn choose_entry_count(workload: &Workload) -> u64 {
    let data_bytes = DEFAULT_DATA_BYTES_PER_CORE * count_cores().min(32) as f64;
    let data_bytes = data_bytes.min(get_available_bytes() as f64 / 32.0);
    ((data_bytes / workload.get_entry_bytes()) as u64).max(1000)
}

/// Returns an upper estimate of the pool bytes per entry, for both copies.
fn estimate_entry_bytes(workload: &Workload) -> f64 {
    let is_append_only = matches!(&workload.mix, Mix::Parcel(mix)
        if mix.update_ratio + mix.late_ratio == 0.0 && mix.timestamp_resolution_us == 1);
    let fill = if is_append_only && !workload.has_hashed_keys() { 0.8 } else { 0.55 };
    let max_value_bytes = match &workload.mix {
        Mix::Parcel(mix) => mix.value_bytes[1],
        Mix::Ycsb(mix) => mix.value_bytes,
    };
    let padding = if max_value_bytes > MAX_INLINE_BYTES { OVERFLOW_PADDING_BYTES } else { 0.0 };
    2.0 * ((workload.get_entry_bytes() + ENTRY_OVERHEAD_BYTES) / fill + padding)
}

/// Returns the pool bytes by which one operation grows the index, without any range delete.
pub(super) fn estimate_operation_bytes(plan: &Plan) -> f64 {
    plan.workload.get_growth_ratio() * estimate_entry_bytes(&plan.workload)
}

/// Returns the pool size after the load and one full step at `rate`.
pub(crate) fn estimate_pool_bytes(plan: &Plan, rate: f64) -> f64 {
    estimate_bytes_after(plan, rate * (plan.warmup + plan.duration).as_secs_f64())
}

/// Returns the pool size for a rate search.
pub(super) fn estimate_search_bytes(plan: &Plan) -> f64 {
    let search_seconds = SEARCH_PROBE_COUNT * plan.duration.as_secs_f64().min(1.0);
    let seconds = (plan.warmup + plan.duration).as_secs_f64() + search_seconds;
    let ample = estimate_bytes_after(plan, MAX_RATE_PER_CORE * count_cores() as f64 * seconds);
    let affordable = get_available_bytes() as f64 * SEARCH_MEMORY_SHARE;
    ample.min(affordable.max(1.25 * estimate_bytes_after(plan, 0.0)))
}

fn estimate_bytes_after(plan: &Plan, operation_count: f64) -> f64 {
    let workload = &plan.workload;
    let density = workload.get_operation_density();
    let operation_count =
        operation_count + (plan.start - plan.get_history_length()).max(0.0) * density;
    let mut entry_count = plan.entry_count as f64 + operation_count * workload.get_growth_ratio();
    let mut depot_count = 1.0;
    if let Mix::Parcel(mix) = &workload.mix {
        depot_count = mix.depot_count as f64;
        // Deleted entries take time to return their nodes.
        entry_count *= 1.0 + 0.5 * mix.delete_ratio / mix.insert_ratio;
        if let Some(retention) = plan.retention {
            entry_count = entry_count.min(1.5 * retention.max_age * mix.event_rate);
        }
    }
    let worker_bytes = WORKER_BYTES * plan.get_generator_count() as f64;
    entry_count * estimate_entry_bytes(workload) + worker_bytes + DEPOT_BYTES * depot_count
}
