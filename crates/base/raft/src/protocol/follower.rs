//! Taking in another node's log.

use std::collections::BTreeSet;

use cairn_core::NodeId;

use super::Protocol;
use crate::{
    log::{Entry, EntryId, Index, Log},
    message::Response,
    transfer::{Page, Piece},
};

impl Protocol {
    pub(super) fn handle_beat(
        &mut self,
        leader: NodeId,
        commit: EntryId,
        bare_quorum: Option<BTreeSet<NodeId>>,
    ) -> Response {
        self.follow(Some(leader));
        if self.log.holds(commit) {
            self.commit = self.commit.max(commit.index);
        }
        self.pledges.bare_quorum = bare_quorum;
        self.pledge_if_leaving();
        Response::Yes
    }

    pub(super) fn handle_append(&mut self, leader: NodeId, piece: Piece) -> Response {
        self.follow(Some(leader));
        self.absorb(piece)
    }

    /// The piece must come from a log that holds every committed entry.
    pub(super) fn absorb(&mut self, piece: Piece) -> Response {
        match piece {
            Piece::Entries { previous, entries, commit } => self.absorb_entries(previous, entries, commit),
            Piece::Page(page) => self.absorb_page(page),
        }
    }

    fn absorb_entries(&mut self, previous: EntryId, entries: Vec<Entry>, commit: Index) -> Response {
        let last = self.log.last().index;
        if previous.index >= self.log.first_index() && !self.log.holds(previous) {
            self.is_contradicted |= previous.index <= self.commit;
            let known = if previous.index > last { last } else { self.commit };
            return Response::Resume(self.assembly.cursor(known + 1));
        }
        let matched = previous.index + entries.len() as u64;
        for (index, entry) in (previous.index + 1..).zip(entries) {
            if index < self.log.first_index() || self.log.holds(EntryId { term: entry.term, index }) {
                continue;
            }
            if index <= self.commit {
                self.is_contradicted = true;
                return Response::Refused;
            }
            self.log.truncate(index);
            self.log.push(entry);
            self.saving.log_changed(index);
        }
        self.commit = self.commit.max(commit.min(matched));
        Response::Matched(matched)
    }

    fn absorb_page(&mut self, page: Page) -> Response {
        let last = page.part.last;
        if last.index > self.commit && !self.log.holds(last) {
            let Some(snapshot) = self.assembly.add(page) else {
                return Response::Resume(self.assembly.cursor(self.commit + 1));
            };
            self.log = Log::new(snapshot);
            self.saving.snapshot_received();
        }
        self.commit = self.commit.max(last.index);
        Response::Matched(last.index)
    }
}
