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

/// Rots a node's shards and index tables. A rotten ledger would count as an old disk, so it is spared.
pub fn rot_node(node: &Path) -> Result<u64> {
    Ok(rot(&node.join("data/store"))? + rot(&node.join("data/index"))?)
}

/// Changes bytes in about half of the files under `folder`, which may be in use. Returns how many bytes.
pub fn rot(folder: &Path) -> Result<u64> {
    let mut flips = 0;
    for path in unless_gone(list(folder))? {
        if path.is_dir() {
            flips += rot(&path)?;
        } else if fastrand::bool() {
            flips += unless_gone(rot_file(&path))?;
        }
    }
    Ok(flips)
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
