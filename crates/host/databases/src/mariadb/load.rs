//! Loads a dump's tables into an empty database, and reads each back to compare it.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use cairn_core::{Context, Result, ensure};

use super::{
    Session, name, names,
    rows::{self, Header, Sum},
    tables::Table,
};

const BATCH_BYTES: usize = 512 << 10;

pub struct Dump {
    pub header: Header,
    input: BufReader<File>,
}

impl Dump {
    pub fn open(file: &Path) -> Result<Self> {
        let mut input = BufReader::with_capacity(1 << 20, File::open(file)?);
        Ok(Self { header: Header::read(&mut input)?, input })
    }

    /// Checks that it is whole, and returns the most that one of its `INSERT`s can take.
    pub fn check(mut self) -> Result<usize> {
        let (mut line, mut longest) = (Vec::new(), 0);
        for table in &self.header.tables {
            let around: usize = table.columns.iter().map(|(column, _)| 2 * column.len() + 16).sum();
            while rows::next_row(&mut self.input, &mut line)? {
                longest = longest.max(2 * line.len() + around);
            }
        }
        ensure!(self.input.fill_buf()?.is_empty(), Corrupt, "the dump goes on after its last table");
        Ok(BATCH_BYTES + longest + 1024)
    }

    /// `session` may have rights in that database only. It returns what the tables lack.
    pub fn load(&mut self, session: &mut Session, database: &str) -> Result<Vec<String>> {
        session.run(&format!("USE {}", name(database)))?;
        // A table is loaded as it was, even if it breaks a rule that came later.
        session.run("SET foreign_key_checks = 0, check_constraint_checks = 0, innodb_strict_mode = 0")?;
        for table in &self.header.tables {
            session
                .run_one(&table.create.0)
                .context(|| format!("can't make the table {}", name(&table.name)))?;
        }
        let mut lacks = Vec::new();
        for table in &self.header.tables {
            let (loaded, table) = (load_rows(session, database, table, &mut self.input), name(&table.name));
            let is_exact = loaded.context(|| format!("can't load the table {table}"))?;
            lacks.extend((!is_exact).then(|| {
                format!("the former values of the generated columns of {table}, which now come out otherwise")
            }));
        }
        Ok(lacks)
    }
}

/// Says whether the columns that the server works out have their former values too.
fn load_rows(session: &mut Session, database: &str, table: &Table, input: &mut impl BufRead) -> Result<bool> {
    session.run(&format!("SET system_versioning_insert_history = {}", u8::from(table.has_history)))?;
    let columns = Vec::from_iter(table.columns.iter().map(|(column, _)| name(column))).join(",");
    let start = format!("INSERT INTO {} ({columns}) VALUES ", names(database, &table.name));
    let (mut sql, mut line, mut saved) = (String::new(), Vec::new(), Sum::default());
    loop {
        let has_row = rows::next_row(input, &mut line)?;
        if has_row {
            sql.push_str(if sql.is_empty() { &start } else { "," });
            rows::push_values(table, &line, &mut sql)?;
            saved.add(table, &line);
        }
        if !sql.is_empty() && (!has_row || sql.len() >= BATCH_BYTES) {
            session.run(&sql)?;
            sql.clear();
        }
        if !has_row {
            break;
        }
    }
    let mut loaded = Sum::default();
    rows::select(session, database, table, |line| {
        loaded.add(table, line);
        Ok(())
    })?;
    ensure!(loaded.given == saved.given, Invalid, "the server has stored other values than the backup has");
    Ok(loaded == saved)
}
