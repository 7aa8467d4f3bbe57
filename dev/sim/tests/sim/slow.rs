//! Rule 31: a node that is slow, or that hosts can't reach, costs about as much as a dead one. Time is simulated.

use std::time::Duration;

use cairn_core::{Code, ErrorKind, IdRange, NodeId};
use cairn_ledger::{
    Command,
    messages::{GetStatus, Submit, ToLeader},
    slowness::Part,
};
use cairn_sim::{Blueprint, Host, Machine, TestCluster, Tree, World};
use cairn_world::{Link, Process};
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

const SECOND: Duration = Duration::from_secs(1);

/// `SEEDS` sets another count.
fn seeds(usual: u64) -> u64 {
    std::env::var("SEEDS").map_or(usual, |count| count.parse().expect("SEEDS is a number"))
}

async fn start(world: &World) -> (TestCluster, Vec<Host>) {
    let mut blueprint = Blueprint::new(8);
    blueprint.settings.code = Code { data: 4, parity: 2 };
    let cluster = TestCluster::start(world, blueprint).await;
    let hosts = join_all((0..8).map(async |number| cluster.enrol(&format!("host{number}")).await)).await;
    (cluster, hosts)
}

/// How long all hosts take to back up `files` large files each. The backups must restore.
async fn window(hosts: &[Host], night: u64, files: u64) -> Duration {
    let tree = |host: u64| Tree::of((0..files).map(|file| ((night * 8 + host) * files + file) * 8));
    let began = Instant::now();
    let snapshots =
        join_all(hosts.iter().zip(0..).map(async |(host, at)| host.back_up(&tree(at)).await)).await;
    let took = began.elapsed();
    hosts[0].restore(snapshots[0].clone().unwrap(), &tree(0)).await.unwrap();
    assert!(snapshots.iter().all(Result::is_ok));
    took
}

fn slow_nodes(cluster: &TestCluster) -> Vec<(NodeId, Part)> {
    cluster.ledger().map().members().filter_map(|node| Some((node.id, node.slow?))).collect()
}

