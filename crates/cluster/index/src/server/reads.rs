//! Reading a batch's blocks: on one thread while they come from the page cache, and on many once they don't.

use std::{sync::Arc, time::Duration};

use cairn_core::{Error, Place};
use cairn_env::Env;
use futures::future::try_join_all;
use tokio::time::Instant;

use super::table::Table;
use crate::segment::Key;

/// A cached block takes about 1 µs, and a change of thread about 20. A read that takes this long went to the disk.
const DISK_READ: Duration = Duration::from_micros(100);
/// One slow read may only mean that the thread lost its core.
const SLOW_READS: usize = 2;
/// Enough to keep an SSD busy, and few enough that one batch leaves threads for the others.
const THREADS: usize = 16;

/// A table that may hold a key, and that key's index in the batch.
pub(super) type Read = (Arc<Table>, usize);
/// Places, each with its key's index.
type Found = Vec<(usize, Place)>;
type Outcome<T> = Result<T, (Arc<Table>, Error)>;

/// The places of the keys, or else a table that is damaged.
pub(super) async fn read_all(env: &Env, keys: &Arc<[Key]>, reads: Vec<Read>) -> Outcome<Found> {
    read_with_patience(env, keys, reads, DISK_READ).await
}

pub(super) async fn read_with_patience(
    env: &Env,
    keys: &Arc<[Key]>,
    reads: Vec<Read>,
    patience: Duration,
) -> Outcome<Found> {
    let start = |reads, patience| {
        let keys = keys.clone();
        env.blocking(move || read_in_turn(&keys, reads, patience))
    };
    let (mut found, rest) = start(reads, patience).await?;
    let shares = rest.chunks(rest.len().div_ceil(THREADS).max(1));
    for (more, _) in try_join_all(shares.map(|share| start(share.to_vec(), Duration::MAX))).await? {
        found.extend(more);
    }
    Ok(found)
}

/// Stops once [`SLOW_READS`] reads have each taken `patience`, and also returns those that are left.
fn read_in_turn(keys: &[Key], reads: Vec<Read>, patience: Duration) -> Outcome<(Found, Vec<Read>)> {
    reads.iter().for_each(|(table, at)| table.prefetch(keys[*at]));
    let (mut reads, mut found, mut buffer) = (reads.into_iter(), Vec::new(), Vec::new());
    let (mut last, mut slow) = (Instant::now(), 0);
    for (table, at) in reads.by_ref() {
        table.read(keys[at], &mut buffer, |place| found.push((at, place))).map_err(|error| (table, error))?;
        let began = std::mem::replace(&mut last, Instant::now());
        slow += usize::from(last - began >= patience);
        if slow == SLOW_READS {
            break;
        }
    }
    Ok((found, reads.collect()))
}
