//! The ways in which stock clients read replies and resend commands.

use std::time::Duration;

use crate::support::*;

/// Reads as `txPipelineReadQueued` of go-redis 9.23 does.
#[test]
fn a_client_that_stops_reading_at_an_error_for_multi_stays_in_step() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    client.run_command("SET k v");
    client.send("MULTI\r\nSET k a EX 1\r\nSET k b\r\nEXEC\r\n");
    if !client.receive_reply().starts_with('-') {
        assert!((0..3).all(|_| client.receive_reply().starts_with('-')));
    }
    client.check_script(&[("GET k", r#""v""#)]);
}

/// Acts as an atomic pipeline of Predis 1.1 does.
#[test]
fn a_client_that_stops_reading_at_the_first_error_of_a_transaction_gets_only_errors() {
    let fixture = Fixture::start();
    for command_count in [2, 10] {
        let mut client = fixture.connect();
        client.run_command("MULTI");
        client.send("SET k a EX 1\r\n".to_owned() + &"SET k a\r\n".repeat(command_count - 1));
        assert!(client.receive_reply().starts_with('-'));
        client.run_command("DISCARD");
        client.send("SET k b\r\nQUIT\r\n");
        let replies = client.read_until_close();
        assert!(replies.lines().all(|reply| reply.starts_with('-')), "{replies}");
    }
    // After one command it is in step.
    let script =
        [("MULTI", "+OK"), ("SET k a EX 1", "-EXECABORT"), ("DISCARD", "+OK"), ("GET k", "$-1")];
    fixture.connect().check_script(&script.repeat(2));
}

/// redis-rb 5 resends a whole pipeline whose connection closes.
#[test]
fn the_commands_around_a_refused_transaction_run_and_reply() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    client.send("SET k v\r\nMULTI\r\nSET k a EX 1\r\nSET k b\r\nEXEC\r\nGET k\r\nQUIT\r\n");
    let replies = client.read_until_close();
    let codes: Vec<_> = replies.lines().filter_map(|line| line.split(' ').next()).collect();
    assert_eq!(codes, ["+OK", "+OK", "-EXECABORT", "-EXECABORT", "-EXECABORT", "$1", "v", "+OK"]);
}

#[test]
fn a_client_that_expects_no_reply_gets_none_for_a_later_command() {
    let fixture = Fixture::start();
    for mode in ["OFF", "SKIP"] {
        let mut client = fixture.connect();
        client.send(format!("CLIENT REPLY {mode}\r\nSET k v\r\nQUIT\r\n"));
        let replies = client.read_until_close();
        assert!(replies.starts_with("-ERR") && replies.lines().count() == 1, "{replies}");
    }
    fixture.connect().check_script(&[("GET k", "$-1")]);
}

/// Returns the reply to the first command of a pipeline whose other commands are delayed until then.
/// The connection begins with the commands of `handshake`.
fn fail_first_command(handshake: &[&str], value_length: usize) -> String {
    let mut fixture = Fixture::start_with(|options| {
        options.client = options.client.clone().with_timeout(Duration::from_millis(200));
    });
    let mut client = fixture.connect();
    assert!(handshake.iter().all(|command| !client.run_command(command).starts_with('-')));
    (0..3).for_each(|index| fixture.cluster.stop_server(index));
    client.run_command(&format!("SET k {}", "v".repeat(value_length)))
}

#[test]
fn go_redis_gets_tryagain_only_for_a_pipeline_that_is_too_short_to_be_divided() {
    let handshake = ["hello 3", "client setinfo LIB-NAME go-redis(,go1.24.0)"];
    assert!(fail_first_command(&handshake, 4096).starts_with("-UNKNOWN this command"));
    assert!(fail_first_command(&handshake, 100).starts_with("-TRYAGAIN "));
}

#[test]
fn go_redis_with_disabled_identity_gets_no_tryagain_within_a_divided_pipeline() {
    for hello in ["hello 2", "hello 3"] {
        assert!(fail_first_command(&[hello], 4096).starts_with("-UNKNOWN this command"));
    }
}

#[test]
fn a_client_that_cannot_be_go_redis_gets_tryagain_for_a_large_command() {
    for handshake in [&[][..], &["HELLO 3", "CLIENT SETINFO LIB-NAME redis-py"]] {
        assert!(fail_first_command(handshake, 4096).starts_with("-TRYAGAIN "));
    }
}

#[test]
#[should_panic(expected = "known issue: a resent write runs twice")]
fn a_write_that_is_resent_after_its_reply_was_lost_runs_once() {
    let fixture = Fixture::start();
    let (mut first, mut second) = (fixture.connect(), fixture.connect());
    first.send("SET k v NX\r\n");
    wait_until(|| second.run_command("EXISTS k") == ":1");
    drop(first);
    assert!(second.run_command("SET k v NX") != "$-1", "known issue: a resent write runs twice");
}
