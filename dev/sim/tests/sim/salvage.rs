//! Rule 5 and P3: every pack that a dead backup was told is stored ends up in the index, and readable.

use std::time::Duration;

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, HostId, NodeId, ObjectId, ObjectKind, ObjectRef, Principal, SourceId, WriterId};
use cairn_format::pack::PackBuilder;
use cairn_ledger::Role;
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, World};
use cairn_store_client::{ObjectWriter, ShardHeader, messages::Put};
use tokio::time::sleep;

/// A backup that stored a small and a large pack, and was killed before any checkpoint.
pub struct Casualty {
    pub writer: WriterId,
    packs: Vec<(ObjectRef, ChunkId, Vec<u8>)>,
}

impl Casualty {
    pub async fn on(cluster: &TestCluster) -> Self {
        let (process, connection) = cluster.enrol("web").await.connect();
        let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let (output, mut packs) = (ObjectWriter::new(&connection.objects, &lease, None), Vec::new());
        for (name, len) in [(1, 100), (2, 200_000)] {
            let (chunk, bytes, mut builder) =
                (ChunkId([name; 32]), cluster.world.dice().bytes(len), PackBuilder::default());
            builder.push(chunk, &bytes, HostId(0));
            let (len, pack) = (builder.len(), builder.finish());
            packs.push((
                output.put(ObjectKind::Pack, len, |id| pack.encode(id)).await.unwrap(),
                chunk,
                bytes,
            ));
        }
        process.crash();
        Self { writer: lease.writer(), packs }
    }

    /// The small one comes first.
    pub fn packs(&self) -> Vec<ObjectRef> {
        self.packs.iter().map(|(pack, ..)| *pack).collect()
    }

    /// A node that has a shard of both packs, and doesn't lead.
    fn holder(&self, cluster: &TestCluster) -> NodeId {
        let (ledger, leader) = (cluster.ledger(), cluster.leader().unwrap().id);
        ledger.map().group(self.packs[0].0.group).unwrap().nodes().find(|&node| node != leader).unwrap()
    }

    /// Waits for the salvage, and gives the packs that the index then names.
    pub async fn assert_salvaged(&self, cluster: &TestCluster) -> Vec<ObjectRef> {
        cluster.until("the writer is settled", async || cluster.ledger().is_settled(self.writer)).await;
        self.assert_indexed(cluster).await
    }

    async fn assert_indexed(&self, cluster: &TestCluster) -> Vec<ObjectRef> {
        let (admin, position) = (&cluster.admin, cluster.ledger().position());
        admin.objects.wait_swept(position, cluster.leader().unwrap().replica().unwrap()).await;
        let mut homes = Vec::new();
        for (_, chunk, bytes) in &self.packs {
            let places = admin.index.locate(position, &[*chunk]).await.unwrap().remove(0);
            assert_eq!(places.len(), 1);
            assert!(ChunkReader::new(admin, position).read_places(&places).await.remove(0).unwrap() == bytes);
            homes.push(places[0].pack);
        }
        homes
    }
}

fn on_six_nodes(test: impl AsyncFn(&TestCluster)) {
    for seed in 0..4 {
        World::run(seed, async |world| test(&TestCluster::start(&world, Blueprint::new(6)).await).await);
    }
}

#[test]
fn what_a_dead_backup_left_does_not_hold_up_a_change_to_a_narrower_code() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(6)).await;
        Casualty::on(&cluster).await.assert_salvaged(&cluster).await;
        cluster.admin.ledger.submit(cairn_ledger::Command::SetCode("2+2".parse().unwrap())).await.unwrap();
        cluster.until("the change ends", async || !cluster.ledger().map().is_recoding).await;
    });
}

