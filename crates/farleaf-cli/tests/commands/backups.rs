//! `dump` and `restore` never damage a backup or newer data, unless they are told to.

mod drills;

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use farleaf::{Options, admin};
use farleaf_launcher::{MemorySettings, Node, Process, list_addresses};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::*;

type Entries = BTreeMap<String, String>;

/// A pool whose commands run in a directory of their own.
struct Site {
    pool: Pool,
    directory: TempDir,
}

impl Site {
    fn start(server_count: usize, entries: &Entries) -> Self {
        let site = Self { pool: Pool::start(server_count), directory: TempDir::new().unwrap() };
        site.store_entries(entries);
        site
    }

    /// As [`Site::start`], and the servers have images.
    fn start_durable(server_count: usize, entries: &Entries) -> Self {
        let directory = TempDir::new().unwrap();
        let data_directory = Some(directory.path().to_owned());
        let settings = MemorySettings { data_directory, ..MemorySettings::new(24 << 20) };
        let nodes = create_launcher().start_memory_servers(server_count, &settings, None).unwrap();
        let site = Self { pool: Pool { nodes }, directory };
        site.run("init");
        site.store_entries(entries);
        site
    }

    fn store_entries(&self, entries: &Entries) {
        let client = self.pool.connect_client();
        client.put_many(entries).unwrap();
        client.close();
    }

    fn get_options(&self) -> Options {
        Options::new(list_addresses(&self.pool.nodes)).with_timeout(TIMEOUT)
    }

    fn list_data_directories(&self) -> Vec<PathBuf> {
        let ports = self.pool.nodes.iter().map(|it| it.get_address().rsplit_once(':').unwrap().1);
        ports.map(|port| self.directory.path().join(port)).collect()
    }

    /// Returns the images of the first `count` servers, without a restart.
    fn copy_images(&mut self, count: usize) -> Vec<Vec<u8>> {
        self.pool.nodes.iter_mut().for_each(|node| node.pause());
        let read_image = |directory: &PathBuf| fs::read(directory.join("image")).unwrap();
        let images = self.list_data_directories()[..count].iter().map(read_image).collect();
        self.pool.nodes.iter_mut().for_each(|node| node.resume());
        images
    }

    /// Restarts the first servers from `images`, and the others empty.
    fn resume_from_images(&mut self, images: Vec<Vec<u8>>) {
        self.pool.nodes.iter_mut().for_each(|node| node.kill());
        let directories = self.list_data_directories();
        directories.iter().for_each(|directory| fs::remove_dir_all(directory).unwrap());
        for (directory, image) in directories.iter().zip(images) {
            fs::create_dir(directory).unwrap();
            fs::write(directory.join("image"), image).unwrap();
        }
        self.pool.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    }

    /// Restores `dump` into this new pool from a stream, and requires that the pool is closed before its first byte.
    fn restore_from_stream(&self, dump: &[u8]) {
        let mut command = self.create_command("restore -");
        let mut restore = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        wait_until("the pool is closed", || {
            !self.create_command("scan").output().unwrap().status.success()
        });
        self.expect_refusal("put key:000000 newer", "a restore has exclusive use of the pool");
        restore.stdin.take().unwrap().write_all(dump).unwrap();
        assert!(restore.wait().unwrap().success());
    }

    fn create_command(&self, line: &str) -> Command {
        let mut command = self.pool.create_command(&line.split(' ').collect::<Vec<_>>());
        command.current_dir(&self.directory);
        command
    }

