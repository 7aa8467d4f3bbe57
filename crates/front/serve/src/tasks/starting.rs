//! Turns a request into a task, once however often it is sent.

use cairn_api::snapshot_choice::Which;
use cairn_core::{Result, ensure};
use cairn_ledger::Snapshot;
use tokio::sync::oneshot;

use super::{Mode, Progress, Restore, Stored, Task, Tasks, UNDO_POINTS_PER_ACCOUNT, Undo, running};
use crate::{
    reading::Scope,
    text::{FilePath, Time, common_part, digest},
    worker::Order,
};

const MAX_PATHS: usize = 1000;
/// A customer can kill their workers, and each leaves one of the host's pins in use for a lease.
const MAX_RECENT_KILLS: usize = 10;
const RECENT: std::time::Duration = std::time::Duration::from_secs(300);

/// Names a request's task, and tells a repeat.
struct Ticket {
    id: String,
    request: String,
}

impl Scope {
    pub async fn restore(&self, request: Restore) -> Result<Task> {
        let ticket = self.ticket(&request.request_id, &request)?;
        if let Some(task) = self.repeat(&ticket)? {
            return Ok(task);
        }
        let (Restore { snapshot, at, paths, mode, without_undo, .. }, customer) = (request, self.customer()?);
        ensure!(
            (1..=MAX_PATHS).contains(&paths.len()),
            Invalid,
            "choose from 1 to {MAX_PATHS} files or folders"
        );
        let which = Which { snapshot, at: at.map(|at| at.0), ..Which::default() };
        let snapshot = self.choose(&which, &Vec::from_iter(paths.iter().map(|path| path.0.clone()))).await?;
        self.ensure_not_stale()?;
        let snapshot_time = Time(snapshot.record.time);
        let copy = format!("restored-{:.10}-{:.8}", String::from(snapshot_time), ticket.id);
        let target = (mode == Mode::Beside).then(|| FilePath(customer.folder.join(copy.as_bytes())));
        let task = Task {
            id: ticket.id.clone(),
            account: customer.account.name.clone(),
            person: self.caller.grant.person.clone(),
            created: Time::now(),
            snapshot: snapshot.id.to_string(),
            snapshot_time,
            paths,
            mode,
            undoes: None,
            undone_by: None,
            can_undo: false,
            is_erased: false,
            is_cancelling: false,
            progress: Progress { target, ..Progress::default() },
        };
        self.begin(ticket, task, Some(&snapshot), !without_undo && mode != Mode::Beside).await
    }

    pub async fn undo(&self, id: &str, request: Undo) -> Result<Task> {
        let ticket = self.ticket(&request.request_id, &(id, &request))?;
        if let Some(task) = self.repeat(&ticket)? {
            return Ok(task);
        }
        let done = self.caller.server.tasks.get(self.customer()?, id)?;
        ensure!(
            done.progress.has_ended(),
            Busy,
            "that task is still under way; cancel it, or wait for its end"
        );
        ensure!(done.undone_by.is_none(), Invalid, "that task has been undone already");
        ensure!(
            done.can_undo,
            Invalid,
            "that task has no undo point: it changed nothing, or went without one"
        );
        let task = Task {
            id: ticket.id.clone(),
            person: self.caller.grant.person.clone(),
            created: Time::now(),
            undoes: Some(id.into()),
            can_undo: false,
            is_erased: false,
            is_cancelling: false,
            progress: Progress::default(),
            ..done
        };
        self.begin(ticket, task, None, !request.without_undo).await
    }

    pub fn task_id_of(&self, request_id: &str) -> Result<String> {
        Ok(digest(&(&self.customer()?.account.tenure, request_id)))
    }

    fn ticket(&self, request_id: &str, request: &impl serde::Serialize) -> Result<Ticket> {
        self.caller.check_may_change()?;
        ensure!(
            !request_id.is_empty(),
            Invalid,
            "request_id is empty; give any text that is new for each request"
        );
        Ok(Ticket { id: self.task_id_of(request_id)?, request: digest(request) })
    }

