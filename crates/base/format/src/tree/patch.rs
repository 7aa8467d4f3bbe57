//! Regions of a file that are stored as their difference from other chunks. This needs level 2.
//!
//! A patch and its bases are ordinary data chunks, and all are children of the node that lists the region. Nodes
//! therefore keep, collect and repair them like any others. A base is never itself rebuilt from a patch, but
//! it may be an earlier patch's chunk, of which the literals are then copied.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use cairn_core::{ChunkId, Result, ensure, envelope, error};
use serde::{Deserialize, Serialize};

use super::{Extent, Overlay, overlay};
use crate::{
    chunk::{Chunk, ChunkKind, ChunkRef, MAX_CONTENT_BYTES, Sharing},
    keys::HostKeys,
};

/// It bounds the chunks that one region makes a reader fetch.
pub const MAX_BASES: usize = 4;

/// One row of a file's tree: an [`Extent`], whose chunk may be a patch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Region {
    /// Never zero.
    pub len: u64,
    pub chunk: Option<ChunkRef>,
    /// If this is set, `chunk` is a data chunk that says how to make the region's bytes from the bases.
    pub patch: Option<Arc<Patch>>,
    /// If this is set, the region is part of an image, and `chunk` alone doesn't give its bytes: that is the next layer,
    /// or the first of several data chunks.
    pub overlay: Option<Arc<Overlay>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Patch {
    /// The id that the region's bytes would have as a whole chunk. The next backup recognises them by it, and
    /// readers check them against it, since a patch is made without its bases.
    pub content: ChunkId,
    /// One to [`MAX_BASES`] data chunks.
    pub bases: Vec<ChunkRef>,
    pub history: History,
}

impl Patch {
    /// The id doesn't say whether it is private, but it mostly is if the first base is.
    pub fn names(&self, keys: &HostKeys, content: &[u8]) -> bool {
        let mut ways = [Sharing::Fleet, Sharing::Private];
        ways.rotate_left(self.bases.first().is_some_and(ChunkRef::is_private).into());
        ways.iter().any(|way| way.name(keys, content).id == self.content)
    }
}

/// What a region's patches have cost since it was last stored whole. Only backups read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Of the first patch, in days since 1970.
    pub first_day: u32,
    pub patches: u32,
    pub stored_bytes: u32,
    /// Whether the last of them cost more than starting afresh would have, in the long run.
    pub is_due: bool,
}

impl From<Extent> for Region {
    fn from(Extent { len, chunk }: Extent) -> Self {
        Self { len, chunk, patch: None, overlay: None }
    }
}

impl Region {
    /// `None` if the chunk alone doesn't give its bytes.
    pub fn extent(&self) -> Option<Extent> {
        (self.patch.is_none() && self.overlay.is_none())
            .then_some(Extent { len: self.len, chunk: self.chunk })
    }

    /// The tree chunk to pass to [`Region::parts`], if this region is a list of shorter ones.
    pub fn node(&self) -> Option<ChunkRef> {
        self.chunk.filter(|chunk| chunk.kind == ChunkKind::Tree)
    }

    pub fn parts(&self, node: &Chunk) -> Result<Vec<Self>> {
        match self.overlay {
            Some(_) => overlay::parts(self, node),
            None => Extent { len: self.len, chunk: self.chunk }.parts(node),
        }
    }

    /// What must be read for this region: nothing for a hole, a chunk, a patch and then its bases, or the chunks with its blocks.
    pub fn chunks(&self) -> impl Iterator<Item = ChunkRef> {
        let bases = self.patch.iter().flat_map(|patch| patch.bases.iter().copied());
        let others = self.blocks().into_iter().flat_map(|overlay| &overlay.map.chunks[1..]);
        self.chunk.into_iter().chain(bases).chain(others.map(|chunk| chunk.reference))
    }

    /// The id of the region's chunk, or the one that it would have without its patch. Regions with an overlay may
    /// have equal bytes under different ids.
    pub fn content_id(&self) -> Option<ChunkId> {
        let of_overlay = self.overlay.as_ref().map(|overlay| overlay.id);
        self.patch.as_ref().map(|patch| patch.content).or(of_overlay).or(self.chunk.map(|chunk| chunk.id))
    }

    /// Whether these are the bytes of a region that is neither a hole nor a list.
    pub fn holds(&self, keys: &HostKeys, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.len
            && match (&self.overlay, &self.patch) {
                (Some(overlay), _) => overlay.holds(keys, bytes),
                (_, Some(patch)) => patch.names(keys, bytes),
                (None, None) => self.chunk.is_some_and(|chunk| chunk.names(keys, bytes)),
            }
    }

