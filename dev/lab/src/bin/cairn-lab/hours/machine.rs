//! One machine of the fleet, its job, and the snapshots that this has made.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread::scope,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cairn_lab::harness::{Client, Finished, Process};
use serde_json::Value;

use super::{
    calendar::{Hour, is_kept},
    hypervisor::{Hypervisor, Stock},
    ideal::Ideal,
    report::Run,
    restore::Part,
    running::{join, persist},
    server::Server,
    shape::Shape,
    states::{self, Shares},
};

pub enum Kind {
    Server(Server),
    Hypervisor(Hypervisor),
}

pub struct Machine {
    number: usize,
    /// Its rank among the machines that this process plays, which gives it its cores.
    pub slot: usize,
    /// The hours between its backups, and which of them is its turn.
    every: u64,
    turn: u64,
    pub host: Client,
    folder: PathBuf,
    pub kind: Kind,
    changed_bytes: u64,
    /// A server has one, and a hypervisor one for each guest.
    pub series: Vec<Series>,
}

#[derive(Default)]
pub struct Series {
    /// What the next snapshot must hold.
    next: Expected,
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
}

/// Each is known only if it may be restored.
#[derive(Default)]
pub struct Expected {
    pub whole: Option<Part>,
    pub account: Option<Part>,
}

pub struct Snapshot {
    pub id: String,
    pub hour: u64,
    pub expected: Expected,
}

impl Machine {
    pub fn new(
        shape: &Shape,
        admin: &Client,
        slot: usize,
        number: usize,
        stock: &Arc<Stock>,
    ) -> Result<Self> {
        let (name, rank) = (format!("machine{number}"), number.checked_sub(shape.servers));
        let (folder, weight, mut host) =
            (admin.scratch.join(&name), shape.weight(number), admin.add_host(&name)?);
        fs::create_dir(&folder)?;
        let (kind, job, series) = if rank.is_some() {
            let hypervisor = Hypervisor::boot(&folder, shape, weight, stock)?;
            let (job, series) = (hypervisor.job(), hypervisor.len());
            (Kind::Hypervisor(hypervisor), job, series)
        } else {
            let mut server = Server::new(&folder, shape, weight)?;
            if let Some(volume) = server.volume.as_mut().filter(|_| shape.service) {
                volume.follow(&mut host)?;
            }
            let job = format!("paths = [{:?}]", server.root);
            (Kind::Server(server), job, 1)
        };
        fs::write(folder.join("jobs"), format!("[[job]]\nname = 'hourly'\n{job}\n"))?;
        let (every, turn) = rank.map_or((1, 0), |rank| (shape.guests_every, rank as u64));
        let series = Vec::from_iter((0..series).map(|_| Series::default()));
        Ok(Self { number, slot, every, turn, host, folder, kind, changed_bytes: 0, series })
    }

    pub fn snapshots(&self) -> impl Iterator<Item = &[Snapshot]> {
        self.series.iter().map(|it| &it.snapshots[..])
    }

    /// Whether it is in the half that the mass restore brings back.
    pub fn is_victim(&self) -> bool {
        self.number.is_multiple_of(2)
    }

    pub fn is_due(&self, hour: &Hour) -> bool {
        let has_turn = (hour.number + self.turn).is_multiple_of(self.every);
        hour.number == 0 || has_turn && !(hour.has_mass_restore && self.is_victim())
    }

    /// Retention goes by the first hour of a backup's turn, so that every hypervisor keeps days and weeks.
    fn keeps(every: u64, taken: u64, now: u64) -> bool {
        is_kept(taken - taken % every, now)
    }

    /// Returns the ids of the snapshots that are kept no longer.
    pub fn take_expired(&mut self, now: u64) -> impl Iterator<Item = String> {
        let every = self.every;
        let series = self.series.iter_mut();
        series
            .flat_map(move |it| it.snapshots.extract_if(.., move |it| !Self::keeps(every, it.hour, now)))
            .map(|it| it.id)
    }

    /// Makes the changes that this hour's backup will find.
    pub fn advance(&mut self, hour: &Hour, shape: &Shape, ideal: &Ideal) -> Result<()> {
        let ideal = hour.weighed_at.filter(|&last| Self::keeps(self.every, hour.number, last)).map(|_| ideal);
        let is_wanted_whole = ideal.is_some() || hour.may_be_restored && self.is_victim();
        match &mut self.kind {
            Kind::Server(server) => {
                self.changed_bytes = if hour.number > 0 { server.change(hour, shape)? } else { 0 };
                ideal.iter().try_for_each(|ideal| ideal.add(&server.root))?;
                let [whole, account] = server.parts().map(Some);
                self.series[0].next = Expected { whole, account };
            }
            Kind::Hypervisor(hypervisor) => {
                self.changed_bytes = if hour.number > 0 { hypervisor.change(shape.same_places)? } else { 0 };
                // Customers restore only the first guest.
                let count = if is_wanted_whole { usize::MAX } else { hour.precedes_window.into() };
                for (number, series) in self.series.iter_mut().enumerate().take(count) {
                    series.next.whole = Some(hypervisor.survey(number, ideal)?);
                }
            }
        }
        Ok(())
    }

