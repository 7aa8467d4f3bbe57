//! The leader's part: watches the list of segments and hands out jobs. All that it remembers is soft.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{ErrorKind, NodeId, ObjectId, Position, Result, SegmentRef};
use cairn_env::Backoff;
use cairn_ledger::{ClusterMap, Command, Ledger};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Consolidator, Job,
    plan::{self, GATHER_AFTER, MAX_INPUTS, NODE_ENTRIES},
};
use crate::{
    messages::Consolidate,
    segment::{in_lots, weight},
};

/// Planning reads the whole list, so the pause between plans grows with it. This keeps it to about 2% of a core.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const PAUSE_PER_SEGMENT: Duration = Duration::from_micros(4);
/// Each lane runs a job for every node. In a small cluster it runs one for every other core of a node, within
/// these bounds, as a job takes up to 300 MiB.
const FEWEST_JOBS: usize = 2;
const MOST_JOBS_FOR_CORES: usize = 6;
/// After a failure a job's inputs rest. The time doubles for as long as no job succeeds.
const REST: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(8));
/// A segment that was found sound isn't checked again for this long, so false reports can't tie it up.
const CLEARED_FOR: Duration = Duration::from_secs(10);

/// Jobs of one lane never wait for those of another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    Gather,
    Merge,
    Purge,
    /// Deltas and found packs, which take moments.
    Mend,
    /// Other segments, for which the headers of all packs may have to be read.
    Rebuild,
}

struct Ended {
    job: Job,
    lane: Lane,
    node: NodeId,
    planned: Position,
    outcome: Result<()>,
}

/// What planning reads from the ledger.
struct Situation {
    position: Position,
    map: ClusterMap,
    segments: Vec<SegmentRef>,
    unindexed: Vec<ObjectId>,
}

pub(super) struct Planner<'a> {
    consolidator: &'a Consolidator,
    jobs: FuturesUnordered<BoxFuture<'static, Ended>>,
    running: BTreeMap<Lane, usize>,
    load: BTreeMap<NodeId, usize>,
    /// The segments and packs that jobs are working on.
    busy: BTreeSet<ObjectId>,
    rest: Backoff,
    gather_at: Option<Instant>,
    last_retirement: Position,
    /// Segments that may have entries of packs that were retired after they were last looked at.
    unsampled: BTreeSet<ObjectId>,
    cleared: BTreeMap<ObjectId, Instant>,
}

/// Differs whenever there may be something new to plan.
fn stamp(ledger: &Ledger) -> impl PartialEq + use<> {
    let (segments, unindexed) = (ledger.segments(), ledger.packs().unindexed().next());
    (segments.count(), segments.last_swap(), ledger.last_retirement(), unindexed, ledger.map().version)
}

impl<'a> Planner<'a> {
    pub async fn run(consolidator: &'a Consolidator) {
        let mut planner = Self {
            consolidator,
            jobs: FuturesUnordered::new(),
            running: BTreeMap::new(),
            load: BTreeMap::new(),
            busy: BTreeSet::new(),
            rest: REST,
            gather_at: None,
            last_retirement: Position(0),
            unsampled: BTreeSet::new(),
            cleared: BTreeMap::new(),
        };
        loop {
            let seen = stamp(&consolidator.replica.read());
            let situation = planner.look();
            planner.plan(&situation);
            split_ranges(consolidator, &situation).await;
            sleep(SHORTEST_PAUSE + PAUSE_PER_SEGMENT * situation.segments.len() as u32).await;
            let gather_at = planner.gather_at.filter(|_| planner.has_room(Lane::Gather, &situation.map));
            tokio::select! {
                biased;
                Some(ended) = planner.jobs.next() => planner.finish(ended),
                () = consolidator.replica.until(|ledger| stamp(ledger) != seen) => {}
                () = consolidator.suspicion.notified() => {}
                () = sleep_until(gather_at.unwrap_or_else(Instant::now)), if gather_at.is_some() => {}
            }
            while let Some(Some(ended)) = planner.jobs.next().now_or_never() {
                planner.finish(ended);
            }
        }
    }

    fn look(&mut self) -> Situation {
        let ledger = self.consolidator.replica.read();
        let (segments, packs) = (ledger.segments(), ledger.packs());
        if std::mem::replace(&mut self.last_retirement, ledger.last_retirement()) != self.last_retirement {
            self.unsampled = segments.iter().filter(|s| s.level > 0).map(|s| s.object.id).collect();
        }
        self.unsampled.retain(|&id| segments.get(id).is_some());
        self.cleared.retain(|_, at| at.elapsed() < CLEARED_FOR);
        let is_open = |id: &ObjectId| segments.get(*id).is_some() && !self.cleared.contains_key(id);
        self.consolidator.suspects.lock().retain(is_open);
        Situation {
            position: ledger.position(),
            map: ledger.map().clone(),
            segments: segments.iter().copied().collect(),
            unindexed: packs.unindexed().collect(),
        }
    }

