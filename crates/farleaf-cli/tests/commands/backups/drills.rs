//! Random histories that end in a disaster, which the commands of the runbook then repair.
//!
//! The operator of a drill restores the files in any order, and repeats commands. Which keys are lost differs between
//! runs, and every assertion holds for any of those.

use farleaf::blocking::Client;
use farleaf::{Error, WriteBatch};
use fastrand::Rng;

use super::*;

const KEY_COUNT: usize = 6000;

/// The new value of each key of one atomic change, or `None` for a delete.
type Change = Vec<(String, Option<String>)>;

struct Drill {
    site: Site,
    random: Rng,
    /// The acknowledged state of every key.
    model: Entries,
    /// The contents of each dump, from the oldest.
    dumps: Vec<Entries>,
    changes_since_dump: Vec<Change>,
    value_count: usize,
}

fn format_key(index: usize) -> String {
    format!("key:{index:06}")
}

fn apply_change(client: &Client, change: &Change) {
    let mut batch = WriteBatch::new();
    for (key, value) in change {
        match value {
            Some(value) => batch.put(key, value),
            None => batch.delete(key),
        };
    }
    assert!(client.write_batch(batch).unwrap().applied);
}

impl Drill {
    fn start(seed: u64, start_site: impl FnOnce(&Entries) -> Site) -> Self {
        let mut model = create_entries(KEY_COUNT, 300);
        model.values_mut().step_by(20).for_each(|value| *value = value.repeat(40));
        let (site, random) = (start_site(&model), Rng::with_seed(seed));
        Self { site, random, model, dumps: vec![], changes_since_dump: vec![], value_count: 0 }
    }

    /// Draws a change of `indexes`, and applies it to the model.
    fn generate_change(&mut self, indexes: &[usize], delete_percent: u8) -> Change {
        let mut change = Change::new();
        for key in indexes.iter().copied().map(format_key) {
            self.value_count += 1;
            let length = if self.random.u8(..20) == 0 { 3000 } else { 100 };
            let value = (self.random.u8(..100) >= delete_percent)
                .then(|| format!("{:v>length$}", self.value_count));
            match &value {
                Some(value) => self.model.insert(key.clone(), value.clone()),
                None => self.model.remove(&key),
            };
            change.push((key, value));
        }
        self.changes_since_dump.push(change.clone());
        change
    }

    fn write_changes(&mut self) {
        let client = self.site.pool.connect_client();
        for _ in 0..200 {
            let indexes =
                (0..self.random.usize(1..5)).map(|_| self.random.usize(..KEY_COUNT + 500));
            let indexes = Vec::from_iter(indexes);
            apply_change(&client, &self.generate_change(&indexes, 40));
        }
        client.close();
    }

    /// Kills a compute server directly after it has acknowledged batches, so that some keep their envelopes.
    fn leave_unsettled_batches(&mut self) {
        let (mut indexes, mut pipeline) = (Vec::from_iter(0..KEY_COUNT), redis::pipe());
        self.random.shuffle(&mut indexes);
        for indexes in indexes.chunks(8).take(40) {
            pipeline.mset(&self.generate_change(indexes, 0));
        }
        let (addresses, arguments) = (
            list_addresses(&self.site.pool.nodes),
            ["--threads=1", "--timeout=2min"].map(Into::into),
        );
        let mut servers =
            create_launcher().start_compute_servers(1, &addresses, &arguments, None).unwrap();
        let client = redis::Client::open(format!("redis://{}", servers[0].get_address())).unwrap();
        pipeline.exec(&mut client.get_connection().unwrap()).unwrap();
        servers[0].kill();
    }

    fn take_dump(&mut self) {
        self.site.run(&format!("dump {}.dump", self.dumps.len()));
        self.dumps.push(self.model.clone());
        self.changes_since_dump.clear();
    }

    /// Pauses the last server, and returns it once the others have all shards twice.
    fn evict_server(&mut self) -> Node {
        let client = self.site.pool.connect_client();
        let mut node = self.site.pool.nodes.pop().unwrap();
        node.pause();
        self.site.pool.wait_for_redundancy();
        client.close();
        node
    }

