//! Measures ablations within one run, so that the drift of the machine affects all of them alike.
//!
//! `FARLEAF_ROTATION` is a comma-separated list of experiments. In each `FARLEAF_ROTATION_SLICE_MS`, all
//! workers enable the same one, chosen by a hash. Each worker logs its time and work per slice to a
//! file in `FARLEAF_ROTATION_DIRECTORY`.

use std::fs::File;
use std::io::Write;
use std::time::{Duration, Instant, SystemTime};

use farleaf_fabric::Experiment;

/// The time of a driver outside tasks.
#[derive(Default)]
pub(crate) struct DriverTimes {
    pub(crate) socket: Duration,
    pub(crate) wait: Duration,
}

pub(crate) struct Rotation {
    names: Vec<String>,
    log: File,
    slice_ms: u64,
    slice: u64,
    started_at: Instant,
    pub(crate) request_count: u64,
    pub(crate) loaded_count: u64,
}

impl Rotation {
    pub(crate) fn from_environment() -> Option<Self> {
        let names = std::env::var("FARLEAF_ROTATION").ok()?.split(',').map(str::to_owned).collect();
        let directory = std::env::var("FARLEAF_ROTATION_DIRECTORY").ok()?;
        let path = format!("{directory}/{}", getrandom::u64().ok()?);
        let log = File::create(path).expect("FARLEAF_ROTATION_DIRECTORY is writable");
        let slice_ms = std::env::var("FARLEAF_ROTATION_SLICE_MS").ok()?.parse().ok()?;
        let started_at = Instant::now();
        Some(Self { names, log, slice_ms, slice: 0, started_at, request_count: 0, loaded_count: 0 })
    }

    fn get_name(&self) -> &str {
        let product = self.slice.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let hash = (product ^ product >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32;
        &self.names[hash as usize % self.names.len()]
    }

    /// Logs the current slice and starts the next, if it is due.
    pub(crate) fn advance_slice(&mut self, times: &mut DriverTimes) {
        let now = SystemTime::UNIX_EPOCH.elapsed().expect("the clock is after 1970");
        let slice = now.as_millis() as u64 / self.slice_ms;
        if slice == self.slice {
            return;
        }
        let DriverTimes { socket, wait } = std::mem::take(times);
        let user = self.started_at.elapsed().saturating_sub(socket + wait);
        let line = format!(
            "{} {} {} {} {} {}\n",
            self.slice,
            self.get_name(),
            self.request_count,
            self.loaded_count,
            user.as_nanos(),
            socket.as_nanos()
        );
        self.log.write_all(line.as_bytes()).expect("the rotation log is writable");
        (self.slice, self.request_count, self.loaded_count) = (slice, 0, 0);
        Experiment::select_names(self.get_name());
        self.started_at = Instant::now();
    }
}