    /// Returns a command whose shell applies the redirections in `line`.
    fn create_shell_command(&self, line: &str) -> Command {
        let (program, mut command) = (self.create_command(""), Command::new("sh"));
        command.args(["-c", &format!("exec \"$0\" {line}")]).arg(program.get_program());
        command.envs(program.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command.current_dir(&self.directory);
        command
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        self.create_command(line).expect_success()
    }

    #[track_caller]
    fn expect_refusal(&self, line: &str, expected_text: &str) {
        self.create_command(line).expect_failure(1, expected_text);
    }

    /// Requires exit status 1, and a last line that starts with `expected_word`.
    #[track_caller]
    fn expect_verdict(&self, line: &str, expected_word: &str) {
        let text =
            String::from_utf8(run_to_exit(&mut self.create_command(line), 1).stdout).unwrap();
        assert!(text.lines().last().unwrap().starts_with(expected_word), "{text}");
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.directory.path().join(name)).unwrap()
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.directory.path().join(name), content).unwrap();
    }

    #[track_caller]
    fn assert_entries(&self, expected: &Entries) {
        let listing = self.run("scan");
        let entries: BTreeMap<_, _> = listing.lines().flat_map(|it| it.split_once('\t')).collect();
        let is_wrong =
            |(key, value): &(&String, &String)| entries.get(key.as_str()) != Some(&value.as_str());
        assert_eq!((entries.len(), expected.iter().filter(is_wrong).count()), (expected.len(), 0));
    }

    /// Destroys two servers, and saves the report of the recovery as `name`. Returns a test for lost keys.
    fn lose_servers(&mut self, name: &str) -> impl Fn(&str) -> bool + use<> {
        self.pool.nodes[..2].iter_mut().for_each(|node| node.kill());
        self.pool.nodes[..2].iter_mut().for_each(|node| node.restart().unwrap());
        let output = run_to_exit(&mut self.create_command("recover --json"), 1).stdout;
        self.write_file(name, &output);
        let report: Value = serde_json::from_slice(&output).unwrap();
        assert!(report["lost_ranges"][0].is_object() && report["refusal"].is_null(), "{report}");
        move |key| is_listed(&report, key)
    }
}

fn is_listed(report: &Value, key: &str) -> bool {
    report["lost_ranges"].as_array().unwrap().iter().any(|range| {
        range["from"].as_str().is_none_or(|from| from <= key)
            && range["before"].as_str().is_none_or(|before| key < before)
    })
}

fn create_entries(count: usize, value_length: usize) -> Entries {
    (0..count).map(|index| (format!("key:{index:06}"), format!("{index:0value_length$}"))).collect()
}

/// Returns a pool with a dump in `old.dump`, the entries of that dump, and those after later
/// corrections and deletes. Large values are on all servers, so that two of those share some.
fn start_changed_site() -> (Site, Entries, Entries) {
    let mut dumped = create_entries(6000, 100);
    dumped.values_mut().step_by(15).for_each(|value| *value = value.repeat(200));
    let site = Site::start(4, &dumped);
    site.run("dump old.dump");
    let (client, mut current) = (site.pool.connect_client(), dumped.clone());
    for (index, key) in dumped.keys().enumerate().step_by(7) {
        if index % 2 == 0 {
            current.remove(key);
            client.delete(key).unwrap();
        } else {
            current.insert(key.clone(), "corrected".to_owned());
            client.put(key, "corrected").unwrap();
        }
    }
    client.close();
    (site, dumped, current)
}

fn merge_entries(dumped: &Entries, current: &Entries, is_lost: impl Fn(&str) -> bool) -> Entries {
    let restored = dumped.iter().filter(|(key, _)| is_lost(key));
    let kept = current.iter().filter(|(key, _)| !is_lost(key));
    restored.chain(kept).map(|(key, value)| (key.clone(), value.clone())).collect()
}

#[test]
fn a_repair_before_the_acceptance_changes_only_the_lost_ranges() {
    let (mut site, dumped, current) = start_changed_site();
    let is_lost = site.lose_servers("lost.json");
    let lost_key = dumped.keys().find(|key| is_lost(key)).unwrap();
    site.expect_refusal("restore old.dump", "has been written to");
    site.expect_refusal("dump rest.dump", "the key range is lost");
    site.expect_verdict("check", "LOST");
    site.run("dump --skip-lost rest.dump");
    let copy = Site::start(3, &Entries::new());
    copy.write_file("rest.dump", site.read_file("rest.dump"));
    copy.run("restore rest.dump");
    copy.assert_entries(&merge_entries(&Entries::new(), &current, &is_lost));
    site.expect_refusal("restore --ranges lost.json rest.dump", "taken after the loss");

    let mut wider: Value = serde_json::from_slice(&site.read_file("lost.json")).unwrap();
    wider["lost_ranges"] = serde_json::json!([{"from": null, "before": null}]);
    site.write_file("wider.json", wider.to_string());
    site.expect_refusal("restore --ranges wider.json old.dump", "last loss");
    site.run("restore --ranges lost.json old.dump");
    site.create_shell_command("restore --ranges lost.json - <old.dump").expect_success();
    site.expect_refusal(&format!("delete {lost_key}"), "the key range is lost");
    site.run("recover --accept-loss");
    let mut expected = merge_entries(&dumped, &current, &is_lost);
    site.assert_entries(&expected);

    site.run(&format!("delete {lost_key}"));
    site.expect_refusal("restore --ranges lost.json old.dump", "the loss is accepted");
    expected.remove(lost_key);
    site.assert_entries(&expected);
    site.run("check");
}

