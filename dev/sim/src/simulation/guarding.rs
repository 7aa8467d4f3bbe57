//! One more host's snapshots go into the trash and come back, under a lock or a hold, while the storm's admin empties
//! the trash again and again (rules 35 and 41).

use std::time::Duration;

use cairn_core::{ErrorKind, Result, SnapshotId};
use cairn_ledger::{Command, Outcome};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Run, faults::SECOND};
use crate::{Host, TestCluster, Tree};

const HOST: &str = "vault";
const HOLD: &str = "case";
/// No other host has these files, so only the guard keeps their chunks.
const FIRST_FILE: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Guard {
    Lock(Duration),
    /// It covers the whole host, and comes only once there is a trash.
    Hold,
}

pub struct Vault {
    guard: Guard,
    host: Host,
    /// Each with the time until which it can't have been destroyed, or `None` if there is no end to that.
    guarded: Mutex<Vec<(SnapshotId, Tree, Option<Instant>)>>,
}

fn tree(number: usize) -> Tree {
    Tree::of((FIRST_FILE + 8 * number as u64..).take(8))
}

impl Vault {
    /// Call it before the storm, and before any policy is set.
    pub async fn fill(cluster: &TestCluster, guard: Guard) -> Self {
        let (host, mut guarded) = (cluster.enrol(HOST).await, Vec::new());
        let submit =
            async |command| cluster.admin.ledger.submit(command).await.expect("nothing has failed yet");
        let until = match guard {
            Guard::Lock(period) => {
                submit(Command::SetLock(period)).await;
                Some(Instant::now() + period)
            }
            Guard::Hold => None,
        };
        for tree in (0..3).map(tree) {
            guarded.push((host.back_up(&tree).await.expect("nothing has failed yet"), tree, until));
        }
        submit(Command::Forget(vec![guarded[0].0, guarded[1].0])).await;
        if guard == Guard::Hold {
            submit(Command::AddHold { name: HOLD.into(), host: Some(HOST.into()), snapshots: Vec::new() })
                .await;
        }
        Self { guard, host, guarded: Mutex::new(guarded) }
    }

    fn is_guarded(&self, index: usize) -> bool {
        self.guarded.lock()[index].2.is_none_or(|until| Instant::now() < until)
    }

    /// A lock counts from the forgetting, and only if the snapshot was listed until then.
    async fn forget(&self, run: &Run, index: usize) -> Result<()> {
        let (snapshot, began) = (self.guarded.lock()[index].0, Instant::now());
        let was_listed = run.cluster.ledger().snapshots().get(snapshot).is_some();
        match (submit(run, Command::Forget(vec![snapshot])).await, self.guard) {
            (Ok(_), Guard::Lock(period)) if was_listed && run.scenario.keep_last.is_none() => {
                self.guarded.lock()[index].2 = Some(began + period);
            }
            (Ok(_), Guard::Hold) => assert!(!was_listed, "held snapshot {snapshot} was forgotten"),
            (Err(error), Guard::Hold) if error.message.contains(HOLD) => {
                run.count("guards: forgetting refused")
            }
            (outcome, _) => drop(outcome?),
        }
        Ok(())
    }

    async fn bring_back(&self, run: &Run, index: usize) -> Result<()> {
        let (snapshot, tree, _) = self.guarded.lock()[index].clone();
        match submit(run, Command::Undelete(vec![snapshot])).await {
            Err(error) if error.is(ErrorKind::NotFound) => {
                assert!(!self.is_guarded(index), "snapshot {snapshot} was destroyed under {:?}", self.guard);
                return Ok(());
            }
            outcome => drop(outcome?),
        }
        // Only the policy may have forgotten it again. A stray copy of an earlier request may not.
        let may_expire = run.scenario.keep_last.is_some() && self.guard != Guard::Hold;
        sleep(run.dice.up_to(SECOND * 3)).await;
        match run.expose(self.host.start_restore(snapshot, &tree)).await {
            Some(Err(error)) if error.message.starts_with("there is no snapshot") => {
                assert!(may_expire, "snapshot {snapshot} was brought back, and has gone again");
            }
            Some(outcome) => outcome.map(|()| run.count("guards: snapshots brought back and restored"))?,
            None => {}
        }
        Ok(())
    }
}

async fn submit(run: &Run, command: Command) -> Result<Outcome> {
    run.cluster.admin.ledger.submit(command).await
}

/// The first snapshot is left in the trash until the end.
pub async fn keep_forgetting(run: &Run) {
    let Some(vault) = &run.vault else { return };
    while run.is_stormy() {
        sleep(run.dice.up_to(SECOND * 2)).await;
        let index = 1 + run.dice.below(2);
        let outcome = match run.dice.chance(0.5) {
            true => vault.forget(run, index).await,
            false => vault.bring_back(run, index).await,
        };
        if let Err(error) = outcome {
            run.bear("a change of the trash", &error);
        }
    }
}

/// Brings back all that is still guarded. Then it lifts the guard, so that the audit can empty the store.
pub async fn audit(run: &Run) {
    let Some(vault) = &run.vault else { return };
    submit(run, Command::Discard { grace: Duration::ZERO })
        .await
        .expect("a healed cluster empties its trash");
    for index in 0..3 {
        let outcome = vault.bring_back(run, index).await;
        assert!(outcome.is_ok() || run.is_ruined(), "P1: a guarded snapshot doesn't restore: {outcome:?}");
    }
    submit(run, Command::SetLock(Duration::ZERO)).await.expect("a healed cluster takes changes");
    if let Guard::Lock(period) = vault.guard {
        // What is forgotten while the lock is waited out gets all of it.
        sleep(period + SECOND * 10).await;
        let is_over = async || {
            submit(run, Command::Discard { grace: Duration::ZERO }).await.is_ok()
                && !run.cluster.ledger().is_locked()
        };
        run.cluster.until("the lock is over", is_over).await;
    } else {
        submit(run, Command::ReleaseHold(HOLD.into())).await.expect("a healed cluster takes changes");
    }
}
