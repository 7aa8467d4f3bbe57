//! Puts loaded databases in the place of live ones.
//!
//! One `RENAME TABLE` moves all tables, and outlasts a crash whole or not at all. Triggers and views can't be moved, so a
//! [script](super::script) drops them before it and makes them after it. All of that is one compound statement, which the server finishes
//! even if this process is killed. If the server itself dies meanwhile, [`Live::settle`] finishes or reverses it from the restore's record.

use std::path::Path;

use cairn_core::{Context, Result, ensure, error};

use super::{
    Definition, Login, MOST_PACKET_BYTES, SYSTEM, Session, literal,
    load::Dump,
    name, names,
    objects::{DEFAULT, Object},
    script::{HIDDEN, MARKER, Script, Steps},
    tables::Listed,
};
use crate::{
    Server,
    restore::record::{Record, Swap},
};

const LOCKED: &str = "Lock wait timeout";

pub struct Live {
    login: Login,
    session: Session,
}

fn loader_of(record: &Record) -> String {
    format!("cairn-{}", record.id)
}

impl Live {
    pub fn open(server: &Server) -> Result<Self> {
        let login = Login::of_root(server)?;
        Ok(Self { session: login.open()?, login })
    }

    pub fn databases(&mut self) -> Result<Vec<String>> {
        self.session.databases()
    }

    /// Fails unless `user` is a customer's.
    pub fn check_user(&mut self, user: &str) -> Result<()> {
        let rights =
            "SELECT JSON_VALUE(priv, '$.access') FROM mysql.global_priv WHERE CONCAT(user, '@', host)";
        let rights = self.session.texts(&format!("{rights} = {}", literal(user)))?.pop();
        let rights = rights
            .ok_or_else(|| error!(Invalid, "the server has no user {user:?}; write it as NAME@HOST"))?;
        ensure!(
            ["", "0"].contains(&&*rights),
            Invalid,
            "{user:?} has rights on the whole server, so it is no customer's user"
        );
        Ok(())
    }

    /// Loads the dump in `file` as `swap.staging`, and fills in what the swap must make. It returns remarks.
    pub fn stage(&mut self, record: &Record, swap: &mut Swap, file: &Path) -> Result<Vec<String>> {
        let (packet_bytes, mut dump) = (Dump::open(file)?.check()?, Dump::open(file)?);
        let (mut next, mut notes) = (dump.header.definition.clone(), Vec::new());
        if dump.header.name != swap.name {
            for object in &mut next.objects {
                notes.extend(
                    object.disable().then(|| {
                        format!("{} is disabled, as the original may still run it", object.describe())
                    }),
                );
                if object.kind == DEFAULT {
                    let [old, new] =
                        [&dump.header.name, &swap.name].map(|database| format!("({}.", name(database)));
                    object.create.0 = super::text_of(&object.create.0).replace(&old, &new).into();
                }
            }
        }
        self.check_rights(record, &next)?;
        self.session.run(&format!(
            "CREATE DATABASE {} COLLATE {}",
            name(&swap.staging),
            literal(&next.collation)
        ))?;
        let mut login = self.login.clone();
        if record.user.is_some() {
            let (password, loader) =
                (crate::random_password(), format!("{}@localhost", name(&loader_of(record))));
            self.session.run(&format!("CREATE USER {loader} IDENTIFIED BY {}", literal(&password)))?;
            self.session.run(&format!("GRANT ALL ON {}.* TO {loader}", name(&swap.staging)))?;
            (login.user, login.password) = (loader_of(record), Some(password));
        }
        let lacks = dump.load(&mut self.open_for(&login, packet_bytes)?, &swap.staging)?;
        (swap.next, swap.untouched, swap.lacks) =
            (Some(next), dump.header.foreign, [dump.header.lacks, lacks].concat());
        Ok(notes)
    }

