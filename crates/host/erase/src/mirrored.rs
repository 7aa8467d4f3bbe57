//! Snapshots that only a mirror still has. No erasure can change those, so it names the ones that have its paths.

use cairn_client::ChunkReader;
use cairn_core::Result;
use cairn_format::{keys::HostKeys, snapshot::SnapshotRecord};
use cairn_restore::read::{SnapshotPath, Tree};

use crate::Eraser;

impl Eraser {
    /// Whether the snapshot has one of the paths, or of the second `views` that went with them.
    pub async fn finds_in(
        &self,
        reader: &ChunkReader,
        record: &SnapshotRecord,
        views: &[SnapshotPath],
    ) -> Result<bool> {
        let keys = HostKeys::derive_for(&self.admin, &record.host, record.owner());
        let tree =
            Tree { env: reader.env().clone(), reader: reader.clone(), keys, root: record.open(&keys)?.root };
        for path in self.paths.iter().chain(views) {
            if tree.kind_at(path).await?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
