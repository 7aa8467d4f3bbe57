//! A loss, an outage or an election touches only the hosts that rely on what it took (rule 33).

use std::time::Duration;

use cairn_client::{Options, Session};
use cairn_core::{NodeId, ObjectId, Result, SnapshotId};
use cairn_format::{chunk::Chunk, snapshot::Details};
use cairn_ledger::{Command, Wholeness, messages::GetStatus};
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree};
use tokio::time::{sleep, timeout};

use crate::{
    collection::{damage::until_damaged_are, places, plant, scenario, sealed},
    health::unreadable::switch_off,
};

const SECOND: Duration = Duration::from_secs(1);

fn wholeness(cluster: &TestCluster, id: SnapshotId) -> Wholeness {
    let ledger = cluster.ledger();
    ledger.snapshots().wholeness(&ledger.snapshots().get(id).unwrap())
}

async fn pack_of(cluster: &TestCluster, host: &Host, file: u64) -> Result<ObjectId> {
    Ok(places(cluster, Tree::file(&host.keys, file).id()).await?[0].pack.id)
}

/// Opens a session as a backup would, and says whether it may skip what its parent has.
async fn trusts_parent(host: &Host) -> Result<bool> {
    let (_process, connection) = host.connect();
    let session =
        Session::open(&connection, host.keys, Options::new(host.keys.source(&[b"/".to_vec()]))).await?;
    Ok(session.parent().expect("it has backed up").wholeness == Wholeness::Whole)
}

#[test]
fn a_bystander_neither_waits_for_the_assessment_nor_looks_anything_up() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (sharer, bystander) = (cluster.enrol("sharer").await, cluster.enrol("bystander").await);
        let hit = [host.back_up(&Tree::of(0..8)).await?, sharer.back_up(&Tree::of(4..12)).await?];
        // The sharer's second snapshot relies on the pack only through its parent.
        let heir = sharer.back_up(&Tree::of(4..13)).await?;
        let tree = Tree::of(20..28);
        bystander.back_up(&tree).await?;
        let (_, running) = bystander.start_backup(Backup { folder_time: SECOND, ..tree.clone().into() });
        sleep(SECOND / 2).await;
        let assessing = cluster.world.stop_at("collect.marking");
        cluster.admin.ledger.submit(Command::Reject(vec![pack_of(cluster, &host, 4).await?])).await?;

        let spared = timeout(SECOND * 5, running).await.expect("it doesn't wait").unwrap()?;
        assert!(bystander.passes() == 2 && trusts_parent(&bystander).await?);
        let verdicts = [hit[0], heir, spared].map(|id| wholeness(cluster, id));
        assert_eq!(verdicts, [Wholeness::Unassessed, Wholeness::Unassessed, Wholeness::Whole]);
        drop(assessing);
        until_damaged_are(cluster, &[hit[0], hit[1], heir]).await;
        bystander.restore(spared, &tree).await
    });
}

/// The verdict never comes, so a commit that waits for it ends in another pass.
#[test]
fn a_bystander_does_not_wait_after_the_loss_of_a_pack_that_collection_wrote() {
    scenario(Blueprint::new(3), async |cluster, host| {
        plant(cluster, &host, &Vec::from_iter((8..17).map(|file| sealed(&host, file)))).await?;
        host.back_up(&Tree::of([8])).await?;
        cluster.collect().await?;
        let copy = pack_of(cluster, &host, 8).await?;
        assert_eq!(cluster.ledger().packs().of_writer(copy.writer()).unwrap().host, None);
        let (bystander, tree) = (cluster.enrol("bystander").await, Tree::of(20..28));
        bystander.back_up(&tree).await?;
        let _assessing = cluster.world.stop_at("collect.marking");
        cluster.admin.ledger.submit(Command::Reject(vec![copy])).await?;
        let snapshot = bystander.back_up(&tree).await?;
        bystander.restore(snapshot, &tree).await?;
        assert_eq!(bystander.passes(), 2);
        // The host that is hit finds the chunk in its parent, and so stores it again.
        host.restore(host.back_up(&Tree::of([8])).await?, &Tree::of([8])).await?;
        assert_eq!(host.passes(), 3);
        Ok(())
    });
}

#[test]
#[should_panic = "open bug loss-holds-up-every-commit"]
fn a_bystander_does_not_even_wait_for_the_list_of_the_lost_chunks() {
    scenario(Blueprint::new(3), async |cluster, host| {
        plant(cluster, &host, &Vec::from_iter((8..17).map(|file| sealed(&host, file)))).await?;
        host.back_up(&Tree::of([8])).await?;
        cluster.collect().await?;
        let (bystander, tree) = (cluster.enrol("bystander").await, Tree::of(20..28));
        bystander.back_up(&tree).await?;
        let listing = cluster.world.stop_at("collect.listing_lost");
        cluster.admin.ledger.submit(Command::Reject(vec![pack_of(cluster, &host, 8).await?])).await?;
        let mut backup = Box::pin(bystander.back_up(&tree));
        let Ok(snapshot) = timeout(SECOND * 15, &mut backup).await else {
            drop(listing);
            bystander.restore(backup.await?, &tree).await?;
            panic!("open bug loss-holds-up-every-commit");
        };
        bystander.restore(snapshot?, &tree).await
    });
}

