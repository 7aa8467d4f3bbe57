//! What a leader has heard from writers and nodes. None of it is in the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{NodeId, Position, WriterId};
use cairn_ledger::{Ledger, Role, Settings, messages::NodeReport, slowness::Judge};

use cairn_ledger::admission::Activity;

use tokio::time::Instant;

use crate::queue::Queue;

/// A backup that the admin has stopped gets this long for its last checkpoint.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
/// After the leader was out of touch or has changed, every writer has this many heartbeats' time to be heard.
const HEARTBEATS_OF_GRACE: u32 = 3;

/// A reader of a forgotten snapshot is kept for so many leases. Other readers can pin their snapshots again after an
/// eviction, but this one's may be collected meanwhile.
const LEASES_OF_A_LAST_READER: u32 = 15;

/// The writers that have missed heartbeats, each with what is left of its lease.
pub type Overdue = Vec<(WriterId, Duration)>;

/// A node that lacks commits, and has applied none for this long, counts as failed. It is enough to fetch a large state.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(30);

const SILENCE_MEMORY: Duration = Duration::from_secs(20);

/// Its clock stands still while the leader stalls, so a stall neither expires a lease nor lengthens it.
#[derive(Default)]
pub struct Liveness {
    now: Duration,
    deadlines: BTreeMap<WriterId, Deadline>,
    nodes: BTreeMap<NodeId, Heard>,
    /// When the leader last gave everyone the benefit of the doubt.
    amnesty: Duration,
    pub activities: BTreeMap<WriterId, Activity>,
    /// The writers that have yet to be told that others wait for their claims.
    pub contended: BTreeSet<WriterId>,
    /// The closed writers whose salvage a backup has waited for in vain. It may take until a dead node returns.
    pub stuck_salvages: BTreeSet<WriterId>,
    /// The silent nodes that the admin is giving up, and until when the others are told so.
    pub given_up: BTreeMap<NodeId, Instant>,
    pub queue: Queue,
    pub judge: Judge,
}

struct Deadline {
    at: Duration,
    is_doubted: bool,
}

struct Heard {
    at: Duration,
    /// By the clock that runs on while the leader stalls.
    received: Instant,
    report: NodeReport,
    /// When it last had all the leader's commits, or had applied more of them.
    followed: Duration,
    /// The node has failed to answer since.
    is_outdated: bool,
    /// Its longest silence within [`SILENCE_MEMORY`], and when that ended.
    longest_silence: (Duration, Duration),
}

impl Liveness {
    /// Takes over from an earlier leader. Otherwise no lease would run out while leaders keep changing.
    pub fn after(overdue: &Overdue, settings: &Settings) -> Self {
        let mut liveness = Self::default();
        overdue.iter().for_each(|&(writer, left)| liveness.renew(writer, left.min(settings.lease)));
        liveness.forgive(settings);
        liveness
    }

    pub fn overdue(&self, settings: &Settings) -> Overdue {
        let left =
            self.deadlines.iter().map(|(&writer, deadline)| (writer, deadline.at.saturating_sub(self.now)));
        left.filter(|&(_, left)| left + settings.heartbeat_interval() * 2 < settings.lease).collect()
    }

    pub fn advance(&mut self, by: Duration) {
        self.now += by;
    }

    /// Gives every writer and every node a new chance to be heard.
    pub fn forgive(&mut self, settings: &Settings) {
        self.forgive_writers(settings);
        self.amnesty = self.now;
    }

    pub fn forgive_writers(&mut self, settings: &Settings) {
        let least = self.now + settings.heartbeat_interval() * HEARTBEATS_OF_GRACE;
        self.deadlines.values_mut().for_each(|deadline| deadline.at = deadline.at.max(least));
    }

    pub fn renew(&mut self, writer: WriterId, lease: Duration) {
        self.deadlines.insert(writer, Deadline { at: self.now + lease, is_doubted: false });
    }

    /// Lets the writer's lease run out `within` this time, unless it is renewed.
    pub fn doubt(&mut self, writer: WriterId, within: Duration) {
        let at = self.now + within;
        let at = self.deadlines.get(&writer).map_or(at, |deadline| deadline.at.min(at));
        self.deadlines.insert(writer, Deadline { at, is_doubted: true });
    }

    /// How long ago the writer last renewed its lease, or had the chance to. A doubted one counts as long silent.
    pub fn writer_silence(&self, writer: WriterId, lease: Duration) -> Duration {
        let Some(deadline) = self.deadlines.get(&writer) else { return Duration::ZERO };
        (self.now + lease).saturating_sub(deadline.at).min(self.now - self.amnesty)
    }

    pub fn is_doubted(&self, writer: WriterId) -> bool {
        self.deadlines.get(&writer).is_some_and(|deadline| deadline.is_doubted)
    }

