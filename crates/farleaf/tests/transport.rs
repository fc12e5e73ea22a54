//! The TCP driver against scripted servers, which control how bytes are split and joined.

use std::future::poll_fn;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use farleaf::transport::Driver;
use farleaf_fabric::control::{Answer, Call};
use farleaf_fabric::handshake::{ServerHandshake, Token};
use farleaf_fabric::wire::{ClockNotice, MAX_VERB_BYTES, ReplyHeader, ReplyStatus, RequestHeader};
use farleaf_fabric::{Address, LinkError, Region, Timestamp};
use futures::future::{join, try_join_all};

const ADDRESS: Address = Address { region: Region::Data, offset: 0 };
/// The encoding of [`Answer::Done`].
const DONE: &[u8] = &[3];

/// Accepts one connection, runs `script` after a successful handshake, and returns the port.
fn start_server(
    token: &str,
    script: impl FnOnce(TcpStream) + Send + 'static,
) -> (u16, JoinHandle<()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let (handshake, mut message) = ServerHandshake::start(Token::new(token), [7; _]);
    let thread = thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        stream.set_nodelay(true).unwrap();
        write_slowly(&mut stream, &message);
        stream.read_exact(&mut message).unwrap();
        let (verdict, result) = handshake.finish(&message);
        stream.write_all(&verdict).unwrap();
        if result.is_ok() {
            script(stream);
        }
    });
    (port, thread)
}

fn write_slowly(stream: &mut TcpStream, bytes: &[u8]) {
    for chunk in bytes.chunks(5) {
        stream.write_all(chunk).unwrap();
        thread::sleep(Duration::from_micros(200));
    }
}

fn read_request(stream: &mut TcpStream) -> Vec<u8> {
    let mut header = [0; _];
    stream.read_exact(&mut header).unwrap();
    let mut body = vec![0; RequestHeader::decode(&header).unwrap().body_length];
    stream.read_exact(&mut body).unwrap();
    body
}

fn encode_reply(body: &[u8]) -> Vec<u8> {
    let header =
        ReplyHeader { body_length: body.len(), status: ReplyStatus::Final, lease_table_version: 0 };
    [&header.encode(), body].concat()
}

#[test]
fn receives_split_and_joined_replies_from_a_named_host() {
    let (port, server) = start_server("secret", |mut stream| {
        read_request(&mut stream);
        read_request(&mut stream);
        stream.write_all(&[encode_reply(DONE), encode_reply(&[1; 1024])].concat()).unwrap();
        read_request(&mut stream);
        write_slowly(&mut stream, &encode_reply(DONE));
    });
    let mut driver = Driver::new(Some(b"secret")).unwrap();
    let link = driver.get_fabric().connect(&format!("localhost:{port}"));
    let (first, read) = (link.call(&Call::Describe), link.read(ADDRESS, 1024));
    let ((first, read), last) =
        driver.block_on(join(join(first, read), link.call(&Call::Describe))).unwrap();
    assert_eq!((first, last), (Ok(Answer::Done), Ok(Answer::Done)));
    assert_eq!(*read.unwrap(), [1; 1024]);
    // The end of the stream must be noticed although no reply is outstanding.
    driver.block_on(link.wait_for_failure()).unwrap();
    server.join().unwrap();
}

#[test]
fn a_clock_notice_advances_the_clock_before_its_reply_is_used() {
    let (port, server) = start_server("", |mut stream| {
        for (seconds, length) in [(5000, 8), (5100, 1024)] {
            read_request(&mut stream);
            let notice = ClockNotice(Timestamp(0) + Duration::from_secs(seconds));
            write_slowly(
                &mut stream,
                &[&notice.encode()[..], &encode_reply(&vec![1; length])].concat(),
            );
        }
    });
    let mut driver = Driver::new(None).unwrap();
    let fabric = driver.get_fabric();
    let link = fabric.connect(&format!("127.0.0.1:{port}"));
    for (length, expected_seconds) in [(8, 0..60), (1024, 90..150)] {
        let read = async { (link.read(ADDRESS, length).await, fabric.get_time()) };
        let (result, time) = driver.block_on(read).unwrap();
        assert_eq!(*result.unwrap(), vec![1; length]);
        assert!(expected_seconds.contains(&(time - Timestamp(0)).as_secs()), "time is {time:?}");
    }
    server.join().unwrap();
}

