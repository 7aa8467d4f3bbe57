//! Tells backups which groups can't be taken on trust just now (rule 21).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{GroupId, NodeId, Principal, Result};
use cairn_ledger::{
    ClusterMap, GroupUse, Ledger, NodeCondition,
    messages::{Doubts, GetDoubts, IsInDoubt},
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{LedgerService, requests::REPORT_LIFE, supervision::SUSPICIOUS_SILENCE};

const REPORT_POLL: Duration = Duration::from_millis(50);

/// Every backup asks, so no answer may take time that grows with the groups or the packs.
#[derive(Default)]
pub(crate) struct Doubting {
    as_reported: LastVerdict,
    /// With the nodes that are still counting their shards taken to be whole.
    at_best: LastVerdict,
    /// It is kept only while there are doubts.
    used: tokio::sync::Mutex<Option<GroupUse>>,
}

type Conditions = BTreeMap<NodeId, NodeCondition>;

/// The map's version and the nodes' conditions, with the groups that they put in doubt.
#[derive(Default)]
struct LastVerdict(Mutex<(u64, Conditions, BTreeSet<GroupId>)>);

impl LastVerdict {
    fn doubtful_groups(
        &self,
        map: &ClusterMap,
        of_node: impl Fn(NodeId) -> NodeCondition,
    ) -> BTreeSet<GroupId> {
        let conditions = Conditions::from_iter(map.members().map(|node| (node.id, of_node(node.id))));
        let mut last = self.0.lock();
        if (last.0, &last.1) != (map.version, &conditions) {
            *last = (map.version, conditions, map.doubtful_groups(of_node));
        }
        last.2.clone()
    }
}

impl LedgerService {
    pub(crate) async fn get_doubts(
        self: Arc<Self>,
        _: Principal,
        GetDoubts(packs): GetDoubts,
    ) -> Result<Doubts> {
        let (groups, await_counts) = self.doubtful_groups().await?;
        if groups.is_empty() {
            if let Some(used) = self.doubting.used.try_lock().ok().and_then(|mut used| used.take()) {
                self.env.in_place(|| drop(used));
            }
            return Ok(Doubts::default());
        }
        let answer = |ledger: &Ledger, used: &GroupUse| {
            let in_doubt =
                |pack| Some((pack, ledger.packs().group_of(pack).filter(|id| groups.contains(id))?));
            Doubts {
                packs: packs.into_iter().filter_map(in_doubt).collect(),
                touch_stored_data: ledger.has_data_in(&groups, used),
                groups,
                await_counts,
            }
        };
        Ok(self.read_with_use(answer).await)
    }

    pub(crate) async fn is_in_doubt(self: Arc<Self>, _: Principal, IsInDoubt(id): IsInDoubt) -> Result<bool> {
        let (groups, _) = self.doubtful_groups().await?;
        Ok(!groups.is_empty()
            && self.read_with_use(|ledger, used| ledger.may_need_groups(id, &groups, used)).await)
    }

    /// Callers take turns, so that all of them together use one core at most.
    async fn read_with_use<T>(&self, read: impl FnOnce(&Ledger, &GroupUse) -> T) -> T {
        let mut used = self.doubting.used.lock().await;
        let (used, ledger) = (used.get_or_insert_default(), self.replica.copy());
        self.env.in_place(|| {
            used.follow(&ledger);
            read(&ledger, used)
        })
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
                let groups = self.doubting.as_reported.doubtful_groups(map, |node| {
                    map.condition_of_node(node, liveness.report(node, REPORT_LIFE))
                });
                let has_heard_all =
                    map.members().all(|node| !node.up || liveness.last_report(node.id).is_some());
                if groups.is_empty() || has_heard_all || Instant::now() >= deadline {
                    let at_best = |node| match liveness.last_report(node).is_some_and(|said| said.has_counted)
                    {
                        false if map.is_up(node) => NodeCondition::Whole,
                        _ => map.condition_of_node(node, liveness.report(node, REPORT_LIFE)),
                    };
                    let await_counts =
                        !groups.is_empty() && self.doubting.at_best.doubtful_groups(map, at_best) != groups;
                    return Ok((groups, await_counts));
                }
            }
            sleep(REPORT_POLL).await;
        }
    }
}
