//! Recognises the unchanged chunks of a changed file, for less than naming them costs. See `journal/reread-cpu.md`.
//!
//! A print is a GMAC of the chunk under a secret of this host, hidden by a keyed hash. Two chunks that were chosen without
//! that secret get the same one with a chance under 2^-109. It covers the chunk's id too, so a stale or damaged print can only
//! fail to match. A CRC or an unkeyed hash wouldn't do, since whoever writes a file could then hide a change.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, Tag, UnboundKey};
use cairn_core::ChunkId;
use cairn_format::{chunk::Sharing, keys::Key};
use rustc_hash::FxHashMap;

use super::{
    cutter::Cutter,
    patches::New,
    sharing::Privacy,
    signatures::{Hint, Signatures},
};

/// For a file of fewer mean chunks, reading the prints would cost more than they save.
const LEAST_CHUNKS: u64 = 64;
/// A record lists the start of each chunk's id, and then its print.
const LABEL_BYTES: usize = 4;
const PRINT_BYTES: usize = 16;

type Print = [u8; PRINT_BYTES];

/// The prints for one section: those of its last version, and those for the next.
pub struct Prints<'a> {
    signatures: &'a Signatures,
    privacy: Privacy,
    gmac: LessSafeKey,
    key: Key,
    predecessor: ChunkId,
    /// The old section that was last asked about, and its prints.
    known: Option<(ChunkId, FxHashMap<[u8; LABEL_BYTES], Print>)>,
    /// The GMAC of the last bytes that were asked about, with their offset and length.
    last: Option<((u64, usize), Tag)>,
    record: Vec<u8>,
}

fn label_of(id: &ChunkId) -> [u8; LABEL_BYTES] {
    *id.0.first_chunk().expect("an id is longer")
}

impl<'a> Prints<'a> {
    /// Most large files never change, so a section has prints only once it has had a `predecessor`.
    pub fn new(cutter: &Cutter<'a>, old_size: u64, predecessor: ChunkId, privacy: Privacy) -> Option<Self> {
        let is_long = old_size >= LEAST_CHUNKS * cutter.chunker.mean_bytes() as u64;
        let signatures = cutter.signatures.filter(|signatures| is_long && signatures.has_room_to_spare())?;
        let [gmac, key] = ["print gmac", "print"].map(|purpose| cutter.keys.host.derive(purpose, &[]));
        let gmac = LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &gmac.0).expect("AES-256 takes 32 bytes"));
        Some(Self {
            signatures,
            privacy,
            gmac,
            key,
            predecessor,
            known: None,
            last: None,
            record: Vec::new(),
        })
    }

    /// Whether `claim` has the right id. `None` if the `old_section` has no print for that id.
    pub fn confirms(&mut self, claim: New, old_section: ChunkId) -> Option<bool> {
        if self.known.as_ref().is_none_or(|(section, _)| *section != old_section) {
            let record = self.signatures.hint(Hint::Prints, &old_section).unwrap_or_default();
            let split = |&[a, b, c, d, print @ ..]: &[u8; LABEL_BYTES + PRINT_BYTES]| ([a, b, c, d], print);
            self.known = Some((old_section, record.as_chunks().0.iter().map(split).collect()));
        }
        let known = *self.known.as_ref()?.1.get(&label_of(&claim.id))?;
        Some(self.print_of(claim) == known)
    }

    /// `chunk` must hold the very bytes that gave its id, or that were confirmed.
    pub fn note(&mut self, chunk: New) {
        let print = self.print_of(chunk);
        self.record.extend(label_of(&chunk.id).iter().chain(&print));
    }

    fn print_of(&mut self, chunk: New) -> Print {
        let place = (chunk.offset, chunk.content.len());
        let tag = match self.last.take() {
            Some((same, tag)) if same == place => tag,
            // One nonce is enough, since no tag is ever shown.
            _ => (self.gmac)
                .seal_in_place_separate_tag(
                    Nonce::assume_unique_for_key([0; NONCE_LEN]),
                    Aad::from(chunk.content),
                    &mut [],
                )
                .expect("a chunk is far below GCM's limit"),
        };
        // The same bytes need another id once their file has been closed.
        let is_shared = self.privacy.sharing_of(chunk.content) == Sharing::Fleet;
        let mut hasher = blake3::Hasher::new_keyed(&self.key.0);
        hasher.update(tag.as_ref()).update(&chunk.id.0).update(&[is_shared.into()]);
        self.last = Some((place, tag));
        *hasher.finalize().as_bytes().first_chunk().expect("a hash is longer")
    }

    pub fn finish(self, section: &ChunkId) {
        if !self.record.is_empty() {
            self.signatures.store_hint(Hint::Prints, section, Some(self.predecessor), self.record);
        }
    }
}
