//! Hosts that each back up one stream of new bytes.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::noise,
    harness::{Client, LocalCluster},
    parallel,
};
use rustix::fs::{CWD, Mode, mkfifoat};

pub const MEGABYTE: u64 = 1_000_000;

pub struct Streams {
    /// Each with the seed of its content, and the pipe that it reads.
    hosts: Vec<(u64, Client, PathBuf)>,
    megabytes: u64,
    /// Whether every third megabyte is left out.
    is_thinned: bool,
    snapshots: Vec<String>,
}

impl Streams {
    pub fn new(cluster: &LocalCluster, seeds: impl Iterator<Item = u64>, megabytes: u64) -> Result<Self> {
        let host =
            |seed| Ok((seed, cluster.host(&format!("host{seed}"))?, cluster.path(&format!("pipe{seed}"))));
        Ok(Self {
            hosts: seeds.map(host).collect::<Result<_>>()?,
            megabytes,
            is_thinned: false,
            snapshots: Vec::new(),
        })
    }

    /// Runs them all at once, and gives the seconds that this took.
    pub fn back_up(&mut self, megabytes_a_second: Option<f64>) -> Result<f64> {
        let (pause, began) =
            (Duration::from_secs_f64(megabytes_a_second.map_or(0.0, f64::recip)), Instant::now());
        let count = self.hosts.len();
        self.snapshots = parallel::map(&self.hosts, count, |(seed, host, pipe)| {
            // Real hosts don't fill their packs of 8 MB in step.
            sleep(pause.mul_f64(8.0 * (*seed % count as u64) as f64 / count as f64));
            mkfifoat(CWD, pipe, Mode::RWXU)?;
            let backup = host.start_backup(pipe, &[])?;
            let (mut file, began) = (File::options().write(true).open(pipe)?, Instant::now());
            for (count, megabyte) in (0..).zip(self.content(*seed)) {
                sleep((pause * count).saturating_sub(began.elapsed()));
                file.write_all(&megabyte).context("the backup has stopped reading")?;
            }
            drop(file);
            backup.wait()?.snapshot()
        })?;
        Ok(began.elapsed().as_secs_f64())
    }

    /// Backs up two thirds of each stream again, and gives the earlier snapshots. Without those, every pack is partly garbage.
    pub fn thin(&mut self) -> Result<Vec<String>> {
        self.is_thinned = true;
        self.hosts.iter().try_for_each(|(.., pipe)| fs::remove_file(pipe))?;
        let earlier = std::mem::take(&mut self.snapshots);
        self.back_up(None).map(|_| earlier)
    }

    /// Keeps a backup of each host open while `job` runs.
    pub fn idle_during<T>(&self, job: impl FnOnce() -> Result<T>) -> Result<T> {
        let open = |(_, host, pipe): &(u64, Client, PathBuf)| {
            mkfifoat(CWD, pipe, Mode::RWXU)?;
            anyhow::Ok((host.start_backup(pipe, &[])?, File::options().write(true).open(pipe)?))
        };
        let backups = self.hosts.iter().map(open).collect::<Result<Vec<_>>>()?;
        let outcome = job()?;
        for (backup, mut file) in backups {
            file.write_all(b"idle")?;
            drop(file);
            backup.wait()?.snapshot()?;
        }
        Ok(outcome)
    }

    /// Restores each stream below `dir`, and compares it.
    pub fn verify(&self, dir: &Path) -> Result<()> {
        let backups = Vec::from_iter(self.hosts.iter().zip(&self.snapshots));
        let verify = |((seed, host, pipe), snapshot): &(&(u64, Client, PathBuf), &String)| {
            let folder = tempfile::tempdir_in(dir)?;
            let restored = fs::read(host.restore(snapshot, pipe, folder.path())?.0)?;
            let is_same = restored.chunks(MEGABYTE as usize).eq(self.content(*seed));
            ensure!(is_same, "the stream of host {seed} was restored wrongly");
            Ok(())
        };
        parallel::map(&backups, parallel::cores().div_ceil(4), verify).map(drop)
    }

    fn content(&self, seed: u64) -> impl Iterator<Item = Vec<u8>> {
        let is_thinned = self.is_thinned;
        (0..self.megabytes)
            .filter(move |megabyte| !is_thinned || megabyte % 3 > 0)
            .map(move |megabyte| noise(seed << 32 | megabyte, MEGABYTE as usize))
    }
}
