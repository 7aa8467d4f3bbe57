//! Reading segments from the store.

use std::ops::Range;

use bytes::Bytes;
use cairn_core::{Context, Entry, Error, ErrorKind, IdRange, Result, SegmentRef};
use cairn_env::Env;
use cairn_ledger_client::LedgerClient;
use cairn_store_client::Objects;
use futures::future::try_join;

use crate::{
    messages::Suspect,
    segment::{self, Header},
};

/// Below this, reading a part would cost more round trips than it saves bytes.
const SMALL_SEGMENT_BYTES: u32 = 32 << 10;
/// Decoding this much takes about as long as handing the work to another thread.
const INLINE_BYTES: usize = 64 << 10;

/// Whether a segment is only ever read whole. A delta is, since only that shows that it is well formed.
pub(crate) fn is_read_whole(segment: &SegmentRef) -> bool {
    segment.level == 0 || segment.object.len <= SMALL_SEGMENT_BYTES
}

/// Whether an error means that a segment will never be read again, as opposed to not just now.
pub(crate) fn is_damage(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Corrupt | ErrorKind::NotFound | ErrorKind::Invalid)
}

/// Reads segments, and tells the cluster of any that seem damaged. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Segments {
    pub env: Env,
    pub ledger: LedgerClient,
    pub objects: Objects,
}

impl Segments {
    pub fn new(ledger: &LedgerClient, objects: &Objects) -> Self {
        Self { env: ledger.env().clone(), ledger: ledger.clone(), objects: objects.clone() }
    }

    /// Every entry of each segment, also those that don't count.
    pub async fn read_whole(&self, segments: &[SegmentRef]) -> Vec<Result<Vec<Entry>>> {
        // A host may have listed any length, and callers bound their memory by the number of entries.
        let plausible = segments.iter().filter(|segment| segment::check_size(segment).is_ok());
        let objects: Vec<_> = plausible.map(|segment| segment.object).collect();
        let mut reads = self.objects.read_many(&objects).await.into_iter();
        let listed = segments.to_vec();
        let decode = move || {
            let decode = |segment| {
                segment::check_size(segment)?;
                segment::decode(segment, &reads.next().expect("each plausible segment was read")?)
            };
            listed.iter().map(decode).collect::<Vec<_>>()
        };
        let decoded = self.run(objects.iter().map(|object| object.len as usize).sum(), decode).await;
        let mut judged = Vec::with_capacity(segments.len());
        for (segment, entries) in segments.iter().zip(decoded) {
            judged.push(self.blame(segment, self.ledger.judge_newer(entries).await));
        }
        judged
    }

    pub async fn read_header(&self, segment: &SegmentRef) -> Result<Header> {
        let bytes = self.objects.read(segment.object, 0..Header::len(segment.entries)).await;
        let header = bytes.and_then(|bytes| Header::decode(segment, &bytes));
        self.blame(segment, self.ledger.judge_newer(header).await)
    }

    /// A stretch of a segment's body.
    pub async fn read_body(
        &self,
        segment: &SegmentRef,
        header: &Header,
        body: Range<usize>,
    ) -> Result<Bytes> {
        self.blame(segment, self.objects.read(segment.object, header.in_object(body)).await)
    }

    /// The entries in `range`, which must overlap the segment's.
    pub async fn read_range(
        &self,
        segment: &SegmentRef,
        header: &Header,
        range: IdRange,
    ) -> Result<Vec<Entry>> {
        let (layout, blocks) = (header.layout, header.blocks_of(range));
        let heads = self.read_body(segment, header, layout.heads(blocks.clone()));
        let tails = self.read_body(segment, header, layout.tails(blocks.clone()));
        let (heads, tails) = try_join(heads, tails).await?;
        let bytes = heads.len() + tails.len();
        let decode = move || {
            let mut entries = layout.decode(blocks, &heads, &tails)?;
            entries.retain(|entry| range.contains(&entry.chunk));
            Ok(entries)
        };
        self.blame(segment, self.run(bytes, decode).await)
    }

    /// Names the segment in an error. If that is damage, the cluster gets to look at it and rebuild it.
    pub fn blame<T>(&self, segment: &SegmentRef, outcome: Result<T>) -> Result<T> {
        if outcome.as_ref().is_err_and(is_damage) {
            let (ledger, suspect) = (self.ledger.clone(), Suspect(segment.object.id));
            self.env.spawn(async move { ledger.ask(suspect).await }).detach();
        }
        outcome.context(|| format!("can't read index segment {}", segment.object.id))
    }

    async fn run<T: Send + 'static>(&self, bytes: usize, work: impl FnOnce() -> T + Send + 'static) -> T {
        if bytes <= INLINE_BYTES { work() } else { self.env.compute(work).await }
    }
}
