//! Placement and the planners together, on clusters that exist only as sizes.

use std::collections::BTreeMap;

use cairn_core::{GroupId, Position};
use proptest::{collection::vec, prelude::*};

use super::{balance::Plan, capacity::Capacity, domains::Domains, *};
use cairn_ledger::{Group, NodeSpec, SlotMove, messages::NodeReport};

const TB: u64 = 1 << 40;

struct Model {
    map: ClusterMap,
    sizes: Vec<u64>,
    slot_bytes: BTreeMap<GroupId, u64>,
    turn: u64,
}

impl Model {
    fn new(code: &str, nodes: impl IntoIterator<Item = (String, u64)>) -> Self {
        let mut model =
            Self { map: ClusterMap::default(), sizes: Vec::new(), slot_bytes: BTreeMap::new(), turn: 0 };
        (model.map.settings.code, model.map.level) = (code.parse().unwrap(), cairn_core::Level::NEWEST);
        nodes.into_iter().for_each(|(domain, size)| model.add(domain, size));
        model
    }

    fn apart(code: &str, sizes: impl IntoIterator<Item = u64>) -> Self {
        Self::new(code, sizes.into_iter().enumerate().map(|(number, size)| (format!("rack{number}"), size)))
    }

    fn add(&mut self, domain: String, size: u64) {
        let name = format!("node{}", self.sizes.len());
        self.map
            .admit_node(NodeSpec { address: name.as_str().into(), domain, name, is_witness: false })
            .unwrap();
        self.sizes.push(size);
    }

    fn held(&self) -> Vec<Vec<(GroupId, u64)>> {
        let mut held = vec![Vec::new(); self.sizes.len()];
        for (&id, &bytes) in &self.slot_bytes {
            self.map.group(id).unwrap().nodes().for_each(|node| held[node.0 as usize - 1].push((id, bytes)));
        }
        held
    }

    fn used(&self) -> Vec<u64> {
        self.held().iter().map(|groups| groups.iter().map(|(_, bytes)| bytes).sum()).collect()
    }

    fn fills(&self) -> Vec<f64> {
        self.used().iter().zip(&self.sizes).map(|(&used, &size)| used as f64 / size as f64).collect()
    }

    fn mean_fill(&self) -> f64 {
        self.used().iter().sum::<u64>() as f64 / self.sizes.iter().sum::<u64>() as f64
    }

    fn report(&mut self) -> Usage {
        let mut reports = Vec::new();
        for ((group_bytes, used), (node, &size)) in
            self.held().into_iter().zip(self.used()).zip(self.map.nodes.iter_mut().zip(&self.sizes))
        {
            node.full = used >= size;
            let (usable_bytes, free_bytes) = (Some(size), size.saturating_sub(used));
            let report = NodeReport {
                usable_bytes,
                free_bytes,
                group_bytes,
                has_counted: true,
                ..NodeReport::default()
            };
            reports.push((node.id, report));
        }
        Usage::of(&self.map, reports.iter().map(|(node, report)| (*node, report)))
    }

    /// Writes until the mean fill is reached, or the code can't be kept. `bytes` go to each slot in each turn.
    fn write(&mut self, fill: f64, bytes: u64) {
        while self.mean_fill() < fill {
            let usage = self.report();
            for _ in 0..self.sizes.len() / 2 {
                self.turn += 1;
                let placer = Placer { map: &self.map, usage: &usage, avoid: &[], use_reserve: false };
                let layouts = placer.grant(self.turn).unwrap_or_default();
                let Some(wide) =
                    layouts.first().filter(|wide| wide.nodes.len() == self.map.settings.code.width())
                else {
                    return;
                };
                *self.slot_bytes.entry(self.map.group_for(wide).id).or_default() += bytes;
            }
        }
    }

    fn carry_out(&mut self, moves: &[SlotMove]) -> u64 {
        self.map.move_slots(moves, Position(1));
        for slot in self.map.groups.iter_mut().flat_map(|group| &mut group.slots) {
            (slot.filling, slot.previous) = (None, Vec::new());
        }
        moves.iter().map(|step| self.slot_bytes[&step.group]).sum()
    }

