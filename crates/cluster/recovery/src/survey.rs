//! Asking the nodes what they have left. They answer without a working ledger.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::{Arc, OnceLock},
    time::Duration,
};

use cairn_core::{
    Code, ErrorCode, ErrorKind, GroupId, LedgerId, Level, NodeId, ObjectId, ObjectKind, Principal, Result,
    SnapshotId, Timestamp, WriterId, ensure, error,
};
use cairn_env::{Endpoint, Env, Router, Rpc, rpc};
use cairn_ledger::{
    Inventory, Ledger, Lineage, Milestone, NodeSpec, NodeState, Remnant, Replica,
    level::{GetLevels, Levels},
    messages::Routed,
    queries::{ListSnapshots, SnapshotPage},
    successors::Membership,
};
use cairn_ledger_service::LedgerService;
use cairn_store_client::ShardHeader;
use cairn_store_disk::Disks;
use futures::future::{join_all, try_join};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{
    clashes,
    forgotten::{Forgotten, ForgottenNote},
    roster::{Roster, RosterNote},
};

/// About 120 KiB of headers.
pub(super) const PAGE_SHARDS: usize = 4096;
const LOADING_PAUSE: Duration = Duration::from_millis(100);
/// After this many pauses the admin is told what the wait is for.
const PAUSES_UNTIL_NOTICE: u64 = 20;

/// A node that is still loading its disk answers with `None`.
#[derive(Serialize, Deserialize)]
pub(super) struct Examine;
rpc!(Examine, "recovery.examine", Admin, Option<Finding>);

/// Lists `count` shards, at most [`PAGE_SHARDS`], from `first` on.
#[derive(Serialize, Deserialize)]
pub(super) struct ListShards {
    pub first: ObjectId,
    pub count: usize,
}
rpc!(ListShards, "recovery.list_shards", Admin, Vec<ShardHeader>);

/// One page of the snapshots that a node's copy of that ledger lists.
#[derive(Serialize, Deserialize)]
struct RecallSnapshots(LedgerId, SnapshotId);
rpc!(RecallSnapshots, "recovery.recall_snapshots", Admin, SnapshotPage);

/// The [`Inventory`] without its snapshots.
#[derive(Serialize, Deserialize)]
struct RecallInventory(LedgerId);
rpc!(RecallInventory, "recovery.recall_inventory", Admin, Routed<Inventory>);

/// The part of the [`Inventory`] that a node without the catalog has, and the ids of the snapshots that were kept.
pub(super) type PlacementInventory = (Inventory, Vec<SnapshotId>);

#[derive(Serialize, Deserialize)]
struct RecallPlacement(LedgerId);
rpc!(RecallPlacement, "recovery.recall_placement", Admin, Routed<PlacementInventory>);

/// What one node has left.
#[derive(Serialize, Deserialize)]
pub(super) struct Finding {
    pub node: NodeId,
    pub spec: NodeSpec,
    pub remnant: Option<Remnant>,
    pub holdings: BTreeMap<Holding, Tally>,
    /// The remnant as it would be with the end of the node's log, and what that adds to the inventory.
    #[serde(default)]
    pub with_tail: Option<(Remnant, Inventory)>,
    #[serde(default)]
    pub milestone: Option<Milestone>,
    #[serde(default)]
    pub forgotten: Forgotten,
    /// A node of the previous release doesn't say.
    #[serde(default)]
    pub membership: Option<Membership>,
    #[serde(default)]
    pub roster: Option<Roster>,
    /// The node has the remnant, but no snapshots to go with it.
    #[serde(default)]
    pub lacks_catalog: bool,
    /// With those in the trash.
    #[serde(default)]
    pub kept_snapshots: u64,
    /// Its ledger's recovery hasn't ended, and has yet to say that snapshots may be missing.
    #[serde(default)]
    pub may_lack_snapshots: bool,
    /// See [`Disks::have_kept_all_shards`]. A node of 0.5.0 doesn't say.
    #[serde(default)]
    pub has_kept_shards: Option<bool>,
    /// From its certificate. A node of 0.5.0 doesn't say.
    #[serde(default)]
    pub founding: Option<u64>,
    /// See [`Ledger::has_gone_back`]. A node of 0.6.0 doesn't say.
    #[serde(default)]
    pub has_gone_back: bool,
}

