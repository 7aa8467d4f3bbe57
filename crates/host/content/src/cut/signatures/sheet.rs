//! A sheet holds the signatures of the whole chunks that one section of a file refers to, and of the literals of its longer
//! patches. Nothing here does I/O.
//!
//! ```text
//! sheet:  entry*count row*count count:u32
//! entry:  encrypt(signature[12]*) tag[16]
//! row:    id[16] len:u32 padding:u32 doublings:u8
//! ```
//!
//! An entry opens only with its own row, so one that is damaged, stale or misplaced can't be taken for another chunk's.

use std::ops::Range;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use cairn_core::ChunkId;
use cairn_format::{chunk::MAX_CONTENT_BYTES, keys::Key};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, LE, U32, Unaligned};

use super::hashing::{MOST_DOUBLINGS, SIGNATURE_BYTES, Signature, Signer, block_bytes};

const TAG_BYTES: usize = 16;
pub const COUNT_BYTES: usize = 4;
/// The bit of a row's `padding` that marks a patch.
const PATCH_BIT: u32 = 1 << 31;

/// Enough of an id that no two of a host's chunks have the same.
pub type BaseId = [u8; 16];

pub fn base_id(id: &ChunkId) -> BaseId {
    *id.0.first_chunk().expect("an id is longer")
}

#[derive(Clone, Copy, Debug, PartialEq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct Row {
    pub base: BaseId,
    len: U32<LE>,
    /// The zeros at the chunk's ends, which the rules of sharing don't count. For a patch it is [`PATCH_BIT`] and the
    /// length of what precedes its literals, which `len` then leaves out.
    padding: U32<LE>,
    pub doublings: u8,
}

impl Row {
    pub fn new(id: &ChunkId, len: usize, unpadded_bytes: usize, doublings: u8) -> Self {
        let [len, padding] = [len, len - unpadded_bytes].map(|bytes| U32::new(bytes as u32));
        Self { base: base_id(id), len, padding, doublings }
    }

    /// For a patch that has `literal_bytes` after its `head_bytes`. Its blocks begin with the literals, which are mostly
    /// whole blocks of the file.
    pub fn of_patch(id: &ChunkId, head_bytes: usize, literal_bytes: usize, doublings: u8) -> Self {
        Self {
            padding: U32::new(PATCH_BIT | head_bytes as u32),
            ..Self::new(id, literal_bytes, 0, doublings)
        }
    }

    pub fn is_patch(&self) -> bool {
        self.padding.get() & PATCH_BIT != 0
    }

    /// Where in the chunk the signed bytes begin.
    pub fn head_bytes(&self) -> usize {
        self.padding.get().saturating_sub(PATCH_BIT) as usize
    }

    pub fn chunk_bytes(&self) -> usize {
        self.head_bytes() + self.content_bytes()
    }

    /// Those that are signed.
    pub fn content_bytes(&self) -> usize {
        self.len.get() as usize
    }

    /// Zero for a patch, which a closed file never shares.
    pub fn unpadded_bytes(&self) -> usize {
        self.len.get().saturating_sub(self.padding.get()) as usize
    }

    pub fn entry_bytes(&self) -> usize {
        self.content_bytes().div_ceil(block_bytes(self.doublings)) * SIGNATURE_BYTES + TAG_BYTES
    }

    /// The id and the size of a block fix the signatures, so a nonce recurs only with the same plain text.
    /// A patch has another one, so a build that would take it for a whole chunk can't open its entry.
    fn nonce(&self) -> Nonce {
        let mut nonce: [u8; NONCE_LEN] = *self.base.first_chunk().expect("an id is longer");
        nonce[0] ^= self.doublings;
        nonce[1] ^= u8::from(self.is_patch());
        Nonce::assume_unique_for_key(nonce)
    }
}

/// Where the rows are in a sheet of `sheet_bytes` that ends with `count`.
pub fn place_of_rows(count: &[u8], sheet_bytes: usize) -> Option<Range<usize>> {
    let (count, end) = (u32::from_le_bytes(*count.last_chunk()?), sheet_bytes.checked_sub(COUNT_BYTES)?);
    Some(end.checked_sub((count as usize).checked_mul(size_of::<Row>())?)?..end)
}

