//! Rules, holds and quotas, under wrong clocks, recoveries and a host that doesn't play along.

use std::time::Duration;

use cairn_core::{ChunkId, ErrorKind, HostId, ObjectRef, Result, SourceId};
use cairn_format::pack::PackBuilder;
use cairn_ledger::{Batch, Command, Policy, Role, Rules, Scope};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use tokio::time::sleep;

const END: Duration = Duration::from_secs(600);
const YEAR_MS: i64 = 365 * 86_400_000;
const WEB: HostId = HostId(1);

async fn submit(cluster: &TestCluster, command: Command) -> Result<(), ErrorKind> {
    cluster.admin.ledger.submit(command).await.map(drop).map_err(|error| error.kind)
}

#[test]
fn a_stopped_series_ends_no_sooner_for_wrong_clocks_and_all_of_it_survives_a_recovery() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(4)).await;
        let (web, db, gone) =
            (cluster.enrol("web").await, cluster.enrol("db").await, cluster.enrol("gone").await);
        sleep(END).await;
        let trees = [Tree::of(0..20), Tree::of(10..30)];
        let (held, other) = (web.back_up(&trees[0]).await.unwrap(), web.back_up(&trees[1]).await.unwrap());
        let without_end = db.back_up(&Tree::of(40..50)).await.unwrap();
        gone.back_up(&Tree::of(50..60)).await.unwrap();
        let rules = Rules { keep_yearly: 5, keep_last: 9, end_after: END, ..Rules::default() };
        for command in [
            Command::SetRules { scope: Scope::Host(WEB), rules: Some(rules.clone()) },
            Command::AddHold { name: "case".into(), host: None, snapshots: vec![held] },
            Command::SetDailyFloor(0),
            Command::SetQuota { host: "web".into(), bytes: Some(1 << 30) },
            Command::RemoveHost("gone".into()),
        ] {
            submit(&cluster, command).await.unwrap();
        }
        let charged = cluster.ledger().charges().of(WEB);

        assert_eq!(cluster.recover(true).await, Ok(vec![]));
        let cluster = cluster.reconnected();
        let ledger = cluster.ledger();
        assert_eq!(
            (ledger.charges().of(WEB), ledger.hosts().get(WEB).unwrap().quota),
            (charged, Some(1 << 30))
        );
        assert_eq!(*ledger.retention().rules_for(Scope::Host(WEB)), rules);
        assert_eq!(submit(&cluster, Command::Forget(vec![other, held])).await, Err(ErrorKind::Invalid));
        assert_eq!(submit(&cluster, Command::AddHosts(vec!["gone".into()])).await, Err(ErrorKind::Invalid));

        cluster.machines().iter().for_each(|machine| machine.process.jump_clock(YEAR_MS));
        let policy =
            Policy { collect_every: Some(END / 10), grace: Some(Duration::ZERO), ..Policy::default() };
        submit(&cluster, Command::SetPolicy(policy)).await.unwrap();
        let listed = || [held, other, without_end].map(|id| cluster.ledger().snapshots().get(id).is_some());
        sleep(END / 2).await;
        assert_eq!(listed(), [true; 3]);
        sleep(END).await;
        assert_eq!(listed(), [true, false, true]);
        assert!((1..charged).contains(&cluster.ledger().charges().of(WEB)));
        submit(&cluster, Command::ReleaseHold("case".into())).await.unwrap();
        sleep(END / 2).await;
        assert_eq!((listed(), cluster.ledger().charges().of(WEB)), ([false, false, true], 0));
    });
}

