//! Why an image cannot be used.

use std::io;

use crate::redo::MalformedLog;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ImageError {
    #[error("the image is damaged: {0}")]
    Damaged(String),
    #[error(
        "the image has version {version}, which this program cannot read. To keep its entries, \
         start the memory servers with the executable that saved it, and run `farleaf dump FILE` \
         with that executable. Then start memory servers of this version with another --data-dir, \
         and run `farleaf init` and `farleaf restore FILE` with this version; remove the file to \
         start empty"
    )]
    OtherVersion { version: u64 },
    #[error(
        "the image has a capacity of {capacity_bytes} bytes, which differs from the capacity of this \
         server, or it has other scratch slots; remove the file to start empty"
    )]
    OtherSize { capacity_bytes: u64 },
    #[error(
        "a server has resumed from it before, so it lacks the writes since then; remove the file to \
         start empty, or remove the directory `resumed` beside it to load it anyway"
    )]
    OldCopy,
    #[error(transparent)]
    Io(io::Error),
}

impl ImageError {
    pub(crate) fn damaged(reason: impl Into<String>) -> Self {
        Self::Damaged(reason.into())
    }
}

impl From<io::Error> for ImageError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::damaged("the file is truncated"),
            _ => Self::Io(error),
        }
    }
}

impl From<MalformedLog> for ImageError {
    fn from(error: MalformedLog) -> Self {
        Self::damaged(error.0)
    }
}
