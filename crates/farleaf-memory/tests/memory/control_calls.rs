//! Leases, epochs and incarnations.

use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, Refusal};
use farleaf_fabric::wire::Verb;
use farleaf_fabric::{Address, Epoch, FormatLevel, Incarnation, LeaseId, Region, Timestamp};

use crate::support::*;

const UNAVAILABLE: Answer = Answer::Refused(Refusal::LeaseUnavailable);

fn convert_millis(millis: u64) -> Timestamp {
    Timestamp(0) + Duration::from_millis(millis)
}

#[test]
fn a_connection_without_a_lease_runs_no_verb() {
    let memory = create_memory();
    let write = Verb::Write { address: locate_data(0), data: &[1; 8] };
    assert_eq!(connect(&memory).run_verbs(&[write]), None);
    assert_eq!(connect(&memory).with_lease(1).read_bytes(locate_data(0), 8), [0; 8]);
}

#[test]
fn open_is_refused_for_each_documented_reason() {
    let memory = create_memory();
    let mut client = connect(&memory);
    for (incarnation, epoch, refusal) in [
        (Incarnation(1), Epoch(0), Refusal::WrongIncarnation),
        (INCARNATION, Epoch(1), Refusal::WrongEpoch),
    ] {
        let call =
            Call::Open { incarnation, epoch, lease: LeaseId(1), max_level: FormatLevel::LATEST };
        assert_eq!(client.run_call(call), Answer::Refused(refusal));
    }
    client.run_call(Call::Revoke { lease: LeaseId(50) });
    assert_eq!(connect(&memory).with_lease(1).open_lease(2), UNAVAILABLE);
    for id in [0, 1 << 63, 1, 50] {
        assert_eq!(client.open_lease(id), UNAVAILABLE);
    }
    for slot in 1..SLOT_COUNT {
        assert_eq!(connect(&memory).open_lease(10 + u64::from(slot)), Answer::Opened { slot });
    }
    assert_eq!(client.open_lease(99), Answer::Refused(Refusal::NoFreeSlot));
}

#[test]
fn a_slot_outlives_its_lease_until_release_and_is_reused_zeroed() {
    let memory = create_memory();
    let [mut peer, mut owner, _next] = [1, 2, 3].map(|id| connect(&memory).with_lease(id));
    let (scratch, length) = (Address { region: Region::Scratch, offset: 0 }, SLOT_BYTES as usize);
    let filled = vec![0xff; 3 * length];
    owner.write_bytes(scratch, &filled);
    peer.run_call(Call::Release { lease: LeaseId(2) });
    assert!(owner.has_live_lease(), "Release must ignore a live lease");

    peer.run_call(Call::Revoke { lease: LeaseId(2) });
    assert!(!owner.has_live_lease());
    assert_eq!(owner.open_lease(9), UNAVAILABLE);
    assert_eq!(peer.read_bytes(scratch, 3 * length), filled);

    peer.run_call(Call::Release { lease: LeaseId(2) });
    peer.write_bytes(scratch, &filled);
    assert_eq!(connect(&memory).open_lease(2), UNAVAILABLE);
    assert_eq!(connect(&memory).open_lease(4), Answer::Opened { slot: 1 });
    let expected = [0xff, 0, 0xff].map(|byte| vec![byte; length]).concat();
    assert_eq!(peer.read_bytes(scratch, 3 * length), expected);
}

#[test]
fn the_slot_of_a_lease_that_was_not_retained_is_free_when_it_ends() {
    let raise_epoch = Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(1) };
    for call in [None, Some(Call::Revoke { lease: LeaseId(1) }), Some(raise_epoch)] {
        let memory = create_memory();
        let [mut owner, mut peer] = [(); 2].map(|()| connect(&memory));
        assert_eq!(owner.open_lease(1), Answer::Opened { slot: 0 });
        match call {
            Some(call) => assert_eq!(peer.run_call(call), Answer::Done),
            None => assert!(owner.close(Timestamp(0))),
        }
        assert_eq!(peer.list_leases().leases, []);
        assert_eq!([owner.run_call(Call::Retain), peer.open_lease(1)], [UNAVAILABLE; 2]);
        assert_eq!(peer.open_lease(2), Answer::Opened { slot: 0 });
        assert!(!owner.has_live_lease());
    }
}

#[test]
fn only_a_higher_epoch_ends_the_leases() {
    let memory = create_memory();
    let raise_epoch = |incarnation, epoch| {
        connect(&memory).run_call(Call::RaiseEpoch { incarnation, epoch: Epoch(epoch) })
    };
    let mut old = connect(&memory).with_lease(1);
    assert_eq!(raise_epoch(Incarnation(1), 5), Answer::Refused(Refusal::WrongIncarnation));
    assert!(old.has_live_lease());
    assert_eq!(raise_epoch(INCARNATION, 5), Answer::Done);
    assert!(!old.has_live_lease());

    let mut new = connect(&memory).with_lease(2);
    assert_eq!([4, 5].map(|epoch| raise_epoch(INCARNATION, epoch)), [Answer::Done, Answer::Done]);
    assert!(new.has_live_lease());
    let rows = new.list_leases().leases.into_iter().map(|row| (row.epoch.0, row.ended_for_ms));
    assert_eq!(rows.collect::<Vec<_>>(), [(0, Some(0)), (5, None)]);
}

