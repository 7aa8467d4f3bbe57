//! Returns the files of one closed folder to their names. It removes only what the restore has made and nobody has changed.

use std::{io, os::fd::BorrowedFd};

use cairn_source::inspect::Status;
use rustix::{
    fs::{self, AtFlags, RenameFlags},
    io::Errno,
};

use super::{
    move_to_free,
    record::{self, Outline, Reason, Record},
};
use crate::{displace, sqlite};

const HAS_CHANGED: &str = "what has its name now, or its database's, has changed since";

enum Step {
    /// The restored file leaves a name that was free.
    Remove(Outline),
    /// The old file takes its name from the restored one.
    Swap(Outline),
    /// The old file takes its free name.
    Return,
}

/// Returns the names that stay in the closed folder, each with the cause. It counts the files that have `returned`.
pub fn put_back(
    folder: BorrowedFd,
    closed: BorrowedFd,
    returned: &mut u64,
) -> rustix::io::Result<Vec<(Vec<u8>, io::Error)>> {
    let mut records = record::list(closed)?;
    // As in a restore, no kill may leave a database beside another's log. So its added logs go first, and its own come last.
    let order = |record: &Record| {
        let (database, part) = sqlite::split(record.name());
        (
            database.to_vec(),
            if matches!(record.reason, Reason::Added(_)) { -(part as i8) } else { 1 + part as i8 },
        )
    };
    records.sort_by_cached_key(order);
    let mut staying = Vec::new();
    for group in records.chunk_by(|one, other| sqlite::split(one.name()).0 == sqlite::split(other.name()).0) {
        if let Err(cause) = put_back_group(folder, closed, group, returned) {
            staying.push((group[0].name().into(), cause));
        }
    }
    Ok(staying)
}

/// A group is one file, or the parts of an SQLite database. None of them moves unless all can.
fn put_back_group(
    folder: BorrowedFd,
    closed: BorrowedFd,
    group: &[Record],
    returned: &mut u64,
) -> io::Result<()> {
    for (record, step) in plan(folder, closed, group)? {
        let (name, own_name) = (record.name(), &record.own_name[..]);
        let is_done = match step {
            Step::Remove(ours) => displace::remove(folder, name, &|found| Outline::of(found) != ours)?,
            Step::Return => move_to_free(closed, own_name, folder, name).map(|()| true)?,
            Step::Swap(ours) => {
                let swap = || fs::renameat_with(closed, own_name, folder, name, RenameFlags::EXCHANGE);
                swap()?;
                let is_ours = displace::ensure_unused(closed, own_name).is_ok()
                    && outline_at(closed, own_name).is_ok_and(|found| found == Some(ours));
                is_ours || swap().map(|()| false)?
            }
        };
        if !is_done {
            return Err(io::Error::other(HAS_CHANGED));
        }
        *returned += u64::from(!matches!(step, Step::Remove(_)));
    }
    // Only restored files and empty notes are left.
    group.iter().try_for_each(|record| match fs::unlinkat(closed, &record.own_name, AtFlags::empty()) {
        Err(Errno::NOENT) => Ok(()),
        removed => Ok(removed?),
    })
}

fn plan<'a>(
    folder: BorrowedFd,
    closed: BorrowedFd,
    group: &'a [Record],
) -> io::Result<Vec<(&'a Record, Step)>> {
    let mut waiting = Vec::new();
    for record in group.iter().filter(|it| !matches!(it.reason, Reason::Added(_) | Reason::Seen(_))) {
        let held = outline_at(closed, &record.own_name)?.ok_or(Errno::NOENT)?;
        waiting.extend((record.reason != Reason::Replaced(held)).then_some((record, held)));
    }
    if waiting.is_empty() {
        return Ok(Vec::new());
    }
    let (database, mut live, mut steps) = (sqlite::split(group[0].name()).0, [None; 4], Vec::new());
    let is_database = sqlite::is_database(folder, database);
    for (part, name) in sqlite::names_of(database).iter().enumerate() {
        let reasons = Vec::from_iter(group.iter().filter(|it| it.name() == name).map(|it| it.reason));
        if is_database || !reasons.is_empty() {
            displace::ensure_unused(folder, name)
                .or_else(|cause| outline_at(folder, name)?.map_or(Ok(()), |_| Err(cause)))?;
            live[part] = outline_at(folder, name)?;
        }
        let is_known = |it| {
            [Reason::Replaced(it), Reason::Added(it), Reason::Seen(it)].iter().any(|it| reasons.contains(it))
        };
        if live[part].is_some_and(|found| !is_known(found)) && sqlite::holds_data(folder, database, part) {
            return Err(io::Error::other(HAS_CHANGED));
        }
    }
    let part_of = |record: &Record| sqlite::split(record.name()).1;
    for record in group {
        if let Some(ours) = live[part_of(record)].take_if(|found| record.reason == Reason::Added(*found)) {
            steps.push((record, Step::Remove(ours)));
        }
    }
    // A folder that the snapshot has under two paths may have had one name replaced twice.
    while !waiting.is_empty() {
        let follows = |record: &Record| {
            live[part_of(record)].is_none_or(|found| record.reason == Reason::Replaced(found))
        };
        let next = waiting.iter().position(|(record, _)| follows(record));
        let (record, held) = waiting.remove(next.ok_or_else(|| io::Error::other(HAS_CHANGED))?);
        steps.push((record, live[part_of(record)].replace(held).map_or(Step::Return, Step::Swap)));
    }
    Ok(steps)
}

fn outline_at(folder: BorrowedFd, name: &[u8]) -> rustix::io::Result<Option<Outline>> {
    match Status::at(folder, name, false) {
        Err(Errno::NOENT | Errno::NAMETOOLONG) => Ok(None),
        found => Ok(Some(Outline::of(&found?))),
    }
}
