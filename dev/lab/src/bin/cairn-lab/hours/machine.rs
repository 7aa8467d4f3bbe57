//! The fleet's machines, their jobs, and the snapshots that those have made.

use std::{fs::File, path::Path, time::Instant};

use anyhow::Result;
use cairn_lab::{
    harness::Client,
    parallel::{self, cores},
};
use parking_lot::Mutex;

use super::{
    calendar::{DAY, Hour, is_kept},
    ideal::Ideal,
    report::Backup,
    restore::{Expected, Order, Part},
    running::{on_two_cores_each, persist},
    shape::Shape,
    source::{MIB, Source},
};

const LARGEST_SERVER: f64 = 10.0;
const LARGEST_HYPERVISOR: f64 = 4.0;
/// As in a job of `cairn run`.
const GUESTS_AT_ONCE: usize = 2;

/// The servers and then the hypervisors, each with the largest first.
pub struct Fleet(Vec<Machine>);

struct Machine {
    number: usize,
    /// Its rank among the machines that this process plays, which gives it its cores.
    slot: usize,
    /// The hours between its backups.
    every: u64,
    host: Client,
    /// Its rank among the hypervisors, if it is one.
    hypervisor: Option<usize>,
    jobs: Vec<Job>,
}

struct Job {
    source: Source,
    changed_bytes: Option<u64>,
    /// What the next snapshot must hold, if it may be restored.
    next: Option<Expected>,
    /// Oldest first.
    snapshots: Vec<Snapshot>,
}

struct Snapshot {
    id: String,
    hour: u64,
    expected: Option<Expected>,
}

/// A machine's size over the mean. Most have about half, and the first has nearly `largest` if there are many.
fn weight(rank: usize, count: usize, largest: f64) -> f64 {
    let share_from = |rank: usize| (1.0 - rank as f64 / count as f64).powf(2.0 * largest - 1.0);
    (1.0 + count as f64 * (share_from(rank) - share_from(rank + 1))) / 2.0
}

/// The first hour of the turn in which a backup falls. Retention goes by it, so that every hypervisor keeps days and weeks.
fn turn(hour: u64, every: u64) -> u64 {
    hour - hour % every
}

impl Machine {
    fn new(args: &Shape, admin: &Client, slot: usize, number: usize) -> Result<Self> {
        let (name, hypervisor) = (format!("machine{number}"), number.checked_sub(args.servers));
        let root = admin.scratch.join(&name);
        let sources = if let Some(rank) = hypervisor {
            let guests = args.guests.get() as f64 * weight(rank, args.hypervisors, LARGEST_HYPERVISOR);
            let folders = (0..guests.round() as usize).map(|guest| root.join(format!("guest{guest}")));
            folders
                .map(|it| Source::guest(it, args.guest_mib.get(), args.written, args.plain_images))
                .collect::<Result<_>>()?
        } else {
            let [files, table_bytes] = [args.files as usize, args.table_mib * MIB]
                .map(|mean| (mean as f64 * weight(number, args.servers, LARGEST_SERVER)) as usize);
            vec![Source::server(root, files, table_bytes, args)?]
        };
        let jobs = sources.into_iter().map(|source| Job {
            source,
            changed_bytes: None,
            next: None,
            snapshots: Vec::new(),
        });
        let every = hypervisor.map_or(1, |_| args.guests_every);
        Ok(Self { number, slot, every, host: admin.add_host(&name)?, hypervisor, jobs: jobs.collect() })
    }

    /// Each job, with the hours between its backups.
    fn jobs(&mut self) -> impl Iterator<Item = (&mut Job, u64)> {
        self.jobs.iter_mut().zip(std::iter::repeat(self.every))
    }

    /// Whether it is in the half that the mass restore brings back.
    fn is_victim(&self) -> bool {
        self.slot.is_multiple_of(2)
    }

    fn is_due(&self, hour: &Hour) -> bool {
        let has_turn = (hour.number + self.hypervisor.unwrap_or(0) as u64).is_multiple_of(self.every);
        hour.number == 0 || has_turn && !(hour.has_mass_restore && self.is_victim())
    }
}

impl Fleet {
    /// The machines are dealt to the parts in turn.
    pub fn new(args: &Shape, admin: &Client, root: &Path, (part, parts): (u64, u64)) -> Result<Self> {
        let admin = Client { scratch: root.into(), ..admin.clone() };
        let numbers = Vec::from_iter((part as usize..args.machines()).step_by(parts as usize).enumerate());
        parallel::map(&numbers, cores(), |&(slot, number)| Machine::new(args, &admin, slot, number)).map(Self)
    }