    /// Returns the bytes moved.
    fn balance(&mut self) -> u64 {
        let mut moved = 0;
        for _ in 0..1000 {
            let usage = self.report();
            let batch = Plan::of(&self.map, &usage, |_| true).next_batch();
            if batch.is_empty() {
                return moved;
            }
            moved += self.carry_out(&batch);
        }
        panic!("the planner doesn't come to rest");
    }

    /// Checks the fill, and the bytes moved against the least that would make all fills equal.
    fn assert_evens_out(&mut self) {
        let mean = self.mean_fill();
        let excess = |(fill, &size): (&f64, &u64)| (fill - mean).max(0.0) * size as f64;
        let least: f64 = self.fills().iter().zip(&self.sizes).map(excess).sum();
        let ratio = self.balance() as f64 / least;
        let worst = self.fills().iter().map(|fill| (fill - mean).abs() * 100.0).fold(0.0, f64::max);
        let (nodes, groups) = (self.sizes.len(), self.map.groups.len());
        println!(
            "{nodes} nodes, {groups} groups: {worst:.1} points from the mean, {ratio:.2} times the least"
        );
        assert!(worst < 5.0 && ratio < 1.2);
    }
}

#[test]
fn one_empty_node_makes_room_in_a_full_cluster_with_few_moves() {
    for (code, nodes) in [("1+2", 3), ("4+2", 6), ("4+2", 9), ("8+3", 11), ("8+3", 24)] {
        let mut model = Model::apart(code, vec![20 * TB; nodes]);
        model.write(1.0, TB / 100);
        model.add("new".into(), 20 * TB);
        model.assert_evens_out();
        model.write(1.0, TB / 100);
        assert!(model.mean_fill() > 0.96, "{:?}", model.fills());
    }
}

#[test]
fn nodes_of_unequal_size_fill_alike_without_any_move() {
    let mut model =
        Model::apart("4+2", [10, 10, 10, 20, 20, 20, 20, 20, 30, 30, 40, 40].map(|size| size * TB));
    model.write(0.8, TB / 100);
    println!("{} groups: {:.2?}", model.map.groups.len(), model.fills());
    assert!(model.fills().iter().all(|fill| (fill - 0.8).abs() < 0.1));
}

#[test]
fn an_empty_node_takes_no_more_than_about_twice_its_share_of_the_writes() {
    let mut model = Model::apart("4+2", vec![20 * TB; 30]);
    model.write(0.9, TB / 50);
    model.add("new".into(), 20 * TB);
    let before: u64 = model.used().iter().sum();
    model.write(model.mean_fill() + 0.03, TB / 200);
    let share = model.used()[30] as f64 * 31.0 / (model.used().iter().sum::<u64>() - before) as f64;
    assert!((1.3..2.4).contains(&share), "{share}");
}

#[test]
fn a_dead_nodes_slots_go_to_many_others_and_a_node_that_has_shrunk_sheds_some() {
    let mut model = Model::apart("4+2", vec![20 * TB; 16]);
    model.write(0.7, TB / 50);
    let usage = model.report();
    let takers: std::collections::BTreeSet<_> =
        slots::evacuate(&model.map, &usage, NodeId(1), false).iter().map(|step| step.to).collect();
    assert_eq!(takers.len(), 15);
    model.sizes[0] /= 2;
    model.assert_evens_out();
}

#[test]
fn all_slots_of_a_dead_node_move_if_the_others_can_just_hold_them() {
    let mut model = Model::apart("4+2", vec![20 * TB; 7]);
    model.write(0.8, TB / 50);
    let usage = model.report();
    assert_eq!(
        slots::evacuate_unasked(&model.map, &usage, NodeId(1)),
        slots::evacuate(&model.map, &usage, NodeId(1), false)
    );
}