impl Finding {
    /// The node's copy of the ledger, if that includes the snapshots.
    pub(super) fn copy(&self) -> Option<&Remnant> {
        self.remnant.as_ref().filter(|_| !self.lacks_catalog)
    }

    /// Whether the node has any record of its cluster's nodes.
    pub(super) fn knows_members(&self) -> bool {
        self.remnant.is_some()
            || self.membership.as_ref().is_some_and(|it| it.electorate.is_some())
            || self.roster.iter().flat_map(Roster::nodes).next().is_some()
    }

    /// Below level 7 a ledger doesn't record whether a rollback or a recovery has halted it.
    fn has_unexplained_halt(&self) -> bool {
        self.remnant.as_ref().is_some_and(|own| own.map.level < Level::SEVENTH)
            && self.membership.iter().flat_map(|it| &it.memory).any(|it| it.has_halt)
    }

    fn copies(&self) -> impl Iterator<Item = &Remnant> {
        self.copy().into_iter().chain(self.with_tail.iter().map(|(tail, _)| tail))
    }

    pub(super) fn endpoint(&self) -> Endpoint {
        Endpoint { address: self.spec.address.clone(), node: Some(self.node) }
    }
}

/// What some of a node's shards have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Holding {
    pub ledger: LedgerId,
    pub group: GroupId,
    pub code: Code,
    pub slot: u8,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Tally {
    pub shards: u64,
    pub last_writer: WriterId,
    /// How many of the shards are of snapshots' records.
    #[serde(default)]
    pub records: u64,
}

/// A node's side.
pub struct Witness {
    founding: u64,
    spec: NodeSpec,
    replica: Replica,
    service: Arc<LedgerService>,
    disks: OnceLock<Arc<Disks>>,
    forgotten: OnceLock<Arc<ForgottenNote>>,
    roster: OnceLock<Arc<RosterNote>>,
}

impl Witness {
    /// Serve it from the node's start, so that a node that loads for long isn't taken for gone.
    pub fn serve(
        founding: u64,
        spec: NodeSpec,
        replica: Replica,
        service: Arc<LedgerService>,
        router: &mut Router,
    ) -> Arc<Self> {
        let witness = Arc::new(Self {
            founding,
            spec,
            replica,
            service,
            disks: OnceLock::new(),
            forgotten: OnceLock::new(),
            roster: OnceLock::new(),
        });
        router.on(&witness, Self::examine);
        router.on(&witness, async |witness: Arc<Self>, _, ListShards { first, count }| {
            let loaded = || {
                let disks = witness.disks.get().filter(|disks| disks.are_all_loaded());
                disks.ok_or_else(|| {
                    error!(
                        Unavailable,
                        "it can't read one of its disks; mend that, or take it out of `disks`"
                    )
                })
            };
            loaded()?.check_no_journal_holds(first..)?;
            // Before and after, since a disk may drop off or come back in between.
            let page = loaded()?.list(first.., count.min(PAGE_SHARDS));
            loaded().map(|_| page)
        });
        router.on(&witness, async |witness: Arc<Self>, peer, RecallSnapshots(id, first)| {
            let all = ListSnapshots { host: None, ids: first..=SnapshotId(u64::MAX), only: None };
            witness.recall(id, |ledger| all.page_of(ledger, peer))?
        });
        router.on(&witness, async |witness: Arc<Self>, peer, RecallInventory(id)| {
            let rest = witness.recall(id, Ledger::inventory_without_snapshots)?;
            Ok(witness.service.whole_or_in_parts(peer, rest).await)
        });
        router.on(&witness, async |witness: Arc<Self>, peer, RecallPlacement(id)| {
            let ledger = witness.copy_if(|ledger| ledger.id() == id)?;
            let inventory = (ledger.inventory_of_placement(), ledger.records().snapshots().collect());
            Ok(witness.service.whole_or_in_parts(peer, inventory).await)
        });
        witness
    }

