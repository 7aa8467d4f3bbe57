//! The process that carries out one task.
//!
//! It reads an [`Order`] from its standard input, opens the credential and the undo points, lists the snapshot, and then
//! takes the customer's ids for good.
//! Only then does it touch their folder, so the kernel judges every symlink, permission and quota. It
//! prints its [`Progress`] as lines of JSON. The end of its input cancels it, so it also stops when the server dies.

mod groups;
mod home;
mod owners;
mod plan;
mod undo;
mod unfinished;

use std::{
    fs::{File, TryLockError},
    io::{self, Write},
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_api::{
    Call, Topic,
    diff::Difference,
    restore::{self, Request, Restored},
};
use cairn_core::{Context, ErrorKind, Result, ensure, error};
use cairn_snapshot::read::{Change, SnapshotPath};
use nix::unistd::{Gid, Uid, setgroups, setresgid, setresuid};
use parking_lot::Mutex;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

pub(crate) use self::undo::UndoPoint;
use self::{groups::GroupGiver, home::Home, plan::Plan};
use crate::{
    accounts::{Account, Owner},
    tasks::{Mode, Progress, State, Task},
    text::{FilePath, Time},
};

const REPORT_EVERY: Duration = Duration::from_millis(200);
/// How long a cancelled restore may take to remove its drafts. It may be waiting for a cluster that is down.
const WIND_DOWN: Duration = Duration::from_secs(6);

#[derive(Serialize, Deserialize)]
pub(crate) struct Order {
    pub account: Account,
    pub task: Task,
    /// Whoever writes for this user locks it. A worker may outlast a server that was killed.
    pub lock: PathBuf,
    pub save_to: Option<UndoPoint>,
    pub max_undo_bytes: u64,
    /// Set for an undo.
    pub put_back: Option<UndoPoint>,
    /// The task to undo, or one since, has stopped partway, and may have left folders open to their owner.
    pub follows_failure: bool,
    /// For a restore of missing files, the undo points of the account's restores that have failed, by the time of their end.
    pub failed: Vec<(Time, UndoPoint)>,
}

/// What the work shares with the task that reports it.
#[derive(Clone)]
struct Follower {
    progress: Arc<Mutex<Progress>>,
    counters: Arc<Mutex<Option<Arc<restore::Progress>>>>,
    is_cancelled: watch::Receiver<bool>,
}

/// It blocks, so call it from a thread that is not one of the runtime's workers.
pub async fn run(call: &Call) -> Result<()> {
    let mut line = String::new();
    io::stdin().read_line(&mut line)?;
    let order: Order =
        serde_json::from_str(&line).map_err(|_| error!(Invalid, "only `cairn serve` runs this command"))?;
    let (cancel, is_cancelled) = watch::channel(false);
    std::thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        cancel.send_replace(true);
    });
    let follower = Follower { progress: Arc::default(), counters: Arc::default(), is_cancelled };
    *follower.progress.lock() = Progress { state: State::Preparing, ..order.task.progress.clone() };
    let reporter = follower.clone();
    tokio::spawn(async move {
        loop {
            reporter.report();
            sleep(REPORT_EVERY).await;
        }
    });
    let outcome = carry_out(&call.heard_by(drop), &order, &follower).await;
    follower.progress.lock().end(outcome);
    follower.report();
    Ok(())
}

