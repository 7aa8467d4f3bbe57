//! What a restore of an aged snapshot asks of the nodes.

use std::time::Duration;

use cairn_client::{ChunkReader, Wants};
use cairn_format::chunk::{Chunk, ChunkRef};
use cairn_ledger::Role;
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};

#[test]
fn files_of_many_nights_in_every_folder_cost_requests_by_the_pack_and_not_by_the_folder() {
    const NIGHTS: u64 = 4;
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let host = cluster.enrol("web1").await;
        // Each night adds one file to each of 200 folders.
        let tree_of = |nights: u64| {
            Tree((0..200).map(|folder| (0..nights).map(|night| night * 200 + folder).collect()).collect())
        };
        for night in 1..NIGHTS {
            host.back_up(&tree_of(night)).await.unwrap();
        }
        let snapshot = host.back_up(&tree_of(NIGHTS)).await.unwrap();
        let reads = || world.net().calls().get("store.read").copied().unwrap_or(0);
        let (before, packs) = (reads(), cluster.ledger().packs().iter().count());
        host.restore(snapshot, &tree_of(NIGHTS)).await.unwrap();
        // Each pack has four data shards. The root and the folders take a request or two each.
        assert!(reads() - before <= 4 * packs + 4, "{} requests for {packs} packs", reads() - before);
    });
}

#[test]
fn a_restore_waits_out_four_minutes_without_enough_nodes() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(9)).await;
        let (host, tree) = (cluster.enrol("web1").await, Tree::of(0..40));
        let snapshot = host.back_up(&tree).await.unwrap();
        // The first three are voters, so the ledger keeps its quorum.
        let down = || (4..=9).map(cairn_core::NodeId);
        down().for_each(|node| cluster.machine(node).process.crash());
        let back = async {
            tokio::time::sleep(std::time::Duration::from_secs(240)).await;
            down().for_each(|node| cluster.restart(node));
        };
        tokio::join!(host.restore(snapshot, &tree), back).0.unwrap();
    });
}

#[test]
fn a_reader_waits_five_minutes_in_all_for_a_dead_cluster_and_as_long_in_the_next_outage() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let (host, node) = (cluster.enrol("web1").await, cairn_core::NodeId(1));
        let snapshot = host.back_up(&Tree::of(0..4)).await.unwrap();
        let (_process, connection) = host.connect();
        let lease = Lease::open(&connection.ledger, Role::Reader { snapshot: Some(snapshot) }).await.unwrap();
        let reader = ChunkReader::for_a_command(&connection, lease.opened().position);
        let read = |file| reader.read_one(&host.keys, Tree::file(&host.keys, file).reference);
        cluster.machine(node).process.crash();
        let began = Instant::now();
        for file in 0..3 {
            assert!(read(file).await.is_err());
        }
        assert!((290..330).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());

        cluster.restart(node);
        sleep(Duration::from_secs(10)).await;
        cluster.machine(node).process.crash();
        let back = async {
            sleep(Duration::from_secs(200)).await;
            cluster.restart(node);
        };
        tokio::join!(read(3), back).0.unwrap();
    });
}

#[test]
fn the_reader_of_a_forgotten_snapshot_keeps_it_through_a_long_silence_but_a_dead_one_lets_go() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let host = cluster.enrol("web1").await;
        let snapshot = host.back_up(&Tree::of(0..4)).await.unwrap();
        let (process, connection) = host.connect();
        let _lease =
            Lease::open(&connection.ledger, Role::Reader { snapshot: Some(snapshot) }).await.unwrap();
        cluster.forget(vec![snapshot]).await.unwrap();
        // The cluster can't tell this from a pause or a cut.
        process.crash();
        for is_kept in [true, false] {
            sleep(cluster.ledger().settings().lease * 10).await;
            cluster.collect().await.unwrap();
            assert_eq!(cluster.ledger().snapshots().kept().any(|kept| kept.id == snapshot), is_kept);
        }
    });
}

