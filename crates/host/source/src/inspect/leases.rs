//! Waits for a file that is under a lease, such as a Samba client's. The attempt to open it has asked the holder to give
//! the lease up, and the kernel takes it away after 45 seconds.
//!
//! Any user can lease any number of her own files and never answer, so the patience is for each owner, and not each file.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::io::{Errno, Result};

/// For all the files of one owner together.
const PATIENCE: Duration = Duration::from_secs(100);
/// A holder that is well answers within this time, which each file gets on top.
const PROMPT: Duration = Duration::from_millis(20);

/// Repeats `open` for as long as a lease is in its way, or until this owner's files have been waited for enough.
pub fn wait<T>(owner: u32, open: impl Fn() -> Result<T>) -> Result<T> {
    static WAITED: Mutex<BTreeMap<u32, Duration>> = Mutex::new(BTreeMap::new());
    wait_within(
        PATIENCE,
        |more| *WAITED.lock().entry(owner).and_modify(|all| *all += more).or_insert(more),
        open,
    )
}

/// `charge` adds to the owner's time, and returns the sum.
fn wait_within<T>(
    patience: Duration,
    mut charge: impl FnMut(Duration) -> Duration,
    open: impl Fn() -> Result<T>,
) -> Result<T> {
    let (began, mut charged) = (Instant::now(), PROMPT);
    loop {
        thread::sleep((began.elapsed() / 4).clamp(Duration::from_millis(1), Duration::from_millis(200)));
        let (opened, waited) = (open(), began.elapsed());
        let is_enough = waited > charged && charge(waited - charged) > patience;
        charged = charged.max(waited);
        if is_enough || !matches!(opened, Err(Errno::WOULDBLOCK)) {
            return opened;
        }
    }
}

#[test]
fn an_owner_who_never_answers_uses_up_the_patience_for_all_her_files() {
    let (patience, mut waited) = (Duration::from_millis(300), Duration::ZERO);
    let mut wait = |patience, refusals: u32| {
        let left = std::cell::Cell::new(refusals);
        let open =
            || left.get().checked_sub(1).map_or(Ok(()), |fewer| Err((left.set(fewer), Errno::AGAIN).1));
        wait_within(patience, |more| (waited += more, waited).1, open)
    };
    assert_eq!(wait(Duration::MAX, 25), Ok(()));
    assert_eq!(wait(patience, u32::MAX), Err(Errno::WOULDBLOCK));
    assert_eq!(wait(patience, 25), Err(Errno::WOULDBLOCK));
}
