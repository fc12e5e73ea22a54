//! The format levels of a pool.

use serde::{Deserialize, Serialize};

/// Selects the formats that the programs of a pool may write. A pool has one level, which only an
/// upgrade raises. A release supports the level of the previous one, so it runs beside that release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FormatLevel(pub u32);

impl FormatLevel {
    /// The level of the pools that Farleaf 0.5.0 has created.
    pub const LEVEL_3: Self = Self(3);
    /// The first level with rolling upgrades.
    pub const LEVEL_4: Self = Self(4);
    /// It adds the formats that docs/reference/formats.md lists, such as direct batches and shorter messages.
    pub const LEVEL_5: Self = Self(5);
    /// The highest level that this release supports. A new pool has it if all of its servers do.
    pub const LATEST: Self = Self::LEVEL_5;

    /// Returns the level that an upgrade from this one reaches.
    pub const fn get_next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Default for FormatLevel {
    fn default() -> Self {
        Self::LATEST
    }
}

impl std::fmt::Display for FormatLevel {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}