/// The rows with the places of their entries. `None` unless those fill exactly `entries_bytes`.
pub fn parse_rows(rows: &[u8], entries_bytes: usize) -> Option<Vec<(Row, Range<usize>)>> {
    let (mut placed, mut end) = (Vec::new(), 0usize);
    for &row in <[Row]>::ref_from_bytes(rows).ok()? {
        if row.doublings > MOST_DOUBLINGS || !(1..=MAX_CONTENT_BYTES).contains(&row.content_bytes()) {
            return None;
        }
        let start = end;
        end = start.checked_add(row.entry_bytes())?;
        placed.push((row, start..end));
    }
    (end == entries_bytes).then_some(placed)
}

/// A sheet that is being put together.
#[derive(Default)]
pub struct Sheet {
    pub entries: Vec<u8>,
    pub rows: Vec<Row>,
}

impl Sheet {
    pub fn finish(mut self) -> Vec<u8> {
        self.entries.extend_from_slice(self.rows.as_bytes());
        self.entries.extend((self.rows.len() as u32).to_le_bytes());
        self.entries
    }
}

/// Makes and opens entries, with keys that only this host has.
pub struct Sealer {
    pub signer: Signer,
    cipher: LessSafeKey,
}

impl Sealer {
    pub fn new(host: &Key) -> Self {
        let key = UnboundKey::new(&AES_256_GCM, &host.derive("signature seal", &[]).0);
        Self {
            signer: Signer::new(&host.derive("signature hash", &[])),
            cipher: LessSafeKey::new(key.expect("AES-256 takes 32 bytes")),
        }
    }

    /// `content` must be the very bytes that gave the row's id, and never those of a second read.
    pub fn sign(&self, row: Row, content: &[u8], sheet: &mut Sheet) {
        self.seal_with(row, sheet, |entry| self.signer.sign_all(content, row.doublings, entry));
    }

    fn seal(&self, row: Row, signatures: impl Iterator<Item = Signature>, sheet: &mut Sheet) {
        self.seal_with(row, sheet, |entry| entry.extend(signatures.flat_map(Signature::to_bytes)));
    }

    fn seal_with(&self, row: Row, sheet: &mut Sheet, append_signatures: impl FnOnce(&mut Vec<u8>)) {
        let start = sheet.entries.len();
        sheet.entries.reserve(row.entry_bytes());
        append_signatures(&mut sheet.entries);
        let tag = self
            .cipher
            .seal_in_place_separate_tag(row.nonce(), Aad::from(row.as_bytes()), &mut sheet.entries[start..])
            .expect("an entry is far below GCM's limit");
        sheet.entries.extend_from_slice(tag.as_ref());
        sheet.rows.push(row);
    }

    pub fn open(&self, row: &Row, entry: &mut [u8]) -> Option<Vec<Signature>> {
        let plain = self.cipher.open_in_place(row.nonce(), Aad::from(row.as_bytes()), entry).ok()?;
        Some(plain.as_chunks().0.iter().map(Signature::from_bytes).collect())
    }

    /// The same sheet with no blocks of fewer `doublings`. Finer entries that don't open are left out, and the others
    /// stay exactly as they are.
    pub fn coarsen(&self, mut bytes: Vec<u8>, doublings: u8) -> Option<Vec<u8>> {
        let (rows, mut sheet) = (place_of_rows(&bytes, bytes.len())?, Sheet::default());
        for (mut row, entry) in parse_rows(&bytes[rows.clone()], rows.start)? {
            if row.doublings >= doublings {
                sheet.entries.extend_from_slice(&bytes[entry]);
                sheet.rows.push(row);
                continue;
            }
            let Some(mut signatures) = self.open(&row, &mut bytes[entry]) else { continue };
            while row.doublings < doublings {
                signatures = self.signer.double(&signatures, row.doublings);
                row.doublings += 1;
            }
            self.seal(row, signatures.into_iter(), &mut sheet);
        }
        Some(sheet.finish())
    }
}
