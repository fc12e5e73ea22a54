//! Reading, writing, dumping and inspecting a pool.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::process::ExitStatusExt;
use std::process::Stdio;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use farleaf::keys;
use farleaf_launcher::Process;
use rustix::process::{Signal, kill_process};

use crate::sandbox::{kill_at_rename, refuse_unnamed_files, reset_interrupt_signal};
use crate::support::*;

fn load_entries(pool: &Pool, entry_count: u32) {
    let client = pool.connect_client();
    client.bulk_load((0..entry_count).map(|index| (format!("{index:08}"), "value"))).unwrap();
    client.close();
}

#[test]
fn single_keys_are_written_read_and_deleted() {
    let pool = Pool::start(3);
    pool.create_command(&["get", "key"]).expect_failure(1, "absent");
    pool.create_command(&["put", "key", "1", "--if-present"]).expect_failure(1, "not applied");
    pool.run(&["put", "key", "-1", "--if-absent"]);
    pool.create_command(&["put", "key", "2", "--if-absent"]).expect_failure(1, "not applied");
    assert_eq!(pool.run(&["get", "key"]), "-1\n");
    pool.run(&["put", "key", ""]);
    assert_eq!(pool.run(&["get", "key"]), "\n");
    assert_eq!(pool.run(&["delete", "key"]), "1\n");
    assert_eq!(pool.run(&["delete", "key"]), "0\n");
    pool.create_command(&["put", &"k".repeat(257), "value"]).expect_failure(1, "limit is 256");
    assert_eq!(pool.run(&["scan"]), "");
}

#[test]
fn counters_and_batches_change_all_of_their_keys_or_none() {
    let pool = Pool::start(3);
    let create_batch = |words: &str| {
        let mut command = pool.create_command(&["batch"]);
        command.args(words.split(' '));
        command
    };
    assert_eq!(pool.run(&["increment", "n"]), "1\n");
    assert_eq!(pool.run(&["increment", "n", "-3"]), "-2\n");
    let output = create_batch("insert a x increment n -1 get a get b check n -3").expect_success();
    assert_eq!(output, "n\t-3\na\tx\nb\n");
    pool.create_command(&["increment", "a"]).expect_failure(1, "not applied: value is not an");
    create_batch("delete n check-absent a").expect_failure(1, "operation 2 failed on a: it exists");
    create_batch("delete n increment a 1").expect_failure(1, "not an integer");
    create_batch("delete n put b").expect_failure(2, "lacks an operand");
    create_batch("delete n remove a").expect_failure(2, "unknown operation");
    assert_eq!(pool.run(&["scan"]), "a\tx\nn\t-3\n");
    for _ in 0..2 {
        assert_eq!(create_batch("once id increment n 5").expect_success(), "n\t2\n");
    }
    create_batch("once id increment n 6").expect_failure(1, "in use for another request");
}

#[test]
fn the_largest_value_passes_through_standard_input_and_output() {
    let (pool, directory) = (Pool::start(3), tempfile::tempdir().unwrap());
    let path = directory.path().join("value");
    let mut command = pool.create_command(&["put", "key", "--value-file", "-"]);
    let value: Vec<u8> = (0..=255).cycle().take(65_536).collect();
    fs::write(&path, &value).unwrap();
    command.stdin(File::open(&path).unwrap()).expect_success();
    fs::write(&path, [0; 65_537]).unwrap();
    command.stdin(File::open(&path).unwrap()).expect_failure(1, "limit of 65536");
    assert!(run_to_exit(&mut pool.create_command(&["get", "key", "--raw"]), 0).stdout == value);
}

#[test]
fn ranges_select_keys_for_scan_and_delete() {
    let pool = Pool::start(3);
    let client = pool.connect_client();
    client.put_many(["a", "b1", "b2", "b3", "c"].map(|key| (key, "v"))).unwrap();
    let scan_keys = |options: &[&str]| {
        pool.create_command(&["scan", "--keys-only"])
            .args(options)
            .expect_success()
            .replace('\n', " ")
    };
    assert_eq!(scan_keys(&["--from", "b1", "--before", "b3"]), "b1 b2 ");
    assert_eq!(scan_keys(&["--prefix", "b", "--after", "b1", "--before", "z"]), "b2 b3 ");
    assert_eq!(scan_keys(&["--prefix", "b", "--from", "a", "--reverse"]), "b3 b2 b1 ");
    assert_eq!(scan_keys(&["--reverse", "--limit", "2"]), "c b3 ");
    assert_eq!(scan_keys(&["--from", "c", "--before", "a"]), "");
    pool.create_command(&["delete"]).expect_failure(2, "required");
    pool.create_command(&["delete", "--prefix", ""]).expect_failure(2, "--all");
    assert_eq!(pool.run(&["delete", "--prefix", "b"]), "3\n");
    assert_eq!(pool.run(&["scan"]), "a\tv\nc\tv\n");
    assert_eq!(pool.run(&["delete", "--all"]), "2\n");
}