#[test]
fn an_absent_racks_slots_move_only_as_far_as_they_leave_room_for_backups() {
    let mut model = Model::apart("4+2", vec![20 * TB; 9]);
    model.write(0.68, TB / 50);
    let (usage, rack) = (model.report(), [1, 2, 3].map(NodeId));
    rack.iter().for_each(|&node| model.map.set_health(node, false, false).unwrap());
    for node in rack {
        let moves = slots::evacuate_unasked(&model.map, &usage, node);
        model.map.move_slots(&moves, cairn_core::Position(0));
    }
    let loads = super::usage::Loads::of(&model.map, &usage);
    let fills = Vec::from_iter((4..=9).map(|node| loads.fill(NodeId(node))));
    assert!(fills.iter().all(|fill| (0.75..=0.98).contains(fill)), "{fills:?}");
}

#[test]
fn a_full_node_is_drained_if_the_others_have_room_between_them() {
    let mut model = Model::apart("4+2", vec![20 * TB; 7]);
    model.write(1.0, TB / 100);
    let usage = model.report();
    assert!(drain(model.map.clone(), &usage, NodeId(1)).unwrap_err().is(cairn_core::ErrorKind::Full));
    model.add("new".into(), 24 * TB);
    let usage = model.report();
    let moves = drain(model.map.clone(), &usage, NodeId(1)).unwrap().moves;
    model.carry_out(&moves);
    assert!(model.used()[0] == 0 && model.fills().iter().all(|&fill| fill < 1.01), "{:?}", model.fills());
}

#[test]
fn a_forecast_says_what_a_change_does_to_the_redundancy() {
    let mut model = Model::new("4+2", (0..7).map(|number| (format!("rack{}", number % 3), 20 * TB)));
    model.write(0.2, TB / 10);
    let usage = model.report();
    let bears = |forecast: Result<Forecast>| {
        let forecast = forecast.unwrap();
        (forecast.will_bear.nodes, forecast.will_bear.domains, forecast.gives_up_redundancy())
    };
    // Only the first rack has a node to spare.
    assert_eq!(bears(Forecast::of_drain(&model.map, &usage, NodeId(1))), (2, 1, false));
    assert_eq!(bears(Forecast::of_drain(&model.map, &usage, NodeId(2))), (2, 0, true));
    let code = |code: &str| bears(Forecast::of_code(&model.map, &usage, code.parse().unwrap()));
    assert_eq!([code("1+0"), code("5+2"), code("3+3")], [(0, 0, true), (2, 0, true), (3, 1, false)]);
}

/// Of a second node, while the first one's slot moves to the only node to spare.
fn drain_during_a_move() -> Result<Forecast> {
    let mut model = Model::apart("4+2", [20 * TB; 6]);
    model.write(0.2, TB / 10);
    model.add("rack6".into(), 20 * TB);
    let (usage, group) = (model.report(), &model.map.groups[0]);
    let step = SlotMove { group: group.id, slot: 0, from: Some(group.slots[0].node), to: NodeId(7) };
    let second = group.slots[1].node;
    model.map.move_slots(&[step], Position(1));
    Forecast::of_drain(&model.map, &usage, second)
}

#[test]
fn a_drain_that_lacks_only_the_end_of_a_move_asks_for_no_new_node() {
    assert!(drain_during_a_move().unwrap_err().message.contains("no longer shows `Moving`"));
}

#[test]
#[should_panic(expected = "no longer shows `Moving`")]
fn a_drain_may_begin_while_a_slot_moves_to_the_only_node_to_spare() {
    drain_during_a_move().unwrap();
}

#[test]
fn a_code_must_fit_also_while_old_groups_have_its_parity_but_the_way_back_is_open() {
    let mut model = Model::apart("1+1", vec![20 * TB; 8]);
    model.write(0.8, TB / 10);
    let usage = model.report();
    let fits = |map: &ClusterMap, code: &str| Forecast::of_code(map, &usage, code.parse().unwrap()).is_ok();
    // 6+2 would take less in the end, but first every pack gets a third copy.
    assert!(fits(&model.map, "6+1") && !fits(&model.map, "6+2") && !fits(&model.map, "1+2"));
    (model.map.settings.code, model.map.is_recoding) = ("1+2".parse().unwrap(), true);
    assert!(fits(&model.map, "1+1"));
}

