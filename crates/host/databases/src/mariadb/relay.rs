//! Replays the log in a scratch server, as a replica would. The server's own filter then decides which database a statement changes.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{BufRead, BufReader, BufWriter, Seek, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Result, ensure, error};

use super::{
    Session,
    binlog::{HEADER_BYTES, IN_USE_AT, MAGIC, number_at, read_event},
    literal, text_of,
    tokens::{Token, tokens},
};
use crate::{
    Kind,
    layout::{self, Position},
    log::{self, Replay},
};

const QUERY: u8 = 2;
const GTID: u8 = 162;
/// Stop, rotate, format description, checkpoint and list of GTIDs. These describe the file, and change no data.
const OF_FILE: [u8; 5] = [3, 4, 15, 161, 163];
/// No such database, and a routine or an event that exists or doesn't.
const ROUTINE_ERRORS: [&str; 5] = ["1049", "1304", "1305", "1537", "1539"];

/// A log's events from a position up to a time, in one file.
pub struct Relay {
    file: PathBuf,
    /// Where each position after the first lies in the file, and then its end.
    stages: Vec<u64>,
    /// Each statement that may move a table, with its stage and the databases that it names.
    moves: Vec<(usize, BTreeSet<String>)>,
    /// The databases in which a new column is filled with values that no replay can repeat. The log has only the statement.
    pub drawing: BTreeSet<String>,
}

/// Those that the scratch server has.
pub struct Databases<'d> {
    /// It has only this one, and its copies.
    pub only: Option<&'d str>,
    /// One for each position after the first. Its dump already has all that comes before that.
    pub later: Vec<&'d str>,
    pub unsaved: &'d BTreeSet<String>,
}

impl Relay {
    /// `positions` are in rising order, and it begins at the first.
    pub fn write(replay: &Replay, positions: &[Position], file: &Path) -> Result<Self> {
        let mut out = BufWriter::with_capacity(1 << 20, File::create(file)?);
        out.write_all(MAGIC)?;
        let (mut end, mut offsets, mut moves) = (MAGIC.len() as u64, Vec::new(), Vec::new());
        let mut drawing = BTreeSet::new();
        let (mut event, mut head, mut last_file) = (Vec::new(), Vec::new(), None);
        'pieces: for piece in &replay.pieces {
            let mut bytes = tempfile::spooled_tempfile_in(4 << 20, file.parent().unwrap_or(file));
            replay.snapshot.copy(&piece.path(), &mut bytes)?;
            bytes.rewind()?;
            let (mut input, mut offset) = (BufReader::new(bytes), piece.from);
            if last_file.replace(&piece.file) != Some(&piece.file) {
                let saved = replay.heads.get(&piece.file).and_then(|digits| hex::decode(digits).ok());
                let saved = saved.filter(|head| head.len() > HEADER_BYTES);
                head = saved
                    .ok_or_else(|| error!(Corrupt, "the saved log lacks the start of {}", piece.file))?;
                // Its checksum is that of a closed file.
                head[IN_USE_AT] &= !1;
                end += out.write_all(&head).map(|()| head.len() as u64)?;
            }
            while !input.fill_buf()?.is_empty() {
                read_event(&mut input, &mut event)
                    .map_err(|cause| error!(Corrupt, "{} is damaged at {offset}: {cause}", piece.file))?;
                let here = (log::file_number(Kind::Mariadb, &piece.file), offset);
                offset += event.len() as u64;
                while positions.get(offsets.len()).is_some_and(|next| log::place(Kind::Mariadb, next) <= here)
                {
                    offsets.push(end);
                }
                // Any session can set its own clock, so an event's time counts only up to that of its piece.
                let is_too_late = (replay.target.0..=piece.before.0).contains(&(number_at(&event, 0) * 1000));
                match event[4] {
                    _ if offsets.is_empty() => continue,
                    kind if OF_FILE.contains(&kind) => continue,
                    GTID if is_too_late && offsets.len() == positions.len() => break 'pieces,
                    QUERY => {
                        let is_early = offsets.len() < positions.len();
                        moves.extend(
                            is_early
                                .then(|| databases_of(&event, may_move))
                                .flatten()
                                .map(|it| (offsets.len() - 1, it)),
                        );
                        drawing.extend(databases_of(&event, draws_values).into_iter().flatten());
                    }
                    _ => {}
                }
                end += out.write_all(&event).map(|()| event.len() as u64)?;
            }
        }
        offsets.resize(positions.len() + 1, end);
        // The server looks whether it has come far enough only when it has read another event.
        out.write_all(&head)?;
        out.flush()?;
        Ok(Self { file: file.into(), stages: offsets.split_off(1), moves, drawing })
    }

    /// It fails as [`Stale`](cairn_core::ErrorCode::Stale) if the log doesn't fit what the server has.
    pub fn apply(
        &self,
        session: &mut Session,
        Databases { only, later, unsaved }: &Databases,
        is_volume: bool,
    ) -> Result<()> {
        for (stage, named) in &self.moves {
            let ahead = named.iter().filter(|name| later[*stage..].contains(&name.as_str())).count();
            ensure!(
                ahead == 0 || ahead == named.len(),
                Stale,
                "tables were moved between databases while this base was made"
            );
        }
        let mut reached = MAGIC.len() as u64;
        if self.stages.last() == Some(&reached) {
            return Ok(());
        }
        // A volume has no rows of MEMORY tables, which the log's changes would miss.
        if is_volume && !session.texts("SELECT 1 FROM information_schema.tables WHERE engine = 'MEMORY' AND table_type = 'BASE TABLE'")?.is_empty() {
            session.run("SET GLOBAL slave_exec_mode = IDEMPOTENT")?;
        }
        let file = literal(&self.file.file_name().unwrap_or_default().to_string_lossy());
        session.run(&format!("CHANGE MASTER TO master_host = 'unused', master_use_gtid = no, relay_log_file = {file}, relay_log_pos = {reached}"))?;
        for (stage, &until) in self.stages.iter().enumerate() {
            if until <= reached {
                continue;
            }
            let ahead = &later[stage..];
            let (list, patterns) = match only {
                None => (
                    "ignore",
                    Vec::from_iter(
                        ahead.iter().copied().chain(unsaved.iter().map(|it| &**it)).map(tables_of),
                    ),
                ),
                Some(only) => {
                    let copies = if ahead.iter().all(|name| name == only) { "%.%" } else { ".%" };
                    let behind = later.iter().chain([only]).filter(|name| !ahead.contains(name));
                    (
                        "do",
                        behind
                            .copied()
                            .map(tables_of)
                            .chain([layout::start_of_copies(only) + copies])
                            .collect(),
                    )
                }
            };
            session
                .run(&format!("SET GLOBAL replicate_wild_{list}_table = {}", literal(&patterns.join(","))))?;
            apply_until(session, &file, until)?;
            reached = until;
        }
        Ok(())
    }
}

