//! All that a backup saves of each inode below a folder, found by reading everything.

use std::{
    collections::BTreeMap,
    fs::{File, Metadata},
    io::Read,
    os::unix::{
        ffi::OsStrExt,
        fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

use rustix::fs::{Dir, IFlags, ioctl_getflags, lgetxattr, llistxattr};

#[derive(Clone, Debug, PartialEq)]
struct State {
    path: PathBuf,
    /// Of the content or the names, and of the attributes.
    hash: blake3::Hash,
    stamp: [i64; 5],
}

#[derive(Clone, Debug, PartialEq)]
pub struct Picture(BTreeMap<u64, State>);

/// Reading through this changes nothing that a source could notice.
pub(crate) fn open_quietly(path: &Path) -> std::io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NOATIME).open(path)
}

/// The names in a folder in order, each with its inode.
pub(crate) fn names_in(folder: &Path) -> Vec<(PathBuf, u64)> {
    let entries = Dir::new(open_quietly(folder).unwrap()).unwrap().map(Result::unwrap);
    let entries = entries.filter(|entry| ![c".", c".."].contains(&entry.file_name()));
    let name = |entry: rustix::fs::DirEntry| {
        (folder.join(std::ffi::OsStr::from_bytes(entry.file_name().to_bytes())), entry.ino())
    };
    let mut names = Vec::from_iter(entries.map(name));
    names.sort();
    names
}

impl Picture {
    pub fn of(top: &Path) -> Self {
        let (mut states, mut waiting) = (BTreeMap::new(), vec![top.to_owned()]);
        while let Some(path) = waiting.pop() {
            let found = path.symlink_metadata().unwrap();
            let mut hash = attributes(&path, &found);
            if found.is_dir() {
                for (name, inode) in names_in(&path) {
                    hash.update(format!("{:?} {inode}", name.file_name()).as_bytes());
                    waiting.push(name);
                }
            } else if found.is_file() {
                let mut content = Vec::new();
                open_quietly(&path).unwrap().read_to_end(&mut content).unwrap();
                hash.update(&content);
            }
            let stamp =
                [found.ctime(), found.ctime_nsec(), found.mtime(), found.mtime_nsec(), found.size() as i64];
            states.insert(found.ino(), State { path, hash: hash.finalize(), stamp });
        }
        Self(states)
    }

    /// The inodes that both pictures have and that differ, each with one of its names. A new inode is found through its
    /// folder. A change that moved no stamp is left out, since no backup would see it.
    pub fn changed_since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = (u64, &'a Path)> {
        let has_changed = |inode, now: &State| {
            earlier.0.get(inode).is_some_and(|then| then.hash != now.hash && then.stamp != now.stamp)
        };
        self.0
            .iter()
            .filter(move |(inode, now)| has_changed(inode, now))
            .map(|(&inode, now)| (inode, &*now.path))
    }

    /// Whether some inode differs though its stamp doesn't.
    pub fn hides_a_change_since(&self, earlier: &Self) -> bool {
        let hides = |then: &State, now: &State| then.hash != now.hash && then.stamp == now.stamp;
        self.0.iter().any(|(inode, now)| earlier.0.get(inode).is_some_and(|then| hides(then, now)))
    }
}

fn attributes(path: &Path, found: &Metadata) -> blake3::Hasher {
    let flags =
        (found.is_dir() || found.is_file()).then(|| ioctl_getflags(open_quietly(path).unwrap()).unwrap());
    let (owner, mtime) = ((found.uid(), found.gid()), (found.mtime(), found.mtime_nsec()));
    let mut hash = blake3::Hasher::new();
    hash.update(
        format!("{:?}", (found.mode(), owner, found.nlink(), mtime, flags.map(|it| it & IFlags::NODUMP)))
            .as_bytes(),
    );
    let (mut names, mut value) = ([0; 1024], [0; 4096]);
    let len = llistxattr(path, &mut names[..]).unwrap();
    for name in names[..len].split(|&byte| byte == 0).filter(|name| !name.is_empty()) {
        let len = lgetxattr(path, name, &mut value[..]).unwrap();
        hash.update(name).update(&value[..len]);
    }
    hash
}
