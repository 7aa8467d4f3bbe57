//! Finds the logs of an [SQLite database](cairn_source::sqlite) in a snapshot.

use cairn_core::{ErrorCode, ErrorKind, Result};
use cairn_format::tree::{Entry, Kind};
use cairn_snapshot::read::{SnapshotPath, Tree};
pub use cairn_source::sqlite::*;
use futures::{StreamExt, TryStreamExt, stream};

const PATHS_AT_ONCE: usize = 64;
/// A journal's first page lies behind one sector.
const JOURNAL_HEADER_BYTES: u64 = 512;

/// The logs that a snapshot has beside the file at `path`, and without which SQLite would see other rows in it.
pub async fn saved_logs(tree: &Tree, path: &SnapshotPath) -> Result<Vec<SnapshotPath>> {
    let logs = logs_beside(tree, path, Logs::Applied).await?;
    let is_file = !logs.is_empty() && matches!(tree.kind_at(path).await, Ok(Some(Kind::File(_))) | Err(_));
    Ok(if is_file { logs } else { Vec::new() })
}

#[derive(Clone, Copy, PartialEq)]
pub enum Logs {
    /// Those that SQLite would apply to the database.
    Applied,
    /// Also a journal that it keeps for the next transaction, or hasn't synced yet. Old pages follow its header of zeros.
    WithRows,
}

/// The same, whatever is at `path`. Only a log's header tells, since an encrypted database has none. A log that can't be read counts.
pub async fn logs_beside(tree: &Tree, path: &SnapshotPath, wanted: Logs) -> Result<Vec<SnapshotPath>> {
    let Some(name) = path.components().last() else { return Ok(Vec::new()) };
    let mut logs = Vec::new();
    for (part, log) in names_of(name).iter().enumerate().take(SHARED_MEMORY).skip(1) {
        let log = path.parent().join(log);
        let begins_so = async {
            Result::<bool>::Ok(match tree.resolve(&log).await?.pop() {
                Some(file @ Entry { kind: Kind::File(_), .. }) => {
                    let may_be_idle =
                        wanted == Logs::WithRows && part == JOURNAL && file.size() > JOURNAL_HEADER_BYTES;
                    let start = tree.start_of(log.parent(), file).await?;
                    has_header(part, &start) || may_be_idle && start.iter().take(8).all(|&byte| byte == 0)
                }
                _ => false,
            })
        };
        let is_log = match begins_so.await {
            Err(error) if error.code == ErrorCode::NoSuchPath => false,
            Err(error) if error.is(ErrorKind::Corrupt) || error.is(ErrorKind::NotFound) => true,
            answer => answer?,
        };
        logs.extend(is_log.then_some(log));
    }
    Ok(logs)
}

/// The `paths`, and the [saved logs](saved_logs) of the databases among them.
pub async fn with_saved_logs(tree: &Tree, paths: &[SnapshotPath]) -> Result<Vec<SnapshotPath>> {
    let lookups = Vec::from_iter(paths.iter().map(|path| saved_logs(tree, path)));
    let mut logs: Vec<_> = stream::iter(lookups).buffered(PATHS_AT_ONCE).try_concat().await?;
    logs.retain(|log| !paths.contains(log));
    Ok([paths, &logs].concat())
}
