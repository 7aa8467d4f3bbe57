//! Finds the images in a plain backup whose backing or data files it leaves out. Such an image can't be booted after a restore.
//!
//! Headers are seen as their bytes go by. The parent's record speaks for the files that aren't read. If it may lack some
//! images, the spot check's rotation finds them.

mod head;

use std::{
    collections::BTreeMap,
    ffi::OsStr,
    fs::File,
    io::{self, Read},
    os::{fd::OwnedFd, unix::ffi::OsStrExt},
    path::{Path, PathBuf},
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cairn_core::ChunkId;
use cairn_format::{
    snapshot::ThinImage,
    tree::{Entry, Kind},
};
use cairn_source::{inspect::Status, mounts::Mounts};
use parking_lot::RwLock;

use crate::{
    read::{HEAD_BYTES, Reader},
    report::{Flaw, Report},
    store::ParentSnapshot,
    totals::Finder,
};

/// Every node keeps a snapshot's record in memory.
const MOST_RECORD_BYTES: usize = 32 << 10;
/// If the record may lack images, the header of a file with such a name is read in every backup that has the time.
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
    /// The same for the parent's images, by their content, since their folders may have moved.
    inherited: OnceLock<BTreeMap<ChunkId, Vec<PathBuf>>>,
    may_lack_some: AtomicBool,
}

impl ThinImages {
    pub fn inherit(&self, Recorded { images, may_lack_some }: &Recorded, parent: &ParentSnapshot) {
        let Some(root) = parent.parent.map(|parent| parent.root) else { return };
        let mut needs = self.needs.write();
        for image in images {
            needs.entry(to_path(&image.path)).or_default().push(to_path(&image.backing_file));
        }
        let (mut finder, mut inherited, mut lacks_some) =
            (Finder::new(root), BTreeMap::new(), *may_lack_some);
        for (path, files) in needs.iter() {
            let content = match finder.find(&|node| parent.old_node(node), path) {
                Some(Some(Kind::File(content))) => content.extent().and_then(|extent| extent.chunk),
                _ => None,
            };
            lacks_some |= content.is_none();
            inherited.extend(content.map(|chunk| (chunk.id, files.clone())));
        }
        self.may_lack_some.store(lacks_some, Relaxed);
        self.inherited.get_or_init(|| inherited);
    }

    /// Takes in the start of a file. Most hosts have no such images, and never build its path.
    pub fn note(&self, path: impl FnOnce() -> PathBuf, head: &[u8]) {
        match head::needed_files(head) {
            files if !files.is_empty() => self.needs.write().insert(path(), files),
            _ if self.needs.read().is_empty() => None,
            _ => self.needs.write().remove(&path()),
        };
    }

    /// For a file that is unchanged since `old`. Returns `false` if its header is due to be read, and that fails.
    pub fn follow(
        &self,
        reader: &Reader,
        (name, status, old): (&[u8], &Status, &Entry),
        path: impl Fn() -> PathBuf,
        open: impl FnOnce() -> io::Result<OwnedFd>,
    ) -> bool {
        let Some(content) = old.chunk() else { return true };
        if let Some(files) = self.inherited.get().and_then(|inherited| inherited.get(&content.id)) {
            self.needs.write().insert(path(), files.clone());
            return true;
        }
        let is_due = || {
            reader.stripes(status).is_due_at(0)
                || ENDINGS.iter().any(|it| name.ends_with(it)) && !reader.trust.spot_check.is_out_of_time()
        };
        if !(self.may_lack_some.load(Relaxed) && is_due()) {
            return true;
        }
        let read = open().and_then(|file| {
            let (mut start, mut head) =
                (reader.pace.of(File::from(file)).take(HEAD_BYTES as u64), Vec::new());
            io::copy(&mut start, &mut head).inspect(|_| self.note(path, &head))
        });
        read.map(|bytes| reader.report.observer.counters().bytes_checked.fetch_add(bytes, Relaxed)).is_ok()
    }

    pub fn may_lack_some(&self) -> bool {
        self.may_lack_some.load(Relaxed)
    }

    /// Those that are known so far.
    pub fn paths(&self) -> Vec<PathBuf> {
        self.needs.read().keys().cloned().collect()
    }

    pub fn has(&self, path: impl FnOnce() -> PathBuf) -> bool {
        let images = self.needs.read();
        !images.is_empty() && images.contains_key(&path())
    }

    /// Reports each saved image whose backing file is on this machine, or a URL, and isn't saved. Returns what the record keeps.
    pub fn judge(
        &self,
        is_saved: impl Fn(&Path) -> bool,
        through_links: impl Fn(&Path) -> Vec<PathBuf>,
        mounts: &Mounts,
        report: &Report,
    ) -> Recorded {
        let is_left_out = |named: &PathBuf| {
            !is_saved(named)
                && match mounts.ensure_all_answer([named].into_iter()).and_then(|()| named.canonicalize()) {
                    Ok(real) => !is_saved(&real) && !through_links(&real).iter().any(|path| is_saved(path)),
                    // The image is as broken here as in the snapshot.
                    Err(cause) => cause.kind() != io::ErrorKind::NotFound,
                }
        };
        let mut judged = Vec::new();
        for (path, names) in self.needs.read().iter().filter(|(path, _)| is_saved(path)) {
            let mut is_sound = true;
            for name in names {
                let named = path.with_file_name(name);
                // As in QEMU, a colon before the first slash ends the name of a protocol.
                let is_remote = name.iter().next().is_some_and(|first| first.as_bytes().contains(&b':'));
                if is_remote || is_left_out(&named) {
                    is_sound = false;
                    report.flaw(path, Flaw::BackingFileLeftOut(if is_remote { name.clone() } else { named }));
                }
            }
            let bytes = |path: &Path| path.as_os_str().as_bytes().to_vec();
            let rows = Vec::from_iter(
                names.iter().map(|name| ThinImage { path: bytes(path), backing_file: bytes(name) }),
            );
            let size: usize = rows.iter().map(|row| row.path.len() + row.backing_file.len()).sum();
            judged.push((is_sound, size, rows));
        }
        // Flawed images come first, and a few long paths mustn't take the room of many others.
        judged.sort_by_key(|(is_sound, size, _)| (*is_sound, *size));
        let mut recorded = Recorded { images: Vec::new(), may_lack_some: self.may_lack_some.load(Relaxed) };
        let mut room = MOST_RECORD_BYTES;
        for (_, size, rows) in judged {
            match room.checked_sub(size) {
                Some(rest) => {
                    room = rest;
                    recorded.images.extend(rows);
                }
                None => recorded.may_lack_some = true,
            }
        }
        recorded
    }
}

fn to_path(bytes: &[u8]) -> PathBuf {
    OsStr::from_bytes(bytes).into()
}
