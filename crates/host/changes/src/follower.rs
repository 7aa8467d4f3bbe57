//! Chooses the source for each question, and takes the marks that the next question starts from.

use std::{
    collections::BTreeMap,
    os::fd::BorrowedFd,
    path::{Path, PathBuf},
    time::Duration,
};

use rustix::time::ClockId;
use serde::{Deserialize, Serialize};

use crate::{
    Changes, Inodes, MOST_INODES, Miss, Source, Why, btrfs,
    journal::{self, Journal, misses},
    scan::{self, Layout, Scan, Table, clock},
    volume::{Kind, Place, Volume},
};

/// The walk takes as long for one name as a scan for this many of ext4's inodes, or half as many of XFS's.
const SCANNED_FOR_EACH_NAME: u64 = 24;
/// A smaller part of a volume is walked in a moment, so the volume is neither traced nor synced for its sake.
const LEAST_FILES: u64 = 10_000;
/// It is a little less than a day, so that a nightly backup finds the check due each night.
const BETWEEN_CHECKS: Duration = Duration::from_secs(23 * 3600);

/// What all volumes and jobs of a host share.
#[derive(Clone)]
pub struct Sources {
    state: PathBuf,
    socket: PathBuf,
    settle_time: Duration,
    between_checks: Duration,
}

pub struct Ask<'a> {
    /// Any folder of what the backup reads.
    pub folder: BorrowedFd<'a>,
    /// If that is a volume's snapshot: a folder of its origin, and the marks from before it was made.
    pub snapshot_of: Option<(BorrowedFd<'a>, Before)>,
    pub parent: Option<&'a Token>,
    /// How many names the parent has on this volume. If that isn't known, a scan is made only from the volume's top.
    pub files: Option<u64>,
}

/// One moment, as each source counts it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Marks {
    journal: Option<journal::Mark>,
    scan: Option<scan::Mark>,
    generation: Option<u64>,
}

/// The marks from just before a volume's snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Before {
    /// That of the volume whose marks they are.
    life: u64,
    marks: Marks,
    /// In nanoseconds, by the clock that stamps files and by the one that counts from the boot.
    tick: i64,
    uptime: i64,
}

/// The moment before a backup read a volume. It counts for that backup's snapshot alone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Token {
    life: u64,
    mount: u64,
    marks: Marks,
    /// The uptime when the backup had read everything.
    ended: i64,
    /// The release of the kernel whose journal the backup went by, if it did.
    journal_of: Option<String>,
}

/// Questions that are all asked for one moment, which lies before the first of them. The subvolumes of one Btrfs then share
/// one commit. A change that ends later than that may be left to the next answer.
#[derive(Default)]
pub struct Round {
    /// By the mounts of the file systems.
    generations: BTreeMap<u64, Result<u64, Why>>,
}

impl Round {
    fn generation(&mut self, volume: &Volume) -> Result<u64, Why> {
        self.generations.entry(volume.mount).or_insert_with(|| btrfs::mark(volume)).clone()
    }
}

/// Follows one volume during one backup. Between calls it has nothing open, so the volume can be unmounted.
pub struct Follower {
    /// `None` if no source can follow it.
    following: Result<Following, Why>,
}

struct Following {
    sources: Sources,
    live: Place,
    is_on_snapshot: bool,
    is_worth_a_scan: bool,
    /// Whether the journal, or on Btrfs the search, is to be asked.
    fastest: Result<(), Why>,
    first: Marks,
    latest: Marks,
    has_used_journal: bool,
    miss: Option<Miss>,
}

/// What one call has open.
struct Open {
    live: Volume,
    snapshot: Option<(Volume, Before)>,
}

impl Open {
    fn of(ask: &Ask) -> Result<Self, Why> {
        let read = Volume::of(ask.folder)?;
        Ok(match ask.snapshot_of {
            Some((origin, before)) => {
                let live = Some(Volume::of(origin)?).filter(|live| live.life == before.life);
                Self { live: live.ok_or(Why::OtherMount)?, snapshot: Some((read, before)) }
            }
            None => Self { live: read, snapshot: None },
        })
    }

