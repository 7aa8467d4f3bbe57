//! Work that must get done beside a crowd.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use cairn_core::{ChunkId, Code, HostId, SnapshotId, SourceId};
use cairn_format::pack::PackBuilder;
use cairn_ledger::{Command, Role, Rules, Scope};
use cairn_ledger_client::Lease;
use cairn_sim::{Blueprint, TestCluster, Tree, World};
use cairn_store_client::ObjectWriter;
use cairn_upkeep::retention;
use tokio::time::sleep;

/// The snapshots of a host: the one that its rules no longer keep, its newest, and one in the trash.
struct Three {
    host: HostId,
    name: &'static str,
    old: SnapshotId,
    newest: SnapshotId,
    forgotten: SnapshotId,
}

/// The rules keep only the newest snapshot of `web` and of `db`, and all of `other`. An expiry has judged them when the change is
/// made. Returns how many snapshots of `web` and of `db` are left at the start of each later pass, and at the end.
fn expire_beside(change: impl Fn(&Three, &Three) -> Vec<Command>) -> Vec<[usize; 2]> {
    let left = RefCell::new(Vec::new());
    World::run(1, async |world| {
        let cluster = TestCluster::start(&world, Blueprint::new(1)).await;
        let (ledger, mut hosts) = (&cluster.admin.ledger, Vec::new());
        for name in ["web", "db", "other"] {
            let host = cluster.enrol(name).await;
            let back_up = async |first| host.back_up(&Tree::of(first..5)).await.unwrap();
            let (forgotten, old, newest) = (back_up(0).await, back_up(1).await, back_up(2).await);
            ledger.change(vec![Command::Forget(vec![forgotten])]).await.unwrap();
            hosts.push(Three { host: host.principal.host(), name, old, newest, forgotten });
        }
        let set_up = vec![Command::SetDailyFloor(0), keep_last(&hosts[0], 1), keep_last(&hosts[1], 1)];
        ledger.change(set_up).await.unwrap();
        let count = || [0, 1].map(|at| cluster.ledger().snapshots().ids_of_host(hosts[at].host).count());
        let changes = Cell::new(Some(change(&hosts[0], &hosts[2])));
        let judge = || async {
            let verdicts = retention::judge(ledger, &retention::stored(ledger).await?, None).await;
            match changes.take() {
                Some(changes) => {
                    for command in changes {
                        ledger.change(vec![command]).await?;
                    }
                }
                None => left.borrow_mut().push(count()),
            }
            verdicts
        };
        retention::expire(ledger, judge).await.unwrap();
        left.borrow_mut().push(count());
    });
    left.into_inner()
}

fn keep_last(of: &Three, keep_last: u32) -> Command {
    Command::SetRules { scope: Scope::Host(of.host), rules: Some(Rules { keep_last, ..Rules::default() }) }
}

fn hold(host: Option<&str>, snapshots: &[SnapshotId]) -> Command {
    Command::AddHold { name: "case".into(), host: host.map(Into::into), snapshots: snapshots.into() }
}

#[test]
fn an_expiry_needs_one_pass_beside_changes_to_another_host() {
    let left = expire_beside(|_, other| {
        vec![
            keep_last(other, 5),
            hold(Some(other.name), &[other.old]),
            Command::ReleaseHold("case".into()),
            Command::Forget(vec![other.old]),
            Command::Undelete(vec![other.forgotten]),
        ]
    });
    assert_eq!(left, [[1, 1]]);
}

#[test]
fn an_expiry_judges_again_after_any_change_that_concerns_one_of_its_hosts() {
    // There is a second pass, and the end.
    let kept = |change: &dyn Fn(&Three, &Three) -> Vec<Command>| {
        let left = expire_beside(change);
        assert_eq!(left.len(), 2);
        left[1]
    };
    assert_eq!(kept(&|web, other| vec![keep_last(web, 2), keep_last(other, 2)]), [2, 1]);
    assert_eq!(kept(&|web, _| vec![hold(Some(web.name), &[])]), [2, 1]);
    assert_eq!(kept(&|web, other| vec![hold(Some(other.name), &[web.old])]), [2, 1]);
    assert_eq!(kept(&|web, _| vec![Command::Forget(vec![web.newest])]), [1, 1]);
    assert_eq!(kept(&|web, _| vec![Command::Undelete(vec![web.forgotten])]), [1, 1]);
    assert_eq!(kept(&|_, other| vec![Command::SetDailyFloor(7), keep_last(other, 2)]), [2, 2]);
}

#[test]
#[should_panic = "open bug change-to-one-host-holds-up-all-expiry"]
fn a_change_to_one_host_does_not_hold_up_the_expiry_of_another() {
    let [_, of_db] = expire_beside(|web, _| vec![keep_last(web, 2)])[0];
    assert_eq!(of_db, 1, "open bug change-to-one-host-holds-up-all-expiry");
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
