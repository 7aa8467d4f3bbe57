//! What the Read stage knows for a whole pass, and what it is asked for.

use std::sync::{Arc, LazyLock, OnceLock};

use cairn_format::tree::Extent;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use rustix::fs::FileType;

use super::{content::Allowance, credentials::Screen, fetch::Fetcher, pace::Pace};
use crate::{cut::Cutter, folder::Folder, report::Report, resume::Resumption, thin_images::ThinImages};
use cairn_source::{trust::Trust, unchanged::Lists};

pub struct Reader<'a> {
    pub trust: &'a Trust,
    pub cutter: &'a Cutter<'a>,
    pub report: &'a Report<'a>,
    pub(super) resumption: Option<Resumption<'a>>,
    /// Without them every changed file is read whole.
    pub(super) lists: Option<&'a Lists>,
    pub(super) fetcher: Fetcher,
    pub(super) cores: usize,
    pub pace: Pace<'a>,
    pub thin_images: ThinImages,
    pub(super) screen: OnceLock<Screen>,
    pub(super) allowance: LazyLock<Allowance>,
    /// Whether the spot check found a change, for each file with several names that it has read.
    pub(super) checked_links: Mutex<FxHashMap<(u64, u64), bool>>,
}

/// How hard a pass may read.
#[derive(Clone, Copy)]
pub struct Limits {
    pub cores: usize,
    pub bytes_per_second: Option<u64>,
}

impl<'a> Reader<'a> {
    pub fn new(
        trust: &'a Trust,
        cutter: &'a Cutter<'a>,
        limits: Limits,
        resumption: Option<Resumption<'a>>,
        lists: Option<&'a Lists>,
    ) -> Self {
        let report = cutter.report;
        // What is fetched ahead is paid for only when it is cut, so under a limit little may be.
        let fetcher = Fetcher::new(if limits.bytes_per_second.is_some() { 1 } else { limits.cores });
        let pace = Pace::new(limits.bytes_per_second, report);
        let allowance = LazyLock::new(Allowance::default as _);
        Self {
            trust,
            cutter,
            report,
            resumption,
            lists,
            fetcher,
            cores: limits.cores,
            pace,
            thin_images: ThinImages::default(),
            screen: OnceLock::new(),
            allowance,
            checked_links: Mutex::default(),
        }
    }
}

/// A name whose content must be read.
pub struct Wanted {
    pub folder: Arc<Folder>,
    pub name: Vec<u8>,
    /// The file that is read in its place.
    pub stand_in: Option<std::path::PathBuf>,
    /// What the name was found to be.
    pub file_type: FileType,
    pub follows_symlink: bool,
    /// The parent's content that it most likely resembles.
    pub old: Option<Extent>,
}
