//! A host that keeps going back to an image of its memory, in mid-backup (rule 26).

use cairn_core::SnapshotId;
use tokio::time::{Instant, sleep};

use super::{Run, faults::SECOND, workload::Saved};
use crate::{Backup, Tree};

/// Far above the tiny files of the other hosts.
const FIRST_FILE: u64 = Tree::FIRST_TINY_FILE + (1 << 30);
/// Empty folders at the end keep the original's writer open for a while.
const IDLE_FOLDERS: usize = 5;

pub async fn keep_going_back(run: &Run, host: usize) {
    let dice = &run.dice;
    for first in (FIRST_FILE..).step_by(4).take_while(|_| run.is_stormy()) {
        let [lasting, dropped, before, after] = [0, 1, 2, 3].map(|number| first + number);
        // This leaves a file that the host's cache knows, in a pack that only the older snapshot needs.
        let older = back_up(run, host, dropped).await;
        back_up(run, host, lasting).await;

        // The second time one file is the same, or other bytes of the same length, or the dropped file.
        let (again, place) = ([before, after, dropped, dropped][dice.below(4)], dice.below(2));
        let folder_time = dice.up_to(SECOND * 2);
        let checkpoint_interval = if dice.chance(0.3) { SECOND / 2 } else { SECOND * 30 };
        let (flushes, limit_bytes_per_second) = (dice.chance(0.5), dice.chance(0.15).then_some(200_000));
        let shared = dice.below(16) as u64;
        let backups = [before, again].map(|file| {
            let mut folders = [vec![vec![lasting, shared]], vec![Vec::new(); IDLE_FOLDERS]].concat();
            folders.insert(place, vec![file]);
            Backup {
                folder_time,
                checkpoint_interval,
                flushes,
                limit_bytes_per_second,
                ..Tree(folders).into()
            }
        });
        // The image must date from before the file was read, unless that stays the same.
        let folders_before = if again == before { IDLE_FOLDERS + 3 } else { place + 1 };
        let until_image = dice.up_to(folder_time * folders_before as u32);
        let until_return = dice.up_to(folder_time * (IDLE_FOLDERS as u32 + 3));

        let (began, tree) = (Instant::now(), backups[1].tree.clone());
        let index = {
            let mut all = run.backups.lock();
            all.extend(backups.iter().map(|backup| Saved::of(host, backup)));
            all.len() - 1
        };
        let (twins, outcome) = run.hosts[host].start_imaged_backup(backups);
        sleep(until_image).await;
        twins.take_image();
        let meanwhile = async {
            match older.filter(|_| run.scenario.collects && again == dropped) {
                Some(snapshot) => collect(run, snapshot).await,
                None => sleep(until_return).await,
            }
        };
        run.expose((twins.processes[0].clone(), meanwhile)).await;
        run.note("fault: host gone back");
        twins.go_back();
        match run.expose((twins.processes[1].clone(), outcome)).await {
            Some(Ok(snapshot)) => {
                run.backups.lock()[index].snapshot = Some(snapshot);
                run.judge_backup(began, host, &tree, snapshot).await;
                let began = tokio::time::Instant::now();
                if let Some(Err(error)) = run.restore(index).await {
                    run.bear_in_reader("P1: the restore of a backup that went back", began, &error);
                }
            }
            Some(Err(error)) => run.bear("a backup that went back", &error),
            None => {}
        }
    }
}

async fn back_up(run: &Run, host: usize, file: u64) -> Option<SnapshotId> {
    let outcome = run.back_up(host, Tree::of([file]).into()).await?;
    outcome.inspect_err(|error| run.bear("a backup", error)).ok()
}

async fn collect(run: &Run, snapshot: SnapshotId) {
    run.backups.lock().iter_mut().for_each(|saved| saved.forgotten |= saved.snapshot == Some(snapshot));
    let collected = async { run.cluster.forget(vec![snapshot]).await.and(run.cluster.collect().await) };
    if let Err(error) = collected.await {
        run.bear("a collection", &error);
    }
}
