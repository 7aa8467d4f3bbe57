//! Jobs that list a directory, and compare its names with the parent snapshot.

use std::{
    mem,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::ffi::OsStringExt,
    },
    sync::Arc,
};

use cairn_format::chunk::ChunkRef;
use rustix::{
    fs::{FileType, OFlags},
    io::Result,
};

use super::{
    Found, Job, Slot, Worker,
    assembly::{Assembly, OpenRun, Target},
    names::Page,
    scope::{Scope, Standing},
};
use crate::{
    backup::{
        folder::Folder,
        inspect::{self, Status},
        parent::OldListing,
        pass::Pass,
    },
    tree::{Entry, Kind},
};

/// The names that one job deals with.
const RUN_NAMES: usize = 64;
/// A larger file gets jobs of its own.
const SMALL_FILE_BYTES: u64 = 256 << 10;
/// The rough cost of a name with a warm page cache, by which the pool grows.
const NAME_NANOSECONDS: u64 = 1200;

/// The names of a directory that no job has taken yet.
pub struct Listing<'a> {
    folder: Arc<Folder>,
    standing: Standing<'a>,
    names: Page,
    old: OldListing,
    assembly: Arc<Assembly<Box<Listing<'a>>>>,
    next_run: u64,
}

/// A name, and what the parent snapshot has under it.
type Name = (Vec<u8>, Option<Entry>);

/// A directory on the way to a path need only be searchable.
fn open_flags(standing: Standing) -> OFlags {
    let access = if standing.is_wanted { OFlags::RDONLY } else { OFlags::PATH };
    if standing.follows_symlink { access } else { access | OFlags::NOFOLLOW }
}

impl<'a> Listing<'a> {
    pub fn root(scope: &Scope<'a>, old: Option<ChunkRef>, target: Target<Box<Self>>) -> Result<Box<Self>> {
        let folder = Folder::root(open_flags(scope.root()))?;
        let names = scope.list(&folder, scope.root())?;
        Ok(Self::new(folder, scope.root(), names, old, target))
    }

    fn new(
        folder: Arc<Folder>,
        standing: Standing<'a>,
        names: Page,
        old: Option<ChunkRef>,
        target: Target<Box<Self>>,
    ) -> Box<Self> {
        Box::new(Self {
            folder,
            standing,
            names,
            old: OldListing::new(old),
            assembly: Assembly::new(target),
            next_run: 0,
        })
    }

    fn deal(&mut self, pass: &Pass) -> (Vec<Name>, OpenRun<Box<Self>>) {
        let mut names = Vec::with_capacity(self.names.len().min(RUN_NAMES));
        while names.len() < RUN_NAMES
            && let Some(name) = self.names.pop()
        {
            let old = self.old.take(pass, &name);
            names.push((name, old));
        }
        if names.is_empty() {
            // The parent's node for an empty directory is reusable too.
            self.old.advance(pass);
        }
        let reusable = mem::take(&mut self.old.reusable);
        let run = self.assembly.begin_run(self.next_run, names.len(), reusable, self.names.is_finished());
        self.next_run += 1;
        (names, run)
    }
}

