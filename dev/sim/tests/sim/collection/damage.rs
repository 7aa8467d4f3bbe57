//! Lost packs and broken snapshots.

use std::time::Duration;

use cairn_client::{Options, Session};
use cairn_core::{ObjectId, Result, SnapshotId};
use cairn_format::chunk::Chunk;
use cairn_ledger::Command;
use cairn_sim::{Blueprint, Host, Machine, TestCluster, Tree};
use tokio::time::sleep;

use super::{
    MEMBER, commit_without, places_of_file, plant, plant_listing, scenario, sealed, start_collection,
    start_shaken,
};

/// A snapshot whose root lists a tree that was never stored.
async fn commit_broken(host: &Host) -> Result<SnapshotId> {
    commit_without(host, &Chunk::tree(&host.keys, Vec::new(), "never stored".into())).await
}

/// A pack that only a tree which can't be read could keep.
async fn garbage_once_used_by(cluster: &TestCluster, host: &Host) -> Result<ObjectId> {
    cluster.forget(vec![host.back_up(&Tree::of([16])).await?]).await?;
    Ok(places_of_file(cluster, host, 16).await?[0].pack.id)
}

pub async fn until_damaged_are(cluster: &TestCluster, expected: &[SnapshotId]) {
    let is_assessed = async || {
        let ledger = cluster.ledger();
        let snapshots = ledger.snapshots();
        snapshots.assessed_loss() == snapshots.last_loss()
            && *snapshots.damaged() == expected.iter().copied().collect()
    };
    cluster.until("the damage is known", is_assessed).await;
}

#[test]
fn a_broken_snapshot_stops_either_mark_and_is_named() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (faulty, sound) = (cluster.enrol("faulty").await, host.back_up(&Tree::of(0..8)).await?);
        let dead = garbage_once_used_by(cluster, &faulty).await?;
        let mut stop = cluster.world.stop_at("collect.copied");
        let collection = start_collection(cluster);
        stop.reached().await;
        let broken = commit_broken(&faulty).await?;
        drop(stop);
        for error in [collection.await.unwrap_err(), cluster.collect().await.unwrap_err()] {
            assert!(error.message.contains(&format!("snapshot {broken} of host faulty")), "{error}");
            assert!(!error.message.contains(&sound.to_string()), "{error}");
        }
        assert!(cluster.ledger().packs().is_offered(dead));
        cluster.forget(vec![broken]).await?;
        // The data and the trees of the forgotten backup, and the broken one's tree.
        assert_eq!(cluster.collect().await?.packs_retired, 3);
        Ok(())
    });
}

/// The tree counts as visited by then. A bookmark that kept that would let the next attempt pass over it.
#[test]
fn an_interruption_does_not_make_a_round_forget_an_unreadable_tree() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let dead = garbage_once_used_by(cluster, &host).await?;
        commit_broken(&host).await?;
        let collection = start_shaken(cluster).await;
        // Every bookmark is followed by a fault, so the round goes on from each of them.
        let faults = async {
            loop {
                let mut stop = cluster.world.stop_at("collect.bookmarked");
                stop.reached().await;
                cluster.restart(MEMBER);
            }
        };
        let outcome =
            tokio::select! { biased; outcome = collection => outcome, () = faults => unreachable!() };
        assert!(outcome.unwrap_err().message.contains("a tree can't be read"));
        assert!(cluster.world.steps()["collect.resumed"] > 0 && cluster.ledger().packs().is_offered(dead));
        Ok(())
    });
}

