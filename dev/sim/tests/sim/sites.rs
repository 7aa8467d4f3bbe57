//! Two sites and a witness.

use std::{sync::Arc, time::Duration};

use cairn_core::{ErrorCode, NodeId, Principal};
use cairn_ledger::{
    Command, Counting, NodeSpec, SiteLoss, SlotMove,
    messages::{GetStatus, Status},
};
use cairn_ledger_client::LedgerClient;
use cairn_ledger_policy::Assess;
use cairn_recovery::Wish;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::{sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);

async fn start(world: &World, sizes: &[usize], code: &str) -> TestCluster {
    let mut blueprint = Blueprint::in_sites(sizes, code.parse().unwrap());
    let place = blueprint.configure.clone();
    blueprint.configure = Arc::new(move |config| {
        place(config);
        (config.store.evacuate_after, config.ledger.voter_patience) = (SECOND * 20, SECOND * 20);
    });
    let cluster = TestCluster::start(world, blueprint).await;
    cluster
        .until("all have told their sites", async || cluster.ledger().map().sites().len() == sizes.len())
        .await;
    for node in cluster.ledger().map().members() {
        world.net().set_site(&node.spec.name, node.spec.rack());
    }
    cluster.until_healthy().await;
    cluster
}

async fn status(cluster: &TestCluster) -> Status {
    cluster.admin.ledger.ask(GetStatus).await.unwrap()
}

fn nodes_of(cluster: &TestCluster, site: &str) -> Vec<NodeId> {
    cluster.ledger().map().members().filter(|node| node.spec.rack() == site).map(|node| node.id).collect()
}

fn witness(cluster: &TestCluster) -> NodeId {
    cluster.ledger().map().witnesses().next().unwrap().id
}

fn names(nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|node| format!("node{node}")).collect()
}

fn stop(cluster: &TestCluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.machine(node).process.lose_power());
}

async fn until_down(cluster: &TestCluster, nodes: &[NodeId]) {
    cluster
        .until("they are down", async || !nodes.iter().any(|&node| cluster.ledger().map().is_up(node)))
        .await;
}

fn slots_on(cluster: &TestCluster, nodes: &[NodeId]) -> usize {
    cluster
        .ledger()
        .map()
        .groups
        .iter()
        .flat_map(|group| group.nodes())
        .filter(|node| nodes.contains(node))
        .count()
}

/// Each site goes at the first moment at which the status says that it may.
#[test]
fn each_site_can_be_lost_in_turn_with_what_was_written_while_the_last_was_away() {
    for (sizes, code) in [([2, 2], "2+2"), ([3, 3], "3+3"), ([7, 3], "3+3")] {
        World::run(1, async |world| {
            let cluster = start(&world, &sizes, code).await;
            let host = cluster.enrol("web").await;
            let mut saved = vec![(host.back_up(&Tree::of(0..16)).await.unwrap(), Tree::of(0..16))];
            let third = format!("node{}", witness(&cluster));
            for (turn, site) in (1..).zip(["dc1", "dc2", "dc1", &third]) {
                while status(&cluster).await.loss_of_site(site) != SiteLoss::Borne {
                    assert!(world.elapsed() < MINUTE * 10, "{site} can never be lost");
                }
                let nodes = nodes_of(&cluster, site);
                stop(&cluster, &nodes);
                let work = async {
                    let tree = Tree::of(turn * 16..turn * 16 + 16);
                    saved.push((host.back_up(&tree).await.unwrap(), tree));
                    for (snapshot, tree) in &saved {
                        host.restore(*snapshot, tree).await.unwrap();
                    }
                };
                timeout(MINUTE, work).await.expect("backups and restores go on");
                if site != third {
                    let other = if site == "dc1" { "dc2" } else { "dc1" };
                    assert_eq!(status(&cluster).await.loss_of_site(other), SiteLoss::LosesData);
                }
                nodes.iter().for_each(|&node| cluster.restart(node));
            }
            cluster.until_healthy().await;
        });
    }
}