    fn plan(&mut self, situation: &Situation) {
        let suspects = self.consolidator.suspects.lock().clone();
        let free = situation.segments.iter().filter(|segment| !self.busy.contains(&segment.object.id));
        let (suspects, sound): (Vec<_>, Vec<_>) =
            free.partition(|s: &&SegmentRef| suspects.contains(&s.object.id));
        let by_level = |segments: Vec<SegmentRef>| -> (Vec<_>, Vec<_>) {
            segments.into_iter().partition(|s| s.level == 0)
        };

        let (suspect_deltas, suspect_others) = by_level(suspects);
        for (lane, suspects) in [(Lane::Mend, suspect_deltas), (Lane::Rebuild, suspect_others)] {
            self.start(situation, lane, suspects.chunks(MAX_INPUTS).map(|lot| Job::Rebuild(lot.to_vec())));
        }
        let unindexed: Vec<_> =
            situation.unindexed.iter().copied().filter(|id| !self.busy.contains(id)).collect();
        self.start(situation, Lane::Mend, unindexed.chunks(MAX_INPUTS).map(|lot| Job::Reindex(lot.to_vec())));

        let (deltas, mut others) = by_level(sound);
        let is_overdue = self.gather_at.is_some_and(|at| at <= Instant::now());
        self.start(situation, Lane::Gather, plan::gather(&deltas, plan::GATHER_DELTAS, is_overdue));
        let any_waits = deltas.iter().any(|delta| !self.busy.contains(&delta.object.id));
        self.gather_at = any_waits.then(|| self.gather_at.unwrap_or(Instant::now() + GATHER_AFTER));

        self.start(situation, Lane::Merge, plan::merge(others.iter().copied()));
        // A group of an earlier, wider code can't be dissolved while it holds a segment.
        let map = &situation.map;
        let is_behind = |segment: &&SegmentRef| {
            map.group(segment.object.group).is_some_and(|group| group.is_too_wide(map.settings.code))
                && !self.busy.contains(&segment.object.id)
        };
        let rewrites: Vec<_> = others.iter().filter(is_behind).map(|&s| Job::merge(&[s], s.range)).collect();
        self.start(situation, Lane::Purge, rewrites);
        others.retain(|segment| {
            self.unsampled.contains(&segment.object.id) && !self.busy.contains(&segment.object.id)
        });
        self.start(
            situation,
            Lane::Purge,
            in_lots(&others, NODE_ENTRIES).map(|lot| Job::Purge(lot.to_vec())),
        );
    }

    fn has_room(&self, lane: Lane, map: &ClusterMap) -> bool {
        let for_cores = (self.consolidator.segments.env.cores() / 2).clamp(FEWEST_JOBS, MOST_JOBS_FOR_CORES);
        let limit = if lane == Lane::Rebuild { 1 } else { map.storage_nodes().count().max(for_cores) };
        self.running.get(&lane).is_none_or(|&running| running < limit)
    }

    /// Starts as many of the jobs as the lane has room for, each on one of the least busy nodes.
    fn start(&mut self, situation: &Situation, lane: Lane, jobs: impl IntoIterator<Item = Job>) {
        let (env, map, planned) = (&self.consolidator.segments.env, &situation.map, situation.position);
        for job in jobs {
            let able = map.active().filter(|node| node.up);
            let chosen =
                able.min_by_key(|node| (self.load.get(&node.id).copied().unwrap_or(0), env.random()));
            let Some(node) = chosen.filter(|_| self.has_room(lane, map)) else { return };
            *self.running.entry(lane).or_default() += 1;
            *self.load.entry(node.id).or_default() += 1;
            self.busy.extend(job.inputs());
            let (caller, replica) = (env.clone(), self.consolidator.replica.clone());
            let (endpoint, node, mut rest) = (node.endpoint(), node.id, self.rest);
            let call = async move {
                let request = Consolidate(job);
                let outcome = tokio::select! {
                    biased;
                    outcome = caller.call(&endpoint, &request) => outcome,
                    error = replica.until_failed(node) => Err(error),
                };
                match &outcome {
                    // The next plan must see the swap.
                    Ok(position) => replica.reach(*position).await,
                    Err(_) => rest.wait().await,
                }
                Ended { job: request.0, lane, node, planned, outcome: outcome.map(drop) }
            };
            self.jobs.push(env.spawn(call).boxed());
        }
    }

    fn finish(&mut self, Ended { job, lane, node, planned, outcome }: Ended) {
        self.running.entry(lane).and_modify(|running| *running -= 1);
        self.load.entry(node).and_modify(|load| *load -= 1);
        job.inputs().for_each(|input| _ = self.busy.remove(&input));
        let ledger = self.consolidator.replica.read();
        if ledger.last_retirement() > planned {
            // The job may have kept entries that have died since.
            let outputs = ledger.segments().since(planned).filter(|listing| listing.segment.level > 0);
            self.unsampled.extend(outputs.map(|listing| listing.segment.object.id));
        } else if lane == Lane::Purge && outcome.is_ok() {
            job.inputs().for_each(|input| _ = self.unsampled.remove(&input));
        }
        if outcome.is_ok() {
            self.rest = REST;
        } else {
            self.rest.next_pause();
        }
        if matches!(job, Job::Rebuild(_)) && outcome.is_ok() {
            self.cleared.extend(job.inputs().map(|id| (id, Instant::now())));
        }
        match outcome {
            Err(error)
                if matches!(error.kind, ErrorKind::Stale | ErrorKind::Unavailable | ErrorKind::Fenced) =>
            {
                tracing::debug!(%error, %node, "a consolidation will be planned again");
            }
            Err(error) => tracing::warn!(%error, %node, "a consolidation failed, and will be planned again"),
            Ok(()) => {}
        }
    }
}

async fn split_ranges(consolidator: &Consolidator, Situation { map, segments, .. }: &Situation) {
    // A host could list any number of entries for a delta.
    let entries = segments.iter().filter(|segment| segment.level > 0).map(weight).sum();
    let entries = if consolidator.splits_fully { u64::MAX } else { entries };
    let bits = plan::range_bits(entries, map.storage_nodes().count());
    if bits > map.range_bits {
        match consolidator.segments.ledger.submit(Command::SplitRanges { bits }).await {
            Ok(_) => tracing::info!(ranges = 1u64 << bits, "the index's ranges were split"),
            Err(error) => tracing::warn!(%error, "the index's ranges weren't split"),
        }
    }
}
