//! Which groups a writer uses, and which nodes it stays away from.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Error, ErrorKind, NodeId, ObjectKind, Result, error};
use cairn_env::Task;
use cairn_ledger::{ClusterMap, Grant, Group, Node};
use cairn_ledger_client::Lease;
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};

use super::spread::{Spread, Upload};

/// How long a writer stays away from a node that failed it. A narrower code costs space, so it goes back soon.
const SHUNNED_FOR: Duration = Duration::from_secs(15);
/// A writer is spread once it has written this many wide objects. Most write one, and are spared the commit.
const SPREAD_AFTER_OBJECTS: u64 = 2;
/// Writes need no ledger, so they go on with one group if it is out of reach, and ask again this much later.
const SPREAD_AGAIN_OBJECTS: u64 = 100;
const SPREAD_PATIENCE: Duration = Duration::from_secs(1);
/// A writer asks for groups anew after this many wide objects, or this share of all that it has written if that is
/// more. Its groups may have grown too large to move, and even a backup of many terabytes asks only a few hundred times.
/// If it has just been given new ones, they may fill quickly, and only the share counts.
const RENEW_AFTER_OBJECTS: u64 = 8;
const RENEW_DIVISOR: u64 = 32;
/// Within this time of a node's saying that it is full, the ledger has heard so too.
const FULL_NOTICE: Duration = Duration::from_secs(2);
const FULL_POLL: Duration = Duration::from_millis(100);

struct Shun {
    since: Instant,
    cause: Error,
    /// The ledger has shown the node as full since.
    was_marked_full: bool,
}

struct Renewed {
    groups: Vec<Group>,
    are_new: bool,
}

pub struct Route {
    grant: Option<Grant>,
    /// Of the last grant, until one of its nodes fails a write other than for want of room.
    last_copies: Option<Group>,
    /// The nodes that `grant` was asked to leave out, and the version of the map then.
    basis: (Vec<NodeId>, u64),
    shunned: BTreeMap<NodeId, Shun>,
    /// Unlike the shunned, these get no other chance.
    pub barred: Vec<NodeId>,
    /// It goes with `grant`.
    spread: Option<Spread>,
    /// A request for the next groups, which gives `None` if it fails.
    renewal: Option<Task<Option<Renewed>>>,
    objects_until_spread: u64,
    wide_objects: u64,
}

impl Route {
    pub fn new(lease: &Lease) -> Self {
        let version = lease.ledger().known_map().map_or(0, |map| map.version);
        Self {
            grant: lease.opened().grant.clone(),
            last_copies: lease.opened().grant.as_ref().map(|grant| grant.copies.clone()),
            basis: (Vec::new(), version),
            shunned: BTreeMap::new(),
            barred: Vec::new(),
            spread: None,
            renewal: None,
            objects_until_spread: SPREAD_AFTER_OBJECTS,
            wide_objects: 0,
        }
    }

    pub fn shun(&mut self, node: NodeId, cause: Error) {
        self.last_copies
            .take_if(|group| !cause.is(ErrorKind::Full) && group.nodes().any(|member| member == node));
        self.shunned.insert(node, Shun { since: Instant::now(), cause, was_marked_full: false });
    }

    /// The group for the next small object. A segment doesn't wait for room if it can help it, since the moves that make room
    /// may be waiting for its commit.
    pub async fn copies(&mut self, lease: &Lease, kind: ObjectKind) -> Result<Group> {
        match self.grant(lease).await {
            Err(error) if error.is(ErrorKind::Stale) && kind == ObjectKind::Segment => {
                let map = lease.ledger().map().await?;
                let has_room = |node| map.node(node).is_some_and(|node| !node.full);
                self.last_copies.clone().filter(|group| group.nodes().all(has_room)).ok_or(error)
            }
            granted => Ok(granted?.copies),
        }
    }

    /// The group for the next large object. Tell the [`Upload`] when that is stored.
    pub async fn wide(&mut self, lease: &Lease) -> Result<(Group, Option<Upload>)> {
        let own = self.grant(lease).await?.wide;
        self.wide_objects += 1;
        self.renew(lease).await;
        let map = lease.ledger().map().await?;
        let is_usable = |group: &Group| group.code() == own.code() && is_well(group, &map);
        let chosen = self.spread.as_ref().and_then(|spread| spread.choose(is_usable));
        Ok(chosen.map_or((own, None), |(group, upload)| (group, Some(upload))))
    }

    /// A writer that has been spread goes on with its groups while it asks for the next, or each commit would stall all its uploads.
    async fn renew(&mut self, lease: &Lease) {
        self.take_up_renewal().await;
        if self.objects_until_spread > 0 {
            self.objects_until_spread -= 1;
        } else if self.renewal.is_none() {
            let known_groups = lease.ledger().known_map().map_or(0, |map| map.groups.len());
            let (asker, avoid) = (lease.clone(), self.basis.0.clone());
            self.renewal = Some(lease.ledger().env().spawn(async move {
                let groups = timeout(SPREAD_PATIENCE, asker.spread(avoid)).await.ok()?.ok()?;
                let are_new = groups.iter().all(|group| group.id.0 as usize >= known_groups);
                Some(Renewed { groups, are_new })
            }));
            self.take_up_renewal().await;
        }
    }

    async fn take_up_renewal(&mut self) {
        let Some(renewal) = &mut self.renewal else { return };
        let ended = if self.spread.is_some() { renewal.now_or_never() } else { Some(renewal.await) };
        let Some(renewed) = ended else { return };
        (self.renewal, self.objects_until_spread) = (None, SPREAD_AGAIN_OBJECTS);
        if let Some(Renewed { groups, are_new }) = renewed {
            self.spread = Some(Spread::new(groups, self.spread.take()));
            self.objects_until_spread =
                (self.wide_objects / RENEW_DIVISOR).max(if are_new { 0 } else { RENEW_AFTER_OBJECTS });
        }
    }

