//! Calls that move more bytes than the link of their client carries within the timeout.

use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use farleaf::blocking::Client;
use farleaf::testing::TestCluster;
use farleaf::{MAX_VALUE_BYTES, Options, admin};
use farleaf_launcher::proxy::{Connection, Proxy};

const TIMEOUT: Duration = Duration::from_secs(3);
/// The values take at least 4 s in each direction, and one page of a scan 0.25 s.
const VALUE_COUNT: u32 = 256;
const LINK_BYTES_PER_SECOND: f64 = (4 << 20) as f64;

/// One direction of a link, with its bytes per second and the time at which it is idle again. `None` is an unlimited rate.
type Throttle = Arc<Mutex<Option<(f64, Instant)>>>;

fn start_proxy(server: &str, links: [Throttle; 2]) -> Proxy {
    let delay_chunk = move |_: &Connection, direction, bytes: &[u8]| {
        let arrival_time =
            links[direction as usize].lock().unwrap().as_mut().map(|(rate, idle_at)| {
                *idle_at = Instant::now().max(*idle_at)
                    + Duration::from_secs_f64(bytes.len() as f64 / *rate);
                *idle_at
            });
        thread::sleep(arrival_time.map_or(Duration::ZERO, |time| time - Instant::now()));
    };
    Proxy::start(server.parse().unwrap(), 16 << 10, delay_chunk).unwrap()
}

fn create_entries() -> impl Iterator<Item = ([u8; 4], Vec<u8>)> {
    (0..VALUE_COUNT).map(|index| (index.to_be_bytes(), vec![index as u8; MAX_VALUE_BYTES]))
}

/// Runs `prepare` at an unlimited rate, and then `action` on the slow link.
fn run_on_slow_link(prepare: impl FnOnce(&Client), action: impl FnOnce(&Client)) {
    if crate::run_test_in_child_process() {
        return;
    }
    run_at_link_rate(LINK_BYTES_PER_SECOND, prepare, action);
}

fn run_at_link_rate(rate: f64, prepare: impl FnOnce(&Client), action: impl FnOnce(&Client)) {
    let cluster =
        TestCluster::start_unformatted(3, |server| server.memory.capacity_bytes = 64 << 20);
    let links: [Throttle; 2] = Default::default();
    let proxies =
        Vec::from_iter(cluster.get_addresses().iter().map(|it| start_proxy(it, links.clone())));
    let options =
        Options::new(proxies.iter().map(Proxy::get_address)).with_threads(8).with_timeout(TIMEOUT);
    admin::format_pool(&options).unwrap();
    let client = Client::connect(&options).unwrap();
    prepare(&client);
    links.iter().for_each(|link| *link.lock().unwrap() = Some((rate, Instant::now())));
    action(&client);
}

fn load_entries(client: &Client) {
    client.bulk_load(create_entries()).unwrap();
}

#[test]
fn a_put_many_of_large_values_ends_on_a_slow_link() {
    run_on_slow_link(
        |_| {},
        |client| {
            client.put_many(create_entries()).unwrap();
            assert_eq!(client.delete_range(..), Ok(VALUE_COUNT.into()));
        },
    );
}

#[test]
fn a_put_many_of_keys_in_as_many_leaves_ends_on_a_slow_link() {
    let create_keys = |step| (0..4096 * 8_u32).step_by(step).map(u32::to_be_bytes);
    run_on_slow_link(
        |client| _ = client.bulk_load(create_keys(1).map(|key| (key, [0; 480]))).unwrap(),
        |client| {
            client.put_many(create_keys(8).map(|key| (key, [1; 8]))).unwrap();
            assert_eq!(client.get(8_u32.to_be_bytes()).unwrap().as_deref(), Some(&[1; 8][..]));
        },
    );
}

#[test]
fn a_put_many_of_adjacent_keys_and_then_keys_in_many_leaves_ends_on_a_slow_link() {
    let create_keys = |step| (0..4096 * 8_u32).step_by(step).map(u32::to_be_bytes);
    run_on_slow_link(
        |client| _ = client.bulk_load(create_keys(1).map(|key| (key, [0; 480]))).unwrap(),
        |client| {
            let adjacent_keys = (0..=255).map(|byte| vec![0, 0, 0, 0, byte]);
            let keys = adjacent_keys.chain(create_keys(8).map(Vec::from));
            client.put_many(keys.map(|key| (key, [1; 8]))).unwrap();
            assert_eq!(client.get(8_u32.to_be_bytes()).unwrap().as_deref(), Some(&[1; 8][..]));
        },
    );
}