    fn again(live: &Place) -> Result<Self, Why> {
        live.open().map(|live| Self { live, snapshot: None })
    }

    /// The volume that the backup reads.
    fn read(&self) -> &Volume {
        self.snapshot.as_ref().map_or(&self.live, |(snapshot, _)| snapshot)
    }

    fn before(&self) -> Option<Before> {
        self.snapshot.as_ref().map(|(_, before)| *before)
    }
}

impl Sources {
    /// `state` is a folder for the scans' prints. `settle_time` is the longest that a change may take once it has begun.
    pub fn new(state: &Path, settle_time: Duration) -> Self {
        Self { state: state.into(), socket: journal::socket(), settle_time, between_checks: BETWEEN_CHECKS }
    }

    /// Asks the service that listens there, in place of the host's.
    pub fn asking(self, socket: &Path) -> Self {
        Self { socket: socket.into(), ..self }
    }

    pub fn checking_every(self, between_checks: Duration) -> Self {
        Self { between_checks, ..self }
    }

    /// Call this just before the snapshot of the volume that holds the folder `origin` is made.
    pub fn before_snapshot(&self, origin: BorrowedFd) -> Before {
        let (tick, uptime) = (clock(ClockId::RealtimeCoarse), clock(ClockId::Boottime));
        let Ok(live) = Volume::of(origin) else {
            return Before { life: 0, marks: Marks::default(), tick, uptime };
        };
        let marks = match live.kind {
            Kind::Btrfs => Marks { generation: btrfs::mark(&live).ok(), ..Marks::default() },
            _ => Marks {
                scan: self.latest_scan(&live),
                journal: self.ensure_journal(&live).and_then(|()| self.journal_mark(&live, None)).ok(),
                generation: None,
            },
        };
        Before { life: live.life, marks, tick, uptime }
    }

    /// Call this before the first file or folder of the volume is looked at. It may take as long as a scan.
    pub fn begin(&self, ask: Ask) -> (Follower, Changes) {
        self.begin_in(&mut Round::default(), ask)
    }

    /// The round must have begun with this backup.
    pub fn begin_in(&self, round: &mut Round, ask: Ask) -> (Follower, Changes) {
        match Open::of(&ask) {
            Ok(open) => {
                let mut following = Following::new(self, &open, ask.files);
                let changes = following.begin(round, &open, ask.parent);
                (Follower { following: Ok(following) }, changes)
            }
            Err(why) => (Follower { following: Err(why.clone()) }, nothing_because(why)),
        }
    }

    fn journal<'a>(&'a self, live: &'a Volume) -> Journal<'a> {
        Journal { socket: &self.socket, volume: live, is_scratch: false }
    }

    fn ensure_journal(&self, live: &Volume) -> Result<(), Why> {
        misses::ensure_none(&self.state, &misses::kernel())?;
        self.journal(live).ensure_service()?;
        // The journal counts only where a scan can check it.
        Layout::of(live).map(drop)
    }

    /// `earlier` is a mark of the same backup.
    fn journal_mark(&self, live: &Volume, earlier: Option<journal::Mark>) -> Result<journal::Mark, Why> {
        // The next backup reaches back by the settle time anyway.
        self.journal(live).proven_mark(earlier, self.settle_time / 4)
    }

    fn latest_scan(&self, live: &Volume) -> Option<scan::Mark> {
        Table::of(&self.state, live).ok()?.latest().map(|latest| latest.mark)
    }
}

fn nothing_because(why: Why) -> Changes {
    Changes { passed_over: vec![(Source::Scan, why)], ..Changes::default() }
}

impl Follower {
    /// Take it once all is read, even if every file was looked at.
    pub fn token(&self) -> Token {
        let Ok(following) = &self.following else { return Token::default() };
        // The kernel may name an inode just before it changes it, so the next question starts a settle time earlier.
        let journal = following.first.journal.map(|mark| mark.less(following.sources.settle_time));
        Token {
            life: following.live.life,
            mount: following.live.mount,
            marks: Marks { journal, ..following.first },
            ended: clock(ClockId::Boottime),
            journal_of: following.has_used_journal.then(misses::kernel),
        }
    }

