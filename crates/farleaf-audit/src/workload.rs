//! The clients: they load every compute server, reconnect after failures, and record a history.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use fastrand::Rng;

use crate::connection::Connection;
use crate::encoding::{
    ABSENT, Key, LEDGER_ACCOUNTS, Namespace, PIPELINE_PARTITION, RETENTION_PARTITION, SEGMENT_KEYS,
    SHARED_PARTITION, TAIL_COUNT, get_partition, make_key,
};
use crate::history::{Clock, Condition, History, Operation, Outcome, Request};

const RECONNECT_DELAY: Duration = Duration::from_millis(50);
const MAX_PIPELINE_LENGTH: usize = 8;
/// One of this many pipelines is a transaction.
const TRANSACTION_ODDS: u8 = 16;
/// One of this many is a snapshot, which delays all writes.
const SNAPSHOT_ODDS: u16 = 400;
/// The shared keys in use form a window that advances, so the final read-back sees the last value
/// of many keys, and the unresolved writes of each key stay few.
const SHARED_WINDOW_KEYS: u64 = 256;
const SHARED_WINDOW_STEP_NS: u64 = 20_000_000;
const MAX_SINGLE_KEY_PIPELINE_LENGTH: usize = 16;
/// The time for which all clients use one segment of the retention partition.
const SEGMENT_STEP_NS: u64 = 100_000_000;

/// The size and the seed of a workload.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// How long the clients run.
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// Upper bound on operations per second, over all clients.
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    /// Connections per compute server.
    #[arg(long, default_value_t = 8)]
    pub connections: usize,
    /// Determines the requests and the faults, but not their timing.
    #[arg(long, default_value_t = 0)]
    pub seed: u64,
}

/// The state that all clients share.
pub struct Recorder {
    /// The clock of the history.
    pub clock: Clock,
    /// The address of each compute server, or `None` while it is known to be dead.
    pub addresses: RwLock<Vec<Option<String>>>,
    /// The keys that the clients use.
    pub namespace: Namespace,
    options: Options,
    start_unix_seconds: f64,
    is_stopped: AtomicBool,
    next_value: AtomicU64,
    tails: [AtomicU64; TAIL_COUNT as usize],
    /// The server and the key of each `UNKNOWN` reply that no client has followed with a write yet.
    unknown_writes: Mutex<Vec<(usize, Key)>>,
}

impl Recorder {
    /// Prepares clients for the compute servers at `addresses`, in a new namespace.
    pub fn new(addresses: &[String], options: &Options) -> Result<Self> {
        Ok(Self {
            clock: Clock::start_at(0),
            addresses: RwLock::new(addresses.iter().cloned().map(Some).collect()),
            options: options.clone(),
            namespace: Namespace(fastrand::u32(..)),
            start_unix_seconds: UNIX_EPOCH.elapsed()?.as_secs_f64(),
            is_stopped: AtomicBool::new(false),
            next_value: AtomicU64::new(ABSENT + 1),
            tails: Default::default(),
            unknown_writes: Mutex::default(),
        })
    }

    /// Runs the clients until `action`, which runs on the calling thread, returns.
    pub fn record_during<T>(&self, action: impl FnOnce() -> T) -> (History, T) {
        let server_count = self.addresses.read().unwrap().len();
        let client_count = server_count * self.options.connections;
        let interval = Duration::from_secs(client_count as u64) / self.options.rate;
        let mut rng = Rng::with_seed(self.options.seed);
        thread::scope(|scope| {
            let clients: Vec<_> = (0..client_count)
                .map(|index| {
                    let client = Client { recorder: self, rng: rng.fork(), last_seen: None };
                    scope.spawn(move || client.run_requests(index % server_count, interval))
                })
                .collect();
            let result = action();
            self.is_stopped.store(true, Relaxed);
            let operations: Vec<_> =
                clients.into_iter().flat_map(|client| client.join().unwrap()).collect();
            let history = History {
                namespace: self.namespace,
                start_unix_seconds: self.start_unix_seconds,
                read_back_index: operations.len(),
                operations,
                compute_faults: Vec::new(),
            };
            (history, result)
        })
    }

    fn open_connection(&self, server: usize) -> Option<Connection> {
        let address = self.addresses.read().unwrap()[server].clone()?;
        Connection::open(&address, server, self.namespace, self.clock).ok()
    }
}

