//! Keeps the trace buffer empty, and answers backups.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::Write,
    os::{
        fd::AsFd,
        unix::{
            fs::PermissionsExt,
            net::{UnixListener, UnixStream},
        },
    },
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use cairn_core::{Context, Result, envelope, error};
use cairn_source::trust::volume::hash;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{
    Answer, Identity, Mark, Marked, PATIENCE, Question, Request,
    events::Address,
    history::History,
    receive,
    trace::{Pipes, Trace},
};
use crate::{
    Why, unique_number,
    volume::{Kind, Volume},
};

/// After a drain that found little, for kernels whose pipes are ready with the first event.
const PAUSE: Duration = Duration::from_millis(20);
/// How soon the service notices that it should stop, or that there is a new trace.
const ATTENTION: Duration = Duration::from_millis(100);
/// An answer may reach this much further back than it was asked to.
const PERIOD: Duration = Duration::from_secs(5);
/// For the histories of all volumes. It holds about eight million inodes.
const MOST_BYTES: usize = 16 << 20;
/// The kernel takes a filter of at most a page.
const MOST_VOLUMES: usize = 128;
/// A volume that no backup has asked about for this long isn't followed any more.
const FOLLOWED_FOR: Duration = Duration::from_secs(8 * 86400);
/// The same for the volume of a test whose backup was killed.
const SCRATCH_FOLLOWED_FOR: Duration = Duration::from_secs(60);

pub struct Service {
    listener: UnixListener,
    socket: PathBuf,
    lock: File,
    /// The devices that may be followed. With none, all may.
    only: Vec<u64>,
    state: Mutex<State>,
}

struct State {
    tracing: PathBuf,
    instance: String,
    /// There is none while no volume is followed.
    trace: Option<Trace>,
    /// The kinds of file system for which that trace has passed its test.
    proven: Vec<Kind>,
    volumes: BTreeMap<u64, Followed>,
    start: Instant,
    latest_time: i64,
    /// Every event from before this time has been read.
    caught_up_at: i64,
}

struct Followed {
    identity: Identity,
    address: Address,
    run: u64,
    history: History,
    followed_until: Instant,
}

impl Service {
    /// `tracing` is where tracefs is mounted. If `only` has any folders, it follows their volumes at once, and no others.
    pub fn start(socket: &Path, tracing: &Path, only: &[PathBuf]) -> Result<Self> {
        let cannot_listen = || format!("can't listen at {}; run this as root", socket.display());
        fs::create_dir_all(socket.with_file_name("")).context(cannot_listen)?;
        let lock = File::create(socket.with_added_extension("lock")).context(cannot_listen)?;
        lock.try_lock().map_err(|_| error!(Invalid, "another service listens at {}", socket.display()))?;
        fs::read_dir(tracing.join("instances")).context(|| {
            format!("can't trace; run this as root, with tracefs mounted at {}", tracing.display())
        })?;
        let instance = Self::instance(socket);
        Trace::remove(tracing, &instance);
        let (tracing, volumes, start) = (tracing.into(), BTreeMap::new(), Instant::now());
        let mut state = State {
            tracing,
            instance,
            trace: None,
            proven: Vec::new(),
            volumes,
            start,
            latest_time: 0,
            caught_up_at: 0,
        };
        let mut follow = |folder: &PathBuf| {
            let open = File::open(folder).context(|| format!("can't open {folder:?}"))?;
            let cannot = |why| error!(Invalid, "can't follow the volume of {folder:?}: {why}");
            let Volume { device, kind, mount, .. } = Volume::of(open.as_fd()).map_err(cannot)?;
            state.follow(Identity { device, kind, mount }).map_err(cannot).map(|()| device)
        };
        let only = only.iter().map(&mut follow).collect::<Result<_>>()?;
        let _ = fs::remove_file(socket);
        let listener = UnixListener::bind(socket).context(cannot_listen)?;
        fs::set_permissions(socket, Permissions::from_mode(0o600)).context(cannot_listen)?;
        Ok(Self { listener, socket: socket.into(), lock, only, state: Mutex::new(state) })
    }

    /// The name of its trace buffer, below `instances` in tracefs.
    pub fn instance(socket: &Path) -> String {
        format!("cairn-journal-{:016x}", hash(socket))
    }

    /// Returns soon after `stop` is set.
    pub fn run(self, stop: &AtomicBool) {
        thread::scope(|scope| {
            scope.spawn(|| self.keep_up(stop));
            let pause = Timespec::try_from(ATTENTION).expect("it is short");
            while !stop.load(Relaxed) {
                let is_called =
                    poll(&mut [PollFd::new(&self.listener, PollFlags::IN)], Some(&pause)) == Ok(1);
                if is_called && let Ok((backup, _)) = self.listener.accept() {
                    // A backup that has been stopped halfway through its question holds up no other.
                    let _ = thread::Builder::new().spawn_scoped(scope, || self.serve(backup));
                }
            }
        });
        let _ = fs::remove_file(&self.socket);
        self.state.lock().trace = None;
        let _ = self.lock.unlock();
    }

    fn keep_up(&self, stop: &AtomicBool) {
        let mut tidied_at = Instant::now();
        while !stop.load(Relaxed) {
            let pipes = self.state.lock().trace.as_ref().map(Trace::pipes);
            let ready = pipes.unwrap_or_default().ready(ATTENTION);
            let is_busy = self.state.lock().drain(Some(&ready));
            let has_found_little = !is_busy && !ready.is_empty();
            drop(ready);
            if tidied_at.elapsed() >= PERIOD {
                self.state.lock().tidy();
                tidied_at = Instant::now();
            }
            if has_found_little {
                thread::sleep(PAUSE);
            }
        }
    }