    /// For a node that has yet to open its log, and so has no replica.
    pub fn serve_while_starting(router: &mut Router) {
        router.on(&Arc::new(()), async |_, _, Examine| Ok(None));
    }

    fn recall<T>(&self, id: LedgerId, read: impl FnOnce(&Ledger) -> T) -> Result<T> {
        Ok(read(&self.copy_if(|ledger| ledger.id() == id && ledger.has_catalog())?))
    }

    /// The node may have restarted since it testified, and would then recall too little.
    fn copy_if(&self, is_as_testified: impl FnOnce(&Ledger) -> bool) -> Result<Ledger> {
        let ledger = self.service.last_known();
        let is_same = self.disks.get().is_some() && is_as_testified(&ledger);
        ensure!(is_same, Unavailable, "node {} has restarted", self.spec.name);
        Ok(ledger)
    }

    /// Call it once the replica too has all that the node's disk can give it.
    pub fn note_loaded(&self, disks: Arc<Disks>, forgotten: Arc<ForgottenNote>, roster: Arc<RosterNote>) {
        self.roster.get_or_init(|| roster);
        self.forgotten.get_or_init(|| forgotten);
        self.disks.get_or_init(|| disks);
    }

    async fn examine(self: Arc<Self>, _: Principal, _: Examine) -> Result<Option<Finding>> {
        // To answer without an unmounted disk would give up what only that holds.
        let Some(disks) = self.disks.get().filter(|disks| disks.are_all_loaded()) else { return Ok(None) };
        let membership = self.service.membership();
        let (mut holdings, mut after) = (BTreeMap::<_, Tally>::new(), Bound::Unbounded);
        while let page = disks.list((after, Bound::Unbounded), PAGE_SHARDS)
            && let Some(last) = page.last()
        {
            after = Bound::Excluded(last.object.id);
            for ShardHeader { ledger, object, kind, code, slot, .. } in page {
                let tally = holdings.entry(Holding { ledger, group: object.group, code, slot }).or_default();
                let records = tally.records + u64::from(kind == ObjectKind::SnapshotRecord);
                *tally = Tally { shards: tally.shards + 1, last_writer: object.id.writer(), records };
            }
            tokio::task::yield_now().await;
        }
        let Some((forgotten, roster)) = self.forgotten.get().zip(self.roster.get()) else { return Ok(None) };
        let (forgotten, roster) = (forgotten.newest().await, roster.newest().await);
        let (with_tail, milestone) = (self.service.remnant_with_tail(), self.service.earlier_milestone());
        let ledger = self.service.last_known();
        let remnant = ledger.is_initialised().then(|| ledger.remnant());
        // The ledger may have moved meanwhile, and an electorate from before the remnant counts for nothing.
        let membership = Some(Membership { electorate: self.service.membership().electorate, ..membership });
        Ok(Some(Finding {
            may_lack_snapshots: ledger.recovery().is_some() && ledger.may_lack_snapshots(),
            node: self.replica.node(),
            spec: self.spec.clone(),
            remnant,
            roster: roster.beyond(&ledger),
            holdings,
            with_tail,
            milestone,
            forgotten,
            membership,
            lacks_catalog: !ledger.has_catalog(),
            founding: Some(self.founding),
            has_gone_back: ledger.has_gone_back(),
            has_kept_shards: Some(disks.have_kept_all_shards()),
            kept_snapshots: ledger.records().count() as u64,
        }))
    }
}

/// What the nodes that answer have said.
pub struct Survey {
    pub(super) findings: BTreeMap<NodeId, Finding>,
    /// The addresses that the admin's credential or command names, and at which nothing answers.
    pub(super) silent_seeds: BTreeSet<Arc<str>>,
    /// From the node whose copy of a ledger is the newest.
    pub(super) inventory: Inventory,
    /// The copies that may know something which the newest doesn't: those of other ledgers, and the ends of the logs.
    pub(super) others: Vec<(Remnant, Inventory)>,
    /// From the node of [`Survey::placement_ahead`].
    pub(super) inventory_of_placement: Option<PlacementInventory>,
    /// The highest format level that all the nodes support, and that their holds allow.
    pub(super) highest_level: Level,
    pub(super) time: Timestamp,
    /// The nodes have this recovery's halted ledger, whose plan has judged what may be lacking.
    pub(super) is_after_handover: bool,
    /// The ledger was halted before this run of the recovery, and doesn't say why.
    pub(super) found_unexplained_halt: bool,
}

