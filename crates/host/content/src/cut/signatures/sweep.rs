//! Readies the log for a pass: drops what the parent snapshot doesn't need, and fits the blocks to the room.

use std::io;

use cairn_format::chunk::{Chunk, ChunkKind, ChunkRef};
use rustc_hash::FxHashSet;

use super::{Hint, Signatures, hashing::MOST_DOUBLINGS, log::Log, sheet_key};

impl Signatures {
    /// `root` is the parent's, and `node` reads its trees. With `must_clean`, no bytes of a dropped record stay.
    pub fn prepare(
        &self,
        root: Option<ChunkRef>,
        node: impl Fn(ChunkRef) -> Option<Chunk>,
        must_clean: bool,
    ) {
        let Some(mut logs) = self.for_writing() else { return };
        let log = &mut logs.own;
        // A sweep visits the whole parent, so it waits until it may gain something.
        let unswept_bytes = log.index.unswept_bytes;
        let is_due = unswept_bytes > log.live_bytes() / 4
            || (log.end() > log.room_bytes / 2 && unswept_bytes > log.room_bytes / 32)
            || root.is_none();
        if !log.index.slots.is_empty()
            && (must_clean || (is_due && !log.index.is_unfinished))
            && let Some(needed) = needed_keys(log, root, node)
        {
            log.sweep(|key| needed.contains(&key));
        }
        if let Err(error) = self.fit(log, must_clean) {
            tracing::debug!(%error, "the signatures weren't compacted");
        }
    }

    fn fit(&self, log: &mut Log, must_clean: bool) -> io::Result<()> {
        let live_bytes = log.live_bytes();
        // A dump adds all its sheets each night, so its log then never holds more than three nights.
        if must_clean || log.end() > live_bytes * 5 / 2 {
            log.compact(|_, _| false, &self.sealer)?;
        }
        // A dump needs room for last night's sheets and tonight's, which would be twice as large.
        let mut wanted_bytes = 3 * live_bytes.max(1);
        while log.index.doublings > self.least_doublings && wanted_bytes <= log.room_bytes / 4 * 3 {
            (log.index.doublings, wanted_bytes) = (log.index.doublings - 1, 2 * wanted_bytes);
        }
        while !log.has_room_for(0) && !log.is_full {
            log.shrink(0, MOST_DOUBLINGS, &self.sealer)?;
        }
        Ok(())
    }
}

/// The log's keys that the snapshot has a use for. `None` if some node can't be read.
fn needed_keys(
    log: &Log,
    root: Option<ChunkRef>,
    node: impl Fn(ChunkRef) -> Option<Chunk>,
) -> Option<FxHashSet<u64>> {
    let (mut needed, mut ahead) = (FxHashSet::default(), Vec::from_iter(root));
    while let Some(chunk) = ahead.pop() {
        let keys = [sheet_key(&chunk.id), Hint::Landmarks.key(&chunk.id), Hint::Prints.key(&chunk.id)];
        needed.extend(keys.into_iter().filter(|&key| log.slot(key).is_some()));
        // Nothing below a section has a record.
        if chunk.kind == ChunkKind::Tree && !needed.contains(&keys[0]) {
            ahead.extend(node(chunk)?.children);
        }
    }
    Some(needed)
}