impl<'a> Worker<'_, 'a> {
    pub fn enter(&mut self, slot: Slot<'a>, found: Found<'a>) {
        let Found { folder: above, name, status, old, standing } = found;
        let is_foreign = self.scope.filter.one_file_system && status.device != above.status.device;
        let standing = if is_foreign { standing.excluded() } else { standing };
        let opened = above.open(&name, open_flags(standing));
        let (names, folder) =
            match opened.and_then(|folder| Ok((self.scope.list(&folder, standing)?, folder))) {
                Ok(listed) => listed,
                Err(cause) => {
                    self.unreadable(&above, &name, standing, cause);
                    return self.with_tools(|tools| slot.fill(None, tools));
                }
            };
        let status = folder.status;
        let old_top =
            old.as_ref().filter(|old| matches!(old.kind, Kind::Directory(_))).and_then(Entry::chunk);
        let is_unchanged = |old: &Entry| {
            let open = folder.descriptor();
            open.is_ok_and(|open| {
                self.pass.trust.within(open.as_fd(), &status).is_unchanged(b".", &status, old)
            })
        };
        let (xattrs, stamped) = match old.filter(is_unchanged) {
            Some(old) => (old.xattrs, true),
            None => self.read_xattrs(&above, &name, &status, standing.is_wanted, || {
                let full_path = || folder.path_of(b".").into_os_string().into_vec();
                match standing.is_wanted {
                    true => inspect::xattrs_of(folder.descriptor()?.as_fd()),
                    false => inspect::xattrs_at(folder.descriptor()?.as_fd(), b".", full_path),
                }
            }),
        };
        let target = Target::Entry(slot, Box::new(move |kind| status.entry(name, kind, xattrs, stamped)));
        self.take_run(Listing::new(folder, standing, names, old_top, target));
    }

    pub fn take_run(&mut self, mut listing: Box<Listing<'a>>) {
        let (folder, standing) = (listing.folder.clone(), listing.standing);
        let descriptor = folder.descriptor().and_then(|open| listing.names.turn(open.as_fd()).map(|()| open));
        let descriptor = descriptor.map_err(|cause| self.pass.flaw(&folder.path(), cause.into())).ok();
        if descriptor.is_none() || self.pass.is_stopped() {
            listing.names = Page::default();
        }
        let (mut names, mut run) = listing.deal(self.pass);
        self.hand.expect(names.len() as u64 * NAME_NANOSECONDS);
        if !listing.names.is_finished()
            && let Some(listing) = listing.assembly.clone().pace(listing.next_run, listing)
        {
            self.hand.push(Job::Run(listing));
        }
        self.pass.doubt_lost_files(names.iter_mut().filter_map(|(_, old)| old.as_mut()));
        let jobs = descriptor.map(|open| self.examine(&folder, open.as_fd(), standing, names, &mut run));
        self.with_tools(|tools| run.close(tools));
        jobs.into_iter().flatten().rev().for_each(|job| self.hand.push(job));
    }

    /// Finishes what is quick, and returns jobs for the rest.
    fn examine(
        &mut self,
        folder: &Arc<Folder>,
        directory: BorrowedFd,
        above: Standing<'a>,
        names: Vec<Name>,
        run: &mut OpenRun<Box<Listing<'a>>>,
    ) -> Vec<Job<'a>> {
        let folder_path = self.scope.filter.patterns.as_ref().map(|_| folder.path()).unwrap_or_default();
        let (mut jobs, mut unread_files, mut unread_bytes) = (Vec::new(), 0, 0);
        let trust = self.pass.trust.within(directory, &folder.status);
        for (name, old) in names {
            let mut standing = above.child(&name);
            let status = Status::at(directory, &name, standing.follows_symlink);
            if self.scope.excludes(&folder_path, &name, status.as_ref().ok()) {
                standing = standing.excluded();
                if standing.selection.is_none() {
                    continue;
                }
            }
            let Ok(status) = status.map_err(|cause| self.unreadable(folder, &name, standing, cause)) else {
                continue;
            };
            // Whoever names a volume or a pipe means its content.
            let is_stream =
                standing.is_named() && matches!(status.file_type, FileType::BlockDevice | FileType::Fifo);
            let is_file = status.file_type == FileType::RegularFile || is_stream;
            let is_unchanged = status.file_type != FileType::Directory
                && !is_stream
                && old.as_ref().is_some_and(|old| trust.is_unchanged(&name, &status, old));
            if is_unchanged || (is_file && self.pass.destination.is_none()) {
                unread_files += u64::from(is_file);
                unread_bytes += if is_file { status.size } else { 0 };
                run.push(old.map(|old| status.entry(name, old.kind, old.xattrs, true)));
                continue;
            }
            let found = Found { folder: folder.clone(), name, status, old, standing };
            match status.file_type {
                FileType::Directory => jobs.push(Job::Directory(run.reserve(), Box::new(found))),
                FileType::Fifo if is_stream => jobs.push(Job::Pipe(run.reserve(), Box::new(found))),
                _ if is_stream || is_file && status.size > SMALL_FILE_BYTES => {
                    jobs.push(Job::BigFile(run.reserve(), Box::new(found)))
                }
                _ if is_file => run.push(self.read_small_file(found)),
                _ => run.push(self.read_other(found, directory)),
            }
        }
        self.pass.count(unread_files, unread_bytes);
        jobs
    }
}
