//! Starts memory servers, empty or from an image, and takes the images of those that stop.
//!
//! An image is kept as an open file without a name, and the data directory exists only during a
//! start or a stop. So a run that is killed leaves no file behind.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Seek};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use farleaf_launcher::{Launcher, MemorySettings, Node};
use farleaf_memory::IMAGE_FILE_NAME;
use farleaf_socket::BoundSocket;
use tempfile::TempDir;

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
    pub(crate) fn start_node(&self, image: Option<&File>) -> Result<Node> {
        // No other socket gets this port, and the server can still listen on it.
        let reservation = BoundSocket::bind("127.0.0.1:0", None)?;
        let port = reservation.get_address().port();
        if let Some(mut image) = image {
            let directory = self.locate_directory(port);
            DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
            image.rewind()?;
            io::copy(&mut image, &mut File::create(directory.join(IMAGE_FILE_NAME))?)?;
        }
        let node = self.launcher.start_memory_servers(1, &self.settings, Some(port))?.remove(0);
        fs::remove_dir_all(&self.directory)?;
        Ok(node)
    }

    /// Sends `SIGTERM` to all `nodes`, and returns the image of each. A server that is outside the
    /// pool saves none.
    pub(crate) fn stop_nodes(&self, mut nodes: Vec<&mut Node>) -> Result<Vec<Option<File>>> {
        DirBuilder::new().mode(0o700).create(&self.directory)?;
        nodes.iter_mut().for_each(|node| node.terminate());
        let take_image = |node: &mut Node| {
            let status = node.wait_for_exit()?;
            ensure!(status.success(), "a memory server failed to stop: {status}");
            let port = node.get_address().parse::<SocketAddr>()?.port();
            let path = self.locate_directory(port).join(IMAGE_FILE_NAME);
            Ok(path.try_exists()?.then(|| File::open(path)).transpose()?)
        };
        let images = nodes.into_iter().map(take_image).collect();
        fs::remove_dir_all(&self.directory)?;
        images
    }

    fn locate_directory(&self, port: u16) -> PathBuf {
        self.directory.path().join(port.to_string())
    }
}
