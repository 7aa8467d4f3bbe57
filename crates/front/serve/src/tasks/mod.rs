//! The restores that are under way or have ended, and the bounds on them and on their undo points.

mod erased;
mod model;
mod running;
mod starting;

use std::{
    collections::{HashMap, HashSet},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Result, ensure, error};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, oneshot};

pub use self::model::{Mode, Progress, Restore, State, Task, Undo};
use crate::{
    accounts::Accounts,
    reading::Customer,
    records::{Records, make_private_folder},
    text::Time,
    worker::UndoPoint,
};

/// Each is a process that may take a few cores. The others queue.
const RUNNING_AT_ONCE: u32 = 4;
/// For how long a task and its undo point are kept.
const KEPT_FOR: Duration = Duration::from_secs(7 * 24 * 3600);
/// Beside those that have an undo point.
const TASKS_PER_ACCOUNT: usize = 100;
const UNDO_POINTS_PER_ACCOUNT: usize = 500;

#[derive(Clone, Copy)]
pub struct UndoLimits {
    pub bytes_each: u64,
    pub bytes_in_all: u64,
}

impl UndoLimits {
    /// How large an account's next point may be, given what its `own` and the `others` take. No point ever makes room for
    /// another, so each account leaves at least a third of what it finds.
    fn room(self, own: u64, others: u64) -> u64 {
        let left = self.bytes_in_all.saturating_sub(others);
        self.bytes_each.clamp(left / 2, left - left / 3).saturating_sub(own).min(self.bytes_each)
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    task: Task,
    /// See [`Account::tenure`](crate::accounts::Account::tenure).
    tenure: String,
    /// A hash that tells a repeat from another request under the same id.
    request: String,
    /// When it began, ended, or was last asked to be undone. It is kept for a week from then.
    used: Time,
    /// When it failed or was cancelled, unless it is an undo.
    #[serde(default)]
    failed: Option<Time>,
    /// How large its undo point may become while it runs.
    #[serde(skip)]
    room: u64,
    /// Its worker died, and may have left a pin.
    #[serde(skip)]
    was_killed: bool,
    /// That of the request, if it had one.
    #[serde(skip)]
    token_id: Option<String>,
    /// Dropping it cancels the task.
    #[serde(skip)]
    wanted: Option<oneshot::Sender<()>>,
}

pub struct Tasks {
    records: Records<Stored>,
    all: Mutex<HashMap<String, Stored>>,
    turns: Semaphore,
    undo_dir: PathBuf,
    locks_dir: PathBuf,
    limits: UndoLimits,
}

impl Stored {
    fn is_seen_by(&self, Customer { account, folder }: &Customer) -> bool {
        self.tenure == account.tenure && self.task.paths.iter().all(|path| folder.contains(&path.0))
    }
}

impl Tasks {
    pub fn open(state_dir: &Path, limits: UndoLimits) -> Result<Self> {
        let (records, undo_dir) =
            (Records::open(state_dir.join("tasks"))?, std::path::absolute(state_dir.join("undo"))?);
        let locks_dir = undo_dir.with_file_name("locks");
        make_private_folder(&undo_dir).and(make_private_folder(&locks_dir))?;
        let all: HashMap<_, _> =
            records.all()?.into_iter().map(|stored: Stored| (stored.task.id.clone(), stored)).collect();
        let broken_off = Vec::from_iter(
            all.values().map(|stored| stored.task.clone()).filter(|task| !task.progress.has_ended()),
        );
        let tasks = Self {
            records,
            all: all.into(),
            turns: Semaphore::new(RUNNING_AT_ONCE as usize),
            undo_dir,
            locks_dir,
            limits,
        };
        for Task { id, mut progress, .. } in broken_off {
            progress.end(Err(error!(Unavailable, "the server stopped during this task; run it again")));
            // Progress isn't stored, so this is the safe guess.
            tasks.note(&id, Progress { has_written: true, ..progress });
        }
        Ok(tasks)
    }

    fn undo_point(&self, id: &str) -> UndoPoint {
        UndoPoint(self.undo_dir.join(id))
    }

    /// See [`Order::failed`](crate::worker::Order::failed).
    fn failed_restores(&self, all: &HashMap<String, Stored>, tenure: &str) -> Vec<(Time, UndoPoint)> {
        let own = all.values().filter(|stored| stored.tenure == tenure && stored.task.can_undo);
        let mut failed =
            Vec::from_iter(own.filter_map(|stored| Some((stored.failed?, self.undo_point(&stored.task.id)))));
        failed.sort_by_key(|(ended, _)| *ended);
        failed
    }

    /// See [`Order::follows_failure`](crate::worker::Order::follows_failure).
    fn has_failed_since(all: &HashMap<String, Stored>, id: &str) -> bool {
        let Some(first) = all.get(id) else { return false };
        let since = all
            .values()
            .filter(|other| other.tenure == first.tenure && other.task.created >= first.task.created);
        since
            .map(|other| &other.task.progress)
            .any(|it| it.has_written && matches!(it.state, State::Failed | State::Cancelled))
    }

    /// Whether a task that hasn't ended was begun with this token.
    pub fn needs_token(&self, id: &str) -> bool {
        self.all.lock().values().any(|it| it.token_id.as_deref() == Some(id) && !it.task.progress.has_ended())
    }

    /// Whether revoking this token would keep the task from beginning.
    pub fn depends_on(&self, task: &Task, token_id: &str) -> bool {
        task.progress.state == State::Queued
            && self.all.lock().get(&task.id).is_some_and(|it| it.token_id.as_deref() == Some(token_id))
    }

