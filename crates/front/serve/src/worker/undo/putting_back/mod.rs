//! The undo. It changes a path only if that is as the task left it, and replaces each file whole, by a rename. So it can be
//! stopped at any moment, and running it again completes it.

mod together;

use std::{
    collections::{BTreeSet, HashMap},
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::fs::DirEntryExt,
    },
    sync::Arc,
};

use cairn_core::{Context, ErrorKind, Result, ensure, error};
use cairn_restore::{displace, draft_name, is_abandoned_draft, remove_draft};
use cairn_snapshot::read::SnapshotPath;
use cairn_source::inspect::Status;
use rustix::{
    fs::{self, AtFlags, FileType, Mode, OFlags},
    io::Errno,
};

use self::together::{Unit, is_placeholder};
use super::{Draft, Intent, Item, Record, Saved};
use crate::{
    text::local,
    worker::{Follower, groups::GroupGiver, home::Home},
};

const CHANGED: &str =
    "left as it is, since it has changed since; to undo this too, move it away and undo again";

#[derive(Clone, Copy, PartialEq)]
enum Action {
    Nothing,
    /// It is the customer's later work.
    Spare,
    /// What is there goes, if anything, and what was there comes back, if anything.
    PutBack,
    /// It is a folder that stays, and gets its time back.
    Time,
    /// The same, and also its mode, ACLs and xattrs.
    Rights,
}

struct Step<'a> {
    path: &'a SnapshotPath,
    before: Option<&'a Item>,
    found: Option<Item>,
    action: Action,
    /// It is put back together with the other parts of a database.
    is_joined: bool,
    /// That database, for the first of those.
    unit: Option<Unit>,
}

struct Undo<'a> {
    data: &'a File,
    steps: &'a [Step<'a>],
    home: &'a Home,
    giver: &'a GroupGiver,
    follower: &'a Follower,
    follows_failure: bool,
    /// A present name of each saved file that had several, by its identity.
    names: HashMap<(u64, u64), (SnapshotPath, Item)>,
    /// Something on each file system that has changed.
    devices: HashMap<u64, OwnedFd>,
}

impl Step<'_> {
    /// Whether that file is no longer as the undo found it.
    fn is_later_work(&self, file: &Status) -> bool {
        self.found.as_ref().is_none_or(|found| !found.is_as(file))
    }

    /// Whether it is a folder that must be opened to its owner for the undo.
    fn is_opened(&self) -> bool {
        let needed = if self.action == Action::Nothing { 0o100 } else { 0o700 };
        self.found
            .as_ref()
            .is_some_and(|it| it.is_folder() && it.is_own() && it.likeness.mode & needed != needed)
    }
}

impl Record {
    fn action(&self, found: Option<&Item>) -> Action {
        let (before, intent) = (self.before.as_ref(), self.intent);
        let Some(found) = found else {
            let is_due = before.is_some_and(|before| match intent {
                Intent::Leave(left) => !(left.is_folder && before.is_folder()),
                _ => !matches!(intent, Intent::Pass | Intent::Enter),
            });
            return if is_due { Action::PutBack } else { Action::Nothing };
        };
        let now = found.likeness;
        let intent =
            if let Intent::Leave(left) = intent { Intent::Leave(left.as_restored_to(now)) } else { intent };
        if let Some(before) = before.filter(|before| before.is_folder() && now.is_folder) {
            let earlier = before.likeness.rights();
            return match intent {
                Intent::Pass => Action::Nothing,
                Intent::Enter | Intent::Remove => Action::Time,
                Intent::Leave(left) if ![earlier, left.rights()].contains(&now.rights()) => {
                    if left.rights() == earlier { Action::Time } else { Action::Spare }
                }
                Intent::Leave(_) | Intent::Unknown => Action::Rights,
            };
        }
        let is_untouched =
            before.is_some_and(|it| (it.version(), it.ctime) == (found.version(), found.ctime));
        match intent {
            Intent::Pass | Intent::Enter => Action::Nothing,
            _ if is_untouched => Action::Nothing,
            Intent::Unknown => Action::PutBack,
            Intent::Leave(left) if now.is_file_like(left) || now.is_folder && left.is_folder => {
                Action::PutBack
            }
            _ if before.is_some_and(|before| now.is_file_like(before.likeness)) => Action::Nothing,
            _ => Action::Spare,
        }
    }
}

