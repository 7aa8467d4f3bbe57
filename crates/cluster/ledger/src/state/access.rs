//! Who may issue each command.
//!
//! # Rule 36: Every command and request names who may issue it
//!
//! One that a node passes on counts only with its sender's signature. The leader's commands come only from its own
//! process. Under a lock, every node's process confirms its commands. The ledger records what people change and read.

use cairn_core::{Principal, Result, ensure};
use cairn_env::Access;

use super::{Command, Role};

impl Command {
    /// There is no arm for "all others", so that whoever adds a command must decide.
    pub fn access(&self) -> Access {
        match self {
            Self::Open { role: Role::Reader { .. }, .. }
            | Self::ReadOn { .. }
            | Self::Close(_)
            | Self::NoteAccess { .. }
            | Self::Pin { .. } => Access::Readers,

            Self::Open { role: Role::Backup { .. }, .. }
            | Self::OpenBackup { .. }
            | Self::NoteFailure { .. }
            | Self::NoteRun { .. }
            | Self::NoteTest(_)
            | Self::Grant { .. }
            | Self::Spread { .. }
            | Self::Checkpoint { .. }
            | Self::Finish { .. }
            | Self::Release { .. } => Access::Writers,

            Self::ConfirmJob { .. } | Self::DismissJob { .. } => Access::ManagersAndHosts,

            Self::SetPolicy(_)
            | Self::SetLock(_)
            | Self::SetRules { .. }
            | Self::AddHold { .. }
            | Self::SetQuota { .. }
            | Self::AllowImports { .. }
            | Self::RemoveHost(_)
            | Self::Undelete(_)
            | Self::RevokeOperator(_)
            | Self::SetCode(_)
            | Self::RevokeHost(_)
            | Self::RevokeHostMember { .. }
            | Self::Stop(_)
            | Self::NoteLevelHold(_)
            | Self::Drain(_)
            | Self::CancelDrain(_)
            | Self::GiveUp(_) => Access::Managers,

            Self::Forget(_) | Self::Discard { .. } | Self::RaiseLevel { .. } => Access::ManagersAndLeader,

            // A hold and the floor must outlast a leak of an operator's credential.
            Self::SetDailyFloor(_) | Self::ReleaseHold(_) => Access::Admin,

            Self::EnrolHosts(_) => Access::Enrollers,

            // These go with a certificate, or with a check of every host's data, and so need the admin key.
            Self::Init { .. }
            | Self::AddOperator(_)
            | Self::AddHosts(_)
            | Self::AddHostMember { .. }
            | Self::InviteNode(_)
            | Self::Verified { .. }
            | Self::ScheduleMirror(_)
            | Self::EndMirrorSchedule(_)
            | Self::Fill { .. }
            | Self::FillSnapshots { .. }
            | Self::AdvanceFill(_)
            | Self::Inherit(_)
            | Self::Adopt { .. }
            | Self::DeclareGone(_)
            | Self::Revise(_)
            | Self::EndRecovery => Access::Admin,

            Self::SetNodeHealth { .. }
            | Self::SetSlow { .. }
            | Self::Remove(_)
            | Self::MoveSlots(_)
            | Self::Dissolve(_)
            | Self::Narrow(_)
            | Self::Recoded(_)
            | Self::NoteBuild { .. }
            | Self::NoteReach { .. }
            | Self::NoteStored(_)
            | Self::Condemn { .. }
            | Self::CondemnListed { .. }
            | Self::Mark { .. }
            | Self::Retire { .. }
            | Self::Assess { .. }
            | Self::HandOnGrace { .. }
            | Self::MoveRecord { .. }
            | Self::CountAgain(_)
            | Self::SetCounting(_)
            | Self::Distrust(_) => Access::Leader,

            Self::Open { role: Role::Maintenance, .. }
            | Self::AddNode(_)
            | Self::Evacuate(_)
            | Self::Filled { .. }
            | Self::SplitRanges { .. }
            | Self::Settle { .. }
            | Self::KeepSalvaged { .. }
            | Self::Swap { .. }
            | Self::MarkLost(_)
            | Self::MarkFound(_)
            | Self::Reject(_)
            | Self::Omit(_)
            | Self::Reindexed { .. }
            | Self::NotePush { .. }
            | Self::KnowMirror { .. }
            | Self::NoteRottenInMirror(_)
            | Self::TakeOverMirror(_)
            | Self::NoteGarbage { .. }
            | Self::FillPacks { .. }
            | Self::Charge(_)
            | Self::Halt => Access::Trusted,
        }
    }

    /// What the leader asks before it logs a command.
    pub fn check_access(&self, by: Principal) -> Result<()> {
        let other = if self.access() == Access::Admin { "the admin's" } else { "one with more rights" };
        ensure!(self.access().admits(by), Denied, "this credential may not do that; use {other}");
        Ok(())
    }

    /// Earlier releases let nodes issue nearly everything, and their logs must give the same state for ever.
    pub(super) fn check_logged_access(&self, by: Principal) -> Result<()> {
        if by.is_trusted()
            && !matches!(
                self,
                Self::Adopt { .. }
                    | Self::EndRecovery
                    | Self::ScheduleMirror(_)
                    | Self::EndMirrorSchedule(_)
                    | Self::Fill { .. }
                    | Self::FillSnapshots { .. }
                    | Self::Revise(_)
            )
        {
            return Ok(());
        }
        self.check_access(by)
    }
}
