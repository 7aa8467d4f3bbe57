//! The check before a release: each form of the load, the drills, the simulation, and a planted loss that must be noticed.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    path::PathBuf,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;

use crate::{
    load::{both, each_at_once},
    local::Fault,
};

/// A shorter load at the default settle time would skip hardly any file.
const SETTLING_LOAD: Duration = Duration::from_secs(7 * 60);

#[derive(clap::Args)]
pub struct Options {
    /// The binary under test
    #[arg(long, default_value = "target/release/cairn")]
    cairn: PathBuf,
    /// The binary of the release before
    #[arg(long)]
    earlier: String,
    /// The simulation, built from the same commit
    #[arg(long, default_value = "target/sim/cairn-sim")]
    simulation: PathBuf,
    /// A new folder for each part's report, and for the cluster and the records of each that fails
    #[arg(long)]
    dir: PathBuf,
    /// How long each load runs. The check fails if that is too short to meet each claim
    #[arg(long, default_value = "10m")]
    duration: String,
    /// How many of the eight parts run at once. With more than one, the simulation runs beside them, on idle cores
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..))]
    at_once: u8,
    /// How many seeds the simulation runs. With 0 it is left out
    #[arg(long, default_value_t = 20_000)]
    seeds: u32,
}

/// What a part printed, and whether that is as it should be.
struct Report {
    text: String,
    is_good: bool,
}

pub fn run(options: &Options) -> Result<bool> {
    let Options { earlier, dir, duration, .. } = options;
    ensure!(
        options.seeds == 0 || options.simulation.exists(),
        "there is no {:?}; run `cargo build --profile sim -p cairn-sim`",
        options.simulation
    );
    fs::create_dir(dir).with_context(|| format!("can't make {dir:?}; name a new folder"))?;
    let settling = humantime::parse_duration(duration)?.max(SETTLING_LOAD);
    let settling = humantime::format_duration(settling).to_string();
    let load = ["local", "--full", "--duration", duration];
    let [for_machines, for_upgrade, for_slicers, for_relays] = deal_faults().map(|hand| first(&hand));
    let parts = [
        ("upgrade", [&load[..], &["--earlier", earlier, &for_upgrade]].concat()),
        ("machines", [&load[..], &["--machines", &for_machines]].concat()),
        ("drills", vec!["drills", "--earlier", earlier, "--at-once=4"]),
        ("slicers", [&load[..], &["--act-large", "--nodes=12", &for_slicers]].concat()),
        // Relays take more than 48 nodes.
        (
            "relays",
            [&load[..], &["--act-large", "--nodes=51", "--disks=1", "--hosts=6", &for_relays]].concat(),
        ),
        ("sites", [&load[..], &["--sites"]].concat()),
        // The files in which a stopped backup should carry on are too young for that here.
        ("settling", vec!["local", "--duration", &settling, "--default-settle-time", "--short"]),
        ("planted-loss", vec!["local", "--plant-loss", "--short", "--hosts=1", "--duration=1s"]),
    ];
    let (queue, reports) = (Mutex::new(parts.iter()), Mutex::new(BTreeMap::new()));
    let next = || queue.lock().next();
    let play = |_| {
        while let Some((name, arguments)) = next() {
            let report = run_part(options, name, arguments)?;
            reports.lock().insert(*name, report);
        }
        Ok(())
    };
    let play_all = || each_at_once(0..options.at_once, play).map(drop);
    let seeds_passed = match options.at_once {
        1 => play_all().and_then(|()| simulate(options))?,
        _ => both(|| simulate(options), play_all)?,
    };
    let mut reports = reports.into_inner();
    let is_loss_noticed = reports.remove("planted-loss").is_some_and(|report| report.is_good);
    let others = Vec::from_iter(reports.into_values());
    let totals = add_up(&others);
    totals.iter().for_each(|(what, amount)| println!("{amount:>12}  {what}"));
    let unmet = unmet_faults(&totals);
    unmet.iter().for_each(|fault| println!("NEVER TESTED: the fault {fault:?}"));
    let passed =
        seeds_passed && is_loss_noticed && unmet.is_empty() && others.iter().all(|report| report.is_good);
    println!("{}", if passed { "PASSED" } else { "FAILED" });
    Ok(passed)
}

