//! Leading: replication, commits, reads and changes of voters.
//!
//! Each follower has at most one append and one beat under way. Appends wait for its disk, so entries gather
//! into batches by themselves. Beats don't, so a slow disk costs no election.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::NodeId;

use super::{Protocol, Purpose, Role};
use crate::{
    log::{Content, Entry, Index},
    message::{Request, Response},
    transfer::{Cursor, Piece},
    voters::{Members, Voters},
};

const BEAT_TICKS: u32 = 2;
/// A leader that no quorum has answered for this long steps down. Safety doesn't depend on it.
const ISOLATION_TICKS: u32 = 40;
/// A new voter may lag by one or two of these. Under load, a slower disk than the quorum's never has the last commit.
const LAG_TICKS: u32 = 20;
/// A voter that has answered no beat for this long is absent.
const ABSENCE_TICKS: u32 = 8;

pub(super) struct Leader {
    followers: BTreeMap<NodeId, Progress>,
    first_index: Index,
    /// Rises with each read. A beat that is answered confirms the reads that began before it was sent.
    read_round: u64,
    /// The voters to move to, once all the new ones have caught up.
    wanted: Members,
    /// The commit at the last two multiples of [`LAG_TICKS`], the older first.
    recent_commits: [Index; 2],
    age_ticks: u32,
    /// It is about to stop, and hands over to the first of these that has all of its log.
    pub heirs: BTreeSet<NodeId>,
}

impl Leader {
    pub fn has_sent(&self, node: NodeId, index: Index) -> bool {
        self.followers.get(&node).is_some_and(|progress| progress.matched >= index && progress.is_present())
    }
}

impl Progress {
    fn is_present(&self) -> bool {
        self.was_beat_answered && self.ticks_since_answer < ABSENCE_TICKS
    }
}

#[derive(Default)]
struct Progress {
    cursor: Cursor,
    matched: Index,
    appends: Lane,
    beats: Lane,
    ticks_since_beat: u32,
    ticks_since_answer: u32,
    /// The last beat that has ended was answered.
    was_beat_answered: bool,
    commit_sent: Index,
    read_round_sent: u64,
    read_round_confirmed: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Lane {
    #[default]
    Free,
    Busy,
    /// The last call failed. The next waits for a tick.
    Resting,
}

impl Protocol {
    pub(super) fn lead(&mut self) {
        let first_index = self.log.last().index + 1;
        let wanted = self.log.voters().current.clone();
        let (followers, recent_commits) = (BTreeMap::new(), [0; 2]);
        self.role = Role::Leader(Leader {
            followers,
            first_index,
            read_round: 0,
            wanted,
            recent_commits,
            age_ticks: 0,
            heirs: BTreeSet::new(),
        });
        self.append(Content::Blank);
        self.enlist_followers();
    }

    /// Returns where the command will be if it commits in this term, or `None` if this node doesn't lead.
    pub fn propose(&mut self, command: bytes::Bytes) -> Option<Index> {
        matches!(self.role, Role::Leader(_)).then(|| self.append(Content::Command(command)))
    }

    /// Returns a round. Once [`Protocol::confirmed_read_round`] reaches it in the same term,
    /// [`Protocol::commit`] covers all that any leader had committed before this call.
    pub fn begin_read(&mut self) -> Option<u64> {
        let Role::Leader(leader) = &mut self.role else { return None };
        leader.read_round += 1;
        Some(leader.read_round)
    }

    pub fn confirmed_read_round(&self) -> u64 {
        match &self.role {
            Role::Leader(leader) if self.commit >= leader.first_index => {
                self.reached(leader, leader.read_round, |progress| progress.read_round_confirmed)
            }
            _ => 0,
        }
    }

    /// The leader's first entry, once it has committed.
    pub fn established_at(&self) -> Option<Index> {
        let Role::Leader(leader) = &self.role else { return None };
        (self.commit >= leader.first_index).then_some(leader.first_index)
    }