#[test]
fn a_backup_is_given_no_group_that_full_nodes_leave_short() {
    let mut model = Model::apart("4+2", vec![20 * TB; 6]);
    let mut width = |full: usize, is_making_room| {
        model.map.nodes.iter_mut().enumerate().for_each(|(at, node)| node.full = at < full);
        let mut usage = Usage::default();
        usage.is_making_room = is_making_room;
        let granted = Placer { map: &model.map, usage: &usage, avoid: &[], use_reserve: false }.grant(0);
        granted.map(|layouts| layouts[0].nodes.len()).map_err(|error| error.kind)
    };
    use cairn_core::ErrorKind::{Full, Stale};
    assert_eq!([0, 1, 3, 4].map(|full| width(full, false)), [Ok(6), Ok(5), Ok(3), Err(Full)]);
    assert_eq!([0, 1, 3, 4].map(|full| width(full, true)), [Ok(6), Err(Stale), Err(Stale), Err(Stale)]);
}

#[test]
fn a_full_spare_node_fails_no_backup_that_would_succeed_without_it() {
    let mut model = Model::apart("1+2", vec![TB; 4]);
    model.map.nodes[3].full = true;
    let avoid = [model.map.nodes[0].id];
    let granted =
        Placer { map: &model.map, usage: &Usage::default(), avoid: &avoid, use_reserve: false }.grant(0);
    assert_eq!(granted.unwrap()[0].nodes.len(), 2);
}

#[test]
fn a_backup_that_waits_for_room_is_given_no_scraps() {
    let model = Model::apart("4+2", vec![TB; 6]);
    let width = |room_bytes: u64, is_making_room| {
        let report =
            NodeReport { usable_bytes: Some(TB), used_bytes: TB - room_bytes, ..NodeReport::default() };
        let mut usage = Usage::of(&model.map, model.map.nodes.iter().map(|node| (node.id, &report)));
        usage.is_making_room = is_making_room;
        let granted = Placer { map: &model.map, usage: &usage, avoid: &[], use_reserve: false }.grant(0);
        granted.map(|layouts| layouts[0].nodes.len()).map_err(|error| error.kind)
    };
    let widths = [width(1 << 20, true), width(1 << 30, true), width(1 << 20, false)];
    assert_eq!(widths, [Err(cairn_core::ErrorKind::Stale), Ok(6), Ok(6)]);
}

#[test]
fn a_backup_does_not_wait_for_room_on_small_nodes_that_are_half_empty() {
    let model = Model::apart("4+2", vec![TB; 6]);
    let report = NodeReport { usable_bytes: Some(6 << 20), used_bytes: 1 << 20, ..NodeReport::default() };
    let mut usage = Usage::of(&model.map, model.map.nodes.iter().map(|node| (node.id, &report)));
    usage.is_making_room = true;
    let granted = Placer { map: &model.map, usage: &usage, avoid: &[], use_reserve: false }.grant(0);
    assert_eq!(granted.unwrap()[0].nodes.len(), 6);
}

#[test]
fn added_parity_that_moves_on_unfilled_does_not_count() {
    let mut model = Model::apart("1+1", vec![TB; 4]);
    let group = model
        .map
        .group_for(&cairn_ledger::Layout {
            data_shards: 1,
            nodes: vec![NodeId(1), NodeId(2)],
            first: GroupId(0),
        })
        .id;
    for (from, to) in [(None, 3), (Some(NodeId(3)), 4)] {
        model.map.move_slots(&[SlotMove { group, slot: 2, from, to: NodeId(to) }], Position(1));
        assert!(model.map.groups[0].slots[2].keepers().is_none());
    }
}

#[test]
fn servers_count_where_racks_are_too_few() {
    let nodes = (0..9).map(|number| (format!("rack1/server{}", number / 3), 20 * TB));
    let mut model = Model::new("4+2", nodes);
    model.write(0.5, TB / 10);
    model.add("rack1/server0".into(), 20 * TB);
    assert!(model.balance() > 0);
    let on_first = |group: &Group| group.nodes().filter(|node| [1, 2, 3, 10].contains(&node.0)).count();
    assert!(model.map.groups.iter().all(|group| on_first(group) == 2));
}

