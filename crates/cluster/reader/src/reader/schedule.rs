//! Decides what a long read fetches when, so that it visits each pack seldom and holds little. It does no I/O.
//!
//! Batches leave in the order that they came. When the turn of a pack's first chunk draws near, one read takes all that
//! is wanted of that pack within a *window* further on, and the chunks wait in memory for their batches. A *position*
//! counts the stored bytes of all the batches before. See `journal/cold-restores.md`.
//!
//! What is wanted of the pack beyond the window is fetched by the same read, if the spool has room for it. Later visits
//! then find it there.

use std::{
    collections::{BTreeMap, VecDeque, hash_map},
    sync::Arc,
};

use bytes::Bytes;
use cairn_core::{ChunkId, ObjectId, Place, Result};
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use super::loan::Claim;

/// The batches that are known and haven't left take this share of a window's memory, besides the window. At 16 MiB
/// that is some 4 GB of large files, or 25,000 small ones.
const KNOWN_SHARE: u64 = 5;
/// Once the spool is needed they may take this much, however small the window. The chunks are then scattered, and each stretch
/// that is known at once costs a seek for each backup that has a part in it.
const KNOWN_WHILE_SPOOLING_BYTES: u64 = 20 << 20;
/// A visit begins once one of so many batches at the front needs it. That keeps the disks and a long link busy. Sooner, it
/// would only take memory from those that need a window to save seeks.
const LEAD_BATCHES: u64 = 16;
/// What the schedule itself keeps for a chunk.
const SLOT_BYTES: u64 = 200;
/// So few bytes are cheaper to keep, from however far beyond the window, than to seek for again.
const LEFTOVER_BYTES: u64 = 1 << 20;
/// A read whose chunks are wanted this far apart doesn't leave them in one buffer, which the last would keep alive.
const CLOSE_BYTES: u64 = 12 << 20;

/// A chunk, for all who want it until a window's length passes without one.
struct Slot {
    id: ChunkId,
    /// The best copy.
    place: Option<Place>,
    /// The number of the first batch that wants it.
    batch: u64,
    first_position: u64,
    last_position: u64,
    uses: usize,
    is_leftover: bool,
    is_spooled: bool,
    stored: Option<Result<Bytes>>,
}

impl Slot {
    fn bytes(&self) -> u64 {
        self.place.map_or(0, |place| place.len.into())
    }
}

struct Known<T> {
    batch: T,
    memory_bytes: u64,
    slots: Vec<u64>,
    /// How many of `slots`, from the first on, are known to have arrived.
    arrived: usize,
}

pub struct Wanted {
    pub slot: u64,
    pub id: ChunkId,
    pub place: Option<Place>,
}

/// Chunks of one pack, or chunks that the index doesn't know.
pub struct Visit {
    /// These are for [`Schedule::fill`]. Some or all may be among an earlier visit's `to_spool`.
    pub due: Vec<Wanted>,
    pub to_spool: Vec<Wanted>,
    /// Each due chunk should get a buffer of its own, as the one that it arrives in would stay alive with unwanted bytes.
    pub needs_copying: bool,
}

pub struct Schedule<T> {
    window_bytes: u64,
    batches: VecDeque<Known<T>>,
    /// The number of the first of `batches`.
    front: u64,
    known_bytes: u64,
    end: u64,
    is_complete: bool,
    /// They are numbered in the order that they are first wanted.
    slots: FxHashMap<u64, Slot>,
    next_slot: u64,
    latest: FxHashMap<ChunkId, u64>,
    /// The slots that no visit has taken, in order.
    unread: BTreeMap<Option<ObjectId>, VecDeque<u64>>,
    /// Each pack in `unread`, by its first slot.
    turns: BTreeMap<u64, Option<ObjectId>>,
    /// Of the slots that visits have taken, all and the leftovers.
    held_bytes: u64,
    leftover_bytes: u64,
    /// Of the unread slots that are in the spool.
    spooled_bytes: u64,
    needs_spool: bool,
    /// The part of the window's memory that whoever makes the batches is using.
    lent_bytes: u64,
    /// For what it holds beyond the window. `None` while the nodes are prompt.
    borrowed: Option<Claim>,
}

