//! What a snapshot doesn't cover, and `--delete` must therefore spare.

use std::collections::{HashMap, HashSet};

use cairn_core::{Result, ensure, error};
use cairn_format::{series::Contents, surroundings::Surroundings};
use cairn_snapshot::read::{Pinned, SnapshotPath};
use cairn_source::filter::Filter;
use rustix::io::Errno;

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
        let mut paths: Vec<_> = parse(flaws.chain(contents.losses.iter().map(|loss| &loss.path)))?;
        let no_key = format!("(os error {})", Errno::NOKEY.raw_os_error());
        for (path, _) in
            paths.iter_mut().zip(&contents.flaws).filter(|(_, flaw)| flaw.problem.ends_with(&no_key))
        {
            *path = above_scrambled_names(path.clone());
        }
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

/// Up to release 0.5.0, a backup entered a locked folder of fscrypt, and named its files by their scrambled names. Those are at
/// least 16 bytes in some form of Base64.
fn above_scrambled_names(mut path: SnapshotPath) -> SnapshotPath {
    let is_digit = |byte: &u8| byte.is_ascii_alphanumeric() || b"+,-_".contains(byte);
    while path.components().last().is_some_and(|name| name.len() >= 22 && name.iter().all(is_digit)) {
        path.pop();
    }
    path
}

fn parse<'a, All: FromIterator<SnapshotPath>>(paths: impl Iterator<Item = &'a Vec<u8>>) -> Result<All> {
    paths.map(|path| SnapshotPath::parse(path)).collect()
}

#[test]
fn a_flaw_with_a_scrambled_name_stands_for_its_whole_locked_folder() {
    let path = |text: &str| SnapshotPath::parse(text.as_bytes()).unwrap();
    let scrambled = "/home/ann/9FhTnVyV-3cGq_0kA1b2C3d4E5f6G7h8/AAAAAAAAAAAb0+,xYz12345";
    assert!(
        [scrambled, "/home/ann"].iter().all(|flaw| above_scrambled_names(path(flaw)) == path("/home/ann"))
    );
}