#[test]
fn the_larger_site_alone_neither_confirms_nor_recovers_though_it_has_most_voters() {
    World::run(1, async |world| {
        let cluster = start(&world, &[7, 3], "3+3").await;
        let (stranded, web) = (cluster.enrol("stranded").await, cluster.enrol("web").await);
        let (large, small) = (nodes_of(&cluster, "dc1"), nodes_of(&cluster, "dc2"));
        let rest = [&small[..], &[witness(&cluster)]].concat();
        let first = web.back_up(&Tree::of(0..8)).await.unwrap();
        sleep(SECOND).await;
        world.net().partition(&names(&large), &names(&small));
        let has_the_seats = async || status(&cluster).await.voters.iter().all(|voter| !small.contains(voter));
        stop(&cluster, &small);
        cluster.until("the larger site has four voters", has_the_seats).await;

        let side = [names(&large), vec!["stranded.*".into(), "rescuer.*".into()]].concat();
        world.net().partition(&side, &names(&rest));
        small.iter().for_each(|&node| cluster.restart(node));
        assert_eq!(stranded.back_up(&Tree::of(8..12)).await.unwrap_err().code, ErrorCode::TooFewNodes);
        let wish = || Wish { anew: true, gone: Vec::new() };
        assert_eq!(cluster.recover_with(wish()).await.unwrap_err().code, ErrorCode::TooFewNodes);

        // The smaller site and the witness are most. But an old disk would take the witness's seal away, and with it all that
        // keeps the larger site from confirming, so the admin must switch that site off.
        world.net().heal();
        world
            .net()
            .partition(&names(&large), &[names(&rest), vec!["web.*".into(), "rescuer.*".into()]].concat());
        let refusal = cluster.recover_with(wish()).await.unwrap_err();
        assert!(refusal.message.ends_with(&format!("--gone {}", names(&large).join(","))), "{refusal}");
        stop(&cluster, &large);
        assert_eq!(cluster.recover_with(Wish { anew: true, gone: names(&large) }).await, Ok(vec![]));
        web.restore(first, &Tree::of(0..8)).await.unwrap();
        web.back_up(&Tree::of(12..16)).await.unwrap();

        world.net().heal();
        large.iter().for_each(|&node| cluster.restart(node));
        sleep(SECOND * 5).await;
        assert_eq!(cluster.recover_with(wish()).await, Ok(vec![]));
        cluster.until("all count again", async || cluster.ledger().electorate().nodes.len() == 11).await;
    });
}

#[test]
fn a_witness_that_goes_back_to_an_old_disk_never_lets_two_ledgers_confirm() {
    World::run(1, async |world| {
        let cluster = start(&world, &[4, 3], "3+3").await;
        let (eastern, western) = (cluster.enrol("eastern").await, cluster.enrol("western").await);
        let (east, west, witness) = (nodes_of(&cluster, "dc1"), nodes_of(&cluster, "dc2"), witness(&cluster));
        stop(&cluster, &west);
        let has_the_seats = async || status(&cluster).await.voters.iter().all(|voter| !west.contains(voter));
        cluster.until("the east has four voters", has_the_seats).await;
        let image = cluster.machine(witness).drive.image();

        let east_side = [names(&east), vec!["eastern.*".into()]].concat();
        let west_side = [names(&west), vec!["western.*".into(), "rescuer.*".into()]].concat();
        let cut_witness_from = |side: &[String]| {
            world.net().heal();
            world.net().partition(&east_side, &west_side);
            world.net().partition(side, &names(&[witness]));
        };
        let confirms = async |host: &cairn_sim::Host| {
            matches!(timeout(MINUTE, host.back_up(&Tree::of(0..4))).await, Ok(Ok(_)))
        };
        cut_witness_from(&east_side);
        west.iter().for_each(|&node| cluster.restart(node));
        sleep(SECOND * 5).await;
        let recovery = cluster.recover_with(Wish::default()).await;
        let west_confirms = confirms(&western).await;

        stop(&cluster, &[witness]);
        cluster.machine(witness).drive.roll_back(&image);
        cut_witness_from(&west_side);
        cluster.restart(witness);
        assert_eq!((confirms(&eastern).await, west_confirms), (true, false));
        assert_eq!(recovery.unwrap_err().code, ErrorCode::TooFewNodes);
    });
}

