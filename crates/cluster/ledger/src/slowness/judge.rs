//! Which nodes are slow, by comparison with their peers. No I/O, and no clock.
//!
//! It compares what a unit of work costs, and not how long requests wait, so load alone condemns nobody.
//!
//! There are two ways to a verdict. A part may stand out on average for some seconds. Or it may stand out in every report
//! for a *spell* that is far longer than its peers' spells. That takes only a second, unless the cluster is noisy.
//!
//! A node can't tell its own slow link from senders that are slow, or that wait for their timers after a loss. So the
//! readings only make a link a suspect, and it is named once it has also failed a [`Trial`].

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
/// A spell must last this many times as long as any that a sound peer has had lately.
const SPELL_FACTOR: u32 = 2;
const SPELL_MEMORY: Duration = Duration::from_secs(60);
/// A report that follows the last more closely than this is passed over.
const SHORTEST_STEP: Duration = Duration::from_millis(125);
/// A report counts for no more of a spell than this, so that one long stall isn't one.
const LONGEST_STEP: Duration = Duration::from_millis(300);
/// A link is in a spell while shards are arriving and it carries less than most links did as it began, divided by this. That counts only
/// if there is more than one at a time, since one may come from a slow host.
const SPELL_RATE_DIVISOR: f64 = 3.0;
const CROWDED_LINK: f64 = 1.5;
/// A link's trial sends what a shard usually moves in this time, within these bounds.
const TRIAL_SECONDS: f64 = 0.05;
const FEWEST_TRIAL_BYTES: u32 = 64 << 10;
pub const MOST_TRIAL_BYTES: u32 = 4 << 20;
/// A sound link passes within this time, even if it needs a handshake and loses a packet.
const SHORTEST_TRIAL: Duration = Duration::from_millis(400);
/// How long a trial's outcome stands. A link that passed is tried again sooner, since it is still suspected.
const FAILURE_STANDS: Duration = Duration::from_secs(1);
const PASS_STANDS: Duration = Duration::from_millis(500);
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

    /// Three reports, or four where one sound batch may fill three.
    fn shortest_spell(self) -> Duration {
        Duration::from_millis(if matches!(self, Self::Disks | Self::Ssd) { 950 } else { 700 })
    }

    fn unit(self) -> u64 {
        if matches!(self, Self::Link | Self::Disks) { MIB } else { 1 }
    }
}

/// How a part has done between two readings.
#[derive(Clone, Copy, Default)]
struct Pace {
    /// Seconds for a unit of work. An idle part has none.
    cost: Option<f64>,
    /// The share of the time in which work waited for it.
    load: f64,
    /// Units a second.
    rate: f64,
    /// How many cores the node used meanwhile, and how many seconds late it woke.
    cores_used: f64,
    lateness: f64,
}

impl Pace {
    fn between(first: &Readings, last: &Readings, part: Part, shortest: Duration) -> Self {
        let done = |part: Part| {
            let total = |readings: &Readings| readings.totals.get(part as usize).copied().unwrap_or_default();
            let (first, last) = (total(first), total(last));
            let work = last.work.saturating_sub(first.work) as f64 / part.unit() as f64;
            (last.time.saturating_sub(first.time).as_secs_f64(), work)
        };
        let span = last.uptime.saturating_sub(first.uptime).max(shortest).as_secs_f64();
        let ((time, work), (late, wake_ups)) = (done(part), done(Part::Processor));
        Self {
            cost: (work >= 1.0 || time / span > 0.5).then(|| time / work.max(1.0)),
            load: time / span,
            rate: work / span,
            cores_used: last.processor_time.saturating_sub(first.processor_time).as_secs_f64() / span,
            lateness: late / wake_ups.max(1.0),
        }
    }
}

/// How most nodes' part does.
#[derive(Clone, Copy)]
struct Usual {
    cost: f64,
    best_rate: f64,
    cores_used: f64,
    rate_lately: f64,
    cores_used_lately: f64,
}

/// What is known of one part of one node.
#[derive(Default)]
struct Track {
    /// In the last [`WINDOW`]. An idle part keeps its last cost.
    pace: Pace,
    best_rate: f64,
    /// In the last quarter of that. When backups begin or end, the mean lags far behind.
    lately: Pace,
    spell: Option<Spell>,
    /// The longest spell within [`SPELL_MEMORY`], and the node's uptime then.
    longest_spell: (Duration, Duration),
}

