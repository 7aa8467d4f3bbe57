//! States that a storm is too short or too small to reach: a read that hangs for minutes, rot and a crashed backup on disks that have
//! no room for a copy, and a round of collection beside backups that wait for the disks.

use std::time::Duration;

use bytes::Bytes;
use cairn_core::{ObjectKind, Result, SourceId};
use cairn_format::pack::{PackBuilder, TARGET_BYTES};
use cairn_ledger::Role;
use cairn_ledger_client::Lease;
use cairn_store_client::ObjectWriter;
use cairn_world::Drive;
use tokio::time::{sleep, timeout};

use super::{
    Run,
    audit::{survey, until_sound},
    census::Store,
    faults::SECOND,
    watch::read_index,
};
use crate::{Backup, Machine, Tree};

/// No host has met these files. Every eighth is large.
const FIRST_FILE: u64 = 8000;
/// By now a read that hangs has been given up, even on a disk that writes.
const LONG_HANG: Duration = Duration::from_secs(70);
/// It holds a segment, but no shard of the crashed backup's packs.
const SCRAP_BYTES: u64 = 48 << 10;
/// With more, a round would need more victims for a worker to copy a second lot.
const MOST_NODES_TO_YIELD: usize = 4;

#[derive(Clone, Copy)]
enum Kind {
    HungRead,
    RotOnAFullDisk,
    CrashInAFullStore,
    CollectionBesideAHurry,
}

fn large_files(count: usize) -> impl Iterator<Item = u64> {
    (FIRST_FILE..).step_by(8).take(count)
}

/// Call it on a healthy cluster. It leaves no fault in force.
pub async fn strain(run: &Run) {
    let (scenario, machines) = (run.scenario, run.machines());
    let can_spare_a_node = machines.len() >= 3 && scenario.code.parity > 0;
    if !can_spare_a_node || scenario.fault_gap.is_none() {
        return;
    }
    until_sound(run).await;
    run.until_planner_rests().await;
    let members = machines.into_iter().filter(|machine| {
        run.cluster.ledger().map().active().any(|node| node.id == machine.id)
            && !scenario.is_witness(machine.id)
    });
    let members = Vec::from_iter(members);
    let machine = run.dice.pick(members.clone()).expect("there are nodes");
    let has_disks = members.iter().all(|machine| !machine.disks.is_empty());
    let may_yield = members.len() <= MOST_NODES_TO_YIELD;
    let kinds = [
        (Kind::HungRead, true),
        (Kind::RotOnAFullDisk, has_disks),
        (Kind::CrashInAFullStore, has_disks),
        (Kind::CollectionBesideAHurry, may_yield && run.dice.chance(0.4)),
    ];
    match run.dice.pick(kinds.into_iter().filter_map(|(kind, is_possible)| is_possible.then_some(kind))) {
        Some(Kind::RotOnAFullDisk) => rot_on_a_full_disk(run, &machine).await,
        Some(Kind::CrashInAFullStore) => {
            crash_in_a_full_store(run, &members).await.expect("a healed cluster takes packs")
        }
        Some(Kind::CollectionBesideAHurry) => {
            collect_beside_a_hurry(run, &members, &machine).await.expect("a healed cluster collects")
        }
        Some(Kind::HungRead) if run.dice.chance(0.3) => hang_a_read(run, members).await,
        _ => return,
    }
    run.machines().iter().flat_map(|machine| &machine.disks).for_each(|disk| disk.set_capacity(None));
    let has_room =
        || run.cluster.ledger().map().active().all(|node| !node.full || scenario.is_small(node.id));
    run.cluster.until("the disks that were filled have room", async || has_room()).await;
    until_sound(run).await;
}

/// Returns the backup's place in the list.
async fn back_up(run: &Run, backup: Backup) -> usize {
    let index = run.backups.lock().len();
    run.back_up(0, backup).await.expect("nothing kills it").expect("a healed cluster takes backups");
    index
}

async fn restore(run: &Run, index: usize) {
    run.restore(index).await.expect("nothing kills it").expect("P1: a complete backup restores");
}

fn cut_power(run: &Run, machine: &Machine) {
    run.cluster.machine(machine.id).process.lose_power();
    run.cluster.restart(machine.id);
}

/// The restore goes round it, and the cluster becomes sound while it still hangs.
async fn hang_a_read(run: &Run, mut members: Vec<Machine>) {
    let index = back_up(run, Tree::of(large_files(4)).into()).await;
    members.sort_by_cached_key(|_| run.dice.roll());
    run.judge.set_harm_hidden(true);
    for store in members.iter().flat_map(Store::all_of) {
        let read = store.drive.hang_next_read();
        restore(run, index).await;
        if read.has_begun() {
            run.note("strain: a read hung");
            sleep(LONG_HANG).await;
            until_sound(run).await;
            return restore(run, index).await;
        }
    }
}