#[test]
fn printed_keys_can_be_pasted_back_in_every_format() {
    let pool = Pool::start(3);
    let tuple = keys::encode(&(7_u16, "a,\tb"));
    let stored = [&b""[..], &tuple, b"\x1b]0;title\x07\n", b"--help", b"\\x41\xff"];
    pool.connect_client().put_many(stored.map(|key| (key, key))).unwrap();
    for format in ["text", "hex", "tuple:u16,str"] {
        let listing = pool.run(&["scan", "--key-format", format]);
        assert_eq!(listing.lines().count(), stored.len());
        for line in listing.lines() {
            let (key, value) = line.split_once('\t').unwrap();
            assert!(!(key.to_owned() + value).contains(char::is_control), "{line:?}");
            assert_eq!(pool.run(&["get", "--key-format", format, key]), format!("{value}\n"));
        }
    }
    let listing = pool.run(&["scan", "--key-format=tuple:u16,str", "--prefix=7", "--keys-only"]);
    assert_eq!(listing, "(7,a\\x2c\\x09b)\n");
}

#[test]
fn scan_ends_quietly_when_its_reader_closes_the_pipe() {
    let pool = Pool::start(3);
    load_entries(&pool, 100_000);
    let mut command = pool.create_command(&["scan"]);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let first_line = BufReader::new(child.stdout.take().unwrap()).lines().next();
    assert_eq!(first_line.unwrap().unwrap(), "00000000\tvalue");
    let output = child.wait_with_output().unwrap();
    assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
}

#[test]
fn a_dump_restores_into_another_pool_unless_it_is_truncated() {
    let (source, target, directory) =
        (Pool::start(3), Pool::start(4), tempfile::tempdir().unwrap());
    let paths = ["whole", "truncated"].map(|name| directory.path().join(name));
    let [whole, truncated] = paths.each_ref().map(|path| path.to_str().unwrap());
    load_entries(&source, 100_000);
    assert!(source.run(&["dump", whole]).starts_with("dumped 100000 entries"));
    fs::write(truncated, fs::read(whole).unwrap().split_last().unwrap().1).unwrap();
    target.create_command(&["restore", truncated]).expect_failure(1, "truncated");
    target.create_command(&["scan", "--count"]).expect_failure(1, "a restore has exclusive use");
    target.run(&["restore", "--abandon"]);
    assert_eq!(target.run(&["scan", "--count"]), "0\n");
    assert!(target.run(&["restore", whole]).starts_with("restored 100000 entries"));
    assert!(target.run(&["scan"]) == source.run(&["scan"]));
}

#[test]
fn a_signal_during_a_dump_leaves_no_file_without_o_tmpfile() {
    let pool = Pool::start(3);
    load_entries(&pool, 500_000);
    // Returns whether the signal has arrived before the last page.
    let interrupt_dump = |signal: Signal| {
        let directory = tempfile::tempdir().unwrap();
        let list_files = || fs::read_dir(&directory).unwrap().map(|it| it.unwrap().file_name());
        let mut command = pool.create_command(&["dump", "index.dump"]);
        refuse_unnamed_files(command.current_dir(&directory));
        reset_interrupt_signal(&mut command);
        let mut process = Process::spawn(command).unwrap();
        while list_files().next().is_none() {
            assert!(process.get_exit_status().is_none_or(|status| status.success()));
        }
        if process.get_exit_status().is_none() {
            kill_process(get_pid(&process), signal).unwrap();
        }
        let status = process.wait_for_exit().unwrap();
        let names: Vec<_> = list_files().collect();
        assert!(names.iter().all(|name| name == "index.dump"), "{signal:?}: {names:?}");
        names.is_empty() && status.signal() == Some(signal.as_raw())
    };
    for signal in [Signal::INT, Signal::TERM] {
        wait_until("a dump is interrupted", || interrupt_dump(signal));
    }
}

