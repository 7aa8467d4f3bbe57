//! Which packs are worth retiring (rule 11), and in which batches. No I/O.

use cairn_core::{Code, HostId, ObjectRef, SourceId, WriterId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::wear;

/// Sparse packs are rewritten until waste is at most this share of what live data needs, for as long as the round
/// copies no more than it gains.
const TOLERATED_WASTE_PERCENT: u64 = 5;
/// Beyond this share they are rewritten whatever that costs.
const MOST_WASTE_PERCENT: u64 = 7;
/// While the disks have room to spare, both limits rise as far as this. That halves the copying.
const ROOMY_WASTE_PERCENT: u64 = 20;
/// Packs whose only waste is that they are stored as copies are merged along with other work. On their own, it
/// takes this many to be worth an epoch.
const MIN_SMALL_PACKS: usize = 32;
/// The most packs that one worker nominates: 4 TB a round, in a report of about 10 MB.
const MAX_NOMINEES: usize = 500_000;
/// Keeps the command that condemns a batch to a few megabytes. A night at 400 TB has about two million victims.
const MAX_BATCH_PACKS: usize = 4_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Sound,
    /// Written with a narrow code while nodes were missing, and they are back.
    Narrowed,
    /// Unreadable. Its `live_bytes` count the marked chunks that are nowhere else.
    Lost,
    /// Lost, and chosen without a tally because the assessment found that no snapshot needs it.
    Needless,
    /// Its code is wider than the one that the cluster has changed to. It is rewritten whatever that costs in space.
    TooWide,
}

/// A pack of a settled writer, as the first mark found it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub pack: ObjectRef,
    pub host: HostId,
    pub code: Code,
    pub condition: Condition,
    /// The pack's length, in proportion to the marked chunks for which it holds the copy to keep.
    pub live_bytes: u64,
    /// How much of that the newest snapshots need. It is zero for a pack that mustn't be rewritten for wear now.
    pub current_bytes: u64,
    /// Whether its garbage must be erased now, whatever that costs.
    pub is_due: bool,
}

impl Candidate {
    /// See [`super::remnants`].
    pub fn is_remnant(&self) -> bool {
        self.condition == Condition::Lost && self.live_bytes > 0
    }

    fn stored_bytes(&self) -> u64 {
        on_disk(self.pack.len.into(), self.code)
    }

    fn waste_bytes(&self, target: Code) -> u64 {
        self.stored_bytes().saturating_sub(on_disk(self.live_bytes, target))
    }

    /// Those that free the most for the least copying come first.
    fn rank(&self, target: Code) -> impl Ord + use<> {
        ((on_disk(self.live_bytes, target) << 20).div_ceil(self.stored_bytes().max(1)), self.pack.id)
    }
}

pub fn count_due(packs: &[Candidate]) -> u64 {
    packs.iter().filter(|pack| pack.is_due).count() as u64
}

fn on_disk(bytes: u64, code: Code) -> u64 {
    bytes * code.width() as u64 / u64::from(code.data)
}

/// The packs that waste space or are worn, out of some part of the store.
#[derive(Serialize, Deserialize)]
pub struct Nominees {
    packs: Vec<Candidate>,
    /// Those that are worn, and waste no space.
    worn: Vec<Candidate>,
    /// Of that whole part.
    pub live_bytes: u64,
    /// What the packs that didn't fit among these waste, parity included.
    unlisted_waste_bytes: u64,
    /// How many packs are due, and not among these.
    pub deferred: u64,
    #[serde(default)]
    pub remnants: Vec<Candidate>,
}

