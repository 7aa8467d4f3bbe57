//! An exact description of a tree of files, made without any of Cairn's code, to compare restores against.

use std::{
    collections::{BTreeMap, HashMap},
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Detail {
    /// Names, kinds, bytes and link targets.
    Contents,
    /// Also modes, owners, times, hard links, extended attributes and device numbers.
    Everything,
}

/// Each path below the root, with a line that describes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Manifest(BTreeMap<PathBuf, String>);

impl Manifest {
    pub fn of(root: &Path) -> Result<Self> {
        Self::with(root, Detail::Everything)
    }

    pub fn with(root: &Path, detail: Detail) -> Result<Self> {
        let (mut lines, mut first_names) = (BTreeMap::new(), HashMap::new());
        let mut pending = vec![root.to_owned()];
        while let Some(path) = pending.pop() {
            let name = path.strip_prefix(root)?.to_owned();
            let stat = fs::symlink_metadata(&path).with_context(|| path.display().to_string())?;
            let mut line = if stat.is_dir() {
                let mut children =
                    fs::read_dir(&path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
                children.sort();
                pending.extend(children);
                "directory".to_owned()
            } else if stat.is_file() {
                format!(
                    "{} bytes, {}",
                    stat.len(),
                    blake3::Hasher::new().update_reader(fs::File::open(&path)?)?.finalize()
                )
            } else if stat.is_symlink() {
                format!("link to {:?}", fs::read_link(&path)?)
            } else {
                format!("device {}", stat.rdev())
            };
            if detail == Detail::Everything {
                let first_name = first_names.entry((stat.dev(), stat.ino())).or_insert_with(|| name.clone());
                line += &format!(
                    ", mode {:o}, owner {}:{}, time {}.{:09}, same as {first_name:?}, {:?}",
                    stat.mode(),
                    stat.uid(),
                    stat.gid(),
                    stat.mtime(),
                    stat.mtime_nsec(),
                    attributes(&path)?
                );
            }
            lines.insert(name, line);
        }
        Ok(Self(lines))
    }

    /// Equal digests mean equal manifests.
    pub fn digest(&self) -> String {
        blake3::hash(format!("{:?}", self.0).as_bytes()).to_string()
    }

    /// Fails with the first difference.
    pub fn expect_same(&self, found: &Self) -> Result<()> {
        match self.0.keys().chain(found.0.keys()).find(|path| self.0.get(*path) != found.0.get(*path)) {
            Some(path) => bail!(
                "{path:?} differs:\n  expected {:?}\n  found    {:?}",
                self.0.get(path),
                found.0.get(path)
            ),
            None => Ok(()),
        }
    }
}

fn attributes(path: &Path) -> Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let mut names = vec![0; rustix::fs::llistxattr(path, &mut [0u8; 0])?];
    if !names.is_empty() {
        rustix::fs::llistxattr(path, &mut names)?;
    }
    let attribute = |name: &[u8]| {
        let mut value = vec![0; 1 << 16];
        let len = rustix::fs::lgetxattr(path, OsStr::from_bytes(name), &mut value)?;
        Ok((name.to_vec(), value[..len].to_vec()))
    };
    names.split(|&byte| byte == 0).filter(|name| !name.is_empty()).map(attribute).collect()
}

/// The bytes that the files below `root` take on disk.
pub fn disk_usage(root: &Path) -> u64 {
    // Files may vanish under a running store.
    let Ok(stat) = fs::symlink_metadata(root) else { return 0 };
    match stat.is_dir() {
        true => {
            fs::read_dir(root).into_iter().flatten().flatten().map(|entry| disk_usage(&entry.path())).sum()
        }
        false => stat.len().min(stat.blocks() * 512),
    }
}

#[test]
fn a_changed_byte_time_or_hard_link_is_a_difference() -> Result<()> {
    let root = tempfile::tempdir()?;
    let (a, b) = (root.path().join("a"), root.path().join("b"));
    let write = |path: &Path, bytes: &str, nanos| -> Result<Manifest> {
        fs::write(path, bytes)?;
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(nanos);
        fs::File::open(path)?.set_modified(time)?;
        fs::File::open(root.path())?.set_modified(std::time::UNIX_EPOCH)?;
        Manifest::of(root.path())
    };
    write(&b, "one", 1)?;
    let original = write(&a, "one", 1)?;
    assert!(original.expect_same(&write(&a, "two", 1)?).is_err());
    assert!(original.expect_same(&write(&a, "one", 2)?).is_err());
    original.expect_same(&write(&a, "one", 1)?)?;
    fs::remove_file(&b)?;
    fs::hard_link(&a, &b)?;
    assert!(original.expect_same(&write(&a, "one", 1)?).is_err());
    Ok(())
}