#[test]
#[should_panic(expected = "known issue: a killed dump leaves a hidden file")]
fn a_dump_that_is_killed_before_its_rename_leaves_only_the_earlier_file() {
    let pool = Pool::start(3);
    load_entries(&pool, 100);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("index.dump");
    fs::write(&path, "earlier").unwrap();
    let mut command = pool.create_command(&["dump", "--overwrite", "index.dump"]);
    kill_at_rename(command.current_dir(&directory));
    assert_eq!(command.output().unwrap().status.signal(), Some(libc::SIGSYS));
    assert_eq!(fs::read_to_string(path).unwrap(), "earlier");
    let mut names = fs::read_dir(&directory).unwrap().map(|it| it.unwrap().file_name());
    let has_hidden_file = names.any(|name| name.as_encoded_bytes().starts_with(b"."));
    assert!(!has_hidden_file, "known issue: a killed dump leaves a hidden file");
}

#[test]
fn status_and_check_describe_the_pool() {
    let pool = Pool::start(3);
    load_entries(&pool, 10_000);
    let status = pool.create_command(&["status"]).expect_json();
    let members = status["memory_servers"].as_array().unwrap();
    assert!(
        pool.nodes.iter().all(|node| members.iter().any(|m| m["address"] == node.get_address()))
    );
    assert!(status["live_leases"] == 0 && status["degraded_shards"] == 0, "{status}");
    let [epoch, used, capacity] =
        ["epoch", "used_bytes", "capacity_bytes"].map(|field| status[field].as_u64().unwrap());
    assert!(epoch > 0 && 0 < used && used < capacity, "{status}");

    let report = pool.create_command(&["check"]).expect_json();
    assert!(report["ok"] == true && report["entries"] == 10_000, "{report}");
    for field in ["locked_nodes", "unfinished_splits", "leaked_nodes", "replica_mismatches"] {
        assert_eq!(report[field], 0, "{field}");
    }

    let mut command = pool.create_command(&["status", "--watch", "10ms"]);
    command.stdout(Stdio::piped());
    let mut watch = Process::spawn(command).unwrap();
    let lines = BufReader::new(watch.take_output().unwrap()).lines().map(Result::unwrap);
    assert_eq!(lines.filter(|line| line.contains("have two copies")).take(2).count(), 2);
}

#[test]
fn forced_torn_reads_show_no_torn_value() {
    const KEY_COUNT: u64 = 16;
    let pool = Pool::start_with(3, &["--force-torn-reads"]);
    let clients = [(); 4].map(|()| pool.connect_client());
    // Each value repeats one byte, which also determines its length.
    let create_value =
        |byte: u8| vec![byte; 8 + usize::from(byte) * if byte < 250 { 1 } else { 40 }];
    let write_count = AtomicU64::new(0);
    let write_value = |index: usize| {
        let number = write_count.fetch_add(1, Ordering::Relaxed);
        let key = (number % KEY_COUNT).to_be_bytes();
        if let Err(error) = clients[index].put(key, create_value((number % 253) as u8)) {
            assert!(error.may_have_applied(), "{error}");
        }
    };
    clients[0].put_many((0..KEY_COUNT).map(|key| (key.to_be_bytes(), create_value(0)))).unwrap();
    run_with_load(3, write_value, || {
        let reader = &clients[3];
        while write_count.load(Ordering::Relaxed) < 3000 {
            let mut values: Vec<_> = reader.scan(..).map(|entry| entry.unwrap().1).collect();
            assert_eq!(values.len() as u64, KEY_COUNT);
            let lookups = reader.get_many((0..KEY_COUNT).map(u64::to_be_bytes)).unwrap();
            values.extend(lookups.into_iter().map(Option::unwrap));
            assert!(values.iter().all(|value| value[..] == create_value(value[0])), "{values:?}");
        }
    });
}

#[test]
fn scan_counts_and_estimates_a_range() {
    let pool = Pool::start(3);
    load_entries(&pool, 2000);
    assert_eq!(pool.run(&["scan", "--count", "--prefix", "00001"]), "1000\n");
    assert_eq!(pool.run(&["scan", "--count", "--limit", "7"]), "7\n");
    assert_eq!(pool.run(&["scan", "--count", "--approx", "--from", "00000500"]), "1500\n");
}

