//! Clusters that fill, grow, change their code and shrink.

use std::sync::Arc;

use cairn_core::{ErrorKind, NodeId, ObjectRef, SnapshotId};
use cairn_ledger::{
    Command,
    messages::{GetStatus, Status},
};
use cairn_ledger_policy::{Assess, balance::Plan};
use cairn_sim::{Backup, Blueprint, Host, TestCluster, Tree, World};
use tokio::time::sleep;

use super::{MINUTE, each_seed, first, ms, unreadable::switch_off};

const NODE_BYTES: u64 = 3 << 20;
const DISK_BYTES: u64 = 16 << 20;

fn small_nodes(nodes: usize, domain: fn(u32) -> String) -> Blueprint {
    let configure = move |config: &mut cairn_node::Config| {
        config.store.capacity_bytes = Some(NODE_BYTES);
        config.spec.domain = domain(config.ledger.node.0);
    };
    Blueprint { configure: Arc::new(configure), ..Blueprint::new(nodes) }
}

/// A host whose every backup brings new files.
pub struct Customer {
    pub host: Host,
    pub snapshots: Vec<(SnapshotId, Tree)>,
    pub next_file: u64,
    pub files_a_backup: u64,
}

impl Customer {
    pub async fn enrol(cluster: &TestCluster) -> Self {
        Self { host: cluster.enrol("web1").await, snapshots: Vec::new(), next_file: 0, files_a_backup: 8 }
    }

    /// One of several, whose files differ from all the others'.
    pub async fn numbered(cluster: &TestCluster, number: u64) -> Self {
        let host = cluster.enrol(&format!("db{number}")).await;
        Self { host, snapshots: Vec::new(), next_file: number << 20, files_a_backup: 8 }
    }

    pub async fn back_up(&mut self) -> cairn_core::Result<()> {
        let tree = Tree::of(self.next_file..self.next_file + self.files_a_backup);
        self.next_file += self.files_a_backup;
        self.snapshots.push((self.host.back_up(&tree).await?, tree));
        sleep(ms(300)).await;
        Ok(())
    }

    pub async fn fill(&mut self) {
        loop {
            if let Err(error) = self.back_up().await {
                return assert!(error.is(ErrorKind::Full), "{error}");
            }
        }
    }

    /// Backs up a few times, which must succeed, while the cluster comes to rest with this many nodes.
    async fn back_up_until_settled(&mut self, cluster: &TestCluster, members: usize) {
        for _ in 0..3 {
            if let Err(error) = self.back_up().await {
                let status = cluster.admin.ledger.ask(GetStatus).await.unwrap();
                let used: Vec<_> = status.reports.values().map(|report| report.used_bytes).collect();
                panic!("{error}; {members} nodes at {} hold {used:?}", status.map.settings.code);
            }
        }
        until_settled(cluster, members).await;
    }

    pub async fn restore_all(&self) {
        for (snapshot, tree) in &self.snapshots {
            self.host.restore(*snapshot, tree).await.unwrap();
        }
    }
}

pub fn is_settled(status: &Status, members: usize) -> bool {
    status.is_healthy()
        && status.map.members().count() == members
        && !status.map.is_recoding
        && status.reports.values().all(|report| report.usable_bytes.is_some())
        && Plan::of(&status.map, &status.usage(), |_| true).next_batch().is_empty()
}

pub async fn until_settled(cluster: &TestCluster, members: usize) {
    let is_over =
        async || cluster.admin.ledger.ask(GetStatus).await.is_ok_and(|status| is_settled(&status, members));
    cluster.until(&format!("{members} nodes are at rest"), is_over).await;
}

async fn assert_even(cluster: &TestCluster, members: usize) {
    until_settled(cluster, members).await;
    sleep(ms(10_000)).await;
    let status = first(cluster, MINUTE, |_| true).await.unwrap();
    let fills: Vec<_> =
        status.reports.values().map(|report| report.used_bytes as f64 / NODE_BYTES as f64).collect();
    let mean = fills.iter().sum::<f64>() / fills.len() as f64;
    assert!(fills.len() == members && fills.iter().all(|fill| (fill - mean).abs() < 0.05), "{fills:.2?}");
}

