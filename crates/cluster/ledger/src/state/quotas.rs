//! How much each host has in the store, and how much it may have.
//!
//! A host is charged for the chunks that it uploaded, after compression and before parity, until collection frees them.
//! The charge follows them when collection copies them. Reusing another host's chunk costs nothing.
//!
//! # Rule 40: A quota counts uncommitted data too
//!
//! Under a quota, each node counts what it has been sent that isn't committed yet, and one node counts that for all.
//! The leader asks the nodes for each new pack's length. A host isn't charged for what a fill copied for it, until that
//! has been collected.

use std::{borrow::Cow, collections::BTreeMap};

use cairn_core::{HostId, Level, Numbered, ObjectId, ObjectRef, Principal, Result, WriterId, ensure};
use imbl::OrdMap;
use roaring::RoaringBitmap;

use super::{
    Ledger, Packs,
    packed::{self, Mask, Packed},
    table::{Stored, Table},
};

/// A length for each pack would be most of the ledger. So packs of one writer in which a host has about equally many
/// bytes share a sum, and each counts for their mean. Once all have gone, so has exactly that sum.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
struct Share {
    host: HostId,
    /// The logarithm of those bytes, to base 4.
    class: u8,
    bytes: u64,
    packs: RoaringBitmap,
}

impl Packed for Vec<Share> {
    fn pack(&self, out: &mut Vec<u8>) {
        packed::put_masks(
            out,
            self.iter().map(|Share { host, class, bytes, packs }| ((host, class, bytes), packs)),
        );
    }

    fn unpack(bytes: &[u8]) -> Self {
        let share =
            |((host, class, bytes), packs): (_, Mask)| Share { host, class, bytes, packs: packs.to_bitmap() };
        packed::masks(bytes).map(share).collect()
    }

    fn is_large(&self) -> bool {
        packed::exceed_masks(self.iter().map(|share| &share.packs))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Charges {
    /// Sorted by host.
    shares: Table<WriterId, Vec<Share>>,
    #[serde(with = "super::cautious")]
    totals: OrdMap<HostId, u64>,
    /// What collection has copied since it last retired packs, or out of lost packs that have yet to go. It doesn't count while
    /// the originals do, or a round could make a backup fail.
    #[serde(with = "super::cautious")]
    copied: OrdMap<HostId, u64>,
    /// What doesn't count against a host's quota, since a fill may have copied it only for forgotten snapshots, or as waste.
    /// Without a mark nobody can tell how much that is. So it begins as all that the fill copied, and shrinks by
    /// whatever is freed.
    #[n(4)]
    pub(super) fill_allowances: BTreeMap<HostId, u64>,
}

super::rows::rows!(Charges {
    placement { 2 totals: Rows, 3 copied: Rows, 4 fill_allowances: Rows }
    catalog { 1 shares: Rows }
});

impl Charges {
    pub fn of(&self, host: HostId) -> u64 {
        let [total, copied] = [&self.totals, &self.copied].map(|sums| sums.get(&host).copied().unwrap_or(0));
        total.saturating_sub(copied)
    }

    /// The hosts that are charged for some of this pack. Only the catalog knows of any.
    pub fn hosts_of(&self, pack: ObjectId) -> Vec<HostId> {
        let shares = self.shares_of(pack.writer());
        shares.iter().filter(|share| share.packs.contains(pack.sequence())).map(|share| share.host).collect()
    }

    fn shares_of(&self, writer: WriterId) -> Cow<'_, [Share]> {
        match self.shares.borrow(&writer).unwrap_or_default() {
            Cow::Borrowed(shares) => shares.into(),
            Cow::Owned(shares) => shares.into(),
        }
    }

    pub(super) fn table(&mut self) -> &mut dyn Stored {
        &mut self.shares
    }

    pub fn fill_allowance_of(&self, host: HostId) -> u64 {
        self.fill_allowances.get(&host).copied().unwrap_or(0)
    }

    /// What each host that has an allowance is charged.
    pub(super) fn of_hosts_with_allowance(&self) -> Vec<(HostId, u64)> {
        self.fill_allowances.keys().map(|&host| (host, self.of(host))).collect()
    }

    pub(super) fn allow_all_of(&mut self, host: HostId) {
        if let charged @ 1.. = self.of(host) {
            self.fill_allowances.insert(host, charged);
        }
    }

    /// A pack counts once for each host. Says whether this is that time.
    pub(super) fn add(&mut self, pack: ObjectId, host: HostId, bytes: u32) -> bool {
        self.add_all(&[(pack, bytes)], host) == 1
    }

    /// The packs are all one writer's. It returns how many of them are new to the host.
    fn add_all(&mut self, packs: &[(ObjectId, u32)], host: HostId) -> usize {
        let Some((first, _)) = packs.first() else { return 0 };
        self.shares.update(first.writer(), |shares| {
            let shares = shares.get_or_insert_default();
            let new = packs.iter().filter(|&&(pack, bytes)| Self::add_to(shares, pack, host, bytes));
            new.inspect(|&&(_, bytes)| *self.totals.entry(host).or_default() += u64::from(bytes)).count()
        })
    }

    fn add_to(shares: &mut Vec<Share>, pack: ObjectId, host: HostId, bytes: u32) -> bool {
        let class = bytes.max(1).ilog2() as u8 / 2;
        let first = shares.partition_point(|share| share.host < host);
        let own = || shares[first..].iter().take_while(|share| share.host == host);
        if own().any(|share| share.packs.contains(pack.sequence())) {
            return false;
        }
        let found = own().position(|share| share.class == class);
        if found.is_none() {
            shares.insert(first, Share { host, class, ..Share::default() });
        }
        let share = &mut shares[first + found.unwrap_or(0)];
        share.packs.insert(pack.sequence());
        share.bytes += u64::from(bytes);
        true
    }

    /// The copies count from here on, but for as much as their host still pays for the `lost` packs.
    pub(super) fn note_retirement(&mut self, lost: impl Iterator<Item = ObjectId>) {
        let (copied, mut paid) = (std::mem::take(&mut self.copied), BTreeMap::<HostId, u64>::new());
        for pack in lost {
            for share in
                self.shares_of(pack.writer()).iter().filter(|share| share.packs.contains(pack.sequence()))
            {
                *paid.entry(share.host).or_default() += share.bytes / share.packs.len();
            }
        }
        let waived = |(host, paid): (HostId, u64)| Some((host, paid.min(*copied.get(&host)?)));
        self.copied = paid.into_iter().filter_map(waived).collect();
    }

    /// The packs are all that writer's.
    pub(super) fn remove(&mut self, writer: WriterId, retired: &[ObjectId]) {
        let retired: RoaringBitmap = retired.iter().map(|pack| pack.sequence()).collect();
        let mut is_left = |share: &mut Share| {
            let gone = share.packs.intersection_len(&retired);
            let freed = (u128::from(share.bytes) * u128::from(gone) / u128::from(share.packs.len())) as u64;
            share.packs -= &retired;
            share.bytes -= freed;
            self.totals[&share.host] -= freed;
            !share.packs.is_empty()
        };
        self.shares.update(writer, |shares| {
            shares.take_if(|shares| {
                shares.retain_mut(&mut is_left);
                shares.is_empty()
            })
        });
    }

    /// For a writer that has settled, or has been adopted. Some of its packs may never have been committed or found.
    pub(super) fn retain_live(&mut self, writer: WriterId, packs: &Packs) {
        let shares = self.shares_of(writer);
        let all = shares.iter().flat_map(|share| &share.packs);
        let dead = all.map(|n| ObjectId::new(writer, n)).filter(|&pack| !packs.is_live(pack));
        self.remove(writer, &Vec::from_iter(dead));
    }

    pub(super) fn end_adoption(&mut self, packs: &Packs) {
        self.shares.clone().keys().for_each(|writer| self.retain_live(writer, packs));
    }
}

impl Ledger {
    pub fn charges(&self) -> &Charges {
        &self.charges
    }

