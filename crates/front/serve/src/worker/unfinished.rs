//! What earlier restores may have left without its group.
//!
//! Groups are given back last, so a restore that is killed gives none. A later restore of missing files would leave its files as
//! they are, closed to the web server. The earlier one's undo point says which paths it was to make.

use std::collections::BTreeMap;

use cairn_snapshot::read::SnapshotPath;

use super::UndoPoint;
use crate::text::Time;

/// The paths that the `failed` restores were to make, each with the time at which the last of those ended. They are in the order
/// of time. A point may have been removed since, to make room.
pub fn paths_of(failed: &[(Time, UndoPoint)]) -> BTreeMap<SnapshotPath, Time> {
    let opened = failed.iter().filter_map(|(ended, point)| Some((*ended, point.open(&[]).ok()?)));
    opened.flat_map(|(ended, saved)| saved.into_absent().map(move |path| (path, ended))).collect()
}
