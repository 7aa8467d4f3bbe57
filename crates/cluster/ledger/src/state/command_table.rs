//! One row for each command, by subject: who may issue it, the first level that has it, and what the leader must take care of.
//!
//! # Rule 36: Every command and request names who may issue it
//!
//! One that a node passes on counts only with its sender's signature. The leader's commands come only from its own
//! process. Under a lock, every node's process confirms its commands. The ledger records what people change and read.

use cairn_core::{Level, Principal, Result, ensure};
use cairn_env::Access;

use super::{Command, Figures, Role};

/// What a command is about. Each has a golden log of its own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Subject {
    /// Members, groups and levels.
    Nodes,
    /// Hosts and operators.
    Hosts,
    Writers,
    Jobs,
    /// The policy, holds, the trash and erasures.
    Retention,
    /// Rounds, and lost packs.
    Collection,
    Mirrors,
    Recovery,
}

/// See [`Command::protects`].
const PROTECTS: u8 = 1;
/// See [`Command::changes_what_is_kept`].
const CHANGES_WHAT_IS_KEPT: u8 = 1 << 1;
/// See [`Command::leads_to_deletion`].
const LEADS_TO_DELETION: u8 = 1 << 2;
/// It is a step of a longer job, so it needs no ticket: the ledger knows whose turn it is.
const IS_STEP: u8 = 1 << 3;
/// Its access binds nodes in the log too. Earlier releases let them issue any other, and those logs must give the same state for ever.
const BINDS_NODES: u8 = 1 << 4;

/// Level 2's frozen types tell which of level 3's commands are older still.
const THIRD: Level = Level::THIRD;
const FOURTH: Level = Level::FOURTH;
const FIFTH: Level = Level::FIFTH;
const SIXTH: Level = Level::SIXTH;
const SEVENTH: Level = Level::SEVENTH;

struct Row {
    subject: Subject,
    access: Access,
    first_level: Level,
    flags: u8,
}

fn of(subject: Subject, access: Access) -> Row {
    Row { subject, access, first_level: THIRD, flags: 0 }
}

impl Row {
    fn since(self, first_level: Level) -> Self {
        Self { first_level, ..self }
    }

    fn with(self, flags: u8) -> Self {
        Self { flags, ..self }
    }
}

