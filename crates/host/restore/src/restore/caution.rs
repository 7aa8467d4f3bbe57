//! What a restore may not destroy, whatever `--overwrite` says. See `journal/accountable-restores.md`.

use std::{
    collections::{BTreeSet, HashSet},
    os::{
        fd::AsFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
};

use cairn_core::{Result, error};
use cairn_format::surroundings::link_hash;

use super::{
    detour::MAX_LINKS,
    folder::Folder,
    place::{NameInFolder, Place},
    write::Tools,
};
use crate::read::SnapshotPath;

pub const OWN_KEY: &str = "left as it is, since Cairn keeps a key there";
pub const BEHIND_LINK: &str = "it lies behind a symlink that the backup isn't known to have followed; \
                               if that leads to the right folder, make that the target, with --strip-prefix";
pub const ONLY_ADDED: &str = "only missing files are restored there, since it is a symlink that the backup isn't known to have followed";

/// What the threads that enter folders must know.
#[derive(Default)]
pub struct Caution {
    /// It follows none of the symlinks that the target has.
    pub refuses_links: bool,
    /// It replaces and deletes files that programs are writing to.
    pub ignores_writers: bool,
    /// The paths that the backup was given.
    pub named: BTreeSet<SnapshotPath>,
    /// See [`Surroundings::followed`](cairn_format::surroundings::Surroundings::followed).
    pub followed: BTreeSet<u64>,
    pub keys: KeyNames,
}

impl Caution {
    /// Whether the symlink that `parent` has in the place of `child` may lead to data that the snapshot knows nothing of.
    pub fn doubts_link(&self, parent: &Folder, child: &Place) -> rustix::io::Result<bool> {
        let path = child.path();
        let text = rustix::fs::readlinkat(parent.as_fd(), &*child.name, Vec::new())?;
        let hash = link_hash(&[b"/", path.relative()].concat(), text.as_bytes());
        Ok(self.named.contains(&path) && !self.followed.contains(&hash))
    }
}

/// The names of Cairn's key files, and of the symlinks that lead there.
#[derive(Clone, Default)]
pub struct KeyNames(HashSet<NameInFolder>);

impl KeyNames {
    pub fn of(files: &[PathBuf]) -> Self {
        let mut names = Self::default();
        files
            .iter()
            .filter(|file| file.symlink_metadata().is_ok())
            .for_each(|file| names.add(file, MAX_LINKS));
        names
    }

    fn add(&mut self, path: &Path, links_left: usize) {
        for way in path.ancestors().filter(|way| way.symlink_metadata().is_ok_and(|found| !found.is_dir())) {
            if let Some((above, name)) = way.parent().zip(way.file_name())
                && let Ok(folder) = above.metadata()
                && self.0.insert(((folder.dev(), folder.ino()), name.as_bytes().into()))
                && let (Ok(text), 1..) = (way.read_link(), links_left)
            {
                self.add(&above.join(text), links_left - 1);
            }
        }
    }

    pub fn has(&self, folder: &Place, name: &[u8]) -> bool {
        let identity = folder.entered.get().map(|entered| entered.identity);
        self.0.iter().any(|(own, own_name)| Some(*own) == identity && own_name == name)
    }
}

impl Tools {
    /// Fails if what the folder has under this name must stay.
    pub fn ensure_accounted_for(&self, folder: &Place, name: &[u8]) -> Result<()> {
        if self.target.caution().keys.has(folder, name) {
            return Err(error!(Io, "{OWN_KEY}"));
        }
        if folder.is_behind_link() {
            return Err(error!(Io, "not replaced, as {BEHIND_LINK}"));
        }
        // A guard lets only that go which its owner has saved.
        match self.damage.get().and_then(Option::as_ref).filter(|_| self.guard.is_none()) {
            Some(damage) => Err(error!(
                Corrupt,
                "not replaced, as {} can't be read and this may be its last copy; exclude that, or add --despite-damage",
                damage.path
            )),
            None => Ok(()),
        }
    }
}
