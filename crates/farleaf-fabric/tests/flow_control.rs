//! The windows and fragments of links with flow control, with the test as their driver and server.

use std::collections::VecDeque;
use std::time::Duration;

use farleaf_fabric::wire::{
    PACKET_BYTES, ReplyHeader, ReplyStatus, RequestHeader, Verb, WORD_BYTES,
};
use farleaf_fabric::{Address, Fabric, Link, Region, Ticket};
use fastrand::Rng;

const MEMORY_BYTES: usize = 1 << 20;
const START: Address = Address { region: Region::Data, offset: 0 };

fn execute_verb(memory: &mut [u8], verb: Verb<'_>) -> Vec<u8> {
    let (address, length) = verb.get_extent();
    let bytes = &mut memory[address.offset as usize..][..length];
    let result = bytes[..verb.get_reply_length()].to_vec();
    match verb {
        Verb::Write { data, .. } => bytes.copy_from_slice(data),
        Verb::FetchAndAdd { addend, .. } => {
            let word = u64::from_le_bytes(bytes.try_into().unwrap());
            bytes.copy_from_slice(&word.wrapping_add(addend).to_le_bytes());
        }
        _ => {}
    }
    result
}

fn execute_request(memory: &mut [u8], request: &[u8]) -> Vec<u8> {
    let (mut body, mut results) = (&request[RequestHeader::BYTES..], Vec::new());
    while !body.is_empty() {
        results.extend(execute_verb(memory, Verb::decode(&mut body).unwrap()));
    }
    let header = ReplyHeader {
        body_length: results.len(),
        status: ReplyStatus::Final,
        lease_table_version: 0,
    };
    [&header.encode(), &results[..]].concat()
}

/// Posts a random verb, and returns its ticket and its result on `memory`.
fn post_random_verb(link: &Link, memory: &mut [u8], random: &mut Rng) -> (Ticket, Vec<u8>) {
    let max_length = 16 << random.usize(..15);
    let length = random.usize(..max_length) / WORD_BYTES * WORD_BYTES;
    let address = START.add_offset((random.usize(..MEMORY_BYTES / 16) * WORD_BYTES) as u64);
    let data = &mut vec![0; length];
    random.fill(data);
    let (ticket, verb) = match random.u8(..3) {
        0 => (link.read(address, length), Verb::Read { address, length }),
        1 => (link.write(address, data), Verb::Write { address, data }),
        _ => (link.fetch_and_add(address, 3), Verb::FetchAndAdd { address, addend: 3 }),
    };
    (ticket, execute_verb(memory, verb))
}

#[test]
fn fragments_have_the_results_of_whole_frames_and_tear_no_packet() {
    let (fabric, mut random) = (Fabric::new(1), Rng::with_seed(1));
    fabric.enable_flow_control();
    let link = fabric.connect("server");
    let (mut memory, mut expected_memory) = (vec![0; MEMORY_BYTES], vec![0; MEMORY_BYTES]);
    let (mut expected_results, mut replies) = (Vec::new(), VecDeque::new());
    while expected_results.len() < 2000 || link.get_unsent_count() + link.get_in_flight_count() > 0
    {
        if expected_results.len() < 2000 && random.u8(..4) == 0 {
            expected_results.push(post_random_verb(&link, &mut expected_memory, &mut random));
        }
        if random.bool() {
            replies.extend(link.take_request().map(|it| execute_request(&mut memory, &it)));
        } else if let Some(reply) = replies.pop_front() {
            fabric.advance_time(fabric.get_time() + Duration::from_millis(random.u64(..300)));
            link.deliver_reply(reply);
        }
    }
    assert!(fabric.get_traffic().frame_count > 2 * link.get_reply_count(), "no frame was cut");
    assert!(expected_results.iter().all(|(ticket, result)| ticket.get_data() == Some(result)));
    assert!(memory == expected_memory);

    let link = fabric.connect("server");
    link.write_word(START, 1);
    link.write(START, &[7; PACKET_BYTES]);
    execute_request(&mut memory, &link.take_request().unwrap());
    assert!(memory[..PACKET_BYTES] == [7; PACKET_BYTES]);
}

#[test]
fn links_that_share_a_bottleneck_keep_its_queue_short_and_busy() {
    const BYTES_PER_SECOND: f64 = 1e6;
    let (fabric, mut memory) = (Fabric::new(1), vec![0; MEMORY_BYTES]);
    fabric.enable_flow_control();
    let links: Vec<_> = (0..12).map(|index| fabric.connect(&format!("server-{index}"))).collect();
    let mut queue = VecDeque::new();
    // Each link first learns that it can use the whole bottleneck.
    for active_links in links.chunks(1).chain([&links[..]]) {
        let started_at = fabric.get_time();
        let tickets: Vec<_> = active_links.iter().map(|it| it.read(START, MEMORY_BYTES)).collect();
        while tickets.iter().any(|ticket| ticket.get_data().is_none()) {
            for link in active_links {
                while let Some(request) = link.is_frame_due().then(|| link.take_request()).flatten()
                {
                    let reply = execute_request(&mut memory, &request);
                    queue.push_back((link, fabric.get_time(), reply));
                }
            }
            let (link, sent_at, reply) = queue.pop_front().expect("the bottleneck is busy");
            let duration = Duration::from_secs_f64(reply.len() as f64 / BYTES_PER_SECOND);
            fabric.advance_time(fabric.get_time() + duration);
            fabric.start_turn();
            assert!(fabric.get_time() - sent_at < Duration::from_millis(250), "{started_at:?}");
            link.deliver_reply(reply);
        }
    }
}
