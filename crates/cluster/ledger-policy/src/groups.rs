//! Which nodes make up a new group.

use cairn_core::{Code, GroupId, NodeId, Result, ensure};
use cairn_format::pack;

use super::{
    domains::{Domains, crowding, rank},
    ring::{self, Seat},
    usage::{FULL_WEIGHT, Usage},
};
use cairn_ledger::{ClusterMap, Group, Layout, Node};

/// How many groups a large upload may choose from. Each costs it connections, and salvage more nodes to hear from.
const SPREAD_GROUPS: usize = 8;
/// While room is being made, a backup waits rather than write packs that take this share more than its code would.
/// They would use up the new room, and may leave none for the rest of the backup.
const TOLERATED_EXTRA_SPACE: f64 = 0.1;

/// What a writer would be given if all nodes were of one size. That tells which code can be written now.
pub fn grant(map: &ClusterMap, turn: u64, avoid: &[NodeId], use_reserve: bool) -> Result<Vec<Layout>> {
    Placer { map, usage: &Usage::default(), avoid, use_reserve }.grant(turn)
}

/// Whether only rewriting under the code can give full nodes room. A round then borrows from their reserves.
pub fn may_make_room(map: &ClusterMap) -> bool {
    let code = map.settings.code;
    map.storage_nodes().all(|node| node.up)
        && map.active().count() >= code.width()
        && !map.has_moves()
        && !map.standing_groups().any(|group| group.is_too_wide(code))
}

/// Chooses the groups of one writer. A `turn` spreads writers over the nodes.
pub struct Placer<'a> {
    pub map: &'a ClusterMap,
    pub usage: &'a Usage,
    pub avoid: &'a [NodeId],
    /// Full nodes are left out, unless this is set and too few others are left: collection needs room to make room.
    pub use_reserve: bool,
}