#[test]
fn a_tree_that_cannot_be_read_keeps_all_that_may_lie_below_it_and_nothing_else() {
    for is_omitted in [false, true] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let (other, tree) = (cluster.enrol("other").await, Tree::of([8, 9]));
            let (reused, lost) = (
                plant(cluster, &other, &[sealed(&other, 8)]).await?,
                plant(cluster, &other, &[sealed(&other, 9)]).await?,
            );
            let older = host.back_up(&tree).await?;
            host.back_up(&Tree::of([1])).await?;
            // No snapshot of the host has ever relied on these two.
            let dead = garbage_once_used_by(cluster, &other).await?;
            let stand_in = plant(cluster, &other, &[sealed(&other, 9)]).await?;
            let mut stored = Vec::new();
            tree.folders(&host.keys)[0].0.seal_into(&mut stored)?;
            let invert = || {
                let copies = find_on_disks(cluster, &stored[1..]);
                assert_eq!(copies.len(), 3);
                copies.iter().for_each(|(machine, path, offset)| machine.drive.rot(path, offset - 1));
            };
            invert();
            cluster.admin.ledger.submit(Command::Reject(vec![lost])).await?;
            if is_omitted {
                cluster.admin.ledger.submit(Command::Omit(vec![lost])).await?;
            }
            until_damaged_are(cluster, &[older]).await;

            let error = cluster.collect().await.unwrap_err();
            assert!(error.message.contains(&format!("snapshot {older} of host web")), "{error}");
            let packs = cluster.ledger().packs().clone();
            assert_eq!([reused, lost, dead].map(|pack| packs.is_live(pack)), [true, true, is_omitted]);
            let homes = places_of_file(cluster, &host, 9).await?;
            assert!(homes.iter().any(|place| place.pack.id >= stand_in && packs.is_sound(place.pack.id)));
            invert();
            host.restore(older, &tree).await
        });
    }
}

/// duplicacy 335.
#[test]
fn a_loss_is_pinned_on_its_snapshots_until_a_backup_heals_them_and_then_the_pack_goes() {
    scenario(Blueprint::new(6), async |cluster, host| {
        let (sharer, bystander, tree) =
            (cluster.enrol("sharer").await, cluster.enrol("bystander").await, Tree::of(0..20));
        let pack = plant(cluster, &host, &[sealed(&host, 8), sealed(&host, 9)]).await?;
        let hit = [host.back_up(&tree).await?, sharer.back_up(&Tree::of(9..13)).await?];
        bystander.back_up(&Tree::of(10..30)).await?;
        cluster.admin.ledger.submit(Command::Reject(vec![pack])).await?;
        until_damaged_are(cluster, &hit).await;
        cluster.collect().await?;
        assert!(cluster.ledger().packs().is_live(pack));

        sharer.back_up(&Tree::of(9..13)).await?;
        until_damaged_are(cluster, &hit[..1]).await;
        host.back_up(&tree).await?;
        until_damaged_are(cluster, &[]).await;
        cluster.collect().await?;
        assert!(!cluster.ledger().packs().is_live(pack));
        host.restore(hit[0], &tree).await
    });
}

/// The rescue finds a new mark whose only copy is in a victim that can't be read, and must spare it.
#[test]
fn a_victim_that_the_rescue_cannot_empty_stays_and_the_others_go() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let needed = plant(cluster, &host, &[sealed(&host, 8)]).await?;
        plant(cluster, &host, &[sealed(&host, 16)]).await?;
        let mut stop = cluster.world.stop_at("collect.copied");
        let collection = start_collection(cluster);
        stop.reached().await;
        host.back_up(&Tree::of([8])).await?;
        cluster.admin.ledger.submit(Command::Reject(vec![needed])).await?;
        drop(stop);
        let done = collection.await?;
        assert_eq!((done.packs_retired, done.packs_unreadable), (1, 1));
        assert_eq!(places_of_file(cluster, &host, 8).await?[0].pack.id, needed);
        Ok(())
    });
}

