//! Standard input and output as files that fail if the parent process has closed them.
//!
//! Before `main`, the Rust runtime opens `/dev/null` for each closed standard descriptor. A closed
//! input would then read as empty, and a closed output would discard a dump without an error.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::Path;

#[used]
#[expect(unsafe_code, reason = "only a constructor runs before the Rust runtime")]
#[unsafe(link_section = ".init_array")]
static OCCUPY_CLOSED_DESCRIPTORS: extern "C" fn() = occupy_closed_descriptors;

/// Opens a directory for a closed standard input or output. It cannot be read or written, even
/// through `/dev/stdin`.
extern "C" fn occupy_closed_descriptors() {
    for descriptor in [libc::STDIN_FILENO, libc::STDOUT_FILENO] {
        #[expect(unsafe_code, reason = "a closed descriptor has no safe representation")]
        // SAFETY: The path is a C string, and `open` takes the lowest descriptor that nothing owns.
        unsafe {
            if libc::fcntl(descriptor, libc::F_GETFD) == -1 {
                libc::open(c"/".as_ptr(), libc::O_RDONLY);
            }
        }
    }
}

/// Opens `path`, or standard input if it is `-`.
pub(crate) fn open_input(path: &Path) -> io::Result<File> {
    match path.as_os_str() == "-" {
        true => duplicate_stream(io::stdin().as_fd(), "input"),
        false => File::open(path),
    }
}

pub(crate) fn open_standard_output() -> io::Result<File> {
    duplicate_stream(io::stdout().as_fd(), "output")
}

/// `Stdin` and `Stdout` take `EBADF` for a success, and a `File` does not.
fn duplicate_stream(descriptor: BorrowedFd<'_>, name: &str) -> io::Result<File> {
    let file = File::from(descriptor.try_clone_to_owned()?);
    match file.metadata()?.is_dir() {
        true => Err(io::Error::other(format!("standard {name} is closed, or is a directory"))),
        false => Ok(file),
    }
}