    fn serve(&self, mut backup: UnixStream) {
        let Some(request) = receive::<Request>(&backup, PATIENCE) else { return };
        let may_follow =
            self.only.is_empty() || self.only.contains(&request.volume.device) || request.is_scratch;
        let answer = if may_follow { self.state.lock().answer(request) } else { Err(Why::NotFollowed) };
        let _ = backup.write_all(&envelope::encode(&answer.unwrap_or_else(Answer::Refused)));
    }
}

impl State {
    /// Each call gives a later time.
    fn now(&mut self) -> i64 {
        self.latest_time = (self.start.elapsed().as_micros() as i64).max(self.latest_time + 1);
        self.latest_time
    }

    fn answer(&mut self, Request { volume: identity, is_scratch, question }: Request) -> Result<Answer, Why> {
        self.follow(identity)?;
        let now = self.catch_up();
        let volume = self.volumes.get_mut(&identity.device).expect("it is followed by now");
        volume.followed_until = Instant::now() + if is_scratch { SCRATCH_FOLLOWED_FOR } else { FOLLOWED_FOR };
        let (run, mut renewed) = (volume.run, None);
        match question {
            Question::Since(mark) if mark.run != run => return Err(Why::LateStart),
            Question::Since(mark) => return Ok(Answer::Named(volume.history.since(mark.time))),
            Question::Tested(mark, has_passed) => {
                self.proven.extend((has_passed && mark.run == run).then_some(identity.kind));
                self.volumes.remove(&identity.device);
                self.set_filters();
            }
            Question::Mark(known) => {
                volume.history.end_period(now);
                renewed =
                    volume.history.renewed(known.filter(|known| known.run == run).map(|known| known.time));
            }
        }
        let (mark, is_proven) = (|time| Mark { run, time }, self.proven.contains(&identity.kind));
        Ok(Answer::Mark(Marked { mark: mark(now), is_proven, renewed: renewed.map(mark) }))
    }

    /// Begins a new run, unless this very mount is being followed.
    fn follow(&mut self, identity: Identity) -> Result<(), Why> {
        let Identity { device, kind, .. } = identity;
        if self.volumes.get(&device).is_some_and(|volume| volume.identity == identity) {
            return Ok(());
        }
        self.volumes.remove(&device);
        if kind == Kind::Btrfs || self.volumes.len() >= MOST_VOLUMES {
            return Err(Why::NotFollowed);
        }
        let address = Address::of(device, kind).map_err(Why::cannot("find the volume's disk"))?;
        let trace = match &mut self.trace {
            Some(trace) => trace,
            none => none.insert(Trace::start(&self.tracing, &self.instance).map_err(Why::cannot("trace"))?),
        };
        let all = Vec::from_iter(self.volumes.values().map(|volume| &volume.address).chain([&address]));
        if let Err(why) = trace.follow(kind, &all) {
            self.set_filters();
            return Err(why);
        }
        let history = History::new(self.now(), Why::LateStart);
        let (run, followed_until) = (unique_number(), Instant::now() + FOLLOWED_FOR);
        self.volumes.insert(device, Followed { identity, address, run, history, followed_until });
        tracing::info!(device = cairn_source::device::name(device), "following changes");
        Ok(())
    }

    /// Stops the events of volumes that are no longer followed. If that fails, the others can't be relied on either.
    fn set_filters(&mut self) {
        let all = Vec::from_iter(self.volumes.values().map(|volume| &volume.address));
        let set = |trace: &mut Trace| {
            [Kind::Ext4, Kind::Xfs].into_iter().all(|kind| trace.follow(kind, &all).is_ok())
        };
        if all.is_empty() || !self.trace.as_mut().is_some_and(set) {
            self.trace = None;
            self.proven.clear();
            self.volumes.clear();
        }
    }

    /// Returns whether the buffer was filling quickly.
    fn drain(&mut self, only: Option<&Pipes>) -> bool {
        let Some(trace) = &mut self.trace else { return false };
        // Going through the map for each event would take longer than reading it.
        let mut volumes = Vec::from_iter(self.volumes.values_mut());
        let drained = trace.drain(only, |event, record, inode| {
            for volume in volumes.iter_mut().filter(|volume| event.concerns(record, &volume.address)) {
                volume.history.note(inode);
                if event.is_pin {
                    volume.history.note_pin(inode, self.caught_up_at);
                }
            }
        });
        if !drained.is_whole {
            // The counts are brought up to date, so that the same loss doesn't make a second gap.
            trace.is_balanced();
            self.note_gap();
        }
        drained.is_busy
    }

    /// Afterwards, each event from before this call is in a history or a gap. Returns the time.
    fn catch_up(&mut self) -> i64 {
        self.trace.iter_mut().for_each(Trace::find_cores);
        let before = self.now();
        self.drain(None);
        self.caught_up_at = before;
        if self.trace.as_mut().is_some_and(|trace| !trace.is_balanced()) {
            self.note_gap();
        }
        self.now()
    }

    fn note_gap(&mut self) {
        let now = self.now();
        tracing::debug!("the trace has lost events, so the next backup of each volume scans it");
        self.volumes.values_mut().for_each(|volume| volume.history = History::new(now, Why::Overrun));
    }

    fn tidy(&mut self) {
        let (now, count) = (self.catch_up(), self.volumes.len());
        self.volumes.retain(|&device, volume| {
            Instant::now() < volume.followed_until && cairn_source::device::name(device).is_some()
        });
        if self.volumes.len() < count {
            self.set_filters();
        }
        for volume in self.volumes.values_mut() {
            volume.history.end_period(now);
            volume.history.shrink(now, MOST_BYTES / count);
        }
    }
}