#[test]
fn trim_deletes_old_timestamps_in_each_format_and_none_of_a_larger_unit() {
    let (pool, now) = (Pool::start(3), SystemTime::now());
    let client = pool.connect_client();
    for age_hours in [1, 47, 49, 1000] {
        let time = now - Duration::from_hours(age_hours);
        let time_ms = time.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        for depot in [7_u16, 300] {
            client.put(keys::encode(&(b'b', depot, time_ms, 1_u8)), "").unwrap();
            client.put(format!("d:{depot}:{time_ms}:1"), "").unwrap();
            client.put(format!("i:{depot}:{}:1", humantime::format_rfc3339(time)), "").unwrap();
        }
    }
    client.put("d:7:", "no timestamp").unwrap();
    let create_trim = |words: &str| {
        let mut command = pool.create_command(&["trim", "--older-than", "2d"]);
        command.args(words.split(' '));
        command
    };
    for format in ["us", "s"] {
        create_trim(&format!("--prefix b --group-bytes 2 --timestamp {format}"))
            .expect_failure(1, "has no time from September 2001");
    }
    for (words, expected) in [
        ("--prefix b --group-bytes 2 --timestamp ms", "4\n"),
        ("--prefix d: --group-terminator : --timestamp decimal", "4\n"),
        ("--prefix i:7: --group-bytes 0 --timestamp iso8601", "2\n"),
    ] {
        assert_eq!(create_trim(words).expect_success(), expected, "{words}");
    }
    create_trim("--timestamp ms").expect_failure(2, "--group-bytes");
    create_trim("--prefix= --group-bytes 2 --timestamp ms").expect_failure(2, "--prefix is empty");
    let mut command =
        create_trim("--prefix i: --group-terminator : --timestamp iso8601 --every 10ms");
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    assert_eq!([(); 2].map(|()| lines.next().unwrap().unwrap()), ["2", "0"]);
    kill_process(rustix::process::Pid::from_child(&child), Signal::TERM).unwrap();
    assert!(child.wait().unwrap().success());
    assert_eq!(client.count(..), Ok(13));
}

#[test]
fn trim_deletes_nothing_with_a_wrong_layout_or_an_ambiguous_unit() {
    let pool = Pool::start(3);
    let client = pool.connect_client();
    let hour_ago = SystemTime::now().duration_since(UNIX_EPOCH).unwrap() - Duration::from_hours(1);
    let time_ns = hour_ago.as_nanos() as u64;
    // With a group of one byte, depot 20 is a time in 2015, and depot 100 one in 2198.
    let create_key =
        |index: usize| keys::encode(&(b'b', [20_u16, 100][index % 2], time_ns + index as u64));
    client.put_many((0..5000).map(|index| (create_key(index), ""))).unwrap();
    let create_trim = |group_bytes, age| {
        let mut command = pool.create_command(&["trim", "--prefix=b", "--timestamp=ns"]);
        command.args(["--group-bytes", group_bytes, "--older-than", age, "--log-level=info"]);
        command
    };
    let message = create_trim("1", "30d").expect_failure(1, "has no time from September 2001");
    assert!(message.contains("the cutoff is 20") && message.contains("not applied"), "{message}");
    create_trim("1", "30d").arg("--every=1s").expect_failure(1, "has no time from");
    create_trim("2", "6M").expect_failure(2, "ambiguous");
    assert_eq!(client.count(..), Ok(5000));
    assert_eq!(create_trim("2", "6min").expect_success(), "5000\n");
}

#[test]
fn trim_keeps_the_keys_that_only_sort_like_old_timestamps() {
    let pool = Pool::start(3);
    let client = pool.connect_client();
    let format_time = |age_seconds| {
        let time = SystemTime::now() - Duration::from_secs(age_seconds);
        humantime::format_rfc3339_seconds(time).to_string().replace('Z', "")
    };
    let kept_keys = [
        "d:7:12".to_owned(),
        "d:7:15000005001:x".to_owned(),
        "d:7:1500:name".to_owned(),
        format!("i:7:{}", format_time(0).replace('T', " ")),
        format!("i:7:{}.25-08:00", format_time(8 * 3600)),
        "i:7:2010:total".to_owned(),
    ];
    client.put_many(kept_keys.iter().map(|key| (key, ""))).unwrap();
    // These fill several pages, and surround a kept key.
    client.put_many((0..1000).map(|index| (format!("d:7:1500000{index:03}:x"), ""))).unwrap();
    let old_time = format_time(48 * 3600);
    let old_rests = [old_time.replace('T', " "), format!("{old_time}-08:00")];
    client.put_many(old_rests.map(|rest| (format!("i:7:{rest}"), ""))).unwrap();
    for (prefix, format, expected) in [("d:", "decimal", "1000\n"), ("i:", "iso8601", "2\n")] {
        let mut command = pool.create_command(&["trim", "--prefix", prefix, "--timestamp", format]);
        command.args(["--group-terminator=:", "--older-than=10min", "--log-level=warn"]);
        let output = command.output().unwrap();
        assert_eq!(String::from_utf8_lossy(&output.stdout), expected, "{format}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("no such --timestamp"));
    }
    assert!(client.get_many(&kept_keys).unwrap().iter().all(Option::is_some));
}
