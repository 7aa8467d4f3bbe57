//! Rule 27: shards that are wrong under sound checksums.

use std::time::Duration;

use cairn_core::{NodeId, ObjectRef, Result, SnapshotId};
use cairn_ledger::{Command, slowness::Part};
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree};
use cairn_store_client::messages::Parity;
use cairn_world::Link;
use tokio::time::sleep;

use crate::collection::{places, scenario};

const FILES: [u64; 3] = [8, 16, 32];

/// Backs up `FILES` with a wrong shard in `slot`. Returns their pack too.
async fn miscode(cluster: &TestCluster, host: &Host, slot: u8) -> Result<(SnapshotId, ObjectRef)> {
    let snapshot = cluster.with_wrong_shards(slot, host.back_up(&Tree::of(FILES))).await?;
    let pack = places(cluster, Tree::file(&host.keys, FILES[0]).id()).await?[0].pack;
    assert!(!agrees(cluster, pack).await);
    Ok((snapshot, pack))
}

async fn reuse(cluster: &TestCluster, name: &str) -> Result<(Host, SnapshotId)> {
    let host = cluster.enrol(name).await;
    let backup = host.start_backup(Backup { verify_reuse: true, ..Tree::of(FILES).into() }).1;
    Ok((host, backup.await.expect("nothing kills it")?))
}

async fn agrees(cluster: &TestCluster, pack: ObjectRef) -> bool {
    cluster.admin.objects.read_variants(pack, 0..pack.len).await.expect("enough nodes are up").len() == 1
}

fn holder(cluster: &TestCluster, pack: ObjectRef, slot: usize) -> NodeId {
    cluster.ledger().map().group(pack.group).expect("it exists").slots[slot].node
}

async fn stop(cluster: &TestCluster, node: NodeId) {
    cluster.machine(node).process.crash();
    cluster.until("the node is marked down", async || !cluster.ledger().map().is_up(node)).await;
}

fn empty(cluster: &TestCluster, node: NodeId) {
    cluster.machine(node).process.crash();
    cluster.machine(node).drive.wipe();
    cluster.restart(node);
}

fn reads(cluster: &TestCluster) -> usize {
    cluster.world.net().calls().get("store.read_for_repair").copied().unwrap_or(0)
}

#[test]
fn wrong_parity_is_mended_once_before_a_second_host_relies_on_it() {
    for slot in [4, 5] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (_, pack) = miscode(cluster, &host, slot).await?;
            let (second, snapshot) = reuse(cluster, "second").await?;
            assert!(agrees(cluster, pack).await);
            let before = reads(cluster);
            reuse(cluster, "third").await?;
            assert_eq!(reads(cluster), before);
            assert_eq!(places(cluster, Tree::file(&host.keys, FILES[0]).id()).await?.len(), 1);
            for slot in [0, 1] {
                stop(cluster, holder(cluster, pack, slot)).await;
            }
            second.restore(snapshot, &Tree::of(FILES)).await
        });
    }
}

#[test]
fn parity_on_a_slow_node_is_mended_before_a_second_host_relies_on_it() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (_, pack) = miscode(cluster, &host, 5).await?;
        let slow = cluster.machine(holder(cluster, pack, 5));
        let link = Link { bytes_per_second: 10_000_000, delay: Duration::from_millis(50) };
        cluster.world.net().set_link(slow.process.name(), link);
        cluster.admin.ledger.submit(Command::SetSlow { node: slow.id, part: Some(Part::Link) }).await?;
        cluster.until("it is marked slow", async || cluster.ledger().map().is_slow(slow.id)).await;
        let (second, snapshot) = reuse(cluster, "second").await?;
        for slot in [0, 1] {
            stop(cluster, holder(cluster, pack, slot)).await;
        }
        second.restore(snapshot, &Tree::of(FILES)).await
    });
}

