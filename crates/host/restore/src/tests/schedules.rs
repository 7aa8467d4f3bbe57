//! The pool under many schedules of its tasks and threads. A failure prints the schedule, for `shuttle::replay`.

use std::{
    collections::HashMap,
    fs, io,
    os::{fd::BorrowedFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use cairn_core::{ErrorKind, Result, Timestamp};
use cairn_env::Runtime;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use shuttle::{
    Config, Runner,
    rand::{Rng, thread_rng},
    scheduler::{PctScheduler, RandomScheduler},
};

use super::{Scope, Script, Scripted, Syncs, files_in};
use cairn_snapshot::approach::path_of;

const SCHEDULES: usize = 60;

struct Explored;

impl Runtime for Explored {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        shuttle::future::spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        shuttle::thread::spawn(work);
    }

    fn wall_clock(&self) -> Timestamp {
        Timestamp(0)
    }

    fn random(&self) -> u64 {
        0
    }

    fn cores(&self) -> usize {
        2
    }

    fn step(&self, _: &'static str) -> BoxFuture<'static, ()> {
        Box::pin(async {})
    }
}

/// Half the schedules switch threads at random, and half hold a few back for long.
fn explore(test: impl Fn() + Clone + Send + Sync + 'static) {
    let mut config = Config::new();
    config.stack_size = 1 << 20;
    Runner::new(RandomScheduler::new_from_seed(1, SCHEDULES / 2), config.clone()).run(test.clone());
    Runner::new(PctScheduler::new_from_seed(2, 4, SCHEDULES / 2), config).run(test);
}

/// Knows what a power cut would leave of each file.
struct Disk {
    root: PathBuf,
    /// By inode, what each file held when it was last synced under a draft's name, with that sync's place among those begun.
    durable: Mutex<HashMap<u64, (u64, Vec<u8>)>>,
    begun: AtomicU64,
    /// The number of the sync that fails.
    failing: Option<u64>,
    syncs: AtomicU64,
}

impl Disk {
    fn sync(&self, files: Vec<PathBuf>) -> io::Result<()> {
        let is_draft = |path: &PathBuf| path.to_string_lossy().contains(".cairn-draft-");
        let read = |path: PathBuf| Ok((path.metadata()?.ino(), fs::read(path)?));
        let held = files.into_iter().filter(is_draft).map(read).collect::<io::Result<Vec<_>>>()?;
        let begun = self.begun.fetch_add(1, SeqCst);
        shuttle::thread::yield_now();
        if Some(self.syncs.fetch_add(1, SeqCst)) == self.failing {
            return Err(io::ErrorKind::StorageFull.into());
        }
        // A slow sync doesn't take back what a later one has written.
        let mut durable = self.durable.lock();
        for (inode, bytes) in held {
            if durable.get(&inode).is_none_or(|(other, _)| *other < begun) {
                durable.insert(inode, (begun, bytes));
            }
        }
        Ok(())
    }
}

impl Syncs for Disk {
    fn sync_one(&self, file: BorrowedFd) -> io::Result<()> {
        self.sync(vec![fs::read_link(path_of(file))?])
    }

    fn sync_all(&self, _: BorrowedFd) -> io::Result<()> {
        self.sync(files_in(&self.root))
    }
}

struct Scene {
    script: Arc<Script>,
    expected: HashMap<PathBuf, Vec<u8>>,
}

impl Scene {
    /// Small files and long ones that share batches, and second names of both in a later folder.
    fn new() -> Arc<Self> {
        let (mut script, mut expected) = (Script::default(), HashMap::new());
        let content = |number: u64| {
            let len = if number % 20 == 7 { 3 << 20 } else { 40_000 };
            let mut bytes = vec![0; len];
            blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
            bytes
        };
        for (folder, numbers) in [("a", 0..20), ("b", 20..40), ("c", 40..60), ("links", 45..50)] {
            script = script.enter(folder);
            for number in numbers {
                let (name, content) = (format!("{number:02}"), content(number));
                script = script.name_of(&name, &content, Some(number));
                expected.insert(Path::new(folder).join(name), content);
            }
            script = script.leave();
        }
        Arc::new(Self { script: script.into(), expected })
    }

    /// Whatever the outcome, no draft is left, and each file under a real name was whole and durable before it got
    /// that name. Returns the outcome, and how many files there are.
    fn restore(&self, failing: Option<u64>, interrupted_at: Option<u64>) -> (Result<Vec<String>>, usize) {
        let target = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let root = target.path();
        let disk = Arc::new(Disk {
            root: root.into(),
            durable: Mutex::default(),
            begun: 0.into(),
            failing,
            syncs: 0.into(),
        });
        let mut source = Scripted::new(Arc::new(Explored), self.script.clone());
        let (progress, opened) = (source.progress.clone(), AtomicU64::new(0));
        source.before_open = Box::new(move || {
            if Some(opened.fetch_add(1, SeqCst)) == interrupted_at {
                progress.interrupt();
            }
            shuttle::thread::yield_now();
        });
        let outcome = shuttle::future::block_on(source.restore(root, Scope::new(&[], &[]), disk.clone()));
        let files = files_in(root);
        for file in &files {
            let expected = self.expected.get(file.strip_prefix(root).unwrap());
            assert!(expected == Some(&fs::read(file).unwrap()), "{file:?} is wrong");
            assert!(
                expected == disk.durable.lock().get(&file.metadata().unwrap().ino()).map(|(_, bytes)| bytes),
                "{file:?} isn't durable"
            );
        }
        if outcome.is_ok() {
            let status = |path: &str| root.join(path).metadata().unwrap();
            assert_eq!(status("c/47").ino(), status("links/47").ino());
            assert!(["a", "b", "c", "links"].iter().all(|folder| status(folder).mtime() == 0));
        }
        (outcome, files.len())
    }
}

#[test]
fn every_schedule_restores_everything_and_names_a_file_only_once_it_is_durable() {
    let scene = Scene::new();
    explore(move || assert_eq!(scene.restore(None, None), (Ok(Vec::new()), scene.expected.len())));
}

#[test]
fn a_failed_sync_fails_every_schedule_and_leaves_only_whole_files() {
    let scene = Scene::new();
    explore(move || {
        // The first 32 are single syncs, and the next is of the whole file system.
        let failing = if thread_rng().r#gen() { 32 } else { thread_rng().gen_range(0..32) };
        assert!(scene.restore(Some(failing), None).0.is_err_and(|error| error.is(ErrorKind::Full)));
    });
}

#[test]
fn an_interruption_ends_every_schedule_and_leaves_only_whole_files() {
    let scene = Scene::new();
    explore(move || assert!(scene.restore(None, Some(thread_rng().gen_range(0..90))).0.is_err()));
}
