//! Compares the async `Client` under Tokio with `Worker`, as an application would build them.
//!
//! ```sh
//! CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 \
//!     cargo run --release -p farleaf --example throughput -- ADDRESSES client|worker [THREADS] [CONCURRENCY]
//! ```
//!
//! `THREADS` is the number of workers, with 0 for the default. The pool must be empty.
//! Half of the operations append to a depot and half look up a loaded key.

use std::error::Error;
use std::time::{Duration, Instant, SystemTime};
use std::{env, thread};

use farleaf::{Bytes, Client, Condition, Options, Request, Response, Worker, Write, blocking};
use rustix::time::{ClockId, clock_gettime};

const DURATION: Duration = Duration::from_secs(4);
const DEPOT_COUNT: u16 = 100;
const LOADED_PER_DEPOT: u64 = 10_000;
const VALUE: &[u8] = b"arrived at depot";

fn encode_key(depot: u16, timestamp: u64) -> Bytes {
    farleaf::keys::encode(&(depot, timestamp))
}

/// `timestamp` is above those of the loaded keys.
fn create_request(random: &mut fastrand::Rng, timestamp: u64) -> Request {
    let depot = random.u16(..DEPOT_COUNT);
    if random.bool() {
        return Request::Get(encode_key(depot, random.u64(..LOADED_PER_DEPOT)));
    }
    let (key, value) = (encode_key(depot, timestamp + random.u64(..1000)), Some(VALUE.into()));
    Request::Write(Write { key, value, condition: Condition::Always, return_previous: false })
}

fn check_response(response: Response) {
    match response {
        Response::Value(value) => assert_eq!(value.as_deref(), Some(VALUE)),
        response => assert!(matches!(response, Response::Written { applied: true, .. })),
    }
}

fn read_timestamp() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().expect("the clock is set").as_nanos() as u64
}

/// Returns the number of operations that `task_count` tasks complete.
async fn run_tasks(options: &Options, task_count: usize) -> Result<u64, Box<dyn Error>> {
    let client = Client::connect(options).await?;
    let end = read_timestamp() + DURATION.as_nanos() as u64;
    let run_task = |client: Client| async move {
        let (mut random, mut count) = (fastrand::Rng::new(), 0);
        while let Some(timestamp) = Some(read_timestamp()).filter(|&now| now < end) {
            check_response(client.execute(create_request(&mut random, timestamp)).await?);
            count += 1;
        }
        Ok::<u64, farleaf::Error>(count)
    };
    let tasks: Vec<_> = (0..task_count).map(|_| tokio::spawn(run_task(client.clone()))).collect();
    let mut total_count = 0;
    for task in tasks {
        total_count += task.await??;
    }
    println!("{} workers", client.get_metrics().await?.len());
    client.close().await;
    Ok(total_count)
}

/// Returns the number of operations that one worker completes with `concurrency` in flight.
fn run_worker(options: &Options, concurrency: usize) -> u64 {
    let mut worker = Worker::connect(options).expect("the pool is reachable");
    let (mut random, mut count, started_at) = (fastrand::Rng::new(), 0, Instant::now());
    (0..concurrency).for_each(|_| worker.submit(0, create_request(&mut random, read_timestamp())));
    while started_at.elapsed() < DURATION {
        worker.poll(None).expect("epoll works");
        while let Some(completion) = worker.pop_completion() {
            check_response(completion.result.expect("the pool is healthy"));
            worker.submit(0, create_request(&mut random, read_timestamp()));
            count += 1;
        }
    }
    worker.close();
    count
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let [addresses, interface, numbers @ ..] = &arguments[..] else {
        return Err("expected ADDRESSES client|worker [THREADS] [CONCURRENCY]".into());
    };
    let thread_count = numbers.first().map_or(Ok(0), |text| text.parse())?;
    let concurrency = numbers.get(1).map_or(Ok(4096), |text| text.parse())?;
    let mut options = Options::new(addresses.split(','));
    if thread_count > 0 {
        options = options.with_threads(thread_count);
    }
    let loader = blocking::Client::connect(&options)?;
    if loader.scan(..).next().is_some() {
        return Err("the pool must be empty".into());
    }
    let keys = (0..DEPOT_COUNT)
        .flat_map(|depot| (0..LOADED_PER_DEPOT).map(move |index| encode_key(depot, index)));
    loader.bulk_load(keys.map(|key| (key, VALUE)))?;
    loader.close();

    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let initial_cpu_time = read_cpu_time()?;
    let count = match interface.as_str() {
        "client" => tokio::runtime::Runtime::new()?.block_on(run_tasks(&options, concurrency))?,
        "worker" => thread::scope(|scope| {
            let (options, thread_count) = (&options, options.get_thread_count());
            let spawn_thread =
                |_| scope.spawn(move || run_worker(options, concurrency / thread_count));
            let threads: Vec<_> = (0..thread_count).map(spawn_thread).collect();
            threads.into_iter().map(|thread| thread.join().expect("no answer is wrong")).sum()
        }),
        _ => return Err("the interface must be client or worker".into()),
    };
    let rate = count as f64 / DURATION.as_secs_f64();
    let cpu_ns = (read_cpu_time()? - initial_cpu_time).as_nanos() as u64 / count;
    println!("{rate:.0} ops/s, {cpu_ns} ns of CPU time per operation");
    Ok(())
}
