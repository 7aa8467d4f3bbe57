//! A release talks only to the release before it, and cuts older programs off only once their hosts have been upgraded.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{Build, ErrorKind, LedgerId, Level, OperatorRole, Result, SnapshotId, SourceId};
use cairn_env::{Access, Rpc};
use cairn_ledger::{
    ClusterMap, Command, LedgerClient, OperatorSpec, Policy, Role,
    changes::{Change, GetTicket},
    level::{GetLevels, Hold, Raise},
    messages::{LeaderRpc, Routed, Submit, Succeed, ToLeader},
    queries::{GetMap, ListSnapshots},
};
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::collection::scenario;

const A_WHILE: Duration = Duration::from_secs(60);

/// A request to the leader as 0.2.0 sent it. That of 0.3.0 is longer, but also ends before that of 0.4.0.
#[derive(Serialize, Deserialize)]
struct OldRequest {
    ledger: Option<LedgerId>,
    request: GetMap,
}

impl Rpc for OldRequest {
    const METHOD: &'static str = <GetMap as LeaderRpc>::METHOD;
    const ACCESS: Access = Access::Members;
    type Reply = Routed<ClusterMap>;
}

async fn ask_as_0_2_0(cluster: &TestCluster) -> Result<()> {
    let (leader, request) =
        (cluster.leader().unwrap().process.endpoint(), OldRequest { ledger: None, request: GetMap });
    cluster.admin.env.call(&leader, &request).await.map(drop)
}

pub fn request(level: Level, command: Command) -> Submit {
    Submit {
        command,
        map_version: 0,
        build: Build { level, ..Build::this() },
        link: None,
        held_pieces: None,
        omits_lists: false,
    }
}

async fn submit_at(level: Level, ledger: &LedgerClient, command: Command) -> Result<()> {
    ledger.ask(request(level, command)).await?.outcome.map(drop)
}

pub async fn read_at(level: Level, ledger: &LedgerClient) -> Result<()> {
    let open = Command::Open { nonce: ledger.env().random(), role: Role::Reader { snapshot: None } };
    submit_at(level, ledger, open).await
}

#[track_caller]
fn expect_told_to_upgrade(answer: Result<()>) {
    let error = answer.unwrap_err();
    assert!(error.is(ErrorKind::Denied) && error.message.contains("upgrade it on this machine"), "{error}");
}

async fn hold(cluster: &TestCluster, level: Option<Level>) {
    for machine in cluster.machines() {
        cluster.admin.env.call(&machine.process.endpoint(), &Hold(level)).await.unwrap();
    }
}

#[test]
fn level_5_names_an_old_host_and_waits_until_it_is_upgraded_or_the_admin_cuts_it_off() {
    for is_upgraded in [true, false] {
        World::run(1, async |world| {
            let is_new = Arc::new(AtomicBool::new(false));
            let builds = is_new.clone();
            let configure = Arc::new(move |config: &mut cairn_node::Config| {
                let is_new = builds.load(Relaxed);
                config.ledger.newest_level = if is_new { Level::NEWEST } else { Level::THIRD };
            });
            let blueprint = Blueprint { configure, ..Blueprint::new(3) };
            let cluster = TestCluster::start_at(Level::THIRD, &world, blueprint).await;
            let (_process, old) = cluster.enrol("old").await.connect();
            let (_other, recent) = cluster.enrol("recent").await.connect();
            read_at(Level::THIRD, &old.ledger).await.unwrap();
            read_at(Level::FOURTH, &recent.ledger).await.unwrap();
            hold(&cluster, Some(Level::THIRD)).await;
            is_new.store(true, Relaxed);
            cluster.machines().iter().for_each(|machine| cluster.restart(machine.id));

            for level in [Level::THIRD, Level::FOURTH] {
                sleep(A_WHILE).await;
                let node = cluster.leader().unwrap().process.endpoint();
                let said = cluster.admin.env.call(&node, &GetLevels).await.unwrap();
                assert_eq!((said.level, said.old_hosts), (level, vec!["old".to_owned()]));
                read_at(Level::THIRD, &old.ledger).await.unwrap();
                ask_as_0_2_0(&cluster).await.unwrap();
                hold(&cluster, None).await;
            }
            cluster.admin.ledger.ask(Raise { clients: false }).await.unwrap();
            assert_eq!(cluster.ledger().level(), Level::FOURTH);

            match is_upgraded {
                true => read_at(Level::FOURTH, &old.ledger).await.unwrap(),
                false => cluster.admin.ledger.ask(Raise { clients: true }).await.unwrap(),
            }
            cluster.until("the level rises", async || cluster.ledger().level() == Level::NEWEST).await;
            expect_told_to_upgrade(read_at(Level::THIRD, &old.ledger).await);
            expect_told_to_upgrade(ask_as_0_2_0(&cluster).await);
            read_at(Level::FOURTH, &recent.ledger).await.unwrap();
        });
    }
}

