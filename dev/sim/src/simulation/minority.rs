//! Two ways in which a few nodes could undo what the cluster has confirmed: by going on alone, and by returning with old disks.

use std::sync::atomic::Ordering;

use cairn_core::{ErrorCode, NodeId, Principal};
use cairn_env::Env;
use cairn_ledger::{Command, keeping::GetRetention};
use cairn_ledger_client::LedgerClient;
use cairn_node::LEDGER_FOLDER;
use cairn_recovery::{Wish, take_over};
use tokio::time::{sleep, timeout};

use super::{Run, audit::until_sound, catastrophe::until_healthy, faults::SECOND, recovery};
use crate::{Host, Tree};

/// The host and the admin that reach only the minority.
pub const STRANDED: &str = "stranded";
const HOLD: &str = "lasting";

/// The members, in random order but with the voters first, and how many of them vote.
pub async fn voters_first(run: &Run) -> (Vec<NodeId>, usize) {
    until_sound(run).await;
    let status = until_healthy(run).await;
    let mut nodes = Vec::from_iter(status.map.members().map(|node| node.id));
    nodes.sort_by_cached_key(|node| (!status.voters.contains(node), run.dice.roll()));
    (nodes, status.voters.len())
}

pub fn names(nodes: &[NodeId]) -> Vec<String> {
    nodes.iter().map(|node| format!("node{node}")).collect()
}

/// At most half of the nodes are cut off, with as many voters as fit. They may neither confirm nor recover (rule 43), whether or
/// not the others have replaced the ledger meanwhile.
pub async fn cut_off(run: &Run) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    let (nodes, voters) = voters_first(run).await;
    let (few, most) = nodes.split_at(if dice.chance(0.3) { nodes.len() / 2 } else { (nodes.len() - 1) / 2 });
    if few.is_empty() {
        return;
    }
    let host = cluster.enrol(STRANDED).await;
    let env = cluster.world.start(&format!("{STRANDED}.admin"), Principal::Admin).env();
    sleep(SECOND).await;
    run.note("fault: a minority is cut off");
    run.is_recovering.store(true, Ordering::Relaxed);
    let net = cluster.world.net();
    net.partition(&[names(few), vec![format!("{STRANDED}.*")]].concat(), &names(most));
    net.partition(&names(few), &["rescuer.*"]);

    let is_replaced = most.len() > few.len() && dice.chance(0.5);
    // In a large cluster only the voters have the catalog, and they may all be among the few.
    let has_catalog =
        |&node: &NodeId| cluster.machine(node).replica().is_some_and(|it| it.read().has_catalog());
    let must_hold_all = is_replaced && !most.iter().any(has_catalog);
    if is_replaced {
        recovery::note_packs_out_of_reach(run, few.iter().copied().collect()).await;
        let mut outcome = cluster.recover_with(Wish { anew: true, gone: Vec::new() }).await;
        // One old disk would then give the few a majority. Without one, they stay powerless even if the admin's word is false.
        if most.len() == few.len() + 1
            && few.len() > voters / 2
            && outcome.as_ref().is_err_and(|refusal| refusal.code == ErrorCode::TooFewNodes)
        {
            outcome = cluster.recover_with(Wish { anew: true, gone: names(&few[..1]) }).await;
        }
        assert!(!matches!(&outcome, Err(error) if error.code == ErrorCode::TooFewNodes), "{outcome:?}");
        run.note("recovery: beside a minority that runs");
    }
    expect_powerless(run, &host, &env).await;

    net.heal();
    if is_replaced {
        let was_held = recovery::finish(run).await;
        assert!(was_held || !must_hold_all, "P7: a recovery without a catalog holds nothing");
        assert!(
            !was_held || few.len() > voters / 2,
            "a recovery holds everything, though most voters took part"
        );
    }
    if must_hold_all {
        run.note("recovery: without any catalog");
    }
    run.is_recovering.store(false, Ordering::Relaxed);
}

/// The host and the admin's `env` reach only a minority.
pub async fn expect_powerless(run: &Run, host: &Host, env: &Env) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    let admin = LedgerClient::new(env.clone(), cluster.seeds());
    let change = admin.submit(Command::SetQuota { host: STRANDED.into(), bytes: Some(u64::MAX) });
    let (process, backup) = host.start_backup(Tree::of([2000]).into());
    let (change, backup) = tokio::join!(biased; timeout(SECOND * 20, change), timeout(SECOND * 20, backup));
    process.crash();
    assert!(!matches!(change, Ok(Ok(_))), "a minority has confirmed a change");
    assert!(!matches!(backup, Ok(Some(Ok(_)))), "a minority has confirmed a backup");
    let wish = Wish { anew: dice.chance(0.5), gone: Vec::new() };
    let recovery = take_over(env, cluster.seeds(), &wish, Clone::clone, |_| Ok(())).await;
    assert!(recovery.is_err(), "a minority has replaced the ledger");
}

/// A hold is made while voters are down. If it is called lasting, it must outlast a power cut after which two of its holders have old
/// copies of the ledger and a third stays away.
pub async fn return_with_old_disks(run: &Run) {
    let (dice, cluster) = (&run.dice, &run.cluster);
    let (nodes, voters) = voters_first(run).await;
    if voters < 5 {
        return;
    }
    let old = &nodes[..run.scenario.code.parity.min(2).into()];
    let images = Vec::from_iter(old.iter().map(|&node| (node, cluster.machine(node).drive.image())));
    let stop = |node: &NodeId| cluster.machine(*node).process.lose_power();
    let down = &nodes[5 - dice.below(3)..5];
    cluster.enrol(HOLD).await;
    down.iter().for_each(stop);
    let admin = cluster.reconnected().admin.ledger;
    let hold = Command::AddHold { name: HOLD.into(), host: Some(HOLD.into()), snapshots: Vec::new() };
    admin.submit(hold).await.expect("the ledger bears two voters' absence");
    if admin.has_fragile_change() {
        assert!(down.len() == 2, "a hold that four voters have is lasting");
        run.note("guards: a hold was called fragile");
        down.iter().for_each(|&node| cluster.restart(node));
    } else {
        run.note("fault: old voters after a hold");
        run.judge.note_harm();
        nodes.iter().for_each(stop);
        for (node, image) in images {
            let drive = cluster.machine(node).drive;
            drive.roll_back(&drive.image().with_folder_of(&image, LEDGER_FOLDER));
        }
        nodes.iter().filter(|&&node| node != nodes[2]).for_each(|&node| cluster.restart(node));
        let holds = admin.ask(GetRetention).await.expect("four voters of five go on").holds;
        assert!(holds.0.contains_key(HOLD), "P6: old disks have undone a hold that was called lasting");
        cluster.restart(nodes[2]);
    }
    admin.submit(Command::ReleaseHold(HOLD.into())).await.expect("a healed cluster takes changes");
}