    /// Opens a session that takes a statement of `packet_bytes`.
    fn open_for(&mut self, login: &Login, packet_bytes: usize) -> Result<Session> {
        // A session takes this limit from the server's as it begins, and can't change it.
        let limit: usize =
            self.session.text("SELECT @@global.max_allowed_packet")?.parse().unwrap_or_default();
        let mut set_limit = |bytes| match packet_bytes > limit {
            true => self.session.run(&format!("SET GLOBAL max_allowed_packet = {bytes}")),
            false => Ok(()),
        };
        set_limit(MOST_PACKET_BYTES)?;
        let opened = login.open();
        set_limit(limit).and(opened)
    }

    /// Runs a compound statement in a session of its own, which holds the restore's lock.
    fn run_whole(&mut self, record: &Record, body: &str) -> Result<()> {
        let sql = format!("BEGIN NOT ATOMIC {body} END");
        let mut session = self.open_for(&self.login.clone(), sql.len() + 1024)?;
        session.run(&format!("DO GET_LOCK({}, 0)", literal(&loader_of(record))))?;
        session.run(&sql)
    }

    /// A customer's restore must be able to make each of these again.
    fn check_rights(&mut self, record: &Record, definition: &Definition) -> Result<()> {
        let Some(user) = &record.user else { return Ok(()) };
        let needs_root =
            self.session.text("SELECT @@log_bin AND NOT @@log_bin_trust_function_creators")? == "1";
        for object in definition.objects.iter().filter(|object| object.kind != DEFAULT) {
            let (what, definer) = (object.describe(), &object.definer);
            ensure!(
                definer == user,
                Denied,
                "{what} belongs to {definer}, so only the server's administrator can restore this database"
            );
            ensure!(
                !needs_root || !["TRIGGER", "FUNCTION"].contains(&&*object.kind),
                Denied,
                "only the server's administrator can make {what}, unless the server has log_bin_trust_function_creators"
            );
        }
        Ok(())
    }

    /// Notes what the live databases have, and refuses if the swap would harm anything else.
    pub fn prepare(&mut self, record: &mut Record) -> Result<()> {
        let is_replaced = |database: &String| record.swaps.iter().any(|swap| swap.name == *database);
        for [child, parent] in self.session.foreign_keys_across()? {
            ensure!(
                !is_replaced(&parent) || is_replaced(&child) || crate::layout::is_copy(&child),
                Invalid,
                "a foreign key in another database refers to {parent:?}, and would follow the replaced tables; restore it under another name"
            );
        }
        super::keys::aim_at_next_state(&mut self.session, &record.swaps)?;
        for at in 0..record.swaps.len() {
            let swap = &record.swaps[at];
            let views = Listed::views(&Listed::all(&mut self.session, &swap.name)?);
            let former = Definition::read(&mut self.session, &swap.name, &views)?;
            former.iter().try_for_each(|former| self.check_rights(record, former))?;
            self.session.run(&format!(
                "CREATE TABLE IF NOT EXISTS {} (a INT) ENGINE = Aria",
                names(&swap.staging, MARKER)
            ))?;
            self.session.run(&format!("CREATE DATABASE {}", name(&swap.kept)))?;
            (record.swaps[at].existed, record.swaps[at].former) = (former.is_some(), former);
        }
        Ok(())
    }

    pub fn switch(&mut self, record: &Record) -> Result<()> {
        let switched = self.wait_for_tables(record).and_then(|()| self.move_tables(record));
        switched.context(|| match self.damaged_tables(record).unwrap_or_default().join(", ") {
            damaged if damaged.is_empty() => {
                let set_aside = record.swaps.iter().flat_map(|swap| self.set_aside(record, swap)).flatten();
                let set_aside =
                    String::from_iter(set_aside.map(|table| format!(", and have set aside {table}")));
                format!("can't put the restored tables in place{set_aside}")
            }
            damaged => {
                format!("the server can't open {damaged}, nor set it aside; drop it, and restore again")
            }
        })
    }

