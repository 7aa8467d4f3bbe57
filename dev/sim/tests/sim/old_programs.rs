//! A release talks only to the release before it, and tells older programs to upgrade.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{
    Build, ErrorKind, HostId, LedgerId, Level, NodeId, Position, Principal, Result, SourceId, Timestamp,
};
use cairn_env::{Access, Rpc};
use cairn_ledger::{
    ClusterMap, Command, Ledger, Policy, Proposal, Role,
    changes::{Change, GetTicket},
    level::{GetLevels, Hold, Raise},
    messages::{LeaderRpc, Routed, Submit, Succeed, ToLeader},
    queries::GetMap,
    successors::Seal,
};
use cairn_ledger_client::LedgerClient;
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

async fn ask_at(level: Level, cluster: &TestCluster, ledger: &LedgerClient) -> Result<()> {
    let request = ToLeader { level, ..ToLeader::new(None, GetMap) };
    ledger.env().call(&cluster.leader().unwrap().process.endpoint(), &request).await.map(drop)
}

#[test]
fn a_host_of_level_5_is_served_until_the_last_node_is_upgraded_and_then_named_and_refused() {
    World::run(1, async |world| {
        let upgraded = Arc::new(AtomicU32::new(0));
        let builds = upgraded.clone();
        let configure = Arc::new(move |config: &mut cairn_node::Config| {
            let is_new = config.ledger.node.0 <= builds.load(Relaxed);
            config.ledger.newest_level = if is_new { Level::NEWEST } else { Level::FLOOR };
        });
        let with_old_host = |genesis: Ledger| {
            let mut ledger = genesis.founded_at(Level::FIFTH);
            let (host, build) = (HostId(1), Build { level: Level::FIFTH, version: "0.5.0".into() });
            let rise = Command::RaiseLevel { level: Level::FLOOR, client_level: Level::FIFTH };
            let node = Principal::Node(NodeId(1));
            for (by, command) in [
                (Principal::Admin, Command::AddHosts(vec!["old".into()])),
                (node, Command::NoteBuild { host, build }),
                (node, rise),
            ] {
                let position = Position(ledger.position().0 + 1);
                ledger.apply(position, Proposal::new(by, Timestamp(0), command)).unwrap();
            }
            ledger
        };
        let cluster =
            TestCluster::start_from(with_old_host, &world, Blueprint { configure, ..Blueprint::new(3) });
        cluster.until_healthy().await;
        let admin = &cluster.admin.ledger;
        hold(&cluster, Some(Level::FLOOR)).await;
        for node in 1..=3 {
            ask_at(Level::FIFTH, &cluster, admin).await.unwrap();
            expect_told_to_upgrade(ask_as_0_2_0(&cluster).await);
            upgraded.store(node, Relaxed);
            cluster.restart(NodeId(node));
            sleep(A_WHILE).await;
        }
        expect_told_to_upgrade(ask_at(Level::FIFTH, &cluster, admin).await);
        ask_at(Level::FLOOR, &cluster, admin).await.unwrap();
        let said = admin.env().call(&cluster.leader().unwrap().process.endpoint(), &GetLevels).await.unwrap();
        assert_eq!((said.level, said.client_level), (Level::FLOOR, Level::FLOOR));
        assert_eq!(said.old_hosts, ["old"]);

        hold(&cluster, None).await;
        cluster.until("the level rises", async || cluster.ledger().level() == Level::NEWEST).await;
        assert_eq!(cluster.ledger().map().client_level, Level::FLOOR);
        admin.ask(Raise { clients: true }).await.unwrap();
        assert_eq!(cluster.ledger().map().client_level, Level::NEWEST);
        ask_at(Level::FLOOR, &cluster, admin).await.unwrap();
    });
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
fn the_release_before_backs_up_but_forgets_nothing_and_changes_no_policy() {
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
            expect_told_to_upgrade(change_at(Level::FLOOR, command).await);
        }
        assert_eq!(cluster.ledger().settings().policy, policy);

        let source = cluster.ledger().snapshots().get(snapshot).unwrap().record.source;
        let (_process, connection) = host.connect();
        let open = |source: SourceId| Command::Open { nonce: source.0, role: Role::Backup { source } };
        submit_at(Level::FLOOR, &connection.ledger, open(source)).await
    });
}

#[test]
fn earlier_releases_neither_check_nor_seal_nor_recover_a_cluster() {
    scenario(Blueprint::new(3), async |cluster, _| {
        let admin = &cluster.admin;
        expect_told_to_upgrade(read_at(Level::FLOOR, &admin.ledger).await);
        read_at(Level::NEWEST, &admin.ledger).await?;
        expect_told_to_upgrade(submit_at(Level::FLOOR, &admin.ledger, Command::Halt).await);
        let (ledger, piece, sender_level) = (LedgerId(9), Default::default(), Level::FLOOR);
        let first_piece = Succeed { ledger, offset: 0, piece, is_last: false, sender_level };
        expect_told_to_upgrade(admin.env.call(&cluster.machines()[0].process.endpoint(), &first_piece).await);
        let seal = Seal { ledger: Some(cluster.ledger().id()), sender_level };
        expect_told_to_upgrade(admin.env.call(&cluster.machines()[0].process.endpoint(), &seal).await);
        Ok(())
    });
}