#[test]
#[should_panic = "open bug silent-reader-loses-pin"]
fn the_reader_of_a_forgotten_snapshot_keeps_it_however_long_it_is_cut_off() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let host = cluster.enrol("web1").await;
        let snapshot = host.back_up(&Tree::of(0..4)).await.unwrap();
        let (process, connection) = host.connect();
        let _lease =
            Lease::open(&connection.ledger, Role::Reader { snapshot: Some(snapshot) }).await.unwrap();
        cluster.forget(vec![snapshot]).await.unwrap();
        world.net().isolate(process.name());
        sleep(cluster.ledger().settings().lease * 20).await;
        cluster.collect().await.unwrap();
        assert!(
            cluster.ledger().snapshots().get_kept(snapshot).is_some(),
            "open bug silent-reader-loses-pin"
        );
    });
}

struct OneChunk(ChunkRef);

impl Wants for OneChunk {
    fn chunks(&self) -> Vec<cairn_core::ChunkId> {
        vec![self.0.id]
    }

    fn memory_bytes(&self) -> usize {
        size_of::<Self>()
    }
}

#[test]
fn a_pack_that_is_wanted_across_many_windows_is_read_once_and_a_spool_that_fails_costs_only_requests() {
    const FILES: u64 = 96;
    const REPEATS: usize = 20;
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let host = cluster.enrol("web1").await;
        // These files are the large ones. Together they fill most of a pack, and with their repeats five windows.
        host.back_up(&Tree::of((0..FILES).map(|number| number * 8))).await.unwrap();
        let files = Vec::from_iter(
            (0..FILES).map(|number| Tree::file(&host.keys, number * 37 % FILES * 8).reference),
        );
        let reads = || world.net().calls().get("store.read").copied().unwrap_or(0);
        let mut costs = Vec::new();
        for spool_dies_at in [None, Some(0), Some(50 * REPEATS)] {
            let ((process, connection), drive, before) = (host.connect(), world.drive(), reads());
            let reader = ChunkReader::new(&connection, cluster.ledger().position());
            let batches =
                files.clone().into_iter().flat_map(|file| [file; REPEATS]).map(|file| Ok(OneChunk(file)));
            let mut fetched =
                reader.spooling_to(process.mount(&drive)).await.read_ahead(stream::iter(batches));
            for number in 0..files.len() * REPEATS {
                if spool_dies_at == Some(number) {
                    drive.die();
                }
                let (OneChunk(file), mut stored) = fetched.next().await.unwrap().unwrap();
                Chunk::open(&host.keys, &file, &stored.remove(0).unwrap()).unwrap();
            }
            assert!(drive.files().is_empty());
            costs.push(reads() - before);
        }
        // The pack has four data shards.
        assert!(costs[0] == 4 && costs[1] > 12 && costs[2] > 4, "{costs:?}");
    });
}

#[test]
fn what_lies_on_the_way_to_a_path_is_fetched_once_for_its_keys_and_only_a_little_is_kept() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (host, other) = (cluster.enrol("web1").await, cluster.enrol("web2").await);
        host.back_up(&Tree::of(0..70)).await.unwrap();
        let reader = ChunkReader::new(&cluster.admin, cluster.ledger().position());
        let locates = || world.net().calls().get("index.locate").copied().unwrap_or(0);
        let fetches = async |keys, file| {
            let (before, chunk) = (locates(), Tree::file(&host.keys, file));
            assert!(reader.read_on_the_way(keys, chunk.reference).await.ok().is_none_or(|it| it == chunk));
            locates() > before
        };
        let (own, others) = (&host.keys, &other.keys);
        assert_eq!(
            [fetches(own, 1).await, fetches(own, 1).await, fetches(others, 1).await],
            [true, false, true]
        );
        for file in 2..70 {
            assert!(fetches(own, file).await);
        }
        assert_eq!([fetches(own, 69).await, fetches(own, 1).await], [false, true]);
    });
}
