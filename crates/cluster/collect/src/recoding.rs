//! Having old data follow a change of the code. Collection rewrites the packs; this only says when to run it.

use std::time::Duration;

use cairn_ledger::{Command, Ledger, LedgerClient, Replica};
use tokio::time::sleep;

use crate::collection::Progress;

/// A round may leave packs behind that backups still use, or while nodes are away. The pause before the next doubles
/// from the first of these to the second, since each round reads the whole index.
const SHORTEST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(12 * 3600);
/// A round that copies less than this share of the store has found only the usual garbage.
const QUIET_DIVISOR: u64 = 100;

/// Runs while this node leads. `collect` runs one round, and gives `None` if it fails.
pub async fn keep_recoding<F: Future<Output = Option<Progress>>>(
    replica: &Replica,
    ledger: &LedgerClient,
    collect: impl Fn() -> F,
) {
    let (mut pause, mut last_code) = (SHORTEST_PAUSE, None);
    loop {
        replica.until(|ledger| ledger.map().is_recoding).await;
        let code = replica.read().settings().code;
        if last_code.replace(code) != Some(code) {
            pause = SHORTEST_PAUSE;
        }
        tokio::select! {
            biased;
            () = replica.until(|ledger| ledger.settings().code != code) => continue,
            () = sleep(pause) => pause = (pause * 2).min(LONGEST_PAUSE),
        }
        // Plain copies may be of an earlier code, or just small. Only a round that leaves them alone tells which.
        let is_quiet = |round: Progress| round.bytes_copied <= round.bytes_live / QUIET_DIVISOR;
        if collect().await.is_some_and(is_quiet) && !has_packs_behind(&replica.read()) {
            // Should this fail, another round follows.
            let _ = ledger.submit(Command::Recoded(code)).await;
        }
    }
}

/// Whether any pack is, or may yet be, cut into another number of data shards than the code's.
fn has_packs_behind(ledger: &Ledger) -> bool {
    let code = ledger.settings().code;
    let mut groups =
        ledger.packs().groups().chain(ledger.granted_groups()).filter_map(|id| ledger.map().group(id));
    groups.any(|group| group.is_too_wide(code) || (2..code.data).contains(&group.data_shards))
}