#[test]
fn what_a_dead_backup_left_keeps_its_grace_under_a_narrower_code() {
    on_six_nodes(async |cluster| {
        let casualty = Casualty::on(cluster).await;
        let before = casualty.assert_salvaged(cluster).await;
        let date = |pack: ObjectRef| cluster.ledger().packs().of_writer(pack.id.writer()).unwrap().salvaged;
        let salvaged = date(before[1]);
        cluster.admin.ledger.submit(cairn_ledger::Command::SetCode("2+2".parse().unwrap())).await.unwrap();
        cluster.until("the change ends", async || !cluster.ledger().map().is_recoding).await;
        cairn_collect::collect(&cluster.admin.ledger, Default::default(), |_| {}).await.unwrap();
        let after = casualty.assert_salvaged(cluster).await;
        assert!(after[0] == before[0] && after[1] != before[1] && date(after[1]) == salvaged);
        assert!(after.iter().all(|pack| cluster.ledger().packs().is_offered(pack.id)));
        cluster.collect().await.unwrap();
        assert_eq!(cluster.ledger().packs().count(), 0);
    });
}

#[test]
fn whole_packs_are_adopted_where_they_lie() {
    on_six_nodes(async |cluster| {
        let casualty = Casualty::on(cluster).await;
        assert_eq!(casualty.assert_salvaged(cluster).await, [casualty.packs[0].0, casualty.packs[1].0]);
    });
}

#[test]
fn a_dead_node_or_an_empty_disk_means_copying_at_full_redundancy_and_no_waiting() {
    for comes_back in [false, true] {
        on_six_nodes(async |cluster| {
            let casualty = Casualty::on(cluster).await;
            let machine = cluster.machine(casualty.holder(cluster));
            machine.process.crash();
            if comes_back {
                machine.drive.wipe();
                cluster.restart(machine.id);
            }
            let homes = casualty.assert_salvaged(cluster).await;
            for count in cluster.admin.objects.count_shards(&homes, true).await.unwrap() {
                assert!(count.is_complete() && count.code.parity == 2, "{count:?}");
            }
        });
    }
}

#[test]
fn settling_waits_for_silent_nodes_that_could_hold_an_acknowledged_pack() {
    for seed in 0..4 {
        World::run(seed, async |world| {
            let cluster = TestCluster::start(&world, Blueprint::new(11)).await;
            // Moves the next writer's groups off the voters.
            for _ in 0..4 {
                Lease::open(&cluster.admin.ledger, Role::Maintenance).await.unwrap().close().await.unwrap();
            }
            let casualty = Casualty::on(&cluster).await;
            let silent: Vec<_> =
                cluster.ledger().map().group(casualty.packs[1].0.group).unwrap().nodes().skip(3).collect();
            silent.iter().for_each(|&node| cluster.machine(node).process.crash());
            sleep(Duration::from_secs(60)).await;
            assert!(cluster.ledger().writer(casualty.writer).unwrap().closed.is_some());
            cluster.restart(silent[0]);
            casualty.assert_salvaged(&cluster).await;
        });
    }
}

#[test]
fn the_salvager_may_lose_power_or_freeze_at_any_step() {
    for step in ["salvage.sealed", "salvage.pack_copied", "salvage.segments_written", "salvage.settled"] {
        for freezes in [false, true] {
            on_six_nodes(async |cluster| {
                let (casualty, mut stop) = (Casualty::on(cluster).await, cluster.world.stop_at(step));
                let holder = cluster.machine(casualty.holder(cluster));
                holder.process.crash();
                let salvager = stop.reached().await;
                cluster.restart(holder.id);
                if freezes {
                    salvager.pause();
                    drop(stop);
                    casualty.assert_salvaged(cluster).await;
                    salvager.resume();
                } else {
                    salvager.lose_power();
                    let Principal::Node(node) = salvager.principal() else { unreachable!() };
                    cluster.restart(node);
                }
                cluster.until_healthy().await;
                cluster.until("no writer is left", async || cluster.ledger().writers().count() == 0).await;
                casualty.assert_salvaged(cluster).await;
            });
        }
    }
}

