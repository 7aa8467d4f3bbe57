//! Carries out the parts of a batch. Everything here blocks.

use std::{
    fs::File,
    io,
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Error, ErrorKind, Result, error};
use cairn_format::{
    chunk::Chunk,
    keys::HostKeys,
    tree::{Content, Entry, Kind, Special},
};
use rustix::{
    fs::{self, AtFlags, FileType, Mode},
    io::Errno,
};

use super::{
    Problem, Progress,
    attributes::{Made, Restorer},
    draft::{Draft, Ready},
    filling::Filling,
    folder::{DraftName, Folder},
    names::Names,
    place::Place,
    plan::{Closing, Destination, Folders, Link, Original, Write},
    target::Target,
};
use crate::read::SnapshotPath;

/// What the threads of a restore share.
pub struct Tools {
    pub target: Arc<Target>,
    pub restorer: Restorer,
    pub progress: Arc<Progress>,
}

/// What a thread's turn leaves for others.
#[derive(Default)]
pub struct Done {
    pub problems: Vec<Problem>,
    pub ready: Vec<(Destination, Ready)>,
    /// The names that can't be hard links, and need a copy.
    pub unlinked: Vec<Link>,
}

/// One thread's turn at a batch.
pub struct Worker<'a> {
    tools: &'a Tools,
    /// Neighbours in a batch mostly share their folder.
    last_folder: Option<Arc<Folder>>,
    done: Done,
}

impl<'a> Worker<'a> {
    /// Fails as a whole only if interrupted, or if the target is full or can't be synced, as everything after that
    /// would fail too.
    pub fn run(tools: &'a Tools, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<Done> {
        tools.progress.ensure_wanted()?;
        let mut worker = Self { tools, last_folder: None, done: Done::default() };
        work(&mut worker).map(|()| worker.done)
    }

    pub fn enter_folders(&mut self, folders: Folders) -> Result<()> {
        for (place, entry) in folders {
            let Some(parent) = place.parent.as_ref().filter(|parent| parent.is_entered()) else { continue };
            let entered = self.folder(parent).and_then(|parent| Ok(parent.enter(&place)?));
            let entered = entered.map(|folder| {
                // A later restore may leave this folder as it finds it, so one that is stopped mustn't leave it
                // locked. Failures are named when the folder is closed.
                if folder.entered().is_new {
                    let open_to_us = Entry { permissions: entry.permissions | 0o700, ..entry };
                    let _ = self.tools.restorer.adorn_folder(&folder, &open_to_us);
                }
            });
            self.note(|| place.path(), entered.context(|| "nothing in this folder is restored"))?;
        }
        Ok(())
    }

    pub fn write(
        &mut self,
        keys: &HostKeys,
        writes: Vec<Write>,
        mut chunks: impl Iterator<Item = Result<Chunk>>,
    ) -> Result<()> {
        writes.into_iter().try_for_each(|write| match write {
            Write::Whole(destination, pieces) => {
                let filling = Filling::gather(keys, 0, pieces, &mut chunks);
                if filling.damage.is_some() || !destination.folder.is_entered() {
                    return self.write_part(&Draft::new(destination), filling);
                }
                let written = self.write_whole(&destination, &filling);
                self.note_ready(destination, written)
            }
            Write::Part(draft, offset, pieces) => {
                self.write_part(&draft, Filling::gather(keys, offset, pieces, &mut chunks))
            }
        })
    }

    /// The drafts must be durable by now.
    pub fn publish(&mut self, ready: Vec<(Destination, Ready)>) -> Result<()> {
        ready.into_iter().try_for_each(|(destination, Ready { name, adorned, .. })| {
            let published = self.publish_one(&destination, name).and_then(|()| Ok(adorned?));
            self.note(|| destination.path(), published)
        })
    }

    pub fn link(&mut self, links: Vec<Link>) -> Result<()> {
        for link in links.into_iter().filter(|link| link.destination.folder.is_entered()) {
            match self.draft_link(&link).transpose() {
                None => self.done.unlinked.push(link),
                Some(draft) => {
                    let linked = draft.and_then(|draft| self.publish_one(&link.destination, draft));
                    self.note(|| link.destination.path(), linked)?;
                }
            }
        }
        Ok(())
    }

    pub fn close(&mut self, closings: Vec<Closing>) -> Result<()> {
        closings.into_iter().try_for_each(|closing| match closing {
            Closing::Folder(place, entry) => self.close_folder(&place, entry.as_ref()),
            Closing::LostEntries(folder, cause) => self
                .note(|| folder.path(), Err(error!(Corrupt, "some or all of its entries are lost: {cause}"))),
        })
    }

    fn close_folder(&mut self, place: &Arc<Place>, entry: Option<&Entry>) -> Result<()> {
        let Some(entered) = place.entered.get() else { return Ok(()) };
        *entered.names.lock() = Names::none();
        let entry = entry.filter(|_| entered.is_new || !place.is_above());
        if entry.is_some() || entered.is_changed.load(Relaxed) {
            let closed = self.folder(place).and_then(|folder| {
                let adorned = entry.map_or(Ok(()), |entry| self.tools.restorer.adorn_folder(&folder, entry));
                entered.file_system.sync_singly(folder.as_fd()).context(|| "can't sync it")?;
                Ok(adorned?)
            });
            self.note(|| place.path(), closed)?;
        }
        let above = place.parent.as_ref().and_then(|parent| parent.entered.get());
        if above.is_some_and(|above| Arc::ptr_eq(&above.file_system, &entered.file_system)) {
            return Ok(());
        }
        entered.file_system.sync_what_was_put_off().context(|| "can't sync the target")
    }

