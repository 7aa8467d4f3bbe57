//! The files whose paths differ from an erased one only in their digits, such as other customers' dumps. A backup may have
//! patched them against the erased data.

use cairn_content::similar_names::without_digits;
use cairn_core::Result;
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    tree::{Kind, Region},
};
use cairn_snapshot::read::SnapshotPath;
use rustc_hash::FxHashSet;

use crate::{
    scan::Scan,
    survey::{Chunks, data_in},
};

#[derive(Default)]
pub struct Namesakes {
    /// The chunks that hold nothing but the files' own content: whole ones, and patches, on which later ones may rest.
    own: Chunks,
    bases: Chunks,
}

impl Namesakes {
    /// A folder that can't be read is passed over, since the rewriting names it.
    pub async fn search(&mut self, scan: &mut Scan, roots: Vec<ChunkRef>, path: &SnapshotPath) -> Result<()> {
        // Each node is there with whether the way to it differs from the path.
        let mut level = FxHashSet::from_iter(roots.into_iter().map(|root| (root, false)));
        let names = Vec::from_iter(path.components());
        for (depth, &name) in names.iter().enumerate() {
            for (folder, differs) in std::mem::take(&mut level) {
                for entry in scan.list(folder).await?.unwrap_or_default().entries {
                    let fits = without_digits(&entry.name).eq(without_digits(name))
                        && (depth + 1 == names.len() || matches!(entry.kind, Kind::Directory(_)));
                    let node = entry.chunk().filter(|top| fits && top.kind == ChunkKind::Tree);
                    level.extend(node.map(|node| (node, differs || entry.name != name)));
                }
            }
        }
        let others = level.into_iter().filter(|(_, differs)| *differs).map(|(node, _)| node);
        scan.visit(others.collect(), |node| self.add(node).map(|()| false)).await
    }

    fn add(&mut self, node: &Chunk) -> Result<()> {
        let regions = Region::beside_patches(node)?;
        if regions.is_empty() {
            self.own.extend(data_in(node.children.iter().copied()));
        }
        for region in regions {
            self.own.extend(data_in(region.chunk));
            self.bases.extend(data_in(region.patch.iter().flat_map(|patch| patch.bases.iter().copied())));
        }
        Ok(())
    }

    /// If no snapshot that is left shows whose a base was, it may have come from a version of the erased file that has expired.
    pub fn unclaimed_bases(&self) -> impl Iterator<Item = &u64> {
        self.bases.difference(&self.own)
    }
}
