//! What the leader asks of a command beyond its sender's role, so that neither a copy of a node's certificate nor the
//! admin's gets round the lock (rules 35 and 36).

use std::sync::Arc;

use cairn_core::{NodeId, Principal, Result, ensure, error};
use cairn_env::Access;
use cairn_ledger::{Command, NodeState, Role, asking::IsAsking};

use crate::LedgerService;

impl LedgerService {
    pub(crate) async fn is_asking(self: Arc<Self>, _: Principal, question: IsAsking) -> Result<bool> {
        Ok(self.replica.asking().has(&question))
    }

    /// Call it once [`Command::check_access`] has passed.
    pub(crate) async fn check_sender(&self, peer: Principal, command: &Command) -> Result<()> {
        let (access, is_locked) = (command.access(), self.replica.read().is_locked());
        match peer {
            Principal::Node(node) => self.check_node(node, command, is_locked).await,
            Principal::Admin if *command == Command::EndRecovery => {
                self.replica.read().check_recovery_may_end()
            }
            // The lock then keeps the pack.
            Principal::Admin if matches!(command, Command::Reject(_)) => Ok(()),
            // A fill.
            Principal::Admin
                if matches!(command, Command::Charge(_) | Command::FillPacks { .. })
                    && self.replica.read().recovery().is_some() =>
            {
                Ok(())
            }
            // The steps of a collection could retire any pack, and the ledger can't check a mark.
            Principal::Admin if is_locked && matches!(access, Access::Leader | Access::Trusted) => {
                let is_harmless = matches!(
                    command,
                    Command::Open { .. }
                        | Command::MarkLost(_)
                        | Command::MarkFound(_)
                        | Command::Distrust(_)
                        | Command::Evacuate(_)
                        | Command::Halt
                );
                ensure!(is_harmless, Denied, "while a lock is set, only the nodes may do that");
                Ok(())
            }
            _ => Ok(()),
        }
    }

    async fn check_node(&self, node: NodeId, command: &Command, is_locked: bool) -> Result<()> {
        // The ledger would put these down to the admin, whose series and jobs they would then join.
        let is_hosts = matches!(
            command,
            Command::Open { role: Role::Backup { .. }, .. }
                | Command::OpenBackup { .. }
                | Command::Finish { .. }
                | Command::NoteFailure { .. }
                | Command::NoteRun { .. }
                | Command::NoteTest(_)
        );
        ensure!(!is_hosts, Denied, "a node's certificate makes no backups; use a host's credential");
        let is_leaders = matches!(command.access(), Access::Leader | Access::ManagersAndLeader)
            || matches!(command, Command::Evacuate(other) if *other != node);
        // A leader that has just been deposed gets this too, and its job then ends.
        ensure!(
            !is_leaders || node == self.settings.node,
            Stale,
            "of the nodes, only the leader may do that"
        );
        let known = self.replica.read().map().node(node).cloned();
        let is_own = match command {
            Command::Filled { node: subject, .. } => *subject == node,
            Command::AddNode(spec) => known.as_ref().is_some_and(|known| known.spec.name == spec.name),
            _ => true,
        };
        ensure!(is_own, Denied, "a node may do that only for itself");
        let Some(known) = known.filter(|_| is_leaders || is_locked) else { return Ok(()) };
        let question = IsAsking::of(command);
        let answer = match node == self.settings.node {
            true => Ok(self.replica.asking().has(&question)),
            false if known.state == NodeState::Invited && matches!(command, Command::AddNode(_)) => Ok(true),
            false => self.env.call(&known.endpoint(), &question).await,
        };
        match answer {
            Ok(true) => Ok(()),
            // A node that has moved no longer answers at its old address.
            Err(_) if matches!(command, Command::AddNode(_)) => Ok(()),
            Err(cause) => {
                Err(error!(Unavailable, "node {} can't confirm its request: {cause}", known.spec.name))
            }
            Ok(false) => Err(error!(Denied, "the process of node {} didn't ask for that", known.spec.name)),
        }
    }
}
