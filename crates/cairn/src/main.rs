//! The `cairn` command. Each subcommand is a file in [`commands`], and reaches the cluster through a
//! [`context::Context`].

mod allocator;
mod commands;
mod context;
mod credential;
mod fleet;
mod forecast;
mod known_nodes;
mod logging;
mod node;
mod outlook;
mod output;
mod progress;
mod redundancy;
mod seen_ledger;
mod settings_file;
mod snapshot_choice;
mod units;

use std::process::ExitCode;

use cairn_core::{Context as _, Result};
use cairn_env::OsRuntime;
use clap::{CommandFactory, Parser};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;

use crate::{commands::Command, context::Context};

/// A client's tasks only move bytes through TLS; its heavy work has threads of its own. More workers would
/// only slow the start of every backup.
const CLIENT_WORKERS: usize = 4;
/// Each disk's queues let some 85 calls wait for it. With tokio's 512 threads, seven busy disks would hold up the
/// ledger's writes. Threads start only when they are needed.
const NODE_DISK_THREADS: usize = 8192;

/// A deduplicating backup store that a whole fleet writes into at once.
#[derive(Parser)]
#[command(name = "cairn", version)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    options: context::Options,
    #[command(flatten)]
    logging: logging::Options,
}

/// How a command ended. An error exits with 1, and wrong usage with 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Complete = 0,
    /// The command has already said what is wrong.
    Failed = 1,
    /// A snapshot was saved, but some of its files were unreadable or changed while read.
    Incomplete = 3,
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    cli.logging.start(cli.command.is_server());
    let exit = run(cli).unwrap_or_else(|error| {
        logging::report_failure(&error);
        Exit::Failed
    });
    ExitCode::from(exit as u8)
}

/// For options that are wrong only together. It exits as clap does.
fn wrong_usage(message: &str) -> ! {
    Cli::command().error(clap::error::ErrorKind::ValueValidation, message).exit()
}

fn run(cli: Cli) -> Result<Exit> {
    // The usual soft limit of 1,024 files is too few for a node's connections or a deep tree.
    let files = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });

    let mut runtime = match cli.command {
        // Hundreds of small backups may share a machine, and threads would be much of their cost.
        Command::Backup(_) => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    let cores = OsRuntime::count_cores();
    allocator::share_arenas(cores);
    if cli.command.is_server() {
        runtime.max_blocking_threads(NODE_DISK_THREADS);
    }
    let runtime = runtime
        .worker_threads(if cli.command.is_server() { cores } else { cores.min(CLIENT_WORKERS) })
        .enable_all()
        .build()
        .context(|| "can't start threads")?;
    let context = Context::new(cli.options);
    let exit = runtime.block_on(cli.command.run(&context));
    context.finish();
    // Everything that matters is durable by now, so don't wait for work that is stuck on a disk.
    runtime.shutdown_background();
    exit
}