#[test]
fn a_change_without_a_ticket_is_refused() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let snapshot = host.back_up(&Tree::of(0..4)).await?;
        let forget = Command::Forget(vec![snapshot]);
        expect_told_to_upgrade(submit_at(Level::NEWEST, &cluster.admin.ledger, forget).await);
        assert!(cluster.ledger().snapshots().get(snapshot).is_some());
        Ok(())
    });
}

#[test]
fn the_release_before_forgets_nothing_changes_no_policy_and_continues_no_series_that_it_cannot_read() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let snapshot = host.back_up(&Tree::of(0..4)).await?;
        let (admin, policy) = (&cluster.admin.ledger, Policy { max_backups: 17, ..Policy::default() });
        let change_at = async |level, command| {
            let (ticket, last) = (admin.ask(GetTicket).await?, request(level, command));
            let change = Change { ticket, rests_on_reading: false, earlier: Vec::new(), last };
            admin.ask(change).await?.expect("the ticket is fresh").outcome.map(drop)
        };
        change_at(Level::NEWEST, Command::SetPolicy(policy)).await?;
        for command in [Command::SetPolicy(Policy::default()), Command::Forget(vec![snapshot])] {
            expect_told_to_upgrade(change_at(Level::FOURTH, command).await);
        }
        assert_eq!(cluster.ledger().settings().policy, policy);

        let role = OperatorRole::Restore(cluster.ledger().snapshots().get(snapshot).unwrap().host);
        let desk = OperatorSpec { nonce: 1, name: "desk".into(), role, folder: None, valid_for: None };
        expect_told_to_upgrade(change_at(Level::FOURTH, Command::AddOperator(desk.clone())).await);
        change_at(Level::NEWEST, Command::AddOperator(desk)).await?;

        let source = cluster.ledger().snapshots().get(snapshot).unwrap().record.source;
        let (_process, connection) = host.connect();
        let open = |source: SourceId| Command::Open { nonce: source.0, role: Role::Backup { source } };
        expect_told_to_upgrade(submit_at(Level::FOURTH, &connection.ledger, open(source)).await);
        submit_at(Level::FOURTH, &connection.ledger, open(SourceId(9))).await
    });
}

#[test]
fn earlier_releases_neither_check_nor_seal_nor_recover_a_cluster() {
    scenario(Blueprint::new(3), async |cluster, _| {
        let admin = &cluster.admin;
        expect_told_to_upgrade(read_at(Level::FOURTH, &admin.ledger).await);
        read_at(Level::NEWEST, &admin.ledger).await?;
        expect_told_to_upgrade(submit_at(Level::FOURTH, &admin.ledger, Command::Halt).await);
        let (ledger, piece, sender_level) = (LedgerId(9), Default::default(), Level::default());
        let first_piece = Succeed { ledger, offset: 0, piece, is_last: false, sender_level };
        expect_told_to_upgrade(admin.env.call(&cluster.machines()[0].process.endpoint(), &first_piece).await);
        let seal = cairn_ledger::successors::SealOfLevel5(Some(cluster.ledger().id()));
        expect_told_to_upgrade(admin.env.call(&cluster.machines()[0].process.endpoint(), &seal).await);
        expect_told_to_upgrade(submit_at(Level::FIFTH, &admin.ledger, Command::Halt).await);
        Ok(())
    });
}