    /// The bytes of a region that is neither a hole nor a list. It takes one item of `read` for each of
    /// [`Region::chunks`], also if it fails.
    pub fn bytes(&self, keys: &HostKeys, read: &mut impl Iterator<Item = Result<Chunk>>) -> Result<Bytes> {
        let mut next = || read.next().expect("each of a region's chunks was asked for");
        if let Some(overlay) = self.blocks() {
            let chunks = Vec::from_iter(self.chunks().map(|_| next()));
            return overlay.bytes(self.len, &chunks.into_iter().collect::<Result<Vec<_>>>()?);
        }
        let (own, len) = (next(), self.len);
        let bases: Vec<_> = self.chunks().skip(1).map(|_| next().map(|base| base.content)).collect();
        let (own, bases) = (own?, bases.into_iter().collect::<Result<Vec<_>>>()?);
        let id = own.id();
        if let Some(patch) = &self.patch {
            let bytes = apply(&own.content, &bases, len)
                .ok_or_else(|| error!(Corrupt, "chunk {id} is not a patch that gives {len} bytes"))?;
            ensure!(
                // The name may be a private one, which only the host's key can work out.
                keys.is_for_excerpts() || patch.names(keys, &bytes),
                Corrupt,
                "patch {id} gives other bytes than were backed up; test that host's memory, and run `cairn backup --force` there"
            );
            return Ok(bytes);
        }
        ensure!(
            own.content.len() as u64 == len,
            Corrupt,
            "chunk {id} doesn't have the {len} bytes that its tree says"
        );
        Ok(own.content)
    }
}

/// Bytes of the new content that one of the bases has too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Match {
    pub range: Range<usize>,
    /// The number of the base, and where in it they start.
    pub base: usize,
    pub from: usize,
}

/// The content of a patch chunk.
#[derive(Serialize, Deserialize)]
struct Script<'a> {
    /// Without it a short patch would be far easier to guess than the content that it gives.
    salt: [u8; 16],
    steps: Vec<Step>,
    /// What the steps leave of them ends the region.
    #[serde(serialize_with = "all_at_once")]
    literals: &'a [u8],
}

fn all_at_once<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// So many literals, and then a copy from the bases, which count as one run of bytes.
#[derive(Serialize, Deserialize)]
struct Step {
    literals: u32,
    /// From where the last copy would have got to by now. It is zero after bytes that were overwritten in place.
    jump: i32,
    copied: u32,
}

/// The content of the patch that makes `new` from `bases`. The matches are in order, and don't overlap.
pub fn encode_patch(new: (&ChunkRef, &[u8]), bases: &[(ChunkRef, usize)], matches: &[Match]) -> Bytes {
    let (reference, content) = new;
    assert!(reference.kind == ChunkKind::Data && (1..=MAX_BASES).contains(&bases.len()));
    let keys: Vec<u8> = bases.iter().flat_map(|(base, _)| base.key.0).collect();
    let salt = *reference.key.derive("patch salt", &keys).0.first_chunk().expect("a key is longer");
    let (mut steps, mut literals, mut done, mut position) = (Vec::new(), Vec::new(), 0, 0);
    for Match { range, base, from } in matches {
        let from = from + bases[..*base].iter().map(|(_, len)| len).sum::<usize>();
        let gap = &content[done..range.start];
        let jump = from as i32 - (position + gap.len()) as i32;
        steps.push(Step { literals: gap.len() as u32, jump, copied: range.len() as u32 });
        literals.extend_from_slice(gap);
        (done, position) = (range.end, from + range.len());
    }
    literals.extend_from_slice(&content[done..]);
    envelope::encode(&Script { salt, steps, literals: &literals }).into()
}

/// Some of the bytes that a patch gives.
pub enum Piece<'a> {
    Literals(&'a [u8]),
    /// The range lies within the base of that number.
    Copy {
        base: usize,
        range: Range<usize>,
    },
}

/// Passes `take` each piece in order, for bases of these `lengths`. `None` if the patch doesn't fit them, or `take` says so.
pub fn follow(patch: &[u8], lengths: &[usize], mut take: impl FnMut(Piece) -> Option<()>) -> Option<()> {
    let Script { steps, mut literals, .. } = envelope::decode(patch, "a patch").ok()?;
    let mut position = 0usize;
    for step in steps {
        take(Piece::Literals(literals.split_off(..step.literals as usize)?))?;
        position = (position + step.literals as usize).checked_add_signed(step.jump as isize)?;
        take(copy_from(lengths, position, step.copied as usize)?)?;
        position += step.copied as usize;
    }
    take(Piece::Literals(literals))
}

