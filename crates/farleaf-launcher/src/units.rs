//! Parsers for the sizes and durations in the options of a node.

use std::time::Duration;

use bytesize::ByteSize;

const MIN_CAPACITY: ByteSize = ByteSize::mib(16);

/// Parses a size such as `256MiB` or `1.5GB`.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let size = text.trim().parse::<ByteSize>();
    size.map(|size| size.as_u64()).map_err(|_| "expected a size such as 256MiB or 1.5GB".to_owned())
}

/// Parses the capacity of a memory server, which is 16 MiB or more.
pub fn parse_capacity(text: &str) -> Result<u64, String> {
    match parse_size(text)? {
        byte_count if byte_count < MIN_CAPACITY.as_u64() => {
            Err(format!("{byte_count} bytes are below the minimum of 16MiB"))
        }
        byte_count => Ok(byte_count),
    }
}

/// Parses a duration such as `60s` or `1.5ms`.
pub fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    humantime::parse_duration(&text.trim().to_lowercase())
}
