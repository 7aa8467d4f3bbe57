//! Loads databases beside the live ones, and swaps their names in one transaction.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use cairn_core::{Context, ErrorCode, Result, ensure, error};

use super::{
    Client, Session, literal, name,
    scratch::{making_role, roles_of},
};
use crate::{
    Server, layout,
    restore::{Export, record::Record},
    work::{self, Work},
};

pub struct Live {
    client: Client,
}

fn loader_of(record: &Record) -> String {
    format!("cairn-{}", record.id)
}

/// A session can't rename the database that it is in.
fn spare_of(record: &Record) -> String {
    layout::name_of_copy("postgres", "spare", &record.id)
}

/// Has a dump load with its database's own search path, where `pg_restore` would have none. It has no option for that.
fn allow_search_path(dump: &Path) -> Result<bool> {
    const EMPTYING: &[u8] = b"SELECT pg_catalog.set_config('search_path', '', false);";
    // It is the third entry of the table of contents, and comes before any text of a customer's.
    let (file, mut start) = (File::options().read(true).write(true).open(dump)?, [0; 1024]);
    let len = file.read_at(&mut start, 0)?;
    let Some(at) = start[..len].windows(EMPTYING.len()).position(|it| it == EMPTYING) else {
        return Ok(false);
    };
    Ok(file
        .write_all_at(format!("{:1$}", "RESET search_path;", EMPTYING.len()).as_bytes(), at as u64)
        .map(|()| true)?)
}

impl Live {
    pub fn open(server: &Server) -> Result<Self> {
        Ok(Self { client: Client::of(server) })
    }

    pub fn databases(&mut self) -> Result<Vec<String>> {
        let all = self
            .client
            .open()?
            .rows::<(String,)>("datname", "FROM pg_database WHERE datname <> 'template0'")?;
        Ok(all.into_iter().map(|row| row.0).collect())
    }

    /// Fails unless `user` is a customer's.
    pub fn check_user(&mut self, user: &str) -> Result<()> {
        let has_all = "rolsuper OR EXISTS (SELECT FROM pg_roles s WHERE s.rolsuper AND pg_has_role(r.oid, s.oid, 'MEMBER'))";
        let found = self
            .client
            .open()?
            .rows::<(bool,)>(has_all, &format!("FROM pg_roles r WHERE rolname = {}", literal(user)))?
            .pop();
        let (has_all,) = found.ok_or_else(|| error!(Invalid, "the server has no role {user:?}"))?;
        ensure!(!has_all, Invalid, "{user:?} has rights on the whole server, so it is no customer's role");
        Ok(())
    }

    /// Loads the dump under the name that it has. It returns remarks.
    pub fn stage(&mut self, record: &Record, export: &Export, work: &Work) -> Result<Vec<String>> {
        let mut notes = Vec::new();
        if let Err(cause) = self.load(record, export, work, &mut notes) {
            // A function that an index or a constraint calls may name others without their schema.
            if cause.code != ErrorCode::Io || !allow_search_path(&export.file)? {
                return Err(cause);
            }
            self.drop_copy(&export.particulars.dumped_as)?;
            self.client.open()?.run(&format!("DROP ROLE IF EXISTS {}", name(&loader_of(record))))?;
            self.load(record, export, work, &mut notes)?;
        }
        let refreshed = "materialized views are refreshed from the restored tables";
        notes.extend(
            export.particulars.has_materialized_views.then(|| format!("in {:?}, {refreshed}", export.name)),
        );
        Ok(notes)
    }