/// Both rely on the same writer, but only one on the pack that it loses.
#[test]
fn only_a_host_that_is_hit_waits_for_the_verdict_and_starts_over() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let folders = Tree(vec![vec![1], vec![2]]);
        host.start_backup(Backup { flushes: true, ..folders.into() }).1.await.unwrap()?;
        let hosts =
            [(cluster.enrol("hit").await, Tree::of([1])), (cluster.enrol("spared").await, Tree::of([2]))];
        for (host, tree) in &hosts {
            host.back_up(tree).await?;
        }
        let assessing = cluster.world.stop_at("collect.marking");
        cluster.admin.ledger.submit(Command::Reject(vec![pack_of(cluster, &host, 1).await?])).await?;
        let backups = hosts.each_ref().map(|(host, tree)| host.start_backup(tree.clone().into()).1);
        sleep(SECOND * 15).await;
        assert_eq!(cluster.ledger().running_backups().count(), 1);
        drop(assessing);
        for ((host, tree), backup) in hosts.iter().zip(backups) {
            host.restore(backup.await.unwrap()?, tree).await?;
        }
        assert_eq!(hosts.map(|(host, _)| host.passes()), [3, 2]);
        Ok(())
    });
}

#[test]
fn a_snapshot_relies_on_wherever_collection_has_left_its_chunks() {
    for has_duplicate in [true, false] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let other = cluster.enrol("other").await;
            let garbage = (16..24).map(|file| sealed(&other, file));
            let first = plant(cluster, &other, &Vec::from_iter(garbage.chain([sealed(&other, 8)]))).await?;
            let snapshot = host.back_up(&Tree::of([8])).await?;
            if has_duplicate {
                plant(cluster, &other, &[sealed(&other, 8)]).await?;
            }
            cluster.collect().await?;
            let home = pack_of(cluster, &host, 8).await?;
            let ledger = cluster.ledger();
            assert!(
                home != first
                    && ledger.packs().of_writer(home.writer()).unwrap().host.is_some() == has_duplicate
            );
            let unrelated = plant(cluster, &other, &[sealed(&other, 32)]).await?;

            let _assessing = cluster.world.stop_at("collect.marking");
            for (pack, expected) in [(unrelated, Wholeness::Whole), (home, Wholeness::Unassessed)] {
                cluster.admin.ledger.submit(Command::Reject(vec![pack])).await?;
                assert_eq!(wholeness(cluster, snapshot), expected);
            }
            Ok(())
        });
    }
}

#[test]
fn a_snapshot_that_heals_beside_a_lost_pack_is_trusted_again_only_if_that_returns() {
    for returns in [true, false] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let other = cluster.enrol("other").await;
            let hit = [host.back_up(&Tree::of([1])).await?, other.back_up(&Tree::of([2])).await?];
            let packs = [pack_of(cluster, &host, 1).await?, pack_of(cluster, &other, 2).await?];
            let _finding: Vec<_> = (0..16).map(|_| cluster.world.stop_at("store.found")).collect();
            let admin = &cluster.admin.ledger;
            admin.submit(Command::MarkLost(packs.into())).await?;
            until_damaged_are(cluster, &hit).await;
            admin.submit(Command::MarkFound(vec![packs[0]])).await?;
            until_damaged_are(cluster, &hit[1..]).await;
            assert!(cluster.ledger().snapshots().is_distrusted(hit[0]));
            if !returns {
                cluster.forget(vec![hit[1]]).await?;
                cluster.collect().await?;
                assert!(!cluster.ledger().packs().is_live(packs[1]));
            }
            admin.submit(Command::MarkFound(vec![packs[1]])).await?;
            until_damaged_are(cluster, &[]).await;
            assert_eq!(cluster.ledger().snapshots().unverified().count(), usize::from(!returns));
            Ok(())
        });
    }
}

#[test]
fn an_election_puts_no_parent_in_doubt() {
    scenario(Blueprint::new(12), async |cluster, host| {
        host.back_up(&Tree::of(0..40)).await?;
        for _ in 0..5 {
            // The other nodes hear of the new leader late, so the host asks before they have reported.
            let (leader, mut elected) = (cluster.leader().unwrap(), cluster.world.stop_at("ledger.elected"));
            let (voters, mut followers) =
                (cluster.admin.ledger.ask(GetStatus).await?.voters, cluster.machines());
            followers.retain(|machine| !voters.contains(&machine.id));
            leader.process.pause();
            followers.iter().for_each(|machine| machine.process.pause());
            timeout(SECOND * 10, elected.reached()).await.expect("another voter takes over");
            drop(elected);
            let resume = async {
                sleep(SECOND / 2).await;
                cluster.machines().iter().for_each(|machine| machine.process.resume());
            };
            assert!(tokio::join!(biased; trusts_parent(&host), resume).0?);
            cluster.until_healthy().await;
        }
        Ok(())
    });
}