impl Saved {
    /// Unlocks the folders that can't be looked into, and takes in what has been done to each since the task.
    fn meet_folders(&mut self, home: &Home, giver: &GroupGiver, follows_failure: bool) {
        for (path, Record { before, intent }) in &mut self.records {
            // What fails here fails again for its step, and is named then.
            let Some(now) = Item::find(home, path).ok().flatten().filter(Item::is_folder) else { continue };
            let mode = now.likeness.mode;
            if mode & 0o500 != 0o500 && now.is_own() && now.set_mode(home, path, mode | 0o500, giver).is_ok()
            {
                home.unlocked.lock().insert(path.clone(), mode);
            }
            // Of some folders, a point of 0.5.0 has only the mode and the owner.
            if let Some(bare) = before.as_mut().filter(|it| it.is_folder() && it.identity == (0, 0)) {
                bare.likeness.mtime = now.likeness.mtime;
                bare.set_xattrs(now.xattrs.clone());
            }
            if let (Some(before), Intent::Leave(left)) = (before, intent)
                && before.is_folder()
                && left.is_folder
            {
                before.keep_later_changes(*left, &now, giver, follows_failure);
            }
        }
    }

    fn steps(&self, home: &Home, follower: &Follower) -> Result<Vec<Step<'_>>> {
        let (mut steps, mut needed) = (Vec::new(), BTreeSet::new());
        for (path, record) in self.records.iter().rev() {
            follower.ensure_wanted()?;
            let name =
                |error: &cairn_core::Error| follower.progress.lock().add_problem(error.message.clone());
            let (before, Ok(found)) = (record.before.as_ref(), Item::find(home, path).inspect_err(name))
            else {
                continue;
            };
            let is_lacking = needed.remove(path) && found.is_none();
            let is_unfinished = found.as_ref().is_some_and(|found| is_placeholder(home, path, found));
            let action =
                if is_lacking || is_unfinished { Action::PutBack } else { record.action(found.as_ref()) };
            needed.extend((action == Action::PutBack && before.is_some()).then(|| path.parent()));
            steps.push(Step { path, before, found, action, is_joined: false, unit: None });
        }
        steps.reverse();
        self.join_databases(home, &mut steps, follower);
        Ok(steps)
    }

    /// `draft` is the undo's own point, and `saved` is awaited once that is whole. See [`Order::follows_failure`](crate::worker::Order::follows_failure).
    pub(in crate::worker) async fn put_back(
        mut self,
        home: &Arc<Home>,
        draft: Option<Draft>,
        follows_failure: bool,
        giver: &GroupGiver,
        follower: &Follower,
        saved: impl Future<Output = ()>,
    ) -> Result<()> {
        self.meet_folders(home, giver, follows_failure);
        let prepared = self.steps(home, follower).and_then(|steps| {
            let intent = |step: &Step| step.before.map_or(Intent::Remove, |it| Intent::Leave(it.likeness));
            let due = steps.iter().filter(|step| matches!(step.action, Action::PutBack | Action::Rights));
            let intents = due.map(|step| (step.path.clone(), intent(step)));
            draft.map(|draft| draft.save(home, intents.collect(), giver, follower)).transpose()?;
            Ok((other_names(home, &steps, follower)?, steps))
        });
        super::close_folders(home, giver)?;
        let (names, steps) = prepared?;
        saved.await;
        follower.begin_writing()?;
        let mut undo = Undo {
            data: &self.data,
            steps: &steps,
            home,
            giver,
            follower,
            follows_failure,
            names,
            devices: HashMap::new(),
        };
        let outcome = (undo.each(steps.iter(), Undo::open_folder))
            .and_then(|()| undo.each(steps.iter().rev(), Undo::clear))
            .and_then(|()| undo.each(steps.iter(), Undo::make));
        undo.each(steps.iter().rev(), Undo::close)?;
        undo.devices.values().try_for_each(fs::syncfs).map_err(io::Error::from)?;
        outcome
    }
}

