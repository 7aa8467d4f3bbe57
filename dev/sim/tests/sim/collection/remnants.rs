//! What can still be read of a pack that has lost too many shards.

use std::{collections::BTreeSet, sync::Arc};

use cairn_client::ChunkReader;
use cairn_core::{ErrorKind, ObjectRef};
use cairn_ledger::messages::GetStatus;
use cairn_ledger_policy::{Assess, capacity::Capacity};

use super::{damage::until_damaged_are, *};

/// Each takes a little over a sixteenth of their pack.
fn files() -> impl Iterator<Item = u64> {
    (1..=15).map(|number| number * 8)
}

/// Deletes the volumes of these slots' nodes. Small objects, which are kept as copies, have one left if a slot is spared.
async fn destroy(cluster: &TestCluster, pack: ObjectRef, slots: &[usize]) {
    let ledger = cluster.ledger();
    for &slot in slots {
        let machine = cluster.machine(ledger.map().group(pack.group).unwrap().slots[slot].node);
        machine.process.crash();
        let volumes = machine.drive.files().into_iter().filter(|(path, _)| path.ends_with(".volume"));
        volumes.for_each(|(path, _)| machine.drive.lose_file(&path));
        cluster.restart(machine.id);
    }
    cluster.until("the pack is lost", async || cluster.ledger().packs().lost().contains(&pack.id)).await;
    sleep(Duration::from_secs(30)).await;
}

async fn readable(cluster: &TestCluster, host: &Host) -> Result<BTreeSet<u64>> {
    readable_of(cluster, host, &Vec::from_iter(files())).await
}

async fn readable_of(cluster: &TestCluster, host: &Host, files: &[u64]) -> Result<BTreeSet<u64>> {
    let files = || files.iter().copied();
    let reader = ChunkReader::new(&cluster.admin, cluster.admin.ledger.ask(GetPosition).await?);
    let references = Vec::from_iter(files().map(|file| Tree::file(&host.keys, file).reference));
    let chunks = reader.read(&host.keys, &references).await?;
    Ok(files().zip(chunks).filter(|(_, chunk)| chunk.is_ok()).map(|(file, _)| file).collect())
}

/// The files that have a copy in a pack which isn't lost.
async fn safe(cluster: &TestCluster, host: &Host) -> Result<BTreeSet<u64>> {
    safe_of(cluster, host, &Vec::from_iter(files())).await
}

async fn safe_of(cluster: &TestCluster, host: &Host, files: &[u64]) -> Result<BTreeSet<u64>> {
    let mut safe = BTreeSet::new();
    for &file in files {
        let places = places_of_file(cluster, host, file).await?;
        safe.extend(places.iter().any(|it| cluster.ledger().packs().is_sound(it.pack.id)).then_some(file));
    }
    Ok(safe)
}

/// Backs the files up, and leaves their pack three of its four data shards.
async fn lose_a_quarter(cluster: &TestCluster, host: &Host) -> Result<(SnapshotId, ObjectRef)> {
    let snapshot = host.back_up(&Tree::of(files())).await?;
    let pack = places_of_file(cluster, host, 8).await?[0].pack;
    destroy(cluster, pack, &[3, 4, 5]).await;
    until_damaged_are(cluster, &[snapshot]).await;
    Ok((snapshot, pack))
}

#[test]
fn a_round_copies_just_what_can_be_read_once_and_does_not_charge_its_host_twice() {
    for was_repacked in [false, true] {
        scenario(Blueprint::new(6), async |cluster, host| {
            if was_repacked {
                let old = host.back_up(&Tree::of(files().chain([800, 808, 816, 824, 832, 840]))).await?;
                let new = host.back_up(&Tree::of(files())).await?;
                cluster.forget(vec![old]).await?;
                assert!(cluster.collect().await?.bytes_copied > 15 * 66_000);
                cluster.forget(vec![new]).await?;
            }
            let (snapshot, pack) = lose_a_quarter(cluster, &host).await?;
            let charged =
                || cluster.ledger().charges().of(cluster.ledger().snapshots().get(snapshot).unwrap().host);
            let (left, before) = (readable(cluster, &host).await?, charged());
            assert!((8..15).contains(&left.len()), "{left:?}");

            cluster.collect().await?;
            assert_eq!(safe(cluster, &host).await?, left);
            assert!((before..before + 66_000).contains(&charged()));
            assert!(cluster.collect().await?.bytes_copied < 66_000);
            assert!(cluster.ledger().packs().is_live(pack.id));
            destroy(cluster, pack, &[1]).await;
            assert_eq!(readable(cluster, &host).await?, left);

            host.back_up(&Tree::of(files())).await?;
            until_damaged_are(cluster, &[]).await;
            cluster.collect().await?;
            assert!(!cluster.ledger().packs().is_live(pack.id));
            host.restore(snapshot, &Tree::of(files())).await
        });
    }
}

