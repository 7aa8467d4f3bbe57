//! The check before a release: each form of the load, the drills, and a planted loss that must be noticed.

use std::{
    env, fs,
    path::PathBuf,
    process::{Command, Stdio},
};

use anyhow::{Context, Result};

#[derive(clap::Args)]
pub struct Options {
    /// The binary under test
    #[arg(long, default_value = "target/release/cairn")]
    cairn: PathBuf,
    /// The binary of the release before
    #[arg(long)]
    earlier: String,
    /// A new folder for each run's report, and for the cluster and the records of each that fails
    #[arg(long)]
    dir: PathBuf,
    /// How long each of the four loads runs
    #[arg(long, default_value = "10m")]
    duration: String,
}

pub fn run(Options { cairn, earlier, dir, duration }: &Options) -> Result<bool> {
    fs::create_dir(dir).with_context(|| format!("can't make {dir:?}; name a new folder"))?;
    let load = ["local", "--full", "--duration", duration];
    let runs = [
        ("upgrade", [&load[..], &["--earlier", earlier]].concat()),
        // A stream's backup fails if its host is cut off for a whole lease.
        ("machines", [&load[..], &["--machines", "--lease=15s"]].concat()),
        ("slicers", [&load[..], &["--act-large", "--nodes=12"]].concat()),
        // Relays take more than 48 nodes.
        ("relays", [&load[..], &["--act-large", "--nodes=51", "--disks=1", "--hosts=6"]].concat()),
        ("drills", vec!["drills", "--earlier", earlier]),
        ("planted-loss", vec!["local", "--plant-loss", "--short", "--hosts=1", "--duration=1s"]),
    ];
    let mut passed = true;
    for (name, arguments) in runs {
        // Each is a process of its own, since a run has one S3 server and may leave the machine's network.
        let (mut command, folder) = (Command::new(env::current_exe()?), dir.join(name));
        command.args(&arguments).arg("--cairn").arg(cairn).stderr(Stdio::inherit());
        if arguments[0] == "local" {
            command.arg("--dir").arg(&folder);
        }
        let (output, report) = (command.output()?, folder.with_extension("txt"));
        fs::write(&report, &output.stdout)?;
        let said = String::from_utf8_lossy(&output.stdout);
        let is_good = match arguments.contains(&"--plant-loss") {
            true => said
                .lines()
                .any(|line| line.starts_with("BROKEN") && line.contains("P1 a backup reported complete")),
            false => output.status.success(),
        };
        println!("{name}: {}; see {report:?}", if is_good { "as it should be" } else { "FAILED" });
        if is_good && folder.exists() {
            fs::remove_dir_all(folder)?;
        }
        passed &= is_good;
    }
    println!("{}", if passed { "PASSED" } else { "FAILED" });
    Ok(passed)
}
