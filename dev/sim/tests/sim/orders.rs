//! Orders are given, cancelled and taken at random, among revocations, crashes, recoveries and ledgers that go back (rule 57).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{HostId, OperatorRole, Principal, Result, Timestamp, ensure};
use cairn_env::Env;
use cairn_ledger::{
    Command, LOST_LEDGER_HOLD, NewOrder, OperatorSpec, OrderId, OrderKind, Outcome, Stage, Task, Terms,
};
use cairn_ledger_client::LedgerClient;
use cairn_orders::{Errand, Hands, Progress, Stop, Subject, Taker};
use cairn_sim::{Blueprint, Host, TestCluster, World};
use cairn_world::Process;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::successors::{lose_ledger, start};

const SECOND: Duration = Duration::from_secs(1);

/// What really happened, whatever the ledger says.
#[derive(Default)]
struct Truth {
    /// The hosts that may begin each order now.
    open: BTreeMap<OrderId, Vec<HostId>>,
    begun: Vec<(OrderId, HostId)>,
    endings: BTreeMap<(OrderId, HostId), Stage>,
    most_at_once: usize,
    at_work: usize,
}

#[derive(Clone)]
struct Worker(HostId, Arc<Mutex<Truth>>);

impl Hands for Worker {
    fn check(&self, errand: &Errand) -> Result<()> {
        ensure!(errand.terms.kind == OrderKind::Run, Denied, "this host only runs jobs");
        Ok(())
    }

    async fn carry_out(&self, errand: &Errand, _: &Progress, stop: Stop) -> Result<()> {
        let task = (errand.terms.id, self.0);
        {
            let mut truth = self.1.lock();
            assert!(
                truth.open.get(&task.0).is_some_and(|hosts| hosts.contains(&self.0)),
                "{task:?} isn't open"
            );
            assert!(!truth.endings.contains_key(&task), "{task:?} is applied again");
            truth.begun.push(task);
            truth.at_work += 1;
            truth.most_at_once = truth.most_at_once.max(truth.at_work);
        }
        let ended = timeout(SECOND * 25, stop).await.map_or(Ok(()), Err);
        self.1.lock().at_work -= 1;
        ended
    }
}

/// The host's timer fires once.
fn take(host: &Host, truth: &Arc<Mutex<Truth>>) -> Process {
    let ((process, cluster), worker) = (host.connect(), Worker(host.principal.host(), truth.clone()));
    let taker = Taker {
        ledger: cluster.ledger,
        host: worker.0,
        keys: host.keys.into(),
        disk: process.mount(&host.drive),
    };
    drop(process.run_to_exit(async move {
        let ended = |it: cairn_orders::Ended| {
            let first = *worker.1.lock().endings.entry((it.order, worker.0)).or_insert(it.note.stage);
            assert_eq!(first, it.note.stage);
        };
        taker.take_all(&worker, std::future::pending().boxed().shared(), ended).await
    }));
    process
}

fn signed(cluster: &TestCluster, env: &Env, kind: OrderKind, hosts: &[&Host]) -> NewOrder {
    let (id, subject) = (env.random() as u32, Subject { job: "homes".into(), paths: Vec::new() });
    let task = |host: &&Host| {
        let mut task =
            Task { host: host.principal.host(), snapshot: None, subject: Default::default(), bytes: 0 };
        subject.seal_into(&mut task, &host.keys, id).map(|()| task).unwrap()
    };
    let terms = Terms {
        ledger: cluster.ledger().id(),
        id,
        kind,
        expires: Timestamp(env.wall_clock().0 + 3_600_000),
        deletes: false,
        skips_saving: false,
        overwrites_open_files: false,
        digests: Default::default(),
    };
    cairn_orders::sign(env, terms, 2, hosts.iter().map(task).collect()).unwrap()
}

async fn appoint(cluster: &TestCluster, name: String, role: OperatorRole) -> Principal {
    let spec = OperatorSpec { nonce: cluster.world.dice().roll(), name, role, folder: None, valid_for: None };
    let Ok(Outcome::Operator(principal)) = cluster.admin.ledger.submit(Command::AddOperator(spec)).await
    else {
        panic!()
    };
    principal
}

