//! More nodes are away than the code bears (rule 21).

use cairn_client::{Options, Session};
use cairn_core::{NodeId, SourceId};
use cairn_ledger_policy::Assess;
use cairn_node::INDEX_FOLDER;
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree, World};
use tokio::time::sleep;

use super::{MINUTE, each_seed, first, ms};

/// Nine nodes, and a host with one snapshot of `tree`.
pub async fn backed_up(world: &World, tree: &Tree) -> (TestCluster, Host) {
    let cluster = TestCluster::start(world, Blueprint::new(9)).await;
    let host = cluster.enrol("web1").await;
    host.back_up(tree).await.unwrap();
    (cluster, host)
}

/// Three nodes with shards of one 4+2 pack. At most two of them vote, so the ledger goes on without them.
pub async fn one_too_many(cluster: &TestCluster) -> Vec<NodeId> {
    let (ledger, status) = (cluster.ledger(), first(cluster, MINUTE, |_| true).await.unwrap());
    let mut groups = ledger.packs().groups().filter_map(|group| ledger.map().group(group));
    let mut nodes: Vec<_> = groups.find(|group| group.data_shards == 4).unwrap().nodes().collect();
    // A pack's header is at its end, and so in the last data shard. The root is the last of its trees.
    let has_end = nodes[3];
    nodes.sort_by_key(|&node| (node != has_end, status.voters.contains(&node)));
    nodes[..3].to_vec()
}

pub async fn switch_off(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.machine(node).process.lose_power());
    let are_down = async || nodes.iter().all(|&node| !cluster.ledger().map().node(node).unwrap().up);
    cluster.until("the nodes are marked down", are_down).await;
}

