//! Seeded property tests: random frames against a model, and corrupted frames against the parser.

use farleaf_fabric::control::{Answer, Call};
use farleaf_fabric::wire::{METADATA_REGION_BYTES, Verb};
use farleaf_fabric::{Address, Epoch, FormatLevel, LeaseId, Region, Timestamp};
use farleaf_memory::{Connection, Execution, Memory, Request, Step};
use fastrand::Rng;

use crate::support::*;

const MODEL_BYTES: usize = 32 << 10;

fn generate_verbs<'a>(random: &mut Rng, payload: &'a [u8]) -> Vec<Verb<'a>> {
    let generate_verb = |_| {
        let region = [Region::Data, Region::Metadata, Region::Scratch][random.usize(..3)];
        let address = Address { region, offset: 8 * random.u64(..64) };
        let max_words = [2, 40, 1500][random.usize(..3)];
        let length = 8 * random.usize(..max_words);
        match random.u8(..4) {
            0 => Verb::Read { address, length },
            1 => Verb::Write { address, data: &payload[random.usize(..100)..][..length] },
            2 => Verb::CompareAndSwap { address, expected: random.u64(..2), new: random.u64(..2) },
            _ => Verb::FetchAndAdd { address, addend: random.u64(..) },
        }
    };
    (0..12).map(generate_verb).collect::<Vec<_>>().split_off(random.usize(..=12))
}

