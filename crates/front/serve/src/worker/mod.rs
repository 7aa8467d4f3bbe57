//! The process that carries out one task.
//!
//! It reads an [`Order`] from its standard input, opens the credential and the undo points, lists the snapshot, and then
//! takes the customer's ids for good.
//! Only then does it touch their folder, so the kernel judges every symlink, permission and quota. It
//! prints its [`Progress`] as lines of JSON. The end of its input cancels it, so it also stops when the server dies.

mod groups;
mod owners;
mod undo;
mod unfinished;

use std::{
    fs::DirBuilder,
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_api::{
    Call,
    restore::{self, Overwrite, Ownership, Request, Restored},
    snapshot_choice::{Purpose, Which},
};
use cairn_core::{Context, Result, ensure, error, escape};
use cairn_restore::read::SnapshotPath;
use nix::unistd::{Gid, Uid, setgroups, setresgid, setresuid};
use parking_lot::Mutex;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

pub(crate) use self::undo::UndoPoint;
use self::{groups::GroupGiver, owners::Foreign};
use crate::{
    accounts::{Account, Owner},
    reading::rights::{self, Survey},
    tasks::{Mode, Progress, State, Task},
    text::{Time, literal_pattern, local},
};

const REPORT_EVERY: Duration = Duration::from_millis(200);
/// How long a cancelled restore may take to remove its drafts. It may be waiting for a cluster that is down.
const WIND_DOWN: Duration = Duration::from_secs(6);

#[derive(Serialize, Deserialize)]
pub(crate) struct Order {
    pub account: Account,
    pub task: Task,
    pub save_to: Option<UndoPoint>,
    pub max_undo_bytes: u64,
    /// Set for an undo.
    pub put_back: Option<UndoPoint>,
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
    let order =
        serde_json::from_str(&line).map_err(|_| error!(Invalid, "only `cairn serve` runs this command"))?;
    let (cancel, is_cancelled) = watch::channel(false);
    std::thread::spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        cancel.send_replace(true);
    });
    let follower = Follower { progress: Arc::default(), counters: Arc::default(), is_cancelled };
    follower.progress.lock().state = State::Preparing;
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
    order.account.check_is_current()?;
    let saved = order.put_back.as_ref().map(UndoPoint::open).transpose()?;
    let draft = order.save_to.as_ref().map(|point| point.create(order.max_undo_bytes)).transpose()?;
    let (owner, home) = (&order.account.owner, &order.account.owner.folder.0);
    if let Some(saved) = saved {
        let giver = become_customer(owner, saved.owners())?;
        if let Some(draft) = draft {
            draft.save(home, saved.touched(), follower)?;
        }
        follower.begin_writing()?;
        return saved.put_back(home, &giver, follower);
    }
    let (mut request, mut foreign) =
        follower.unless_cancelled(Duration::ZERO, plan(call, order, follower)).await?;
    let unfinished = unfinished::paths_of(&order.failed);
    let giver = become_customer(owner, foreign.iter().map(|file| file.owner))?;
    let leftovers =
        Vec::from_iter(foreign.iter().filter_map(|file| Some((*unfinished.get(&file.path)?, file.clone()))));
    foreign.retain(|file| file.is_restored_in_place(order.task.mode));
    if let Some(draft) = draft {
        let rehearsal = Request { dry_run: true, ..request.clone() };
        let Restored { changes, problems, .. } = follower.restore(call, &rehearsal).await?;
        // Where nothing may be replaced, a symlink in a folder's place is named as a problem, and isn't entered.
        let unentered = problems.into_iter().filter(|_| order.task.mode == Mode::Missing).map(|it| it.path);
        let changes = changes.unwrap_or_default();
        undo::check_follows_no_link(home, &changes, &Vec::from_iter(unentered))?;
        let guard = draft.save(home, undo::touched_by(changes)?, follower)?;
        request.guard = (order.task.mode != Mode::Missing).then_some(guard);
        call.ledger()?.env().step("serve.saved").await;
    }
    follower.begin_writing()?;
    if let Some(target) = &order.task.target {
        // It may lie in a web site, which mustn't serve the old files.
        let mut folder = DirBuilder::new();
        folder.recursive(true).create(local(&target.0.parent())).context(|| target.0.parent())?;
        folder.recursive(false).mode(0o700).create(local(&target.0)).context(|| &target.0)?;
    }
    // This comes first, since restoring into a folder changes it.
    for problem in leftovers.iter().filter_map(|(ended, file)| file.give_back_late(*ended, &giver)) {
        follower.progress.lock().add_problem(problem);
    }
    let restored = follower.restore(call, &request).await;
    // A restore that was cancelled or has failed may have replaced files too.
    let losses = Vec::from_iter(foreign.iter().filter_map(|file| file.give_back(&giver)));
    let Restored { failed, problems, flaws, .. } = restored?;
    let mut progress = follower.progress.lock();
    progress.problem_count += failed - problems.len() as u64;
    problems.iter().for_each(|it| progress.add_problem(format!("{}: {}", it.path, it.error)));
    flaws.iter().for_each(|it| {
        progress.add_problem(format!("{}, when it was backed up: {}", escape(&it.path), it.problem))
    });
    losses.into_iter().for_each(|loss| progress.add_problem(loss));
    Ok(())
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
        setresuid(uid, uid, Uid::effective())?;
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        setresuid(uid, uid, uid)?;
    }
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    Ok(giver)
}