async fn fleet(world: &World, count: usize) -> (TestCluster, Vec<Host>) {
    let (cluster, mut hosts) = (TestCluster::start(world, Blueprint::new(3)).await, Vec::new());
    for number in 0..count {
        hosts.push(cluster.enrol(&format!("web{number}")).await);
    }
    (cluster, hosts)
}

/// Returns how many tasks were done.
async fn storm(world: World) -> usize {
    let ((mut cluster, hosts), dice, truth) =
        (fleet(&world, 4).await, world.dice(), Arc::<Mutex<Truth>>::default());
    let (mut takers, mut signers, mut images) = (BTreeMap::<usize, Process>::new(), BTreeMap::new(), None);
    for step in 0..60 {
        cluster.until("a node leads", async || cluster.leader().is_some()).await;
        let (open, number) = (dice.pick(truth.lock().open.keys().copied()), dice.below(hosts.len()));
        let mut closed = Vec::new();
        match (dice.below(20), open) {
            (0..4, _) => {
                let name = format!("operator{step}");
                let env =
                    world.start(&name, appoint(&cluster, name.clone(), OperatorRole::Order).await).env();
                let chosen = Vec::from_iter(
                    hosts.iter().filter(|host| host.name == hosts[number].name || dice.chance(0.6)),
                );
                let order = signed(
                    &cluster,
                    &env,
                    if dice.chance(0.9) { OrderKind::Run } else { OrderKind::Test },
                    &chosen,
                );
                truth.lock().open.insert(order.terms.id, order.tasks.iter().map(|task| task.host).collect());
                signers.insert(order.terms.id, name);
                LedgerClient::new(env, cluster.seeds())
                    .submit(Command::PlaceOrder(order.into()))
                    .await
                    .unwrap();
            }
            (4 | 5, Some(id)) => {
                let command = if dice.chance(0.5) {
                    Command::CancelOrder(id)
                } else {
                    Command::RevokeOperator(signers[&id].clone())
                };
                cluster.admin.ledger.submit(command).await.unwrap();
                // No promise covers a copy of every disk from before the cancellation.
                (images, closed) = (None, vec![id]);
            }
            (6, _) => takers.get(&number).into_iter().for_each(Process::lose_power),
            (7, _) => {
                let machine = dice.pick(cluster.machines()).unwrap();
                machine.process.lose_power();
                cluster.restart(machine.id);
            }
            (8, _) => {
                lose_ledger(&cluster, &[1, 2, 3]);
                start(&cluster, &[1, 2, 3]).await;
                assert_eq!(cluster.recover(true).await, Ok(Vec::new()));
                cluster = cluster.reconnected();
                cluster.admin.ledger.submit(Command::ReleaseHold(LOST_LEDGER_HOLD.into())).await.unwrap();
                (images, closed) = (None, truth.lock().open.keys().copied().collect());
            }
            (9 | 10, _) if images.is_none() => {
                let each =
                    cluster.machines().into_iter().flat_map(|it| it.disks.into_iter().chain([it.drive]));
                images = Some((
                    Vec::from_iter(each.map(|drive| (drive.image(), drive))),
                    truth.lock().open.clone(),
                ));
            }
            // Every node goes back, so that the ledger forgets what hosts have ended since, and nobody notices.
            (9 | 10, _) => {
                let (drives, open) = images.take().unwrap();
                takers.values().for_each(Process::crash);
                cluster.machines().iter().for_each(|machine| machine.process.lose_power());
                drives.iter().for_each(|(image, drive)| drive.roll_back(image));
                start(&cluster, &[1, 2, 3]).await;
                (cluster, truth.lock().open) = (cluster.reconnected(), open);
            }
            _ => {
                for (number, host) in hosts.iter().enumerate().filter(|_| dice.chance(0.7)) {
                    if takers.get(&number).is_none_or(Process::is_crashed) {
                        takers.insert(number, take(host, &truth));
                    }
                }
            }
        }
        // A host that the ledger has just let begin may not have heard so yet.
        sleep(SECOND * 2).await;
        closed.iter().for_each(|id| _ = truth.lock().open.remove(id));
        sleep(dice.up_to(SECOND * 20)).await;
    }
    let is_open = |(&id, hosts): (&OrderId, &Vec<HostId>)| {
        hosts.iter().any(|&host| {
            cluster.ledger().orders().assignment(id, host).is_none_or(|it| !it.note.stage.has_ended())
        })
    };
    for _ in (0..60).take_while(|_| truth.lock().open.iter().any(is_open)) {
        for (number, host) in hosts.iter().enumerate() {
            if takers.get(&number).is_none_or(Process::is_crashed) {
                takers.insert(number, take(host, &truth));
            }
        }
        sleep(SECOND * 20).await;
    }
    let (ledger, truth) = (cluster.ledger(), truth.lock());
    for (&id, host) in truth.open.iter().flat_map(|(id, hosts)| hosts.iter().map(move |&host| (id, host))) {
        let stage = ledger.orders().assignment(id, host).map(|it| it.note.stage);
        assert!(
            stage.is_some_and(Stage::has_ended) && stage == truth.endings.get(&(id, host)).copied(),
            "{stage:?}"
        );
        assert!(stage != Some(Stage::Done) || truth.begun.contains(&(id, host)));
    }
    truth.endings.values().filter(|&&stage| stage == Stage::Done).count()
}