fn run_model(regions: &mut [Vec<u8>; 3], verbs: &[Verb<'_>]) -> Vec<u8> {
    let mut reply = Vec::new();
    for verb in verbs {
        let (address, length) = verb.get_extent();
        let bytes = &mut regions[address.region as usize][address.offset as usize..][..length];
        reply.extend_from_slice(&bytes[..verb.get_reply_length()]);
        let word = bytes.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
        match *verb {
            Verb::Write { data, .. } => bytes.copy_from_slice(data),
            Verb::CompareAndSwap { expected, new, .. } if word == expected => {
                bytes.copy_from_slice(&new.to_le_bytes());
            }
            Verb::FetchAndAdd { addend, .. } => {
                bytes.copy_from_slice(&word.wrapping_add(addend).to_le_bytes());
            }
            _ => {}
        }
    }
    reply
}

fn run_in_steps(
    memory: &Memory,
    client: &mut Connection,
    frame: Vec<u8>,
    random: &mut Rng,
) -> Vec<u8> {
    let mut execution = Execution::new(memory, frame).unwrap();
    loop {
        match execution.step(client, Timestamp(0), random.bool().then_some(random)) {
            Step::Finished(reply) => return reply,
            step => assert_ne!(step, Step::Interrupted),
        }
    }
}

fn generate_payload(random: &mut Rng) -> Vec<u8> {
    std::iter::repeat_with(|| random.u8(..)).take(MODEL_BYTES).collect()
}

#[test]
fn whole_and_stepwise_execution_agree_with_a_model() {
    for seed in 0..200 {
        let (memory, mut random) = (create_memory(), Rng::with_seed(seed));
        let (mut client, payload) = (connect(&memory).with_lease(1), generate_payload(&mut random));
        let mut model = [0; 3].map(|_| vec![0; MODEL_BYTES]);
        for _ in 0..20 {
            let verbs = generate_verbs(&mut random, &payload);
            let reply = match random.bool() {
                true => client.exchange_frame(&encode_verbs(&verbs)),
                false => run_in_steps(&memory, &mut client, encode_verbs(&verbs), &mut random),
            };
            assert!(decode_reply(&reply) == Some(run_model(&mut model, &verbs)), "seed {seed}");
        }
    }
}

#[test]
fn a_corrupted_frame_is_refused_or_gets_a_well_formed_reply() {
    let payload = generate_payload(&mut Rng::with_seed(0));
    let (mut executed_count, mut refused_count) = (0, 0);
    for seed in 0..20_000 {
        let (memory, mut random) = (create_memory(), Rng::with_seed(seed));
        let mut client = connect(&memory).with_lease(1);
        let mut frame = match random.u8(..4) {
            0 => encode_call(&Call::Open {
                incarnation: INCARNATION,
                epoch: Epoch(0),
                lease: LeaseId(2),
                max_level: FormatLevel::LATEST,
            }),
            1 => {
                encode_frame(&payload[random.usize(..1000)..][..random.usize(..40)], random.bool())
            }
            _ => encode_verbs(&generate_verbs(&mut random, &payload)),
        };
        if let Ok(Some(_)) = Request::parse(&memory, &frame) {
            let prefix = &frame[..random.usize(..frame.len())];
            assert!(matches!(Request::parse(&memory, prefix), Ok(None)), "seed {seed}");
        }
        for _ in 0..random.usize(1..4) {
            let index = random.usize(..frame.len().min(64));
            frame[index] ^= 1 << random.u8(..8);
        }
        match client.handle_frame(&frame, Timestamp(0)) {
            Ok(reply) => executed_count += usize::from(decode_reply(&reply).is_some()),
            Err(_) => refused_count += 1,
        }
    }
    assert!(executed_count > 1000 && refused_count > 1000, "{executed_count}, {refused_count}");
}

/// Returns a number that is often small, so that calls name each other's leases, and often extreme.
fn generate_number(random: &mut Rng) -> u64 {
    [random.u64(..8), random.u64(..8), u64::MAX, 1 << 63, random.u64(..)][random.usize(..5)]
}

#[test]
fn any_sequence_of_control_calls_is_answered() {
    let mut opened_count = 0;
    for seed in 0..300 {
        let (memory, mut random) = (create_memory(), Rng::with_seed(seed));
        let mut clients = [(); 5].map(|()| connect(&memory));
        for _ in 0..200 {
            let (info, lease) = (memory.get_info(), LeaseId(generate_number(&mut random)));
            let incarnation = info.incarnation;
            let epoch =
                if random.u8(..4) > 0 { info.epoch } else { Epoch(generate_number(&mut random)) };
            let (call, client) = (random.u8(..22), &mut clients[random.usize(..5)]);
            let call = match call {
                0 => Call::Reset { incarnation, epoch },
                1..=2 => Call::RaiseEpoch { incarnation, epoch },
                3..=8 => Call::Open { incarnation, epoch, lease, max_level: FormatLevel::LATEST },
                9..=10 => Call::Revoke { lease },
                11..=13 => Call::Release { lease },
                14 => Call::SetReady,
                15 => Call::Describe,
                16 => Call::ListLeases,
                17..=18 => Call::Retain,
                _ => {
                    client.close(Timestamp(0));
                    *client = connect(&memory);
                    continue;
                }
            };
            opened_count += usize::from(matches!(client.run_call(call), Answer::Opened { .. }));
            let leases = client.list_leases().leases;
            let is_live = |id| leases.iter().any(|it| it.id == id && it.ended_for_ms.is_none());
            assert!(
                !client.has_live_lease() || client.get_lease().is_some_and(is_live),
                "seed {seed}"
            );
            assert!(leases.iter().all(|it| it.slot < SLOT_COUNT), "seed {seed}");
        }
    }
    assert!(opened_count > 1000, "{opened_count}");
}

#[test]
fn a_verb_with_any_offset_and_length_is_executed_only_within_its_region() {
    let (memory, mut random) = (create_memory(), Rng::with_seed(1));
    let mut client = connect(&memory).with_lease(1);
    let region_bytes = [CAPACITY_BYTES, METADATA_REGION_BYTES, (SLOT_COUNT * SLOT_BYTES).into(), 0];
    for _ in 0..20_000 {
        let region = random.usize(..4);
        let region_words = region_bytes[region] / 8;
        let offset = [region_words.wrapping_sub(random.u64(..4)), generate_number(&mut random)];
        let offset = offset[random.usize(..2)] % (1 << 40);
        let length = generate_number(&mut random) % (1 << 20);
        // A READ, as wire.rs encodes it.
        let head = offset << 24 | length << 4 | (region as u64) << 2;
        let reply = client.handle_frame(&encode_frame(&head.to_le_bytes(), false), Timestamp(0));
        let is_valid = region < 3 && length <= 1 << 17 && offset + length <= region_words;
        assert_eq!(reply.is_ok(), is_valid, "region {region}, offset {offset}, length {length}");
    }
}