/// Each lookup reads a block with a long value, and returns none.
#[test]
fn a_get_many_that_returns_few_bytes_ends_on_a_slow_link() {
    let create_keys = |step| (0..4096 * 4_u32).step_by(step).map(u32::to_be_bytes);
    run_on_slow_link(
        |client| _ = client.bulk_load(create_keys(1).map(|key| (key, [0; 1000]))).unwrap(),
        |client| {
            let values = client.get_many(create_keys(4).map(|key| [&key[..], b"+"].concat()));
            assert_eq!(values.map(|it| it.iter().filter(|it| it.is_none()).count()), Ok(4096));
        },
    );
}

#[test]
fn a_get_many_of_large_values_ends_on_a_slow_link() {
    run_on_slow_link(load_entries, |client| {
        let values = client.get_many(create_entries().map(|(key, _)| key)).unwrap();
        let values = values.into_iter().map(|value| value.unwrap().to_vec());
        assert!(values.eq(create_entries().map(|(_, value)| value)));
    });
}

/// At 1 MiB/s the call fails only sometimes.
#[test]
#[should_panic(expected = "known issue: a get_many times out on a very slow link")]
fn a_get_many_of_large_values_ends_at_256_kib_per_second() {
    run_at_link_rate(f64::from(256 << 10), load_entries, |client| {
        let values = client.get_many(create_entries().map(|(key, _)| key));
        let values = values.expect("known issue: a get_many times out on a very slow link");
        assert_eq!(values.len(), VALUE_COUNT as usize);
    });
}

#[test]
fn a_parallel_scan_of_large_values_ends_on_a_slow_link() {
    run_on_slow_link(load_entries, |client| {
        let expected = create_entries().map(|(key, value)| (key.to_vec(), value));
        assert!(crate::collect_entries(client.scan(..)).into_iter().eq(expected));
    });
}

#[test]
fn the_pages_of_a_scan_grow_again_after_large_values() {
    let cluster = crate::start_cluster(64);
    let client = crate::connect_client(&cluster.get_options().with_threads(2));
    let small_entries = (60..100_000_u32).map(|index| (index.to_be_bytes(), vec![0; 8]));
    client.bulk_load(create_entries().take(60).chain(small_entries)).unwrap();
    let mut scan = client.scan(..);
    let pages: Vec<_> = std::iter::from_fn(|| scan.next_page().unwrap()).collect();
    assert_eq!(pages.iter().map(|page| page.len()).sum::<usize>(), 100_000);
    assert!(pages.len() < 200, "the scan took {} pages", pages.len());
}

/// A worker that waited for its caller after each window would not be saturated, and the client would add no thread.
#[test]
fn a_worker_runs_many_windows_of_a_get_many_without_its_caller() {
    let cluster = crate::start_cluster(64);
    let client = crate::connect_client(&cluster.get_options());
    let mut lookups = pin!(client.as_async().get_many((0..4096_u32).map(u32::to_be_bytes)));
    let mut poll_count = 0;
    let values = futures::executor::block_on(std::future::poll_fn(|context| {
        poll_count += 1;
        lookups.as_mut().poll(context)
    }));
    assert_eq!(values, Ok(vec![None; 4096]));
    assert!(poll_count <= 4, "the caller was polled {poll_count} times");
}

/// The first commits of all 32 ranges together take longer than the timeout.
#[test]
fn a_restore_with_many_threads_ends_on_a_slow_link() {
    if crate::run_test_in_child_process() {
        return;
    }
    let start_cluster =
        || TestCluster::start_unformatted(3, |server| server.memory.capacity_bytes = 128 << 20);
    let (source, target, directory) =
        (start_cluster(), start_cluster(), tempfile::tempdir().unwrap());
    let (source_options, path) = (source.get_options(), directory.path().join("index.dump"));
    admin::format_pool(&source_options).unwrap();
    let entries = (0..300_000_u32).map(|index| (index.to_be_bytes(), [1; 100]));
    let entry_count = Client::connect(&source_options).unwrap().bulk_load(entries).unwrap();
    admin::dump(&source_options, &path, |_| {}).unwrap();

    let links: [Throttle; 2] = Default::default();
    let proxies =
        Vec::from_iter(target.get_addresses().iter().map(|it| start_proxy(it, links.clone())));
    let options =
        Options::new(proxies.iter().map(Proxy::get_address)).with_threads(16).with_timeout(TIMEOUT);
    admin::format_pool(&options).unwrap();
    let throttle = Some((LINK_BYTES_PER_SECOND, Instant::now()));
    links.iter().for_each(|link| *link.lock().unwrap() = throttle);
    assert_eq!(admin::restore(&options, &path, |_| {}).unwrap().entry_count, entry_count);
    links.iter().for_each(|link| *link.lock().unwrap() = None);
    assert_eq!(Client::connect(&options).unwrap().count(..), Ok(entry_count));
}
