//! Lookups as backups make them, with claims, against made-up entries.

use std::{
    fmt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use cairn_client::Cluster;
use cairn_index::Answer;
use cairn_ledger::Role;
use cairn_ledger_client::Lease;
use futures::future::try_join_all;

use super::{connect, entry_of, id_of};
use crate::percentile;

/// No fill gets as far as these numbers.
const ABSENT: std::ops::RangeFrom<u64> = 1 << 48..;

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    /// How many entries the index was filled with
    #[arg(long)]
    entries: u64,
    #[command(flatten)]
    shape: Shape,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Shape {
    /// Ids in a batch. Half of them are present
    #[arg(long, default_value_t = 1000)]
    batch: usize,
    /// Batches in flight
    #[arg(long, default_value_t = 4)]
    clients: usize,
    /// Each client's pause between batches
    #[arg(long, default_value = "0s", value_parser = humantime::parse_duration)]
    pause: Duration,
}

#[derive(Default)]
pub struct Figures {
    pub lookups: u64,
    /// Chunks that were stored and weren't reported present. Each would be uploaded again.
    pub missed: u64,
    seconds: f64,
    batch_millis: Vec<f64>,
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, most] =
            [0.5, 0.99, 1.0].map(|share| percentile(self.batch_millis.iter().copied(), share));
        write!(
            f,
            "{:.0} lookups/s; {} batches: median {median:.2} ms, p99 {p99:.2} ms, longest {most:.1} ms; {} stored \
             chunks missed",
            self.lookups as f64 / self.seconds,
            self.batch_millis.len(),
            self.missed
        )
    }
}

pub async fn run(args: &Args) -> Result<()> {
    let figures = for_duration(&connect(&args.config)?, args.shape, args.entries, args.duration).await?;
    println!("{figures}");
    ensure!(figures.missed == 0, "the index lacks some of its entries, or a range had no server");
    Ok(())
}

pub async fn for_duration(
    cluster: &Cluster,
    shape: Shape,
    entries: u64,
    duration: Duration,
) -> Result<Figures> {
    let stored = Arc::new(AtomicU64::new(entries));
    let stop = async {
        tokio::time::sleep(duration).await;
        stored.store(0, Relaxed);
    };
    tokio::join!(until_stopped(cluster, shape, stored.clone()), stop).0
}

/// Every number below `stored` must have been committed through `cluster`, or long ago. Zero means stop.
pub async fn until_stopped(cluster: &Cluster, shape: Shape, stored: Arc<AtomicU64>) -> Result<Figures> {
    let began = Instant::now();
    let clients =
        (0..shape.clients).map(|_| cluster.env.spawn(client(cluster.clone(), shape, stored.clone())));
    let mut total = Figures::default();
    for figures in try_join_all(clients).await? {
        total.lookups += figures.lookups;
        total.missed += figures.missed;
        total.batch_millis.extend(figures.batch_millis);
    }
    Ok(Figures { seconds: began.elapsed().as_secs_f64(), ..total })
}

async fn client(cluster: Cluster, shape: Shape, stored: Arc<AtomicU64>) -> Result<Figures> {
    let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: None }).await?;
    let mut figures = Figures::default();
    while let stored @ 1.. = stored.load(Relaxed) {
        let draw = |at| if at % 2 == 0 { fastrand::u64(..stored) } else { fastrand::u64(ABSENT) };
        let numbers: Vec<u64> = (0..shape.batch).map(draw).collect();
        let ids: Vec<_> = numbers.iter().copied().map(id_of).collect();
        let began = Instant::now();
        let lookups = cluster.index.lookup(lease.writer(), lease.epoch()?, &ids, true).await;
        figures.batch_millis.push(began.elapsed().as_secs_f64() * 1e3);
        figures.lookups += ids.len() as u64;
        for (number, answer) in numbers.into_iter().zip(lookups.answers) {
            match answer {
                Answer::Present(place) => {
                    let is_right = number < stored && entry_of(number, place.pack).place == place;
                    ensure!(is_right, "chunk {number} was reported at {place:?}");
                }
                Answer::Absent | Answer::Claimed => figures.missed += u64::from(number < stored),
            }
        }
        if !shape.pause.is_zero() {
            tokio::time::sleep(shape.pause).await;
        }
    }
    lease.close().await?;
    Ok(figures)
}
