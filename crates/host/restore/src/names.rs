//! Tells an older file, which a restore replaces, from one that it has just restored under another spelling.
//!
//! Some targets take two names for one: they ignore case, normalise Unicode or drop a final dot. No call says
//! which, so a folder is listed before anything is put in it, and each name that it had may be replaced once. If a
//! name is taken and no such name is left, the restore itself has taken it, or another program has just done so.

use std::{
    collections::HashMap,
    hash::{DefaultHasher, Hash, Hasher},
    os::fd::BorrowedFd,
};

use cairn_source::patterns::without_case;
use rustix::{
    fs::{Dir, FileType},
    io::Result,
};

/// How often each name may still be replaced. Names that differ only in case share a count, as a target may list a
/// name in another case than it was made in.
pub struct Names(Option<HashMap<u64, u32>>);

#[derive(PartialEq)]
pub enum Claim {
    Granted,
    /// The restore has used this name, or one that differs only in case.
    Spent,
    Unlisted,
}

impl Names {
    pub fn none() -> Self {
        Self(Some(HashMap::new()))
    }

    /// For a folder that we may write to but not read. Every claim is granted.
    pub fn unknown() -> Self {
        Self(None)
    }

    pub fn add(&mut self, name: &[u8], count: u32) {
        self.0.iter_mut().for_each(|counts| *counts.entry(key(name)).or_default() += count);
    }

    /// Whether the folder may have had this name, in any spelling.
    pub fn may_have(&self, name: &[u8]) -> bool {
        self.0.as_ref().is_none_or(|counts| counts.contains_key(&key(name)))
    }

    pub fn memory_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |counts| counts.capacity() * (size_of::<(u64, u32)>() + 4))
    }

    pub fn claim(&mut self, name: &[u8]) -> Claim {
        match self.0.as_mut().map(|counts| counts.get_mut(&key(name))) {
            None => Claim::Granted,
            Some(None) => Claim::Unlisted,
            Some(Some(0)) => Claim::Spent,
            Some(Some(count)) => {
                *count -= 1;
                Claim::Granted
            }
        }
    }
}

/// Equal for names that differ only in case.
pub fn key(name: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    without_case(name).hash(&mut hasher);
    hasher.finish()
}

pub fn list(folder: BorrowedFd, mut each: impl FnMut(&[u8], FileType)) -> Result<()> {
    Dir::read_from(folder)?
        .try_for_each(|entry| entry.map(|entry| each(entry.file_name().to_bytes(), entry.file_type())))
}