async fn carry_out(call: &Call, order: &Order, follower: &Follower) -> Result<()> {
    call.ledger()?;
    let _lock = follower.unless_cancelled(Duration::ZERO, lock(order)).await?;
    order.account.check_is_current()?;
    let asked = Vec::from_iter(order.task.paths.iter().map(|path| path.0.clone()));
    let saved = order.put_back.as_ref().map(|point| point.open(&asked)).transpose()?;
    let draft = order.save_to.as_ref().map(|point| point.create(order.max_undo_bytes)).transpose()?;
    let (owner, home) = (&order.account.owner, &order.account.owner.folder.0);
    if let Some(saved) = saved {
        let giver = become_customer(owner, saved.owners())?;
        let (home, ledger) = (Home::open(home)?.into(), call.ledger()?);
        let step = ledger.env().step("serve.saved");
        return saved.put_back(&home, draft, order.follows_failure, &giver, follower, step).await;
    }
    let mut plan = follower
        .unless_cancelled(Duration::ZERO, Plan::make(call, owner, &order.task, draft.is_some()))
        .await?;
    let (mode, mut foreign) = (order.task.mode, std::mem::take(&mut plan.foreign));
    follower.progress.lock().total_bytes = Some(plan.bytes);
    let unfinished = unfinished::paths_of(&order.failed);
    let giver = become_customer(owner, foreign.iter().map(|file| file.owner))?;
    let leftovers =
        Vec::from_iter(foreign.iter().filter_map(|file| Some((*unfinished.get(&file.path)?, file.clone()))));
    foreign.retain(|file| file.is_restored_in_place(mode));
    let home = Arc::new(Home::open(home)?);
    let copy =
        order.task.progress.target.as_ref().map(|wanted| Plan::place_for_copy(&home, &order.task, &wanted.0));
    follower.progress.lock().target = copy.clone().map(FilePath);
    if copy.is_none() {
        plan.check_meets_no_link()?;
    }
    let mut request = plan.request(&home, mode, copy.as_ref());
    let mut unchosen_logs = Vec::new();
    if let Some(draft) = draft {
        // The undo point holds whatever a flawed file replaces.
        request.despite_damage = true;
        let changes_modes = matches!(mode, Mode::Merge | Mode::Replace);
        let opened = if changes_modes { undo::open_folders(&home, &asked, &giver) } else { Vec::new() };
        let saving = async {
            let rehearsal = Request { dry_run: true, ..request.clone() };
            let Restored { changes, problems, .. } = follower.restore(call, &rehearsal).await?;
            if let Some(unseen) = problems.into_iter().find(|it| it.error.is(ErrorKind::Unavailable)) {
                return Err(unseen.error)
                    .context(|| "nothing was changed; try again, as the backup can't be read just now");
            }
            let mut changes = changes.unwrap_or_default();
            unchosen_logs = undo::unchosen_logs(&changes, &asked);
            let regrouped = foreign.iter().filter(|file| file.would_change(&giver));
            changes.extend(
                regrouped.map(|file| Difference { path: file.path.clone(), change: Change::Attributes }),
            );
            let is_restored = |path: &SnapshotPath| {
                plan.saved_at(path).is_some() && asked.iter().any(|it| it.contains(path))
            };
            changes.extend(
                opened
                    .into_iter()
                    .filter(is_restored)
                    .map(|path| Difference { path, change: Change::Attributes }),
            );
            let intents = undo::intents_of(changes, |path| plan.saved_at(path))?;
            draft.save(&home, intents, &giver, follower)
        };
        let (guard, closed) = (saving.await, undo::close_folders(&home, &giver));
        request.guard = Some(guard.and_then(|guard| closed.map(|()| guard))?);
        call.ledger()?.env().step("serve.saved").await;
    }
    follower.begin_writing()?;
    if let Some(copy) = &copy {
        plan.make_folder_for_copy(&home, copy)?;
    }
    // This comes first, since restoring into a folder changes it.
    for problem in leftovers.iter().filter_map(|(ended, file)| file.give_back_late(*ended, &home, &giver)) {
        follower.progress.lock().add_problem(problem);
    }
    let progress = follower.progress.clone();
    let call = call.heard_by(move |notice| {
        // The plan and the reply have these, and the plan knows which of them the customer may hear of.
        let is_known =
            matches!(notice.topic, Topic::IncompleteSnapshot | Topic::LostData | Topic::Unreadable);
        // On a share, these would make every restore incomplete.
        progress.lock().needs_restart |= matches!(notice.topic, Topic::ReplacedOnShare);
        if !is_known && !matches!(notice.topic, Topic::ReplacedOnShare | Topic::SplitLink) {
            progress.lock().add_problem(notice.message);
        }
    });
    let restored = follower.restore(&call, &request).await;
    // A restore that was cancelled or has failed may have replaced files too.
    let losses = Vec::from_iter(foreign.iter().filter_map(|file| file.give_back(&home, &giver)));
    let Restored { failed, problems, .. } = restored.map_err(|mut error| {
        if error.is(ErrorKind::Full) {
            error.message = "the disk or the quota is full; make room, or choose fewer files".into();
        }
        error
    })?;
    let add_problem = |problem| follower.progress.lock().add_problem(problem);
    follower.progress.lock().problem_count += failed - problems.len() as u64;
    problems.iter().for_each(|it| add_problem(format!("{}: {}", it.path, it.error)));
    for log in unchosen_logs.iter().filter(|log| crate::text::local(log).symlink_metadata().is_err()) {
        add_problem(format!(
            "{log}: moved into the undo point, as it doesn't belong to the SQLite database that was restored"
        ));
    }
    if mode == Mode::Replace {
        plan.name_strangers(&problems.into_iter().map(|it| it.path).collect(), add_problem);
    }
    plan.problems.into_iter().chain(losses).for_each(add_problem);
    Ok(())
}

