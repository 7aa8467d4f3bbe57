//! What the windows measured. Every time counts from when its machine was to begin, so it includes queueing and retries.

use std::collections::BTreeMap;

use cairn_lab::spindle::Work;
use serde::{Deserialize, Serialize};

use super::{
    restore::Restored,
    states::Shares,
    store::{Fault, Rebuild, Upkeep},
};
use crate::{percentile, spread};

/// One machine's job in one window.
#[derive(Serialize, Deserialize)]
pub struct Run {
    pub machine: usize,
    /// Over the mean of its kind.
    pub size: f64,
    pub is_hypervisor: bool,
    pub backups: usize,
    /// Until its last commit, if the job says when that was, and otherwise until it ended.
    pub seconds: f64,
    pub ended_after: f64,
    pub cpu_seconds: f64,
    pub qemu_seconds: f64,
    /// From its two cores, if this is a virtual machine.
    pub stolen_seconds: f64,
    pub floor_seconds: f64,
    /// As of the last look, so zero for a job that ended at once.
    pub peak_bytes: u64,
    pub bytes_changed: u64,
    pub bytes_read: u64,
    /// What spot checks read besides.
    pub bytes_checked: u64,
    /// Parity included.
    pub bytes_sent: u64,
    pub failures: u64,
    /// The seconds that the job says it waited, by kind.
    pub waits: BTreeMap<String, f64>,
    pub states: Vec<Shares>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Restores {
    seconds: Vec<f64>,
    bytes: u64,
    failures: u64,
}

pub struct Window {
    pub hour: u64,
    pub is_spread: bool,
    pub has_update: bool,
    pub fault: Option<Fault>,
    pub runs: Vec<Run>,
    pub upkeep: Upkeep,
    /// A rebuild isn't timed while a node is down.
    pub rebuild: Option<Rebuild>,
    /// This and `disks` count until all that runs beside the backups has ended too.
    pub node_cpu_seconds: f64,
    pub disks: Option<Work>,
    pub accounts: Restores,
    pub guests: Restores,
    pub mass_restore: Restores,
}

impl Restores {
    pub fn sum<'a>(all: impl Iterator<Item = &'a Self>) -> Self {
        all.fold(Self::default(), |mut sum, next| {
            sum.seconds.extend(&next.seconds);
            Self { bytes: sum.bytes + next.bytes, failures: sum.failures + next.failures, ..sum }
        })
    }

    pub fn print(&self, what: &str) {
        if !self.seconds.is_empty() {
            println!(
                "{what}: {} restores of {:.0} MB in all ended after {} s, and 99% within {:.2} s; {} tries failed",
                self.seconds.len(),
                megabytes(self.bytes),
                spread(&self.seconds),
                percentile(self.seconds.iter().copied(), 0.99),
                self.failures,
            );
        }
    }

    pub fn of(restored: &[Restored], bytes: u64) -> Self {
        let seconds = restored.iter().map(|it| it.seconds).collect();
        Self { seconds, bytes, failures: restored.iter().map(|it| it.failures).sum() }
    }
}

impl Window {
    pub fn occasion(&self) -> &str {
        match self.fault {
            Some(Fault::Leader) => "update, leader silent",
            Some(Fault::Rack) => "update, rack silent",
            None if self.has_update => "update",
            None if self.mass_restore.bytes > 0 => "mass restore, node down",
            None if self.is_spread => "spread",
            None => "",
        }
    }

    fn failures(&self) -> u64 {
        let restores = self.accounts.failures + self.guests.failures + self.mass_restore.failures;
        self.total(|run| run.failures) + self.upkeep.failures + restores
    }

    fn total(&self, figure: impl Fn(&Run) -> u64) -> u64 {
        self.runs.iter().map(figure).sum()
    }

    fn seconds(&self, share: f64) -> f64 {
        percentile(self.runs.iter().map(|run| run.seconds), share)
    }
}

/// A heading, the decimal places, and the figure.
type Column = (&'static str, usize, fn(&Window) -> Option<f64>);

const COLUMNS: [Column; 14] = [
    ("hour", 0, |it| Some(it.hour as f64)),
    ("backups", 0, |it| Some(it.total(|run| run.backups as u64) as f64)),
    ("window s", 2, |it| Some(it.seconds(1.0))),
    ("p99 s", 2, |it| Some(it.seconds(0.99))),
    ("read MB", 1, |it| Some(megabytes(it.total(|run| run.bytes_read + run.bytes_checked)))),
    ("sent MB", 1, |it| Some(megabytes(it.total(|run| run.bytes_sent)))),
    ("nodes s", 2, |it| Some(it.node_cpu_seconds)),
    ("syncs", 0, |it| Some(it.disks?.flushes as f64)),
    ("heads s", 2, |it| Some(it.disks?.head_seconds)),
    ("upkeep s", 2, |it| Some(it.upkeep.seconds)),
    ("copied MB", 1, |it| Some(megabytes(it.upkeep.bytes_copied))),
    ("rebuilt MB", 1, |it| Some(megabytes(it.rebuild.as_ref()?.bytes))),
    ("rebuild s", 2, |it| Some(it.rebuild.as_ref()?.seconds)),
    ("failures", 0, |it| Some(it.failures() as f64)),
];

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

pub fn summarise(windows: &[Window], stored_bytes: u64, ideal_bytes: u64) {
    println!("\n{}", COLUMNS.map(|(heading, ..)| format!("{heading:>11}")).concat());
    for window in windows {
        let cells = COLUMNS.map(|(_, places, figure)| {
            figure(window).map_or(format!("{:>11}", "-"), |value| format!("{value:11.places$}"))
        });
        println!("{}  {}", cells.concat(), window.occasion());
    }
    let restores =
        |what: &str, of: fn(&Window) -> &Restores| Restores::sum(windows.iter().map(of)).print(what);
    restores("accounts", |it| &it.accounts);
    restores("guests", |it| &it.guests);
    restores("half of the fleet", |it| &it.mass_restore);
    let of_guests = |figure: fn(&Run) -> u64| {
        megabytes(windows.iter().flat_map(|it| &it.runs).filter(|run| run.is_hypervisor).map(figure).sum())
    };
    let (read, changed) =
        (of_guests(|run| run.bytes_read + run.bytes_checked), of_guests(|run| run.bytes_changed));
    if changed > 0.0 {
        println!(
            "the hypervisors read {:.2} times the {changed:.1} MB that their guests changed",
            read / changed
        );
    }
    let [stored, ideal] = [stored_bytes, ideal_bytes].map(megabytes);
    println!(
        "the store has {stored:.1} MB before parity, {:.2} times the ideal of {ideal:.1} MB",
        stored / ideal
    );
    let with_all_nodes = windows.iter().filter(|it| it.rebuild.is_some());
    println!(
        "the worst window with all nodes up took {:.2} s, and all {} measured backups restored equal",
        percentile(with_all_nodes.map(|it| it.seconds(1.0)), 1.0),
        windows.iter().map(|it| it.total(|run| run.backups as u64)).sum::<u64>(),
    );
}