impl Survey {
    /// Asks the seeds, and every node that any answer names. It waits for nodes that are loading, since to leave one
    /// out would give up what only it holds.
    pub async fn hold(env: &Env, seeds: Vec<Endpoint>) -> Result<Self> {
        loop {
            let Answers { findings, mut loading, silent_seeds } = ask_around(env, &seeds).await?;
            loading.extend(check_the_removed(env, &findings).await?);
            if loading.is_empty() {
                ensure!(
                    !findings.is_empty(),
                    NoCluster,
                    "no node answers; start those that are left, and name any that the credential lacks with --node"
                );
                match try_join(fetch_inventories(env, &findings), fetch_placement(env, &findings)).await {
                    Err(error) if error.is(ErrorKind::Unavailable) => sleep(LOADING_PAUSE).await,
                    fetched => {
                        let ((inventory, others), inventory_of_placement) = fetched?;
                        let highest_level = highest_level(env, &findings).await?;
                        let time = env.wall_clock();
                        return Ok(Self {
                            found_unexplained_halt: findings.values().any(Finding::has_unexplained_halt),
                            findings,
                            silent_seeds,
                            inventory,
                            others,
                            inventory_of_placement,
                            highest_level,
                            time,
                            is_after_handover: false,
                        });
                    }
                }
            }
            // What the others have said is out of date by the end of this.
            join_all(loading.iter().map(|node| wait_while_loading(env, node))).await;
        }
    }

    pub fn endpoints(&self) -> Vec<Endpoint> {
        self.findings.values().map(Finding::endpoint).collect()
    }

    /// Whether some node has been sealed to leave `ledger`, or has moved from it to a later one.
    pub(super) fn has_begun_to_replace(&self, ledger: LedgerId) -> bool {
        let is_sealed = |it: &Membership| it.is_sealed && it.ledger.is_none_or(|own| own == ledger);
        self.findings.values().any(|said| {
            said.membership.iter().any(is_sealed)
                || said.remnant.iter().any(|later| later.predecessors.contains(&ledger))
        })
    }

    /// Whether a node that the ledger wasn't made from has shards of its predecessors.
    pub(super) fn has_latecomer(&self, lineage: &Lineage) -> bool {
        let latecomers = self.findings.values().filter(|said| !lineage.witnesses.contains(&said.node));
        latecomers
            .flat_map(|said| said.holdings.keys())
            .any(|holding| lineage.predecessors.contains(&holding.ledger))
    }

    pub(super) fn placement_ahead(&self) -> Option<&Finding> {
        placement_ahead(&self.findings).map(|(said, _)| said)
    }

    /// Whether the ledger was halted for a rollback. Nothing then tells which disks went back, or what was lost with them.
    pub(super) fn has_gone_back(&self) -> bool {
        self.found_unexplained_halt || self.findings.values().any(|said| said.has_gone_back)
    }

    /// Whether there is no copy of the ledger, or a halt, a shard, a milestone or a placement proves that even the best lacks commits.
    pub(super) fn lacks_commits(&self) -> bool {
        let copies = || self.findings.values().flat_map(Finding::copies);
        let Some(newest) = copies().max_by_key(|copy| copy.position) else { return true };
        let best_of =
            |ledger| copies().filter(|copy| copy.map.ledger == ledger).max_by_key(|copy| copy.position);
        // A predecessor's newest copy may be that of a node which missed the end of it.
        let telling_of = |ledger| {
            best_of(ledger).filter(|&copy| ledger == newest.map.ledger || newest.may_learn_from(copy))
        };
        let has_proof = |said: &Finding| {
            // The recovery that took this node along has judged those shards.
            let has_left =
                |ledger| said.remnant.as_ref().is_some_and(|own| own.predecessors.contains(&ledger));
            let is_unissued = |(holding, tally): (&Holding, &Tally)| match telling_of(holding.ledger)
                .filter(|_| !has_left(holding.ledger))
            {
                Some(copy) => copy.last_writer.is_some_and(|last| last < tally.last_writer),
                None => newest.predates(tally.last_writer),
            };
            let is_unseen = |seen: &Milestone| {
                let is_inherited =
                    seen.ledger() != newest.map.ledger && newest.knows(seen.ledger(), seen.position);
                !is_inherited && seen.is_beyond(best_of(seen.ledger()).unwrap_or(newest))
            };
            let is_ahead =
                |own: &Remnant| said.lacks_catalog && copies().all(|copy| copy.may_learn_from(own));
            said.remnant.iter().any(is_ahead)
                || said.holdings.iter().any(is_unissued)
                || said.milestone.iter().any(is_unseen)
        };
        self.has_gone_back() || self.findings.values().any(has_proof)
    }

