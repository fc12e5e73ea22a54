//! Stepwise execution: torn verbs and cut frames.

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::{PACKET_BYTES, Verb};
use farleaf_fabric::{Epoch, LeaseId, Timestamp};
use farleaf_memory::{Execution, Step};
use fastrand::Rng;

use crate::support::*;

const NOW: Timestamp = Timestamp(0);

fn count_bytes(bytes: &[u8], value: u8) -> usize {
    bytes.iter().filter(|&&byte| byte == value).count()
}

#[test]
fn a_long_write_can_stop_at_each_packet() {
    const LENGTH: usize = 2 * PACKET_BYTES + 8;
    let write = Verb::Write { address: locate_data(8), data: &[1; LENGTH] };
    let frame = encode_verbs(&[write, Verb::FetchAndAdd { address: locate_data(0), addend: 1 }]);
    for (step_count, expected) in [(1, PACKET_BYTES), (2, 2 * PACKET_BYTES), (3, LENGTH)] {
        let memory = create_memory();
        let [mut writer, mut reader] = [1, 2].map(|id| connect(&memory).with_lease(id));
        let mut execution = Execution::new(&memory, frame.clone()).unwrap();
        assert_eq!(execution.get_next_verb(), Some(write));
        for _ in 0..step_count {
            assert_eq!(execution.step(&mut writer, NOW, None), Step::Advanced);
        }
        writer.close(NOW);
        assert_eq!(execution.step(&mut writer, NOW, None), Step::Interrupted);
        assert_eq!(count_bytes(&reader.read_bytes(locate_data(0), 8 + LENGTH), 1), expected);
    }
}

#[test]
fn ending_a_lease_completes_its_started_packet_and_no_other() {
    let write = Verb::Write { address: locate_data(0), data: &[1; 2 * PACKET_BYTES] };
    for call in [
        Some(Call::Revoke { lease: LeaseId(1) }),
        Some(Call::RaiseEpoch { incarnation: INCARNATION, epoch: Epoch(1) }),
        None,
    ] {
        let memory = create_memory();
        let count_written = |id| {
            let mut reader = connect(&memory).with_lease(id);
            count_bytes(&reader.read_bytes(locate_data(0), 2 * PACKET_BYTES), 1)
        };
        let mut writer = connect(&memory).with_lease(1);
        let mut execution = Execution::new(&memory, encode_verbs(&[write])).unwrap();
        assert_eq!(execution.step(&mut writer, NOW, Some(&mut Rng::with_seed(1))), Step::Torn);
        assert!((1..PACKET_BYTES).contains(&count_written(2)));
        match call {
            Some(call) => drop(connect(&memory).run_call(call)),
            None => assert!(writer.close(NOW)),
        }
        assert_eq!(execution.step(&mut writer, NOW, None), Step::Interrupted);
        assert_eq!(count_written(3), PACKET_BYTES);
    }
}

#[test]
fn a_torn_read_mixes_the_words_before_and_after_a_write() {
    let memory = create_memory();
    let [mut reader, mut writer] = [1, 2].map(|id| connect(&memory).with_lease(id));
    let frame = encode_verbs(&[Verb::Read { address: locate_data(0), length: 256 }]);
    let mut execution = Execution::new(&memory, frame).unwrap();
    assert_eq!(execution.step(&mut reader, NOW, Some(&mut Rng::with_seed(1))), Step::Torn);
    writer.write_bytes(locate_data(0), &[1; 256]);
    let Step::Finished(reply) = execution.step(&mut reader, NOW, None) else { panic!("no reply") };
    let new_byte_count = count_bytes(&decode_reply(&reply).unwrap(), 1);
    assert!((1..256).contains(&new_byte_count) && new_byte_count.is_multiple_of(8));
}

#[test]
fn a_frame_that_has_not_started_is_rejected_whole() {
    let memory = create_memory();
    let mut client = connect(&memory).with_lease(1);
    let frame = encode_verbs(&[Verb::FetchAndAdd { address: locate_data(0), addend: 1 }]);
    let mut execution = Execution::new(&memory, frame).unwrap();
    client.run_call(Call::Revoke { lease: LeaseId(1) });
    let Step::Finished(reply) = execution.step(&mut client, NOW, None) else { panic!("no reply") };
    assert_eq!(decode_reply(&reply), None);
}
