//! P7: what `status` says can be borne, and what a backup says is saved, is held against the shards on the disks.
//!
//! News is judged only if no fault that destroys data came while it was being made, and none is still hidden from the
//! cluster, as rot is until it is read.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cairn_core::{ChunkId, NodeId, ObjectId, Principal, SnapshotId};
use cairn_ledger::{
    ClusterMap, Ledger,
    messages::{GetStatus, Status},
};
use cairn_ledger_policy::Assess;
use cairn_world::{Process, World};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Run, census::Census};
use crate::{Machine, Tree, tree::parent_of};

/// How long the cluster may take to learn that a running node has lost a disk, or that a dead one has lost shards.
/// `healthy` gets no such time for a node that has restarted.
pub const NOTICE: Duration = Duration::from_secs(10);
const LONGEST_GAP: Duration = Duration::from_secs(2);

/// What the judge knows and the cluster may not.
pub struct Judge {
    /// Reads the copies of the drives.
    pub process: Process,
    known: Mutex<Known>,
}

struct Known {
    /// The furthest that any node has come. The node may have lost it since.
    ledger: Ledger,
    /// When the ledger marked each node down, if it still is.
    down_since: BTreeMap<NodeId, Instant>,
    last_harm: Option<Instant>,
    is_harm_hidden: bool,
    chunks: BTreeMap<ObjectId, BTreeSet<ChunkId>>,
}

impl Judge {
    pub fn new(world: &World) -> Self {
        let process = world.start("judge", Principal::Admin);
        process.set_work_delay(Duration::ZERO);
        let (ledger, down_since, last_harm, is_harm_hidden, chunks) = Default::default();
        Self { process, known: Mutex::new(Known { ledger, down_since, last_harm, is_harm_hidden, chunks }) }
    }

    pub fn see(&self, ledger: &Ledger) {
        let mut known = self.known.lock();
        if ledger.has_catalog() && ledger.position() > known.ledger.position() {
            let since = |node| known.down_since.get(&node).copied().unwrap_or_else(Instant::now);
            let down = ledger.map().nodes.iter().filter(|node| !node.up);
            known.down_since = down.map(|node| (node.id, since(node.id))).collect();
            known.ledger = ledger.clone();
        }
    }

    /// Call it whenever shards are destroyed.
    pub fn note_harm(&self) {
        self.known.lock().last_harm = Some(Instant::now());
    }

    pub fn set_harm_hidden(&self, is_hidden: bool) {
        self.note_harm();
        self.known.lock().is_harm_hidden = is_hidden;
    }

    fn is_unharmed_since(&self, began: Instant, notice: Duration) -> bool {
        let known = self.known.lock();
        !known.is_harm_hidden && known.last_harm.is_none_or(|harm| harm + notice < began)
    }
}

/// Asks for the status again and again, and never ends.
pub async fn watch_status(run: &Run) {
    loop {
        sleep(run.dice.up_to(LONGEST_GAP)).await;
        run.status().await;
    }
}

impl Run {
    /// A node may commit and sweep in the very instant of a verdict, before the watch on the replicas has had its turn.
    pub(super) fn newest_ledger(&self) -> Ledger {
        for replica in self.cluster.machines().iter().filter_map(Machine::replica) {
            self.judge.see(&replica.read());
        }
        self.judge.known.lock().ledger.clone()
    }

    /// Asks for the status, and judges it.
    pub(super) async fn status(&self) -> Option<Status> {
        let (began, before) = (Instant::now(), self.newest_ledger());
        let mut dead = self.cluster.machines();
        dead.retain(|machine| machine.process.is_crashed());
        let status = self.cluster.admin.ledger.ask(GetStatus).await.ok()?;
        let is_same_life = |machine: &Machine| machine.is_same_life(&self.cluster.machine(machine.id));
        let dead = dead.into_iter().filter(is_same_life).map(|machine| machine.id);
        self.judge_ledger_margin(&status, &dead.collect());
        let (ledger, is_healthy) = (self.newest_ledger(), status.is_healthy());
        let notice = if is_healthy { Duration::ZERO } else { NOTICE };
        // Under a later map, shards may rightly have moved since.
        if !self.judge.is_unharmed_since(began, notice) || ledger.map().version != status.map.version {
            return Some(status);
        }
        let Some(mut margin) = status.margin() else {
            assert!(!is_healthy, "P7: the cluster is healthy, and says that some data may be unreadable");
            return Some(status);
        };
        if is_healthy {
            margin.nodes = margin.nodes.max(status.map.settings.code.parity.into());
            margin.domains = margin.domains.max(could_outlive_a_domain(&status.map).into());
        }
        let census = Census::take(&self.judge.process.env(), &self.machines()).await;
        // The margin is that of the data. A segment can be made again from its packs, but `healthy` needs it too.
        let segments = ledger.segments().iter().map(|segment| segment.object);
        let segments = segments.filter(|object| is_healthy && before.segments().get(object.id).is_some());
        let snapshots =
            ledger.snapshots().iter().filter(|snapshot| before.snapshots().get(snapshot.id).is_some());
        // The status counts lost packs apart, and is not healthy while there are any.
        let is_lost = |id| [&before, &ledger].iter().any(|ledger| ledger.packs().lost().contains(&id));
        let packs = ledger.packs().iter().filter(|&(id, _)| before.packs().is_live(id) && !is_lost(id));
        let listings = segments.chain(snapshots.map(|snapshot| snapshot.object));
        let objects = listings.map(|object| (object.id, object.group)).chain(packs);
        let spreads: BTreeMap<_, _> =
            objects.map(|name| (census.spread(&status.map, name), name.0)).collect();

        let nodes = status.map.members().map(|node| BTreeSet::from([node.id])).collect();
        let down: BTreeSet<_> = status.map.nodes.iter().filter(|node| !node.up).map(|node| node.id).collect();
        let losses = [
            unions(nodes, margin.nodes),
            unions(domains(&status.map), margin.domains),
            super::sites::said_to_be_borne(&status),
        ]
        .concat();
        for (spread, object) in &spreads {
            if let Some(lost) = losses.iter().find(|&lost| !spread.outlives(&(lost | &down))) {
                panic!(
                    "P7: the status (healthy: {is_healthy}) promises {margin:?}, but object {object} would not \
                     outlive nodes {lost:?}: {spread:?}\n{status:?}"
                );
            }
        }
        self.count(if is_healthy { "P7: healthy judged" } else { "P7: smaller margins judged" });
        Some(status)
    }

