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

/// [`checksum`], of bytes that come in pieces.
#[derive(Clone)]
pub struct Checksum(crc_fast::Digest);

impl Default for Checksum {
    fn default() -> Self {
        Self(crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi))
    }
}

impl Checksum {
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn finish(&self) -> u32 {
        self.0.finalize() as u32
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
        let mut bytes = Vec::with_capacity(body.len() + Self::OVERHEAD);
        bytes.extend(self.magic);
        bytes.push(self.version);
        bytes.extend_from_slice(body);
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
