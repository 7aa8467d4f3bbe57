//! What the new snapshot may keep of a file's last version.

use std::ops::Range;

use cairn_core::ChunkId;
use cairn_format::{
    chunk::ChunkKind,
    tree::{Entry, Extent, Region},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::cutter::Cutter;

/// What the parent holds of a changed file, in and around one section.
#[derive(Default)]
pub struct OldContent {
    /// The chunks that the new snapshot may refer to without storing them.
    pub reusable: FxHashSet<ChunkId>,
    /// The data chunks and patches with their offsets, in order.
    regions: Vec<(u64, Region)>,
    /// The numbers of the regions that can be kept as they are, by the id of their content.
    sound: FxHashMap<ChunkId, usize>,
}

impl OldContent {
    pub fn at(&self, offset: u64) -> Option<&Region> {
        let number = self.regions.binary_search_by_key(&offset, |(offset, _)| *offset).ok()?;
        Some(&self.regions[number].1)
    }

    /// A region with this content that the new snapshot may refer to, and its offset, which is `offset` if it can be.
    pub fn find(&self, content: &ChunkId, offset: u64) -> Option<(u64, &Region)> {
        let (elsewhere, region) = &self.regions[*self.sound.get(content)?];
        let here = self.at(offset).filter(|here| here.content_id() == Some(*content));
        Some((here.map_or(*elsewhere, |_| offset), region))
    }

    pub fn overlapping(&self, range: &Range<u64>) -> impl Iterator<Item = &(u64, Region)> {
        let first = self.regions.partition_point(|(offset, region)| offset + region.len <= range.start);
        self.regions[first..].iter().take_while(|(offset, _)| *offset < range.end)
    }
}

impl Cutter<'_> {
    pub fn old_content(&self, old: Option<Extent>, section: &Range<u64>) -> OldContent {
        let mut content = OldContent::default();
        let Some(old) = old else { return content };
        let mut chunks = Vec::new();
        // An insertion or deletion moves chunks in from the neighbouring sections.
        let margin = self.chunker.section_bytes() / 16;
        self.parent.visit_extents(
            old,
            section.start.saturating_sub(margin)..section.end + margin,
            |offset, extent| {
                let Some(chunk) = extent.chunk else { return };
                chunks.extend(extent.chunks());
                content.regions.extend((chunk.kind == ChunkKind::Data).then(|| (offset, extent.clone())));
            },
        );
        content.reusable.extend(self.parent.reusable(chunks));
        for (number, (_, region)) in content.regions.iter().enumerate() {
            if !self.has_expired(region) && region.chunks().all(|chunk| content.reusable.contains(&chunk.id))
            {
                content.sound.extend(region.content_id().map(|id| (id, number)));
            }
        }
        content
    }

    fn has_expired(&self, region: &Region) -> bool {
        region.patch.as_ref().is_some_and(|patch| self.days.has_expired(patch))
    }

    /// Takes the stamp from a file that keeps a base for too long, so that it is read again.
    pub fn doubt_old_patches(&self, entry: &mut Entry) {
        let is_due = entry.stamp.is_some_and(|stamp| self.days.is_search_due(stamp.inode));
        if let Some(file) = entry.kind.extent().filter(|file| is_due && self.may_have_patches(file)) {
            self.parent.visit_extents(file, 0..file.len, |_, region| {
                entry.stamp = entry.stamp.filter(|_| !self.has_expired(region))
            });
        }
    }
}
