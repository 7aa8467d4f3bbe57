//! What a drain or a change of the code would come to, worked out before it begins. No I/O.
//!
//! The leader refuses a change for which this fails, and the command line shows it to the admin.

use cairn_core::{Code, NodeId, Position, Result, ensure, error};

use super::{
    balance::Plan,
    capacity,
    domains::Domains,
    groups, slots,
    usage::{Loads, Usage},
};
use cairn_ledger::{ClusterMap, Margin, Node, NodeState, Slot, SlotMove};

/// All sizes include parity.
#[derive(Debug)]
pub struct Forecast {
    /// The moves that begin at once.
    pub moves: Vec<SlotMove>,
    /// All that is moved or rewritten.
    pub written_bytes: u64,
    /// What the nodes that stay will hold, as a share of what they can. `None` if their sizes are unknown.
    pub fill: Option<f64>,
    /// What can't be rebuilt until space is added. Only the drain of a node that is down may lack any.
    pub lacking_bytes: u64,
    /// What the data bears while all nodes are well, before the change and after it.
    pub bears: Margin,
    pub will_bear: Margin,
}

impl Forecast {
    pub fn gives_up_redundancy(&self) -> bool {
        self.will_bear.nodes < self.bears.nodes || self.will_bear.domains < self.bears.domains
    }

    pub fn of_drain(map: &ClusterMap, usage: &Usage, id: NodeId) -> Result<Self> {
        let mut after = map.clone();
        after.begin_leaving(id)?;
        let node = map.node(id).expect("it has begun to leave");
        let moves = slots::evacuate(&after, usage, id, true);
        if node.state != NodeState::Invited && !node.spec.is_witness {
            check_width(&after, usage, id, &moves)?;
        }
        let (mut written_bytes, crowded) = (0, Domains::of(map).crowded().count());
        let mut carry_out = |after: &mut ClusterMap, moves: &[SlotMove]| {
            written_bytes += moves.iter().map(|step| usage.slot_bytes(step.group)).sum::<u64>();
            after.move_slots(moves, Position(0));
            after.groups.iter_mut().flat_map(|group| &mut group.slots).for_each(settle);
        };
        carry_out(&mut after, &moves);
        // A slot may have only one node to go to, which then has to pass on some of its own.
        if lacking_bytes(map, &after, usage) > 0 {
            let plan = Plan::of(&after, usage, |_| true).into_moves();
            carry_out(&mut after, &plan);
        }
        let spreading = Domains::of(&after).plan(usage, |_| true);
        carry_out(&mut after, &spreading);

        // A node that is down is let go regardless, since whatever can be rebuilt is a gain.
        let lacking_bytes = lacking_bytes(map, &after, usage);
        ensure!(
            lacking_bytes == 0 || node.state != NodeState::Active || !node.up || usage.node(id).is_none(),
            Full,
            "the other nodes lack {} MiB for the shards of {}, since each holds only one shard of an object; add a \
             node or disks first",
            lacking_bytes.div_ceil(1 << 20),
            node.spec.name
        );
        let mut will_bear = margin_at_best(&after);
        if Domains::of(&after).crowded().count() > crowded {
            will_bear.domains = 0;
        }
        let fill = fill(&after, usage, Loads::of(&after, usage).total_bytes());
        Ok(Self { moves, written_bytes, fill, lacking_bytes, bears: margin_at_best(map), will_bear })
    }

    pub fn of_code(map: &ClusterMap, usage: &Usage, code: Code) -> Result<Self> {
        let (old, width, active) = (map.settings.code, code.width(), map.active().count());
        ensure!(
            width <= active,
            Invalid,
            "code {code} is {width} nodes wide, and the cluster has {active}; add nodes first"
        );
        let mut after = map.clone();
        after.settings.code = code;
        let (mut stored_bytes, mut widened_bytes, mut final_bytes, mut written_bytes) = (0, 0, 0, 0);
        for group in map.standing_groups() {
            let (slot_bytes, has) = (usage.slot_bytes(group.id), group.code());
            let held_bytes = slot_bytes * has.width() as u64;
            let with_parity = usize::from(has.data) + usize::from(has.parity.max(code.parity));
            let widened = slot_bytes * with_parity.min(active).max(has.width()) as u64;
            // Under a code with more data shards, plain copies are small objects, which stay so.
            let data = if has.data == 1 && old.data > 1 && !map.is_recoding { 1 } else { code.data };
            let rewritten = slot_bytes * u64::from(has.data) * (u64::from(data) + u64::from(code.parity))
                / u64::from(data);
            let is_rewritten = has.data != data || group.is_too_wide(code);
            stored_bytes += held_bytes;
            widened_bytes += widened;
            final_bytes += if is_rewritten { rewritten } else { widened };
            written_bytes += widened - held_bytes + if is_rewritten { rewritten } else { 0 };
        }
        // Old groups gain their parity before anything is rewritten, so that has to fit too.
        let needed_bytes = final_bytes.max(if widened_bytes > stored_bytes { widened_bytes } else { 0 });
        let lacking =
            capacity::total_bytes(&after, usage).map_or(0, |room| needed_bytes.saturating_sub(room));
        // The way back from a change that has filled the cluster is always open.
        let is_retreat = code == old || (map.is_recoding && needed_bytes <= stored_bytes);
        ensure!(
            lacking == 0 || is_retreat,
            Full,
            "the nodes lack {} MiB to hold what is stored under code {code}; add nodes or disks first",
            lacking.div_ceil(1 << 20)
        );
        let must_borrow = code.data > old.data && map.active().filter(|node| !node.full).count() < width;
        let is_spent = |node: &&Node| usage.node(node.id).is_some_and(|node| !node.has_half_its_reserve);
        if let Some(spent) = map.active().find(is_spent).filter(|_| must_borrow && !is_retreat) {
            return Err(error!(
                Full,
                "{} has used over half of its reserve, so nothing could be rewritten under code {code}; add nodes or \
                 disks first",
                spent.spec.name
            ));
        }
        Ok(Self {
            moves: Vec::new(),
            written_bytes,
            fill: fill(&after, usage, final_bytes),
            lacking_bytes: 0,
            bears: margin_at_best(map),
            will_bear: margin_at_best(&after),
        })
    }
}

