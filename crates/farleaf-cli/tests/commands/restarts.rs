//! Restarts and crashes of memory servers, and the images from which they resume.

mod common_causes;
mod degraded;

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use farleaf::blocking;
use farleaf::transport::Driver;
use farleaf_fabric::control::Call;
use farleaf_launcher::{MemorySettings, Node, Process};
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};
use tempfile::TempDir;

use crate::sandbox::{refuse_allocation, refuse_direct_io, refuse_sync, refuse_timers};
use crate::support::*;

const KEY_COUNT: usize = 20_000;

/// A loaded pool whose servers have images.
struct SavingPool {
    pool: Pool,
    directory: TempDir,
    /// The servers are on consecutive ports, followed by their metrics ports.
    base_port: u16,
}

impl SavingPool {
    fn start(server_count: u16) -> Self {
        Self::start_with_capacity(server_count, 64 << 20)
    }

    fn start_with_capacity(server_count: u16, capacity_bytes: u64) -> Self {
        let (directory, base_port) = (TempDir::new().unwrap(), find_free_ports(2 * server_count));
        let start_node = |port| {
            let settings = MemorySettings {
                data_directory: Some(directory.path().into()),
                extra_arguments: vec![format!("--metrics=127.0.0.1:{}", port + server_count)],
                ..MemorySettings::new(capacity_bytes)
            };
            create_launcher().start_memory_servers(1, &settings, Some(port)).unwrap().remove(0)
        };
        let pool = Pool { nodes: (base_port..base_port + server_count).map(start_node).collect() };
        pool.run(&["init"]);
        let pool = Self { pool, directory, base_port };
        pool.write_entries("first");
        pool
    }

    fn write_entries(&self, value: &str) {
        let client = self.pool.connect_client();
        let entries = (0..KEY_COUNT).map(|index| (format!("key:{index:06}"), value.repeat(20)));
        client.put_many(entries).unwrap();
        client.close();
    }

    /// Writes 32 MiB, twice. A checkpoint begins after about 30 MiB in one log.
    fn fill_logs(&self) {
        let client = self.pool.connect_client();
        for _ in 0..16 {
            client
                .put_many((0..32).map(|index| (format!("large:{index}"), vec![7; 64 << 10])))
                .unwrap();
        }
        client.close();
    }

    #[track_caller]
    fn assert_entries(&self, value: &str) {
        let output = self.pool.run(&["scan", "--prefix=key:", "--timeout=2min"]);
        let value = value.repeat(20);
        assert_eq!(output.lines().filter(|line| line.ends_with(&value)).count(), KEY_COUNT);
    }

    fn stop_servers(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.pool.nodes[index].terminate());
        for &index in indexes {
            assert!(self.pool.nodes[index].wait_for_exit().unwrap().success());
        }
    }

    /// Kills the servers that still run, and returns when each listens again.
    fn start_servers(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|&index| self.pool.nodes[index].restart().unwrap());
    }

    fn locate_image(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("{}/image", self.base_port + index as u16))
    }

    fn fetch_page(&self, index: usize, path: &str) -> String {
        fetch_page(self.base_port + (self.pool.nodes.len() + index) as u16, path)
    }

    fn is_ready(&self, index: usize) -> bool {
        self.fetch_page(index, "/ready").contains(" 200 OK")
    }

    /// Runs `action` while a client writes, and requires every acknowledged write afterwards.
    fn run_with_writes(&mut self, action: impl FnOnce(&mut Self)) {
        let (client, acknowledged_count) = (self.pool.connect_client(), AtomicUsize::new(0));
        let write_next = |_| {
            if client.put(format!("new:{}", acknowledged_count.load(Relaxed)), "value").is_ok() {
                acknowledged_count.fetch_add(1, Relaxed);
            }
        };
        run_with_load(1, write_next, || {
            action(self);
            let earlier_count = acknowledged_count.load(Relaxed);
            wait_until("writes resume", || acknowledged_count.load(Relaxed) > earlier_count + 1);
        });
        self.pool.wait_for_redundancy();
        assert_keys_exist(&client, acknowledged_count.into_inner());
        self.assert_entries("first");
    }
}

fn assert_keys_exist(client: &blocking::Client, key_count: usize) {
    let values = client.get_many((0..key_count).map(|index| format!("new:{index}"))).unwrap();
    assert_eq!(values.iter().position(Option::is_none), None);
}

