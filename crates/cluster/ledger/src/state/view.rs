//! Views of the ledger. The step that pins one copies no list, since every commit waits for that step.

use cairn_core::{Position, Principal};

use super::{Ledger, Outcome, Packs, Role, Segments, Snapshots, View};

/// The lists at one position. Their maps share their nodes with the ledger's, so this is cheap to make.
struct Lists {
    reader: Principal,
    segments: Segments,
    packs: Packs,
    snapshots: Snapshots,
}

/// An outcome, with the lists apart if it is a view.
pub struct Applied {
    outcome: Outcome,
    lists: Option<Box<Lists>>,
}

impl Ledger {
    /// The positions of the views that the nodes' own jobs have pinned.
    pub fn views_of_jobs(&self) -> impl Iterator<Item = Position> {
        let jobs = self.writers().filter(|writer| writer.role == Role::Maintenance);
        jobs.flat_map(|writer| writer.segments_pinned.iter().copied())
    }

    pub(super) fn applied(&self, reader: Principal, outcome: Outcome) -> Applied {
        let lists = matches!(outcome, Outcome::View(_)).then(|| {
            let (segments, packs) = (self.segments.clone(), self.packs.clone());
            Box::new(Lists { reader, segments, packs, snapshots: self.snapshots.clone() })
        });
        Applied { outcome, lists }
    }
}

impl Applied {
    /// Whether [`Applied::into_outcome`] takes time that grows with the ledger.
    pub fn is_view(&self) -> bool {
        self.lists.is_some()
    }

    pub fn without_lists(self) -> Outcome {
        self.outcome
    }

    pub fn into_outcome(self) -> Outcome {
        let (view, lists) = match (self.outcome, self.lists) {
            (Outcome::View(view), Some(lists)) => (view, lists),
            (outcome, _) => return outcome,
        };
        let visible = lists.snapshots.kept().filter(|snapshot| snapshot.is_visible_to(lists.reader));
        Outcome::view(View {
            segments: lists.segments.iter().copied().collect(),
            roots: visible.map(|snapshot| (snapshot.id, snapshot.record.root)).collect(),
            packs: lists.packs,
            ..*view
        })
    }
}
