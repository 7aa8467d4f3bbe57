//! Knows the folders in which Cairn keeps backups, so that deleting keeps out of them.

use std::{
    io,
    os::fd::{AsFd, BorrowedFd},
};

use cairn_source::inspect::{self, Status};
use rustix::{fs::FileType, io::Errno};

use super::target::open_path;

/// The way from such a folder to one of its files, that file's name, and its magic.
type Sign = (&'static str, &'static str, [u8; 4]);

const SIGNS: [Sign; 6] = [
    // A node's disk, its whole folder, and its copy of the ledger.
    ("", "label", *b"CDSK"),
    ("data/ledger", "identity", *b"CRRI"),
    ("", "identity", *b"CRRI"),
    // A mirror never removes its first manifest.
    ("manifests", "0000001", *b"CRMM"),
    ("manifests", "0000001.copy", *b"CRMM"),
    ("", "0000001", *b"CRMM"),
];

/// Whether `name` shows that `folder` is a node's, or a mirror or a part of one.
pub fn is_sign_of_store(folder: BorrowedFd, name: &[u8]) -> io::Result<bool> {
    let begins_here = |(way, file, _): &&Sign| {
        name == way.split('/').next().filter(|first| !first.is_empty()).unwrap_or(file).as_bytes()
    };
    Ok(has_any(folder, SIGNS.iter().filter(begins_here))? || is_object_of_mirror(folder, name)?)
}

/// A container may be given a folder inside a mirror, and not see the mirror's top.
fn is_object_of_mirror(folder: BorrowedFd, name: &[u8]) -> io::Result<bool> {
    /// A pack ends in an envelope and that one's length, and a mirror adds a hash.
    const TAIL_BYTES: u64 = 4 + 16;
    if name.len() != 16 || !name.iter().all(u8::is_ascii_hexdigit) {
        return Ok(false);
    }
    let look = || {
        let found = Status::at(folder, name, false)?;
        let Some(end) = found.size.checked_sub(TAIL_BYTES).filter(|_| found.file_type.is_file()) else {
            return Ok(false);
        };
        let file = inspect::open_file(folder, name, false)?;
        let word_at = |offset| {
            let mut word = [0; 4];
            rustix::io::pread(&file, &mut word, offset).map(|_| word)
        };
        let last_envelope = end.saturating_sub(u32::from_le_bytes(word_at(end)?).into());
        Ok(matches!(&word_at(0)?, b"CRMC" | b"CRNI") || word_at(last_envelope)? == *b"CRNP")
    };
    match look() {
        Err(Errno::NOENT | Errno::ACCESS) => Ok(false),
        found => Ok(found?),
    }
}

/// For a folder that only leads to what is restored, and may not be listed. Whoever may change a store may read its sign.
pub fn is_store(folder: BorrowedFd) -> io::Result<bool> {
    for sign in &SIGNS {
        match has_any(folder, [sign].into_iter()) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            Ok(false) => {}
            found => return found,
        }
    }
    Ok(false)
}

fn has_any<'a>(folder: BorrowedFd, signs: impl Iterator<Item = &'a Sign>) -> io::Result<bool> {
    for sign in signs {
        match is_there(folder, sign) {
            // Any other error is no answer.
            Err(error)
                if matches!(
                    Errno::from_io_error(&error),
                    Some(Errno::NOENT | Errno::NOTDIR | Errno::LOOP)
                ) => {}
            Ok(false) => {}
            found => return found,
        }
    }
    Ok(false)
}

fn is_there(folder: BorrowedFd, (way, file, magic): &Sign) -> io::Result<bool> {
    let (inner, mut start) = (open_path(folder, way.as_bytes())?, [0; 4]);
    // Opening a device could have effects.
    if Status::at(inner.as_fd(), file.as_bytes(), false)?.file_type != FileType::RegularFile {
        return Ok(false);
    }
    rustix::io::pread(inspect::open_file(inner.as_fd(), file.as_bytes(), false)?, &mut start, 0)?;
    Ok(start == *magic)
}
