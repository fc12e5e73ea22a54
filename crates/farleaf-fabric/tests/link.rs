//! Batching, reply matching and failure of a `Link`, with the test as its driver.

use std::rc::Rc;
use std::time::Duration;

use farleaf_fabric::control::{Answer, Call};
use farleaf_fabric::wire::{
    MAX_BODY_BYTES, MAX_VERB_BYTES, ReplyHeader, ReplyStatus, encode_notice, encode_rate_notice,
};
use farleaf_fabric::{Address, Fabric, Link, LinkError, Purpose, Region, Ticket, Traffic};
use futures::FutureExt;

const ADDRESS: Address = Address { region: Region::Data, offset: 8 };

fn create_link() -> Rc<Link> {
    Fabric::new(1).connect("server")
}

fn encode_reply(body: &[u8], is_rejected: bool) -> Vec<u8> {
    let status = if is_rejected { ReplyStatus::Rejected } else { ReplyStatus::Final };
    let header = ReplyHeader { body_length: body.len(), status, lease_table_version: 7 };
    [&header.encode(), body].concat()
}

fn get_error(ticket: Ticket) -> Option<LinkError> {
    ticket.now_or_never()?.err()
}

#[test]
fn verbs_share_a_frame_and_each_ticket_gets_its_own_bytes() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    let tickets =
        [link.read(ADDRESS, 16), link.write_word(ADDRESS, 5), link.fetch_and_add(ADDRESS, 2)];
    let body = [0x0100_0020u64, 0x0100_0011, 5, 0x0100_0013, 2].map(u64::to_le_bytes).concat();
    assert_eq!(link.take_request().unwrap(), [&[40, 0, 0, 0], &body[..]].concat());
    let later = link.ping();
    assert_eq!(link.get_expected_reply_length(), Some(32));
    assert_eq!(tickets[0].get_data(), None);

    link.deliver_reply(encode_reply(b"0123456789abcdefPREVIOUS", false));
    let results = tickets.each_ref().map(|ticket| ticket.get_data().unwrap());
    assert_eq!(results, [&b"0123456789abcdef"[..], b"", b"PREVIOUS"]);
    assert_eq!((later.get_data(), link.get_lease_table_version()), (None, 7));
    let expected = Traffic { frame_count: 1, verb_count: 3, sent_bytes: 44, received_bytes: 32 };
    assert_eq!(fabric.get_traffic(), expected);
}

#[test]
fn the_reads_of_a_list_take_room_in_the_window_and_share_one_result() {
    let link = create_link();
    let (mut list, window_bytes) = (link.create_read_list(), link.get_free_read_bytes());
    assert_eq!([8, 8].map(|length| list.push_read(ADDRESS, length)), [0, 8]);
    assert_eq!((link.get_free_read_bytes(), link.get_unsent_count()), (window_bytes - 16, 0));
    let (first, second) = (link.read(ADDRESS, 8), link.post_reads(&mut list));
    assert_eq!(list.push_read(ADDRESS, 24), 0);
    link.take_request().unwrap();
    link.deliver_reply(encode_reply(b"first...second..third...", false));
    assert_eq!(first.get_data(), Some(&b"first..."[..]));
    assert_eq!(second.get_data(), Some(&b"second..third..."[..]));
    assert_eq!(link.get_free_read_bytes(), link.get_window_bytes() - 24);
}

#[test]
fn a_control_call_has_its_own_frame_in_order() {
    let link = create_link();
    let (_before, answer, _after) = (link.ping(), link.call(&Call::ListLeases), link.ping());
    let requests: Vec<_> = std::iter::from_fn(|| link.take_request()).collect();
    assert_eq!(requests, [&[0, 0, 0, 0][..], &[1, 0, 0, 1, 4], &[0, 0, 0, 0]]);
    link.deliver_reply(encode_reply(&[], false));
    link.deliver_reply(encode_reply(&[3], false));
    assert_eq!(answer.now_or_never(), Some(Ok(Answer::Done)));
}

#[test]
fn no_request_or_reply_exceeds_the_body_limit() {
    let (link, data) = (create_link(), vec![0; MAX_VERB_BYTES]);
    for length in [200 << 10, MAX_VERB_BYTES, MAX_VERB_BYTES, MAX_VERB_BYTES] {
        link.read(ADDRESS, length);
        link.write(ADDRESS, &data[..length]);
    }
    while let Some(request) = link.take_request() {
        let reply_length = link.get_expected_reply_length().unwrap() - ReplyHeader::BYTES;
        assert!(request.len().max(reply_length) <= MAX_BODY_BYTES);
        link.deliver_reply(encode_reply(&vec![0; reply_length], false));
    }
    assert_eq!(link.get_error(), None);
}

#[test]
fn a_rejection_fails_sent_unsent_and_later_verbs() {
    let link = create_link();
    let sent = link.read(ADDRESS, 8);
    link.take_request();
    let unsent = link.ping();
    link.deliver_reply(encode_reply(&[], true));
    for ticket in [sent, unsent, link.read(ADDRESS, 8)] {
        assert_eq!(get_error(ticket), Some(LinkError::LeaseEnded));
    }
    assert!(link.take_request().is_none() && link.is_finished());
}