#[test]
fn one_site_keeps_the_lead_if_only_the_link_between_the_sites_is_cut() {
    World::run(1, async |world| {
        let cluster = start(&world, &[4, 4], "3+3").await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..16));
        let leader = cluster.leader().unwrap().id;
        world.net().partition(&names(&nodes_of(&cluster, "dc1")), &names(&nodes_of(&cluster, "dc2")));
        for _ in 0..40 {
            sleep(SECOND).await;
            assert_eq!(cluster.leader().map(|machine| machine.id), Some(leader));
        }
        let snapshot = host.back_up(&tree).await.unwrap();
        host.restore(snapshot, &tree).await.unwrap();
        world.net().heal();
        cluster.until_healthy().await;
    });
}

#[test]
#[should_panic = "open bug restart-gives-lead-to-the-site-without-the-data"]
fn work_goes_on_if_the_leader_restarts_just_after_the_link_between_the_sites_was_cut() {
    World::run(1, async |world| {
        let cluster = start(&world, &[4, 4], "3+3").await;
        let (host, tree) = (cluster.enrol("web").await, Tree::of(0..16));
        let leader = cluster.leader().unwrap().id;
        world.net().partition(&names(&nodes_of(&cluster, "dc1")), &names(&nodes_of(&cluster, "dc2")));
        sleep(SECOND * 5).await;
        let snapshot = host.back_up(&tree).await.unwrap();
        stop(&cluster, &[leader]);
        cluster.restart(leader);
        sleep(SECOND * 10).await;
        let restored = timeout(MINUTE, host.restore(snapshot, &tree)).await;

        world.net().heal();
        cluster.until_healthy().await;
        host.restore(snapshot, &tree).await.unwrap();
        assert!(matches!(restored, Ok(Ok(()))), "open bug restart-gives-lead-to-the-site-without-the-data");
    });
}

#[test]
fn the_leaders_site_keeps_the_lead_if_the_leader_is_stopped_just_after_the_link_was_cut() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = start(&world, &[4, 4], "3+3").await;
            let (host, tree) = (cluster.enrol("web").await, Tree::of(0..16));
            let leader = cluster.leader().unwrap().id;
            world.net().partition(&names(&nodes_of(&cluster, "dc1")), &names(&nodes_of(&cluster, "dc2")));
            sleep(SECOND * 5).await;
            let snapshot = host.back_up(&tree).await.unwrap();
            cluster.stop(leader).await;
            cluster.restart(leader);
            timeout(MINUTE, host.restore(snapshot, &tree)).await.expect("work goes on").unwrap();
        });
    }
}

