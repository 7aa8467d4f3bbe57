//! Synthetic sources.

use cairn_format::{
    chunk::{Chunk, MAX_CONTENT_BYTES, Sharing},
    keys::HostKeys,
};
use cairn_world::Dice;

/// Folders of files. A file is one chunk, and its number gives its content, alike on every host.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tree(pub Vec<Vec<u64>>);

impl Tree {
    /// The one file that is as large as a chunk can be, so that its shards get files of their own.
    pub const HUGE_FILE: u64 = Self::FIRST_TINY_FILE - 1;
    /// Files from this number on hold a few bytes, so that thousands of them cost little.
    pub const FIRST_TINY_FILE: u64 = 1 << 40;
    /// Files from this number on are as small, and private to their host. They need level 2.
    pub const FIRST_PRIVATE_FILE: u64 = 1 << 60;

    /// These files, four to a folder.
    pub fn of(files: impl IntoIterator<Item = u64>) -> Self {
        Self(files.into_iter().collect::<Vec<_>>().chunks(4).map(<[u64]>::to_vec).collect())
    }

    /// Every eighth file is large enough for its pack to be erasure-coded, and every third is compressible.
    pub fn file(keys: &HostKeys, number: u64) -> Chunk {
        if number >= Self::FIRST_PRIVATE_FILE {
            let chunk = Chunk::data(keys, number.to_le_bytes().to_vec().into());
            return Chunk { reference: Sharing::Private.name(keys, &chunk.content), ..chunk };
        }
        if number >= Self::FIRST_TINY_FILE {
            return Chunk::data(keys, number.to_le_bytes().to_vec().into());
        }
        let dice = Dice::new(number);
        if number == Self::HUGE_FILE {
            return Chunk::data(keys, dice.bytes(MAX_CONTENT_BYTES).into());
        }
        let len = if number.is_multiple_of(8) { 66_000 } else { 100 } + dice.below(2000);
        let mut content = dice.bytes(len);
        if number.is_multiple_of(3) {
            content.extend_from_within(..len / 4);
        }
        Chunk::data(keys, content.into())
    }

    /// Each folder's tree chunk, with its files.
    pub fn folders(&self, keys: &HostKeys) -> Vec<(Chunk, Vec<Chunk>)> {
        let folder = |numbers: &Vec<u64>| {
            let files: Vec<_> = numbers.iter().map(|&number| Self::file(keys, number)).collect();
            (parent_of(keys, files.iter()), files)
        };
        self.0.iter().map(folder).collect()
    }
}

pub(crate) fn parent_of<'a>(keys: &HostKeys, children: impl Iterator<Item = &'a Chunk>) -> Chunk {
    Chunk::tree(keys, children.map(|child| child.reference).collect(), "a listing".into())
}
