//! No node holds up collection for ever, whatever becomes of it.

use std::sync::Arc;

use cairn_ledger::{NodeState, SlotMove, messages::GetStatus, queries::ListAwaited};
use cairn_ledger_policy::Assess;
use tokio::time::timeout;

use super::*;

const LIMIT: Duration = Duration::from_secs(400);
const YEAR: Duration = Duration::from_secs(365 * 86_400);

async fn ended(what: &str, collection: impl Future<Output = Result<Progress>>) -> Result<Progress> {
    timeout(LIMIT, collection).await.unwrap_or_else(|_| panic!("collection never ends: {what}"))
}

/// Collects, and gives what the caller is told of nodes on the way.
async fn collect_with_news(cluster: &TestCluster) -> Result<String> {
    let (options, mut news) = (Options { grace: Some(Duration::ZERO), ..Options::default() }, String::new());
    let hear =
        |update: &cairn_collect::Update| news.extend(update.notices.iter().chain(&update.waits).cloned());
    ended("with news", cairn_collect::collect(&cluster.admin.ledger, options, hear)).await?;
    Ok(news)
}

async fn assert_collected(
    cluster: &TestCluster,
    host: &Host,
    (kept, tree): (SnapshotId, Tree),
) -> Result<()> {
    assert!(places_of_file(cluster, host, 160).await?.is_empty(), "the garbage is still there");
    host.restore(kept, &tree).await
}

/// The machine stays on, so it answers every call, but its replica hears of nothing after its removal.
#[test]
fn a_round_ends_though_a_drain_ends_at_any_of_its_steps() {
    for step in STEPS {
        scenario(Blueprint::new(12), async |cluster, host| {
            let kept = leave_garbage(cluster, &host).await?;
            let (mut stop, collection) = (cluster.world.stop_at(step), start_collection(cluster));
            stop.reached().await;
            // A drain that moves the round's own groups would end only after the round.
            let (ledger, leader) = (cluster.ledger(), cluster.leader().unwrap().id);
            let is_granted = |node| {
                ledger.writers().flat_map(|writer| &writer.groups).any(|group| group.slot_of(node).is_some())
            };
            let spare = (1..=12).map(NodeId).rfind(|&node| node != leader && !is_granted(node)).unwrap();
            cluster.admin.ledger.submit(Command::Drain(spare)).await?;
            let state = || cluster.ledger().map().node(spare).unwrap().state;
            cluster.until("the drain ends", async || state() == NodeState::Removed).await;
            drop(stop);
            ended(step, collection).await?;
            assert_collected(cluster, &host, kept).await
        });
    }
}

#[test]
fn a_round_ends_though_a_workers_ssd_hangs_at_any_step_and_the_status_names_it() {
    for step in STEPS {
        scenario(Blueprint::new(6), async |cluster, host| {
            let kept = leave_garbage(cluster, &host).await?;
            let (mut stop, collection) = (cluster.world.stop_at(step), start_collection(cluster));
            stop.reached().await;
            cluster.machine(MEMBER).process.set_work_delay(YEAR);
            drop(stop);
            sleep(Duration::from_secs(4)).await;
            let awaited = cluster.admin.ledger.ask(ListAwaited).await?;
            let mut names =
                awaited.iter().filter(|it| it.holds_up_collection).filter_map(|it| it.node.as_ref());
            assert!(names.any(|(name, _)| name == "node6"), "at {step}: {awaited:?}");
            ended(step, collection).await?;
            assert!(cluster.admin.ledger.ask(ListAwaited).await?.iter().all(|it| it.node.is_none()));
            assert_collected(cluster, &host, kept).await
        });
    }
}

#[test]
fn a_round_names_the_node_that_it_waits_for_to_its_caller() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let kept = leave_garbage(cluster, &host).await?;
        cluster.machine(MEMBER).process.set_work_delay(YEAR);
        let news = collect_with_news(cluster).await?;
        assert!(news.contains("node node6 to begin marking"), "{news}");
        assert_collected(cluster, &host, kept).await
    });
}

#[test]
fn rounds_end_though_one_nodes_disk_stays_full() {
    scenario(Blueprint { disks: 1, ..Blueprint::new(6) }, async |cluster, host| {
        let kept = leave_garbage(cluster, &host).await?;
        let disk = &cluster.machine(MEMBER).disks[0];
        disk.set_capacity(Some(0));
        collect_with_news(cluster).await?;
        assert_collected(cluster, &host, kept.clone()).await?;
        cluster.forget(vec![kept.0]).await?;
        collect_with_news(cluster).await?;
        assert_eq!(cluster.ledger().packs().count(), 0);
        Ok(())
    });
}

