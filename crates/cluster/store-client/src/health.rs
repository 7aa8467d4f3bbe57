//! What a reader has learned about the nodes, and when it is worth asking others for a piece that is late.
//!
//! Asking others (a hedge) costs up to `k` times the bytes and seeks. That helps if one node lags its peers, and does
//! harm if the link or all the disks are busy. So a piece is late only by the measure of what other nodes have just
//! done, and hedges are paid for from a small share of what has been read.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use cairn_core::NodeId;
use cairn_ledger::ClusterMap;
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long reads go round a node that failed or lagged. Trying it again costs one hedge.
const SUSPICION: Duration = Duration::from_secs(5);
/// Ordinary seeks and scheduling stay below this.
const SHORTEST_HEDGE: Duration = Duration::from_millis(100);
/// A piece that has been late for twice its allowance and this much more is hedged whatever that costs.
const HOPELESS_AFTER: Duration = Duration::from_secs(2);
/// How many of the latest answers set the measure.
const SAMPLES: usize = 64;
/// A quicker answer may have been a burst that the link can't keep up, and a smaller one says nothing of its rate.
const SHORTEST_SAMPLE: Duration = Duration::from_millis(40);
const SMALLEST_SAMPLE_BYTES: usize = 16 << 10;
/// What is assumed before any node has answered.
const FIRST_SAMPLE: Sample =
    Sample { node: NodeId(0), took: Duration::from_millis(250), bytes_meanwhile: 64 << 10 };
/// Each byte read earns this fraction of a byte for hedges.
const BUDGET_DIVISOR: usize = 32;
const FIRST_BUDGET_BYTES: i64 = 512 << 10;
const MOST_BUDGET_BYTES: i64 = 32 << 20;
/// A piece costs a seek however small it is.
const LEAST_PIECE_BYTES: usize = 64 << 10;

pub struct Health(Mutex<Known>);

struct Known {
    failed: BTreeMap<NodeId, Instant>,
    /// Nodes that lost to a hedge, and answered nothing meanwhile. Reads go round them while the budget lasts.
    lagging: BTreeMap<NodeId, Instant>,
    last_answers: BTreeMap<NodeId, Instant>,
    samples: VecDeque<Sample>,
    /// From all nodes together, since they may share the reader's link.
    awaited_bytes: usize,
    awaited_requests: BTreeMap<NodeId, usize>,
    received_bytes: usize,
    budget_bytes: i64,
}

#[derive(Clone, Copy)]
struct Sample {
    node: NodeId,
    took: Duration,
    /// What arrived from all nodes in that time.
    bytes_meanwhile: usize,
}

/// A request that is on its way.
pub struct Awaited<'a> {
    health: &'a Health,
    node: NodeId,
    bytes: usize,
    began: Instant,
    received_before: usize,
}

impl Default for Health {
    fn default() -> Self {
        Self(Mutex::new(Known {
            failed: BTreeMap::new(),
            lagging: BTreeMap::new(),
            last_answers: BTreeMap::new(),
            samples: VecDeque::new(),
            awaited_bytes: 0,
            awaited_requests: BTreeMap::new(),
            received_bytes: 0,
            budget_bytes: FIRST_BUDGET_BYTES,
        }))
    }
}

impl Health {
    pub fn is_suspect(&self, map: &ClusterMap, node: NodeId) -> bool {
        let known = self.0.lock();
        !map.node(node).is_some_and(|node| node.up && node.slow.is_none())
            || is_recent(&known.failed, node)
            || (is_recent(&known.lagging, node) && known.budget_bytes > 0)
    }

    pub fn suspect(&self, node: NodeId) {
        self.0.lock().failed.insert(node, Instant::now());
    }

    /// How many requests the node has yet to answer.
    pub fn awaited_from(&self, node: NodeId) -> usize {
        self.0.lock().awaited_requests.get(&node).copied().unwrap_or(0)
    }

