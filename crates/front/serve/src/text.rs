//! Paths and times, as requests and stored records write them.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::PathBuf, time::Duration};

use cairn_core::{Error, Result, Timestamp, ensure, error};
use cairn_snapshot::read::SnapshotPath;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub const MAX_PATH_BYTES: usize = 4096;

/// An absolute path. A byte that isn't UTF-8 is written as U+FFFD and two hex digits, in requests as in replies.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String)]
pub struct FilePath(pub SnapshotPath);

impl TryFrom<String> for FilePath {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let mut parts = text.split('\u{fffd}');
        let mut bytes = Vec::from(parts.next().unwrap_or_default());
        for part in parts {
            let spelt =
                part.split_at_checked(2).and_then(|(digits, rest)| Some((hex::decode(digits).ok()?, rest)));
            let (byte, rest) =
                spelt.ok_or_else(|| error!(Invalid, "two hex digits must follow U+FFFD in a path"))?;
            bytes.extend(byte.iter().chain(rest.as_bytes()));
        }
        ensure!(bytes.starts_with(b"/"), Invalid, "give the whole path, beginning with /");
        ensure!(bytes.len() <= MAX_PATH_BYTES, Invalid, "a path can't be longer than {MAX_PATH_BYTES} bytes");
        ensure!(!bytes.contains(&0), Invalid, "a path can't hold a NUL");
        SnapshotPath::parse(&bytes).map(Self)
    }
}

impl From<FilePath> for String {
    fn from(path: FilePath) -> Self {
        path.0.to_json()
    }
}

/// The longest path that all of these are at or below.
pub fn common_part(paths: &[FilePath]) -> SnapshotPath {
    let mut common = paths.first().map_or_else(SnapshotPath::root, |first| first.0.clone());
    while !paths.iter().all(|path| common.contains(&path.0)) {
        common.pop();
    }
    common
}

/// The paths below `top` that lead to `path`, which is the last of them.
pub fn way_down(top: &SnapshotPath, path: &SnapshotPath) -> impl Iterator<Item = SnapshotPath> {
    path.components().skip(top.components().count()).scan(top.clone(), |reached, name| {
        reached.push(name);
        Some(reached.clone())
    })
}

/// The same path on this machine.
pub fn local(path: &SnapshotPath) -> PathBuf {
    std::path::Path::new("/").join(OsStr::from_bytes(path.relative()))
}

/// A pattern that matches exactly this text. Slashes stay separators.
pub fn literal_pattern(text: &str) -> String {
    let is_special = |next: char| next == ' ' || next != '/' && next.is_ascii_punctuation();
    text.chars().flat_map(|next| is_special(next).then_some('\\').into_iter().chain([next])).collect()
}

/// A time in RFC 3339, such as `2026-03-01T02:00:00Z`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, format = DateTime)]
pub struct Time(pub Timestamp);

impl Time {
    pub fn now() -> Self {
        Self(Timestamp(jiff::Timestamp::now().as_millisecond().try_into().unwrap_or(0)))
    }

    pub fn after(self, span: Duration) -> Self {
        Self(Timestamp(self.0.0 + span.as_millis() as u64))
    }
}

impl TryFrom<String> for Time {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        let millis =
            text.parse().ok().and_then(|time: jiff::Timestamp| time.as_millisecond().try_into().ok());
        let refusal = || error!(Invalid, "write a time with its zone, such as 2026-03-01T02:00:00Z");
        millis.map(|millis| Self(Timestamp(millis))).ok_or_else(refusal)
    }
}

impl From<Time> for String {
    /// It keeps the milliseconds. A date that was rounded down could open a former owner's last snapshot.
    fn from(time: Time) -> Self {
        jiff::Timestamp::from_millisecond(time.0.0 as i64).unwrap_or(jiff::Timestamp::MAX).to_string()
    }
}

/// 128 bits of a hash, in hex.
pub fn digest(value: &impl Serialize) -> String {
    blake3::hash(&serde_json::to_vec(value).expect("our types always serialise")).to_hex()[..32].into()
}

#[test]
fn any_name_that_a_reply_gives_can_be_asked_for() {
    for name in [&b"/caf\xe9"[..], "/\u{fffd}e9".as_bytes(), b"/a\n<b>%41\\"] {
        let path = SnapshotPath::parse(name).unwrap();
        assert_eq!(FilePath::try_from(path.to_json()).unwrap().0, path);
    }
    for text in ["", "a", "/a/../b", "/a/\u{fffd}2e./b", "/\u{fffd}", "/\u{fffd}é", "/\u{fffd}00"] {
        assert!(FilePath::try_from(text.to_owned()).is_err(), "{text}");
    }
}
