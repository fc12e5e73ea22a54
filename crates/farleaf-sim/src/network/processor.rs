//! The processor time of a host, estimated from the traffic that it posts.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::{Fabric, Purpose, Timestamp};

/// The costs are roughly those of a profile of the parcel mix (journal/simulated-costs.md).
const FRAME_NS: u64 = 14_000;

/// Returns the nanoseconds per verb and per wire byte.
fn get_costs(purpose: Purpose) -> (u64, u64) {
    match purpose {
        Purpose::Lookup | Purpose::Scan | Purpose::Misdirected => (700, 2),
        Purpose::Mailbox => (100, 10),
        Purpose::Commit | Purpose::Downlink => (1000, 2),
        _ => (300, 1),
    }
}

/// The core of one host.
pub(super) struct Processor {
    /// Each cost takes this percentage of its usual time.
    time_percent: u64,
    charged_ns: u64,
    work_time: Rc<Cell<Duration>>,
    pub(super) busy_until: Timestamp,
}

impl Processor {
    pub(super) fn new(fabric: &Fabric, time_percent: u64) -> Self {
        let work_time = Rc::new(Cell::new(fabric.get_work_time()));
        let shared_time = work_time.clone();
        fabric.set_work_clock(move || shared_time.get());
        Self { time_percent, charged_ns: sum_costs(fabric), work_time, busy_until: Timestamp(0) }
    }

    /// Charges the work since the last call, and returns whether there was any.
    pub(super) fn charge_work(&mut self, fabric: &Fabric, now: Timestamp) -> bool {
        let previous_ns = std::mem::replace(&mut self.charged_ns, sum_costs(fabric));
        let cost = Duration::from_nanos((self.charged_ns - previous_ns) * self.time_percent / 100);
        self.busy_until = now + cost;
        self.work_time.update(|time| time + cost);
        !cost.is_zero()
    }
}

fn sum_costs(fabric: &Fabric) -> u64 {
    let costs = fabric.get_traffic_by_purpose().into_iter().map(|(purpose, traffic)| {
        let (verb_ns, byte_ns) = get_costs(purpose);
        traffic.verb_count * verb_ns + traffic.wire_bytes * byte_ns
    });
    costs.sum::<u64>() + fabric.get_traffic().frame_count * FRAME_NS
}