impl<T> Schedule<T> {
    /// It holds about `window_bytes` of chunks, and at most a quarter more for leftovers.
    pub fn new(window_bytes: u64) -> Self {
        Self {
            window_bytes,
            batches: VecDeque::new(),
            front: 0,
            known_bytes: 0,
            end: 0,
            is_complete: false,
            slots: FxHashMap::default(),
            next_slot: 0,
            latest: FxHashMap::default(),
            unread: BTreeMap::new(),
            turns: BTreeMap::new(),
            held_bytes: 0,
            leftover_bytes: 0,
            spooled_bytes: 0,
            needs_spool: false,
            lent_bytes: 0,
            borrowed: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn wants_batches(&self) -> bool {
        let share = (self.window_bytes - self.lent_bytes) / KNOWN_SHARE;
        let least =
            if self.needs_spool { KNOWN_WHILE_SPOOLING_BYTES.saturating_sub(self.lent_bytes) } else { 0 };
        !self.is_complete && self.known_bytes < share.max(least)
    }

    /// `memory_bytes` is what the batch itself takes.
    pub fn push(&mut self, batch: T, memory_bytes: u64, chunks: Vec<(ChunkId, Option<Place>)>) {
        let memory_bytes = memory_bytes + chunks.len() as u64 * SLOT_BYTES;
        let position = self.end;
        let slots = chunks.into_iter().map(|(id, place)| self.want(id, place, position)).collect();
        self.known_bytes += memory_bytes;
        self.batches.push_back(Known { batch, memory_bytes, slots, arrived: 0 });
    }

    /// Makes do with less, but with at least a quarter of the window, until the next call.
    pub fn lend(&mut self, bytes: u64) {
        self.lent_bytes = bytes.min(self.window_bytes / 4 * 3);
    }

    /// Has visits begin as soon as there is memory for them, in the window or else in `pool`.
    pub fn borrow_from(&mut self, pool: &Arc<Semaphore>) {
        self.borrowed.get_or_insert_with(|| Claim::on(pool.clone()));
    }

    /// No more batches will come.
    pub fn complete(&mut self) {
        self.is_complete = true;
    }

    fn want(&mut self, id: ChunkId, place: Option<Place>, position: u64) -> u64 {
        if let Some(&number) = self.latest.get(&id)
            && let Some(slot) = self.slots.get_mut(&number)
            && position - slot.last_position < self.window_bytes
        {
            self.end += if slot.last_position == position { 0 } else { slot.bytes() };
            (slot.last_position, slot.uses) = (position, slot.uses + 1);
            return number;
        }
        let (number, pack) = (self.next_slot, place.map(|place| place.pack.id));
        self.next_slot += 1;
        let (batch, first_position, last_position) =
            (self.front + self.batches.len() as u64, position, position);
        let slot = Slot {
            id,
            place,
            batch,
            first_position,
            last_position,
            uses: 1,
            is_leftover: false,
            is_spooled: false,
            stored: None,
        };
        self.end += slot.bytes();
        self.slots.insert(number, slot);
        self.latest.insert(id, number);
        let unread = self.unread.entry(pack).or_default();
        if unread.is_empty() {
            self.turns.insert(number, pack);
        }
        unread.push_back(number);
        number
    }

    /// The next read, if it should begin now.
    pub fn next_visit(&mut self, spool_capacity: u64) -> Option<Visit> {
        let (&first, &pack) = self.turns.first_key_value()?;
        let (start, unread) = (self.slots[&first].first_position, &self.unread[&pack]);
        let lead = self.slots[&first].batch - self.front;
        // With only one window known, the first visits would know of no leftovers.
        let knows_enough = self.end - start >= 2 * self.window_bytes || !self.wants_batches();
        if (lead >= LEAD_BATCHES && self.borrowed.is_none()) || !knows_enough {
            return None;
        }
        // Chunks on their way to the spool take memory too, so while it is in use, only half a window stays in memory.
        let is_spooling = (1..spool_capacity).contains(&self.spooled_bytes);
        let reach = if is_spooling { self.window_bytes / 2 } else { self.window_bytes };
        let near = unread.partition_point(|slot| self.slots[slot].first_position < start + reach);
        let is_on_nodes = |slot: &&u64| !self.slots[slot].is_spooled;
        let needs_nodes = unread.range(..near).any(|slot| is_on_nodes(&slot));
        // A pack that reaches beyond the window may reach much further, so its visit waits until all is known that can be.
        let may_spool = needs_nodes && near < unread.len() && self.spooled_bytes < spool_capacity;
        self.needs_spool |= may_spool;
        if may_spool && self.wants_batches() {
            return None;
        }
        let bytes = |slot: &u64| self.slots[slot].bytes();
        let near_bytes: u64 = unread.range(..near).map(bytes).sum();
        let own_bytes = reach.min(self.window_bytes - self.lent_bytes);
        let excess_bytes = (self.held_bytes - self.leftover_bytes + near_bytes).saturating_sub(own_bytes);
        let fits = self.borrowed.as_mut().map_or(excess_bytes == 0, |it| it.resize(excess_bytes as usize));
        if !fits && lead > 0 {
            return None;
        }
        // A visit that the spool can serve alone takes nothing more, as that would cost the nodes a read.
        let room =
            if needs_nodes { LEFTOVER_BYTES.min((reach / 4).saturating_sub(self.leftover_bytes)) } else { 0 };
        let add = |sum: u64, slot| Some(sum + bytes(slot)).filter(|&sum| sum <= room);
        let leftover_bytes = unread.range(near..).try_fold(0, add);
        let mut to_spool = Vec::new();
        if needs_nodes && leftover_bytes.is_none() {
            for &slot in unread.range(near..).filter(is_on_nodes) {
                if self.spooled_bytes + bytes(&slot) > spool_capacity {
                    break;
                }
                self.spooled_bytes += bytes(&slot);
                to_spool.push(Wanted { slot, id: self.slots[&slot].id, place: self.slots[&slot].place });
            }
        }
        self.held_bytes += near_bytes + leftover_bytes.unwrap_or(0);
        self.leftover_bytes += leftover_bytes.unwrap_or(0);

        self.turns.remove(&first);
        let mut slots = self.unread.remove(&pack).expect("a pack with a turn has unread slots");
        if leftover_bytes.is_none() {
            let later = slots.split_off(near);
            self.turns.insert(later[0], pack);
            self.unread.insert(pack, later);
        }
        for wanted in &to_spool {
            self.slots.get_mut(&wanted.slot).expect("an unread slot has a use").is_spooled = true;
        }
        let needs_copying = near_bytes < LEFTOVER_BYTES || !to_spool.is_empty();
        let mut visit = Visit { due: Vec::new(), to_spool, needs_copying };
        for (index, number) in slots.into_iter().enumerate() {
            let slot = self.slots.get_mut(&number).expect("an unread slot has a use");
            slot.is_leftover = index >= near;
            self.spooled_bytes -= if slot.is_spooled { slot.bytes() } else { 0 };
            visit.due.push(Wanted { slot: number, id: slot.id, place: slot.place });
            visit.needs_copying |= slot.last_position - start > CLOSE_BYTES;
        }
        Some(visit)
    }

    /// Takes the outcome of a visit.
    pub fn fill(&mut self, slots: &[u64], stored: Vec<Result<Bytes>>) {
        for (number, stored) in slots.iter().zip(stored) {
            self.slots.get_mut(number).expect("a slot stays until it is used").stored = Some(stored);
        }
    }

    /// The first batch and its chunks, once they have all arrived.
    pub fn pop(&mut self) -> Option<(T, Vec<Result<Bytes>>)> {
        let first = self.batches.front_mut()?;
        while let Some(slot) = first.slots.get(first.arrived) {
            self.slots[slot].stored.as_ref()?;
            first.arrived += 1;
        }
        let Known { batch, memory_bytes, slots, .. } = self.batches.pop_front()?;
        self.front += 1;
        self.known_bytes -= memory_bytes;
        Some((batch, slots.into_iter().map(|slot| self.take(slot)).collect()))
    }

    fn take(&mut self, number: u64) -> Result<Bytes> {
        let slot = self.slots.get_mut(&number).expect("a slot stays until it is used");
        let stored = slot.stored.clone().expect("it has arrived");
        slot.uses -= 1;
        if slot.uses == 0 {
            self.held_bytes -= slot.bytes();
            self.leftover_bytes -= if slot.is_leftover { slot.bytes() } else { 0 };
            if let hash_map::Entry::Occupied(latest) = self.latest.entry(slot.id)
                && *latest.get() == number
            {
                latest.remove();
            }
            self.slots.remove(&number);
        }
        stored
    }
}

#[cfg(test)]
mod tests {
    use cairn_core::{GroupId, ObjectRef};
    use proptest::{collection::vec, proptest};

    use super::*;

    const WINDOW: u64 = 64 << 20;
    const CHUNK: u32 = 64 << 10;

    #[derive(Debug, Default)]
    struct Cost {
        visits: usize,
        chunks: usize,
        most_held_bytes: u64,
    }

    fn run(window_bytes: u64, batch_chunks: usize, chunk_bytes: u32, wanted: &[(u32, u64)]) -> Cost {
        run_with_spool(0, window_bytes, batch_chunks, chunk_bytes, wanted)
    }

    /// Reads chunks, each given as its number and its pack, and checks that each batch gets its own in order.
    fn run_with_spool(
        spool_bytes: u64,
        window_bytes: u64,
        batch_chunks: usize,
        chunk_bytes: u32,
        wanted: &[(u32, u64)],
    ) -> Cost {
        let mut spool = std::collections::HashSet::new();
        let chunk = |&(number, pack): &(u32, u64)| {
            let pack = ObjectRef { id: ObjectId(pack), group: GroupId(0), len: u32::MAX };
            let mut id = ChunkId([0; 32]);
            id.0[..4].copy_from_slice(&number.to_le_bytes());
            (id, Some(Place { pack, offset: 0, len: chunk_bytes }).filter(|_| number % 1001 != 1000))
        };
        let (mut schedule, mut cost) = (Schedule::new(window_bytes), Cost::default());
        let (mut coming, mut going) = (wanted.chunks(batch_chunks), wanted.chunks(batch_chunks));
        loop {
            while schedule.wants_batches() {
                match coming.next() {
                    Some(batch) => {
                        schedule.push(batch, 300 * batch.len() as u64, batch.iter().map(chunk).collect())
                    }
                    None => schedule.complete(),
                }
            }
            while let Some(visit) = schedule.next_visit(spool_bytes) {
                let fetched = visit.due.iter().filter(|wanted| !spool.remove(&wanted.slot)).count()
                    + visit.to_spool.len();
                assert!(visit.to_spool.iter().all(|wanted| spool.insert(wanted.slot)));
                assert!(spool.len() as u64 * u64::from(chunk_bytes) <= spool_bytes);
                cost.visits += usize::from(visit.due[0].place.is_some() && fetched > 0);
                cost.chunks += fetched;
                let (slots, stored): (Vec<_>, _) =
                    visit.due.iter().map(|wanted| (wanted.slot, Ok(wanted.id.0.to_vec().into()))).unzip();
                schedule.fill(&slots, stored);
            }
            if schedule.wants_batches() {
                continue;
            }
            cost.most_held_bytes = cost.most_held_bytes.max(schedule.held_bytes);
            let Some((batch, stored)) = schedule.pop() else { break };
            assert_eq!(Some(batch), going.next());
            assert!(
                stored.into_iter().map(Result::unwrap).eq(batch.iter().map(|one| chunk(one).0.0.to_vec()))
            );
        }
        assert!(going.next().is_none() && schedule.slots.is_empty() && schedule.latest.is_empty());
        assert_eq!((schedule.held_bytes, schedule.leftover_bytes, schedule.spooled_bytes), (0, 0, 0));
        let batch_bytes = batch_chunks as u64 * u64::from(chunk_bytes);
        assert!(cost.most_held_bytes <= window_bytes * 5 / 4 + 2 * batch_bytes, "{cost:?}");
        cost
    }

    /// Chunks that `nights` backups wrote by turns, each in the order of the tree, in packs of `pack_chunks`.
    fn aged(chunks: u32, nights: u32, pack_chunks: u32) -> Vec<(u32, u64)> {
        (0..chunks).map(|at| (at, (at / nights / pack_chunks * nights + at % nights).into())).collect()
    }

    #[test]
    fn packs_that_lie_within_a_window_are_visited_once() {
        let fresh = run(WINDOW, 32, CHUNK, &aged(128 * 700, 1, 128));
        assert!(fresh.visits == 700 && fresh.most_held_bytes <= 40 << 20, "{fresh:?}");
        assert_eq!(run(WINDOW, 32, CHUNK, &aged(128 * 700, 7, 128)).visits, 700);
    }

    #[test]
    fn a_month_of_nights_is_read_in_megabytes() {
        let cost = run(WINDOW, 32, CHUNK, &aged(128 * 700, 28, 128));
        assert!(cost.visits <= 700 * 4, "{cost:?}");
    }

    #[test]
    fn with_a_spool_the_packs_of_a_hundred_backups_are_visited_once() {
        let wanted = aged(128 * 700, 100, 128);
        assert!(run(WINDOW, 32, CHUNK, &wanted).visits > 700 * 8);
        assert_eq!(run_with_spool(1 << 30, WINDOW, 32, CHUNK, &wanted).visits, 700);
    }

    #[test]
    fn with_a_spool_a_small_window_needs_no_more_visits() {
        assert_eq!(run_with_spool(1 << 30, 24 << 20, 32, CHUNK, &aged(128 * 700, 100, 128)).visits, 700);
    }

    #[test]
    fn a_pack_with_little_to_give_is_visited_once_however_far_apart_its_chunks_are_wanted() {
        let mut wanted = aged(128 * 100, 1, 128);
        wanted.iter_mut().step_by(100).zip(0..).for_each(|(chunk, at)| chunk.1 = 1000 + at % 10);
        assert_eq!(run(WINDOW, 32, CHUNK, &wanted).visits, 110);
    }

    #[test]
    fn tiny_files_are_still_read_many_at_a_time() {
        let cost = run(WINDOW, 256, 100, &aged(300_000, 5, 80_000));
        assert!(cost.visits <= 5 * 16, "{cost:?}");
    }

    #[test]
    fn a_chunk_that_is_wanted_again_soon_is_fetched_once() {
        let wanted: Vec<_> = (0..50_000).map(|at| (at % 10, 1)).collect();
        assert_eq!(run(WINDOW, 32, CHUNK, &wanted).chunks, 10);
    }

    proptest! {
        #[test]
        fn any_order_is_served_within_the_memory(numbers in vec(0u32..1100, 0..2000), packs in 1u64..50, batch in 1usize..40, window in 1u64..20, spool in 0u64..20) {
            let wanted: Vec<_> = numbers.into_iter().map(|number| (number, u64::from(number) % packs)).collect();
            assert!(run_with_spool(spool << 20, window << 20, batch, CHUNK, &wanted).chunks <= wanted.len());
        }
    }
}
