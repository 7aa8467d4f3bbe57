//! Where a window's time went: its limit, its phases, what the machines did, and why the last were last.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    report::Run,
    states::{INTERVAL, STATES},
};
use crate::percentile;

/// What one node had done so far, at some second of the window.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct NodeWork {
    pub cpu_seconds: f64,
    /// The mean over its disks.
    pub head_seconds: f64,
    pub received_bytes: u64,
    pub peak_bytes: u64,
}

type Figure = fn(&Run) -> f64;

const SLOWEST_NAMED: usize = 5;

/// `disks_rate` is the bytes a second of all disks together, if they are modelled.
pub fn print(runs: &[Run], disks_rate: Option<f64>, nodes: &[Vec<NodeWork>]) {
    let most = |figure: Figure| percentile(runs.iter().map(figure), 1.0);
    let (seconds, hosts) = (most(|it| it.seconds), most(|it| it.floor_seconds));
    let total = |figure: fn(&Run) -> u64| runs.iter().map(figure).sum::<u64>() as f64;
    let (changed, sent) = (total(|it| it.bytes_changed), total(|it| it.bytes_sent));
    let disks = disks_rate.map_or(0.0, |rate| sent / rate);
    println!(
        "The window took {seconds:.1} s, {:.2} times its limit. The slowest host's floor is {hosts:.1} s, and the disks' {disks:.1} s. \
         {} machines made {} backups of {:.2} GB of changes, and sent {:.2} GB. {} tries failed.",
        seconds / hosts.max(disks),
        runs.len(),
        runs.iter().map(|it| it.backups).sum::<usize>(),
        changed / 1e9,
        sent / 1e9,
        total(|it| it.failures),
    );
    let kinds = [("Servers", false), ("Hypervisors", true)].map(|(name, is_hypervisor)| {
        (name, Vec::from_iter(runs.iter().filter(|it| it.is_hypervisor == is_hypervisor)))
    });
    let kinds = Vec::from_iter(kinds.into_iter().filter(|(_, own)| !own.is_empty()));

    println!(
        "\n| Seconds until | Half | 90% | 99% | The last | The last one's floor |\n|---|---|---|---|---|---|"
    );
    for (name, own) in &kinds {
        let floor = percentile(own.iter().map(|it| it.floor_seconds), 1.0);
        let phases: [(_, Figure); 2] =
            [("committed", |it| it.seconds), ("ended their checks", |it| it.ended_after)];
        for (phase, figure) in phases {
            let cells = [0.5, 0.9, 0.99, 1.0].map(|share| percentile(own.iter().map(|it| figure(it)), share));
            println!(
                "| {name} had {phase} | {} | {floor:.1} |",
                cells.map(|it| format!("{it:.1}")).join(" | ")
            );
        }
    }

    println!(
        "\n| Until 90% had committed, % | {} |\n|---{}|",
        STATES.join(" | "),
        "|---".repeat(STATES.len())
    );
    for (name, own) in &kinds {
        println!("| {name} | {} |", states(own, percentile(own.iter().map(|it| it.seconds), 0.9)));
    }
    kinds.iter().filter(|(_, own)| !waits(own).is_empty()).for_each(|(name, own)| {
        println!("\n{name}' own mean waits, in seconds: {}.", waits(own));
    });
    print_nodes(nodes, percentile(runs.iter().map(|it| it.seconds), 0.9), "Until 90% had committed");
    print_nodes(nodes, seconds, "Until the last had");

    println!(
        "\n| The last | Size over the mean | Seconds | Floor | Processor s | QEMU's | Stolen | Peak MiB | Changed, read, checked, sent MB | Failed tries | {} | Waits |",
        STATES.join(" | ")
    );
    println!("{}|", "|---".repeat(11 + STATES.len()));
    for (_, mut own) in kinds {
        own.sort_by(|a, b| b.seconds.total_cmp(&a.seconds));
        own.into_iter().take(SLOWEST_NAMED).for_each(print_machine);
    }
}

fn print_machine(run: &Run) {
    let bytes = [run.bytes_changed, run.bytes_read, run.bytes_checked, run.bytes_sent];
    println!(
        "| {} {} | {:.1} | {:.1} | {:.1} | {:.1} | {:.1} | {:.1} | {} | {} | {} | {} | {} |",
        if run.is_hypervisor { "Hypervisor" } else { "Server" },
        run.machine,
        run.size,
        run.seconds,
        run.floor_seconds,
        run.cpu_seconds,
        run.qemu_seconds,
        run.stolen_seconds,
        run.peak_bytes >> 20,
        bytes.map(|it| (it / 1_000_000).to_string()).join(", "),
        run.failures,
        states(&[run], run.seconds),
        waits(&[run]),
    );
}

/// The percentages of the machines' time before their commits and before `until`.
fn states(runs: &[&Run], until: f64) -> String {
    let intervals = |run: &Run| (run.seconds.min(until) / INTERVAL.as_secs_f64()) as usize;
    let all = Vec::from_iter(runs.iter().flat_map(|run| run.states.iter().take(intervals(run))));
    let percent =
        |state: usize| 100.0 * all.iter().map(|it| it[state]).sum::<f32>() / all.len().max(1) as f32;
    Vec::from_iter((0..STATES.len()).map(|state| format!("{:.0}", percent(state).abs()))).join(" | ")
}

fn waits(runs: &[&Run]) -> String {
    let mut means = BTreeMap::<_, f64>::new();
    for (kind, seconds) in runs.iter().flat_map(|run| &run.waits) {
        *means.entry(kind).or_default() += seconds / runs.len() as f64;
    }
    let long = means.into_iter().filter(|&(_, seconds)| seconds >= 0.05);
    Vec::from_iter(long.map(|(kind, seconds)| format!("{kind} {seconds:.1}"))).join(", ")
}

fn print_nodes(nodes: &[Vec<NodeWork>], until: f64, when: &str) {
    let at = |own: &Vec<NodeWork>| {
        let second = (until.ceil() as usize).min(own.len().checked_sub(1)?);
        Some((own[0], own[second], second.max(1) as f64))
    };
    let ends = Vec::from_iter(nodes.iter().filter_map(at));
    let rate = |figure: fn(&NodeWork) -> f64| {
        let rates = || ends.iter().map(|(first, last, seconds)| (figure(last) - figure(first)) / seconds);
        format!("{:.2} ({:.2})", percentile(rates(), 0.5), percentile(rates(), 1.0))
    };
    if !ends.is_empty() {
        println!(
            "\n{when}, the median node (and the busiest) used {} cores and {} of its heads' time, and received {} MB/s. The highest peak was {} MiB.",
            rate(|it| it.cpu_seconds),
            rate(|it| it.head_seconds),
            rate(|it| it.received_bytes as f64 / 1e6),
            ends.iter().map(|(_, last, _)| last.peak_bytes >> 20).max().unwrap_or(0),
        );
    }
}