    fn load(
        &self,
        record: &Record,
        Export { file, particulars, .. }: &Export,
        work: &Work,
        notes: &mut Vec<String>,
    ) -> Result<()> {
        let (mut session, staging) = (self.client.open()?, &particulars.dumped_as);
        let known = session.rows::<(String,)>("rolname", "FROM pg_roles")?;
        for role in particulars.roles.iter().filter(|role| !known.iter().any(|known| known.0 == **role)) {
            ensure!(
                record.user.is_none(),
                Invalid,
                "the backup names the role {role:?}, which the server no longer has"
            );
            session.run(&making_role(role))?;
            notes.extend(
                record
                    .next_roles
                    .is_none()
                    .then(|| format!("the role {role:?} was missing, and is made without a password")),
            );
        }
        if let Some(user) = &record.user {
            ensure!(
                particulars.owner == *user,
                Denied,
                "in this backup the database belongs to another role than {user:?}"
            );
        }
        let (lists, ids) = (work.folder("lists")?, self.client.ids);
        let restore = |client: &Client, words: &[&str], is_wanted: &dyn Fn(&str) -> bool| {
            let listed = work::output(
                self.client.command("pg_restore").args(["--list", "--create"]).stdin(File::open(file)?),
            )?;
            let listed = String::from_utf8_lossy(&listed);
            // Each line is an entry's number, two ids, its kind, its schema and its name.
            let entries = listed.lines().filter(|line| line.splitn(4, ' ').nth(3).is_some_and(is_wanted));
            fs::write(lists.join("list"), String::from_iter(entries.map(|line| format!("{line}\n"))))?;
            work::give(&lists, ids)?;
            let mut command = client.command("pg_restore");
            command.env("PGOPTIONS", super::OPTIONS.replace("-c search_path=pg_catalog", ""));
            // Policies come after the rows, so they bear only on the refresh of a materialized view, which fails without them.
            work::output(
                command
                    .args(["--exit-on-error", "--enable-row-security"])
                    .args(words)
                    .arg("--use-list")
                    .arg(lists.join("list"))
                    .stdin(File::open(file)?),
            )
        };
        let of_database = |entry: &str| {
            ["DATABASE ", "ACL - DATABASE ", "COMMENT - DATABASE ", "SECURITY LABEL - DATABASE "]
                .iter()
                .any(|it| entry.starts_with(it))
        };
        restore(
            &self.client,
            &["--create", "--dbname", &session.text("SELECT current_database()")?],
            &of_database,
        )?;
        let loaded = match &record.user {
            None => restore(&self.client, &["--dbname", staging], &|entry| !of_database(entry)),
            Some(user) => {
                // The database's own limit would count the sessions of the load.
                let asked = "SELECT datconnlimit FROM pg_database WHERE datname";
                let limit = session.text(&format!("{asked} = {}", literal(staging)))?;
                let limiting = format!("ALTER DATABASE {} CONNECTION LIMIT", name(staging));
                session.run(&format!("{limiting} -1"))?;
                // Most extensions need a superuser. Nothing of the customer's is in the database yet.
                let mut inside = self.client.open_at(staging)?;
                let early = Vec::from_iter(
                    particulars
                        .extensions
                        .iter()
                        .filter(|(_, schema)| schema == "public" || schema == "pg_catalog"),
                );
                for (extension, schema) in &early {
                    inside.run(&format!(
                        "CREATE EXTENSION IF NOT EXISTS {} SCHEMA {} CASCADE",
                        name(extension),
                        name(schema)
                    ))?;
                }
                let is_done = |entry: &str| of_database(entry) || entry.starts_with("COMMENT - EXTENSION ");
                restore(
                    &self.log_in_as(&mut session, record, user, staging)?,
                    &["--role", user, "--dbname", staging],
                    &|entry| !is_done(entry),
                )
                .and_then(|said| session.run(&format!("{limiting} {limit}")).map(|()| said))
            }
        };
        loaded.context(|| "can't load the backup")?;
        // A dump has no statistics, without which the first queries can be very slow. This fails on an index whose
        // function needs a search path, and leaves the rest to autovacuum.
        let words = ["--analyze-only", "--quiet", "--dbname", staging];
        work::output(self.client.command("vacuumdb").args(words)).ok();
        session.run(&format!(
            "ALTER DATABASE {} ALLOW_CONNECTIONS {}",
            name(staging),
            particulars.allows_connections
        ))
    }

    /// A superuser's session can always take its own rights back, so the load needs a login that has only the customer's.
    fn log_in_as(
        &self,
        session: &mut Session,
        record: &Record,
        user: &str,
        database: &str,
    ) -> Result<Client> {
        let (loader, password) = (loader_of(record), crate::random_password());
        session.run(&format!(
            "CREATE ROLE {} LOGIN PASSWORD {} IN ROLE {}",
            name(&loader),
            literal(&password),
            name(user)
        ))?;
        let local = Client { user: Some(loader), password: Some(password), ..self.client.clone() };
        let has_loopback = session.text("SELECT current_setting('listen_addresses') ~ '(^|[ ,])(\\*|localhost|127.0.0.1|0.0.0.0)($|[ ,])'")? == "t";
        let ways = [Some(local.clone()), has_loopback.then(|| Client { host: "127.0.0.1".into(), ..local })];
        ways.into_iter().flatten().find(|client| client.open_at(database).is_ok()).ok_or_else(|| {
            error!(Denied, "the server's pg_hba.conf must let roles log in to any database with a password, on its socket or at 127.0.0.1")
        })
    }

