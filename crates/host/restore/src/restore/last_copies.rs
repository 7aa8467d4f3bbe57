//! A file that the store has damaged may be whole in the target, under a name that the restore is about to give to another
//! file, as after a log's rotation. Such a copy is kept. See `journal/bugs/damaged-restore-overwrites-rotated-file.md`.

use std::{os::fd::AsFd, sync::Arc};

use cairn_core::Result;
use cairn_env::Env;
use cairn_format::{
    keys::HostKeys,
    tree::{Kind, Region, Time},
};
use cairn_source::inspect::Status;

use super::{
    old::Old,
    place::Place,
    progress::Problem,
    prune::follow,
    source::Steps,
    write::{Tools, Worker},
};
use crate::read::{Scope, SnapshotPath, Step};

/// Each is sought in every file that is replaced. Of any further ones, only the place counts.
const MOST_SAMPLES: usize = 1000;

/// Something that the target lacks, and that can't be read.
pub struct Loss {
    pub problem: Problem,
    /// The first bytes that are missing, and their offset. A list that is lost doesn't say which they are.
    pub sample: Option<(u64, Region)>,
    /// A copy has at least this size.
    pub least_bytes: u64,
}

/// All the losses that a trial has found.
pub struct Damage {
    pub first: Problem,
    keys: HostKeys,
    samples: Vec<(u64, Region)>,
    /// A file of this size may be a copy whatever its bytes.
    doubtful_bytes: u64,
}

impl Damage {
    pub fn note(damage: &mut Option<Self>, keys: &HostKeys, Loss { problem, sample, least_bytes }: Loss) {
        let new = || Self { first: problem, keys: *keys, samples: Vec::new(), doubtful_bytes: u64::MAX };
        let Self { samples, doubtful_bytes, .. } = damage.get_or_insert_with(new);
        match sample.filter(|_| samples.len() < MOST_SAMPLES) {
            Some(sample) => samples.push(sample),
            None => *doubtful_bytes = least_bytes.min(*doubtful_bytes),
        }
    }

    pub fn may_be_whole_in(&self, old: &Old) -> bool {
        old.status.file_type.is_file()
            && (old.status.size >= self.doubtful_bytes
                || self.samples.iter().any(|(offset, region)| {
                    old.status.size >= offset + region.len
                        && (old.file.is_none() || old.has(&self.keys, *offset, region))
                }))
    }
}

/// Follows a walk, and tells by sizes and times whether one of the snapshot's files may have taken another's name.
pub struct RenameFinder {
    scope: Scope,
    root: Arc<Place>,
    open: Vec<Arc<Place>>,
    /// The snapshot's entries that the target lacks as they are.
    differing: u64,
    /// Whether a file with some bytes would make way for any of them.
    replaces: bool,
}

impl RenameFinder {
    /// `prefix` is the folder that the target stands for.
    pub fn new(scope: Scope, prefix: &SnapshotPath) -> Self {
        Self { scope, root: Place::root_at(prefix), open: Vec::new(), differing: 0, replaces: false }
    }

    pub async fn run(self, env: &Env, tools: Arc<Tools>, steps: Steps) -> Result<bool> {
        let Self { differing, replaces, .. } = follow(env, tools, steps, self, Self::take, drop).await?;
        Ok(replaces && differing > 1)
    }

    /// The restore names the folders that can't be opened.
    fn take(&mut self, worker: &mut Worker, step: Step) -> Result<()> {
        if self.open.is_empty() {
            let _ = worker.enter_root(&self.root, None);
            self.open.push(self.root.clone());
        }
        match step {
            Step::Entry(entry) => {
                let folder = self.open.last().expect("the target is open").clone();
                let open = folder.is_entered().then(|| worker.folder(&folder).ok()).flatten();
                let old = open.and_then(|open| Status::at(open.as_fd(), &entry.name, false).ok());
                let differs = if let Kind::Directory(_) = entry.kind {
                    let place = folder.child(&entry.name, self.scope.enter(&entry.name));
                    let is_missing = worker.find_folder(&place).ok().flatten().is_none();
                    self.open.push(place);
                    is_missing
                } else {
                    old.is_none_or(|old| !seems_unchanged(&old, entry.size(), entry.mtime))
                };
                let makes_way = |old: Status| {
                    old.file_type.is_file()
                        && old.size > 0
                        && !worker.tools.overwrite.spares(&old, entry.mtime)
                };
                self.differing += u64::from(differs);
                self.replaces |= differs && old.is_some_and(makes_way);
            }
            Step::LostEntries(_) => self.differing += 1,
            Step::Leave => {
                self.open.pop();
                if !self.open.is_empty() {
                    self.scope.leave();
                }
            }
            Step::Piece(_) | Step::LostPiece(..) => {}
        }
        Ok(())
    }
}

/// Such a file is taken for a version of the one that has its name in the snapshot.
pub fn seems_unchanged(old: &Status, size: u64, mtime: Time) -> bool {
    old.mtime() == mtime && (!old.file_type.is_file() || old.size == size)
}
