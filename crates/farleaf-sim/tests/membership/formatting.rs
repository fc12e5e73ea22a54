//! Formatting, and the errors of joining.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use farleaf_fabric::{Address, Region};
use farleaf_membership::{ChangeError, FormatError, JoinError, format, observe};
use farleaf_pool::layout::NodeId;
use farleaf_sim::{Crash, Network, NetworkOptions, ServerId};

use crate::harness::Pool;

fn start_servers(server_count: usize) -> (Network, Vec<String>) {
    let mut network = Network::new(1, NetworkOptions::default());
    let addresses = (0..server_count).map(|_| network.add_server().get_address()).collect();
    (network, addresses)
}

fn run_format(network: &mut Network, addresses: &[String]) -> Result<(), FormatError> {
    let addresses = addresses.to_vec();
    network.run_task(async move |fabric| {
        format(&fabric, &addresses, |_| vec![(NodeId(1), vec![7; 64])]).await
    })
}

fn get_join_error(network: &mut Network, addresses: &[String]) -> Option<JoinError> {
    let addresses = addresses.to_vec();
    network.run_task(async move |fabric| observe(&fabric, &addresses).await.err())
}

#[test]
fn invalid_server_sets_are_refused() {
    let (mut network, addresses) = start_servers(6);
    let too_few = ChangeError::TooFewMembers { member_count: 2 };
    assert_eq!(run_format(&mut network, &addresses[..2]), Err(too_few.into()));
    let repeated = [&addresses[..2], &addresses[..1]].concat();
    let duplicate = ChangeError::DuplicateServer { address: addresses[0].clone() };
    assert_eq!(run_format(&mut network, &repeated), Err(duplicate.into()));
    assert!(matches!(
        get_join_error(&mut network, &addresses),
        Some(JoinError::NotFormatted { .. })
    ));
    assert_eq!(get_join_error(&mut network, &[]), Some(JoinError::NoAddress));

    assert_eq!(run_format(&mut network, &addresses[..3]), Ok(()));
    let formatted = FormatError::AlreadyFormatted { address: addresses[2].clone() };
    assert_eq!(run_format(&mut network, &addresses[2..]), Err(formatted));
    assert_eq!(get_join_error(&mut network, &addresses[2..]), None);
}

#[test]
fn formatting_resumes_after_a_crash_at_each_verb() {
    for verb_count in 1.. {
        let (mut network, addresses) = start_servers(3);
        let copy = addresses.clone();
        let initial_nodes = [(NodeId(1), vec![7; 64])];
        let (host, _) = network
            .spawn_task(async move |fabric| format(&fabric, &copy, |_| initial_nodes.into()).await);
        if !network
            .run_until(Duration::from_secs(1), |it| it.get_executed_verb_count(host) >= verb_count)
        {
            assert!(verb_count > 15);
            break;
        }
        network.kill_host(host, Crash::Immediate);
        let result = run_format(&mut network, &addresses);
        assert!(matches!(result, Ok(()) | Err(FormatError::AlreadyFormatted { .. })), "{result:?}");

        let mut pool =
            Pool { network, servers: (0..3).map(ServerId).collect(), workers: Vec::new() };
        pool.start_worker();
        pool.wait_for_members(3);
        let configuration = pool.workers[0].1.get_configuration().unwrap();
        for replica in [configuration.shards[0].primary, configuration.shards[0].backup] {
            let memory = pool.network.get_memory(ServerId(replica.member.into())).unwrap();
            let words = memory
                .get_words(configuration.geometry.locate_image(replica.extent, NodeId(1)), 64);
            assert_eq!(words.unwrap()[7].load(Relaxed), 0x0707_0707_0707_0707);
        }
    }
}

/// Adds `addend` to word `index` of the stored configuration of epoch 1 on `server`.
fn change_configuration_word(pool: &Pool, server: ServerId, index: usize, addend: u64) {
    let memory = pool.network.get_memory(server).unwrap();
    let words = memory.get_words(Address { region: Region::Metadata, offset: 0 }, 2 << 20).unwrap();
    // The header is the epoch, and then a word whose low half is the format version.
    let is_header = |pair: &[_]| matches!(pair, [a, b] if load(a) == 1 && load(b) as u32 == 4);
    words[words.windows(2).position(is_header).unwrap() + index].fetch_add(addend, Relaxed);
}

fn load(word: &std::sync::atomic::AtomicU64) -> u64 {
    word.load(Relaxed)
}

#[test]
fn another_format_version_is_a_permanent_error() {
    let mut pool = Pool::new(1, 3, NetworkOptions::default());
    pool.servers.iter().for_each(|&server| change_configuration_word(&pool, server, 1, 1));
    let addresses = pool.get_addresses();
    let error = get_join_error(&mut pool.network, &addresses).unwrap();
    assert!(error.is_permanent() && error.to_string().contains("has format level 5"), "{error}");
}

#[test]
fn a_joiner_repairs_a_damaged_configuration() {
    for word_index in [2, 4] {
        let mut pool = Pool::new(1, 3, NetworkOptions::default());
        change_configuration_word(&pool, ServerId(0), word_index, 1);
        let addresses = pool.get_addresses();
        let error = get_join_error(&mut pool.network, &addresses[..1]);
        assert!(matches!(error, Some(JoinError::DamagedConfiguration { .. })), "{error:?}");
        // A joiner checks every header, and the body on one random member.
        pool.start_workers(24);
        assert_eq!(get_join_error(&mut pool.network, &addresses[..1]), None);
    }
}

#[test]
fn a_worker_never_joins_a_pool_that_replaced_its_own() {
    let mut pool = Pool::with_workers(1, 3, 1);
    pool.servers.iter().for_each(|&server| pool.network.restart_server(server));
    let addresses = pool.get_addresses();
    run_format(&mut pool.network, &addresses).unwrap();
    pool.network.run_for(Duration::from_secs(10));
    let worker = &pool.workers[0].1;
    assert_eq!(worker.session_count.get(), 1);
    assert_eq!(worker.get_last_error(), Some(JoinError::PoolLost));
}