#[test]
fn a_witness_gets_no_slots_ranges_or_work_and_hands_the_lead_on() {
    World::run(1, async |world| {
        let cluster = start(&world, &[3, 2], "2+2").await;
        let (host, witness) = (cluster.enrol("web").await, witness(&cluster));
        let admin = &cluster.admin.ledger;
        admin.submit(Command::SplitRanges { bits: 3 }).await.unwrap();
        host.back_up(&Tree::of(0..16)).await.unwrap();
        cluster.collect().await.unwrap();
        let group = cluster.ledger().map().groups[0].clone();
        let step = SlotMove { group: group.id, slot: 0, from: Some(group.slots[0].node), to: witness };
        admin.submit(Command::MoveSlots(vec![step])).await.unwrap();
        assert_eq!(slots_on(&cluster, &[witness]), 0);
        let map = cluster.ledger().map().clone();
        let ranges = |nodes: &[NodeId]| {
            let mut all =
                Vec::from_iter(nodes.iter().flat_map(|&node| map.ranges_served_by(node)).map(|it| it.index));
            all.sort_unstable();
            all
        };
        let served =
            [nodes_of(&cluster, "dc1"), nodes_of(&cluster, "dc2"), vec![witness]].map(|nodes| ranges(&nodes));
        assert_eq!(served, [Vec::from_iter(0..8), Vec::from_iter(0..8), vec![]]);
        for machine in cluster.machines() {
            let calls = world.net().calls_by(machine.process.name()).into_keys();
            for (_, method) in calls.filter(|(to, _)| **to == format!("node{witness}")) {
                assert!(
                    ["raft.", "ledger.", "node."].iter().any(|part| method.starts_with(part)),
                    "{method}"
                );
            }
        }
        let spec = NodeSpec { is_witness: false, ..map.node(witness).unwrap().spec.clone() };
        assert!(admin.submit(Command::AddNode(spec)).await.unwrap_err().message.contains("witness = true"));

        // Only the witness can win an election while each other node reaches nobody else.
        let others = names(&Vec::from_iter(map.storage_nodes().map(|node| node.id)));
        let mut elected = world.stop_at("ledger.elected");
        world.net().partition(&others, &others);
        assert_eq!(elected.reached().await.principal(), Principal::Node(witness));
        world.net().heal();
        drop(elected);
        timeout(MINUTE, cluster.collect()).await.expect("another node takes the lead").unwrap();
        assert_ne!(status(&cluster).await.leader, witness);
    });
}

#[test]
fn a_site_that_is_away_is_not_rebuilt_unasked_but_a_single_node_is() {
    World::run(1, async |world| {
        let cluster = start(&world, &[4, 4], "2+2").await;
        cluster.enrol("web").await.back_up(&Tree::of(0..16)).await.unwrap();
        let site = nodes_of(&cluster, "dc2");
        let before = cluster.ledger().map().groups.clone();
        stop(&cluster, &site);
        sleep(MINUTE).await;
        assert_eq!(cluster.ledger().map().groups[..before.len()], before);

        let dead = *site.iter().find(|&&node| slots_on(&cluster, &[node]) > 0).unwrap();
        site.iter().filter(|&&node| node != dead).for_each(|&node| cluster.restart(node));
        cluster.until("its slots have moved", async || slots_on(&cluster, &[dead]) == 0).await;
    });
}

#[test]
fn what_is_written_while_the_smaller_site_lacks_a_node_survives_the_loss_of_the_larger() {
    World::run(1, async |world| {
        let cluster = start(&world, &[6, 3], "3+3").await;
        let (host, tree, voters) =
            (cluster.enrol("web").await, Tree::of(0..16), status(&cluster).await.voters);
        let mut down = nodes_of(&cluster, "dc2");
        down.retain(|node| !voters.contains(node));
        stop(&cluster, &down);
        until_down(&cluster, &down).await;
        let snapshot = host.back_up(&tree).await.unwrap();
        stop(&cluster, &nodes_of(&cluster, "dc1"));
        timeout(MINUTE, host.restore(snapshot, &tree)).await.unwrap().unwrap();
    });
}

#[test]
fn a_dead_witness_is_replaced_and_the_way_to_count_follows_it() {
    World::run(1, async |world| {
        let cluster = start(&world, &[5, 2], "2+2").await;
        let (old, admin): (_, &LedgerClient) = (witness(&cluster), &cluster.admin.ledger);
        let counting = || cluster.ledger().map().counting;
        assert!(admin.submit(Command::SetCounting(Counting::Nodes)).await.is_err(), "it would skip a step");
        stop(&cluster, &[old]);
        until_down(&cluster, &[old]).await;
        assert_eq!(status(&cluster).await.loss_of_site("dc2"), SiteLoss::StopsLedger);
        admin.change(vec![Command::Drain(old), Command::GiveUp(old)]).await.unwrap();
        cluster.until("nodes are counted", async || counting() == Counting::Nodes).await;

        let new = cluster.add_node().await.unwrap();
        cluster.until("it has joined", async || cluster.ledger().map().has_sites()).await;
        cluster.until_healthy().await;
        assert!(counting() == Counting::Sites && status(&cluster).await.voters.contains(&new));
        stop(&cluster, &nodes_of(&cluster, "dc1"));
        timeout(MINUTE, cluster.enrol("web")).await.unwrap();
    });
}

