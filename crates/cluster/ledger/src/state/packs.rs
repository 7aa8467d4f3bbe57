//! Which packs are live, condemned and lost.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::{GroupId, HostId, Numbered, ObjectId, ObjectRef, Position, SourceId, Timestamp, WriterId};
use imbl::OrdMap;
use itertools::Either;
use roaring::RoaringBitmap;

use super::{
    packed::{self, Mask, Packed},
    table::{Change, Row, Stored, Table},
};

pub type PackSet = BTreeSet<ObjectId>;

/// The live packs of one writer.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct WriterPacks {
    /// `None` if a node wrote them: their headers then say which host each chunk came from.
    pub host: Option<HostId>,
    /// Set if they are what a crashed backup left. The grace period counts from here.
    pub salvaged: Option<Timestamp>,
    sequences: Vec<(GroupId, RoaringBitmap)>,
    /// From level 3, the series of that crashed backup. Its later attempts keep these packs in grace.
    #[serde(default)]
    pub attempted: Option<(HostId, SourceId)>,
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Packs {
    live: Table<WriterId, WriterPacks>,
    condemned: Arc<PackSet>,
    lost: super::Shared<PackSet>,
    /// The lost packs that can never be found again.
    rejected: PackSet,
    /// Packs that were lost while a segment was rebuilt, so that the index may lack their entries, and when that
    /// last happened.
    omitted: BTreeMap<ObjectId, Position>,
    /// From level 3, the victims that a backup's pin kept from being retired. They are never offered again, or the
    /// next night's backups would pin them in turn, and their garbage would stay for ever.
    #[serde(default)]
    withdrawn: Arc<PackSet>,
    /// From level 3, during an adoption: the old ledger's packs that have yet to be found.
    #[serde(default, with = "super::cautious")]
    awaited: OrdMap<WriterId, RoaringBitmap>,
}

super::rows::rows!(Packs {
    placement {
        1 live: Rows,
        2 condemned: OneRow,
        3 lost: OneRow,
        4 rejected: OneRow,
        5 omitted: Rows,
        6 withdrawn: OneRow,
        7 awaited: Rows,
    }
});

/// The packs that were live at one position. It shares its memory with the ledger.
#[derive(Clone, Default)]
pub struct LivePacks(Table<WriterId, WriterPacks>);

impl LivePacks {
    pub fn contains(&self, pack: ObjectId) -> bool {
        group_in(&self.0, pack).is_some()
    }

    /// The writers whose packs differ `later`, in order, each with its packs before and after.
    pub(super) fn changes_to<'a>(
        &'a self,
        later: &'a Self,
    ) -> impl Iterator<Item = Change<'a, WriterId, WriterPacks>> {
        self.0.changes_to(&later.0)
    }

    /// About `bytes` of them from the writer `first` on, for [`Packs::add_page`], and the writer that comes next.
    pub fn page(&self, first: WriterId, bytes: usize) -> (Vec<u8>, Option<WriterId>) {
        let mut page = Vec::new();
        let next = self.0.write_from(std::ops::Bound::Included(first), bytes.max(1), &mut page);
        (page, next)
    }

    /// Those that are no longer live `later`, in order. It looks only at the writers whose packs have changed.
    pub fn retired_by<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = ObjectId> + 'a {
        self.changes_to(later).flat_map(|(writer, old, new)| {
            let retired = old.map(|old| old.all() - new.map(|new| new.all()).unwrap_or_default());
            retired.into_iter().flatten().map(move |sequence| ObjectId::new(writer, sequence))
        })
    }
}

/// What a packed row has before its masks.
type Provenance = (Option<HostId>, Option<Timestamp>, Option<(HostId, SourceId)>);

impl Packed for WriterPacks {
    fn pack(&self, out: &mut Vec<u8>) {
        let Self { host, salvaged, sequences, attempted } = self;
        packed::put(out, &(host, salvaged, attempted));
        packed::put_masks(out, sequences.iter().map(|(group, live)| (group, live)));
    }

