//! The `close_notify` of a TLS client that keeps its socket open.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use farleaf::blocking::Client;
use farleaf::testing::TestCluster;
use farleaf_resp::{Server, ServerOptions};
use farleaf_tls::{TlsAcceptor, TlsCodec};

use crate::support::*;

struct TlsClient {
    stream: TcpStream,
    codec: TlsCodec,
    replies: Vec<u8>,
}

impl TlsClient {
    fn connect(server: &Server) -> Self {
        let stream = RawClient::connect(server.get_address()).0.into_inner();
        let mut client = Self { stream, codec: TlsCodec::connect_link(), replies: Vec::new() };
        while client.codec.get_channel_binding().is_none() {
            client.send_plaintext("");
            client.receive_records();
        }
        client
    }

    fn send_plaintext(&mut self, text: &str) {
        self.stream.write_all(&self.codec.encrypt(text.as_bytes()).unwrap()).unwrap();
    }

    fn receive_records(&mut self) {
        let mut records = [0; 4096];
        let length = self.stream.read(&mut records).unwrap();
        assert!(length > 0, "the connection closed");
        self.codec.decrypt(&records[..length], &mut self.replies).unwrap();
    }

    /// Returns whether the first `reply_count` replies are all `+OK`.
    fn receive_acknowledgements(&mut self, reply_count: usize) -> bool {
        let expected = b"+OK\r\n".repeat(reply_count);
        while self.replies.len() < expected.len() && expected.starts_with(&self.replies) {
            self.receive_records();
        }
        self.replies.starts_with(&expected)
    }
}

/// Returns whether a `close_notify` cancels the `command_count` writes before it, which run one at a time.
fn is_pipeline_cancelled(command_count: usize, max_buffered_bytes: usize) -> bool {
    let cluster = TestCluster::start_with(3, |options| {
        (options.memory.capacity_bytes, options.latency) = (64 << 20, Duration::from_millis(10));
    });
    let client_options = cluster.get_options().with_timeout(TEST_TIMEOUT);
    let observer = Client::connect(&client_options).unwrap();
    let mut options = ServerOptions::new("127.0.0.1:0", client_options);
    options.tls = Some(TlsAcceptor::for_links().unwrap());
    options.max_buffered_bytes_per_thread = max_buffered_bytes;
    let server = Server::start(options).unwrap();
    let mut client = TlsClient::connect(&server);
    let commands = (0..command_count).map(|index| format!("MSET index {index} other value\r\n"));
    client.send_plaintext(&String::from_iter(commands));
    assert!(client.receive_acknowledgements(1));
    client.codec.close();
    client.send_plaintext("");
    let value = observer.get("index").unwrap().unwrap();
    let index_at_close: usize = str::from_utf8(&value).unwrap().parse().unwrap();
    !client.receive_acknowledgements(index_at_close + 100)
}

#[test]
fn a_close_notify_behind_more_than_a_window_of_commands_cancels_them() {
    assert!(is_pipeline_cancelled(20_000, 256 << 20));
}

#[test]
#[should_panic(expected = "known issue: the writes continue")]
fn a_close_notify_behind_more_input_than_the_server_buffers_cancels_it() {
    assert!(is_pipeline_cancelled(20_000, 1 << 20), "known issue: the writes continue");
}
