//! What the rewriting of worn packs costs a mirror.

use std::{sync::Arc, time::Duration};

use cairn_core::NodeId;
use cairn_mirror::push::Options;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use tokio::time::sleep;

use super::{Memory, URL};

#[test]
fn worn_packs_are_not_read_back_whatever_else_their_round_could_retire() {
    // A round with a grace of its own frees a forgotten backup. The other finds packs that an outage left narrow.
    for grace in [None, Some(Duration::ZERO)] {
        World::run(1, async |world| {
            let bucket = Memory::default();
            let buckets = bucket.clone();
            let configure = Arc::new(move |config: &mut cairn_node::Config| {
                config.buckets = Some(Arc::new(buckets.clone()))
            });
            let cluster = TestCluster::start(&world, Blueprint { configure, ..Blueprint::new(6) }).await;
            let (host, ledger) = (cluster.enrol("web1").await, &cluster.admin.ledger);
            let (address, access, delay, bytes_per_second) = (URL.parse().unwrap(), None, None, None);
            let options = Options {
                address,
                access,
                delay,
                bytes_per_second,
                purge: false,
                anew: false,
                take_over: false,
                is_namesake: false,
                revising: None,
                may_drop: true,
                delay_seen: None,
            };
            let push = async || cairn_mirror::push::push(ledger, options.clone(), |_| {}).await.unwrap();
            let tree = |hour: u64| Tree::of((0..=hour).flat_map(|file| [file * 16, file * 16 + 8]));
            for hour in 0..60 {
                host.back_up(&tree(hour)).await.unwrap();
            }
            sleep(Duration::from_secs(60)).await;
            push().await;
            if grace.is_some() {
                cluster.forget(vec![host.back_up(&tree(60)).await.unwrap()]).await.unwrap();
            } else {
                cluster.machine(NodeId(6)).process.crash();
                sleep(Duration::from_secs(10)).await;
                host.back_up(&tree(60)).await.unwrap();
                cluster.restart(NodeId(6));
            }
            sleep(Duration::from_secs(60)).await;

            let mut rounds = Vec::new();
            for _ in 0..2 {
                let options = cairn_collect::Options { grace, ..Default::default() };
                rounds.push(cairn_collect::collect(ledger, options, |_| {}).await.unwrap());
                sleep(Duration::from_secs(60)).await;
                push().await;
            }
            let [for_wear, other] = if grace.is_some() { [1, 0] } else { [0, 1] }.map(|at| &rounds[at]);
            assert!(bucket.0.lock().pack_bytes_read < 300_000);
            assert!(for_wear.packs_retired >= 60 && for_wear.bytes_copied > 3_000_000, "{for_wear:?}");
            assert!(other.packs_retired > 0, "{other:?}");
        });
    }
}

/// An expected failure. With a push between the rounds, as above, nothing is read back.
#[test]
#[should_panic = "open bug worn-packs-read-back"]
fn two_rounds_between_two_pushes_cost_no_more_than_a_read_of_what_was_unpushed() {
    World::run(1, async |world| {
        let bucket = Memory::default();
        let cluster = TestCluster::start(&world, super::blueprint_with(&bucket, 1)).await;
        let host = cluster.enrol("web1").await;
        let repack = async |snapshot| {
            cluster.forget(vec![snapshot]).await.unwrap();
            let options =
                cairn_collect::Options { grace: Some(Duration::ZERO), purge: true, ..Default::default() };
            cairn_collect::collect(&cluster.admin.ledger, options, |_| {}).await.unwrap().bytes_copied
                as usize
        };
        let pushed = host.back_up(&Tree::of(0..48)).await.unwrap();
        host.back_up(&Tree::of(8..48)).await.unwrap();
        super::push(&cluster).await.unwrap();
        let pushed_bytes = repack(pushed).await;
        let unpushed = host.back_up(&Tree::of(101..104)).await.unwrap();
        host.back_up(&Tree::of(102..104)).await.unwrap();
        assert!(repack(unpushed).await * 4 < pushed_bytes);

        super::push(&cluster).await.unwrap();
        assert!(bucket.0.lock().pack_bytes_read < pushed_bytes / 2, "open bug worn-packs-read-back");
    });
}