    /// The nodes that are known to have synced the log up to `index`, or `None` if this node doesn't lead.
    pub fn holders_of(&self, index: Index) -> Option<BTreeSet<NodeId>> {
        let Role::Leader(leader) = &self.role else { return None };
        let others = leader.followers.iter().map(|(&node, progress)| (node, progress.matched));
        let all = others.chain([(self.me, self.saving.synced)]);
        Some(all.filter(|&(_, synced)| synced >= index).map(|(node, _)| node).collect())
    }

    /// Moves towards these voters, for as long as this node leads.
    pub fn want_voters(&mut self, wanted: Members) {
        if let Role::Leader(leader) = &mut self.role {
            leader.wanted = if wanted.is_empty() { self.log.voters().current.clone() } else { wanted };
            self.enlist_followers();
            self.change_voters();
        }
    }

    fn append(&mut self, content: Content) -> Index {
        let index = self.log.push(Entry { term: self.term(), content });
        self.saving.log_changed(index);
        index
    }

    fn enlist_followers(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let voters = self.log.voters();
        // Dismissed voters are kept until they have been sent the entry that says so, or fall silent.
        let dismissal = self.log.voters_index();
        leader.followers.retain(|node, progress| {
            let is_owed_news =
                progress.commit_sent < dismissal && progress.ticks_since_answer < ISOLATION_TICKS;
            voters.contains(*node) || leader.wanted.contains_key(node) || is_owed_news
        });
        for node in voters.nodes().chain(leader.wanted.keys().copied()).filter(|&node| node != self.me) {
            let cursor = Cursor::at(self.log.last().index);
            leader.followers.entry(node).or_insert_with(|| Progress { cursor, ..Progress::default() });
        }
    }

    fn reached(&self, leader: &Leader, mine: u64, theirs: impl Fn(&Progress) -> u64) -> u64 {
        let counted = |node| leader.followers.get(&node).filter(|_| !self.pledges.shuns(node));
        let value = |node| if node == self.me { mine } else { counted(node).map_or(0, &theirs) };
        self.log.voters().reached(value)
    }

    pub(super) fn tick_leader(&mut self) {
        let is_term_saved = self.saving.is_standing_saved();
        let Role::Leader(leader) = &mut self.role else { return };
        leader.age_ticks = leader.age_ticks.wrapping_add(1);
        if leader.age_ticks.is_multiple_of(LAG_TICKS) {
            leader.recent_commits = [leader.recent_commits[1], self.commit];
        }
        for progress in leader.followers.values_mut() {
            progress.ticks_since_beat += 1;
            progress.ticks_since_answer = progress.ticks_since_answer.saturating_add(is_term_saved.into());
            for lane in [&mut progress.appends, &mut progress.beats] {
                if *lane == Lane::Resting {
                    *lane = Lane::Free;
                }
            }
        }
        let Role::Leader(leader) = &self.role else { return };
        if self.reached(leader, 1, |progress| (progress.ticks_since_answer < ISOLATION_TICKS).into()) == 0 {
            return self.follow(None);
        }
        self.enlist_followers();
        self.note_bare_quorum();
        self.pledge_if_leaving();
    }

    pub(super) fn note_bare_quorum(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        let is_present =
            |node: &NodeId| *node == self.me || leader.followers.get(node).is_some_and(Progress::is_present);
        let (voters, absent): (BTreeSet<_>, BTreeSet<_>) = self.log.voters().nodes().partition(is_present);
        let is_bare = voters.len() == absent.len() + 1 && !absent.is_empty();
        self.pledges.bare_quorum =
            (is_bare && self.commit >= leader.first_index && self.are_voters_settled()).then_some(voters);
    }

