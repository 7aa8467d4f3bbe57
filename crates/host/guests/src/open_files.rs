//! Which files this machine's processes have open.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::{FileTypeExt, MetadataExt},
    path::{Component, Path, PathBuf},
};

/// The link of each descriptor of the process with this folder in `/proc`, and the path that it shows.
fn of(process: &Path) -> impl Iterator<Item = (PathBuf, PathBuf)> + use<> {
    let links = fs::read_dir(process.join("fd")).into_iter().flatten().flatten().map(|entry| entry.path());
    links.filter_map(|link| fs::read_link(&link).ok().map(|shown| (link, shown)))
}

/// libvirt gives each QEMU nodes of its own for its devices.
fn identity(path: &Path) -> Option<(u64, u64)> {
    let found = path.metadata().ok()?;
    Some(if found.file_type().is_block_device() { (found.rdev(), 0) } else { (found.dev(), found.ino()) })
}

/// Only files of that name are looked at, since any other may lie on a share that doesn't answer. The kernel also knows of
/// writers under other names and in processes that this one can't see, but tells only root and the file's owner.
pub fn may_be_open(path: &Path) -> bool {
    let (Ok(real), Ok(file)) = (path.canonicalize(), fs::File::open(path)) else { return true };
    if cairn_sys::has_writers(file.into()).unwrap_or(true) {
        return true;
    }
    let mut all =
        fs::read_dir("/proc").into_iter().flatten().flatten().flat_map(|process| of(&process.path()));
    all.any(|(link, shown)| shown.file_name() == real.file_name() && identity(&link) == identity(&real))
}

/// The files of one QEMU. It may have changed its folder or its root since it opened them, and they may have been replaced.
#[derive(Default)]
pub struct Qemu {
    process: PathBuf,
    /// It is empty if Cairn can't look into the process.
    open: Vec<(PathBuf, PathBuf)>,
    /// It is Cairn's own storage daemon, and the guest is stopped.
    pub is_daemon: bool,
}

impl Qemu {
    /// The number may also be a proxy's, or come from another namespace.
    pub fn with_id(process: u64) -> Self {
        let process = PathBuf::from(format!("/proc/{process}"));
        let program = fs::read_link(process.join("exe")).unwrap_or_default();
        let is_qemu = ["qemu", "kvm"].iter().any(|name| program.to_string_lossy().contains(name));
        let open = of(&process).filter(|(_, shown)| is_qemu && shown.is_absolute()).collect();
        Self { open, process, is_daemon: false }
    }

    pub fn daemon(process: u32) -> Self {
        Self { is_daemon: true, ..Self::with_id(process.into()) }
    }

    /// A way to the file that QEMU has opened under this path.
    pub fn find(&self, path: &Path) -> Option<PathBuf> {
        if self.open.is_empty() {
            return path.is_absolute().then(|| path.into());
        }
        let named = identity(&match path.strip_prefix("/") {
            Ok(rest) => self.process.join("root").join(rest),
            Err(_) => self.process.join("cwd").join(path),
        });
        let names =
            Vec::from_iter(path.components().rev().take_while(|it| matches!(it, Component::Normal(_))));
        let ending = PathBuf::from_iter(names.iter().rev());
        let mut alike = BTreeMap::new();
        for (link, shown) in &self.open {
            let found = identity(link);
            if named.is_some() && found == named {
                return Some(link.clone());
            }
            if Path::new(shown.to_string_lossy().trim_end_matches(" (deleted)")).ends_with(&ending) {
                alike.insert(found, link);
            }
        }
        alike.pop_first().filter(|_| alike.is_empty()).map(|(_, link)| link.clone())
    }
}

#[test]
fn a_writer_that_no_list_of_open_files_shows_by_that_name_counts() {
    let folder = tempfile::tempdir().unwrap();
    let [image, other] = ["image", "other"].map(|name| folder.path().join(name));
    let writer = fs::File::create(&other).unwrap();
    fs::hard_link(&other, &image).unwrap();
    assert!(may_be_open(&image));
    drop(writer);
    assert!(!may_be_open(&image));
}
