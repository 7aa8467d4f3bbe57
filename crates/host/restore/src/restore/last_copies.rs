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

/// Each is sought in every file that is replaced, so any further damaged files aren't.
const MOST_SAMPLES: usize = 1000;

/// Something that the target lacks, and that can't be read.
pub struct Loss {
    pub problem: Problem,
    /// The first bytes that are missing, and their offset. A list that is lost doesn't say which they are.
    pub sample: Option<(u64, Region)>,
}

/// The losses that a trial has found. Only a file that is seen to have some of their bytes is kept. To keep every one in doubt
/// would fill the disk, and end the restore.
pub struct Damage {
    pub first: Problem,
    keys: HostKeys,
    /// One for each file.
    samples: Vec<(u64, Region)>,
    last_sampled: Option<SnapshotPath>,
}

impl Damage {
    pub fn note(damage: &mut Option<Self>, keys: &HostKeys, Loss { problem, sample }: Loss) {
        let path = Some(problem.path.clone());
        let new = || Self { first: problem, keys: *keys, samples: Vec::new(), last_sampled: None };
        let Self { samples, last_sampled, .. } = damage.get_or_insert_with(new);
        if let Some(sample) = sample.filter(|_| samples.len() < MOST_SAMPLES && *last_sampled != path) {
            samples.push(sample);
            *last_sampled = path;
        }
    }

    pub fn may_be_whole_in(&self, old: &Old) -> bool {
        self.samples.iter().any(|(offset, region)| old.has(&self.keys, *offset, region))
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

#[test]
fn only_a_file_that_has_the_missing_bytes_is_kept_however_much_is_lost() -> std::io::Result<()> {
    use cairn_format::{chunk::ChunkRef, keys::Key, tree::Extent};

    use super::{folder::Folder, target::Target};

    let (scene, keys, mut damage) = (tempfile::tempdir()?, HostKeys::new(Key([1; 32]), Key([2; 32])), None);
    let mut lose = |name: String, sample: Option<&[u8]>| {
        let region =
            |bytes: &[u8]| Extent { len: bytes.len() as u64, chunk: Some(ChunkRef::of_data(&keys, bytes)) };
        let (path, error) = (SnapshotPath::root().join(name.as_bytes()), cairn_core::error!(Corrupt, "lost"));
        let sample = sample.map(|bytes| (0, region(bytes).into()));
        Damage::note(&mut damage, &keys, Loss { problem: Problem { path, error }, sample });
    };
    lose("folder".into(), None);
    (0..2 * MOST_SAMPLES).for_each(|_| lose("film".into(), Some(b"frame")));
    lose("log".into(), Some(b"monday"));
    (0..2 * MOST_SAMPLES).for_each(|number| lose(number.to_string(), Some(b"photo")));
    std::fs::write(scene.path().join("log.1"), "monday, tuesday")?;
    std::fs::write(scene.path().join("page"), "defaced")?;
    let folder = Folder::enter_root(&Target::open(scene.path(), 0, None)?, &Place::root())?;
    let is_kept =
        |name: &str| damage.as_ref().unwrap().may_be_whole_in(&Old::find(&folder, name.as_bytes()).unwrap());
    assert_eq!(["log.1", "page"].map(is_kept), [true, false]);
    Ok(())
}
