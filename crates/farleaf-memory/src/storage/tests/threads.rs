//! The threads of a running server, on a small ring.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use farleaf_fabric::{Region, SeededBug};
use fastrand::Rng;

use super::disk::{Barrier, Disk};
use super::server::{OPTIONS, Server, Snapshot};
use crate::memory::Memory;
use crate::redo::{Dependencies, Recorder};
use crate::storage::image::Image;
use crate::storage::root::LOG_FILE_OFFSET;
use crate::storage::writers::Writers;

fn start_writers(disk: &Disk) -> (Arc<Memory>, Writers) {
    let Server { workload, checkpointer } = Server::start(disk, &mut Rng::with_seed(1)).unwrap();
    let (memory, image) = (workload.memory, Image { ring: workload.ring, checkpointer });
    let io_threads = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
    (memory.clone(), Writers::start(memory, image, 1, io_threads, || Ok(())).unwrap())
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        std::thread::sleep(Duration::from_micros(50));
    }
}

fn write_page(memory: &Memory, random: &mut Rng) {
    let offset = random.u64(..OPTIONS.capacity_bytes / 4096) * 4096;
    let address = farleaf_fabric::Address { region: Region::Data, offset };
    let verb = farleaf_fabric::wire::Verb::Write { address, data: &[random.u8(..); 4096] };
    Recorder::new(memory, memory.get_log().unwrap(), &mut Dependencies::default())
        .execute_verb(verb, &mut Vec::new());
}

#[test]
fn a_client_that_outruns_the_checkpoints_waits_and_loses_nothing() {
    let (disk, random) = (Disk::new(None), &mut Rng::with_seed(2));
    let (memory, writers) = start_writers(&disk);
    let (log, mut wait_count) = (memory.get_log().unwrap(), 0);
    for _ in 0..5000 {
        wait_count += usize::from(log.is_full());
        wait_until(|| !log.is_full());
        write_page(&memory, random);
    }
    wait_until(|| log.get_durable_position() == log.get_end_position());
    assert!(wait_count > 0 && writers.get_metrics().checkpoints.get() > 10);
    assert!(writers.take_failure().is_none());
    drop(writers);
    disk.lose_power(random);
    assert!(Server::start(&disk, random).unwrap().workload.confirmed == Snapshot::read(&memory));
}

/// Writes pages beside a slow log, and returns whether one of `root_count` roots was written before the log had
/// every change that its pages may have.
fn check_early_root(seeded_bug: Option<SeededBug>, root_count: usize) -> bool {
    let (disk, random) = (Disk::new(None), &mut Rng::with_seed(2));
    let (memory, _writers) = start_writers(&disk);
    seeded_bug.inspect(|&bug| memory.get_log().unwrap().enable_bug(bug));
    let (sender, receiver) = mpsc::channel();
    let (observed_memory, position_at_sync) = (memory.clone(), AtomicU64::new(0));
    disk.set_observer(move |barrier| {
        let log = observed_memory.get_log().unwrap();
        match barrier {
            Barrier::Sync => position_at_sync.store(log.get_end_position(), Relaxed),
            Barrier::DurableWrite { offset: ..LOG_FILE_OFFSET } => {
                _ = sender.send(log.get_durable_position() < position_at_sync.load(Relaxed));
            }
            Barrier::DurableWrite { .. } => std::thread::sleep(Duration::from_millis(2)),
        }
    });
    (0..root_count).any(|_| {
        let mut is_early = None;
        wait_until(|| {
            if !memory.get_log().unwrap().is_full() {
                write_page(&memory, random);
            }
            is_early = receiver.try_recv().ok();
            is_early.is_some()
        });
        is_early == Some(true)
    })
}

#[test]
fn a_checkpoint_is_committed_only_after_the_log_has_the_changes_of_its_pages() {
    assert!(!check_early_root(None, 20));
    assert!(check_early_root(Some(SeededBug("checkpoint-before-log")), 1000));
}

#[test]
fn nothing_is_confirmed_after_a_failed_write_even_if_the_disk_recovers() {
    let (disk, random) = (Disk::new(None), &mut Rng::with_seed(2));
    let (memory, mut writers) = start_writers(&disk);
    let log = memory.get_log().unwrap();
    let durable_position = log.get_durable_position();
    disk.fail_after(Some(0));
    write_page(&memory, random);
    wait_until(|| writers.take_failure().is_some());
    disk.fail_after(None);
    write_page(&memory, random);
    writers.stop();
    assert_eq!(log.get_durable_position(), durable_position);
}

#[test]
fn a_stalled_checkpoint_that_limits_the_writers_stops_the_confirmations() {
    let (disk, random) = (Disk::new(None), &mut Rng::with_seed(2));
    let (memory, _writers) = start_writers(&disk);
    let (log, stall) = (memory.get_log().unwrap(), Arc::new((Mutex::new(()), AtomicU64::new(0))));
    let (guard, observed_stall) = (stall.0.lock().unwrap(), stall.clone());
    disk.set_observer(move |barrier| {
        if matches!(barrier, Barrier::Sync) {
            observed_stall.1.fetch_add(1, Relaxed);
            drop(observed_stall.0.lock());
        }
    });
    wait_until(|| {
        if log.get_write_rate() == 0 && log.get_durable_position() == log.get_end_position() {
            write_page(&memory, random);
        }
        stall.1.load(Relaxed) > 0 && log.get_write_rate() > 0
    });
    // This exceeds `CHECKPOINT_TIMEOUT`.
    std::thread::sleep(Duration::from_millis(300));
    write_page(&memory, random);
    std::thread::sleep(Duration::from_millis(200));
    assert!(log.get_durable_position() < log.get_end_position() && !log.is_full());
    drop(guard);
    wait_until(|| log.get_durable_position() == log.get_end_position());
}
