//! Seeded property tests: no bytes from a peer cause a panic, and none of them authenticate.

use farleaf_fabric::control::{Answer, Call, LeaseInfo, LeaseTable, ServerInfo, Start};
use farleaf_fabric::handshake::{ClientHandshake, Message, ServerHandshake};
use farleaf_fabric::wire::{ReplyHeader, ReplyStatus, encode_notice};
use farleaf_fabric::{Epoch, Fabric, FormatLevel, Incarnation, LeaseId, StartId, Token};
use fastrand::Rng;
use futures::FutureExt;

/// Replaces a few of `bytes`, often with the continuation bytes of a huge length.
fn corrupt_bytes(bytes: &mut [u8], random: &mut Rng) {
    for _ in 0..random.usize(1..4) {
        let start = random.usize(..bytes.len());
        let end = bytes.len().min(start + random.usize(1..10));
        match random.bool() {
            true => bytes[start..end].fill(0xff),
            false => random.fill(&mut bytes[start..end]),
        }
    }
}

#[test]
fn a_corrupted_handshake_message_authenticates_no_peer_without_the_token() {
    for seed in 0..5000 {
        let mut random = Rng::with_seed(seed);
        let mut corrupt = |mut message: Message| {
            corrupt_bytes(&mut message, &mut random);
            message
        };
        let mut client = ClientHandshake::new(Token::new("client"), [1; 16]);
        let (server, first) = ServerHandshake::start(Token::new("server"), [2; 16]);
        let Ok(Some(second)) = client.handle_message(&corrupt(first)) else { continue };
        let (third, result) = server.finish(&corrupt(second));
        assert!(result.is_err() && client.handle_message(&corrupt(third)).is_err(), "seed {seed}");
    }
}

#[test]
fn a_corrupted_answer_completes_its_call() {
    let info = ServerInfo {
        zone: "rack-1".parse().ok(),
        incarnation: Incarnation(u64::MAX),
        epoch: Epoch(3),
        capacity_bytes: 1 << 30,
        scratch_slot_count: 4096,
        scratch_slot_bytes: 1 << 20,
    };
    let row = LeaseInfo {
        max_level: FormatLevel::LATEST,
        id: LeaseId(9),
        epoch: Epoch(3),
        slot: 1,
        ended_for_ms: Some(5),
        is_retained: true,
    };
    let answers = [
        Answer::Server(info, vec![Start { id: StartId(1), position: 300 }; 3]),
        Answer::Leases(LeaseTable {
            version: 1,
            max_level: FormatLevel::LATEST,
            leases: vec![row; 3],
        }),
        Answer::Opened { slot: 7 },
    ];
    let mut decoded_count = 0;
    for seed in 0..30_000 {
        let (link, mut random) = (Fabric::new(1).connect("server"), Rng::with_seed(seed));
        let answer = link.call(&Call::Describe);
        link.take_request().unwrap();
        let body = postcard::to_stdvec(&answers[random.usize(..answers.len())]).unwrap();
        let header = ReplyHeader {
            body_length: body.len(),
            status: ReplyStatus::Final,
            lease_table_version: 1,
        };
        let mut reply = [&header.encode()[..], &body].concat();
        corrupt_bytes(&mut reply, &mut random);
        if random.u8(..4) == 0 {
            reply.truncate(random.usize(..reply.len()));
        }
        link.deliver_reply(reply);
        // A corrupted status can make the reply provisional.
        link.deliver_reply(encode_notice(u64::MAX).to_vec());
        decoded_count += usize::from(answer.now_or_never().expect("the call is complete").is_ok());
    }
    assert!((1000..19_000).contains(&decoded_count), "{decoded_count}");
}
