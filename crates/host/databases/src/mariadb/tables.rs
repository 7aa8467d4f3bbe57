//! Tables' definitions. The server's own text rounds a `FLOAT` default, and puts `?` for some letters, so those are asked for apart.

use std::{collections::BTreeMap, ops::Range};

use cairn_core::{Result, ensure, error};
use serde::{Deserialize, Serialize};

use super::{
    SYSTEM, Session, bytes_literal, literal, name, names,
    objects::{DEFAULT, Object, Statement},
    text_of,
    tokens::{Token, tokens},
};

const TRANSACTIONAL: &str = "InnoDB";
const LOCKED: [&str; 7] = ["Aria", "MyISAM", "MEMORY", "CSV", "ARCHIVE", "Mroonga", "ROCKSDB"];
/// These have no rows of their own.
const HOLLOW: [&str; 2] = ["MRG_MyISAM", "BLACKHOLE"];
/// Each server keeps its own, or they are saved as their databases' objects.
const OWN_SYSTEM_TABLES: [&str; 10] = [
    "proc",
    "event",
    "general_log",
    "slow_log",
    "transaction_registry",
    "column_stats",
    "index_stats",
    "table_stats",
    "innodb_index_stats",
    "innodb_table_stats",
];

/// A table or a view, as the server lists it without opening it.
#[derive(Clone, PartialEq)]
pub struct Listed {
    pub name: String,
    kind: String,
    pub engine: String,
}

impl Listed {
    pub fn all(session: &mut Session, database: &str) -> Result<Vec<Self>> {
        let asked = "SELECT table_name, table_type, engine FROM information_schema.tables WHERE table_schema";
        let rows = session.rows(&format!("{asked} = {} AND table_type <> 'TEMPORARY'", literal(database)))?;
        let mut all =
            Vec::from_iter(rows.into_iter().map(|[name, kind, engine]| Self { name, kind, engine }));
        let is_own = |name: &str| {
            OWN_SYSTEM_TABLES.contains(&name)
                || ["help_", "gtid_", "wsrep_"].iter().any(|it| name.starts_with(it))
        };
        all.retain(|table| database != SYSTEM || !table.is_view() && !is_own(&table.name));
        all.sort_by(|one, other| one.name.cmp(&other.name));
        Ok(all)
    }

    pub fn views(all: &[Self]) -> Vec<String> {
        all.iter().filter(|it| it.is_view()).map(|it| it.name.clone()).collect()
    }

    pub fn is_view(&self) -> bool {
        self.kind == "VIEW"
    }

    /// A transaction doesn't hold its rows still.
    pub fn needs_lock(&self) -> bool {
        LOCKED.contains(&&*self.engine) && self.kind != "SEQUENCE"
    }

    pub fn is_foreign(&self) -> bool {
        !self.is_view() && is_foreign_engine(&self.engine)
    }
}

/// Its rows lie in another server, or in files that only it knows. A table without an engine is damaged instead.
pub fn is_foreign_engine(engine: &str) -> bool {
    !["", TRANSACTIONAL].iter().chain(&LOCKED).chain(&HOLLOW).any(|known| *known == engine)
}

/// A stored format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Table {
    pub name: String,
    pub create: Statement,
    /// Those whose values are saved. A table without rows of its own has none.
    pub columns: Vec<(String, Form)>,
    /// The stored columns that the server works out. Their values follow the others', and are only compared.
    #[serde(default)]
    pub computed: Vec<(String, Form)>,
    /// Its earlier rows are saved too.
    pub has_history: bool,
}

/// How a column's values are read and written.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// As they are stored, without any conversion between character sets.
    Bytes,
    Number,
    /// As a `DOUBLE`, which the server prints with all its digits.
    Float,
    /// By their numbers, since labels may not be told apart as text.
    Index,
    /// As the server prints them, like dates and addresses.
    Printed,
    /// A year that the server would print with two digits, though it stores four.
    Year,
}

impl Form {
    fn of(data_type: &str) -> Self {
        match data_type {
            "year(2)" => Self::Year,
            "float" | "double" => Self::Float,
            "enum" | "set" | "bit" => Self::Index,
            "tinyint" | "smallint" | "mediumint" | "int" | "bigint" | "decimal" | "year" => Self::Number,
            "date" | "time" | "datetime" | "timestamp" | "uuid" | "inet4" | "inet6" => Self::Printed,
            _ => Self::Bytes,
        }
    }
}

/// What the tables of a database need.
#[derive(Default)]
pub struct Tables {
    pub tables: Vec<Table>,
    /// Defaults that can be set only once their sequences have their final names.
    pub defaults: Vec<Object>,
    pub lacks: Vec<String>,
}

