//! Finds the packs from below level 5 that hold trees. Any host can read those, so the round rewrites them (rule 45).

use std::sync::Arc;

use cairn_core::{GroupId, ObjectId, Result};
use cairn_ledger::PackSet;
use cairn_mark::Share;

use super::job::Collection;

const PACKS_AT_ONCE: usize = 1024;

/// Among the packs that this worker is keeper of. Only the shards say whether a pack is closed. The open ones are the oldest,
/// so the nodes are asked from that end, until a whole page has none.
pub async fn find(share: &Arc<Share<Collection>>) -> Result<PackSet> {
    let with_trees = |share: &Share<Collection>| {
        let (ledger, usages) = (share.replica.copy(), share.job.usage.lock());
        let packs = usages.0.values().filter(|usage| usage.has_trees && ledger.packs().is_sound(usage.pack));
        let mut packs: Vec<(ObjectId, GroupId)> =
            packs.filter_map(|usage| Some((usage.pack, ledger.packs().group_of(usage.pack)?))).collect();
        packs.sort_unstable();
        Ok(packs)
    };
    let mut open = PackSet::new();
    for page in share.compute(with_trees).await?.chunks(PACKS_AT_ONCE) {
        // What silent nodes hide now, a later round finds.
        let shards = share.cluster.objects.survey(page, false).await.unwrap_or_default();
        let found =
            page.iter().zip(shards).filter(|(_, it)| it.header.is_some_and(|header| !header.is_closed));
        let found = Vec::from_iter(found.map(|(&(pack, _), _)| pack));
        if found.is_empty() {
            break;
        }
        open.extend(found);
    }
    Ok(open)
}
