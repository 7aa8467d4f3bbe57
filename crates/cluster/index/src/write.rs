//! Writing segments.

use cairn_core::{Entry, IdRange, ObjectKind, Result, SegmentRef, ensure};
use cairn_store_client::ObjectWriter;

use crate::segment::{self, Draft, MAX_SEGMENT_ENTRIES};

/// Encoding this many takes about as long as handing the work to another thread.
const INLINE_ENTRIES: usize = 1 << 10;

/// Stores a delta of at most [`MAX_SEGMENT_ENTRIES`] entries, in any order, all for the writer's own packs.
pub async fn write_delta(writer: &ObjectWriter, entries: Vec<Entry>) -> Result<SegmentRef> {
    let count = entries.len();
    ensure!(count <= MAX_SEGMENT_ENTRIES, Invalid, "a delta can't hold {count} entries; write several");
    let draft = prepare(writer, entries, |set| Draft::new(set, IdRange::ALL)).await;
    put(writer, &draft, 0).await
}

/// Stores those of any number of entries, for anyone's packs, that lie in `range`. Only a node or the admin may commit the
/// result.
pub async fn write_segments(
    writer: &ObjectWriter,
    entries: Vec<Entry>,
    range: IdRange,
) -> Result<Vec<SegmentRef>> {
    let mut segments = Vec::new();
    for draft in prepare(writer, entries, move |set| Draft::cut(segment::within(set, range), range)).await {
        segments.push(put(writer, &draft, 1).await?);
    }
    Ok(segments)
}

async fn prepare<T: Send + 'static>(
    writer: &ObjectWriter,
    mut entries: Vec<Entry>,
    encode: impl FnOnce(&[Entry]) -> T + Send + 'static,
) -> T {
    let inline = entries.len() <= INLINE_ENTRIES;
    let work = move || {
        segment::normalise(&mut entries);
        encode(&entries)
    };
    if inline { work() } else { writer.lease().ledger().env().compute(work).await }
}

pub(crate) async fn put(writer: &ObjectWriter, draft: &Draft, level: u8) -> Result<SegmentRef> {
    let object = writer.put(ObjectKind::Segment, draft.len(), |id| draft.encode(id)).await?;
    Ok(draft.reference(object, level))
}
