//! Which erasures a snapshot has had, and which kept version undoes each.

use std::collections::BTreeMap;

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{Result, SnapshotId};
use cairn_ledger::queries::GetPosition;
use cairn_snapshot::read::SnapshotPath;

use crate::{
    difference::Difference,
    versions::{Version, outermost, stored},
};

/// The paths of an erasure, and the version before it if that is kept.
pub type Step<'a> = (&'a [Vec<u8>], Option<&'a Version>);

pub struct History<'a> {
    pub by_id: BTreeMap<SnapshotId, &'a Version>,
    /// For a version whose former one is gone, though an earlier one is kept: that one, and all the paths erased since.
    bridges: BTreeMap<SnapshotId, (Vec<Vec<u8>>, &'a Version)>,
}

impl<'a> History<'a> {
    /// As far as the records tell.
    pub fn recorded(versions: &'a [Version]) -> Self {
        Self { by_id: versions.iter().map(|it| (it.id(), it)).collect(), bridges: BTreeMap::new() }
    }

    /// A mirror lacks a version that came and went between two pushes, and so does a cluster that is filled from it.
    /// The trees then show what was erased. The order of the revisions can't, since an undo is later than the version that it
    /// replaces, and has more.
    pub async fn traced(cluster: &Cluster, versions: &'a [Version]) -> Result<Self> {
        let (mut history, mut formers) = (Self::recorded(versions), BTreeMap::<_, Vec<_>>::new());
        for former in versions.iter().filter(|it| it.is_former()) {
            formers.entry(former.kept.snapshot.lasting_id()).or_default().push(former);
        }
        formers.values_mut().for_each(|kept| kept.sort_by_cached_key(|it| it.record().revised_by()));
        let reader = ChunkReader::for_a_command(cluster, cluster.ledger.ask(GetPosition).await?);
        for version in versions {
            let Some((paths, None)) = history.last_step(version) else { continue };
            let kept = formers.get(&version.kept.snapshot.lasting_id()).into_iter().flatten();
            let earlier = kept.filter(|it| it.record().revised_by() < version.record().revised_by());
            for &goal in earlier.rev() {
                let Difference { mut gained, loses, is_partial, .. } =
                    Difference::of(&reader, version, goal).await?;
                if loses || is_partial || gained.is_empty() {
                    continue;
                }
                let paths = Vec::from_iter(paths.iter().filter_map(|path| SnapshotPath::parse(path).ok()));
                let places = goal.places_of(&paths);
                gained.retain(|path| !places.contains(path));
                history.bridges.insert(version.id(), (stored(&outermost([paths, gained].concat())), goal));
                break;
            }
        }
        Ok(history)
    }

    fn last_step(&self, version: &'a Version) -> Option<Step<'a>> {
        // A host may write anything in its own record.
        let erasure = version.private.erasure.as_ref().filter(|_| version.public.revision.is_some())?;
        let former = self.by_id.get(&erasure.former).copied().filter(|former| {
            former.kept.snapshot.former_of == Some(version.kept.snapshot.lasting_id())
                && former.record().revised_by() < version.record().revised_by()
        });
        Some((&erasure.paths, former))
    }

    /// The erasures in force that can be traced, the latest first.
    pub fn erasures_of(&self, mut version: &'a Version) -> Vec<Step<'_>> {
        let mut erasures = Vec::new();
        while let Some(step) = self.last_step(version) {
            let (paths, former) = match self.bridges.get(&version.id()) {
                Some((paths, goal)) => (&paths[..], Some(*goal)),
                None => step,
            };
            erasures.push((paths, former));
            let Some(former) = former else { break };
            version = former;
        }
        erasures
    }
}

#[cfg(test)]
mod tests;
