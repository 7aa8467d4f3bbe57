//! Collection in a whole simulated cluster, one scenario at a time.

mod closed_packs;
mod copies;
pub mod damage;
mod erasure;
mod full_nodes;
mod grace;
mod lifetimes;
mod pace;
mod patches;
mod races;
mod remnants;
mod resumption;
mod ssd;
mod upkeep;
mod waits;
mod wear;

use std::time::Duration;

use cairn_client::Session;
use cairn_collect::{Options, Progress};
use cairn_core::{ChunkId, NodeId, ObjectId, ObjectKind, Place, Result, SnapshotId, SourceId};
use cairn_env::Task;
use cairn_format::{chunk::Chunk, pack::PackBuilder, snapshot::Details};
use cairn_ledger::{Batch, Command, Role, queries::GetPosition};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use tokio::time::sleep;

/// Where the coordinator can be stopped, in order.
const STEPS: [&str; 8] = [
    "collect.marking",
    "collect.marked",
    "collect.copied",
    "collect.condemned",
    "collect.drained",
    "collect.marked_again",
    "collect.rescued",
    "collect.retired",
];

/// In a cluster of six it is no voter, so the coordinator outlives it.
const MEMBER: NodeId = NodeId(6);

pub fn scenario(blueprint: Blueprint, test: impl AsyncFnOnce(&TestCluster, Host) -> Result<()>) {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, blueprint).await;
        test(&cluster, cluster.enrol("web").await).await.unwrap();
    });
}

/// Backs up files 0 to 199, and leaves the first half of them live.
async fn leave_garbage(cluster: &TestCluster, host: &Host) -> Result<(SnapshotId, Tree)> {
    let (old, tree) = (host.back_up(&Tree::of(0..200)).await?, Tree::of(0..100));
    let new = host.back_up(&tree).await?;
    cluster.forget(vec![old]).await.map(|()| (new, tree))
}

fn start_collection(cluster: &TestCluster) -> Task<Result<Progress>> {
    let ledger = cluster.admin.ledger.clone();
    let options = Options { grace: Some(Duration::ZERO), ..Default::default() };
    cluster.admin.env.spawn(async move { cairn_collect::collect(&ledger, options, |_| {}).await })
}

/// Interrupts a round once, so that it takes bookmarks from then on.
async fn start_shaken(cluster: &TestCluster) -> Task<Result<Progress>> {
    let mut stop = cluster.world.stop_at("collect.marking");
    let collection = start_collection(cluster);
    stop.reached().await;
    cluster.restart(MEMBER);
    sleep(Duration::from_secs(1)).await;
    collection
}

pub async fn places(cluster: &TestCluster, chunk: ChunkId) -> Result<Vec<Place>> {
    let position = cluster.admin.ledger.ask(GetPosition).await?;
    Ok(cluster.admin.index.locate(position, &[chunk]).await?.remove(0))
}

async fn places_of_file(cluster: &TestCluster, host: &Host, file: u64) -> Result<Vec<Place>> {
    places(cluster, Tree::file(&host.keys, file).id()).await
}

pub fn sealed(host: &Host, file: u64) -> (ChunkId, Vec<u8>) {
    let (chunk, mut stored) = (Tree::file(&host.keys, file), Vec::new());
    chunk.seal_into(&mut stored).unwrap();
    (chunk.id(), stored)
}

/// A snapshot whose root lists `absent`, which it doesn't store.
async fn commit_without(host: &Host, absent: &Chunk) -> Result<SnapshotId> {
    let (_process, connection) = host.connect();
    let paths = vec![b"/broken".to_vec()];
    let session =
        Session::open(&connection, host.keys, cairn_client::Options::new(host.keys.source(&paths))).await?;
    let root = Chunk::tree(&host.keys, vec![absent.reference], "root".into());
    let details =
        Details { root: root.reference, paths, tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    session.store(vec![root.into()]).await?;
    session.commit(&details).await
}

/// Commits a pack of exactly these chunks, as a backup that then crashes.
pub async fn plant(cluster: &TestCluster, host: &Host, chunks: &[(ChunkId, Vec<u8>)]) -> Result<ObjectId> {
    plant_listing(cluster, host, chunks, chunks.len()).await
}

/// The same, but the index hears of only the first `listed` chunks.
async fn plant_listing(
    cluster: &TestCluster,
    host: &Host,
    chunks: &[(ChunkId, Vec<u8>)],
    listed: usize,
) -> Result<ObjectId> {
    plant_for(cluster, host, SourceId(1), chunks, listed).await
}

async fn plant_for(
    cluster: &TestCluster,
    host: &Host,
    source: SourceId,
    chunks: &[(ChunkId, Vec<u8>)],
    listed: usize,
) -> Result<ObjectId> {
    let (_process, connection) = host.connect();
    let lease = Lease::open(&connection.ledger, Role::Backup { source }).await?;
    let (objects, mut pack) = (ObjectWriter::new(&connection.objects, &lease, None), PackBuilder::default());
    chunks.iter().for_each(|(id, stored)| pack.push(*id, stored, Default::default()));
    let (len, pack) = (pack.len(), pack.finish());
    let stored = objects.put(ObjectKind::Pack, len, |id| pack.encode(id)).await?;
    let segment = cairn_index::write_delta(&objects, pack.entries(stored).take(listed).collect()).await?;
    let batch = Batch { packs: vec![stored], segments: vec![segment] };
    connection
        .ledger
        .submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None })
        .await?;
    lease.close().await?;
    cluster.until("the writer is settled", async || cluster.ledger().is_settled(lease.writer())).await;
    Ok(stored.id)
}