fn givers(status: &Status) -> impl Iterator<Item = NodeId> {
    status.map.groups.iter().flat_map(|group| &group.slots).flat_map(|slot| &slot.previous).copied()
}

pub async fn until_moving(cluster: &TestCluster) -> Status {
    first(cluster, MINUTE, |status| givers(status).next().is_some()).await.expect("a move begins")
}

#[test]
fn backups_resume_when_one_node_joins_a_full_cluster_whatever_befalls_the_moves() {
    each_seed(3, async |world| {
        let cluster = TestCluster::start(&world, small_nodes(6, |node| format!("node{node}"))).await;
        let mut customer = Customer::enrol(&cluster).await;
        customer.fill().await;
        let new = cluster.add_node().await.unwrap();
        for fault in 0..3 {
            let status = until_moving(&cluster).await;
            let giver = world.dice().pick(givers(&status)).unwrap();
            let victim = cluster.machine(world.dice().pick([new, giver, status.leader]).unwrap());
            sleep(ms(world.dice().below(50) as u64)).await;
            if fault == 0 {
                victim.process.pause();
                sleep(ms(4000)).await;
                victim.process.resume();
                continue;
            }
            victim.process.lose_power();
            if fault == 2 {
                victim.drive.wipe();
            }
            cluster.restart(victim.id);
        }
        assert_even(&cluster, 7).await;
        let groups = cluster.ledger().map().groups.len();
        for _ in 0..10 {
            customer.back_up().await.unwrap();
        }
        assert!(
            cluster.ledger().map().groups[groups..].iter().all(|group| [3, 6].contains(&group.slots.len()))
        );
        customer.restore_all().await;
    });
}

#[test]
fn a_store_that_is_one_large_backup_evens_out_over_a_new_node() {
    each_seed(1, async |world| {
        let cluster = TestCluster::start(&world, small_nodes(6, |node| format!("node{node}"))).await;
        // Each folder becomes a pack, whose shards are 3% of a node.
        let (host, tree) = (cluster.enrol("files").await, Tree::of((0..100).map(|file| file * 24 + 8)));
        let (_, done) = host.start_backup(Backup { flushes: true, ..tree.clone().into() });
        let snapshot = done.await.unwrap().unwrap();
        cluster.add_node().await.unwrap();
        assert_even(&cluster, 7).await;
        host.restore(snapshot, &tree).await.unwrap();
    });
}