#[test]
fn a_pack_is_not_compared_again_whichever_of_its_nodes_is_slow() {
    scenario(Blueprint::new(6), async |cluster, host| {
        host.back_up(&Tree::of(FILES)).await?;
        reuse(cluster, "second").await?;
        let before = reads(cluster);
        for slow in cluster.machines() {
            cluster.admin.ledger.submit(Command::SetSlow { node: slow.id, part: Some(Part::Link) }).await?;
            reuse(cluster, &format!("beside{}", slow.id)).await?;
            cluster.admin.ledger.submit(Command::SetSlow { node: slow.id, part: None }).await?;
        }
        assert_eq!(reads(cluster), before);
        Ok(())
    });
}

#[test]
fn parity_on_a_node_that_was_down_is_verified_when_it_returns() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (_, pack) = miscode(cluster, &host, 5).await?;
        stop(cluster, holder(cluster, pack, 5)).await;
        reuse(cluster, "second").await?;
        cluster.restart(holder(cluster, pack, 5));
        cluster.until_healthy().await;
        cluster.until("the parity is mended", async || agrees(cluster, pack).await).await;
        Ok(())
    });
}

#[test]
fn a_pack_whose_shards_have_no_majority_is_rejected_untouched_and_still_restores() {
    // A wrong data shard, the only parity shard, and a plain copy.
    for (nodes, code, slot) in [(6, "4+2", 0), (3, "2+1", 2), (3, "1+2", 1)] {
        let mut blueprint = Blueprint::new(nodes);
        blueprint.settings.code = code.parse().unwrap();
        scenario(blueprint, async |cluster, host| {
            let (snapshot, pack) = miscode(cluster, &host, slot).await?;
            host.restore(snapshot, &Tree::of(FILES)).await?;
            assert_eq!(cluster.admin.objects.verify_parity(pack, true).await?, Parity::Disputed);
            cluster.until("it is rejected", async || !cluster.ledger().packs().is_offered(pack.id)).await;
            assert!(!agrees(cluster, pack).await);
            host.restore(snapshot, &Tree::of(FILES)).await
        });
    }
}

#[test]
fn a_restore_goes_round_wrong_parity_while_a_node_is_down() {
    for slot in [4, 5] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (snapshot, pack) = miscode(cluster, &host, slot).await?;
            stop(cluster, holder(cluster, pack, 0)).await;
            host.restore(snapshot, &Tree::of(FILES)).await
        });
    }
}

#[test]
fn repair_builds_the_right_shard_or_none() {
    for (nodes, code, slot) in [(6, "4+2", 4), (6, "4+2", 5), (6, "3+3", 3), (6, "3+3", 4), (6, "3+3", 5)] {
        let mut blueprint = Blueprint::new(nodes);
        blueprint.settings.code = code.parse().unwrap();
        scenario(blueprint, async |cluster, host| {
            let (snapshot, pack) = miscode(cluster, &host, slot).await?;
            empty(cluster, holder(cluster, pack, 0));
            sleep(Duration::from_secs(60)).await;
            let shards = cluster.admin.objects.count_shards(&[pack], true).await?[0];
            // With two parity shards left, the right one outvotes nothing. With three, two agree.
            let has_majority = code == "3+3";
            assert_eq!(shards.is_complete(), has_majority);
            assert_eq!(cluster.is_healthy().await, has_majority);
            assert_eq!(cluster.ledger().packs().is_offered(pack.id), has_majority);
            assert!(!cluster.ledger().packs().may_be_found(pack.id));
            if has_majority {
                assert_eq!(cluster.admin.objects.verify_parity(pack, true).await?, Parity::Agrees);
                assert!(agrees(cluster, pack).await);
            }
            host.restore(snapshot, &Tree::of(FILES)).await
        });
    }
}