/// A comma would end the pattern, so a wildcard stands for it.
fn tables_of(database: &str) -> String {
    database.replace('\\', "\\\\").replace('%', "\\%").replace('_', "\\_").replace(',', "_") + ".%"
}

fn apply_until(session: &mut Session, file: &str, until: u64) -> Result<()> {
    loop {
        session
            .run(&format!("START SLAVE SQL_THREAD UNTIL relay_log_file = {file}, relay_log_pos = {until}"))?;
        let mut pause = Duration::from_millis(1);
        let mut status = loop {
            let status = session.fields("SHOW SLAVE STATUS")?;
            if status.get("Slave_SQL_Running").is_none_or(|running| running == "No") {
                break status;
            }
            std::thread::sleep(pause);
            pause = (pause * 5 / 4).min(Duration::from_millis(200));
        };
        let [code, said, position] = ["Last_SQL_Errno", "Last_SQL_Error", "Relay_Log_Pos"]
            .map(|it| status.remove(it).unwrap_or_default());
        if code == "0" {
            ensure!(
                position.parse() == Ok(until),
                Io,
                "the replay has stopped at byte {position}, and not at {until}"
            );
            return Ok(());
        }
        // The filter goes by tables, so it lets the routines and events of every database through.
        let words = tokens(said.split_once("Query: '").unwrap_or_default().1.as_bytes());
        let (routines, others) = (
            ["PROCEDURE", "FUNCTION", "PACKAGE", "EVENT"],
            ["TABLE", "VIEW", "TRIGGER", "SEQUENCE", "INDEX"],
        );
        let kind = words.iter().find_map(|word| routines.iter().chain(&others).find(|kind| word.is(kind)));
        let is_harmless =
            ROUTINE_ERRORS.contains(&&*code) && kind.is_some_and(|kind| routines.contains(kind));
        ensure!(is_harmless, Stale, "the log can't be replayed: {said}");
        session.run("SET GLOBAL sql_slave_skip_counter = 1")?;
    }
}

/// Whether the statement may move a table or its rows from one database to another.
fn may_move(words: &[Token]) -> bool {
    words.iter().any(|word| ["RENAME", "EXCHANGE", "CONVERT"].iter().any(|it| word.is(it)))
}

fn draws_values(words: &[Token]) -> bool {
    const FUNCTIONS: [&str; 6] = ["uuid", "uuid_short", "sys_guid", "rand", "random_bytes", "sysdate"];
    let is_call = |two: &[Token]| FUNCTIONS.iter().any(|it| two[0].is(it)) && two[1].is("(");
    words.first().is_some_and(|first| first.is("ALTER"))
        && words.iter().any(|word| word.is("ADD"))
        && words.windows(2).any(is_call)
}

/// The databases that a statement names, if it is of interest.
fn databases_of(event: &[u8], is_of_interest: fn(&[Token]) -> bool) -> Option<BTreeSet<String>> {
    let (&[.., name_len, _, _, low, high], rest) = event[HEADER_BYTES..].split_first_chunk::<13>()?;
    let (default, text) =
        rest.get(usize::from(u16::from_le_bytes([low, high]))..)?.split_at_checked(name_len.into())?;
    let words = tokens(text.get(1..)?);
    is_of_interest(&words).then_some(())?;
    let qualifier = |(at, word): (usize, &Token)| match text_of(word.text) {
        quoted if quoted.starts_with(['`', '"']) => {
            let name = quoted.get(1..quoted.len() - 1)?.replace("``", "`");
            words.get(at + 1)?.text.starts_with(b".").then_some(name)
        }
        plain => Some(plain.split_once('.')?.0.into()),
    };
    Some(
        words
            .iter()
            .enumerate()
            .filter_map(qualifier)
            .chain([text_of(default)])
            .filter(|name| !name.is_empty())
            .collect(),
    )
}
