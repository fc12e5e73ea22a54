//! The results and the bounds of the four verbs.

use farleaf_fabric::wire::{MAX_VERB_BYTES, METADATA_REGION_BYTES, Verb};
use farleaf_fabric::{Address, Region, Timestamp};

use crate::support::*;

#[test]
fn verbs_run_in_order_and_a_failed_swap_cancels_nothing() {
    let address = locate_data(64);
    let reply = connect(&create_memory()).with_lease(1).run_verbs(&[
        Verb::Write { address, data: &5u64.to_le_bytes() },
        Verb::CompareAndSwap { address, expected: 4, new: 100 },
        Verb::CompareAndSwap { address, expected: 5, new: 6 },
        Verb::FetchAndAdd { address, addend: u64::MAX - 2 },
        Verb::Read { address, length: 16 },
    ]);
    assert_eq!(reply.unwrap(), [5u64, 5, 6, 3, 0].map(u64::to_le_bytes).concat());
}

#[test]
fn regions_are_separate_and_end_at_their_size() {
    let mut client = connect(&create_memory()).with_lease(1);
    let scratch_bytes = u64::from(SLOT_COUNT * SLOT_BYTES);
    for (region, size) in [
        (Region::Data, CAPACITY_BYTES),
        (Region::Metadata, METADATA_REGION_BYTES),
        (Region::Scratch, scratch_bytes),
    ] {
        let (first, last) = (Address { region, offset: 0 }, Address { region, offset: size - 8 });
        for address in [first, last] {
            assert_eq!(client.read_bytes(address, 8), [0; 8]);
            client.write_bytes(address, &[9; 8]);
        }
        let frame = encode_verbs(&[Verb::Read { address: last, length: 16 }]);
        assert!(client.handle_frame(&frame, Timestamp(0)).is_err());
    }
}

#[test]
fn a_frame_with_an_invalid_verb_or_an_oversized_reply_runs_no_verb() {
    let mut client = connect(&create_memory()).with_lease(1);
    let write = Verb::Write { address: locate_data(0), data: &[1; 8] };
    let read = Verb::Read { address: locate_data(0), length: MAX_VERB_BYTES };
    let outside = Verb::FetchAndAdd { address: locate_data(CAPACITY_BYTES), addend: 1 };
    for verbs in [&[write, outside][..], &[write, read, read, read]] {
        assert!(client.handle_frame(&encode_verbs(verbs), Timestamp(0)).is_err());
    }
    assert_eq!(client.read_bytes(locate_data(0), 8), [0; 8]);
}

#[test]
fn prefaulting_changes_no_word() {
    let memory = create_memory();
    let mut client = connect(&memory).with_lease(1);
    client.write_bytes(locate_data(4096), &[3; 8]);
    memory.prefault(3);
    assert_eq!(client.read_bytes(locate_data(4096), 16), [[3; 8], [0; 8]].concat());
}