struct Spell {
    start: Readings,
    /// How most nodes did then. Later they wait for this one, and are as slow.
    usual: Usual,
    length: Duration,
    load: f64,
}

impl Track {
    /// Whether the part holds work up at this pace, and costs far more than most do.
    fn stands_out(&self, part: Part, pace: Pace, usual: Usual) -> bool {
        let holds_work_up = match part {
            // A node that does more than the others, as the leader does, waits for its own work. So would the next.
            Part::Processor => pace.cores_used <= IDLE_CORES.max(1.5 * usual.cores_used),
            _ if pace.lateness > BLURRING_LATENESS => false,
            // Shards that share a link slow each other, so a sound link that is merely full has a high cost too.
            Part::Link => pace.load > 0.5 && 2.0 * pace.rate < usual.best_rate.max(self.best_rate),
            // A disk that runs out of work now and then is keeping up, whatever that costs it.
            Part::Disks => pace.load > 0.9,
            Part::Ssd => pace.load > 0.5,
        };
        holds_work_up && pace.cost.is_some_and(|cost| part.stands_out(cost, usual.cost))
    }

    fn follow_spell(&mut self, part: Part, last: &Readings, now: &Readings, usual: Option<Usual>) {
        let since = |first| Pace::between(first, now, part, SHORTEST_STEP);
        let (step, took) = (since(last), now.uptime - last.uptime);
        let new = usual.map(|usual| Spell { start: last.clone(), usual, length: Duration::ZERO, load: 0.0 });
        let Some(Spell { start, usual, length, .. }) = self.spell.take().or(new) else { return };
        // A disk's work is counted when a batch ends, so only the whole spell's cost means anything.
        let whole = Pace::between(&start, now, part, SHORTEST_STEP);
        let whole = Pace { lateness: whole.lateness.max(self.pace.lateness), ..whole };
        let goes_on = match part {
            // A report may leave just before a wake-up is noted. A node that is late, but gets more done than the others,
            // has met a burst of work.
            Part::Processor => {
                (step.lateness > BLURRING_LATENESS || step.rate == 0.0 || took > LONGEST_STEP)
                    && whole.cores_used <= IDLE_CORES.max(usual.cores_used_lately)
                    && whole.cost.is_some_and(|cost| part.stands_out(cost, usual.cost))
            }
            // A link that drops packets leaves most of its senders waiting for their timers, and its cost rises only slowly.
            Part::Link => {
                step.load > 0.5
                    && whole.lateness <= BLURRING_LATENESS
                    && whole.cost > Some(part.harmless_cost())
                    && SPELL_RATE_DIVISOR * step.rate < usual.rate_lately
            }
            Part::Disks | Part::Ssd => step.load > 0.5 && self.stands_out(part, whole, usual),
        };
        if goes_on {
            let steps = match part {
                // A starved node's reports get lost, so each time that it woke counts as one.
                Part::Processor => (step.rate * took.as_secs_f64()).round() as u32,
                // So do those that cross a slow link. A link that had only stalled passes its trial.
                Part::Link => u32::MAX,
                Part::Disks | Part::Ssd => 1,
            };
            let length = length + took.min(LONGEST_STEP.saturating_mul(steps.max(1)));
            self.spell = Some(Spell { start, usual, length, load: whole.load });
        }
        let length = self.spell.as_ref().map_or(Duration::ZERO, |spell| spell.length);
        if length >= self.longest_spell.0 || now.uptime.abs_diff(self.longest_spell.1) > SPELL_MEMORY {
            self.longest_spell = (length, now.uptime);
        }
    }
}

#[derive(Default)]
struct Record {
    readings: VecDeque<Readings>,
    tracks: [Track; Part::ALL.len()],
    /// Readings have come since the last judgement, and cover this much time.
    unjudged: Duration,
    suspicion: Duration,
    /// When it last stood out while it was condemned.
    last_slow: Option<Duration>,
    verdicts: u32,
    /// Whether its link failed its last trial, and until when that stands.
    trial: (bool, Duration),
}

