//! Tells backups which groups can't be taken on trust just now (rule 21).

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cairn_core::{GroupId, Principal, Result};
use cairn_ledger::{
    NodeCondition,
    messages::{Doubts, GetDoubts, IsInDoubt},
};
use tokio::time::{Instant, sleep};

use crate::{LedgerService, requests::REPORT_LIFE, supervision::SUSPICIOUS_SILENCE};

const REPORT_POLL: Duration = Duration::from_millis(50);

impl LedgerService {
    pub(crate) async fn get_doubts(
        self: Arc<Self>,
        _: Principal,
        GetDoubts(packs): GetDoubts,
    ) -> Result<Doubts> {
        let (groups, await_counts) = self.doubtful_groups().await?;
        let ledger = self.replica.copy();
        if groups.is_empty() {
            return Ok(Doubts::default());
        }
        let in_doubt = |pack| Some((pack, ledger.packs().group_of(pack).filter(|id| groups.contains(id))?));
        Ok(Doubts {
            packs: packs.into_iter().filter_map(in_doubt).collect(),
            touch_stored_data: ledger.groups_in_use().any(|group| groups.contains(&group)),
            groups,
            await_counts,
        })
    }

    pub(crate) async fn is_in_doubt(self: Arc<Self>, _: Principal, IsInDoubt(id): IsInDoubt) -> Result<bool> {
        let (groups, _) = self.doubtful_groups().await?;
        Ok(!groups.is_empty() && self.read_copy(move |ledger| ledger.may_need_groups(id, &groups)).await)
    }

    /// A new leader has no reports yet. Waiting a moment for them spares each host the lookup of its whole parent.
    /// It also says whether some of the doubts only await a count.
    async fn doubtful_groups(&self) -> Result<(BTreeSet<GroupId>, bool)> {
        let deadline = Instant::now() + SUSPICIOUS_SILENCE;
        loop {
            self.raft.confirm().await?;
            {
                let ledger = self.replica.read();
                let (map, liveness) = (ledger.map(), self.liveness.lock());
                let groups = map
                    .doubtful_groups(|node| map.condition_of_node(node, liveness.report(node, REPORT_LIFE)));
                let has_heard_all =
                    map.members().all(|node| !node.up || liveness.last_report(node.id).is_some());
                if groups.is_empty() || has_heard_all || Instant::now() >= deadline {
                    let at_best = |node| match liveness.last_report(node).is_some_and(|said| said.has_counted)
                    {
                        false if map.is_up(node) => NodeCondition::Whole,
                        _ => map.condition_of_node(node, liveness.report(node, REPORT_LIFE)),
                    };
                    let await_counts = !groups.is_empty() && map.doubtful_groups(at_best) != groups;
                    return Ok((groups, await_counts));
                }
            }
            sleep(REPORT_POLL).await;
        }
    }
}
