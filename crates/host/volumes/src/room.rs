//! Stops a job before its snapshots fill a Btrfs, or a pool or quota of ZFS.
//!
//! These free a snapshot's room only once its files are closed, so it can't be given up while the backup goes on.

use std::{io, os::fd::OwnedFd, path::PathBuf, sync::Arc};

use cairn_core::{Error, Result, error};
use futures::channel::oneshot;
use rustix::fs::fstatvfs;

use crate::watcher::{LIMIT_PERCENT, Watcher};

/// A volume with less room than this counts as full.
const FULL_BYTES: u64 = 1 << 20;

/// Each of the `snapshots` comes with a path that it holds, and with its top, which tells the free room of its origin.
pub fn watch(snapshots: Vec<(PathBuf, Arc<OwnedFd>)>, alarm: oneshot::Sender<Error>) -> Result<Watcher> {
    let with_floor = |(path, top): (PathBuf, Arc<OwnedFd>)| {
        let room = fstatvfs(&top).map_err(io::Error::from)?;
        io::Result::Ok((floor(room.f_blocks, room.f_bavail, room.f_frsize), path, top))
    };
    let watched = snapshots.into_iter().map(with_floor).collect::<io::Result<Vec<_>>>()?;
    let mut alarm = Some(alarm);
    Watcher::start(move || {
        let short =
            watched.iter().find(|(floor, _, top)| fstatvfs(top).is_ok_and(|room| room.f_bavail < *floor));
        let Some((_, path, _)) = short else { return false };
        let cause = error!(
            Full,
            "stopped to free its snapshots, as the volume of {path:?} was running out of room for the host's writes; \
             make room there, or raise its quota"
        );
        alarm.take().map(|alarm| alarm.send(cause));
        true
    })
}

/// The free blocks below which the job stops, given those from when the snapshot was new. A volume that is nearly full
/// every night still gets its backup, unless it loses half of the rest meanwhile. One that was full already has nothing
/// to gain from a stop.
fn floor(all: u64, free: u64, block_bytes: u64) -> u64 {
    if free * block_bytes < FULL_BYTES { 0 } else { (all * (100 - LIMIT_PERCENT) / 100).min(free / 2) }
}

#[test]
fn only_room_that_runs_out_during_the_job_stops_it() {
    assert_eq!([500, 100, 40, 9, 3].map(|free| floor(1000, free, FULL_BYTES / 4)), [50, 50, 20, 4, 0]);
}
