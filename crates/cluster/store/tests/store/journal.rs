//! Backups' shards are acknowledged from a journal on the SSD, and their disk is synced seldom.

use std::{sync::Arc, time::Duration};

use cairn_core::{Level, Principal, Result};
use cairn_store::Shelf;
use cairn_world::{Drive, Process, World};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    cluster::content,
    shelf::{self, header, sound_shards},
};

/// By now a volume has been synced.
const LATER: Duration = Duration::from_secs(3);

async fn open(world: &World, [disk, ssd]: &[Drive; 2], level: Level) -> (Process, Arc<Shelf>) {
    let process = world.start("node", Principal::Admin);
    let shelf =
        Shelf::open_with(&process.env(), process.mount(disk), Some(process.mount(ssd))).await.unwrap();
    shelf.note_level(level);
    (process, shelf)
}

async fn back_up(shelf: &Arc<Shelf>, len: u32) -> Result<()> {
    shelf.put_within(header(len), header(len).frame(&content(len as usize)), Duration::ZERO, true).await
}

/// It uses each of the journal's files again, with syncs, tables and holes in between.
async fn work(shelf: Arc<Shelf>, acknowledged: Arc<Mutex<Vec<u32>>>) {
    for round in 0..5 {
        for len in [700, 40_000 / (round + 1), 9].map(|len| len + round) {
            if back_up(&shelf, len).await.is_ok() {
                acknowledged.lock().push(len);
            }
        }
        match round {
            0 => drop((back_up(&shelf, 300_000).await, shelf::remove(&shelf, &[300_000]).await)),
            1 => drop(shelf::put(&shelf, 5000).await),
            4 => shelf.rest(),
            _ => {}
        }
        sleep(LATER).await;
    }
}

#[test]
fn acknowledged_shards_outlast_a_fault_of_either_disk_at_any_point() {
    let faults: [fn(&Process, &Drive); 3] =
        [|process, _| process.lose_power(), |process, _| process.crash(), |_, drive| drive.fail_syncs(1)];
    for (fault, faulty) in faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 1)]) {
        let strikes = |&changes: &usize| {
            World::run(changes as u64, async |world| {
                let (drives, acknowledged, struck) =
                    ([world.drive(), world.drive()], Arc::default(), Arc::new(Mutex::new(false)));
                let (process, shelf) = open(&world, &drives, Level::FIFTH).await;
                let (victim, drive, note) = (process.clone(), drives[faulty].clone(), struck.clone());
                drives[faulty].after_changes(changes, move || {
                    *note.lock() = true;
                    fault(&victim, &drive);
                });
                process.run(work(shelf, Arc::clone(&acknowledged))).await;
                process.crash();
                drives[faulty].mend();
                for _ in 0..2 {
                    let (process, shelf) = open(&world, &drives, Level::FIFTH).await;
                    let listed = sound_shards(&shelf).await;
                    let lost = Vec::from_iter(
                        acknowledged.lock().iter().copied().filter(|len| !listed.contains(len)),
                    );
                    assert!(lost.is_empty(), "{lost:?}, at change {changes} of drive {faulty}");
                    process.lose_power();
                }
                *struck.lock()
            })
        };
        assert!((0..).take_while(strikes).count() > 20);
    }
}

#[test]
fn the_loss_of_the_ssd_in_a_power_cut_costs_only_the_last_seconds_of_backups_and_nothing_below_level_5() {
    for level in [Level::FOURTH, Level::FIFTH] {
        World::run(0, async |world| {
            let drives = [world.drive(), world.drive()];
            let (process, shelf) = open(&world, &drives, level).await;
            let on_the_disk_alone = async || {
                let durable = world.drive();
                durable.roll_back(&drives[0].image());
                let shelf = Shelf::open(&process.env(), durable.mount()).await.unwrap();
                sound_shards(&shelf).await.len()
            };
            for len in 1..=50 {
                back_up(&shelf, len).await.unwrap();
            }
            assert_eq!(on_the_disk_alone().await, if level == Level::FIFTH { 1 } else { 50 });
            sleep(LATER).await;
            assert_eq!(on_the_disk_alone().await, 50);
            shelf::put(&shelf, 51).await.unwrap();
            assert_eq!(on_the_disk_alone().await, 51);
            shelf.rest();
            sleep(LATER).await;
            assert_eq!(drives[1].files(), []);
        });
    }
}
