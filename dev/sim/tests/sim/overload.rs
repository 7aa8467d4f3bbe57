//! Work that must get done beside a crowd.

use std::{cell::Cell, time::Duration};

use cairn_core::{ChunkId, Code, SourceId};
use cairn_format::pack::PackBuilder;
use cairn_ledger::{Command, Retention, Role, Rules};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use cairn_upkeep::retention;
use tokio::time::sleep;

#[test]
#[should_panic = "open bug steady-changes-starve-expiry"]
fn an_expiry_needs_one_pass_beside_changes_to_another_host() {
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let (web, ledger, passes) = (cluster.enrol("web").await, &cluster.admin.ledger, Cell::new(0));
        cluster.enrol("other").await;
        for first in 0..2 {
            web.back_up(&Tree::of(first..5)).await.unwrap();
        }
        let rules = Retention::of(Rules { keep_last: 1, ..Rules::default() });
        let judge = || async {
            let verdicts = retention::judge(ledger, &rules, None).await;
            if passes.replace(passes.get() + 1) < 5 {
                let hold =
                    Command::AddHold { name: "case".into(), host: Some("other".into()), snapshots: vec![] };
                ledger.change(vec![hold]).await?;
            }
            verdicts
        };
        retention::expire(ledger, judge).await.unwrap();
        assert_eq!(cluster.ledger().snapshots().forgotten().count(), 1);
        assert_eq!(passes.get(), 1, "open bug steady-changes-starve-expiry");
    });
}

/// On a link that loses many packets, TCP's back-off silences some of a host's connections while others get through.
#[test]
#[should_panic = "open bug crowd-on-slow-link-sends-in-vain"]
fn a_shard_that_has_arrived_is_not_sent_again_while_other_connections_are_silent() {
    World::run(1, async |world| {
        let mut blueprint = Blueprint::new(6);
        blueprint.settings.code = Code { data: 4, parity: 2 };
        let cluster = TestCluster::start(&world, blueprint).await;
        let (process, host) = cluster.enrol("web").await.connect();
        let lease = Lease::open(&host.ledger, Role::Backup { source: SourceId(1) }).await.unwrap();
        let (leader, machines) = (cluster.leader().unwrap(), cluster.machines());
        for silent in machines.iter().filter(|machine| machine.id != leader.id).take(3) {
            world.net().cut(process.name(), silent.process.name());
        }
        let (output, mut pack) = (ObjectWriter::new(&host.objects, &lease, None), PackBuilder::default());
        pack.push(ChunkId([1; 32]), &vec![0; 1_000_000], Default::default());
        let mend = async {
            sleep(Duration::from_secs(5)).await;
            world.net().heal();
        };
        tokio::join!(output.put_pack(pack), mend).0.unwrap();
        let sent = world.net().calls_by(process.name())[&(leader.process.name().clone(), "store.put")];
        assert_eq!(sent, 1, "open bug crowd-on-slow-link-sends-in-vain");
    });
}
