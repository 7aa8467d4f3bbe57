//! The hourly window on many machines. The commands are its steps, in order; `docs/testing.md` has the whole recipe.

mod conduct;
mod history;
mod meeting;
mod part;

use anyhow::Result;

use super::calendar::Hour;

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
    /// Play a share of the fleet
    Part(part::Args),
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Occasion {
    Plain,
    /// Every server gets the same new files
    Update,
    /// An update whose start is announced, so that you can bring about a fault at its peak
    Fault,
    /// Half of the fleet is restored, while the other half backs up
    Restore,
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
}

impl Schedule {
    fn hours(&self) -> impl Iterator<Item = (Hour, Occasion)> {
        (0..).zip([Occasion::Plain].iter().chain(&self.windows)).map(|(number, &occasion)| {
            let hour = Hour {
                number,
                is_measured: number > 0,
                has_update: matches!(occasion, Occasion::Update | Occasion::Fault),
                fault: None,
                has_mass_restore: occasion == Occasion::Restore,
                weighed_at: None,
                may_be_restored: true,
            };
            (hour, occasion)
        })
    }
}

pub fn run(command: &Command) -> Result<()> {
    match command {
        Command::Plan(args) => history::plan(args),
        Command::Plant(args) => history::plant(args),
        Command::Root(store) => history::store_root(store),
        Command::Conduct(args) => conduct::run(args),
        Command::Part(args) => part::run(args),
    }
}
