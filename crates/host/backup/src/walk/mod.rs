//! The walk: a [`pool`] of threads runs jobs that list a [`directory`] or read its [`files`], and their results
//! meet in the [`assembly`] of each directory.
//!
//! If folders changed meanwhile, more [`looks`] follow. Each goes over the tree that the last one built, and
//! judges the changed folders' names [`again`], with what the pass remembers of [`moves`].

mod again;
mod assembly;
mod directory;
mod files;
mod forerunner;
mod looks;
mod moment;
mod moves;
mod names;
mod old;
mod pool;
mod read_ahead;
#[cfg(test)]
mod schedules;
mod scope;
mod sight;
mod threads;

use std::{
    io,
    path::PathBuf,
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use cairn_core::{Context, Result, error};
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{Entry, Xattr},
};
use rustix::io::Errno;

use self::{
    assembly::{Target, Tools},
    directory::Listing,
    files::BigFile,
    looks::{Look, Next, Schedule},
    moves::Moves,
    pool::{Hand, Pool},
    read_ahead::ReadAhead,
    scope::Standing,
};
pub use self::{
    old::{OldListing, OldTrees},
    scope::Scope,
};
use super::{
    folder::Folder,
    inspect::Status,
    outbox::Outbox,
    pass::{Counters, Flaw, Pass},
    patterns::Progress,
};

/// How far the runs of a directory may get ahead of one that is slow. It bounds what waits in memory.
const MOST_RUNS_AHEAD: u64 = 128;

type Slot<'a> = assembly::Slot<Box<Listing<'a>>>;

enum Job<'a> {
    Root,
    /// Takes the next run of a directory's names.
    Run(Box<Listing<'a>>),
    Directory(Slot<'a>, Box<Found<'a>>, Progress),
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
    /// See [`directory::Name::similar`].
    similar: Option<Box<Entry>>,
    standing: Standing<'a>,
}

/// Returns the listing of `/`. Every chunk that it needs has been given to the pass's destination.
pub fn walk<'a>(pass: &'a Pass<'a>, scope: &'a Scope<'a>, most_threads: u32) -> Result<ChunkRef> {
    let mut walk = Walk {
        pass,
        scope,
        most_threads,
        moves: Moves::new(),
        read_ahead: ReadAhead::default(),
        old_trees: OldTrees::new(pass),
    };
    let mut root = walk.look(pass.parent.map(|parent| parent.root))?;
    if pass.destination.is_none() {
        return Ok(root);
    }
    let (mut schedule, mut look) = (Schedule::default(), Look::First);
    let mut unsettled = loop {
        look = match schedule.after(look, walk.moves.outcome()) {
            Next::Look(next) => next,
            Next::Proved => break Vec::new(),
            Next::Searched => break walk.moves.uncaught(),
            Next::GiveUp => break walk.moves.restless(),
        };
        let restless = walk.moves.restless();
        match walk.look_again(look, root)? {
            Some(next) => root = next,
            None => break if restless.is_empty() { vec![PathBuf::from("/")] } else { restless },
        }
    };
    unsettled.sort();
    unsettled.iter().for_each(|path| pass.flaw(path, Flaw::KeptMoving));
    Ok(root)
}

struct Walk<'a> {
    pass: &'a Pass<'a>,
    scope: &'a Scope<'a>,
    most_threads: u32,
    moves: Moves,
    read_ahead: ReadAhead,
    old_trees: OldTrees<'a>,
}

