//! Hosts, and whole clusters, that go back to an image of themselves (rule 26).

use std::time::Duration;

use cairn_core::{ErrorKind, NodeId};
use cairn_ledger::{Command, queries::GetMap};
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree, World};
use tokio::time::sleep;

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
