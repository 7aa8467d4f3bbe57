//! The snapshots that the store has before the first window. Each holds one empty folder.

use std::{fs, path::PathBuf};

use anyhow::Result;
use cairn_core::{Code, HostId, Level};
use cairn_credentials::credential::Credential;
use cairn_format::{pack::PackBuilder, tree::DirectoryBuilder};
use cairn_ledger::{Batch, Command, Ledger, Role};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;

use crate::{catalog::plan, day};

#[derive(clap::Args)]
pub struct Plan {
    /// The admin's credential
    #[arg(long)]
    config: PathBuf,
    #[arg(long, default_value = "8+3")]
    code: Code,
    #[arg(long, default_value_t = 5000)]
    hosts: u32,
    #[arg(long, default_value_t = 54_000)]
    jobs: u32,
    /// Of each job
    #[arg(long, default_value_t = 30)]
    snapshots: u32,
    #[arg(long)]
    out: PathBuf,
    /// The folder of each node, in the order of their ids
    #[arg(required = true)]
    nodes: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct Plant {
    #[arg(long)]
    plan: PathBuf,
    node: PathBuf,
}

pub fn plan(args: &Plan) -> Result<()> {
    let keys = *Credential::load(&args.config)?.keyring()?;
    let mut ledger = day::plant::first_state(args.code, &args.nodes)?.founded_at(Level::NEWEST);
    plan::fill(&mut ledger, &keys, args.hosts, args.jobs, args.snapshots)?;
    Ok(zstd::stream::copy_encode(&ledger.encode()[..], fs::File::create(&args.out)?, 0)?)
}

pub fn plant(args: &Plant) -> Result<()> {
    plan::plant(&Ledger::decode(&zstd::decode_all(fs::File::open(&args.plan)?)?)?, &args.node)
}

pub fn store_root(store: &day::Store) -> Result<()> {
    let keys = *Credential::load(&store.config)?.keyring()?;
    let (mut chunks, mut pack) = (Vec::new(), PackBuilder::default());
    DirectoryBuilder::default().finish(&keys, &mut chunks);
    for chunk in chunks {
        let mut sealed = Vec::new();
        chunk.seal_into(&mut sealed)?;
        pack.push(chunk.id(), &sealed, HostId(0));
    }
    store.with(async |store| {
        let lease = Lease::open(&store.ledger, Role::Maintenance).await?;
        let output = ObjectWriter::new(&store.objects, &lease, None);
        let (stored, pack) = output.put_pack(pack).await?;
        let delta = cairn_index::write_delta(&output, pack.entries(stored).collect()).await?;
        let batch = Batch { packs: vec![stored], segments: vec![delta] };
        store.ledger.submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None }).await?;
        Ok(lease.close().await?)
    })
}
