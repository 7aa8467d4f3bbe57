//! A night's deltas on top of a filled index, in a running cluster.

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::{Result, ensure};
use cairn_ledger::messages::GetStatus;
use futures::{StreamExt, TryStreamExt, stream};

use super::{connect, feed::Feeder, fill::parse_part, load, until_consolidated};

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    /// How many entries the index holds already
    #[arg(long)]
    stored: u64,
    /// How many entries all parts add together
    #[arg(long, default_value_t = 100_000_000)]
    entries: u64,
    #[arg(long, default_value_t = 2000)]
    writers: u64,
    /// Writers that write at the same time, in all parts together
    #[arg(long, default_value_t = 300)]
    at_once: u64,
    /// Entries in each delta
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    delta: u64,
    /// Write only this share, such as 0/4
    #[arg(long, value_parser = parse_part, default_value = "0/1", value_name = "I/OF")]
    part: (u64, u64),
    /// Write nothing, and look ids up until the night that other machines write is consolidated
    #[arg(long, conflicts_with = "part")]
    watch: bool,
    #[command(flatten)]
    shape: load::Shape,
}

pub async fn run(args: &Args) -> Result<()> {
    if args.watch { watch(args).await } else { write(args).await }
}

async fn write(args: &Args) -> Result<()> {
    let (cluster, began) = (&connect(&args.config)?, Instant::now());
    let first_of = |writer| args.stored + args.entries * writer / args.writers;
    let writes = (args.part.0..args.writers).step_by(args.part.1 as usize).map(|writer| {
        let writing =
            Feeder::write(cluster.clone(), first_of(writer)..first_of(writer + 1), args.delta, false);
        cluster.env.spawn(async move { writing.await?.finish().await })
    });
    let at_once = args.at_once.div_ceil(args.part.1) as usize;
    stream::iter(writes).buffer_unordered(at_once).try_collect::<()>().await?;
    println!("committed in {:.1} s", began.elapsed().as_secs_f64());
    Ok(())
}

/// The lookups have a machine of their own, since on a writer's they would wait behind its uploads.
async fn watch(args: &Args) -> Result<()> {
    let (cluster, began) = (&connect(&args.config)?, Instant::now());
    let summary = || async { anyhow::Ok(cluster.ledger.ask(GetStatus).await?.summary) };
    let (before, stored) = (summary().await?, Arc::new(AtomicU64::new(args.stored)));
    let consolidation = async {
        let mut most_deltas = 0;
        loop {
            let now = summary().await?;
            most_deltas = most_deltas.max(now.deltas);
            if now.index_entries >= args.stored + args.entries {
                break;
            }
            tokio::time::sleep(super::POLL).await;
        }
        let committed = began.elapsed();
        let consolidated = until_consolidated(cluster).await? - began;
        stored.store(0, Relaxed);
        anyhow::Ok((committed, consolidated, most_deltas))
    };
    let ((committed, consolidated, most_deltas), figures) =
        tokio::try_join!(consolidation, load::until_stopped(cluster, args.shape, stored.clone()))?;

    let after = summary().await?;
    println!(
        "committed by {committed:.1?}, consolidated by {consolidated:.1?}; at most {most_deltas} deltas waited"
    );
    println!(
        "{} entries in {} segments; write amplification {:.2}",
        after.index_entries,
        after.segments,
        (after.rewritten_entries - before.rewritten_entries) as f64 / args.entries as f64
    );
    println!("meanwhile: {figures}");
    ensure!(figures.missed == 0, "the index lacks some of its entries, or a range had no server");
    Ok(())
}
