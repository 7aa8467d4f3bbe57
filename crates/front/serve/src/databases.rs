//! Customers' databases: whose each is, what can be restored of it, and the restores. Each of those runs in a process of its own,
//! which loads with the rights of the user that the panel has named.

use std::{collections::BTreeSet, path::Path, process::Stdio, sync::Arc};

use cairn_core::{Context, Result, ensure, error};
use cairn_databases::{
    Kind, Server, State, Store,
    registry::Registration,
    restore::{self, Errand, Request, Restored, Series, Source, Target, record::UNDO_PERIOD},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{io::AsyncWriteExt, process::Command, sync::Semaphore};
use utoipa::ToSchema;

use crate::{
    Shared,
    accounts::Account,
    failure::Reason,
    reading::Scope,
    records::Records,
    text::{Time, digest},
};

/// Each may start a scratch server.
const RESTORES_AT_ONCE: usize = 2;
const ID_DIGITS: usize = 16;

/// What the panel says of a database.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatabaseOwner {
    /// The customer's user in MariaDB, as `NAME@HOST`, or the role that owns the database in PostgreSQL.
    user: String,
    /// Since when a database of this name has been this customer's. No earlier backup or log opens.
    since: Time,
    /// The server's socket, if the machine has several of this kind.
    server: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct Database {
    /// `mariadb` or `postgresql`.
    pub kind: String,
    pub name: String,
    pub since: Time,
    /// Newest first.
    pub points: Vec<DatabasePoint>,
    /// The first and last times of each stretch that `to` can name.
    pub windows: Vec<Vec<Time>>,
}

#[derive(Serialize, ToSchema)]
pub struct DatabasePoint {
    /// The snapshot's id.
    pub id: String,
    pub time: Time,
    /// The database's size on the server's disk.
    pub bytes: u64,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DatabaseRestore {
    /// Any text that is new for each request, such as a UUID. A request that repeats it gets the first one's task.
    pub request_id: String,
    pub kind: String,
    pub database: String,
    /// One of the database's points. The default is the newest.
    pub snapshot: Option<String>,
    /// In place of that: go back to just before this second.
    pub to: Option<Time>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DatabaseTaskState {
    Running,
    Done,
    /// The database is in place, without what `lacks` names.
    Incomplete,
    Failed,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct DatabaseTask {
    pub id: String,
    pub person: String,
    pub created: Time,
    pub kind: String,
    pub database: String,
    /// The task whose replaced database it puts back.
    pub undoes: Option<String>,
    pub state: DatabaseTaskState,
    /// The moment that the restored data is from.
    pub restored_to: Option<Time>,
    pub lacks: Vec<String>,
    pub error: Option<Reason>,
    pub can_undo: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Stored {
    task: DatabaseTask,
    /// It ends with this registration.
    registration: Registration,
    /// A digest of the request.
    request: String,
}

pub struct Databases {
    tasks: Records<Stored>,
    /// The tenures and ids of the tasks that this process is running.
    running: Mutex<BTreeSet<(String, String)>>,
    registering: Mutex<()>,
    turns: Semaphore,
}

async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(std::io::Error::other)?
}

fn kind_of(text: &str) -> Result<Kind> {
    text.parse().map_err(|advice| error!(Invalid, "{text:?} is no kind of database; {advice}"))
}

impl Databases {
    pub fn open(state_dir: &Path) -> Result<Self> {
        let (tasks, (running, registering)) =
            (Records::open(state_dir.join("database-tasks"))?, Default::default());
        Ok(Self { tasks, running, registering, turns: Semaphore::new(RESTORES_AT_ONCE) })
    }

    pub fn sweep(&self) -> Result<()> {
        let all = self.tasks.all()?;
        let mut old = all.iter().filter(|it| Time::now().0.since(it.task.created.0) > UNDO_PERIOD);
        old.try_for_each(|old| self.tasks.remove(&old.task.id))
    }
}

impl Shared {
    /// A server that isn't root's has no databases.
    fn registrations(&self, is_wanted: impl Fn(&Registration) -> bool) -> Result<Vec<(State, Registration)>> {
        let (mut found, is_root) = (Vec::new(), rustix::process::geteuid().is_root());
        for state in if is_root { State::all(&self.settings.jobs_state_dir)? } else { Vec::new() } {
            found.extend(state.registrations()?.into_iter().filter(&is_wanted).map(|it| (state.clone(), it)));
        }
        found.sort_by(|(_, one), (_, other)| (&one.name, one.kind).cmp(&(&other.name, other.kind)));
        Ok(found)
    }

    pub async fn register_database(
        &self,
        account: Account,
        (kind, name): (&str, String),
        owner: DatabaseOwner,
    ) -> Result<()> {
        let (kind, DatabaseOwner { user, since, server }) = (kind_of(kind)?, owner);
        ensure!(since <= Time::now(), Invalid, "`since` is in the future; check its time zone");
        let (database, checked) = (name.clone(), user.clone());
        let socket = blocking(move || {
            let mut found = cairn_databases::find(kind, &Vec::from_iter(server.map(Into::into)))?;
            found.retain(|(_, server)| server.is_ok());
            ensure!(
                found.len() < 2,
                Invalid,
                "this machine has several {kind} servers; give the socket of one as `server`"
            );
            let server: Server =
                found.pop().ok_or_else(|| error!(NotRunning, "no such {kind} server is running"))?.1?;
            restore::check_customers(&server, &database, &checked).map(|()| server.socket)
        });
        let (socket, Account { name: account, tenure, .. }) = (socket.await?, account);
        let new = Registration { name, kind, socket, account, tenure, user, since: since.0 };
        let _registering = self.databases.registering.lock();
        for (_, other) in self.registrations(|other| (other.kind, &other.name) == (kind, &new.name))? {
            let is_same = (&other.account, &other.socket) == (&new.account, &new.socket);
            let is_apart = other.account != new.account && other.socket != new.socket;
            ensure!(
                is_same || is_apart,
                Invalid,
                "account {} has a database of that name; unregister it first",
                other.account
            );
        }
        State::open(&self.settings.jobs_state_dir, kind, &new.socket)?.register(&new)
    }

    /// `database` is a kind and a name. Without it, all of the account's are unregistered.
    pub fn unregister_databases(&self, account: &str, database: Option<(&str, &str)>) -> Result<()> {
        let wanted = database.map(|(kind, name)| kind_of(kind).map(|kind| (kind, name))).transpose()?;
        let _registering = self.databases.registering.lock();
        let own = self.registrations(|it| {
            it.account == account && wanted.is_none_or(|wanted| wanted == (it.kind, &*it.name))
        })?;
        ensure!(wanted.is_none() || !own.is_empty(), NotFound, "account {account} has no such database");
        own.iter().try_for_each(|(state, registration)| state.unregister(registration))
    }
}

impl Scope {
    /// A token for a part of the home is meant for someone who shouldn't have the rest of the account.
    pub fn registered_databases(&self) -> Result<Vec<(State, Registration)>> {
        let customer = self.customer()?;
        let has_all = customer.folder == customer.account.owner.folder.0;
        self.caller.server.registrations(|it| has_all && it.tenure == customer.account.tenure)
    }

    fn source_of(&self, registration: &Registration) -> Result<Source> {
        let (server, since) = (Some(registration.socket.to_string_lossy().into()), Some(registration.since));
        let this = cairn_series::this_machine(&*self.caller.server.call.credential()?.keyring()?);
        let own_machines = [&[this], &self.caller.server.settings.machines[..]].concat();
        Ok(Source { server, since, own_machines, ..Source::default() })
    }

    pub async fn databases(&self, has_windows: bool) -> Result<Vec<Database>> {
        let own = self.registered_databases()?.into_iter().map(|(_, it)| Ok((self.source_of(&it)?, it)));
        let (own, store) = (own.collect::<Result<Vec<_>>>()?, Store::new(&self.caller.server.call)?);
        blocking(move || {
            let listed = if own.is_empty() { Vec::new() } else { store.list(None)? };
            let describe = |(source, Registration { kind, name, since, .. }): (Source, Registration)| {
                let (mut points, mut windows) = (Vec::new(), Vec::new());
                for series in Series::among(listed.clone(), &source) {
                    let point = |base: &cairn_databases::Saved| {
                        Some(DatabasePoint {
                            id: base.id.to_string(),
                            time: Time(base.time),
                            bytes: *base.databases.get(&name)?,
                        })
                    };
                    points.extend(series.bases.iter().rev().filter_map(point));
                    let stretches = if has_windows { series.windows(&store)? } else { Vec::new() };
                    windows.extend(stretches.into_iter().map(|ends| ends.map(Time).into()));
                }
                Ok(Database { kind: kind.to_string(), name, since: Time(since), points, windows })
            };
            own.into_iter().map(describe).collect()
        })
        .await
    }

    /// Newest first.
    pub fn database_tasks(&self) -> Result<Vec<DatabaseTask>> {
        let (databases, mut tasks) = (&self.caller.server.databases, Vec::new());
        // A task that ends meanwhile has its last state on the disk before it leaves this set.
        let (running, all) = (databases.running.lock().clone(), databases.tasks.all()?);
        for (state, registration) in self.registered_databases()? {
            let restores = state.restores()?;
            for Stored { task, .. } in all.iter().filter(|stored| stored.registration == registration) {
                let mut task = DatabaseTask {
                    can_undo: restores.iter().any(|it| it.id == task.id && it.is_done),
                    ..task.clone()
                };
                let is_running = |set: &BTreeSet<(String, String)>| set.iter().any(|(_, id)| *id == task.id);
                if task.state == DatabaseTaskState::Running
                    && !is_running(&running)
                    && !is_running(&databases.running.lock())
                {
                    let cause = error!(
                        Interrupted,
                        "the restore was cut off; look at the database, and run it again if need be"
                    );
                    (task.state, task.error) = (DatabaseTaskState::Failed, Some(cause.into()));
                }
                tasks.push(task);
            }
        }
        tasks.sort_by_key(|task| std::cmp::Reverse(task.created));
        Ok(tasks)
    }

    pub fn database_task(&self, id: &str) -> Result<DatabaseTask> {
        let found = self.database_tasks()?.into_iter().find(|task| task.id == id);
        found.ok_or_else(|| error!(NoSuchTask, "this account has no such restore of a database"))
    }

    async fn own_database(&self, kind: &str, name: &str) -> Result<Registration> {
        self.caller.check_may_change()?;
        let (kind, own) = (kind_of(kind)?, self.registered_databases()?);
        if let Some((_, found)) = own.into_iter().find(|(_, it)| it.kind == kind && it.name == name) {
            return Ok(found);
        }
        self.record("refused restore", None, &format!("the database {name}")).await.ok();
        Err(error!(Denied, "this account has no database {name:?}"))
    }

    pub async fn restore_database(&self, request: DatabaseRestore) -> Result<DatabaseTask> {
        let registration = self.own_database(&request.kind, &request.database).await?;
        ensure!(
            request.snapshot.is_none() || request.to.is_none(),
            Invalid,
            "give either `snapshot` or `to`"
        );
        let errand = |id: &str| {
            Ok(Errand::Restore(Box::new(Request {
                source: Source { snapshot: request.snapshot.clone(), ..self.source_of(&registration)? },
                database: Some(registration.name.clone()),
                to: request.to.map(|time| Target::Time(time.0)),
                user: Some(registration.user.clone()),
                id: Some(id.into()),
                state_dir: self.caller.server.settings.jobs_state_dir.clone(),
                ..Request::default()
            })))
        };
        self.begin_errand((&request.request_id, digest(&request)), &registration, None, errand).await
    }

    pub async fn undo_database(&self, id: &str, request_id: &str) -> Result<DatabaseTask> {
        let done = self.database_task(id)?;
        let registration = self.own_database(&done.kind, &done.database).await?;
        let errand = |new_id: &str| {
            ensure!(
                done.can_undo,
                Invalid,
                "that restore changed nothing, has been undone, or is too old to be"
            );
            let state_dir = self.caller.server.settings.jobs_state_dir.clone();
            Ok(Errand::Undo {
                state_dir,
                id: id.into(),
                user: Some(registration.user.clone()),
                new_id: new_id.into(),
            })
        };
        self.begin_errand((request_id, digest(&id)), &registration, Some(id.into()), errand).await
    }

    /// The task is on the disk before it runs, so a repeat finds it also after a crash.
    async fn begin_errand(
        &self,
        (request_id, request): (&str, String),
        registration: &Registration,
        undoes: Option<String>,
        errand: impl FnOnce(&str) -> Result<Errand>,
    ) -> Result<DatabaseTask> {
        ensure!(
            !request_id.is_empty(),
            Invalid,
            "request_id is empty; give any text that is new for each request"
        );
        let (server, tenure) = (&self.caller.server, &registration.tenure);
        let id = self.task_id_of(request_id)?[..ID_DIGITS].to_owned();
        let is_repeat = || -> Result<bool> {
            let earlier = server.databases.tasks.get(&id)?;
            ensure!(
                earlier.as_ref().is_none_or(|it| it.request == request),
                Invalid,
                "another request has had that request_id"
            );
            Ok(earlier.is_some())
        };
        if is_repeat()? {
            return self.database_task(&id);
        }
        let (errand, action) = (errand(&id)?, if undoes.is_some() { "undo" } else { "restore" });
        self.record(action, None, &format!("the database {}", registration.name)).await?;
        let mut running = server.databases.running.lock();
        if !is_repeat()? {
            ensure!(
                running.iter().all(|(other, _)| other != tenure),
                Busy,
                "another database of this account is being restored; wait for that"
            );
            let task = DatabaseTask {
                id: id.clone(),
                person: self.caller.grant.person.clone(),
                created: Time::now(),
                kind: registration.kind.to_string(),
                database: registration.name.clone(),
                undoes,
                state: DatabaseTaskState::Running,
                restored_to: None,
                lacks: Vec::new(),
                error: None,
                can_undo: false,
            };
            let stored = Stored { task, registration: registration.clone(), request: request.clone() };
            server.databases.tasks.put(&id, &stored)?;
            running.insert((tenure.clone(), id.clone()));
            tokio::spawn(follow(server.clone(), stored, errand));
        }
        drop(running);
        self.database_task(&id)
    }
}

async fn follow(server: Arc<Shared>, mut stored: Stored, errand: Errand) {
    let _turn = server.databases.turns.acquire().await;
    let task = &mut stored.task;
    match carry_out(&server, &stored.registration, &errand).await {
        Ok(Restored { time, lacks, .. }) => {
            task.state =
                if lacks.is_empty() { DatabaseTaskState::Done } else { DatabaseTaskState::Incomplete };
            (task.restored_to, task.lacks) = (time.and_then(|time| time.try_into().ok()), lacks);
        }
        Err(cause) => (task.state, task.error) = (DatabaseTaskState::Failed, Some(cause.into())),
    }
    let error = task.error.as_ref().map(|reason| reason.message.as_str());
    tracing::info!(
        task = task.id,
        account = stored.registration.account,
        error,
        "a restore of a database has ended"
    );
    if let Err(error) = server.databases.tasks.put(&stored.task.id, &stored) {
        tracing::warn!(%error, "can't note the end of a task");
    }
    server.databases.running.lock().remove(&(stored.registration.tenure, stored.task.id));
}

async fn carry_out(server: &Shared, registration: &Registration, errand: &Errand) -> Result<Restored> {
    // It may have waited long for its turn.
    ensure!(
        !server.registrations(|it| it == registration)?.is_empty(),
        Denied,
        "the database has been unregistered"
    );
    // This names the running build, also after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("cairn").args(&server.settings.errand_arguments);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context(|| "can't start the restore")?;
    let order = serde_json::to_vec(errand).expect("our types always serialise");
    child.stdin.take().expect("it is a pipe").write_all(&order).await?;
    let ended = child.wait_with_output().await?;
    let cut_off = |_| {
        Err(error!(
            Io,
            "the restore's process ended early ({}); look at the database, and run it again if need be",
            ended.status
        ))
    };
    serde_json::from_slice(&ended.stdout).unwrap_or_else(cut_off)
}