    fn repeat(&self, ticket: &Ticket) -> Result<Option<Task>> {
        Tasks::repeat_among(
            &self.caller.server.tasks.all.lock(),
            self.customer()?,
            &ticket.id,
            &ticket.request,
        )
    }

    /// The task is on the disk before it runs, so a repeat finds it also after a crash.
    async fn begin(
        &self,
        ticket: Ticket,
        task: Task,
        snapshot: Option<&Snapshot>,
        saves_undo: bool,
    ) -> Result<Task> {
        self.record(if task.undoes.is_some() { "undo" } else { "restore" }, snapshot, &summary(&task.paths))
            .await?;
        let (server, customer) = (&self.caller.server, self.customer()?);
        server.call.ledger()?.env().step("serve.recorded").await;
        let (tasks, tenure) = (&server.tasks, customer.account.tenure.clone());
        let mut all = tasks.all.lock();
        // A handover changes the account and then sweeps under this lock, so either it is seen here, or it finds this task.
        self.check_still_holds()?;
        if let Some(task) = Tasks::repeat_among(&all, customer, &ticket.id, &ticket.request)? {
            return Ok(task);
        }
        let is_idle = all.values().all(|other| other.tenure != tenure || other.task.progress.has_ended());
        ensure!(
            is_idle,
            Busy,
            "another restore of this account is under way; wait for its end, or cancel it"
        );
        let killed = all.values().filter(|other| other.tenure == tenure && other.was_killed);
        ensure!(
            killed.filter(|other| task.created < other.used.after(RECENT)).count() < MAX_RECENT_KILLS,
            Busy,
            "many of this account's restores have just been killed; try again in five minutes"
        );
        let points = all.values().filter(|other| other.tenure == tenure && other.task.can_undo).count();
        ensure!(
            !saves_undo || points < UNDO_POINTS_PER_ACCOUNT + usize::from(task.undoes.is_some()),
            TooLarge,
            "this account has {points} undo points from the last week; restore a copy, or go without an undo point"
        );
        if let Some(undone) = task.undoes.as_ref().and_then(|id| all.get_mut(id)) {
            undone.used = task.created;
            tasks.records.put(&undone.task.id, undone)?;
        }
        let (wanted, cancelled) = oneshot::channel();
        let stored = Stored {
            task: task.clone(),
            tenure,
            request: ticket.request,
            used: task.created,
            failed: None,
            room: 0,
            was_killed: false,
            token_id: self.caller.token_id.clone(),
            wanted: Some(wanted),
        };
        tasks.records.put(&task.id, &stored)?;
        all.insert(ticket.id, stored);
        let order = Order {
            account: customer.account.clone(),
            lock: tasks.locks_dir.join(customer.account.owner.uid.to_string()),
            save_to: saves_undo.then(|| tasks.undo_point(&task.id)),
            max_undo_bytes: 0,
            put_back: task.undoes.as_deref().map(|id| tasks.undo_point(id)),
            follows_failure: task.undoes.as_ref().is_some_and(|id| Tasks::has_failed_since(&all, id)),
            failed: match task.mode {
                Mode::Missing => tasks.failed_restores(&all, &customer.account.tenure),
                Mode::Beside | Mode::Merge | Mode::Replace => Vec::new(),
            },
            task: task.clone(),
        };
        tokio::spawn(running::run(server.clone(), order, self.caller.token_id.clone(), cancelled));
        Ok(task)
    }
}

/// The audit record keeps only the start of a long text, so what covers all the paths comes first.
fn summary(paths: &[FilePath]) -> String {
    let common = common_part(paths);
    let each = Vec::from_iter(paths.iter().map(|path| path.0.to_string())).join(", ");
    if paths.len() == 1 { each } else { format!("{} paths in {common}: {each}", paths.len()) }
}