#[test]
fn a_rolling_restart_that_waits_only_for_each_port_loses_nothing() {
    SavingPool::start(3).run_with_writes(|pool| {
        for index in [0, 1, 2, 2, 0, 1] {
            pool.stop_servers(&[index]);
            pool.start_servers(&[index]);
        }
    });
}

#[test]
fn a_restart_of_all_servers_at_once_loses_nothing() {
    SavingPool::start(4).run_with_writes(|pool| {
        for order in [[0, 1, 2, 3], [3, 1, 0, 2]] {
            pool.stop_servers(&order);
            pool.start_servers(&order);
        }
    });
}

#[test]
fn killing_any_number_of_servers_loses_nothing() {
    SavingPool::start(4).run_with_writes(|pool| {
        for indexes in [&[0, 1, 2, 3][..], &[3, 1], &[2, 0, 1], &[1]] {
            pool.fill_logs();
            indexes.iter().for_each(|&index| pool.pool.nodes[index].kill());
            pool.start_servers(indexes);
            pool.assert_entries("first");
        }
    });
}

#[test]
fn the_metrics_show_the_log_and_the_checkpoints() {
    let pool = SavingPool::start(3);
    let get_metric = |name: &str| {
        let (page, prefix) = (pool.fetch_page(0, "/metrics"), format!("farleaf_memory_{name} "));
        page.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse::<f64>().unwrap()
    };
    wait_until("a checkpoint ends", || {
        pool.fill_logs();
        get_metric("checkpoints_total") > 0.0
    });
    assert!(get_metric("log_written_bytes_total") > get_metric("log_limit_bytes") / 2.0);
    assert!(get_metric("checkpoint_written_bytes_total") > 1e5);
    assert!(get_metric("log_sync_seconds_sum") > 0.0);
}

#[test]
fn once_a_server_is_ready_the_next_may_restart_without_its_disk() {
    let mut pool = SavingPool::start(3);
    pool.run_with_writes(|pool| {
        for index in [0, 1, 2, 0] {
            pool.stop_servers(&[index]);
            let _ = fs::remove_file(pool.locate_image(index));
            pool.start_servers(&[index]);
            wait_until("the server is ready", || pool.is_ready(index));
        }
    });
    // No worker has verified these images.
    pool.stop_servers(&[0, 1, 2]);
    pool.start_servers(&[0, 1, 2]);
    assert!(pool.fetch_page(0, "/ready").contains(" 503 "));
    assert!(pool.fetch_page(0, "/metrics").contains("farleaf_memory_ready 0"));
}

#[test]
fn a_server_with_a_missing_or_truncated_image_starts_empty_beside_servers_that_resume() {
    let mut pool = SavingPool::start(3);
    for is_missing in [true, false] {
        pool.stop_servers(&[0, 1, 2]);
        if is_missing {
            fs::remove_file(pool.locate_image(2)).unwrap();
        } else {
            let image = fs::read(pool.locate_image(2)).unwrap();
            fs::write(pool.locate_image(2), &image[..image.len() / 2]).unwrap();
        }
        pool.start_servers(&[2, 0, 1]);
        let output = run_to_exit(&mut pool.pool.create_command(&["status", "--json"]), 1);
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        let states = status["memory_servers"].as_array().unwrap().iter().map(|it| &it["state"]);
        assert!(states.eq(["up", "up", "restarted"]), "{status}");
        pool.pool.run(&["recover", "--force"]);
        let client = pool.pool.connect_client();
        pool.pool.wait_for_redundancy();
        client.close();
        pool.assert_entries("first");
    }
}

#[test]
fn a_copy_of_an_image_is_not_trusted_after_later_writes() {
    let mut pool = SavingPool::start(3);
    pool.stop_servers(&[0, 1, 2]);
    let old_image = fs::read(pool.locate_image(0)).unwrap();
    pool.start_servers(&[0, 1, 2]);
    pool.write_entries("second");
    pool.stop_servers(&[0, 1, 2]);
    // As after the rollback of its volume, the server itself cannot tell.
    fs::remove_dir_all(pool.locate_image(0).with_file_name("resumed")).unwrap();
    fs::write(pool.locate_image(0), old_image).unwrap();
    pool.start_servers(&[0, 1, 2]);
    let status = pool.pool.create_command(&["status"]).expect_json();
    assert_eq!(status["memory_servers"][0]["state"], "restarted");
    pool.assert_entries("second");
    let _client = pool.pool.connect_client();
    pool.pool.wait_for_redundancy();
    pool.assert_entries("second");
}

