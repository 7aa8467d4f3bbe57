//! A seeded fleet of hosts whose files change night by night, as `docs/performance.md` describes it.

mod content;
mod databases;
mod disk_map;
pub mod guest;
mod hosting;
mod mail;
mod servers;

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use fastrand::Rng;

pub use self::{
    content::{Content, noise, zipf},
    hosting::{Hosting, Large},
    servers::{Role, Server, servers},
};

/// The share of each kind of data that changes in a night.
const CHANGE: f64 = 0.035;
const FILES_PER_PACKAGE: usize = 20;
const FILES_PER_FOLDER: usize = 16;
const MIN_FILES: usize = 40;
const MEDIAN_FILE_BYTES: f64 = 2560.0;
const DATABASE_BYTES_PER_FILE: usize = 4096;
const DATABASE_WRITE_BYTES: usize = 16 << 10;
/// Big files are made in pieces, to keep this process small.
const PIECE_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub struct Fleet {
    pub root: PathBuf,
    pub seed: u64,
    pub hosts: usize,
    /// The mean number of files on a host. Each brings about 14 KB.
    pub mean_files: usize,
}

#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    pub path: PathBuf,
    pub files: usize,
    number: u64,
    fleet_seed: u64,
}

impl Fleet {
    /// The hosts, in the order that they start their backups. Their sizes follow Zipf's law.
    pub fn hosts(&self) -> Vec<Host> {
        let harmonic: f64 = (1..=self.hosts).map(|rank| 1.0 / rank as f64).sum();
        let largest = (self.hosts * self.mean_files) as f64 / harmonic;
        let host = |rank: usize| {
            let name = format!("host{rank:05}");
            let files = ((largest / rank as f64) as usize).max(MIN_FILES);
            Host { path: self.root.join(&name), name, files, number: rank as u64, fleet_seed: self.seed }
        };
        let mut hosts: Vec<Host> = (1..=self.hosts).map(host).collect();
        Rng::with_seed(self.seed).shuffle(&mut hosts);
        hosts
    }
}

impl Host {
    /// Makes the changes of one night. Night 0 creates the host, and the others must follow in order.
    pub fn advance(&self, night: u64) -> Result<()> {
        let mut rng = self.dice("night", self.number, night);
        self.update_packages(night)?;
        self.update_documents(&mut rng, night)?;
        self.update_media(&mut rng, night)?;
        self.update_logs(&mut rng, night)?;
        self.update_database(&mut rng, night)
    }