    /// Newest first.
    pub fn list(&self, customer: &Customer) -> Vec<Task> {
        let all = self.all.lock();
        let mut own = Vec::from_iter(
            all.values().filter(|stored| stored.is_seen_by(customer)).map(|stored| stored.task.clone()),
        );
        own.sort_by_key(|task| std::cmp::Reverse(task.created));
        own
    }

    pub fn get(&self, customer: &Customer, id: &str) -> Result<Task> {
        let all = self.all.lock();
        let found = all.get(id).filter(|stored| stored.is_seen_by(customer));
        found
            .map(|stored| stored.task.clone())
            .ok_or_else(|| error!(NoSuchTask, "this account has no such task"))
    }

    /// The task that an earlier request with this id began.
    fn repeat_among(
        all: &HashMap<String, Stored>,
        customer: &Customer,
        id: &str,
        request: &str,
    ) -> Result<Option<Task>> {
        let Some(stored) = all.get(id) else { return Ok(None) };
        let is_repeat = stored.request == request && stored.is_seen_by(customer);
        ensure!(is_repeat, Invalid, "that request_id was used for another request; give each its own");
        Ok(Some(stored.task.clone()))
    }

    pub fn cancel(&self, customer: &Customer, id: &str) -> Result<Task> {
        self.get(customer, id)?;
        self.all.lock().entry(id.into()).and_modify(|stored| {
            (stored.wanted, stored.task.is_cancelling) = (None, !stored.task.progress.has_ended());
        });
        self.get(customer, id)
    }

    /// Returns once none is running.
    pub async fn cancel_all(&self) {
        self.all.lock().values_mut().for_each(|stored| stored.wanted = None);
        drop(self.turns.acquire_many(RUNNING_AT_ONCE).await);
    }

    fn note(&self, id: &str, progress: Progress) {
        let mut all = self.all.lock();
        let Some(stored) = all.get_mut(id) else { return };
        stored.task.progress = progress;
        if stored.task.progress.has_ended() {
            (stored.used, stored.room, stored.task.is_cancelling) = (Time::now(), 0, false);
            let has_failed = matches!(stored.task.progress.state, State::Failed | State::Cancelled);
            stored.failed = (has_failed && stored.task.undoes.is_none()).then(Time::now);
            let point = self.undo_point(id);
            stored.task.can_undo = point.may_be_whole();
            let tidied = if stored.task.can_undo { Ok(()) } else { point.remove() };
            let spent = stored.task.undoes.clone().filter(|_| stored.task.progress.state == State::Done);
            let noted =
                self.records.put(id, stored).and_then(|()| match spent.and_then(|id| all.get_mut(&id)) {
                    Some(undone) => self.note_undone(undone, id),
                    None => Ok(()),
                });
            if let Err(error) = tidied.and(noted) {
                tracing::warn!(%error, task = id, "can't record how a task ended");
            }
        }
    }

    /// All that its point held is back in the home, so the point can go.
    fn note_undone(&self, undone: &mut Stored, by: &str) -> Result<()> {
        (undone.task.can_undo, undone.task.undone_by) = (false, Some(by.into()));
        self.records.put(&undone.task.id, undone)?;
        self.undo_point(&undone.task.id).remove()
    }

    /// Removes the tasks that are too old, too many or a former owner's. Those that are under way are cancelled first.
    pub fn sweep(&self, accounts: &Accounts) -> Result<()> {
        let mut all = self.all.lock();
        let mut counts = HashMap::new();
        for (name, tenure) in
            HashSet::<_>::from_iter(all.values().map(|stored| (&stored.task.account, &stored.tenure)))
        {
            // An account that can't be read just now keeps its undo points.
            if !accounts.find(name).is_ok_and(|found| found.is_none_or(|account| account.tenure != *tenure)) {
                counts.insert(tenure.clone(), 0);
            }
        }
        let (mut newest_first, mut spent) = (Vec::from_iter(all.values_mut()), Vec::new());
        newest_first.sort_by_key(|stored| std::cmp::Reverse(stored.used));
        for stored in newest_first {
            let is_kept = counts.get_mut(&stored.tenure).map(|count| {
                *count += usize::from(!stored.task.can_undo);
                (stored.task.can_undo || *count <= TASKS_PER_ACCOUNT)
                    && Time::now() < stored.used.after(KEPT_FOR)
            });
            stored.wanted.take_if(|_| is_kept.is_none());
            spent.extend(
                (is_kept != Some(true) && stored.task.progress.has_ended()).then(|| stored.task.id.clone()),
            );
        }
        for id in spent {
            self.undo_point(&id).remove()?;
            self.records.remove(&id)?;
            all.remove(&id);
        }
        Ok(())
    }

    /// Sets room aside for the undo point of a task whose turn has come, and says how much.
    fn reserve(&self, id: &str, tenure: &str) -> u64 {
        let (mut all, mut own, mut others) = (self.all.lock(), 0, 0);
        for Stored { task, tenure: its, room, .. } in all.values() {
            let bytes = if task.can_undo { self.undo_point(&task.id).bytes() } else { *room };
            *(if its == tenure { &mut own } else { &mut others }) += bytes;
        }
        let room = self.limits.room(own, others);
        all.entry(id.into()).and_modify(|stored| stored.room = room);
        room
    }
}

#[test]
fn accounts_that_flood_the_undo_space_leave_some_for_the_next() {
    let limits = UndoLimits { bytes_each: 1000, bytes_in_all: 5000 };
    assert_eq!([0, 2000, 2500].map(|own| limits.room(own, 0)), [1000, 500, 0]);
    assert_eq!([2500, 3800, 4700, 6000].map(|others| limits.room(0, others)), [1000, 800, 200, 0]);
}
