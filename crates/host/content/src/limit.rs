//! Limits that tests make small, so that a little data overflows them.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static ARE_SMALL: AtomicBool = AtomicBool::new(cfg!(test));

pub struct Limit<T> {
    pub usual: T,
    pub small: T,
}

impl<T: Copy> Limit<T> {
    pub fn get(&self) -> T {
        if ARE_SMALL.load(Relaxed) { self.small } else { self.usual }
    }
}

/// Only tests call this. It holds for the whole process.
pub fn make_all_small() {
    ARE_SMALL.store(true, Relaxed);
}