    pub fn await_from(&self, node: NodeId, bytes: usize) -> Awaited<'_> {
        let mut known = self.0.lock();
        known.awaited_bytes += bytes;
        *known.awaited_requests.entry(node).or_default() += 1;
        Awaited { health: self, node, bytes, began: Instant::now(), received_before: known.received_bytes }
    }

    /// Whether to give up waiting for `nodes`, and ask for `pieces` others of `bytes` each. If so, it pays for them.
    pub fn may_hedge(&self, nodes: &[NodeId], asked: Instant, pieces: usize, bytes: usize) -> bool {
        let mut known = self.0.lock();
        let (allowance, cost) = (known.allowance(nodes), cost_of(pieces, bytes));
        let is_due = asked.elapsed() >= allowance && cost <= known.budget_bytes;
        if is_due {
            known.budget_bytes -= cost;
        }
        is_due || asked.elapsed() >= 2 * allowance + HOPELESS_AFTER
    }

    /// Notes that others were quicker than a node that was asked at `asked`. If it has served other pieces
    /// meanwhile, it is only busy.
    pub fn note_overtaken(&self, node: NodeId, asked: Instant) {
        let mut known = self.0.lock();
        if known.last_answers.get(&node).is_none_or(|&last| last <= asked) {
            let list = if asked.elapsed() >= HOPELESS_AFTER { &mut known.failed } else { &mut known.lagging };
            list.insert(node, Instant::now());
        }
    }

    /// Pays for `pieces` more than were wanted, if they were read to go round one of `nodes` that merely lags.
    pub fn note_detour(&self, mut nodes: impl Iterator<Item = NodeId>, pieces: usize, bytes: usize) {
        let mut known = self.0.lock();
        if nodes.any(|node| is_recent(&known.lagging, node) && !is_recent(&known.failed, node)) {
            known.budget_bytes -= (pieces * bytes) as i64;
        }
    }
}

impl Known {
    /// How long a healthy node may take: well over what any of its peers has needed of late, and the time for
    /// all that is awaited to cross the link.
    fn allowance(&self, nodes: &[NodeId]) -> Duration {
        let all = if self.samples.is_empty() { &VecDeque::from([FIRST_SAMPLE]) } else { &self.samples };
        let peers = all.iter().filter(|sample| !nodes.contains(&sample.node));
        let took = |sample: &Sample| sample.took;
        let slowest = peers.map(took).max().or(all.iter().map(took).max());
        let crossing = all.iter().map(|sample| {
            let share = self.awaited_bytes as f64 / sample.bytes_meanwhile.max(SMALLEST_SAMPLE_BYTES) as f64;
            sample.took.max(SHORTEST_SAMPLE).mul_f64(share)
        });
        SHORTEST_HEDGE + 4 * slowest.unwrap_or_default() + 2 * crossing.min().unwrap_or_default()
    }
}

impl Awaited<'_> {
    pub fn note_answered(self) {
        let mut known = self.health.0.lock();
        known.received_bytes += self.bytes;
        let bytes_meanwhile = known.received_bytes - self.received_before;
        if known.samples.len() == SAMPLES {
            known.samples.pop_front();
        }
        known.samples.push_back(Sample { node: self.node, took: self.began.elapsed(), bytes_meanwhile });
        known.last_answers.insert(self.node, Instant::now());
        let earned = cost_of(1, self.bytes) / BUDGET_DIVISOR as i64;
        known.budget_bytes = (known.budget_bytes + earned).min(MOST_BUDGET_BYTES);
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let mut known = self.health.0.lock();
        known.awaited_bytes -= self.bytes;
        *known.awaited_requests.entry(self.node).or_default() -= 1;
    }
}

fn cost_of(pieces: usize, bytes: usize) -> i64 {
    (pieces * bytes.max(LEAST_PIECE_BYTES)) as i64
}

fn is_recent(times: &BTreeMap<NodeId, Instant>, node: NodeId) -> bool {
    times.get(&node).is_some_and(|since| since.elapsed() < SUSPICION)
}
