//! Names the closed folders, in which a restore keeps what it has replaced or deleted until it has succeeded.
//!
//! A name ends in check digits, so that no folder that a person has named or renamed passes for one.

pub const PREFIX: &str = ".cairn-aside-";

pub fn name(process: u32, number: u64) -> Vec<u8> {
    let check = (!number).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    format!("{PREFIX}{process}-{number:016x}-{check:08x}").into_bytes()
}

/// The id of the process that has made it, and its number, if this is the name of a closed folder.
pub fn parse(found: &[u8]) -> Option<(u32, u64)> {
    let mut fields = str::from_utf8(found.strip_prefix(PREFIX.as_bytes())?).ok()?.split('-');
    let (process, number) = (fields.next()?.parse().ok()?, u64::from_str_radix(fields.next()?, 16).ok()?);
    (name(process, number) == found).then_some((process, number))
}

pub fn is_closed_folder(name: &[u8]) -> bool {
    parse(name).is_some()
}