#[test]
fn a_repair_after_the_acceptance_keeps_later_writes_and_its_dump() {
    let (mut site, dumped, current) = start_changed_site();
    let is_lost = site.lose_servers("lost.json");
    site.run("recover --accept-loss");
    let old_dump = site.read_file("old.dump");
    site.expect_refusal("dump old.dump", "needed for the repair");
    assert!(site.read_file("old.dump") == old_dump);

    let mut expected = merge_entries(&dumped, &current, &is_lost);
    let client = site.pool.connect_client();
    for (key, value) in expected.iter_mut().filter(|(key, _)| is_lost(key)).step_by(2) {
        *value = "written after the loss".to_owned();
        client.put(key, value).unwrap();
    }
    client.close();
    site.write_file("late.json", site.run("recover --json"));
    site.expect_refusal("restore --ranges late.json old.dump", "lists no lost range");
    let before_repair = site.run("scan");
    site.expect_refusal("restore --ranges lost.json old.dump", "clients may have deleted keys");
    assert!(site.run("scan") == before_repair);
    let output = site.run("restore --ranges lost.json --fill-absent old.dump");
    let stored_count = expected.len() - before_repair.lines().count();
    assert!(output.starts_with(&format!("restored {stored_count} entries")), "{output}");
    site.assert_entries(&expected);
    site.run("restore --ranges lost.json --overwrite old.dump");
    site.assert_entries(&merge_entries(&dumped, &current, &is_lost));
    site.run("check");
    site.run("dump --overwrite old.dump");
    site.run("dump old.dump");
}

#[test]
fn the_newest_dump_fills_the_lost_ranges_in_any_order() {
    let (mut site, _, current) = start_changed_site();
    site.run("dump --format-version 2 undated.dump");
    site.run("dump new.dump");
    let is_lost = site.lose_servers("lost.json");
    site.run("restore --ranges lost.json undated.dump");
    site.expect_refusal("restore --ranges lost.json undated.dump", "does not tell the age");
    site.expect_refusal("restore --ranges lost.json old.dump", "does not tell the age");
    site.run("restore --abandon");
    site.run("restore --ranges lost.json old.dump");
    let output = site.run("restore --ranges lost.json new.dump");
    let stored_count = current.keys().filter(|key| is_lost(key)).count();
    assert!(
        output.starts_with(&format!("restored {stored_count} entries (from a file")),
        "{output}"
    );
    site.expect_refusal("restore --ranges lost.json old.dump", "from a newer dump");
    site.expect_refusal("restore --ranges lost.json undated.dump", "does not tell the age");
    site.run("recover --accept-loss");
    site.assert_entries(&current);
}

#[test]
fn a_loss_is_not_accepted_during_its_repair_and_an_abandoned_repair_stores_nothing_more() {
    let (mut site, dumped, _) = start_changed_site();
    let is_lost = site.lose_servers("lost.json");
    let dump = site.read_file("old.dump");
    let mut command = site.create_command("restore --ranges lost.json -");
    let mut restore = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut input = restore.stdin.take().unwrap();
    // The restore reads its third block only after it has begun.
    input.write_all(&dump[..4 << 20]).unwrap();
    site.expect_verdict("recover --accept-loss", "REFUSED: a restore has begun");
    site.run("restore --abandon");
    site.run("recover --accept-loss");
    site.run("delete --all");
    input.write_all(&dump[4 << 20..]).ok();
    drop(input);
    assert_eq!(restore.wait().unwrap().code(), Some(1));
    assert!(dumped.keys().any(|key| is_lost(key)));
    site.assert_entries(&Entries::new());
}