    pub fn quota_of(&self, peer: Principal) -> Option<u64> {
        self.hosts.get(peer.host())?.quota
    }

    /// Refuses `bytes` more from a host whose quota has no room for them.
    pub fn check_quota(&self, peer: Principal, bytes: u64) -> Result<()> {
        let Some(quota) = self.quota_of(peer) else { return Ok(()) };
        let used = self.charges.of(peer.host()).saturating_sub(self.charges.fill_allowance_of(peer.host()));
        ensure!(
            used.saturating_add(bytes) <= quota,
            OverQuota,
            "this backup would pass the host's quota of {}; the admin can raise it with `cairn host set`, or run \
             `cairn gc` to free what has expired",
            bytesize::ByteSize(quota).display().iec()
        );
        Ok(())
    }

    /// The length of those of these packs that nobody is charged for yet.
    pub(super) fn new_bytes(&self, packs: &[ObjectRef]) -> u64 {
        packs.iter().filter(|pack| !self.packs.is_live(pack.id)).map(|pack| u64::from(pack.len)).sum()
    }

    /// This comes before the packs are committed, so that no crash leaves them uncharged.
    pub(super) fn charge_copies(&mut self, parts: &[(ObjectId, HostId, u32)]) {
        // A fill's copies stand beside no originals.
        let is_fill = self.level() >= Level::FOURTH && self.recovery.is_some();
        for &(pack, host, bytes) in parts {
            if self.writer(pack.writer()).is_some()
                && self.hosts.knows(host)
                && self.charges.add(pack, host, bytes)
            {
                if self.is_copying_mirror() {
                    *self.charges.fill_allowances.entry(host).or_default() += u64::from(bytes);
                } else if !is_fill {
                    *self.charges.copied.entry(host).or_default() += u64::from(bytes);
                }
            }
        }
    }

    /// The packs are all one writer's.
    pub(super) fn charge_all(&mut self, packs: &[ObjectRef], host: HostId) {
        if self.level() >= Level::THIRD && self.hosts.knows(host) {
            self.charges.add_all(&Vec::from_iter(packs.iter().map(|pack| (pack.id, pack.len))), host);
        }
    }
}

#[test]
fn a_charge_counts_once_and_ends_with_its_packs() {
    let (mut charges, [ann, bob]) = (Charges::default(), [2, 1].map(HostId));
    let packs = [0, 1, 2].map(|sequence| ObjectId::new(WriterId(7), sequence));
    for _ in 0..2 {
        packs.iter().zip([5000, 7001, 10]).for_each(|(&pack, bytes)| _ = charges.add(pack, ann, bytes));
        charges.add(packs[0], bob, 300);
    }
    let mut after = |retired: &[ObjectId]| {
        charges.remove(WriterId(7), retired);
        (charges.of(ann), charges.of(bob))
    };
    assert_eq!(
        [after(&[]), after(&packs[2..]), after(&packs[..1])],
        [(12_011, 300), (12_001, 300), (6001, 0)]
    );
    assert_eq!(after(&packs), (0, 0));
    assert_eq!(charges.shares.len(), 0);
}