#[test]
fn servers_stop_on_sigint_at_their_processor_time_limit_and_at_their_descriptor_limit() {
    let mut pool = SavingPool::start(3);
    let mut idle_connections = Vec::new();
    for (node, signal) in pool.pool.nodes.iter_mut().zip([Signal::INT, Signal::XCPU, Signal::TERM])
    {
        let limit = Rlimit { current: Some(64), maximum: Some(64) };
        prlimit(Some(get_pid(node)), Resource::Nofile, limit).unwrap();
        idle_connections.extend((0..100).map(|_| TcpStream::connect(node.get_address()).unwrap()));
        let process = procfs::process::Process::new(node.get_id().cast_signed()).unwrap();
        wait_until("the descriptors are used up", || process.fd_count().unwrap() >= 64);
        kill_process(get_pid(node), signal).unwrap();
        assert!(node.wait_for_exit().unwrap().success());
    }
    pool.start_servers(&[0, 1, 2]);
    pool.assert_entries("first");
}

#[test]
fn servers_whose_writes_fail_exit_and_lose_nothing() {
    SavingPool::start(3).run_with_writes(|pool| {
        for node in &pool.pool.nodes {
            let limit = Rlimit { current: Some(4096), maximum: None };
            prlimit(Some(get_pid(node)), Resource::Fsize, limit).unwrap();
        }
        let has_failed =
            |node: &mut Node| node.get_exit_status().is_some_and(|it| it.code() == Some(1));
        wait_until("a server exits", || pool.pool.nodes.iter_mut().any(has_failed));
        pool.start_servers(&[0, 1, 2]);
    });
}

#[test]
fn a_disk_without_room_for_the_image_is_an_error_at_start_and_is_left_free() {
    let (directory, port) = (TempDir::new().unwrap(), find_free_ports(1));
    let mut command =
        create_command(&["memory", "--capacity=16MiB", &format!("--listen=127.0.0.1:{port}")]);
    refuse_allocation(command.env("FARLEAF_DATA_DIR", directory.path()), libc::ENOSPC);
    command.expect_failure(1, "make room, choose another --data-dir, or pass --no-save");
    let entries = fs::read_dir(directory.path().join(port.to_string())).unwrap();
    assert!(entries.map(|entry| entry.unwrap().file_name()).eq(["lock"]));
}

#[test]
fn servers_are_durable_on_a_file_system_without_direct_io_and_fallocate() {
    let mut pool = SavingPool::start(3);
    pool.stop_servers(&[0, 1, 2]);
    (0..3).for_each(|index| fs::remove_file(pool.locate_image(index)).unwrap());
    let mut processes = pool.start_with(|command| {
        refuse_direct_io(command);
        refuse_allocation(command, libc::EOPNOTSUPP);
    });
    pool.pool.run(&["init"]);
    pool.write_entries("first");
    processes.iter_mut().for_each(Process::kill);
    pool.assert_resumption(processes, None);
}

#[test]
fn a_start_whose_sync_fails_leaves_the_image() {
    let mut pool = SavingPool::start(3);
    pool.stop_servers(&[0, 1, 2]);
    for node in &pool.pool.nodes {
        let mut command =
            create_command(&["memory", "--capacity=64MiB", "--listen", node.get_address()]);
        refuse_sync(command.env("FARLEAF_DATA_DIR", pool.directory.path()));
        command.expect_failure(1, "cannot open");
    }
    pool.start_servers(&[0, 1, 2]);
    pool.assert_entries("first");
}

#[test]
fn servers_that_all_panic_exit_and_resume() {
    let mut pool = SavingPool::start(3);
    let processes = pool.restart_with(|command| refuse_timers(command.arg("--latency=20ms")));
    for node in &pool.pool.nodes {
        let mut driver = Driver::new(None).unwrap();
        let link = driver.get_fabric().connect(node.get_address());
        assert!(driver.block_on(link.call(&Call::Describe)).unwrap().is_err());
    }
    pool.assert_resumption(processes, Some(1));
}

#[test]
fn an_unusable_data_directory_is_an_error_at_start() {
    let file = tempfile::NamedTempFile::new().unwrap();
    create_command(&["memory", "--listen=127.0.0.1:0", "--capacity=16MiB"])
        .env("FARLEAF_DATA_DIR", file.path())
        .expect_failure(1, "cannot use the data directory");
}

