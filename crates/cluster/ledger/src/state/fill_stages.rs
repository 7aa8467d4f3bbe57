//! A fill that runs beside backups, from level 5. The mirror's snapshots are listed first, and each is used only once its
//! packs have come.

use cairn_core::{Numbered, ObjectId, Principal, Result, SnapshotId, WriterId, ensure};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

use super::{Batch, Ledger, Recovery};

/// Backups work at every stage, and neither scheduled expiry nor collection does. `Command::EndRecovery` ends the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FillStage {
    Copying,
    AwaitingCheck,
    /// The check has given its verdict. Damage to a locked snapshot may keep the fill from ending for weeks, so pushes
    /// work, and people may forget what is damaged.
    Checked,
}

/// A step that is out of turn does nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FillStep {
    /// The mirror's protections and snapshots have been taken over.
    Begin,
    /// Every chunk of these snapshots is in a pack that has been copied.
    Whole(Vec<SnapshotId>),
    /// Every pack has been copied, or found damaged.
    Copied,
    Checked,
}

/// It is empty unless the stage is [`FillStage::Copying`].
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub(super) struct Copying {
    /// The snapshots whose packs may not all have come.
    #[serde(with = "super::cautious")]
    pub(super) unfilled: OrdSet<SnapshotId>,
    /// The mirror's packs that have come. The index can't tell, since its copy of a chunk may be a forged one.
    #[serde(with = "super::cautious")]
    copied: OrdSet<ObjectId>,
}

super::rows::rows!(Copying { placement {} catalog { 1 unfilled: Rows, 2 copied: Rows } });

impl Ledger {
    pub fn is_copying_mirror(&self) -> bool {
        self.mirroring.fill == Some(FillStage::Copying)
    }

    /// The mirror's packs that have been copied, in order, from `first` on.
    pub fn copied_from_mirror(&self, first: ObjectId) -> impl Iterator<Item = ObjectId> {
        self.snapshots().copying.copied.range(first..).copied()
    }

    /// For pushes, and for forgetting.
    pub fn check_fill_is_checked(&self) -> Result<()> {
        ensure!(
            self.mirroring.fill.is_none_or(|stage| stage == FillStage::Checked),
            NeedsRecovery,
            "the cluster is being filled from a mirror; try again once `cairn mirror fill` has ended, which the admin must run \
             again if it was stopped"
        );
        Ok(())
    }

    pub(super) fn check_is_filled(&self, id: SnapshotId) -> Result<()> {
        ensure!(
            !self.snapshots.copying.unfilled.contains(&id),
            NeedsRecovery,
            "the cluster is being filled from a mirror, and doesn't have all of snapshot {id} yet; read it with --mirror, or \
             try again later"
        );
        Ok(())
    }

    pub(super) fn advance_fill(&mut self, step: FillStep) {
        match (step, self.mirroring.fill) {
            (FillStep::Begin, None) if self.mirroring.awaits_fill => {
                self.snapshots.copying.unfilled = self.snapshots.kept().map(|snapshot| snapshot.id).collect();
                (self.mirroring.awaits_fill, self.mirroring.fill) = (false, Some(FillStage::Copying));
                self.recovery = Some(Recovery::AwaitingCheck);
            }
            (FillStep::Whole(ids), _) => {
                ids.iter().for_each(|id| _ = self.snapshots.copying.unfilled.remove(id))
            }
            (FillStep::Copied, Some(FillStage::Copying)) => {
                (self.snapshots.copying, self.mirroring.fill) =
                    (Copying::default(), Some(FillStage::AwaitingCheck));
                // Packs may have been left out, so the other snapshots serve as parents only once they are assessed (rule 18).
                self.epoch.0 += 1;
                self.snapshots.note_loss(self.epoch);
            }
            (FillStep::Checked, Some(FillStage::AwaitingCheck)) => {
                self.mirroring.fill = Some(FillStage::Checked)
            }
            _ => {}
        }
    }

    pub(super) fn fill_packs(
        &mut self,
        by: Principal,
        writer: WriterId,
        batch: Batch,
        sources: Vec<ObjectId>,
    ) -> Result<()> {
        self.check_commit(by, writer, &batch)?;
        // Work that seemed to have failed is given to another node, and both may finish it.
        if self.is_copying_mirror()
            && !sources.iter().all(|pack| self.snapshots.copying.copied.contains(pack))
        {
            self.snapshots.copying.copied.extend(sources);
            self.commit(writer, batch);
        }
        Ok(())
    }
}