    /// Runs its job until that succeeds. A server goes on working meanwhile.
    pub fn back_up(&mut self, hour: &Hour, shape: &Shape) -> Result<Run> {
        let qemus_cpu = || if let Kind::Hypervisor(it) = &self.kind { it.cpu() } else { Duration::ZERO };
        let (qemu_before, began, mut states) = (qemus_cpu(), Instant::now(), Vec::new());
        let ((ending, ended), stolen_before) = (mpsc::channel(), states::stolen_seconds()?);
        let (finished, failures) = scope(|scope| {
            let work = scope.spawn(|| match (&self.kind, ended) {
                (Kind::Server(server), ended) if hour.is_measured => server.work(shape.busy, &ended),
                _ => Ok(()),
            });
            let outcome = persist(|| self.run_job(hour.is_measured.then_some(&mut states)));
            drop(ending);
            join(work).and(outcome)
        })?;
        let ended_after = began.elapsed().as_secs_f64();
        let job = finished.json()?[0].take();
        let outcomes = job["guests"].as_array().cloned().unwrap_or(vec![job]);
        let total = |name: &str| outcomes.iter().filter_map(|it| it["backup"][name].as_u64()).sum();
        let last_commit = outcomes.iter().filter_map(|it| it["committed_after"].as_f64()).reduce(f64::max);
        let mut waits = BTreeMap::<_, f64>::new();
        for (kind, seconds) in outcomes.iter().filter_map(|it| it["backup"]["waits"].as_object()).flatten() {
            *waits.entry(kind.clone()).or_default() += seconds.as_f64().unwrap_or_default();
        }
        let run = Run {
            machine: self.number,
            size: shape.weight(self.number),
            is_hypervisor: matches!(self.kind, Kind::Hypervisor(_)),
            backups: outcomes.len(),
            seconds: last_commit.map_or(ended_after, |it| ended_after - finished.elapsed.as_secs_f64() + it),
            ended_after,
            cpu_seconds: finished.cpu.as_secs_f64(),
            qemu_seconds: (qemus_cpu() - qemu_before).as_secs_f64(),
            stolen_seconds: states::stolen_seconds()? - stolen_before,
            floor_seconds: 0.0,
            peak_bytes: finished.peak_bytes,
            bytes_changed: self.changed_bytes,
            bytes_read: total("bytes_read"),
            bytes_checked: total("bytes_checked"),
            bytes_sent: total("bytes_sent"),
            failures,
            waits,
            states,
        };
        outcomes.iter().try_for_each(|outcome| self.note_snapshot(outcome, hour.number)).map(|()| run)
    }

    fn run_job(&self, states: Option<&mut Vec<Shares>>) -> Result<Finished> {
        let mut job = self.host.command(&["run", "--json", "--jobs"]);
        let job = Process::start(
            job.arg(self.folder.join("jobs")).arg("--state-dir").arg(self.folder.join("state")),
        )?;
        match states {
            Some(states) => states::watch(job, states),
            None => job.wait(),
        }
    }

    fn note_snapshot(&mut self, outcome: &Value, hour: u64) -> Result<()> {
        let number = match &self.kind {
            Kind::Hypervisor(it) => it.number_of(outcome["guest"].as_str().unwrap_or_default())?,
            Kind::Server(_) => 0,
        };
        let id = outcome["backup"]["snapshot"].as_str().context("the job names no snapshot")?.into();
        let Series { next, snapshots } = &mut self.series[number];
        snapshots.push(Snapshot { id, hour, expected: std::mem::take(next) });
        Ok(())
    }

    /// Fails unless that series' last snapshot, read from an empty cache, has what the machine has now.
    pub fn expect_saved(&self, series: usize) -> Result<()> {
        let snapshot = &self.series[series].snapshots.last().context("nothing was saved")?.id;
        match &self.kind {
            Kind::Server(server) => server.expect_saved_in(&self.host, snapshot),
            Kind::Hypervisor(hypervisor) => hypervisor.expect_saved_in(series, &self.host, snapshot),
        }
    }
}