#[test]
fn a_quota_binds_a_host_that_commits_nothing_or_understates_its_packs() {
    const PACK_BYTES: usize = 100_000;
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (_process, host) = cluster.enrol("web").await.connect();
        submit(&cluster, Command::SetQuota { host: "web".into(), bytes: Some(1_050_000) }).await.unwrap();
        let lease = Lease::open(&host.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let output = ObjectWriter::new(&host.objects, &lease, None);
        let put = async |number: u8| {
            let mut pack = PackBuilder::default();
            pack.push(ChunkId([number; 32]), &[0; PACK_BYTES], Default::default());
            output.put_pack(pack).await
        };
        let (first, pack) = put(0).await.unwrap();
        let segment = cairn_index::write_delta(&output, pack.entries(first).collect()).await.unwrap();
        for number in 1..10 {
            put(number).await.unwrap();
        }
        assert_eq!(put(10).await.err().map(|error| error.kind), Some(ErrorKind::Denied));

        let batch = Batch { packs: vec![ObjectRef { len: 1, ..first }], segments: vec![segment] };
        let commit =
            host.ledger.submit(Command::Checkpoint { writer: lease.writer(), batch, acknowledge: None });
        assert_eq!(commit.await.err().map(|error| error.kind), Some(ErrorKind::Fenced));
        cluster.until("the salvage", async || cluster.ledger().is_settled(lease.writer())).await;
        assert_eq!(cluster.ledger().charges().of(WEB), 10 * u64::from(first.len));
    });
}

#[test]
fn a_quota_binds_a_host_that_spreads_its_uploads_over_many_groups() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(9);
        blueprint.settings.code = cairn_core::Code { data: 2, parity: 1 };
        let cluster = TestCluster::start(&world, blueprint).await;
        let (_process, host) = cluster.enrol("web").await.connect();
        submit(&cluster, Command::SetQuota { host: "web".into(), bytes: Some(1_050_000) }).await.unwrap();
        let (mut leases, mut stored) = (Vec::new(), 0);
        for number in 0..40 {
            let lease = Lease::open(&host.ledger, Role::Backup { source: SourceId(number) }).await.unwrap();
            let mut pack = PackBuilder::default();
            pack.push(ChunkId([number as u8; 32]), &[0; 100_000], Default::default());
            match ObjectWriter::new(&host.objects, &lease, None).put_pack(pack).await {
                Ok(_) => stored += 1,
                Err(error) => assert_eq!(error.kind, ErrorKind::Denied),
            }
            leases.push(lease);
        }
        assert_eq!(stored, 10);
    });
}

#[test]
fn a_pack_that_is_sent_again_around_a_dead_node_counts_once_against_the_quota() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(4)).await;
        let (_process, host) = cluster.enrol("web").await.connect();
        submit(&cluster, Command::SetQuota { host: "web".into(), bytes: Some(1_050_000) }).await.unwrap();
        let lease = Lease::open(&host.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let output = ObjectWriter::new(&host.objects, &lease, None);
        let leader = cluster.leader().unwrap().id;
        let victim = lease.opened().grant.as_ref().unwrap().wide.nodes().find(|&node| node != leader);
        cluster.machine(victim.unwrap()).process.crash();
        let mut pack = PackBuilder::default();
        pack.push(ChunkId([1; 32]), &vec![0; 1_000_000], Default::default());
        output.put_pack(pack).await.unwrap();
        assert!(output.retries() > 0);
    });
}

/// One of the nodes counts a host's uploads for the others, and each takes its turn at being cut off from the leader.
#[test]
fn a_node_that_has_not_heard_of_a_raised_quota_refuses_nothing() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(7)).await;
        // Two hosts have different counting nodes, so one of those doesn't lead.
        for name in ["web", "db"] {
            let (_process, host) = cluster.enrol(name).await.connect();
            let set = async |bytes| {
                submit(&cluster, Command::SetQuota { host: name.into(), bytes: Some(bytes) }).await.unwrap();
            };
            for lagging in cluster.machines() {
                let leader = cluster.leader().unwrap().id;
                if lagging.id == leader {
                    continue;
                }
                set(1).await;
                sleep(Duration::from_secs(1)).await;
                world.net().partition(&[format!("node{leader}")], &[format!("node{}", lagging.id)]);
                set(1 << 30).await;
                let lease = Lease::open(&host.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
                let mut pack = PackBuilder::default();
                pack.push(ChunkId([1; 32]), &[0; 100_000], Default::default());
                ObjectWriter::new(&host.objects, &lease, None).put_pack(pack).await.unwrap();
                lease.close().await.unwrap();
                world.net().heal();
                cluster.until_healthy().await;
            }
        }
    });
}

