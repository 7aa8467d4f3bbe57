//! What the windows measured. Every time counts from the start of its window, so it includes queueing and retries.

use cairn_lab::spindle::Work;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{
    restore::Restored,
    store::{Fault, Rebuild, Upkeep},
};
use crate::{percentile, spread};

#[derive(Serialize, Deserialize)]
pub struct Backup {
    pub machine: usize,
    pub is_guest: bool,
    pub seconds: f64,
    /// From the start of its own command.
    pub own_seconds: f64,
    pub cpu_seconds: f64,
    pub peak_bytes: u64,
    pub changed_bytes: Option<u64>,
    pub failures: u64,
    /// What the command printed.
    pub report: Value,
}

#[derive(Default, Serialize)]
pub struct Backups {
    count: usize,
    pub seconds: f64,
    p99_seconds: f64,
    pub median_seconds: f64,
    slowest_machine: usize,
    failures: u64,
    servers: Costs,
    guests: Costs,
}

#[derive(Default, Serialize)]
struct Costs {
    seconds: f64,
    /// How long one command ran: the median, the 99th percentile and the longest.
    own_seconds: [f64; 3],
    cpu_seconds: f64,
    /// Never below the lab's own.
    peak_bytes: u64,
    bytes_changed: Option<u64>,
    bytes_read: u64,
    /// What spot checks read besides.
    bytes_checked: u64,
    /// Parity included.
    bytes_sent: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Restores {
    seconds: Vec<f64>,
    bytes: u64,
    failures: u64,
}

#[derive(Serialize)]
pub struct Window {
    pub hour: u64,
    pub has_update: bool,
    pub fault: Option<Fault>,
    pub backups: Backups,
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

impl Backups {
    pub fn of(backups: &[Backup]) -> Self {
        let Some(slowest) = backups.iter().max_by(|a, b| a.seconds.total_cmp(&b.seconds)) else {
            return Self::default();
        };
        let [servers, guests] = [false, true].map(|is_guest| {
            let own = || backups.iter().filter(|it| it.is_guest == is_guest);
            let sum = |field: &str| own().filter_map(|it| it.report[field].as_u64()).sum::<u64>();
            Costs {
                seconds: own().map(|it| it.seconds).fold(0.0, f64::max),
                own_seconds: [0.5, 0.99, 1.0].map(|share| percentile(own().map(|it| it.own_seconds), share)),
                cpu_seconds: own().map(|it| it.cpu_seconds).sum(),
                peak_bytes: own().map(|it| it.peak_bytes).max().unwrap_or(0),
                bytes_changed: own().map(|it| it.changed_bytes).sum(),
                bytes_read: sum("bytes_read"),
                bytes_checked: sum("bytes_checked"),
                bytes_sent: sum("bytes_sent"),
            }
        });
        let [median_seconds, p99_seconds] =
            [0.5, 0.99].map(|share| percentile(backups.iter().map(|it| it.seconds), share));
        Self {
            count: backups.len(),
            seconds: slowest.seconds,
            p99_seconds,
            median_seconds,
            slowest_machine: slowest.machine,
            failures: backups.iter().map(|it| it.failures).sum(),
            servers,
            guests,
        }
    }
}

impl Costs {
    fn all_read(&self) -> u64 {
        self.bytes_read + self.bytes_checked
    }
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
    fn occasion(&self) -> &str {
        match self.fault {
            Some(Fault::Leader) => "update, leader killed",
            Some(Fault::Rack) => "update, rack killed",
            None if self.has_update => "update",
            None if self.mass_restore.bytes > 0 => "mass restore, node down",
            None => "",
        }
    }

    fn failures(&self) -> u64 {
        let restores = self.accounts.failures + self.guests.failures + self.mass_restore.failures;
        self.backups.failures + self.upkeep.failures + restores
    }
}

/// A heading, the decimal places, and the figure.
type Column = (&'static str, usize, fn(&Window) -> Option<f64>);

const COLUMNS: [Column; 11] = [
    ("hour", 0, |it| Some(it.hour as f64)),
    ("backups", 0, |it| Some(it.backups.count as f64)),
    ("window s", 2, |it| Some(it.backups.seconds)),
    ("p99 s", 2, |it| Some(it.backups.p99_seconds)),
    ("read MB", 1, |it| Some(megabytes(it.backups.servers.all_read() + it.backups.guests.all_read()))),
    ("sent MB", 1, |it| Some(megabytes(it.backups.servers.bytes_sent + it.backups.guests.bytes_sent))),
    ("syncs", 0, |it| Some(it.disks?.flushes as f64)),
    ("heads s", 2, |it| Some(it.disks?.head_seconds)),
    ("upkeep s", 2, |it| Some(it.upkeep.seconds)),
    ("rebuild s", 2, |it| Some(it.rebuild.as_ref()?.seconds)),
    ("failures", 0, |it| Some(it.failures() as f64)),
];

fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

pub fn summarise(windows: &[Window], stored_bytes: u64, ideal_bytes: u64) {
    println!("{}", COLUMNS.map(|(heading, ..)| format!("{heading:>10}")).concat());
    for window in windows {
        let cells = COLUMNS.map(|(_, places, figure)| {
            figure(window).map_or(format!("{:>10}", "-"), |value| format!("{value:10.places$}"))
        });
        println!("{}  {}", cells.concat(), window.occasion());
    }
    let restores =
        |what: &str, of: fn(&Window) -> &Restores| Restores::sum(windows.iter().map(of)).print(what);
    restores("accounts", |it| &it.accounts);
    restores("guests", |it| &it.guests);
    restores("half of the fleet", |it| &it.mass_restore);
    let of_guests =
        |figure: fn(&Costs) -> u64| megabytes(windows.iter().map(|it| figure(&it.backups.guests)).sum());
    let (read, changed) = (of_guests(Costs::all_read), of_guests(|it| it.bytes_changed.unwrap_or(0)));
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
        percentile(with_all_nodes.map(|it| it.backups.seconds), 1.0),
        windows.iter().map(|it| it.backups.count).sum::<usize>(),
    );
}
