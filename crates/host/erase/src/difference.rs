//! How two versions of a snapshot differ. Only the listings that they don't share are read.

use cairn_client::ChunkReader;
use cairn_core::Result;
use cairn_format::tree::Kind;
use cairn_snapshot::read::SnapshotPath;

use crate::{scan::Scan, versions::Version};

/// What would change if a snapshot were given the tree of one of its former versions.
#[derive(Default)]
pub struct Difference {
    /// The outermost paths that only the former version has.
    pub gained: Vec<SnapshotPath>,
    /// Whether the present version lists something that the former one lacks, or has below a listing that can't be read.
    pub loses: bool,
    /// Whether a file is in other chunks. An erasure stores whole what was a patch on its data.
    pub changes_files: bool,
    /// Whether some listing of the present version can't be read, so that `gained` may lack paths.
    pub is_partial: bool,
}

impl Difference {
    pub async fn of(reader: &ChunkReader, present: &Version, former: &Version) -> Result<Self> {
        let (scan, mut difference) = (Scan::new(reader, present.keys, false), Self::default());
        let mut ahead = vec![(SnapshotPath::root(), present.details.root, former.details.root)];
        while let Some((folder, now, then)) = ahead.pop() {
            if now == then {
                continue;
            }
            let Ok(now) = scan.list(now).await? else {
                difference.is_partial = true;
                continue;
            };
            let then = scan.list(then).await?.unwrap_or_default();
            difference.loses |= now.entries.iter().any(|entry| then.get(&entry.name).is_none());
            for entry in &then.entries {
                match (now.get(&entry.name).map(|it| &it.kind), &entry.kind) {
                    (None, _) => difference.gained.push(folder.join(&entry.name)),
                    (Some(&Kind::Directory(now)), &Kind::Directory(then)) => {
                        ahead.push((folder.join(&entry.name), now, then));
                    }
                    (Some(now), then) => difference.changes_files |= now != then,
                }
            }
        }
        Ok(difference)
    }
}