#[test]
fn a_round_leaves_out_nodes_that_cannot_reach_each_other_and_says_so() {
    for is_both_ways in [false, true] {
        scenario(Blueprint::new(8), async |cluster, host| {
            let kept = leave_garbage(cluster, &host).await?;
            cluster.world.net().cut("node7", "node8");
            if is_both_ways {
                cluster.world.net().cut("node8", "node7");
            }
            let news = collect_with_news(cluster).await?;
            assert!(news.contains("node node7 is left out") && !news.contains("node6 is left out"), "{news}");
            assert_collected(cluster, &host, kept).await
        });
    }
}

#[test]
fn a_round_in_a_large_cluster_probes_a_sample_and_still_gets_past_a_broken_path_outside_it() {
    const NODES: u32 = 30;
    scenario(Blueprint::new(NODES as _), async |cluster, host| {
        host.back_up(&Tree::of(0..1)).await?;
        collect_with_news(cluster).await?;
        let probes = cluster.world.net().calls()["ledger.try_link"];
        assert!(probes <= 12 * NODES as usize, "{probes}");

        let kept = leave_garbage(cluster, &host).await?;
        cluster.world.net().partition(&["node10"], &["node25"]);
        collect_with_news(cluster).await?;
        assert_collected(cluster, &host, kept).await
    });
}

/// The leader may move a slot to a node that has died, in the moment before it notices. The slot's old node still
/// serves every shard, but the map can't know that, and counts three slots of the group as away.
#[test]
fn a_round_outlives_a_rack_though_a_slot_has_just_moved_there() {
    let configure =
        |config: &mut cairn_node::Config| config.spec.domain = format!("rack{}", config.ledger.node.0 % 3);
    scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(9) }, async |cluster, host| {
        cluster
            .until("the racks are known", async || {
                cluster.ledger().map().members().all(|node| node.spec.domain.starts_with("rack"))
            })
            .await;
        cluster.until_healthy().await;
        let kept = leave_garbage(cluster, &host).await?;
        let (mut stop, collection) = (cluster.world.stop_at("collect.marking"), start_collection(cluster));
        stop.reached().await;
        assert_eq!(cluster.admin.ledger.ask(GetStatus).await?.margin().map(|bears| bears.domains), Some(1));

        let (ledger, leader) = (cluster.ledger(), cluster.leader().unwrap().id);
        let is_doomed = |node: &NodeId| node.0 % 3 == (leader.0 + 1) % 3;
        let rack: Vec<_> = ledger.map().members().map(|node| node.id).filter(is_doomed).collect();
        let mut groups = ledger.packs().groups().filter_map(|id| ledger.map().group(id));
        let group = groups.find(|group| group.data_shards == 4).unwrap();
        let (slot, from) = (0..).zip(group.nodes()).find(|(_, node)| !is_doomed(node)).unwrap();
        let to = *rack.iter().find(|&&node| group.slot_of(node).is_none()).unwrap();
        rack.iter().for_each(|&node| cluster.machine(node).process.crash());
        let moves = vec![SlotMove { group: group.id, slot, from: Some(from), to }];
        cluster.admin.ledger.submit(Command::MoveSlots(moves)).await?;
        cluster.until("the map doubts the group", async || cluster.ledger().has_data_out_of_reach()).await;
        drop(stop);
        ended("with a rack down", collection).await?;
        assert_collected(cluster, &host, kept).await
    });
}

#[test]
fn a_round_goes_round_a_path_that_loses_only_large_messages() {
    scenario(Blueprint::new(7), async |cluster, host| {
        let kept = leave_garbage(cluster, &host).await?;
        host.back_up(&Tree::of((0..8000).map(|file| Tree::FIRST_TINY_FILE + file))).await?;
        cluster.world.net().cut_large("node6", "node7");
        cluster.world.net().cut_large("node7", "node6");
        let news = collect_with_news(cluster).await?;
        assert!(news.contains("the path between it and node7 is broken"), "{news}");
        assert_collected(cluster, &host, kept).await
    });
}

#[test]
fn a_node_that_is_down_as_the_round_begins_is_named() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let kept = leave_garbage(cluster, &host).await?;
        crate::health::unreadable::switch_off(cluster, &[MEMBER]).await;
        let news = collect_with_news(cluster).await?;
        assert!(news.contains("node node6 is down, and keeps its shards"), "{news}");
        assert_collected(cluster, &host, kept).await
    });
}