#[test]
fn the_warning_comes_early_and_names_enough_nodes() {
    let mut model = Model::apart("4+2", vec![20 * TB; 10]);
    model.write(0.5, TB / 100);
    let usage = model.report();
    let outlook = |growth| Capacity::of(&model.map, &usage, growth).unwrap();
    assert_eq!((outlook(None).days_left, outlook(Some(TB)).shortfall), (None, None));
    // Half a year at this rate comes to 460 TB.
    let Capacity { days_left, shortfall, .. } = outlook(Some(2 * TB));
    assert_eq!((days_left, shortfall.unwrap().nodes), (Some(49), 14));
}

/// Each has 36 disks of 20 TB. Run it with `--nocapture` to see the times.
#[test]
fn a_thousand_nodes_are_planned_for() {
    let mut model = Model::new("8+3", (0..900).map(|number| (format!("rack{}", number % 25), 720 * TB)));
    for turn in 0..8000u32 {
        let nodes = (0..11).map(|slot| NodeId((turn * 11 + slot) % 900 + 1)).collect();
        let id =
            model.map.group_for(&cairn_ledger::Layout { data_shards: 8, nodes, first: GroupId(turn) }).id;
        model.slot_bytes.insert(id, 7 * TB);
    }
    (0..100).for_each(|number| model.add(format!("rack{}", number % 25), 720 * TB));
    let (usage, began) = (model.report(), std::time::Instant::now());
    let plan = Plan::of(&model.map, &usage, |_| true);
    println!("{} moves begin, planned in {:?}", plan.next_batch().len(), began.elapsed());
    let takers = plan.bytes_by_taker();
    assert!(takers.len() == 100 && takers.values().all(|&bytes| bytes > 570 * TB));

    let began = std::time::Instant::now();
    let drain = Forecast::of_drain(&model.map, &usage, NodeId(1)).unwrap();
    let code = Forecast::of_code(&model.map, &usage, "10+3".parse().unwrap()).unwrap();
    println!("a drain and a change of the code, planned in {:?}", began.elapsed());
    assert_eq!(drain.written_bytes, model.used()[0]);
    assert!(code.fill < drain.fill);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_planner_comes_to_rest_and_neither_overfills_a_node_nor_crowds_a_group(
        code in proptest::sample::select(&["1+2", "4+2", "8+3"][..]),
        old in vec((0u8..5, 5u64..40), 11..16),
        new in vec((0u8..6, 1u64..200), 1..4),
    ) {
        let spec = |(rack, size): (u8, u64)| (format!("rack{rack}"), size * TB);
        let mut model = Model::new(code, old.into_iter().map(spec));
        model.write(0.9, TB / 10);
        new.into_iter().map(spec).for_each(|(rack, size)| model.add(rack, size));
        let crowded = |model: &Model| Domains::of(&model.map).crowded().map(|group| group.id).collect::<Vec<_>>();
        let (crowded_before, fills_before) = (crowded(&model), model.fills());
        model.balance();
        assert!(crowded(&model).iter().all(|group| crowded_before.contains(group)));
        assert!(model.fills().iter().zip(fills_before).all(|(&now, before)| now <= before.max(1.0)));
    }
}

#[test]
fn wide_groups_fall_short_once_a_narrower_code_could_survive_a_rack() {
    let mut model = Model::new("3+2", (0..5).map(|number| (format!("rack{}", number % 2), TB)));
    model.write(0.01, TB / 100);
    assert!(!Domains::of(&model.map).can_bear_a_loss() && Domains::of(&model.map).are_used_in_full());
    model.map.settings.code = "1+2".parse().unwrap();
    assert!(Domains::of(&model.map).can_bear_a_loss() && !Domains::of(&model.map).are_used_in_full());
}

#[test]
fn room_is_made_beside_a_move_that_waits_for_a_writer() {
    let mut model = Model::apart("4+2", [TB; 6]);
    model.write(0.9, TB / 200);
    model.add("new".into(), TB);
    let usage = model.report();
    let waiting = Plan::of(&model.map, &usage, |_| true).next_batch()[0];
    model.map.move_slots(&[waiting], Position(1));
    let usage = model.report();
    assert_eq!(Plan::of(&model.map, &usage, |_| true).next_batch(), []);
    assert_ne!(Plan::of(&model.map, &usage, |group| group.id != waiting.group).next_batch(), []);
}

