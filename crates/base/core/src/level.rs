//! Format levels. A release that changes what is stored adds one, and writes it only once the cluster allows it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A set of formats and ledger commands. A build reads every level up to [`Level::NEWEST`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(pub u8);

impl Level {
    /// What the first release wrote.
    pub const FIRST: Self = Self(1);
    /// What 0.2.0 wrote.
    pub const SECOND: Self = Self(2);
    /// What 0.3.0 wrote.
    pub const THIRD: Self = Self(3);
    /// What 0.4.0 wrote.
    pub const FOURTH: Self = Self(4);
    /// What 0.5.0 wrote. It is the first with [numbered fields](crate::numbered).
    pub const FIFTH: Self = Self(5);
    /// What 0.6.0 wrote. It adds numbered fields to level 5's encodings.
    pub const SIXTH: Self = Self(6);
    /// What 0.7.0 wrote. It adds more numbered fields.
    pub const SEVENTH: Self = Self(7);
    /// It stores the ledger's largest tables packed, and may change until 0.8.0 is released.
    pub const EIGHTH: Self = Self(8);
    /// The lowest level at which this build serves a store. It migrates an older one first.
    pub const FLOOR: Self = Self::SIXTH;
    /// The highest level that this build supports.
    pub const NEWEST: Self = Self::EIGHTH;
}

/// Data that names no level is from the first release.
impl Default for Level {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// What a program tells the cluster of itself.
#[derive(Clone, Debug, PartialEq, Eq, crate::Numbered)]
pub struct Build {
    pub version: String,
    /// The highest level that it supports.
    pub level: Level,
}

impl Build {
    pub const VERSION: &str = env!("CARGO_PKG_VERSION");

    pub fn this() -> Self {
        Self { version: Self::VERSION.into(), level: Level::NEWEST }
    }

    /// A host may say anything, and the ledger keeps it for terminals and metrics.
    pub fn is_plausible(&self) -> bool {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b".-+".contains(&byte);
        (1..=32).contains(&self.version.len()) && self.version.bytes().all(is_plain)
    }
}
