//! The join of a node's marks against the cluster's index and the mirror's.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use cairn_core::{ChunkId, Entry, ObjectId, Place, Result, ensure};
use cairn_mark::{Join, PAGE_RECORDS, Parcel, Share, Slice, Step};
use serde::{Deserialize, Serialize};

use super::{
    job::{Pushing, Tally},
    rules::{self, LISTING_BYTES, Offer},
    send::Errand,
};
use crate::{Condition, name::written_for};

/// The layer of the marks of snapshots that the mirror doesn't have yet, and of those that it has.
pub const NEW: usize = 0;
pub const OLD: usize = 1;

#[derive(Serialize, Deserialize)]
pub struct Absorb(pub usize);

impl Step<Pushing> for Absorb {
    const NAME: &'static str = "sort its marks";
    type Report = ();

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<()> {
        share.compute(move |share| share.absorb_new_marks_into(self.0)).await
    }
}

/// Its report is how many bytes are to be sent.
#[derive(Serialize, Deserialize)]
pub struct Compare(pub Join);

impl Step<Pushing> for Compare {
    const NAME: &'static str = "compare the indexes";
    type Report = u64;

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<u64> {
        let bytes = Arc::new(AtomicU64::new(0));
        let sum = bytes.clone();
        let visit = move |share: &Share<Pushing>, slice: Slice, parcels: &mut [Parcel<Pushing>]| {
            for errand in compare(share, &slice)? {
                let place = errand.entry().place;
                sum.fetch_add(if errand.is_in_doubt() { 0 } else { place.len.into() }, Relaxed);
                parcels[share.roster().keeper(place.pack.id)].job.errands.push(errand);
            }
            Ok(())
        };
        self.0.for_each_slice(&share, visit).await?;
        Ok(bytes.load(Relaxed))
    }
}

fn compare(share: &Share<Pushing>, slice: &Slice) -> Result<Vec<Errand>> {
    let (job, table, marks) = (&share.job, share.table(), slice.marks(share)?);
    let is_from_host = |pack: ObjectId| {
        share.replica.read().packs().of_writer(pack.writer()).is_some_and(|packs| packs.host.is_some())
    };
    let mut offered = slice.entries().iter().filter(|entry| !table.is_lost(entry.place.pack.id)).peekable();
    let terms = job.terms.get().expect("they come with the table");
    // Once collection has copied a host's upload, nothing tells it from the chunk that the mirror has.
    let is_in_doubt =
        |pack: ObjectId| is_from_host(pack) || terms.unseen_since.is_some_and(|since| since <= pack.writer());
    let (mut errands, mut present, mut offers) = (Vec::new(), Vec::new(), Vec::<&Entry>::new());
    // The mirror may have far more in this stretch than the cluster has, so that comes in pages.
    let (mut next, end) = (Some(*slice.prefixes().start()), *slice.prefixes().end());
    while let Some(first) = next {
        let (page, following) = job.held.read().page(first, PAGE_RECORDS)?;
        next = following.filter(|&following| following <= end);
        let is_due = |chunk: ChunkId| chunk.prefix() <= next.map_or(end, |next| next - 1);
        let in_table = |entry: Entry| Some((entry, job.tally_of(entry.place.pack.id)?.condition));
        let page: Vec<_> = page.into_iter().map(Entry::from).filter_map(in_table).collect();
        let mut rest = &page[..];
        while let Some(chunk) = (rest.first().map(|(entry, _)| entry.chunk).into_iter())
            .chain(offered.peek().map(|entry| entry.chunk))
            .min()
            .filter(|&chunk| is_due(chunk))
        {
            let held;
            (held, rest) = rest.split_at(rest.iter().take_while(|(entry, _)| entry.chunk == chunk).count());
            let is_marked = marks.first_with(chunk.prefix()).is_some();
            offers.clear();
            offers.extend(std::iter::from_fn(|| offered.next_if(|entry| entry.chunk == chunk)));
            let is_offered = terms.sends && !offers.is_empty();
            for &entry in offers.iter().copied().filter(|_| terms.sends && (is_marked || !terms.marks_all)) {
                let is_lacking =
                    |is_from_host| rules::is_lacking(&Offer { entry, is_from_host }, held, is_marked);
                let may_differ = || {
                    let is_original = |entry: &&&Entry| {
                        let pack = entry.place.pack.id;
                        terms.copying_since.is_none_or(|since| pack.writer() < since) || is_from_host(pack)
                    };
                    let lens = offers.iter().filter(is_original).map(|entry| entry.place.len);
                    is_marked && offers.len() > 1 && rules::has_fewer(entry.place.len, lens, held)
                };
                // Most copies are settled without asking the ledger who wrote them.
                if is_lacking(true) && (is_lacking(is_from_host(entry.place.pack.id)) || may_differ()) {
                    errands.push(Errand::new(&entry, is_marked));
                } else if rules::may_be_other(&entry, held) && is_in_doubt(entry.place.pack.id) {
                    let is_left = |place: &Place| written_for(place.pack.id) >= job.connection().manifest;
                    let left = rules::alike(entry.place.len, held).find(is_left);
                    errands.push(Errand::new(&entry, is_marked).unless_same(left));
                }
            }
            if !is_marked {
                continue;
            }
            if is_offered || held.iter().any(|(_, condition)| *condition != Condition::Damaged) {
                present.push(chunk.prefix());
            }
            for (entry, _) in
                held.iter().filter(|(_, condition)| rules::relies_on(*condition, held, is_offered))
            {
                let tally = job.tally_of(entry.place.pack.id).expect("only packs in the table are left");
                tally.needed_bytes.fetch_add(entry.place.len.saturating_add(LISTING_BYTES), Relaxed);
            }
        }
    }
    let is_missing = |mark: &u64| present.binary_search(mark).is_err();
    ensure!(
        !marks.layer(NEW).iter().any(is_missing),
        Corrupt,
        "a new snapshot needs a chunk that the cluster lacks; `cairn check` names it"
    );
    job.has_gaps.fetch_or(marks.layer(OLD).iter().any(is_missing), Relaxed);
    Ok(errands)
}

/// How much of each of these packs the node's marks need.
#[derive(Serialize, Deserialize)]
pub struct ReportNeeds(pub Range<usize>);

impl Step<Pushing> for ReportNeeds {
    const NAME: &'static str = "say what the mirror must keep";
    type Report = Vec<u32>;

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<Vec<u32>> {
        let tallies = share.job.table.get().and_then(|table| table.get(self.0)).unwrap_or_default();
        // The index may not know what a damaged pack holds, and that pack may come back.
        let may_fill_gap =
            |tally: &Tally| tally.condition == Condition::Damaged && share.job.has_gaps.load(Relaxed);
        Ok(tallies
            .iter()
            .map(|tally| tally.needed_bytes.load(Relaxed).max(may_fill_gap(tally).into()))
            .collect())
    }
}