impl Placer<'_> {
    /// A wide group and a group of copies.
    pub fn grant(&self, turn: u64) -> Result<Vec<Layout>> {
        let wide = self.wide(turn)?;
        let copies = wide.iter().copied().take(self.parity() + 1).collect();
        Ok(vec![self.layout(wide, &[]), self.layout(copies, &[])])
    }

    /// The wide group of `turn`, and those that follow it round the cluster. The writer has been given `own` already.
    pub fn spread(&self, turn: u64, own: &[Group]) -> Result<Vec<Layout>> {
        let count = self.map.active().count().max(1);
        let starts = (0..count).step_by(self.map.settings.code.width());
        let turn = |(lap, skipped): (usize, usize)| turn + (lap * count + skipped) as u64;
        starts
            .take(SPREAD_GROUPS)
            .enumerate()
            .map(|start| Ok(self.layout(self.wide(turn(start))?, own)))
            .collect()
    }

    fn parity(&self) -> usize {
        self.map.settings.code.parity.into()
    }

    fn layout(&self, nodes: Vec<NodeId>, own: &[Group]) -> Layout {
        let data_shards = data_shards(self.map.settings.code, nodes.len()) as u8;
        // A writer that asks again is in the middle of a large upload, and the nodes' reports lag behind it.
        let coming_bytes = |group: &Group| match own.iter().any(|own| own.id == group.id) {
            true => (pack::TARGET_BYTES / usize::from(data_shards)) as u64,
            false => 0,
        };
        let is_open = |group: &&Group| {
            group.is_on(data_shards, &nodes) && self.usage.is_open(group, coming_bytes(group))
        };
        let next = GroupId(self.map.groups.len() as u32);
        let first = self.map.groups.iter().find(is_open).map_or(next, |group| group.id);
        Layout { data_shards, nodes, first }
    }

    /// A small node is full long before the others. Jobs would use up its reserve for nothing, so they too do without it.
    /// But a change to a wider code gains nothing without the whole width.
    fn wide(&self, turn: u64) -> Result<Vec<NodeId>> {
        let roomy = self.wide_among(turn, false);
        if !self.use_reserve {
            return roomy;
        }
        let (widest, parity) = (self.wide_among(turn, true)?, self.parity());
        let is_widening = self.usage.lends_reserves(self.map) && may_make_room(self.map);
        let spared = if is_widening { 0 } else { parity };
        let is_enough = |roomy: &Vec<_>| roomy.len() > parity && roomy.len() + spared >= widest.len();
        Ok(roomy.ok().filter(is_enough).unwrap_or(widest))
    }

    /// Going round a slow node is worth a narrower code, but not redundancy, nor the cost of plain copies.
    fn wide_among(&self, turn: u64, use_reserve: bool) -> Result<Vec<NodeId>> {
        let any = self.choose(turn, use_reserve)?;
        if !any.iter().any(|&node| self.map.is_slow(node)) {
            return Ok(any);
        }
        let slow = self.map.members().filter(|node| node.slow.is_some()).map(|node| node.id);
        let avoid: Vec<NodeId> = slow.chain(self.avoid.iter().copied()).collect();
        let is_as_safe = |quick: &Vec<NodeId>| {
            let (quick_shares, shares) = (self.largest_shares(quick), self.largest_shares(&any));
            quick.len() >= any.len().min(self.parity() + 2)
                && quick_shares.into_iter().zip(shares).all(|(quick, any)| quick <= any.max(self.parity()))
        };
        Ok(Placer { avoid: &avoid, ..*self }.choose(turn, use_reserve).ok().filter(is_as_safe).unwrap_or(any))
    }

    /// The most of these nodes that share a rack, and a server.
    fn largest_shares(&self, nodes: &[NodeId]) -> [usize; 2] {
        let shares =
            nodes.iter().filter_map(|&id| self.map.node(id)).map(|node| crowding(self.map, nodes, node));
        shares.fold([0, 0], |[racks, servers], (rack, server)| [racks.max(rack), servers.max(server)])
    }

    fn choose(&self, turn: u64, use_reserve: bool) -> Result<Vec<NodeId>> {
        let (map, code) = (self.map, self.map.settings.code);
        let mut queue = ring::queue(map, turn);
        let count = queue.len().max(1);
        queue.retain(|(_, Seat { node, .. })| {
            node.up && !self.avoid.contains(&node.id) && (use_reserve || !self.is_full(node))
        });
        queue.sort_by_cached_key(|(place, seat)| self.reluctance(seat.node.id, turn / count as u64 + place));
        // A domain gives its share of a group, and no more than the group can lose, while others have nodes to give.
        let share = |size: usize| (size * code.width()).div_ceil(count).min(self.parity().max(1));
        let mut nodes = Vec::new();
        while nodes.len() < code.width() && !queue.is_empty() {
            // The first search nearly always ends at once.
            let within_share = queue.iter().position(|(_, seat)| {
                let (in_rack, in_server) = crowding(map, &nodes, seat.node);
                in_rack < share(seat.in_rack) && in_server < share(seat.in_server)
            });
            let least_crowded =
                || (0..queue.len()).min_by_key(|&at| rank(map, &nodes, queue[at].1.node, code.parity));
            nodes.extend(within_share.or_else(least_crowded).map(|at| queue.remove(at).1.node.id));
        }
        let is_full = |node: &&Node| !use_reserve && node.up && self.is_full(node);
        let is_away = |node: &&Node| (!node.up || self.avoid.contains(&node.id)) && !self.is_full(node);
        let [full, away] = [map.active().filter(is_full).count(), map.active().filter(is_away).count()];
        self.check_width(nodes.len(), full, away)?;
        Ok(self.within_sites(nodes))
    }

    /// A site that is short of nodes makes the group narrower, where a rack would make it crowded. It then costs more space, but
    /// still bears the loss of a site. Only a site that is left alone takes more slots than the parity.
    fn within_sites(&self, nodes: Vec<NodeId>) -> Vec<NodeId> {
        let map = self.map;
        if !map.has_sites() || self.largest_shares(&nodes)[0] <= self.parity() {
            return nodes;
        }
        let mut kept = Vec::new();
        for node in nodes.iter().filter_map(|&id| map.node(id)) {
            if crowding(map, &kept, node).0 < self.parity() {
                kept.push(node.id);
            }
        }
        if kept.len() > self.parity() && Domains::of(map).can_bear_a_loss() { kept } else { nodes }
    }

    /// A pack that one node refuses leaves its other shards behind as garbage. A backup that took each scrap of room as
    /// the moves made it would so waste most of that room. A node that is half empty has no such scrap, however small it
    /// is: no move would give it more, so a backup would wait for as long as anything moves anywhere.
    fn is_full(&self, node: &Node) -> bool {
        let has_only_a_scrap = (self.usage.node(node.id))
            .is_some_and(|said| said.room_bytes < (said.usable_bytes / 2).min(pack::TARGET_BYTES as u64));
        node.full || (self.usage.is_making_room && has_only_a_scrap)
    }

    /// Whether to write to only `width` nodes, when `full` more would take part if they had room, and `away` more
    /// if the writer could reach them.
    fn check_width(&self, width: usize, full: usize, away: usize) -> Result<()> {
        let code = self.map.settings.code;
        let with_room = (width + full).min(code.width());
        ensure!(
            !(self.usage.is_making_room && is_too_narrow(code, width, with_room)),
            Stale,
            "the store is full until more shards have moved; see `cairn status`"
        );
        // Nodes that are down come back, and the group is then widened. Full ones just stay full.
        let lacks_parity = width < with_room && width + away <= self.parity();
        ensure!(
            !lacks_parity,
            StoreFull,
            "the store is full; add a node or a disk, or run `cairn gc` to free what has expired"
        );
        let needed = if self.parity() == 0 { 1 } else { 2 };
        ensure!(
            width >= needed,
            Unavailable,
            "fewer than {needed} nodes can take writes; see `cairn status`"
        );
        Ok(())
    }

    /// A node sits out some laps of the turns, the more the less it weighs. It then goes to the back of the queue.
    /// Drawing at random would do that too, but would hardly ever give the same group twice. Neighbours count
    /// their laps from different numbers, so that they take turns.
    fn reluctance(&self, node: NodeId, lap: u64) -> u64 {
        // Three shares no factor with the number of tickets, so the laps that a node sits out lie apart.
        let (ticket, weight) = (lap * 3 % FULL_WEIGHT, self.usage.weight(node));
        if ticket < weight { 0 } else { ticket * FULL_WEIGHT / weight }
    }
}

/// A narrower code gives up data shards first, so it bears as many failures for as long as it can.
fn data_shards(code: Code, width: usize) -> usize {
    width.saturating_sub(code.parity.into()).max(1)
}

/// Whether a backup that has `width` nodes to write to had better wait for room on `with_room`.
fn is_too_narrow(code: Code, width: usize, with_room: usize) -> bool {
    let cost = |width: usize| width as f64 / data_shards(code, width) as f64;
    width < with_room
        && (width <= code.parity.into() || cost(width) > cost(with_room) * (1.0 + TOLERATED_EXTRA_SPACE))
}

/// The nodes that are active and up, beginning with the one whose turn it is.
pub fn in_turn(map: &ClusterMap, turn: u64) -> impl Iterator<Item = &Node> {
    let (before, after) = map.nodes.split_at((turn % map.nodes.len().max(1) as u64) as usize);
    after.iter().chain(before).filter(|node| node.is_active() && node.up)
}
