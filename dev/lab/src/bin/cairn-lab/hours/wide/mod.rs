//! The hourly window on many machines. The commands are its steps, in order; `docs/testing.md` has the whole recipe.

mod conduct;
mod history;
mod meeting;
mod node;
mod part;

use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{calendar::Hour, report::Restores, table::NodeWork};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make the first state of a ledger that lists a large fleet's snapshots
    Plan(history::Plan),
    /// Give a stopped node without `data/` that ledger, and its shards
    Plant(history::Plant),
    /// Store the empty folder that all those snapshots hold, once the nodes run
    Root(crate::day::Store),
    /// Start all parts' windows together, expire and collect beside them, and print the figures
    Conduct(conduct::Args),
    /// Run one node on modelled disks
    Node(node::Args),
    /// Play a share of the fleet
    Part(Box<part::Args>),
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Occasion {
    Plain,
    /// The jobs begin at random times
    Spread,
    /// Every server gets the same new files
    Update,
    /// An update beside the rebuild of the ailing nodes' disks
    Rebuild,
    /// An update in which some nodes go silent. Its start is announced, so that you can bring about other faults
    Fault,
    /// Half of the fleet is restored, while the other half backs up
    Restore,
}

/// What a part hands in once a window has ended.
#[derive(Default, Serialize, Deserialize)]
struct Afterwards {
    /// Of accounts, of guests and of half of the fleet.
    restores: [Restores; 3],
    /// A node's, for each second.
    work: Vec<NodeWork>,
    /// The bytes a second of its disks.
    disks_rate: f64,
}

/// The conductor and all parts must be given the same.
#[derive(clap::Args)]
struct Schedule {
    /// The windows after the first backups
    #[arg(long, value_delimiter = ',', default_value = "plain,update")]
    windows: Vec<Occasion>,
    /// Where the conductor listens
    #[arg(long, value_name = "ADDRESS")]
    meet_at: String,
    /// The programs to measure, which take turns by the window. They must share a format level [default: the one beside this]
    #[arg(long, value_delimiter = ',')]
    cairn: Vec<PathBuf>,
}

impl Schedule {
    /// The first also makes the first backups.
    fn program(&self, hour: u64) -> Result<PathBuf> {
        let turn = hour.saturating_sub(1) as usize;
        self.cairn.iter().cycle().nth(turn).cloned().map_or_else(crate::cairn_binary, Ok)
    }

    fn hours(&self) -> impl Iterator<Item = (Hour, Occasion)> {
        (1..).zip(&self.windows).map(|(number, &occasion)| (self.hour(number, occasion), occasion))
    }

    fn hour(&self, number: u64, occasion: Occasion) -> Hour {
        Hour {
            number,
            is_measured: number > 0,
            is_spread: occasion == Occasion::Spread,
            has_update: matches!(occasion, Occasion::Update | Occasion::Rebuild | Occasion::Fault),
            fault: None,
            has_mass_restore: occasion == Occasion::Restore,
            weighed_at: None,
            may_be_restored: self.windows.get(number as usize) == Some(&Occasion::Restore),
            precedes_window: true,
        }
    }
}

pub fn run(command: &Command) -> Result<()> {
    match command {
        Command::Plan(args) => history::plan(args),
        Command::Plant(args) => history::plant(args),
        Command::Root(store) => history::store_root(store),
        Command::Conduct(args) => conduct::run(args),
        Command::Node(args) => node::run(args),
        Command::Part(args) => part::run(args),
    }
}
