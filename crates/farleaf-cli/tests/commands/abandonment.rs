//! The range delete of a closed connection while the host of `farleaf serve` is paused.

use std::io::BufRead;
use std::sync::{Arc, Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use farleaf_launcher::Node;
use farleaf_launcher::proxy::{Direction, Proxy};

use crate::overload::{Connection, pause_all_threads};
use crate::support::{Pool, create_launcher, run_with_load, wait_until};

const ENTRY_COUNT: usize = 12_000;
const PING_COUNT: usize = 10_000;
const SERVER_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_DELAY: Duration = Duration::from_millis(40);

/// Starts a proxy that delays each request by [`REQUEST_DELAY`], and forwards none while `stall_lock` is locked
/// for writing.
fn start_proxy(server: &Node, stall_lock: Arc<RwLock<()>>) -> Proxy {
    Proxy::start(server.get_address().parse().unwrap(), 4 << 20, move |_, direction, bytes| {
        if direction == Direction::ToServer && !bytes.is_empty() {
            thread::sleep(REQUEST_DELAY);
            drop(stall_lock.read());
        }
    })
    .unwrap()
}

/// Pauses the server and stalls its requests `lead_time` before the deadline of the delete, and requires that the
/// writes after that deadline survive. Returns whether the delete has removed some of its keys, and not all.
fn check_writes_during_pause(lead_time: Duration) -> bool {
    let (pool, stall_lock) = (Pool::start(3), Arc::new(RwLock::new(())));
    let (client, create_key) = (pool.connect_client(), |index| format!("old:{index:05}"));
    client.bulk_load((0..ENTRY_COUNT).map(|index| (create_key(index), [0; 1000]))).unwrap();
    let proxies = Vec::from_iter(pool.nodes.iter().map(|it| start_proxy(it, stall_lock.clone())));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| proxy.get_address().to_string()));
    let arguments = ["--threads=1".to_owned(), format!("--timeout={SERVER_TIMEOUT:?}")];
    let mut server =
        create_launcher().start_compute_servers(1, &addresses, &arguments, None).unwrap().remove(0);
    let mut observer = Connection::open(&server);
    wait_until("the server is ready", || observer.run_command("GET absent") == "$-1");
    let keys: Vec<_> = (0..ENTRY_COUNT).step_by(50).map(create_key).collect();

    let ping_connections = [(); 4].map(|()| Mutex::new(Connection::open(&server)));
    let run_pings = |index: usize| {
        let mut connection = ping_connections[index].lock().unwrap();
        connection.send(&"PING\r\n".repeat(PING_COUNT));
        (0..PING_COUNT).for_each(|_| _ = connection.0.skip_until(b'\n').unwrap());
    };

    Connection::open(&server).send("DELRANGE [old: (old;\r\n");
    let deadline = Instant::now() + SERVER_TIMEOUT;
    thread::sleep(SERVER_TIMEOUT.saturating_sub(lead_time));
    let stall_guard = stall_lock.write().unwrap();
    // A server that is paused inside `epoll_wait` resumes without events, and checks its deadlines first.
    run_with_load(ping_connections.len(), run_pings, || {
        thread::sleep(REQUEST_DELAY / 2);
        pause_all_threads(&mut server);
        thread::sleep(deadline + REQUEST_DELAY - Instant::now());
        thread::scope(|scope| {
            // The writes to leaves that the server has locked finish only after the pause.
            let write_keys =
                || client.put_many(keys.iter().map(|key| (key, "acknowledged"))).is_ok();
            scope.spawn(move || wait_until("the writes succeed", write_keys));
            thread::sleep(4 * REQUEST_DELAY);
            // The stalled requests now lock leaves that have the new values. The lease outlasts this pause.
            drop(stall_guard);
            thread::sleep(2 * REQUEST_DELAY);
            server.resume();
        });
    });

    wait_until("a write succeeds", || observer.run_command("SET other value") == "+OK");
    let lost_count = client.get_many(&keys).unwrap().iter().filter(|it| it.is_none()).count();
    assert_eq!(lost_count, 0, "acknowledged writes are lost at a lead_time of {lead_time:?}");
    (keys.len() + 1..ENTRY_COUNT).contains(&client.scan_prefix("old:").count())
}

/// The pauses begin at successive round trips, so that one stalls requests for locks. A trial is repeated if its
/// delete was not in progress (journal/bug-abandoned-range-delete-after-deadline.md).
#[test]
fn the_range_delete_of_a_closed_connection_destroys_no_write_after_a_pause_beyond_its_deadline() {
    for round_trip_count in 1..=4 {
        wait_until("a pause interrupts the range delete", || {
            check_writes_during_pause(round_trip_count * REQUEST_DELAY)
        });
    }
}