#[test]
fn the_status_says_what_a_layout_cannot_bear() {
    for (sizes, code, loss) in [([3, 3], "4+2", SiteLoss::LosesData), ([3, 1], "1+1", SiteLoss::StopsBackups)]
    {
        World::run(1, async |world| {
            let cluster = start(&world, &sizes, code).await;
            assert_eq!(status(&cluster).await.loss_of_site("dc1"), loss, "with nothing stored");
            cluster.enrol("web").await.back_up(&Tree::of(0..16)).await.unwrap();
            cluster.until_healthy().await;
            assert_eq!(status(&cluster).await.loss_of_site("dc1"), loss);
        });
    }
}

/// Enough large files for the nodes' own talk not to count.
fn large_tree() -> Tree {
    Tree::of((0..60).map(|file| file * 8))
}

/// The bytes that cross between the sites during `work`.
async fn crossing(world: &World, work: impl Future<Output = ()>) -> f64 {
    let before = world.net().bytes_between_sites();
    work.await;
    (world.net().bytes_between_sites() - before) as f64
}

async fn until_mended(cluster: &TestCluster, node: NodeId) {
    cluster.restart(node);
    sleep(SECOND).await;
    cluster.until_healthy().await;
}

fn lose_shards(cluster: &TestCluster, node: NodeId) {
    stop(cluster, &[node]);
    let drive = cluster.machine(node).drive;
    let paths = drive.files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.starts_with(cairn_node::STORE_FOLDER)).for_each(|path| drive.lose_file(&path));
}

#[test]
fn a_rebuilt_byte_crosses_once_between_two_sites_and_three_times_between_three() {
    for (sizes, code, most) in [(&[3, 3][..], "3+3", 1.1), (&[6, 6], "6+6", 1.1), (&[3, 3, 3], "6+3", 3.1)] {
        World::run(1, async |world| {
            let cluster = start(&world, sizes, code).await;
            let (host, tree, node) = (cluster.enrol("web").await, large_tree(), NodeId(3));
            let snapshot = host.back_up(&tree).await.unwrap();
            sleep(SECOND * 5).await;
            let held = status(&cluster).await.reports[&node].used_bytes as f64;
            lose_shards(&cluster, node);
            let ratio = crossing(&world, until_mended(&cluster, node)).await / held;
            println!("{code}: {ratio:.2} bytes crossed for each of the {held} that were rebuilt");
            assert!(ratio < most);
            stop(&cluster, &nodes_of(&cluster, "dc2"));
            host.restore(snapshot, &tree).await.unwrap();
        });
    }
}

#[test]
fn a_restore_reads_whole_packs_in_its_own_site() {
    World::run(1, async |world| {
        let cluster = start(&world, &[3, 3], "3+3").await;
        let (host, tree) = (cluster.enrol("web").await, large_tree());
        let snapshot = host.back_up(&tree).await.unwrap();
        sleep(SECOND * 5).await;
        let size = status(&cluster).await.reports[&NodeId(1)].used_bytes as f64 * 3.0;
        for site in ["dc1", "dc2"] {
            world.net().set_site("web", site);
            let share = crossing(&world, async { host.restore(snapshot, &tree).await.unwrap() }).await / size;
            println!("{site}: {share:.2} bytes crossed for each of the {size} that were restored");
            assert!(share < 0.1);
        }
    });
}

