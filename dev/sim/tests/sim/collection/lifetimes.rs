//! Keeping chunks that die at different times in different packs.

use cairn_client::{Life, Offer, Options, Session};
use cairn_ledger::{Command, Policy};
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

/// A pack's files are last seen on five different days, and the policy says when each snapshot will expire.
#[test]
fn survivors_are_packed_by_the_expiry_of_the_last_snapshot_that_needs_them() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let policy = Policy { keep_daily: 28, ..Policy::default() };
        cluster.admin.ledger.submit(Command::SetPolicy(policy)).await?;
        let (tree, mut snapshots) =
            (|fifths| Tree::of((0..500).filter(|file| file % 5 < fifths)), Vec::new());
        for fifths in [5, 4, 3, 2, 1] {
            cluster.machines().iter().for_each(|machine| machine.process.jump_clock(8 * 86_400_000));
            snapshots.push(host.back_up(&tree(fifths)).await?);
        }
        let places = async || {
            let mut places = Vec::new();
            for file in 0..2 {
                places.push(places_of_file(cluster, &host, file).await?);
            }
            cairn_core::Result::<_>::Ok(places)
        };
        let (purge, mut earlier) = (cairn_collect::Options { purge: true, ..Default::default() }, None);
        for &snapshot in &snapshots[..3] {
            cluster.forget(vec![snapshot]).await?;
            cairn_collect::collect(&cluster.admin.ledger, purge, |_| {}).await?;
            // After the first round has sorted them, each fifth dies whole.
            let now = places().await?;
            assert_eq!(*earlier.get_or_insert(now.clone()), now);
        }
        host.restore(snapshots[3], &tree(2)).await
    });
}
