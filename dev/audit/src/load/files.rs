//! Makes and changes the files that are backed up. A file's content follows from a seed, and seeds recur, within
//! a host and across hosts, so chunks are met again while they are being uploaded or collected.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::{FileExt, PermissionsExt, symlink},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::Result;

use crate::manifest::ONE_CHUNK_BYTES;

/// The fleet's common content is replaced this often, so that the old dies.
const FASHION_SECONDS: u64 = 20;
const SEEDS_A_POOL: u64 = 300;
const FOLDERS: usize = 7;
const PAGE_BYTES: usize = 8192;
/// Less than the shortest chunk, so that each one is hit.
const BYTES_AN_EDIT: usize = 16 << 10;

fn content(seed: u64) -> Vec<u8> {
    let mut random = fastrand::Rng::with_seed(seed);
    let len = match random.u8(..20) {
        0 => random.usize(..200),
        1 => random.usize(100 << 10..900 << 10),
        _ => random.usize(ONE_CHUNK_BYTES),
    };
    // A short file that resembled the long one before it could become a patch, whose id the audit can't work out.
    let mut bytes = vec![if ONE_CHUNK_BYTES.contains(&len) { b',' } else { b'.' }; len];
    let incompressible = if random.bool() { len } else { len / 2 };
    random.fill(&mut bytes[..incompressible]);
    bytes
}

fn recurring_seed(folder: &Path) -> u64 {
    let seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let pool = match fastrand::u8(..4) {
        0 => return fastrand::u64(..),
        1 => folder.display().to_string(),
        _ => (seconds / FASHION_SECONDS).saturating_sub(fastrand::u64(..3)).to_string(),
    };
    let hash = blake3::hash(format!("{pool} {}", fastrand::u64(..SEEDS_A_POOL)).as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Fills a folder with content that no one has stored.
pub fn make_unique(root: &Path, files: usize) -> Result<()> {
    fs::create_dir_all(root)?;
    (0..files).try_for_each(|file| Ok(fs::write(root.join(file.to_string()), content(fastrand::u64(..)))?))
}

/// Like `make_unique`, but each file is one chunk, which no other file can share by chance.
pub fn make_unshared(root: &Path, files: usize) -> Result<()> {
    (0..files).try_for_each(|file| Ok(fs::write(root.join(file.to_string()), noise(*ONE_CHUNK_BYTES.end()))?))
}

/// Writes a new file of enough packs to be spread over several groups, and to be moved to new connections.
pub fn make_large(path: &Path) -> Result<()> {
    Ok(fs::write(path, noise(fastrand::usize(50_000_000..100_000_000)))?)
}

pub fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::fill(&mut bytes);
    bytes
}

/// Half of each page compresses away.
pub fn pages(random: &mut fastrand::Rng, count: usize) -> Vec<u8> {
    let mut bytes = vec![b'.'; count * PAGE_BYTES];
    bytes.chunks_mut(PAGE_BYTES).for_each(|page| random.fill(&mut page[..PAGE_BYTES / 2]));
    bytes
}

/// Changes a few bytes in every chunk, and returns the file's length.
pub fn scatter(table: &Path) -> Result<u64> {
    let file = File::options().write(true).open(table)?;
    let len = file.metadata()?.len();
    for stretch in 0..len as usize / BYTES_AN_EDIT {
        let at = stretch * BYTES_AN_EDIT + fastrand::usize(..BYTES_AN_EDIT - 20);
        file.write_all_at(&noise(20), at as u64)?;
    }
    Ok(len)
}

/// Each plain file below `root`, with its bytes.
pub fn contents(root: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(root)? {
        let (kind, path) = entry.and_then(|entry| Ok((entry.file_type()?, entry.path())))?;
        if kind.is_dir() {
            files.extend(contents(&path)?);
        } else if kind.is_file() {
            files.insert(path.clone(), fs::read(path)?);
        }
    }
    Ok(files)
}

pub fn folder(name: usize) -> String {
    format!("folder {}", name % FOLDERS)
}

/// Makes `changes` random changes to a tree that has up to `names` files.
pub fn change(root: &Path, names: usize, changes: usize) -> Result<()> {
    for _ in 0..changes {
        let name = fastrand::usize(..names);
        let folder = root.join(folder(name));
        fs::create_dir_all(&folder)?;
        let path = folder.join(format!("fïle-{name}"));
        let old = fs::symlink_metadata(&path).ok();
        match (fastrand::u8(..12), &old) {
            (0, Some(_)) => fs::remove_file(&path)?,
            (1, Some(old)) if old.is_file() => {
                fs::set_permissions(&path, Permissions::from_mode(0o600 | fastrand::u32(..0o100)))?;
            }
            (2, Some(old)) if old.is_file() => {
                // An edit that leaves the length and the modification time as they were.
                let mut file = File::options().write(true).open(&path)?;
                file.write_all(&noise(old.len().min(2000) as usize))?;
                file.set_modified(old.modified()?)?;
            }
            (3, None) => symlink(format!("../target {}", fastrand::u32(..)), &path)?,
            _ => {
                if old.is_some() {
                    fs::remove_file(&path)?;
                }
                fs::write(&path, content(recurring_seed(root)))?;
            }
        }
    }
    Ok(())
}
