//! The model's three chunks, and sets of small numbers as bit masks.

/// A set of chunks. Each chunk but the lowest is a tree whose one child is the next lower.
pub type Chunks = u8;
pub const DATA: Chunks = 0b001;
pub const SUBTREE: Chunks = 0b010;
pub const TOP: Chunks = 0b100;
/// What a snapshot's root may be. The two share a subtree.
pub const ROOTS: [Chunks; 2] = [SUBTREE, TOP];

/// A set of packs, or of segments, by slot.
pub type Slots = u16;

/// The chunk nearest the root, or none.
pub fn highest(chunks: Chunks) -> Chunks {
    chunks.checked_ilog2().map_or(0, |bit| 1 << bit)
}

/// The chunks, and all that lies below them.
pub fn closure(chunks: Chunks) -> Chunks {
    (highest(chunks) << 1).saturating_sub(1)
}

pub fn members(set: Slots) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(set), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

/// Every subset but the empty one.
pub fn subsets(set: Slots) -> impl Iterator<Item = Slots> {
    std::iter::successors(Some(set), move |subset| Some(subset.wrapping_sub(1) & set))
        .take_while(|&subset| subset != 0)
}
