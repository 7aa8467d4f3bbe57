//! How requests and replies are encoded, so that two releases can talk during an upgrade.
//!
//! A struct may gain fields at its end, each with `#[serde(default)]`: an older build skips them, and a newer one fills
//! them in. An enum may gain variants at its end, which an older build refuses as `Newer`. Any other change takes a
//! new method name.

use cairn_core::{Result, error};
use postbag::cfg::Slim;
use serde::{Serialize, de::DeserializeOwned};

/// The protocol's name already says which format this is.
const FORMAT: Slim = Slim::new().with_header(false);

pub fn encode<T: Serialize>(message: &T) -> Vec<u8> {
    postbag::to_vec(FORMAT, message).expect("our types always serialise")
}

/// Whether the encoded message has at most so many bytes. It stops encoding once it knows.
pub fn fits<T: Serialize>(message: &T, bytes: usize) -> bool {
    struct Room(usize);

    impl std::io::Write for Room {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            self.0 = self.0.checked_sub(bytes.len()).ok_or(std::io::ErrorKind::WriteZero)?;
            Ok(bytes.len())
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    postbag::serialize(FORMAT, Room(bytes), message).is_ok()
}

/// TLS has vouched for the bytes, so what can't be decoded is no sign of damage, and must never be taken for one.
pub fn decode<T: DeserializeOwned>(bytes: &[u8], method: &str) -> Result<T> {
    postbag::from_slice(FORMAT, bytes).map_err(|cause| not_understood(method, cause))
}

pub(crate) fn not_understood(method: &str, cause: impl std::fmt::Display) -> cairn_core::Error {
    error!(Newer, "two builds of Cairn disagree about {method:?} ({cause}); upgrade the older of them")
}

#[cfg(test)]
mod tests {
    use cairn_core::ErrorKind;
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Put { len: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Put {
            len: u32,
            #[serde(default)]
            note: String,
        },
        Move,
    }

    #[test]
    fn a_field_that_one_side_lacks_disturbs_nothing_around_it() {
        let new = |note: &str| (vec![New::Put { len: 3, note: note.into() }], 7u8);
        let old = (vec![Old::Put { len: 3 }], 7u8);
        assert_eq!(decode(&encode(&old), "test"), Ok(new("")));
        assert_eq!(decode(&encode(&new("added")), "test"), Ok(old));
    }

    #[test]
    fn an_unknown_variant_is_newer() {
        assert_eq!(decode::<Old>(&encode(&New::Move), "test").unwrap_err().kind, ErrorKind::Newer);
    }

    #[test]
    fn a_message_fits_in_exactly_its_length() {
        let message = New::Put { len: 1, note: "a".repeat(200_000) };
        let len = encode(&message).len();
        assert!(fits(&message, len) && !fits(&message, len - 1) && !fits(&message, 0));
    }

    #[test]
    fn golden_bytes() {
        assert_eq!(encode(&New::Put { len: 300, note: "a".into() }), [0, 2, 4, 0xac, 2, 1, b'a']);
    }
}
