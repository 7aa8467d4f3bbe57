//! What can happen to a node's disk or a client's cache.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};

/// One byte in each such stretch of a rotten file is changed.
const BYTES_A_FLIP: u64 = 256 << 10;

pub fn replace_with_copy(target: &Path, source: &Path) -> Result<()> {
    if target.exists() {
        fs::remove_dir_all(target)?;
    }
    ensure!(Command::new("cp").arg("-a").args([source, target]).status()?.success(), "can't copy {source:?}");
    Ok(())
}

/// Puts an empty folder in the place of one that may be in use. The old files are cut short first, since a node
/// could go on reading those that it has open.
pub fn swap_for_empty(disk: &Path) -> Result<()> {
    swap(disk, || fs::create_dir(disk))
}

/// Like `swap_for_empty`, but the new folder is a copy of `source`.
pub fn swap_for_copy(disk: &Path, source: &Path) -> Result<()> {
    let copy = disk.with_extension("next");
    replace_with_copy(&copy, source)?;
    swap(disk, || fs::rename(&copy, disk))
}

/// Unlike a swap, this leaves the file whole for a node that has it open, so that its writes and syncs succeed.
pub fn delete_a_volume(disks: &[PathBuf]) -> Result<()> {
    let all = disks.iter().map(|disk| volumes(disk)).collect::<io::Result<Vec<_>>>()?.concat();
    Ok(fastrand::choice(all).map_or(Ok(()), |volume| unless_gone(fs::remove_file(volume)))?)
}

/// The files that hold a disk's shards.
pub fn volumes(disk: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = unless_gone(list(&disk.join("volumes")))?;
    files.retain(|file| file.extension().is_some_and(|extension| extension == "volume"));
    Ok(files)
}

fn swap(disk: &Path, put_new: impl FnOnce() -> io::Result<()>) -> Result<()> {
    let old = disk.with_extension("dead");
    fs::rename(disk, &old)?;
    put_new()?;
    each_file(&old, &mut |path| File::options().write(true).open(path)?.set_len(0))?;
    // The node may still be adding files.
    while fs::remove_dir_all(&old).is_err_and(|error| error.kind() == ErrorKind::DirectoryNotEmpty) {}
    Ok(())
}

/// Rots all that a node keeps in `data` and `disks`. A rotten ledger would count as an old disk, so it is spared.
pub fn rot_node(node: &Path) -> Result<u64> {
    let mut folders = unless_gone(list(&node.join("data")))?;
    folders.retain(|folder| folder.is_dir() && !folder.ends_with("ledger"));
    folders.iter().chain([&node.join("disks")]).map(|folder| rot(folder)).sum()
}

/// Changes bytes in about half of the files under `folder`, which may be in use. Returns how many bytes.
pub fn rot(folder: &Path) -> Result<u64> {
    let mut flips = 0;
    each_file(folder, &mut |path| {
        flips += if fastrand::bool() { rot_file(path)? } else { 0 };
        Ok(())
    })?;
    Ok(flips)
}

fn each_file(folder: &Path, change: &mut impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    for path in unless_gone(list(folder))? {
        if path.is_dir() { each_file(&path, change)? } else { unless_gone(change(&path))? }
    }
    Ok(())
}

fn list(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect()
}

fn rot_file(path: &Path) -> io::Result<u64> {
    let file = File::options().read(true).write(true).open(path)?;
    let len = file.metadata()?.len();
    for start in (0..len).step_by(BYTES_A_FLIP as usize) {
        let (offset, mut byte) = (fastrand::u64(start..len.min(start + BYTES_A_FLIP)), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ fastrand::u8(1..)], offset)?;
    }
    Ok(len.div_ceil(BYTES_A_FLIP))
}

/// A running node removes and shortens its files.
fn unless_gone<T: Default>(outcome: io::Result<T>) -> io::Result<T> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof) => {
            Ok(T::default())
        }
        outcome => outcome,
    }
}