#[test]
fn a_backup_uploads_again_what_its_parent_its_cache_or_the_index_has_on_nodes_that_are_down() {
    each_seed(10, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        // It has neither a parent nor a cache.
        let newcomer = cluster.enrol("web2").await;
        switch_off(&cluster, &one_too_many(&cluster).await).await;
        let host = world.dice().pick([host, newcomer]).unwrap();
        let snapshot = host.back_up(&tree).await.unwrap();
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_stream_waits_out_an_outage_of_several_leases_but_not_a_lasting_one() {
    for (outage, is_saved) in [(MINUTE * 2, true), (MINUTE * 6, false)] {
        each_seed(1, async |world| {
            let tree = Tree::of(0..20);
            let (cluster, host) = backed_up(&world, &tree).await;
            let (away, mut stop) = (one_too_many(&cluster).await, world.stop_at("backup.record_stored"));
            let (_process, outcome) = host.start_backup(Backup { is_stream: true, ..tree.clone().into() });
            stop.reached().await;
            switch_off(&cluster, &away).await;
            drop(stop);
            sleep(outage).await;
            away.iter().for_each(|&node| cluster.restart(node));
            let saved = outcome.await.unwrap();
            assert_eq!(saved.is_ok(), is_saved, "{saved:?}");
            if let Ok(snapshot) = saved {
                host.restore(snapshot, &tree).await.unwrap();
            }
        });
    }
}

#[test]
fn a_shard_on_a_node_that_only_the_host_can_reach_does_not_count() {
    each_seed(6, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        let [emptied, dead, cut_off] = one_too_many(&cluster).await[..] else { unreachable!() };
        let names = |is_cut_off: bool| -> Vec<_> {
            let nodes = cluster.ledger().map().nodes.clone().into_iter();
            nodes.filter(|node| (node.id == cut_off) == is_cut_off).map(|node| node.spec.address).collect()
        };
        world.net().partition(&names(true), &names(false));
        switch_off(&cluster, &[emptied, dead]).await;
        cluster.until("it is marked down", async || !cluster.ledger().map().node(cut_off).unwrap().up).await;
        cluster.machine(emptied).drive.wipe();
        cluster.restart(emptied);
        cluster.until("it is back", async || cluster.ledger().map().node(emptied).unwrap().up).await;
        sleep(ms(3000)).await;
        let snapshot = host.back_up(&tree).await.unwrap();
        cluster.machine(cut_off).process.lose_power();
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_backup_heeds_what_the_status_has_found_before_the_nodes_are_marked_down() {
    let checked = std::cell::Cell::new(0);
    each_seed(6, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        cluster.until_healthy().await;
        let leader = cluster.leader().unwrap().id;
        let away = one_too_many(&cluster).await;
        if away.contains(&leader) {
            return;
        }
        away.iter().for_each(|&node| cluster.machine(node).process.crash());
        assert!(!cluster.is_healthy().await);
        let doubts = cluster.admin.ledger.ask(cairn_ledger::messages::GetDoubts(Vec::new())).await.unwrap();
        assert!(doubts.touch_stored_data);
        let snapshot = host.back_up(&tree).await.unwrap();
        host.restore(snapshot, &tree).await.unwrap();
        checked.set(checked.get() + 1);
    });
    assert_ne!(checked.get(), 0, "the leader was among the three in every seed");
}

#[test]
fn no_margin_counts_a_node_that_has_just_died() {
    each_seed(3, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        cluster.enrol("web1").await.back_up(&Tree::of(0..20)).await.unwrap();
        let status = first(&cluster, MINUTE, |status| status.is_healthy()).await.unwrap();
        let followers = status.voters.iter().filter(|&&voter| voter != status.leader);
        for (&voter, left) in followers.zip([1, 0]) {
            cluster.machine(voter).process.crash();
            let status = first(&cluster, MINUTE, |_| true).await.unwrap();
            assert_eq!(
                [status.ledger_margin(), status.margin()].map(|margin| margin.unwrap().nodes),
                [left; 2]
            );
            tokio::time::sleep(MINUTE / 6).await;
        }
    });
}

#[test]
fn snapshots_are_whole_again_soon_after_a_long_outage_of_disks() {
    each_seed(3, async |world| {
        let cluster = TestCluster::start(&world, Blueprint { disks: 1, ..Blueprint::new(1) }).await;
        cluster.enrol("web1").await.back_up(&Tree::of(0..20)).await.unwrap();
        let (ledger, disk) = (&cluster.admin.ledger, cluster.machine(NodeId(1)).disks[0].clone());
        let packs = Vec::from_iter(cluster.ledger().packs().iter().map(|(pack, _)| pack));
        // The assessment sees the loss, and then takes as long as the outage.
        let mut stop = world.stop_at("collect.marking");
        disk.set_mounted(false);
        ledger.submit(cairn_ledger::Command::MarkLost(packs)).await.unwrap();
        stop.reached().await;
        tokio::time::sleep(MINUTE * 5).await;
        disk.set_mounted(true);
        cluster.until("the packs are found", async || cluster.ledger().packs().lost().is_empty()).await;
        drop(stop);
        tokio::time::sleep(MINUTE).await;
        assert!(cluster.ledger().snapshots().damaged().is_empty());
    });
}

#[test]
fn a_backup_that_loses_its_packs_midway_makes_another_pass_unless_the_nodes_soon_return() {
    each_seed(12, async |world| {
        let (cluster, old_host) = backed_up(&world, &Tree::of(0..20)).await;
        let host = world.dice().pick([old_host, cluster.enrol("web2").await]).unwrap();
        let (away, tree, passes) = (one_too_many(&cluster).await, Tree::of(0..20), host.passes());
        let mut stop = world.stop_at("backup.record_stored");
        let (_process, backup) = host.start_backup(Backup::from(tree.clone()));
        stop.reached().await;
        switch_off(&cluster, &away).await;
        drop(stop);
        let do_return = world.dice().chance(0.5);
        if do_return {
            sleep(ms(500)).await;
            away.iter().for_each(|&node| cluster.restart(node));
        }
        let snapshot = backup.await.unwrap().unwrap();
        assert_eq!(host.passes() - passes, if do_return { 1 } else { 2 });
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn asking_whether_the_chunks_of_a_parent_are_still_there_downloads_none() {
    each_seed(1, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        cluster.until_healthy().await;
        let folders = tree.folders(&host.keys).into_iter();
        let chunks: Vec<_> = folders.flat_map(|(folder, files)| files.into_iter().chain([folder])).collect();
        let references: Vec<_> = chunks.iter().map(|chunk| chunk.reference).collect();
        let (_process, connection) = host.connect();
        let options = Options { verify_reuse: true, ..Options::new(SourceId(0)) };
        let session = Session::open(&connection, host.keys, options).await.unwrap();
        // The index servers load their segments when they are first asked.
        session.holds(&references).await.unwrap();
        let reads = world.net().calls()["store.read"];
        assert_eq!(session.holds(&references).await.unwrap(), vec![true; references.len()]);
        assert_eq!(world.net().calls()["store.read"], reads);
    });
}

/// No index server can load the older segment, and so none can say that it knows every copy of a chunk.
#[test]
fn a_backup_restores_while_part_of_the_index_is_on_nodes_that_are_down() {
    restore_without_a_segment(false);
}

#[test]
fn it_restores_also_if_the_index_servers_are_down_too() {
    restore_without_a_segment(true);
}

fn restore_without_a_segment(without_servers: bool) {
    each_seed(10, async move |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        let voters = first(&cluster, MINUTE, |_| true).await.unwrap().voters;
        let mut file = 100;
        let away = loop {
            let ledger = cluster.ledger();
            let groups =
                ledger.segments().iter().filter_map(|segment| ledger.map().group(segment.object.group));
            let mut holders = groups.map(|group| group.nodes().collect::<Vec<_>>());
            if let Some(nodes) = holders.find(|nodes| !nodes.iter().any(|node| voters.contains(node))) {
                break nodes;
            }
            file += 1;
            host.back_up(&Tree::of((0..20).chain([file]))).await.unwrap();
        };
        switch_off(&cluster, &away).await;
        for machine in cluster.machines().into_iter().filter(|machine| !away.contains(&machine.id)) {
            machine.process.crash();
            let tables = machine.drive.files().into_iter().filter(|(path, _)| path.starts_with(INDEX_FOLDER));
            tables.for_each(|(path, _)| machine.drive.lose_file(&path));
            cluster.restart(machine.id);
        }
        sleep(MINUTE).await;
        // Without two more nodes, only what is stored from now on can be read.
        let tree = if without_servers { Tree::of(200..220) } else { tree };
        let snapshot = host.back_up(&tree).await.unwrap();
        let (map, root) = (cluster.ledger().map().clone(), tree.folders(&host.keys)[0].0.id());
        let servers = map.index_servers(cairn_core::IdRange::of(&root, map.range_bits));
        assert!(!servers.is_empty());
        // If one of them leads, the other nodes pass the restore's requests on to it.
        for &server in servers.iter().filter(|_| without_servers) {
            let restorers = (1..100).map(|run| format!("{}.{run}", host.name));
            restorers.for_each(|process| world.net().cut(&process, &server.spec.address));
        }
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_backup_that_begins_as_the_cluster_restarts_waits_for_the_nodes_to_count_and_trusts_its_parent() {
    each_seed(3, async |world| {
        let (cluster, host) = backed_up(&world, &Tree::of(0..20)).await;
        let source = cluster.ledger().snapshots().kept().next().unwrap().record.source;
        cluster.machines().iter().for_each(|machine| machine.process.crash());
        let mut stops = [(); 9].map(|()| world.stop_at("store.counting"));
        cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));
        for stop in &mut stops {
            stop.reached().await;
        }
        let (_process, connection) = host.connect();
        let counting = async move {
            sleep(ms(5000)).await;
            drop(stops);
        };
        let (session, ()) =
            tokio::join!(Session::open(&connection, host.keys, Options::new(source)), counting);
        assert_eq!(session.unwrap().parent().unwrap().wholeness, cairn_ledger::Wholeness::Whole);
    });
}

/// The nodes are up, and their repair has yet to tell the ledger which packs are lost.
#[test]
fn a_backup_uploads_again_what_lay_on_disks_that_were_replaced() {
    each_seed(5, async |world| {
        let tree = Tree::of(0..20);
        let (cluster, host) = backed_up(&world, &tree).await;
        let emptied = one_too_many(&cluster).await;
        let _stops = [(); 3].map(|()| world.stop_at("store.counted_missing"));
        for &node in &emptied {
            cluster.machine(node).process.crash();
            cluster.machine(node).drive.wipe();
            cluster.restart(node);
        }
        let have_gaps = |status: &cairn_ledger::messages::Status| {
            emptied.iter().all(|node| status.reports.get(node).is_some_and(|report| report.has_gaps()))
        };
        first(&cluster, MINUTE, have_gaps).await.expect("the nodes count their shards");
        assert!(cluster.ledger().packs().lost().is_empty());
        let snapshot = host.back_up(&tree).await.unwrap();
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_node_gives_up_a_file_of_the_ledger_that_it_cannot_read_only_if_the_others_can_do_without_it() {
    for endings in [&["log"], &["snapshot"], &["identity"]] {
        crate::collection::scenario(Blueprint::new(3), async |cluster, host| {
            let (tree, machines) = (Tree::of(0..4), cluster.machines());
            let snapshot = host.back_up(&tree).await?;
            let set_aside = || {
                let files = machines.iter().flat_map(|machine| machine.drive.files());
                files.filter(|(path, _)| path.ends_with(".unreadable")).count()
            };
            machines.iter().for_each(|machine| machine.process.crash());
            machines[..2].iter().for_each(|machine| machine.drive.set_unreadable(endings));
            machines.iter().for_each(|machine| cluster.restart(machine.id));
            sleep(MINUTE).await;
            assert!(cluster.machine(machines[0].id).process.is_crashed() && set_aside() == 0);

            machines[1].drive.mend();
            machines[..2].iter().for_each(|machine| cluster.restart(machine.id));
            cluster.until_healthy().await;
            assert_eq!(set_aside(), 1);
            host.restore(snapshot, &tree).await
        });
    }
}

#[test]
fn a_node_that_cannot_read_its_log_does_not_wait_for_one_that_has_left() {
    crate::collection::scenario(Blueprint::new(3), async |cluster, host| {
        let tree = Tree::of(0..4);
        let snapshot = host.back_up(&tree).await?;
        let (left, new) = (NodeId(1), cluster.add_node().await?);
        cluster.until("it has joined", async || cluster.ledger().map().is_active(new)).await;
        cluster.until_healthy().await;
        cluster.admin.ledger.submit(cairn_ledger::Command::Drain(left)).await?;
        cluster.until("it is drained", async || cluster.ledger().map().members().count() == 3).await;
        // Until the others have written down that it has left, they must wait for it.
        host.back_up(&Tree::of(0..5)).await?;
        sleep(MINUTE).await;
        cluster.machines().iter().for_each(|machine| machine.process.crash());
        cluster.machine(NodeId(2)).drive.set_unreadable(&["log"]);
        [NodeId(2), NodeId(3), new].into_iter().for_each(|node| cluster.restart(node));
        cluster.until_healthy().await;
        host.restore(snapshot, &tree).await
    });
}

/// Of four nodes, the dead one doesn't vote. Of five it does, and the three others have every commit between them. Of three, it
/// may have the only other copy of one.
#[test]
fn a_node_that_cannot_read_its_log_waits_for_a_dead_member_only_if_a_commit_may_depend_on_it() {
    for nodes in [3, 4, 5] {
        crate::collection::scenario(Blueprint::new(nodes), async |cluster, host| {
            let tree = Tree::of(0..4);
            let snapshot = host.back_up(&tree).await?;
            let voters = cluster.admin.ledger.ask(cairn_ledger::messages::GetStatus).await?.voters;
            let mut machines = cluster.machines();
            machines.sort_by_key(|machine| !voters.contains(&machine.id));
            machines.iter().for_each(|machine| machine.process.crash());
            machines[0].drive.set_unreadable(&["log"]);
            machines[..nodes - 1].iter().for_each(|machine| cluster.restart(machine.id));
            sleep(MINUTE / 3).await;
            let is_set_aside =
                machines[0].drive.files().iter().any(|(path, _)| path.ends_with(".unreadable"));
            assert_eq!(is_set_aside, nodes > 3, "{nodes} nodes");
            if is_set_aside { host.restore(snapshot, &tree).await } else { Ok(()) }
        });
    }
}

#[test]
fn a_node_that_cannot_read_its_note_of_a_held_level_serves_and_holds_every_level() {
    crate::collection::scenario(Blueprint::new(3), async |cluster, _| {
        use cairn_core::Level;
        use cairn_ledger::level::{GetLevels, Hold};

        let (machine, env) = (cluster.machine(NodeId(2)), &cluster.admin.env);
        env.call(&machine.process.endpoint(), &Hold(Some(Level::NEWEST))).await?;
        machine.process.crash();
        machine.drive.set_unreadable(&["held-level"]);
        cluster.restart(machine.id);
        cluster.until_healthy().await;
        let levels = env.call(&cluster.machine(machine.id).process.endpoint(), &GetLevels).await?;
        assert_eq!(levels.support.held, Some(Level(u8::MAX)));
        env.call(&cluster.machine(machine.id).process.endpoint(), &Hold(None)).await
    });
}
