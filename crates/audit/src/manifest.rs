//! What a tree on disk holds, worked out without Cairn.

use std::{
    fs,
    ops::RangeInclusive,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// The first eight bytes of a chunk's id.
pub type ChunkPrefix = u64;

/// With the default chunk size, a file of such a length is exactly one chunk (`docs/formats/trees.md`).
pub const ONE_CHUNK_BYTES: RangeInclusive<usize> = 1024..=24 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Covers every name, type, mode, modification time, link target and byte.
    pub digest: String,
    /// The ids of the files that are one chunk.
    pub chunks: Vec<ChunkPrefix>,
}

pub fn parse_prefix(id: &str) -> Result<ChunkPrefix> {
    let prefix = id.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    prefix.with_context(|| format!("{id:?} is no chunk id"))
}

/// Names chunks as `docs/formats/chunks.md` says.
pub struct FleetSecret(pub [u8; 32]);

impl FleetSecret {
    fn chunk_prefix(&self, content: &[u8]) -> ChunkPrefix {
        let key = blake3::keyed_hash(&self.0, content);
        let id = blake3::keyed_hash(key.as_bytes(), b"data id\0");
        u64::from_be_bytes(*id.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn manifest(&self, root: &Path) -> Result<Manifest> {
        let (mut hasher, mut chunks) = (blake3::Hasher::new(), Vec::new());
        self.visit(root, &mut hasher, &mut chunks).with_context(|| format!("can't read {root:?}"))?;
        Ok(Manifest { digest: hasher.finalize().to_hex()[..32].to_owned(), chunks })
    }

    fn visit(&self, path: &Path, hasher: &mut blake3::Hasher, chunks: &mut Vec<ChunkPrefix>) -> Result<()> {
        let about = fs::symlink_metadata(path)?;
        let heading = (path.file_name(), about.mode(), about.mtime(), about.mtime_nsec());
        hasher.update(format!("{heading:?}").as_bytes());
        if about.is_dir() {
            let mut children =
                fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
            children.sort();
            hasher.update(&children.len().to_le_bytes());
            return children.iter().try_for_each(|child| self.visit(child, hasher, chunks));
        }
        let content = if about.is_symlink() {
            fs::read_link(path)?.as_os_str().as_bytes().to_vec()
        } else {
            fs::read(path)?
        };
        hasher.update(blake3::hash(&content).as_bytes());
        if about.is_file() && ONE_CHUNK_BYTES.contains(&content.len()) {
            chunks.push(self.chunk_prefix(&content));
        }
        Ok(())
    }
}