/// The index shows only the dead chunk of a pack that has been found again, and a snapshot needs the other.
#[test]
fn a_pack_omitted_from_a_rebuilt_segment_stays_until_its_entries_are_back() {
    for (omitted_at, victims_spared) in [("collect.marked", 0), ("collect.copied", 1)] {
        scenario(Blueprint::new(3), async |cluster, host| {
            let pack = plant_listing(cluster, &host, &[sealed(&host, 16), sealed(&host, 8)], 1).await?;
            plant(cluster, &host, &[sealed(&host, 24)]).await?;
            commit_without(&host, &Tree::file(&host.keys, 8)).await?;
            let mut stop = cluster.world.stop_at(omitted_at);
            let collection = start_collection(cluster);
            stop.reached().await;
            // Enough to hold the job that puts the entries back, whichever merges come first.
            let reindexing: Vec<_> = (0..16).map(|_| cluster.world.stop_at("consolidate.written")).collect();
            cluster.admin.ledger.submit(Command::Omit(vec![pack])).await?;
            cluster.admin.ledger.submit(Command::MarkFound(vec![pack])).await?;
            let is_known =
                |machine: &Machine| machine.replica().unwrap().read().packs().unindexed().eq([pack]);
            cluster.until("every node knows", async || cluster.machines().iter().all(is_known)).await;
            drop(stop);
            let done = collection.await?;
            assert_eq!((done.packs_retired, done.packs_unreadable), (1, victims_spared));
            assert!(cluster.ledger().packs().is_omitted(pack) && cluster.ledger().packs().is_offered(pack));

            drop(reindexing);
            cluster.until("the entries are back", async || !cluster.ledger().packs().is_omitted(pack)).await;
            cluster.collect().await?;
            assert!(!cluster.ledger().packs().is_live(pack));
            assert_eq!(places_of_file(cluster, &host, 8).await?.len(), 1);
            Ok(())
        });
    }
}

#[test]
fn a_snapshot_heals_once_the_entries_of_its_found_pack_are_back_however_long_that_takes() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let pack = plant_listing(cluster, &host, &[sealed(&host, 16), sealed(&host, 8)], 1).await?;
        let hit = commit_without(&host, &Tree::file(&host.keys, 8)).await?;
        let finding: Vec<_> = (0..3).map(|_| cluster.world.stop_at("store.found")).collect();
        cluster.admin.ledger.submit(Command::Omit(vec![pack])).await?;
        until_damaged_are(cluster, &[hit]).await;
        let reindexing: Vec<_> = (0..16).map(|_| cluster.world.stop_at("consolidate.written")).collect();
        drop(finding);
        cluster.until("it is found", async || cluster.ledger().packs().unindexed().eq([pack])).await;
        sleep(Duration::from_secs(60)).await;
        assert!(cluster.ledger().packs().is_omitted(pack));
        drop(reindexing);
        until_damaged_are(cluster, &[]).await;
        Ok(())
    });
}

/// The chunk is an old mark, so the rescue doesn't look for it, and the first plan saw no entry for it.
#[test]
fn a_lost_victim_that_is_found_and_reused_in_mid_round_stays() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let pack = plant_listing(cluster, &host, &[sealed(&host, 16), sealed(&host, 8)], 1).await?;
        let hit = commit_without(&host, &Tree::file(&host.keys, 8)).await?;
        // Its shards are sound, so each node's repair has to be kept from saying so.
        let finding: Vec<_> = (0..3).map(|_| cluster.world.stop_at("store.found")).collect();
        cluster.admin.ledger.submit(Command::Omit(vec![pack])).await?;
        until_damaged_are(cluster, &[hit]).await;
        let (mut marked, mut copied) =
            (cluster.world.stop_at("collect.marked"), cluster.world.stop_at("collect.copied"));
        let collection = start_collection(cluster);
        marked.reached().await;
        cluster.forget(vec![hit]).await?;
        let is_known = |machine: &Machine| machine.replica().unwrap().read().snapshots().damaged().is_empty();
        cluster.until("every node knows", async || cluster.machines().iter().all(is_known)).await;
        drop(marked);
        copied.reached().await;
        assert!(cluster.ledger().packs().lost().contains(&pack));
        drop(finding);
        cluster.until("the entries are back", async || !cluster.ledger().packs().is_omitted(pack)).await;
        let tree = Tree::of([8]);
        let snapshot = host.back_up(&tree).await?;
        drop(copied);
        collection.await?;
        host.restore(snapshot, &tree).await
    });
}

