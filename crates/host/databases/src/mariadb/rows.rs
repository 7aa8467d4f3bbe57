//! The format of a database's dump.
//!
//! The first line is its [`Header`] as JSON. Each table's rows follow, one on a line, as `SELECT INTO OUTFILE` writes them, and then
//! the line `\.`. No row's bytes depend on the rows before it, so the cluster stores little more than those that have changed.

use std::io::{self, BufRead, Write};

use cairn_core::{Result, ensure, error};
use serde::{Deserialize, Serialize};

use super::{
    Definition, Session, name, names,
    tables::{Form, Table},
};

const END: &[u8] = b"\\.\n";

/// A stored format.
#[derive(Serialize, Deserialize)]
pub struct Header {
    pub version: u32,
    pub name: String,
    pub definition: Definition,
    pub tables: Vec<Table>,
    /// The tables of engines whose rows can't be saved.
    pub foreign: Vec<String>,
    pub lacks: Vec<String>,
}

impl Header {
    pub fn read(input: &mut impl BufRead) -> Result<Self> {
        let mut line = Vec::new();
        input.read_until(b'\n', &mut line)?;
        crate::layout::parse(&line, "a database's dump")
    }
}

/// Tells two sets of rows apart, whatever their order.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Sum {
    pub given: u128,
    /// With the columns that the server works out.
    pub whole: u128,
}

impl Sum {
    pub fn add(&mut self, table: &Table, line: &[u8]) {
        let hash = |bytes| {
            u128::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
        };
        let given = line.rsplitn(table.computed.len() + 1, |&byte| byte == b'\t').last().unwrap_or_default();
        self.given = self.given.wrapping_add(hash(given));
        self.whole = self.whole.wrapping_add(if table.computed.is_empty() { 0 } else { hash(line) });
    }
}

/// Gives `take` the line of each row.
pub fn select(
    session: &mut Session,
    database: &str,
    table: &Table,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<()> {
    if table.columns.is_empty() {
        return Ok(());
    }
    let shown = |(column, form): &(String, Form)| match form {
        Form::Float => format!("CAST({} AS DOUBLE)", name(column)),
        Form::Index => format!("CAST({} AS UNSIGNED)", name(column)),
        Form::Year => format!("YEAR({})", name(column)),
        _ => name(column),
    };
    let columns = Vec::from_iter(table.columns.iter().chain(&table.computed).map(shown)).join(", ");
    let (history, mut line) = (if table.has_history { "FOR SYSTEM_TIME ALL" } else { "" }, Vec::new());
    session.each(&format!("SELECT {columns} FROM {} {history}", names(database, &table.name)), |row| {
        line.clear();
        for value in row {
            match value {
                None => line.extend(b"\\N"),
                Some(bytes) => escape(&bytes, &mut line),
            }
            line.push(b'\t');
        }
        line.pop();
        line.push(b'\n');
        take(&line)
    })
}

fn escape(bytes: &[u8], line: &mut Vec<u8>) {
    for plain in bytes.split_inclusive(|byte| matches!(byte, b'\t' | b'\n' | b'\\')) {
        let (last, before) = plain.split_last().expect("no part is empty");
        line.extend(before);
        line.extend(match last {
            b'\t' => b"\\t",
            b'\n' => b"\\n",
            b'\\' => b"\\\\",
            _ => std::slice::from_ref(last),
        });
    }
}

pub fn end_table(out: &mut impl Write) -> io::Result<()> {
    out.write_all(END)
}

/// Reads the next row into `line`. It returns `false` at the end of a table.
pub fn next_row(input: &mut impl BufRead, line: &mut Vec<u8>) -> Result<bool> {
    line.clear();
    input.read_until(b'\n', line)?;
    ensure!(line.ends_with(b"\n"), Corrupt, "the dump breaks off");
    Ok(line != END)
}

/// Adds a row to an `INSERT`. No value can be anything but a value there.
pub fn push_values(table: &Table, line: &[u8], sql: &mut String) -> Result<()> {
    let broken = || error!(Corrupt, "a row of {} in the dump can't be understood", name(&table.name));
    let mut values = line[..line.len() - 1].split(|&byte| byte == b'\t');
    for (at, (_, form)) in table.columns.iter().enumerate() {
        sql.push(if at == 0 { '(' } else { ',' });
        match (values.next().ok_or_else(broken)?, form) {
            (b"\\N", _) => sql.push_str("NULL"),
            (digits, Form::Number | Form::Float | Form::Index | Form::Year) => {
                let is_number = digits.iter().all(|byte| byte.is_ascii_digit() || b"+-.e".contains(byte));
                sql.push_str(str::from_utf8(digits).ok().filter(|_| is_number).ok_or_else(broken)?);
                // The server would take it for a `DECIMAL`, which has fewer digits.
                sql.push_str(if *form == Form::Float && !digits.contains(&b'e') { "e0" } else { "" });
            }
            (escaped, _) => {
                sql.push_str(if *form == Form::Printed { "_latin1 x'" } else { "x'" });
                let mut bytes = escaped.iter();
                while let Some(&byte) = bytes.next() {
                    let byte = match (byte == b'\\').then(|| bytes.next()) {
                        None => byte,
                        Some(Some(b't')) => b'\t',
                        Some(Some(b'n')) => b'\n',
                        Some(Some(b'\\')) => b'\\',
                        Some(_) => return Err(broken()),
                    };
                    sql.extend(
                        [byte >> 4, byte & 15]
                            .map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])),
                    );
                }
                sql.push('\'');
            }
        }
    }
    sql.push(')');
    (values.count() == table.computed.len()).then_some(()).ok_or_else(broken)
}
