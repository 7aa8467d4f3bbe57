//! Questions about operators, the trash and the record of who did what.

use cairn_core::{Principal, Result};
use serde::{Deserialize, Serialize};

use crate::{Age, Audit, Forgotten, Ledger, Lock, Operator, leader_rpc, queries::Query};

/// Each operator, with the name of the host that it restores for, and the ledger's age.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListOperators;
leader_rpc!(ListOperators, "ledger.operators", Monitors, (Vec<(Operator, String)>, Age));

impl Query for ListOperators {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Self::Reply> {
        let with_host =
            |known: &Operator| (known.clone(), ledger.hosts().name_of(known.principal().host()).into());
        Ok((ledger.operators().iter().map(with_host).collect(), ledger.age()))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListForgotten;
leader_rpc!(ListForgotten, "ledger.forgotten", Monitors, Vec<Forgotten>);

impl Query for ListForgotten {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Vec<Forgotten>> {
        // Nobody needs the encrypted part here, and it is most of a record.
        let brief = |old: &Forgotten| {
            let mut old = old.clone();
            old.snapshot.record.sealed = Default::default();
            old
        };
        let can_be_undeleted = ledger.snapshots().forgotten().filter(|old| old.snapshot.former_of.is_none());
        Ok(can_be_undeleted.map(brief).collect())
    }
}

/// The lock, and the ledger's age by the leader's clock, which may be later than that of the last commit.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetLock;
leader_rpc!(GetLock, "ledger.lock", Monitors, (Lock, Age));

#[derive(Clone, Serialize, Deserialize)]
pub struct GetAudit;
leader_rpc!(GetAudit, "ledger.audit", Monitors, Audit);

impl Query for GetAudit {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Audit> {
        Ok(ledger.audit().clone())
    }
}
