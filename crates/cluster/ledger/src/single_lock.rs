//! A readers' and writers' lock that no thread may take twice.
//!
//! A writer that arrives between one thread's two reads blocks the second for ever. That takes two threads and bad
//! luck, so debug builds panic at the second read itself, which a simulation on one thread reaches too.

use std::{
    cell::RefCell,
    ops::{Deref, DerefMut},
    ptr,
};

use parking_lot::RwLock;

thread_local! {
    /// The addresses of the locks that this thread holds.
    static HELD: RefCell<Vec<usize>> = const { RefCell::new(Vec::new()) };
}

#[derive(Default)]
pub struct SingleLock<T>(RwLock<T>);

impl<T> SingleLock<T> {
    #[track_caller]
    pub fn read(&self) -> impl Deref<Target = T> {
        Guard { _held: self.note_held(), inner: self.0.read() }
    }

    #[track_caller]
    pub fn write(&self) -> impl DerefMut<Target = T> {
        Guard { _held: self.note_held(), inner: self.0.write() }
    }

    #[track_caller]
    fn note_held(&self) -> Held {
        let address = ptr::from_ref(self).addr();
        if cfg!(debug_assertions) {
            assert!(!HELD.with_borrow(|held| held.contains(&address)), "this thread holds the lock already");
            HELD.with_borrow_mut(|held| held.push(address));
        }
        Held(address)
    }
}

struct Held(usize);

impl Drop for Held {
    fn drop(&mut self) {
        if cfg!(debug_assertions) {
            HELD.with_borrow_mut(|held| held.retain(|&address| address != self.0));
        }
    }
}

struct Guard<G> {
    _held: Held,
    inner: G,
}

impl<G: Deref> Deref for Guard<G> {
    type Target = G::Target;

    fn deref(&self) -> &G::Target {
        &self.inner
    }
}

impl<G: DerefMut> DerefMut for Guard<G> {
    fn deref_mut(&mut self) -> &mut G::Target {
        &mut self.inner
    }
}

#[cfg(all(test, debug_assertions))]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "holds the lock already"]
    fn a_second_read_on_one_thread_panics() {
        let lock = SingleLock::<u8>::default();
        let _both = (lock.read(), lock.read());
    }

    #[test]
    fn other_locks_and_later_reads_are_free() {
        let (one, other) = (SingleLock::<u8>::default(), SingleLock::<u8>::default());
        *one.write() = 7;
        assert_eq!(*one.read() + *other.read(), 7);
        assert_eq!(*one.read(), 7);
    }
}