#[test]
fn a_reply_of_the_wrong_length_or_without_a_request_fails_the_link() {
    for reply in [vec![], vec![0xff; 16], encode_reply(&[0; 16], false)] {
        let link = create_link();
        let ticket = link.read(ADDRESS, 8);
        link.take_request();
        link.deliver_reply(reply);
        assert!(matches!(get_error(ticket), Some(LinkError::Disconnected(_))));
    }
    let link = create_link();
    link.deliver_reply(encode_reply(&[], false));
    assert!(link.get_error().is_some());
}

#[test]
fn full_frames_wait_once_the_window_is_in_flight() {
    let link = create_link();
    (0..20_000).for_each(|_| drop(link.read(ADDRESS, 4096)));
    while link.is_frame_due() {
        link.take_request();
    }
    // The initial estimate of the round trip is 200 microseconds.
    assert_eq!(link.get_in_flight_count(), 100);
    link.deliver_reply(encode_reply(&vec![0; 256 << 10], false));
    assert!(link.is_frame_due());
}

#[test]
fn a_frame_waits_only_while_it_can_grow() {
    let link = Fabric::new(1).connect("unused:1");
    assert!(!link.is_frame_due());
    link.ping();
    assert!(link.is_frame_due());
    link.take_request();
    link.ping();
    assert!(!link.is_frame_due());
    drop(link.call(&Call::Describe));
    assert!(link.is_frame_due());
}

/// Returns a link with a frame to send, whose last two frames took 50 µs and `round_trip`.
fn prepare_link(fabric: &Fabric, round_trip: Duration) -> Rc<Link> {
    let link = fabric.connect("server:1");
    for round_trip in [Duration::from_micros(50), round_trip] {
        link.ping();
        link.take_request();
        fabric.advance_time(fabric.get_time() + round_trip);
        link.deliver_reply(encode_reply(&[], false));
    }
    link.ping();
    fabric.start_turn();
    link
}

#[test]
fn a_link_is_paced_only_for_a_busy_worker_or_a_shared_queue() {
    let measure_wait = |operation_count, worker_count, round_trip_us| {
        let fabric = Fabric::new(1);
        fabric.set_load(operation_count, worker_count);
        let link = prepare_link(&fabric, Duration::from_micros(round_trip_us));
        (!link.is_frame_due()).then(|| fabric.get_next_deadline().unwrap() - fabric.get_time())
    };
    assert_eq!(measure_wait(1, 200, 50), None);
    assert_eq!(measure_wait(1, 200, 5000), None);
    assert_eq!(measure_wait(300, 1, 5000), None);
    assert_eq!(measure_wait(300, 200, 50), Some(Duration::from_micros(700)));
    assert_eq!(measure_wait(9000, 200, 50), Some(Duration::from_micros(2450)));
    assert_eq!(measure_wait(300, 200, 5000), Some(Duration::from_micros(11_600)));
}

#[test]
fn a_paced_frame_leaves_when_it_is_due_expedited_or_large() {
    let releases: [fn(&Fabric, &Link); 3] = [
        |fabric, _| fabric.advance_time(fabric.get_next_deadline().unwrap()),
        |_, link| link.expedite(),
        |_, link| _ = link.read(ADDRESS, 64 << 10),
    ];
    for release in releases {
        let fabric = Fabric::new(1);
        fabric.set_load(1000, 1);
        let link = prepare_link(&fabric, Duration::from_micros(50));
        assert!(!link.is_frame_due());
        release(&fabric, &link);
        fabric.start_turn();
        assert!(link.is_frame_due());
        assert_eq!(fabric.get_next_deadline(), None);
    }
}

/// Returns how many frames the driver takes now.
fn send_due_frames(fabric: &Fabric, link: &Link) -> usize {
    fabric.start_turn();
    std::iter::from_fn(|| link.is_frame_due().then(|| link.take_request()).flatten()).count()
}

#[test]
fn up_to_four_expedited_frames_overlap_a_few_milliseconds_apart() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    let frame_counts = [0, 1, 2, 3, 3, 3].map(|wait_ms| {
        fabric.advance_time(fabric.get_time() + Duration::from_millis(wait_ms));
        link.ping();
        link.expedite();
        send_due_frames(&fabric, &link)
    });
    assert_eq!(frame_counts, [1, 0, 1, 1, 1, 0]);
}

#[test]
fn a_large_commit_on_a_distant_link_is_in_flight_at_once() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    for _ in 0..200 {
        link.ping();
        link.take_request();
        fabric.advance_time(fabric.get_time() + Duration::from_millis(30));
        link.deliver_reply(encode_reply(&[], false));
    }
    (0..512).for_each(|_| _ = link.write(ADDRESS, &[0; 4096]));
    assert_eq!(send_due_frames(&fabric, &link), 1);
    link.expedite();
    assert_eq!(send_due_frames(&fabric, &link), 6);
}

