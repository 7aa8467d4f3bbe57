//! Keeps the trace buffers empty, and answers backups.

use std::{
    collections::BTreeMap,
    fs::{self, File, Permissions},
    io::Write,
    os::unix::{
        fs::PermissionsExt,
        net::{UnixListener, UnixStream},
    },
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use cairn_core::{Context, Result, envelope, error};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{
    Answer, Question, Request,
    disk::Disk,
    receive, trace,
    watched::{PATIENCE, Watched},
};
use crate::trust::volume;

/// A core would have to complete 400,000 writes a second to fill its buffer in this time.
const PAUSE: Duration = Duration::from_millis(50);
/// How often a disk that has gone is looked for.
const PAUSES_BETWEEN_LOOKS: u64 = 100;
/// How often a stacked device is tried for an idle moment.
const PAUSES_BETWEEN_TRIES: u64 = 10;

pub struct Service {
    listener: UnixListener,
    lock: File,
    instances: PathBuf,
    prefix: String,
    disks: Mutex<BTreeMap<PathBuf, Watched>>,
}

impl Service {
    /// `tracing` is where tracefs is mounted.
    pub fn start(socket: &Path, tracing: &Path) -> Result<Self> {
        let cannot_listen = || format!("can't listen at {}; run this as root", socket.display());
        fs::create_dir_all(socket.with_file_name("")).context(cannot_listen)?;
        let lock = File::create(socket.with_added_extension("lock")).context(cannot_listen)?;
        lock.try_lock().map_err(|_| error!(Invalid, "another service listens at {}", socket.display()))?;
        let (instances, prefix) = (tracing.join("instances"), Self::prefix(socket));
        let found = fs::read_dir(&instances).context(|| {
            format!("can't trace; run this as root, with tracefs mounted at {}", tracing.display())
        })?;
        // A service that was killed has left its buffers behind.
        for instance in
            found.flatten().filter(|found| found.file_name().to_string_lossy().starts_with(&prefix))
        {
            trace::remove(&instance.path());
        }
        let _ = fs::remove_file(socket);
        let listener = UnixListener::bind(socket).context(cannot_listen)?;
        fs::set_permissions(socket, Permissions::from_mode(0o600)).context(cannot_listen)?;
        Ok(Self { listener, lock, instances, prefix, disks: Mutex::default() })
    }

    /// How the names of its trace buffers begin.
    pub fn prefix(socket: &Path) -> String {
        format!("cairn-{:016x}-", volume::hash(socket))
    }

    /// Returns soon after `stop` is set.
    pub fn run(self, stop: &AtomicBool) {
        thread::scope(|scope| {
            scope.spawn(|| {
                for round in (0u64..).take_while(|_| !stop.load(Relaxed)) {
                    thread::sleep(PAUSE);
                    let mut disks = self.disks.lock();
                    disks.retain(|_, watched| {
                        round % PAUSES_BETWEEN_LOOKS != 0 || watched.disk.is_still_there()
                    });
                    disks.values_mut().for_each(Watched::drain);
                    if round % PAUSES_BETWEEN_TRIES == 0 {
                        disks.values_mut().for_each(Watched::use_idle_moment);
                    }
                }
            });
            let pause = Timespec::try_from(PAUSE).expect("it is short");
            while !stop.load(Relaxed) {
                let is_called =
                    poll(&mut [PollFd::new(&self.listener, PollFlags::IN)], Some(&pause)) == Ok(1);
                if is_called && let Ok((backup, _)) = self.listener.accept() {
                    self.serve(backup);
                }
            }
        });
        self.disks.lock().clear();
        let _ = self.lock.unlock();
    }

    fn serve(&self, mut backup: UnixStream) {
        let Some(request) = receive::<Request>(&backup) else { return };
        let (major, minor) = (rustix::fs::major(request.device), rustix::fs::minor(request.device));
        match self.answer(Path::new(&format!("/sys/dev/block/{major}:{minor}")), request.question) {
            Ok(answer) => drop(backup.write_all(&envelope::encode(&answer))),
            Err(error) => tracing::warn!(%error, "changed files on device {major}:{minor} are read whole"),
        }
    }

    fn answer(&self, device: &Path, question: Question) -> Result<Answer> {
        let ((disk, start), mut disks) = (Disk::under(device)?, self.disks.lock());
        let folder = disk.folder.clone();
        if disks.get(&folder).is_none_or(|watched| watched.disk != disk) {
            disks.remove(&folder);
            let instance =
                self.instances.join(format!("{}{}-{}", self.prefix, disk.numbers.0, disk.numbers.1));
            disks.insert(folder.clone(), Watched::start(disk, &instance)?);
            tracing::info!(disk = ?folder, "recording writes");
        }
        let watched = disks.get_mut(&folder).expect("it is watched by now");
        let record = watched.checked(PATIENCE)?;
        match question {
            Question::Unwritten(mark, ranges) => {
                let on_disk = ranges
                    .iter()
                    .map(|range| range.start.saturating_add(start)..range.end.saturating_add(start));
                Ok(Answer::Unwritten(on_disk.map(|range| record.unwritten(mark, &range)).collect()))
            }
            Question::Mark => record.mark().map(Answer::Mark).ok_or_else(|| {
                watched.give_up("it has seen 65,535 backups");
                error!(Unavailable, "the record is full")
            }),
        }
    }
}