/// Looks through the home for the files that lost only some of their names, and haven't changed since.
fn other_names(
    home: &Home,
    steps: &[Step],
    follower: &Follower,
) -> Result<HashMap<(u64, u64), (SnapshotPath, Item)>> {
    let due = steps.iter().filter(|step| step.action == Action::PutBack).filter_map(|step| step.before);
    let mut sought =
        HashMap::<_, _>::from_iter(due.filter(|it| it.has_other_names).map(|it| (it.identity.1, it)));
    let (mut names, mut unlisted) = (HashMap::new(), vec![home.path.clone()]);
    // An undo that was stopped may have put some names back already, as a new file.
    for step in steps.iter().filter(|step| step.action == Action::Nothing) {
        if let Some((saved, found)) = step.before.zip(step.found.as_ref())
            && sought.get(&saved.identity.1).is_some_and(|sought| sought.identity == saved.identity)
            && found.likeness.is_file_like(saved.likeness)
            && (found.kind, &found.link_target) == (saved.kind, &saved.link_target)
        {
            sought.remove(&saved.identity.1);
            names.insert(saved.identity, (step.path.clone(), found.clone()));
        }
    }
    while !sought.is_empty()
        && let Some(folder) = unlisted.pop()
    {
        follower.ensure_wanted()?;
        for entry in std::fs::read_dir(local(&folder)).into_iter().flatten().flatten() {
            let path = folder.join(entry.file_name().as_encoded_bytes());
            if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                unlisted.push(path);
            } else if let Some(&saved) = sought.get(&entry.ino())
                && let Ok(Some(found)) = Item::find(home, &path)
                && (found.version(), found.likeness, found.owner)
                    == (saved.version(), saved.likeness, saved.owner)
            {
                sought.remove(&entry.ino());
                names.insert(saved.identity, (path, found));
            }
        }
    }
    Ok(names)
}