#[test]
fn traffic_is_counted_under_the_innermost_purpose() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    let mut commit = Box::pin(Purpose::Commit.instrument(async {
        link.write(ADDRESS, &[0; 24]);
        let lock_guard = Purpose::Lock.enter();
        let swap = link.compare_and_swap(ADDRESS, 0, 1);
        drop(lock_guard);
        swap.await.unwrap();
        link.write_word(ADDRESS, 2);
    }));
    assert_eq!(commit.as_mut().now_or_never(), None);
    link.read(ADDRESS, 16);
    link.take_request().unwrap();
    link.deliver_reply(encode_reply(&[0; 24], false));
    assert_eq!(commit.now_or_never(), Some(()));
    drop(link.call(&Call::ListLeases));
    for body in [&[][..], &[0; 5]] {
        link.take_request().unwrap();
        link.deliver_reply(encode_reply(body, false));
    }

    let (totals, traffic) = (fabric.get_traffic_by_purpose(), fabric.get_traffic());
    let counts = [Purpose::Commit, Purpose::Lock, Purpose::FrameHeader, Purpose::Other]
        .map(|purpose| (totals[&purpose].verb_count, totals[&purpose].wire_bytes));
    assert_eq!(counts, [(2, 48), (1, 32), (0, 36), (1, 30)]);
    let wire_bytes: u64 = totals.values().map(|total| total.wire_bytes).sum();
    assert_eq!(wire_bytes, traffic.sent_bytes + traffic.received_bytes);
}

/// Advances the time by one tick, and returns the lengths of the requests that leave after [`Link::renew_lease`].
fn renew_after_tick(fabric: &Fabric, link: &Link) -> Vec<usize> {
    fabric.advance_time(fabric.get_time() + Duration::from_millis(100));
    fabric.start_turn();
    link.renew_lease();
    std::iter::from_fn(|| Some(link.is_frame_due().then(|| link.take_request())??.len())).collect()
}

#[test]
fn a_heartbeat_overtakes_unsent_verbs_while_bytes_arrive_and_counts_as_no_frame() {
    let fabric = Fabric::new(1);
    let link = fabric.connect("server");
    let first = link.read(ADDRESS, 8);
    link.take_request().unwrap();
    let second = link.read(ADDRESS, 8);
    let mut lengths = Vec::new();
    for _ in 0..30 {
        let byte_count = link.get_byte_count();
        link.record_partial_reply();
        assert!(link.get_byte_count() > byte_count);
        lengths.extend(renew_after_tick(&fabric, &link));
    }
    assert_eq!(lengths, [4; 10]);
    // Without further bytes, the last one leaves within 500 ms.
    assert_eq!((0..20).flat_map(|_| renew_after_tick(&fabric, &link)).count(), 1);

    link.deliver_reply(encode_reply(b"first...", false));
    link.take_request().unwrap();
    (0..11).for_each(|_| link.deliver_reply(encode_reply(&[], false)));
    assert_eq!((link.get_reply_count(), link.get_in_flight_count()), (1, 1));
    link.deliver_reply(encode_reply(b"second..", false));
    assert_eq!([first.get_data(), second.get_data()], [Some(&b"first..."[..]), Some(b"second..")]);
}

#[test]
fn the_path_delay_excludes_the_time_of_transfers_and_of_waits_for_the_log() {
    let fabric = Fabric::new(1);
    let [link, other] = ["first", "second"].map(|address| fabric.connect(address));
    let measure_delay_ms = |inject_event: &dyn Fn()| {
        link.ping();
        link.take_request().unwrap();
        for _ in 0..8 {
            fabric.advance_time(fabric.get_time() + Duration::from_millis(100));
            inject_event();
        }
        link.deliver_reply(encode_reply(&[], false));
        link.take_longest_path_delay().as_millis()
    };
    assert_eq!(measure_delay_ms(&|| {}), 799);
    // A throttled link delivers parts of a reply, and notices that a frame is arriving.
    assert_eq!(measure_delay_ms(&|| link.record_partial_reply()), 799);
    assert_eq!(measure_delay_ms(&|| link.deliver_reply(encode_notice(0).to_vec())), 799);
    let wait_notice = encode_rate_notice(0, 1 << 20);
    assert_eq!(measure_delay_ms(&|| link.deliver_reply(wait_notice.to_vec())), 100);
    other.read(ADDRESS, 512 << 10);
    other.take_request().unwrap();
    assert_eq!(measure_delay_ms(&|| {}), 299);
    other.deliver_reply(encode_reply(&[0; 512 << 10], false));
    assert_eq!(measure_delay_ms(&|| {}), 799);
    let transfer_bytes = || {
        other.read(ADDRESS, 64 << 10);
        other.take_request().unwrap();
        other.deliver_reply(encode_reply(&[0; 64 << 10], false));
    };
    assert_eq!(measure_delay_ms(&transfer_bytes), 299);
}
