//! Starts memory servers, empty or from an image, and stops them.
//!
//! An image is kept as an open file without a name, and the data directory exists only during a
//! start. So a run that is killed leaves no file behind.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::io::{self, Read, Seek, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::PathBuf;
use std::time::Duration;
use std::{process, thread};

use anyhow::{Context, Result, ensure};
use farleaf_launcher::{Launcher, MemorySettings, Node, format_zone_argument};
use farleaf_memory::{DAMAGED_FILE_NAME, IMAGE_FILE_NAME};
use farleaf_socket::BoundSocket;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tempfile::TempDir;

const START_POLL_INTERVAL: Duration = Duration::from_micros(500);

/// A memory server and the image that it writes.
pub(crate) struct MemoryNode {
    pub(crate) node: Node,
    pub(crate) image: File,
    metrics_address: SocketAddr,
}

impl MemoryNode {
    /// Sends `SIGTERM` to all `nodes`, and waits until they have stopped.
    pub(crate) fn stop_all(mut nodes: Vec<&mut Self>) -> Result<()> {
        nodes.iter_mut().for_each(|it| it.node.terminate());
        nodes.into_iter().try_for_each(|it| {
            let status = it.node.wait_for_exit()?;
            ensure!(status.success(), "a memory server failed to stop: {status}");
            Ok(())
        })
    }

    /// Returns a copy of the image of this stopped server.
    pub(crate) fn copy_image(&mut self) -> Result<File> {
        let mut copy = tempfile::tempfile()?;
        self.image.rewind()?;
        io::copy(&mut self.image, &mut copy)?;
        Ok(copy)
    }

    /// Makes every further write to the image fail. The server confirms no change, and soon exits.
    pub(crate) fn fail_writes(&self) -> Result<()> {
        let limit = Rlimit { current: Some(0), maximum: Some(0) };
        prlimit(Pid::from_raw(self.node.get_id().cast_signed()), Resource::Fsize, limit)?;
        Ok(())
    }

    /// Returns the whole HTTP response for `path`.
    fn request_path(&self, path: &str) -> Result<String> {
        let (mut stream, mut text) = (TcpStream::connect(self.metrics_address)?, String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        stream.read_to_string(&mut text)?;
        Ok(text)
    }

    pub(crate) fn is_ready(&self) -> Result<bool> {
        Ok(self.request_path("/ready")?.split(' ').nth(1) == Some("200"))
    }

    /// A checkpoint runs while half of the log is used.
    pub(crate) fn is_checkpointing(&self) -> Result<bool> {
        let text = self.request_path("/metrics")?;
        let metrics: HashMap<_, _> = text.lines().filter_map(|it| it.split_once(' ')).collect();
        let get_gauge = |name: &str| -> Result<u64> {
            Ok(metrics
                .get(name)
                .with_context(|| format!("the metric {name} is missing"))?
                .parse()?)
        };
        let used_bytes = get_gauge("farleaf_memory_log_used_bytes")?;
        Ok(2 * used_bytes >= get_gauge("farleaf_memory_log_limit_bytes")?)
    }
}

pub(crate) struct MemoryLauncher {
    launcher: Launcher,
    settings: MemorySettings,
    directory: TempDir,
}

impl MemoryLauncher {
    pub(crate) fn new(launcher: Launcher, settings: MemorySettings) -> Result<Self> {
        let directory = TempDir::with_prefix("farleaf-chaos-")?;
        let mut settings =
            MemorySettings { data_directory: Some(directory.path().into()), ..settings };
        settings.extra_arguments.push("--allow-unlinked-image".to_owned());
        Ok(Self { launcher, settings, directory })
    }

    /// Starts the server at `index` on a free port. It resumes from `image` and writes to it, if there is one.
    pub(crate) fn start_node(&self, index: usize, image: Option<&File>) -> Result<MemoryNode> {
        let (reservation, directory) = self.create_directory(image)?;
        let metrics_reservation = reserve_port()?;
        let metrics_address = metrics_reservation.get_address();
        let mut settings = MemorySettings { zone_count: 0, ..self.settings.clone() };
        settings.extra_arguments.extend(format_zone_argument(index, self.settings.zone_count));
        settings.extra_arguments.push(format!("--metrics={metrics_address}"));
        let port = reservation.get_address().port();
        let node = self.launcher.start_memory_servers(1, &settings, Some(port))?.remove(0);
        // The other replicas would hide this loss.
        ensure!(!directory.join(DAMAGED_FILE_NAME).exists(), "a memory server rejected its image");
        let image = File::open(directory.join(IMAGE_FILE_NAME))?;
        fs::remove_dir_all(&self.directory)?;
        Ok(MemoryNode { node, image, metrics_address })
    }

    /// Starts a server from `image`, and kills it once it has read `byte_count` bytes or listens. Returns
    /// whether it did not listen yet.
    pub(crate) fn interrupt_start(&self, image: &File, byte_count: u64) -> Result<bool> {
        let (reservation, _) = self.create_directory(Some(image))?;
        let address = reservation.get_address();
        let mut process = self.launcher.spawn_memory_server(&self.settings, address.port())?;
        let observer = procfs::process::Process::new(process.get_id().cast_signed())?;
        while observer.io()?.rchar < byte_count && TcpStream::connect(address).is_err() {
            ensure!(process.get_exit_status().is_none(), "a memory server failed to start");
            thread::sleep(START_POLL_INTERVAL);
        }
        process.pause();
        let is_starting = TcpStream::connect(address).is_err();
        process.kill();
        fs::remove_dir_all(&self.directory)?;
        Ok(is_starting)
    }

    /// Returns a free port and its data directory, which has a link to `image` if there is one.
    fn create_directory(&self, image: Option<&File>) -> Result<(BoundSocket, PathBuf)> {
        let reservation = reserve_port()?;
        let directory = self.directory.path().join(reservation.get_address().port().to_string());
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        if let Some(image) = image {
            let target = format!("/proc/{}/fd/{}", process::id(), image.as_raw_fd());
            symlink(target, directory.join(IMAGE_FILE_NAME))?;
        }
        Ok((reservation, directory))
    }
}

/// No other socket gets this port, and a server can still listen on it.
fn reserve_port() -> io::Result<BoundSocket> {
    BoundSocket::bind("127.0.0.1:0", None)
}
