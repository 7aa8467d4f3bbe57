//! The check before a release: each form of the load, the drills, the simulation, and a planted loss that must be noticed.

use std::{
    collections::BTreeMap,
    env,
    fs::{self, File},
    path::PathBuf,
    process::Command,
    time::Instant,
};

use anyhow::{Context, Result, ensure};

use crate::{load::each_at_once, local::Fault};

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
    /// How long each of the six loads runs. The check fails if that is too short to meet each claim and each fault
    #[arg(long, default_value = "10m")]
    duration: String,
    /// Runs all parts at once, and not one after another
    #[arg(long)]
    side_by_side: bool,
}

/// What a part printed, and whether that is as it should be.
struct Report {
    text: String,
    is_good: bool,
}

pub fn run(options: &Options) -> Result<bool> {
    let Options { earlier, dir, duration, .. } = options;
    ensure!(
        options.simulation.exists(),
        "there is no {:?}; run `cargo build --profile sim -p cairn-sim`",
        options.simulation
    );
    fs::create_dir(dir).with_context(|| format!("can't make {dir:?}; name a new folder"))?;
    let load = ["local", "--full", "--duration", duration];
    let parts = [
        ("upgrade", [&load[..], &["--earlier", earlier]].concat()),
        ("machines", [&load[..], &["--machines"]].concat()),
        ("slicers", [&load[..], &["--act-large", "--nodes=12"]].concat()),
        // Relays take more than 48 nodes.
        ("relays", [&load[..], &["--act-large", "--nodes=51", "--disks=1", "--hosts=6"]].concat()),
        ("sites", [&load[..], &["--sites"]].concat()),
        // The files in which a stopped backup should carry on are too young for that here.
        ("settling", vec!["local", "--duration", duration, "--default-settle-time", "--short"]),
        ("drills", vec!["drills", "--earlier", earlier]),
        ("planted-loss", vec!["local", "--plant-loss", "--short", "--hosts=1", "--duration=1s"]),
    ];
    let play = |(name, arguments): (&str, Vec<&str>)| run_part(options, name, &arguments);
    let reports = match options.side_by_side {
        true => each_at_once(parts, play)?,
        false => parts.into_iter().map(play).collect::<Result<_>>()?,
    };
    let (_planted_loss, others) = reports.split_last().expect("there are parts");
    let totals = add_up(others);
    totals.iter().for_each(|(what, amount)| println!("{amount:>12}  {what}"));
    let unmet = unmet_faults(&totals);
    unmet.iter().for_each(|fault| println!("NEVER TESTED: the fault {fault:?}"));
    let passed = simulate(options)? && unmet.is_empty() && reports.iter().all(|report| report.is_good);
    println!("{}", if passed { "PASSED" } else { "FAILED" });
    Ok(passed)
}

/// Only the simulation draws the lock, failing syncs beneath journals, rewriting and recoveries beside backups.
fn simulate(options: &Options) -> Result<bool> {
    let path = options.dir.join("simulation.txt");
    let (file, threads) = (File::create(&path)?, std::thread::available_parallelism()?.to_string());
    let mut command = Command::new(&options.simulation);
    command.args(["--count", "20000", "--threads", &threads]).stdout(file.try_clone()?).stderr(file);
    let is_good = command.status()?.success();
    println!("simulation: {}; see {path:?}", if is_good { "as it should be" } else { "FAILED" });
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
    if is_good && folder.exists() {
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
    fn a_fault_that_no_part_met_is_named() {
        let report =
            |fault| Report { text: format!("    2  fault: {fault:?}, 1 of the nodes\n"), is_good: true };
        let others = Fault::all(true).into_iter().filter(|&fault| fault != Fault::Rot);
        assert_eq!(unmet_faults(&add_up(&Vec::from_iter(others.map(report)))), [Fault::Rot]);
    }
}