struct Client<'a> {
    recorder: &'a Recorder,
    rng: Rng,
    /// The last shared key that this client read, with its value, for the next `IFEQ`.
    last_seen: Option<(Key, u64)>,
}

impl Client<'_> {
    fn run_requests(mut self, server: usize, interval: Duration) -> Vec<Operation> {
        let mut operations = Vec::new();
        let mut connection = None;
        while !self.recorder.is_stopped.load(Relaxed) {
            let Some(open_connection) = &mut connection else {
                thread::sleep(RECONNECT_DELAY);
                connection = self.recorder.open_connection(server);
                continue;
            };
            let start = Instant::now();
            let completed = match self.generate_overwrites(server) {
                Some(overwrites) => open_connection.run_pipeline(overwrites),
                None if self.rng.u16(..SNAPSHOT_ODDS) == 0 => vec![open_connection.read_snapshot()],
                None if self.rng.u8(..TRANSACTION_ODDS) == 0 => {
                    open_connection.run_transaction(self.generate_transaction())
                }
                None => open_connection.run_pipeline(self.generate_pipeline()),
            };
            for operation in &completed {
                match (&operation.request, &operation.outcome) {
                    (_, Outcome::NoReply) => connection = None,
                    // The checks of these partitions need one connection or one write per key.
                    (&(Request::Set { key, .. } | Request::Delete(key)), Outcome::Unknown)
                        if ![PIPELINE_PARTITION, RETENTION_PARTITION]
                            .contains(&get_partition(key)) =>
                    {
                        self.recorder.unknown_writes.lock().unwrap().push((server, key));
                    }
                    (&Request::Get(key), &Outcome::Value(value))
                        if get_partition(key) == SHARED_PARTITION =>
                    {
                        self.last_seen = Some((key, value));
                    }
                    _ => {}
                }
            }
            thread::sleep((interval * completed.len() as u32).saturating_sub(start.elapsed()));
            operations.extend(completed);
        }
        operations
    }

    /// Returns writes to keys for which a server other than `server` has replied `UNKNOWN`, if any.
    fn generate_overwrites(&mut self, server: usize) -> Option<Vec<Request>> {
        let is_only_server = self.recorder.addresses.read().unwrap().len() == 1;
        let mut unknown_writes = self.recorder.unknown_writes.lock().unwrap();
        let requests: Vec<_> = unknown_writes
            .extract_if(.., |(sender, _)| *sender != server || is_only_server)
            .take(MAX_PIPELINE_LENGTH)
            .map(|(_, key)| match self.rng.u8(..4) {
                0 => Request::Delete(key),
                _ => self.generate_set(key, Condition::Always),
            })
            .collect();
        (!requests.is_empty()).then_some(requests)
    }

    /// Returns a request on the ledger, or requests on the keys that single operations use too.
    fn generate_transaction(&mut self) -> Vec<Request> {
        let [source, target] =
            [0, 1].map(|parity| 2 * self.rng.usize(..LEDGER_ACCOUNTS / 2) + parity);
        match self.rng.u32(..20) {
            0 => vec![Request::ReadLedger],
            1..6 => vec![Request::Transfer { source, target }],
            _ => (0..self.rng.usize(2..=4)).map(|_| self.generate_single_key_request()).collect(),
        }
    }

    fn generate_pipeline(&mut self) -> Vec<Request> {
        match self.rng.u32(..124) {
            120.. => vec![Request::Count],
            0..15 => vec![self.generate_scan()],
            15 => {
                // Ranges this long empty whole leaves, and the nearest reach the contended one.
                let end = self.choose_tail_key(4000);
                let start = subtract_in_partition(end, self.rng.u64(..200));
                vec![Request::DeleteRange(start..end)]
            }
            16..20 => {
                let sequence = self.recorder.next_value.fetch_add(1, Relaxed);
                let key = make_key(PIPELINE_PARTITION, sequence);
                self.generate_accesses(key, MAX_SINGLE_KEY_PIPELINE_LENGTH)
            }
            20..24 => {
                // The server combines these writes while other clients change the key.
                let key = self.choose_shared_key();
                self.generate_accesses(key, MAX_PIPELINE_LENGTH)
            }
            24..40 => self.generate_retention_pipeline(),
            _ => (0..self.rng.usize(1..=MAX_PIPELINE_LENGTH))
                .map(|_| self.generate_single_key_request())
                .collect(),
        }
    }

    /// Returns 4 to `max_length` requests on `key`. Some expect a value that an earlier one sets.
    fn generate_accesses(&mut self, key: Key, max_length: usize) -> Vec<Request> {
        let mut requests = Vec::new();
        for _ in 0..self.rng.usize(4..=max_length) {
            let request = match self.rng.choice(requests.iter().rev().take(3)) {
                Some(&Request::Set { value, .. }) if self.rng.bool() => {
                    self.generate_set(key, Condition::Equals(value))
                }
                _ => self.generate_access(key),
            };
            requests.push(request);
        }
        requests
    }

    /// Returns inserts into the current segment, and then a range delete within it.
    fn generate_retention_pipeline(&mut self) -> Vec<Request> {
        let segment = self.recorder.clock.get_time_ns() / SEGMENT_STEP_NS;
        let first = make_key(RETENTION_PARTITION, segment * SEGMENT_KEYS);
        let mut requests = Vec::new();
        for _ in 0..self.rng.usize(..MAX_PIPELINE_LENGTH) {
            // Reversed bits keep the keys unique, and spread them over the segment.
            let offset = (self.recorder.next_value.fetch_add(1, Relaxed) as u32).reverse_bits();
            requests.push(self.generate_set(first + u64::from(offset), Condition::Always));
        }
        let start = first + self.rng.u64(..SEGMENT_KEYS / 2);
        requests.push(Request::DeleteRange(start..start + self.rng.u64(..SEGMENT_KEYS / 2)));
        requests
    }

    fn generate_single_key_request(&mut self) -> Request {
        match self.rng.u32(..100) {
            0..40 => {
                let partition = self.rng.u8(..TAIL_COUNT);
                let sequence = self.recorder.tails[usize::from(partition)].fetch_add(1, Relaxed);
                let condition =
                    if self.rng.bool() { Condition::Always } else { Condition::Equals(ABSENT) };
                self.generate_set(make_key(partition, sequence), condition)
            }
            40..52 => Request::Get(self.choose_tail_key(50)),
            52..57 => Request::Get(self.choose_tail_key(u64::MAX)),
            57..60 => Request::Delete(self.choose_tail_key(50)),
            60..66 if let Some((key, value)) = self.last_seen.take() => {
                self.generate_set(key, Condition::Equals(value))
            }
            _ => {
                let key = self.choose_shared_key();
                self.generate_access(key)
            }
        }
    }

    fn generate_access(&mut self, key: Key) -> Request {
        match self.rng.u32(..10) {
            0..5 => Request::Get(key),
            5..7 => self.generate_set(key, Condition::Always),
            7 => self.generate_set(key, Condition::Equals(ABSENT)),
            8 => self.generate_set(key, Condition::Differs(ABSENT)),
            _ => Request::Delete(key),
        }
    }

    fn generate_set(&mut self, key: Key, condition: Condition) -> Request {
        let value = self.recorder.next_value.fetch_add(1, Relaxed);
        Request::Set { key, value, condition, returns_previous: self.rng.bool() }
    }

    fn generate_scan(&mut self) -> Request {
        let (last, max_length) = match self.rng.u32(..100) {
            0 => (self.choose_tail_key(0), 4000),
            1..60 => (self.choose_tail_key(0), 100),
            60..80 => (self.choose_tail_key(u64::MAX), 100),
            _ => (self.choose_shared_key(), 30),
        };
        let length = self.rng.u32(1..=max_length);
        Request::Scan {
            // The range includes keys that are inserted during the scan.
            range: subtract_in_partition(last, length.into())..last + 20,
            is_reverse: self.rng.bool(),
            page_limit: self.rng.u32(length.div_ceil(4)..=2 * length),
        }
    }

    fn choose_tail_key(&mut self, max_age: u64) -> Key {
        let partition = self.rng.u8(..TAIL_COUNT);
        let newest = self.recorder.tails[usize::from(partition)].load(Relaxed);
        make_key(partition, newest - self.rng.u64(..=max_age.min(newest)))
    }

    fn choose_shared_key(&mut self) -> Key {
        let first = self.recorder.clock.get_time_ns() / SHARED_WINDOW_STEP_NS;
        let width = self.rng.u64(1..=SHARED_WINDOW_KEYS);
        make_key(SHARED_PARTITION, first + self.rng.u64(..width))
    }
}

fn subtract_in_partition(key: Key, distance: u64) -> Key {
    key.saturating_sub(distance).max(make_key(get_partition(key), 0))
}