#[test]
fn a_cluster_grows_from_three_nodes_to_twelve_fills_grows_by_one_loses_a_rack_and_shrinks() {
    each_seed(1, async |world| {
        let rack = |node| if node == 13 { "rack4".into() } else { format!("rack{}", node % 4) };
        let cluster = TestCluster::start(&world, small_nodes(3, rack)).await;
        let (admin, mut customer) = (&cluster.admin.ledger, Customer::enrol(&cluster).await);
        let set_code = async |code: &str| admin.submit(Command::SetCode(code.parse().unwrap())).await;
        set_code("1+2").await.unwrap();
        assert!(set_code("4+2").await.unwrap_err().is(ErrorKind::Invalid));
        for members in 4..=12 {
            customer.back_up().await.unwrap();
            cluster.add_node().await.unwrap();
            customer.back_up_until_settled(&cluster, members).await;
            if let Some(code) =
                [(6, "4+2"), (12, "8+3")].iter().find(|(at, _)| *at == members).map(|(_, code)| code)
            {
                set_code(code).await.unwrap();
                customer.back_up_until_settled(&cluster, members).await;
            }
        }
        let ledger = cluster.ledger();
        let codes: Vec<_> =
            ledger.packs().groups().map(|id| ledger.map().group(id).unwrap().code()).collect();
        assert!(codes.iter().all(|code| code.parity == 3 && [1, 8].contains(&code.data)), "{codes:?}");
        let (id, group) =
            ledger.packs().iter().find(|&(_, id)| ledger.map().group(id).unwrap().data_shards == 8).unwrap();
        let wide_pack = ObjectRef { id, group, len: 1000 };
        let stored: u64 =
            first(&cluster, MINUTE, |_| true).await.unwrap().reports.values().map(|r| r.used_bytes).sum();
        assert!(stored < customer.snapshots.len() as u64 * 170_000, "{stored} bytes");

        customer.fill().await;
        cluster.add_node().await.unwrap();
        until_moving(&cluster).await;
        customer.back_up_until_settled(&cluster, 13).await;

        // The rack comes back empty, once there is room for what backups will write meanwhile.
        let kept = customer.snapshots.split_off(customer.snapshots.len() * 3 / 4);
        let forgotten = std::mem::replace(&mut customer.snapshots, kept);
        cluster.forget(forgotten.into_iter().map(|(snapshot, _)| snapshot).collect()).await.unwrap();
        cluster.collect().await.unwrap();
        customer.back_up_until_settled(&cluster, 13).await;
        let lost = [1, 5, 9].map(NodeId);
        switch_off(&cluster, &lost).await;
        customer.back_up().await.unwrap();
        customer.restore_all().await;
        for node in lost {
            cluster.machine(node).drive.wipe();
            cluster.restart(node);
        }
        customer.back_up_until_settled(&cluster, 13).await;

        set_code("4+2").await.unwrap();
        customer.back_up_until_settled(&cluster, 13).await;
        // A reader may still know a place in a group that has been dissolved.
        let is_dissolved = async || cluster.ledger().map().group(wide_pack.group).unwrap().is_dissolved();
        cluster.until("the wide groups are dissolved", is_dissolved).await;
        admin.refresh_map().await.unwrap();
        assert!(cluster.admin.objects.read(wide_pack, 0..10).await.unwrap_err().is(ErrorKind::NotFound));
        for members in (9..13).rev() {
            let drain = async || admin.submit(Command::Drain(NodeId(members as u32 + 1))).await.is_ok();
            cluster.until("the wide groups are gone", drain).await;
            customer.back_up_until_settled(&cluster, members).await;
        }
        customer.restore_all().await;
    });
}

/// Four nodes with two small disks each, over half full. The shards are large, since small ones give their room back
/// only when their volume is compacted, and a volume would be as large as such a disk.
async fn on_small_disks(world: &World) -> (TestCluster, Customer) {
    let mut blueprint = Blueprint { disks: 2, ..Blueprint::new(4) };
    blueprint.settings.code = "1+2".parse().unwrap();
    let cluster = TestCluster::start(world, blueprint).await;
    let disks = cluster.machines().into_iter().flat_map(|machine| machine.disks);
    disks.for_each(|disk| disk.set_capacity(Some(DISK_BYTES)));
    sleep(MINUTE / 4).await;
    let mut customer = Customer { files_a_backup: 32, ..Customer::enrol(&cluster).await };
    while disk_fills(&cluster).await.iter().sum::<f64>() < 1.1 {
        customer.back_up().await.unwrap();
    }
    (cluster, customer)
}

async fn disk_fills(cluster: &TestCluster) -> Vec<f64> {
    let status = first(cluster, MINUTE, |status| status.reports.contains_key(&NodeId(1))).await.unwrap();
    let disks = status.reports[&NodeId(1)].disks.iter();
    disks.map(|disk| disk.used_bytes as f64 / (disk.used_bytes + disk.free_bytes) as f64).collect()
}

