//! Lending the uploads' memory to lookups.
//!
//! Content waits in memory for the answer to its lookup, so that memory bounds what one round trip can settle. While
//! all content turns out to be stored, nothing is uploaded, and the lookups can have the room of the idle uploads.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Lending begins once this much content in a row has mostly been found stored.
const STREAK_BYTES: usize = 4 << 20;

/// Memory for content, until the last clone is dropped.
pub(super) type Room = Arc<[OwnedSemaphorePermit]>;

pub(super) struct Loans {
    uploads: Arc<Semaphore>,
    upload_bytes: usize,
    /// One upload is never lent, since content on loan may turn out to be new, and must then be able to leave.
    most: usize,
    lendable: Arc<Semaphore>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    streak_bytes: usize,
    newest: Option<Weak<[OwnedSemaphorePermit]>>,
    /// What is left of the newest loan. No part is handed out twice, so each loan ends.
    unused_bytes: usize,
}

impl Loans {
    /// Each permit of `uploads`, which must all be free, stands for `upload_bytes`.
    pub fn new(uploads: Arc<Semaphore>, upload_bytes: usize) -> Self {
        let most = uploads.available_permits() - 1;
        Self {
            uploads,
            upload_bytes,
            most,
            lendable: Arc::new(Semaphore::new(most)),
            state: Mutex::default(),
        }
    }

    pub fn note_looked_up(&self, bytes: usize, stored_bytes: usize) {
        let streak = &mut self.state.lock().streak_bytes;
        *streak = if 2 * stored_bytes >= bytes { streak.saturating_add(stored_bytes) } else { 0 };
    }

    pub fn borrow(&self, bytes: usize) -> Option<Room> {
        let mut state = self.state.lock();
        if state.streak_bytes < STREAK_BYTES || bytes > self.upload_bytes {
            return None;
        }
        if let Some(loan) =
            state.newest.as_ref().and_then(Weak::upgrade).filter(|_| bytes <= state.unused_bytes)
        {
            state.unused_bytes -= bytes;
            return Some(loan);
        }
        let take = |permits: &Arc<Semaphore>| permits.clone().try_acquire_owned().ok();
        let (lendable, upload) = (take(&self.lendable)?, take(&self.uploads)?);
        let loan: Room = Arc::new([upload, lendable]);
        (state.newest, state.unused_bytes) = (Some(Arc::downgrade(&loan)), self.upload_bytes - bytes);
        Some(loan)
    }

    /// How many uploads' room is lent.
    pub fn count(&self) -> usize {
        self.most - self.lendable.available_permits()
    }
}

#[test]
fn all_idle_uploads_but_one_are_lent_while_content_is_found_stored() {
    let uploads = Arc::new(Semaphore::new(3));
    let loans = Loans::new(uploads.clone(), 10);
    assert!(loans.borrow(5).is_none());
    loans.note_looked_up(STREAK_BYTES, STREAK_BYTES);
    let borrowed: Vec<_> = std::iter::from_fn(|| loans.borrow(5)).collect();
    assert_eq!((borrowed.len(), loans.count(), uploads.available_permits()), (4, 2, 1));
    drop(borrowed);
    assert_eq!(uploads.available_permits(), 3);
    loans.note_looked_up(100, 49);
    assert!(loans.borrow(5).is_none());
}
