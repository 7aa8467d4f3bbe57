//! Digests that don't depend on the order of their parts, so that a change to a huge tree updates them at once.
//! They use none of Cairn's code.

use std::{
    fs::{self, File},
    io::{self, Read},
    num::Wrapping,
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::Path,
};

use anyhow::{Result, ensure};
use cairn_lab::fleet::guest::BLOCK_BYTES;
use rustix::{fs::SeekFrom, io::Errno};

/// A file whose name begins so comes and goes during a backup. It holds its own name, and counts for nothing.
pub const FLEETING: &str = "session-";

pub type Digest = Wrapping<u128>;

fn of_part(name: &[u8], content: impl Read) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    hasher.update(name).update(&[0]).update_reader(content)?;
    Ok(Wrapping(u128::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))))
}

/// `path` is from the top of the tree.
pub fn of_file(path: &Path, mut content: impl Read) -> Result<Digest> {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if !name.starts_with(FLEETING) {
        return Ok(of_part(path.as_os_str().as_bytes(), content)?);
    }
    let held = io::read_to_string(&mut content)?;
    let is_draft = |last: &str| last.starts_with(&held);
    ensure!(
        held == name || name.strip_suffix(".new").is_some_and(is_draft),
        "{} holds {held:?}",
        path.display()
    );
    Ok(Digest::default())
}

/// Of the files below the folder `inner` of the tree at `top`.
pub fn of_tree(top: &Path, inner: &Path) -> Result<Digest> {
    let of_entry = |entry: fs::DirEntry| {
        let path = inner.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            of_tree(top, &path)
        } else {
            of_file(&path, File::open(entry.path())?)
        }
    };
    fs::read_dir(top.join(inner))?.map(|entry| of_entry(entry?)).sum()
}

/// Of the files in an archive of the tree at `top`.
pub fn of_archive(top: &Path, archive: impl Read) -> Result<Digest> {
    let of_entry = |entry: tar::Entry<_>| {
        let path = entry.path()?.strip_prefix(top.strip_prefix("/")?)?.to_owned();
        if entry.header().entry_type().is_dir() { Ok(Digest::default()) } else { of_file(&path, entry) }
    };
    tar::Archive::new(archive).entries()?.map(|entry| of_entry(entry?)).sum()
}

/// Of a sparse image's length, and of its blocks that aren't zeros.
pub fn of_image(path: &Path) -> Result<Digest> {
    let (file, mut block, mut offset) = (File::open(path)?, [0; BLOCK_BYTES], 0);
    let mut sum = Wrapping(file.metadata()?.len().into());
    loop {
        let start = match rustix::fs::seek(&file, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => return Ok(sum),
            start => start?,
        };
        offset = rustix::fs::seek(&file, SeekFrom::Hole(start))?;
        for at in (start..offset).step_by(BLOCK_BYTES) {
            file.read_exact_at(&mut block, at)?;
            if block != [0; BLOCK_BYTES] {
                sum += of_part(&at.to_le_bytes(), &block[..])?;
            }
        }
    }
}

#[test]
fn a_changed_byte_or_name_is_a_difference_and_a_fleeting_file_is_none() -> Result<()> {
    let top = tempfile::tempdir()?;
    let with = |name: &str, content: &str| {
        fs::write(top.path().join(name), content)?;
        let digest = of_tree(top.path(), "".as_ref());
        fs::remove_file(top.path().join(name)).map(|()| digest)?
    };
    assert_eq!(with("a", "one")?, with("a", "one")?);
    assert_ne!(with("a", "one")?, with("a", "two")?);
    assert_ne!(with("a", "one")?, with("b", "one")?);
    assert_eq!(with("session-1", "session-1")?, Digest::default());
    assert!(with("session-1", "session-2").is_err());
    Ok(())
}