#[test]
fn a_loss_that_follows_the_repair_is_not_accepted_without_another() {
    let (mut site, ..) = start_changed_site();
    drop(site.lose_servers("lost.json"));
    site.run("restore --ranges lost.json old.dump");
    site.run("dump --skip-lost rest.dump");
    site.pool.wait_for_redundancy();
    site.pool.nodes.rotate_left(2);
    drop(site.lose_servers("lost.json"));
    site.expect_verdict("recover --accept-loss", "REFUSED: a restore has begun");
    site.expect_refusal("restore --ranges lost.json rest.dump", "newest complete dump");
    site.write_file("input", &site.read_file("old.dump")[..4 << 20]);
    site.create_shell_command("restore --ranges lost.json - <input").expect_failure(1, "truncated");
    site.expect_refusal("restore --ranges lost.json --fill-absent rest.dump", "is unfinished");
    site.expect_verdict("recover --accept-loss", "REFUSED: a restore has begun");
    site.run("restore --abandon");
    site.run("recover --accept-loss");
}

#[test]
fn a_dump_that_is_newer_than_a_trusted_survivor_repairs_no_range() {
    let mut site = Site::start(3, &create_entries(6000, 2000));
    let (client, mut evicted) = (site.pool.connect_client(), site.pool.nodes.pop().unwrap());
    evicted.pause();
    wait_until("the server is evicted", || {
        let output = site.create_command("status --json").output().unwrap().stdout;
        let status: Value = serde_json::from_slice(&output).unwrap_or_default();
        status["evicted_servers"][0].is_string() && status["degraded_shards"] == 0
    });
    client.close();
    site.run("dump index.dump");
    site.run("dump --format-version 2 undated.dump");
    site.pool.nodes.iter_mut().for_each(|node| node.kill());
    site.pool.nodes.iter_mut().for_each(|node| node.restart().unwrap());
    evicted.resume();
    site.pool.nodes.push(evicted);
    let output = run_to_exit(&mut site.create_command("recover --json --force --accept-loss"), 1);
    site.write_file("lost.json", output.stdout);
    site.expect_refusal("restore --ranges lost.json index.dump", "into a new pool");
    site.expect_refusal("restore --ranges lost.json undated.dump", "nothing proves");
    site.run("restore --ranges lost.json --fill-absent undated.dump");
}

#[test]
fn a_dump_that_is_newer_than_the_images_of_its_own_epoch_repairs_no_range() {
    // These values are on all pairs of servers.
    let entries = create_entries(400, 20_000);
    let mut site = Site::start_durable(4, &entries);
    site.run("dump old.dump");
    let old_images = site.copy_images(2);
    site.run("delete --from key:000200");
    site.run("dump new.dump");
    site.resume_from_images(old_images);
    let output = run_to_exit(&mut site.create_command("recover --json --force"), 1);
    site.write_file("lost.json", output.stdout);
    site.expect_refusal("restore --ranges lost.json new.dump", "into a new pool");
    site.run("restore --ranges lost.json old.dump");
    site.run("recover --accept-loss");
    site.assert_entries(&entries);
}

#[test]
fn a_dump_keeps_a_file_that_is_newer_than_the_images_of_all_servers() {
    let mut site = Site::start_durable(3, &create_entries(10, 1));
    let list_kept_names = |site: &Site| {
        let names = fs::read_dir(&site.directory).unwrap().map(|it| it.unwrap().file_name());
        Vec::from_iter(names.flat_map(|it| it.into_string()).filter(|it| it.contains(".before-")))
    };
    site.run("dump index.dump");
    let old_images = site.copy_images(3);
    site.run("put key:000000 newer");
    site.run("dump index.dump");
    let newer_dump = site.read_file("index.dump");
    site.resume_from_images(old_images);
    site.run("dump index.dump");
    site.run("dump index.dump");
    let kept_dumps = Vec::from_iter(list_kept_names(&site).iter().map(|it| site.read_file(it)));
    assert!(kept_dumps == [newer_dump], "{} dumps are kept", kept_dumps.len());
}

#[test]
fn a_streamed_dump_after_a_repair_lets_the_scheduled_dump_go_on() {
    let (mut site, ..) = start_changed_site();
    drop(site.lose_servers("lost.json"));
    site.run("restore --ranges lost.json old.dump");
    site.run("recover --accept-loss");
    site.expect_refusal("dump old.dump", "needed for the repair");
    site.create_shell_command("dump - >repaired.dump").expect_success();
    site.run("dump old.dump");
}

