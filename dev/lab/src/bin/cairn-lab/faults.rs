//! The fault runner's commands.

use std::{
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use anyhow::{Result, ensure};
use cairn_lab::{
    faults::{Load, Upgrade, check, read_record, run_under_faults},
    harness::{Client, ClusterSpec, LocalCluster},
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster on this machine, run the load under random faults, and check the record
    Local {
        #[command(flatten)]
        load: Load,
        #[arg(long, default_value_t = 35)]
        faults: usize,
    },
    /// Run the load against a cluster whose faults come from outside, and check the record
    Load {
        #[command(flatten)]
        load: Load,
        /// The admin's credential
        #[arg(long)]
        config: PathBuf,
        /// A file to create once the faults are over
        #[arg(long)]
        stop_file: PathBuf,
    },
    /// Upgrade a cluster of the release before node by node under the load, and check the record
    Upgrade {
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        upgrade: Upgrade,
    },
    /// Check a record against the promises
    Check { record: PathBuf },
}

pub fn run(command: &Command) -> Result<()> {
    let record = match command {
        Command::Local { load, faults } => {
            let mut cluster = LocalCluster::start(crate::cairn_binary()?, ClusterSpec::nodes(6).lease("5s"))?;
            run_under_faults(&mut cluster, load, *faults).map_err(|error| error.context(cluster.log()))?;
            &load.record
        }
        Command::Load { load, config, stop_file } => {
            let (scratch, stop) = (tempfile::tempdir()?, AtomicBool::new(false));
            let admin = Client::new(&crate::cairn_binary()?, config, scratch.path());
            std::thread::scope(|scope| {
                let clients = scope.spawn(|| load.run(&admin, &stop));
                while !stop_file.exists() && !clients.is_finished() {
                    std::thread::sleep(Duration::from_millis(200));
                }
                stop.store(true, Ordering::Relaxed);
                clients.join().expect("the load panicked")
            })?;
            &load.record
        }
        Command::Upgrade { load, upgrade } => {
            upgrade.run(&crate::cairn_binary()?, load)?;
            &load.record
        }
        Command::Check { record } => record,
    };
    let record = read_record(record)?;
    let verdict = check(&record);
    verdict.violations.iter().for_each(|violation| println!("{violation}"));
    println!(
        "{} commands, {} explicit failures, {} packs retired, facts checked {:?}, {} violations",
        record.len(),
        verdict.explicit_failures,
        verdict.packs_retired,
        verdict.checked,
        verdict.violations.len()
    );
    ensure!(verdict.violations.is_empty(), "a promise was broken");
    Ok(())
}
