//! Counters, `MSET` and transactions.

use crate::support::*;

const NOT_INTEGER: &str = "-ERR value is not an integer or out of range";
const OVERFLOW: &str = "-ERR increment or decrement would overflow";
const ABORTING: &str = "-EXECABORT Transaction discarded because of: ";
const ABORTED: &str = "-EXECABORT Transaction discarded because of previous errors.";

#[test]
fn counters_have_the_replies_and_the_errors_of_valkey() {
    Fixture::start().connect().check_script(&[
        ("INCR n", ":1"),
        ("INCRBY n 41", ":42"),
        ("DECR n", ":41"),
        ("DECRBY n 50", ":-9"),
        ("GET n", r#""-9""#),
        ("INCRBY n +1", NOT_INTEGER),
        ("INCRBY n 1.5", NOT_INTEGER),
        ("DECRBY n -9223372036854775808", "-ERR decrement would overflow"),
        ("DECRBY n 9223372036854775807", OVERFLOW),
        ("SET n 09", "+OK"),
        ("INCR n", NOT_INTEGER),
        (&format!("SET n {}", "1".repeat(5000)), "+OK"),
        ("INCR n", NOT_INTEGER),
        ("INCR n 1", "-ERR wrong number of arguments for 'incr' command"),
    ]);
}

#[test]
fn pipelined_increments_count_one_by_one_up_to_an_overflow() {
    let fixture = Fixture::start();
    let (mut client, start) = (fixture.connect(), i64::MAX - 2000);
    client.send(format!("SET n {start}\r\n{}DECR n\r\n", "INCR n\r\n".repeat(2010)));
    assert_eq!(client.receive_reply(), "+OK");
    (1..=2000).for_each(|count| assert_eq!(client.receive_reply(), format!(":{}", start + count)));
    (0..10).for_each(|_| assert_eq!(client.receive_reply(), OVERFLOW));
    assert_eq!(client.receive_reply(), format!(":{}", i64::MAX - 1));
}

#[test]
fn msetnx_sets_all_keys_or_none() {
    Fixture::start().connect().check_script(&[
        ("MSET a 1 b 2 a 3", "+OK"),
        ("MSETNX c 4 b 5", ":0"),
        ("MSETNX d 6 d 7 e 8", ":1"),
        ("MSET a 9 b", "-ERR wrong number of arguments for 'mset' command"),
        (&format!("MSET a 9 {} v", "k".repeat(257)), "-ERR the key has 257 bytes"),
        (&format!("MSET {}", "a 9 ".repeat(4097)), "-ERR the batch has 4097 operations"),
        ("MGET a b c d e", r#"*["3" "2" $-1 "7" "8"]"#),
    ]);
}

#[test]
fn each_command_of_a_transaction_sees_the_earlier_ones_and_fails_alone() {
    let fixture = Fixture::start();
    let commands = [
        ("SET a text", "+OK"),
        ("INCR a", NOT_INTEGER),
        ("INCRBY n 5", ":5"),
        ("SET a other NX", "$-1"),
        ("SET a new IFEQ text GET", r#""text""#),
        ("MSETNX b 1 a 2", ":0"),
        ("PING", "+PONG"),
        ("MSET c 3 d 4", "+OK"),
        ("DEL c absent c", ":1"),
        ("SETNX c 5", ":1"),
        ("EXISTS a b a", ":2"),
        ("MGET a b", r#"*["new" $-1]"#),
    ];
    let mut client = fixture.connect();
    client.check_script(&[("MULTI", "+OK")]);
    client.check_script(&commands.map(|(command, _)| (command, "+QUEUED")));
    fixture.connect().check_script(&[("GET a", "$-1")]);
    client.check_script(&[
        ("EXEC", &format!("*[{}]", commands.map(|(_, reply)| reply).join(" "))),
        ("RANGE - +", r#"*[$-1 *["a" "new" "c" "5" "d" "4" "n" "5"]]"#),
        ("MULTI", "+OK"),
        ("EXEC", "*[]"),
    ]);
}

#[test]
fn a_discarded_or_refused_transaction_changes_nothing() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    let large_reads = format!("MGET {}", "k ".repeat(1025));
    for (command, reply) in [
        ("NOSUCH", "ERR unknown command"),
        ("GET", "ERR wrong number of arguments"),
        ("SET k v EX 1", "ERR syntax error"),
        ("RANGE - +", "ERR Farleaf does not support 'RANGE' in a transaction"),
        ("MULTI", "ERR Farleaf does not support 'MULTI' in a transaction"),
        (&large_reads, "ERR a transaction reads at most 1024 keys"),
    ] {
        client.check_script(&[
            ("MULTI", "+OK"),
            ("SET k v", "+QUEUED"),
            (command, &format!("{ABORTING}{reply}")),
        ]);
        client.check_script(&[("SET k v", ABORTED), ("EXEC", ABORTED)]);
    }
    client.check_script(&[
        ("EXEC", "-ERR EXEC without MULTI"),
        ("DISCARD", "-ERR DISCARD without MULTI"),
        ("MULTI", "+OK"),
        ("SET k v", "+QUEUED"),
        ("DISCARD", "+OK"),
        ("MULTI", "+OK"),
    ]);
    let large_write = format!("SET k {}", "v".repeat(60_000));
    client.check_script(&[(&large_write[..], "+QUEUED"); 69]);
    client.check_script(&[
        (&large_write, &format!("{ABORTING}ERR a transaction has at most 4 MiB")),
        ("EXEC", ABORTED),
        ("GET k", "$-1"),
    ]);
}

/// A client may send `WATCH` and its transaction without waiting for a reply.
#[test]
fn the_transaction_after_a_refused_watch_does_not_run() {
    let refusal = ("WATCH k", "-ERR Farleaf does not support WATCH");
    let [multi, set] = [("MULTI", "+OK"), ("SET k v", "+QUEUED")];
    Fixture::start().connect().check_script(&[
        refusal,
        multi,
        set,
        ("EXEC", "-EXECABORT Transaction discarded because Farleaf does not support WATCH"),
        ("GET k", "$-1"),
        refusal,
        ("UNWATCH", "+OK"),
        multi,
        set,
        ("EXEC", "*[+OK]"),
    ]);
}

#[test]
fn concurrent_pipelines_of_transfers_keep_their_sum() {
    let fixture = Fixture::start_with(|options| {
        options.client = options.client.clone().with_threads(2).with_timeout(TEST_TIMEOUT);
    });
    let run_transfers = |source: &str, target: &str| {
        let mut connection = fixture.connect_redis("", "resp2").unwrap();
        for _ in 0..50 {
            let mut transfer = redis::pipe();
            transfer.atomic().decr(source, 3).ignore().incr(target, 3).ignore();
            let (balances,): ([Option<i64>; 3],) =
                transfer.mget(&["a", "b", "c"]).query(&mut connection).unwrap();
            assert_eq!(balances.iter().flatten().sum::<i64>(), 0);
        }
    };
    std::thread::scope(|scope| {
        for (source, target) in [("a", "b"), ("b", "c"), ("c", "a"), ("a", "c")] {
            scope.spawn(move || run_transfers(source, target));
        }
    });
    fixture.connect().check_script(&[("MGET a b c", r#"*["-150" "0" "150"]"#)]);
}

#[test]
fn a_refused_watch_of_a_library_that_raises_its_error_fails_no_later_transaction() {
    Fixture::start().connect().check_script(&[
        ("CLIENT SETINFO LIB-NAME redis-py(django-redis_v7)", "+OK"),
        ("WATCH k", "-ERR Farleaf does not support WATCH"),
        ("MULTI", "+OK"),
        ("SET k v", "+QUEUED"),
        ("EXEC", "*[+OK]"),
    ]);
}

#[test]
fn an_exec_with_an_argument_ends_its_transaction() {
    let fixture = Fixture::start();
    for queued in [("SET k v", "+QUEUED"), ("OTHER", "-EXECABORT")] {
        fixture.connect().check_script(&[
            ("MULTI", "+OK"),
            queued,
            ("EXEC now", "-EXECABORT Transaction discarded because of: ERR wrong number"),
            ("GET k", "$-1"),
            ("EXEC now", "-ERR wrong number"),
        ]);
    }
}
