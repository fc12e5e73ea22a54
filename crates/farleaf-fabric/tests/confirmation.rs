//! Provisional replies and notices on a link, with the test as its driver and server.

use std::ops::Range;
use std::rc::Rc;
use std::task::{Context, Waker};
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call, LogPosition};
use farleaf_fabric::wire::{
    LogTrailer, MAX_LOG_POSITIONS, ReplyHeader, ReplyStatus, RequestHeader, decode_log_positions,
    encode_notice, encode_rate_notice,
};
use farleaf_fabric::{Address, Fabric, Link, LinkError, Region, StartId, Ticket};
use futures::FutureExt;

const ADDRESS: Address = Address { region: Region::Data, offset: 0 };

fn create_link() -> Rc<Link> {
    Fabric::new(1).connect("server")
}

/// Answers the next frame. `positions` are the required one and the durable one.
fn answer_frame(link: &Link, results: &[u8], unsynced: Option<Range<usize>>, positions: [u64; 2]) {
    let ([required_position, durable_position], mut body) = (positions, results.to_vec());
    LogTrailer { required_position, durable_position, start: StartId(1) }
        .encode(unsynced.into_iter(), &mut body);
    let header = ReplyHeader {
        body_length: body.len(),
        status: ReplyStatus::Logged,
        lease_table_version: 0,
    };
    link.deliver_reply([&header.encode(), &body[..]].concat());
}

fn has_unordered_data(ticket: &Ticket) -> bool {
    ticket.poll_unordered_data(&mut Context::from_waker(Waker::noop())).is_some()
}

#[test]
fn a_provisional_reply_frees_the_link_and_completes_only_unordered_reads_of_durable_bytes() {
    let link = create_link();
    let reads = [0, 1, 2].map(|_| link.read(ADDRESS, 8));
    let ping = link.ping();
    link.take_request().unwrap();
    answer_frame(&link, &[7; 24], Some(8..16), [100, 50]);
    assert_eq!(reads.each_ref().map(has_unordered_data), [true, false, true]);
    assert!(has_unordered_data(&ping) && link.is_ready());
    assert!(reads.iter().all(|read| read.get_data().is_none()));
    assert_eq!(
        (link.get_reply_count(), link.get_byte_count(), link.get_in_flight_count()),
        (0, 0, 1)
    );
    assert!(link.get_oldest_send_time().is_some());

    link.deliver_reply(encode_notice(99).to_vec());
    assert!(ping.get_data().is_none());
    link.deliver_reply(encode_notice(100).to_vec());
    assert!(reads.iter().all(|read| read.get_data() == Some(&[7; 8])));
    assert_eq!(
        (link.get_reply_count(), link.get_in_flight_count(), link.get_durable_position()),
        (1, 0, 100)
    );
}

#[test]
fn a_provisional_ticket_succeeds_with_its_reply() {
    let link = create_link();
    let reads = [0, 1].map(|_| link.read(ADDRESS, 8));
    let provisional = reads[1].clone().into_provisional();
    link.take_request().unwrap();
    assert!(provisional.clone().now_or_never().is_none());
    answer_frame(&link, &[[1; 8], [2; 8]].concat(), Some(0..16), [100, 50]);
    assert!(reads.iter().all(|read| read.get_data().is_none()));
    assert_eq!(provisional.now_or_never().unwrap().unwrap()[..], [2; 8]);
}

#[test]
fn a_later_reply_confirms_frames_and_control_calls_in_order() {
    let link = create_link();
    let write = link.write_word(ADDRESS, 1);
    let mut call = Box::pin(link.call(&Call::Retain));
    let ping = link.ping();
    (0..3).for_each(|_| drop(link.take_request().unwrap()));
    answer_frame(&link, &[], None, [10, 0]);
    answer_frame(&link, &postcard::to_stdvec(&Answer::Done).unwrap(), None, [20, 10]);
    assert!(write.get_data().is_some() && call.as_mut().now_or_never().is_none());
    answer_frame(&link, &[], None, [20, 30]);
    assert_eq!(call.now_or_never(), Some(Ok(Answer::Done)));
    assert!(ping.get_data().is_some());
}

#[test]
fn a_failure_of_the_link_fails_its_provisional_frames() {
    let link = create_link();
    let swap = link.compare_and_swap(ADDRESS, 0, 1);
    link.take_request().unwrap();
    answer_frame(&link, &[0; 8], Some(0..8), [10, 0]);
    link.fail(LinkError::LeaseEnded);
    link.deliver_reply(encode_notice(10).to_vec());
    assert!(!has_unordered_data(&swap));
    assert_eq!(swap.now_or_never().unwrap().err(), Some(LinkError::LeaseEnded));
}

