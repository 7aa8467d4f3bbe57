//! The walk: a [`pool`] of threads runs jobs that list a [`directory`] or read its [`files`], and their results
//! meet in the [`assembly`] of each directory.

mod assembly;
mod directory;
mod files;
mod names;
mod pool;
mod scope;

use std::{
    io,
    sync::{Arc, OnceLock},
};

use cairn_core::{Context, Result};
use cairn_format::chunk::ChunkRef;

pub use self::scope::Scope;
use self::{
    assembly::{Target, Tools},
    directory::Listing,
    files::BigFile,
    pool::{Hand, Pool},
    scope::Standing,
};
use super::{
    folder::Folder,
    inspect::Status,
    outbox::Outbox,
    pass::{Flaw, Pass},
};
use crate::tree::{Entry, Xattr};

type Slot<'a> = assembly::Slot<Box<Listing<'a>>>;

enum Job<'a> {
    /// Takes the next run of a directory's names.
    Run(Box<Listing<'a>>),
    Directory(Slot<'a>, Box<Found<'a>>),
    BigFile(Slot<'a>, Box<Found<'a>>),
    Pipe(Slot<'a>, Box<Found<'a>>),
    /// Reads the section at this offset.
    Section(Arc<BigFile<'a>>, u64),
}

/// A name that takes more than a `stat`.
struct Found<'a> {
    folder: Arc<Folder>,
    name: Vec<u8>,
    status: Status,
    old: Option<Entry>,
    standing: Standing<'a>,
}

/// Returns the listing of `/`. Every chunk that it needs has been given to the pass's destination.
pub fn walk(pass: &Pass, scope: &Scope, most_threads: u32) -> Result<ChunkRef> {
    let root = Arc::new(OnceLock::new());
    let listing = Listing::root(scope, pass.parent.map(|parent| parent.root), Target::Root(root.clone()));
    let listing = listing.map_err(io::Error::from).context(|| "can't read /")?;
    Pool::run(Job::Run(listing), most_threads, |hand| {
        let mut worker = Worker { pass, scope, hand: &hand, outbox: Outbox::new(pass), buffer: Vec::new() };
        while let Some(job) = hand.pop() {
            match job {
                Job::Run(listing) => worker.take_run(listing),
                Job::Directory(slot, found) => worker.enter(slot, *found),
                Job::BigFile(slot, found) => worker.open_big_file(slot, *found),
                Job::Pipe(slot, found) => worker.read_pipe(slot, *found),
                Job::Section(file, offset) => worker.read_section(file, offset),
            }
        }
    });
    pass.verdict()?;
    Ok(*root.get().expect("every slot was filled"))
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
    fn unreadable(&self, folder: &Folder, name: &[u8], standing: Standing, cause: impl Into<io::Error>) {
        let cause = cause.into();
        if cause.kind() != io::ErrorKind::NotFound || standing.selection.is_some() {
            self.pass.flaw(&folder.path_of(name), Flaw::Unreadable(cause));
        }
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
        let writes_show = self.pass.trust.clock.has_left(status.stamp.ctime);
        read().map(|xattrs| (xattrs, writes_show)).unwrap_or_else(|cause| {
            if are_wanted && cause != rustix::io::Errno::NOENT {
                self.pass.flaw(&folder.path_of(name), Flaw::XattrsUnreadable(cause.into()));
            }
            (Vec::new(), false)
        })
    }
}
