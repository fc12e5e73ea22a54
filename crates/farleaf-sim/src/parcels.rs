//! An open-loop load in the shape of the parcel mix, for runs that are too large for a history.
//!
//! Entry `number` is due at `number / insert_rate` seconds of event time. It goes to the end of one
//! of several depots of unequal size, through worker `number % worker_count`.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::Bound;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use farleaf_fabric::{Fabric, Timestamp};
use farleaf_tree::{
    Bytes, Engine, EngineOptions, EngineState, Entries, KeyRange, Request, Response,
};
use fastrand::Rng;
use futures::FutureExt;
use slab::Slab;

use crate::cluster::Cluster;

use crate::requests::{create_get, create_put};

const DEPOT_SKEW: f64 = 0.8;
const SCAN_LIMIT: usize = 50;
const SUBMIT_INTERVAL: Duration = Duration::from_millis(4);
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The size of a [`ParcelLoad`].
#[derive(Clone, Copy, Debug)]
pub struct ParcelShape {
    /// The workers, which get equal shares of every depot.
    pub worker_count: u64,
    /// The runs of ascending keys.
    pub depot_count: u16,
    /// The entries that are stored before the load starts.
    pub initial_count: u64,
    /// A worker with this many unfinished operations starts no other, and so falls behind.
    pub max_outstanding: usize,
}

/// What the workers of a [`ParcelLoad`] have done in some period.
#[derive(Clone, Copy, Debug, Default)]
pub struct ParcelCounts {
    /// Operations that have succeeded.
    pub completed_count: u64,
    /// Attempts that have failed. They are repeated.
    pub failed_count: u64,
    /// Inserts among those that have succeeded.
    pub insert_count: u64,
    /// The commits of all workers.
    pub commit_count: u64,
    /// The longest time from when an operation was due until it succeeded.
    pub max_latency: Duration,
}

struct Schedule {
    shape: ParcelShape,
    /// The upper end of the share of each depot, out of `u64::MAX`.
    depot_bounds: Vec<u64>,
    /// From each time on: the number of the entry that is due then, and the inserts per second.
    rates: Vec<(Timestamp, f64, f64)>,
    counts: ParcelCounts,
}

impl Schedule {
    fn get_due_number(&self, time: Timestamp) -> f64 {
        let (start, number, rate) = self.rates[self.rates.partition_point(|it| it.0 <= time) - 1];
        number + (time - start).as_secs_f64() * rate
    }

    /// Reverses [`Schedule::get_due_number`] for an entry that is due.
    fn get_due_time(&self, number: u64) -> Timestamp {
        let index = self.rates.partition_point(|it| it.1 <= number as f64) - 1;
        let (start, first_number, rate) = self.rates[index];
        start + Duration::from_secs_f64((number as f64 - first_number) / rate)
    }

    fn create_key(&self, number: u64) -> Bytes {
        let position = number.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let depot = self.depot_bounds.partition_point(|&bound| bound < position) as u16;
        let prefix = depot.wrapping_mul(40_503).to_be_bytes();
        let (time, id) = (number.to_be_bytes(), position.wrapping_mul(position).to_be_bytes());
        prefix.into_iter().chain(time).chain(id).collect()
    }

    /// Returns the operation with `index` of the ten that belong to three inserts of a worker.
    fn create_request(&self, number: u64, index: u64, random: &mut Rng) -> Request {
        if index % 3 == 2 {
            return create_put(&self.create_key(number), &create_value(number));
        }
        // Most reads are of recent entries.
        let age = (number as f64).powf(0.35 + 0.65 * random.f64()) as u64;
        let key = self.create_key(number - age.min(number));
        if index < 9 {
            return create_get(&key);
        }
        let end = key[..2].iter().copied().chain(number.to_be_bytes()).collect();
        let range = KeyRange {
            start: Bound::Included(Bytes::from_slice(&key[..2])),
            end: Bound::Excluded(end),
        };
        Request::Scan { range, reverse: true, limit: SCAN_LIMIT }
    }
}

fn create_value(number: u64) -> [u8; 16] {
    (u128::from(number) * 0x9e37_79b9_7f4a_7c15_f39c).to_le_bytes()
}

/// Workers that each start their share of 60% lookups, 30% inserts and 10% scans when it is due.
pub struct ParcelLoad {
    schedule: Rc<RefCell<Schedule>>,
}