#[test]
fn up_keeps_its_data_in_the_working_directory() {
    let (directory, base_port) = (TempDir::new().unwrap(), find_free_ports(4));
    let memory_option = format!("--memory=127.0.0.1:{base_port}");
    let start_cluster = || {
        let mut command = create_command(&["up", "--memory-servers=3", "--compute-servers=1"]);
        command.args(["--capacity=16MiB", &format!("--base-port={base_port}")]);
        command.env_remove("FARLEAF_DATA_DIR").current_dir(&directory).stdout(Stdio::piped());
        let mut process = Process::spawn(command).unwrap();
        let mut lines = BufReader::new(process.take_output().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("is ready")));
        process
    };
    let mut process = start_cluster();
    create_command(&["put", "key", "value", &memory_option]).expect_success();
    process.terminate();
    assert!(process.wait_for_exit().unwrap().success());
    assert!(directory.path().join(format!("farleaf-data/{base_port}/image")).exists());
    let mut process = start_cluster();
    assert_eq!(create_command(&["get", "key", &memory_option]).expect_success().trim(), "value");
    process.terminate();
    process.wait_for_exit().unwrap();
}

#[test]
fn up_formats_no_pool_over_damaged_images() {
    let mut pool = SavingPool::start(3);
    pool.stop_servers(&[0, 1, 2]);
    let paths = [0, 1, 2].map(|index| pool.locate_image(index));
    let images = paths.each_ref().map(|path| fs::read(path).unwrap());
    for (path, image) in paths.iter().zip(&images) {
        fs::write(path, &image[..image.len() / 2]).unwrap();
    }
    // The second start finds only the renamed files.
    for _ in 0..2 {
        let mut command = create_command(&["up", "--memory-servers=3", "--compute-servers=0"]);
        command.args(["--capacity=64MiB", &format!("--base-port={}", pool.base_port)]);
        command.env("FARLEAF_DATA_DIR", pool.directory.path());
        let mut process = Process::spawn(command).unwrap();
        wait_until("up exits", || process.get_exit_status().is_some());
        assert_eq!(process.wait_for_exit().unwrap().code(), Some(1));
    }
    for (path, image) in paths.iter().zip(images) {
        assert!(path.with_extension("damaged").exists() && !path.exists());
        fs::write(path, image).unwrap();
    }
    pool.start_servers(&[0, 1, 2]);
    pool.assert_entries("first");
}

#[test]
fn up_keeps_the_memory_servers_of_a_stopped_pool_until_it_is_recovered() {
    let mut pool = SavingPool::start(4);
    pool.stop_servers(&[0, 1, 2, 3]);
    (0..2).for_each(|index| fs::remove_file(pool.locate_image(index)).unwrap());
    let mut command = create_command(&["up", "--capacity=64MiB", "--log-level=warn"]);
    command
        .arg(format!("--base-port={}", pool.base_port))
        .env("FARLEAF_DATA_DIR", pool.directory.path());
    command.stdout(Stdio::piped());
    let mut process = Process::spawn(command).unwrap();
    // A RESP server gives up joining after 5 s.
    std::thread::sleep(std::time::Duration::from_secs(7));
    assert_eq!(process.get_exit_status(), None);
    let run_recovery = |arguments: &[&str]| {
        let mut command = pool.pool.create_command(arguments);
        let output = command.current_dir(&pool.directory).output().unwrap();
        let report: serde_json::Value =
            serde_json::from_slice(&output.stdout).unwrap_or_else(|error| {
                panic!("{arguments:?} has printed no report: {error}, {output:?}")
            });
        assert!(report["refusal"].is_null(), "{arguments:?}: {report}");
        assert_eq!(output.status.code(), Some((report["ok"] != true).into()), "{report}");
        report
    };
    let report = run_recovery(&["recover", "--force", "--accept-loss", "--json"]);
    // The placement decides whether the two servers had both copies of a used shard.
    let has_lost_ranges = !report["lost_ranges"].as_array().unwrap().is_empty();
    assert!(report["lost_shards"].as_u64() > Some(0) && report["entries"].is_u64(), "{report}");
    assert_eq!(report["ok"], !has_lost_ranges && report["shards_without_backup"] == 0, "{report}");
    assert_eq!(report["entries"] == KEY_COUNT, !has_lost_ranges, "{report}");
    wait_until("the pool is recovered", || {
        run_recovery(&["recover", "--accept-loss", "--json"])["ok"] == true
    });
    let mut lines = BufReader::new(process.take_output().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("is ready")));
    process.terminate();
    assert!(process.wait_for_exit().unwrap().success());
}