async fn lock(order: &Order) -> Result<File> {
    let file = File::create(&order.lock)?;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => sleep(REPORT_EVERY).await,
            locked => return Ok(locked.map(|()| file).map_err(io::Error::from)?),
        }
    }
}

/// `owners` are the users and groups that the files had.
fn become_customer(owner: &Owner, owners: impl Iterator<Item = [u32; 2]>) -> Result<GroupGiver> {
    take_ids(owner, owners)
        .context(|| format!("can't act as user {}; the server must run as root", owner.uid))
}

/// The C library changes the ids of every thread.
fn take_ids(owner: &Owner, owners: impl Iterator<Item = [u32; 2]>) -> io::Result<GroupGiver> {
    let (uid, gid) = (Uid::from_raw(owner.uid), Gid::from_raw(owner.gid));
    let is_another = Uid::effective() != uid;
    if is_another {
        setgroups(&Vec::from_iter(owner.groups.iter().copied().map(Gid::from_raw)))?;
    }
    let giver = GroupGiver::start(owner, owners)?;
    if is_another {
        setresgid(gid, gid, gid)?;
        // This process holds the host's key. A change of the effective id resets the flag that forbids tracing it, so
        // the saved id stays root's, and keeps the customer out, until the flag is set.
        cairn_sys::keep_right_to_lease(|| {
            setresuid(uid, uid, Uid::effective())?;
            set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
            Ok(setresuid(uid, uid, uid)?)
        })?;
    }
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    Ok(giver)
}

impl Follower {
    fn report(&self) {
        let mut progress = self.progress.lock();
        if let Some(counters) = &*self.counters.lock() {
            let [files, bytes, deleted] =
                [&counters.files, &counters.bytes, &counters.deleted].map(|it| it.load(Relaxed));
            (progress.files, progress.bytes, progress.deleted) = (files, bytes, deleted);
        }
        // If the server has gone, the end of the input stops the work.
        let _ = writeln!(
            io::stdout(),
            "{}",
            serde_json::to_string(&*progress).expect("our types always serialise")
        );
    }

    fn ensure_wanted(&self) -> Result<()> {
        ensure!(!*self.is_cancelled.borrow(), Interrupted, "cancelled");
        Ok(())
    }

    fn begin_writing(&self) -> Result<()> {
        self.ensure_wanted()?;
        let mut progress = self.progress.lock();
        (progress.state, progress.has_written) = (State::Restoring, true);
        Ok(())
    }

    async fn cancelled(mut self) {
        let _ = self.is_cancelled.wait_for(|&is_cancelled| is_cancelled).await;
    }

    async fn unless_cancelled<T>(&self, grace: Duration, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            done = work => done,
            () = async { self.clone().cancelled().await; sleep(grace).await } => Err(error!(Interrupted, "cancelled")),
        }
    }

    async fn restore(&self, call: &Call, request: &Request) -> Result<Restored> {
        let work = async {
            let restored = restore::restore(call, request, self.clone()).await?;
            if !request.dry_run {
                call.ledger()?.env().step("serve.restored").await;
            }
            Ok(restored)
        };
        self.unless_cancelled(WIND_DOWN, work).await
    }
}

impl restore::Watcher for Follower {
    fn begin(&mut self, counters: Arc<restore::Progress>, _: Option<u64>) -> Result<()> {
        let is_real = self.progress.lock().has_written;
        *self.counters.lock() = is_real.then_some(counters);
        Ok(())
    }

    fn until_cancelled(&mut self) -> Result<impl Future<Output = ()> + Send> {
        Ok(self.clone().cancelled())
    }
}
