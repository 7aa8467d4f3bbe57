//! Real file systems for a [`Host`] to back up from.

pub use cairn_rig::{keep_mounts_private, shell, without_marks};

use super::*;

pub type Rig = cairn_rig::Rig<Host>;

impl cairn_rig::Host for Host {
    fn new() -> Self {
        Self::new()
    }

    fn mount_point(&self) -> &Path {
        self.source.path()
    }
}

pub fn markable_volume(kind: &str) -> Option<Rig> {
    cairn_rig::markable_volume(kind)
}

/// Returns once every change from now on gets a later time than any so far. The clock that stamps files may stand still for long.
pub fn next_tick() {
    cairn_walk::moment::Moment::now().wait_for_next_tick();
}

/// Runs a script in the middle of a backup, in a later tick than all that came before.
pub fn change_by(folder: &Path, script: &str) {
    next_tick();
    shell(folder, script).unwrap();
}
