//! An observer's side: it puts the changes together, applies them to its part, and has them saved.

use cairn_core::{ErrorKind, Result};
use tokio::sync::mpsc;

use super::{Change, Offered, Parts, Slice, Wanted, file::Order};
use crate::{
    driver::{Machine, Raft, applying::Committed},
    log::Index,
};

/// Fewer bytes of changes than this are applied in a millisecond or so.
const BYTES_WORTH_A_THREAD: usize = 64 << 10;

pub struct Follower<M: Machine> {
    /// The machine is given the head only once a voter has answered for it, so nothing is served from an old disk (P6).
    parts: Parts<M>,
    /// A change of which only these first bytes have come.
    begun: Option<(Change, Vec<u8>)>,
    file: mpsc::Sender<Order<M>>,
    /// The file has missed a change, because its disk is slow.
    has_gap: bool,
}

impl<M: Machine> Follower<M> {
    pub(super) fn new(parts: Parts<M>, file: mpsc::Sender<Order<M>>) -> Self {
        Self { parts, begun: None, file, has_gap: false }
    }

    pub fn head(&self) -> Index {
        self.parts.head.0.entry.index
    }

    pub fn part(&self) -> M::Part {
        self.parts.head.1.clone()
    }

    /// Forgets the part, on disk too.
    pub fn clear(&mut self) {
        (self.parts, self.begun) = Default::default();
        let _ = self.file.try_send(Order::Empty);
    }

    pub fn wanted(&self, has_only_part: bool, witnessed: Vec<Index>) -> Wanted {
        let begun = self.begun.as_ref().map(|(change, bytes)| (change.from, change.to, bytes.len() as u64));
        Wanted { head: self.parts.head.0, anchor: self.parts.anchor.0, begun, has_only_part, witnessed }
    }

    /// Returns what the machine should take in next, if the part has come beyond `applied`.
    pub async fn take_in(
        &mut self,
        raft: &Raft<M>,
        offered: Offered,
        applied: Index,
    ) -> Option<Committed<M>> {
        let slices = offered.slices?;
        let is_current = slices.is_empty();
        let changes = Vec::from_iter(slices.into_iter().filter_map(|slice| self.assemble(slice)));
        if changes.is_empty() && !is_current {
            return None;
        }
        let bytes: usize = changes.iter().map(|change| change.bytes.len()).sum();
        if changes.iter().any(Change::is_whole) {
            tracing::info!(bytes, "this node has fetched its whole part of the ledger");
            raft.env.step("raft.part_fetched").await;
        }
        let mut parts = std::mem::take(&mut self.parts);
        let apply = move || {
            let (mut passed, mut saved) = (Vec::new(), Vec::new());
            for change in changes {
                parts.take_in(&change, &mut passed)?;
                saved.push((change.ends_at_anchor().then(|| parts.anchor.1.clone()), change));
            }
            Result::<_>::Ok((parts, passed, saved))
        };
        let applied_all = if bytes < BYTES_WORTH_A_THREAD { apply() } else { raft.env.blocking(apply).await };
        let (parts, mut passed, saved) = match applied_all {
            Ok(applied) => applied,
            Err(error) if error.is(ErrorKind::Newer) => return Some(Committed::Unreadable(error)),
            Err(error) => {
                tracing::warn!(%error, "this node must fetch its part of the ledger again");
                return None;
            }
        };
        self.parts = parts;
        for (anchor, change) in saved {
            self.has_gap =
                self.file.try_send(Order::Add { change, anchor, follows_gap: self.has_gap }).is_err();
        }
        let (head, part) = self.parts.head.clone();
        passed.push(part);
        (head.entry.index > applied).then_some(Committed::Parts {
            passed,
            last: head.entry,
            witnessed: offered.witnessed,
        })
    }

    /// Ignores a slice that is out of turn. Returns the change once it is whole.
    fn assemble(&mut self, Slice { change, offset, is_last }: Slice) -> Option<Change> {
        let earlier =
            self.begun.take().filter(|(begun, _)| (begun.from, begun.to) == (change.from, change.to));
        let mut bytes = earlier.map(|(_, bytes)| bytes).unwrap_or_default();
        if offset != bytes.len() as u64 {
            return None;
        }
        bytes.extend_from_slice(&change.bytes);
        if is_last {
            return Some(Change { bytes: bytes.into(), ..change });
        }
        self.begun = Some((change, bytes));
        None
    }
}
