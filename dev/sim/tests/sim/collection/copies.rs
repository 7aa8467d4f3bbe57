//! Duplicates, and copying forward.

use std::collections::BTreeSet;

use cairn_core::NodeId;
use cairn_format::chunk::{Chunk, Effort};
use cairn_ledger::Command;
use cairn_sim::{Blueprint, Tree};

use super::{commit_without, places, places_of_file, plant, scenario, sealed, start_collection};

/// rustic 392.
#[test]
fn a_pack_that_holds_a_chunk_twice_is_not_taken_for_dead() {
    scenario(Blueprint::new(3), async |cluster, host| {
        plant(cluster, &host, &[sealed(&host, 8), sealed(&host, 8)]).await?;
        let snapshot = host.back_up(&Tree::of([8])).await?;
        assert_eq!(places_of_file(cluster, &host, 8).await?.len(), 2);
        assert_eq!(cluster.collect().await?.packs_retired, 1);
        assert_eq!(places_of_file(cluster, &host, 8).await?.len(), 1);
        host.restore(snapshot, &Tree::of([8])).await
    });
}

#[test]
fn an_equal_duplicate_is_dropped_without_a_copy() {
    scenario(Blueprint::new(3), async |cluster, host| {
        plant(cluster, &host, &[sealed(&host, 8)]).await?;
        let newer = plant(cluster, &host, &[sealed(&host, 8)]).await?;
        let snapshot = host.back_up(&Tree::of([8])).await?;
        let done = cluster.collect().await?;
        assert_eq!((done.packs_retired, done.bytes_copied), (1, 0));
        assert_eq!(places_of_file(cluster, &host, 8).await?[0].pack.id, newer);
        host.restore(snapshot, &Tree::of([8])).await
    });
}

#[test]
fn a_forged_copy_never_displaces_the_real_one_and_both_keep_their_origin() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (forger, tree) = (cluster.enrol("forger").await, Tree::of([8]));
        let old = host.back_up(&Tree::of([8, 16])).await?;
        let snapshot = host.back_up(&tree).await?;
        let (id, mut forged) = sealed(&forger, 8);
        forged[100] ^= 1;
        plant(cluster, &forger, &[(id, forged), sealed(&forger, 24)]).await?;
        cluster.forget(vec![old]).await?;
        for _ in 0..3 {
            cluster.collect().await?;
            let mut origins = BTreeSet::new();
            for place in places_of_file(cluster, &host, 8).await? {
                let header = cluster.admin.objects.read_pack_header(place.pack).await?;
                let origin = header.iter().find(|listed| listed.entry.place == place).unwrap().origin;
                assert!(origins.insert(cluster.ledger().hosts().name_of(origin).to_owned()));
            }
            assert_eq!(origins, ["forger".into(), "web".into()].into());
            host.restore(snapshot, &tree).await?;
        }
        Ok(())
    });
}

/// The bound in `docs/design/collection.md`.
#[test]
fn a_chunk_keeps_one_copy_for_each_way_that_it_was_compressed_while_it_is_needed() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let text: String =
            (0..5000u64).map(|line| format!("line {} of {}\n", line * line % 977, line % 31)).collect();
        let chunk = Chunk::data(&host.keys, text.into());
        for effort in [Effort::Quick, Effort::Thorough].repeat(3) {
            let mut stored = Vec::new();
            chunk.seal_with(effort, &mut stored)?;
            plant(cluster, &host, &[(chunk.id(), stored)]).await?;
        }
        let snapshot = commit_without(&host, &chunk).await?;
        assert_eq!(cluster.collect().await?.packs_retired, 4);
        assert_eq!(cluster.collect().await?.packs_retired, 0);
        let kept = places(cluster, chunk.id()).await?;
        assert!(kept.len() == 2 && kept[0].len != kept[1].len, "{kept:?}");
        cluster.forget(vec![snapshot]).await?;
        cluster.collect().await?;
        assert_eq!(places(cluster, chunk.id()).await?, []);
        Ok(())
    });
}

/// Rule 15, both before the ledger watches for it and after.
#[test]
fn a_victim_stays_if_the_surviving_copy_is_lost_meanwhile() {
    for step in ["collect.copied", "collect.drained", "collect.rescued"] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let victim = plant(cluster, &host, &[sealed(&host, 8)]).await?;
            let survivor = plant(cluster, &host, &[sealed(&host, 8)]).await?;
            let snapshot = host.back_up(&Tree::of([8])).await?;
            let mut stop = cluster.world.stop_at(step);
            let collection = start_collection(cluster);
            stop.reached().await;
            cluster.admin.ledger.submit(Command::Reject(vec![survivor])).await?;
            drop(stop);
            collection.await?;
            let ledger = cluster.ledger();
            assert!(ledger.packs().is_offered(victim) && !ledger.packs().is_live(survivor), "at {step}");
            host.restore(snapshot, &Tree::of([8])).await
        });
    }
}

#[test]
fn what_was_written_while_nodes_were_down_is_widened_once_they_are_back() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let data_shards = async || {
            let pack = places_of_file(cluster, &host, 8).await.unwrap()[0].pack;
            cluster.ledger().map().group(pack.group).unwrap().data_shards
        };
        cluster.machine(NodeId(6)).process.crash();
        let tree = Tree::of(0..40);
        let snapshot = host.back_up(&tree).await?;
        cluster.until("the node counts as down", async || !cluster.ledger().map().nodes[5].up).await;
        assert_eq!((cluster.collect().await?.packs_retired, data_shards().await), (0, 3));
        cluster.restart(NodeId(6));
        cluster.until_healthy().await;
        assert_eq!((cluster.collect().await?.packs_retired, data_shards().await), (1, 4));
        host.restore(snapshot, &tree).await
    });
}
