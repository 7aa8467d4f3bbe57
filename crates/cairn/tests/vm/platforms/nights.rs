//! Draws what befalls a guest and its backups, and compares every snapshot with a model of its disks.

use anyhow::{Context, Result, ensure};
use cairn_lab::harness::{Client, Process, Signal, signal};

use crate::rig::{KIB, MIB, Rig};

pub const DISKS: usize = 2;
pub const DISK_BYTES: u64 = 32 * MIB;
const BEFORE_COMMIT: &str = "backup.record_stored";
const AFTER_COMMIT: &str = "backup.finished";

/// Two hypervisors, which are members of the host `pool`, and a running guest whose disks are all zeros.
pub trait Platform {
    type Backup;
    /// A backup waits at this step once the disks are held, and before it reads.
    const HELD: &str;
    fn rig(&self) -> &Rig;
    /// Runs commands of `qemu-io` as the guest.
    fn io(&mut self, disk: usize, commands: &[String]) -> Result<()>;
    fn begin(&mut self) -> Result<Self::Backup>;
    /// Returns the bytes that it has read of the disks, or `None` if it has failed.
    fn end(&mut self, backup: Self::Backup) -> Result<Option<u64>>;
    fn migrate(&mut self) -> Result<()>;
    /// The disks of the newest snapshot, restored in the platform's own way.
    fn restore(&mut self) -> Result<Vec<Vec<u8>>>;
    /// The most that a backup may read for one write of up to 64 KiB.
    fn most_read_for_a_write(&self) -> u64;
}

pub fn members(rig: &Rig) -> Result<[Client; 2]> {
    let add = |name: &str| {
        let config = rig.cluster.path(&format!("{name}.toml"));
        Process::run(
            rig.cluster.admin().command(&["host", "add", "pool", "--member", name, "--out"]).arg(&config),
        )?
        .ok()?;
        anyhow::Ok(Client { config, cache: rig.cluster.path(&format!("{name}-cache")), ..rig.host.clone() })
    };
    Ok([add("a")?, add("b")?])
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Migration,
    Killed(&'static str),
    FailedCommit,
    ForgottenParent,
    Nothing,
}

struct Nights<P> {
    platform: P,
    random: fastrand::Rng,
    model: Vec<Vec<u8>>,
    /// Since the moment of the last backup that succeeded.
    writes: u64,
}

/// Each round has every event once. Set `CAIRN_SEEDS` for more rounds.
pub fn run<P: Platform>(platform: P) -> Result<()> {
    let model = vec![vec![0; DISK_BYTES as usize]; DISKS];
    let mut nights = Nights { platform, random: fastrand::Rng::with_seed(0), model, writes: 0 };
    (0..DISKS).try_for_each(|disk| nights.fill(disk, 0, DISK_BYTES, 1))?;
    nights.save()?;
    for seed in 0..std::env::var("CAIRN_SEEDS").map_or(Ok(1), |seeds| seeds.parse())? {
        use Event::*;
        let mut events =
            [Migration, Killed(P::HELD), Killed(AFTER_COMMIT), FailedCommit, ForgottenParent, Nothing];
        nights.random.seed(seed);
        nights.random.shuffle(&mut events);
        for event in events {
            nights.night(event).with_context(|| format!("seed {seed}, at {event:?} of {events:?}"))?;
        }
    }
    let jobs = nights.platform.rig().cluster.admin().json(&["job", "list", "--host=pool"])?;
    ensure!(jobs.as_array().map(Vec::len) == Some(1), "the guest has several series: {jobs}");
    Ok(())
}

impl<P: Platform> Nights<P> {
    fn fill(&mut self, disk: usize, offset: u64, bytes: u64, pattern: u8) -> Result<()> {
        self.model[disk][offset as usize..][..bytes as usize].fill(pattern);
        self.writes += 1;
        let how = if pattern == 0 { "-z -u".into() } else { format!("-P {pattern}") };
        self.platform.io(disk, &[format!("write {how} {offset} {bytes}")])
    }

    fn write(&mut self) -> Result<()> {
        let (disk, bytes) = (self.random.usize(..DISKS), self.random.u64(1..=128) * KIB / 2);
        let offset = self.random.u64(..=(DISK_BYTES - bytes) / 512) * 512;
        let pattern = if self.random.u8(..4) == 0 { 0 } else { self.random.u8(2..) };
        self.fill(disk, offset, bytes, pattern)
    }

    /// Starts a backup, and has the guest write while it waits at the step. Returns its process's id too.
    fn begin_until(&mut self, step: &str) -> Result<(P::Backup, u32)> {
        self.platform.rig().cluster.hooks().arm(step)?;
        let backup = self.platform.begin()?;
        let process = self.platform.rig().cluster.hooks().reached(step)?;
        self.write().map(|()| (backup, process))
    }

    /// Returns what it has read, and the most that the writes call for.
    fn save(&mut self) -> Result<(u64, u64)> {
        let (moment, writes) = (self.model.clone(), std::mem::take(&mut self.writes));
        let (backup, _) = self.begin_until(P::HELD)?;
        self.platform.rig().cluster.hooks().release(P::HELD)?;
        let read = self.platform.end(backup)?.context("the backup has failed")?;
        let restored = self.platform.restore()?;
        let bytes = || restored.iter().flatten().zip(moment.iter().flatten()).enumerate();
        ensure!(
            restored == moment,
            "the disks differ at {:?}",
            bytes().find(|(_, (one, other))| one != other)
        );
        Ok((read, writes * self.platform.most_read_for_a_write()))
    }

    fn night(&mut self, event: Event) -> Result<()> {
        let (admin, hooks) =
            (self.platform.rig().cluster.admin().clone(), self.platform.rig().cluster.hooks().clone());
        self.write()?;
        match event {
            Event::Nothing => {}
            Event::Migration => self.platform.migrate().and_then(|()| self.write())?,
            Event::Killed(step) => {
                let (backup, process) = self.begin_until(step)?;
                signal(process, Signal::KILL);
                ensure!(self.platform.end(backup)?.is_none(), "a killed backup has succeeded");
                hooks.release(step)?;
            }
            Event::FailedCommit => {
                let (backup, _) = self.begin_until(BEFORE_COMMIT)?;
                // The cluster evicts a backup that doesn't heed this, and then refuses its commit.
                admin.run(&["host", "stop", "pool"])?.ok()?;
                hooks.release(BEFORE_COMMIT)?;
                ensure!(self.platform.end(backup)?.is_none(), "a stopped backup has committed");
            }
            Event::ForgottenParent => {
                self.save()?;
                let newest = admin.json(&["snapshots", "--host=pool", "--latest=1"])?;
                admin.json(&["forget", newest[0]["id"].as_str().context("no snapshot")?])?;
            }
        }
        let (read, most) = self.save()?;
        let keeps_bitmap = [Event::Nothing, Event::Migration, Event::Killed(P::HELD)].contains(&event);
        ensure!(!keeps_bitmap || read <= most, "it has read {read} bytes, and {most} would do");
        Ok(())
    }
}
