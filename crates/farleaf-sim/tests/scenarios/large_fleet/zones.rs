//! The loss of one of three zones of four memory servers, with its third of the workers, at half of the peak rate.

use super::*;

const SERVER_COUNT: usize = 12;
const ZONE_COUNT: usize = 3;
/// [`PEAK_RATE`] is that of four memory servers.
const HALF_PEAK_RATE: f64 = 1.5 * PEAK_RATE;
const LEAD_TIME: Duration = Duration::from_millis(300);
const FAULT_TIME: Duration = Duration::from_secs(6);

/// The servers or the workers of each zone.
type ByZone<T> = [Vec<T>; ZONE_COUNT];

fn split_by_zone<T: Copy>(items: &[T]) -> ByZone<T> {
    std::array::from_fn(|zone| items.iter().copied().skip(zone).step_by(ZONE_COUNT).collect())
}

/// Injects a fault that affects the first `victim_zone_count` zones, checks what it costs the workers of the
/// others, and heals it. `inject_fault` returns its cuts.
fn check_zone_fault(
    victim_zone_count: usize,
    inject_fault: impl FnOnce(&mut Fleet, &ByZone<ServerId>, &ByZone<HostId>) -> Vec<Cut>,
) {
    let mut options = create_options(SERVER_COUNT, 1_500_000);
    (options.zone_count, options.capacity_bytes) = (ZONE_COUNT, 4 << 30);
    let mut fleet = Fleet::from_options(&options);
    fleet.run_step(HALF_PEAK_RATE, WARMUP, Duration::ZERO);
    let hosts = fleet.runner.get_hosts().to_vec();
    let victims: Vec<_> =
        (0..hosts.len()).filter(|it| it % ZONE_COUNT < victim_zone_count).collect();
    victims.iter().for_each(|&index| fleet.runner.get_fleet().set_timed(index, false));
    fleet.start_step(HALF_PEAK_RATE, LEAD_TIME + FAULT_TIME - SECOND, SECOND);
    fleet.cluster.run_for(LEAD_TIME);
    let servers = split_by_zone(&fleet.cluster.get_servers());
    let cuts = inject_fault(&mut fleet, &servers, &split_by_zone(&hosts));
    cuts.iter().for_each(|&cut| fleet.cluster.network.add_cut(cut));
    fleet.cluster.run_for(SECOND);
    assert!(fleet.count_sessions(2) >= hosts.len() * 2 / 3);
    fleet.cluster.run_for(FAULT_TIME);

    cuts.iter().for_each(|&cut| fleet.cluster.network.heal_cut(cut));
    hosts.iter().for_each(|&host| fleet.cluster.network.set_host_paused(host, false));
    let summary = fleet.finish_step();
    let max_latency = summary.timeline.iter().map(|second| second.max_latency).max().unwrap();
    eprintln!("slowest: {max_latency:?}, p99: {:?}", get_p99(&summary));
    assert!(max_latency < 3 * SECOND && get_p99(&summary) <= MAX_P99, "{summary:?}");
    victims.iter().for_each(|&index| fleet.runner.get_fleet().set_timed(index, true));
    assert_eq!(fleet.cluster.get_status().unwrap().degraded_shards, 0);
    for &server in &servers[0] {
        match fleet.cluster.network.get_memory(server) {
            Some(_) => fleet.cluster.network.set_server_paused(server, false),
            None => fleet.cluster.network.restart_server(server),
        }
    }
    assert!(fleet.cluster.wait_for_recovery().has_reserve);
    fleet.finish();
}

fn list_cuts(hosts: &[HostId], servers: &[ServerId]) -> Vec<Cut> {
    let create_cut = |host, server| Cut { host: Some(host), server: Some(server), direction: None };
    hosts.iter().flat_map(|&host| servers.iter().map(move |&it| create_cut(host, it))).collect()
}

#[test]
fn a_killed_zone_costs_less_than_3_s() {
    check_zone_fault(1, |fleet, servers, hosts| {
        servers[0].iter().for_each(|&server| fleet.cluster.network.kill_server(server));
        hosts[0].iter().for_each(|&host| fleet.kill_connections(host));
        Vec::new()
    });
}

#[test]
fn a_paused_zone_costs_less_than_3_s() {
    check_zone_fault(1, |Fleet { cluster, .. }, servers, hosts| {
        servers[0].iter().for_each(|&server| cluster.network.set_server_paused(server, true));
        hosts[0].iter().for_each(|&host| cluster.network.set_host_paused(host, true));
        Vec::new()
    });
}

#[test]
fn a_zone_that_is_cut_off_costs_less_than_3_s() {
    check_zone_fault(1, |_, servers, hosts| {
        [list_cuts(&hosts[0], &servers[1..].concat()), list_cuts(&hosts[1..].concat(), &servers[0])]
            .concat()
    });
}

#[test]
fn a_cut_between_two_zones_costs_less_than_3_s() {
    check_zone_fault(2, |_, servers, hosts| {
        [list_cuts(&hosts[0], &servers[1]), list_cuts(&hosts[1], &servers[0])].concat()
    });
}
