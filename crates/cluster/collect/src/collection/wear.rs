//! Which packs are worth rewriting because they make restores slow. No I/O.
//!
//! Each backup puts its changes in packs of its own, and later backups supersede some of them. So the newest snapshots come
//! to lie in many small or thin packs. Rewriting those gathers their current chunks in large packs, and parts them from
//! what only older snapshots need. A restore visits each pack once, so their order within a series matters little.
//! See `journal/worn-packs.md`.

use std::cmp::Reverse;

use cairn_core::Code;
use cairn_format::pack::TARGET_BYTES;

use super::victims::{Candidate, Condition};

/// A spinning disk reads about this much in the time of a seek.
const SEEK_BYTES: u64 = 1 << 20;
/// The shards of rewritten packs are this long, so that seeks add only a quarter.
const SHARD_BYTES: usize = 4 << 20;
/// A worker holds a few of these in memory.
const LARGEST_PACK_BYTES: usize = 32 << 20;
/// A pack is worn once its current chunks cost this much of their sequential time. A host's full pack at 8+3 begins at 200%.
const WORN_PERCENT: u64 = 250;
/// For less than a second of one disk's time, a rewrite isn't worth an epoch.
const LEAST_GAIN_BYTES: u64 = 200 << 20;
/// A round copies at most this share of the live bytes for wear, or else the least budget.
const BUDGET_PERCENT: u64 = 8;
const LEAST_BUDGET_BYTES: u64 = 1 << 30;

/// How long a pack of current chunks is made.
pub fn pack_bytes(code: Code) -> usize {
    (usize::from(code.data) * SHARD_BYTES).clamp(TARGET_BYTES, LARGEST_PACK_BYTES)
}

impl Candidate {
    /// The heads' time for its current chunks, as the bytes that they could read meanwhile. They pass over the others too.
    fn read_cost(&self) -> u64 {
        u64::from(self.code.data) * SEEK_BYTES + u64::from(self.pack.len)
    }

    /// `target` is the code that copies get. A narrower one would cost space.
    pub fn is_worn(&self, target: Code) -> bool {
        self.condition == Condition::Sound
            && self.code.data <= target.data
            && self.current_bytes > 0
            && self.read_cost() * 100 > self.current_bytes * WORN_PERCENT
    }

    /// What a restore of the newest snapshots saves if the pack is rewritten.
    fn gain(&self, target: Code) -> u64 {
        let seeks = self.current_bytes * u64::from(target.data) * SEEK_BYTES / pack_bytes(target) as u64;
        self.read_cost().saturating_sub(self.current_bytes + seeks)
    }

    /// Those that save the most for the least copying come first.
    pub fn wear_rank(&self, target: Code) -> impl Ord + use<> {
        (Reverse((self.gain(target) << 10) / self.live_bytes.max(1)), self.pack.id)
    }
}

/// The worn ones among `packs` that this round rewrites, best first. `live_bytes` are those of the whole store.
pub fn choose(mut packs: Vec<Candidate>, live_bytes: u64, target: Code) -> Vec<Candidate> {
    packs.retain(|pack| pack.is_worn(target));
    packs.sort_by_cached_key(|pack| pack.wear_rank(target));
    let (budget_bytes, mut copied_bytes) = ((live_bytes / 100 * BUDGET_PERCENT).max(LEAST_BUDGET_BYTES), 0);
    packs.retain(|pack| {
        copied_bytes += pack.live_bytes;
        copied_bytes <= budget_bytes
    });
    if packs.iter().map(|pack| pack.gain(target)).sum::<u64>() < LEAST_GAIN_BYTES {
        packs.clear();
    }
    packs
}

#[cfg(test)]
mod tests {
    use cairn_core::{GroupId, HostId, ObjectId, ObjectRef};

    use super::*;

    const CODE: Code = Code { data: 8, parity: 3 };

    /// How many are chosen of `count` packs without garbage, in a store with this much live data.
    fn chosen(count: u64, kibibytes: u32, current_percent: u64, store_gibibytes: u64) -> usize {
        let (len, live_bytes) = (kibibytes << 10, u64::from(kibibytes) << 10);
        let pack = |id| Candidate {
            pack: ObjectRef { id: ObjectId(id), group: GroupId(0), len },
            host: HostId(1),
            code: CODE,
            condition: Condition::Sound,
            live_bytes,
            current_bytes: live_bytes * current_percent / 100,
            is_due: false,
        };
        choose((0..count).map(pack).collect(), store_gibibytes << 30, CODE).len()
    }

    #[test]
    fn small_and_thin_packs_are_rewritten_and_what_that_makes_of_them_is_not() {
        assert_eq!([chosen(100, 300, 100, 100), chosen(100, 8 << 10, 70, 100)], [100, 100]);
        assert_eq!(
            [(8, 100), (32, 100), (32, 55), (8, 0)].map(|(mib, share)| chosen(100, mib << 10, share, 100)),
            [0; 4]
        );
    }

    #[test]
    fn a_round_rewrites_neither_a_trifle_nor_more_than_its_budget() {
        assert_eq!([chosen(10, 300, 100, 100), chosen(5000, 8 << 10, 50, 100)], [0, 1024]);
    }
}
