//! The processor time of a round of collection, in a store with as many packs to a slice of the index as the target has.
//!
//! Tiny chunks in full packs would hide what each pack costs, so this writes packs of nine chunks itself. Nodes have no
//! keys, so the chunks are noise under random ids, and `cairn check` can't read the snapshots.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use cairn_client::{ChunkReader, Cluster, Options, Session};
use cairn_core::{ChunkId, HostId, SnapshotId};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    keys::{HostKeys, Key},
    pack::PackBuilder,
    snapshot::Details,
};
use cairn_lab::harness::{ClusterSpec, LocalCluster, Process};
use cairn_ledger::{Batch, Command, Role, queries::GetPosition};
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{index, spread};

const CHUNKS_A_PACK: u64 = 9;
const PACKS_A_SERIES: u64 = 2000;
const CHUNKS_A_SERIES: u64 = CHUNKS_A_PACK * PACKS_A_SERIES;
const CHILDREN_A_TREE: usize = 500;
const PACKS_AT_ONCE: usize = 128;
/// Nodes and clients both remember how far the ledger has come, so all go back together.
const IMAGED: [&str; 2] = ["cluster", "cache"];
pub const KEYS: HostKeys = HostKeys::new(Key([1; 32]), Key([2; 32]));

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    /// The builds, oldest first. They take turns on copies of one store
    #[arg(long, required = true, value_delimiter = ',')]
    binaries: Vec<PathBuf>,
    #[arg(long, default_value_t = 4_000_000)]
    chunks: u64,
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Where to put the store [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    let (runtime, series) = (tokio::runtime::Runtime::new()?, args.chunks.div_ceil(CHUNKS_A_SERIES));
    let folder = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let mut cluster = LocalCluster::start_in(&folder, &args.binaries[0], args.cluster.clone())?;
    let config = cluster.admin().config.clone();
    let expired = runtime.block_on(async {
        let store = index::connect(&config)?;
        let filling = stream::iter(0..series).map(|number| fill_series(&store, number)).buffered(4);
        let expired: Vec<_> = filling.try_collect().await?;
        index::until_consolidated(&store).await.map(|_| expired)
    })?;

    cluster.kill_all()?;
    IMAGED.into_iter().try_for_each(|name| copy(&cluster, name, &format!("{name}.image")))?;

    let mut seconds = vec![[vec![], vec![]]; args.binaries.len()];
    for (number, binary) in (0..args.repeats).flat_map(|_| args.binaries.iter().enumerate()) {
        cluster.kill_all()?;
        for name in IMAGED {
            std::fs::remove_dir_all(cluster.path(name))?;
            copy(&cluster, &format!("{name}.image"), name)?;
        }
        cluster.upgrade(binary)?;
        cluster.admin().wait_healthy()?;
        runtime.block_on(async {
            anyhow::Ok(index::connect(&config)?.ledger.submit(Command::Forget(expired.clone())).await?)
        })?;
        // The first round reads every tree. A purge takes the same victims whatever a build's limits on waste are.
        cluster.admin().json(&["gc", "--dry-run"])?;
        for (words, seconds) in
            [&["gc", "--dry-run"], &["gc", "--purge"]].into_iter().zip(&mut seconds[number])
        {
            let (cpu, began) = (cpu_once_quiet(&cluster), Instant::now());
            let report = cluster.admin().json(words)?;
            seconds.push((cluster.cpu() - cpu).as_secs_f64());
            eprintln!(
                "{} {words:?}: {:.2?} in {:.2?}, {report}",
                binary.display(),
                cluster.cpu() - cpu,
                began.elapsed()
            );
        }
        runtime.block_on(async { verify(&index::connect(&config)?, series).await })?;
    }
    for (binary, [choosing, round]) in args.binaries.iter().zip(seconds) {
        let (name, choosing, round) = (binary.display(), spread(&choosing), spread(&round));
        println!("{name}: processor seconds to mark and choose {choosing}, and for the whole round {round}");
    }
    Ok(())
}

fn copy(cluster: &LocalCluster, from: &str, to: &str) -> Result<()> {
    std::fs::create_dir_all(cluster.path(from))?;
    Process::run(std::process::Command::new("cp").arg("-a").arg(cluster.path(from)).arg(cluster.path(to)))?
        .ok()
        .map(drop)
}

