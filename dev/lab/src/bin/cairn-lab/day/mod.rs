//! Whole days on a store with the target's counts: 2,000 series of 28 snapshots, in 50 million packs of nine tiny chunks.
//!
//! `play` does it all on one machine. The other commands are its steps, in order, for a cluster of many machines. Each of
//! those then takes a `--part`, and all must be given the same `--series` and `--nights`.

mod fill;
mod history;
pub mod plant;
mod play;
mod window;

use std::{fs, path::PathBuf, time::Instant};

use anyhow::Result;
use cairn_client::Cluster;
use cairn_core::Code;
use cairn_ledger::Ledger;
use futures::{StreamExt, TryStreamExt, stream};

use self::history::History;
use crate::index::{connect, parse_part, until_consolidated};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Fill a cluster on this machine, and play days on it: plain ones, and with an election, a dead disk and a loss.
    /// Give it few --series and --hosts, such as 20
    Play(play::Args),
    /// Make the first state of a ledger that lists the data packs
    Plan {
        #[command(flatten)]
        history: History,
        #[arg(long, default_value = "8+3")]
        code: Code,
        /// Split the index as for this many chunks, if the history has fewer. That gives an empty store a full one's servers
        #[arg(long, default_value_t = 0)]
        split_for: u64,
        #[arg(long)]
        out: PathBuf,
        /// The folder of each node, in the order of their ids
        #[arg(required = true)]
        nodes: Vec<PathBuf>,
    },
    /// Give a stopped node without `data/` that ledger, and its shards of those packs
    Plant {
        #[command(flatten)]
        history: History,
        #[arg(long)]
        plan: PathBuf,
        node: PathBuf,
    },
    /// Write the index of the planted packs, once the nodes run
    Index {
        #[command(flatten)]
        part: Part,
        #[arg(long)]
        plan: PathBuf,
    },
    /// Write the trees and the snapshots
    Snapshots(Part),
    /// Wait until the index is consolidated and loaded
    Settle(Store),
    /// Time a window of real backups, and restore them all
    Window(window::Args),
    /// After `cairn gc --purge`, read back what the nights that are kept have, and see that all else is gone
    Verify {
        #[command(flatten)]
        part: Part,
        /// How many nights have been forgotten
        #[arg(long)]
        expired: u64,
    },
    /// Reject one of the planted packs, so that the cluster must assess a loss
    Lose(Store),
}

#[derive(Clone, clap::Args)]
pub struct Store {
    /// The admin's credential
    #[arg(long)]
    pub config: PathBuf,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Part {
    #[command(flatten)]
    store: Store,
    #[command(flatten)]
    history: History,
    #[arg(long, value_parser = parse_part, default_value = "0/1", value_name = "I/OF")]
    part: (u64, u64),
    /// Series at the same time, in each part
    #[arg(long, default_value_t = 4)]
    at_once: usize,
}

pub fn run(command: &Command) -> Result<()> {
    let (began, read) = (Instant::now(), |plan| anyhow::Ok(Ledger::decode(&fs::read(plan)?)?));
    match command {
        Command::Play(args) => return play::run(args),
        Command::Window(args) => return window::run(args),
        Command::Plan { history, code, split_for, out, nodes } => {
            fs::write(out, plant::plan(*history, *code, *split_for, nodes)?.encode())?
        }
        Command::Plant { history, plan, node } => {
            println!("{} shards", plant::plant(*history, &read(plan)?, node)?)
        }
        Command::Index { part: Part { store, history, part, .. }, plan } => {
            store.with(async |store| fill::index(&store, *history, read(plan)?.into(), *part).await)?
        }
        Command::Snapshots(part) => drop(part.each(fill::snapshots)?),
        Command::Settle(store) => store.settle()?,
        Command::Verify { part, expired } => {
            println!("{:?} chunks were right, and gone", part.verify(*expired)?)
        }
        Command::Lose(store) => store.lose()?,
    }
    println!("done in {:.1?}", began.elapsed());
    Ok(())
}

impl Store {
    pub fn with<T>(&self, work: impl AsyncFnOnce(Cluster) -> Result<T>) -> Result<T> {
        tokio::runtime::Runtime::new()?.block_on(async { work(connect(&self.config)?).await })
    }

    fn settle(&self) -> Result<()> {
        self.with(async |store| until_consolidated(&store).await.map(drop))
    }

    /// No collection takes this pack, since it is thinned last.
    fn lose(&self) -> Result<()> {
        let command =
            cairn_ledger::Command::Reject(vec![cairn_core::ObjectId::new(cairn_core::WriterId(1), 15)]);
        self.with(async |store| Ok(store.ledger.submit(command).await.map(drop)?))
    }
}

impl Part {
    fn each<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: impl Fn(Cluster, History, u64) -> F,
    ) -> Result<Vec<T>> {
        self.store.with(async |store| {
            let series = stream::iter((self.part.0..self.history.series).step_by(self.part.1 as usize));
            let tasks = series.map(|series| store.env.spawn(work(store.clone(), self.history, series)));
            tasks.buffer_unordered(self.at_once).try_collect().await
        })
    }

    fn verify(&self, expired: u64) -> Result<[u64; 2]> {
        let counts = self.each(|store, history, series| fill::verify(store, history, series, expired))?;
        Ok([0, 1].map(|kind| counts.iter().map(|counts| counts[kind]).sum()))
    }
}
