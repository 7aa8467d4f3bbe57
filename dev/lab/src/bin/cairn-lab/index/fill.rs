//! Filling an index without chunk data.
//!
//! The entries all name one real pack, which a small real backup keeps live. So nothing is found lost, and
//! collection keeps them, though it has none of them to mark.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_client::Cluster;
use cairn_core::{Entry, IdRange, ObjectRef};
use cairn_index::{MAX_SEGMENT_ENTRIES, write_segments};
use cairn_lab::{
    fleet::{noise, write},
    harness::Client,
};
use cairn_ledger::{Batch, Command, Role, messages::GetStatus, queries::ListHosts};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;
use futures::{StreamExt, TryStreamExt, stream};

use super::{connect, entry_of, numbers_in, until_consolidated};

/// Each takes about 80 MiB while it is written.
const MOST_SEGMENTS_AT_ONCE: usize = 8;
/// With `--unsorted`, filling waits while consolidation has this many jobs to a node.
const MOST_JOBS_PER_NODE: u64 = 1;

#[derive(clap::Args)]
pub struct Args {
    /// The admin's credential
    #[arg(long)]
    pub config: PathBuf,
    /// How many entries all parts add together
    #[arg(long)]
    pub entries: u64,
    /// Do only this share of the work, such as 0/4, and don't wait for the servers
    #[arg(long, value_parser = parse_part, default_value = "0/1", value_name = "I/OF")]
    pub part: (u64, u64),
    /// Write segments that span all ids, as backups do, and let consolidation sort them into ranges
    #[arg(long)]
    pub unsorted: bool,
    /// Write at least two to this power segments, as a much larger index has
    #[arg(long, default_value_t = 0)]
    pub segment_bits: u8,
}

pub fn parse_part(text: &str) -> Result<(u64, u64)> {
    let (part, of) = text.split_once('/').context("write it as I/OF")?;
    let (part, of) = (part.parse()?, of.parse()?);
    ensure!(part < of, "parts are counted from 0");
    Ok((part, of))
}

pub async fn run(args: &Args) -> Result<()> {
    let (cluster, began) = (&connect(&args.config)?, Instant::now());
    let pack = anchor(cluster, &args.config).await?;
    write_index(cluster, args.entries, args.part, args.unsorted, args.segment_bits, move |number| {
        entry_of(number, pack)
    })
    .await?;
    println!("written in {:.1} s", began.elapsed().as_secs_f64());
    if args.part.1 == 1 {
        let ended = until_consolidated(cluster).await?;
        let summary = cluster.ledger.ask(GetStatus).await?.summary;
        println!(
            "{} entries in {} segments, consolidated after {:.1} s; {} entries were rewritten",
            summary.index_entries,
            summary.segments,
            (ended - began).as_secs_f64(),
            summary.rewritten_entries
        );
    }
    Ok(())
}

/// Writes this part of the entries for the chunks with numbers below `entries`.
pub async fn write_index(
    cluster: &Cluster,
    entries: u64,
    part: (u64, u64),
    unsorted: bool,
    fewest_bits: u8,
    entry: impl Fn(u64) -> Entry + Clone + Send + 'static,
) -> Result<()> {
    let nodes = cluster.ledger.map().await?.members().count();
    // Servers would otherwise load the index anew at each doubling.
    cluster.ledger.submit(Command::SplitRanges { bits: cairn_index::range_bits(entries, nodes) }).await?;

    let bits = leaf_bits(entries).max(fewest_bits);
    ensure!(bits <= 16, "that is too many entries");
    let shares = (part.0..1 << bits).step_by(part.1 as usize);
    let writes = shares.map(|share| {
        let (cluster, entry) = (cluster.clone(), entry.clone());
        // In this order the index grows evenly over the servers.
        let leaf = IdRange { bits, index: (share as u32).reverse_bits().unbounded_shr(32 - u32::from(bits)) };
        async move {
            let (range, numbers): (_, Vec<u64>) = if unsorted {
                wait_for_consolidation(&cluster, nodes as u64 * MOST_JOBS_PER_NODE).await?;
                (IdRange::ALL, ((entries * share) >> bits..(entries * (share + 1)) >> bits).collect())
            } else {
                (leaf, numbers_in(leaf, entries).collect())
            };
            let made = cluster.env.compute(move || numbers.into_iter().map(entry).collect()).await;
            // A writer for each segment, since nodes sweep what consolidation has replaced only once it ends.
            let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
            let segments =
                write_segments(&ObjectWriter::new(&cluster.objects, &lease, None), made, range).await?;
            let batch = Batch { packs: Vec::new(), segments };
            cluster
                .ledger
                .submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None })
                .await?;
            lease.close().await
        }
    });
    let at_once = cluster.env.cores().clamp(2, MOST_SEGMENTS_AT_ONCE);
    stream::iter(writes)
        .map(|write| cluster.env.spawn(write))
        .buffer_unordered(at_once)
        .try_collect::<()>()
        .await?;
    Ok(())
}

/// The bits of ranges whose segments consolidation would leave alone: each fits a segment, and there are at
/// most two to a node of its tree, which has sixteen children to a node, or else four that don't fill it.
fn leaf_bits(entries: u64) -> u8 {
    let bits = entries.div_ceil(MAX_SEGMENT_ENTRIES as u64 - 1).next_power_of_two().ilog2() as u8;
    if bits % 4 == 3 { bits + 1 } else { bits }
}

async fn wait_for_consolidation(cluster: &Cluster, most_jobs: u64) -> cairn_core::Result<()> {
    while cluster.ledger.ask(GetStatus).await?.summary.open_jobs > most_jobs {
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    Ok(())
}

/// Backs up a mebibyte as a new host, and finds the pack that it went to.
async fn anchor(cluster: &Cluster, config: &Path) -> Result<ObjectRef> {
    let scratch = tempfile::tempdir()?;
    write(&scratch.path().join("anchor/data"), &noise(fastrand::u64(..), 1 << 20))?;
    let name = format!("filler-{:08x}", fastrand::u32(..));
    let filler = Client::new(&crate::cairn_binary()?, config, scratch.path()).add_host(&name)?;
    filler.backup(&scratch.path().join("anchor"))?;
    let host = cluster.ledger.ask(ListHosts).await?.into_iter().find(|host| host.name == name);
    let host = host.context("the host that was just added isn't listed")?.id;
    let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: None }).await?;
    let packs = lease.pin(false).await?.packs;
    lease.close().await?;
    let is_fillers = |writer| packs.of_writer(writer).is_some_and(|packs| packs.host == Some(host));
    let candidates: Vec<_> = packs.iter().filter(|(id, _)| is_fillers(id.writer())).collect();
    let headers =
        cluster.objects.survey(&candidates, false).await?.into_iter().filter_map(|shards| shards.header);
    headers.map(|header| header.object).max_by_key(|pack| pack.len).context("the backup's pack is missing")
}