#[test]
fn a_recovery_that_loses_nothing_does_not_stop_the_scheduled_dump() {
    // The nodes of an empty tree are on one pair of servers, so at most one of two disjoint pairs has them.
    let loses_nothing = |indexes: std::ops::Range<usize>| {
        let mut site = Site::start(4, &Entries::new());
        site.run("dump index.dump");
        site.pool.nodes[indexes.clone()].iter_mut().for_each(|node| node.kill());
        site.pool.nodes[indexes].iter_mut().for_each(|node| node.restart().unwrap());
        let is_intact = site.create_command("recover").output().unwrap().status.success();
        is_intact.then(|| site.run("dump index.dump")).is_some()
    };
    assert!([0..2, 2..4, 1..3].into_iter().filter(|it| loses_nothing(it.clone())).count() > 0);
}

#[test]
fn a_new_pool_answers_nobody_before_the_first_byte_of_its_dump() {
    let (source, target) = (Site::start(3, &create_entries(1, 1)), Site::start(3, &Entries::new()));
    source.run("dump index.dump");
    target.restore_from_stream(&source.read_file("index.dump"));
    target.assert_entries(&create_entries(1, 1));
}

#[test]
fn a_repair_refuses_files_of_another_pool_or_loss() {
    let ((mut site, ..), other) = (start_changed_site(), Site::start(3, &create_entries(1, 1)));
    drop(site.lose_servers("first.json"));
    other.run("dump other.dump");
    site.write_file("other.dump", other.read_file("other.dump"));
    site.expect_refusal("restore --ranges first.json other.dump", "dump is that of another pool");
    other.write_file("first.json", site.read_file("first.json"));
    other.expect_refusal("restore --ranges first.json --overwrite other.dump", "of another pool");
    site.write_file("anonymous.json", r#"{"lost_ranges":[{"from":null,"before":null}]}"#);
    site.expect_refusal("restore --ranges anonymous.json old.dump", "does not name its pool");

    site.pool.wait_for_redundancy();
    site.pool.nodes.rotate_left(2);
    drop(site.lose_servers("second.json"));
    site.expect_refusal("restore --ranges first.json old.dump", "last loss");
    site.expect_refusal("restore --ranges first.json --overwrite old.dump", "Save a new one");
    site.run("restore --ranges second.json old.dump");
}

#[test]
fn a_restore_into_a_used_pool_needs_overwrite() {
    let entries = create_entries(1000, 10);
    let (site, copy) = (Site::start(3, &entries), Site::start(3, &Entries::new()));
    site.run("dump --format-version 2 index.dump");
    copy.write_file("index.dump", site.read_file("index.dump"));
    copy.run("restore index.dump");
    for site in [site, copy] {
        site.run("delete key:000001");
        site.create_command("init").expect_failure(1, "");
        site.expect_refusal("restore index.dump", "--overwrite");
        assert_eq!(site.run("delete --all"), "999\n");
        site.expect_refusal("restore index.dump", "--overwrite");
        site.assert_entries(&Entries::new());
        site.run("restore --overwrite index.dump");
        site.assert_entries(&entries);
    }
}

#[test]
fn a_dump_replaces_only_a_dump_of_its_pool() {
    let (site, new_site) =
        (Site::start(3, &create_entries(10, 1)), Site::start(3, &Entries::new()));
    site.run("dump --format-version 2 old.dump");
    site.write_file("index.dump", "");
    site.run("dump index.dump");
    site.run("dump index.dump");
    for (content, expected_text) in [
        (site.read_file("index.dump"), "another pool"),
        (site.read_file("old.dump"), "does not name its pool"),
        (b"notes".to_vec(), "not a dump"),
    ] {
        new_site.write_file("index.dump", &content);
        new_site.expect_refusal("dump index.dump", expected_text);
        assert_eq!(new_site.read_file("index.dump"), content);
        new_site.run("dump --overwrite index.dump");
    }
}

#[test]
fn a_dump_streams_into_another_pool() {
    let entries = create_entries(5000, 1000);
    let (source, target) = (Site::start(3, &entries), Site::start(3, &Entries::new()));
    let mut command = source.create_command("dump -");
    let mut dump = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let output =
        run_to_exit(target.create_command("restore -").stdin(dump.stdout.take().unwrap()), 0);
    assert!(output.stdout.is_empty() && output.stderr.starts_with(b"restored 5000 entries"));
    let output = dump.wait_with_output().unwrap();
    assert!(output.status.success() && output.stderr.starts_with(b"dumped 5000 entries"));
    target.assert_entries(&entries);
    assert_eq!(fs::read_dir(&source.directory).unwrap().count(), 0);
}

#[test]
fn a_stream_that_cannot_take_or_give_a_dump_is_an_error() {
    let site = Site::start(3, &create_entries(1, 1));
    for (line, code, expected_text) in [
        ("dump - >&-", 1, "standard output is closed"),
        ("dump - >/dev/full", 1, "the dump is incomplete"),
        ("dump - >/dev/ptmx", 2, "is a terminal"),
        ("restore - </dev/ptmx", 2, "is a terminal"),
        ("restore - <&-", 1, "standard input is closed"),
        ("restore - </dev/null", 1, "not a Farleaf dump"),
        ("restore --ranges - index.dump <&-", 1, "standard input is closed"),
        ("put key:000000 --value-file - <&-", 1, "standard input is closed"),
        ("put key:000000 --value-file /dev/stdin <&-", 1, "cannot read a value"),
    ] {
        site.create_shell_command(line).expect_failure(code, expected_text);
    }
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    site.create_command("dump -").stdout(writer).expect_failure(1, "the dump is incomplete");
    site.assert_entries(&create_entries(1, 1));
    site.create_shell_command("put key:000000 --value-file - </dev/null").expect_success();
    assert_eq!(site.run("get key:000000"), "\n");
}

#[test]
fn an_interrupted_restore_excludes_other_clients_until_it_is_repeated() {
    let entries = create_entries(5000, 1000);
    let (source, target) = (Site::start(3, &entries), Site::start(3, &Entries::new()));
    source.run("dump index.dump");
    let dump = source.read_file("index.dump");
    let mut damaged = dump.clone();
    damaged[4 << 20] ^= 1;
    target.write_file("input", &dump[..1000]);
    target.create_shell_command("restore - <input").expect_failure(1, "nothing was restored");
    target.expect_refusal("get key:004999", "a restore has exclusive use of the pool");
    target.run("restore --abandon");
    target.run("status");
    for (content, expected_text) in [(&dump[..dump.len() - 1], "truncated"), (&damaged, "damaged")]
    {
        target.write_file("input", content);
        target.create_shell_command("restore - <input").expect_failure(1, expected_text);
    }
    for line in ["get key:004999", "put key:000000 newer", "delete key:000001", "dump new.dump"] {
        target.expect_refusal(line, "a restore has exclusive use of the pool");
    }
    let status = run_to_exit(&mut target.create_command("status"), 1).stdout;
    assert!(String::from_utf8(status).unwrap().contains("RESTORING"));
    ["recover", "check"].into_iter().for_each(|line| target.expect_verdict(line, "RESTORING"));

    // The repetition has a later dump, and must leave nothing of the earlier one.
    source.run("delete --before key:000100");
    source.run("dump index.dump");
    target.write_file("index.dump", source.read_file("index.dump"));
    target.run("restore index.dump");
    target.assert_entries(&entries.into_iter().skip(100).collect());
    target.run("check");
}

#[test]
fn a_restore_that_another_has_replaced_fails_at_its_last_step() {
    let (entries, target) = (create_entries(1, 1), Site::start(3, &Entries::new()));
    let [first_dump, second_dump] = [&create_entries(5000, 1000), &entries].map(|entries| {
        let source = Site::start(3, entries);
        source.run("dump index.dump");
        source.read_file("index.dump")
    });
    let mut command = target.create_command("restore -");
    let mut restore = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut input = restore.stdin.take().unwrap();
    let (data_blocks, end) = first_dump.split_at(first_dump.len() - 8);
    input.write_all(data_blocks).unwrap();
    // The restore stores its last block meanwhile. If it is slower, it fails at that block instead.
    thread::sleep(Duration::from_secs(1));
    target.write_file("index.dump", second_dump);
    target.run("restore index.dump");
    input.write_all(end).ok();
    drop(input);
    assert_eq!(restore.wait().unwrap().code(), Some(1));
    target.assert_entries(&entries);
}

#[test]
fn a_restore_that_is_abandoned_stores_no_further_entry() {
    let (source, target) =
        (Site::start(3, &create_entries(8000, 1000)), Site::start(3, &Entries::new()));
    source.run("dump index.dump");
    let dump = source.read_file("index.dump");
    let mut command = target.create_command("restore -");
    let mut restore = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let mut input = restore.stdin.take().unwrap();
    // The restore reads its fourth block only after it has stored its second.
    input.write_all(&dump[..4 << 20]).unwrap();
    target.run("restore --abandon");
    assert_eq!(target.run("delete key:000000"), "1\n");
    target.run("put key:007999 newer");
    input.write_all(&dump[4 << 20..]).ok();
    drop(input);
    assert_eq!(restore.wait().unwrap().code(), Some(1));
    assert_eq!(target.run("get key:007999"), "newer\n");
    target.expect_refusal("restore --abandon", "no unfinished restore");
    target.write_file("index.dump", dump);
    target.expect_refusal("restore index.dump", "--overwrite");
}

/// The input of the earlier restore stalls before its first byte or after its second block. Its process keeps running.
#[test]
fn an_overwriting_restore_stores_nothing_after_a_later_one() {
    let (old_entries, new_entries) = (create_entries(8000, 1000), create_entries(8000, 2));
    let site = Site::start(3, &old_entries);
    site.run("dump old.dump");
    site.store_entries(&new_entries);
    site.run("dump new.dump");
    let (dump, options) = (site.read_file("old.dump"), site.get_options());
    for stall_offset in [0, 4 << 20] {
        let (head, tail) = dump.split_at(stall_offset);
        let stall = InputStall(Some(|| drop(site.run("restore --overwrite new.dump"))));
        let restore_options = admin::RestoreOptions { overwrite: true, ..Default::default() };
        let input = head.chain(stall).chain(tail);
        let result = admin::restore_from_reader(&options, input, &restore_options, drop);
        site.assert_entries(&new_entries);
        assert!(matches!(result, Err(admin::AdminError::Fenced)), "{result:?}");
    }
}

/// An empty input whose first read calls the function.
struct InputStall<F>(Option<F>);

impl<F: FnOnce()> Read for InputStall<F> {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        self.0.take().into_iter().for_each(|function| function());
        Ok(0)
    }
}

