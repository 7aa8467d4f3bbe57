//! Patches and their bases, which nodes can't tell from other chunks.

use cairn_ledger::Command;
use cairn_sim::{Blueprint, Tree};

use super::{STEPS, damage::until_damaged_are, places_of_file, plant, scenario, sealed, start_collection};

#[test]
fn a_base_outlives_the_snapshot_that_stored_it_at_whatever_step_it_is_patched_and_goes_with_its_last_patch() {
    for step in STEPS {
        scenario(Blueprint::new(3), async |cluster, host| {
            let pack = plant(cluster, &host, &[sealed(&host, 9), sealed(&host, 16)]).await?;
            let first = host.back_up(&Tree::of([9])).await?;
            let mut stop = cluster.world.stop_at(step);
            let collection = start_collection(cluster);
            stop.reached().await;
            let tree = Tree::of([Tree::patched(9, 1)]);
            let patched = host.back_up(&tree).await?;
            cluster.forget(vec![first]).await?;
            drop(stop);
            collection.await?;
            cluster.collect().await?;
            assert!(!cluster.ledger().packs().is_live(pack));
            host.restore(patched, &tree).await?;

            cluster.forget(vec![patched]).await?;
            cluster.collect().await?;
            assert_eq!(places_of_file(cluster, &host, 9).await?, []);
            Ok(())
        });
    }
}

#[test]
fn a_lost_base_damages_each_snapshot_that_patches_it_and_the_next_backup_heals_them_all() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let pack = plant(cluster, &host, &[sealed(&host, 8)]).await?;
        let trees = [1, 2, 3].map(|version| Tree::of([Tree::patched(8, version)]));
        let hit = [host.back_up(&trees[0]).await?, host.back_up(&trees[1]).await?];
        cluster.admin.ledger.submit(Command::Reject(vec![pack])).await?;
        until_damaged_are(cluster, &hit).await;
        host.back_up(&trees[2]).await?;
        until_damaged_are(cluster, &[]).await;
        cluster.collect().await?;
        assert!(!cluster.ledger().packs().is_live(pack));
        host.restore(hit[0], &trees[0]).await
    });
}
