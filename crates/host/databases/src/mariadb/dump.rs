//! Dumps one database as it was at one position of the log. It takes no lock outside that database.

use std::io::Write;

use cairn_core::{Context, Result, ensure};

use super::{
    Definition, Login, Session, name, names,
    rows::{self, Header},
    script::{HIDDEN, lack_of_hidden},
    tables::{Listed, Tables},
};
use crate::layout::{self, Position};

pub struct Dumped {
    /// `false` if there is no such database, and nothing was written.
    pub exists: bool,
    pub position: Option<Position>,
    pub lacks: Vec<String>,
}

/// One session can't both lock tables and keep a transaction, and a transaction's moment must come after the locks.
pub struct Dumper {
    /// It keeps the definitions from changing until `reader` does.
    holder: Session,
    /// It holds and reads the tables that have no transactions.
    locker: Session,
    reader: Session,
}

impl Dumper {
    pub fn open(login: &Login) -> Result<Self> {
        let open = || {
            let mut session = login.open()?;
            session
                .run("SET lock_wait_timeout = 2, sql_log_bin = 0, sql_mode = 'NO_ENGINE_SUBSTITUTION'")
                .map(|()| session)
        };
        Ok(Self { holder: open()?, locker: open()?, reader: open()? })
    }

    /// After a failure it still holds locks, so drop it. `goes_on` is asked now and then.
    pub fn dump(
        &mut self,
        database: &str,
        out: &mut impl Write,
        goes_on: &dyn Fn() -> Result<()>,
    ) -> Result<Dumped> {
        let Self { holder, locker, reader } = self;
        let listed = Listed::all(holder, database)?;
        let saved = Vec::from_iter(listed.iter().filter(|table| !table.is_view() && !table.is_foreign()));
        let hold = |session: &mut Session| {
            saved.iter().filter(|table| !table.needs_lock()).try_for_each(|table| {
                let held = session.run(&format!("SELECT 1 FROM {} LIMIT 0", names(database, &table.name)));
                held.context(|| format!("table {}", name(&table.name)))
            })
        };
        holder.run("BEGIN")?;
        hold(holder)?;
        let locks = saved.iter().filter(|table| table.needs_lock());
        let locks = Vec::from_iter(locks.map(|table| format!("{} READ", names(database, &table.name))));
        if !locks.is_empty() {
            locker.run(&format!("LOCK TABLES {}", locks.join(", ")))?;
        }
        let (views, changed) = (Listed::views(&listed), "its schema kept changing");
        let earlier = Definition::read(holder, database, &views)?;
        reader.run("START TRANSACTION WITH CONSISTENT SNAPSHOT")?;
        let position = snapshot_position(reader)?;
        hold(reader)?;
        holder.run("ROLLBACK")?;
        ensure!(Listed::all(reader, database)? == listed, Stale, "{changed}");
        ensure!(Definition::read(reader, database, &views)? == earlier, Stale, "{changed}");
        let Some(mut definition) = earlier else {
            return reader.run("ROLLBACK").map(|()| Dumped { exists: false, position, lacks: Vec::new() });
        };
        // A session that waits to change a locked table would keep any but the locker from opening it.
        let (locked, held): (Vec<_>, Vec<_>) = saved.iter().partition(|table| table.needs_lock());
        let mut all =
            if locked.is_empty() { Tables::default() } else { Tables::read(locker, database, &locked)? };
        let others = if held.is_empty() { Tables::default() } else { Tables::read(reader, database, &held)? };
        all.tables.extend(others.tables);
        definition.objects.splice(..0, all.defaults.into_iter().chain(others.defaults));
        let foreign = || listed.iter().filter(|table| table.is_foreign());
        let mut lacks = [all.lacks, others.lacks].concat();
        lacks.extend(foreign().map(|table| lack_of_foreign(&table.name, &table.engine)));
        let hidden = listed.iter().filter(|table| table.name.starts_with(HIDDEN));
        lacks.extend(hidden.map(|table| lack_of_hidden(&table.name)));
        lacks.extend(definition.unread.iter().map(|[object, cause]| format!("{}: {cause}", name(object))));
        let foreign = foreign().map(|table| table.name.clone()).collect();
        let header = Header {
            version: layout::VERSION,
            name: database.into(),
            definition,
            tables: all.tables,
            foreign,
            lacks,
        };
        out.write_all(&[layout::to_json(&header), b"\n".into()].concat())?;
        for (at, table) in header.tables.iter().enumerate() {
            let (session, mut count) = (if at < locked.len() { &mut *locker } else { &mut *reader }, 0u32);
            let write = |line: &[u8]| {
                count = count.wrapping_add(1);
                if count.is_multiple_of(1024) {
                    goes_on()?;
                }
                out.write_all(line).context(|| "can't write to the scratch folder")
            };
            rows::select(session, database, table, write)
                .context(|| format!("table {}", name(&table.name)))?;
            rows::end_table(out)?;
            if at + 1 == locked.len() {
                locker.run("UNLOCK TABLES")?;
            }
        }
        reader.run("ROLLBACK")?;
        Ok(Dumped { exists: true, position, lacks: header.lacks })
    }
}

pub fn lack_of_foreign(table: &str, engine: &str) -> String {
    format!("the table {}, since the engine {engine} keeps its rows elsewhere", name(table))
}

/// That of the session's transaction, or else the log's end. `None` if the server keeps no log.
pub fn snapshot_position(session: &mut Session) -> Result<Option<Position>> {
    let status = session.rows("SHOW STATUS LIKE 'binlog\\_snapshot\\_%'")?;
    let value = |end| {
        status
            .iter()
            .find(|[name, _]| name.ends_with(end))
            .map(|[_, value]| value)
            .filter(|it| !it.is_empty())
    };
    let offset = value("position").and_then(|digits| digits.parse().ok());
    Ok(value("file").zip(offset).map(|(file, offset)| Position { file: file.clone(), offset }))
}