impl Undo<'_> {
    /// A failure is a problem of its path, unless all the others would fail too.
    fn each<'a>(
        &mut self,
        steps: impl Iterator<Item = &'a Step<'a>>,
        take: fn(&mut Self, &Step) -> Result<()>,
    ) -> Result<()> {
        for step in steps {
            match take(self, step) {
                Ok(()) => {}
                Err(error) if error.is(ErrorKind::Full) => {
                    return Err(error)
                        .context(|| format!("make room and undo again, as {} doesn't fit", step.path));
                }
                Err(error) if error.code == cairn_core::ErrorCode::Interrupted => return Err(error),
                Err(error) => self.follower.progress.lock().add_problem(format!("{}: {error}", step.path)),
            }
        }
        Ok(())
    }

    /// Lets its owner write to a folder, and removes the drafts of a task that was killed.
    fn open_folder(&mut self, step: &Step) -> Result<()> {
        let Some(found) = step.found.as_ref().filter(|it| it.is_folder()) else { return Ok(()) };
        if step.is_opened() {
            found.set_mode(self.home, step.path, found.likeness.mode | 0o700, self.giver)?;
        }
        if step.action == Action::Nothing {
            return Ok(());
        }
        let (above, name) = self.place_of(step.path)?;
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        // Another user's folder may be one that can't be listed.
        let Ok(folder) = fs::openat(above, name, flags, Mode::empty()) else { return Ok(()) };
        for entry in fs::Dir::read_from(&folder).map_err(io::Error::from)?.flatten() {
            if is_abandoned_draft(folder.as_fd(), entry.file_name().to_bytes()) {
                remove_draft(folder.as_fd(), entry.file_name().to_bytes()).map_err(io::Error::from)?;
            }
        }
        self.devices.entry(found.identity.0).or_insert(folder);
        Ok(())
    }

    /// Removes what no rename will replace.
    fn clear(&mut self, step: &Step) -> Result<()> {
        if step.is_joined {
            return self.clear_database(step);
        }
        let Some(found) = step.found.as_ref().filter(|_| step.action == Action::PutBack) else {
            return Ok(());
        };
        if found.is_folder() || step.before.is_none_or(Item::is_folder) {
            self.follower.ensure_wanted()?;
            self.ensure_is_unchanged(step)?;
            let (folder, name) = self.place_of(step.path)?;
            let is_gone = match found.is_folder().then(|| fs::unlinkat(&folder, name, AtFlags::REMOVEDIR)) {
                Some(Err(Errno::NOTEMPTY)) => return Err(error!(Io, "kept, as it holds later work")),
                Some(removed) => removed.map(|()| true).map_err(io::Error::from),
                None => displace::remove(folder.as_fd(), name, &|now| step.is_later_work(now)),
            };
            ensure!(is_gone.context(|| "not removed")?, Io, "{CHANGED}");
            let mut progress = self.follower.progress.lock();
            progress.deleted += 1;
            progress.needs_restart |= found.file_type().is_file() && !displace::knows_writers(folder.as_fd());
        }
        Ok(())
    }

    fn make(&mut self, step: &Step) -> Result<()> {
        if step.is_joined {
            return self.make_database(step);
        }
        let Some(before) = step.before.filter(|_| step.action == Action::PutBack) else { return Ok(()) };
        self.follower.ensure_wanted()?;
        let (folder, name) = self.place_of(step.path).context(|| "its folder has been replaced")?;
        let draft = &draft_name(0)[..];
        let made = self.draft(folder.as_fd(), draft, before).and_then(|adorned| {
            self.ensure_is_unchanged(step)?;
            let is_back = match displace::take_free_name(folder.as_fd(), draft, name) {
                Err(Errno::EXIST) if !before.is_folder() => {
                    self.follower.progress.lock().needs_restart |= !displace::knows_writers(folder.as_fd());
                    let doomed =
                        Status::at(folder.as_fd(), name, false).ok().filter(|now| !step.is_later_work(now));
                    displace::replace(
                        folder.as_fd(),
                        draft,
                        name,
                        doomed,
                        Some(&|now| step.is_later_work(now)),
                    )
                }
                renamed => renamed.map(|()| true).map_err(displace::explain_taking),
            };
            ensure!(is_back?, Io, "{CHANGED}");
            Result::<_>::Ok(adorned)
        });
        let _ = remove_draft(folder.as_fd(), draft);
        self.note_back(step.path, before, made?)
    }

    /// `adorned` is the result of giving it its attributes.
    fn note_back(&mut self, path: &SnapshotPath, before: &Item, adorned: Result<()>) -> Result<()> {
        if before.is_folder() {
            return adorned;
        }
        if before.has_other_names {
            self.names.extend(Item::find(self.home, path)?.map(|it| (before.identity, (path.clone(), it))));
        }
        let mut progress = self.follower.progress.lock();
        (progress.files, progress.bytes) = (progress.files + 1, progress.bytes + before.likeness.size);
        adorned.context(|| "it is back, but not with all its attributes")
    }

    /// The inner result is that of giving it its attributes.
    fn draft(&mut self, folder: BorrowedFd, name: &[u8], item: &Item) -> Result<Result<()>> {
        match self.write_draft(folder, name, item)? {
            // Under its real name, a later undo would take it for finished, or for the customer's work.
            Err(error) if error.is(ErrorKind::Full) => Err(error),
            adorned => Ok(adorned),
        }
    }

    fn write_draft(&mut self, folder: BorrowedFd, name: &[u8], item: &Item) -> io::Result<Result<()>> {
        if let Some((other, known)) = self.names.get(&item.identity).filter(|_| item.has_other_names)
            && let Ok((its_folder, its_name)) = self.home.place_of(other)
            && Item::at(its_folder.as_fd(), its_name).is_ok_and(|found| found.version() == known.version())
            && fs::linkat(its_folder, its_name, folder, name, AtFlags::empty()).is_ok()
        {
            return Ok(Ok(()));
        }
        match item.file_type() {
            FileType::RegularFile => {
                let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let mut file = File::from(fs::openat(folder, name, flags, Mode::RUSR | Mode::WUSR)?);
                self.data.seek(SeekFrom::Start(item.start))?;
                for extent in &item.extents {
                    file.seek(SeekFrom::Start(extent.start))?;
                    if io::copy(&mut self.data.take(extent.end - extent.start), &mut file)?
                        < extent.end - extent.start
                    {
                        return Err(io::Error::other("the undo point is cut short"));
                    }
                }
                file.set_len(item.likeness.size)?;
                // A file server may tell of a failed write only when the file is closed.
                nix::unistd::close(file.try_clone()?)?;
                self.devices.entry(fs::fstat(&file)?.st_dev).or_insert(file.into());
            }
            FileType::Directory => {
                fs::mkdirat(folder, name, Mode::RWXU)?;
                return Ok(item.give_rights(folder, name, 0o700, self.giver).map_err(Into::into));
            }
            FileType::Symlink => fs::symlinkat(&item.link_target[..], folder, name)?,
            kind @ (FileType::Fifo | FileType::Socket) => fs::mknodat(folder, name, kind, Mode::RUSR, 0)?,
            _ => return Err(io::Error::other("only the admin can put a device back")),
        }
        Ok(item
            .give_time(folder, name)
            .and(item.give_rights(folder, name, 0, self.giver))
            .map_err(Into::into))
    }

    /// Gives a folder its attributes, and names whatever isn't as it was.
    fn close(&mut self, step: &Step) -> Result<()> {
        let Some(now) = Item::find(self.home, step.path)? else { return Ok(()) };
        let before = step.before.filter(|before| before.is_folder() == now.is_folder());
        if now.is_folder() && now.is_own() {
            let (folder, name) = self.place_of(step.path)?;
            let rights = |it: &Item| (it.likeness.mode, it.likeness.rights(), it.owner[1]);
            if let Some(wanted) = before.filter(|_| matches!(step.action, Action::PutBack | Action::Rights)) {
                if rights(wanted) != rights(&now) {
                    wanted.give_rights(folder.as_fd(), name, 0, self.giver)?;
                }
            } else if let Some(found) = step.found.as_ref().filter(|_| step.is_opened()) {
                now.set_mode(self.home, step.path, found.likeness.mode, self.giver)?;
            } else if let Some(mode) =
                before.map(|it| it.likeness.mode).filter(|&mode| mode != now.likeness.mode)
                && step.action == Action::Time
                && self.follows_failure
                && now.likeness.mode == mode | 0o700
            {
                // As a task that was killed leaves it.
                now.set_mode(self.home, step.path, mode, self.giver)?;
            }
            let earlier = before.filter(|_| step.action != Action::Nothing);
            earlier.map(|before| before.give_time(folder.as_fd(), name)).transpose()?;
        }
        ensure!(step.action != Action::Spare, Io, "{CHANGED}");
        let is_back = |before: &&Item| match before.is_folder() {
            true => matches!(step.action, Action::PutBack | Action::Rights),
            false => now.likeness.is_file_like(before.likeness.as_restored_to(now.likeness)),
        };
        let Some(Item { owner: owner @ [uid, gid], likeness, .. }) = before.filter(is_back) else {
            return Ok(());
        };
        let (now, mode) = (Item::find(self.home, step.path)?.unwrap_or(now), likeness.mode);
        ensure!(
            (now.owner, now.likeness.mode) == (*owner, mode),
            Io,
            "it had the owner {uid}:{gid} and the mode {mode:o}, which only the admin can give back"
        );
        Ok(())
    }

    fn ensure_is_unchanged(&self, step: &Step) -> Result<()> {
        let now = Item::find(self.home, step.path)?.filter(|now| !now.is_folder());
        ensure!(
            now.is_none_or(|now| Some(now.version()) == step.found.as_ref().map(Item::version)),
            Io,
            "{CHANGED}"
        );
        Ok(())
    }

    fn place_of<'a>(&self, path: &'a SnapshotPath) -> io::Result<(OwnedFd, &'a [u8])> {
        Ok(self.home.place_of(path)?)
    }
}