    /// `dead` have been so since before the status was asked for.
    fn judge_ledger_margin(&self, status: &Status, dead: &BTreeSet<NodeId>) {
        let Some(margin) = status.ledger_margin() else { return };
        let voters = &BTreeSet::from_iter(status.voters.iter().copied()) - dead;
        let nodes = voters.iter().map(|&voter| BTreeSet::from([voter])).collect();
        for lost in [unions(nodes, margin.nodes), unions(domains(&status.map), margin.domains)].concat() {
            assert!(
                (&voters - &lost).len() > status.voters.len() / 2,
                "P7: the ledger is said to bear {margin:?}, but not nodes {lost:?} beside the dead {dead:?}\n{status:?}"
            );
        }
        self.count(if dead.is_empty() {
            "P7: ledger's margins judged"
        } else {
            "P7: ledger's margins judged, with nodes dead"
        });
    }

    /// Every chunk must be in a live pack that can be read without the nodes that were marked down all along.
    pub(super) async fn judge_backup(&self, began: Instant, host: usize, tree: &Tree, snapshot: SnapshotId) {
        let ledger = self.newest_ledger();
        if !self.judge.is_unharmed_since(began, NOTICE) || ledger.snapshots().get(snapshot).is_none() {
            return;
        }
        let down_since = self.judge.known.lock().down_since.clone();
        let down = down_since.into_iter().filter(|&(_, since)| since < began).map(|(node, _)| node).collect();
        let census = Census::take(&self.judge.process.env(), &self.machines()).await;

        let keys = &self.hosts[host].keys;
        let folders = tree.folders(keys);
        let root = parent_of(keys, folders.iter().map(|(folder, _)| folder));
        let chunks = folders.iter().flat_map(|(folder, files)| files.iter().chain([folder]));
        let mut wanted: BTreeSet<_> = chunks.chain([&root]).map(|chunk| chunk.id()).collect();
        for name @ (pack, _) in ledger.packs().iter() {
            if !self.judge.known.lock().chunks.contains_key(&pack)
                && let Some(chunks) = census.chunks_of(name).await
            {
                self.judge.known.lock().chunks.insert(pack, chunks);
            }
            if census.spread(ledger.map(), name).outlives(&down) {
                // A pack that has never been seen with all its data shards might hold anything.
                let known = self.judge.known.lock();
                let Some(held) = known.chunks.get(&pack) else { return };
                wanted.retain(|chunk| !held.contains(chunk));
            }
        }
        assert!(
            wanted.is_empty(),
            "P7: backup {snapshot} succeeded, but {} of its chunks can't be read while nodes {down:?} are down",
            wanted.len()
        );
        self.count(if down.is_empty() {
            "P7: backups judged"
        } else {
            "P7: backups judged, with nodes down"
        });
    }
}

pub fn domains(map: &ClusterMap) -> Vec<BTreeSet<NodeId>> {
    let mut domains: BTreeMap<_, BTreeSet<_>> = BTreeMap::new();
    for node in map.members() {
        domains.entry(&node.spec.domain).or_default().insert(node.id);
    }
    domains.into_values().collect()
}

/// Whether a full-width group can be laid out with no more than its parity in any one domain.
pub fn could_outlive_a_domain(map: &ClusterMap) -> bool {
    let code = map.settings.code;
    let is_active = |node: &&NodeId| map.is_active(**node);
    let room = |domain: &BTreeSet<NodeId>| domain.iter().filter(is_active).count().min(code.parity.into());
    domains(map).iter().map(room).sum::<usize>() >= code.width()
}

/// The nodes of each choice of up to `count` of these sets.
fn unions(sets: Vec<BTreeSet<NodeId>>, count: usize) -> Vec<BTreeSet<NodeId>> {
    let mut choices = vec![(0, BTreeSet::new())];
    for set in sets {
        let larger =
            choices.iter().filter(|(size, _)| *size < count).map(|(size, nodes)| (size + 1, nodes | &set));
        choices.extend(larger.collect::<Vec<_>>());
    }
    choices.into_iter().map(|(_, nodes)| nodes).collect()
}
