//! The restores that are under way or have ended, and the bounds on them and on their undo points.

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
const TASKS_PER_ACCOUNT: usize = 100;
const UNDO_POINTS_PER_ACCOUNT: usize = 5;

#[derive(Clone, Copy)]
pub struct UndoLimits {
    pub bytes_each: u64,
    /// Of the tasks that have ended.
    pub bytes_in_all: u64,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    task: Task,
    /// See [`Account::tenure`](crate::accounts::Account::tenure).
    tenure: String,
    /// A hash that tells a repeat from another request under the same id.
    request: String,
    /// When it began, ended well, or was last asked to be undone. An undo that fails can thus be tried again.
    used: Time,
    /// When it failed or was cancelled, unless it is an undo.
    #[serde(default)]
    failed: Option<Time>,
    /// Dropping it cancels the task.
    #[serde(skip)]
    wanted: Option<oneshot::Sender<()>>,
}

pub struct Tasks {
    records: Records<Stored>,
    all: Mutex<HashMap<String, Stored>>,
    turns: Semaphore,
    undo_dir: PathBuf,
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
        make_private_folder(&undo_dir)?;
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
        let task = self.get(customer, id)?;
        self.all.lock().entry(id.into()).and_modify(|stored| stored.wanted = None);
        Ok(task)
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
            if stored.task.progress.state == State::Done {
                stored.used = Time::now();
            }
            let has_failed = matches!(stored.task.progress.state, State::Failed | State::Cancelled);
            stored.failed = (has_failed && stored.task.undoes.is_none()).then(Time::now);
            let point = self.undo_point(id);
            stored.task.can_undo = point.is_whole();
            let tidied = if stored.task.can_undo { Ok(()) } else { point.remove() };
            if let Err(error) = tidied.and(self.records.put(id, stored)).and(self.trim_undo_points(&mut all))
            {
                tracing::warn!(%error, task = id, "can't record how a task ended");
            }
        }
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
                *count += 1;
                *count <= TASKS_PER_ACCOUNT && Time::now() < stored.used.after(KEPT_FOR)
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

    fn kept_among(&self, all: &HashMap<String, Stored>) -> Vec<Kept> {
        let kept = all.values().filter(|stored| stored.task.can_undo);
        let sized = kept.map(|stored| Kept {
            id: stored.task.id.clone(),
            tenure: stored.tenure.clone(),
            used: stored.used,
            bytes: self.undo_point(&stored.task.id).bytes(),
        });
        sized.collect()
    }

    /// How large an account's next undo point may be, so that it isn't itself the one to make room.
    fn room_for(&self, all: &HashMap<String, Stored>, tenure: &str) -> u64 {
        let mut others = HashMap::<_, u64>::new();
        for point in self.kept_among(all).into_iter().filter(|point| point.tenure != tenure) {
            *others.entry(point.tenure).or_default() += point.bytes;
        }
        let (mut others, mut left) = (Vec::from_iter(others.into_values()), self.limits.bytes_in_all);
        others.sort_by_key(|&bytes| std::cmp::Reverse(bytes));
        // Those below an equal share keep what they have, and the rest share what that leaves.
        loop {
            let share = left / (others.len() as u64 + 1);
            match others.pop() {
                Some(bytes) if bytes < share => left -= bytes,
                _ => return share.min(self.limits.bytes_each),
            }
        }
    }

    fn trim_undo_points(&self, all: &mut HashMap<String, Stored>) -> Result<()> {
        for id in surplus(self.kept_among(all), self.limits.bytes_in_all) {
            let stored = all.get_mut(&id).expect("it was listed above");
            stored.task.can_undo = false;
            self.undo_point(&id).remove()?;
            self.records.put(&id, stored)?;
        }
        Ok(())
    }
}

struct Kept {
    id: String,
    tenure: String,
    used: Time,
    bytes: u64,
}

/// The undo points that must go. The account that has the most makes room, so that nobody can push out a smaller one's.
fn surplus(mut points: Vec<Kept>, bytes_in_all: u64) -> Vec<String> {
    points.sort_by_key(|point| std::cmp::Reverse(point.used));
    let (mut accounts, mut surplus) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for point in points {
        let own = accounts.entry(point.tenure.clone()).or_default();
        if own.len() < UNDO_POINTS_PER_ACCOUNT { own.push(point) } else { surplus.push(point.id) }
    }
    let bytes_of = |points: &Vec<Kept>| points.iter().map(|point| point.bytes).sum::<u64>();
    while accounts.values().map(bytes_of).sum::<u64>() > bytes_in_all {
        let largest = accounts.values_mut().max_by_key(|points| bytes_of(points));
        surplus.extend(largest.and_then(Vec::pop).map(|oldest| oldest.id));
    }
    surplus
}

#[test]
fn an_account_that_floods_the_undo_points_pushes_out_only_its_own() {
    let point = |tenure: &str, used, bytes| Kept {
        id: format!("{tenure}{used}"),
        tenure: tenure.into(),
        used: Time(cairn_core::Timestamp(used)),
        bytes,
    };
    let points = || Vec::from_iter((1..=7).map(|used| point("bob", used, 10)).chain([point("ann", 0, 15)]));
    assert_eq!(surplus(points(), 1000), ["bob2", "bob1"]);
    assert_eq!(surplus(points(), 45), ["bob2", "bob1", "bob3", "bob4"]);
}