async fn rot_on_a_full_disk(run: &Run, machine: &Machine) {
    let (cluster, index) = (&run.cluster, back_up(run, Tree::of(large_files(4)).into()).await);
    // A journal would mend the rot at the next start.
    sleep(SECOND * 8).await;
    machine.disks.iter().for_each(Drive::fill);
    sleep(SECOND * 2).await;
    let stores = Vec::from_iter(Store::all_of(machine).into_iter().filter(|store| store.folder.is_none()));
    let files = stores.iter().flat_map(|store| store.files().into_iter().map(move |file| (store, file)));
    let volumes = files.filter(|(_, (path, size))| path.ends_with(".volume") && *size > 0);
    let Some((store, (path, size))) = run.dice.pick(volumes) else { return };
    run.judge.set_harm_hidden(true);
    store.drive.rot(&path, size - 1);
    let mut stop = cluster.world.stop_at("store.overwriting");
    let _ = survey(cluster, true).await;
    // The byte may have been garbage.
    if timeout(SECOND * 30, stop.reached()).await.is_ok() {
        drop(stop);
        if run.dice.chance(0.5) {
            run.note("strain: power lost while a shard is mended in place");
            let (process, (strike, struck)) = (machine.process.clone(), tokio::sync::oneshot::channel());
            store.drive.after_changes(run.dice.below(2), move || {
                process.lose_power();
                let _ = strike.send(());
            });
            struck.await.expect("the shard is written");
            cluster.restart(machine.id);
        }
        sleep(SECOND * 10).await;
    }
    restore(run, index).await;
}

/// P3: the packs enter the index, though they lack a shard and at first there is no room to copy them.
async fn crash_in_a_full_store(run: &Run, members: &[Machine]) -> Result<()> {
    let (cluster, host) = (&run.cluster, &run.hosts[0]);
    let (_process, connection) = host.connect();
    let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await?;
    let (objects, mut pack) = (ObjectWriter::new(&connection.objects, &lease, None), PackBuilder::default());
    let chunks = Vec::from_iter(large_files(8).map(|file| Tree::file(&host.keys, file)));
    for chunk in &chunks {
        let mut stored = Vec::new();
        chunk.seal_into(&mut stored)?;
        pack.push(chunk.id(), &stored, Default::default());
    }
    let (stored, _) = objects.put_pack(pack).await?;
    let group = connection.ledger.refresh_map().await?.group(stored.group).cloned();
    let holder = group.and_then(|group| run.dice.pick(group.nodes()));
    let machine = cluster.machine(holder.expect("the pack's group has nodes"));
    let disks = || members.iter().flat_map(|machine| &machine.disks);
    disks().for_each(|disk| disk.set_capacity(Some(disk.used_bytes() + SCRAP_BYTES)));
    run.note("strain: a backup crashed in a full store");
    machine.process.crash();
    let _ = lease.close().await;
    sleep(SECOND * 30).await;
    if run.dice.chance(0.5) {
        disks().for_each(|disk| disk.set_capacity(None));
    }
    cluster.restart(machine.id);
    sleep(run.dice.up_to(SECOND * 10)).await;
    disks().for_each(|disk| disk.set_capacity(None));
    until_sound(run).await;
    let index = read_index(&cluster.admin).await?;
    for chunk in chunks {
        assert!(
            index.values().flatten().any(|entry| entry.chunk == chunk.id()),
            "P3: salvage gave up a pack"
        );
    }
    Ok(())
}

/// The round gives way, a node may lose its power just then, and the round still ends.
async fn collect_beside_a_hurry(run: &Run, members: &[Machine], machine: &Machine) -> Result<()> {
    let (cluster, files) =
        (&run.cluster, Vec::from_iter((Tree::FIRST_TINY_FILE + (2 << 20)..).take(40 * members.len())));
    // Each folder gets a pack, most of which then becomes garbage.
    let folders = files.iter().zip((FIRST_FILE + 1..).step_by(8)).map(|(&kept, dropped)| vec![kept, dropped]);
    let whole = back_up(run, Backup { flushes: true, ..Tree(folders.collect()).into() }).await;
    let rest = back_up(run, Tree::of(files).into()).await;
    cluster.forget(Vec::from_iter(run.doom(whole))).await?;
    let ((_process, connection), mut leases) = (run.hosts[0].connect(), Vec::new());
    for source in (0..=members.len() as u64).map(SourceId) {
        leases.push(Lease::open(&connection.ledger, Role::Backup { source }).await?);
    }
    let (mut planning, mut limited) =
        (cluster.world.stop_at("collect.read_index"), cluster.world.stop_at("collect.limited"));
    let hurry = async {
        planning.reached().await;
        let (writer, bytes) =
            (ObjectWriter::new(&connection.objects, &leases[0], None), Bytes::from(vec![7; TARGET_BYTES]));
        // A small node may refuse it.
        let _ = writer.put(ObjectKind::Pack, bytes.len(), |_| vec![bytes.clone()]).await;
        drop(planning);
        if timeout(SECOND * 30, limited.reached()).await.is_ok() && run.dice.chance(0.5) {
            run.note("strain: power lost while collection gives way");
            cut_power(run, machine);
        }
        drop(limited);
        sleep(SECOND * 5).await;
        for lease in &leases {
            let _ = lease.close().await;
        }
    };
    let (collected, ()) = tokio::join!(biased; cluster.collect(), hurry);
    if collected.is_err() {
        until_sound(run).await;
        cluster.collect().await?;
    }
    restore(run, rest).await;
    Ok(())
}