impl Nominees {
    /// `target` is the code that copies get.
    pub fn new(packs: Vec<Candidate>, live_bytes: u64, target: Code) -> Self {
        let due = count_due(&packs);
        let (mut packs, mut worn): (Vec<_>, Vec<_>) = packs.into_iter().partition(|pack| {
            pack.live_bytes == 0
                || pack.condition == Condition::TooWide
                || (pack.condition != Condition::Lost && (pack.is_due || pack.waste_bytes(target) > 0))
        });
        worn.retain(|pack| pack.is_worn(target));
        worn.sort_by_cached_key(|pack| pack.wear_rank(target));
        worn.truncate(MAX_NOMINEES);
        packs.sort_by_cached_key(|pack| (pack.live_bytes > 0, !pack.is_due, pack.rank(target)));
        let unlisted = packs.drain(packs.len().min(MAX_NOMINEES)..);
        let unlisted_waste_bytes = unlisted.map(|pack| pack.waste_bytes(target)).sum();
        let deferred = due - count_due(&packs);
        Self { deferred, packs, worn, live_bytes, unlisted_waste_bytes, remnants: Vec::new() }
    }
}

/// The victims by why they were chosen, each best first.
pub struct Chosen {
    pub wasteful: Vec<Candidate>,
    pub worn: Vec<Candidate>,
}

/// `spare_bytes` is how much more the disks may hold before space is worth more than copying,
/// and is negative if they are past that. So the limits on waste fall night by night as the disks fill, and not at once.
/// At its lowest, the round has no time or room for worn packs.
pub fn choose(mut nominees: Vec<Nominees>, target: Code, spare_bytes: i64) -> Chosen {
    let unlisted_waste_bytes: u64 = nominees.iter().map(|part| part.unlisted_waste_bytes).sum();
    let live_bytes = nominees.iter().map(|part| part.live_bytes).sum();
    let mut others: Vec<_> = nominees.iter_mut().flat_map(|part| std::mem::take(&mut part.worn)).collect();
    let mut packs: Vec<_> = nominees.into_iter().flat_map(|part| part.packs).collect();
    let is_only_small = |pack: &Candidate| {
        pack.condition == Condition::Sound && !pack.is_due && pack.live_bytes == pack.pack.len.into()
    };
    let small_packs = packs.iter().filter(|pack| is_only_small(pack)).count();
    let has_garbage = small_packs < packs.len();
    if small_packs < if has_garbage { 2 } else { MIN_SMALL_PACKS } {
        packs.retain(|pack| !is_only_small(pack));
    }
    packs.sort_by_cached_key(|pack| pack.rank(target));
    let mut waste_bytes =
        unlisted_waste_bytes + packs.iter().map(|pack| pack.waste_bytes(target)).sum::<u64>();
    let of_live = |percent| on_disk(live_bytes, target) * percent / 100;
    let bearable_bytes = waste_bytes.saturating_add_signed(spare_bytes).min(of_live(ROOMY_WASTE_PERCENT));
    let [tolerated_bytes, most_bytes] =
        [TOLERATED_WASTE_PERCENT, MOST_WASTE_PERCENT].map(|percent| of_live(percent).max(bearable_bytes));
    let (mut gained_bytes, mut copied_bytes) = (0, 0);
    packs.retain(|pack| {
        let (gain, copy) = (pack.waste_bytes(target), on_disk(pack.live_bytes, target));
        let is_affordable = copied_bytes + copy <= gained_bytes + gain;
        let is_victim = pack.live_bytes == 0
            || pack.is_due
            || matches!(pack.condition, Condition::Narrowed | Condition::TooWide)
            || waste_bytes > if is_affordable { tolerated_bytes } else { most_bytes };
        if is_victim {
            (waste_bytes, gained_bytes, copied_bytes) =
                (waste_bytes - gain, gained_bytes + gain, copied_bytes + copy);
        } else {
            others.push(*pack);
        }
        is_victim
    });
    let worn = if spare_bytes > i64::MIN { wear::choose(others, live_bytes, target) } else { Vec::new() };
    Chosen { wasteful: packs, worn }
}

