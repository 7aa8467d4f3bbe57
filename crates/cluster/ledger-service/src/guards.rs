//! What the leader refuses before it logs a command. The state machine can't: what it does with a released command
//! never changes (rule 24).

use cairn_core::{Build, Level, Principal, Result, ensure};
use cairn_ledger::{
    Command, Ledger, RevisedSnapshot, Role,
    messages::{LeaderRpc, ToLeader},
    successors::check_list_is_whole,
};

use crate::LedgerService;

impl LedgerService {
    /// Older programs get no answer that they could misread. Every command begins with a request to the ledger.
    ///
    /// Release 0.5.0 is served for as long as its hosts keep their level down, which ends with the last node's upgrade.
    pub(crate) fn check_release<R: LeaderRpc>(&self, call: &ToLeader<R>) -> Result<()> {
        let is_served = call.level >= Level::FLOOR
            || call.level == Level::FIFTH && self.replica.read().map().client_level < Level::FLOOR;
        if is_served { Ok(()) } else { Err(too_old()) }
    }

    pub(crate) async fn check_request(
        &self,
        peer: Principal,
        build: &Build,
        command: &Command,
    ) -> Result<()> {
        // The state machine would refuse it too, but only after every voter had stored it.
        command.check_access(peer)?;
        self.check_sender(peer, command).await?;
        check_state(&self.replica.read(), peer, command)?;
        check_build(&self.replica.read(), peer, build, command)?;
        if command.leads_to_deletion() {
            self.check_no_divergence(peer)?;
        }
        if matches!(command, Command::Retire { .. }) {
            check_list_is_whole(&self.lasting_unheard_witnesses().await?)?;
        }
        Ok(())
    }
}

pub(crate) fn too_old() -> cairn_core::Error {
    cairn_core::error!(
        Denied,
        "this program is older than Cairn 0.6.0, the oldest release that a node of {} works with; upgrade it on this \
         machine",
        Build::VERSION
    )
}

/// Refuses what an earlier release would get wrong at `level`, such as a check or a recovery.
pub(crate) fn check_knows_level(sender: Level, level: Level) -> Result<()> {
    ensure!(
        sender >= level,
        Denied,
        "this release of Cairn can't read format level {level}, which the cluster may hold; upgrade it on this machine"
    );
    Ok(())
}

fn check_state(ledger: &Ledger, peer: Principal, command: &Command) -> Result<()> {
    ledger.check_limits(peer, command)?;
    let policy = &ledger.settings().policy;
    match command {
        // A check or a search would take what has yet to be copied for lost.
        Command::Open { role: Role::Reader { snapshot: None }, .. }
            if ledger.is_copying_mirror() && !matches!(peer, Principal::Node(_)) =>
        {
            ledger.check_fill_is_checked()
        }
        // A ledger adopts only at the start of its life, so none slips past. Nodes may read, since index servers load
        // what is adopted.
        Command::Open { role: Role::Reader { .. }, .. } if !matches!(peer, Principal::Node(_)) => {
            ledger.check_not_adopting()
        }
        Command::Forget(_) => ledger.check_fill_is_checked(),
        Command::Discard { grace } => {
            ledger.check_not_recovering().and_then(|()| policy.check_may_spare_only(peer, *grace))
        }
        Command::Revise(revisions) => {
            let damaged = ledger.snapshots().damaged();
            let harms = |new: &RevisedSnapshot| {
                damaged.contains(&new.made_from) && !damaged.contains(&new.record.id())
            };
            ensure!(
                !revisions.snapshots.iter().any(harms),
                Stale,
                "a whole snapshot would be replaced by a version that is damaged"
            );
            Ok(())
        }
        Command::SetPolicy(new) => policy.check_may_spare_only(peer, new.grace()),
        Command::RaiseLevel { .. } => Err(cairn_core::error!(
            Denied,
            "the level rises by itself once every node supports it; see `cairn level`"
        )),
        _ => Ok(()),
    }
}

/// An older build passes over what it can't read, and then decides as if that weren't there.
fn check_build(ledger: &Ledger, peer: Principal, build: &Build, command: &Command) -> Result<()> {
    match command {
        // What it has chosen to forget looks like a list that a person typed, so both are refused.
        Command::Forget(_) | Command::SetPolicy(_) | Command::SetRules { .. } => ensure!(
            build.level >= ledger.level(),
            Denied,
            "the cluster is at format level {}, and this release of Cairn doesn't know all that it keeps snapshots by; \
             upgrade it on this machine",
            ledger.level()
        ),
        // It would take what it can't read for damage or forgery, and its recovery would drop what it doesn't know.
        Command::Open { role: Role::Reader { snapshot: None }, .. }
        | Command::Reject(_)
        | Command::Distrust(_)
        | Command::Halt
            if peer == Principal::Admin =>
        {
            check_knows_level(build.level, ledger.level())?
        }
        _ => {}
    }
    Ok(())
}