    /// Makes the changes that this hour's backups will find.
    pub fn advance(&mut self, hour: &Hour, ideal: &Ideal) -> Result<()> {
        let due = self.0.iter_mut().filter(|machine| machine.is_due(hour));
        let jobs = Vec::from_iter(due.flat_map(Machine::jobs).map(|(job, every)| (Mutex::new(job), every)));
        let advance = |job: &mut Job, every| {
            let is_weighed = hour.weighed_at.is_some_and(|last| is_kept(turn(hour.number, every), last));
            if hour.number > 0 {
                job.changed_bytes = job.source.change(hour)?;
            }
            if is_weighed || hour.may_be_restored {
                job.next = Some(job.source.survey(is_weighed.then_some(ideal))?);
            }
            Ok(())
        };
        parallel::map(&jobs, cores(), |(job, every)| advance(&mut job.lock(), *every)).map(drop)
    }

    /// Writes the changes out, so that no restore has to wait for them when it syncs.
    pub fn sync(&self) -> Result<()> {
        Ok(rustix::fs::syncfs(File::open(&self.0[0].host.scratch)?)?)
    }

    /// All machines that are due begin at once.
    pub fn back_up(&mut self, hour: &Hour) -> Result<Vec<Backup>> {
        let due = self.0.iter_mut().filter(|machine| machine.is_due(hour));
        let began = Instant::now();
        on_two_cores_each(due.map(|machine| (machine.slot, machine)), |machine| {
            let back_up = |job: &mut Job| {
                let (finished, failures) = persist(|| job.source.back_up(&machine.host))?;
                let backup = Backup {
                    machine: machine.number,
                    is_guest: machine.hypervisor.is_some(),
                    seconds: began.elapsed().as_secs_f64(),
                    own_seconds: finished.elapsed.as_secs_f64(),
                    cpu_seconds: finished.cpu.as_secs_f64(),
                    peak_bytes: finished.peak_bytes,
                    changed_bytes: job.changed_bytes,
                    report: finished.json()?,
                    failures,
                };
                job.snapshots.push(Snapshot {
                    id: finished.snapshot()?,
                    hour: hour.number,
                    expected: job.next.take(),
                });
                Ok(backup)
            };
            let jobs = Vec::from_iter(machine.jobs.iter_mut().map(Mutex::new));
            parallel::map(&jobs, GUESTS_AT_ONCE, |job| back_up(&mut job.lock()))
        })
    }

    /// Returns the ids of the snapshots that are kept no longer.
    pub fn take_expired(&mut self, now: u64) -> Vec<String> {
        let jobs = self.0.iter_mut().flat_map(Machine::jobs);
        jobs.flat_map(|(job, every)| {
            job.snapshots.extract_if(.., move |it| !is_kept(turn(it.hour, every), now))
        })
        .map(|it| it.id)
        .collect()
    }

    pub fn snapshots_of(&self, hour: u64) -> Vec<Order> {
        self.orders(|_, all| all.last().filter(|it| it.hour == hour), |it| Some(&it.whole))
    }

    /// For each job of half of the machines, the oldest snapshot of the last day.
    pub fn mass_restore(&self, now: u64) -> Vec<Order> {
        self.orders(
            |machine, all| all.iter().find(|it| machine.is_victim() && it.hour + DAY >= now),
            |it| Some(&it.whole),
        )
    }

    pub fn newest_accounts(&self) -> Vec<Order> {
        self.orders(|_, all| all.last(), |it| it.account.as_ref())
    }

    pub fn newest_guests(&self) -> Vec<Order> {
        self.orders(|machine, all| machine.hypervisor.and(all.last()), |it| Some(&it.whole))
    }

    fn orders(
        &self,
        choose: impl for<'a> Fn(&Machine, &'a [Snapshot]) -> Option<&'a Snapshot>,
        part: impl Fn(&Expected) -> Option<&Part>,
    ) -> Vec<Order> {
        let order = |machine: &Machine, job: &Job| {
            let Snapshot { id, expected, .. } = choose(machine, &job.snapshots)?;
            let part = part(expected.as_ref().expect("the calendar foresees every restore"))?.clone();
            Some(Order { machine: machine.slot, host: machine.host.clone(), snapshot: id.clone(), part })
        };
        self.0.iter().flat_map(|machine| machine.jobs.iter().filter_map(|job| order(machine, job))).collect()
    }
}

#[test]
fn weights_have_a_mean_of_one_and_the_stated_largest() {
    for count in [1, 8, 4000] {
        let sum: f64 = (0..count).map(|rank| weight(rank, count, 10.0)).sum();
        assert!((sum - count as f64).abs() < 1e-6);
    }
    assert!((9.9..=10.0).contains(&weight(0, 4000, 10.0)));
}
