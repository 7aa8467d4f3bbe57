//! What a restore does while the nodes, or the links to them, keep it waiting.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_client::{ChunkReader, Cluster, Options, Session, Wants};
use cairn_core::{ChunkId, IdRange, Result, SourceId};
use cairn_env::{Endpoint, Env, Network, Payload};
use cairn_format::chunk::{Chunk, ChunkRef};
use cairn_sim::{Blueprint, Host, TestCluster, Tree};
use cairn_snapshot::read::Pinned;
use cairn_world::Link;
use futures::{StreamExt, future::BoxFuture, stream};
use parking_lot::Mutex;

use crate::collection::scenario;

const FAR: Link = Link { bytes_per_second: 1 << 30, delay: Duration::from_millis(150) };
/// The most that the simulator lets a process borrow.
const SPARE_MIB: usize = 64;

async fn store(host: &Host, chunks: &[Chunk]) -> Result<()> {
    let (_process, connection) = host.connect();
    let session = Session::open(&connection, host.keys, Options::new(SourceId(2))).await?;
    for chunk in chunks {
        session.store(vec![chunk.clone().into()]).await?;
    }
    session.flush().await?;
    session.abandon().await
}

/// Each tree lists the one before it.
fn chain(cluster: &TestCluster, host: &Host, levels: usize, bytes: usize) -> Vec<Chunk> {
    let above = |below: Option<&Chunk>| {
        let children = Vec::from_iter(below.map(|it| it.reference));
        Chunk::tree(&host.keys, children, cluster.world.dice().bytes(bytes).into())
    };
    std::iter::successors(Some(above(None)), |below| Some(above(Some(below)))).take(levels).collect()
}

/// Follows a chain from its top, and returns how many questions and reads that took.
async fn descend(cluster: &TestCluster, host: &Host, reader: &ChunkReader, chain: &[Chunk]) -> Result<usize> {
    let calls = || cluster.world.net().calls();
    let count =
        || ["index.locate", "store.read"].iter().filter_map(|it| calls().get(it).copied()).sum::<usize>();
    let before = count();
    for tree in chain.iter().rev() {
        let (keys, reference) = (host.keys, tree.reference);
        let open = move |_, stored: bytes::Bytes| Chunk::open(&keys, &reference, &stored);
        assert_eq!(reader.read_trees(&[tree.id()], open).await?.remove(0)?, *tree);
    }
    Ok(count() - before)
}

fn far_reader(cluster: &TestCluster, host: &Host, link: Option<Link>) -> (cairn_world::Process, ChunkReader) {
    let (process, connection) = host.connect();
    link.inspect(|&link| cluster.world.net().set_link(process.name(), link));
    (process, ChunkReader::for_a_command(&connection, cluster.ledger().position()))
}

#[test]
fn a_restore_takes_a_few_round_trips_for_all_levels_of_a_pack_and_none_for_a_second_walk() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let chain = chain(cluster, &host, 30, 100);
        store(&host, &chain).await?;
        let (_process, reader) = far_reader(cluster, &host, Some(FAR));
        // Any other reader, such as a check's, finds out what the store has.
        for _ in 0..2 {
            assert!(descend(cluster, &host, &reader, &chain).await? >= 60);
        }
        reader.begin_restore();
        let requests = descend(cluster, &host, &reader, &chain).await?;
        assert!(requests <= 4, "{requests} requests");
        assert_eq!(descend(cluster, &host, &reader, &chain).await?, 0);
        Ok(())
    });
}

#[test]
fn a_restore_keeps_trees_that_lie_in_many_packs_unless_they_are_large() {
    for (bytes, are_kept) in [(100, true), (100_000, false)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let chain = chain(cluster, &host, if are_kept { 80 } else { 30 }, bytes);
            for tree in &chain {
                store(&host, std::slice::from_ref(tree)).await?;
            }
            let (_process, reader) = far_reader(cluster, &host, None);
            reader.begin_restore();
            descend(cluster, &host, &reader, &chain).await?;
            assert_eq!(descend(cluster, &host, &reader, &chain).await?, if are_kept { 0 } else { 60 });
            Ok(())
        });
    }
}

#[test]
fn a_wrong_shard_in_the_end_of_a_pack_of_trees_harms_no_restore() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let chain = chain(cluster, &host, 30, 20_000);
        cluster.with_wrong_shards(1, store(&host, &chain)).await?;
        let (_process, reader) = far_reader(cluster, &host, Some(FAR));
        reader.begin_restore();
        descend(cluster, &host, &reader, &chain).await.map(drop)
    });
}

