//! What a restore may not destroy, whatever `--overwrite` says. See `journal/accountable-restores.md`.

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsStr,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_core::{Error, Result, ensure, error};
use cairn_format::surroundings::link_hash;
use cairn_snapshot::approach::{MAX_LINKS, real_path};
use cairn_snapshot::read::SnapshotPath;
use cairn_source::credentials::ClusterCredentials;
use cairn_source::inspect::Status;

use super::{
    aside::Leftovers,
    folder::Folder,
    place::{NameInFolder, Place},
    progress::Problem,
    write::Tools,
};

pub const OWN_KEY: &str = "left as it is, since Cairn keeps a key there";
pub const BEHIND_LINK: &str = "it lies behind a symlink that the backup isn't known to have followed; \
                               if that leads to the right folder, make that the target, with --strip-prefix";
pub const ONLY_ADDED: &str = "only missing files are restored there, since it is a symlink that the backup isn't known to have followed";
const FLAWED: &str = "not replaced, as the backup couldn't save it soundly; \
                      choose another snapshot, restore a copy, or add --despite-damage";
const MAY_BE_FLAWED: &str = "not replaced, as it may be one of the files that the backup couldn't save soundly, \
                             which are too many for it to name; choose another snapshot, restore a copy, or add --despite-damage";

/// The paths that the backup couldn't save soundly, as when they changed while it read them. They replace nothing.
#[derive(Clone, Default)]
pub struct Flawed {
    pub named: HashSet<SnapshotPath>,
    /// The snapshot had no room to name some.
    pub may_be_any: bool,
}

/// Leave to destroy what has a name. Only the checks here make one, and all that replaces or deletes in a folder takes one.
/// Writers are looked for in that very step, since one may come at any time.
pub struct Clearance(());

impl Clearance {
    /// A placeholder holds nothing that could be lost.
    pub(super) fn of_placeholder(folder: &Folder, name: &[u8], found: &Status) -> Option<Self> {
        folder.has_placeholder(name, found).then_some(Self(()))
    }
}

/// What the threads that enter folders must know.
#[derive(Default)]
pub struct Caution {
    /// It follows none of the symlinks that the target has.
    pub refuses_links: bool,
    /// It replaces and deletes files that programs are writing to.
    pub ignores_writers: bool,
    pub flawed: Flawed,
    /// See [`Surroundings::followed`](cairn_format::surroundings::Surroundings::followed).
    pub followed: BTreeSet<u64>,
    pub keys: KeyNames,
    pub leftovers: Arc<Leftovers>,
}

impl Caution {
    /// Fails if the snapshot's file of this name may replace nothing.
    pub fn ensure_sound(&self, folder: &Place, name: &[u8]) -> Result<()> {
        let Flawed { named, may_be_any } = &self.flawed;
        ensure!(named.is_empty() || !named.contains(&folder.path().join(name)), Io, "{FLAWED}");
        ensure!(!may_be_any, Io, "{MAY_BE_FLAWED}");
        Ok(())
    }

    /// All the checks of [`Tools::ensure_accounted_for`] but that of damage, for a file that has come during the restore.
    pub fn clear(&self, folder: &Place, name: &[u8]) -> Result<Clearance> {
        if self.keys.has(folder, name) {
            return Err(error!(Io, "{OWN_KEY}"));
        }
        if self.leftovers.keeps(folder, name) {
            return Err(error!(
                Io,
                "not replaced, as it may hold work that was done since a restore was killed"
            ));
        }
        if folder.is_behind_link() {
            return Err(error!(Io, "not replaced, as {BEHIND_LINK}"));
        }
        self.ensure_sound(folder, name).map(Clearance)
    }

    /// Whether the symlink that the target has in the place of `folder` may lead to data that the snapshot knows nothing of.
    /// `route` leads from the target to its end.
    pub fn doubts_link(&self, target: BorrowedFd, folder: &Place, route: Option<&[u8]>) -> bool {
        let absolute = |place: &Place| [b"/", place.path().relative()].concat();
        let is_recorded = |top: PathBuf| {
            let end = route.map(|route| PathBuf::from_iter(top.join(OsStr::from_bytes(route)).components()));
            end.is_some_and(|end| {
                self.followed.contains(&link_hash(&absolute(folder), end.as_os_str().as_bytes()))
            })
        };
        // It is the same folder, or lies in a copy where that lay in the original.
        let stands_for = folder.upwards().last().map(|root| OsStr::from_bytes(&absolute(root)).into());
        !real_path(target).into_iter().chain(stands_for).any(is_recorded)
    }
}

/// The names of Cairn's key files, and of the symlinks that lead there. Any other credential is known by its content.
#[derive(Clone, Default)]
pub struct KeyNames(HashSet<NameInFolder>, ClusterCredentials);

impl KeyNames {
    pub fn of(files: &[PathBuf], credentials: ClusterCredentials) -> Self {
        let mut names = Self(HashSet::new(), credentials);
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

    pub fn finds_credential(&self, folder: &Folder, name: &[u8]) -> bool {
        self.1.include_name(folder.as_fd(), name)
    }

    pub fn has(&self, folder: &Place, name: &[u8]) -> bool {
        let identity = folder.entered.get().map(|entered| entered.identity);
        self.0.iter().any(|(own, own_name)| Some(*own) == identity && own_name == name)
    }
}

impl Tools {
    /// From now on nothing is replaced, and what has been goes back. A pass that sets nothing aside has made sure otherwise.
    pub fn note_damage(&self, path: impl FnOnce() -> SnapshotPath, error: &Error) -> Result<()> {
        let Some(aside) = self.target.aside.get() else { return Ok(()) };
        self.damage.get_or_init(|| Problem { path: path(), error: error.clone() });
        aside.note_damage();
        aside.ensure_goes_on()
    }

    /// Fails if what the folder has under this name must stay.
    pub fn ensure_accounted_for(&self, folder: &Place, name: &[u8]) -> Result<Clearance> {
        let clearance = self.target.caution().clear(folder, name)?;
        match self.damage.get() {
            Some(damage) => Err(error!(
                Corrupt,
                "not replaced, as {} can't be read and this may be its last copy; exclude that, or add --despite-damage",
                damage.path
            )),
            None => Ok(clearance),
        }
    }
}
