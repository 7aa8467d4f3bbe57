use std::time::Duration;

use cairn_core::{Code, LedgerId, NodeId};

use super::{Judge, Meters, Part, Readings, Total};
use crate::{ClusterMap, NodeSpec};

const STEP: Duration = Duration::from_millis(250);
const MIB: u64 = 1 << 20;

/// Eight nodes that report four times a second. The last has more to compute than the others.
struct Court {
    judge: Judge,
    map: ClusterMap,
    readings: Vec<Readings>,
    now: Duration,
    links_fail_trials: bool,
}

impl Court {
    fn new() -> Self {
        let mut map = ClusterMap::default();
        (map.ledger, map.settings.code) = (LedgerId(1), Code { data: 4, parity: 2 });
        for name in (1..=8).map(|number| format!("n{number}")) {
            let spec =
                NodeSpec { address: name.as_str().into(), domain: name.clone(), name, is_witness: false };
            map.admit_node(spec).unwrap();
        }
        let readings = vec![Readings { totals: vec![Total::default(); 4], ..Readings::default() }; 8];
        Self { judge: Judge::default(), map, readings, now: Duration::ZERO, links_fail_trials: true }
    }

    /// `step` gives the milliseconds and the work of a node's `part` in each step. Returns the slow nodes at the end.
    fn run(&mut self, seconds: u32, part: Part, step: impl Fn(u32) -> (u64, u64)) -> Vec<(u32, Part)> {
        for _ in 0..seconds * 4 {
            self.now += STEP;
            for (node, readings) in (1..).zip(&mut self.readings) {
                let ((millis, work), total) = (step(node), &mut readings.totals[part as usize]);
                (total.time, total.work) = (total.time + Duration::from_millis(millis), total.work + work);
                readings.uptime += STEP;
                readings.processor_time += if node == 8 { STEP } else { STEP / 4 };
                self.judge.hear(NodeId(node), readings);
            }
            for (node, part) in self.judge.judge(&self.map, self.now) {
                self.map.set_slow(node, part).unwrap();
            }
            if let Some(trial) = self.judge.next_trial(&self.map, NodeId(1), self.now) {
                self.judge.note_trial(trial.suspect, self.links_fail_trials, self.now);
            }
        }
        self.map.members().filter_map(|node| Some((node.id.0, node.slow?))).collect()
    }
}

fn third(slow: (u64, u64), others: (u64, u64)) -> impl Fn(u32) -> (u64, u64) {
    move |node| if node == 3 { slow } else { others }
}

#[test]
fn a_part_at_a_tenth_of_its_peers_pace_is_named_within_a_second() {
    for (part, sound, slow, held_back) in [
        (Part::Processor, (1, 1), (150, 1), (1, 1)),
        (Part::Link, (250, 30 * MIB), (5000, 3 * MIB), (25, 3 * MIB)),
        (Part::Disks, (250, 40 * MIB), (250, 4 * MIB), (25, 4 * MIB)),
        (Part::Ssd, (100, 1000), (250, 25), (0, 0)),
    ] {
        let mut court = Court::new();
        assert_eq!(court.run(10, part, |_| sound), []);
        assert_eq!(court.run(1, part, third(slow, held_back)), [(3, part)]);
    }
}

#[test]
fn load_and_shared_causes_condemn_nobody() {
    let calm = |part, step: &dyn Fn(u32) -> (u64, u64)| {
        let mut court = Court::new();
        (0..60).all(|_| court.run(1, part, step).is_empty())
    };
    // The backlog gathers at one full link, and at one disk that is a little slower.
    assert!(calm(Part::Link, &third((20_000, 30 * MIB), (250, 30 * MIB))));
    assert!(calm(Part::Disks, &third((250, 3 * MIB), (125, 3 * MIB))));
    // A disk that keeps up holds nobody back.
    assert!(calm(Part::Disks, &third((200, MIB), (1, MIB))));
    assert!(calm(Part::Processor, &third((200, 1), (12, 1))));
    // The busiest node waits for its own work.
    assert!(calm(Part::Processor, &|node| (if node == 8 { 200 } else { 1 }, 1)));
    // Every machine is starved, or the three behind one switch.
    assert!(calm(Part::Processor, &|node| (100 + u64::from(node) * 10, 1)));
    assert!(calm(Part::Processor, &|node| (if node <= 3 { 200 } else { 1 }, 1)));
}