    /// The names of the nodes that don't belong to `ledger`, but for the drained ones that no recovery would take back.
    pub(super) fn strays(&self, ledger: LedgerId) -> Vec<&str> {
        let newest = self.findings.values().flat_map(|said| &said.remnant).max_by_key(|copy| copy.position);
        let has_left = |said: &Finding| {
            newest.is_some_and(|newest| {
                newest.map.node(said.node).is_some_and(|node| node.state == NodeState::Removed)
                    && !gone_on_without(newest, self.findings.values()).contains(&said.node)
            })
        };
        let is_stray = |said: &&Finding| match &said.remnant {
            Some(remnant) => remnant.map.ledger != ledger,
            None => said.holdings.keys().any(|holding| holding.ledger != ledger),
        };
        self.findings
            .values()
            .filter(is_stray)
            .filter(|said| !has_left(said))
            .map(|said| said.spec.name.as_str())
            .collect()
    }
}

/// Returns [`Survey::inventory`] and [`Survey::others`].
async fn fetch_inventories(
    env: &Env,
    findings: &BTreeMap<NodeId, Finding>,
) -> Result<(Inventory, Vec<(Remnant, Inventory)>)> {
    // Each ledger's nodes hold one story, so the newest copy of each is enough. The newest of all comes last.
    let mut copies =
        Vec::from_iter(findings.values().filter_map(|said| Some((said.endpoint(), said.copy()?))));
    copies.sort_by_key(|(_, copy)| copy.position);
    let last = BTreeMap::from_iter(copies.iter().map(|(node, copy)| (copy.map.ledger, node.node)));
    copies.retain(|(node, copy)| last[&copy.map.ledger] == node.node);
    let Some((node, newest)) = copies.pop() else { return Ok(Default::default()) };
    let mut others = Vec::new();
    for (node, other) in copies.iter().filter(|(_, other)| newest.may_learn_from(other)) {
        others.push(((*other).clone(), fetch_inventory(env, node.clone(), other).await?));
    }
    // The ends of the logs may differ, and nothing says which of them was committed.
    let is_news = |tail: &Remnant| {
        newest.may_learn_from(tail) && copies.iter().all(|(_, copy)| copy.may_learn_from(tail))
    };
    others.extend(
        findings.values().flat_map(|said| &said.with_tail).filter(|(tail, _)| is_news(tail)).cloned(),
    );
    let inventory = fetch_inventory(env, node, newest).await?;
    others.retain(|(other, theirs)| {
        !newest.predecessors.contains(&other.map.ledger)
            || !inventory.has_outlived(&newest.tombstones, theirs)
    });
    Ok((inventory, others))
}

/// The newest placement, if it has come further than any catalog, and the newest of those is of the same ledger.
fn placement_ahead(findings: &BTreeMap<NodeId, Finding>) -> Option<(&Finding, &Remnant)> {
    let all = || findings.values();
    let whole = all().filter_map(Finding::copy).max_by_key(|copy| copy.position);
    all()
        .filter_map(|said| Some((said, said.remnant.as_ref()?)))
        .filter(|(_, own)| whole.is_none_or(|whole| whole.map.ledger == own.map.ledger))
        .max_by_key(|(_, own)| own.position)
        .filter(|(_, own)| all().flat_map(Finding::copies).all(|copy| copy.may_learn_from(own)))
}

