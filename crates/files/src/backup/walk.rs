//! The walk: jobs that list directories, compare each name with the parent snapshot, and read what changed.

use std::{
    ffi::OsStr,
    io, mem,
    os::{
        fd::{AsFd, BorrowedFd},
        unix::ffi::{OsStrExt, OsStringExt},
    },
    path::Path,
    sync::{Arc, OnceLock},
};

use cairn_core::{Context, Result};
use cairn_format::chunk::ChunkRef;
use parking_lot::Mutex;
use rustix::fs::{FileType, OFlags};

use super::{
    assembly::{self, Assembly, Target, Tools},
    file::{OpenFile, Part},
    filter::{self, CACHE_TAG_NAME, Filter},
    folder::Folder,
    inspect::{self, Status},
    names::Page,
    outbox::Outbox,
    parent::OldListing,
    pass::{Flaw, Pass},
    pool::{Hand, Pool},
    selection::Selection,
};
use crate::tree::{Content, Entry, Kind, Xattr};

/// The names that one job deals with.
const RUN_NAMES: usize = 64;
/// A larger file gets jobs of its own.
const SMALL_FILE_BYTES: u64 = 256 << 10;
/// Rough costs with a warm page cache, by which the pool grows.
const NAME_NANOSECONDS: u64 = 1200;
const FILE_NANOSECONDS: u64 = 5000;
const BYTES_PER_NANOSECOND: u64 = 2;

/// What to walk.
pub struct Scope<'a> {
    pub selection: &'a Selection,
    pub filter: &'a Filter,
    /// The identity of the cache's folder, which changes during every backup and holds keys.
    pub own_cache: Option<(u64, u64)>,
    pub most_threads: u32,
}

type Slot<'a> = assembly::Slot<Box<Listing<'a>>>;

enum Job<'a> {
    /// Takes the next run of a directory's names.
    Run(Box<Listing<'a>>),
    Directory(Slot<'a>, Box<Found<'a>>),
    BigFile(Slot<'a>, Box<Found<'a>>),
    /// Reads the section at this offset.
    Section(Arc<BigFile<'a>>, u64),
}

struct Listing<'a> {
    folder: Arc<Folder>,
    assembly: Arc<Assembly<Box<Listing<'a>>>>,
    names: Page,
    old: OldListing,
    next_run: u64,
    selection: Option<&'a Selection>,
    /// Whether all of the directory is saved, and not only the way to paths below it.
    is_covered: bool,
}

/// A name that takes more than a `stat`.
struct Found<'a> {
    folder: Arc<Folder>,
    name: Vec<u8>,
    status: Status,
    old: Option<Entry>,
    /// Set if the name is on one of the paths asked for. Then a symlink is followed, unless it is covered.
    selection: Option<&'a Selection>,
    is_covered: bool,
}

impl Found<'_> {
    fn follows_symlink(&self) -> bool {
        self.selection.is_some() && !self.is_covered
    }
}

struct BigFile<'a> {
    file: OpenFile,
    state: Mutex<Sections<'a>>,
}

struct Sections<'a> {
    read: Vec<io::Result<Part>>,
    unread_bytes: u64,
    slot: Option<Slot<'a>>,
}

/// Returns the listing of `/`. Every chunk that it needs has been given to the pass's destination.
pub fn walk(pass: &Pass, scope: &Scope) -> Result<ChunkRef> {
    let root = Arc::new(OnceLock::new());
    let is_covered = scope.selection.named;
    let open = || {
        io::Result::Ok(scope.list(
            Folder::root(open_flags(is_covered, true))?,
            Some(scope.selection),
            is_covered,
        )?)
    };
    let (folder, names, is_covered) = open().context(|| "can't read /")?;
    let listing = Listing {
        folder,
        assembly: Assembly::new(Target::Root(root.clone())),
        names,
        old: OldListing::new(pass.parent.map(|parent| parent.root)),
        next_run: 0,
        selection: Some(scope.selection),
        is_covered,
    };
    Pool::run(Job::Run(Box::new(listing)), scope.most_threads, |hand| {
        let mut worker = Worker { pass, scope, hand: &hand, outbox: Outbox::new(pass), buffer: Vec::new() };
        while let Some(job) = hand.pop() {
            match job {
                Job::Run(listing) => worker.take_run(listing),
                Job::Directory(slot, found) => worker.enter(slot, *found),
                Job::BigFile(slot, found) => worker.open_big_file(slot, *found),
                Job::Section(file, offset) => worker.read_section(file, offset),
            }
        }
    });
    pass.verdict()?;
    Ok(*root.get().expect("every slot was filled"))
}

