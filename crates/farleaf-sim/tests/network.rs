//! The simulated network produces the faults that it claims to.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call};
use farleaf_fabric::{Address, Fabric, FormatLevel, LeaseId, Link, LinkError, Region};
use farleaf_sim::{
    Crash, Cut, Direction, LinkSpeed, LinkVariation, Network, NetworkOptions, ServerId,
};

const SERVER: ServerId = ServerId(0);
const ADDRESS: Address = Address { region: Region::Data, offset: 0 };

fn create_network(options: NetworkOptions) -> Network {
    let mut network = Network::new(1, options);
    network.add_server();
    network
}

async fn open_link(fabric: &Fabric) -> Rc<Link> {
    let link = fabric.connect(&SERVER.get_address());
    let Ok(Answer::Server(info, _)) = link.call(&Call::Describe).await else { panic!("no answer") };
    let lease = LeaseId(fabric.generate_random() >> 1);
    let open = Call::Open {
        incarnation: info.incarnation,
        epoch: info.epoch,
        lease,
        max_level: FormatLevel::LATEST,
    };
    assert!(matches!(link.call(&open).await, Ok(Answer::Opened { .. })));
    link
}

fn read_first_word(network: &mut Network) -> u64 {
    network.run_task(async |fabric| {
        open_link(&fabric).await.read(ADDRESS, 8).await.unwrap().get_word(0)
    })
}

#[test]
fn a_host_can_die_between_any_two_verbs_of_a_frame() {
    for verb_count in 0..=5 {
        let mut network = create_network(NetworkOptions::default());
        let (host, _) = network.spawn_task(async |fabric| {
            let link = open_link(&fabric).await;
            (0..5).for_each(|_| drop(link.fetch_and_add(ADDRESS, 1)));
            link.wait_for_failure().await;
        });
        let is_due = |network: &Network| network.get_executed_verb_count(host) == 2 + verb_count;
        assert!(network.run_until(Duration::from_secs(1), is_due));
        network.kill_host(host, Crash::Immediate);
        assert_eq!(read_first_word(&mut network), verb_count);
    }
}

#[test]
fn reads_are_torn_only_if_enabled() {
    for torn_permille in [0, 300] {
        let mut network = create_network(NetworkOptions { torn_permille, ..Default::default() });
        network.spawn_task(async |fabric| {
            let link = open_link(&fabric).await;
            for byte in (0..=u8::MAX).cycle() {
                link.write(ADDRESS, &[byte; 256]).await.unwrap();
            }
        });
        let torn_count = network.run_task(async |fabric| {
            let link = open_link(&fabric).await;
            let mut torn_count = 0;
            for _ in 0..100 {
                let data = link.read(ADDRESS, 256).await.unwrap();
                torn_count += usize::from(data.iter().any(|&byte| byte != data[0]));
            }
            torn_count
        });
        assert_eq!(torn_count > 0, torn_permille > 0);
    }
}

#[test]
fn a_held_frame_executes_late_unless_its_lease_has_timed_out() {
    for (delay_ms, expected) in [(500, Ok(())), (1500, Err(LinkError::LeaseEnded))] {
        let mut network = create_network(NetworkOptions::default());
        let (host, result) = network.spawn_task(async |fabric| {
            let link = open_link(&fabric).await;
            link.write_word(ADDRESS, 7).await.map(drop)
        });
        assert!(network.run_until(Duration::from_secs(1), |network| {
            network.get_fabric(host).get_traffic().verb_count == 1
        }));
        let cut = Cut { host: Some(host), server: None, direction: Some(Direction::Requests) };
        network.add_cut(cut);
        network.run_for(Duration::from_millis(delay_ms));
        assert_eq!(read_first_word(&mut network), 0);
        network.heal_cut(cut);
        network.run_for(Duration::from_millis(10));
        assert_eq!(read_first_word(&mut network) == 7, expected.is_ok());
        assert_eq!(result.take(), Some(expected));
    }
}

#[test]
fn a_restarted_server_is_empty_and_resets_its_connections() {
    let mut network = create_network(NetworkOptions::default());
    let (host, _) = network.spawn_task(async |fabric| {
        let link = open_link(&fabric).await;
        link.write_word(ADDRESS, 7).await.unwrap();
        link.wait_for_failure().await;
    });
    network.run_for(Duration::from_millis(10));
    assert_eq!(read_first_word(&mut network), 7);
    network.restart_server(SERVER);
    assert_eq!(read_first_word(&mut network), 0);
    assert!(!network.is_host_running(host));
}

#[test]
fn timers_follow_the_clock_of_their_host() {
    let mut network = create_network(NetworkOptions::default());
    let (host, _) = network.spawn_task(async |fabric| fabric.sleep(Duration::from_secs(1)).await);
    network.set_host_clock_speed(host, 25);
    assert!(network.run_until(Duration::from_secs(9), |network| !network.is_host_running(host)));
    assert_eq!(network.get_time().0, 4_000_000_000);
}

#[test]
fn links_differ_by_server_and_change_over_time() {
    let speed = LinkSpeed { message_time: Duration::from_micros(25), bytes_per_second: 600_000 };
    let options = NetworkOptions { server_link: Some(speed), ..Default::default() };
    let (mut network, interval) = (create_network(options), Duration::from_secs(100));
    let other_server = network.add_server();
    network.set_link_variation(Some(LinkVariation { min_fraction: 1.0 / 6.0, interval, seed: 1 }));
    let mut rates = Vec::new();
    for _ in 0..20 {
        let [rate, other_rate] = [SERVER, other_server]
            .map(|server| network.get_link_speed(server).unwrap().bytes_per_second);
        let elapsed = network.run_task(async |fabric| {
            let link = open_link(&fabric).await;
            let start = fabric.get_time();
            let tickets = [(); 2].map(|()| link.read(ADDRESS, 4096));
            futures::future::try_join_all(tickets).await.unwrap();
            fabric.get_time() - start
        });

        // The frame has 8,220 bytes in both directions, and the round trip is 500 µs.
        let expected_seconds = 8220.0 / rate as f64 + 550e-6;
        assert!((elapsed.as_secs_f64() - expected_seconds).abs() < 1e-6, "{elapsed:?} at {rate}");
        assert!((100_000..=600_000).contains(&rate) && rate != other_rate, "{rate}");
        rates.push(rate);
        network.run_for(interval);
    }
    assert!(rates.iter().max().unwrap() / rates.iter().min().unwrap() >= 3, "{rates:?}");
}
