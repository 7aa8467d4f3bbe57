//! Hosts that back up, crash, sleep, list, restore and expire, over and over.

use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    thread::sleep,
    time::Duration,
};

use anyhow::Result;
use fastrand::Rng;

use super::record::{Operation, Recorder};
use crate::{
    fleet::{Fleet, Host},
    harness::{Client, Process, Signal},
    manifest::Manifest,
    parallel,
};

const SNAPSHOTS_KEPT: usize = 4;

#[derive(Clone, clap::Args)]
#[group(skip)]
pub struct Load {
    /// Where to write the record
    #[arg(long)]
    pub record: PathBuf,
    #[arg(long, default_value_t = 12)]
    pub hosts: usize,
    /// The mean number of files on a host
    #[arg(long, default_value_t = 200)]
    pub files: usize,
    /// Loads with one seed share content
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Starts each host's name, so that loads on several machines don't collide
    #[arg(long, default_value = "")]
    pub prefix: String,
    /// Leave collection to another load. Exactly one must run it
    #[arg(long)]
    pub no_operator: bool,
    /// How long a backup is sometimes put to sleep; make it longer than the lease
    #[arg(long, value_parser = humantime::parse_duration, default_value = "8s")]
    pub sleep: Duration,
}

/// What a load's threads share.
pub(super) struct Run<'a> {
    pub(super) admin: &'a Client,
    pub(super) recorder: Recorder,
    pub(super) stop: &'a AtomicBool,
}

struct Machine<'a> {
    run: &'a Run<'a>,
    name: String,
    files: Host,
    client: Client,
    kept: Vec<String>,
    healed: bool,
}

impl Load {
    /// Runs until `stop` is set, which says that the faults are over. Then it waits for a healthy cluster, and
    /// asks for everything back.
    pub fn run(&self, admin: &Client, stop: &AtomicBool) -> Result<()> {
        let run = Run { admin, recorder: Recorder::create(&self.record)?, stop };
        let root = admin.scratch.join("fleet");
        let hosts = Fleet { root, seed: self.seed, hosts: self.hosts, mean_files: self.files }.hosts();
        std::thread::scope(|scope| {
            let operator = (!self.no_operator).then(|| scope.spawn(|| run.operate(&self.prefix)));
            let hosts = parallel::map(&hosts, hosts.len(), |files| {
                let name = format!("{}{}", self.prefix, files.name);
                let client = admin.add_host(&name)?;
                Machine { run: &run, name, files: files.clone(), client, kept: Vec::new(), healed: false }
                    .live(self.sleep)
            });
            hosts.and(operator.map_or(Ok(()), |thread| thread.join().expect("the operator panicked")))
        })
    }
}

impl Machine<'_> {
    fn live(mut self, long_sleep: Duration) -> Result<()> {
        let mut rng = Rng::new();
        for night in (0..).take_while(|&night| night == 0 || !self.run.stop.load(Ordering::Relaxed)) {
            self.files.advance(night)?;
            if rng.u8(..10) == 0 {
                let _ = std::fs::remove_dir_all(&self.client.cache);
            }
            self.back_up(&mut rng, long_sleep)?;
            self.list()?;
            if let Some(snapshot) = rng.choice(&self.kept) {
                self.restore(snapshot)?;
            }
            // Now and then all go, so that the next backup has no parent and reuses what is being collected.
            let keep = if rng.u8(..12) == 0 { 0 } else { SNAPSHOTS_KEPT };
            while self.kept.len() > keep {
                self.forget(rng.usize(..self.kept.len()))?;
            }
            sleep(Duration::from_millis(rng.u64(..500)));
        }
        self.run.admin.wait_healthy()?;
        self.healed = true;
        self.back_up(&mut rng, long_sleep)?;
        self.list()?;
        self.kept.iter().try_for_each(|snapshot| self.restore(snapshot))
    }

    fn back_up(&mut self, rng: &mut Rng, long_sleep: Duration) -> Result<()> {
        let (files, began) = (Manifest::of(&self.files.path)?.digest(), self.run.recorder.now());
        let options: &[&str] = match rng.u8(..3) {
            0 => &[],
            // Verifying would hide an index that lies.
            1 => &["--checkpoint-interval=50ms", "--no-verify-reuse"],
            _ => &["--checkpoint-interval=200ms", "--limit-upload=2000000"],
        };
        let backup = self.client.start_backup(&self.files.path, options)?;
        let mishap = if self.healed { u8::MAX } else { rng.u8(..12) };
        sleep(Duration::from_millis(rng.u64(..150)));
        match mishap {
            0 => backup.signal(Signal::KILL),
            1 => {
                backup.signal(Signal::STOP);
                sleep(long_sleep);
                backup.signal(Signal::CONT);
            }
            _ => {}
        }
        let finished = backup.wait()?;
        let snapshot = finished.json().ok().and_then(|report| report["snapshot"].as_str().map(String::from));
        self.kept.extend(snapshot.clone());
        let operation = Operation::Backup { host: self.name.clone(), files, snapshot, killed: mishap == 0 };
        self.run.recorder.note(began, &finished, self.healed, operation)
    }

    fn list(&self) -> Result<()> {
        let began = self.run.recorder.now();
        let finished = self.client.run(&["snapshots", "--json"])?;
        let listed = finished.json().unwrap_or_default();
        let snapshots =
            listed.as_array().into_iter().flatten().filter_map(|snapshot| snapshot["id"].as_str());
        let operation =
            Operation::List { host: self.name.clone(), snapshots: snapshots.map(String::from).collect() };
        self.run.recorder.note(began, &finished, self.healed, operation)
    }

    fn restore(&self, snapshot: &str) -> Result<()> {
        let (folder, began) = (tempfile::tempdir_in(&self.client.scratch)?, self.run.recorder.now());
        let cold = Client { cache: folder.path().join("cache"), ..self.client.clone() };
        let target = folder.path().join("target");
        let finished = Process::run(cold.command(&["restore", snapshot]).arg(&target))?;
        let files = Manifest::of(&target.join(self.files.path.strip_prefix("/")?))
            .ok()
            .map(|manifest| manifest.digest());
        self.run.recorder.note(
            began,
            &finished,
            self.healed,
            Operation::Restore { snapshot: snapshot.into(), files },
        )
    }

    fn forget(&mut self, which: usize) -> Result<()> {
        let (snapshot, began) = (self.kept.remove(which), self.run.recorder.now());
        let finished = self.run.admin.run(&["forget", &snapshot])?;
        self.run.recorder.note(began, &finished, self.healed, Operation::Forget { snapshot })
    }
}
