//! Cairn's development binary: workloads and benchmarks.

mod added;
mod aged_guest;
mod aging;
mod catalog;
mod client;
mod cold;
mod console;
mod crowd;
mod data_paths;
mod day;
mod disks;
mod finds;
mod guests;
mod herd;
mod hour;
mod hours;
mod image_reads;
mod images;
mod index;
mod ingest;
mod ledger;
mod loss;
mod mirror;
mod night;
mod prune;
mod reads;
mod repair;
mod reread;
mod restores;
mod round;
mod shelf;
mod single;
mod slow;
mod small_backups;
mod spanning;
mod stampede;
mod tools;
mod transport;
mod watch;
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
    /// Time the window, restores and collection of an aged fleet on cold, slow disks. It needs root
    Cold(cold::Args),
    /// Time one aged server's cold night on a modelled spinning disk, with peers and floors. It needs root
    Night(night::Args),
    /// Time an unchanged backup of a cold source at 1,000 operations a second. It needs root
    ColdWalk(cold::walk::Args),
    /// Measure the memory and the cold start of a node with full, slow disks. It needs root
    ColdStart(cold::start::Args),
    /// Time one client: first, unchanged and changed backups, and a restore
    Single(single::Args),
    /// Count the bytes that a fleet's nights add to each tool's store
    Added(added::Args),
    /// Measure a client's processor time for a large file that changes each night
    Reread(reread::Args),
    /// Time first backups, restores, dumps and a changing table, beside their floors and the peers
    DataPaths(data_paths::Args),
    /// Measure the hourly backup of a large tree, still and busy
    Hour(hour::Args),
    /// Time whole hourly windows of servers and guests on an aged store, beside collection, a rebuild and restores
    Hours(hours::Args),
    /// Time such windows on many machines, with the target's counts of backups and snapshots
    #[command(subcommand)]
    Wide(hours::wide::Command),
    /// Measure one client's memory, its smallest backup, and what a kill costs it
    Client(client::Args),
    /// Time restores from cold modelled disks, onto one, and over an earlier restore. It needs root
    Restores(restores::Args),
    /// Time every command that reads a snapshot
    Reads(reads::Args),
    /// Age a guest's disk on modelled disks, and measure its room, its restores and its collection
    AgedGuest(aged_guest::Args),
    /// Time random reads, a restore and a dump of a saved disk image, new or aged
    ImageReads(image_reads::Args),
    /// Time the job that saves every guest of a hypervisor, after scattered writes
    Guests(guests::Args),
    /// Measure backups of disk images over NBD, by size and age
    Images(images::Args),
    /// Time `find` and `host usage` among many snapshots
    Finds(finds::Args),
    /// Time the web pages of a fleet with many jobs
    Console(console::Args),
    /// Time the fleet's listings among millions of snapshots, and the restart of a node that doesn't vote
    Catalog(catalog::Args),
    /// Start thousands of backups at once, and measure what their queue costs the leader
    Herd(herd::Args),
    /// Back up the same new content from many hosts at once, and count what is uploaded
    Stampede(stampede::Args),
    /// Give one node with modelled disks its share of a large fleet's window and of a mass restore
    NodeShare(disks::share::Args),
    /// Count what one small backup costs a cluster whose index is spread over all its nodes
    SmallBackups(small_backups::Args),
    /// Be one of many machines that fill a running cluster at once
    Ingest(ingest::Args),
    /// Be one of many machines whose hosts back up or restore at once, in a running cluster
    Crowd(crowd::Args),
    /// Time a window in which one node turns slow or dies. It needs root
    Slow(slow::Args),
    /// Measure what a loss, an outage or an election costs the hosts that it didn't hit
    Loss(loss::Args),
    /// Time the nodes' disks alone, under the writes of many backups
    Shelf(shelf::Args),
    /// Time the nodes' modelled spinning disks under backups, repair and the scrub. It needs root
    Disks(disks::Args),
    /// Time the rebuilding of a node that lost its disk
    Repair(repair::Args),
    /// Time the ledger's commits, and its changes of leader
    Ledger(ledger::Args),
    /// Time the fleet's report and a scrape of the metrics
    Watch(watch::Args),
    /// Time the transport alone, over loopback
    Transport(transport::Args),
    /// Time expiry and collection in a store with many chunks, with rustic's prune beside it
    Prune(prune::Args),
    /// Compare the processor time that builds take for a round of collection, in a store with many packs
    Round(round::Args),
    /// Play whole days on a store with the target's counts of packs and snapshots, and tiny chunks
    #[command(subcommand)]
    Day(day::Command),
    /// Time a restore after many nights, with a node down, against the first night's
    Aging(aging::Args),
    /// Count what a mirror in S3 sends each night, and time restores from it
    Mirror(mirror::Args),
    /// Run a collection in the middle of slow backups that reuse its victims
    Spanning(spanning::Args),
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
        Command::Cold(args) => cold::run(&args),
        Command::Night(args) => night::run(&args),
        Command::ColdWalk(args) => cold::walk::run(&args),
        Command::ColdStart(args) => cold::start::run(&args),
        Command::Transport(args) => transport::run(&args),
        Command::Index(command) => index::run(&command),
        Command::Watch(args) => watch::run(&args),
        Command::Ledger(args) => ledger::run(&args),
        Command::Restores(args) => restores::run(&args),
        Command::Reads(args) => reads::run(&args),
        Command::AgedGuest(args) => aged_guest::run(&args),
        Command::ImageReads(args) => image_reads::run(&args),
        Command::Guests(args) => guests::run(&args),
        Command::Catalog(args) => catalog::run(&args),
        Command::Herd(args) => herd::run(&args),
        Command::Images(args) => images::run(&args),
        Command::Finds(args) => finds::run(&args),
        Command::Console(args) => console::run(&args),
        Command::Crowd(args) => crowd::run(&args),
        Command::Slow(args) => slow::run(&args),
        Command::Loss(args) => loss::run(&args),
        Command::Ingest(args) => ingest::run(&args),
        Command::Client(args) => client::run(&args),
        Command::Single(args) => single::run(&args),
        Command::Added(args) => added::run(&args),
        Command::Reread(args) => reread::run(&args),
        Command::DataPaths(args) => data_paths::run(&args),
        Command::Hour(args) => hour::run(&args),
        Command::Hours(args) => hours::run(&args),
        Command::Prune(args) => prune::run(args),
        Command::Round(args) => round::run(&args),
        Command::Day(command) => day::run(&command),
        Command::Mirror(args) => mirror::run(&args),
        Command::Aging(args) => aging::run(&args),
        Command::Spanning(args) => spanning::run(args),
        Command::Stampede(args) => stampede::run(&args),
        Command::NodeShare(args) => disks::share::run(&args),
        Command::SmallBackups(args) => small_backups::run(&args),
        Command::Disks(args) => disks::run(&args),
        Command::Shelf(args) => shelf::run(&args),
        Command::Repair(args) => repair::run(&args),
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
