//! Making entries again from the headers of packs.

use cairn_core::{Entry, GroupId, IdRange, ObjectId, Result, SegmentRef, WriterId, error};
use cairn_format::pack::decode_header;
use cairn_ledger::{Command, Ledger, Listing};
use cairn_store_client::{Redundancy, messages::MAX_BATCH};
use futures::{StreamExt, stream};

use super::{plan::NODE_ENTRIES, worker::Worker};
use crate::{
    read::is_damage,
    segment::{MAX_SEGMENT_ENTRIES, in_lots},
    write_segments,
};

const HEADERS_AT_ONCE: usize = 32;

/// The live packs that a segment can have had entries for.
fn packs_behind(ledger: &Ledger, damaged: &[Listing]) -> Vec<(ObjectId, GroupId)> {
    let merged = damaged.iter().filter(|listing| listing.segment.level > 0);
    let from = merged.map(|listing| listing.first_writer).min().unwrap_or(WriterId(u64::MAX));
    let mut packs: Vec<_> = ledger.packs().iter_from(from).collect();
    let mut writers: Vec<_> =
        damaged.iter().map(|listing| listing.first_writer).filter(|&id| id < from).collect();
    writers.sort();
    writers.dedup();
    packs.extend(writers.into_iter().flat_map(|writer| ledger.packs().written_by(writer)));
    packs
}

impl Worker<'_> {
    /// Replaces those of the suspects that really are damaged.
    pub async fn rebuild(&self, suspects: Vec<SegmentRef>) -> Result<()> {
        let mut damaged = Vec::new();
        for lot in in_lots(&suspects, MAX_SEGMENT_ENTRIES as u64) {
            for (&segment, read) in lot.iter().zip(self.segments.read_whole(lot).await) {
                if let Err(error) = read
                    && is_damage(&error)
                {
                    tracing::warn!(%error, "rebuilding a segment from pack headers");
                    damaged.push(segment);
                }
            }
        }
        if damaged.is_empty() {
            return Ok(());
        }
        let packs = {
            let ledger = self.replica.read();
            let listings = damaged.iter().filter_map(|segment| ledger.segments().listing(segment.object.id));
            packs_behind(&ledger, &listings.copied().collect::<Vec<_>>())
        };
        // A host may have given its delta any range, and its packs' other chunks do no harm.
        let range_of = |segment: &SegmentRef| if segment.level == 0 { IdRange::ALL } else { segment.range };
        let mut ranges: Vec<_> = damaged.iter().map(range_of).collect();
        ranges.sort_by_key(|range| (*range.prefixes().start(), range.bits));
        ranges.dedup_by(|inner, outer| outer.covers(*inner));
        let outputs = self.index_packs(&packs, &ranges).await?;
        self.swap(&damaged, outputs).await
    }

    pub async fn reindex(&self, packs: Vec<ObjectId>) -> Result<()> {
        let with_group = |pack| Some((pack, self.replica.read().packs().group_of(pack)?));
        let live: Vec<_> = packs.iter().copied().filter_map(with_group).collect();
        self.swap(&[], self.index_packs(&live, &[IdRange::ALL]).await?).await?;
        let as_of = self.writer.lease().opened().position;
        self.segments.ledger.submit(Command::Reindexed { packs, as_of }).await.map(drop)
    }

    /// Writes segments with all that the packs hold in the ranges, which are in order and apart.
    async fn index_packs(
        &self,
        packs: &[(ObjectId, GroupId)],
        ranges: &[IdRange],
    ) -> Result<Vec<SegmentRef>> {
        let is_wanted = |entry: &Entry| {
            let after = ranges.partition_point(|range| *range.prefixes().start() <= entry.chunk.prefix());
            after > 0 && ranges[after - 1].contains(&entry.chunk)
        };
        let (mut entries, mut outputs) = (Vec::new(), Vec::new());
        for page in packs.chunks(MAX_BATCH) {
            let shards = self.segments.objects.survey(page, false).await?;
            let reads: Vec<_> =
                page.iter().zip(shards).map(|(&(id, _), shards)| self.read_pack(id, shards)).collect();
            let mut reads = stream::iter(reads).buffered(HEADERS_AT_ONCE);
            while let Some(read) = reads.next().await {
                entries.extend(read?.into_iter().filter(is_wanted));
                if entries.len() as u64 >= NODE_ENTRIES {
                    outputs.extend(self.write_ranges(std::mem::take(&mut entries), ranges).await?);
                }
            }
        }
        outputs.extend(self.write_ranges(entries, ranges).await?);
        Ok(outputs)
    }

    /// A pack's entries, or none if it is beyond reading. The ledger hears of every live pack that is left out,
    /// or its snapshots would pass for whole while the index has lost their chunks (P4).
    async fn read_pack(&self, id: ObjectId, shards: Redundancy) -> Result<Vec<Entry>> {
        let objects = &self.segments.objects;
        let mut read = Err(error!(Unavailable, "no node that answers has a shard of pack {id}"));
        let mut is_malformed = false;
        if let Some(pack) = shards.header.map(|header| header.object) {
            read = objects.read_pack_header(pack).await;
            // If the shards are sound, the host wrote it so, and repair would keep finding it again.
            if read.as_ref().is_err_and(is_damage)
                && let Ok(bytes) = objects.read(pack, 0..pack.len).await
            {
                read = self.segments.ledger.judge_newer(decode_header(pack, &bytes)).await;
                is_malformed = read.as_ref().is_err_and(is_damage);
            }
        }
        let error = match read {
            Ok(listed) => return Ok(listed.into_iter().map(|listed| listed.entry).collect()),
            Err(error) => error,
        };
        let (is_live, is_lost) = {
            let ledger = self.replica.read();
            // A rejected pack may have the last copy of a sound chunk, so it is waited for like a sound one.
            (ledger.packs().is_live(id), ledger.packs().may_be_found(id) || ledger.packs().is_omitted(id))
        };
        if is_live {
            if !(is_lost || shards.is_gone() || is_damage(&error)) {
                return Err(error);
            }
            if is_malformed {
                self.segments.ledger.submit(Command::Reject(vec![id])).await?;
            }
            // Even then: it may have been read by way of wrong parity, while a node was down.
            self.segments.ledger.submit(Command::Omit(vec![id])).await?;
        }
        tracing::warn!(%error, pack = %id, "leaving a pack out of a rebuilt segment");
        Ok(Vec::new())
    }

    async fn write_ranges(&self, entries: Vec<Entry>, ranges: &[IdRange]) -> Result<Vec<SegmentRef>> {
        let mut outputs = Vec::new();
        for &range in ranges {
            let part = entries.iter().filter(|entry| range.contains(&entry.chunk)).copied().collect();
            outputs.extend(write_segments(&self.writer, part, range).await?);
        }
        Ok(outputs)
    }
}