impl Tables {
    pub fn read(session: &mut Session, database: &str, listed: &[&Listed]) -> Result<Self> {
        let (mut columns, mut computed) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for [table, column, data_type, generated, extra] in session.rows(&format!(
            "SELECT table_name, column_name, IF(column_type = 'year(2)', column_type, data_type), generation_expression, extra
             FROM information_schema.columns WHERE table_schema = {} ORDER BY ordinal_position",
            literal(database)
        ))? {
            if extra.contains("STORED GENERATED") && !generated.starts_with("ROW ") {
                computed.entry(table.clone()).or_default().push((column.clone(), Form::of(&data_type)));
            }
            columns.entry(table).or_default().push((column, data_type, generated));
        }
        let mut all = Self::default();
        for Listed { name: table, kind, engine } in listed {
            let shown =
                session.bytes(&format!("SHOW CREATE TABLE {}", names(database, table)))?.concat().pop();
            let create = Statement(all.make_exact(session, (database, table), shown.unwrap_or_default())?);
            let columns = columns
                .remove(table)
                .ok_or_else(|| error!(Stale, "the server lists no column of {table:?}"))?;
            let is_period = |generated: &str| ["ROW START", "ROW END"].contains(&generated);
            let mut has_history = kind == "SYSTEM VERSIONED";
            if columns.iter().any(|(_, data_type, generated)| is_period(generated) && data_type == "bigint") {
                all.lacks
                    .push(format!("the history of {}, which goes by the ids of transactions", name(table)));
                has_history = false;
            }
            let is_stored = |generated: &str| generated.is_empty() || has_history && is_period(generated);
            let stored =
                columns.iter().filter(|(.., generated)| is_stored(generated) && !HOLLOW.contains(&&**engine));
            let mut stored =
                Vec::from_iter(stored.map(|(column, data_type, _)| (column.clone(), Form::of(data_type))));
            if has_history && !columns.iter().any(|(.., generated)| is_period(generated)) {
                stored.extend(["row_start", "row_end"].map(|column| (column.into(), Form::Printed)));
            }
            let computed = computed.remove(table).unwrap_or_default();
            all.tables.push(Table { name: table.clone(), create, columns: stored, computed, has_history });
        }
        Ok(all)
    }

    fn make_exact(
        &mut self,
        session: &mut Session,
        (database, table): (&str, &str),
        mut create: Vec<u8>,
    ) -> Result<Vec<u8>> {
        let (words, mut edits) = (tokens(&create), Vec::<(Range<usize>, String)>::new());
        let first = words.iter().position(|word| word.depth > 0).unwrap_or_default();
        let inside = &words[first..first + words[first..].iter().take_while(|word| word.depth > 0).count()];
        for column in inside.split(|word| word.depth == 1 && word.is(",")) {
            let [Token { text: quoted @ [b'`', ..], .. }, data_type, rest @ ..] = column else { continue };
            let is_unsure = |word: &Token| word.is_string() && word.text.contains(&b'?');
            let labels =
                rest.iter().skip(1).take_while(|word| word.depth > 1).filter(|word| word.is_string());
            let labels = Vec::from_iter(labels.filter(|_| data_type.is("enum") || data_type.is("set")));
            let default =
                rest.iter().position(|word| word.depth == 1 && word.is("DEFAULT")).map(|at| &rest[at..]);
            let mut probe =
                Probe { session, table: names(database, table), column: text_of(quoted), is_made: false };
            for (number, label) in labels.iter().enumerate().filter(|(_, label)| is_unsure(label)) {
                let index = if data_type.is("enum") { number as u64 + 1 } else { 1 << number };
                edits.push((label.at.clone(), bytes_literal(&probe.ask(&index.to_string())?)));
            }
            let Some([keyword, value, after @ ..]) = default else { continue };
            let has_arguments = !value.is("(")
                && after.first().is_some_and(|next| next.is("(") && next.at.start == value.at.end);
            let len = if value.is("(") || has_arguments {
                after.iter().position(|it| it.depth == 1 && it.is(")")).map_or(0, |at| at + 1)
            } else {
                0
            };
            let expression = || [value].into_iter().chain(&after[..len]);
            if len > 0
                && expression().any(|word| ["nextval", "lastval", "setval"].iter().any(|it| word.is(it)))
            {
                let end = after[len - 1].at.end;
                let change = format!("ALTER TABLE {} ALTER {} SET DEFAULT (", name(table), probe.column);
                let create = Statement([change.as_bytes(), &create[value.at.start..end], b")"].concat());
                self.defaults.push(Object {
                    kind: DEFAULT.into(),
                    name: format!("{table}.{}", probe.column),
                    create,
                    ..Object::default()
                });
                edits.push((keyword.at.start..end, String::new()));
            } else if data_type.is("float")
                && value.text.first().is_some_and(|it| it.is_ascii_digit() || *it == b'-')
            {
                edits.push((value.at.clone(), probe.float_default()?));
            } else if ["char", "varchar", "enum", "set"].iter().any(|it| data_type.is(it)) && is_unsure(value)
            {
                edits.push((value.at.clone(), bytes_literal(&probe.ask("DEFAULT")?)));
            }
        }
        for (at, text) in edits.into_iter().rev() {
            create.splice(at, text.into_bytes());
        }
        Ok(create)
    }
}

/// A temporary table with a copy of one column, which shows what a value becomes there.
struct Probe<'s> {
    session: &'s mut Session,
    table: String,
    column: String,
    is_made: bool,
}

impl Probe<'_> {
    /// A copy of the column would round it. The server works a constant condition out even if the table has no row.
    fn float_default(&mut self) -> Result<String> {
        let Self { session, table, column, .. } = self;
        session.run("SET @cairn = NULL")?;
        session.run(&format!(
            "SELECT 1 FROM {table} WHERE (@cairn := CAST(DEFAULT({column}) AS DOUBLE)) IS NULL"
        ))?;
        let digits = session.text("SELECT @cairn")?;
        ensure!(!digits.is_empty(), Io, "the server doesn't tell the exact default of {table}.{column}");
        Ok(digits)
    }

    fn ask(&mut self, value: &str) -> Result<Vec<u8>> {
        const PROBE: &str = "mysql.cairn_probe";
        let Self { session, table, column, is_made } = self;
        if !std::mem::replace(is_made, true) {
            session.run(&format!("CREATE OR REPLACE TEMPORARY TABLE {PROBE} ENGINE = MEMORY SELECT {column} AS v FROM {table} LIMIT 0"))?;
        }
        session.run(&format!("DELETE FROM {PROBE}"))?;
        session.run(&format!("INSERT INTO {PROBE} VALUES ({value})"))?;
        Ok(session.bytes(&format!("SELECT v FROM {PROBE}"))?.concat().concat())
    }
}
