//! What the commonest commands ask of the cluster. A fleet pays each request and each connection once for every host and
//! night. Raise a bound only for a gain that is worth that.

use std::collections::BTreeSet;

use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_world::Process;

/// The most requests, and the most nodes that they may go to. A real host makes one connection to each node that it calls.
type Most = (usize, usize);

#[track_caller]
fn assert_costs(world: &World, process: &Process, what: &str, (most_requests, most_nodes): Most) {
    let calls = world.net().calls_by(process.name());
    let requests: usize = calls.values().sum();
    let nodes = calls.keys().map(|(address, _)| address).collect::<BTreeSet<_>>().len();
    assert!(
        (1..=most_requests).contains(&requests) && nodes <= most_nodes,
        "{what} made {requests} requests of {nodes} nodes: {calls:?}"
    );
}

/// The cluster is large enough for a call to every node to show.
#[test]
fn small_backups_and_their_restore_make_few_requests_of_few_nodes() {
    for seed in 1..=2 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(18)).await;
            let host = cluster.enrol("web1").await;
            let back_up = async |what, tree: &Tree, most| {
                let (process, outcome) = host.start_backup(tree.clone().into());
                let snapshot = outcome.await.unwrap().unwrap();
                assert_costs(&world, &process, what, most);
                snapshot
            };
            let (first, grown) = (Tree::of(0..100), Tree::of(0..104));
            back_up("a first backup", &first, (60, 13)).await;
            back_up("an unchanged backup", &first, (17, 7)).await;
            let snapshot = back_up("a backup of four new files", &grown, (32, 7)).await;

            let (process, outcome) = host.start_restore(snapshot, &grown);
            outcome.await.unwrap().unwrap();
            assert_costs(&world, &process, "a restore", (24, 11));
        });
    }
}
