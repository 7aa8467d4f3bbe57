//! Synthetic sources.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_format::{
    chunk::{Chunk, MAX_CONTENT_BYTES, Sharing},
    keys::HostKeys,
    tree::{FileBuilder, History, Match, Patch, Region, encode_patch},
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
    /// These files are patches. They need level 2.
    const PATCHED_FILES: Range<u64> = 1 << 50..Self::FIRST_PRIVATE_FILE;
    /// Files from this number on are tiny too, and private to their host. They need level 2.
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

    /// The number of a later version of an ordinary file, which is stored as a patch against that.
    pub fn patched(base: u64, version: u8) -> u64 {
        Self::PATCHED_FILES.start + (base << 8) + u64::from(version)
    }

    /// Whether that file's patch builds on the patch of the version before, as well as on the ordinary file.
    pub fn is_stacked(number: u64) -> bool {
        Self::PATCHED_FILES.contains(&number) && number % 8 > 3
    }

    /// The bases and the content of a patched file, which is its version and then all of each base.
    pub(crate) fn unpatched(keys: &HostKeys, number: u64) -> Option<(Vec<Chunk>, Bytes)> {
        if !Self::PATCHED_FILES.contains(&number) {
            return None;
        }
        let mut bases = vec![Self::file(keys, (number - Self::PATCHED_FILES.start) >> 8)];
        if Self::is_stacked(number) {
            let (earlier_bases, earlier) = Self::unpatched(keys, number - 1)?;
            bases.push(script(keys, &earlier_bases, &earlier));
        }
        let mut content = vec![number as u8];
        bases.iter().for_each(|base| content.extend_from_slice(&base.content));
        Some((bases, content.into()))
    }

    /// The chunk that a folder lists for a file, and then those below it.
    pub fn chunks_of(keys: &HostKeys, number: u64) -> Vec<Chunk> {
        let Some((bases, content)) = Self::unpatched(keys, number) else {
            return vec![Self::file(keys, number)];
        };
        let (script, len) = (script(keys, &bases, &content), content.len());
        let patch = Patch {
            content: Sharing::Fleet.name(keys, &content).id,
            bases: bases.iter().map(|base| base.reference).collect(),
            history: History::default(),
        };
        let region = Region {
            len: len as u64,
            chunk: Some(script.reference),
            patch: Some(Arc::new(patch)),
            overlay: None,
        };
        let (mut builder, mut chunks) = (FileBuilder::default(), Vec::new());
        builder.push(keys, region, &mut chunks);
        builder.finish(keys, &mut chunks);
        chunks.push(script);
        chunks.extend(bases);
        chunks
    }

    /// Each folder's tree chunk, with all the chunks of its files.
    pub fn folders(&self, keys: &HostKeys) -> Vec<(Chunk, Vec<Chunk>)> {
        let folder = |numbers: &Vec<u64>| {
            let files: Vec<_> = numbers.iter().map(|&number| Self::chunks_of(keys, number)).collect();
            (parent_of(keys, files.iter().map(|chunks| &chunks[0])), files.concat())
        };
        self.0.iter().map(folder).collect()
    }
}

/// The patch for `content`, which is one byte and then all of each base.
fn script(keys: &HostKeys, bases: &[Chunk], content: &[u8]) -> Chunk {
    let (mut matches, mut start) = (Vec::new(), 1);
    for (base, chunk) in bases.iter().enumerate() {
        matches.push(Match { range: start..start + chunk.content.len(), base, from: 0 });
        start += chunk.content.len();
    }
    let bases = Vec::from_iter(bases.iter().map(|base| (base.reference, base.content.len())));
    Chunk::data(keys, encode_patch((&Sharing::Fleet.name(keys, content), content), &bases, &matches))
}

pub(crate) fn parent_of<'a>(keys: &HostKeys, children: impl Iterator<Item = &'a Chunk>) -> Chunk {
    Chunk::tree(keys, children.map(|child| child.reference).collect(), "a listing".into())
}
