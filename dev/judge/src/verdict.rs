//! Makes one change in each round, and sees whether a source names every inode that it has changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    os::fd::AsFd,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use cairn_changes::{Ask, Changes, Follower, Inodes, Sources, Token};
use rustix::time::{ClockId, clock_gettime};

use crate::{Picture, Tree, WAYS, calls::empty_xfs_log, picture::open_quietly};

#[derive(Debug, Default)]
pub struct Verdict {
    /// For each way, in how many rounds the source lacked an inode.
    pub missed: BTreeMap<&'static str, u64>,
    /// The ways that changed something and moved its stamp.
    pub effective: BTreeSet<&'static str>,
    pub changed_inodes: u64,
    pub named_inodes: u64,
}

impl Verdict {
    /// The ways that should move a stamp and have changed nothing.
    pub fn idle(&self) -> Vec<&'static str> {
        WAYS.iter()
            .filter(|way| way.moves_stamp && !self.effective.contains(way.name))
            .map(|way| way.name)
            .collect()
    }
}

/// Returns once any change will get a later ctime than those before.
pub fn wait_a_tick() {
    let now = clock_gettime(ClockId::Realtime);
    while clock_gettime(ClockId::RealtimeCoarse) <= now {
        thread::sleep(Duration::from_millis(1));
    }
}

/// Tries each way this many times. `source` gives the inodes that have changed since its last call.
pub fn judge(tree: &mut Tree, times: usize, mut source: impl FnMut() -> Inodes) -> Verdict {
    let (mut verdict, mut earlier) = (Verdict::default(), Picture::of(&tree.top));
    let top = open_quietly(&tree.top).unwrap();
    for _ in 0..times {
        for way in &WAYS {
            // As when a backup reads a file, its mapped pages become clean. What the source has to say of the sync and of
            // earlier rounds is dropped, so that it can't pass for this change.
            rustix::fs::syncfs(&top).unwrap();
            empty_xfs_log(&top);
            wait_a_tick();
            source();
            // The file that was drawn may not do for this way.
            let _ = (0..10).any(|_| tree.change(way));
            // A scan names an inode that is fresh or in XFS's log, whatever its print. That mustn't be why it always passes.
            if tree.rng.u8(..4) == 0 {
                empty_xfs_log(&top);
            }
            if tree.rng.u8(..4) > 0 {
                wait_a_tick();
            }
            let (named, now) = (source(), Picture::of(&tree.top));
            assert!(
                !way.moves_stamp || !now.hides_a_change_since(&earlier),
                "{} has moved no stamp",
                way.name
            );
            let changed = Inodes::from_iter(now.changed_since(&earlier).map(|(inode, _)| inode));
            verdict.effective.extend((!changed.is_empty()).then_some(way.name));
            if !changed.is_subset(&named) {
                *verdict.missed.entry(way.name).or_default() += 1;
            }
            (verdict.changed_inodes, verdict.named_inodes) =
                (verdict.changed_inodes + changed.len(), verdict.named_inodes + named.len());
            earlier = now;
        }
    }
    verdict
}

/// Asks the sources as the backups of one job would, and saves nothing.
pub struct Job {
    pub sources: Sources,
    pub folder: PathBuf,
    pub token: Option<Token>,
}

impl Job {
    pub fn new(sources: &Sources, folder: &Path) -> Self {
        Self { sources: sources.clone(), folder: folder.into(), token: None }
    }

    /// A backup that hasn't committed yet.
    pub fn begin(&self) -> (Follower, Changes) {
        let folder = File::open(&self.folder).unwrap();
        self.sources.begin(Ask {
            folder: folder.as_fd(),
            snapshot_of: None,
            parent: self.token.as_ref(),
            files: Some(u64::MAX),
        })
    }

    pub fn back_up(&mut self) -> Changes {
        let (follower, changes) = self.begin();
        self.token = Some(follower.token());
        changes
    }
}