/// The leader sends the same bytes over a suspected link and over the least crowded one, at the same moment.
#[derive(Clone, Copy, Debug)]
pub struct Trial {
    pub suspect: NodeId,
    pub control: NodeId,
    pub bytes: u32,
}

impl Trial {
    /// The suspect fails unless it has the bytes within this time.
    pub fn limit(control_took: Duration) -> Duration {
        control_took.mul_f64(FACTOR).max(SHORTEST_TRIAL)
    }
}

#[derive(Default)]
pub struct Judge {
    records: BTreeMap<NodeId, Record>,
    /// For each part, as of the last judgement.
    usual: [Option<Usual>; Part::ALL.len()],
}

impl Judge {
    pub fn hear(&mut self, node: NodeId, now: &Readings) {
        let record = self.records.entry(node).or_default();
        let last = record.readings.back().map_or(now.uptime, |last| last.uptime);
        if now.uptime < last {
            // It has restarted, or this report was overtaken.
            record.readings.clear();
            record.tracks.iter_mut().for_each(|track| track.spell = None);
        } else if now.uptime - last < SHORTEST_STEP && !record.readings.is_empty() {
            return;
        }
        // One long stall is an outage, and counts for little here.
        record.unjudged += now.uptime.saturating_sub(last).min(PATIENCE / 4);
        let last = record.readings.back().unwrap_or(now).clone();
        record.readings.push_back(now.clone());
        while record.readings.get(1).is_some_and(|next| now.uptime - next.uptime >= WINDOW) {
            record.readings.pop_front();
        }
        let lately = record.readings.iter().find(|it| now.uptime - it.uptime <= WINDOW / 4).unwrap_or(now);
        for ((part, track), usual) in Part::ALL.into_iter().zip(&mut record.tracks).zip(self.usual) {
            let pace = Pace::between(&record.readings[0], now, part, WINDOW / 4);
            track.pace = Pace { cost: pace.cost.or(track.pace.cost), ..pace };
            track.best_rate = track.best_rate.max(pace.rate);
            track.lately = Pace::between(lately, now, part, WINDOW / 4);
            track.follow_spell(part, &last, now, usual);
        }
    }

    /// The nodes whose verdict in the map should change, each with its new one. `now` never goes back.
    pub fn judge(&mut self, map: &ClusterMap, now: Duration) -> Vec<(NodeId, Option<Part>)> {
        let nodes: Vec<NodeId> = map.storage_nodes().filter(|node| node.up).map(|node| node.id).collect();
        // Reads can go round only as many nodes as there is parity, and the rest must be able to carry the load.
        let quota = (nodes.len() / 4).min(map.settings.code.parity.into()).max(1);
        let (mut outliers, mut lagging) = (BTreeMap::new(), BTreeMap::new());
        for part in Part::ALL.into_iter().rev() {
            let tracks =
                nodes.iter().filter_map(|&id| Some((id, &self.records.get(&id)?.tracks[part as usize])));
            let tracks: Vec<_> = tracks.collect();
            self.usual[part as usize] = usual(part, &tracks);
            let Some(usual) = self.usual[part as usize] else { continue };
            let found = Vec::from_iter(tracks.iter().filter(|(_, it)| it.stands_out(part, it.pace, usual)));
            // When many stand out, the cause is one that they share, such as a distant host or a switch.
            if found.len() <= quota {
                outliers.extend(found.into_iter().map(|&(node, _)| (node, part)));
            }
            lagging.extend(in_a_long_spell(part, &tracks, map).map(|node| (node, part)));
        }
        let mut room =
            quota.saturating_sub(map.storage_nodes().filter(|node| node.up && node.slow.is_some()).count());
        let mut changes = Vec::new();
        for node in map.storage_nodes() {
            let (record, outlier) =
                (self.records.entry(node.id).or_default(), outliers.get(&node.id).copied());
            let time = std::mem::take(&mut record.unjudged);
            record.suspicion = match outlier {
                Some(_) => (record.suspicion + time).min(PATIENCE),
                None => record.suspicion.saturating_sub(time),
            };
            let has_failed_trial = record.trial.0 && now < record.trial.1;
            let charges = [outlier.filter(|_| record.suspicion == PATIENCE), lagging.get(&node.id).copied()];
            let verdict = charges.into_iter().flatten().find(|&part| part != Part::Link || has_failed_trial);
            if node.slow.is_some() {
                if record.last_slow.is_none() || (outlier.is_some() && !time.is_zero()) {
                    record.last_slow = Some(now);
                }
                let probation = PROBATION * (1 << record.verdicts.saturating_sub(1).min(MOST_DOUBLINGS));
                if record.last_slow.is_some_and(|last| now - last >= probation) {
                    changes.push((node.id, None));
                }
            } else if verdict.is_some() && room > 0 {
                // The same verdict may be asked for again before the map shows it.
                record.verdicts = match record.last_slow.replace(now).map(|last| now - last) {
                    Some(since) if since < PROBATION => record.verdicts,
                    Some(since) if since < CLEAN_RECORD => record.verdicts + 1,
                    _ => 1,
                };
                room -= 1;
                changes.push((node.id, verdict));
            }
        }
        changes
    }