/// The sums show that the shards disagree, and the node then reads them all to find the wrong one (rule 27).
#[test]
fn wrong_parity_spoils_neither_a_restore_in_its_site_nor_a_shard_that_is_rebuilt_from_sums() {
    for (sizes, code, wrong_slot) in [(&[3, 3][..], "3+3", 3), (&[3, 3], "3+3", 4), (&[3, 3, 3], "6+3", 6)] {
        World::run(1, async |world| {
            let cluster = start(&world, sizes, code).await;
            let (host, tree) = (cluster.enrol("web").await, Tree::of((0..8).map(|file| file * 8)));
            let snapshot = cluster.with_wrong_shards(wrong_slot, host.back_up(&tree)).await.unwrap();
            let map = cluster.ledger().map().clone();
            let slots = &map.groups.iter().find(|group| group.data_shards > 1).unwrap().slots;
            world.net().set_site("web", map.domain_of(slots[usize::from(wrong_slot)].node).unwrap());
            host.restore(snapshot, &tree).await.unwrap();

            lose_shards(&cluster, slots[0].node);
            until_mended(&cluster, slots[0].node).await;
            assert!(world.net().calls().contains_key("store.sum_shards"));
            world.net().set_site("web", "elsewhere");
            host.restore(snapshot, &tree).await.unwrap();
            assert!(world.net().calls().contains_key("store.rebuild_shard"), "the sums were believed");
        });
    }
}

/// The leader needs no path between the others, so nothing else shows that one is missing.
#[test]
fn a_site_cannot_be_lost_while_the_other_has_no_path_to_the_witness() {
    World::run(1, async |world| {
        let cluster = start(&world, &[3, 3], "3+3").await;
        let leads_in_first = nodes_of(&cluster, "dc1").contains(&cluster.leader().unwrap().id);
        let (near, far) = if leads_in_first { ("dc1", "dc2") } else { ("dc2", "dc1") };
        world.net().partition(&names(&nodes_of(&cluster, far)), &names(&[witness(&cluster)]));
        let cut = status(&cluster).await;
        assert_eq!([near, far].map(|site| cut.loss_of_site(site)), [SiteLoss::StopsLedger, SiteLoss::Borne]);
        assert!(!cut.is_healthy() && cut.ledger_margin().unwrap().domains == 0);

        world.net().heal();
        cluster.until_healthy().await;
        assert_eq!(status(&cluster).await.loss_of_site(near), SiteLoss::Borne);
    });
}

#[test]
fn a_drained_node_stays_for_as_long_as_the_others_that_are_up_are_too_few() {
    World::run(1, async |world| {
        let cluster = start(&world, &[4, 3], "3+3").await;
        let (host, away, judge) = (cluster.enrol("web").await, nodes_of(&cluster, "dc2"), witness(&cluster));
        stop(&cluster, &away);
        until_down(&cluster, &away).await;
        cluster.admin.ledger.submit(Command::Drain(judge)).await.unwrap();
        cluster.until("it has no seat", async || !status(&cluster).await.voters.contains(&judge)).await;
        sleep(SECOND * 30).await;
        host.back_up(&Tree::of(0..4)).await.unwrap();

        away.iter().for_each(|&node| cluster.restart(node));
        let has_left = async || cluster.ledger().map().members().all(|node| node.id != judge);
        cluster.until("it has left", has_left).await;
        cluster.until_healthy().await;
    });
}

#[test]
fn after_the_loss_of_a_site_whose_seats_have_nowhere_to_go_each_voter_may_restart() {
    World::run(1, async |world| {
        let cluster = start(&world, &[2, 2], "2+2").await;
        let (host, west) = (cluster.enrol("web").await, nodes_of(&cluster, "dc2"));
        stop(&cluster, &west);
        sleep(MINUTE).await;
        for (round, node) in (0..).zip([nodes_of(&cluster, "dc1"), vec![witness(&cluster)]].concat()) {
            stop(&cluster, &[node]);
            cluster.restart(node);
            timeout(MINUTE, host.back_up(&Tree::of(round..round + 4))).await.expect("work goes on").unwrap();
            sleep(SECOND * 5).await;
        }
        west.iter().for_each(|&node| cluster.restart(node));
        cluster.until("all vote again", async || status(&cluster).await.voters.len() == 5).await;
        cluster.until_healthy().await;
    });
}