impl ParcelLoad {
    /// Stores the initial entries, and starts the workers at a rate of 0.
    pub fn start(cluster: &mut Cluster, shape: ParcelShape) -> Self {
        let weights = (1..=shape.depot_count).map(|rank| f64::from(rank).powf(-DEPOT_SKEW));
        let (total, mut sum) = (weights.clone().sum::<f64>(), 0.0);
        let get_bound = |weight| {
            sum += weight;
            (sum / total * u64::MAX as f64) as u64
        };
        let mut schedule = Schedule {
            shape,
            depot_bounds: weights.map(get_bound).collect(),
            rates: vec![(Timestamp(0), shape.initial_count as f64, 0.0)],
            counts: ParcelCounts::default(),
        };
        let mut initial: Vec<_> =
            (0..shape.initial_count).map(|number| (schedule.create_key(number), number)).collect();
        initial.sort_unstable();
        let options = cluster.engine_options.clone();
        cluster.run_task(async move |fabric| store_entries(fabric, options, &initial).await);

        schedule.rates[0].0 = cluster.network.get_time();
        let schedule = Rc::new(RefCell::new(schedule));
        for index in 0..shape.worker_count {
            let (options, schedule) = (cluster.engine_options.clone(), schedule.clone());
            cluster.network.spawn_host(|fabric| run_worker(fabric, options, schedule, index));
        }
        Self { schedule }
    }

    /// Runs `cluster` for `duration` with `rate` operations due per second.
    pub fn run_for(&self, cluster: &mut Cluster, rate: f64, duration: Duration) -> ParcelCounts {
        let (now, mut schedule) = (cluster.network.get_time(), self.schedule.borrow_mut());
        let number = schedule.get_due_number(now);
        schedule.rates.push((now, number, rate * 0.3));
        drop(schedule);
        cluster.run_for(duration);
        std::mem::take(&mut self.schedule.borrow_mut().counts)
    }
}

async fn store_entries(fabric: Rc<Fabric>, options: EngineOptions, entries: &[(Bytes, u64)]) {
    let mut engine = Engine::new(fabric, options);
    for chunk in entries.chunks(1 << 15) {
        let mut entries = Entries::default();
        chunk.iter().for_each(|(key, number)| entries.push(key, &create_value(*number)));
        engine.submit(0, Request::Load(entries));
        let completion = poll_fn(|context| {
            engine.poll(context);
            engine.pop_completion().map_or(Poll::Pending, Poll::Ready)
        });
        assert_eq!(completion.await.result, Ok(Response::Loaded));
    }
    engine.close();
    poll_fn(|context| {
        engine.poll(context);
        match engine.get_state() {
            EngineState::Closed => Poll::Ready(()),
            _ => Poll::Pending,
        }
    })
    .await;
}

async fn run_worker(
    fabric: Rc<Fabric>,
    options: EngineOptions,
    schedule: Rc<RefCell<Schedule>>,
    worker_index: u64,
) {
    let (mut engine, shape) = (Engine::new(fabric.clone(), options), schedule.borrow().shape);
    let mut random = Rng::with_seed(worker_index);
    let (mut outstanding, mut retries) = (Slab::<(Timestamp, Request)>::new(), VecDeque::new());
    let (mut number, mut index) = (shape.initial_count + worker_index, 0);
    let (mut timer, mut commit_count) = (fabric.sleep(SUBMIT_INTERVAL), 0);
    // The clock of a host starts at 0.
    let started_at = schedule.borrow().rates[0].0;
    poll_fn(|context| {
        let (schedule, now) =
            (&mut *schedule.borrow_mut(), Timestamp(started_at.0 + fabric.get_time().0));
        while timer.poll_unpin(context).is_ready() {
            timer = fabric.sleep(SUBMIT_INTERVAL);
            let commits = engine.get_statistics().commits;
            schedule.counts.commit_count += commits - std::mem::replace(&mut commit_count, commits);
        }
        while let Some((_, tag)) = retries.pop_front_if(|(time, _)| *time <= now) {
            engine.submit(tag, Request::clone(&outstanding[tag as usize].1));
        }
        let due_number = schedule.get_due_number(now);
        while (number as f64) < due_number && outstanding.len() < shape.max_outstanding {
            let request = schedule.create_request(number, index, &mut random);
            let tag = outstanding.insert((schedule.get_due_time(number), request.clone()));
            engine.submit(tag as u64, request);

            number += shape.worker_count * u64::from(index % 3 == 2);
            index = (index + 1) % 10;
        }
        engine.poll(context);
        while let Some(completion) = engine.pop_completion() {
            let counts = &mut schedule.counts;
            if completion.result.is_err() {
                counts.failed_count += 1;
                retries.push_back((now + RETRY_DELAY, completion.tag));
                continue;
            }
            let (due_at, request) = outstanding.remove(completion.tag as usize);
            counts.insert_count += u64::from(matches!(request, Request::Write(_)));
            counts.max_latency = counts.max_latency.max(now - due_at);
            counts.completed_count += 1;
        }
        Poll::<()>::Pending
    })
    .await;
}
