//! A query is stopped halfway, on a thread of its own, while the ledger goes on.

use std::{sync::mpsc, thread, time::Duration};

use cairn_core::{LedgerId, NodeId, Position, Principal, Result, Timestamp};
use cairn_env::Router;
use cairn_ledger::{Command, Ledger, NodeSpec, Proposal, Replica, leader_rpc, queries::Query};
use cairn_world::World;
use serde::{Deserialize, Serialize};

use super::ENTRIES_WORTH_A_THREAD;
use crate::{LedgerService, Settings};

const COMMITS: usize = 3;
/// It only ends a test that would otherwise hang.
const DEADLOCK_PATIENCE: Duration = Duration::from_secs(60);

/// Has another thread apply commits while it is being answered. It replies with how many were applied, and how many hosts it
/// then saw.
#[derive(Clone, Serialize, Deserialize)]
struct CountCommits {
    #[serde(skip)]
    replica: Option<Replica>,
}
leader_rpc!(CountCommits, "test.count_commits", Admin, (usize, usize));

impl Query for CountCommits {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<(usize, usize)> {
        let (replica, (tell, applied)) = (self.replica.clone().unwrap(), mpsc::channel());
        thread::spawn(move || {
            for number in 0..COMMITS {
                replica.advance(|ledger| add_hosts(ledger, vec![format!("late{number}")]));
                let _ = tell.send(());
            }
        });
        let commits = std::iter::from_fn(|| applied.recv_timeout(DEADLOCK_PATIENCE).ok()).count();
        Ok((commits, ledger.hosts().count()))
    }
}

fn add_hosts(ledger: &mut Ledger, names: Vec<String>) {
    let proposal = Proposal::new(Principal::Admin, Timestamp(0), Command::AddHosts(names));
    ledger.apply(Position(ledger.position().0 + 1), proposal).unwrap();
}

#[test]
fn a_query_neither_holds_up_commits_nor_sees_them() {
    for hosts in [1, ENTRIES_WORTH_A_THREAD] {
        World::run(0, async move |world: World| {
            let spec = NodeSpec {
                name: "node1".into(),
                address: "node1".into(),
                domain: "rack1".into(),
                is_witness: false,
            };
            let mut ledger = cairn_ledger::genesis(LedgerId(7), Default::default(), vec![spec]).unwrap();
            add_hosts(&mut ledger, (0..hosts).map(|number| format!("host{number}")).collect());

            let (node, drive) = (NodeId(1), world.drive());
            crate::found(drive.mount(), &ledger, node).unwrap();
            let (process, replica) = (world.start("node1", Principal::Node(node)), Replica::new(node));
            let (settings, disk) = (Settings::new(node, "node1".into(), Vec::new()), process.mount(&drive));
            let mut router = Router::default();
            let starting = LedgerService::start(process.env(), settings, disk, replica.clone(), &mut router);
            let service = starting.await.unwrap();
            replica.until_leader_is(true).await;

            let reply =
                service.query(Principal::Admin, CountCommits { replica: Some(replica.clone()) }).await;
            assert_eq!(reply.unwrap(), (COMMITS, hosts));
            assert_eq!(replica.read().hosts().count(), hosts + COMMITS);
        });
    }
}
