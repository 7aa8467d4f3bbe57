//! What the new snapshot may keep of a file's last version.

use std::ops::Range;

use cairn_core::ChunkId;
use cairn_format::{
    chunk::ChunkKind,
    tree::{Entry, Extent, Region},
};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{cutter::Cutter, sharing::Privacy};
use crate::access::Access;

/// What the parent holds of a changed file, in and around one section.
#[derive(Default)]
pub struct OldContent {
    /// The part of the file that it describes.
    range: Range<u64>,
    /// The ids of the sections' own nodes or chunks, with their ranges, in order.
    sections: Vec<(Range<u64>, ChunkId)>,
    /// The chunks that the new snapshot may refer to without storing them.
    pub reusable: FxHashSet<ChunkId>,
    /// The data chunks and patches with their offsets, in order.
    regions: Vec<(u64, Region)>,
    /// The numbers of the regions that can be kept as they are, by the id of their content.
    sound: FxHashMap<ChunkId, usize>,
}

impl OldContent {
    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.range.start <= range.start && range.end <= self.range.end
    }

    pub fn section_at(&self, offset: u64) -> Option<ChunkId> {
        self.sections.iter().find(|(range, _)| range.contains(&offset)).map(|(_, id)| *id)
    }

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
    pub fn old_content(&self, old: Option<Extent>, section: &Range<u64>, privacy: Privacy) -> OldContent {
        let mut content = OldContent::default();
        let Some(old) = old else { return content };
        let mut chunks = Vec::new();
        // An insertion or deletion moves chunks in from the neighbouring sections.
        let (section_bytes, margin) = (self.chunker.section_bytes(), self.chunker.section_bytes() / 16);
        content.range = section.start.saturating_sub(margin)..section.end + margin;
        self.parent.visit_extents(old, content.range.clone(), |offset, extent| {
            let Some(chunk) = extent.chunk else { return };
            // A node is visited before its parts, so the first that fits in a section is the whole of it.
            if offset.is_multiple_of(section_bytes)
                && extent.len <= section_bytes
                && content.section_at(offset).is_none()
            {
                content.sections.push((offset..offset + extent.len, chunk.id));
            }
            chunks.extend(extent.chunks());
            content.regions.extend((chunk.kind == ChunkKind::Data).then(|| (offset, extent.clone())));
        });
        content.reusable.extend(self.parent.reusable(chunks));
        for (number, (_, region)) in content.regions.iter().enumerate() {
            if self.may_keep(region, privacy)
                && region.chunks().all(|chunk| content.reusable.contains(&chunk.id))
            {
                content.sound.extend(region.content_id().map(|id| (id, number)));
            }
        }
        content
    }

    fn may_keep(&self, region: &Region, privacy: Privacy) -> bool {
        privacy.allows(region) && region.patch.as_ref().is_none_or(|patch| !self.days.has_expired(patch))
    }

    /// Whether an unchanged file must be read again, since it keeps a base for too long or shares what it shouldn't.
    pub fn must_cut_again(&self, old: &Entry, access: Access) -> bool {
        let Some(file) = old.kind.extent() else { return false };
        let privacy = self.privacy_of_file(file.len, access == Access::Public);
        let mut is_sound = privacy.allows(&file.into());
        // Its tree may be large, so it isn't searched every night.
        let is_due = access == Access::NewlyClosed
            || old.stamp.is_some_and(|stamp| self.days.is_search_due(stamp.inode));
        if is_sound && is_due {
            self.parent
                .visit_extents(file, 0..file.len, |_, region| is_sound &= self.may_keep(region, privacy));
        }
        !is_sound
    }
}
