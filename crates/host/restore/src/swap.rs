//! Changes the parts of an SQLite database together, for a restore that sets nothing aside and for an undo.
//!
//! A [placeholder](sqlite::is_placeholder) has the database's name meanwhile, so a program that comes in between, or after a
//! kill, can't open it. The old parts wait beside it as `NAME.aside-XXXX`. See `journal/swapping-databases.md`.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    os::fd::BorrowedFd,
};

use cairn_core::escape;
use cairn_source::inspect::Status;
use rustix::{
    fs::{self, AtFlags, RenameFlags},
    io::Errno,
};

use super::{
    displace::{ASIDE, differs, ensure_unused, name_beside, rename_to_free},
    sqlite,
    write::CHANGED_MEANWHILE,
};

/// What becomes of one part.
#[derive(Clone, PartialEq)]
pub enum Course {
    Stays,
    Goes,
    /// The draft of this name takes its place.
    Takes(Vec<u8>),
}

/// Fails unless no program can write to `name`, and it is as it was `seen`.
pub fn ensure_as_seen(folder: BorrowedFd, name: &[u8], seen: Option<Status>) -> io::Result<()> {
    // This comes first. Once the last writer has gone, the status is final.
    ensure_unused(folder, name)?;
    let is_no_part =
        |now: &Status| now.file_type.is_dir() || sqlite::split_in(folder, name) != sqlite::split(name);
    let is_same = match sqlite::status_of(folder, name)? {
        Some(now) => !differs(seen, &now) || seen.is_none() && is_no_part(&now),
        None => seen.is_none(),
    };
    if is_same { Ok(()) } else { Err(io::Error::other(CHANGED_MEANWHILE)) }
}

/// Returns the names of the old parts that have made way, which the caller removes or keeps. On a failure all is as it was,
/// and the drafts have their own names. If it `heeds_writers`, all parts must be unused, and as they were `seen`.
pub fn swap(
    folder: BorrowedFd,
    database: &[u8],
    seen: &[Option<Status>; 4],
    courses: &[Course; 4],
    heeds_writers: bool,
) -> io::Result<[Option<Vec<u8>>; 4]> {
    let (names, number) = (sqlite::names_of(database), RandomState::new().hash_one(database));
    let kept: [_; 4] = std::array::from_fn(|part| name_beside(&names[part], ASIDE, number ^ part as u64));
    let check = |main: &[u8]| {
        let places = [main].into_iter().chain(names[1..].iter().map(Vec::as_slice));
        places
            .zip(seen)
            .filter(|_| heeds_writers)
            .try_for_each(|(name, seen)| ensure_as_seen(folder, name, *seen))
    };
    // A database that is in use mustn't leave its name even for a moment.
    check(database)?;
    let old = seen[0].map(|_| &kept[0][..]);
    let is_held = hold(folder, database, old)?;

    let leaves = |part: usize| seen[part].is_some() && courses[part] != Course::Stays;
    let out = |part: usize| leaves(part).then(|| (&names[part][..], &kept[part][..]));
    let draft = |part: usize| if let Course::Takes(draft) = &courses[part] { Some(&draft[..]) } else { None };
    let into = |part: usize| draft(part).map(|draft| (draft, &names[part][..]));
    // Without a placeholder, this order at least leaves no database beside the log of another.
    let main = [out(0), into(0)].into_iter().filter(|_| !is_held);
    let moves = Vec::from_iter((1..4).map(out).chain(main).chain((1..4).map(into)).flatten());

    let mut made = 0;
    let mut advance = || {
        old.filter(|_| is_held).map_or(Ok(()), check)?;
        for (from, to) in &moves {
            rename_to_free(folder, from, to, || ())?;
            made += 1;
        }
        let last = if courses[0] == Course::Stays { old } else { draft(0) };
        if is_held { release(folder, database, last) } else { Ok(()) }
    };
    let Err(cause) = advance() else {
        return Ok(std::array::from_fn(|part| leaves(part).then(|| kept[part].clone())));
    };
    let go_back = || {
        moves[..made].iter().rev().try_for_each(|(from, to)| rename_to_free(folder, to, from, || ()))?;
        if is_held { release(folder, database, old) } else { Ok(()) }
    };
    Err(match go_back() {
        Ok(()) => cause,
        Err(_) => io::Error::other(format!(
            "{cause}; its old files lie beside it, with names like {}, so try again before you start its program",
            escape(&kept[0])
        )),
    })
}

/// Gives the database's name to a placeholder, and says whether the file system can have one. If there is a database, it gets
/// the name `kept`. Its own is never free if that can be helped, as a program would make an empty one and discard the logs.
fn hold(folder: BorrowedFd, database: &[u8], kept: Option<&[u8]>) -> io::Result<bool> {
    match sqlite::make_placeholder(folder, kept.unwrap_or(database)) {
        Err(Errno::PERM | Errno::NOSYS | Errno::NOTSUP) => return Ok(false),
        made => made?,
    }
    let Some(kept) = kept else { return Ok(true) };
    if fs::renameat_with(folder, kept, folder, database, RenameFlags::EXCHANGE).is_ok() {
        return Ok(true);
    }
    let spare = &super::displace::random_name_beside(database, ASIDE)[..];
    let in_steps = || {
        fs::renameat(folder, kept, folder, spare)?;
        let is_linked = fs::linkat(folder, database, folder, kept, AtFlags::empty()).is_ok();
        if !is_linked {
            fs::renameat(folder, database, folder, kept)?;
        }
        fs::renameat(folder, spare, folder, database).inspect_err(|_| match is_linked {
            true => _ = fs::unlinkat(folder, kept, AtFlags::empty()),
            false => _ = rename_to_free(folder, kept, database, || ()),
        })
    };
    in_steps().inspect_err(|_| {
        for name in [kept, spare].into_iter().filter(|name| sqlite::is_placeholder(folder, name)) {
            // The failure to report is the one that has left it.
            let _ = fs::unlinkat(folder, name, AtFlags::empty());
        }
    })?;
    Ok(true)
}

/// Gives the placeholder's name to the file `to`, or frees it.
fn release(folder: BorrowedFd, database: &[u8], to: Option<&[u8]>) -> io::Result<()> {
    Ok(match to {
        Some(file) => fs::renameat(folder, file, folder, database),
        None => fs::unlinkat(folder, database, AtFlags::empty()),
    }?)
}
