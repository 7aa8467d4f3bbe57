//! The least time that a host's two cores and its disk need for what has changed.

use std::path::Path;

use anyhow::Result;
use cairn_lab::fleet::Content;

use super::report::Run;
use crate::data_paths::floors::{Floors, SAMPLE_BYTES};

const CORES: f64 = 2.0;
const READ_BYTES_A_SECOND: f64 = 500e6;

/// The processor seconds for a GB, on this machine.
pub struct HostFloor(f64);

impl HostFloor {
    /// It is the mean for the kinds of data that the fleet writes.
    pub fn measure(folder: &Path) -> Result<Self> {
        let (kinds, sample) = ([Content::Text, Content::Binary, Content::Media], folder.join("sample"));
        let cost = |kind: Content| {
            std::fs::write(&sample, kind.bytes(&mut fastrand::Rng::new(), SAMPLE_BYTES))?;
            Ok(Floors::measure(&sample)?.first_backup)
        };
        Ok(Self(kinds.into_iter().map(cost).sum::<Result<f64>>()? / kinds.len() as f64))
    }

    pub fn seconds(&self, run: &Run) -> f64 {
        run.bytes_changed as f64 * (self.0 / 1e9 / CORES).max(1.0 / READ_BYTES_A_SECOND)
    }
}
