//! Which nodes are slow, by comparison with their peers. No I/O, and no clock.
//!
//! It compares what a unit of work costs, and not how long requests wait, so load alone condemns nobody.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use cairn_core::NodeId;

use super::{Part, Readings, Total};
use crate::ClusterMap;

/// A cost is the mean over this time, in which a busy disk ends several batches.
const WINDOW: Duration = Duration::from_secs(4);
/// A part stands out if it costs this many times what most of its peers' do. A restore or a rescue may take half of a disk.
const FACTOR: f64 = 4.0;
/// Where every node is somewhat late, chance and small differences in work make one of them ten or twenty times as late.
const PROCESSOR_FACTOR: f64 = 24.0;
/// A node that wakes this many seconds late is as late in noticing what its other parts have done.
const BLURRING_LATENESS: f64 = 0.025;
/// A node is slow once a part has stood out for this much longer than it hasn't.
const PATIENCE: Duration = Duration::from_secs(4);
/// A node that is gone round gets too little work to show that it has recovered. So it is tried again after this time,
/// which doubles each time that it proves slow again.
const PROBATION: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: u32 = 4;
/// After this long without a verdict, the earlier ones are forgotten.
const CLEAN_RECORD: Duration = Duration::from_secs(3600);
/// A node that uses less than this share of a core is idle.
const IDLE_CORES: f64 = 0.005;
const MIB: u64 = 1 << 20;

impl Part {
    /// Below this many seconds for a unit of work, a part is quick enough however quick the others are.
    fn harmless_cost(self) -> f64 {
        match self {
            Self::Processor => 0.05,
            Self::Link => 0.08,
            Self::Disks => 0.025,
            Self::Ssd => 0.002,
        }
    }

    fn stands_out(self, cost: f64, usual_cost: f64) -> bool {
        let factor = if self == Self::Processor { PROCESSOR_FACTOR } else { FACTOR };
        cost > self.harmless_cost().max(factor * usual_cost)
    }

    fn unit(self) -> u64 {
        if matches!(self, Self::Link | Self::Disks) { MIB } else { 1 }
    }
}

/// How a part has done in the last [`WINDOW`].
#[derive(Clone, Copy, Default)]
struct Pace {
    /// Seconds for a unit of work. An idle part keeps its last.
    cost: Option<f64>,
    /// The share of the time in which work waited for it.
    load: f64,
    /// Units a second, now and at its best.
    rate: f64,
    best_rate: f64,
}

#[derive(Default)]
struct Record {
    readings: VecDeque<Readings>,
    paces: [Pace; Part::ALL.len()],
    /// How many cores it has used in the last [`WINDOW`].
    cores_used: f64,
    /// Readings have come since the last judgement, and cover this much time.
    unjudged: Duration,
    suspicion: Duration,
    /// When it last stood out while it was condemned.
    last_slow: Option<Duration>,
    verdicts: u32,
}

#[derive(Default)]
pub struct Judge(BTreeMap<NodeId, Record>);

impl Judge {
    pub fn hear(&mut self, node: NodeId, now: &Readings) {
        let record = self.0.entry(node).or_default();
        let last = record.readings.back().map_or(now.uptime, |last| last.uptime);
        if now.uptime < last {
            // It has restarted, or this report was overtaken.
            record.readings.clear();
        } else if now.uptime < last + WINDOW / 32 && !record.readings.is_empty() {
            return;
        }
        // One long stall is an outage, and counts for little here.
        record.unjudged += now.uptime.saturating_sub(last).min(PATIENCE / 4);
        record.readings.push_back(now.clone());
        while record.readings.get(1).is_some_and(|next| now.uptime - next.uptime >= WINDOW) {
            record.readings.pop_front();
        }
        let first = &record.readings[0];
        let span = (now.uptime - first.uptime).max(WINDOW / 4).as_secs_f64();
        record.cores_used = now.processor_time.saturating_sub(first.processor_time).as_secs_f64() / span;
        for (((part, pace), now), first) in
            Part::ALL.iter().zip(&mut record.paces).zip(&now.totals).zip(&first.totals)
        {
            let time = now.time.saturating_sub(first.time).as_secs_f64();
            let work = now.work.saturating_sub(first.work) as f64 / part.unit() as f64;
            (pace.load, pace.rate) = (time / span, work / span);
            pace.best_rate = pace.best_rate.max(pace.rate);
            if work >= 1.0 || pace.load > 0.5 {
                pace.cost = Some(time / work.max(1.0));
            }
        }
    }

