//! Many small deltas from many writers, while lookups go on.

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use cairn_client::Cluster;
use cairn_core::{IdRange, ObjectKind};
use cairn_index::{Union, write_delta};
use cairn_lab::harness::{ClusterSpec, LocalCluster};
use cairn_ledger::{Batch, Command, Role, messages::GetStatus};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;
use futures::{StreamExt, TryStreamExt, stream};

use super::{connect, entry_of, load, serve::time_restart, until_consolidated};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    #[arg(long, default_value_t = 2000)]
    writers: u64,
    /// Writers that write at the same time
    #[arg(long, default_value_t = 300)]
    at_once: usize,
    /// Deltas from each writer
    #[arg(long, default_value_t = 144)]
    deltas: u64,
    /// Entries in each delta
    #[arg(long, default_value_t = 200)]
    entries: u64,
    /// Store all the deltas first and then commit them together, so that they form one backlog
    #[arg(long)]
    backlog: bool,
    #[command(flatten)]
    shape: load::Shape,
}

/// A writer with one tiny pack, which all its entries name.
pub struct Feeder {
    lease: Lease,
    uncommitted: Batch,
}

impl Feeder {
    pub async fn write(
        cluster: Cluster,
        numbers: Range<u64>,
        per_delta: u64,
        holds_back: bool,
    ) -> Result<Self> {
        let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
        let writer = ObjectWriter::new(&cluster.objects, &lease, None);
        let pack = writer.put(ObjectKind::Pack, 1, |_| vec![vec![0].into()]).await?;
        let mut feeder = Self { lease, uncommitted: Batch { packs: vec![pack], segments: Vec::new() } };
        for first in numbers.clone().step_by(per_delta as usize) {
            let entries =
                (first..numbers.end.min(first + per_delta)).map(|number| entry_of(number, pack)).collect();
            feeder.uncommitted.segments.push(write_delta(&writer, entries).await?);
            if !holds_back {
                feeder.commit().await?;
            }
        }
        Ok(feeder)
    }

    async fn commit(&mut self) -> Result<()> {
        let (writer, batch) = (self.lease.writer(), std::mem::take(&mut self.uncommitted));
        self.lease.ledger().submit(Command::Checkpoint { writer, batch, acknowledge: None }).await?;
        Ok(())
    }

    pub async fn finish(mut self) -> Result<()> {
        if !self.uncommitted.segments.is_empty() {
            self.commit().await?;
        }
        Ok(self.lease.close().await?)
    }
}

pub async fn run(args: &Args) -> Result<()> {
    let mut local = LocalCluster::start(crate::cairn_binary()?, args.cluster.clone())?;
    let cluster = &connect(&local.admin().config)?;
    let (per_writer, total) = (args.deltas * args.entries, args.writers * args.deltas * args.entries);
    let write = |writer: u64, holds_back| {
        Feeder::write(
            cluster.clone(),
            writer * per_writer..(writer + 1) * per_writer,
            args.entries,
            holds_back,
        )
    };
    write(0, false).await?.finish().await?;
    let mut held_back = Vec::new();
    if args.backlog {
        let writes = stream::iter(1..args.writers).map(|writer| cluster.env.spawn(write(writer, true)));
        held_back = writes.buffer_unordered(args.at_once).try_collect().await?;
    }

    let (began, cpu, stored) = (Instant::now(), local.cpu(), Arc::new(AtomicU64::new(per_writer)));
    let feed = async {
        if args.backlog {
            stream::iter(held_back)
                .map(Feeder::finish)
                .buffer_unordered(args.at_once)
                .try_collect::<()>()
                .await?;
        } else {
            let whole = |writer| cluster.env.spawn(then_finish(write(writer, false), writer));
            let mut ended = stream::iter(1..args.writers).map(whole).buffer_unordered(args.at_once);
            let (mut early, mut in_a_row) = (BTreeSet::new(), 1);
            while let Some(writer) = ended.try_next().await? {
                early.insert(writer);
                while early.remove(&in_a_row) {
                    in_a_row += 1;
                }
                stored.store(in_a_row * per_writer, Relaxed);
            }
        }
        let fed = began.elapsed();
        while cluster.ledger.ask(GetStatus).await?.summary.deltas > 0 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        stored.store(0, Relaxed);
        Ok((fed, began.elapsed()))
    };
    let lookups = load::until_stopped(cluster, args.shape, stored.clone());
    let ((fed, gathered), figures, backlog) =
        tokio::try_join!(feed, lookups, watch_backlog(cluster, &stored))?;
    let consolidated = until_consolidated(cluster).await? - began;

    let summary = cluster.ledger.ask(GetStatus).await?.summary;
    let deltas = args.writers * args.deltas;
    println!(
        "{deltas} deltas: committed in {fed:.1?}, gathered by {gathered:.1?}, consolidated by {consolidated:.1?}"
    );
    let [median, most] = [0.5, 1.0].map(|share| crate::percentile(backlog.iter().copied(), share));
    println!("backlog: median {median} deltas, at most {most}; {} segments in the end", summary.segments);
    println!("write amplification: {:.2}", summary.rewritten_entries as f64 / total as f64);
    println!("nodes' processor time, lookups included: {:.2?} a delta", (local.cpu() - cpu) / deltas as u32);
    println!("meanwhile: {figures}");
    ensure!(count_union(cluster).await? == total, "the union doesn't hold exactly what was committed");
    let all: Vec<_> = (0..local.node_count()).collect();
    println!(
        "after a kill, all ranges are served again in {:.2} s",
        time_restart(&mut local, cluster, &all).await?
    );
    Ok(())
}

async fn then_finish(writing: impl Future<Output = Result<Feeder>>, writer: u64) -> Result<u64> {
    writing.await?.finish().await.map(|()| writer)
}

async fn watch_backlog(cluster: &Cluster, stored: &AtomicU64) -> Result<Vec<f64>> {
    let mut samples = Vec::new();
    while stored.load(Relaxed) > 0 {
        samples.push(cluster.ledger.ask(GetStatus).await?.summary.deltas as f64);
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    Ok(samples)
}

async fn count_union(cluster: &Cluster) -> Result<u64> {
    let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: None }).await?;
    let segments = lease.pin(false).await?.segments;
    let (mut union, mut count) = (Union::new(&cluster.ledger, &cluster.objects, &segments, IdRange::ALL), 0);
    while let Some(entries) = union.next().await? {
        count += entries.len() as u64;
    }
    lease.close().await?;
    Ok(count)
}
