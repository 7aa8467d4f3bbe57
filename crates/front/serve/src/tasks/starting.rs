//! Turns a request into a task, once however often it is sent.

use cairn_api::snapshot_choice::Which;
use cairn_core::{Result, ensure};
use cairn_ledger::Snapshot;
use cairn_restore::read::SnapshotPath;
use tokio::sync::oneshot;

use super::{Mode, Progress, Restore, Stored, Task, Tasks, Undo, running};
use crate::{
    reading::Scope,
    text::{FilePath, Time, digest},
    worker::Order,
};

const MAX_PATHS: usize = 1000;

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
        let snapshot_time = Time(snapshot.record.time);
        let copy = format!("restored-{:.10}-{:.8}", String::from(snapshot_time), ticket.id);
        let task = Task {
            id: ticket.id.clone(),
            account: customer.account.name.clone(),
            person: self.caller.grant.person.clone(),
            created: Time::now(),
            snapshot: snapshot.id.to_string(),
            snapshot_time,
            paths,
            mode,
            target: (mode == Mode::Beside).then(|| FilePath(customer.folder.join(copy.as_bytes()))),
            undoes: None,
            can_undo: false,
            progress: Progress::default(),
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
        ensure!(
            done.can_undo,
            Invalid,
            "that task has no undo point: it overwrote nothing, or the point is no longer kept"
        );
        let task = Task {
            id: ticket.id.clone(),
            person: self.caller.grant.person.clone(),
            created: Time::now(),
            undoes: Some(id.into()),
            can_undo: false,
            progress: Progress::default(),
            ..done
        };
        self.begin(ticket, task, None, !request.without_undo).await
    }

    fn ticket(&self, request_id: &str, request: &impl serde::Serialize) -> Result<Ticket> {
        self.caller.check_may_change()?;
        ensure!(
            !request_id.is_empty(),
            Invalid,
            "request_id is empty; give any text that is new for each request"
        );
        Ok(Ticket { id: digest(&(&self.customer()?.account.tenure, request_id)), request: digest(request) })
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
        let (tasks, tenure) = (&server.tasks, customer.account.tenure.clone());
        let mut all = tasks.all.lock();
        if let Some(task) = Tasks::repeat_among(&all, customer, &ticket.id, &ticket.request)? {
            return Ok(task);
        }
        let is_idle = all.values().all(|other| other.tenure != tenure || other.task.progress.has_ended());
        ensure!(
            is_idle,
            Busy,
            "another restore of this account is under way; wait for its end, or cancel it"
        );
        if let Some(undone) = task.undoes.as_ref().and_then(|id| all.get_mut(id)) {
            // Until the undo is done, its own point makes room first.
            undone.used = task.created.after(std::time::Duration::from_millis(1));
            tasks.records.put(&undone.task.id, undone)?;
        }
        let (wanted, cancelled) = oneshot::channel();
        let stored = Stored {
            task: task.clone(),
            tenure,
            request: ticket.request,
            used: task.created,
            failed: None,
            wanted: Some(wanted),
        };
        tasks.records.put(&task.id, &stored)?;
        all.insert(ticket.id, stored);
        let order = Order {
            account: customer.account.clone(),
            save_to: saves_undo.then(|| tasks.undo_point(&task.id)),
            max_undo_bytes: tasks.room_for(&all, &customer.account.tenure),
            put_back: task.undoes.as_deref().map(|id| tasks.undo_point(id)),
            failed: match task.mode {
                Mode::Missing => tasks.failed_restores(&all, &customer.account.tenure),
                Mode::Beside | Mode::Merge | Mode::Replace => Vec::new(),
            },
            task: task.clone(),
        };
        tokio::spawn(running::run(server.clone(), order, cancelled));
        Ok(task)
    }
}

/// The audit record keeps only the start of a long text, so what covers all the paths comes first.
fn summary(paths: &[FilePath]) -> String {
    let mut common = paths.first().map_or_else(SnapshotPath::root, |first| first.0.clone());
    while !paths.iter().all(|path| common.contains(&path.0)) {
        common.pop();
    }
    let each = Vec::from_iter(paths.iter().map(|path| path.0.to_string())).join(", ");
    if paths.len() == 1 { each } else { format!("{} paths in {common}: {each}", paths.len()) }
}