/// Two lives of a host that went back in time have each sent some shards of a pack with one name and length.
#[test]
fn a_mixture_of_two_packs_is_never_indexed() {
    // Nodes that have restarted can't say that the pack was never acknowledged, and then only its checksum tells.
    for (sent, others_restart) in [(4, false), (5, false), (6, false), (4, true)] {
        on_six_nodes(async |cluster| {
            let (process, connection) = cluster.enrol("web").await.connect();
            let lease = Lease::open(&connection.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
            let (chunk, mut builder) = (ChunkId([1; 32]), PackBuilder::default());
            builder.push(chunk, &cluster.world.dice().bytes(200_000), HostId(0));
            let (len, mut pack) = (builder.len(), builder.finish());
            if others_restart {
                pack.add_checksum();
            }
            let output = ObjectWriter::new(&connection.objects, &lease, None);
            let whole = output.put(ObjectKind::Pack, len, |id| pack.encode(id)).await.unwrap();

            let (ledger, object) =
                (cluster.ledger(), ObjectRef { id: ObjectId::new(lease.writer(), 9), ..whole });
            let (group, mut bytes) =
                (ledger.map().group(object.group).unwrap(), pack.encode(object.id).concat());
            for (slot, node) in (0..sent).zip(group.nodes()) {
                let header = ShardHeader {
                    ledger: ledger.id(),
                    object,
                    kind: ObjectKind::Pack,
                    code: group.code(),
                    slot,
                    is_closed: false,
                };
                let shard_len = header.payload_len() as usize;
                bytes.resize(shard_len * 4, 0);
                // The later life's shards hold the header, and the others are the earlier life's.
                let payload = match slot {
                    1..4 => bytes[usize::from(slot) * shard_len..][..shard_len].to_vec(),
                    _ => cluster.world.dice().bytes(shard_len),
                };
                let put = Put {
                    abandoned_bytes: 0,
                    header,
                    staged: 0,
                    trees_from: None,
                    staged_digest: None,
                    patience: Default::default(),
                };
                let to = ledger.map().node(node).unwrap().endpoint();
                connection.env.call_bulk(&to, &put, header.frame(&payload)).await.unwrap();
            }
            process.crash();
            group.nodes().skip(sent.into()).filter(|_| others_restart).for_each(|node| cluster.restart(node));
            cluster
                .until("the writer is settled", async || cluster.ledger().is_settled(lease.writer()))
                .await;
            let places = crate::collection::places(cluster, chunk).await.unwrap();
            assert_eq!(Vec::from_iter(places.iter().map(|place| place.pack)), [whole], "with {sent} shards");
        });
    }
}

#[test]
#[should_panic = "open bug dead-node-keeps-backup-awaiting-salvage"]
fn one_dead_node_keeps_no_backup_awaiting_salvage_after_all_have_restarted() {
    on_six_nodes(async |cluster| {
        let casualty = Casualty::on(cluster).await;
        let dead = casualty.holder(cluster);
        cluster.machines().iter().for_each(|machine| machine.process.lose_power());
        (1..=6).map(NodeId).filter(|&node| node != dead).for_each(|node| cluster.restart(node));
        tokio::time::sleep(Duration::from_secs(120)).await;
        assert!(
            cluster.ledger().is_settled(casualty.writer),
            "open bug dead-node-keeps-backup-awaiting-salvage"
        );
    });
}

#[test]
fn one_dead_node_keeps_no_readable_pack_out_of_the_index_after_all_have_restarted() {
    on_six_nodes(async |cluster| {
        let casualty = Casualty::on(cluster).await;
        let dead = casualty.holder(cluster);
        cluster.machines().iter().for_each(|machine| machine.process.lose_power());
        (1..=6).map(NodeId).filter(|&node| node != dead).for_each(|node| cluster.restart(node));
        cluster.until("a node leads", async || cluster.leader().is_some()).await;
        cluster.until("both packs are live", async || cluster.ledger().packs().count() == 2).await;
        assert!(!cluster.ledger().is_settled(casualty.writer));
        casualty.assert_indexed(cluster).await;
        // Only one of the job's next runs waits in vain for the salvage to end.
        let (_process, connection) = cluster.enrol("web").await.connect();
        for must_wait in [true, false] {
            let began = tokio::time::Instant::now();
            connection.ledger.ask(cairn_ledger::messages::Supersede(vec![casualty.writer])).await.unwrap();
            assert_eq!(began.elapsed() >= Duration::from_secs(5), must_wait);
        }
        cluster.restart(dead);
        cluster
            .until("the writer is settled", async || {
                cluster.leader().is_some() && cluster.ledger().is_settled(casualty.writer)
            })
            .await;
    });
}
