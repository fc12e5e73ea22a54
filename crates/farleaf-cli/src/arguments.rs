//! Arguments that several commands share.

use std::time::Duration;

use bytesize::ByteSize;
use farleaf::{Options, OptionsError};

const MIN_CAPACITY: ByteSize = ByteSize::mib(16);

/// An argument is invalid. The exit status is 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct UsageError(pub(crate) String);

pub(crate) fn parse_size(text: &str) -> Result<u64, String> {
    let size = text.trim().parse::<ByteSize>();
    size.map(|size| size.as_u64()).map_err(|_| "expected a size such as 256MiB or 1.5GB".to_owned())
}

pub(crate) fn parse_capacity(text: &str) -> Result<u64, String> {
    match parse_size(text)? {
        byte_count if byte_count < MIN_CAPACITY.as_u64() => {
            Err(format!("{byte_count} bytes are below the minimum of 16MiB"))
        }
        byte_count => Ok(byte_count),
    }
}

pub(crate) fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(&text.trim().to_lowercase())
}

pub(crate) fn parse_address(text: &str) -> Result<String, OptionsError> {
    Options::new([text]).validate().map(|()| text.trim().to_owned())
}