/// Spares the packs that were chosen only to widen their code, unless `data_shards` is more than they have.
/// Copying them would gain nothing, or gain it out of a full node's reserve.
pub fn spare_unless_wider(victims: &mut Vec<Candidate>, data_shards: u8) {
    victims.retain(|victim| {
        let is_sparse =
            victim.live_bytes * (100 + TOLERATED_WASTE_PERCENT) < u64::from(victim.pack.len) * 100;
        victim.condition != Condition::Narrowed
            || is_sparse
            || victim.is_due
            || victim.code.data < data_shards
    });
}

/// Takes the next batch off the front of `victims`: as many as can be copied into `room_bytes`, and at least
/// one. The batch comes in the order to copy it in: a series' packs together and oldest first, so that what
/// one restore reads stays close. Those of a writer whose `series` isn't known stay with their host's.
pub fn next_batch(
    victims: &mut Vec<Candidate>,
    room_bytes: u64,
    series: &FxHashMap<WriterId, SourceId>,
) -> Vec<Candidate> {
    let mut copied_bytes = 0;
    let fitting = victims.iter().take(MAX_BATCH_PACKS).take_while(|victim| {
        copied_bytes += victim.live_bytes;
        copied_bytes <= room_bytes
    });
    let count = fitting.count().max(1).min(victims.len());
    let mut batch: Vec<_> = victims.drain(..count).collect();
    batch.sort_by_cached_key(|victim| (victim.host, series.get(&victim.pack.id.writer()), victim.pack.id));
    batch
}

#[cfg(test)]
mod tests {
    use cairn_core::{GroupId, ObjectId};
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const WIDE: Code = Code { data: 4, parity: 2 };
    const COPIES: Code = Code { data: 1, parity: 2 };

    fn pack(id: u64, len: u32, live_bytes: u64) -> Candidate {
        let pack = ObjectRef { id: ObjectId(id), group: GroupId(0), len };
        Candidate {
            pack,
            host: HostId(1),
            code: WIDE,
            condition: Condition::Sound,
            live_bytes,
            current_bytes: 0,
            is_due: false,
        }
    }

    fn choose(packs: Vec<Candidate>, target: Code) -> Vec<Candidate> {
        choose_with(packs, target, i64::MIN)
    }

    fn choose_with(packs: Vec<Candidate>, target: Code, spare_bytes: i64) -> Vec<Candidate> {
        let live_bytes = packs.iter().map(|pack| pack.live_bytes).sum();
        super::choose(vec![Nominees::new(packs, live_bytes, target)], target, spare_bytes).wasteful
    }

    #[test]
    fn the_limit_on_waste_falls_from_twenty_percent_as_the_disks_fill() {
        // Each pack wastes 300 bytes with parity, and all live data takes 120,000.
        let waste_percent = |spare_bytes| {
            let packs = (0..100).map(|id| pack(id, 1000, 800)).collect();
            (100 - choose_with(packs, WIDE, spare_bytes).len()) / 4
        };
        assert_eq!([1 << 40, 0, -12_000, -18_000, -1 << 40].map(waste_percent), [20, 20, 15, 10, 7]);
    }

    #[test]
    fn the_waste_of_packs_that_are_too_many_to_nominate_counts() {
        let packs = (0..3 * MAX_NOMINEES as u64).map(|id| pack(id, 1000, 800)).collect();
        assert_eq!(choose_with(packs, WIDE, 0).len(), 3 * MAX_NOMINEES / 5);
    }

    fn ids(packs: &[Candidate]) -> Vec<u64> {
        packs.iter().map(|victim| victim.pack.id.0).collect()
    }

    proptest! {
        #[test]
        fn what_stays_is_within_seven_percent_of_live_data(packs in vec((1u32..2000, 0u64..=100), 0..200)) {
            let packs = (0..).zip(packs).map(|(id, (len, percent))| pack(id, len * 200, u64::from(len) * 2 * percent));
            let packs: Vec<_> = packs.collect();
            let victims = choose(packs.clone(), WIDE);
            let after = |pack: &Candidate| if victims.contains(pack) { pack.live_bytes } else { pack.pack.len.into() };
            let live: u64 = packs.iter().map(|pack| pack.live_bytes).sum();
            assert!(packs.iter().map(after).sum::<u64>() * 100 <= live * 107);
            assert!(victims.iter().all(|victim| victim.live_bytes < victim.pack.len.into()));
        }
    }