#[test]
fn the_copies_count_towards_the_quota_once_the_lost_pack_has_gone() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (snapshot, _) = lose_a_quarter(cluster, &host).await?;
        cluster.collect().await?;
        host.back_up(&Tree::of(files())).await?;
        until_damaged_are(cluster, &[]).await;
        cluster.collect().await?;
        let charged = cluster.ledger().charges().of(cluster.ledger().snapshots().get(snapshot).unwrap().host);
        assert!((15 * 66_000..17 * 66_000).contains(&charged), "{charged}");
        Ok(())
    });
}

#[test]
fn a_loss_that_lasts_gets_a_round_unasked_even_beside_a_tree_that_cannot_be_read() {
    scenario(Blueprint::new(6), async |cluster, host| {
        lose_a_quarter(cluster, &host).await?;
        commit_without(&host, &Chunk::tree(&host.keys, Vec::new(), "never stored".into())).await?;
        let left = readable(cluster, &host).await?;
        assert!(!left.is_empty() && safe(cluster, &host).await?.is_empty());
        sleep(Duration::from_secs(6 * 60)).await;
        assert_eq!(safe(cluster, &host).await?, left);
        Ok(())
    });
}

#[test]
fn a_snapshot_that_needs_only_what_was_copied_is_no_longer_damaged_but_unverified() {
    scenario(Blueprint::new(6), async |cluster, host| {
        plant(cluster, &host, &Vec::from_iter(files().map(|file| sealed(&host, file)))).await?;
        let snapshot = host.back_up(&Tree::of([8])).await?;
        destroy(cluster, places_of_file(cluster, &host, 8).await?[0].pack, &[3, 4, 5]).await;
        until_damaged_are(cluster, &[snapshot]).await;
        // The pack is a crashed backup's, and still in grace.
        cairn_collect::collect(&cluster.admin.ledger, Options::default(), |_| {}).await?;
        until_damaged_are(cluster, &[]).await;
        assert!(cluster.ledger().snapshots().is_distrusted(snapshot));
        assert_eq!(
            cairn_upkeep::retention::stored(&cluster.admin.ledger).await?.unverified,
            [snapshot].into()
        );
        host.restore(snapshot, &Tree::of([8])).await
    });
}

/// Of which a quarter is the reserve.
const CAPACITY_BYTES: u64 = 4 << 20;

fn files_of(night: usize) -> impl Iterator<Item = u64> {
    files().map(move |file| file + night as u64 * 120)
}

/// Backs up a pack a night until the nodes have no room for another, and then destroys every other node's shards.
async fn fill_and_lose(cluster: &TestCluster, host: &Host) -> Result<Vec<SnapshotId>> {
    let mut snapshots = Vec::new();
    while used_bytes(cluster).await?.iter().all(|used| used + 300_000 < CAPACITY_BYTES / 4 * 3) {
        snapshots.push(host.back_up(&Tree::of(files_of(snapshots.len()))).await?);
        sleep(Duration::from_secs(5)).await;
    }
    destroy(cluster, places_of_file(cluster, host, 8).await?[0].pack, &[1, 3, 5]).await;
    until_damaged_are(cluster, &snapshots).await;
    assert!(cluster.ledger().packs().lost().len() >= 10);
    Ok(snapshots)
}

/// How many files of these nights have been copied, and how many others can still be read.
async fn copied_and_exposed(cluster: &TestCluster, host: &Host, nights: usize) -> Result<(usize, usize)> {
    let files = Vec::from_iter((0..nights).flat_map(files_of));
    let (readable, safe) = (readable_of(cluster, host, &files).await?, safe_of(cluster, host, &files).await?);
    Ok((safe.len(), (&readable - &safe).len()))
}

async fn used_bytes(cluster: &TestCluster) -> Result<Vec<u64>> {
    let reports = cluster.admin.ledger.ask(GetStatus).await?.reports;
    Ok(reports.values().map(|report| report.used_bytes).collect())
}

fn small_store() -> Blueprint {
    let configure = |config: &mut cairn_node::Config| config.store.capacity_bytes = Some(CAPACITY_BYTES);
    Blueprint { configure: Arc::new(configure), ..Blueprint::new(6) }
}

