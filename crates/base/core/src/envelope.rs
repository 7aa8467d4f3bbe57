//! The wrapper that gives a stored value its magic number, version and checksum:
//! `magic[4] version:u8 body crc32c:u32le`, the checksum covering all that precedes it.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

use crate::{
    Result, ensure, error,
    numbered::{Form, in_form},
};

const ORIGINAL: Form = Form::Original { is_lossy: false };

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// The [`checksum`] of two strings in a row, from that of each. It takes one multiplication for each bit that is set in the length.
pub fn joined_checksum(first: u32, second: u32, second_len: usize) -> u32 {
    /// The product of two polynomials modulo that of CRC-32C. The highest bit is the constant term.
    const fn product(mut one: u32, mut other: u32) -> u32 {
        let mut product = 0;
        while one != 0 {
            product ^= (one >> 31) * other;
            (one, other) = (one << 1, (other >> 1) ^ ((other & 1) * 0x82f6_3b78));
        }
        product
    }
    /// What appending each power of two of bytes multiplies a checksum by.
    const SHIFTS: [u32; usize::BITS as usize] = {
        let (mut shifts, mut at) = ([1 << (31 - 8); usize::BITS as usize], 1);
        while at < shifts.len() {
            shifts[at] = product(shifts[at - 1], shifts[at - 1]);
            at += 1;
        }
        shifts
    };
    let bits = (0..usize::BITS - second_len.leading_zeros()).filter(|bit| second_len >> bit & 1 == 1);
    bits.fold(first, |sum, bit| product(sum, SHIFTS[bit as usize])) ^ second
}

#[test]
fn checksums_can_be_joined_wherever_the_bytes_were_cut() {
    let bytes = Vec::from_iter((0..70_000u32).flat_map(|number| number.wrapping_mul(number).to_le_bytes()));
    for at in (0..=bytes.len()).step_by(7_001).chain([bytes.len() - 1, bytes.len()]) {
        let (first, second) = bytes.split_at(at);
        assert_eq!(joined_checksum(checksum(first), checksum(second), second.len()), checksum(&bytes));
    }
}

/// Encodes a value with postcard. That goes by position, and leaves out the added fields of a [`crate::numbered`] struct.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    in_form(ORIGINAL, || postcard::to_stdvec(value)).0.expect("our types always serialise")
}

/// As [`encode`], or `None` if an added field is set.
pub fn encode_exactly<T: Serialize + ?Sized>(value: &T) -> Option<Vec<u8>> {
    let (bytes, form) = in_form(ORIGINAL, || postcard::to_stdvec(value));
    (form == ORIGINAL).then(|| bytes.expect("our types always serialise"))
}

/// Decodes a postcard value that fills `bytes` exactly. `what` names it in errors.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], what: &str) -> Result<T> {
    match in_form(ORIGINAL, || postcard::take_from_bytes(bytes)).0 {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err(error!(Corrupt, "{what} has stray bytes at its end")),
        Err(cause) => Err(error!(Corrupt, "{what} is malformed ({cause})")),
    }
}

/// Refuses a format version that this build can't read. No format ever had version 0.
pub fn check_version(what: impl Display, version: u8, latest: u8) -> Result<()> {
    ensure!(version > 0, Corrupt, "{what} has format version 0");
    ensure!(
        version <= latest,
        Newer,
        "{what} has format version {version}, but this build reads only up to version {latest}; upgrade Cairn"
    );
    Ok(())
}

/// One stored format.
pub struct Envelope {
    /// What errors call it, such as "pack header".
    pub name: &'static str,
    pub magic: [u8; 4],
    /// The latest version that this build knows.
    pub version: u8,
}

impl Envelope {
    pub const OVERHEAD: usize = 9;

    /// The same format at an earlier version, to write what an earlier level allows.
    pub const fn at(&self, version: u8) -> Self {
        assert!(version <= self.version);
        Self { version, ..*self }
    }

    pub fn wrap(&self, body: &[u8]) -> Vec<u8> {
        self.wrap_with(|bytes| {
            bytes.reserve_exact(body.len() + size_of::<u32>());
            bytes.extend_from_slice(body);
        })
    }

    /// For a body that is too large to be copied: `write` appends it.
    pub fn wrap_with(&self, write: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
        let mut bytes = self.magic.to_vec();
        bytes.push(self.version);
        write(&mut bytes);
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    /// The body, for a format of which only the latest version is read.
    pub fn open<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let (version, body) = self.open_versioned(bytes)?;
        let name = self.name;
        ensure!(
            version == self.version,
            Invalid,
            "{name} has format version {version}, which is no longer read"
        );
        Ok(body)
    }

    /// The version, from 1 up to the latest, and the body. The checksum is checked first, so that damage is never
    /// taken for a later version.
    pub fn open_versioned<'a>(&self, bytes: &'a [u8]) -> Result<(u8, &'a [u8])> {
        let name = self.name;
        ensure!(bytes.len() >= Self::OVERHEAD, Corrupt, "{name} is cut short");
        ensure!(bytes[..4] == self.magic, Corrupt, "this is not a Cairn {name}: wrong magic number");
        let (covered, sum) = bytes.split_at(bytes.len() - 4);
        ensure!(checksum(covered).to_le_bytes() == sum, Corrupt, "{name} is damaged: wrong checksum");
        check_version(name, bytes[4], self.version)?;
        Ok((bytes[4], &covered[5..]))
    }

    pub fn encode<T: Serialize + ?Sized>(&self, value: &T) -> Vec<u8> {
        self.wrap(&encode(value))
    }

    pub fn decode<'a, T: Deserialize<'a>>(&self, bytes: &'a [u8]) -> Result<T> {
        decode(self.open(bytes)?, self.name)
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn any_changed_or_missing_byte_is_refused(body: Vec<u8>, at: proptest::sample::Index, flip in 1u8..) {
        let envelope = Envelope { name: "test", magic: *b"TEST", version: 1 };
        let mut bytes = envelope.wrap(&body);
        assert_eq!(envelope.open(&bytes).unwrap(), body);
        let at = at.index(bytes.len());
        assert!(envelope.open(&bytes[..at]).is_err());
        bytes[at] ^= flip;
        assert!(envelope.open(&bytes).is_err());
    }
}

#[test]
fn earlier_versions_are_read_and_later_ones_are_newer() {
    let latest = Envelope { name: "test", magic: *b"TEST", version: 3 };
    let known = latest.at(2);
    assert_eq!(known.open_versioned(&latest.at(1).wrap(b"old")).unwrap(), (1, &b"old"[..]));
    let mut bytes = latest.wrap(b"new");
    assert_eq!(known.open(&bytes).unwrap_err().kind, crate::ErrorKind::Newer);
    bytes[5] ^= 1;
    assert_eq!(known.open(&bytes).unwrap_err().kind, crate::ErrorKind::Corrupt);
}
