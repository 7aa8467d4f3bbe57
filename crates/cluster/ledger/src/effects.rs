//! What the leader must take care of around each command.

use crate::Command;

#[derive(PartialEq)]
enum Effect {
    Protects,
    ChangesWhatIsKept,
    LeadsToDeletion,
}

impl Command {
    /// Whether data or its secrecy may be lost if this command is. Every change of rules counts, since few only shorten them.
    pub fn protects(&self) -> bool {
        self.effects().contains(&Effect::Protects)
    }

    /// Whether it alters what an expiry or a change of the policy goes by.
    pub fn changes_what_is_kept(&self) -> bool {
        self.effects().contains(&Effect::ChangesWhatIsKept)
    }

    /// Whether a wrong one could make sound replicas delete something.
    pub fn leads_to_deletion(&self) -> bool {
        self.effects().contains(&Effect::LeadsToDeletion)
    }

    /// There is no arm for "all others", so that whoever adds a command must decide.
    fn effects(&self) -> &'static [Effect] {
        use Effect::{ChangesWhatIsKept, LeadsToDeletion, Protects};

        match self {
            Self::SetPolicy(_)
            | Self::SetRules { .. }
            | Self::SetLock(_)
            | Self::SetDailyFloor(_)
            | Self::AddHold { .. }
            | Self::Undelete(_) => &[Protects, ChangesWhatIsKept],
            Self::Revise(_) | Self::RemoveHost(_) => &[Protects, ChangesWhatIsKept, LeadsToDeletion],
            Self::TakeOverMirror(_) => &[Protects, ChangesWhatIsKept],
            Self::ReleaseHold(_) => &[ChangesWhatIsKept],
            Self::Forget(_) => &[ChangesWhatIsKept, LeadsToDeletion],
            Self::RevokeHost(_) | Self::RevokeHostMember { .. } | Self::RevokeOperator(_) => &[Protects],
            Self::Condemn { .. }
            | Self::CondemnListed { .. }
            | Self::Mark { .. }
            | Self::Retire { .. }
            | Self::Swap { .. }
            | Self::Settle { .. }
            | Self::KeepSalvaged { .. }
            | Self::MoveRecord { .. }
            | Self::Filled { .. }
            | Self::Discard { .. }
            | Self::EndRecovery => &[LeadsToDeletion],
            Self::EnrolHosts(_) if self.rotates() => &[Protects],

            Self::Init { .. }
            | Self::AddNode(_)
            | Self::SetNodeHealth { .. }
            | Self::Drain(_)
            | Self::Evacuate(_)
            | Self::SplitRanges { .. }
            | Self::AddHosts(_)
            | Self::Open { .. }
            | Self::Grant { .. }
            | Self::Checkpoint { .. }
            | Self::Finish { .. }
            | Self::Close(_)
            | Self::Pin { .. }
            | Self::MarkLost(_)
            | Self::MarkFound(_)
            | Self::Assess { .. }
            | Self::InviteNode(_)
            | Self::Reject(_)
            | Self::Remove(_)
            | Self::Omit(_)
            | Self::Reindexed { .. }
            | Self::Adopt { .. }
            | Self::Halt
            | Self::Spread { .. }
            | Self::MoveSlots(_)
            | Self::RaiseLevel { .. }
            | Self::OpenBackup { .. }
            | Self::NoteFailure { .. }
            | Self::DismissJob { .. }
            | Self::GiveUp(_)
            | Self::Release { .. }
            | Self::NoteBuild { .. }
            | Self::NoteReach { .. }
            | Self::SetCode(_)
            | Self::Recoded(_)
            | Self::Dissolve(_)
            | Self::NoteStored(_)
            | Self::CancelDrain(_)
            | Self::Narrow(_)
            | Self::NoteGarbage { .. }
            | Self::Distrust(_)
            | Self::Stop(_)
            | Self::Verified { .. }
            | Self::SetSlow { .. }
            | Self::ScheduleMirror(_)
            | Self::EndMirrorSchedule(_)
            | Self::NotePush { .. }
            | Self::KnowMirror { .. }
            | Self::NoteRottenInMirror(_)
            | Self::Fill { .. }
            | Self::AddOperator(_)
            | Self::SetQuota { .. }
            | Self::Charge(_)
            | Self::NoteRun { .. }
            | Self::NoteTest(_)
            | Self::AllowImports { .. }
            | Self::Inherit(_)
            | Self::ReadOn { .. }
            | Self::NoteLevelHold(_)
            | Self::HandOnGrace { .. }
            | Self::ConfirmJob { .. }
            | Self::DeclareGone(_)
            | Self::CountAgain(_)
            | Self::EnrolHosts(_)
            | Self::FillSnapshots { .. }
            | Self::NoteAccess { .. }
            | Self::SetCounting(_)
            | Self::FillPacks { .. }
            | Self::AdvanceFill(_)
            | Self::AddHostMember { .. } => &[],
        }
    }
}
