//! How much a cluster can hold at its code, and what to add before it is full. No I/O.

use std::collections::BTreeMap;

use cairn_core::{Code, NodeId};

use super::{
    domains::Domains,
    usage::{Loads, Usage},
};
use cairn_ledger::{ClusterMap, NodeSpec};

/// A warning comes at this fill, or this many days before the cluster is full. Hardware takes weeks to arrive.
const WARNING_FILL: f64 = 0.8;
const WARNING_DAYS: u64 = 60;
/// The advice is to add enough for this fill and for this many days.
const ADVISED_FILL: f64 = 0.7;
const ADVISED_DAYS: u64 = 180;
/// Bounds the search for how many nodes to add.
const MOST_NODES_ADVISED: usize = 1000;

/// All sizes include parity.
#[derive(Debug, PartialEq)]
pub struct Capacity {
    /// Less than the sum of the nodes, if some are so much larger than the rest that no group could use all of them.
    pub total_bytes: u64,
    pub stored_bytes: u64,
    /// `None` unless the store is known to grow.
    pub days_left: Option<u64>,
    /// Set once it is time to add space.
    pub shortfall: Option<Shortfall>,
}

#[derive(Debug, PartialEq)]
pub struct Shortfall {
    pub bytes: u64,
    /// This many more nodes, each of `node_bytes`, would do.
    pub nodes: usize,
    pub node_bytes: u64,
}

impl Capacity {
    /// `None` while an active node's size is unknown. `growth` is in bytes a day.
    pub fn of(map: &ClusterMap, usage: &Usage, growth: Option<u64>) -> Option<Self> {
        let mut sizes = sizes_by_domain(map, |id| Some(usage.node(id)?.usable_bytes))?;
        let (code, stored_bytes) = (map.settings.code, Loads::of(map, usage).total_bytes());
        let (total_bytes, growth) = (most_bytes(code, &sizes), growth.filter(|&bytes| bytes > 0));
        let days_left = growth.map(|bytes| total_bytes.saturating_sub(stored_bytes) / bytes);

        let is_short = stored_bytes as f64 > total_bytes as f64 * WARNING_FILL
            || days_left.is_some_and(|days| days < WARNING_DAYS);
        let node_bytes = sizes.iter().flatten().copied().max()?;
        let shortfall = is_short.then(|| {
            let later = stored_bytes.saturating_add(growth.unwrap_or(0).saturating_mul(ADVISED_DAYS));
            let (wanted, mut nodes) = (later.max((stored_bytes as f64 / ADVISED_FILL) as u64), 0);
            while nodes < MOST_NODES_ADVISED && most_bytes(code, &sizes) < wanted {
                sizes.push(vec![node_bytes]);
                nodes += 1;
            }
            Shortfall { bytes: wanted.saturating_sub(total_bytes), nodes, node_bytes }
        });
        Some(Self { total_bytes, stored_bytes, days_left, shortfall })
    }
}

/// What the active nodes can hold at the map's code. One that hasn't said its size is taken to be like the smallest
/// that has. `None` if none has.
pub fn total_bytes(map: &ClusterMap, usage: &Usage) -> Option<u64> {
    let size = |id| Some(usage.node(id)?.usable_bytes);
    let smallest = map.active().filter_map(|node| size(node.id)).min();
    Some(most_bytes(map.settings.code, &sizes_by_domain(map, |id| size(id).or(smallest))?))
}

/// By rack, or by server if the racks are too few to matter. If those are too, each node stands alone.
fn sizes_by_domain(map: &ClusterMap, size: impl Fn(NodeId) -> Option<u64>) -> Option<Vec<Vec<u64>>> {
    let (domains, mut sizes) = (Domains::of(map), BTreeMap::<&str, Vec<u64>>::new());
    let domain: fn(&NodeSpec) -> &str = match (domains.can_bear_a_loss(), domains.can_bear_a_server()) {
        (true, _) => NodeSpec::rack,
        (false, true) => |spec| &spec.domain,
        (false, false) => |spec| &spec.name,
    };
    for node in map.active() {
        sizes.entry(domain(&node.spec)).or_default().push(size(node.id)?);
    }
    Some(sizes.into_values().collect())
}

/// Taken together, the groups are like one whose slots may be split. A node holds one slot's worth at most, and a
/// domain as many as the parity.
fn most_bytes(code: Code, domains: &[Vec<u64>]) -> u64 {
    let per_domain = u64::from(code.parity.max(1));
    let width =
        domains.iter().map(|nodes| per_domain.min(nodes.len() as u64)).sum::<u64>().min(code.width() as u64);
    let held = |slot: u64| -> u64 {
        let of_domain =
            |nodes: &Vec<u64>| nodes.iter().map(|&size| size.min(slot)).sum::<u64>().min(slot * per_domain);
        domains.iter().map(of_domain).sum()
    };
    let (mut fitting, mut too_large) = (0, domains.iter().flatten().sum::<u64>() / width.max(1) + 1);
    while too_large - fitting > 1 {
        let slot = fitting.midpoint(too_large);
        *(if held(slot) >= slot * width { &mut fitting } else { &mut too_large }) = slot;
    }
    fitting * width
}

#[test]
fn a_node_or_a_rack_that_is_too_large_for_the_others_counts_only_in_part() {
    let code = Code { data: 4, parity: 2 };
    assert_eq!(most_bytes(code, &vec![vec![600]; 7]), 4200);
    assert_eq!(most_bytes(code, &[vec![vec![500]; 6], vec![vec![9000]]].concat()), 3600);
    assert_eq!(most_bytes(code, &[vec![100; 2], vec![100; 2], vec![100; 5]]), 600);
}