#[test]
fn a_host_does_only_open_orders_and_none_again() {
    let seeds: u64 =
        std::env::var("CAIRN_SEEDS").map_or(2, |count| count.parse().expect("CAIRN_SEEDS is a number"));
    assert!((0..seeds).map(|seed| World::run(seed, storm)).sum::<usize>() as u64 > seeds);
}

#[test]
fn hosts_begin_in_the_order_of_the_list_and_an_absent_one_holds_nobody_up_for_long() {
    World::run(1, async |world| {
        let ((cluster, hosts), truth) = (fleet(&world, 7).await, Arc::<Mutex<Truth>>::default());
        let order = signed(&cluster, &cluster.admin.env, OrderKind::Run, &Vec::from_iter(&hosts));
        let (id, listed) = (order.terms.id, Vec::from_iter(order.tasks.iter().map(|task| task.host)));
        truth.lock().open.insert(id, listed.clone());
        cluster.admin.ledger.submit(Command::PlaceOrder(order.into())).await.unwrap();
        for host in hosts[1..].iter().rev() {
            take(host, &truth);
            sleep(SECOND * 5).await;
        }
        sleep(SECOND * 300).await;
        let truth = truth.lock();
        assert_eq!(truth.begun, Vec::from_iter(listed[1..].iter().map(|&host| (id, host))));
        assert!(truth.most_at_once <= 2 && truth.endings.values().eq(&[Stage::Done; 6]));
    });
}

/// The ledger checks no signature, so it stands in for a leader that lies.
#[test]
fn a_host_refuses_an_order_that_was_altered_or_signed_without_the_right() {
    World::run(1, async |world| {
        let ((cluster, hosts), truth) = (fleet(&world, 2).await, Arc::<Mutex<Truth>>::default());
        let by = |principal| {
            signed(
                &cluster,
                &world.start(&format!("{principal:?}"), principal).env(),
                OrderKind::Run,
                &[&hosts[0]],
            )
        };
        let sound = |kind, host| signed(&cluster, &cluster.admin.env, kind, &[host]);
        let (mut of_another_kind, mut for_another_host) =
            (sound(OrderKind::Test, &hosts[0]), sound(OrderKind::Run, &hosts[1]));
        of_another_kind.terms.kind = OrderKind::Run;
        for_another_host.tasks = sound(OrderKind::Run, &hosts[0]).tasks;
        for_another_host.terms.digests = for_another_host.tasks[0].digest().to_vec().into();
        let manager = appoint(&cluster, "bob".into(), OperatorRole::Manage).await;
        let node = cluster.machines()[0].process.principal();
        for order in [by(node), by(manager), by(hosts[1].principal), of_another_kind, for_another_host] {
            cluster.admin.ledger.submit(Command::PlaceOrder(order.into())).await.unwrap();
        }
        take(&hosts[0], &truth);
        sleep(SECOND * 10).await;
        assert!(truth.lock().endings.values().eq(&[Stage::Refused; 5]));
    });
}