async fn fetch_placement(
    env: &Env,
    findings: &BTreeMap<NodeId, Finding>,
) -> Result<Option<PlacementInventory>> {
    let Some((said, placement)) = placement_ahead(findings) else { return Ok(None) };
    let answer = env.call(&said.endpoint(), &RecallPlacement(placement.map.ledger)).await?;
    answer.fetch(env, &said.endpoint(), RecallPlacement::METHOD).await.map(Some)
}

/// It fails if a node couldn't read the new ledger, before that node is sealed.
async fn highest_level(env: &Env, findings: &BTreeMap<NodeId, Finding>) -> Result<Level> {
    let answers =
        join_all(findings.values().map(async |said| env.call(&said.endpoint(), &GetLevels).await)).await;
    let is_old = |answer: &Result<Levels>| answer.as_ref().is_ok_and(|it| it.support.newest < Level::FLOOR);
    let old = findings.values().zip(&answers).filter(|(_, answer)| is_old(answer));
    let old = Vec::from_iter(old.map(|(said, _)| said.spec.name.as_str())).join(", ");
    ensure!(
        old.is_empty(),
        LevelTooLow,
        "these nodes run a release before 0.6.0, and couldn't read the new ledger: {old}; upgrade every node first"
    );
    let supports = || answers.iter().flatten().map(|levels| levels.support);
    let held = supports().filter_map(|support| support.held).max();
    Ok(supports().map(|support| support.newest).chain(held).fold(Level::NEWEST, Level::min))
}

async fn fetch_inventory(env: &Env, node: Endpoint, newest: &Remnant) -> Result<Inventory> {
    let (mut snapshots, mut next) = (Vec::new(), Some(SnapshotId(0)));
    while let Some(first) = next {
        let page = env.call(&node, &RecallSnapshots(newest.map.ledger, first)).await?;
        snapshots.extend(page.snapshots.into_iter().map(|(snapshot, _)| snapshot));
        next = page.next;
    }
    // A ledger that still works may have committed more since. Those may name hosts and groups that the remnant
    // lacks, and their records are found on the disks.
    snapshots.retain(|snapshot| snapshot.committed <= newest.position);
    let rest = env.call(&node, &RecallInventory(newest.map.ledger)).await?;
    let mut rest = rest.fetch(env, &node, RecallInventory::METHOD).await?;
    rest.trash.retain(|old| old.snapshot.committed <= newest.position);
    rest.snapshots = snapshots;
    Ok(rest)
}

struct Answers {
    findings: BTreeMap<NodeId, Finding>,
    loading: Vec<Endpoint>,
    silent_seeds: BTreeSet<Arc<str>>,
}

async fn ask_around(env: &Env, seeds: &[Endpoint]) -> Result<Answers> {
    let mut unasked = seeds.to_vec();
    let mut silent_seeds = BTreeSet::from_iter(seeds.iter().map(|seed| seed.address.clone()));
    let (mut findings, mut asked, mut loading) = (BTreeMap::<_, Finding>::new(), BTreeSet::new(), Vec::new());
    let (mut stranger, mut founding) = (None, None);
    while !unasked.is_empty() {
        // A replacement may have the address of a dead member.
        unasked.retain(|node| findings.values().all(|said| said.spec.address != node.address));
        let round = unasked.drain(..).filter(|node| asked.insert((node.address.clone(), node.node)));
        let mut answers = join_all(round.map(async |node| (env.call(&node, &Examine).await, node))).await;
        // A rehearsal may have one of the original's addresses. Its own admin's credential has none of the original's.
        let said = answers.iter().filter_map(|(answer, _)| answer.as_ref().ok()?.as_ref());
        let age = |it: &&Finding| (it.founding > Some(0), it.remnant.as_ref().map(|copy| copy.position));
        founding = founding.or(said.min_by_key(age).and_then(|oldest| oldest.founding));
        answers.retain(|(answer, _)| !matches!(answer, Ok(Some(said)) if said.founding.zip(founding).is_some_and(|(its, ours)| its != ours)));
        for (answer, node) in answers {
            if answer.is_ok() {
                silent_seeds.remove(&node.address);
            }
            match answer {
                Ok(Some(finding)) => {
                    let named = finding
                        .remnant
                        .iter()
                        .flat_map(|Remnant { map, .. }| map.members().chain(map.gone()));
                    unasked.extend(named.map(|node| node.endpoint()));
                    let noted =
                        finding.membership.iter().flat_map(|it| &it.electorate).flat_map(|it| &it.nodes);
                    unasked.extend(
                        noted.map(|(&id, spec)| Endpoint { address: spec.address.clone(), node: Some(id) }),
                    );
                    unasked.extend(finding.roster.iter().flat_map(Roster::nodes));
                    if let Some(twin) = findings.get(&finding.node).filter(|twin| twin.spec != finding.spec) {
                        return Err(clashes::refusal("nodes", twin, &finding));
                    }
                    findings.insert(finding.node, finding);
                }
                Ok(None) => loading.push(node),
                // A node that awaits its upgrade is not gone, and its shards mustn't be left out.
                Err(error) if error.is(ErrorKind::Unavailable) && !error.is_from_first_release() => {}
                Err(error) if error.code == ErrorCode::WrongCluster => stranger = Some(error),
                Err(error) => return Err(error),
            }
        }
    }
    stranger.filter(|_| findings.is_empty() && loading.is_empty()).map_or(Ok(()), Err)?;
    Ok(Answers { findings, loading, silent_seeds })
}

