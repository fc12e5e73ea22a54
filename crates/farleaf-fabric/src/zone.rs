//! The names of zones.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 32;

/// The name of a set of memory servers that can fail together, such as a rack or an availability zone.
///
/// A name has up to 32 ASCII letters, digits, `-`, `_` and `.`. Its letter case and the white space
/// around it are ignored.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Zone([u8; MAX_NAME_BYTES]);

/// The text is not the name of a [`Zone`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a zone name has 1 to {MAX_NAME_BYTES} ASCII letters, digits, '-', '_' and '.'")]
pub struct InvalidZone;

impl Zone {
    /// Returns the zone of the server at `index`, in a local cluster whose servers are spread over
    /// `zone_count` zones in turn. With a `zone_count` of 0 there is none.
    pub fn for_local_server(index: usize, zone_count: usize) -> Option<Self> {
        format!("zone-{}", index.checked_rem(zone_count)? + 1).parse().ok()
    }

    /// Returns the name, in lower case.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("a name is ASCII").trim_end_matches('\0')
    }
}

impl FromStr for Zone {
    type Err = InvalidZone;

    fn from_str(text: &str) -> Result<Self, InvalidZone> {
        let (name, mut bytes) = (text.trim().to_ascii_lowercase(), [0; MAX_NAME_BYTES]);
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_allowed) {
            return Err(InvalidZone);
        }
        bytes[..name.len()].copy_from_slice(name.as_bytes());
        Ok(Self(bytes))
    }
}

impl TryFrom<String> for Zone {
    type Error = InvalidZone;

    fn try_from(text: String) -> Result<Self, InvalidZone> {
        text.parse()
    }
}

impl From<Zone> for String {
    fn from(zone: Zone) -> Self {
        zone.as_str().to_owned()
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl fmt::Debug for Zone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_letter_case_and_surrounding_white_space() {
        assert_eq!(" US-East-1a\r\n".parse::<Zone>().unwrap().as_str(), "us-east-1a");
        assert_eq!("x".repeat(32).parse::<Zone>().unwrap().as_str().len(), 32);
    }

    #[test]
    fn rejects_other_names_from_users_and_from_peers() {
        for name in ["", " ", "rack 1", "a\"b", "a\0", "z\u{fc}rich", &"x".repeat(33)] {
            assert_eq!(name.parse::<Zone>(), Err(InvalidZone), "{name:?}");
            assert!(postcard::from_bytes::<Zone>(&postcard::to_stdvec(name).unwrap()).is_err());
        }
    }
}