    /// What has changed since [`Sources::begin`], or at least since the last call of this. The set may have an inode without a name.
    pub fn again(&mut self) -> Changes {
        self.again_in(&mut Round::default())
    }

    pub fn again_in(&mut self, round: &mut Round) -> Changes {
        match &mut self.following {
            Ok(Following { is_on_snapshot: true, .. }) => {
                Changes { found: Some((Source::Scan, Inodes::new())), ..Changes::default() }
            }
            Ok(following) => Open::again(&following.live)
                .map_or_else(nothing_because, |open| following.since(round, &open, Ok(following.latest))),
            Err(why) => nothing_because(why.clone()),
        }
    }

    /// Whether [`Self::again`] is expected to answer, and without a scan.
    pub fn is_quick(&self) -> bool {
        self.following.as_ref().is_ok_and(|following| {
            let Marks { journal, generation, .. } = following.latest;
            following.is_on_snapshot || journal.is_some() || generation.is_some()
        })
    }

    /// Whether it is also expected to take no more than a few milliseconds, which a commit of Btrfs may.
    pub fn answers_at_once(&self) -> bool {
        self.following.as_ref().is_ok_and(|it| it.is_on_snapshot || it.latest.journal.is_some())
    }

    /// Call this after the commit. Once a day it compares the journal with a scan of the live volume. After a miss the
    /// journal is off, and the next backup of each job that went by it looks at every file.
    pub fn check(&mut self) -> Option<Miss> {
        let following = self.following.as_mut().ok()?;
        if following.has_used_journal
            && following.miss.is_none()
            && let Err(why) = following.check_if_due()
        {
            tracing::warn!(%why, "the journal of changes couldn't be checked");
        }
        following.miss.take()
    }
}

impl Following {
    fn new(sources: &Sources, open: &Open, files: Option<u64>) -> Self {
        let read = open.read();
        let names_for_a_scan = match read.kind {
            Kind::Xfs => read.used_inodes() / (SCANNED_FOR_EACH_NAME / 2),
            _ => read.used_inodes() / SCANNED_FOR_EACH_NAME,
        };
        let is_worth_a_scan = files.map_or_else(|| read.is_top(), |files| files >= names_for_a_scan);
        let is_large = files.is_none_or(|files| files >= LEAST_FILES);
        let fastest = match read.kind {
            Kind::Btrfs if is_large || read.is_top() => Ok(()),
            Kind::Ext4 | Kind::Xfs if is_large || is_worth_a_scan => sources.ensure_journal(&open.live),
            _ => Err(Why::TooFewFiles),
        };
        Self {
            sources: sources.clone(),
            live: open.live.place(),
            is_on_snapshot: open.snapshot.is_some(),
            is_worth_a_scan,
            fastest,
            first: Marks::default(),
            latest: Marks::default(),
            has_used_journal: false,
            miss: None,
        }
    }

    fn begin(&mut self, round: &mut Round, open: &Open, parent: Option<&Token>) -> Changes {
        let mut changes = self.since(round, open, self.marks_of(parent, open.before()));
        self.first = self.latest;
        // The scan may just have shown that the journal which the parent went by misses changes.
        if let Err(why) = self.marks_of(parent, open.before())
            && let Some((source, _)) = changes.found.take()
        {
            changes.passed_over.push((source, why));
        }
        changes
    }

    fn marks_of(&self, parent: Option<&Token>, before: Option<Before>) -> Result<Marks, Why> {
        let parent = parent.ok_or(Why::NoParent)?;
        if parent.marks == Marks::default() {
            return Err(Why::NoMark);
        }
        if parent.life != self.live.life {
            return Err(Why::OtherMount);
        }
        if before.is_some_and(|before| parent.mount == self.live.mount && parent.ended > before.uptime) {
            return Err(Why::ParentIsNewer);
        }
        parent.journal_of.iter().try_for_each(|kernel| misses::ensure_none(&self.sources.state, kernel))?;
        Ok(parent.marks)
    }

