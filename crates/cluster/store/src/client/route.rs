//! Which groups a writer uses, and which nodes it stays away from.

use std::{collections::BTreeMap, time::Duration};

use cairn_core::{Error, ErrorKind, NodeId, Result, error};
use cairn_ledger::{ClusterMap, Grant, Group, Lease, Node};
use tokio::time::{Instant, timeout};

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
const RENEW_AFTER_OBJECTS: u64 = 8;
const RENEW_DIVISOR: u64 = 32;

pub struct Route {
    grant: Option<Grant>,
    /// The nodes that `grant` was asked to leave out, and the version of the map then.
    basis: (Vec<NodeId>, u64),
    shunned: BTreeMap<NodeId, (Instant, Error)>,
    /// It goes with `grant`.
    spread: Option<Spread>,
    objects_until_spread: u64,
    wide_objects: u64,
}

impl Route {
    pub fn new(lease: &Lease) -> Self {
        let version = lease.ledger().known_map().map_or(0, |map| map.version);
        Self {
            grant: lease.opened().grant.clone(),
            basis: (Vec::new(), version),
            shunned: BTreeMap::new(),
            spread: None,
            objects_until_spread: SPREAD_AFTER_OBJECTS,
            wide_objects: 0,
        }
    }

    pub fn shun(&mut self, node: NodeId, cause: Error) {
        self.shunned.insert(node, (Instant::now(), cause));
    }

    /// The group for the next large object. Tell the [`Upload`] when that is stored.
    pub async fn wide(&mut self, lease: &Lease) -> Result<(Group, Option<Upload>)> {
        let own = self.grant(lease).await?.wide;
        let map = lease.ledger().map().await?;
        self.wide_objects += 1;
        let (members, width) = (map.members().count(), map.settings.code.width());
        if members > width || (members == width && self.wide_objects > RENEW_AFTER_OBJECTS) {
            if self.objects_until_spread > 0 {
                self.objects_until_spread -= 1;
            } else if let Ok(Ok(groups)) = timeout(SPREAD_PATIENCE, lease.spread(self.basis.0.clone())).await
            {
                self.spread = Some(Spread::new(groups, self.spread.take()));
                self.objects_until_spread = RENEW_AFTER_OBJECTS.max(self.wide_objects / RENEW_DIVISOR);
            } else {
                self.objects_until_spread = SPREAD_AGAIN_OBJECTS;
            }
        }
        let map = lease.ledger().map().await?;
        let chosen = self.spread.as_ref().and_then(|spread| spread.choose(|group| is_ideal(group, &map)));
        Ok(chosen.map_or((own, None), |(group, upload)| (group, Some(upload))))
    }

    /// The groups to write to now. It asks the ledger only if something has changed that may give better ones.
    pub async fn grant(&mut self, lease: &Lease) -> Result<Grant> {
        self.shunned.retain(|_, (since, _)| since.elapsed() < SHUNNED_FOR);
        let avoid: Vec<NodeId> = self.shunned.keys().copied().collect();
        let mut map = lease.ledger().map().await?;
        let is_current = |grant: &Grant| {
            self.basis.0 == avoid
                && (self.basis.1 == map.version || is_ideal(&grant.wide, &map))
                && !map.has_moved_since(&grant.wide)
                && !map.has_moved_since(&grant.copies)
        };
        let grant = match self.grant.take().filter(is_current) {
            Some(grant) => grant,
            None => {
                let granted = lease.grant(avoid.clone()).await;
                map = lease.ledger().map().await?;
                self.basis = (avoid, map.version);
                if self.spread.take().is_some() {
                    self.objects_until_spread = 0;
                }
                granted.map_err(|error| self.explain(error))?
            }
        };
        // Dead nodes come back or are replaced, and the group is then widened. Full ones just stay full.
        let is_left_out = |node: &Node| !grant.wide.nodes().any(|member| member == node.id);
        let is_full =
            self.has_met_full_node() || map.members().any(|node| node.up && node.full && is_left_out(node));
        if is_full && grant.wide.code().parity < map.settings.code.parity {
            self.shunned.clear();
            return Err(full());
        }
        Ok(self.grant.insert(grant).clone())
    }

    fn has_met_full_node(&self) -> bool {
        self.shunned.values().any(|(_, cause)| cause.is(ErrorKind::Full))
    }

    /// Adds what the nodes said to a refused grant, and gives them all another chance.
    fn explain(&mut self, mut refusal: Error) -> Error {
        if refusal.is(ErrorKind::Stale) {
            // The store is full, but shards are moving to nodes with room, so it is worth trying again.
            refusal.kind = ErrorKind::Unavailable;
        } else if refusal.is(ErrorKind::Unavailable) && self.has_met_full_node() {
            refusal = full();
        }
        for (node, (_, cause)) in std::mem::take(&mut self.shunned) {
            if refusal.is(ErrorKind::Unavailable) {
                refusal.message += &format!(" (node {node}: {cause})");
            }
        }
        refusal
    }
}

/// Whether no change of the map could improve on this wide group.
fn is_ideal(granted: &Group, map: &ClusterMap) -> bool {
    let is_well = |node| map.node(node).is_some_and(|node| node.up && !node.full);
    granted.code() == map.settings.code && granted.nodes().all(is_well) && !map.has_moved_since(granted)
}

fn full() -> Error {
    error!(Full, "the store is full; add a node, or forget snapshots and run `cairn gc`")
}
