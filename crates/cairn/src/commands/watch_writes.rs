//! `cairn watch-writes`, which `cairn-writes.service` runs.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
};

use cairn_changes::journal;
use cairn_core::Result;
use cairn_source::watch;

use crate::{exit::Exit, node::process::stop_signal};

#[derive(clap::Args)]
pub struct Args {
    /// Also record which sectors are written, so that backups read only the changed parts of large files
    #[arg(long, env = "CAIRN_RECORD_SECTORS", value_parser = clap::builder::BoolishValueParser::new())]
    sectors: bool,
    /// Keep a journal only for the volume that holds this folder. May be repeated
    #[arg(long, value_name = "DIR")]
    only: Vec<PathBuf>,
    /// Where tracefs is mounted
    #[arg(long, default_value = "/sys/kernel/tracing", value_name = "DIR")]
    tracing: PathBuf,
}

pub async fn run(args: Args) -> Result<Exit> {
    let (signal, stop) = (stop_signal()?, Arc::new(AtomicBool::new(false)));
    let journal = journal::Service::start(&journal::socket(), &args.tracing, &args.only)?;
    let sectors = args.sectors.then(|| watch::Service::start(&watch::socket(), &args.tracing)).transpose()?;
    let is_stopped = stop.clone();
    tokio::spawn(async move {
        signal.await;
        stop.store(true, Relaxed);
    });
    let run = move || {
        thread::scope(|scope| {
            scope.spawn(|| sectors.map(|sectors| sectors.run(&is_stopped)));
            journal.run(&is_stopped);
        })
    };
    tokio::task::spawn_blocking(run).await.expect("the service doesn't panic");
    Ok(Exit::Complete)
}