/// A node that has just started loads its index and counts its shards.
fn cpu_once_quiet(cluster: &LocalCluster) -> Duration {
    loop {
        let before = cluster.cpu();
        std::thread::sleep(Duration::from_millis(500));
        if cluster.cpu() - before <= Duration::from_millis(30) * cluster.node_count() as u32 {
            return cluster.cpu();
        }
    }
}

fn id_of(chunk: u64) -> ChunkId {
    ChunkId(blake3::hash(&chunk.to_le_bytes()).into())
}

/// The first byte says that it is no tree.
fn stored(id: ChunkId) -> Vec<u8> {
    [&[0][..], &id.0].concat()
}

/// As on a night at the target, one pack in fifty dies whole, and about as many lose a third.
fn survives(chunk: u64) -> bool {
    match chunk / CHUNKS_A_PACK % 50 {
        0 => false,
        25 => !chunk.is_multiple_of(3),
        _ => true,
    }
}

/// Stores a series' packs and two snapshots, and returns the older.
async fn fill_series(store: &Cluster, number: u64) -> Result<SnapshotId> {
    let (paths, first) = (vec![number.to_string().into_bytes()], number * CHUNKS_A_SERIES);
    let lease = Lease::open(&store.ledger, Role::Backup { source: KEYS.source(&paths) }).await?;
    let output = ObjectWriter::new(&store.objects, &lease, None);
    let write = |pack: u64| {
        let (mut builder, output) = (PackBuilder::default(), output.clone());
        for id in (0..CHUNKS_A_PACK).map(|chunk| id_of(first + pack * CHUNKS_A_PACK + chunk)) {
            builder.push(id, &stored(id), HostId(0));
        }
        store.env.spawn(async move { output.put_pack(builder).await })
    };
    let packs: Vec<_> =
        stream::iter(0..PACKS_A_SERIES).map(write).buffered(PACKS_AT_ONCE).try_collect().await?;
    let entries = packs.iter().flat_map(|(stored, pack)| pack.entries(*stored)).collect();
    let segments = vec![cairn_index::write_delta(&output, entries).await?];
    let batch = Batch { packs: packs.iter().map(|(stored, _)| *stored).collect(), segments };
    store.ledger.submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None }).await?;
    lease.close().await?;

    let chunks = first..first + CHUNKS_A_SERIES;
    let older = commit(store, &paths, chunks.clone()).await?;
    commit(store, &paths, chunks.filter(|&chunk| survives(chunk))).await.map(|_| older)
}

async fn commit(store: &Cluster, paths: &[Vec<u8>], chunks: impl Iterator<Item = u64>) -> Result<SnapshotId> {
    let reference = |chunk| ChunkRef { kind: ChunkKind::Data, id: id_of(chunk), key: Key([0; 32]) };
    let tree = |children: &[ChunkRef]| Chunk::tree(&KEYS, children.to_vec(), "tree".into());
    let mut trees: Vec<_> = Vec::from_iter(chunks.map(reference)).chunks(CHILDREN_A_TREE).map(tree).collect();
    let root = tree(&Vec::from_iter(trees.iter().map(|tree| tree.reference)));
    let details = Details {
        root: root.reference,
        paths: paths.to_vec(),
        tags: Vec::new(),
        files: 0,
        bytes: 0,
        flawed_files: 0,
    };
    trees.push(root);
    let session = Session::open(store, KEYS, Options::new(KEYS.source(paths))).await?;
    session.store(trees.into_iter().map(Into::into).collect()).await?;
    Ok(session.commit(&details).await?)
}

/// Reads the chunks of every eleventh pack that was a victim. Those that survive must be right, and the others gone.
async fn verify(store: &Cluster, series: u64) -> Result<()> {
    let packs = (0..series * PACKS_A_SERIES).step_by(25 * 11);
    let chunks: Vec<u64> = packs.flat_map(|pack| pack * CHUNKS_A_PACK..(pack + 1) * CHUNKS_A_PACK).collect();
    let ids: Vec<_> = chunks.iter().copied().map(id_of).collect();
    let reader = ChunkReader::new(store, store.ledger.ask(GetPosition).await?);
    let read = reader.read_with(&ids, |_, bytes| Ok(bytes)).await.context("can't read the store")?;
    for (chunk, bytes) in chunks.into_iter().zip(read) {
        let expected = survives(chunk).then(|| stored(id_of(chunk)));
        ensure!(bytes.ok().as_deref() == expected.as_deref(), "chunk {chunk} is wrong after the round");
    }
    Ok(())
}
