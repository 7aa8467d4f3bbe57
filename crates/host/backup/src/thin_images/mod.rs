//! Finds the images in a plain backup whose backing or data files it leaves out. Such an image can't be booted after a restore.
//!
//! Headers are seen as their bytes go by. The parent's record speaks for the files that aren't read.

mod head;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    fs::File,
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cairn_core::Level;
use cairn_format::snapshot::ThinImage;
use cairn_source::mounts::Mounts;
use parking_lot::RwLock;

use self::head::HEAD_BYTES;
pub use self::head::Head;
use crate::{
    mount_points::Ways,
    report::{Flaw, Report},
};

/// Every node keeps a snapshot's record in memory.
const MOST_RECORD_BYTES: usize = 32 << 10;
/// The header of a file with such a name is read even if the file is unchanged, since below level 6 no record tells
/// whether it has all images.
const ENDINGS: [&[u8]; 4] = [b".qcow2", b".qcow", b".qed", b".vmdk"];

/// What a snapshot's record keeps.
#[derive(Clone, Default)]
pub struct Recorded {
    pub images: Vec<ThinImage>,
    pub may_lack_some: bool,
}

#[derive(Default)]
pub struct ThinImages {
    /// The names of the files that each one needs, by its path in the snapshot.
    needs: RwLock<BTreeMap<PathBuf, Vec<PathBuf>>>,
    /// The last names of the parent's.
    inherited_names: OnceLock<BTreeSet<Vec<u8>>>,
    /// Whether the header of every unchanged file is read, since the parent's record may lack images.
    reads_all: AtomicBool,
}

impl ThinImages {
    pub fn inherit(&self, Recorded { images, may_lack_some }: &Recorded, level: Level) {
        self.reads_all.store(*may_lack_some && level >= Level::SIXTH, Relaxed);
        for image in images {
            self.needs.write().entry(to_path(&image.path)).or_default().push(to_path(&image.backing_file));
        }
        let name = |image: &ThinImage| Some(to_path(&image.path).file_name()?.as_bytes().into());
        self.inherited_names.get_or_init(|| images.iter().filter_map(name).collect());
    }

    /// Takes in the start of a file. Most hosts have no such images, and never build its path.
    pub fn note<R>(&self, path: impl FnOnce() -> PathBuf, head: &Head<R>) {
        match head.needed_files() {
            files if !files.is_empty() => self.needs.write().insert(path(), files),
            _ if self.needs.read().is_empty() => None,
            _ => self.needs.write().remove(&path()),
        };
    }

    /// For a file that is unchanged, and so may be one of the parent's images in a folder that has moved. Its header is read
    /// if it has the name of one, or one of the [`ENDINGS`]. Returns `false` if that fails.
    pub fn follow(
        &self,
        name: &[u8],
        path: impl Fn() -> PathBuf,
        open: impl FnOnce() -> Option<File>,
    ) -> bool {
        let is_known = self
            .inherited_names
            .get()
            .is_some_and(|names| names.contains(name) || ENDINGS.iter().any(|it| name.ends_with(it)));
        if !(is_known || self.reads_all.load(Relaxed)) || self.has(&path) {
            return true;
        }
        open().is_some_and(|file| {
            let mut head = Head::new(file.take(HEAD_BYTES as u64), true);
            io::copy(&mut head, &mut io::sink()).map(|_| self.note(path, &head)).is_ok()
        })
    }

    pub fn has(&self, path: impl FnOnce() -> PathBuf) -> bool {
        let images = self.needs.read();
        !images.is_empty() && images.contains_key(&path())
    }

    /// Reports each saved image whose backing file is on this machine, or a URL, and isn't saved. Returns what the record keeps.
    pub fn judge(
        &self,
        is_saved: impl Fn(&Path) -> bool,
        ways: &Ways,
        mounts: &Mounts,
        report: &Report,
        level: Level,
    ) -> Recorded {
        let (mut flawed, mut sound) = (Vec::new(), Vec::new());
        let needs = self.needs.read();
        let saved = needs.iter().filter(|(path, _)| is_saved(path));
        for (path, name) in saved.flat_map(|(path, names)| names.iter().map(move |name| (path, name))) {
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
        let images = flawed.into_iter().chain(sound).take_while(fits).collect();
        Recorded { images, may_lack_some: bytes > MOST_RECORD_BYTES || level < Level::SIXTH }
    }
}

fn to_path(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_looks_at_an_odd_name(level: Level) {
        let images = ThinImages::default();
        images.inherit(&Recorded { images: Vec::new(), may_lack_some: true }, level);
        assert!(!images.follow(b"disk.img", || "/disk.img".into(), || None), "it isn't opened");
    }

    #[test]
    fn an_image_that_the_record_may_lack_is_opened_whatever_its_name() {
        assert_looks_at_an_odd_name(Level::SIXTH);
    }

    #[test]
    #[should_panic(expected = "it isn't opened")]
    fn at_level_5_an_image_is_opened_whatever_its_name() {
        assert_looks_at_an_odd_name(Level::FIFTH);
    }
}