/// What it takes to rebuild these nodes' shards on others. It fails if none can move, or they wouldn't fit.
pub fn bytes_to_evacuate(
    map: &ClusterMap,
    usage: &Usage,
    nodes: impl Iterator<Item = NodeId>,
) -> Result<u64> {
    let (mut after, mut all_moves) = (map.clone(), Vec::new());
    for node in nodes {
        let moves = slots::evacuate(&after, usage, node, false);
        after.move_slots(&moves, Position(0));
        all_moves.extend(moves);
    }
    ensure!(
        !all_moves.is_empty(),
        Invalid,
        "no shard can move: either they have moved already, or no other node is free to take one, since each holds \
         only one shard of an object; see `cairn status`, or add nodes first"
    );
    let lacking = lacking_bytes(map, &after, usage).div_ceil(1 << 20);
    ensure!(
        lacking == 0,
        Full,
        "the other nodes lack {lacking} MiB for those shards; add nodes or disks first"
    );
    Ok(all_moves.iter().map(|step| usage.slot_bytes(step.group)).sum())
}

fn settle(slot: &mut Slot) {
    (slot.filling, slot.previous) = (None, Vec::new());
}

/// Whether enough nodes stay for every group. `map` shows the node as leaving.
fn check_width(map: &ClusterMap, usage: &Usage, id: NodeId, moves: &[SlotMove]) -> Result<()> {
    let held = || map.groups.iter().filter(|group| group.nodes().any(|node| node == id));
    let (code, remaining) = (map.settings.code, map.active().count());
    ensure!(
        remaining < code.width() || held().all(|group| group.slots.len() <= remaining),
        Invalid,
        "some data is still under a code that is wider than the other nodes are many; wait until `cairn status` \
         no longer shows `Recoding`"
    );
    // A node that is handing a slot over can take no other of that group.
    let would_pass_at_rest = || {
        let mut settled = map.clone();
        settled.groups.iter_mut().flat_map(|group| &mut group.slots).for_each(settle);
        remaining >= code.width() && slots::evacuate(&settled, usage, id, true).len() == held().count()
    };
    ensure!(
        moves.len() == held().count() || !would_pass_at_rest(),
        Invalid,
        "the nodes that could take its shards are still handing others over; wait until `cairn status` no longer \
         shows `Moving`"
    );
    ensure!(
        remaining >= code.width() && moves.len() == held().count(),
        Invalid,
        "no other node is up and free to take the shards of {} under code {code}; add a node first",
        map.node(id).map_or("that node", |node| &node.spec.name)
    );
    Ok(())
}

/// By how much the nodes are overfull after a change. What was overfull before doesn't count.
fn lacking_bytes(before: &ClusterMap, after: &ClusterMap, usage: &Usage) -> u64 {
    let (had, has) = (Loads::of(before, usage), Loads::of(after, usage));
    let lack = |id| Some(has.bytes(id).saturating_sub(usage.node(id)?.usable_bytes.max(had.bytes(id))));
    after.active().filter_map(|node| lack(node.id)).sum()
}

fn fill(map: &ClusterMap, usage: &Usage, bytes: u64) -> Option<f64> {
    capacity::total_bytes(map, usage).map(|total| bytes as f64 / total.max(1) as f64)
}

/// The margin of a new group, if every active node were up and had room.
fn margin_at_best(map: &ClusterMap) -> Margin {
    let mut map = ClusterMap { groups: Vec::new(), ..map.clone() };
    map.nodes.iter_mut().for_each(|node| (node.up, node.full) = (true, false));
    let margin = groups::grant(&map, 0, &[], false).ok().and_then(|layouts| {
        let group = map.group_for(&layouts[0]);
        map.margin_of(&group, |_| cairn_ledger::NodeCondition::Whole)
    });
    margin.unwrap_or(Margin { nodes: 0, domains: 0 })
}
