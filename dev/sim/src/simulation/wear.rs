//! One host's files lie in so many small packs that a round of collection rewrites them during the storm.

use super::workload::Saved;
use crate::{Backup, Host, Tree};

/// The host whose backups all have [`files`].
pub const HOST: usize = 0;

/// Enough to be worth a rewrite, with a pack for each. They come after those of the crowds.
pub fn files() -> impl Iterator<Item = u64> {
    (Tree::FIRST_TINY_FILE + (1 << 20)..).take(220)
}

/// Stores each of the files in a pack of its own.
pub async fn scatter(hosts: &[Host]) -> Saved {
    let backup = Backup { flushes: true, ..Tree(files().map(|file| vec![file]).collect()).into() };
    let mut saved = Saved::of(HOST, &backup);
    let outcome = hosts[HOST].start_backup(backup).1.await;
    saved.snapshot = Some(outcome.expect("nothing kills it").expect("the cluster is healthy"));
    saved
}
