//! Finds the last snapshot from before a series' losses.

use cairn_core::SnapshotId;
use cairn_format::{series::Loss, snapshot::Private};
use cairn_ledger::Snapshot;

use crate::{as_path, rewrites::is_rewrite};

/// `series` has the listed snapshots of one series, and `open` decrypts one if it can. With the key, only the losses at, above
/// or below `paths` count, unless that is empty. Files that look encrypted go before any other loss.
pub fn before_loss<'s>(
    series: &[&'s Snapshot],
    open: impl FnOnce(&Snapshot) -> Option<Private>,
    paths: &[Vec<u8>],
) -> Option<&'s Snapshot> {
    let newest = series.iter().max_by_key(|it| it.record.precedence())?;
    let time_of = |id: SnapshotId| series.iter().find(|it| it.id == id).map(|it| it.record.time);
    let public = newest.public();
    let holds = public.comparison.map(|it| it.holds).filter(|holds| !holds.is_empty())?;
    let time = match open(newest) {
        None => (public.before_rewrite.and_then(time_of))
            .or_else(|| holds.iter().filter_map(|hold| time_of(hold.snapshot)).min()),
        Some(Private { contents, .. }) => {
            let touches = |loss: &Loss, path: &[u8]| {
                as_path(&loss.path).starts_with(as_path(path))
                    || as_path(path).starts_with(as_path(&loss.path))
            };
            let wanted = contents
                .losses
                .iter()
                .filter(|it| paths.is_empty() || paths.iter().any(|path| touches(it, path)));
            let dated = wanted.filter_map(|it| {
                Some((!is_rewrite(it), it.rewritten_after.unwrap_or(time_of(it.hold.snapshot)?)))
            });
            dated.min().map(|(_, time)| time)
        }
    }?;
    series.iter().copied().filter(|it| it.record.time <= time).max_by_key(|it| it.record.precedence())
}
