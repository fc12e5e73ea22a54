//! Starts memory servers, empty or from an image, and takes the images of those that stop.
//!
//! An image is kept as an open file without a name, and the data directory exists only during a
//! start. So a run that is killed leaves no file behind.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Seek};
use std::os::unix::fs::DirBuilderExt;

use anyhow::{Result, ensure};
use farleaf_launcher::{Launcher, MemorySettings, Node};
use farleaf_memory::IMAGE_FILE_NAME;
use farleaf_socket::BoundSocket;
use tempfile::TempDir;

/// A memory server and the image that it writes.
pub(crate) struct MemoryNode {
    pub(crate) node: Node,
    image: File,
}

impl MemoryNode {
    /// Sends `SIGTERM` to all `nodes`, and returns the image of each.
    pub(crate) fn stop_all(mut nodes: Vec<&mut Self>) -> Result<Vec<File>> {
        nodes.iter_mut().for_each(|it| it.node.terminate());
        let take_image = |it: &mut Self| {
            let status = it.node.wait_for_exit()?;
            ensure!(status.success(), "a memory server failed to stop: {status}");
            Ok(it.image.try_clone()?)
        };
        nodes.into_iter().map(take_image).collect()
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
        let settings = MemorySettings { data_directory: Some(directory.path().into()), ..settings };
        Ok(Self { launcher, settings, directory })
    }

    /// Starts a server on a free port, from a copy of `image` if there is one.
    pub(crate) fn start_node(&self, image: Option<&File>) -> Result<MemoryNode> {
        // No other socket gets this port, and the server can still listen on it.
        let reservation = BoundSocket::bind("127.0.0.1:0", None)?;
        let port = reservation.get_address().port();
        let directory = self.directory.path().join(port.to_string());
        DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
        if let Some(mut image) = image {
            image.rewind()?;
            io::copy(&mut image, &mut File::create(directory.join(IMAGE_FILE_NAME))?)?;
        }
        let node = self.launcher.start_memory_servers(1, &self.settings, Some(port))?.remove(0);
        let image = File::open(directory.join(IMAGE_FILE_NAME))?;
        fs::remove_dir_all(&self.directory)?;
        Ok(MemoryNode { node, image })
    }
}
