//! What the leader refuses before it logs a command. The state machine can't: what it does with a released command
//! never changes (rule 24).

use cairn_core::{Build, Level, OperatorRole, Principal, Result, ensure};
use cairn_ledger::{
    Command, Host, Ledger, OperatorSpec, Role, Snapshot,
    fleet::GetSeries,
    messages::{LeaderRpc, ToLeader},
    queries::ListSnapshots,
    team::ListForgotten,
};

use crate::LedgerService;

impl LedgerService {
    /// From level 5, which [waits for their hosts](cairn_ledger::level::old_hosts), older programs get no answer that they
    /// could misread. Every command begins with a request to the ledger.
    pub(crate) fn check_release<R: LeaderRpc>(&self, call: &ToLeader<R>) -> Result<()> {
        if call.is_from_before_0_4_0() && self.replica.read().level() >= Level::FIFTH {
            return Err(too_old());
        }
        Ok(())
    }

    /// Only for the leader, since it reads the catalog.
    pub(crate) fn check_can_read_reply<R: LeaderRpc>(
        &self,
        peer: Principal,
        call: &ToLeader<R>,
    ) -> Result<()> {
        let lists_records =
            [ListSnapshots::METHOD, ListForgotten::METHOD, GetSeries::METHOD].contains(&R::METHOD);
        if lists_records && call.level < Level::NEWEST {
            check_reads_all_records(&self.replica.copy(), peer, call.level)?;
        }
        Ok(())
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
        Ok(())
    }
}

/// An earlier release lists a record that it can't read as damaged, and backs up as if there were no such snapshot.
fn check_reads_all_records(ledger: &Ledger, peer: Principal, level: Level) -> Result<()> {
    let is_later = |snapshot: &Snapshot| snapshot.record.version() > level.0;
    let snapshots = ledger.snapshots();
    let sees_later = ledger.level() > level
        && match peer.sees_all_hosts() {
            true => snapshots.kept().any(is_later),
            false => snapshots.of_host(peer.host()).any(is_later),
        };
    ensure!(
        !sees_later,
        Denied,
        "a later release of Cairn has made snapshots that this one can't read; upgrade it on this machine"
    );
    Ok(())
}

pub(crate) fn too_old() -> cairn_core::Error {
    cairn_core::error!(
        Denied,
        "this program is older than Cairn 0.4.0, the oldest release that a node of {} works with; upgrade it on this \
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
        // The nodes of a lower level would disagree about what such a record says.
        Command::Finish { snapshot, .. } if snapshot.version() >= Level::FIFTH.0 => {
            let level = ledger.level();
            ensure!(
                level >= Level::FIFTH,
                LevelTooLow,
                "this snapshot needs format level 5, and the cluster is at {level}; see `cairn level`"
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
    // A node of 0.4.0 that passes a request on hides from `check_release` how old its sender is.
    if build.level < Level::FOURTH && ledger.level() >= Level::FIFTH {
        return Err(too_old());
    }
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
            if peer == Principal::Admin && ledger.level() >= Level::FIFTH =>
        {
            check_knows_level(build.level, ledger.level())?
        }
        // It would write a credential with the key of the host's name, which opens none of its snapshots.
        Command::AddOperator(OperatorSpec { role: OperatorRole::Restore(host), .. })
            if ledger.hosts().get(*host).is_some_and(Host::has_own_key) =>
        {
            check_knows_level(build.level, Level::FIFTH)?
        }
        // It would compare with no parent, and so never notice a loss.
        Command::OpenBackup { source, .. } | Command::Open { role: Role::Backup { source }, .. }
            if build.level < Level::NEWEST =>
        {
            let mut series = ledger.snapshots().series(peer.host(), *source);
            ensure!(
                series.all(|snapshot| snapshot.record.version() <= build.level.0),
                Denied,
                "a later release of Cairn has backed these paths up, and this one can't read its snapshots; upgrade it \
                 on this machine"
            );
        }
        _ => {}
    }
    Ok(())
}