/// Shares the faults out among four loads, so that each is met however short those are. The first load has machines.
fn deal_faults() -> [Vec<Fault>; 4] {
    let (mut faults, mut hands) = (Fault::all(true), [const { Vec::new() }; 4]);
    fastrand::shuffle(&mut faults);
    faults.sort_by_key(|fault| fault.needs_machines());
    for (turn, fault) in faults.into_iter().enumerate() {
        hands[if fault.needs_machines() { 0 } else { 1 + turn % 3 }].push(fault);
    }
    hands
}

fn first(faults: &[Fault]) -> String {
    let names = faults.iter().flat_map(ValueEnum::to_possible_value).map(|value| value.get_name().to_owned());
    format!("--first={}", Vec::from_iter(names).join(","))
}

/// Only the simulation draws the lock, failing syncs beneath journals, rewriting and recoveries beside backups.
fn simulate(options: &Options) -> Result<bool> {
    if options.seeds == 0 {
        println!("simulation: left out");
        return Ok(true);
    }
    let (path, started) = (options.dir.join("simulation.txt"), Instant::now());
    let (file, threads) = (File::create(&path)?, std::thread::available_parallelism()?.to_string());
    let mut command = Command::new("chrt");
    command.args(["--idle", "0"]).arg(&options.simulation);
    command
        .args(["--count", &options.seeds.to_string(), "--threads", &threads])
        .stdout(file.try_clone()?)
        .stderr(file);
    let is_good = command.status()?.success();
    let verdict = if is_good { "as it should be" } else { "FAILED" };
    println!(
        "simulation of {} seeds: {verdict}, after {:.0?}; see {path:?}",
        options.seeds,
        started.elapsed()
    );
    Ok(is_good)
}

/// Each is a process of its own, since a run has one S3 server and may leave the machine's network.
fn run_part(options: &Options, name: &str, arguments: &[&str]) -> Result<Report> {
    let (folder, started) = (options.dir.join(name), Instant::now());
    let (mut command, path) = (Command::new(env::current_exe()?), folder.with_extension("txt"));
    let file = File::create(&path)?;
    command.args(arguments).arg("--cairn").arg(&options.cairn).stdout(file.try_clone()?).stderr(file);
    if arguments[0] == "local" {
        command.arg("--dir").arg(&folder);
    }
    let (status, text) = (command.status()?, fs::read_to_string(&path)?);
    let is_loss = |line: &str| line.starts_with("BROKEN") && line.contains("P1 a backup reported complete");
    let is_good =
        if arguments.contains(&"--plant-loss") { text.lines().any(is_loss) } else { status.success() };
    let verdict = if is_good { "as it should be" } else { "FAILED" };
    println!("{name}: {verdict}, after {:.0?}; see {path:?}", started.elapsed());
    if !is_good {
        println!("    it was {command:?}");
    } else if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(Report { text, is_good })
}

/// Sums the figures that come before the first empty line of each report.
fn add_up(reports: &[Report]) -> BTreeMap<&str, u64> {
    let mut totals = BTreeMap::new();
    let lines = reports.iter().flat_map(|report| report.text.lines().take_while(|line| !line.is_empty()));
    for (amount, what) in lines.filter_map(|line| line.trim_start().split_once("  ")) {
        if let Ok(amount) = amount.parse::<u64>() {
            *totals.entry(what).or_default() += amount;
        }
    }
    totals
}

fn unmet_faults(totals: &BTreeMap<&str, u64>) -> Vec<Fault> {
    let met =
        Vec::from_iter(totals.keys().filter_map(|what| what.strip_prefix("fault: ")?.split(',').next()));
    Fault::all(true).into_iter().filter(|fault| !met.contains(&format!("{fault:?}").as_str())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_fault_is_dealt_once_and_to_a_load_that_can_meet_it() {
        let hands = deal_faults();
        assert!(hands[1..].iter().flatten().all(|fault| !fault.needs_machines()));
        let mut dealt = hands.concat();
        dealt.sort_by_key(|&fault| fault as u8);
        assert_eq!(dealt, Fault::all(true));
    }

    #[test]
    fn a_fault_that_no_part_met_is_named() {
        let report =
            |fault| Report { text: format!("    2  fault: {fault:?}, 1 of the nodes\n"), is_good: true };
        let others = Fault::all(true).into_iter().filter(|&fault| fault != Fault::Rot);
        assert_eq!(unmet_faults(&add_up(&Vec::from_iter(others.map(report)))), [Fault::Rot]);
    }
}