#[test]
fn a_restore_takes_the_second_index_servers_answer_while_the_first_is_late() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let chain = chain(cluster, &host, 30, 100);
        store(&host, &chain).await?;
        let (ids, ledger) = (Vec::from_iter(chain.iter().map(Chunk::id)), cluster.ledger());
        let (process, reader) = far_reader(cluster, &host, None);
        let places = reader.best_places(&ids).await?;
        assert!(places.iter().all(Option::is_some));
        let first = cluster.machine(ledger.map().index_servers(IdRange::ALL)[0].id).process;
        cluster.world.net().cut(first.name(), process.name());
        // The simulator's clock goes by events alone. A call takes a second and a half to fail.
        let locate = || tokio::time::timeout(Duration::from_secs(1), reader.best_places(&ids));
        assert!(locate().await.is_err());
        reader.begin_restore();
        assert_eq!(locate().await.ok(), Some(Ok(places)));
        Ok(())
    });
}

/// Notes the connections that are asked for in advance.
struct Noting(Env, Mutex<BTreeSet<(Arc<str>, bool)>>);

impl Network for Noting {
    fn call(
        &self,
        to: &Endpoint,
        method: &'static str,
        payload: Payload,
    ) -> BoxFuture<'static, Result<Payload>> {
        self.0.network().call(to, method, payload)
    }

    fn prepare(&self, to: &Endpoint, bulk_bytes: usize) {
        self.1.lock().insert((to.address.clone(), bulk_bytes > 0));
    }
}

#[test]
fn a_restore_connects_to_all_nodes_at_once_unless_they_are_many() {
    for (nodes, connections) in [(12, 24), (49, 0)] {
        scenario(Blueprint::new(nodes), async |cluster, host| {
            let (snapshot, (process, _)) = (host.back_up(&Tree::of(0..4)).await?, host.connect());
            let network = Arc::new(Noting(process.env(), Mutex::default()));
            let connection =
                Cluster::connect(Env::new(Arc::new(process.clone()), network.clone()), cluster.seeds());
            let pinned = Pinned::open(&connection, snapshot, |_| Ok(host.keys)).await?;
            assert_eq!(std::mem::take(&mut *network.1.lock()).len(), cluster.seeds().len().min(5));
            pinned.tree.reader.begin_restore();
            assert_eq!(network.1.lock().len(), connections);
            Ok(())
        });
    }
}

struct OneChunk(ChunkRef);

impl Wants for OneChunk {
    fn chunks(&self) -> Vec<ChunkId> {
        vec![self.0.id]
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

/// Reads chunks of about a mebibyte. It returns the most mebibytes that were on their way at once, and the most that were borrowed.
async fn read_all(
    cluster: &TestCluster,
    host: &Host,
    link: Option<Link>,
    order: &[&Chunk],
) -> Result<[usize; 2]> {
    let (process, reader) = far_reader(cluster, host, link);
    let round_trip = 2 * link.map_or(Duration::from_millis(1), |link| link.delay);
    let (spare, _) = reader.env().spare_memory();
    let batches = Vec::from_iter(order.iter().map(|chunk| Ok(OneChunk(chunk.reference))));
    let reader = reader.spooling_to(process.mount(&cluster.world.drive())).await;
    let mut fetched = reader.read_ahead(stream::iter(batches));
    let calls = || cluster.world.net().calls().get("store.read").copied().unwrap_or(0);
    let (mut before, mut most) = (calls(), [0; 2]);
    let mut reading = Box::pin(async move {
        for &chunk in order {
            let (OneChunk(wanted), mut stored) = fetched.next().await.expect("each batch is given")?;
            assert_eq!(Chunk::open(&host.keys, &wanted, &stored.remove(0)?)?, *chunk);
        }
        Result::<()>::Ok(())
    });
    // No read that began within one round trip has ended.
    while tokio::time::timeout(round_trip, &mut reading).await.ok().transpose()?.is_none() {
        let packs = calls() - std::mem::replace(&mut before, calls());
        most = [most[0].max(packs * 9), most[1].max(SPARE_MIB - (spare.available_permits() >> 20))];
    }
    drop(reading);
    assert_eq!(spare.available_permits(), SPARE_MIB << 20);
    Ok(most)
}

#[test]
fn a_long_read_borrows_memory_for_more_packs_only_while_the_nodes_are_late_and_the_link_is_fast() {
    scenario(Blueprint::new(1), async |cluster, host| {
        let chunk = |_| Chunk::data(&host.keys, cluster.world.dice().bytes((1 << 20) - 300).into());
        let chunks = Vec::from_iter((0..270).map(chunk));
        store(&host, &chunks).await?;
        let in_order = Vec::from_iter(&chunks);
        // Each of 30 packs is wanted from start to end, so most of it goes through the spool.
        let aged = Vec::from_iter((0..270).map(|at| &chunks[at % 30 * 9 + at / 30]));
        for order in [&in_order, &aged] {
            let [on_their_way, borrowed] = read_all(cluster, &host, Some(FAR), order).await?;
            assert!((36..=67).contains(&on_their_way) && borrowed == SPARE_MIB, "{on_their_way}, {borrowed}");
        }
        let slow = Link { bytes_per_second: 1 << 20, ..FAR };
        for link in [Some(slow), None] {
            assert_eq!(read_all(cluster, &host, link, &in_order).await?[1], 0, "{link:?}");
        }
        Ok(())
    });
}
