//! Finds the qcow2 images in a plain backup whose backing files it leaves out. Such an image can't be booted after a restore.
//!
//! Headers are seen as their bytes go by, so this reads nothing. The parent's record speaks for the files that aren't read.

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use cairn_format::snapshot::ThinImage;
use cairn_source::mounts::Mounts;
use parking_lot::RwLock;

use crate::{
    mount_points::Ways,
    report::{Flaw, Report},
};

const MAGIC: &[u8] = b"QFI\xfb";
/// QEMU puts the backing file's name right after the header, and allows it 1,023 bytes.
const HEAD_BYTES: usize = 4096;
/// Every node keeps a snapshot's record in memory. Any further images are judged only when they are read.
const MOST_RECORD_BYTES: usize = 32 << 10;

/// The name of each one's backing file, by its path in the snapshot.
#[derive(Default)]
pub struct ThinImages(RwLock<BTreeMap<PathBuf, PathBuf>>);

/// Passes a file's bytes on, and keeps the first ones for as long as they look like a qcow2 image's.
pub struct Head<R> {
    source: R,
    /// `None` once they don't.
    kept: Option<Vec<u8>>,
}

impl<R> Head<R> {
    pub fn new(source: R, is_at_start: bool) -> Self {
        Self { source, kept: is_at_start.then(Vec::new) }
    }

    fn backing_file(&self) -> Option<PathBuf> {
        let head = self.kept.as_ref()?;
        let offset = usize::try_from(u64::from_be_bytes(*head.get(8..)?.first_chunk()?)).ok()?;
        let len = u32::from_be_bytes(*head.get(16..)?.first_chunk()?) as usize;
        head.get(offset..)?.get(..len).filter(|_| offset > 0 && len > 0).map(to_path)
    }
}

impl<R: Read> Read for Head<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let len = self.source.read(buffer)?;
        self.kept
            .take_if(|kept| kept.iter().chain(&buffer[..len]).zip(MAGIC).any(|(found, due)| found != due));
        if let Some(kept) = &mut self.kept {
            kept.extend_from_slice(&buffer[..len.min(HEAD_BYTES - kept.len())]);
        }
        Ok(len)
    }
}

impl ThinImages {
    pub fn inherit(&self, images: &[ThinImage]) {
        self.0
            .write()
            .extend(images.iter().map(|image| (to_path(&image.path), to_path(&image.backing_file))));
    }

    /// Takes in the start of a file. Most hosts have no such images, and never build its path.
    pub fn note<R>(&self, path: impl FnOnce() -> PathBuf, head: &Head<R>) {
        match head.backing_file() {
            Some(backing_file) => self.0.write().insert(path(), backing_file),
            None if self.0.read().is_empty() => None,
            None => self.0.write().remove(&path()),
        };
    }

    pub fn has(&self, path: impl FnOnce() -> PathBuf) -> bool {
        let images = self.0.read();
        !images.is_empty() && images.contains_key(&path())
    }

    /// Reports each saved image whose backing file is on this machine, or a URL, and isn't saved. Returns what the record keeps.
    pub fn judge(
        &self,
        is_saved: impl Fn(&Path) -> bool,
        ways: &Ways,
        mounts: &Mounts,
        report: &Report,
    ) -> Vec<ThinImage> {
        let (mut flawed, mut sound) = (Vec::new(), Vec::new());
        for (path, name) in self.0.read().iter().filter(|(path, _)| is_saved(path)) {
            let named = path.with_file_name(name);
            // As in QEMU, a colon before the first slash ends the name of a protocol.
            let is_remote = name.iter().next().is_some_and(|first| first.as_bytes().contains(&b':'));
            let is_left_out = is_remote
                || !is_saved(&named)
                    && match mounts
                        .ensure_all_answer([&named].into_iter())
                        .and_then(|()| named.canonicalize())
                    {
                        Ok(real) => {
                            !is_saved(&real) && !ways.through_links(&real).any(|path| is_saved(&path))
                        }
                        // The image is as broken here as in the snapshot.
                        Err(cause) => cause.kind() != io::ErrorKind::NotFound,
                    };
            if is_left_out {
                report.flaw(path, Flaw::BackingFileLeftOut(if is_remote { name.clone() } else { named }));
            }
            let [path, backing_file] = [path, name].map(|path| path.as_os_str().as_bytes().to_vec());
            if is_left_out { &mut flawed } else { &mut sound }.push(ThinImage { path, backing_file });
        }
        let mut bytes = 0;
        let fits = |image: &ThinImage| {
            bytes += image.path.len() + image.backing_file.len();
            bytes <= MOST_RECORD_BYTES
        };
        flawed.into_iter().chain(sound).take_while(fits).collect()
    }
}

fn to_path(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes).into()
}