async fn starve(process: Process) {
    loop {
        process.pause();
        sleep(Duration::from_millis(390)).await;
        process.resume();
        sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn a_starved_node_is_named_and_gone_round_even_if_it_leads() {
    // With seed 8 another node learns of commits from the starved one.
    for (seed, leads) in [(1, false), (1, true), (8, true)] {
        World::run(seed, async |world| {
            let (cluster, hosts) = start(&world).await;
            let (sound, leader) = (window(&hosts, 0, 8).await, cluster.leader().unwrap().id);
            let servers = cluster
                .ledger()
                .map()
                .index_servers(IdRange::ALL)
                .iter()
                .map(|node| node.id)
                .collect::<Vec<_>>();
            let victim =
                if leads { leader } else { servers.into_iter().find(|&node| node != leader).unwrap() };
            let starving = tokio::spawn(starve(cluster.machine(victim).process));
            sleep(SECOND * 20).await;
            assert_eq!(slow_nodes(&cluster), [(victim, Part::Processor)]);
            let slowed = window(&hosts, 1, 8).await;
            // These hosts remember no leader, and may spend a quarter of a second on the first node that they ask.
            assert!(slowed < sound * 2 + SECOND / 4, "{sound:?}, then {slowed:?}");

            starving.abort();
            cluster.machine(victim).process.resume();
            sleep(SECOND * 70).await;
            assert_eq!(slow_nodes(&cluster), []);
        });
    }
}

#[test]
fn a_node_whose_link_has_fallen_is_named_and_full_links_are_not() {
    World::run(1, async |world| {
        let (cluster, hosts) = start(&world).await;
        let set_link = |process: &Process, bytes_per_second| {
            world.net().set_link(process.name(), Link { bytes_per_second, delay: Duration::ZERO })
        };
        cluster.machines().iter().for_each(|machine| set_link(&machine.process, 1_000_000));
        window(&hosts, 0, 40).await;
        let sound = window(&hosts, 1, 40).await;
        assert_eq!(slow_nodes(&cluster), []);

        let leader = cluster.leader().unwrap().id;
        let victim = cluster.machines().into_iter().find(|machine| machine.id != leader).unwrap();
        set_link(&victim.process, 150_000);
        window(&hosts, 2, 40).await;
        window(&hosts, 3, 40).await;
        assert_eq!(slow_nodes(&cluster), [(victim.id, Part::Link)]);
        let slowed = window(&hosts, 4, 40).await;
        assert!(slowed < sound.mul_f64(1.5), "{sound:?}, then {slowed:?}");
    });
}

/// Links and disks are full and a little unequal, restores run beside backups, and the last hosts trickle to one node.
#[test]
fn a_busy_healthy_cluster_condemns_nobody() {
    for seed in 0..seeds(6) {
        World::run(seed, async |world| {
            let ((cluster, hosts), dice) = (start(&world).await, world.dice());
            let machines = cluster.machines();
            for Machine { process, .. } in &machines {
                let bytes_per_second = 1_500_000 + dice.roll() % 1_000_000;
                world.net().set_link(process.name(), Link { bytes_per_second, delay: Duration::ZERO });
                process.set_work_delay(SECOND / 50 + dice.up_to(SECOND / 50));
            }
            let old = Tree::of((0..80).map(|file| file * 8));
            let snapshot = hosts[0].back_up(&old).await.unwrap();
            let unlucky = machines[seed as usize % machines.len()].process.name();
            let back_up = async |number: u64| {
                let host = cluster.enrol(&format!("busy{number}")).await;
                sleep(dice.up_to(SECOND * 3)).await;
                let files = 1..20 + dice.roll() % 100;
                let tree = Tree::of(files.map(|file| (number * 200 + file) * 8));
                let (process, saved) = host.start_backup(tree.into());
                if number.is_multiple_of(3) {
                    world.net().set_trickle(process.name(), unlucky, 40_000);
                }
                saved.await.unwrap().unwrap();
                assert_eq!(slow_nodes(&cluster), [], "seed {seed}");
            };
            let restores = join_all((0..4).map(async |_| hosts[0].restore(snapshot, &old).await.unwrap()));
            tokio::join!(biased; join_all((1..=24).map(back_up)), restores);
        });
    }
}

#[test]
fn uploads_that_are_under_way_leave_a_node_as_soon_as_it_is_found_slow() {
    let link = |bytes_per_second| Link { bytes_per_second, delay: Duration::ZERO };
    let [dead, slow_link, starved] = [None, Some(Part::Link), Some(Part::Processor)].map(|part| {
        World::run(1, async |world| {
            let (cluster, hosts) = start(&world).await;
            let set_link = |process: &Process, rate| world.net().set_link(process.name(), link(rate));
            cluster.machines().iter().for_each(|machine| set_link(&machine.process, 2_000_000));
            window(&hosts, 0, 40).await;
            let leader = cluster.leader().unwrap().id;
            let victim = cluster.machines().into_iter().find(|machine| machine.id != leader).unwrap();
            let strike = async {
                sleep(SECOND / 2).await;
                match part {
                    None => victim.process.crash(),
                    Some(Part::Link) => set_link(&victim.process, 200_000),
                    Some(_) => drop(tokio::spawn(starve(victim.process.clone()))),
                }
            };
            let (took, ()) = tokio::join!(biased; window(&hosts, 1, 160), strike);
            assert_eq!(slow_nodes(&cluster), Vec::from_iter(part.map(|part| (victim.id, part))));
            took
        })
    });
    assert!(slow_link.max(starved) < dead.mul_f64(1.2), "{dead:?}, {slow_link:?}, {starved:?}");
}

#[test]
fn a_host_that_cannot_reach_the_leader_backs_up_and_gains_no_rights() {
    World::run(1, async |world| {
        let (cluster, hosts) = start(&world).await;
        let (leader, tree) = (cluster.leader().unwrap(), Tree::of(0..20));
        let cut_off = |process: &Process| world.net().partition(&[process.name()], &[leader.process.name()]);
        let (process, saved) = hosts[0].start_backup(tree.clone().into());
        cut_off(&process);
        let snapshot = timeout(SECOND * 20, saved).await.unwrap().unwrap().unwrap();
        hosts[0].restore(snapshot, &tree).await.unwrap();

        let (process, connection) = hosts[0].connect();
        cut_off(&process);
        let refusal = connection.ledger.submit(Command::Forget(vec![snapshot])).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Denied);

        // A request counts as another's only with that one's signature, and only if a node delivers it.
        let (at, node, host) = (leader.process.endpoint(), leader.process.env(), hosts[0].connect().0.env());
        let passed_on = |signed| ToLeader { signed, is_passed_on: true, ..ToLeader::new(None, GetStatus) };
        let signed = passed_on(None).sign(&cluster.admin.env);
        assert!(node.call(&at, &passed_on(signed.clone())).await.is_ok());
        for (env, signed) in [(&node, None), (&host, signed.clone())] {
            assert!(env.call(&at, &passed_on(signed)).await.is_err_and(|error| error.is(ErrorKind::Denied)));
        }
        let build = cairn_core::Build::this();
        let submit = Submit {
            command: Command::Forget(vec![snapshot]),
            map_version: 0,
            build,
            link: None,
            held_pieces: None,
            omits_lists: false,
        };
        let mut request = ToLeader { is_passed_on: true, ..ToLeader::new(None, submit) };
        // The node could repeat a change for ever, so even the admin's own signature won't do.
        for signed in [signed, request.sign(&cluster.admin.env)] {
            request.signed = signed;
            assert!(node.call(&at, &request).await.is_err_and(|error| error.is(ErrorKind::Denied)));
        }
    });
}