/// The tally sees only its dead chunk, and by the time of the choice nothing says that it was omitted.
#[test]
fn a_pack_that_is_found_and_lost_again_during_the_tally_stays_for_its_snapshot() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let pack = plant_listing(cluster, &host, &[sealed(&host, 16), sealed(&host, 8)], 1).await?;
        let hit = commit_without(&host, &Tree::file(&host.keys, 8)).await?;
        let hold_finding = || (0..3).map(|_| cluster.world.stop_at("store.found")).collect::<Vec<_>>();
        let finding = hold_finding();
        cluster.admin.ledger.submit(Command::Omit(vec![pack])).await?;
        until_damaged_are(cluster, &[hit]).await;
        let mut marked = cluster.world.stop_at("collect.marked");
        let collection = start_collection(cluster);
        marked.reached().await;
        drop(finding);
        cluster.until("the entries are back", async || !cluster.ledger().packs().is_omitted(pack)).await;
        let finding = hold_finding();
        cluster.admin.ledger.submit(Command::MarkLost(vec![pack])).await?;
        let is_known = |machine: &Machine| machine.replica().unwrap().read().packs().lost().contains(&pack);
        cluster.until("every node knows", async || cluster.machines().iter().all(is_known)).await;
        drop(marked);
        collection.await?;
        drop(finding);
        assert!(cluster.ledger().packs().is_live(pack));
        until_damaged_are(cluster, &[]).await;
        Ok(())
    });
}

/// Each disk's file and offset at which these bytes lie.
pub fn find_on_disks(cluster: &TestCluster, bytes: &[u8]) -> Vec<(Machine, String, u64)> {
    let mut found = Vec::new();
    for machine in cluster.machines() {
        for (path, _) in machine.drive.files().into_iter().filter(|(path, _)| path.ends_with(".volume")) {
            let (folders, name) = path.rsplit_once('/').unwrap();
            let folder =
                folders.split('/').fold(machine.drive.mount(), |disk, name| disk.folder(name).unwrap());
            let content = folder.read(name).unwrap().unwrap();
            let offset = content.windows(bytes.len()).position(|window| window == bytes);
            found.extend(offset.map(|offset| (machine.clone(), path, offset as u64)));
        }
    }
    found
}

/// The job that puts its entries back can't read it, and it is found once more before that job ends.
#[test]
fn a_pack_that_is_away_while_it_is_reindexed_stays_omitted() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let chunks = [sealed(&host, 16), sealed(&host, 8)];
        let pack = plant_listing(cluster, &host, &chunks, 1).await?;
        commit_without(&host, &Tree::file(&host.keys, 8)).await?;
        // The end of the last chunk shares a block with the header.
        let copies = find_on_disks(cluster, chunks[1].1.last_chunk::<16>().unwrap());
        let invert = || copies.iter().for_each(|(machine, path, offset)| machine.drive.rot(path, *offset));
        assert_eq!(copies.len(), 3);
        let is_merged = async || cluster.ledger().segments().iter().all(|segment| segment.level > 0);
        cluster.until("the deltas are gathered", is_merged).await;
        sleep(Duration::from_secs(10)).await;

        let (mut opened, mut written) =
            (cluster.world.stop_at("consolidate.opened"), cluster.world.stop_at("consolidate.written"));
        cluster.admin.ledger.submit(Command::Omit(vec![pack])).await?;
        opened.reached().await;
        // By then every node's repair has said that it is found.
        sleep(Duration::from_secs(1)).await;
        invert();
        drop(opened);
        written.reached().await;
        assert!(cluster.ledger().packs().lost().contains(&pack));
        invert();
        cluster.admin.ledger.submit(Command::MarkFound(vec![pack])).await?;
        drop(written);
        cluster.until("the entries are back", async || !cluster.ledger().packs().is_omitted(pack)).await;
        cluster.collect().await?;
        assert_eq!(places_of_file(cluster, &host, 8).await?.len(), 1);
        Ok(())
    });
}

#[test]
fn a_chunk_that_a_backup_found_unreadable_is_uploaded_although_the_index_has_it() {
    cairn_sim::World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let host = cluster.enrol("web1").await;
        host.back_up(&Tree::of(0..2)).await.unwrap();
        let (_process, connection) = host.connect();
        let session =
            Session::open(&connection, host.keys, Options::new(host.keys.source(&[]))).await.unwrap();
        let files = [0, 1].map(|number| Tree::file(&host.keys, number));
        session.distrust(files[0].id());
        session.store(files.map(Into::into).into()).await.unwrap();
        session.flush().await.unwrap();
        assert_eq!(session.totals().chunks_new, 1);
    });
}