#[test]
fn the_capacity_is_that_of_the_servers_if_the_racks_are_too_few() {
    let total = |rack: &str| {
        let mut model = Model::new("4+2", "aabbcccccc".chars().map(|server| (format!("{rack}{server}"), TB)));
        let usage = model.report();
        Capacity::of(&model.map, &usage, None).unwrap().total_bytes
    };
    assert_eq!([total(""), total("rack/")], [6 * TB; 2]);
}

/// Nodes that join rack by rack, two to a server.
fn racks_of(code: &str, sizes: &[usize]) -> Model {
    let rack =
        |(rack, &size)| (0..size).map(move |node: usize| (format!("rack{rack}/{}", node / 2), 1 << 40));
    Model::new(code, sizes.iter().enumerate().flat_map(rack))
}

#[test]
fn equal_nodes_get_equal_shares_of_new_data_whatever_their_racks_and_their_order_of_joining() {
    let layouts: [(_, &[usize]); 6] = [
        ("4+2", &[8; 6]),
        ("4+2", &[8, 8, 8, 8, 8, 1]),
        ("4+2", &[12, 10, 8, 6, 4, 2]),
        ("8+3", &[10; 4]),
        ("8+3", &[10, 10, 9, 7, 4]),
        ("8+3", &[40; 10]),
    ];
    for (code, sizes) in layouts {
        let map = racks_of(code, sizes).map;
        let mut slots = vec![0; map.nodes.len()];
        for turn in 0..map.nodes.len() as u64 {
            let nodes = super::groups::grant(&map, turn, &[], false).unwrap().remove(0).nodes;
            for &node in &nodes {
                slots[node.0 as usize - 1] += 1;
                let (in_rack, _) = super::domains::crowding(&map, &nodes, map.node(node).unwrap());
                assert!(in_rack <= map.settings.code.parity.into(), "{sizes:?}: {nodes:?}");
            }
        }
        let fullest = f64::from(*slots.iter().max().unwrap()) / map.settings.code.width() as f64;
        println!("{code} on {sizes:?}: {fullest:.2}");
        assert!(fullest <= 1.2, "{code} on {sizes:?}: {slots:?}");
    }
}

#[test]
fn in_a_large_cluster_no_two_nodes_share_many_groups() {
    let apart = |count| Model::apart("8+3", vec![TB; count]).map;
    let racks = |sizes: &[usize]| racks_of("8+3", sizes).map;
    // A stretch of the ring has neighbours share ten of their eleven.
    for (map, most) in [(racks(&[8; 5]), 4), (apart(40), 4), (racks(&[8, 8, 8, 8, 7]), 7), (apart(200), 2)] {
        let mut shared = BTreeMap::<_, usize>::new();
        for turn in 0..map.nodes.len() as u64 {
            let nodes = super::groups::grant(&map, turn, &[], false).unwrap().remove(0).nodes;
            for pair in nodes.iter().flat_map(|&one| nodes.iter().map(move |&other| (one, other))) {
                *shared.entry(pair).or_default() += usize::from(pair.0 < pair.1);
            }
        }
        assert!(shared.values().all(|&count| count <= most), "{} nodes: {shared:?}", map.nodes.len());
    }
}

#[test]
fn a_cluster_whose_groups_all_lie_on_the_first_nodes_of_the_racks_evens_out() {
    let mut model = racks_of("4+2", &[8; 6]);
    for turn in 0..96 {
        let node = |rack: u32| NodeId(1 + rack * 8 + if rack == turn / 8 % 6 { turn % 8 } else { 0 });
        let slots = (0..6).map(|rack| cairn_ledger::Slot::new(node(rack), None)).collect();
        model.map.groups.push(cairn_ledger::Group { id: GroupId(turn), data_shards: 4, slots });
        model.slot_bytes.insert(GroupId(turn), (1 << 40) / 100);
    }
    assert!(model.fills()[0] > 6.0 * model.mean_fill());
    model.assert_evens_out();
}