    fn unpack(mut bytes: &[u8]) -> Self {
        let (host, salvaged, attempted): Provenance = packed::take(&mut bytes);
        let sequences = packed::masks(bytes).map(|(group, live)| (group, live.to_bitmap())).collect();
        Self { host, salvaged, sequences, attempted }
    }

    fn is_large(&self) -> bool {
        packed::exceed_masks(self.sequences.iter().map(|(_, live)| live))
    }
}

/// A writer's live packs in each of its groups. Nothing is unpacked for this.
fn by_group(row: Row<'_, WriterPacks>) -> impl Iterator<Item = (GroupId, Either<Mask<'_>, &RoaringBitmap>)> {
    match row {
        Row::Packed(mut bytes) => {
            packed::take::<Provenance>(&mut bytes);
            Either::Left(packed::masks(bytes).map(|(group, live)| (group, Either::Left(live))))
        }
        Row::Large(packs) => {
            Either::Right(packs.sequences.iter().map(|(group, live)| (*group, Either::Right(live))))
        }
    }
}

fn group_in(live: &Table<WriterId, WriterPacks>, pack: ObjectId) -> Option<GroupId> {
    let sequence = pack.sequence();
    let mut groups = by_group(live.row(&pack.writer())?);
    groups
        .find(|(_, live)| live.either(|mask| mask.contains(sequence), |all| all.contains(sequence)))
        .map(|it| it.0)
}