#[test]
fn reset_makes_a_new_empty_server_once() {
    let memory = create_memory();
    connect(&memory).run_call(Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(3) });
    let mut old = connect(&memory).with_lease(1);
    let addresses = [Region::Data, Region::Metadata, Region::Scratch]
        .map(|region| Address { region, offset: 32_000 });
    addresses.iter().for_each(|&address| old.write_bytes(address, &[1; 8]));

    let delayed_reset = Call::Reset { incarnation: INCARNATION, epoch: Epoch(0) };
    assert_eq!(old.run_call(delayed_reset), Answer::Refused(Refusal::WrongEpoch));
    let reset = Call::Reset { incarnation: INCARNATION, epoch: memory.get_info().epoch };
    assert_eq!(old.run_call(reset.clone()), Answer::Done);
    assert_eq!(old.run_call(reset), Answer::Refused(Refusal::WrongIncarnation));
    assert!(!old.has_live_lease());
    assert_eq!((memory.get_info().epoch, old.list_leases().leases), (Epoch(0), vec![]));

    let mut new = connect(&memory).with_lease(1);
    assert!(!old.close(Timestamp(0)), "the old connection must not end a lease of the same id");
    assert_eq!(addresses.map(|address| new.read_bytes(address, 8)), [[0; 8]; 3]);
}

#[test]
fn the_version_changes_when_a_lease_opens_ends_or_is_released() {
    let memory = create_memory();
    let mut observer = connect(&memory);
    let mut version = observer.list_leases().version;
    let mut has_changed = || {
        let previous = std::mem::replace(&mut version, observer.list_leases().version);
        previous != version
    };
    let [mut closed, mut expired] = [1, 2].map(|id| connect(&memory).with_lease(id));
    assert!(has_changed());
    closed.write_bytes(locate_data(0), &[1; 8]);
    assert!(!has_changed());
    assert!(closed.close(Timestamp(0)) && has_changed());
    assert!((1..=10).any(|step| expired.check_lease(convert_millis(100 * step))) && has_changed());
    closed.run_call(Call::Release { lease: LeaseId(1) });
    assert!(has_changed());
}

#[test]
fn a_lease_expires_one_timeout_after_its_last_frame() {
    let memory = create_memory();
    let mut client = connect(&memory).with_lease(1);
    assert!(!(1..=9).any(|step| client.check_lease(convert_millis(100 * step))));
    client.handle_frame(&encode_call(&Call::Describe), convert_millis(900)).unwrap();
    let expiry_step = (10..30).find(|step| client.check_lease(convert_millis(100 * step)));
    assert_eq!(expiry_step, Some(19));
    assert!(!client.has_live_lease());
    assert_eq!(memory.get_lease_table(convert_millis(2000)).leases[0].ended_for_ms, Some(100));
}

#[test]
fn a_pause_of_the_server_expires_no_lease() {
    let mut client = connect(&create_memory()).with_lease(1);
    assert!(![100, 60_000, 60_100].into_iter().any(|now| client.check_lease(convert_millis(now))));
    assert!(client.has_live_lease());
}

#[test]
fn the_changes_since_any_listing_give_the_whole_lease_table() {
    let (mut listed_count, mut omitted_count) = (0, 0);
    for seed in 0..200 {
        let (memory, mut random) = (create_memory(), fastrand::Rng::with_seed(seed));
        let (mut observer, mut clients) = (connect(&memory), [(); 6].map(|()| connect(&memory)));
        let mut known_tables = [(); 3].map(|()| observer.list_leases());
        for step in 1..300_u64 {
            let (info, index) = (memory.get_info(), random.usize(..clients.len()));
            let (incarnation, epoch, lease) =
                (info.incarnation, info.epoch, LeaseId(step.saturating_sub(random.u64(..30))));
            let call = match random.u8(..64) {
                0 => Call::Reset { incarnation, epoch },
                1 => Call::RaiseEpoch { incarnation, epoch: Epoch(epoch.0 + 1) },
                2..20 => {
                    std::mem::replace(&mut clients[index], connect(&memory)).close(Timestamp(0));
                    let (lease, max_level) = (LeaseId(step), FormatLevel::LATEST);
                    Call::Open { incarnation, epoch, lease, max_level }
                }
                20..30 => Call::Retain,
                30..36 => Call::Revoke { lease },
                _ => Call::Release { lease },
            };
            clients[index].run_call(call);
            let Some(known) = known_tables.get_mut(random.usize(..8)) else { continue };
            if random.u8(..4) == 0 {
                *known = observer.list_leases();
                continue;
            }
            let answer = observer.run_call(Call::ListLeaseChanges { known_version: known.version });
            let Answer::LeaseChanges(changes) = answer else { panic!("{answer:?}") };
            let change_count = changes.table.leases.len();
            *known = changes.apply_to(known.leases.clone(), Duration::ZERO);
            assert_eq!(*known, memory.get_lease_table(Timestamp(0)), "seed {seed}, step {step}");
            listed_count += change_count;
            omitted_count += known.leases.len() - change_count;
        }
    }
    assert!(listed_count > 5000 && omitted_count > 5000, "{listed_count}, {omitted_count}");
}
