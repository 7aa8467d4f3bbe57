//! What a snapshot doesn't cover, and `--delete` must therefore spare.

use std::collections::{HashMap, HashSet};

use cairn_core::{Result, ensure, error};
use cairn_format::{series::Contents, surroundings::Surroundings};
use cairn_source::filter::Filter;

use crate::read::{Pinned, SnapshotPath};

/// What the target may have the only copy of.
pub struct Unsaved {
    /// What the backup couldn't read or had lost, with all that is beneath it.
    pub(super) paths: Vec<SnapshotPath>,
    /// What it left out, with all that is beneath it but for named paths.
    pub(super) gaps: HashSet<SnapshotPath>,
    /// The mounts that it entered, each with its identity. It knows nothing of any other.
    pub(super) mounts: HashMap<SnapshotPath, Option<u64>>,
    /// See [`super::moved`]. They aren't removed, though the snapshot lacks them.
    pub(super) new_places: HashSet<SnapshotPath>,
    pub(super) filter: Filter,
}

impl Unsaved {
    /// It fails if the snapshot doesn't say. `contents` is all that the snapshot records of its flaws and losses.
    pub fn of(pinned: &Pinned, contents: &Contents) -> Result<Self> {
        let Surroundings { omissions, coverage, .. } = pinned.surroundings();
        // A restore takes no paths for `/`.
        let named = pinned.paths();
        let (omissions, coverage) = omissions.zip(coverage).filter(|_| !named.is_empty()).ok_or_else(|| {
            error!(
                Invalid,
                "this snapshot doesn't say what its backup left out, so --delete could remove the only copy of a file; \
                 restore without it, or into an empty folder"
            )
        })?;
        ensure!(
            pinned.details.flawed_files <= contents.flaws.len() as u64,
            Invalid,
            "--delete could remove files that the backup couldn't read, as this snapshot doesn't name them all; choose another"
        );
        let flaws = contents.flaws.iter().map(|flaw| &flaw.path);
        let paths: Vec<_> = parse(flaws.chain(contents.losses.iter().map(|loss| &loss.path)))?;
        let (mut gaps, filter): (HashSet<_>, _) =
            (parse(coverage.gaps.iter())?, Filter::from_record(omissions)?);
        // A marker that wasn't saved has still kept the rest of its folder out.
        let is_marker =
            |path: &&SnapshotPath| path.components().last().is_some_and(|name| filter.is_marker(name));
        let marked = gaps.iter().chain(&paths).filter(is_marker).map(SnapshotPath::parent);
        gaps.extend(Vec::from_iter(marked.filter(|folder| !named.contains(folder))));
        let mounts =
            coverage.mounts.iter().map(|(path, identity)| Ok((SnapshotPath::parse(path)?, *identity)));
        Ok(Self { paths, gaps, mounts: mounts.collect::<Result<_>>()?, new_places: HashSet::new(), filter })
    }
}

fn parse<'a, All: FromIterator<SnapshotPath>>(paths: impl Iterator<Item = &'a Vec<u8>>) -> Result<All> {
    paths.map(|path| SnapshotPath::parse(path)).collect()
}