/// The members of the ledgers that `newest` replaced, and that have gone on since. Only their voters keep a copy.
pub(super) fn gone_on_without<'a>(
    newest: &Remnant,
    all: impl Iterator<Item = &'a Finding>,
) -> BTreeSet<NodeId> {
    let has_gone_on =
        |copy: &&Remnant| newest.predecessors.contains(&copy.map.ledger) && newest.may_learn_from(copy);
    let copies = all.flat_map(|said| &said.remnant).filter(has_gone_on);
    copies.flat_map(|copy| copy.map.members().map(|node| node.id)).collect()
}

/// Nodes that missed a recovery may have confirmed backups while they were drained. Only the admin can say whether they
/// are still to be trusted. Returns those that are loading. Anything may have a removed node's address, so no error counts.
async fn check_the_removed(env: &Env, findings: &BTreeMap<NodeId, Finding>) -> Result<Vec<Endpoint>> {
    let newest = findings.values().flat_map(|said| &said.remnant).max_by_key(|copy| copy.position);
    let Some(newest) = newest.filter(|copy| !copy.predecessors.is_empty()) else { return Ok(Vec::new()) };
    let removed = newest.map.nodes.iter().filter(|node| node.state == NodeState::Removed);
    let unasked = removed.filter(|node| !findings.contains_key(&node.id)).map(|node| node.endpoint());
    let (mut loading, mut answers) = (Vec::new(), Vec::new());
    for (answer, node) in join_all(unasked.map(async |node| (env.call(&node, &Examine).await, node))).await {
        match answer {
            Ok(Some(said)) => answers.push(said),
            Ok(None) => loading.push(node),
            Err(_) => {}
        }
    }
    let gone_on = gone_on_without(newest, findings.values().chain(&answers));
    let unnamed = answers.iter().filter(|said| gone_on.contains(&said.node));
    let options = Vec::from_iter(unnamed.map(|said| format!("--node {}", said.spec.address)));
    ensure!(
        options.is_empty(),
        Invalid,
        "drained nodes have gone on with an earlier ledger, and may have backups that no others have; to take them back, \
         add --anew {}; to go on without what they hold, stop them",
        options.join(" ")
    );
    Ok(loading)
}

pub(super) async fn wait_while_loading(env: &Env, node: &Endpoint) -> Result<Finding> {
    let mut pauses = 0;
    loop {
        if let Some(finding) = env.call(node, &Examine).await? {
            return Ok(finding);
        }
        sleep(LOADING_PAUSE).await;
        pauses += 1;
        if pauses == PAUSES_UNTIL_NOTICE {
            tracing::warn!(address = %node.address, "waiting for a node to load its disks; stop it, or take a dead disk out of its node.toml, to go on without");
        }
    }
}
