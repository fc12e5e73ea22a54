//! Ordering between connections that run on different threads.

use std::sync::Barrier;
use std::sync::atomic::Ordering::SeqCst;

use farleaf_fabric::control::{Answer, Call};
use farleaf_fabric::wire::Verb;
use farleaf_fabric::{Epoch, LeaseId};

use crate::support::*;

#[test]
fn no_verb_runs_after_the_call_that_ends_its_lease() {
    let calls = [
        Call::Revoke { lease: LeaseId(1) },
        Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(1) },
        Call::Reset { incarnation: INCARNATION, epoch: Epoch(0) },
    ];
    let frame = encode_verbs(&[Verb::FetchAndAdd { address: locate_data(0), addend: 1 }; 20_000]);
    for call in calls.iter().cycle().take(60) {
        let memory = create_memory();
        let counter = &memory.get_words(locate_data(0), 8).unwrap()[0];
        let mut writer = connect(&memory).with_lease(1);
        let count_at_answer = std::thread::scope(|scope| {
            scope.spawn(|| while decode_reply(&writer.exchange_frame(&frame)).is_some() {});
            wait_until(|| counter.load(SeqCst) > 0);
            assert_eq!(connect(&memory).run_call(call.clone()), Answer::Done);
            counter.load(SeqCst)
        });
        assert_eq!(counter.load(SeqCst), count_at_answer, "{call:?}");
        assert_eq!(count_at_answer % 20_000, 0, "{call:?} split a frame");
    }
}

/// Each connection writes its own flag and then reads the other's. Without a fence after the
/// `WRITE`, a store buffer lets both read 0.
#[test]
fn a_read_never_overtakes_an_earlier_write() {
    const PAIR_COUNT: u64 = 8192;
    for _ in 0..20 {
        let (memory, start) = (create_memory(), Barrier::new(2));
        memory.prefault(1);
        let run_side = |side: u64| {
            let mut client = connect(&memory).with_lease(1 + side);
            let locate_flag = |pair, side| locate_data(pair * 256 + side * 128);
            let verbs = (0..PAIR_COUNT).flat_map(|pair| {
                let write = Verb::Write { address: locate_flag(pair, side), data: &[1; 8] };
                [write, Verb::Read { address: locate_flag(pair, 1 - side), length: 8 }]
            });
            let frame = encode_verbs(&verbs.collect::<Vec<_>>());
            start.wait();
            decode_reply(&client.exchange_frame(&frame)).unwrap()
        };
        let (first, second) = std::thread::scope(|scope| {
            let thread = scope.spawn(|| run_side(0));
            (run_side(1), thread.join().unwrap())
        });
        assert!(first.iter().zip(&second).all(|(first, second)| first | second == 1));
    }
}