#[test]
fn the_last_node_of_a_returning_site_gets_the_whole_wait() {
    World::run(1, async |world| {
        let cluster = start(&world, &[4, 4], "3+3").await;
        cluster.enrol("web").await.back_up(&Tree::of(0..16)).await.unwrap();
        let mut west = nodes_of(&cluster, "dc2");
        west.sort_by_key(|&node| slots_on(&cluster, &[node]));
        stop(&cluster, &west);
        sleep(MINUTE).await;
        west[..3].iter().for_each(|&node| cluster.restart(node));
        sleep(SECOND * 15).await;
        assert!(slots_on(&cluster, &west[3..]) > 0);
        cluster.until("it is given up", async || slots_on(&cluster, &west[3..]) == 0).await;
    });
}

#[test]
#[should_panic = "open bug crash-beside-silent-voter-stops-ledger"]
fn a_voter_may_restart_just_after_the_loss_of_a_site() {
    World::run(1, async |world| {
        let cluster = start(&world, &[3, 3], "3+3").await;
        let (host, restarted) = (cluster.enrol("web").await, witness(&cluster));
        stop(&cluster, &[nodes_of(&cluster, "dc2"), vec![restarted]].concat());
        cluster.restart(restarted);
        let backup = timeout(MINUTE * 2, host.back_up(&Tree::of(0..4))).await;
        assert!(matches!(backup, Ok(Ok(_))), "open bug crash-beside-silent-voter-stops-ledger");
    });
}

#[test]
fn a_site_cannot_be_lost_while_a_node_of_the_other_has_no_path_to_its_neighbours() {
    World::run(1, async |world| {
        let cluster = start(&world, &[3, 3], "3+3").await;
        let leads_in_first = nodes_of(&cluster, "dc1").contains(&cluster.leader().unwrap().id);
        let (near, far) = if leads_in_first { ("dc1", "dc2") } else { ("dc2", "dc1") };
        let (all_voters, far) = (status(&cluster).await.voters, nodes_of(&cluster, far));
        let (voters, others): (Vec<_>, Vec<_>) = far.iter().partition(|node| all_voters.contains(node));
        let whole = status(&cluster).await;
        assert_eq!(whole.loss_of_site(near), SiteLoss::Borne);
        world.net().partition(&names(&voters), &names(&others));
        let cut = status(&cluster).await;
        assert_eq!(cut.loss_of_site(near), SiteLoss::StopsLedger);
        assert!(!cut.broken_paths.is_empty() && cut.voters_margin() == whole.voters_margin());
    });
}

#[test]
fn a_site_cannot_be_lost_while_a_host_has_no_path_to_the_other() {
    World::run(1, async |world| {
        let cluster = start(&world, &[3, 3], "3+3").await;
        let (host, other) = (cluster.enrol("web").await, cluster.enrol("db").await);
        let leads_in_first = nodes_of(&cluster, "dc1").contains(&cluster.leader().unwrap().id);
        let (near, far) = if leads_in_first { ("dc1", "dc2") } else { ("dc2", "dc1") };
        world.net().partition(&["web.*".to_owned()], &names(&nodes_of(&cluster, far)));
        // An empty backup leaves no data whose redundancy could explain the answer.
        let (_process, connection) = host.connect();
        let options = cairn_client::Options::new(cairn_core::SourceId(1));
        drop(cairn_client::Session::open(&connection, host.keys, options).await.unwrap());
        other.back_up(&Tree::of(0..4)).await.unwrap();
        let cut_off = std::collections::BTreeMap::from([(far.to_owned(), vec!["web".to_owned()])]);
        let cut = status(&cluster).await;
        assert_eq!([near, far].map(|site| cut.loss_of_site(site)), [SiteLoss::StopsBackups, SiteLoss::Borne]);
        assert_eq!(cut.cut_off_hosts, cut_off);
        assert!(connection.ledger.ask(GetStatus).await.unwrap().cut_off_hosts.is_empty());

        cluster.restart(cluster.leader().unwrap().id);
        world.net().heal();
        cluster.until_healthy().await;
        assert_eq!(status(&cluster).await.cut_off_hosts, cut_off);
        host.back_up(&Tree::of(0..4)).await.unwrap();
        assert_eq!(status(&cluster).await.loss_of_site(near), SiteLoss::Borne);
    });
}