    /// Destroys two servers, and follows "The pool is stopped". Returns the saved report.
    fn lose_two_disks(&mut self, evicted: Option<Node>) -> Value {
        let nodes = &mut self.site.pool.nodes;
        self.random.shuffle(nodes);
        nodes[..2].iter_mut().for_each(|node| node.kill());
        nodes[..2].iter_mut().for_each(|node| node.restart().unwrap());
        if let Some(mut node) = evicted {
            node.resume();
            nodes.push(node);
        }
        let mut line = "recover --json";
        let output = self.site.create_command("recover").output().unwrap().stdout;
        if String::from_utf8(output).unwrap().contains("repeat with --force --accept-loss") {
            line = "recover --json --force --accept-loss";
            self.site.create_command(line).output().unwrap();
        }
        let output = self.site.create_command(line).output().unwrap();
        self.site.write_file("lost.json", &output.stdout);
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        let is_intact = report["lost_ranges"] == serde_json::json!([]);
        assert!(report["refusal"].is_null(), "{report}");
        assert!(is_intact || report["ok"] == false && !output.status.success(), "{report}");
        let names = fs::read_dir(&self.site.directory).unwrap().map(|it| it.unwrap().file_name());
        let export_count = names.filter(|it| it.to_string_lossy().contains("-export-")).count();
        assert!(is_intact || report["export_files"].as_array().unwrap().len() == export_count);
        report
    }

    /// Requires an error for the listed keys, and the value of the model for the others.
    fn assert_losses_are_errors(&self, report: &Value) {
        let client = self.site.pool.connect_client();
        let keys = (0..KEY_COUNT + 500).map(format_key);
        let (lost_keys, kept_keys): (Vec<_>, Vec<_>) = keys.partition(|it| is_listed(report, it));
        for (key, value) in kept_keys.iter().zip(client.get_many(&kept_keys).unwrap()) {
            assert!(value.as_deref() == self.model.get(key).map(String::as_bytes), "{key}");
        }
        lost_keys.iter().for_each(|key| assert_eq!(client.get(key), Err(Error::DataLost), "{key}"));
        client.close();
    }

    /// Passes every export file and dump to `restore`, in a random order. A refusal is correct for an older one.
    fn restore_files(&mut self, report: &Value) {
        let exports = report["export_files"].as_array().unwrap().iter().flat_map(Value::as_str);
        let dumps = (0..self.dumps.len()).map(|index| format!("{index}.dump"));
        let mut names = Vec::from_iter(exports.map(str::to_owned).chain(dumps));
        self.random.shuffle(&mut names);
        for name in names {
            let mut command =
                self.site.create_command(&format!("restore --ranges lost.json {name}"));
            let output = command.output().unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            let is_newest = name == format!("{}.dump", self.dumps.len() - 1);
            let is_refused = message.contains("nothing was restored");
            assert!(output.status.success() || is_refused && !is_newest, "{name}: {message}");
        }
    }

    /// Replays the changes since the last dump, and requires that the pool then equals the model.
    fn replay_changes(&self) {
        let client = self.site.pool.connect_client();
        self.changes_since_dump.iter().for_each(|change| apply_change(&client, change));
        client.close();
        self.site.assert_entries(&self.model);
    }

    /// Requires that each key has its last state, or that of the newest dump if it was listed. Only the
    /// keys of leaves that are lost can have the latter.
    fn assert_no_key_precedes_dump(&self, report: &Value) {
        let listing = self.site.run("scan");
        let entries: BTreeMap<_, _> = listing.lines().flat_map(|it| it.split_once('\t')).collect();
        for key in (0..KEY_COUNT + 500).map(format_key) {
            let matches =
                |it: &Entries| entries.get(&*key).copied() == it.get(&key).map(|it| &**it);
            let is_restored = is_listed(report, &key) && matches(self.dumps.last().unwrap());
            assert!(matches(&self.model) || is_restored, "{key} is older than the newest dump");
        }
    }
}

