//! What the messages and the exit status of a command say about its effect.

use std::fs::File;

use serde_json::Value;

use crate::support::*;

#[test]
fn an_empty_argument_never_widens_a_delete() {
    let (pool, tuple_format) = (Pool::start(3), "--key-format=tuple:str,u64");
    pool.run(&["put", "hull,7", "arrived", tuple_format]);
    for arguments in [
        &["--from=", tuple_format][..],
        &["--after=", tuple_format],
        &["--prefix=", "--from=/2027"],
        &["--prefix=", "--before=z"],
        &["--from=", "--before=z"],
        &["--prefix=h", "--after="],
        &["--from=0x", "--key-format=hex"],
        &["--prefix=()", "--before=z", tuple_format],
        &["--from=,", "--key-format=tuple:str,str"],
        &["--from=(hull, )", "--key-format=tuple:str,str"],
        &["--prefix=hull,", "--key-format=tuple:str,hex"],
        &["--prefix=hull,0x", "--key-format=tuple:str,hex"],
    ] {
        pool.create_command(&["delete"]).args(arguments).expect_failure(2, "");
        assert_eq!(pool.run(&["scan", "--count"]), "1\n", "{arguments:?}");
    }
}

#[test]
fn after_excludes_every_key_with_the_leading_fields() {
    let (pool, format) = (Pool::start(3), "--key-format=tuple:u8,u64");
    for key in ["6,5", "7,5", "7,6", "8,5", "255,5"] {
        pool.run(&["put", key, "arrived", format]);
    }
    for (bounds, expected) in [
        (&["--after=7,5"][..], "3\n"),
        (&["--after=hex:07"], "4\n"),
        (&["--after=255"], "0\n"),
        (&["--after=7", "--prefix=7"], "0\n"),
        (&["--after=7", "--prefix=7,6"], "0\n"),
        (&["--after=6", "--prefix=8"], "1\n"),
    ] {
        let count = pool.create_command(&["scan", "--count", format]).args(bounds).expect_success();
        assert_eq!(count, expected, "{bounds:?}");
    }
    assert_eq!(pool.run(&["delete", "--after=7", format]), "2\n");
    assert_eq!(pool.run(&["scan", "--keys-only", format]), "(6,5)\n(7,5)\n(7,6)\n");
}

#[test]
fn unreadable_standard_input_replaces_no_value() {
    let pool = Pool::start(3);
    pool.run(&["put", "key", "value"]);
    let mut command = pool.create_command(&["put", "key", "--value-file=-"]);
    command.stdin(File::create("/dev/null").unwrap()).expect_failure(1, "cannot read a value");
    assert_eq!(pool.run(&["get", "key"]), "value\n");
}

#[test]
fn a_write_that_is_refused_says_that_it_is_not_applied() {
    let (pool, long_key) = (Pool::start(3), "k".repeat(257));
    pool.create_command(&["put", &long_key, "value"]).expect_failure(1, "not applied");
    let memory_option = format!("--memory=127.0.0.1:{}", find_free_ports(1));
    for arguments in [&["put", "key", "value"][..], &["delete", "key"], &["delete", "--all"]] {
        create_command(arguments).arg(&memory_option).expect_failure(1, "not applied");
    }
}

#[test]
fn a_change_that_is_applied_succeeds_although_its_output_is_full() {
    let (pool, directory) = (Pool::start(3), tempfile::tempdir().unwrap());
    pool.run(&["put", "key", "value"]);
    for arguments in
        [&["dump", "index.dump"][..], &["delete", "key"], &["restore", "--overwrite", "index.dump"]]
    {
        let mut command = pool.create_command(arguments);
        command.current_dir(&directory).stdout(File::create("/dev/full").unwrap()).expect_success();
    }
}

#[test]
fn too_many_threads_are_bad_usage() {
    let pool = Pool::start(3);
    for arguments in
        [&["scan"][..], &["delete", "--all"], &["dump", "x"], &["restore", "x"], &["check"]]
    {
        pool.create_command(arguments).arg("--threads=1025").expect_failure(2, "1025");
    }
}

#[test]
fn the_final_error_has_the_log_format() {
    let pool = Pool::start(3);
    let mut command = pool.create_command(&["get", "absent", "--log-format=json"]);
    let line: Value = serde_json::from_str(&command.expect_failure(1, "")).unwrap();
    assert!(line["level"] == "ERROR" && line["message"].is_string(), "{line}");
}

#[test]
fn a_byte_order_mark_before_a_token_variable_is_ignored() {
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "\u{feff}secret\n").unwrap();
    let nodes = start_memory_servers(3, &["--token-file", token_file.path().to_str().unwrap()]);
    Pool { nodes }
        .create_command(&["init"])
        .env("FARLEAF_TOKEN", "\u{feff}secret")
        .expect_success();
}

#[test]
fn hangul_fillers_are_escaped() {
    let pool = Pool::start(3);
    pool.run(&["put", "a\u{115f}\u{1160}\u{3164}\u{ffa0}", "value"]);
    assert!(pool.run(&["scan"]).is_ascii());
}
