//! MariaDB. A [`base`] is a snapshot of the volume, or a [`dump`] of each database. On the way back a [`scratch`] server may
//! first open those files or replay the [`binlog`] as a [`relay`] log. Each database is then [`load`]ed under another name, and [`switch`]ed in.

mod base;
mod binlog;
mod dump;
mod keys;
mod load;
mod objects;
mod relay;
mod rows;
mod scratch;
mod script;
mod switch;
mod tables;
mod tokens;

use std::{collections::BTreeMap, path::Path, process::Command};

use cairn_core::{Context, Error, Result, ensure, error};
use mysql::{Conn, OptsBuilder, Value, prelude::Queryable};

pub(crate) use self::{
    base::Base,
    binlog::news_of_log,
    objects::Definition,
    scratch::{export, recover_into},
    switch::Live,
};
use crate::{Server, work};

/// Its tables of accounts are saved and restored like any others.
pub(crate) const SYSTEM: &str = "mysql";
const MOST_PACKET_BYTES: usize = 1 << 30;
/// Nothing in a server's own settings may change how values are read or written.
const SETTINGS: &str = "SET NAMES utf8mb4, character_set_results = binary, time_zone = '+00:00', autocommit = 1,
    sql_mode = 'NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES,NO_ENGINE_SUBSTITUTION,NO_DIR_IN_CREATE',
    sql_quote_show_create = 1, explicit_defaults_for_timestamp = 1, max_statement_time = 0, 
    sql_big_selects = 1, sql_safe_updates = 0, query_cache_type = OFF, wait_timeout = 2147483, net_write_timeout = 3600,
    idle_transaction_timeout = 0, idle_readonly_transaction_timeout = 0, idle_write_transaction_timeout = 0,
    sql_select_limit = 18446744073709551615, tx_isolation = 'REPEATABLE-READ', lock_wait_timeout = 10";

#[derive(Clone)]
pub(crate) struct Login {
    socket: String,
    user: String,
    password: Option<String>,
}

impl Login {
    /// As the `mariadb` client would log in: as root, unless its files of options say otherwise.
    pub fn of_root(server: &Server) -> Result<Self> {
        let listed = work::output(Command::new("my_print_defaults").args(["client", "client-mariadb"]));
        let listed = listed.context(|| "can't read the options of MariaDB's client")?;
        let listed = String::from_utf8_lossy(&listed);
        let option =
            |name| listed.lines().filter_map(|line| line.strip_prefix(name)).next_back().map(String::from);
        Ok(Self::new(&server.socket, &option("--user=").unwrap_or("root".into()), option("--password=")))
    }

    fn new(socket: &Path, user: &str, password: Option<String>) -> Self {
        Self { socket: socket.to_string_lossy().into(), user: user.into(), password }
    }

    fn open(&self) -> Result<Session> {
        let options = OptsBuilder::new()
            .socket(Some(&self.socket))
            .user(Some(&self.user))
            .pass(self.password.as_ref())
            .max_allowed_packet(Some(MOST_PACKET_BYTES));
        let connection = Conn::new(options).map_err(failure);
        let mut session =
            Session(connection.context(|| format!("can't log in at {} as {}", self.socket, self.user))?);
        let version = session.text("SELECT VERSION()")?;
        let numbers = Vec::from_iter(version.split('.').take(2).filter_map(|it| it.parse::<u32>().ok()));
        ensure!(
            version.contains("MariaDB") && numbers >= vec![10, 11],
            Invalid,
            "this server is {version}, and the job needs MariaDB 10.11 or later; save it with `dump` or `snapshot`"
        );
        session.run(SETTINGS).map(|()| session)
    }
}

pub(crate) struct Session(Conn);

/// A wait for a lock is [`Busy`](cairn_core::ErrorCode::Busy), and a table that has just gone or changed is `Stale`.
fn failure(cause: mysql::Error) -> Error {
    match cause {
        mysql::Error::MySqlError(said) => match said.code {
            1205 | 1213 => error!(Busy, "another session holds a lock: {}", said.message),
            1049 | 1146 | 1305 | 1360 | 1412 | 1539 => error!(Stale, "{}", said.message),
            code => error!(Io, "{} (error {code})", said.message),
        },
        other => error!(NotRunning, "the connection to MariaDB has failed: {other}"),
    }
}

