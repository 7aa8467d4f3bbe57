//! Returns the files of one closed folder to their names. It removes only what the restore has made and nobody has changed.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    os::fd::BorrowedFd,
};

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

#[derive(Clone, Copy)]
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
    let records = record::list(closed)?;
    let names = HashSet::<&[u8]>::from_iter(records.iter().map(Record::name));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for record in &records {
        let (database, part) = sqlite::split_among(Some(folder), record.name(), |log| names.contains(log));
        groups.entry(database).or_default().push((part, record));
    }
    let mut staying = Vec::new();
    for (database, mut group) in groups {
        // No kill may leave a database beside another's log. So its added logs go first, and its own come last.
        group.sort_by_key(|&(part, record)| {
            if matches!(record.reason, Reason::Added(_)) { -(part as i8) } else { 1 + part as i8 }
        });
        if let Err(cause) = put_back_group(folder, closed, database, &group, returned) {
            staying.push((group[0].1.name().into(), cause));
        }
    }
    Ok(staying)
}

/// A group is one file, or the parts of an SQLite database. None of them moves unless all can.
fn put_back_group(
    folder: BorrowedFd,
    closed: BorrowedFd,
    database: &[u8],
    group: &[(usize, &Record)],
    returned: &mut u64,
) -> io::Result<()> {
    for (record, step) in plan(folder, closed, database, group)? {
        let (name, own_name) = (record.name(), &record.own_name[..]);
        let is_old_file = !matches!(step, Step::Remove(_)) && !sqlite::is_placeholder(closed, own_name);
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
        *returned += u64::from(is_old_file);
    }
    // Only restored files and empty notes are left.
    group.iter().try_for_each(|(_, record)| match fs::unlinkat(closed, &record.own_name, AtFlags::empty()) {
        Err(Errno::NOENT) => Ok(()),
        removed => Ok(removed?),
    })
}

fn plan<'a>(
    folder: BorrowedFd,
    closed: BorrowedFd,
    database: &[u8],
    group: &[(usize, &'a Record)],
) -> io::Result<Vec<(&'a Record, Step)>> {
    let mut waiting = Vec::new();
    for &(part, record) in
        group.iter().filter(|(_, it)| !matches!(it.reason, Reason::Added(_) | Reason::Seen(_)))
    {
        let held = outline_at(closed, &record.own_name)?.ok_or(Errno::NOENT)?;
        waiting.extend((record.reason != Reason::Replaced(held)).then_some((part, record, held)));
    }
    if waiting.is_empty() {
        return Ok(Vec::new());
    }
    let (mut live, mut steps) = ([None; 4], Vec::new());
    let is_database = sqlite::is_database(folder, database);
    for (part, name) in sqlite::names_of(database).iter().enumerate() {
        let reasons = Vec::from_iter(group.iter().filter(|it| it.0 == part).map(|it| it.1.reason));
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
    let remove_added = |live: &mut [Option<Outline>; 4], steps: &mut Vec<_>| {
        for &(part, record) in group {
            if let Some(ours) = live[part].take_if(|found| record.reason == Reason::Added(*found)) {
                steps.push((record, Step::Remove(ours)));
            }
        }
    };
    remove_added(&mut live, &mut steps);
    // A name may have been replaced twice: by a placeholder first, or in a folder that the snapshot has under two paths.
    while !waiting.is_empty() {
        let follows = |&(part, record, _): &(usize, &Record, _)| {
            live[part].is_none_or(|found| record.reason == Reason::Replaced(found))
        };
        let next = waiting.iter().position(follows);
        let (part, record, held) = waiting.remove(next.ok_or_else(|| io::Error::other(HAS_CHANGED))?);
        steps.push((record, live[part].replace(held).map_or(Step::Return, Step::Swap)));
    }
    remove_added(&mut live, &mut steps);
    // The placeholder that covered the logs while they went covers them while they return.
    let (mut main, logs): (Vec<_>, Vec<_>) =
        steps.iter().copied().partition(|(record, _)| record.name() == database);
    let returning = main.first().filter(|(record, _)| sqlite::is_placeholder(closed, &record.own_name));
    if returning.is_some() || sqlite::is_placeholder(folder, database) {
        let last = main.split_off(returning.iter().count());
        steps = [main, logs, last].concat();
    }
    Ok(steps)
}

fn outline_at(folder: BorrowedFd, name: &[u8]) -> rustix::io::Result<Option<Outline>> {
    match Status::at(folder, name, false) {
        Err(Errno::NOENT | Errno::NAMETOOLONG) => Ok(None),
        found => Ok(Some(Outline::of(&found?))),
    }
}
