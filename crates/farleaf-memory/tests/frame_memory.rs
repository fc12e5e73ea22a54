//! The memory that waiting frames take. It is a program of its own, since it measures its process.

#[expect(dead_code, reason = "the other test program uses the rest")]
#[path = "memory/support.rs"]
mod support;

use std::io::Write;
use std::time::Duration;

use farleaf_fabric::wire::{MAX_VERB_BYTES, Verb};
use farleaf_memory::{Server, ServerOptions};

use crate::support::*;

const CONNECTION_COUNT: u64 = 8;
const EMPTY_FRAME_COUNT: usize = 400_000;

fn read_peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak_kib = status.split_whitespace().skip_while(|&word| word != "VmHWM:").nth(1).unwrap();
    peak_kib.parse::<u64>().unwrap() >> 10
}

#[test]
fn empty_frames_take_bounded_memory_and_are_all_answered() {
    let mut options = ServerOptions::new("127.0.0.1:0", CAPACITY_BYTES);
    options.memory.lease_timeout = Duration::from_secs(600);
    let server = Server::start(options).unwrap();
    let (address, data) = (locate_data(0), vec![0; MAX_VERB_BYTES - 8]);
    let large_frame = encode_verbs(&[Verb::Write { address, data: &data }; 2]);
    let read_frame = encode_verbs(&[Verb::Read { address, length: MAX_VERB_BYTES }]);
    // The replies to the reads fill the socket, so the empty frames wait.
    let frames =
        [read_frame.repeat(16), encode_frame(&[], false).repeat(EMPTY_FRAME_COUNT)].concat();
    let initial_mib = read_peak_mib();
    let run_client = |lease| {
        let mut client = TcpClient::connect(&server).with_lease(lease);
        // This enlarges the input buffer, and so the next reads.
        client.0.write_all(&large_frame).unwrap();
        client.receive_reply();
        let mut writer = client.0.try_clone().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| writer.write_all(&frames).unwrap());
            std::thread::sleep(Duration::from_millis(100));
            (0..16 + EMPTY_FRAME_COUNT).for_each(|_| _ = client.receive_reply());
        });
        client
    };
    let _clients: Vec<_> = (1..=CONNECTION_COUNT).map(run_client).collect();
    let added_mib = read_peak_mib() - initial_mib;
    assert!(added_mib < 10 * CONNECTION_COUNT, "added_mib is {added_mib}");
}