#[test]
fn the_copies_get_the_free_room_before_backups_and_a_full_store_still_collects() {
    scenario(small_store(), async |cluster, host| {
        let (snapshots, other) = (fill_and_lose(cluster, &host).await?, cluster.enrol("db").await);
        let (before, tree) = (used_bytes(cluster).await?, Tree::of(files_of(100)));
        // The three empty nodes could take two such backups. This one may get what the copies don't need.
        let _ = other.back_up(&Tree::of(files_of(101))).await;
        sleep(Duration::from_secs(5)).await;
        assert!(other.back_up(&tree).await.is_err_and(|error| error.is(ErrorKind::Full)));
        let status = cluster.admin.ledger.ask(GetStatus).await?;
        assert!(status.claimed_bytes > 0);
        assert_eq!(
            Capacity::of(&status.map, &status.usage(), None).map(|it| status.room_bytes(&it)),
            Some(0)
        );

        sleep(Duration::from_secs(6 * 60)).await;
        let (copied, exposed) = copied_and_exposed(cluster, &host, snapshots.len()).await?;
        assert!(copied >= 15 && exposed > 0, "{copied} files are copied, and {exposed} aren't");
        for (before, after) in before.into_iter().zip(used_bytes(cluster).await?) {
            assert!(after <= (CAPACITY_BYTES / 4 * 3).max(before + 50_000), "from {before} to {after}");
        }

        cluster.forget(snapshots[3..].to_vec()).await?;
        assert!(cluster.collect().await?.packs_retired >= snapshots.len() as u64 - 3);
        assert_eq!(copied_and_exposed(cluster, &host, 3).await?.1, 0);
        cluster
            .until("there is room", async || cluster.ledger().map().members().all(|node| !node.full))
            .await;
        assert_eq!(cluster.admin.ledger.ask(GetStatus).await?.claimed_bytes, 0);
        other.restore(other.back_up(&tree).await?, &tree).await
    });
}

#[test]
fn what_had_no_room_is_copied_unasked_once_there_is_some() {
    for adds_nodes in [false, true] {
        let (capacity, bytes) = tokio::sync::watch::channel(CAPACITY_BYTES);
        let configure =
            move |config: &mut cairn_node::Config| config.store.capacity_bytes = Some(*bytes.borrow());
        scenario(Blueprint { configure: Arc::new(configure), ..Blueprint::new(6) }, async |cluster, host| {
            let nights = fill_and_lose(cluster, &host).await?.len();
            cluster.collect().await?;
            sleep(Duration::from_secs(if adds_nodes { 6 * 60 } else { 0 })).await;
            let (copied, exposed) = copied_and_exposed(cluster, &host, nights).await?;
            assert!(exposed > 0);

            capacity.send_replace(CAPACITY_BYTES * 8);
            let leader = cluster.leader().unwrap().id;
            for machine in cluster.machines().iter().filter(|machine| machine.id != leader).take(3) {
                if adds_nodes {
                    cluster.add_node().await?;
                } else {
                    cluster.restart(machine.id);
                }
                sleep(Duration::from_secs(5)).await;
            }
            sleep(Duration::from_secs(2 * 60)).await;
            assert_eq!(copied_and_exposed(cluster, &host, nights).await?, (copied + exposed, 0));
            host.back_up(&Tree::of(files_of(100))).await.map(drop)
        });
    }
}

/// In a tight store with many chunks that can't be read, how many fences a round has raised when it frees its garbage, and
/// when it ends.
async fn fences_beside_unreadable_remnants(cluster: &TestCluster, host: &Host) -> Result<[u64; 2]> {
    let mut snapshots = Vec::new();
    for night in 0..9 {
        snapshots.push(host.back_up(&Tree::of(files_of(night))).await?);
        sleep(Duration::from_secs(5)).await;
    }
    destroy(cluster, places_of_file(cluster, host, 8).await?[0].pack, &[1, 3, 5]).await;
    until_damaged_are(cluster, &snapshots).await;
    cluster.collect().await?;
    sleep(Duration::from_secs(5)).await;
    let other = cluster.enrol("db").await;
    let snapshot = other.back_up(&Tree::of([8000])).await?;
    let garbage = places_of_file(cluster, &other, 8000).await?[0].pack.id;
    cluster.forget(vec![snapshot]).await?;

    let began = cluster.ledger().epoch().0;
    let fences = || cluster.ledger().epoch().0 - began;
    let (mut round, mut freed) = (std::pin::pin!(cluster.collect()), None);
    let progress = loop {
        let ended = tokio::time::timeout(Duration::from_millis(50), &mut round).await;
        freed = freed.or((!cluster.ledger().packs().is_live(garbage)).then(fences));
        if let Ok(ended) = ended {
            break ended?;
        }
    };
    Ok([freed.unwrap_or_else(|| panic!("the garbage stays: {progress:?}")), fences()])
}

#[test]
fn garbage_does_not_wait_for_all_the_remnants_that_cannot_be_read() {
    scenario(small_store(), async |cluster, host| {
        let [freed, all] = fences_beside_unreadable_remnants(cluster, &host).await?;
        assert!(freed <= 2, "it went after {freed} fences of {all}");
        Ok(())
    });
}

#[test]
fn remnants_that_cannot_be_read_do_not_lengthen_every_round() {
    scenario(small_store(), async |cluster, host| {
        let [_, all] = fences_beside_unreadable_remnants(cluster, &host).await?;
        assert!(all <= 3, "the round raised {all} fences");
        Ok(())
    });
}