    /// The nodes whose verdict in the map should change, each with its new one. `now` never goes back.
    pub fn judge(&mut self, map: &ClusterMap, now: Duration) -> Vec<(NodeId, Option<Part>)> {
        let nodes: Vec<NodeId> = map.members().filter(|node| node.up).map(|node| node.id).collect();
        // Reads can go round only as many nodes as there is parity, and the rest must be able to carry the load.
        let quota = (nodes.len() / 4).min(map.settings.code.parity.into()).max(1);
        let mut outliers = BTreeMap::new();
        for part in Part::ALL.into_iter().rev() {
            let found = self.outliers(part, &nodes);
            // When many stand out, the cause is one that they share, such as a distant host or a switch.
            if found.len() <= quota {
                outliers.extend(found.into_iter().map(|node| (node, part)));
            }
        }
        let mut room =
            quota.saturating_sub(map.members().filter(|node| node.up && node.slow.is_some()).count());
        let mut changes = Vec::new();
        for node in map.members() {
            let (record, outlier) = (self.0.entry(node.id).or_default(), outliers.get(&node.id).copied());
            let time = std::mem::take(&mut record.unjudged);
            record.suspicion = match outlier {
                Some(_) => (record.suspicion + time).min(PATIENCE),
                None => record.suspicion.saturating_sub(time),
            };
            if node.slow.is_some() {
                if record.last_slow.is_none() || (outlier.is_some() && !time.is_zero()) {
                    record.last_slow = Some(now);
                }
                let probation = PROBATION * (1 << record.verdicts.saturating_sub(1).min(MOST_DOUBLINGS));
                if record.last_slow.is_some_and(|last| now - last >= probation) {
                    changes.push((node.id, None));
                }
            } else if outlier.is_some() && record.suspicion == PATIENCE && room > 0 {
                // The same verdict may be asked for again before the map shows it.
                record.verdicts = match record.last_slow.replace(now).map(|last| now - last) {
                    Some(since) if since < PROBATION => record.verdicts,
                    Some(since) if since < CLEAN_RECORD => record.verdicts + 1,
                    _ => 1,
                };
                room -= 1;
                changes.push((node.id, outlier));
            }
        }
        changes
    }

    /// The nodes whose `part` holds work up, and costs far more than most do.
    fn outliers(&self, part: Part, nodes: &[NodeId]) -> Vec<NodeId> {
        let paces = || nodes.iter().filter_map(|node| Some((*node, self.0.get(node)?.paces[part as usize])));
        let usual_cost = match median(paces().filter_map(|(_, pace)| pace.cost)) {
            Some(cost) => cost,
            // A small index is asked on one or two nodes only.
            None if part == Part::Ssd => 0.0,
            None => return Vec::new(),
        };
        let usual_best_rate = median(paces().map(|(_, pace)| pace.best_rate)).unwrap_or(0.0);
        let usual_cores = median(paces().map(|(node, _)| self.0[&node].cores_used)).unwrap_or(0.0);
        let stands_out = |node: &NodeId, pace: &Pace| {
            let lateness = self.0[node].paces[Part::Processor as usize].cost.unwrap_or(0.0);
            let holds_work_up = match part {
                // A node that does more than the others, as the leader does, waits for its own work. So would the next.
                Part::Processor => self.0[node].cores_used <= IDLE_CORES.max(1.5 * usual_cores),
                _ if lateness > BLURRING_LATENESS => false,
                // Shards that share a link slow each other, so a sound link that is merely full has a high cost too.
                Part::Link => pace.load > 0.5 && 2.0 * pace.rate < usual_best_rate.max(pace.best_rate),
                Part::Disks | Part::Ssd => pace.load > 0.5,
            };
            holds_work_up && pace.cost.is_some_and(|cost| part.stands_out(cost, usual_cost))
        };
        paces().filter(|(node, pace)| stands_out(node, pace)).map(|(node, _)| node).collect()
    }
}

/// Which of one node's disks are slow, by what each has done lately.
pub(super) fn slow_disks(disks: &BTreeMap<u64, Total>) -> Vec<u64> {
    let cost = |disk: &Total| disk.time.as_secs_f64() * MIB as f64 / disk.work.max(MIB) as f64;
    let Some(usual_cost) = median(disks.values().map(cost)) else { return Vec::new() };
    let is_slow = |disk: &Total| disk.time >= PATIENCE && Part::Disks.stands_out(cost(disk), usual_cost);
    disks.iter().filter(|(_, disk)| is_slow(disk)).map(|(&id, _)| id).collect()
}

/// Of two values, neither is the usual one.
fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    (values.len() >= 3).then(|| values[values.len() / 2])
}
