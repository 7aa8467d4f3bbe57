//! A job's dumps: their items, their streams, and what they are called in its snapshot.

use std::{
    collections::{BTreeSet, VecDeque},
    ffi::{OsStr, OsString},
    io::{self, Read},
    os::unix::ffi::{OsStrExt, OsStringExt},
};

use cairn_core::{Result, ensure};
use cairn_walk::Streams;

use crate::{
    Dump, Job,
    process::{Child, Leash},
};

/// A job's `save_as`.
#[derive(Clone, Debug)]
pub enum Names {
    One(String),
    /// Each file's name has its item between `start` and `end`.
    Many {
        folder: String,
        start: String,
        end: String,
    },
}

impl Names {
    pub fn parse(text: &str, has_list: bool) -> Result<Self, &'static str> {
        let (folder, name) = text.rsplit_once('/').unwrap_or_default();
        if text.split('/').skip(1).any(|name| ["", ".", ".."].contains(&name)) {
            return Err("write a file's path, such as /databases/shop.sql");
        }
        match name.split_once("{}") {
            Some((start, end)) if has_list && !folder.is_empty() && text.matches("{}").count() == 1 => {
                Ok(Self::Many { folder: folder.into(), start: start.into(), end: end.into() })
            }
            _ if has_list => {
                Err("write a folder, and a file's name with {} for the item, such as /databases/{}.sql")
            }
            _ if text.contains("{}") => Err("{} needs a list in `for_each` or `for_each_from`"),
            _ => Ok(Self::One(text.into())),
        }
    }

    /// The path of the snapshot as a whole. It stays the same while items come and go.
    pub fn path(&self) -> &str {
        let (Self::One(path) | Self::Many { folder: path, .. }) = self;
        path
    }
}

/// Customers name their databases, so an item may hold anything. No two items give the same name.
fn file_name(start: &str, item: &OsStr, end: &str) -> Vec<u8> {
    let mut name = Vec::from(start);
    for &byte in item.as_bytes() {
        match byte == b'/' || byte == b'%' || (byte == b'.' && name.is_empty()) {
            true => name.extend(format!("%{byte:02X}").bytes()),
            false => name.push(byte),
        }
    }
    name.extend(end.bytes());
    name
}

/// Returns work for any thread, which runs the commands that list the items.
pub fn listing(job: &Job, dump: &Dump, leash: &Leash) -> impl FnOnce() -> Result<BTreeSet<OsString>> + use<> {
    let mut items: BTreeSet<OsString> = dump.items.iter().map(Into::into).collect();
    let listers =
        Vec::from_iter(dump.listers.iter().map(|script| Child::of_script(script, job.label(), leash)));
    move || {
        for lister in listers {
            items.extend(items_in(&lister.output()?).map(|item| OsString::from_vec(item.into())));
        }
        Ok(items)
    }
}

/// A name that begins with `#`, or ends with a space, is a name like any other here.
fn items_in(listed: &[u8]) -> impl Iterator<Item = &[u8]> {
    let separator = if listed.contains(&0) { 0 } else { b'\n' };
    let items = listed.split(move |&byte| byte == separator);
    items
        .map(move |item| item.strip_suffix(b"\r").filter(|_| separator != 0).unwrap_or(item))
        .filter(|item| !item.is_empty())
}

/// No command starts before its stream is read.
pub fn streams(job: &Job, dump: &Dump, items: BTreeSet<OsString>, leash: &Leash) -> Result<Streams> {
    let output = |item: Option<&OsStr>| {
        // The item is never part of the script, so nothing in it is run.
        let child = |script| {
            Child::of_script(script, job.label(), leash)
                .with_argument(item)
                .with_patience(dump.timeout)
                .with_longest_wait(dump.stall_timeout)
        };
        Output::of(job, dump.scripts.iter().map(child))
    };
    let Names::Many { start, end, .. } = &dump.names else { return Ok(Streams::One(output(None))) };
    ensure!(!items.is_empty(), Invalid, "there is nothing to dump, as `for_each_from` printed no item");
    let file = |item: OsString| {
        let name = file_name(start, &item, end);
        let is_unfit = matches!(&name[..], b"" | b"." | b"..") || name.len() > 255 || name.contains(&0);
        (name, if is_unfit { Box::new(Unfit) } else { output(Some(&item)) })
    };
    Ok(Streams::Many(items.into_iter().map(file).collect()))
}

/// What some commands print, one after another. It fails if one of them does, or if they print nothing.
pub struct Output {
    commands: VecDeque<Child>,
    may_end: bool,
}

impl Output {
    pub fn of(job: &Job, commands: impl IntoIterator<Item = Child>) -> Box<dyn Read + Send> {
        let may_end = job.options.allow_empty_dump;
        Box::new(Self { commands: commands.into_iter().collect(), may_end })
    }
}

impl Read for Output {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(command) = self.commands.front_mut() {
            let read = command.read(buffer)?;
            if read > 0 || buffer.is_empty() {
                self.may_end |= read > 0;
                return Ok(read);
            }
            self.commands.pop_front();
        }
        self.may_end.then_some(0).ok_or_else(|| {
            io::Error::other(
                "the dump printed nothing; have it write to its standard output and not to a file, \
                 or give the job the option --allow-empty-dump",
            )
        })
    }
}

/// An item whose name no restore could give a file fails, as a dump that broke does.
struct Unfit;

impl Read for Unfit {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        Err(io::Error::other("no file can have this name; change `save_as`, or the item"))
    }
}

#[test]
fn a_list_may_have_windows_line_ends() {
    assert_eq!(Vec::from_iter(items_in(b"#a \r\n\r\nb\rc\n")), [b"#a ", b"b\rc"]);
    assert_eq!(Vec::from_iter(items_in(b"a\r\0b\n\0")), [b"a\r", b"b\n"]);
}
