//! Removes the undo points that hold erased files.
//!
//! A point may hold a file's only copy, and an erasure may be a mistake. So a point is named as soon as the server learns of
//! the erasure, and is removed only once that can no longer be undone.

use cairn_api::Call;
use cairn_core::{Level, Result, Timestamp};
use cairn_ledger::versions::ListErasures;
use cairn_snapshot::read::SnapshotPath;

use super::{Task, Tasks};

struct Erasure {
    paths: Vec<SnapshotPath>,
    time: Timestamp,
    is_final: bool,
}

/// Those that haven't been undone.
async fn erasures_of(call: &Call) -> Result<Vec<Erasure>> {
    let (ledger, keyring, mut all) = (call.ledger()?, call.credential()?.keyring()?, Vec::<Erasure>::new());
    if ledger.map().await?.level < Level::SEVENTH {
        return Ok(all);
    }
    for (notice, is_final) in ledger.ask(ListErasures).await? {
        // Snapshots that were made with another of the host's keys have a notice of their own.
        let Some(paths) = keyring.open_paths(&notice.paths) else { continue };
        let paths = paths.iter().map(|path| SnapshotPath::parse(path)).collect::<Result<_>>()?;
        match notice.is_undo {
            true => all.retain(|erasure| erasure.paths != paths),
            false => {
                // One erasure may leave several notices, and an undo takes back all.
                all.iter_mut()
                    .filter(|it| it.paths == paths)
                    .for_each(|earlier| earlier.is_final &= is_final);
                all.push(Erasure { paths, time: notice.time, is_final });
            }
        }
    }
    Ok(all)
}

impl Tasks {
    pub async fn heed_erasures(&self, call: &Call) -> Result<()> {
        let tasks =
            Vec::from_iter(self.all.lock().values().map(|it| it.task.clone()).filter(|it| it.can_undo));
        if tasks.is_empty() {
            return Ok(());
        }
        let erasures = erasures_of(call).await?;
        for task in tasks {
            let hits = Vec::from_iter(erasures.iter().filter(|erasure| self.is_hit(&task, erasure)));
            self.note_erased(&task.id, !hits.is_empty(), hits.iter().any(|erasure| erasure.is_final))?;
        }
        Ok(())
    }

    fn is_hit(&self, task: &Task, Erasure { paths, time, .. }: &Erasure) -> bool {
        let asked = || task.paths.iter().map(|asked| &asked.0);
        let is_erased = |asked: &SnapshotPath| paths.iter().any(|erased| erased.contains(asked));
        // A later task may be that of the folder's next owner.
        task.created.0 <= *time
            && asked().any(|asked| is_erased(asked) || paths.iter().any(|erased| asked.contains(erased)))
            && self.undo_point(&task.id).holds_any_of(paths).unwrap_or_else(|| asked().all(is_erased))
    }

    fn note_erased(&self, id: &str, is_erased: bool, is_final: bool) -> Result<()> {
        let mut all = self.all.lock();
        let is_in_use =
            all.values().any(|it| it.task.undoes.as_deref() == Some(id) && !it.task.progress.has_ended());
        let Some(stored) = all.get_mut(id).filter(|stored| stored.task.can_undo) else { return Ok(()) };
        let account = stored.task.account.clone();
        if stored.task.is_erased != is_erased {
            if is_erased {
                tracing::warn!(
                    task = id,
                    account,
                    "this undo point holds erased files, and goes once the erasure is final"
                );
            }
            stored.task.is_erased = is_erased;
            self.records.put(id, stored)?;
        }
        if is_final && !is_in_use {
            tracing::warn!(task = id, account, "removing an undo point that holds erased files");
            self.undo_point(id).remove()?;
            stored.task.can_undo = false;
            self.records.put(id, stored)?;
        }
        Ok(())
    }
}