    fn dice(&self, purpose: &str, subject: u64, night: u64) -> Rng {
        let hash = blake3::hash(format!("{} {purpose} {subject} {night}", self.fleet_seed).as_bytes());
        Rng::with_seed(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }

    /// Half of the files. Popular packages are on most hosts, and an update reaches them all on one night.
    fn update_packages(&self, night: u64) -> Result<()> {
        let (mut choice, count) = (self.dice("packages", self.number, 0), self.files / 2 / FILES_PER_PACKAGE);
        let mut packages = std::collections::BTreeSet::new();
        while packages.len() < count {
            packages.insert(zipf(&mut choice, count * 3));
        }
        for package in packages {
            let mut rng = self.dice("package", package as u64, night);
            if night == 0 || rng.f64() < CHANGE {
                for file in 0..FILES_PER_PACKAGE {
                    let (folder, content) =
                        if file % 3 == 0 { ("lib", Content::Binary) } else { ("share", Content::Text) };
                    let len = file_size(&mut rng, 1.5);
                    write(
                        &self.path.join(format!("usr/{folder}/package{package}/file{file}")),
                        &content.bytes(&mut rng, len),
                    )?;
                }
            }
        }
        Ok(())
    }

    /// The other half: the host's own small files. Some folders are far busier than others.
    fn update_documents(&self, rng: &mut Rng, night: u64) -> Result<()> {
        let count = self.files / 2;
        for turn in 0..if night == 0 { count } else { share(rng, count) } {
            let slot = if night == 0 { turn } else { (rng.f64().powi(3) * count as f64) as usize };
            let folder = slot / FILES_PER_FOLDER;
            let path = self
                .path
                .join(format!("home/project{}/folder{folder}/document{slot}.txt", folder / FILES_PER_FOLDER));
            if night > 0 && rng.f64() < 0.1 && path.exists() {
                fs::remove_file(path)?;
            } else {
                let len = file_size(rng, 1.2);
                write(&path, &Content::Text.bytes(rng, len))?;
            }
        }
        Ok(())
    }

    /// One file in 200. A quarter of them are copies of something popular.
    fn update_media(&self, rng: &mut Rng, night: u64) -> Result<()> {
        let count = self.files / 200;
        for turn in 0..if night == 0 { count } else { share(rng, count) } {
            let slot = if night == 0 { turn } else { rng.usize(..count) };
            let mut source =
                if rng.f64() < 0.25 { self.dice("media", zipf(rng, 1000) as u64, 0) } else { rng.fork() };
            let len = 100 * file_size(&mut source, 0.9);
            write(
                &self.path.join(format!("srv/media/{}/{slot}.jpg", slot / 100)),
                &Content::Media.bytes(&mut source, len),
            )?;
        }
        Ok(())
    }

    /// Logs grow every night, and each is rotated every 28.
    fn update_logs(&self, rng: &mut Rng, night: u64) -> Result<()> {
        let count = 1 + self.files / 1000;
        let nightly_bytes = self.files * 36 / count;
        for log in 0..count {
            let path = self.path.join(format!("var/log/service{log}.log"));
            let age = (self.number + log as u64 + night) % 28;
            if night == 0 {
                write(&path, &Content::Log.bytes(rng, nightly_bytes * (age as usize + 1)))?;
                continue;
            }
            if age == 0 {
                fs::rename(&path, path.with_extension("log.1"))?;
            }
            File::options()
                .create(true)
                .append(true)
                .open(path)?
                .write_all(&Content::Log.bytes(rng, nightly_bytes))?;
        }
        Ok(())
    }

    /// One big file, changed in place, mostly near its start.
    fn update_database(&self, rng: &mut Rng, night: u64) -> Result<()> {
        let (path, len) = (self.path.join("var/lib/data.db"), self.files * DATABASE_BYTES_PER_FILE);
        if night == 0 {
            write(&path, &[])?;
        }
        let file = File::options().write(true).open(path)?;
        let pages = len / DATABASE_WRITE_BYTES;
        let writes: Vec<(usize, usize)> = match night {
            0 => {
                (0..len).step_by(PIECE_BYTES).map(|offset| (offset, PIECE_BYTES.min(len - offset))).collect()
            }
            _ => (0..share(rng, pages))
                .map(|_| {
                    ((rng.f64().powi(3) * pages as f64) as usize * DATABASE_WRITE_BYTES, DATABASE_WRITE_BYTES)
                })
                .collect(),
        };
        writes.into_iter().try_for_each(|(offset, len)| {
            Ok(file.write_all_at(&Content::Binary.bytes(rng, len), offset as u64)?)
        })
    }
}

/// A night's share of `count`, rounded at random so that small hosts change at the same rate.
fn share(rng: &mut Rng, count: usize) -> usize {
    (count as f64 * CHANGE + rng.f64()) as usize
}

/// A log-normal size, cut off at three standard deviations.
fn file_size(rng: &mut Rng, spread: f64) -> usize {
    let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
    (MEDIAN_FILE_BYTES * (spread * normal.clamp(-3.0, 3.0)).exp()) as usize
}

/// Writes a file, and the folders above it.
pub fn write(path: &Path, bytes: &[u8]) -> Result<()> {
    fs::create_dir_all(path.parent().unwrap_or(path))?;
    Ok(fs::write(path, bytes)?)
}

#[test]
fn a_seed_gives_the_same_fleet_and_each_night_changes_it() -> Result<()> {
    use crate::manifest::{Detail, Manifest};
    let nights = |seed| -> Result<Vec<Manifest>> {
        let root = tempfile::tempdir()?;
        let hosts = Fleet { root: root.path().into(), seed, hosts: 3, mean_files: 200 }.hosts();
        let night = |night| {
            hosts
                .iter()
                .try_for_each(|host| host.advance(night))
                .and_then(|()| Manifest::with(root.path(), Detail::Contents))
        };
        (0..2).map(night).collect()
    };
    let first = nights(1)?;
    assert_eq!(first, nights(1)?);
    assert_ne!(first[0], first[1]);
    assert_ne!(first[0], nights(2)?[0]);
    Ok(())
}