#[test]
fn an_expiry_is_planned_again_if_a_pack_is_lost_meanwhile() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        cluster.enrol("web").await.back_up(&Tree::of(0..20)).await.unwrap();
        let mut pack = cluster.ledger().packs().iter().next().map(|(pack, _)| pack);
        let plan = || {
            let (lost, cluster) = (pack.take(), &cluster);
            async move {
                if let Some(pack) = lost {
                    submit(cluster, Command::MarkLost(vec![pack])).await.unwrap();
                }
                Ok((vec![Command::Forget(Vec::new())], lost))
            }
        };
        assert_eq!(cluster.admin.ledger.decide(plan).await, Ok(None));
    });
}

#[test]
fn one_clock_does_not_tell_the_time_when_the_first_nodes_are_gone() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(9)).await;
        cluster.until_healthy().await;
        let (machines, ledger) = (cluster.machines(), &cluster.admin.ledger);
        let before = cairn_upkeep::clock::agreed_time(ledger).await.unwrap();
        let leader = cluster.leader().unwrap().process.name().clone();
        let ahead = machines[..5].iter().position(|it| *it.process.name() == leader).unwrap_or(4);
        machines[ahead].process.jump_clock(YEAR_MS);
        for (_, machine) in machines[..5].iter().enumerate().filter(|&(at, _)| at != ahead) {
            world.net().partition(&["admin"], &[machine.process.name()]);
        }
        assert!(cairn_upkeep::clock::agreed_time(ledger).await.unwrap().since(before) < END);
    });
}

#[test]
fn a_job_that_waits_for_its_turn_has_not_stopped() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (web, (_process, db)) = (cluster.enrol("web").await, cluster.enrol("db").await.connect());
        web.back_up(&Tree::of(0..20)).await.unwrap();
        let rules = Some(Rules { end_after: END / 60, ..Rules::default() });
        submit(&cluster, Command::SetRules { scope: Scope::Host(WEB), rules }).await.unwrap();
        submit(&cluster, Command::SetPolicy(Policy { max_backups: 1, ..Policy::default() })).await.unwrap();
        sleep(END / 30).await;
        let _place = Lease::open(&db.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let silent =
            async || cairn_upkeep::retention::stored(&cluster.admin.ledger).await.unwrap().silent.len();
        assert_eq!(silent().await, 1);
        let (_process, host) = web.connect();
        let turn = cairn_ledger::admission::AskTurn {
            nonce: 1,
            source: SourceId(1),
            parent: None,
            waited: Duration::ZERO,
        };
        host.ledger.ask(turn).await.unwrap();
        assert_eq!(silent().await, 0);
    });
}

#[test]
fn a_scheduled_expiry_that_fails_is_tried_again_before_the_next_period() {
    const PERIOD: Duration = Duration::from_secs(120);
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let web = cluster.enrol("web").await;
        let schedule = |every| {
            Command::SetPolicy(Policy { collect_every: Some(every), keep_last: 1, ..Policy::default() })
        };
        submit(&cluster, schedule(Duration::from_secs(1))).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        submit(&cluster, schedule(PERIOD)).await.unwrap();
        world.net().fail_calls_of("collect.clock");
        for first in 0..3 {
            web.back_up(&Tree::of(first..5)).await.unwrap();
        }
        let listed = || cluster.ledger().snapshots().count_of(WEB);
        sleep(PERIOD * 9 / 8).await;
        assert_eq!(listed(), 3);
        world.net().heal();
        sleep(PERIOD / 2).await;
        assert_eq!(listed(), 2);
    });
}

/// A known issue.
#[test]
#[should_panic = "open bug view-ledger-check-fetches-every-pack"]
fn the_view_of_a_hosts_check_does_not_grow_with_other_hosts_packs() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(3)).await;
        let (web, db) = (cluster.enrol("web").await, cluster.enrol("db").await);
        web.back_up(&Tree::of(0..20)).await.unwrap();
        let (_process, host) = web.connect();
        let packs_in_view = async || {
            let lease = Lease::open(&host.ledger, Role::Reader { snapshot: None }).await.unwrap();
            lease.pin(true).await.unwrap().packs.iter().count()
        };
        let before = packs_in_view().await;
        db.back_up(&Tree::of(40..60)).await.unwrap();
        assert_eq!(packs_in_view().await, before, "open bug view-ledger-check-fetches-every-pack");
    });
}