fn run_drill(seed: u64) {
    let server_count = 3 + seed as usize % 3;
    let mut drill = Drill::start(seed, |model| Site::start(server_count, model));
    let evicted = (server_count == 5).then(|| drill.evict_server());
    for _ in 0..drill.random.usize(2..4) {
        drill.write_changes();
        drill.take_dump();
    }
    drill.write_changes();
    drill.leave_unsettled_batches();
    if drill.random.bool() {
        drill.take_dump();
    }

    let mut report = drill.lose_two_disks(evicted);
    drill.assert_losses_are_errors(&report);
    if server_count < 5 && drill.random.bool() {
        if drill.random.bool() && report["ok"] == false {
            drill.restore_files(&report);
        }
        let client = drill.site.pool.connect_client();
        drill.site.pool.wait_for_redundancy();
        client.close();
        report = drill.lose_two_disks(None);
        drill.assert_losses_are_errors(&report);
    }
    if report["lost_ranges"] == serde_json::json!([]) {
        return drill.site.assert_entries(&drill.model);
    }
    drill.restore_files(&report);
    drill.assert_losses_are_errors(&report);
    drill.site.run("recover --accept-loss");
    drill.assert_no_key_precedes_dump(&report);
    // A scheduled dump would lack the changes that are still to be replayed.
    let name = format!("{}.dump", drill.dumps.len() - 1);
    drill.site.expect_refusal(&format!("dump {name}"), "needed for the repair");

    drill.replay_changes();

    drill.site.run("dump repaired.dump");
    let old_dump = drill.site.read_file(&name);
    drill.site.run(&format!("dump {name}"));
    let kept_name = format!("{name}.before-loss-{}", report["loss_epoch"]);
    assert!(drill.site.read_file(&kept_name) == old_dump);
}

/// One or two of three servers resume from images that precede the last dump, and the operator trusts them.
fn run_rollback_drill(seed: u64) {
    let mut drill = Drill::start(seed, |model| Site::start_durable(3, model));
    let (image_count, dump_count) = (1 + seed as usize % 2, drill.random.usize(2..4));
    let (copy_index, mut images) = (drill.random.usize(..dump_count), Vec::new());
    for index in 0..dump_count {
        if index == copy_index {
            images = drill.site.copy_images(image_count);
        }
        drill.write_changes();
        drill.take_dump();
    }
    drill.write_changes();
    drill.site.resume_from_images(images);
    if image_count == 2 {
        drill.site.pool.nodes[2].kill();
    }
    drill.site.expect_verdict("recover --force", "REFUSED");
    let mut command = drill.site.create_command("recover --json --force --accept-loss");
    drill.site.write_file("lost.json", command.output().unwrap().stdout);

    let name = format!("{}.dump", dump_count - 1);
    let dump = drill.site.read_file(&name);
    drill
        .site
        .expect_refusal(&format!("restore --ranges lost.json {name}"), "nothing was restored");
    drill.site.run("recover --accept-loss");
    drill.site.expect_refusal(&format!("dump {name}"), "needed for the repair");
    drill.site = Site::start(3, &Entries::new());
    drill.site.restore_from_stream(&dump);
    drill.replay_changes();
}

/// `FARLEAF_DRILL_SEEDS=N` runs N seeds for each test.
fn run_drills(first_seed: u64, run_seed: fn(u64)) {
    let seed_count = std::env::var("FARLEAF_DRILL_SEEDS").map_or(2, |it| it.parse().unwrap());
    for seed in (first_seed..).step_by(3).take(seed_count) {
        eprintln!("seed {seed}");
        run_seed(seed);
    }
}

#[test]
fn the_runbook_restores_every_key_after_the_loss_of_all_but_one_server() {
    run_drills(0, run_drill);
}

#[test]
fn the_runbook_restores_every_key_after_the_loss_of_two_servers() {
    run_drills(1, run_drill);
}

#[test]
fn the_runbook_restores_every_key_after_an_eviction_and_the_loss_of_two_servers() {
    run_drills(2, run_drill);
}

#[test]
fn the_runbook_restores_every_key_after_a_rollback_to_old_images() {
    run_drills(0, run_rollback_drill);
}