    /// Takes new marks, and answers from the fastest source that can.
    fn since(&mut self, round: &mut Round, open: &Open, earlier: Result<Marks, Why>) -> Changes {
        let (mut changes, live, before) =
            (Changes::default(), &open.live, open.before().map(|before| before.marks));
        if live.kind == Kind::Btrfs {
            let mark =
                |()| before.map_or_else(|| round.generation(live).map(Some), |marks| Ok(marks.generation));
            let now = self.fastest.clone().and_then(mark);
            self.latest.generation = now.clone().ok().flatten();
            let since = |earlier: Marks| btrfs::since(open.read(), earlier.generation.ok_or(Why::NoMark)?);
            changes.take(Source::Search, now.and(earlier).and_then(since));
            return changes;
        }
        // A scan that ends later may have seen a change that the journal's answer lacks.
        let earlier_scan = self.sources.latest_scan(live);
        let now = self.fastest.clone().and_then(|()| self.sources.journal_mark(live, self.latest.journal));
        if let Err(why @ (Why::Untested(_) | Why::Unseen(_))) = &now {
            self.fastest = Err(why.clone());
        }
        self.latest = before.unwrap_or(Marks { journal: now.clone().ok(), ..Marks::default() });
        if changes.take(
            Source::Journal,
            now.and(earlier.clone()).and_then(|earlier| self.by_journal(live, earlier)),
        ) {
            self.has_used_journal = true;
            if before.is_none() {
                self.latest.scan = earlier_scan;
            }
            return changes;
        }
        if !self.is_worth_a_scan {
            changes.take(Source::Scan, Err(Why::TooFewFiles));
            return changes;
        }
        // Even a scan that can't answer is made, since it gives the next backup its prints.
        let earlier = earlier.and_then(|earlier| earlier.scan.ok_or(Why::NoMark));
        let scanned = self.scan(open, earlier.clone().ok(), self.latest.journal, &mut changes.read_bytes);
        let answer = scanned.and_then(|(mark, inodes)| {
            self.latest.scan = Some(mark);
            earlier.and(inodes)
        });
        changes.take(Source::Scan, answer);
        changes
    }

    fn by_journal(&self, live: &Volume, earlier: Marks) -> Result<Inodes, Why> {
        let inodes = self.sources.journal(live).since(earlier.journal.ok_or(Why::NoMark)?)?.whole()?;
        // Reading a file can move its atime, which the journal shows and a scan passes over.
        let most = if self.is_worth_a_scan { 50_000 + live.used_inodes() / 20 } else { MOST_INODES };
        (inodes.len() <= most.min(MOST_INODES)).then_some(inodes).ok_or(Why::TooManyChanges)
    }

    /// `journal` is a mark from before the state that is scanned. Every scan checks the journal, as far as that reaches.
    fn scan(
        &mut self,
        open: &Open,
        since: Option<scan::Mark>,
        journal: Option<journal::Mark>,
        read_bytes: &mut u64,
    ) -> Result<(scan::Mark, Result<Inodes, Why>), Why> {
        let (state, snapshot_tick) = (&self.sources.state, open.before().map(|before| before.tick));
        let scan = Scan { volume: open.read(), snapshot_tick, since, journal };
        let (draft, mut outcome) = scan.run(&Table::of(state, &open.live)?)?;
        *read_bytes += outcome.read_bytes;
        let from = journal.zip(outcome.earlier_journal).and_then(|(one, other)| one.earlier(other));
        if let Some(named) = from.and_then(|from| self.sources.journal(&open.live).all_since(from)) {
            outcome.certainly_changed -= named;
            if !outcome.certainly_changed.is_empty() {
                let miss = Miss::new(state, open.live.device_name()?, &outcome.certainly_changed);
                // If the note can't be saved, the old prints stay, and the next scan finds the miss again.
                self.miss.insert(miss).save()?;
            }
        }
        Ok((draft.keep()?, outcome.changed))
    }

    fn check_if_due(&mut self) -> Result<(), Why> {
        // A volume that has been unmounted has no journal any more.
        let Ok(open) = Open::again(&self.live) else { return Ok(()) };
        let latest = Table::of(&self.sources.state, &open.live)?.latest();
        if latest.is_none_or(|latest| latest.age() >= self.sources.between_checks) {
            let _ = self.scan(&open, None, self.sources.journal_mark(&open.live, None).ok(), &mut 0)?;
        }
        Ok(())
    }
}