#[test]
fn the_unsynced_ranges_of_a_fragment_follow_the_results_of_earlier_fragments() {
    let fabric = Fabric::new(1);
    fabric.enable_flow_control();
    let link = fabric.connect("server");
    let reads: Vec<_> = (0..60).map(|_| link.read(ADDRESS, 4096)).collect();
    let (mut expected, mut fragment_count) = (Vec::new(), 0);
    while link.take_request().is_some() {
        let length = link.get_expected_reply_length().unwrap() - ReplyHeader::BYTES;
        answer_frame(&link, &vec![0; length], Some(0..8), [10, 0]);
        expected.extend((0..length / 4096).map(|index| index > 0));
        fragment_count += 1;
    }
    assert!(fragment_count > 1);
    assert_eq!(reads.iter().map(has_unordered_data).collect::<Vec<_>>(), expected);
}

/// Sends an empty frame, and returns its log positions.
fn send_positions(link: &Link) -> Vec<(u64, u64)> {
    link.ping();
    let request = link.take_request().unwrap();
    let (header, rest) = request.split_first_chunk().unwrap();
    assert_eq!(RequestHeader::decode(header).unwrap().has_log_positions, !rest.is_empty());
    decode_log_positions(rest).map(|it| (it.start.0, it.position)).collect()
}

#[test]
fn a_frame_reports_the_observed_positions_of_the_other_logs_once() {
    let fabric = Fabric::new(1);
    let [first, second] = ["first", "second"].map(|address| fabric.connect(address));
    send_positions(&first);
    answer_frame(&first, &[], None, [100, 50]);
    assert_eq!([(); 2].map(|()| send_positions(&second)), [vec![(1, 50)], vec![]]);
    first.deliver_reply(encode_notice(120).to_vec());
    assert_eq!([&first, &second].map(|link| send_positions(link)), [vec![], vec![(1, 100)]]);
}

#[test]
fn a_worker_keeps_the_positions_that_it_has_raised_last() {
    let fabric = Fabric::new(1);
    for start in 1..1000 {
        fabric.raise_log_position(LogPosition { start: StartId(start), position: 1 });
        fabric.raise_log_position(LogPosition { start: StartId(0), position: start });
    }
    assert_eq!([0, 1, 999].map(|it| fabric.get_log_position(StartId(it))), [999, 0, 1]);
    assert_eq!(send_positions(&fabric.connect("server")).len(), MAX_LOG_POSITIONS);
}

#[test]
fn a_write_rate_is_at_least_the_share_of_one_worker_in_the_minimum_of_the_pool() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    fabric.set_load(0, 16);
    for (announced, expected) in [(1 << 20, Some(1 << 20)), (1 << 10, Some(64 << 10)), (0, None)] {
        link.deliver_reply(encode_rate_notice(0, announced).to_vec());
        assert_eq!(link.get_write_rate(), expected);
    }
}

fn advance_time(fabric: &Fabric, milliseconds: u64) {
    fabric.advance_time(fabric.get_time() + Duration::from_millis(milliseconds));
}

#[test]
fn the_reply_to_a_heartbeat_confirms_earlier_replies() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    let read = link.read(ADDRESS, 8);
    link.take_request().unwrap();
    advance_time(&fabric, 300);
    link.record_partial_reply();
    link.renew_lease();
    link.take_request().unwrap();
    answer_frame(&link, &[7; 8], None, [100, 50]);
    assert!(read.get_data().is_none());
    answer_frame(&link, &[], None, [100, 100]);
    assert_eq!((read.get_data(), link.get_reply_count()), (Some(&[7; 8][..]), 1));
}

#[test]
fn a_partial_reply_is_progress_only_if_an_awaited_confirmation_can_be_behind_it() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    let send_read = || {
        link.read(ADDRESS, 8);
        link.take_request().unwrap();
        advance_time(&fabric, 1);
    };
    let count_progress = || {
        let byte_count = link.get_byte_count();
        link.record_partial_reply();
        link.get_byte_count() - byte_count
    };
    send_read();
    send_read();
    answer_frame(&link, &[7; 8], None, [100, 50]);
    send_read();
    assert_eq!(count_progress(), 1);
    answer_frame(&link, &[7; 8], None, [100, 50]);
    assert_eq!(count_progress(), 0);
}
