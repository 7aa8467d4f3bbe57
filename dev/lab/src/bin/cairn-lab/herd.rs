//! Thousands of backups that start at once and wait for their turns: what they cost the leader.
//!
//! They run through the libraries, in this process. Each asks for its turn, holds its place for a while, and stores a record.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use cairn_client::Cluster;
use cairn_core::{ErrorKind, ObjectKind, SourceId};
use cairn_credentials::credential::Credential;
use cairn_format::keys::HostKeys;
use cairn_lab::harness::{ClusterSpec, LocalCluster};
use cairn_ledger::{Batch, Command, Intent, Lease};
use cairn_reader::Ticket;
use cairn_store::ObjectWriter;
use futures::future::try_join_all;

use crate::{catalog::plan::record_of, index::connect};

#[derive(clap::Args)]
pub struct Args {
    /// The program to measure [default: the one beside this]
    #[arg(long)]
    cairn: Option<PathBuf>,
    #[arg(long, default_value_t = 17_000)]
    backups: usize,
    /// They share the backups. Each has several connections, all of which this process must be allowed to open
    #[arg(long, default_value_t = 1000)]
    hosts: usize,
    /// How many backups may run at once
    #[arg(long, default_value_t = 1000)]
    places: usize,
    /// How long each holds its place, on average
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    work: Duration,
}

pub fn run(args: &Args) -> Result<()> {
    let cluster =
        LocalCluster::start(args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?, ClusterSpec::nodes(3))?;
    let (admin, list, credentials) = (cluster.admin(), cluster.path("names"), cluster.path("credentials"));
    let names = Vec::from_iter((0..args.hosts).map(|number| format!("host{number}")));
    fs::write(&list, names.join("\n"))?;
    admin
        .run(&["host", "import", &list.to_string_lossy(), "--out-dir", &credentials.to_string_lossy()])?
        .ok()?;
    admin.run(&["policy", "set", "--max-backups", &args.places.to_string()])?.ok()?;
    let leader = cluster.leader()?;
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut hosts = Vec::new();
        for config in names.iter().map(|name| credentials.join(format!("{name}.toml"))) {
            hosts.push((connect(&config)?, *Credential::load(&config)?.keyring()?));
        }
        let (began, cpu_before) = (Instant::now(), cluster.node_cpu(leader));
        let start = |(number, (store, keys))| tokio::spawn(back_up(store, keys, SourceId(number), args.work));
        let outcomes = try_join_all((0..).zip(hosts.into_iter().cycle()).take(args.backups).map(start)).await?;
        let (took, cpu) = (began.elapsed(), cluster.node_cpu(leader) - cpu_before);
        let failures = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
        println!(
            "{} backups took {took:.1?}, and {} failed; the leader used {cpu:.1?}, or {:.2} of a core, and has {} MB",
            args.backups,
            failures.len(),
            cpu.div_duration_f64(took),
            cluster.resident_bytes(leader)? / 1_000_000
        );
        ensure!(cluster.leader()? == leader, "the leader changed");
        failures.into_iter().next().map_or(Ok(()), Err)
    })
}

async fn back_up(store: Cluster, keys: HostKeys, source: SourceId, work: Duration) -> Result<()> {
    let ticket = Ticket::take(&store)?;
    let lease = loop {
        ticket.wait(&store, source, None).await?;
        match Lease::open_backup(
            &store.ledger,
            ticket.nonce,
            source,
            Intent { can_wait: true, ..Intent::default() },
        )
        .await
        {
            Err(error) if error.is(ErrorKind::Stale) => {}
            opened => break opened?,
        }
    };
    tokio::time::sleep(work.mul_f64(2.0 * fastrand::f64())).await;
    let snapshot = record_of(lease.opened(), source, &keys, store.ledger.map().await?.client_level);
    let (output, encoded) = (ObjectWriter::new(&store.objects, &lease, None), Bytes::from(snapshot.encode()));
    let record = output.put(ObjectKind::SnapshotRecord, encoded.len(), |_| vec![encoded.clone()]).await?;
    let (batch, checked_loss) = (Batch::default(), lease.opened().last_loss);
    lease
        .commit(Command::Finish {
            batch,
            snapshot,
            record,
            checked_loss,
            bytes: 0,
            reliance: None,
            figures: None,
        })
        .await?;
    lease.note_ended();
    Ok(())
}
