//! Carries out the parts of a batch. Everything here blocks.

use std::{
    fs::File,
    io,
    os::fd::AsFd,
    sync::{Arc, atomic::Ordering},
};

use cairn_core::{Error, ErrorKind, Result, ensure, error};
use cairn_format::chunk::Chunk;
use rustix::fs::{self, AtFlags, FileType, Mode};

use super::{
    Problem, Site,
    attributes::Made,
    draft::Draft,
    filling::Filling,
    plan::{Closing, Destination, Original, Write},
    target::Folder,
};
use crate::{
    read::SnapshotPath,
    tree::{Content, Entry, Kind, Special},
};

/// One thread's turn at a batch.
pub struct Worker<'a> {
    site: &'a Site,
    /// Neighbours in a batch mostly share their folder.
    last_folder: Option<(Arc<SnapshotPath>, Result<Arc<Folder<'a>>>)>,
    problems: Vec<Problem>,
}

impl<'a> Worker<'a> {
    /// Fails as a whole only if interrupted, or if the target is full, as everything after that would fail too.
    pub fn run(site: &'a Site, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<Vec<Problem>> {
        site.progress.ensure_wanted()?;
        let mut worker = Self { site, last_folder: None, problems: Vec::new() };
        work(&mut worker).map(|()| worker.problems)
    }

    pub fn make_folders(&mut self, folders: Vec<(Arc<SnapshotPath>, Vec<u8>)>) -> Result<()> {
        folders.into_iter().try_for_each(|(parent, name)| {
            let made = self.folder(&parent).and_then(|folder| Ok(folder.make_folder(&name)?));
            self.note(|| parent.join(&name), made)
        })
    }

    pub fn write(
        &mut self,
        writes: Vec<Write>,
        mut chunks: impl Iterator<Item = Result<Chunk>>,
    ) -> Result<()> {
        writes.into_iter().try_for_each(|write| match write {
            Write::Whole(destination, pieces) => {
                let filling = Filling::gather(0, pieces, &mut chunks);
                if filling.damage.is_some() {
                    return self.write_part(&Draft::new(destination), filling);
                }
                let written = self.write_whole(&destination, &filling);
                self.note_file(&destination, written)
            }
            Write::Part(draft, offset, pieces) => {
                self.write_part(&draft, Filling::gather(offset, pieces, &mut chunks))
            }
        })
    }

    pub fn close(&mut self, closings: Vec<Closing>) -> Result<()> {
        closings.into_iter().try_for_each(|closing| match closing {
            Closing::Link(destination, original) => {
                let linked = self.link(&destination, &original);
                self.note_file(&destination, linked)
            }
            Closing::Folder(destination) => {
                let (path, Site { target, restorer, .. }) = (destination.path(), self.site);
                let adorn = |folder| restorer.adorn_folder(&folder, &destination.entry);
                let adorned = target.folder(path.relative()).and_then(adorn);
                self.note(|| path, adorned.map_err(Error::from))
            }
            Closing::LostEntries(folder, cause) => self.note(
                || (*folder).clone(),
                Err(error!(Corrupt, "some or all of its entries are lost: {cause}")),
            ),
        })
    }

    fn folder(&mut self, path: &Arc<SnapshotPath>) -> Result<Arc<Folder<'a>>> {
        self.last_folder.take_if(|(last, _)| !Arc::ptr_eq(last, path));
        let open = || Ok(Arc::new(self.site.target.folder(path.relative())?));
        self.last_folder.get_or_insert_with(|| (path.clone(), open())).1.clone()
    }

    fn note(&mut self, path: impl FnOnce() -> SnapshotPath, outcome: Result<()>) -> Result<()> {
        match outcome {
            Err(error) if !error.is(ErrorKind::Full) => {
                self.problems.push(Problem { path: path(), error });
                Ok(())
            }
            outcome => outcome,
        }
    }

    fn note_file(&mut self, destination: &Destination, outcome: Result<()>) -> Result<()> {
        self.site.progress.files.fetch_add(outcome.is_ok().into(), Ordering::Relaxed);
        self.note(|| destination.path(), outcome)
    }

    fn write_part(&mut self, draft: &Draft, filling: Filling) -> Result<()> {
        self.site.progress.bytes.fetch_add(filling.data_bytes(), Ordering::Relaxed);
        let folder = self.folder(&draft.destination.folder);
        let Some(covered) = draft.write(folder.as_deref().map_err(Error::clone), filling)? else {
            return Ok(());
        };
        let finished = folder.and_then(|folder| draft.finish(covered, &folder, &self.site.restorer));
        self.note_file(&draft.destination, finished)
    }

    fn write_whole(&mut self, destination: &Destination, filling: &Filling) -> Result<()> {
        let (folder, entry) = (self.folder(&destination.folder)?, &destination.entry);
        let Site { restorer, progress, .. } = self.site;
        let adorned = folder.put(&entry.name, |name| match &entry.kind {
            Kind::File(content) => {
                let file = folder.create(name, restorer.first_mode(entry, &folder))?;
                fill(&file, content, filling).inspect_err(|_| folder.discard(name))?;
                progress.bytes.fetch_add(content.size(), Ordering::Relaxed);
                Ok(restorer.adorn_new(Made::Open(file.as_fd()), entry, &folder))
            }
            _ => {
                make_node(&folder, name, entry)?;
                Ok(folder
                    .handle(name)
                    .and_then(|made| restorer.adorn_new(Made::Handle(made.as_fd()), entry, &folder)))
            }
        })?;
        destination.note_restored();
        Ok(adorned?)
    }

    fn link(&mut self, destination: &Destination, original: &Original) -> Result<()> {
        ensure!(
            original.is_restored.load(Ordering::Acquire),
            Corrupt,
            "not restored: it is another name of {}",
            original.folder.join(&original.name)
        );
        let (from, to) =
            (self.site.target.folder(original.folder.relative())?, self.folder(&destination.folder)?);
        let link = |name: &[u8]| Ok(fs::linkat(&from, &*original.name, &*to, name, AtFlags::empty())?);
        Ok(to.put(&destination.entry.name, link)?)
    }
}

fn fill(mut file: &File, content: &Content, filling: &Filling) -> io::Result<()> {
    match content {
        Content::Inline(bytes) => io::Write::write_all(&mut file, bytes),
        Content::Extent(extent) if filling.ends_in_gap => {
            filling.write_to(file).and(file.set_len(extent.len))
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