#[test]
fn collection_carries_no_bytes_forward_from_wrong_parity() {
    for slot in [4, 5] {
        scenario(Blueprint::new(6), async |cluster, host| {
            let (old, pack) = miscode(cluster, &host, slot).await?;
            let tree = Tree::of([FILES[0]]);
            let snapshot = host.back_up(&tree).await?;
            cluster.forget(vec![old]).await?;
            let node = holder(cluster, pack, 0);
            stop(cluster, node).await;
            // It may fail, or leave the pack alone.
            let _ = cluster.collect().await;
            cluster.restart(node);
            host.restore(snapshot, &tree).await
        });
    }
}

#[test]
fn collection_keeps_and_rejects_a_pack_with_a_wrong_data_shard() {
    for (nodes, code, slot) in [(6, "4+2", 0), (3, "2+1", 0)] {
        let mut blueprint = Blueprint::new(nodes);
        blueprint.settings.code = code.parse().unwrap();
        scenario(blueprint, async |cluster, host| {
            let (old, pack) = miscode(cluster, &host, slot).await?;
            let mut files = Vec::new();
            for file in FILES {
                files.push((places(cluster, Tree::file(&host.keys, file).id()).await?[0].offset, file));
            }
            let tree = Tree::of(files.into_iter().min().map(|(_, first)| first));
            let snapshot = host.back_up(&tree).await?;
            cluster.forget(vec![old]).await?;
            assert!(cluster.collect().await?.packs_unreadable > 0);
            let packs = cluster.ledger().packs().clone();
            assert!(packs.is_live(pack.id) && !packs.is_offered(pack.id));
            host.restore(snapshot, &tree).await
        });
    }
}

/// The assessment pins every snapshot that was listed when it began. An admin who forgets the damaged one and collects at
/// once must still get a healthy cluster.
#[test]
fn a_collection_that_is_asked_for_during_an_assessment_frees_what_was_forgotten_meanwhile() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (snapshot, pack) = miscode(cluster, &host, 0).await?;
        let mut stop = cluster.world.stop_at("collect.assessed");
        assert_eq!(cluster.admin.objects.verify_parity(pack, true).await?, Parity::Disputed);
        stop.reached().await;
        cluster.forget(vec![snapshot]).await?;
        let end_assessment = async {
            sleep(Duration::from_secs(20)).await;
            drop(stop);
        };
        tokio::join!(biased; cluster.collect(), end_assessment).0?;
        assert!(!cluster.ledger().packs().is_live(pack.id));
        cluster.until_healthy().await;
        Ok(())
    });
}

#[test]
fn the_scrub_comes_back_to_a_pack_whose_wrong_parity_was_on_a_node_that_was_down() {
    let configure = |config: &mut cairn_node::Config| config.store.scrub_period = Duration::from_secs(20_000);
    scenario(
        Blueprint { configure: std::sync::Arc::new(configure), ..Blueprint::new(6) },
        async |cluster, host| {
            let (_, pack) = miscode(cluster, &host, 4).await?;
            let [first, wrong] = [0, 4].map(|slot| holder(cluster, pack, slot));
            stop(cluster, wrong).await;
            // A lap takes the last volume of the one before for new in any case, and each start begins another.
            cluster.restart(first);
            sleep(Duration::from_secs(5)).await;
            host.back_up(&Tree::of((5..11).map(|file| file * 8))).await?;
            sleep(Duration::from_secs(1500)).await;
            cluster.restart(first);
            cluster.restart(wrong);
            cluster
                .until("it is mended", async || cluster.is_healthy().await && agrees(cluster, pack).await)
                .await;
            Ok(())
        },
    );
}

#[test]
fn the_scrub_mends_wrong_parity_in_a_pack_that_no_other_host_reuses() {
    let configure = |config: &mut cairn_node::Config| config.store.scrub_period = Duration::from_secs(86_400);
    scenario(
        Blueprint { configure: std::sync::Arc::new(configure), ..Blueprint::new(6) },
        async |cluster, host| {
            let (snapshot, pack) = miscode(cluster, &host, 4).await?;
            cluster.until("it is mended", async || agrees(cluster, pack).await).await;
            [0, 5].into_iter().for_each(|slot| empty(cluster, holder(cluster, pack, slot)));
            cluster.until_healthy().await;
            host.restore(snapshot, &Tree::of(FILES)).await
        },
    );
}

