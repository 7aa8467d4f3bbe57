//! Tells backups which groups can't be taken on trust just now (rule 21).

use std::sync::Arc;

use cairn_core::{Principal, Result};
use cairn_ledger::messages::{Doubts, GetDoubts};

use crate::{LedgerService, requests::REPORT_LIFE};

impl LedgerService {
    pub(crate) async fn get_doubts(
        self: Arc<Self>,
        _: Principal,
        GetDoubts(packs): GetDoubts,
    ) -> Result<Doubts> {
        self.raft.confirm().await?;
        let ledger = self.replica.read();
        let groups = {
            let liveness = self.liveness.lock();
            let map = ledger.map();
            map.doubtful_groups(|node| map.condition_of_node(node, liveness.report(node, REPORT_LIFE)))
        };
        if groups.is_empty() {
            return Ok(Doubts::default());
        }
        let in_doubt = |pack| Some((pack, ledger.packs().group_of(pack).filter(|id| groups.contains(id))?));
        Ok(Doubts {
            packs: packs.into_iter().filter_map(in_doubt).collect(),
            touch_stored_data: ledger.groups_in_use().any(|group| groups.contains(&group)),
            groups,
        })
    }
}
