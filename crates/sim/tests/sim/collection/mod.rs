//! Collection in a whole simulated cluster, one scenario at a time.

mod copies;
mod damage;
mod pace;
mod races;
mod upkeep;

use std::time::Duration;

use cairn_collect::{Options, Progress};
use cairn_core::{ChunkId, ObjectId, ObjectKind, Place, Result, SourceId};
use cairn_env::Task;
use cairn_format::pack::PackBuilder;
use cairn_ledger::{Batch, Command, Lease, Role, queries::GetPosition};
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_store::ObjectWriter;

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

fn scenario(blueprint: Blueprint, test: impl AsyncFnOnce(&TestCluster, Host) -> Result<()>) {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, blueprint).await;
        test(&cluster, cluster.enrol("web").await).await.unwrap();
    });
}

fn start_collection(cluster: &TestCluster) -> Task<Result<Progress>> {
    let ledger = cluster.admin.ledger.clone();
    let options = Options { grace: Some(Duration::ZERO), dry_run: false };
    cluster.admin.env.spawn(async move { cairn_collect::collect(&ledger, options, |_| {}).await })
}

async fn places(cluster: &TestCluster, chunk: ChunkId) -> Result<Vec<Place>> {
    let position = cluster.admin.ledger.ask(GetPosition).await?;
    Ok(cluster.admin.index.locate(position, &[chunk]).await?.remove(0))
}

async fn places_of_file(cluster: &TestCluster, host: &Host, file: u64) -> Result<Vec<Place>> {
    places(cluster, Tree::file(&host.keys, file).id()).await
}

fn sealed(host: &Host, file: u64) -> (ChunkId, Vec<u8>) {
    let (chunk, mut stored) = (Tree::file(&host.keys, file), Vec::new());
    chunk.seal_into(&mut stored).unwrap();
    (chunk.id(), stored)
}

/// Commits a pack of exactly these chunks, as a backup that then crashes.
async fn plant(cluster: &TestCluster, host: &Host, chunks: &[(ChunkId, Vec<u8>)]) -> Result<ObjectId> {
    plant_listing(cluster, host, chunks, chunks.len()).await
}

/// The same, but the index hears of only the first `listed` chunks.
async fn plant_listing(
    cluster: &TestCluster,
    host: &Host,
    chunks: &[(ChunkId, Vec<u8>)],
    listed: usize,
) -> Result<ObjectId> {
    let (_process, connection) = host.connect();
    let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await?;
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