    /// Gives nodes another chance when their time is up, or when they have room again. Returns the map.
    ///
    /// Only the leader knows whether room is being made, and a backup should wait for it. So a writer that can't go
    /// round a full node lets the ledger hear of that node before it asks.
    async fn review_shunned(&mut self, lease: &Lease) -> Result<Arc<ClusterMap>> {
        let mut map = lease.ledger().map().await?;
        loop {
            self.shunned.retain(|&node, shun| {
                let is_full = map.node(node).is_some_and(|node| node.full);
                shun.was_marked_full |= is_full && shun.cause.is(ErrorKind::Full);
                shun.since.elapsed() < SHUNNED_FOR && (is_full || !shun.was_marked_full)
            });
            let is_news = |shun: &Shun| {
                shun.cause.is(ErrorKind::Full) && !shun.was_marked_full && shun.since.elapsed() < FULL_NOTICE
            };
            let is_left = |node: &&Node| node.takes_writes() && !self.shunned.contains_key(&node.id);
            // Going round one node costs a few packs little, and is quicker than asking.
            let (code, left) = (map.settings.code, map.nodes.iter().filter(is_left).count());
            let can_go_round = left + 1 >= code.width() && left > code.parity.into();
            if can_go_round || !self.shunned.values().any(is_news) {
                return Ok(map);
            }
            sleep(FULL_POLL).await;
            map = lease.ledger().refresh_map().await?;
        }
    }

    /// The groups to write to now. It asks the ledger only if something has changed that may give better ones.
    ///
    /// It fails as `Stale` while the store is full and shards are moving to nodes with room.
    pub async fn grant(&mut self, lease: &Lease) -> Result<Grant> {
        let mut map = self.review_shunned(lease).await?;
        let avoid: Vec<NodeId> = self.shunned.keys().chain(&self.barred).copied().collect();
        // The leader leaves out those that are down unasked. A rack would else cost each writer two commits for each of its nodes.
        let is_current = |grant: &Grant| {
            // One may have gone down between the grant and the map that came with it.
            let is_granted = |node| grant.wide.nodes().chain(grant.copies.nodes()).any(|it| it == node);
            let matters = |node: &&NodeId| map.is_up(**node) || is_granted(**node);
            self.basis.0.iter().filter(matters).eq(avoid.iter().filter(matters))
                && (self.basis.1 == map.version || is_ideal(&grant.wide, &map))
                && !map.has_moved_since(&grant.wide)
                && !map.has_moved_since(&grant.copies)
        };
        let grant = match self.grant.take().filter(is_current) {
            Some(grant) => grant,
            None => {
                let granted = lease.grant(avoid.clone()).await;
                map = lease.ledger().map().await?;
                (self.basis, self.renewal) = ((avoid, map.version), None);
                if self.spread.take().is_some() || self.wide_objects > SPREAD_AFTER_OBJECTS {
                    self.objects_until_spread = 0;
                }
                granted.map_err(|error| self.explain(error, &map))?
            }
        };
        // The leader refuses a group that full nodes leave short. It takes one that it hasn't heard from for merely away.
        let is_unmarked = |node: NodeId| map.node(node).is_none_or(|node| !node.full);
        let is_full =
            self.shunned.iter().any(|(&node, shun)| shun.cause.is(ErrorKind::Full) && is_unmarked(node));
        // As for the leader, nodes that really are away come back, and the group is then widened.
        let is_away = |node: &&Node| match self.shunned.get(&node.id) {
            Some(shun) => !shun.cause.is(ErrorKind::Full),
            None => !node.up,
        };
        let away = || map.active().filter(|node| !node.full).filter(is_away).count();
        if is_full && grant.wide.slots.len() + away() <= map.settings.code.parity.into() {
            self.shunned.clear();
            return Err(full());
        }
        self.last_copies = Some(grant.copies.clone());
        Ok(self.grant.insert(grant).clone())
    }

    /// Whether it has met a full node, and too few have room even once those that are away are back.
    fn lacks_room(&self, map: &ClusterMap) -> bool {
        let is_full = |shun: &Shun| shun.cause.is(ErrorKind::Full);
        let has_room = |node: &&Node| !node.full && !self.shunned.get(&node.id).is_some_and(is_full);
        self.shunned.values().any(is_full)
            && map.active().filter(has_room).count() <= map.settings.code.parity.into()
    }

    /// Adds what the nodes said to a refused grant, and gives them all another chance.
    fn explain(&mut self, mut refusal: Error, map: &ClusterMap) -> Error {
        if refusal.is(ErrorKind::Unavailable) && self.lacks_room(map) {
            refusal = full();
        }
        for (node, Shun { cause, .. }) in std::mem::take(&mut self.shunned) {
            if refusal.is(ErrorKind::Unavailable) {
                refusal.message += &format!(" (node {node}: {cause})");
            }
        }
        refusal
    }
}

/// Whether no change of the map could improve on this wide group.
fn is_ideal(granted: &Group, map: &ClusterMap) -> bool {
    granted.code() == map.settings.code && is_well(granted, map)
}

/// Whether all its nodes still have their slots, and can take shards promptly.
fn is_well(granted: &Group, map: &ClusterMap) -> bool {
    granted
        .nodes()
        .all(|node| map.node(node).is_some_and(|node| node.up && !node.full && node.slow.is_none()))
        && !map.has_moved_since(granted)
}

fn full() -> Error {
    error!(StoreFull, "the store is full; add a node or a disk, or run `cairn gc` to free what has expired")
}