#[test]
fn no_survey_waits_for_a_node_that_is_marked_down() {
    scenario(Blueprint::new(6), async |cluster, host| {
        host.back_up(&Tree::of(FILES)).await?;
        let pack = places(cluster, Tree::file(&host.keys, 8).id()).await?[0].pack;
        // Its heartbeats keep the map current.
        let _lease =
            cairn_ledger_client::Lease::open(&cluster.admin.ledger, cairn_ledger::Role::Maintenance).await?;
        let mut stop = cluster.world.stop_at("store.verifying");
        let objects = cluster.admin.objects.clone();
        let survey = cluster.admin.env.spawn(async move { objects.count_shards(&[pack], true).await });
        let stuck = stop.reached().await;
        let machine = cluster.machines().into_iter().find(|it| it.process.name() == stuck.name()).unwrap();
        machine.drive.hang_until(tokio::time::Instant::now() + Duration::from_secs(3600));
        let counts = tokio::time::timeout(Duration::from_secs(120), survey).await.expect("it ends")?;
        assert_eq!((counts[0].sound, counts[0].silent), (5, 1));
        Ok(())
    });
}

#[test]
fn no_comparison_waits_for_a_node_that_hangs_and_is_marked_down() {
    // It is the node that is asked to compare, or one whose copy that node reads.
    for slot in 0..3 {
        scenario(Blueprint { disks: 1, ..Blueprint::new(6) }, async |cluster, host| {
            // So small a pack is read from its copy on the SSD.
            host.back_up(&Tree::of([1])).await?;
            let pack = places(cluster, Tree::file(&host.keys, 1).id()).await?[0].pack;
            let hung = holder(cluster, pack, slot);
            // Its heartbeats keep the map current.
            let _lease =
                cairn_ledger_client::Lease::open(&cluster.admin.ledger, cairn_ledger::Role::Maintenance)
                    .await?;
            let began = tokio::time::Instant::now();
            cluster.machine(hung).drive.hang_until(began + Duration::from_secs(3600));
            assert_eq!(cluster.admin.objects.verify_parity(pack, true).await?, Parity::Agrees);
            // It has waited for that node, and until it was marked down.
            assert!((6..55).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
            Ok(())
        });
    }
}

#[test]
#[should_panic = "open bug wrong-parity-passes-until-scrubbed"]
fn a_cluster_with_wrong_parity_is_not_healthy_even_before_the_scrub() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (_, pack) = miscode(cluster, &host, 4).await?;
        sleep(Duration::from_secs(60)).await;
        let is_truthful = !cluster.is_healthy().await || agrees(cluster, pack).await;
        assert!(is_truthful, "open bug wrong-parity-passes-until-scrubbed");
        Ok(())
    });
}

#[test]
fn the_other_shards_are_found_after_they_have_moved() {
    scenario(Blueprint::new(6), async |cluster, host| {
        host.back_up(&Tree::of(FILES)).await?;
        let pack = places(cluster, Tree::file(&host.keys, FILES[0]).id()).await?[0].pack;
        let idle = cluster.reconnected();
        assert!(agrees(&idle, pack).await);
        for node in [3, 4, 5].map(|slot| holder(cluster, pack, slot)) {
            let added = cluster.add_node().await?;
            cluster.until("it has joined", async || cluster.ledger().map().is_active(added)).await;
            cluster.admin.ledger.submit(Command::Drain(node)).await?;
            cluster.until("it has left", async || cluster.ledger().map().members().count() == 6).await;
        }
        assert!(agrees(&idle, pack).await);
        Ok(())
    });
}