    fn live_tables(&mut self, swap: &Swap) -> Result<Vec<String>> {
        let tables = Listed::all(&mut self.session, &swap.name)?.into_iter();
        let moved = tables.filter(|it| !it.is_view() && !swap.untouched.contains(&it.name));
        Ok(moved.map(|table| names(&swap.name, &table.name)).collect())
    }

    /// Long transactions must be waited for while the triggers and views are still there.
    fn wait_for_tables(&mut self, record: &Record) -> Result<()> {
        for swap in record.swaps.iter().filter(|swap| swap.name != SYSTEM) {
            let tables = self.live_tables(swap)?.join(" WRITE, ");
            if !tables.is_empty() {
                let locked = self.session.run(&format!("LOCK TABLES {tables} WRITE; UNLOCK TABLES"));
                // A table that can't be locked for another reason may still be moved.
                locked.or_else(|cause| if cause.message.contains(LOCKED) { Err(cause) } else { Ok(()) })?;
            }
        }
        Ok(())
    }

    fn damaged_tables(&mut self, record: &Record) -> Result<Vec<String>> {
        let mut damaged = Vec::new();
        for swap in &record.swaps {
            for table in self.live_tables(swap)? {
                let read = format!("SET STATEMENT lock_wait_timeout = 0 FOR SELECT 1 FROM {table} LIMIT 1");
                if self.session.texts(&read).is_err_and(|cause| !cause.message.contains(LOCKED)) {
                    // The session may be what has failed.
                    self.session.run("DO 1")?;
                    damaged.push(table);
                }
            }
        }
        Ok(damaged)
    }

    /// Names the tables that other sessions made under the names of hidden ones.
    fn set_aside(&mut self, record: &Record, swap: &Swap) -> Result<Vec<String>> {
        let tables = Listed::all(&mut self.session, &swap.name)?;
        Ok(Script::new(&mut self.session, record, swap)?.set_aside(&tables))
    }

    fn move_tables(&mut self, record: &Record) -> Result<()> {
        let (mut hide, mut moves) = (String::new(), Vec::new());
        let (mut clear, mut reverse, mut finish) = (String::new(), Steps::default(), Steps::default());
        finish.tables += &reloading_accounts(record);
        for swap in &record.swaps {
            let script = Script::new(&mut self.session, record, swap)?;
            let former = Listed::all(&mut self.session, &swap.name)?;
            hide += &script.hiding(&former);
            clear += &script.clearing();
            script.reversing(&mut reverse);
            moves.extend(script.moves(&former, &Listed::all(&mut self.session, &swap.staging)?));
            script.finishing(&mut finish);
        }
        let swap = match moves.is_empty() {
            true => String::new(),
            false => format!("SET STATEMENT lock_wait_timeout = 2 FOR RENAME TABLE {};", moves.join(", ")),
        };
        let (reverse, finish) = (reverse.into_sql(), finish.into_sql());
        self.wait_for_switch(record)?;
        let on_failure = format!("DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN {reverse} RESIGNAL; END;");
        let body = format!("DECLARE waited DOUBLE DEFAULT 0; {on_failure} {hide} {clear} {swap}");
        self.run_whole(record, &format!("BEGIN {body} END; {finish}"))
    }

    /// The session that switches holds a lock until the server is done with it.
    fn wait_for_switch(&mut self, record: &Record) -> Result<()> {
        let lock = literal(&loader_of(record));
        let is_over =
            self.session.text(&format!("SELECT GET_LOCK({lock}, 600) AND RELEASE_LOCK({lock})"))? == "1";
        ensure!(
            is_over,
            Busy,
            "the server is still switching the databases of restore {}; try again later",
            record.id
        );
        Ok(())
    }