impl Session {
    fn run(&mut self, sql: &str) -> Result<()> {
        self.each(sql, |_| Ok(()))
    }

    /// The server takes these bytes for one statement, whatever they hold.
    fn run_one(&mut self, statement: &[u8]) -> Result<()> {
        self.run(&format!("EXECUTE IMMEDIATE {}", bytes_literal(statement)))
    }

    fn each(&mut self, sql: &str, mut take: impl FnMut(Vec<Option<Vec<u8>>>) -> Result<()>) -> Result<()> {
        let mut results = self.0.query_iter(sql).map_err(failure)?;
        while let Some(rows) = results.iter() {
            for row in rows {
                let bytes = |value| if let Value::Bytes(bytes) = value { Some(bytes) } else { None };
                take(row.map_err(failure)?.unwrap().into_iter().map(bytes).collect())?;
            }
        }
        Ok(())
    }

    /// NULL comes as no bytes.
    fn bytes(&mut self, sql: &str) -> Result<Vec<Vec<Vec<u8>>>> {
        let mut rows = Vec::new();
        self.each(sql, |row| {
            rows.push(row.into_iter().map(Option::unwrap_or_default).collect());
            Ok(())
        })?;
        Ok(rows)
    }

    /// The first `N` columns of each row.
    fn rows<const N: usize>(&mut self, sql: &str) -> Result<Vec<[String; N]>> {
        let texts = |row: Vec<Vec<u8>>| {
            std::array::from_fn(|at| row.get(at).map(|it| text_of(it)).unwrap_or_default())
        };
        Ok(self.bytes(sql)?.into_iter().map(texts).collect())
    }

    fn row<const N: usize>(&mut self, sql: &str) -> Result<[String; N]> {
        self.rows(sql)?.pop().ok_or_else(|| error!(Io, "the server has no answer to {sql}"))
    }

    /// The last row, by the names of its columns.
    fn fields(&mut self, sql: &str) -> Result<BTreeMap<String, String>> {
        let row: Option<mysql::Row> = self.0.query(sql).map_err(failure)?.pop();
        let fields = row.iter().flat_map(|row| {
            row.columns_ref().iter().enumerate().map(move |(at, column)| (column, row.as_ref(at)))
        });
        let text = |value: Option<&Value>| {
            if let Some(Value::Bytes(bytes)) = value { text_of(bytes) } else { String::new() }
        };
        Ok(fields.map(|(column, value)| (column.name_str().into(), text(value))).collect())
    }

    fn texts(&mut self, sql: &str) -> Result<Vec<String>> {
        Ok(self.rows(sql)?.into_iter().map(|[text]| text).collect())
    }

    fn text(&mut self, sql: &str) -> Result<String> {
        self.row(sql).map(|[text]| text)
    }

    /// Those that hold users' data, and [`SYSTEM`].
    fn databases(&mut self) -> Result<Vec<String>> {
        let mut names = self.texts("SHOW DATABASES")?;
        names.retain(|name| !["information_schema", "performance_schema", "sys"].contains(&&**name));
        // The server lists any other folder so, such as `lost+found`, and refuses to open it.
        names.retain(|name| !name.starts_with("#mysql50#"));
        Ok(names)
    }

    /// Each is a child's database and its parent's, where those differ.
    fn foreign_keys_across(&mut self) -> Result<Vec<[String; 2]>> {
        let database = |column| {
            format!("CONVERT(CONVERT(BINARY SUBSTRING_INDEX({column}, '/', 1) USING filename) USING utf8mb4)")
        };
        let (child, parent) = (database("for_name"), database("ref_name"));
        let mut pairs =
            self.rows(&format!("SELECT {child}, {parent} FROM information_schema.innodb_sys_foreign"))?;
        pairs.retain(|[child, parent]| child != parent);
        Ok(pairs)
    }
}

fn text_of(bytes: &[u8]) -> String {
    String::from_utf8_lossy(bytes).into()
}

fn name(text: &str) -> String {
    format!("`{}`", text.replace('`', "``"))
}

fn names(database: &str, object: &str) -> String {
    format!("{}.{}", name(database), name(object))
}

fn literal(text: &str) -> String {
    format!("'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

fn bytes_literal(bytes: &[u8]) -> String {
    format!("x'{}'", hex::encode(bytes))
}