fn ids(
    writer: WriterId,
    (group, live): (GroupId, Either<Mask<'_>, &RoaringBitmap>),
) -> impl Iterator<Item = (ObjectId, GroupId)> {
    live.map_either(Mask::iter, RoaringBitmap::iter)
        .map(move |sequence| (ObjectId::new(writer, sequence), group))
}

impl WriterPacks {
    fn all(&self) -> RoaringBitmap {
        self.sequences.iter().fold(RoaringBitmap::new(), |all, (_, live)| all | live)
    }

    /// The host of packs that a recovery found, if nothing says who wrote them. Their headers can't be believed,
    /// since a host may write any origin there.
    pub const UNKNOWN_HOST: HostId = HostId(u32::MAX);

    pub fn count(&self) -> u64 {
        self.all().len()
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.sequences.iter().map(|(group, _)| *group)
    }
}

impl Packs {
    /// What no shard says of these packs: which there were, who wrote them, and which were rejected. None is live in the result.
    pub fn provenance(&self) -> Self {
        let mut awaited = self.awaited.clone();
        let emptied = |(writer, packs): (WriterId, Cow<WriterPacks>)| {
            *awaited.entry(writer).or_default() |= packs.all();
            (writer, WriterPacks { sequences: Vec::new(), ..*packs })
        };
        Self {
            live: self.writers().map(emptied).collect(),
            awaited,
            rejected: self.rejected.clone(),
            ..Self::default()
        }
    }

    /// Takes the live packs out if they need more than about `bytes`, so that they can be sent in [pages](LivePacks::page).
    pub fn take_live_beyond(&mut self, bytes: usize) -> Option<LivePacks> {
        (self.live.size_hint() > bytes).then(|| LivePacks(std::mem::take(&mut self.live)))
    }

    /// The pages must come in order. A node has sent them, so each row is checked.
    pub fn add_page(&mut self, page: &[u8]) -> cairn_core::Result<()> {
        let last = self.live.keys().next_back().map_or(std::ops::Bound::Unbounded, std::ops::Bound::Excluded);
        self.live.append(page)?;
        self.live.rows((last, std::ops::Bound::Unbounded)).try_for_each(|(_, row)| match row {
            Row::Packed(mut bytes) => {
                packed::try_take::<Provenance>(&mut bytes).and_then(|_| packed::check_masks::<GroupId>(bytes))
            }
            Row::Large(_) => Ok(()),
        })
    }

    pub(super) fn table(&mut self) -> &mut dyn Stored {
        &mut self.live
    }

    /// Adds to a [`Packs::provenance`] that of a later state, whose charges are lost. Its packs aren't awaited, so their
    /// adoption charges for them.
    pub(super) fn include_later(&mut self, later: Self) {
        self.live.extend(later.live.range(..));
        self.rejected.extend(later.rejected);
    }

    /// Says whose packs those of `writer` are, unless that is known.
    pub(super) fn attribute(&mut self, writer: WriterId, host: HostId) {
        let unknown = Some(WriterPacks::UNKNOWN_HOST);
        self.live.update(writer, |packs| {
            let packs = packs.get_or_insert_with(|| WriterPacks { host: unknown, ..Default::default() });
            if packs.host == unknown {
                packs.host = Some(host);
            }
        });
    }

    /// Notes that the packs of `writer` are those of a backup that hasn't ended.
    pub(super) fn note_unfinished(&mut self, writer: WriterId, series: (HostId, SourceId)) {
        self.attribute(writer, series.0);
        self.live.alter(writer, |packs| packs.attempted = Some(series));
    }

    /// A recovery ends such a backup, and its grace period begins then.
    pub(super) fn begin_grace(&mut self, writer: WriterId, time: Timestamp) {
        self.live.alter(writer, |packs| packs.salvaged = packs.salvaged.or(packs.attempted.map(|_| time)));
    }

    /// Whether the ledger that this one succeeds had the pack, and it has yet to be adopted.
    pub(super) fn is_awaited(&self, pack: ObjectId) -> bool {
        self.awaited.get(&pack.writer()).is_some_and(|awaited| awaited.contains(pack.sequence()))
    }

    pub(super) fn awaits_finished_backup(&self, writer: WriterId) -> bool {
        self.awaited.get(&writer).is_some_and(|packs| !packs.is_empty())
            && self.of_writer(writer).is_some_and(|packs| packs.attempted.is_none())
    }

    /// Makes a pack of an earlier ledger live, and lost again if that ledger had rejected it.
    pub(super) fn adopt(&mut self, pack: ObjectRef, is_disowned: bool) {
        self.rejected.extend(is_disowned.then_some(pack.id));
        self.commit(pack, None);
        self.awaited.get_mut(&pack.id.writer()).map(|awaited| awaited.remove(pack.id.sequence()));
        if self.rejected.contains(&pack.id) {
            self.lost.insert(pack.id);
        }
    }

    /// Stops awaiting the old ledger's packs, and says whether any is missing.
    pub(super) fn give_up_awaited(&mut self) -> bool {
        std::mem::take(&mut self.awaited).values().any(|packs| !packs.is_empty())
    }

    /// Drops the [`Packs::provenance`] of packs that were not adopted.
    pub(super) fn end_adoption(&mut self) {
        self.live = self.live.range(..).filter(|(_, packs)| !packs.sequences.is_empty()).collect();
        self.rejected.retain(|pack| self.lost.contains(pack));
    }

    pub fn live(&self) -> LivePacks {
        LivePacks(self.live.clone())
    }

    /// The group of a live pack.
    pub fn group_of(&self, pack: ObjectId) -> Option<GroupId> {
        group_in(&self.live, pack)
    }

    pub fn is_live(&self, pack: ObjectId) -> bool {
        self.group_of(pack).is_some()
    }

    /// Whether a backup may be told that this pack's chunks are present.
    pub fn is_offered(&self, pack: ObjectId) -> bool {
        self.is_sound(pack) && !self.condemned.contains(&pack) && !self.is_withdrawn(pack)
    }

    /// Whether the pack is live, and not lost.
    pub fn is_sound(&self, pack: ObjectId) -> bool {
        self.is_live(pack) && !self.lost.contains(&pack)
    }

    /// Whether the pack waits to be retired by the next round, since a backup pinned it in an earlier one.
    pub fn is_withdrawn(&self, pack: ObjectId) -> bool {
        self.withdrawn.contains(&pack)
    }

    pub fn condemned(&self) -> &PackSet {
        &self.condemned
    }

    pub fn lost(&self) -> &PackSet {
        &self.lost
    }

    /// Whether the pack is lost, and would count again if its shards came back.
    pub fn may_be_found(&self, pack: ObjectId) -> bool {
        self.lost.contains(&pack) && !self.rejected.contains(&pack)
    }

    /// Whether the index may lack some of this pack's entries.
    pub fn is_omitted(&self, pack: ObjectId) -> bool {
        self.omitted.contains_key(&pack)
    }

    pub fn omitted(&self) -> impl Iterator<Item = ObjectId> {
        self.omitted.keys().copied()
    }

    /// Each omitted pack, and when it was last omitted.
    pub fn omissions(&self) -> impl Iterator<Item = (ObjectId, Position)> {
        self.omitted.iter().map(|(&pack, &at)| (pack, at))
    }

    /// The packs that have been found again, and whose entries are yet to be put back in the index.
    pub fn unindexed(&self) -> impl Iterator<Item = ObjectId> {
        self.omitted.keys().filter(|pack| !self.lost.contains(pack)).copied()
    }

    pub fn of_writer(&self, writer: WriterId) -> Option<Cow<'_, WriterPacks>> {
        self.live.borrow(&writer)
    }

    /// Whether the writer has a live pack, or during an adoption had one.
    pub fn has_writer(&self, writer: WriterId) -> bool {
        self.live.contains_key(&writer)
    }

    /// The writers that have live packs.
    pub fn writers(&self) -> impl Iterator<Item = (WriterId, Cow<'_, WriterPacks>)> {
        self.live.rows(..).map(|(writer, row)| (writer, row.value()))
    }

    /// Those of them that are crashed backups.
    pub fn salvaged_writers(&self) -> impl Iterator<Item = (WriterId, Cow<'_, WriterPacks>)> {
        let is_salvaged = |row: &Row<WriterPacks>| match *row {
            Row::Packed(mut bytes) => packed::take::<Provenance>(&mut bytes).1.is_some(),
            Row::Large(packs) => packs.salvaged.is_some(),
        };
        self.live.rows(..).filter(move |(_, row)| is_salvaged(row)).map(|(writer, row)| (writer, row.value()))
    }

    /// Every live pack, with its group.
    pub fn iter(&self) -> impl Iterator<Item = (ObjectId, GroupId)> {
        self.iter_from(WriterId(0))
    }

    /// Those in the wanted groups, in the same order. It steps over the others a writer's worth at a time.
    pub fn in_groups(
        &self,
        is_wanted: impl Fn(GroupId) -> bool,
    ) -> impl Iterator<Item = (ObjectId, GroupId)> {
        let all = self.live.rows(..).flat_map(|(writer, row)| by_group(row).map(move |it| (writer, it)));
        all.filter(move |(_, (group, _))| is_wanted(*group)).flat_map(|(writer, live)| ids(writer, live))
    }

    /// The live packs of `first` and of all later writers.
    pub fn iter_from(&self, first: WriterId) -> impl Iterator<Item = (ObjectId, GroupId)> {
        self.live
            .rows(first..)
            .flat_map(|(writer, row)| by_group(row).flat_map(move |live| ids(writer, live)))
    }

    pub fn written_by(&self, writer: WriterId) -> impl Iterator<Item = (ObjectId, GroupId)> {
        self.live.row(&writer).into_iter().flat_map(by_group).flat_map(move |live| ids(writer, live))
    }

    /// The groups that have live packs, with repeats.
    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.live.rows(..).flat_map(|(_, row)| by_group(row)).map(|(group, _)| group)
    }

    pub fn count(&self) -> u64 {
        let all = self.live.rows(..).flat_map(|(_, row)| by_group(row));
        all.map(|(_, live)| live.either(Mask::len, RoaringBitmap::len)).sum()
    }

    pub(super) fn commit(&mut self, pack: ObjectRef, host: Option<HostId>) {
        self.commit_all(&[pack], host);
    }

    /// The packs are all one writer's.
    pub(super) fn commit_all(&mut self, new: &[ObjectRef], host: Option<HostId>) {
        let Some(first) = new.first() else { return };
        self.live.update(first.id.writer(), |packs| {
            let sequences =
                &mut packs.get_or_insert_with(|| WriterPacks { host, ..Default::default() }).sequences;
            for pack in new {
                if sequences.iter().any(|(_, live)| live.contains(pack.id.sequence())) {
                    continue;
                }
                match sequences.iter_mut().find(|(group, _)| *group == pack.group) {
                    Some((_, live)) => drop(live.insert(pack.id.sequence())),
                    None => sequences.push((pack.group, [pack.id.sequence()].into())),
                }
            }
        });
    }

    pub(super) fn note_salvage(
        &mut self,
        writer: WriterId,
        time: Timestamp,
        series: Option<(HostId, SourceId)>,
    ) {
        self.live.alter(writer, |packs| (packs.salvaged, packs.attempted) = (Some(time), series));
    }

    /// Replaces the set of condemned packs.
    pub(super) fn condemn(&mut self, victims: PackSet) -> PackSet {
        Arc::unwrap_or_clone(std::mem::replace(&mut self.condemned, victims.into()))
    }

    pub(super) fn withdraw(&mut self, packs: &PackSet) {
        Arc::make_mut(&mut self.withdrawn).extend(packs);
    }

    /// The packs are all that writer's.
    pub(super) fn retire(&mut self, writer: WriterId, retired: &[ObjectId]) {
        for pack in retired {
            if self.is_withdrawn(*pack) {
                Arc::make_mut(&mut self.withdrawn).remove(pack);
            }
            self.lost.remove(pack);
            self.rejected.remove(pack);
            self.omitted.remove(pack);
        }
        self.live.update(writer, |packs| {
            packs.take_if(|packs| {
                packs.sequences.retain_mut(|(_, live)| {
                    retired.iter().for_each(|pack| _ = live.remove(pack.sequence()));
                    !live.is_empty()
                });
                packs.sequences.is_empty()
            })
        });
    }

    /// Whether this is news.
    pub(super) fn mark_lost(&mut self, pack: ObjectId) -> bool {
        self.is_live(pack) && self.lost.insert(pack)
    }

    pub(super) fn reject(&mut self, packs: &[ObjectId]) {
        self.rejected.extend(packs.iter().filter(|pack| self.lost.contains(pack)));
    }

    pub(super) fn omit(&mut self, packs: &[ObjectId], now: Position) {
        self.omitted.extend(packs.iter().filter(|pack| self.lost.contains(pack)).map(|&pack| (pack, now)));
    }

    /// A pack that was omitted again since `as_of` stays so, or collection would take its chunks for dead. The job
    /// itself may have found it unreadable, or the report may be late.
    pub(super) fn note_reindexed(&mut self, packs: &[ObjectId], as_of: Position) {
        for pack in packs.iter().filter(|pack| !self.lost.contains(pack)) {
            if self.omitted.get(pack).is_some_and(|&omitted| omitted <= as_of) {
                self.omitted.remove(pack);
            }
        }
    }

    pub(super) fn mark_found(&mut self, packs: &[ObjectId]) {
        for pack in packs.iter().filter(|pack| !self.rejected.contains(pack)) {
            self.lost.remove(pack);
        }
    }
}

#[test]
fn the_retired_packs_are_those_that_were_live_and_are_not() {
    let id = |number: u64| ObjectId::new(WriterId(number / 3), number as u32 % 3);
    let pack = |number| ObjectRef { id: id(number), group: GroupId(number as u32 % 2), len: 1 };
    for step in [1, 2, 7, 500, 8999] {
        let mut packs = Packs::default();
        (0..9000).for_each(|number| packs.commit(pack(number), None));
        let (before, retired) = (packs.live(), Vec::from_iter((0..9000).step_by(step).map(id)));
        retired.iter().for_each(|&pack| packs.retire(pack.writer(), &[pack]));
        (9000..9500).for_each(|number| packs.commit(pack(number), None));
        assert_eq!(Vec::from_iter(before.retired_by(&packs.live())), retired);
    }
}