    #[test]
    fn a_dead_pack_always_goes_but_a_little_waste_is_not_worth_a_copy() {
        assert_eq!(ids(&choose(vec![pack(1, 10_000, 9_900), pack(2, 10, 0)], WIDE)), [2]);
        assert_eq!(ids(&choose(vec![pack(1, 10_000, 9_000)], WIDE)), [1]);
    }

    #[test]
    fn a_pack_that_is_due_goes_however_little_that_frees_unless_it_is_lost() {
        let due = |id, condition| Candidate { is_due: true, condition, ..pack(id, 10_000, 10_000) };
        let packs = vec![due(1, Condition::Sound), due(2, Condition::Narrowed), due(3, Condition::Lost)];
        assert_eq!(Nominees::new(packs.clone(), 0, WIDE).deferred, 1);
        let mut victims = choose(packs, WIDE);
        spare_unless_wider(&mut victims, WIDE.data);
        assert_eq!(ids(&victims), [1, 2]);
    }

    #[test]
    fn between_the_two_limits_a_round_copies_only_as_much_as_it_gains() {
        const MB: u32 = 1 << 20;
        let thin = || (1..=100).map(|id| pack(id, 100 * MB, u64::from(94 * MB)));
        assert!(choose(thin().collect(), WIDE).is_empty());
        assert_eq!(ids(&choose(thin().chain([pack(0, 200 * MB, 0)]).collect(), WIDE)), [0, 1, 2]);
    }

    #[test]
    fn a_lost_pack_stays_while_it_holds_the_only_copy_and_a_narrowed_one_is_rewritten() {
        let lost = |id, live_bytes| Candidate { condition: Condition::Lost, ..pack(id, 1000, live_bytes) };
        let narrowed = Candidate {
            condition: Condition::Narrowed,
            code: Code { data: 3, parity: 2 },
            ..pack(3, 1000, 1000)
        };
        assert_eq!(ids(&choose(vec![lost(1, 1), lost(2, 0), narrowed], WIDE)), [2, 3]);
    }

    #[test]
    fn a_narrowed_pack_is_spared_if_its_code_cannot_be_widened_and_it_has_little_garbage() {
        let narrowed = |id, live_bytes| Candidate {
            condition: Condition::Narrowed,
            code: Code { data: 3, parity: 2 },
            ..pack(id, 1000, live_bytes)
        };
        for (data_shards, left) in [(4, vec![1, 2, 3]), (3, vec![2, 3])] {
            let mut victims = vec![narrowed(1, 990), narrowed(2, 500), pack(3, 1000, 990)];
            spare_unless_wider(&mut victims, data_shards);
            assert_eq!(ids(&victims), left);
        }
    }

    #[test]
    fn small_packs_are_merged_when_there_are_many_or_there_is_garbage_too() {
        let small = |count| (0..count).map(|id| Candidate { code: COPIES, ..pack(id, 1000, 1000) }).collect();
        assert!(choose(small(31), WIDE).is_empty());
        assert!(choose(small(40), WIDE).len() > 35);
        let with_garbage = |count| [small(count), vec![pack(99, 10, 0)]].concat();
        assert_eq!([1, 2].map(|count| choose(with_garbage(count), WIDE).len()), [1, 3]);
    }

    #[test]
    fn without_room_dead_packs_go_first_and_then_one_at_a_time() {
        let packs = vec![pack(1, 100, 50), pack(2, 100, 0), pack(3, 100, 10), pack(4, 100, 0)];
        let mut victims = choose(packs, WIDE);
        let batches: Vec<_> =
            (0..4).map(|_| ids(&next_batch(&mut victims, 0, &FxHashMap::default()))).collect();
        assert_eq!(batches, [vec![2, 4], vec![3], vec![1], vec![]]);
    }
}
