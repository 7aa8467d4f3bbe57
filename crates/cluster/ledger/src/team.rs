//! Questions about operators, the trash and the record of who did what.

use cairn_core::{OperatorRole, Principal, Result};
use serde::{Deserialize, Serialize};

use crate::{
    Age, Audit, Command, Forgotten, Ledger, Lock, Operator, OperatorSpec, leader_rpc, queries::Query,
};

/// Releases before 0.6.0 sealed customers' paths with the key that `--read-reasons` gives. So only those who may read backups get them.
fn may_read_paths(peer: Principal) -> bool {
    peer.is_trusted() || matches!(peer.operator_role(), Some(OperatorRole::Support(_)))
}

fn blank_folder(spec: &mut OperatorSpec) {
    spec.folder.iter_mut().for_each(|folder| folder.clear());
}

/// Each operator, with the name of the host that it restores for, and the ledger's age.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListOperators;
leader_rpc!(ListOperators, "ledger.operators", Monitors, (Vec<(Operator, String)>, Age));

impl Query for ListOperators {
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<Self::Reply> {
        let with_host = |known: &Operator| {
            let mut known = known.clone();
            if !may_read_paths(peer) {
                blank_folder(&mut known.spec);
            }
            let host = ledger.hosts().name_of(known.principal().host()).into();
            (known, host)
        };
        Ok((ledger.operators().iter().map(with_host).collect(), ledger.age()))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListForgotten;
leader_rpc!(ListForgotten, "ledger.forgotten", Monitors, Vec<Forgotten>);

impl Query for ListForgotten {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Vec<Forgotten>> {
        // Nobody needs the encrypted part here, and it is most of a record.
        let brief = |mut old: Forgotten| {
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
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<Audit> {
        let mut audit = ledger.audit().clone();
        if may_read_paths(peer) {
            return Ok(audit);
        }
        for actor in ledger.audit().trails.keys() {
            for event in audit.trails[actor].events.iter_mut() {
                match &mut event.command {
                    Command::NoteAccess { path, .. } => path.clear(),
                    Command::Revise(revisions) => revisions.paths.clear(),
                    Command::AddOperator(spec) => blank_folder(spec),
                    _ => {}
                }
            }
        }
        Ok(audit)
    }
}