#[test]
fn groups_in_doubt_concern_only_the_hosts_that_have_packs_in_them() {
    let mut blueprint = Blueprint::new(12);
    blueprint.settings.code = "1+1".parse().unwrap();
    scenario(blueprint, async |cluster, _| {
        let mut hosts = Vec::new();
        for number in 0..8 {
            let (host, tree) = (cluster.enrol(&format!("host{number}")).await, Tree::of([number]));
            hosts.push((host.back_up(&tree).await?, host, tree));
        }
        sleep(SECOND * 120).await;
        let (ledger, voters) = (cluster.ledger(), cluster.admin.ledger.ask(GetStatus).await?.voters);
        let groups = ledger.packs().groups().filter_map(|id| ledger.map().group(id));
        let mut away = groups.map(|group| Vec::from_iter(group.nodes())).filter(|nodes| {
            let of_segments =
                ledger.segments().iter().filter_map(|segment| ledger.map().group(segment.object.group));
            !nodes.iter().any(|node| voters.contains(node))
                && !of_segments.into_iter().any(|group| group.nodes().all(|node| nodes.contains(&node)))
        });
        switch_off(cluster, &away.next().expect("some group has only packs")).await;
        let mut trusting = 0;
        for (snapshot, host, tree) in &hosts {
            if trusts_parent(host).await? {
                trusting += 1;
                host.restore(*snapshot, tree).await?;
                timeout(SECOND * 2, host.back_up(tree)).await.expect("it waits for no node")?;
            }
        }
        assert!((4..8).contains(&trusting), "{trusting}");
        Ok(())
    });
}

#[test]
fn a_damaged_parent_voids_the_cache() {
    scenario(Blueprint::new(3), async |cluster, host| {
        host.back_up(&Tree::of(0..100)).await?;
        let damaged = host.back_up(&Tree::of(100..101)).await?;
        cluster.admin.ledger.submit(Command::Reject(vec![pack_of(cluster, &host, 100).await?])).await?;
        until_damaged_are(cluster, &[damaged]).await;
        let before = host.drive.used_bytes();
        host.back_up(&Tree::of(200..201)).await?;
        assert!(host.drive.used_bytes() < before);
        Ok(())
    });
}

/// A snapshot of folders within one another, so that its mark takes many waves.
async fn commit_chain(host: &Host, depth: usize) -> Result<SnapshotId> {
    let ((_process, connection), paths) = (host.connect(), vec![b"/deep".to_vec()]);
    let session = Session::open(&connection, host.keys, Options::new(host.keys.source(&paths))).await?;
    let mut root = None;
    for _ in 0..depth {
        let folder = Chunk::tree(&host.keys, Vec::from_iter(root), "folder".into());
        root = Some(folder.reference);
        session.store(vec![folder.into()]).await?;
    }
    let root = root.expect("it has a folder");
    session.commit(&Details { root, paths, tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 }).await
}

/// A known issue.
#[test]
#[should_panic = "open bug assessment-starts-over-after-fault"]
fn an_assessment_keeps_its_marks_when_a_node_restarts() {
    scenario(Blueprint::new(6), async |cluster, host| {
        commit_chain(&host, 12).await?;
        let hit = host.back_up(&Tree::of([8])).await?;
        let waves = || cluster.world.steps().get("collect.marking").copied().unwrap_or(0);
        let lose = async |file| {
            cluster.admin.ledger.submit(Command::Reject(vec![pack_of(cluster, &host, file).await?])).await
        };
        let other = host.back_up(&Tree::of([208])).await?;
        lose(8).await?;
        until_damaged_are(cluster, &[hit]).await;
        let undisturbed = waves();
        assert!(undisturbed > 1, "{undisturbed}");

        let stops = Vec::from_iter((0..undisturbed).map(|_| cluster.world.stop_at("collect.marking")));
        lose(208).await?;
        for (number, mut stop) in (1..).zip(stops) {
            stop.reached().await;
            if number == undisturbed {
                // It is no voter, so the leader goes on.
                cluster.restart(NodeId(6));
            }
        }
        until_damaged_are(cluster, &[hit, other]).await;
        let repeated = waves() - 2 * undisturbed;
        assert!(
            repeated < undisturbed,
            "open bug assessment-starts-over-after-fault: {repeated} of {undisturbed} waves"
        );
        Ok(())
    });
}
