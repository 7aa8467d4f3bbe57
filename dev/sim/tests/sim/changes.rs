//! A change counts once (rule 41), and not at all from a build that can't read what it touches.

use std::time::Duration;

use cairn_core::{Build, ErrorKind, Level, NodeId};
use cairn_ledger::{Command, LedgerClient, NodeState, Policy, Role, messages::Submit};
use cairn_sim::{Blueprint, Tree};
use cairn_world::Weather;
use tokio::time::sleep;

use crate::collection::scenario;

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

async fn submit_at(level: Level, ledger: &LedgerClient, command: Command) -> Result<(), ErrorKind> {
    let build = Build { level, ..Build::this() };
    let reply = ledger.ask(Submit { command, map_version: 0, build, link: None, held_pieces: None }).await;
    reply.and_then(|submitted| submitted.outcome).map(drop).map_err(|error| error.kind)
}

#[test]
fn an_earlier_release_changes_no_policy_and_continues_no_series_that_it_cannot_read() {
    scenario(Blueprint::new(3), async |cluster, host| {
        let (admin, policy) = (&cluster.admin.ledger, Policy { max_backups: 17, ..Policy::default() });
        assert_eq!(submit_at(Level::NEWEST, admin, Command::SetPolicy(policy)).await, Ok(()));
        for level in [Level::SECOND, Level::THIRD] {
            let cleared = submit_at(level, admin, Command::SetPolicy(Policy::default())).await;
            assert_eq!(cleared, Err(ErrorKind::Denied));
        }
        assert_eq!(cluster.ledger().settings().policy, policy);

        let snapshot = host.back_up(&Tree::of(0..4)).await?;
        let source = cluster.ledger().snapshots().get(snapshot).unwrap().record.source;
        let (_process, connection) = host.connect();
        for (nonce, source, answer) in
            [(1, source, Err(ErrorKind::Denied)), (2, cairn_core::SourceId(9), Ok(()))]
        {
            let open = Command::Open { nonce, role: Role::Backup { source } };
            assert_eq!(submit_at(Level::FIRST, &connection.ledger, open).await, answer);
        }
        Ok(())
    });
}
