//! What each thread of the walk holds, and how it reports trouble.

use std::{
    cell::Cell,
    io, mem,
    os::fd::AsFd,
    sync::Arc,
    time::{Duration, Instant},
};

use cairn_content::{folder::Folder, report::Flaw, stages::Stages, store::Outbox};
use cairn_format::{
    chunk::Chunk,
    tree::{Entry, Xattr},
};
use cairn_sys::ThreadUsage;
use rustix::io::Errno;

use super::{
    assembly::Tools,
    following::Following,
    forerunner::Forerunners,
    found::Found,
    job::{Job, Slot},
    line::Line,
    listing::Listing,
    looks::Look,
    moves::Moves,
    old::OldTrees,
    pool::Hand,
    read_ahead::ReadAhead,
    readings::Readings,
    scope::{Scope, Standing},
    scout::{Scout, Territory},
    shelf::Shelf,
};
use cairn_source::{inspect::Status, mounts::calls::Subject};

/// Asking whether a thread has waited for a disk costs a system call. Away from spinning disks, this often is enough.
const BETWEEN_WAIT_CHECKS: Duration = Duration::from_micros(500);

pub struct Worker<'w, 'a> {
    pub stages: &'a Stages<'a>,
    pub scope: &'a Scope<'a>,
    pub moves: &'w Moves,
    pub following: &'w Following<'a>,
    pub read_ahead: &'w ReadAhead,
    pub old_trees: &'w OldTrees<'a>,
    pub readings: &'w Readings,
    pub shelf: &'w Arc<Shelf>,
    pub line: &'w Line<(Slot<'a>, Found<'a>)>,
    pub scout: Scout<'w, 'a>,
    /// That of the folder in hand, if it lies on a spinning disk.
    pub territory: Option<Arc<Territory<'a>>>,
    pub last_step: Step,
    pub hand: &'w Hand<'w, Job<'a>>,
    pub outbox: Outbox<'a>,
    pub buffer: Vec<u8>,
    pub names_visited: Cell<u64>,
}

/// When a thread ended a step of the walk, and what it had done by then.
pub struct Step {
    time: Instant,
    usage: ThreadUsage,
}

impl Step {
    pub fn now() -> Self {
        Self { time: Instant::now(), usage: ThreadUsage::now() }
    }

    /// `None` if no disk was read since `last`.
    fn wait_since(&self, last: &Self) -> Option<Duration> {
        let (now, then) = (&self.usage, &last.usage);
        let idle =
            (self.time - last.time).saturating_sub(now.processor_time.saturating_sub(then.processor_time));
        (now.sectors_read != then.sectors_read).then_some(idle)
    }
}

