//! The runner of long tasks, such as a collection, a push or a fill. Each has an id and shows its progress, and can be cancelled.
//!
//! Nothing here is stored. A task ends when its node stops leading, and its caller then asks the next leader under the same id.
//! So every task must bear being dropped at any point, and to cancel one is only to drop it.

use std::{any::Any, collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Principal, Result, ensure, error};
use cairn_env::{Access, Env, Router};
use cairn_ledger::{
    Replica, leader_rpc,
    messages::{LeaderRpc, Routed, ToLeader},
};
use futures::{FutureExt, future::Shared};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

/// How often a caller hears of progress.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
/// See [`Kind::NEEDS_CALLER`].
const CALLER_PATIENCE: Duration = Duration::from_secs(30);
/// How many finished tasks are remembered, for callers that have yet to hear the outcome.
const FINISHED_TASKS_KEPT: usize = 64;

#[derive(Clone, Serialize, Deserialize)]
pub struct ListTasks;
leader_rpc!(ListTasks, "tasks.list", Monitors, Vec<ListedTask>);

/// It is answered once the task has ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct CancelTask(pub u64);
leader_rpc!(CancelTask, "tasks.cancel", Managers, ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedTask {
    pub id: u64,
    pub kind: String,
    pub age: Duration,
    pub progress: String,
}

/// What a task shares with those who ask after it.
pub trait Progress: Any + Send + Sync {
    /// In a few words, for people.
    fn describe(&self) -> String;
}

/// Each kind of task has its own type of progress.
pub trait Kind: Progress + Default {
    const NAME: &'static str;
    const CANCELLED_BY: Access;
    /// A task that was begun with [`Runner::start`] is dropped, with any secret that it was lent, once nobody asks after it.
    const NEEDS_CALLER: bool;
}

pub struct Task<P: ?Sized> {
    /// Differs when another leader has begun the task anew.
    pub run: u64,
    pub progress: Arc<P>,
    outcome: Shared<cairn_env::Task<Result<()>>>,
}

impl<P: ?Sized> Task<P> {
    pub async fn outcome(&self) -> Result<()> {
        self.outcome.clone().await
    }

    /// `None` if it is still running when the next report is due.
    pub async fn outcome_so_far(&self) -> Option<Result<()>> {
        timeout(REPORT_INTERVAL, self.outcome()).await.ok()
    }

    fn is_running(&self) -> bool {
        tokio::task::unconstrained(self.outcome.clone()).now_or_never().is_none()
    }
}

struct Entry {
    task: Task<dyn Progress>,
    began: Instant,
    cancelled_by: Access,
    cancel: Arc<Notify>,
    asked: Arc<Notify>,
}

/// A task's id, and the name of its kind.
type Key = (u64, &'static str);

pub struct Runner {
    env: Env,
    replica: Replica,
    tasks: Mutex<BTreeMap<Key, Entry>>,
}

impl Runner {
    pub fn serve(env: Env, replica: Replica, router: &mut Router) -> Arc<Self> {
        let runner = Arc::new(Self { env, replica, tasks: Mutex::default() });
        runner.on_leader(router, &runner, |runner, _, ListTasks| async move { Ok(runner.list()) });
        runner.on_leader(router, &runner, Self::cancel);
        runner.env.spawn(runner.clone().drop_tasks_when_deposed()).detach();
        runner
    }

    /// Serves a request while this node leads, and otherwise sends its caller on, also in the middle of it.
    pub fn on_leader<S, R, F>(
        &self,
        router: &mut Router,
        service: &Arc<S>,
        serve: fn(Arc<S>, Principal, R) -> F,
    ) where
        S: Send + Sync + 'static,
        R: LeaderRpc,
        F: Future<Output = Result<R::Reply>> + Send + 'static,
    {
        let replica = self.replica.clone();
        router.on(service, move |service, peer, call: ToLeader<R>| {
            let replica = replica.clone();
            async move {
                if !replica.is_leader() {
                    return Ok(Routed::Redirect(None));
                }
                call.check_ledger(replica.read().id())?;
                let served = replica.as_leader(serve(service, peer, call.request)).await;
                Ok(served.transpose()?.map_or(Routed::Redirect(None), Routed::Served))
            }
        });
    }

    /// Begins a task, or asks after the one that has this id.
    pub fn start<K: Kind, F>(self: &Arc<Self>, id: u64, work: impl FnOnce(Arc<K>) -> F) -> Task<K>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        self.enter(id, K::NEEDS_CALLER, work)
    }

    /// Runs a task that nobody outside has asked for. It ends if this is dropped.
    pub async fn run<K: Kind, F>(self: &Arc<Self>, work: impl FnOnce(Arc<K>) -> F) -> Result<()>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        struct Removal<'a>(&'a Runner, Key);
        impl Drop for Removal<'_> {
            fn drop(&mut self) {
                self.0.tasks.lock().remove(&self.1);
            }
        }
        let id = self.env.random();
        let _removal = Removal(self, (id, K::NAME));
        self.enter(id, false, work).outcome().await
    }

    /// Whether a task of this kind has begun since this node was elected.
    pub fn has_begun<K: Kind>(&self) -> bool {
        self.tasks.lock().keys().any(|&(_, kind)| kind == K::NAME)
    }

    fn enter<K: Kind, F>(
        self: &Arc<Self>,
        id: u64,
        needs_caller: bool,
        work: impl FnOnce(Arc<K>) -> F,
    ) -> Task<K>
    where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        let (key, mut tasks) = ((id, K::NAME), self.tasks.lock());
        if !tasks.contains_key(&key) {
            forget_oldest_finished(&mut tasks);
        }
        let entry = tasks.entry(key).or_insert_with(|| {
            let (progress, cancel, asked) = <(Arc<K>, Arc<Notify>, Arc<Notify>)>::default();
            let (working, cancelled) = (work(progress.clone()), cancel.clone());
            let outcome = self.env.spawn_heavy(async move {
                tokio::select! {
                    biased;
                    () = cancelled.notified() => Err(error!(Stopped, "this task was cancelled with `cairn task cancel`")),
                    outcome = working => outcome,
                }
            });
            if needs_caller {
                self.env.spawn(self.clone().drop_when_unasked(key, asked.clone())).detach();
            }
            let task = Task::<dyn Progress> { run: self.env.random(), progress, outcome: outcome.shared() };
            Entry { task, began: Instant::now(), cancelled_by: K::CANCELLED_BY, cancel, asked }
        });
        entry.asked.notify_one();
        let progress: Arc<dyn Any + Send + Sync> = entry.task.progress.clone();
        let progress = progress.downcast().expect("each kind has a name of its own");
        Task { run: entry.task.run, progress, outcome: entry.task.outcome.clone() }
    }

    async fn drop_when_unasked(self: Arc<Self>, key: Key, asked: Arc<Notify>) {
        while timeout(CALLER_PATIENCE, asked.notified()).await.is_ok() {}
        // This node may have lost the lead and won it again, and then the id is a later run's.
        self.tasks.lock().retain(|&other, entry| other != key || !Arc::ptr_eq(&entry.asked, &asked));
    }

    async fn drop_tasks_when_deposed(self: Arc<Self>) {
        loop {
            self.replica.until_leader_is(true).await;
            self.replica.until_leader_is(false).await;
            self.tasks.lock().clear();
        }
    }

    /// Oldest first.
    fn list(&self) -> Vec<ListedTask> {
        let tasks = self.tasks.lock();
        let running = tasks.iter().filter(|(_, entry)| entry.task.is_running());
        let mut listed = Vec::from_iter(running.map(|(&(id, kind), entry)| ListedTask {
            id,
            kind: kind.into(),
            age: entry.began.elapsed(),
            progress: entry.task.progress.describe(),
        }));
        listed.sort_by_key(|task| std::cmp::Reverse(task.age));
        listed
    }

    async fn cancel(self: Arc<Self>, peer: Principal, CancelTask(id): CancelTask) -> Result<()> {
        let outcome = {
            let tasks = self.tasks.lock();
            let found = tasks.iter().find(|(key, _)| key.0 == id);
            let (&(_, kind), entry) =
                found.ok_or_else(|| error!(NotFound, "there is no task {id:016x}; see `cairn task list`"))?;
            ensure!(
                entry.cancelled_by.admits(peer),
                Denied,
                "this credential may not cancel a {kind}; use the admin's"
            );
            tracing::warn!(kind, ?peer, "a task is cancelled");
            entry.cancel.notify_one();
            entry.task.outcome.clone()
        };
        // Its own caller hears how it ended.
        let _ = outcome.await;
        Ok(())
    }
}

fn forget_oldest_finished(tasks: &mut BTreeMap<Key, Entry>) {
    let finished = tasks.iter().filter(|(_, entry)| !entry.task.is_running());
    let mut finished = Vec::from_iter(finished.map(|(&key, entry)| (entry.began, key)));
    finished.sort_unstable();
    finished.iter().rev().skip(FINISHED_TASKS_KEPT).for_each(|(_, key)| _ = tasks.remove(key));
}
