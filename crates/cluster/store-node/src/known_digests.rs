//! The digests that a node remembers, in bounded memory and for a bounded time.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    time::Duration,
};

use cairn_core::ObjectId;
use cairn_store_client::messages::Digest;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::Instant,
};

/// Two generations take about 70 MB, and cover up to 64 GB of this node's share of the chunks.
const GENERATION_PARTS: usize = 500_000;
/// What a shard costs beside its parts.
const SHARD_PARTS: usize = 18;
/// A digest stands for a read, and the disk may rot after that. So a host never relies on a read that is older than this.
const LIFE: Duration = Duration::from_secs(600);
/// Each takes the memory of up to `k + 1` shards.
const REBUILDS_AT_ONCE: usize = 16;

/// A start and an end.
type Part = (u32, u32);

/// The digests of one shard's parts. A crowd costs one read of each part, and other parts don't wait for that read.
#[derive(Clone, Default)]
pub struct Parts(watch::Sender<PartsState>);

#[derive(Default)]
struct PartsState {
    known: BTreeMap<Part, Digest>,
    being_read: BTreeSet<Part>,
}

/// The duty to read some parts. Once it is dropped, it falls to others for those that are still unknown.
pub struct Duty<'a> {
    all: &'a Parts,
    pub parts: Vec<Part>,
}

impl Parts {
    /// Waits until nobody reads any of these parts, and takes on those that are unknown then.
    pub async fn take_on(&self, wanted: &[Part]) -> Duty<'_> {
        let (mut changes, mut parts) = (self.0.subscribe(), None);
        loop {
            self.0.send_if_modified(|PartsState { known, being_read }| {
                if !wanted.iter().any(|part| being_read.contains(part)) {
                    let unknown = wanted.iter().copied().filter(|part| !known.contains_key(part));
                    being_read.extend(&*parts.insert(Vec::from_iter(unknown)));
                }
                false
            });
            match parts {
                Some(parts) => return Duty { all: self, parts },
                None => changes.changed().await.expect("this holds the sender"),
            }
        }
    }

    /// All of them must be known.
    pub fn digest_of(&self, parts: &[Part]) -> Digest {
        let state = self.0.borrow();
        Digest::of_all(parts.iter().map(|part| state.known[part]))
    }
}

impl Duty<'_> {
    pub fn fulfil(self, digests: Vec<Digest>) {
        self.all.0.send_modify(|state| state.known.extend(self.parts.iter().copied().zip(digests)));
    }
}

impl Drop for Duty<'_> {
    fn drop(&mut self) {
        self.all.0.send_if_modified(|state| {
            self.parts.iter().for_each(|part| _ = state.being_read.remove(part));
            !self.parts.is_empty()
        });
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shard {
    pub object: ObjectId,
    /// `None` for the node's own shard.
    pub rebuilt_slot: Option<u8>,
}

pub struct Digests {
    known: Mutex<Generations>,
    pub rebuilds: Semaphore,
}

#[derive(Default)]
struct Generations {
    young: BTreeMap<Shard, Known>,
    old: BTreeMap<Shard, Known>,
    young_parts: usize,
}

struct Known {
    parts: Parts,
    count: usize,
    since: Instant,
}

impl Default for Digests {
    fn default() -> Self {
        Self { known: Mutex::default(), rebuilds: Semaphore::new(REBUILDS_AT_ONCE) }
    }
}

impl Digests {
    /// Call this when a shard is stored. One that replaces a damaged or lost shard could hold other bytes.
    pub fn forget(&self, object: ObjectId) {
        let Generations { young, old, .. } = &mut *self.known.lock();
        let shards = Shard { object, rebuilt_slot: None }..=Shard { object, rebuilt_slot: Some(u8::MAX) };
        for generation in [young, old] {
            generation.extract_if(shards.clone(), |_, _| true).for_each(drop);
        }
    }

    /// What is known of a shard, with room for `more` parts.
    pub fn of(&self, shard: Shard, more: usize) -> Parts {
        let all = &mut *self.known.lock();
        if all.young_parts >= GENERATION_PARTS {
            (all.old, all.young_parts) = (take(&mut all.young), 0);
        }
        let nothing = || Known { parts: Parts::default(), count: SHARD_PARTS, since: Instant::now() };
        let known = all.young.entry(shard).or_insert_with(|| {
            // A host could otherwise make one shard's list grow for ever.
            let kept = all.old.remove(&shard).filter(|known| known.count < GENERATION_PARTS / 4);
            let known = kept.unwrap_or_else(nothing);
            all.young_parts += known.count;
            known
        });
        if known.since.elapsed() >= LIFE {
            *known = nothing();
        }
        known.count += more;
        all.young_parts += more;
        known.parts.clone()
    }
}

#[test]
fn a_request_waits_only_for_reads_of_its_own_parts_and_takes_over_those_that_are_given_up() {
    use futures::FutureExt;

    let (parts, [a, b, c]) = (Parts::default(), [(0, 1), (1, 2), (2, 3)]);
    let [first, second] = [a, b].map(|part| parts.take_on(&[part]).now_or_never().expect("nobody reads it"));
    let all = [a, b, c];
    let mut third = Box::pin(parts.take_on(&all));
    assert!((&mut third).now_or_never().is_none());
    first.fulfil(vec![Digest::of(b"a")]);
    assert!((&mut third).now_or_never().is_none());
    drop(second);
    assert_eq!(third.now_or_never().expect("all reads have ended").parts, [b, c]);
    assert!(parts.digest_of(&[a]) == Digest::of_all([Digest::of(b"a")].into_iter()));
}