/// A directory on the way to a path need only be searchable.
fn open_flags(is_covered: bool, follow: bool) -> OFlags {
    (if is_covered { OFlags::RDONLY } else { OFlags::PATH })
        | if follow { OFlags::empty() } else { OFlags::NOFOLLOW }
}

impl Scope<'_> {
    /// The names to save, and whether those are all.
    fn list(
        &self,
        folder: Arc<Folder>,
        selection: Option<&Selection>,
        is_covered: bool,
    ) -> rustix::io::Result<(Arc<Folder>, Page, bool)> {
        let descriptor = folder.descriptor()?;
        let is_named = selection.is_some_and(|selection| selection.named);
        let is_cache = is_covered
            && !is_named
            && self.filter.skip_caches
            && filter::is_tagged_as_cache(descriptor.as_fd());
        if is_covered && !is_cache {
            return Ok((folder, Page::first(descriptor.as_fd())?, true));
        }
        let mut names: Vec<&[u8]> =
            selection.iter().flat_map(|selection| selection.children.keys()).map(|name| &name[..]).collect();
        names.extend(is_cache.then_some(CACHE_TAG_NAME));
        names.sort();
        names.dedup();
        Ok((folder, Page::of(names.into_iter()), false))
    }

    /// `status` is absent if it couldn't be read.
    fn excludes(&self, folder_path: &Path, name: &[u8], status: Option<&Status>) -> bool {
        let is_directory = status.is_none_or(|status| status.file_type == FileType::Directory);
        let path = || folder_path.join(OsStr::from_bytes(name));
        status.is_some_and(|status| self.own_cache == Some(status.identity()))
            || self.filter.patterns.as_ref().is_some_and(|patterns| patterns.exclude(&path(), is_directory))
    }
}

struct Worker<'w, 'a> {
    pass: &'a Pass<'a>,
    scope: &'a Scope<'a>,
    hand: &'w Hand<'w, Job<'a>>,
    outbox: Outbox<'a>,
    buffer: Vec<u8>,
}