#[test]
fn a_restore_among_clients_stores_nothing_after_a_pause_beyond_its_lease() {
    let mut site = Site::start(4, &create_entries(8000, 1000));
    site.run("dump index.dump");
    drop(site.lose_servers("lost.json"));
    site.run("recover --accept-loss");
    let dump = site.read_file("index.dump");
    for arguments in ["--overwrite", "--ranges lost.json --fill-absent"] {
        let mut command = site.create_command(&format!("restore {arguments} -"));
        command
            .stdin(Stdio::piped())
            .stderr(fs::File::create(site.directory.path().join("log")).unwrap());
        let mut restore = Process::spawn(command).unwrap();
        let mut input = restore.take_input().unwrap();
        // The restore reads its fourth block only after it has stored its second.
        input.write_all(&dump[..4 << 20]).unwrap();
        restore.pause();
        // The servers end a lease after 1 s without a heartbeat.
        thread::sleep(Duration::from_millis(2500));
        site.run("delete --all");
        restore.resume();
        input.write_all(&dump[4 << 20..]).ok();
        drop(input);
        let status = restore.wait_for_exit().unwrap();
        site.assert_entries(&Entries::new());
        let log = String::from_utf8(site.read_file("log")).unwrap();
        assert!(status.code() == Some(1) && log.contains("its lease has ended"), "{log}");
    }
}