impl Command {
    /// There is no arm for "all others", so that whoever adds a command must decide. One that goes with a certificate, or with a
    /// check of every host's data, needs the admin key.
    fn row(&self) -> Row {
        use Access::{
            Admin, Enrollers, Leader, Managers, ManagersAndHosts, ManagersAndLeader, Readers, Trusted,
            Writers,
        };
        use Subject::{Collection, Hosts, Jobs, Mirrors, Nodes, Recovery, Retention};

        match self {
            Self::Init { .. } => of(Nodes, Admin),
            Self::AddNode(_) => of(Nodes, Trusted),
            Self::InviteNode(_) => of(Nodes, Admin),
            Self::SetNodeHealth { .. } => of(Nodes, Leader),
            Self::SetSlow { .. } => of(Nodes, Leader),
            Self::Drain(_) => of(Nodes, Managers),
            Self::CancelDrain(_) => of(Nodes, Managers),
            Self::Evacuate(_) => of(Nodes, Trusted),
            Self::Filled { .. } => of(Nodes, Trusted).with(LEADS_TO_DELETION),
            Self::Remove(_) => of(Nodes, Leader),
            Self::GiveUp(_) => of(Nodes, Managers),
            Self::MoveSlots(_) => of(Nodes, Leader),
            Self::SplitRanges { .. } => of(Nodes, Trusted),
            Self::SetCode(_) => of(Nodes, Managers),
            Self::Recoded(_) => of(Nodes, Leader),
            Self::Dissolve(_) => of(Nodes, Leader),
            Self::Narrow(_) => of(Nodes, Leader),
            Self::NoteStored(_) => of(Nodes, Leader),
            Self::DeclareGone(_) => of(Nodes, Admin).since(FIFTH),
            Self::CountAgain(_) => of(Nodes, Leader).since(FIFTH),
            Self::SetCounting(_) => of(Nodes, Leader).since(FIFTH),
            Self::RaiseLevel { .. } => of(Nodes, ManagersAndLeader),
            Self::NoteLevelHold(_) => of(Nodes, Managers).since(FOURTH),

            Self::AddHosts(_) => of(Hosts, Admin),
            Self::EnrolHosts(_) => {
                of(Hosts, Enrollers).since(FIFTH).with(if self.rotates() { PROTECTS } else { 0 })
            }
            Self::RevokeHost(_) => of(Hosts, Managers).with(PROTECTS),
            Self::RemoveHost(_) => {
                of(Hosts, Managers).with(PROTECTS | CHANGES_WHAT_IS_KEPT | LEADS_TO_DELETION)
            }
            Self::AddHostMember { .. } => of(Hosts, Admin).since(FIFTH),
            Self::RevokeHostMember { .. } => of(Hosts, Managers).since(FIFTH).with(PROTECTS),
            Self::SetQuota { .. } => of(Hosts, Managers),
            Self::AllowImports { .. } => of(Hosts, Managers),
            Self::NoteBuild { .. } => of(Hosts, Leader),
            Self::NoteReach { .. } => of(Hosts, Leader).since(SEVENTH),
            Self::AddOperator(spec) => {
                of(Hosts, Admin).since(if spec.role.host_group().is_some() { FIFTH } else { THIRD })
            }
            Self::RevokeOperator(_) => of(Hosts, Managers).with(PROTECTS),
            Self::NoteAccess { .. } => of(Hosts, Readers).since(FIFTH),

            Self::Open { role: Role::Reader { .. }, .. } => of(Subject::Writers, Readers),
            Self::Open { role: Role::Backup { .. }, .. } => of(Subject::Writers, Writers),
            Self::Open { role: Role::Maintenance, .. } => of(Subject::Writers, Trusted),
            Self::OpenBackup { .. } => of(Subject::Writers, Writers),
            Self::ReadOn { .. } => of(Subject::Writers, Readers).since(FOURTH),
            Self::Grant { .. } => of(Subject::Writers, Writers),
            Self::Spread { .. } => of(Subject::Writers, Writers),
            Self::Release { .. } => of(Subject::Writers, Writers),
            Self::Checkpoint { .. } => of(Subject::Writers, Writers),
            Self::Finish { figures, .. } => {
                of(Subject::Writers, Writers).since(figures.as_ref().map_or(THIRD, Figures::level))
            }
            Self::Close(_) => of(Subject::Writers, Readers),
            Self::Stop(_) => of(Subject::Writers, Managers),
            Self::Settle { .. } => of(Subject::Writers, Trusted).with(LEADS_TO_DELETION),
            Self::KeepSalvaged { .. } => of(Subject::Writers, Trusted).since(SIXTH).with(LEADS_TO_DELETION),
            Self::Pin { .. } => of(Subject::Writers, Readers),
            Self::Swap { .. } => of(Subject::Writers, Trusted).with(LEADS_TO_DELETION),

            Self::NoteFailure { .. } => of(Jobs, Writers),
            Self::NoteRun { figures, .. } => of(Jobs, Writers).since(figures.level()),
            Self::NoteTest(_) => of(Jobs, Writers),
            Self::DismissJob { .. } => of(Jobs, ManagersAndHosts),
            Self::ConfirmJob { .. } => of(Jobs, ManagersAndHosts).since(FIFTH),

            Self::SetPolicy(_) => of(Retention, Managers).with(PROTECTS | CHANGES_WHAT_IS_KEPT),
            Self::SetRules { .. } => of(Retention, Managers).with(PROTECTS | CHANGES_WHAT_IS_KEPT),
            // A hold and the floor must outlast a leak of an operator's credential.
            Self::SetDailyFloor(_) => of(Retention, Admin).since(FIFTH).with(PROTECTS | CHANGES_WHAT_IS_KEPT),
            Self::SetLock(_) => of(Retention, Managers).with(PROTECTS | CHANGES_WHAT_IS_KEPT),
            Self::AddHold { .. } => of(Retention, Managers).with(PROTECTS | CHANGES_WHAT_IS_KEPT),
            Self::ReleaseHold(_) => of(Retention, Admin).with(CHANGES_WHAT_IS_KEPT),
            Self::Forget(_) => {
                of(Retention, ManagersAndLeader).with(CHANGES_WHAT_IS_KEPT | LEADS_TO_DELETION)
            }
            Self::Undelete(_) => of(Retention, Managers).with(PROTECTS | CHANGES_WHAT_IS_KEPT),
            Self::Discard { .. } => of(Retention, ManagersAndLeader).with(LEADS_TO_DELETION),
            Self::Revise(revisions) => of(Retention, Admin)
                .since(if revisions.paths_for_host.is_empty() { FIFTH } else { SEVENTH })
                .with(PROTECTS | CHANGES_WHAT_IS_KEPT | LEADS_TO_DELETION | BINDS_NODES),

            Self::Condemn { .. } => of(Collection, Leader).with(LEADS_TO_DELETION),
            Self::CondemnListed { .. } => of(Collection, Leader).with(LEADS_TO_DELETION),
            Self::Mark { .. } => of(Collection, Leader).with(LEADS_TO_DELETION),
            Self::Retire { .. } => of(Collection, Leader).with(LEADS_TO_DELETION),
            Self::NoteGarbage { .. } => of(Collection, Trusted),
            Self::Charge(_) => of(Collection, Trusted),
            Self::HandOnGrace { .. } => of(Collection, Leader).since(FOURTH),
            Self::MoveRecord { .. } => of(Collection, Leader).since(FOURTH).with(LEADS_TO_DELETION),
            Self::MarkLost(_) => of(Collection, Trusted),
            Self::MarkFound(_) => of(Collection, Trusted),
            Self::Omit(_) => of(Collection, Trusted),
            Self::Reindexed { .. } => of(Collection, Trusted),
            Self::Reject(_) => of(Collection, Trusted),
            Self::Assess { .. } => of(Collection, Leader),
            Self::Distrust(_) => of(Collection, Leader),
            Self::Verified { .. } => of(Collection, Admin).with(IS_STEP),

            Self::ScheduleMirror(_) => of(Mirrors, Admin).with(BINDS_NODES),
            Self::EndMirrorSchedule(_) => of(Mirrors, Admin).since(SEVENTH).with(BINDS_NODES),
            Self::NotePush { .. } => of(Mirrors, Trusted),
            Self::KnowMirror { .. } => of(Mirrors, Trusted).since(SIXTH),
            Self::SetMirrorDelay { .. } => of(Mirrors, Trusted).since(Level::EIGHTH),
            Self::NoteRottenInMirror(_) => of(Mirrors, Trusted).since(SIXTH),
            Self::Fill { .. } => of(Mirrors, Admin).with(IS_STEP | BINDS_NODES),
            Self::FillPacks { .. } => of(Mirrors, Trusted).since(FIFTH),
            Self::FillSnapshots { .. } => of(Mirrors, Admin).since(FIFTH).with(IS_STEP | BINDS_NODES),
            Self::AdvanceFill(_) => of(Mirrors, Admin).since(FIFTH).with(IS_STEP),
            Self::Inherit(_) => of(Mirrors, Admin).since(FOURTH),
            Self::TakeOverMirror(_) => {
                of(Mirrors, Trusted).since(SIXTH).with(PROTECTS | CHANGES_WHAT_IS_KEPT)
            }

            Self::Halt => of(Recovery, Trusted),
            Self::Adopt { .. } => of(Recovery, Admin).with(IS_STEP | BINDS_NODES),
            Self::EndRecovery => of(Recovery, Admin).with(LEADS_TO_DELETION | BINDS_NODES),
        }
    }

