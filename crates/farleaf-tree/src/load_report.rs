//! Publishes the load of a worker for `farleaf status`.

use std::rc::Rc;
use std::time::Duration;

use farleaf_membership::WorkerLoad;

use crate::context::Context;
use crate::statistics::Statistics;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn report_load_periodically(context: Rc<Context>, name: String) {
    let take_sample = || (context.fabric.get_time(), *context.worker.statistics.borrow());
    loop {
        let (started_at, before) = take_sample();
        context.fabric.sleep(REPORT_INTERVAL).await;
        let (now, after) = take_sample();
        let elapsed_us = (now - started_at).as_micros() as u64;
        let get_increase = |get: fn(&Statistics) -> u64| get(&after) - get(&before);
        let load = WorkerLoad {
            name: name.clone(),
            delegated_per_second: get_increase(|it| it.delegated_served) * 1_000_000 / elapsed_us,
            delegated_queue: get_increase(|it| it.delegated_us) / elapsed_us,
            admission_queue: get_increase(|it| it.waiting_read_us + it.waiting_write_us)
                / elapsed_us,
        };
        context.session.write_load_report(load);
    }
}