#[test]
fn a_disk_whose_batches_take_as_long_as_its_peers_have_is_not_named() {
    let (mut court, batch) = (Court::new(), (250, 40 * MIB));
    court.run(10, Part::Disks, |_| batch);
    assert_eq!(court.run(1, Part::Disks, |node| if node <= 2 { (250, 0) } else { batch }), []);
    court.run(10, Part::Disks, |_| batch);
    assert_eq!(court.run(1, Part::Disks, third((250, 0), batch)), []);
    assert_eq!(court.run(2, Part::Disks, third((250, 0), batch)), [(3, Part::Disks)]);
}

#[test]
fn shards_that_trickle_to_one_node_once_the_others_are_done_are_no_spell() {
    let mut court = Court::new();
    court.run(10, Part::Link, |_| (250, 30 * MIB));
    court.run(1, Part::Link, |_| (0, 0));
    assert_eq!(court.run(2, Part::Link, third((1000, MIB), (0, 0))), []);
}

#[test]
fn a_link_is_named_only_once_it_has_failed_a_trial() {
    let (mut court, trickle) =
        (Court { links_fail_trials: false, ..Court::new() }, third((5000, MIB), (0, 0)));
    court.run(10, Part::Link, |_| (250, 30 * MIB));
    assert_eq!(court.run(30, Part::Link, &trickle), []);
    court.links_fail_trials = true;
    assert_eq!(court.run(1, Part::Link, &trickle), [(3, Part::Link)]);
}

#[test]
fn a_slow_node_is_tried_again_ever_more_seldom() {
    let (mut court, idle) = (Court::new(), third((0, 0), (25, 4 * MIB)));
    for probation in [60, 120, 240] {
        assert_eq!(court.run(10, Part::Disks, third((250, MIB), (25, 4 * MIB))), [(3, Part::Disks)]);
        assert_eq!(court.run(probation - 5, Part::Disks, &idle), [(3, Part::Disks)]);
        assert_eq!(court.run(10, Part::Disks, &idle), []);
    }
}

#[test]
fn no_more_nodes_are_slow_at_once_than_the_code_can_go_round() {
    let mut court = Court::new();
    for slow in 1..=3 {
        court.run(12, Part::Processor, |node| (if node == slow { 200 } else { 1 }, 1));
    }
    assert_eq!(court.run(1, Part::Processor, |_| (1, 1)), [(1, Part::Processor), (2, Part::Processor)]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_is_named_until_it_has_shown_its_speed_and_a_long_queue_is_not() {
    let meters = Meters::default();
    let write = async |disk, shards, bytes, millis| {
        let queue: Vec<_> = (0..shards).map(|_| meters.begin(Part::Disks, disk)).collect();
        for shard in queue {
            tokio::time::sleep(Duration::from_millis(millis)).await;
            shard.finish(bytes);
        }
    };
    write(1, 1000, MIB, 6).await;
    write(2, 10, MIB, 6).await;
    for _ in 0..200 {
        write(3, 1, MIB / 16, 25).await;
    }
    write(4, 100, MIB, 60).await;
    assert_eq!(meters.slow_disks(), [4]);
    write(4, 1000, MIB, 6).await;
    assert_eq!(meters.slow_disks(), [0; 0]);
}

#[test]
fn a_node_that_wakes_late_cannot_time_its_disks() {
    let mut court = Court::new();
    for _ in 0..30 {
        for (node, readings) in (1..).zip(&mut court.readings) {
            let total = &mut readings.totals[Part::Processor as usize];
            (total.time, total.work) = (total.time + if node == 3 { STEP } else { STEP / 4 }, total.work + 4);
        }
        assert_eq!(court.run(1, Part::Disks, third((250, MIB), (25, 4 * MIB))), []);
    }
}
