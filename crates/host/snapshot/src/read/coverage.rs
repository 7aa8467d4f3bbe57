//! Which paths a snapshot stands for.

use cairn_core::Result;
use cairn_format::{surroundings::Surroundings, tree::Kind};

use super::{Depth, Pinned, SnapshotPath, Step, Walk};

pub(super) fn links_of(surroundings: &Surroundings) -> Vec<(SnapshotPath, SnapshotPath)> {
    let parse = |path: &[u8]| SnapshotPath::parse(path).ok();
    surroundings.links.iter().filter_map(|link| parse(&link.named).zip(parse(&link.real))).collect()
}

impl Pinned {
    pub fn surroundings(&self) -> Surroundings {
        self.private.surroundings.clone().unwrap_or_default()
    }

    /// Each named path that the snapshot has as a symlink, or behind one, with the path that its files are saved under.
    pub fn links(&self) -> Vec<(SnapshotPath, SnapshotPath)> {
        links_of(&self.surroundings())
    }

    /// What the backup left out within its paths, or entered only on the way to one of them.
    pub fn gaps(&self) -> Vec<SnapshotPath> {
        let gaps = self.surroundings().coverage.unwrap_or_default().gaps;
        gaps.iter().filter_map(|path| SnapshotPath::parse(path).ok()).collect()
    }

    /// The paths that the backup saved with all that is below them. Other folders only lead to these. So does a folder
    /// of dumps, which may share its name with one that the host really has.
    pub async fn covered_paths(&self) -> Result<Vec<SnapshotPath>> {
        let mut paths = self.paths();
        if let [folder] = &paths[..]
            && self.private.is_stream
            && let Ok(Some(Kind::Directory(listing))) = self.tree.kind_at(folder).await
        {
            let (mut walk, mut dumps) =
                (Walk::inside(&self.tree, folder.clone(), listing, Depth::Shallow), Vec::new());
            while let Some(step) = walk.next().await? {
                if let Step::Entry(entry) = step {
                    dumps.push(folder.join(&entry.name));
                }
            }
            if !dumps.is_empty() {
                return Ok(dumps);
            }
        }
        paths.extend(self.links().into_iter().map(|(_, real)| real));
        Ok(paths)
    }
}
