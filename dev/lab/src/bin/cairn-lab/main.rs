//! Cairn's development binary: workloads and benchmarks.

mod aged_guest;
mod catalog;
mod data_paths;
mod day;
mod disks;
mod guests;
mod hour;
mod hours;
mod image_reads;
mod index;
mod night;
mod round;
mod small_backups;
mod tools;
mod window;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};

#[derive(Parser)]
#[command(about = "Workloads and benchmarks for Cairn")]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Time a fleet's nightly window, with peers beside Cairn
    Window(window::Args),
    /// Time one aged server's cold night on a modelled spinning disk, with peers and floors. It needs root
    Night(night::Args),
    /// Time first backups, restores, dumps and a changing table, beside their floors and the peers
    DataPaths(data_paths::Args),
    /// Measure the hourly backup of a large tree, still and busy
    Hour(hour::Args),
    /// Time whole hourly windows of servers and guests on an aged store, beside collection, a rebuild and restores
    Hours(hours::Args),
    /// Time such windows on many machines, with the target's counts of backups and snapshots
    #[command(subcommand)]
    Wide(hours::wide::Command),
    /// Age a guest's disk on modelled disks, and measure its room, its restores and its collection
    AgedGuest(aged_guest::Args),
    /// Time random reads, a restore and a dump of a saved disk image, new or aged
    ImageReads(image_reads::Args),
    /// Time the job that saves every guest of a hypervisor, after scattered writes
    Guests(guests::Args),
    /// Time the fleet's listings among millions of snapshots, and the restart of a node that doesn't vote
    Catalog(catalog::Args),
    /// Give one node with modelled disks its share of a large fleet's window and of a mass restore
    NodeShare(disks::share::Args),
    /// Count what one small backup costs a cluster whose index is spread over all its nodes
    SmallBackups(small_backups::Args),
    /// Time the nodes' modelled spinning disks under backups, repair and the scrub. It needs root
    Disks(disks::Args),
    /// Compare the processor time that builds take for a round of collection, in a store with many packs
    Round(round::Args),
    /// Play whole days on a store with the target's counts of packs and snapshots, and tiny chunks
    #[command(subcommand)]
    Day(day::Command),
    /// Fill, load and time the index alone
    #[command(subcommand)]
    Index(index::Command),
}

fn main() -> Result<()> {
    // Hundreds of clients run at once, each with files for its output.
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    rustix::process::setrlimit(
        rustix::process::Resource::Nofile,
        rustix::process::Rlimit { current: limit.maximum, ..limit },
    )?;
    match Arguments::parse().command {
        Command::Window(args) => window::run(&args),
        Command::Wide(command) => hours::wide::run(&command),
        Command::Night(args) => night::run(&args),
        Command::Index(command) => index::run(&command),
        Command::AgedGuest(args) => aged_guest::run(&args),
        Command::ImageReads(args) => image_reads::run(&args),
        Command::Guests(args) => guests::run(&args),
        Command::Catalog(args) => catalog::run(&args),
        Command::DataPaths(args) => data_paths::run(&args),
        Command::Hour(args) => hour::run(&args),
        Command::Hours(args) => hours::run(&args),
        Command::Round(args) => round::run(&args),
        Command::Day(command) => day::run(&command),
        Command::NodeShare(args) => disks::share::run(&args),
        Command::SmallBackups(args) => small_backups::run(&args),
        Command::Disks(args) => disks::run(&args),
    }
}

/// The `cairn` that was built beside this program.
fn cairn_binary() -> Result<PathBuf> {
    Ok(std::env::current_exe()?.with_file_name("cairn"))
}

/// The value that `share` of the values are at or below.
fn percentile(values: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let mut values: Vec<f64> = values.into_iter().collect();
    values.sort_by(f64::total_cmp);
    let rank = (values.len() as f64 * share).ceil() as usize;
    values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

/// Such as `1.20 (1.10-1.45)`: the median, the least and the most.
fn spread(values: &[f64]) -> String {
    let [median, least, most] = [0.5, 0.0, 1.0].map(|share| percentile(values.iter().copied(), share));
    format!("{median:.3} ({least:.3}-{most:.3})")
}

#[test]
fn the_options_of_every_command_fit_together() {
    <Arguments as clap::CommandFactory>::command().debug_assert();
}
