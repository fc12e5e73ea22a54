//! The range delete of a closed connection while the host of `farleaf serve` is paused.

use std::io::{self, BufRead, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, RwLock};
use std::thread;
use std::time::{Duration, Instant};

use crate::overload::{Connection, pause_all_threads};
use crate::support::{Pool, create_launcher, run_with_load, wait_until};

const ENTRY_COUNT: usize = 12_000;
const PING_COUNT: usize = 10_000;
const SERVER_TIMEOUT: Duration = Duration::from_secs(1);
const REQUEST_DELAY: Duration = Duration::from_millis(40);

/// Starts a proxy for the memory server at `target_address`, and returns its address. It delays each request by
/// [`REQUEST_DELAY`], and forwards none while `stall_lock` is locked for writing.
fn start_proxy(target_address: String, stall_lock: Arc<RwLock<()>>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (target_address, stall_lock) = (target_address.clone(), stall_lock.clone());
            thread::spawn(move || forward_connection(&client, &target_address, &stall_lock));
        }
    });
    address
}

fn forward_connection(
    mut client: &TcpStream,
    target_address: &str,
    stall_lock: &RwLock<()>,
) -> io::Result<()> {
    let (mut server, mut buffer) = (&TcpStream::connect(target_address)?, vec![0; 4 << 20]);
    [client, server].iter().try_for_each(|stream| stream.set_nodelay(true))?;
    thread::scope(|scope| {
        scope.spawn(move || {
            _ = io::copy(&mut server, &mut client);
            client.shutdown(Shutdown::Both)
        });
        while let Ok(1..) = client.peek(&mut [0]) {
            thread::sleep(REQUEST_DELAY);
            drop(stall_lock.read());
            if client.read(&mut buffer).and_then(|it| server.write_all(&buffer[..it])).is_err() {
                break;
            }
        }
        server.shutdown(Shutdown::Both)
    })
}

/// Pauses the server and stalls its requests `lead_time` before the deadline of the delete, and requires that the
/// writes after that deadline survive. Returns whether the delete has removed some of its keys, and not all.
fn check_writes_during_pause(lead_time: Duration) -> bool {
    let (pool, stall_lock) = (Pool::start(3), Arc::new(RwLock::new(())));
    let (client, create_key) = (pool.connect_client(), |index| format!("old:{index:05}"));
    client.bulk_load((0..ENTRY_COUNT).map(|index| (create_key(index), [0; 1000]))).unwrap();
    let addresses: Vec<_> = (pool.nodes.iter())
        .map(|node| start_proxy(node.get_address().to_owned(), stall_lock.clone()))
        .collect();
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