/// The restore, without what the customer may not read.
async fn plan(
    call: &Call,
    Order { account, task, .. }: &Order,
    follower: &Follower,
) -> Result<(Request, Vec<Foreign>)> {
    let which = Which { snapshot: task.snapshot.clone(), ..Which::default() };
    let paths = Vec::from_iter(task.paths.iter().map(|path| path.0.clone()));
    let pinned = which.open(call, Purpose::Restore(&paths)).await?;
    let mut foreign = Vec::new();
    let survey = async {
        let links = pinned.links();
        for path in &paths {
            rights::reach(&account.owner, &pinned.tree, path).await?;
            // A restore would follow such a link, to files that haven't been judged.
            let is_followed = links.iter().any(|(named, _)| named.contains(path));
            ensure!(!is_followed, Invalid, "{path} was a symlink; restore the folder that it led to");
        }
        let note = |folder: &_, entry: &_| foreign.extend(Foreign::of(&account.owner, &paths, folder, entry));
        Survey::of(Some(&account.owner), &pinned.tree, &paths, |_| false, note).await
    };
    let survey = survey.await;
    pinned.release().await;
    let (Survey { bytes, closed, .. }, mut progress) = (survey?, follower.progress.lock());
    progress.total_bytes = Some(bytes);
    let mut excludes = Vec::new();
    for path in &closed {
        // No pattern keeps out what was asked for by name, and none can name bytes that aren't text.
        let text =
            str::from_utf8(path.relative()).ok().filter(|text| text.trim_end() == text.trim_end_matches(' '));
        let text = text.filter(|text| !text.contains(char::is_control));
        let text = text.filter(|_| !paths.iter().any(|asked| path.contains(asked)));
        let text = text
            .ok_or_else(|| error!(Denied, "{path} belonged to another user; choose the files beside it"))?;
        excludes.push(format!("/{}", literal_pattern(text)));
        progress.add_problem(format!(
            "{path}: left out, as it belonged to another user and this account couldn't read it"
        ));
    }
    let name_of = |folder: &SnapshotPath| folder.components().last().unwrap_or_default().to_vec();
    let (prefix, target) = match &task.target {
        Some(copy) => (copy.0.parent(), copy.0.join(&name_of(&copy.0.parent()))),
        None => (account.owner.folder.0.clone(), account.owner.folder.0.clone()),
    };
    let request = Request {
        which,
        target: local(&target),
        paths,
        strip_prefix: Some(prefix),
        excludes,
        exclude_files: Vec::new(),
        overwrite: if task.mode == Mode::Missing { Overwrite::Never } else { Overwrite::IfChanged },
        ownership: Ownership::default(),
        delete: task.mode == Mode::Replace,
        dry_run: false,
        no_sync: false,
        guard: None,
    };
    Ok((request, foreign))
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
