//! Where a stopped voter's log ends, by `docs/reference/formats/ledger.md`. No command tells, and a running node's position
//! may be ahead of its disk.

use std::{collections::BTreeMap, fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result};
use serde::Deserialize;

/// An entry's term and index. The log that ends with the greatest has every commit.
pub type End = (u64, u64);

type Standing = (u64, Option<u32>, bool);
type Members = BTreeMap<u32, String>;
/// The ledger's id, the standing, the commit, the entry before the new ones, and those with their terms.
type Record = (u64, Standing, u64, End, Vec<(u64, Content)>);

#[derive(Deserialize)]
#[expect(dead_code, reason = "a content is read only to reach the next entry")]
enum Content {
    Blank,
    Command(Vec<u8>),
    Voters(Members, Members),
}

/// `None` if the node has never voted.
pub fn end(node_dir: &Path) -> Result<Option<End>> {
    let path = node_dir.join("data/ledger/log");
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let (mut last, mut rest) = (None, &bytes[..]);
    while let Some((body, after)) = split_record(rest) {
        (last, rest) = (Some(body), after);
    }
    let last = last.with_context(|| format!("{path:?} has no whole record"))?;
    let (.., (term, index), entries): Record = postcard::from_bytes(last)?;
    Ok(Some((entries.last().map_or(term, |entry| entry.0), index + entries.len() as u64)))
}

/// The body of the first record, unless that is torn, and what follows it.
fn split_record(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (frame, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    let (covered, checksum) = frame.split_last_chunk()?;
    let body = covered.strip_prefix(b"CRRL\x01")?;
    (crc_fast::crc32_iscsi(covered) == u32::from_le_bytes(*checksum)).then_some((body, rest))
}
