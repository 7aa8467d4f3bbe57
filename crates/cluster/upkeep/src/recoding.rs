//! Having old data follow a change of the code. Collection rewrites the packs; this says when to run it, and when
//! the change is over.

use std::time::Duration;

use cairn_core::{Code, GroupId, ObjectId, ObjectKind, Result, WriterId};
use cairn_ledger::{Command, Ledger, Replica, Role, Snapshot};
use cairn_ledger_client::{Lease, LedgerClient};
use cairn_ledger_policy::groups;
use cairn_store_client::{ObjectWriter, Objects, SMALL_OBJECT_BYTES};
use tokio::time::{Instant, sleep};

/// A round may leave packs behind that backups still use, or while nodes are away. The pause before the next doubles
/// from the first of these to the second, since each round reads the whole index.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(12 * 3600);
/// A look at what is left goes through the list of packs. The pause after it is this many times as long.
const REST_PER_LOOK: u32 = 100;
/// How many plain copies to ask the nodes about at once.
const SURVEYED_AT_ONCE: usize = 1024;
/// How many records to move after one look.
const RECORDS_AT_ONCE: usize = 256;

/// What stands between a change of the code and its end.
enum Left {
    /// Only collection can remove them.
    Packs,
    /// Earlier releases stored long records under the wide code.
    Records(Vec<Snapshot>),
    /// Writers, index segments or groups that will go by themselves, or nodes that don't answer.
    Waiting,
    Nothing,
}

/// Runs while this node leads. `collect` runs one round.
pub async fn keep_recoding<F: Future>(
    replica: &Replica,
    ledger: &LedgerClient,
    objects: &Objects,
    collect: impl Fn() -> F,
) {
    loop {
        replica.until(|ledger| ledger.map().is_recoding).await;
        let (code, last_old_writer) = {
            let ledger = replica.read();
            (ledger.settings().code, ledger.last_writer())
        };
        let mut backoff = cairn_env::Backoff::new(SHORTEST_PAUSE, LONGEST_PAUSE);
        let (mut rest, mut next_round) = (SHORTEST_PAUSE, Instant::now());
        loop {
            tokio::select! {
                biased;
                () = replica.until(|ledger| ledger.settings().code != code || !ledger.map().is_recoding) => break,
                () = sleep(rest) => {}
            }
            let (began, state) = (Instant::now(), replica.read().clone());
            let left = what_is_left(&state, objects, code, last_old_writer).await;
            rest = (began.elapsed() * REST_PER_LOOK).clamp(SHORTEST_PAUSE, SHORTEST_PAUSE * 30);
            match left {
                Left::Records(snapshots) => {
                    if let Err(error) = move_records(ledger, objects, &snapshots).await {
                        tracing::warn!(%error, "can't store snapshots' records under the new code; trying again");
                    }
                }
                // Should this fail, the next look tries again.
                Left::Nothing => drop(ledger.submit(Command::Recoded(code)).await),
                Left::Packs
                    if next_round <= began
                        && (has_room_for(&state, code) || groups::may_make_room(state.map())) =>
                {
                    drop(state);
                    collect().await;
                    next_round = Instant::now() + backoff.next_pause();
                }
                Left::Packs | Left::Waiting => {}
            }
        }
    }
}

/// Stores the ledger's own copy of each record, as plain copies.
async fn move_records(ledger: &LedgerClient, objects: &Objects, snapshots: &[Snapshot]) -> Result<()> {
    let lease = Lease::open(ledger, Role::Maintenance).await?;
    let output = ObjectWriter::new(objects, &lease, None);
    for snapshot in snapshots {
        let stored = snapshot.record.encode();
        let object =
            output.put(ObjectKind::SnapshotRecord, stored.len(), |_| vec![stored.clone().into()]).await?;
        ledger.submit(Command::MoveRecord { snapshot: snapshot.id, object }).await?;
    }
    lease.close().await
}

/// Whether packs can be written under the whole code without any node's reserve.
pub fn has_room_for(ledger: &Ledger, code: Code) -> bool {
    groups::grant(ledger.map(), 0, &[], false).is_ok_and(|layouts| layouts[0].nodes.len() == code.width())
}

/// The writers up to `last_old_writer` may have been given groups of the earlier code.
async fn what_is_left(ledger: &Ledger, objects: &Objects, code: Code, last_old_writer: WriterId) -> Left {
    let map = ledger.map();
    let is_behind = |id| {
        map.group(id)
            .is_some_and(|group| group.is_too_wide(code) || (2..code.data).contains(&group.data_shards))
    };
    if ledger.packs().groups().any(is_behind) {
        return Left::Packs;
    }
    let is_coded = |id| map.group(id).is_some_and(|group| group.data_shards > 1 && group.is_too_wide(code));
    let records = ledger.records().in_groups(is_coded).filter_map(|id| ledger.snapshots().get_kept(id));
    let records = Vec::from_iter(records.take(RECORDS_AT_ONCE));
    if !records.is_empty() && has_room_for(ledger, code) {
        return Left::Records(records);
    }
    // Plain copies may be of an earlier code, or just small. The ledger doesn't know how long they are.
    let is_copied = |&(pack, id): &(ObjectId, GroupId)| {
        map.group(id).is_some_and(|group| group.data_shards < code.data)
            && !ledger.packs().lost().contains(&pack)
    };
    let mut copies = ledger.packs().iter().filter(is_copied);
    while let page = copies.by_ref().take(SURVEYED_AT_ONCE).collect::<Vec<_>>()
        && !page.is_empty()
    {
        let Ok(states) = objects.survey(&page, false).await else { return Left::Waiting };
        for state in states {
            match state.header {
                Some(header) if header.object.len as usize > SMALL_OBJECT_BYTES => return Left::Packs,
                Some(_) => {}
                None => return Left::Waiting,
            }
        }
    }
    let has_old_writers =
        ledger.writers().any(|writer| writer.id <= last_old_writer && !writer.groups.is_empty());
    // A drain is refused while a group is wider than the nodes that would be left.
    let has_wide_groups = map.standing_groups().any(|group| group.is_too_wide(code));
    if has_old_writers || has_wide_groups { Left::Waiting } else { Left::Nothing }
}