    /// Finishes or reverses whatever the restore has begun, and says whether the new state is in place.
    pub fn settle(&mut self, record: &Record) -> Result<bool> {
        self.wait_for_switch(record)?;
        let loader = loader_of(record);
        if record.user.is_some() {
            self.session.run(&format!("DROP USER IF EXISTS {}@localhost", name(&loader)))?;
        }
        let mut has_switched = record.is_switching;
        for swap in record.swaps.iter().take(1) {
            has_switched &=
                !Listed::all(&mut self.session, &swap.staging)?.iter().any(|table| table.name == MARKER);
        }
        let (present, mut steps, mut hidden) = (self.databases()?, Steps::default(), Vec::new());
        for swap in &record.swaps {
            let script = Script::new(&mut self.session, record, swap)?;
            hidden.push((&swap.name, script.is_any_hidden()));
            if has_switched && present.contains(&swap.staging) {
                steps.tables += &[reloading_accounts(record), script.runner()].concat();
                script.finishing(&mut steps);
            } else if !has_switched && record.is_switching && present.contains(&swap.name) {
                steps.tables += &script.runner();
                script.reversing(&mut steps);
                if !swap.existed && Listed::all(&mut self.session, &swap.name)?.is_empty() {
                    steps.rest += &format!("DROP DATABASE {};", name(&swap.name));
                }
            }
        }
        if !steps.is_empty() {
            self.run_whole(record, &steps.into_sql())?;
        }
        for (database, is_hidden) in hidden {
            ensure!(
                self.session.text(&format!("SELECT {is_hidden}"))? == "0",
                Io,
                "the server doesn't give the tables {HIDDEN}* of {database:?} their names back; see its error log"
            );
        }
        Ok(has_switched)
    }

    /// Names each object that isn't as the backup has it.
    pub fn compare(&mut self, record: &Record, swap: &Swap) -> Result<Vec<String>> {
        let views = Listed::views(&Listed::all(&mut self.session, &swap.name)?);
        let made = Definition::read(&mut self.session, &swap.name, &views)?.unwrap_or_default().objects;
        let wanted = swap.next.iter().flat_map(|it| &it.objects);
        // A view's columns show the defaults of those that they read.
        let asked = "SELECT table_name FROM information_schema.columns WHERE column_default REGEXP '(next|last|set)val[(]`' AND table_schema";
        let defaults = wanted.clone().filter(|object| object.kind == DEFAULT).count();
        let has_defaults = defaults == 0 || {
            let owners = self.session.texts(&format!("{asked} = {}", literal(&swap.name)))?;
            owners.iter().filter(|table| !views.contains(table)).count() == defaults
        };
        let is_missing =
            |object: &&Object| if object.kind == DEFAULT { !has_defaults } else { !made.contains(object) };
        let (set_aside, script) =
            (self.set_aside(record, swap)?, Script::new(&mut self.session, record, swap)?);
        let describe = |object: &Object| {
            // The switch has passed over the error, so another try must tell it.
            let steps =
                [script.runner(), script.making(object, &object.replacing()), script.without_runner()];
            let failures = steps.map(|step| {
                self.login.open().and_then(|mut it| it.run(&format!("BEGIN NOT ATOMIC {step} END"))).err()
            });
            let cause = failures
                .into_iter()
                .flatten()
                .next()
                .map_or("the server has changed its text".into(), |cause| cause.message);
            format!("{} as it was: {cause}", object.describe())
        };
        Ok(wanted.filter(is_missing).map(describe).chain(set_aside).collect())
    }

    pub fn drop_copy(&mut self, database: &str) -> Result<()> {
        self.session.run(&format!(
            "SET STATEMENT foreign_key_checks = 0 FOR DROP DATABASE IF EXISTS {}",
            name(database)
        ))
    }
}

fn reloading_accounts(record: &Record) -> String {
    if record.swaps.iter().any(|swap| swap.name == SYSTEM) {
        "FLUSH PRIVILEGES;".into()
    } else {
        String::new()
    }
}
