//! A change counts once (rule 41).

use std::time::Duration;

use cairn_core::{Level, NodeId};
use cairn_ledger::{
    Command, NodeState, Policy,
    changes::{Change, GetTicket},
};
use cairn_sim::{Blueprint, Tree};
use cairn_world::Weather;
use tokio::time::sleep;

use crate::{collection::scenario, old_programs::request};

/// A copy of every request arrives again within this time.
const STRAY_DELAY: Duration = Duration::from_secs(4);

#[test]
fn a_request_that_arrives_again_undoes_nothing_that_came_after_it() {
    scenario(Blueprint::new(7), async |cluster, host| {
        let (kept, trashed) = (host.back_up(&Tree::of(0..4)).await?, host.back_up(&Tree::of(4..8)).await?);
        let weather = Weather { duplication: 1.0, stray_delay: STRAY_DELAY, ..Weather::default() };
        cluster.world.net().set_weather(weather);
        let (node, policy) = (NodeId(7), |keep_last| Policy { keep_last, ..Policy::default() });
        for round in 0..8 {
            let commands = [
                Command::Discard { grace: Duration::ZERO },
                Command::Forget(vec![kept, trashed]),
                Command::Undelete(vec![kept]),
                Command::SetPolicy(policy(1)),
                Command::SetPolicy(policy(30)),
                Command::Drain(node),
                Command::CancelDrain(node),
            ];
            for command in commands {
                cluster.admin.ledger.submit(command).await?;
            }
            if round % 2 == 1 {
                cluster.restart(cluster.leader().unwrap().id);
            }
            sleep(STRAY_DELAY * 2).await;
            let ledger = cluster.ledger();
            assert!(ledger.snapshots().get(kept).is_some() && ledger.snapshots().get(trashed).is_none());
            assert_eq!(ledger.settings().policy, policy(30));
            assert_eq!(ledger.map().node(node).map(|node| node.state), Some(NodeState::Active));
            cluster.admin.ledger.submit(Command::Undelete(vec![trashed])).await?;
        }
        Ok(())
    });
}

#[test]
fn a_request_to_open_that_arrives_after_its_backup_opens_no_writer() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let weather = Weather { duplication: 1.0, stray_delay: STRAY_DELAY, ..Weather::default() };
        cluster.world.net().set_weather(weather);
        for _ in 0..4 {
            host.back_up(&Tree::of(0..4)).await?;
            sleep(STRAY_DELAY).await;
            assert_eq!(cluster.ledger().running_backups().count(), 0);
        }
        Ok(())
    });
}

#[test]
fn a_later_leader_answers_a_repeated_change_without_making_it_again() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (snapshot, admin) = (host.back_up(&Tree::of(0..4)).await?, &cluster.admin.ledger);
        let (used, unused) = (admin.ask(GetTicket).await?, admin.ask(GetTicket).await?);
        let forget = async |ticket| {
            let last = request(Level::NEWEST, Command::Forget(vec![snapshot]));
            let answer = admin.ask(Change { ticket, rests_on_reading: false, earlier: vec![], last }).await;
            answer.map(|answer| answer.is_some_and(|answer| answer.outcome.is_ok()))
        };
        assert!(forget(used).await?);
        cluster.restart(cluster.leader().unwrap().id);
        admin.submit(Command::Undelete(vec![snapshot])).await?;
        assert_eq!([forget(used).await?, forget(unused).await?], [true, false]);
        assert!(cluster.ledger().snapshots().get(snapshot).is_some());
        Ok(())
    });
}
