use proptest::{prelude::*, sample::Index};

use super::*;

const MIB: usize = 1 << 20;

/// A buffer that is full of one byte.
struct Buffer<'a> {
    arena: &'a Arena,
    start: *mut u8,
    len: usize,
    byte: u8,
}

fn layout(len: usize) -> Layout {
    Layout::array::<u8>(len).unwrap()
}

impl<'a> Buffer<'a> {
    fn new(arena: &'a Arena, len: usize, byte: u8) -> Self {
        let mut buffer = Self { arena, start: unsafe { arena.alloc_zeroed(layout(len)) }, len, byte: 0 };
        buffer.check();
        buffer.fill(byte);
        buffer
    }

    fn fill(&mut self, byte: u8) {
        unsafe { self.start.write_bytes(byte, self.len) };
        self.byte = byte;
    }

    fn check(&self) {
        assert!(unsafe { std::slice::from_raw_parts(self.start, self.len) } == vec![self.byte; self.len]);
    }

    fn resize(&mut self, len: usize) {
        self.start = unsafe { self.arena.realloc(self.start, layout(self.len), len) };
        self.len = self.len.min(len);
        self.check();
        self.len = len;
        self.fill(self.byte);
    }
}

impl Drop for Buffer<'_> {
    fn drop(&mut self) {
        self.check();
        unsafe { self.arena.dealloc(self.start, layout(self.len)) };
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// The arena is small enough to overflow.
    #[test]
    fn buffers_keep_their_bytes_and_new_ones_are_zero(
        steps in prop::collection::vec((0..6u8, any::<Index>(), prop_oneof![1..300_000usize, 1..3 * MIB], 1..=255u8), 1..80),
    ) {
        let arena = Arena::new();
        arena.open(8 * MIB).unwrap();
        let mut buffers = Vec::<Buffer>::new();
        for (step, which, len, byte) in steps {
            match step {
                0 if !buffers.is_empty() => drop(buffers.swap_remove(which.index(buffers.len()))),
                1 | 2 if !buffers.is_empty() => which.get_mut(&mut buffers).resize(len),
                3 => arena.trim(),
                _ => buffers.push(Buffer::new(&arena, len, byte)),
            }
        }
        drop(buffers);
        let whole = Buffer::new(&arena, 8 * MIB, 1);
        prop_assert!(arena.find(whole.start, whole.len).is_some(), "some units were never given back");
    }
}

#[test]
fn the_lowest_gap_that_fits_is_taken() {
    let mut units = Units::new(2);
    assert_eq!(
        [10, 100, 30, 20].map(|count| units.take(count)),
        [0, 10, 110, 140].map(|first| Some((first, 0)))
    );
    units.give_back(0..10);
    units.give_back(110..140);
    assert_eq!(
        [11, 10, 20, 97].map(|count| units.take(count)),
        [Some((110, 11)), Some((0, 10)), Some((160, 0)), None]
    );
}

#[test]
fn only_pages_that_were_free_from_one_trim_to_the_next_are_cleared() {
    let mut units = Units::new(4);
    let trim = |units: &mut Units| {
        let mut cleared = Vec::new();
        units.trim(|page| (cleared.push(page), true).1);
        cleared
    };
    units.take(3 * UNITS_A_PAGE);
    units.give_back(1..3 * UNITS_A_PAGE);
    assert_eq!([(); 3].map(|()| trim(&mut units)), [vec![], vec![1, 2], vec![]]);
}
