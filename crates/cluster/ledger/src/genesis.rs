//! Where a ledger begins.

use cairn_core::{LedgerId, Position, Principal, Result, Timestamp};

use crate::{Command, Ledger, NodeSpec, Proposal, Settings};

/// The first state of a new cluster. Its nodes are numbered from 1, in order.
pub fn genesis(id: LedgerId, settings: Settings, nodes: Vec<NodeSpec>) -> Result<Ledger> {
    let mut ledger = Ledger::default();
    let command = Command::Init { id, settings, nodes };
    ledger.apply(Position(1), Proposal::new(Principal::Admin, Timestamp(0), command))?;
    Ok(ledger)
}