#[test]
fn sends_frames_that_exceed_the_socket_buffer() {
    const FRAME_COUNT: u8 = 24;
    let (port, server) = start_server("", |mut stream| {
        thread::sleep(Duration::from_millis(50));
        for index in 0..FRAME_COUNT {
            assert!(read_request(&mut stream)[8..] == [index; MAX_VERB_BYTES]);
            stream.write_all(&encode_reply(&[])).unwrap();
        }
    });
    let mut driver = Driver::new(None).unwrap();
    let link = driver.get_fabric().connect(&format!("127.0.0.1:{port}"));
    let writes = (0..FRAME_COUNT).map(|index| link.write(ADDRESS, &vec![index; MAX_VERB_BYTES]));
    driver.block_on(try_join_all(writes)).unwrap().unwrap();
    server.join().unwrap();
}

#[test]
fn fails_the_link_on_a_bad_reply() {
    let rejection =
        ReplyHeader { body_length: 0, status: ReplyStatus::Rejected, lease_table_version: 0 };
    let cases = [
        (rejection.encode().to_vec(), "the lease has ended"),
        (encode_reply(&[0; 16]), "malformed reply"),
        (vec![0xff; 8], "unknown reply status"),
        (encode_reply(&[0; 8])[..12].to_vec(), "closed by the memory server"),
    ];
    for (reply, expected) in cases {
        let (port, server) = start_server("", move |mut stream| {
            read_request(&mut stream);
            stream.write_all(&reply).unwrap();
        });
        let mut driver = Driver::new(None).unwrap();
        let link = driver.get_fabric().connect(&format!("127.0.0.1:{port}"));
        let error = driver.block_on(link.read(ADDRESS, 8)).unwrap().err().unwrap();
        assert!(error.to_string().contains(expected), "{error}");
        server.join().unwrap();
    }
}

#[test]
fn reports_a_wrong_token_as_incompatible() {
    let (port, server) = start_server("secret", |_| unreachable!());
    let mut driver = Driver::new(Some(b"other")).unwrap();
    let link = driver.get_fabric().connect(&format!("127.0.0.1:{port}"));
    assert!(matches!(driver.block_on(link.ping()).unwrap(), Err(LinkError::Incompatible(_))));
    server.join().unwrap();
}

#[test]
fn completes_the_tickets_of_a_dropped_link() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut driver = Driver::new(None).unwrap();
    let ticket = driver.get_fabric().connect(&listener.local_addr().unwrap().to_string()).ping();
    assert!(matches!(driver.block_on(ticket).unwrap(), Err(LinkError::Disconnected(_))));
}

#[test]
fn wakes_for_timers_and_for_other_threads() {
    let mut driver = Driver::new(None).unwrap();
    let fabric = driver.get_fabric();
    let start = Instant::now();
    let sleep_repeatedly = async {
        for _ in 0..20 {
            fabric.sleep(Duration::from_micros(300)).await;
        }
    };
    driver.block_on(sleep_repeatedly).unwrap();
    assert!(start.elapsed() >= Duration::from_millis(6));

    // A lost wake-up would block this loop forever.
    for value in 0..2_000 {
        let (sender, receiver) = futures::channel::oneshot::channel();
        thread::spawn(move || sender.send(value));
        assert_eq!(driver.block_on(receiver).unwrap(), Ok(value));
    }
}

/// With an earlier time, a write would commit under a lock that was granted after its deadline.
#[test]
fn tasks_see_a_pause_during_the_receipt_of_their_replies() {
    const PAUSE: Duration = Duration::from_millis(300);
    struct PausingWaker;
    impl Wake for PausingWaker {
        fn wake(self: Arc<Self>) {
            thread::sleep(PAUSE);
        }
    }
    let (port, server) = start_server("", |mut stream| {
        read_request(&mut stream);
        stream.write_all(&encode_reply(&[])).unwrap();
    });
    let mut driver = Driver::new(None).unwrap();
    let fabric = driver.get_fabric();
    let link = fabric.connect(&format!("127.0.0.1:{port}"));
    let (mut ping, waker) = (pin!(link.ping()), Waker::from(Arc::new(PausingWaker)));
    let started_at = fabric.get_time();
    let reply = poll_fn(|_| {
        let result = ping.as_mut().poll(&mut Context::from_waker(&waker));
        result.map_ok(|_| fabric.get_time() - started_at)
    });
    let elapsed = driver.block_on(reply).unwrap().unwrap();
    assert!(elapsed >= PAUSE, "the reply was used at {elapsed:?}");
    server.join().unwrap();
}
