//! What a backup says of each disk.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::late_check::Unchecked;

#[derive(Clone, Debug, Default, Serialize)]
pub struct DiskReport {
    pub name: String,
    /// Its size.
    pub bytes: u64,
    /// Its size without the sections that are all zeros. Smaller holes come and go with the page cache.
    #[serde(skip)]
    pub bytes_of_data: u64,
    /// A second reading gave other bytes.
    #[serde(skip)]
    pub is_torn: bool,
    /// What its spot check has left for after the commit.
    #[serde(skip)]
    pub(super) unchecked: Unchecked,
    #[serde(skip)]
    pub has_late_check: bool,
    /// What its bitmap marks, if that was used.
    pub bytes_marked: Option<u64>,
    /// Without `bytes_checked`.
    pub bytes_read: u64,
    /// What was read only to check the bitmap.
    pub bytes_checked: u64,
    /// The blocks that were saved as changed.
    pub bytes_changed: u64,
    /// Why no bitmap was used.
    pub read_whole: Option<Reason>,
}

/// Why all of a disk is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    NoParent,
    Forced,
    ParentInDoubt,
    Resized,
    NoBitmap,
    BitmapNotExported,
    UnmarkedZeros,
    UnmarkedEnd,
    ChangeMissed,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoParent => "it has no earlier snapshot",
            Self::Forced => "--force was given",
            Self::ParentInDoubt => "its last snapshot may be damaged or out of reach",
            Self::Resized => "its size has changed",
            Self::NoBitmap => "no bitmap is known to have all changes since its last snapshot",
            Self::BitmapNotExported => "its export lacks the bitmap",
            Self::UnmarkedZeros => "some of it has become zeros without its bitmap showing that",
            Self::UnmarkedEnd => {
                "the end of its data has changed unmarked, as after shrinking it and growing it back"
            }
            Self::ChangeMissed => "some of it has changed without its bitmap showing that",
        })
    }
}
