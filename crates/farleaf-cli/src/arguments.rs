//! The parsers of argument values, and the error for an invalid one.

use farleaf::{Options, OptionsError};
pub(crate) use farleaf_launcher::units::{parse_capacity, parse_duration, parse_size};

/// An argument is invalid. The exit status is 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct UsageError(pub(crate) String);

pub(crate) fn parse_address(text: &str) -> Result<String, OptionsError> {
    Options::new([text]).validate().map(|()| text.trim().to_owned())
}
