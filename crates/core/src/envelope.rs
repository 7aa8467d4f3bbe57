//! The wrapper that gives a stored value its magic number, version and checksum:
//! `magic[4] version:u8 body crc32c:u32le`, the checksum covering all that precedes it.

use serde::{Deserialize, Serialize};

use crate::{Result, ensure, error};

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Encodes a value with postcard.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    postcard::to_stdvec(value).expect("our types always serialise")
}

/// Decodes a postcard value that fills `bytes` exactly. `what` names it in errors.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8], what: &str) -> Result<T> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err(error!(Corrupt, "{what} has stray bytes at its end")),
        Err(cause) => Err(error!(Corrupt, "{what} is malformed ({cause})")),
    }
}

/// One stored format.
pub struct Envelope {
    /// What errors call it, such as "pack header".
    pub name: &'static str,
    pub magic: [u8; 4],
    pub version: u8,
}

impl Envelope {
    pub const OVERHEAD: usize = 9;

    pub fn wrap(&self, body: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(body.len() + Self::OVERHEAD);
        bytes.extend(self.magic);
        bytes.push(self.version);
        bytes.extend_from_slice(body);
        bytes.extend(checksum(&bytes).to_le_bytes());
        bytes
    }

    pub fn open<'a>(&self, bytes: &'a [u8]) -> Result<&'a [u8]> {
        let name = self.name;
        ensure!(bytes.len() >= Self::OVERHEAD, Corrupt, "{name} is cut short");
        ensure!(bytes[..4] == self.magic, Corrupt, "this is not a Cairn {name}: wrong magic number");
        let (covered, sum) = bytes.split_at(bytes.len() - 4);
        ensure!(checksum(covered).to_le_bytes() == sum, Corrupt, "{name} is damaged: wrong checksum");
        ensure!(
            bytes[4] == self.version,
            Invalid,
            "{name} has format version {}, but this build reads version {}; upgrade Cairn",
            bytes[4],
            self.version
        );
        Ok(&covered[5..])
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