    fn folder(&mut self, place: &Arc<Place>) -> Result<Arc<Folder>> {
        match &self.last_folder {
            Some(last) if Arc::ptr_eq(&last.place, place) => Ok(last.clone()),
            near => {
                let opened = self.tools.target.folder(place, near.as_deref())?;
                Ok(self.last_folder.insert(opened.into()).clone())
            }
        }
    }

    /// The folder to write a draft in. What can't get its name is refused now, as it may be as large as a disk.
    fn folder_of(&mut self, destination: &Destination) -> Result<Arc<Folder>> {
        let folder = self.folder(&destination.folder)?;
        if destination.is_named {
            folder.ensure_plain(&destination.entry.name)?;
        }
        Ok(folder)
    }

    fn note(&mut self, path: impl FnOnce() -> SnapshotPath, outcome: Result<()>) -> Result<()> {
        match outcome {
            Err(error) if !error.is(ErrorKind::Full) => {
                self.done.problems.push(Problem { path: path(), error });
                Ok(())
            }
            // The target may span several disks, and the path tells which is full.
            outcome => outcome.context(path),
        }
    }

    fn note_ready(&mut self, destination: Destination, outcome: Result<Ready>) -> Result<()> {
        match outcome {
            Ok(ready) => self.done.ready.push((destination, ready)),
            Err(error) => self.note(|| destination.path(), Err(error))?,
        }
        Ok(())
    }

    fn write_part(&mut self, draft: &Draft, filling: Filling) -> Result<()> {
        if !draft.destination.folder.is_entered() {
            return Ok(());
        }
        self.tools.progress.bytes.fetch_add(filling.data_bytes(), Relaxed);
        let folder = self.folder_of(&draft.destination);
        let written = draft.write(folder.as_deref().map_err(Error::clone), filling);
        let Some(covered) = written.context(|| draft.destination.path())? else { return Ok(()) };
        let finished = folder.and_then(|folder| draft.finish(covered, &folder, &self.tools.restorer));
        self.note_ready(draft.destination.clone(), finished)
    }

    fn write_whole(&mut self, destination: &Destination, filling: &Filling) -> Result<Ready> {
        let (folder, entry) = (self.folder_of(destination)?, &destination.entry);
        let Tools { restorer, progress, .. } = self.tools;
        let Kind::File(content) = &entry.kind else {
            let ((), name) = folder.draft(|name| make_node(&folder, name, entry))?;
            let adorned =
                restorer.adorn_new(Made::Handle(folder.handle(name.as_bytes())?.as_fd()), entry, &folder);
            return Ok(Ready { name, is_durable: true, adorned });
        };
        let (file, name) = folder.create(restorer.first_mode(entry, &folder))?;
        fill(&file, content, filling)?;
        progress.bytes.fetch_add(content.size(), Relaxed);
        let adorned = restorer.adorn_new(Made::Open(file.as_fd()), entry, &folder);
        Ready::close(file, name, &folder, adorned)
    }

    fn publish_one(&mut self, destination: &Destination, draft: DraftName) -> Result<()> {
        draft.publish(&*self.folder(&destination.folder)?, &destination.entry.name)?;
        destination.note_restored();
        self.tools.progress.files.fetch_add(1, Relaxed);
        Ok(())
    }

    /// `None` if no name of the file that has been restored can be linked to from there.
    fn draft_link(&mut self, Link { destination, original }: &Link) -> Result<Option<DraftName>> {
        if original.is_damaged.load(Relaxed) {
            let first = original.folder.path().join(&original.name);
            return Err(error!(Corrupt, "not restored: it is another name of {first}"));
        }
        let (to, copy) = (self.folder_of(destination)?, original.copy.lock().clone());
        let is_restored = |name: &&Arc<Original>| name.is_restored.load(Relaxed);
        for earlier in [original].into_iter().chain(&copy).filter(is_restored) {
            let from = self.tools.target.folder(&earlier.folder, Some(&to))?;
            match to.draft(|name| fs::linkat(&from, &*earlier.name, &*to, name, AtFlags::empty())) {
                // It is on another file system, has too many names, or the target has no hard links.
                Err(error)
                    if matches!(
                        Errno::from_io_error(&error),
                        Some(Errno::XDEV | Errno::MLINK | Errno::PERM | Errno::NOTSUP | Errno::NOSYS)
                    ) => {}
                linked => return Ok(Some(linked?.1)),
            }
        }
        Ok(None)
    }
}

fn fill(mut file: &File, content: &Content, filling: &Filling) -> io::Result<()> {
    match content {
        Content::Inline(bytes) => io::Write::write_all(&mut file, bytes),
        Content::Extent(extent) if filling.data_bytes() < extent.len => {
            file.set_len(extent.len).and_then(|()| filling.write_to(file))
        }
        Content::Extent(_) => filling.write_to(file),
    }
}

/// Makes a symlink or a special file.
fn make_node(folder: &Folder, name: &[u8], entry: &Entry) -> rustix::io::Result<()> {
    let (kind, device) = match entry.kind {
        Kind::Symlink(ref target) => return fs::symlinkat(&target[..], folder, name),
        Kind::Special(Special::Fifo) => (FileType::Fifo, 0),
        Kind::Special(Special::Socket) => (FileType::Socket, 0),
        Kind::Special(Special::CharacterDevice { major, minor }) => {
            (FileType::CharacterDevice, fs::makedev(major, minor))
        }
        Kind::Special(Special::BlockDevice { major, minor }) => {
            (FileType::BlockDevice, fs::makedev(major, minor))
        }
        Kind::File(_) | Kind::Directory(_) => unreachable!("files and folders are made elsewhere"),
    };
    fs::mknodat(folder, name, kind, Mode::RUSR | Mode::WUSR, device)
}
