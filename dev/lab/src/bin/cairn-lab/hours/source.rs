//! What one job saves, and how it changes between two backups.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cairn_lab::{
    fleet::{Content, Hosting, Large, noise, write},
    harness::{Client, Finished, Process},
    manifest::Detail,
    qcow::{Qcow, SAVED_AS},
};
use fastrand::Rng;

use super::{
    calendar::Hour,
    ideal::Ideal,
    restore::{Expected, Part},
    shape::Shape,
};

pub const BLOCK: usize = 4096;
pub const MIB: usize = 1 << 20;
const UPDATED_FILE_BYTES: usize = 32 << 10;

pub enum Source {
    Server {
        root: PathBuf,
        hosting: Hosting,
        update_files: usize,
    },
    /// `extents` has the numbers of the disk's mebibytes, the busiest first. The guest writes the share `written` of them each time.
    Guest {
        image: Image,
        extents: Vec<usize>,
        written: f64,
    },
}

pub enum Image {
    Exported(Qcow),
    Plain(PathBuf),
}

impl Image {
    fn write(&self, writes: &[(u64, usize)]) -> Result<()> {
        match self {
            Self::Exported(qcow) => qcow.write(writes),
            Self::Plain(path) => {
                let file = File::options().write(true).open(path)?;
                let write = |&(offset, len)| file.write_all_at(&noise(fastrand::u64(..), len), offset);
                Ok(writes.iter().try_for_each(write)?)
            }
        }
    }
}

impl Source {
    pub fn server(root: PathBuf, files: usize, table_bytes: usize, shape: &Shape) -> Result<Self> {
        let update_files = shape.update_files;
        let mut hosting = Hosting::new(&root, &root, fastrand::u64(..), files, Large::Tables, table_bytes);
        hosting.steps = shape.change_hours.get();
        hosting.advance(0)?;
        update(&root, update_files, 0)?;
        Ok(Self::Server { root, hosting, update_files })
    }

    pub fn guest(folder: PathBuf, mebibytes: usize, written: f64, is_plain: bool) -> Result<Self> {
        let qcow = Qcow::create(folder, &format!("head -c {mebibytes}M /dev/urandom >raw"))?;
        let image = if is_plain {
            Image::Plain(qcow.folder.join("raw"))
        } else {
            qcow.sh("qemu-img convert -f raw -O qcow2 raw disk; rm raw")?;
            Image::Exported(qcow)
        };
        let mut extents = Vec::from_iter(0..mebibytes);
        fastrand::shuffle(&mut extents);
        Ok(Self::Guest { image, extents, written })
    }

    /// For a guest, it returns the bytes of the blocks that have changed.
    pub fn change(&mut self, hour: &Hour) -> Result<Option<u64>> {
        match self {
            Self::Server { root, hosting, update_files } => {
                hosting.advance(hour.number)?;
                update(root, if hour.has_update { *update_files } else { 0 }, hour.number).map(|()| None)
            }
            Self::Guest { image, extents, written } => {
                let writes = writes(extents, *written);
                image.write(&writes)?;
                let blocks =
                    writes.iter().flat_map(|&(start, len)| (start..start + len as u64).step_by(BLOCK));
                Ok(Some((BTreeSet::from_iter(blocks).len() * BLOCK) as u64))
            }
        }
    }

    pub fn back_up(&mut self, host: &Client) -> Result<Finished> {
        match self {
            Self::Server { root: path, .. } | Self::Guest { image: Image::Plain(path), .. } => {
                host.start_backup(path, &[])?.wait()
            }
            Self::Guest { image: Image::Exported(qcow), .. } => {
                let job = qcow.folder.file_name().unwrap_or_default().to_string_lossy().into_owned();
                qcow.back_up_as(&job, host, Process::run)
            }
        }
    }

    /// Reads all of it, to learn what a snapshot of this moment must restore to, and what that adds to `ideal`.
    pub fn survey(&self, ideal: Option<&Ideal>) -> Result<Expected> {
        let read = |path: &Path, saved_as: &Path, detail| {
            ideal.iter().try_for_each(|ideal| ideal.add(path))?;
            Part::of(path, saved_as, detail)
        };
        let (whole, account) = match self {
            Self::Server { root, .. } => {
                let home = root.join("home/customer0");
                (read(root, root, Detail::Everything)?, Some(Part::of(&home, &home, Detail::Everything)?))
            }
            Self::Guest { image: Image::Plain(path), .. } => (read(path, path, Detail::Contents)?, None),
            Self::Guest { image: Image::Exported(qcow), .. } => {
                qcow.sh("qemu-img convert -f qcow2 -O raw disk raw")?;
                let raw = qcow.folder.join("raw");
                let whole = read(&raw, SAVED_AS.as_ref(), Detail::Contents)?;
                fs::remove_file(raw)?;
                (whole, None)
            }
        };
        Ok(Expected { whole, account })
    }
}

/// Every server gets the same bytes for the same version.
fn update(root: &Path, files: usize, version: u64) -> Result<()> {
    let mut rng = Rng::with_seed(version);
    (0..files).try_for_each(|file| {
        let path = root.join(format!("usr/lib/package{}/file{file}", file / 20));
        write(&path, &Content::Binary.bytes(&mut rng, UPDATED_FILE_BYTES))
    })
}

/// Offsets and lengths. Half of the bytes are in runs of 16 to 256 KiB, and the rest in lone blocks.
pub fn writes(extents: &[usize], share: f64) -> Vec<(u64, usize)> {
    let total = ((extents.len() * MIB / BLOCK) as f64 * share).ceil() as usize;
    let (mut writes, mut written) = (Vec::new(), 0);
    while written < total {
        let blocks = (total / 2).saturating_sub(written).clamp(1, 4 << fastrand::usize(..5));
        let extent = extents[(extents.len() as f64 * fastrand::f64().powi(4)) as usize];
        let offset = extent * MIB + fastrand::usize(..=MIB / BLOCK - blocks) * BLOCK;
        writes.push((offset as u64, blocks * BLOCK));
        written += blocks;
    }
    writes
}
