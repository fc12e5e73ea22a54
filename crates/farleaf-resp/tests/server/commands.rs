//! The data commands.

use redis::Commands;

use crate::support::*;

#[test]
fn set_honors_each_condition() {
    let fixture = Fixture::start();
    fixture.connect().check_script(&[
        ("SET k 1 XX", "$-1"),
        ("SET k 1 IFEQ ''", "$-1"),
        ("set k '' nx", "+OK"),
        ("GET k", r#""""#),
        ("SET k 2 NX", "$-1"),
        ("SET k 2 NX GET", r#""""#),
        ("SET k 3 IFEQ ''", "+OK"),
        ("SET k 4 GET IFEQ 2", r#""3""#),
        ("SET k 5 XX GET", r#""3""#),
        ("SET other 6 GET", "$-1"),
        ("MGET k absent other k", r#"*["5" $-1 "6" "5"]"#),
        ("EXISTS k absent k", ":2"),
        ("DEL k absent k other", ":2"),
        ("GET k", "$-1"),
        ("SETNX k 7", ":1"),
        ("SETNX k 8", ":0"),
        ("GET k", r#""7""#),
        ("UNLINK k absent", ":1"),
        ("GET k", "$-1"),
    ]);
}

#[test]
fn ranges_honor_each_bound() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    for key in ["''", "a", "b", "c", "d"] {
        client.run_command(&format!("SET {key} v"));
    }
    client.check_script(&[
        ("RANGE [a (c", r#"*[$-1 *["a" "v" "b" "v"]]"#),
        ("RANGE (a [c rev", r#"*[$-1 *["c" "v" "b" "v"]]"#),
        ("RANGE - + LIMIT 1", r#"*["@" *["" "v"]]"#),
        ("RANGE ( + LIMIT 1", r#"*["@61" *["a" "v"]]"#),
        ("RANGE @ @63", r#"*[$-1 *["a" "v" "b" "v"]]"#),
        ("RANGE - + LIMIT 1 REV", r#"*["@64" *["d" "v"]]"#),
        ("RANGE [d + LIMIT 99999999999999999999999", r#"*[$-1 *["d" "v"]]"#),
        ("RANGE [c [a", "*[$-1 *[]]"),
        ("RANGE + -", "*[$-1 *[]]"),
        ("RANGE - - REV", "*[$-1 *[]]"),
        ("DELRANGE + +", ":0"),
        ("DELRANGE [c [a", ":0"),
        ("DELRANGE (a [c", ":2"),
        ("DELRANGE - +", ":3"),
    ]);
}

#[test]
fn a_refused_command_names_its_cause_and_changes_nothing() {
    let fixture = Fixture::start();
    let (long_key, long_value) = ("k".repeat(257), "v".repeat(65_537));
    let key_error = "-ERR the key has 257 bytes, and the limit is 256";
    fixture.connect().check_script(&[
        ("SET k v", "+OK"),
        (&format!("SET {long_key} v"), key_error),
        (&format!("DEL k {long_key}"), key_error),
        (&format!("DELRANGE - [{long_key}"), key_error),
        (&format!("SET k {long_value}"), "-ERR the value has 65537 bytes, and the limit is 65536"),
        ("SET k x EX 10", "-ERR syntax error: Farleaf does not support the option 'EX' of SET"),
        ("SET k x NX XX", "-ERR syntax error: NX, XX and IFEQ exclude each other"),
        ("SET k x IFEQ", "-ERR syntax error: IFEQ needs a value"),
        ("SET k", "-ERR wrong number of arguments for 'set' command"),
        ("APPEND k x", "-ERR unknown command 'APPEND'"),
        (r#""a\r\n+OK\x1b" k"#, r"-ERR unknown command 'a\r\n+OK\x1b'"),
        ("DELRANGE a +", "-ERR min and max must each be"),
        ("RANGE @6 +", "-ERR the cursor is malformed"),
        ("RANGE @zz +", "-ERR the cursor is malformed"),
        (&format!("RANGE @{} +", "00".repeat(257)), key_error),
        ("RANGE - + LIMIT 0", "-ERR LIMIT needs a positive integer"),
        ("RANGE - + LIMIT -1", "-ERR LIMIT needs a positive integer"),
        ("RANGE - +", r#"*[$-1 *["k" "v"]]"#),
    ]);
}

#[test]
fn the_redis_crate_pages_binary_keys_in_both_protocols_and_directions() {
    let fixture = Fixture::start();
    let entries: Vec<_> = (0..2500u16)
        .map(|index| ([&index.to_be_bytes()[..], b"\r\n"].concat(), vec![index as u8; 9]))
        .collect();
    for (protocol, is_reverse) in [("resp2", false), ("resp3", true)] {
        let mut connection = fixture.connect_redis("", protocol).unwrap();
        let mut pipeline = redis::pipe();
        for (key, value) in &entries {
            pipeline.set(key, value).ignore();
        }
        pipeline.exec(&mut connection).unwrap();

        let (mut bounds, mut scanned) = ([b"-".to_vec(), b"+".to_vec()], Vec::new());
        loop {
            let mut command = redis::cmd("RANGE");
            command.arg(&bounds[0]).arg(&bounds[1]).arg(is_reverse.then_some("REV"));
            let (cursor, page): (Option<Vec<u8>>, Vec<Vec<u8>>) =
                command.query(&mut connection).unwrap();
            assert!(page.len() <= 2 * 1000);
            scanned.extend(page.chunks(2).map(|pair| (pair[0].clone(), pair[1].clone())));
            let Some(cursor) = cursor else { break };
            assert!(cursor.iter().all(u8::is_ascii_graphic));
            bounds[usize::from(is_reverse)] = cursor;
        }
        if is_reverse {
            scanned.reverse();
        }
        assert!(scanned == entries);
    }
}

#[test]
fn the_largest_key_and_value_round_trip() {
    let fixture = Fixture::start();
    let mut connection = fixture.connect_redis("", "resp3").unwrap();
    let (key, value) =
        (vec![0xff_u8; 256], (0..65_536).map(|index| index as u8).collect::<Vec<_>>());
    connection.set::<_, _, ()>(&key, &value).unwrap();
    assert!(connection.get::<_, Vec<u8>>(&key).unwrap() == value);
}

#[test]
fn ranges_are_counted_after_the_earlier_writes_of_their_pipeline() {
    let fixture = Fixture::start();
    let mut client = fixture.connect();
    client.send("MSET a 1 b 2 c 3\r\nCOUNTRANGE (a +\r\nDEL b\r\nDBSIZE\r\nSCAN 0\r\nGETDEL a\r\n");
    let expected = ["+OK", ":2", ":1", ":2", r#"*["0" *["a" "c"]]"#, r#""1""#];
    assert_eq!(expected.map(|_| client.receive_reply()), expected);
    client.check_script(&[
        ("COUNTRANGE - + approx", ":1"),
        ("COUNTRANGE + -", ":0"),
        ("COUNTRANGE - + EXACT", "-ERR syntax error: Farleaf does not support the option 'EXACT'"),
        ("COUNTRANGE a +", "-ERR min and max must each be"),
        (&format!("SCAN 0 MATCH {}", "k".repeat(257)), r#"*["0" *[]]"#),
        (&format!("SCAN 0 MATCH {}", "*".repeat(1025)), "-ERR a pattern has at most 1024 bytes"),
    ]);
}

#[test]
fn another_server_continues_a_scan_and_a_prefix_limits_its_pages() {
    let fixture = Fixture::start();
    let client = farleaf::blocking::Client::connect(&fixture.cluster.get_options()).unwrap();
    client.bulk_load((0..100_000).map(|index| (format!("key:{index:05}"), "value"))).unwrap();
    let options = farleaf_resp::ServerOptions::new("127.0.0.1:0", fixture.cluster.get_options());
    let other_server = farleaf_resp::Server::start(options).unwrap();
    let (mut cursor, mut keys, mut page_count) = (0, Vec::new(), 0);
    while cursor != 0 || page_count == 0 {
        let address = [&fixture.server, &other_server][page_count % 2].get_address();
        let client = redis::Client::open(format!("redis://{address}")).unwrap();
        let mut command = redis::cmd("SCAN");
        let (next_cursor, page): (u64, Vec<String>) =
            (command.arg(cursor).arg("MATCH").arg("key:77*5"))
                .query(&mut client.get_connection().unwrap())
                .unwrap();
        (cursor, page_count) = (next_cursor, page_count + 1);
        keys.extend(page);
    }
    assert_eq!(keys, Vec::from_iter((77_005..78_000).step_by(10).map(|it| format!("key:{it}"))));
    assert!((2..20).contains(&page_count), "page_count is {page_count}");
}

/// Between two pages, a queue of 1,000 keys gains 100 at its end and loses its 100 oldest.
#[test]
fn a_scan_ends_beside_a_queue_of_constant_length() {
    let fixture = Fixture::start();
    let options = fixture.cluster.get_options().with_timeout(TEST_TIMEOUT);
    let client = farleaf::blocking::Client::connect(&options).unwrap();
    let create_key = |number: usize| format!("queue:{number:06}");
    let put_keys = |numbers: std::ops::Range<usize>| {
        client.put_many(numbers.map(|it| (create_key(it), [0; 200]))).unwrap();
    };
    put_keys(0..1000);
    let (mut scanner, mut cursor) = (fixture.connect(), "0".to_owned());
    let has_ended = (0..10_000).step_by(100).any(|head| {
        let reply = scanner.run_command(&format!("SCAN {cursor}"));
        // An error has no cursor.
        reply.split('"').nth(1).inspect(|&text| text.clone_into(&mut cursor));
        put_keys(head + 1000..head + 1100);
        client.delete_range(create_key(head)..create_key(head + 100)).unwrap();
        reply.starts_with("*[\"0\"")
    });
    assert!(has_ended, "SCAN follows a queue that advances faster than its pages");
}
