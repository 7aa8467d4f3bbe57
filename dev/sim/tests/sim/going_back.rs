//! Hosts, and whole clusters, that go back to an image of themselves (rule 26).

use std::time::Duration;

use cairn_core::{ChunkId, ErrorKind, HostId, NodeId, ObjectKind, ObjectRef, SourceId};
use cairn_format::pack::PackBuilder;
use cairn_ledger::{Command, Role, queries::GetMap};
use cairn_ledger_client::Lease;
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree, World};
use cairn_store_client::{ObjectWriter, ShardHeader, messages::Put};
use tokio::time::sleep;

use crate::successors::{lose_ledger, start};

const FOLDER_TIME: Duration = Duration::from_secs(10);
const FILE: u64 = Tree::FIRST_TINY_FILE;

/// The image is taken before the first file is read. That is `files[0]`, and after going back it is `files[1]`.
async fn go_back_after(
    cluster: &TestCluster,
    host: &Host,
    files: [u64; 2],
    meanwhile: impl Future<Output = ()>,
) {
    let backups = files.map(|file| {
        let tree = Tree([vec![vec![file]], vec![Vec::new(); 20]].concat());
        Backup {
            folder_time: FOLDER_TIME,
            flushes: files[1] == files[0] + 1,
            checkpoint_interval: FOLDER_TIME * 60,
            ..tree.into()
        }
    });
    let (tree, last_writer) = (backups[1].tree.clone(), cluster.ledger().last_writer());
    let (twins, outcome) = host.start_imaged_backup(backups);
    sleep(FOLDER_TIME / 2).await;
    twins.take_image();
    let ledger = cluster.ledger();
    let shared: Vec<_> =
        ledger.writers().filter(|writer| writer.is_backup() && writer.id > last_writer).collect();
    assert_eq!(shared.len(), 1, "the image and the original are one writer");
    sleep(FOLDER_TIME).await;
    meanwhile.await;
    assert!(cluster.ledger().writer(shared[0].id).is_some_and(|writer| writer.closed.is_none()));
    twins.go_back();

    let snapshot = outcome.await.unwrap().unwrap();
    host.restore(snapshot, &tree).await.unwrap();
    assert!(
        cluster.ledger().snapshots().get(snapshot).unwrap().record.writer > shared[0].id,
        "it started over"
    );
}

#[test]
fn a_host_that_gives_a_packs_name_to_other_bytes_starts_over() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        go_back_after(&cluster, &cluster.enrol("web").await, [FILE, FILE + 1], async {}).await;
    });
}

#[test]
fn a_host_that_reuses_a_pack_that_it_had_let_go_starts_over() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let host = cluster.enrol("web").await;
        let older = host.back_up(&Tree::of([FILE])).await.unwrap();
        let (pack, _) = cluster.ledger().packs().iter().next().unwrap();
        host.back_up(&Tree::of([FILE + 5])).await.unwrap();
        let collect = async {
            cluster.forget(vec![older]).await.unwrap();
            cluster.collect().await.unwrap();
            assert!(!cluster.ledger().packs().is_live(pack));
        };
        go_back_after(&cluster, &host, [FILE + 5, FILE], collect).await;
    });
}

#[test]
fn a_host_that_goes_back_to_before_its_backup_began_backs_up_again() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of([FILE + 1]));
        let (twins, outcome) = host.start_imaged_backup([Tree::of([FILE]).into(), tree.clone().into()]);
        twins.take_image();
        cluster
            .until("the original has ended", async || cluster.ledger().snapshots().iter().count() == 1)
            .await;
        twins.go_back();
        host.restore(outcome.await.unwrap().unwrap(), &tree).await.unwrap();
    });
}

#[test]
fn a_host_refuses_an_old_image_of_the_cluster_until_that_is_recovered() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let host = cluster.enrol("web").await;
        let (image, (_process, earlier)) = (cluster.machine(NodeId(1)).drive.image(), host.connect());
        for file in 0..5 {
            host.back_up(&Tree::of([file])).await.unwrap();
        }
        earlier.ledger.submit(Command::Close(Default::default())).await.unwrap();
        let ask = async || {
            let (_process, later) = host.connect();
            later.ledger.recall(earlier.ledger.seen());
            later.ledger.ask(GetMap).await.map(drop)
        };
        ask().await.unwrap();

        cluster.machine(NodeId(1)).process.crash();
        cluster.machine(NodeId(1)).drive.roll_back(&image);
        cluster.restart(NodeId(1));
        let refusal = ask().await.unwrap_err();
        assert!(refusal.is(ErrorKind::Denied) && refusal.message.contains("older ledger"), "{refusal}");
        cluster.recover(true).await.unwrap();
        ask().await.unwrap();
    });
}

#[test]
fn a_recovery_keeps_the_chunks_of_two_packs_with_one_name() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        let (process, host) = cluster.enrol("web").await.connect();
        let lease = Lease::open(&host.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let pack_of = |name: u8| {
            let mut builder = PackBuilder::default();
            builder.push(ChunkId([name; 32]), &[name; 100], HostId(0));
            builder
        };
        let (first, _) = ObjectWriter::new(&host.objects, &lease, None).put_pack(pack_of(1)).await.unwrap();

        // The host's other life reaches one node of another group.
        let taken = Vec::from_iter(cluster.ledger().map().group(first.group).unwrap().nodes());
        lease.grant(taken.clone()).await.unwrap();
        sleep(FOLDER_TIME / 10).await;
        let ledger = cluster.ledger();
        let mut granted = ledger.writer(lease.writer()).unwrap().groups.iter();
        let group = granted.find(|it| it.data_shards == 1 && !taken.contains(&it.slots[0].node)).unwrap();
        let header = ShardHeader {
            ledger: ledger.id(),
            object: ObjectRef { group: group.id, ..first },
            kind: ObjectKind::Pack,
            code: group.code(),
            slot: 0,
            is_closed: false,
        };
        let put = Put {
            header,
            staged: 0,
            trees_from: None,
            staged_digest: None,
            patience: Duration::ZERO,
            abandoned_bytes: 0,
        };
        let to = ledger.map().node(group.slots[0].node).unwrap().endpoint();
        let body = header.frame(&pack_of(2).finish().encode(first.id).concat());
        host.env.call_bulk(&to, &put, body).await.unwrap();
        process.crash();

        let nodes = Vec::from_iter(1..=6);
        lose_ledger(&cluster, &nodes);
        start(&cluster, &nodes).await;
        assert_eq!(cluster.recover(false).await, Ok(vec![]));
        let cluster = cluster.reconnected();
        cluster.until_healthy().await;
        sleep(FOLDER_TIME).await;
        let mut homes = Vec::new();
        for name in [1, 2] {
            let places = crate::collection::places(&cluster, ChunkId([name; 32])).await.unwrap();
            let [place] = places[..] else { panic!("{places:?}") };
            assert_eq!(cluster.admin.objects.read(place.pack, place.range()).await.unwrap(), [name; 100][..]);
            homes.push(place.pack);
        }
        assert!(homes[0] == first && homes[1].id != first.id);
    });
}