    fn has(&self, flag: u8) -> bool {
        self.row().flags & flag != 0
    }

    pub fn subject(&self) -> Subject {
        self.row().subject
    }

    pub fn access(&self) -> Access {
        self.row().access
    }

    pub(super) fn first_level(&self) -> Level {
        self.row().first_level
    }

    /// Whether data or its secrecy may be lost if this command is. Every change of rules counts, since few only shorten them.
    pub fn protects(&self) -> bool {
        self.has(PROTECTS)
    }

    /// Whether it alters what an expiry or a change of the policy goes by.
    pub fn changes_what_is_kept(&self) -> bool {
        self.has(CHANGES_WHAT_IS_KEPT)
    }

    /// Whether a wrong one could make sound replicas delete something.
    pub fn leads_to_deletion(&self) -> bool {
        self.has(LEADS_TO_DELETION)
    }

    /// Whether it goes in a [`Change`](crate::changes::Change).
    pub fn is_change(&self) -> bool {
        let is_a_persons = matches!(
            self.access(),
            Access::Admin | Access::Enrollers | Access::Managers | Access::ManagersAndLeader
        );
        is_a_persons && !self.has(IS_STEP)
    }

    /// What the leader asks before it logs a command.
    pub fn check_access(&self, by: Principal) -> Result<()> {
        let other = if self.access() == Access::Admin { "the admin's" } else { "one with more rights" };
        ensure!(self.access().admits(by), Denied, "this credential may not do that; use {other}");
        Ok(())
    }

    pub(super) fn check_logged_access(&self, by: Principal) -> Result<()> {
        if by.is_trusted() && !self.has(BINDS_NODES) { Ok(()) } else { self.check_access(by) }
    }
}