impl<'a> Worker<'_, 'a> {
    fn with_tools(&mut self, act: impl FnOnce(&mut Tools<'_, 'a, Box<Listing<'a>>>)) {
        let resume = |listing| self.hand.push(Job::Run(listing));
        act(&mut Tools { keys: &self.pass.keys, outbox: &mut self.outbox, resume: &resume });
    }

    /// A file that is gone is no flaw, unless it was asked for by name.
    fn unreadable(
        &self,
        folder: &Folder,
        name: &[u8],
        selection: Option<&Selection>,
        cause: impl Into<io::Error>,
    ) {
        let cause = cause.into();
        if cause.kind() != io::ErrorKind::NotFound || selection.is_some() {
            self.pass.flaw(&folder.path_of(name), Flaw::Unreadable(cause));
        }
    }

    fn take_run(&mut self, mut listing: Box<Listing<'a>>) {
        let pass = self.pass;
        let folder = listing.folder.clone();
        let descriptor = folder.descriptor();
        let directory = descriptor.as_ref().map(|descriptor| descriptor.as_fd()).map_err(|&cause| cause);
        if let Err(cause) = directory.and_then(|directory| listing.names.turn(directory)) {
            pass.flaw(&folder.path(), cause.into());
            listing.names = Page::default();
        }
        if pass.is_stopped() {
            listing.names = Page::default();
        }
        let mut names = Vec::with_capacity(listing.names.len().min(RUN_NAMES));
        while names.len() < RUN_NAMES
            && let Some(name) = listing.names.pop()
        {
            let old = listing.old.take(pass, &name);
            names.push((name, old));
        }
        let Listing { selection, is_covered, next_run: number, .. } = *listing;
        let (assembly, is_last) = (listing.assembly.clone(), listing.names.is_finished());
        if names.is_empty() {
            // The parent's node for an empty directory is reusable too.
            listing.old.advance(pass);
        }
        let mut run = assembly.begin_run(number, names.len(), mem::take(&mut listing.old.reusable), is_last);
        self.hand.expect(names.len() as u64 * NAME_NANOSECONDS);
        listing.next_run += 1;
        if !is_last && let Some(listing) = assembly.pace(number + 1, listing) {
            self.hand.push(Job::Run(listing));
        }

        pass.doubt_lost_files(names.iter_mut().filter_map(|(_, old)| old.as_mut()));
        let folder_path = self.scope.filter.patterns.as_ref().map(|_| folder.path()).unwrap_or_default();
        let (mut jobs, mut files, mut bytes) = (Vec::new(), 0, 0);
        for (name, old) in names {
            let selection = selection.and_then(|selection| selection.children.get(&name));
            let status = match directory
                .and_then(|directory| Status::at(directory, &name, selection.is_some() && !is_covered))
            {
                Ok(status) => status,
                Err(cause) => {
                    if selection.is_some() || !self.scope.excludes(&folder_path, &name, None) {
                        self.unreadable(&folder, &name, selection, cause);
                    }
                    continue;
                }
            };
            let is_named = selection.is_some_and(|selection| selection.named);
            let is_excluded = !is_named && self.scope.excludes(&folder_path, &name, Some(&status));
            if is_excluded && selection.is_none() {
                continue;
            }
            let is_file = status.file_type == FileType::RegularFile;
            let is_directory = status.file_type == FileType::Directory;
            let is_unchanged = !is_directory && old.as_ref().is_some_and(|old| status.matches(old));
            if is_unchanged || (is_file && pass.destination.is_none()) {
                (files, bytes) = if is_file { (files + 1, bytes + status.size) } else { (files, bytes) };
                if let Some(old) = old {
                    run.push(status.entry(name, old.kind, old.xattrs, true));
                }
                continue;
            }
            let is_covered = is_covered && !is_excluded;
            let found = Found { folder: folder.clone(), name, status, old, selection, is_covered };
            if is_directory {
                jobs.push(Job::Directory(run.reserve(), Box::new(found)));
            } else if is_file && status.size > SMALL_FILE_BYTES {
                jobs.push(Job::BigFile(run.reserve(), Box::new(found)));
            } else if let Some(entry) =
                if is_file { self.read_small_file(found) } else { self.read_other(found, directory.ok()) }
            {
                run.push(entry);
            }
        }
        pass.count(files, bytes);
        self.with_tools(|tools| run.close(tools));
        jobs.into_iter().rev().for_each(|job| self.hand.push(job));
    }

    fn enter(&mut self, slot: Slot<'a>, found: Found<'a>) {
        let follow = found.follows_symlink();
        let Found { folder: above, name, status, old, selection, is_covered } = found;
        let is_foreign = self.scope.filter.one_file_system && status.device != above.status.device;
        let is_covered = (is_covered && !is_foreign) || selection.is_some_and(|selection| selection.named);
        let opened = above.open(&name, open_flags(is_covered, follow));
        let (folder, names, lists_all) =
            match opened.and_then(|folder| self.scope.list(folder, selection, is_covered)) {
                Ok(listed) => listed,
                Err(cause) => {
                    self.unreadable(&above, &name, selection, cause);
                    return self.with_tools(|tools| slot.fill(None, tools));
                }
            };
        let status = folder.status;
        let old_top =
            old.as_ref().filter(|old| matches!(old.kind, Kind::Directory(_))).and_then(Entry::chunk);
        let (xattrs, stamped) = match old.filter(|old| status.matches(old)) {
            Some(old) => (old.xattrs, true),
            None => self.read_xattrs(&above, &name, &status, is_covered, || {
                let descriptor = folder.descriptor()?;
                if is_covered {
                    inspect::xattrs_of(descriptor.as_fd())
                } else {
                    inspect::xattrs_at(descriptor.as_fd(), b".", || {
                        folder.path_of(b".").into_os_string().into_vec()
                    })
                }
            }),
        };
        let entry = Box::new(move |kind| status.entry(name, kind, xattrs, stamped));
        let assembly = Assembly::new(Target::Entry(slot, entry));
        let old = OldListing::new(old_top);
        self.take_run(Box::new(Listing {
            folder,
            assembly,
            names,
            old,
            next_run: 0,
            selection,
            is_covered: lists_all,
        }));
    }

    /// Also returns whether the next backup may take them from this entry.
    fn read_xattrs(
        &self,
        folder: &Folder,
        name: &[u8],
        status: &Status,
        are_wanted: bool,
        read: impl FnOnce() -> rustix::io::Result<Vec<Xattr>>,
    ) -> (Vec<Xattr>, bool) {
        let writes_show = self.pass.clock.has_left(status.stamp.ctime);
        read().map(|xattrs| (xattrs, writes_show)).unwrap_or_else(|cause| {
            if are_wanted && cause != rustix::io::Errno::NOENT {
                self.pass.flaw(&folder.path_of(name), Flaw::XattrsUnreadable(cause.into()));
            }
            (Vec::new(), false)
        })
    }

    /// A symlink or a special file.
    fn read_other(&self, found: Found, directory: Option<BorrowedFd>) -> Option<Entry> {
        let (Found { folder, name, status, selection, .. }, directory) = (found, directory?);
        let full_path = || folder.path_of(&name).into_os_string().into_vec();
        let (xattrs, stamped) = self
            .read_xattrs(&folder, &name, &status, true, || inspect::xattrs_at(directory, &name, full_path));
        let kind = match status.special() {
            Some(special) => Ok(Kind::Special(special)),
            None => inspect::link_target(directory, &name).map(Kind::Symlink),
        };
        let kind = kind.map_err(|cause| self.unreadable(&folder, &name, selection, cause)).ok()?;
        Some(status.entry(name, kind, xattrs, stamped))
    }

    fn open_file(&self, found: Found) -> Option<OpenFile> {
        let old = found.old.as_ref().and_then(|old| old.kind.extent());
        if self.pass.is_stopped() {
            return None;
        }
        OpenFile::open(self.pass, &found.folder, found.name.clone(), found.follows_symlink(), old)
            .map_err(|cause| self.unreadable(&found.folder, &found.name, found.selection, cause))
            .ok()
    }

    fn read_part(&mut self, file: &OpenFile, range: std::ops::Range<u64>) -> io::Result<Part> {
        let content: Content =
            file.read(self.pass, Some(&mut self.outbox), &mut self.buffer, range.clone())?;
        self.pass.count(0, content.size());
        Ok((range, content))
    }

    fn read_small_file(&mut self, found: Found) -> Option<Entry> {
        let file = self.open_file(found)?;
        self.hand.expect(FILE_NANOSECONDS + file.size() / BYTES_PER_NANOSECOND);
        let part = self.read_part(&file, 0..file.size());
        file.finish(self.pass, &mut self.outbox, &mut self.buffer, part.map(|part| vec![part]))
    }

    fn open_big_file(&mut self, slot: Slot<'a>, found: Found) {
        let Some(file) = self.open_file(found) else {
            return self.with_tools(|tools| slot.fill(None, tools));
        };
        let state = Mutex::new(Sections { read: Vec::new(), unread_bytes: file.size(), slot: Some(slot) });
        self.read_section(Arc::new(BigFile { file, state }), 0);
    }

    fn read_section(&mut self, big: Arc<BigFile<'a>>, offset: u64) {
        let file = &big.file;
        let is_futile =
            self.pass.is_stopped() || big.state.lock().read.last().is_some_and(|part| part.is_err());
        let range = if is_futile { offset..file.size() } else { file.range_from(self.pass, offset) };
        let len = range.end - range.start;
        self.hand.expect(len.min(self.pass.chunker.section_bytes()) / BYTES_PER_NANOSECOND);
        if range.end < file.size() {
            self.hand.push(Job::Section(big.clone(), range.end));
        }
        let part = (!is_futile).then(|| self.read_part(file, range));
        let mut state = big.state.lock();
        state.read.extend(part);
        state.unread_bytes -= len;
        if state.unread_bytes > 0 {
            return;
        }
        let (slot, read) = (state.slot.take().expect("one section is the last"), mem::take(&mut state.read));
        drop(state);
        let mut parts: io::Result<Vec<Part>> = read.into_iter().collect();
        parts.iter_mut().for_each(|parts| parts.sort_by_key(|(range, _)| range.start));
        let entry = file.finish(self.pass, &mut self.outbox, &mut self.buffer, parts);
        self.with_tools(|tools| slot.fill(entry, tools));
    }
}
