//! Graceful stops of memory servers, with the production code that saves and loads an image.

use std::cell::Cell;
use std::fs::File;

use farleaf_fabric::control::Call;
use farleaf_fabric::wire::RequestHeader;
use farleaf_fabric::{Incarnation, SeededBug};
use farleaf_memory::{Connection, Memory, MemoryOptions};

use super::clock::Clock;
use super::{Network, ServerId};

/// What a server has saved. From its second use on, it is an old image.
pub struct Image {
    file: File,
    options: MemoryOptions,
    was_used: Cell<bool>,
}

impl Network {
    /// Stops `server` as `SIGTERM` does. It has no image if it is down or was never formatted.
    pub fn stop_server(&mut self, server: ServerId) -> Option<Image> {
        let memory = self.get_memory(server).cloned();
        self.kill_server(server);
        let memory = memory.filter(|memory| memory.is_formatted())?;
        if self.options.seeded_bug == Some(SeededBug("image-without-leases")) {
            for row in memory.get_lease_table(self.now).leases {
                let body = postcard::to_stdvec(&Call::Release { lease: row.id }).unwrap();
                let header = RequestHeader { body_length: body.len(), is_control: true };
                let frame = [&header.encode()[..], &body].concat();
                Connection::new(memory.clone()).handle_frame(&frame, self.now).unwrap();
            }
        }
        let file = tempfile::tempfile().expect("a temporary file can be created");
        memory.save_image(&file, None).expect("the image can be written");
        Some(Image { file, options: *memory.get_options(), was_used: Cell::new(false) })
    }

    /// Replaces the process at the address of `server`, if there is one, with one that starts from
    /// `image`, or empty.
    pub fn resume_server(&mut self, server: ServerId, image: Option<&Image>) {
        let Some(image) = image else { return self.restart_server(server) };
        tracing::info!(time = self.now.0, ?server, "resuming a server");
        self.kill_server(server);
        let memory = Memory::new(image.options, Incarnation(self.random.u64(1..)));
        let memory = memory.expect("the regions of a server can be mapped");
        memory.load_image(&image.file, None).expect("the image is intact");
        if image.was_used.replace(true) {
            self.fencing.forget_revocations(memory.get_info().incarnation);
        }
        self.servers[server.0].clock = Clock::new(self.now);
        self.servers[server.0].memory = Some(memory);
    }
}