impl Walk<'_> {
    fn look(&self, old: Option<ChunkRef>) -> Result<ChunkRef> {
        let Self { pass, scope, moves, read_ahead, old_trees, .. } = self;
        let (root, fallen_mounts) = (Arc::new(OnceLock::new()), scope.mounts.fallen());
        Pool::run(Job::Root, self.most_threads, |hand| {
            let (outbox, buffer) = (Outbox::new(pass), Vec::new());
            let mut worker =
                Worker { pass, scope, moves, read_ahead, old_trees, hand: &hand, outbox, buffer };
            while let Some(job) = hand.pop() {
                if scope.mounts.fallen() != fallen_mounts {
                    pass.fail(error!(Stale, "a file system has stopped answering"));
                }
                match job {
                    Job::Root => {
                        let entered = worker.enter_root(old, Target::Root(root.clone()));
                        entered.context(|| "can't read /").unwrap_or_else(|error| pass.fail(error));
                    }
                    Job::Run(listing) => worker.take_run(listing),
                    Job::Directory(slot, found, progress) => worker.enter(slot, *found, progress),
                    Job::BigFile(slot, found) => worker.open_big_file(slot, *found),
                    Job::Pipe(slot, found) => worker.read_pipe(slot, *found),
                    Job::Section(file, offset) => worker.read_section(file, offset),
                }
            }
        });
        pass.verdict()?;
        Ok(*root.get().expect("every slot was filled"))
    }

    /// `None` if the tree at `last` couldn't be read back, for want of room in the cache.
    fn look_again(&mut self, look: Look, last: ChunkRef) -> Result<Option<ChunkRef>> {
        // The pause lets a tick of the clock pass. It varies, so that no rhythm of renames keeps in step.
        thread::sleep(Duration::from_micros(1000 + u64::from(self.moves.number) * 1237 % 3000));
        self.moves.begin(look);
        self.old_trees.begin_later_look();
        let Counters { files, bytes, .. } = self.pass.observer.counters();
        let totals = [files, bytes].map(|counter| (counter, counter.load(Relaxed)));
        let root = self.look(Some(last))?;
        tracing::debug!(?look, "looked again at the folders that changed");
        if self.old_trees.has_lost_node() {
            tracing::warn!("folders changed during the backup, and looking again needs room for the cache");
            totals.iter().for_each(|(counter, total)| counter.store(*total, Relaxed));
            return Ok(None);
        }
        Ok(Some(root))
    }
}

struct Worker<'w, 'a> {
    pass: &'a Pass<'a>,
    scope: &'a Scope<'a>,
    moves: &'w Moves,
    read_ahead: &'w ReadAhead,
    old_trees: &'w OldTrees<'a>,
    hand: &'w Hand<'w, Job<'a>>,
    outbox: Outbox<'a>,
    buffer: Vec<u8>,
}

impl<'a> Worker<'_, 'a> {
    fn with_tools(&mut self, act: impl FnOnce(&mut Tools<Box<Listing<'a>>>)) {
        let resume = |listing| self.hand.push(Job::Run(listing));
        let mut store = |nodes: Vec<Chunk>| {
            self.old_trees.keep(&nodes);
            self.outbox.push_nodes(nodes, |_| false);
        };
        act(&mut Tools { keys: &self.pass.keys, store: &mut store, resume: &resume });
    }

    /// Reports each name once, however many looks meet it.
    fn flaw(&self, folder: &Folder, name: &[u8], flaw: Flaw) {
        if self.moves.note_flaw(folder, name) {
            self.pass.flaw(&folder.path_of(name), flaw);
        }
    }

    /// A name that is gone is no flaw, unless it was asked for and never seen. Returns whether it is one.
    fn report_unless_gone(&self, folder: &Folder, name: &[u8], standing: Standing, cause: io::Error) -> bool {
        let is_missed = standing.selection.is_some() && self.moves.look == Look::First;
        let is_flaw = cause.kind() != io::ErrorKind::NotFound || is_missed;
        if is_flaw {
            self.flaw(folder, name, Flaw::Unreadable(cause));
        }
        is_flaw
    }

    /// For a name that was found with this status, and then couldn't be read.
    fn unreadable(
        &self,
        folder: &Folder,
        name: &[u8],
        standing: Standing,
        status: &Status,
        cause: impl Into<io::Error>,
    ) {
        if !self.report_unless_gone(folder, name, standing, cause.into()) {
            self.moves.note_escape(folder, name, status.stamp.inode);
        }
    }

    /// For a folder that can't be read on, in the middle of its names.
    fn lost_folder(&self, folder: &Folder, cause: io::Error) {
        match folder.chain().nth(1) {
            Some(above) => self.flaw(above, folder.name(), cause.into()),
            None => self.pass.flaw(&folder.path(), cause.into()),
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
            if are_wanted && cause != Errno::NOENT {
                self.flaw(folder, name, Flaw::XattrsUnreadable(cause.into()));
            }
            (Vec::new(), false)
        })
    }
}