/// `None` unless `patch` makes exactly `len` bytes from these bases.
pub fn apply(patch: &[u8], bases: &[Bytes], len: u64) -> Option<Bytes> {
    let len = usize::try_from(len).ok().filter(|&len| len <= MAX_CONTENT_BYTES)?;
    let mut content = Vec::with_capacity(len);
    follow(patch, &Vec::from_iter(bases.iter().map(Bytes::len)), |piece| {
        let bytes = match piece {
            Piece::Literals(bytes) => bytes,
            Piece::Copy { base, range } => &bases[base][range],
        };
        (content.len() + bytes.len() <= len).then(|| content.extend_from_slice(bytes))
    })?;
    (content.len() == len).then(|| content.into())
}

/// A copy lies within one base.
fn copy_from(lengths: &[usize], mut start: usize, len: usize) -> Option<Piece<'static>> {
    for (base, &length) in lengths.iter().enumerate() {
        match start.checked_sub(length) {
            Some(beyond) => start = beyond,
            None => return (len <= length - start).then(|| Piece::Copy { base, range: start..start + len }),
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{keys::Key, tree::FileBuilder};

    const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));
    const NEW: &[u8] = b"0123x567 defgh!";

    fn bases(second: &'static [u8]) -> [Chunk; 2] {
        [b"0123456789", second].map(|content| Chunk::data(&KEYS, Bytes::from_static(content)))
    }

    fn patch_against(bases: &[Chunk; 2]) -> Chunk {
        let named = bases.each_ref().map(|base| (base.reference, base.content.len()));
        let matches = [(0..4, 0, 0), (5..8, 0, 5), (9..14, 1, 3)].map(|(range, base, from)| Match {
            range,
            base,
            from,
        });
        Chunk::data(&KEYS, encode_patch((&ChunkRef::of_data(&KEYS, NEW), NEW), &named, &matches))
    }

    #[test]
    fn golden_bytes_give_back_their_region_and_need_every_child() {
        let bases = bases(b"abcdefgh");
        let script = patch_against(&bases);
        assert_eq!(script.content[16..], *b"\x03\x00\x00\x04\x01\x00\x03\x01\x08\x05\x03x !");
        let history = History { first_day: 5, patches: 2, stored_bytes: 9, is_due: true };
        let content = ChunkRef::of_data(&KEYS, NEW).id;
        let patch = Patch { content, bases: bases.iter().map(|base| base.reference).collect(), history };
        let region =
            Region { len: 15, chunk: Some(script.reference), patch: Some(Arc::new(patch)), overlay: None };
        let (mut builder, mut nodes) = (FileBuilder::default(), Vec::new());
        builder.push(&KEYS, region.clone(), &mut nodes);
        let (file, mut node) = (builder.finish(&KEYS, &mut nodes).unwrap(), nodes.remove(0));
        assert_eq!(node.content, [&b"\x01P\x01\x0f\x02"[..], &content.0, b"\x02\x05\x02\x09\x01"].concat());
        assert_eq!(region.bytes(&KEYS, &mut [script].into_iter().chain(bases).map(Ok)).unwrap(), NEW);
        assert_eq!(file.parts(&node).unwrap(), [region]);
        node.children[2].kind = ChunkKind::Tree;
        assert!(file.parts(&node).is_err());
        node.children.pop();
        assert!(file.parts(&node).is_err());
    }

    #[test]
    fn a_patch_that_gives_other_bytes_than_its_row_names_is_an_error() {
        for sharing in [Sharing::Fleet, Sharing::Private] {
            let read = |bases: [Chunk; 2]| {
                let (script, content) = (patch_against(&bases), sharing.name(&KEYS, NEW).id);
                let names = bases.iter().map(|base| base.reference).collect();
                let patch = Some(Arc::new(Patch { content, bases: names, history: History::default() }));
                let region = Region { len: 15, chunk: Some(script.reference), patch, overlay: None };
                region.bytes(&KEYS, &mut [script].into_iter().chain(bases).map(Ok))
            };
            assert_eq!(read(bases(b"ABCdefgh")).unwrap(), NEW);
            assert!(read(bases(b"abcdEfgh")).unwrap_err().is(cairn_core::ErrorKind::Corrupt));
        }
    }

    #[test]
    fn a_patch_is_refused_for_another_length_or_a_shorter_base() {
        let [first, second] = bases(b"abcdefgh").map(|base| base.content);
        let script = patch_against(&bases(b"abcdefgh")).content;
        assert!(
            [14, 16, u64::MAX]
                .iter()
                .all(|&len| apply(&script, &[first.clone(), second.clone()], len).is_none())
        );
        assert!(apply(&script, &[first, second.slice(..7)], 15).is_none());
    }

    /// Otherwise whoever knows the new content could name the patch, and learn from it what the base held.
    #[test]
    fn a_patch_has_a_name_that_depends_on_all_of_its_bases() {
        assert_ne!(patch_against(&bases(b"abcdefgh")).id(), patch_against(&bases(b"ABCdefgh")).id());
    }
}