    /// The trial that is due, if any. It begins with a link's spell, so that it delays no verdict.
    pub fn next_trial(&self, map: &ClusterMap, leader: NodeId, now: Duration) -> Option<Trial> {
        let usual = self.usual[Part::Link as usize]?;
        let sound = map.storage_nodes().filter(|node| node.up && node.slow.is_none());
        let records = sound.filter_map(|node| Some((node.id, self.records.get(&node.id)?)));
        let mut links =
            Vec::from_iter(records.map(|(id, it)| (id, &it.tracks[Part::Link as usize], it.trial.1)));
        links.sort_by(|(_, one, _), (_, other, _)| one.lately.load.total_cmp(&other.lately.load));
        let &(suspect, ..) = links.iter().rfind(|&&(_, link, due)| {
            now >= due && (link.spell.is_some() || link.stands_out(Part::Link, link.pace, usual))
        })?;
        let &(control, ..) = links.iter().find(|&&(node, ..)| node != suspect && node != leader)?;
        let bytes = (TRIAL_SECONDS / usual.cost * MIB as f64) as u32;
        Some(Trial { suspect, control, bytes: bytes.clamp(FEWEST_TRIAL_BYTES, MOST_TRIAL_BYTES) })
    }

    pub fn note_trial(&mut self, suspect: NodeId, has_failed: bool, now: Duration) {
        let stands = if has_failed { FAILURE_STANDS } else { PASS_STANDS };
        self.records.entry(suspect).or_default().trial = (has_failed, now + stands);
    }
}

fn usual(part: Part, tracks: &[(NodeId, &Track)]) -> Option<Usual> {
    let of = |figure: fn(&Track) -> Option<f64>| median(tracks.iter().filter_map(|(_, track)| figure(track)));
    Some(Usual {
        // A small index is asked on one or two nodes only.
        cost: of(|track| track.pace.cost).or((part == Part::Ssd).then_some(0.0))?,
        best_rate: of(|track| Some(track.best_rate)).unwrap_or(0.0),
        cores_used: of(|track| Some(track.pace.cores_used)).unwrap_or(0.0),
        rate_lately: of(|track| Some(track.lately.rate)).unwrap_or(0.0),
        cores_used_lately: of(|track| Some(track.lately.cores_used)).unwrap_or(0.0),
    })
}

/// The node, if any, whose part is in a spell that no other node's comes near. Those that are slow already don't count.
fn in_a_long_spell(part: Part, tracks: &[(NodeId, &Track)], map: &ClusterMap) -> Option<NodeId> {
    let others = || tracks.iter().filter(|&&(node, _)| !map.is_slow(node));
    let spells = others().filter_map(|(node, track)| Some((*node, track.spell.as_ref()?)));
    let (node, spell) = spells.max_by_key(|(_, spell)| spell.length)?;
    let rival = others().filter(|(other, _)| *other != node).map(|(_, track)| track.longest_spell.0).max()?;
    let is_long = spell.length >= part.shortest_spell().max(rival * SPELL_FACTOR);
    (is_long && (part != Part::Link || spell.load >= CROWDED_LINK)).then_some(node)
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
