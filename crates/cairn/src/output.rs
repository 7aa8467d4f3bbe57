//! Standard output, and making other people's text safe to show.

use std::{
    io::{self, Write},
    os::fd::AsFd,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use cairn_core::{Context, ErrorCode, Result};
pub use cairn_core::{escape, escape_path as path};
use cairn_snapshot::read::close_copy_of;
use rustix::fs::{FileType, fstat};
use serde::Serialize;
use serde_json::json;

/// Standard output, unbuffered. When its reader goes away, as `head` does, the process ends without a message.
pub struct Stdout;

impl Stdout {
    fn unless_closed<T>(result: io::Result<T>) -> io::Result<T> {
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::BrokenPipe) {
            std::process::exit(crate::exit::Exit::Failed as i32);
        }
        result
    }
}

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // The standard library takes `EBADF` for success here, and FUSE servers give that for a write that is lost.
        Self::unless_closed(rustix::io::write(io::stdout(), bytes).map_err(Into::into))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Prints whole lines, or nothing for an empty text.
pub fn print(text: &str) -> Result<()> {
    let end = if text.is_empty() || text.ends_with('\n') { "" } else { "\n" };
    Stdout.write_all([text, end].concat().as_bytes()).context(|| "can't write to standard output")
}

/// Call it last, as some file systems say only now that they have failed to store the output.
pub fn finish() -> Result<()> {
    let is_file = fstat(io::stdout()).is_ok_and(|out| FileType::from_raw_mode(out.st_mode).is_file());
    if is_file { close_copy_of(io::stdout().as_fd()) } else { Ok(()) }.context(|| "the output wasn't stored")
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print(&serde_json::to_string(value).expect("our results have only string keys"))
}

/// With logs in JSON, a program parses every line of standard error.
pub static NOTES_ARE_JSON: AtomicBool = AtomicBool::new(false);

/// Tells the user something on standard error, which may be closed.
pub fn note(text: &str) {
    note_as("INFO", text);
}

/// Only JSON shows the level.
pub fn note_as(level: &str, text: &str) {
    if NOTES_ARE_JSON.load(Relaxed) {
        note_in_json(level, None, text);
    } else {
        let _ = writeln!(io::stderr(), "{text}");
    }
}

/// A line of standard error that looks like a log entry.
pub fn note_in_json(level: &str, code: Option<ErrorCode>, text: &str) {
    let mut line =
        json!({ "timestamp": jiff::Timestamp::now().to_string(), "level": level, "message": text });
    if let Some(code) = code {
        line["code"] = code.name().into();
    }
    let _ = writeln!(io::stderr(), "{line}");
}

/// Lines up cells, which must be escaped already, under their headings.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let rows: Vec<[String; N]> = std::iter::once(headings.map(String::from)).chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    // The formatter takes no greater width.
    let widths: [usize; N] = std::array::from_fn(|column| width(column).min(u16::MAX.into()));
    let line = |row: &[String; N]| {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", cells.trim_end())
    };
    rows.iter().map(line).collect()
}