#[test]
fn the_release_before_is_shown_no_snapshot_that_it_would_call_damaged() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let list_as_0_4_0 = async |ledger: &LedgerClient| {
            let all = ListSnapshots { host: None, ids: SnapshotId(0)..=SnapshotId(u64::MAX) };
            let request = ToLeader { level: Level::FOURTH, ..ToLeader::new(None, all) };
            ledger.env().call(&cluster.leader().unwrap().process.endpoint(), &request).await.map(drop)
        };
        let ((_own, upgraded), (_other, waiting)) = (host.connect(), cluster.enrol("other").await.connect());
        list_as_0_4_0(&cluster.admin.ledger).await?;
        host.back_up(&Tree::of(0..4)).await?;
        expect_told_to_upgrade(list_as_0_4_0(&cluster.admin.ledger).await);
        expect_told_to_upgrade(list_as_0_4_0(&upgraded.ledger).await);
        list_as_0_4_0(&waiting.ledger).await
    });
}

#[test]
fn a_node_of_the_release_before_is_sealed_though_it_has_no_ledger() {
    use cairn_ledger::successors::{Membership, Seal, SealOfLevel5};

    #[derive(serde::Serialize, serde::Deserialize)]
    struct Examine;
    cairn_env::rpc!(Examine, "recovery.examine", Admin, Option<EmptyNode>);

    #[derive(serde::Serialize, serde::Deserialize)]
    struct EmptyNode {
        node: cairn_core::NodeId,
        spec: cairn_ledger::NodeSpec,
        remnant: Option<u8>,
        holdings: std::collections::BTreeMap<u8, u8>,
        with_tail: Option<u8>,
        milestone: Option<u8>,
        forgotten: Forgotten,
        membership: Option<Membership>,
    }

    #[derive(Default, serde::Serialize, serde::Deserialize)]
    struct Forgotten {
        position: cairn_core::Position,
        tombstones: cairn_ledger::Tombstones,
        ledger: cairn_core::LedgerId,
    }

    World::run(1, async |world| {
        let node = cairn_core::NodeId(1);
        let old = world.start("old", cairn_core::Principal::Node(node));
        let state = std::sync::Arc::new((old.endpoint().address, std::sync::OnceLock::new()));
        let mut router = cairn_env::Router::default();
        router.on(&state, move |state, _, Examine| async move {
            let (address, is_sealed) = (state.0.clone(), state.1.get().is_some());
            let spec = cairn_ledger::NodeSpec {
                name: "old".into(),
                address,
                domain: "old".into(),
                is_witness: false,
            };
            let membership = Some(Membership { ledger: None, is_sealed, electorate: None, memory: None });
            let (remnant, holdings, with_tail, milestone, forgotten) = Default::default();
            Ok(Some(EmptyNode { node, spec, remnant, holdings, with_tail, milestone, forgotten, membership }))
        });
        router.on(&state, |_, _, _: Seal| async { Err(cairn_core::error!(Unavailable, "it has no ledger")) });
        router.on(&state, |state, _, _: SealOfLevel5| async move {
            state.1.get_or_init(|| ());
            Ok(())
        });
        old.serve(std::sync::Arc::new(router));

        let (env, mut sealed) =
            (world.start("admin", cairn_core::Principal::Admin).env(), world.stop_at("recovery.planned"));
        let wish = cairn_recovery::Wish { anew: true, gone: vec![cairn_recovery::ALL_OTHERS.into()] };
        tokio::select! {
            biased;
            _ = sealed.reached() => assert!(state.1.get().is_some()),
            outcome = cairn_recovery::take_over(&env, vec![old.endpoint()], &wish, Clone::clone, |_| Ok(())) => {
                panic!("{:?}", outcome.err())
            }
        }
    });
}
