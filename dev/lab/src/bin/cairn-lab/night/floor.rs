//! The least that a night can cost its disk: the blocks that must be read, once each, in the order they lie in.
//!
//! The necessary calls run at full speed while the disk logs its reads. Those are then sorted and replayed.

use std::{
    collections::HashMap,
    fs::{self, File, Metadata},
    hash::{DefaultHasher, Hasher},
    io::Read,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::Result;
use cairn_lab::{
    parallel,
    spindle::{Spindle, Work},
};
use rustix::fs::{Advice, OFlags, fadvise};

/// A chunk's size, which is the least that is read round a changed byte.
const PIECE_BYTES: usize = 64 << 10;
const LARGE_BYTES: u64 = 1 << 20;
const REQUEST_BYTES: u64 = 1 << 20;
const REQUESTS_AT_ONCE: usize = 16;
const ALIGNMENT: usize = 4096;

/// A file's modification time and size.
type Written = (i64, i64, u64);

/// For each inode, when it was written and, if it is large, a hash of each piece.
#[derive(Default)]
pub struct State(HashMap<u64, (Written, Vec<u64>)>);

/// The files that are new or were written to, each with the ranges that differ.
pub struct Changes(Vec<(PathBuf, Vec<Range<u64>>)>);

#[derive(Clone, Copy)]
pub enum Floor {
    /// All inodes and folders, and each changed file whole.
    ChangedFiles,
    /// The same, but of a large file only the changed pieces.
    ChangedPieces,
    AllFiles,
}

fn walk(folder: &Path, each: &mut impl FnMut(PathBuf, Metadata) -> Result<()>) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let (path, stat) = entry.and_then(|entry| Ok((entry.path(), entry.metadata()?)))?;
        if stat.is_dir() {
            walk(&path, each)?;
        } else if stat.is_file() {
            each(path, stat)?;
        }
    }
    Ok(())
}

/// Reading ahead would add blocks that nobody needs.
fn read(path: &Path, ranges: &[Range<u64>]) -> Result<()> {
    let (file, mut buffer) = (File::open(path)?, Vec::new());
    fadvise(&file, 0, None, Advice::Random)?;
    for range in ranges {
        for start in range.clone().step_by(REQUEST_BYTES as usize) {
            buffer.resize(REQUEST_BYTES.min(range.end - start) as usize, 0);
            file.read_exact_at(&mut buffer, start)?;
        }
    }
    Ok(())
}

impl State {
    /// A file that was only renamed doesn't count as changed.
    pub fn update(&mut self, root: &Path) -> Result<Changes> {
        let (old, mut changes) = (std::mem::take(&mut self.0), Vec::new());
        walk(root, &mut |path, stat| {
            let (written, whole) = ((stat.mtime(), stat.mtime_nsec(), stat.len()), 0..stat.len());
            let (was_written, old_hashes) = old.get(&stat.ino()).cloned().unwrap_or_default();
            let mut hashes = Vec::new();
            if written == was_written {
                hashes = old_hashes;
            } else if stat.len() < LARGE_BYTES {
                changes.push((path, vec![whole]));
            } else {
                let (mut file, mut piece, mut ranges) = (File::open(&path)?, Vec::new(), Vec::new());
                for start in whole.step_by(PIECE_BYTES) {
                    piece.clear();
                    (&mut file).take(PIECE_BYTES as u64).read_to_end(&mut piece)?;
                    let mut hasher = DefaultHasher::new();
                    hasher.write(&piece);
                    if old_hashes.get(hashes.len()) != Some(&hasher.finish()) {
                        ranges.push(start..start + piece.len() as u64);
                    }
                    hashes.push(hasher.finish());
                }
                changes.push((path, ranges));
            }
            self.0.insert(stat.ino(), (written, hashes));
            Ok(())
        })?;
        Ok(Changes(changes))
    }
}

impl Floor {
    pub fn name(self) -> &'static str {
        match self {
            Self::ChangedFiles => "floor: changed files",
            Self::ChangedPieces => "floor: changed pieces",
            Self::AllFiles => "floor: all files",
        }
    }

    pub fn measure(self, disk: &Spindle, root: &Path, changes: &Changes) -> Result<Work> {
        let whole = |path: &Path| read(path, std::slice::from_ref(&(0..path.metadata()?.len())));
        disk.remount()?;
        let reads = disk.reads_of(|| match self {
            Self::AllFiles => walk(root, &mut |path, _| whole(&path)),
            Self::ChangedFiles | Self::ChangedPieces => {
                walk(root, &mut |_, _| Ok(()))?;
                changes.0.iter().try_for_each(|(path, ranges)| match self {
                    Self::ChangedPieces => read(path, ranges),
                    _ => whole(path),
                })
            }
        })?;
        let device =
            File::options().read(true).custom_flags(OFlags::DIRECT.bits() as i32).open(disk.device())?;
        let replay = |request: &Range<u64>| {
            let len = (request.end - request.start) as usize;
            let mut buffer = vec![0u8; len + ALIGNMENT];
            let start = buffer.as_ptr().align_offset(ALIGNMENT);
            Ok(device.read_exact_at(&mut buffer[start..][..len], request.start)?)
        };
        let requests = in_disk_order(reads);
        Ok(disk.modelled(|| parallel::map(&requests, REQUESTS_AT_ONCE, replay))?.1)
    }
}

/// Joins what touches, up to the largest request.
fn in_disk_order(mut reads: Vec<Range<u64>>) -> Vec<Range<u64>> {
    reads.sort_by_key(|read| read.start);
    let mut requests = Vec::<Range<u64>>::new();
    for read in reads {
        match requests.last_mut() {
            Some(last) if read.end <= last.end => {}
            Some(last) if read.start <= last.end && read.end - last.start <= REQUEST_BYTES => {
                last.end = read.end
            }
            last => {
                let start = last.map_or(0, |last| last.end).max(read.start);
                requests.push(start..read.end);
            }
        }
    }
    requests
}

#[test]
fn each_block_is_asked_for_once() {
    const LARGEST: u64 = REQUEST_BYTES;
    let reads = vec![90..LARGEST + 80, 0..8, 4..16, 4..8, 16..20, 40..50, 60..100];
    assert_eq!(in_disk_order(reads), [0..20, 40..50, 60..100, 100..LARGEST + 80]);
}