    pub fn prepare(&mut self, record: &mut Record) -> Result<()> {
        let present = self.databases()?;
        record.swaps.iter_mut().for_each(|swap| swap.existed = present.contains(&swap.name));
        let subscribed = self.client.open()?.rows::<(String, String)>(
            "datname, subname",
            "FROM pg_subscription JOIN pg_database d ON d.oid = subdbid WHERE subenabled",
        )?;
        for (database, subscription) in subscribed {
            ensure!(
                !record.swaps.iter().any(|swap| swap.name == database),
                Invalid,
                "the subscription {subscription:?} would go on filling the replaced copy of {database:?}; disable or drop it first"
            );
        }
        if record.next_roles.is_some() {
            let roles = roles_of(&self.client, &self.client.open()?.text("SELECT current_database()")?)?;
            record.former_roles = Some(String::from_utf8_lossy(&roles).into());
        }
        Ok(())
    }

    pub fn switch(&mut self, record: &Record) -> Result<()> {
        let mut session = self.client.open()?;
        let mut place = session.text("SELECT current_database()")?;
        if record.swaps.iter().any(|swap| swap.name == place) {
            place = spare_of(record);
            session.run(&format!("CREATE DATABASE {} TEMPLATE template0", name(&place)))?;
            session = self.client.open_at(&place)?;
        }
        let (mut script, mut moved) = (
            format!("BEGIN; SELECT pg_advisory_xact_lock(hashtext({}));\n", literal(&record.id)),
            Vec::new(),
        );
        for swap in &record.swaps {
            let renames = [
                swap.existed.then_some((&swap.name, &swap.kept)),
                swap.has_next.then_some((&swap.staging, &swap.name)),
            ];
            for (from, to) in renames.into_iter().flatten() {
                script += &format!("ALTER DATABASE {} RENAME TO {};\n", name(from), name(to));
                moved.push(literal(from));
            }
        }
        script += &format!("{}\nCOMMIT", record.next_roles.as_deref().unwrap_or_default());
        let ids = session.rows::<(String,)>(
            "oid::text",
            &format!("FROM pg_database WHERE datname IN ({})", moved.join(", ")),
        )?;
        let ids = Vec::from_iter(ids.into_iter().map(|row| row.0).chain(["0".into()])).join(", ");
        let (mut other, is_over) = (self.client.open_at(&place)?, AtomicBool::new(false));
        std::thread::scope(|scope| {
            // A rename keeps new sessions out, and waits a few seconds for those that are there to end.
            scope.spawn(|| {
                let ending =
                    format!("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datid IN ({ids})");
                while !is_over.load(Relaxed) && other.run(&ending).is_ok() {
                    std::thread::sleep(Duration::from_millis(20));
                }
            });
            let switched = session.run(&script);
            is_over.store(true, Relaxed);
            switched.context(|| "can't put the restored database in place")
        })
    }

    /// Clears away what the restore needed, and says whether the new state is in place.
    pub fn settle(&mut self, record: &Record) -> Result<bool> {
        let mut session = self.client.open()?;
        // The transaction of a process that was killed may still be under way, in any database.
        let is_running = format!(
            "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND objid = hashtext({})::oid",
            literal(&record.id)
        );
        while session.text(&is_running)? != "0" {
            std::thread::sleep(Duration::from_millis(100));
        }
        let present = self.databases()?;
        let has_switched = record.is_switching
            && record.swaps.iter().all(|swap| {
                if swap.has_next { !present.contains(&swap.staging) } else { present.contains(&swap.kept) }
            });
        if present.contains(&spare_of(record)) {
            self.drop_copy(&spare_of(record))?;
        }
        if record.user.is_some() {
            let loader = loader_of(record);
            session.run(&format!(
                "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = {}",
                literal(&loader)
            ))?;
            // What a failed load has left may still be that role's.
            if !has_switched && record.undoes.is_none() {
                record.swaps.iter().try_for_each(|swap| self.drop_copy(&swap.staging))?;
            }
            session.run(&format!("DROP ROLE IF EXISTS {}", name(&loader)))?;
        }
        Ok(has_switched)
    }

    pub fn drop_copy(&mut self, database: &str) -> Result<()> {
        let mut session = self.client.open()?;
        if session
            .text(&format!("SELECT datistemplate FROM pg_database WHERE datname = {}", literal(database)))?
            == "t"
        {
            session.run(&format!("ALTER DATABASE {} IS_TEMPLATE false", name(database)))?;
        }
        session.run(&format!("DROP DATABASE IF EXISTS {} WITH (FORCE)", name(database)))
    }
}