/// Each stall of all servers ends the leases of the restore while a chunk is in flight, and so does the eviction.
#[test]
fn a_restore_resumes_after_stalls_and_an_eviction() {
    let entries = create_entries(60_000, 100);
    let source = Site::start(3, &entries);
    source.run("dump index.dump");
    let path = source.directory.path().join("index.dump");
    for is_stream in [false, true] {
        let mut target = Site::start(4, &Entries::new());
        let options = Options::new(list_addresses(&target.pool.nodes));
        let options = options.with_threads(1).with_timeout(TIMEOUT);
        let (nodes, mut block_count) = (&mut target.pool.nodes, 0);
        let mut inject_fault = || {
            block_count += 1;
            match block_count {
                1 | 2 => {
                    nodes.iter_mut().for_each(|node| node.pause());
                    thread::sleep(Duration::from_millis(1500));
                    nodes.iter_mut().for_each(|node| node.resume());
                }
                4 => nodes[3].kill(),
                _ => {}
            }
        };
        let size = match is_stream {
            true => {
                let input = fs::File::open(&path).unwrap();
                admin::restore_from_reader(&options, input, &Default::default(), |_| inject_fault())
            }
            false => admin::restore(&options, &path, |progress| {
                if matches!(progress, admin::RestoreProgress::Loading { .. }) {
                    inject_fault();
                }
            }),
        };
        assert_eq!(size.unwrap().entry_count, entries.len() as u64);
        target.assert_entries(&entries);
    }
}