    /// The open writers whose leases have run out. A writer's first lease begins when this first sees it.
    pub fn expired(&mut self, ledger: &Ledger) -> Vec<WriterId> {
        self.deadlines.retain(|&writer, _| ledger.writer(writer).is_some());
        self.stuck_salvages.retain(|&writer| ledger.writer(writer).is_some());
        self.contended.retain(|&writer| ledger.writer(writer).is_some());
        self.activities.retain(|&writer, _| ledger.writer(writer).is_some());
        for writer in ledger.running_backups().filter(|writer| ledger.is_stopped(writer.id)) {
            self.doubt(writer.id, STOP_PATIENCE);
        }
        let (now, lease) = (self.now, ledger.settings().lease);
        let first = || Deadline { at: now + lease, is_doubted: false };
        let respite = |role, pinned| match (role, pinned) {
            // After an erasure it pins a former version, though its snapshot is listed.
            (Role::Reader { .. }, Some(id)) if ledger.snapshots().get(id).is_none() => {
                lease * (LEASES_OF_A_LAST_READER - 1)
            }
            _ => Duration::ZERO,
        };
        let open = ledger.writers().filter(|writer| writer.closed.is_none());
        open.filter(|writer| {
            self.deadlines.entry(writer.id).or_insert_with(first).at + respite(writer.role, writer.parent)
                < now
        })
        .map(|writer| writer.id)
        .collect()
    }

    /// A report that others have overtaken is passed over. It might call a node full that no longer is.
    pub fn hear(&mut self, node: NodeId, mut report: NodeReport, leaders_position: Position) {
        if self.nodes.get(&node).is_none_or(|heard| heard.report.position <= report.position) {
            self.judge.hear(node, &report.readings);
            let (at, received) = (self.now, Instant::now());
            let earlier = self.nodes.get(&node).map(|heard| heard.longest_silence);
            let earlier = earlier.filter(|&(_, ended)| at - ended < SILENCE_MEMORY).unwrap_or_default();
            let longest_silence = earlier.max((self.silence(node), at));
            let stands_still = |heard: &&Heard| {
                heard.report.position == report.position && report.position < leaders_position
            };
            let followed = self.nodes.get(&node).filter(stands_still).map_or(at, |heard| heard.followed);
            if at - followed > LONGEST_STANDSTILL {
                report.log_failure.get_or_insert_with(|| "it has stopped following the ledger".into());
            }
            self.nodes
                .insert(node, Heard { at, received, report, followed, is_outdated: false, longest_silence });
        }
    }

    /// How long most other nodes have lately been silent, and then spoken. Full links lose reports too.
    pub fn usual_silence(&self, node: NodeId) -> Duration {
        let others = self.nodes.iter().filter(|(other, _)| **other != node);
        let mut silences = Vec::from_iter(others.map(|(_, heard)| heard.longest_silence.0));
        silences.sort_unstable();
        silences.get(silences.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Stops going by the node's last report, though it is too soon to mark it down.
    pub fn miss(&mut self, node: NodeId) {
        self.nodes.entry(node).and_modify(|heard| heard.is_outdated = true);
    }

    /// How long the node has failed to report while this leader listened.
    pub fn silence(&self, node: NodeId) -> Duration {
        self.now - self.nodes.get(&node).map_or(self.amnesty, |heard| heard.at.max(self.amnesty))
    }

    pub fn last_report(&self, node: NodeId) -> Option<&NodeReport> {
        self.nodes.get(&node).map(|heard| &heard.report)
    }

    /// For news. A stall is no node's fault, but what was reported before it may no longer be true.
    pub fn recent_report(&self, node: NodeId, within: Duration) -> Option<&NodeReport> {
        self.report(node, within).filter(|_| self.nodes[&node].received.elapsed() <= within)
    }

    pub fn report(&self, node: NodeId, within: Duration) -> Option<&NodeReport> {
        let is_current = |heard: &&Heard| !heard.is_outdated && self.now - heard.at <= within;
        self.nodes.get(&node).filter(is_current).map(|heard| &heard.report)
    }
}

#[tokio::test(start_paused = true)]
async fn a_report_from_before_a_stall_is_no_news_and_no_silence_either() {
    let (mut liveness, node, life) = (Liveness::default(), NodeId(1), Duration::from_secs(2));
    liveness.hear(node, NodeReport::default(), Position(0));
    assert!(liveness.recent_report(node, life).is_some());
    tokio::time::advance(3 * life).await;
    assert!(liveness.recent_report(node, life).is_none() && liveness.silence(node).is_zero());
}

#[tokio::test(start_paused = true)]
async fn the_usual_silence_is_that_of_most_other_nodes_of_late() {
    let (mut liveness, step) = (Liveness::default(), Duration::from_millis(250));
    let mut run = |steps: u32, late_nodes: u32| {
        for number in 1..=steps {
            liveness.advance(step);
            let heard = (1..=6).filter(|&node| node > late_nodes || number % 4 == 0);
            heard.for_each(|node| liveness.hear(NodeId(node), NodeReport::default(), Position(0)));
        }
        liveness.usual_silence(NodeId(1))
    };
    assert_eq!([run(8, 3), run(8, 4), run(40, 0), run(60, 0)], [step, 4 * step, 4 * step, step]);
}
