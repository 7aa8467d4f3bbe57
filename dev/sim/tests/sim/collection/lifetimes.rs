//! Keeping chunks that die at different times in different packs.

use cairn_client::{Life, Offer, Options, Session};
use cairn_sim::{Blueprint, Tree};

use super::{places_of_file, scenario};

#[test]
fn a_backup_gives_each_life_a_pack_unless_there_is_little_of_it() {
    for (files, packs) in [(90, 3), (3, 1)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let (_process, connection) = host.connect();
            let session = Session::open(&connection, host.keys, Options::new(host.keys.source(&[]))).await?;
            let offer = |number: u64| {
                let mut offer = Offer::from(Tree::file(&host.keys, number));
                offer.nature.life = [Life::Long, Life::WithFile, Life::Short][number as usize % 3];
                offer
            };
            session.store((0..files).map(offer).collect()).await?;
            session.flush().await?;
            session.abandon().await?;
            let mut found = Vec::new();
            for file in 0..files {
                found.push(places_of_file(cluster, &host, file).await?[0].pack.id);
            }
            assert!(found.chunks(3).all(|three| *three == found[..3]));
            assert_eq!(cluster.ledger().packs().count(), packs);
            Ok(())
        });
    }
}

/// Three thirds of one pack die on three nights.
#[test]
fn what_only_older_snapshots_need_is_copied_apart_and_then_dies_whole() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let tree = |thirds| Tree::of((0..300).filter(|file| file % 3 < thirds));
        let mut snapshots = Vec::new();
        for thirds in [3, 2, 1] {
            snapshots.push(host.back_up(&tree(thirds)).await?);
        }
        cluster.forget(vec![snapshots[0]]).await?;
        cluster.collect().await?;
        let current = places_of_file(cluster, &host, 0).await?;
        assert_ne!(current[0].pack, places_of_file(cluster, &host, 1).await?[0].pack);

        cluster.forget(vec![snapshots[1]]).await?;
        cluster.collect().await?;
        assert!(places_of_file(cluster, &host, 1).await?.is_empty());
        assert_eq!(places_of_file(cluster, &host, 0).await?, current);
        host.restore(snapshots[2], &tree(1)).await
    });
}
