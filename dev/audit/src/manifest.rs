//! What a tree on disk holds, worked out without Cairn.

use std::{
    collections::HashSet,
    fs,
    ops::RangeInclusive,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

/// The first eight bytes of a chunk's id.
pub type ChunkPrefix = u64;

/// With the default chunk size, a file of such a length is exactly one chunk (`docs/reference/formats/trees.md`).
pub const ONE_CHUNK_BYTES: RangeInclusive<usize> = 1024..=24 << 10;

/// A file of this name is for its owner alone, and no other file ever has its content.
pub const SECRET_NAME: &str = "secret";

/// The two ids that one content can have.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ids {
    pub shared: ChunkPrefix,
    pub private: ChunkPrefix,
}

impl Ids {
    pub fn is_in(&self, dump: &HashSet<ChunkPrefix>) -> bool {
        dump.contains(&self.shared) || dump.contains(&self.private)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Covers every name, type, mode, modification time, link target and byte.
    pub digest: String,
    /// The ids of the files that are one chunk.
    pub chunks: Vec<Ids>,
    /// Those of them that are called `SECRET_NAME`.
    pub secrets: Vec<Ids>,
}

impl Manifest {
    /// The mode and time of a stream or a disk are Cairn's to choose, so only its bytes count.
    pub fn of_stream(content: &[u8]) -> Self {
        Self { digest: blake3::hash(content).to_hex()[..32].to_owned(), ..Self::default() }
    }
}

pub fn parse_prefix(id: &str) -> Result<ChunkPrefix> {
    let prefix = id.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok());
    prefix.with_context(|| format!("{id:?} is no chunk id"))
}

/// Names chunks as `docs/reference/formats/chunks.md` says.
#[derive(Default)]
pub struct Keys {
    pub fleet: [u8; 32],
    pub own: [u8; 32],
}

impl Keys {
    fn ids(&self, content: &[u8]) -> Ids {
        let id = |key: &[u8; 32]| {
            let id = blake3::keyed_hash(key, b"data id\0");
            u64::from_be_bytes(*id.as_bytes().first_chunk().expect("a hash has 32 bytes"))
        };
        let private_secret = blake3::keyed_hash(&self.own, b"private data\0");
        let mut private_key = *blake3::keyed_hash(private_secret.as_bytes(), content).as_bytes();
        private_key[24..].copy_from_slice(b"private\0");
        Ids { shared: id(blake3::keyed_hash(&self.fleet, content).as_bytes()), private: id(&private_key) }
    }

    pub fn manifest(&self, root: &Path) -> Result<Manifest> {
        self.manifest_without(root, None)
    }

    pub fn manifest_without(&self, root: &Path, left_out: Option<&Path>) -> Result<Manifest> {
        let (mut hasher, mut manifest) = (blake3::Hasher::new(), Manifest::default());
        self.visit(root, left_out, &mut hasher, &mut manifest)
            .with_context(|| format!("can't read {root:?}"))?;
        Ok(Manifest { digest: hasher.finalize().to_hex()[..32].to_owned(), ..manifest })
    }

    fn visit(
        &self,
        path: &Path,
        left_out: Option<&Path>,
        hasher: &mut blake3::Hasher,
        manifest: &mut Manifest,
    ) -> Result<()> {
        let about = fs::symlink_metadata(path)?;
        let heading = (path.file_name(), about.mode(), about.mtime(), about.mtime_nsec());
        hasher.update(format!("{heading:?}").as_bytes());
        if about.is_dir() {
            let mut children =
                fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
            children.retain(|child| Some(child.as_path()) != left_out);
            children.sort();
            hasher.update(&children.len().to_le_bytes());
            return children.iter().try_for_each(|child| self.visit(child, left_out, hasher, manifest));
        }
        let content = if about.is_symlink() {
            fs::read_link(path)?.as_os_str().as_bytes().to_vec()
        } else {
            fs::read(path)?
        };
        hasher.update(blake3::hash(&content).as_bytes());
        if about.is_file() && ONE_CHUNK_BYTES.contains(&content.len()) {
            let ids = self.ids(&content);
            manifest.chunks.push(ids);
            manifest.secrets.extend(path.ends_with(SECRET_NAME).then_some(ids));
        }
        Ok(())
    }
}