#[test]
fn a_restore_that_a_loss_has_interrupted_names_the_steps_that_finish_it() {
    let entries = create_entries(3000, 2000);
    let (source, mut target) = (Site::start(3, &entries), Site::start(4, &Entries::new()));
    source.run("dump index.dump");
    let dump = source.read_file("index.dump");
    target.write_file("input", &dump[..5 << 20]);
    target.create_shell_command("restore - <input").expect_failure(1, "truncated");
    drop(target.lose_servers("lost.json"));
    target.expect_verdict("recover", "LOST: the pool has lost ranges during its restore");
    target.write_file("index.dump", dump);
    target.expect_refusal("restore index.dump", "Run `farleaf recover --accept-loss`");
    target.expect_verdict("recover --accept-loss", "RESTORING");
    target.run("restore index.dump");
    target.assert_entries(&entries);
}

#[test]
fn status_reports_shards_as_lost_only_if_every_member_answers() {
    let mut site = Site::start(3, &Entries::new());
    let read_status = |site: &Site| {
        String::from_utf8(run_to_exit(&mut site.create_command("status"), 1).stdout).unwrap()
    };
    site.pool.nodes[..2].iter_mut().for_each(|node| node.kill());
    let text = read_status(&site);
    assert!(text.contains("redundancy   UNREACHABLE") && !text.contains("LOST"), "{text}");
    site.pool.nodes[..2].iter_mut().for_each(|node| node.restart().unwrap());
    let text = read_status(&site);
    assert!(text.contains("redundancy   LOST"), "{text}");
}

/// The last step of a dump joins the pool again, and one attempt to join ends after 10 s.
#[test]
fn a_dump_waits_for_its_timeout_if_the_pool_stops_after_the_last_page() {
    let mut site = Site::start(3, &create_entries(1, 1));
    let options = Options::new(list_addresses(&site.pool.nodes)).with_timeout(TIMEOUT);
    let size = thread::scope(|scope| {
        let mut nodes = Some(&mut site.pool.nodes);
        admin::dump_to_writer(&options, Vec::new(), Default::default(), |_| {
            let nodes = nodes.take().expect("the dump has one page");
            nodes.iter_mut().for_each(|node| node.pause());
            scope.spawn(move || {
                thread::sleep(Duration::from_secs(12));
                nodes.iter_mut().for_each(|node| node.resume());
            });
        })
    });
    assert_eq!(size.unwrap().entry_count, 1);
}

/// Fills a pool with the keys of `create_key`, loses two of its three servers, and requires a complete repair.
fn check_repair_of_full_pool(mut create_key: impl FnMut() -> String) {
    let mut site = Site::start(3, &Entries::new());
    let client = site.pool.connect_client();
    // Each lost value is a range with two long fences, and no packing makes a value smaller.
    while client.put_many((0..64).map(|_| (create_key(), [1; 3000]))).is_ok() {}
    client.close();
    let dumped = site.run("dump index.dump");
    site.pool.nodes[..2].iter_mut().for_each(|node| node.kill());
    site.pool.nodes[..2].iter_mut().for_each(|node| node.restart().unwrap());
    let output = run_to_exit(&mut site.create_command("recover --json --force --accept-loss"), 1);
    site.write_file("lost.json", output.stdout);
    let output = site.create_command("restore --ranges lost.json index.dump").output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!message.contains("the pool is full"), "the list takes the room of the repair");
    assert!(output.status.success(), "{message}");
    site.run("recover --accept-loss");
    assert_eq!(site.run("dump repaired.dump"), dumped);
}

#[test]
fn a_full_pool_with_long_keys_has_room_for_its_repair() {
    let mut random = fastrand::Rng::with_seed(1);
    check_repair_of_full_pool(|| format!("{:k>255}", random.u64(..)));
}

/// See journal/bug-holes-in-repair-rules.md. The number of lost values varies, and a repair with few of them fits.
#[test]
#[should_panic(expected = "the list takes the room of the repair")]
fn a_full_pool_with_long_keys_that_share_no_prefix_has_room_for_its_repair() {
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..5 {
        check_repair_of_full_pool(|| (0..255).map(|_| random.alphanumeric()).collect());
    }
}
