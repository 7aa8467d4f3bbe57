//! On a full network the transport bears a silent node for up to half a minute. Requests that are under way leave it
//! as soon as the leader has missed it. Time is simulated.

use std::time::Duration;

use cairn_client::{Options, Session};
use cairn_core::{Code, IdRange, NodeId, SourceId};
use cairn_format::chunk::Chunk;
use cairn_sim::{Blueprint, Host, TestCluster, Tree, World};
use cairn_world::{Link, Process};
use tokio::time::{Instant, sleep};

const SECOND: Duration = Duration::from_secs(1);
/// The leader's patience, a heartbeat, and a few round trips.
const NOTICE: Duration = Duration::from_secs(3);

async fn open(world: &World) -> (TestCluster, Host, Process, Session) {
    let mut blueprint = Blueprint::new(9);
    blueprint.settings.code = Code { data: 4, parity: 2 };
    let cluster = TestCluster::start(world, blueprint).await;
    let host = cluster.enrol("web1").await;
    let (process, connection) = host.connect();
    let session = Session::open(&connection, host.keys, Options::new(SourceId(2))).await.unwrap();
    world.net().lengthen_patience(30 * SECOND);
    (cluster, host, process, session)
}

/// Two nodes of the session's group. Neither leads, nor serves the index.
fn victims(cluster: &TestCluster, session: &Session) -> [NodeId; 2] {
    let ledger = cluster.ledger();
    let mut spared = Vec::from_iter(ledger.map().index_servers(IdRange::ALL).iter().map(|node| node.id));
    spared.push(cluster.leader().unwrap().id);
    let group = &session.lease().opened().grant.as_ref().unwrap().wide;
    let mut nodes = group.nodes().filter(|node| !spared.contains(node));
    [(); 2].map(|()| nodes.next().unwrap())
}

/// How long it takes to store one new chunk.
async fn store(world: &World, host: &Host, session: &Session, bytes: usize) -> Duration {
    let (chunk, began) = (Chunk::data(&host.keys, world.dice().bytes(bytes).into()), Instant::now());
    session.store(vec![chunk.into()]).await.unwrap();
    session.flush().await.unwrap();
    began.elapsed()
}

#[test]
fn an_upload_that_takes_seconds_leaves_frozen_nodes_when_the_leader_has_missed_them() {
    World::run(1, async |world| {
        let (cluster, host, process, session) = open(&world).await;
        world.net().set_link(process.name(), Link { bytes_per_second: 400_000, delay: Duration::ZERO });
        let usual = store(&world, &host, &session, 500_000).await;
        victims(&cluster, &session).into_iter().for_each(|node| cluster.machine(node).process.pause());
        let took = store(&world, &host, &session, 500_000).await;
        assert!(took < NOTICE + usual, "{usual:?}, then {took:?}");
        assert_eq!(session.totals().retries, 1);
    });
}

#[test]
fn a_lookup_leaves_a_frozen_server_when_the_leader_has_missed_it() {
    World::run(1, async |world| {
        let (cluster, host, _process, session) = open(&world).await;
        let server = cluster.ledger().map().index_servers(IdRange::ALL)[0].id;
        if cluster.leader().unwrap().id == server {
            cluster.stop(server).await;
            cluster.restart(server);
            cluster.until_healthy().await;
        }
        cluster.machine(server).process.pause();
        let took = store(&world, &host, &session, 100).await;
        assert!(took < NOTICE, "{took:?}");
    });
}

#[test]
fn a_writer_asks_for_no_new_groups_when_it_stops_shunning_nodes_that_are_still_down() {
    World::run(1, async |world| {
        let (cluster, host, process, session) = open(&world).await;
        victims(&cluster, &session).into_iter().for_each(|node| cluster.machine(node).process.crash());
        let store = async || {
            session.store(vec![Tree::file(&host.keys, world.dice().roll() >> 8 << 3).into()]).await.unwrap();
            session.flush().await.unwrap();
        };
        let commands = || {
            let calls = world.net().calls_by(process.name());
            calls.iter().filter(|((_, method), _)| *method == "ledger.submit").map(|(_, count)| count).sum()
        };
        store().await;
        assert!(session.totals().retries > 0);
        let before: usize = commands();
        sleep(20 * SECOND).await;
        store().await;
        assert_eq!(commands(), before);
    });
}
