//! Gathers the sheet for a section while that is cut.

use std::{
    fs::File,
    io::{self, Read, Seek, Write},
    ops::Range,
    sync::atomic::Ordering::Relaxed,
};

use cairn_core::ChunkId;
use rustc_hash::FxHashSet;

use super::{
    Logs, Row, Signatures,
    log::Record,
    sheet::{BaseId, Sheet, base_id},
    sheet_key,
};

/// Each thread has a draft. More than this waits in a nameless file, which is gone before the kernel would write it.
const HELD_BYTES: usize = 256 << 10;

pub struct Draft<'a> {
    signatures: &'a Signatures,
    doublings: u8,
    /// The rows that were made tonight, and those of their entries that aren't `spilled`.
    fresh: Sheet,
    spilled: Option<io::Result<File>>,
    signed: FxHashSet<BaseId>,
    /// The chunks whose entries come from the sheets of these old sections.
    carried: FxHashSet<BaseId>,
    old_sections: Vec<ChunkId>,
}

impl<'a> Draft<'a> {
    pub fn new(signatures: &'a Signatures) -> Self {
        let doublings = signatures.logs.lock().own.index.doublings;
        let (fresh, signed, carried, old_sections) = Default::default();
        Self { signatures, doublings, fresh, spilled: None, signed, carried, old_sections }
    }

    /// `content` must be the very bytes that gave `id`.
    pub fn sign(&mut self, id: &ChunkId, content: &[u8], unpadded_bytes: usize) {
        self.add(Row::new(id, content.len(), unpadded_bytes, self.doublings), content);
    }

    /// The same for a patch that ends with `literal_bytes`. Finer blocks than its bases' `doublings` would never be used.
    pub fn sign_patch(&mut self, id: &ChunkId, script: &[u8], literal_bytes: usize, doublings: u8) {
        let (head, literals) = script.split_at(script.len() - literal_bytes);
        self.add(Row::of_patch(id, head.len(), literal_bytes, doublings.max(self.doublings)), literals);
    }

    fn add(&mut self, row: Row, content: &[u8]) {
        if !self.signatures.is_read_only && self.signed.insert(row.base) {
            self.signatures.sealer.sign(row, content, &mut self.fresh);
        }
        if self.fresh.entries.len() >= HELD_BYTES {
            let file = self.spilled.take().unwrap_or_else(|| tempfile::tempfile_in(&self.signatures.folder));
            self.spilled = Some(file.and_then(|mut file| file.write_all(&self.fresh.entries).map(|()| file)));
            self.fresh.entries.clear();
        }
    }

    fn add_fresh_to(self, sheet: &mut Sheet) -> io::Result<()> {
        if let Some(mut file) = self.spilled.transpose()? {
            file.rewind()?;
            file.read_to_end(&mut sheet.entries)?;
        }
        sheet.entries.extend(self.fresh.entries);
        sheet.rows.extend(self.fresh.rows);
        Ok(())
    }

    /// Keeps whatever signatures the sheet of `old_section` has for `base`.
    pub fn carry(&mut self, base: &ChunkId, old_section: ChunkId) {
        self.carried.insert(base_id(base));
        if !self.old_sections.contains(&old_section) {
            self.old_sections.push(old_section);
        }
    }

    /// Files the sheet under the section's id. It takes the place of the sheet that it `replaces`.
    pub fn finish(mut self, section: &ChunkId, replaces: Option<ChunkId>, is_quiet: bool) {
        let (signatures, key) = (self.signatures, sheet_key(section));
        let least_doublings = if is_quiet { signatures.quiet_doublings() } else { 0 };
        let Some(mut logs) = signatures.for_writing() else { return };
        if self.fresh.rows.is_empty() && logs.own.claim(key) {
            return;
        }
        let lent = |old: &ChunkId| Some(u64::from(logs.lender.as_ref()?.slot(sheet_key(old))?.capacity));
        signatures.succeeded_bytes.fetch_add(self.old_sections.first().and_then(lent).unwrap_or(0), Relaxed);
        self.carried.retain(|base| !self.signed.contains(base));
        // Its entries keep their order, so that as little as possible is written.
        self.old_sections.sort_by_key(|&old| Some(old) != replaces);
        let (mut sheet, mut same_bytes) = (Sheet::default(), 0);
        // Short patches are carried too, and no sheet has their rows.
        let has_one_source = self.old_sections.len() == 1;
        for old in std::mem::take(&mut self.old_sections) {
            let Some(rows) = logs.rows(old) else { continue };
            let old_count = rows.placed.len();
            let kept: Vec<_> =
                rows.placed.into_iter().filter(|(row, _)| self.carried.remove(&row.base)).collect();
            if Some(old) == replaces {
                let stays = |row: &Row| row.doublings >= least_doublings;
                let is_same = kept.iter().filter(|(row, _)| stays(row)).count() == old_count
                    && (has_one_source || self.carried.is_empty())
                    && self.fresh.rows.is_empty();
                if is_same && logs.own.take_over(sheet_key(&old), key).is_some() {
                    return;
                }
                let same = kept.iter().take_while(|(row, _)| stays(row));
                same_bytes = same.fold(0, |end, (_, at)| if at.start == end { at.end } else { end });
            }
            logs.lend_buffer(&mut sheet);
            if copy_entries(&mut logs, &old, &kept, &mut sheet).is_none() {
                return;
            }
        }
        logs.lend_buffer(&mut sheet);
        if self.add_fresh_to(&mut sheet).is_err() {
            logs.own.is_full = true;
            return;
        }
        let Some(finest) = sheet.rows.iter().map(|row| row.doublings).min() else { return };
        let doublings = finest.max(least_doublings);
        let replaces = replaces.map(|old| (sheet_key(&old), same_bytes));
        let mut bytes = sheet.finish();
        if finest < doublings {
            let Some(coarse) = signatures.sealer.coarsen(bytes, doublings) else { return };
            bytes = coarse;
        }
        signatures.store(&mut logs.own, Record { key, bytes: &mut bytes, doublings, replaces });
        bytes.clear();
        logs.buffer = bytes;
    }
}

fn copy_entries(
    logs: &mut Logs,
    old: &ChunkId,
    kept: &[(Row, Range<usize>)],
    sheet: &mut Sheet,
) -> Option<()> {
    let key = sheet_key(old);
    sheet.entries.reserve(kept.iter().map(|(_, place)| place.len()).sum());
    for run in kept.chunk_by(|(_, before), (_, after)| before.end == after.start) {
        logs.holding(key)?.read(key, run[0].1.start..run[run.len() - 1].1.end, &mut sheet.entries)?;
    }
    sheet.rows.extend(kept.iter().map(|(row, _)| *row));
    Some(())
}
