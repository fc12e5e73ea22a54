//! Start, shutdown, readiness and metrics.

use std::time::{Duration, Instant};

use farleaf::testing::TestCluster;
use farleaf_resp::{Server, ServerOptions, StartError};

use crate::support::*;

fn start_with_metrics() -> Fixture {
    Fixture::start_with(|options| {
        options.metrics_listen = Some("127.0.0.1:0".to_owned());
        options.client =
            options.client.clone().with_threads(2).with_timeout(Duration::from_secs(2));
    })
}

fn fetch_page(fixture: &Fixture, path: &str) -> String {
    let mut client = RawClient::connect(fixture.server.get_metrics_address().unwrap());
    client.send(format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n"));
    client.read_until_close()
}

fn format_member_state(fixture: &Fixture, index: usize, state: &str) -> String {
    let address = &fixture.cluster.get_addresses()[index];
    format!("farleaf_pool_member_state{{address=\"{address}\",state=\"{state}\"}} 1\n")
}

#[test]
fn an_unformatted_pool_fails_the_start() {
    let cluster = TestCluster::start_unformatted(3, |_| {});
    let options = cluster.get_options().with_threads(2).with_timeout(Duration::from_secs(1));
    assert!(matches!(
        Server::start(ServerOptions::new("127.0.0.1:0", options)),
        Err(StartError::Connect(_))
    ));
}

#[test]
fn shutdown_answers_exactly_the_writes_that_it_applies() {
    let Fixture { server, cluster } = Fixture::start();
    let mut client = RawClient::connect(server.get_address());
    client.send((0..20_000).map(|index| format!("SET {index} v\r\n")).collect::<String>());
    assert_eq!(client.receive_reply(), "+OK");
    let reader = std::thread::spawn(move || client.read_until_close());
    server.shutdown();
    let replies = reader.join().unwrap();
    assert_eq!(replies.replace("+OK\r\n", ""), "");

    let server = Server::start(ServerOptions::new("127.0.0.1:0", cluster.get_options())).unwrap();
    let expected = format!(":{}", 1 + replies.lines().count());
    assert_eq!(RawClient::connect(server.get_address()).run_command("DELRANGE - +"), expected);
}

#[test]
fn metrics_sum_all_threads_and_hold_no_key() {
    let fixture = start_with_metrics();
    let mut clients = [0; 2].map(|_| fixture.connect());
    for client in &mut clients {
        client.check_script(&[("SET private v", "+OK"), ("EXISTS private other", ":1")]);
    }
    let mut page = String::new();
    wait_until(|| {
        page = fetch_page(&fixture, "/metrics");
        page.contains("farleaf_operation_seconds_count{operation=\"get\"} 4\n")
    });
    for expected in [
        "farleaf_operation_round_trips_bucket{le=\"+Inf\",operation=\"write\"} 2\n",
        "farleaf_operation_failures_total{operation=\"write\",code=\"UNKNOWN\"} 0\n",
        "farleaf_connections 2\n",
        "farleaf_ready_workers 2\n",
        "# TYPE farleaf_worker_cache_bytes gauge\n",
        "# TYPE farleaf_worker_waiting_read_seconds counter\n",
        "\nfarleaf_link_round_trip_seconds_total{address=\"127.0.0.1:",
        "farleaf_pool_memory_servers 3\n",
        "farleaf_pool_degraded_shards 0\n",
        "farleaf_pool_has_reserve 1\n",
        &format_member_state(&fixture, 0, "up"),
    ] {
        assert!(page.contains(expected), "{expected} is not in {page}");
    }
    assert!(!page.contains("private"));
    assert!(fetch_page(&fixture, "/other").starts_with("HTTP/1.1 404"));
}

#[test]
fn idle_connections_do_not_delay_the_readiness_probe() {
    let fixture = start_with_metrics();
    let address = fixture.server.get_metrics_address().unwrap();
    let started_at = Instant::now();
    let _idle_clients = [0; 100].map(|_| RawClient::connect(address));
    assert!(fetch_page(&fixture, "/ready").starts_with("HTTP/1.1 "));
    assert!(started_at.elapsed() < Duration::from_secs(10), "the probe waited for their timeout");
}

/// With that latency, one query for each scrape would take far longer than the timeout of the last scrape.
#[test]
fn aborted_scrapes_share_one_query_of_the_pool() {
    let cluster = TestCluster::start_with(3, |server| server.latency = Duration::from_millis(30));
    let mut options = ServerOptions::new("127.0.0.1:0", cluster.get_options());
    options.metrics_listen = Some("127.0.0.1:0".to_owned());
    let fixture = Fixture { server: Server::start(options).unwrap(), cluster };
    for _ in 0..400 {
        let mut client = RawClient::connect(fixture.server.get_metrics_address().unwrap());
        client.send("GET /metrics HTTP/1.1\r\nHost: localhost\r\n\r\n");
        std::thread::sleep(Duration::from_millis(3));
    }
    assert!(fetch_page(&fixture, "/metrics").starts_with("HTTP/1.1 200"));
}

#[test]
fn metrics_name_an_evicted_member() {
    let mut fixture = start_with_metrics();
    fixture.cluster.stop_server(1);
    let expected = format_member_state(&fixture, 1, "evicted");
    wait_until(|| fetch_page(&fixture, "/metrics").contains(&expected));
}

#[test]
fn a_server_without_its_pool_is_not_ready_and_applies_nothing() {
    let mut fixture = start_with_metrics();
    assert!(fetch_page(&fixture, "/ready").starts_with("HTTP/1.1 200"));
    (0..3).for_each(|index| fixture.cluster.stop_server(index));
    wait_until(|| fetch_page(&fixture, "/ready").starts_with("HTTP/1.1 503"));
    wait_until(|| fetch_page(&fixture, "/metrics").contains("farleaf_ready_workers 0\n"));
    let mut client = fixture.connect();
    client.send("SET k v\r\n".repeat(500));
    assert!((0..500).all(|_| client.receive_reply().starts_with("-TRYAGAIN not applied")));
}

/// The pending commands of one key are combined into one write, so the number of writes shows how many
/// commands were pending at a time.
#[test]
fn an_unpipelined_client_limits_the_pending_commands_of_a_pipeline() {
    let fixture = Fixture::start_with(|it| it.metrics_listen = Some("127.0.0.1:0".to_owned()));
    let (mut writer, mut reader) = (fixture.connect(), fixture.connect());
    let count_writes = || -> usize {
        std::thread::sleep(Duration::from_millis(300));
        let page = fetch_page(&fixture, "/metrics");
        let name = "farleaf_operation_seconds_count{operation=\"write\"} ";
        page.lines().find_map(|line| line.strip_prefix(name)).map_or(0, |it| it.parse().unwrap())
    };
    // The limit depends on the shortest round trip, which the first attempt may overestimate.
    wait_until(|| {
        let earlier_count = count_writes();
        std::thread::scope(|scope| {
            let pipeline = scope.spawn(|| {
                writer.send("SET k v\r\nSET k v\r\nSET k v\r\nPING\r\n".repeat(10_000));
                for expected in ["+OK", "+OK", "+OK", "+PONG"].repeat(10_000) {
                    assert_eq!(writer.receive_reply(), expected);
                }
            });
            while !pipeline.is_finished() {
                assert_eq!(reader.run_command("GET other"), "$-1");
            }
        });
        count_writes() - earlier_count >= 100
    });
}