#[test]
fn shards_even_out_over_a_new_disk_through_a_power_cut() {
    each_seed(2, async |world| {
        let (cluster, customer) = on_small_disks(&world).await;
        until_settled(&cluster, 4).await;
        sleep(MINUTE).await;
        let mut stop = world.stop_at("store.shifted");
        cluster.add_disk(NodeId(1)).set_capacity(Some(DISK_BYTES));
        stop.reached().await.lose_power();
        drop(stop);
        let is_down = |machine: &cairn_sim::Machine| machine.process.is_crashed();
        cluster.restart(cluster.machines().into_iter().find(is_down).unwrap().id);
        let is_even = async || {
            let fills = disk_fills(&cluster).await;
            fills.len() == 3
                && fills.iter().all(|one| *one > 0.2 && fills.iter().all(|other| one - other < 0.06))
        };
        cluster.until("the disks are even", is_even).await;
        until_settled(&cluster, 4).await;
        let packs: Vec<_> = cluster.ledger().packs().iter().collect();
        assert!(
            cluster.admin.objects.survey(&packs, true).await.unwrap().iter().all(|pack| pack.is_complete())
        );
        customer.restore_all().await;
    });
}

#[test]
fn a_node_without_room_for_its_dead_disks_shards_gives_slots_away() {
    each_seed(2, async |world| {
        let (cluster, customer) = on_small_disks(&world).await;
        cluster.machine(NodeId(1)).disks[0].die();
        first(&cluster, MINUTE, |status| !status.is_healthy()).await.expect("the loss is noticed");
        until_settled(&cluster, 4).await;
        customer.restore_all().await;
    });
}

#[test]
fn moves_between_nodes_that_cannot_reach_each_other_hold_up_no_others() {
    each_seed(2, async |world| {
        let cluster = TestCluster::start(&world, small_nodes(6, |node| format!("node{node}"))).await;
        let mut customer = Customer::enrol(&cluster).await;
        customer.fill().await;
        let leader = cluster.leader().unwrap().id;
        let cut_off = (1..=6).filter(|&node| node != leader.0).take(3).map(|node| format!("node{node}"));
        world.net().partition(&Vec::from_iter(cut_off), &["node7"]);
        let new = cluster.add_node().await.unwrap();
        let has_taken_much = |status: &Status| {
            !status.map.has_moves()
                && status.reports.get(&new).is_some_and(|it| it.used_bytes > NODE_BYTES / 3)
        };
        first(&cluster, MINUTE * 10, has_taken_much).await.expect("the others' slots move");
        customer.restore_all().await;
    });
}

#[test]
fn a_backup_that_waits_for_room_lets_go_of_a_node_that_is_drained() {
    each_seed(2, async |world| {
        let configure = |config: &mut cairn_node::Config| {
            config.store.capacity_bytes = Some(NODE_BYTES);
            config.store.repair_bytes_per_second = 100;
        };
        let blueprint = Blueprint { configure: Arc::new(configure), disks: 1, ..Blueprint::new(6) };
        let cluster = TestCluster::start(&world, blueprint).await;
        let (mut customer, waiter) = (Customer::numbered(&cluster, 1).await, cluster.enrol("waiter").await);
        let slow = Backup {
            folder_time: MINUTE * 3,
            flushes: true,
            checkpoint_interval: MINUTE * 10,
            ..Tree::of(0..24).into()
        };
        let (_process, _backup) = waiter.start_backup(slow);
        sleep(MINUTE * 3 + ms(5000)).await;
        let writer = cluster.ledger().writers().next().unwrap().clone();
        // With less than half left, a node takes no new writers while room is being made.
        let has_ample_room =
            |status: Status| status.reports.values().any(|it| it.used_bytes < NODE_BYTES * 45 / 100);
        while has_ample_room(cluster.admin.ledger.ask(GetStatus).await.unwrap()) {
            customer.back_up().await.unwrap();
        }
        let full = writer.groups[0].nodes().find(|&node| writer.groups[1].slot_of(node).is_none());
        cluster.machine(full.unwrap()).disks[0].fill();
        for _ in 0..3 {
            cluster.add_node().await.unwrap();
            sleep(ms(5000)).await;
        }
        // Its next pack finds no room.
        sleep(MINUTE * 3).await;
        cluster.admin.ledger.submit(Command::Drain(writer.groups[0].slots[0].node)).await.unwrap();
        sleep(MINUTE / 2).await;
        let ledger = cluster.ledger();
        let writer = ledger.writer(writer.id).filter(|it| it.closed.is_none()).expect("it still waits");
        assert!(!ledger.map().waits_for(writer));
    });
}