impl<'w, 'a> Worker<'w, 'a> {
    pub fn with_tools(&mut self, act: impl FnOnce(&mut Tools<Box<Listing<'a>>>)) {
        let resume = |listing| self.hand.push(Job::Run(listing));
        let mut store = |nodes: Vec<Chunk>| {
            self.old_trees.keep(&nodes);
            self.outbox.push_nodes(nodes, |_| false);
        };
        let keep_outline = &|node, outline, is_new| self.old_trees.keep_outline(node, outline, is_new);
        act(&mut Tools { keys: &self.stages.keys, store: &mut store, resume: &resume, keep_outline });
    }

    pub fn forerunners(&self) -> Forerunners<'w, 'a> {
        Forerunners { following: self.following, is_first_look: self.moves.look == Look::First }
    }

    /// Call between the steps in a folder. If they wait for a spinning disk, the scout takes over. Any other source can
    /// serve more threads at once.
    pub fn note_waits(&mut self, folder: &Folder) {
        let is_local = self.territory.is_none() && !folder.ground().has_foreign_clock();
        if is_local && self.last_step.time.elapsed() < BETWEEN_WAIT_CHECKS {
            return;
        }
        let last = mem::replace(&mut self.last_step, Step::now());
        let wait = self.last_step.wait_since(&last);
        match &self.territory {
            Some(territory) if territory.give_way(self.scout, wait) => self.last_step = Step::now(),
            // More threads there would add their buffers to the scout's, which two cores have no room for.
            Some(_) => {}
            None if wait.is_some() || folder.ground().has_foreign_clock() => self.hand.note_wait(),
            None => {}
        }
    }

    /// Hold the result while a server is asked about this name, so that it can be left out if no answer comes.
    pub fn attend(&self, folder: &Arc<Folder>, name: &[u8]) -> Option<Subject> {
        folder.ground().has_foreign_clock().then(|| self.attend_anyway(folder, name))
    }

    /// The same for a folder with this status, which may be the top of a share in a local folder.
    pub fn attend_folder(&self, above: &Arc<Folder>, name: &[u8], status: &Status) -> Option<Subject> {
        let is_top =
            status.device != above.status.device && self.scope.mounts.is_on_a_server(&above.path_of(name));
        (is_top || above.ground().has_foreign_clock()).then(|| self.attend_anyway(above, name))
    }

    fn attend_anyway(&self, folder: &Arc<Folder>, name: &[u8]) -> Subject {
        let (folder, name) = (folder.clone(), name.to_vec());
        self.scope.mounts.calls.attend(move || folder.path_of(&name))
    }

    /// Gives the names of one file the same device in every snapshot, and those of different files different ones.
    pub fn with_link_device(&self, folder: &Folder, mut entry: Entry) -> Entry {
        if let Some(link) = &mut entry.hard_link {
            link.device = self.stages.trust.lasting_device(link.device);
        }
        folder.tell_from_clones(entry)
    }

    /// Reports each name once, however many looks meet it.
    pub fn flaw(&self, folder: &Folder, name: &[u8], flaw: Flaw) {
        if self.moves.note_flaw(folder, name) {
            self.stages.report.flaw(&folder.path_of(name), flaw);
        }
    }

    /// A name that is gone is no flaw, unless it was asked for and never seen. Returns whether it is one.
    pub fn report_unless_gone(
        &self,
        folder: &Folder,
        name: &[u8],
        standing: Standing,
        cause: io::Error,
    ) -> bool {
        let is_missed = standing.selection.is_some() && self.moves.look == Look::First;
        let is_flaw = cause.kind() != io::ErrorKind::NotFound || is_missed;
        if is_flaw {
            self.flaw(folder, name, Flaw::Unreadable(cause));
        } else {
            self.moves.databases.note_gone(folder, name);
        }
        is_flaw
    }

    /// For a name that was found with this status, and then couldn't be read.
    pub fn unreadable(
        &self,
        folder: &Arc<Folder>,
        name: &[u8],
        standing: Standing,
        status: &Status,
        cause: impl Into<io::Error>,
    ) {
        if !self.report_unless_gone(folder, name, standing, cause.into()) {
            self.moves.note_escape(folder, name, status.stamp.inode);
            // If only the way to a deep folder has gone, no changed inode leads back to it.
            let now = folder.descriptor().and_then(|open| Status::of(open.as_fd()));
            if !now.is_ok_and(|now| now.stamp != folder.status.stamp) {
                self.following.pin(&folder.path());
            }
        }
    }

    /// For a folder that can't be read on, in the middle of its names.
    pub fn lost_folder(&self, folder: &Folder, cause: io::Error) {
        match folder.chain().nth(1) {
            Some(above) => self.flaw(above, folder.name(), cause.into()),
            None => self.stages.report.flaw(&folder.path(), cause.into()),
        }
    }

    /// Also returns whether the next backup may take them from this entry.
    pub fn read_xattrs(
        &self,
        folder: &Folder,
        name: &[u8],
        status: &Status,
        are_wanted: bool,
        read: impl FnOnce() -> rustix::io::Result<Vec<Xattr>>,
    ) -> (Vec<Xattr>, bool) {
        let writes_show = self.stages.trust.has_left_tick(status);
        read().map(|xattrs| (xattrs, writes_show)).unwrap_or_else(|cause| {
            if are_wanted && cause != Errno::NOENT {
                self.flaw(folder, name, Flaw::XattrsUnreadable(cause.into()));
            }
            (Vec::new(), false)
        })
    }
}