    pub(super) fn replicate(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let (last, commit) = (self.log.last().index, self.commit);
        let mut calls = Vec::new();
        for (&node, progress) in &mut leader.followers {
            // A follower that answers nothing is spared the cost of encoding entries until it answers a beat.
            if progress.appends == Lane::Free
                && progress.matched < last
                && progress.ticks_since_answer < ISOLATION_TICKS
            {
                progress.appends = Lane::Busy;
                if progress.matched >= commit {
                    progress.commit_sent = commit;
                }
                let piece = Piece::of(&self.log, progress.cursor, last, commit);
                calls.push((node, Purpose::Append, Request::Append(piece)));
            }
            // While an append is under way, news of a commit waits: the next append most likely brings it.
            let has_commit_news = progress.commit_sent < commit && progress.appends != Lane::Busy;
            let has_news = has_commit_news || progress.read_round_sent < leader.read_round;
            if progress.beats == Lane::Free && (has_news || progress.ticks_since_beat >= BEAT_TICKS) {
                (progress.beats, progress.ticks_since_beat) = (Lane::Busy, 0);
                (progress.commit_sent, progress.read_round_sent) = (commit, leader.read_round);
                let commit = self.log.id_at(commit).expect("the log reaches back to the commit");
                let beat = Request::Beat { commit, bare_quorum: self.pledges.bare_quorum.clone() };
                calls.push((node, Purpose::Beat { read_round: leader.read_round }, beat));
            }
        }
        for (node, purpose, request) in calls {
            self.call(node, purpose, request);
        }
    }

    fn progress(&mut self, node: NodeId) -> Option<&mut Progress> {
        let Role::Leader(leader) = &mut self.role else { return None };
        leader.followers.get_mut(&node)
    }

    pub(super) fn handle_beaten(&mut self, from: NodeId, read_round: u64, response: Option<Response>) {
        let Some(progress) = self.progress(from) else { return };
        progress.was_beat_answered = matches!(response, Some(Response::Yes));
        if !progress.was_beat_answered {
            progress.beats = Lane::Resting;
            return;
        }
        (progress.beats, progress.ticks_since_answer) = (Lane::Free, 0);
        progress.read_round_confirmed = progress.read_round_confirmed.max(read_round);
    }

    pub(super) fn handle_appended(&mut self, from: NodeId, response: Option<Response>) {
        let last = self.log.last().index;
        let Some(progress) = self.progress(from) else { return };
        progress.appends = Lane::Free;
        match response {
            Some(Response::Matched(index)) if index <= last => {
                progress.matched = progress.matched.max(index);
                progress.cursor = Cursor::at(progress.matched + 1);
                self.advance_commit();
            }
            Some(Response::Resume(cursor)) if cursor != progress.cursor => progress.cursor = cursor,
            _ => progress.appends = Lane::Resting,
        }
    }

    pub(super) fn advance_commit(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        let reached = self.reached(leader, self.saving.synced, |progress| progress.matched);
        // An entry of an earlier term can be overwritten even when a quorum holds it.
        if reached >= leader.first_index {
            self.commit = self.commit.max(reached);
            self.change_voters();
        }
    }

    /// Takes the next step from the current voters to the wanted ones, if the last step has committed.
    fn change_voters(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        if self.commit < self.log.voters_index().max(leader.first_index) {
            return;
        }
        let voters = self.log.voters();
        let needed = leader.recent_commits[0].max(leader.first_index);
        let is_ready = |node: &NodeId| {
            let has_caught_up = |progress: &Progress| progress.matched >= needed;
            *node == self.me
                || voters.contains(*node)
                || leader.followers.get(node).is_some_and(has_caught_up)
        };
        let next = if voters.is_changing() {
            Voters::settled(voters.current.clone())
        } else if !voters.contains(self.me) {
            return self.follow(None);
        } else if leader.wanted != voters.current && leader.wanted.keys().all(is_ready) {
            Arc::new(Voters { current: leader.wanted.clone(), outgoing: voters.current.clone() })
        } else {
            return;
        };
        self.append(Content::Voters(next));
    }
}
