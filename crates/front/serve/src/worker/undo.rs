//! The undo point: what a restore is about to change, kept on this host.
//!
//! It is two files that only the server can open. `ID.tar` has those of the paths that existed, as GNU tar writes them.
//! `ID.paths` lists them all, so that an undo also knows what to remove: [`MAGIC`], then for each path a byte for its
//! [`Form`], its mode, user and group as eight hex digits each, its bytes and a NUL, and then [`END`]. The list is written last,
//! and both are synced before anything changes.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File, Metadata, Permissions},
    io::{self, BufRead, ErrorKind::NotFound, Read, Write},
    os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt, PermissionsExt},
    },
    path::PathBuf,
    process::{ChildStdout, Command, Stdio},
    sync::Arc,
    thread,
};

use cairn_api::diff::Difference;
use cairn_core::{Context, Result, ensure, error};
use cairn_restore::{
    read::{Change, SnapshotPath},
    restore::{Guard, is_abandoned_draft},
};
use rustix::process::{Gid, getegid, geteuid, getgroups};
use serde::{Deserialize, Serialize};

use super::{Follower, groups::GroupGiver, owners::SET_GID};
use crate::text::{MAX_PATH_BYTES, local};

const MAGIC: &[u8] = b"cairn undo point 3\0";
/// No path's record begins so, and it follows a NUL.
const END: &[u8] = b".\0";
/// Far more than a task shows.
const MOST_COMPLAINTS: usize = 1000;

/// The path of its files, without their endings.
#[derive(Serialize, Deserialize)]
pub struct UndoPoint(pub PathBuf);

/// What lay at a path.
#[derive(Clone, Copy, PartialEq)]
#[repr(u8)]
enum Form {
    Absent = b'-',
    Folder = b'd',
    Other = b'f',
}

pub struct Draft {
    archive: File,
    list: File,
    max_bytes: u64,
}

pub struct Saved {
    archive: File,
    forms: BTreeMap<SnapshotPath, Form>,
    modes: BTreeMap<SnapshotPath, u32>,
    owners: Vec<(SnapshotPath, [u32; 2])>,
}

/// The paths that a task will change.
pub struct Touched {
    paths: BTreeSet<SnapshotPath>,
    /// Those of them at which no folder will be left.
    going: BTreeSet<SnapshotPath>,
}

impl UndoPoint {
    fn files(&self) -> [PathBuf; 2] {
        ["paths", "tar"].map(|ending| self.0.with_extension(ending))
    }

    pub fn is_whole(&self) -> bool {
        let tail = || {
            let (list, mut tail) = (File::open(&self.files()[0]).ok()?, [0; END.len() + 1]);
            list.read_exact_at(&mut tail, list.metadata().ok()?.len().checked_sub(END.len() as u64 + 1)?)
                .ok()?;
            Some(tail)
        };
        tail().is_some_and(|tail| tail[0] == 0 && &tail[1..] == END)
    }

    pub fn bytes(&self) -> u64 {
        self.files().iter().filter_map(|file| file.metadata().ok()).map(|found| found.len()).sum()
    }

    pub fn remove(&self) -> Result<()> {
        self.files().iter().try_for_each(|file| match fs::remove_file(file) {
            Err(error) if error.kind() != NotFound => Err(error.into()),
            _ => Ok(()),
        })
    }

    pub(super) fn create(&self, max_bytes: u64) -> Result<Draft> {
        let [list, archive] = self.files().map(File::create);
        File::open(self.0.with_file_name(""))?.sync_all()?;
        Ok(Draft { archive: archive?, list: list?, max_bytes })
    }

    pub(super) fn open(&self) -> Result<Saved> {
        let [list, archive] = self.files();
        let (list, archive) =
            (fs::read(list).context(|| "the undo point is no longer kept")?, File::open(archive)?);
        let record = |record: &[u8]| {
            let (&form, rest) = record.strip_suffix(b"\0")?.split_first()?;
            let (digits, path) = rest.split_at_checked(24)?;
            let number = |at: usize| u32::from_str_radix(str::from_utf8(&digits[at..at + 8]).ok()?, 16).ok();
            let (mode, owner, path) =
                (number(0)?, [number(8)?, number(16)?], SnapshotPath::parse(path).ok()?);
            let form =
                [Form::Absent, Form::Folder, Form::Other].into_iter().find(|known| *known as u8 == form);
            Some(((path.clone(), form?), (path.clone(), mode), (path, owner)))
        };
        let records = list.strip_prefix(MAGIC).and_then(|rest| rest.strip_suffix(END));
        let parsed =
            records.and_then(|records| records.split_inclusive(|&byte| byte == 0).map(record).collect());
        let (forms, modes, owners) =
            parsed.ok_or_else(|| error!(Corrupt, "the undo point's list is damaged"))?;
        Ok(Saved { archive, forms, modes, owners })
    }
}

/// What a dry run names, with all that lies in the folders that would go.
pub fn touched_by(changes: Vec<Difference>) -> Result<Touched> {
    let goes = |it: &&Difference| matches!(it.change, Change::Removed | Change::Type);
    let mut unlisted = Vec::from_iter(changes.iter().filter(goes).map(|it| it.path.clone()));
    let mut going = BTreeSet::from_iter(unlisted.clone());
    while let Some(folder) = unlisted.pop() {
        if local(&folder).symlink_metadata().is_ok_and(|found| found.is_dir()) {
            for entry in fs::read_dir(local(&folder)).context(|| &folder)? {
                let path = folder.join(entry?.file_name().as_encoded_bytes());
                unlisted.extend(going.insert(path.clone()).then_some(path));
            }
        }
    }
    Ok(Touched { paths: changes.into_iter().map(|it| it.path).chain(going.clone()).collect(), going })
}

/// What lies now at each of the `paths`, and at the folders between them and `home`. Nothing lies behind a symlink.
fn look(home: &SnapshotPath, paths: &BTreeSet<SnapshotPath>) -> Result<BTreeMap<SnapshotPath, Form>> {
    let mut forms = BTreeMap::from([(home.clone(), Form::Folder)]);
    for path in paths.iter().filter(|path| home.contains(path)) {
        let (mut reached, mut form) = (home.clone(), Form::Folder);
        for name in path.components().skip(home.components().count()) {
            reached.push(name);
            if let Some(known) = forms.get(&reached) {
                form = *known;
                continue;
            }
            form = match (form == Form::Folder).then(|| local(&reached).symlink_metadata()) {
                None => Form::Absent,
                Some(Err(error)) if error.kind() == NotFound => Form::Absent,
                Some(Err(error)) => return Err(error).context(|| &reached),
                Some(Ok(found)) if found.is_dir() => Form::Folder,
                Some(Ok(_)) => Form::Other,
            };
            forms.insert(reached.clone(), form);
        }
    }
    Ok(forms)
}

/// The mode of something that this user owns.
fn own_mode(path: &SnapshotPath) -> Option<u32> {
    let found = local(path).symlink_metadata().ok()?;
    (found.uid() == geteuid().as_raw() && !found.is_symlink()).then(|| found.mode() & 0o7777)
}

/// Whether a folder with this mode hands down a group that this user isn't in. Setting any mode on it would end that, and
/// tar sets that of every folder in the archive.
fn hands_down_other_group(folder: &SnapshotPath, mode: u32) -> bool {
    let is_own = |gid| gid == getegid() || getgroups().is_ok_and(|groups| groups.contains(&gid));
    mode & SET_GID != 0
        && local(folder).symlink_metadata().is_ok_and(|found| !is_own(Gid::from_raw(found.gid())))
}

/// Lets a restore take away only folders, which go when they are empty, and these files as they are now. Mail that arrives
/// after this would otherwise be deleted, and be in no undo point.
fn guard_for<'a>(paths: impl Iterator<Item = &'a SnapshotPath>) -> Guard {
    // The change time would also move when the restore replaces another of the file's names.
    let version = |found: Metadata| (found.ino(), found.len(), found.mtime(), found.mtime_nsec());
    let saved = BTreeMap::from_iter(
        paths.filter_map(|path| Some((path.clone(), version(local(path).symlink_metadata().ok()?)))),
    );
    Arc::new(move |path| {
        let found = match local(path).symlink_metadata() {
            Err(error) if error.kind() == NotFound => return Ok(()),
            found => found?,
        };
        let may_go = found.is_dir() || saved.get(path) == Some(&version(found));
        ensure!(may_go, Io, "left as it is, since it was written after the undo point was saved");
        Ok(())
    })
}

/// Opens a folder to its owner, and removes what a restore may have added that is no path of the list: the drafts of one
/// that was killed, and xattrs. The archive gives back those that the folder had.
fn clear_folder(folder: &SnapshotPath, is_archived: bool) -> io::Result<()> {
    let mode = own_mode(folder);
    if let Some(mode) = mode.filter(|mode| mode & 0o700 != 0o700) {
        fs::set_permissions(local(folder), Permissions::from_mode(mode | 0o700))?;
    }
    // Another user's folder may be one that can only be passed through.
    let Ok(opened) = File::open(local(folder)) else { return Ok(()) };
    for entry in fs::read_dir(local(folder))? {
        let entry = entry?;
        if is_abandoned_draft(opened.as_fd(), entry.file_name().as_encoded_bytes()) {
            fs::remove_file(entry.path())?;
        }
    }
    if is_archived && mode.is_some() {
        let xattrs = cairn_source::inspect::xattrs_of(opened.as_fd())?;
        for xattr in xattrs.iter().filter(|xattr| xattr.name.starts_with(b"user.")) {
            rustix::fs::fremovexattr(&opened, &xattr.name[..])?;
        }
    }
    Ok(())
}

impl Draft {
    pub(super) fn save(
        mut self,
        home: &SnapshotPath,
        Touched { paths, going }: Touched,
        follower: &Follower,
    ) -> Result<Guard> {
        ensure!(
            paths.iter().all(|path| local(path).as_os_str().len() < MAX_PATH_BYTES),
            TooLarge,
            "nothing was changed, as an undo can't reach a path of {MAX_PATH_BYTES} bytes; restore a copy, or go without an undo point"
        );
        let forms = look(home, &paths)?;
        let guard = guard_for(forms.iter().filter(|(_, form)| **form == Form::Other).map(|(path, _)| path));
        if paths.is_empty() {
            return Ok(guard);
        }
        let (mut list, mut names) = (MAGIC.to_vec(), Vec::new());
        for (path, form) in forms {
            let found = local(&path).symlink_metadata();
            let [mode, uid, gid] =
                found.map_or([0; 3], |found| [found.mode() & 0o7777, found.uid(), found.gid()]);
            let numbers = format!("{mode:08x}{uid:08x}{gid:08x}");
            list.extend([&[form as u8], numbers.as_bytes(), path.relative(), b"\0"].concat());
            // Another user's folder on the way could not be given its time back.
            let takes_folder = || {
                own_mode(&path).is_some() && (going.contains(&path) || !hands_down_other_group(&path, mode))
            };
            if form == Form::Other || form == Form::Folder && takes_folder() {
                names.extend([b".", &path.relative()[home.relative().len()..], b"\0"].concat());
            }
        }
        list.extend(END);
        let keep = |mut archive: ChildStdout| {
            let mut bytes = list.len() as u64;
            while let copied @ 1.. = io::copy(&mut archive.by_ref().take(1 << 20), &mut self.archive)? {
                bytes += copied;
                follower.ensure_wanted()?;
                ensure!(
                    bytes <= self.max_bytes,
                    TooLarge,
                    "this account has room for only {} more",
                    cairn_units::bytes(self.max_bytes)
                );
            }
            Ok(self.archive.sync_all()?)
        };
        let options = [
            "--create",
            "--format=posix",
            "--sparse",
            // Some releases of tar extract a read-only file with an xattr as an empty one. The list has the true mode.
            "--mode=u+w",
            "--no-recursion",
            "--null",
            "--no-unquote",
            "--files-from=-",
        ];
        let saved = tar(home, &options, &[], &names[..], keep).and_then(|(code, said)| {
            // With 1, a file was written to while it was read, as a log may always be.
            ensure!(
                matches!(code, Some(0 | 1)),
                Io,
                "{}",
                said.first().map_or("tar was killed", String::as_str)
            );
            self.list.write_all(&list)?;
            Ok(self.list.sync_all()?)
        });
        saved.map(|()| guard).map_err(|mut error| {
            error.message = format!(
                "nothing was changed, as the undo point can't be saved: {error}. Choose less, restore a copy, or go without an undo point"
            );
            error
        })
    }
}

impl Saved {
    pub(super) fn owners(&self) -> impl Iterator<Item = [u32; 2]> {
        self.owners.iter().map(|&(_, owner)| owner)
    }

    pub(super) fn into_absent(self) -> impl Iterator<Item = SnapshotPath> {
        self.forms.into_iter().filter(|(_, form)| *form == Form::Absent).map(|(path, _)| path)
    }

    pub(super) fn touched(&self) -> Touched {
        let going = self.forms.iter().filter(|(_, form)| **form != Form::Folder);
        Touched {
            paths: self.forms.keys().cloned().collect(),
            going: going.map(|(path, _)| path.clone()).collect(),
        }
    }

    /// It can't be cancelled, as that would leave a file half written. If it is killed, running it again completes it.
    pub(super) fn put_back(self, home: &SnapshotPath, giver: &GroupGiver, follower: &Follower) -> Result<()> {
        let paths = self.touched().paths;
        let (now, bytes) = (look(home, &paths)?, self.archive.metadata()?.len());
        follower.progress.lock().total_bytes = Some(bytes);
        for (folder, _) in now.iter().filter(|(_, form)| **form == Form::Folder) {
            let is_archived =
                self.modes.get(folder).is_some_and(|&mode| !hands_down_other_group(folder, mode))
                    && self.forms.get(folder) == Some(&Form::Folder);
            if let Err(error) = clear_folder(folder, is_archived) {
                follower.progress.lock().add_problem(format!("{folder}: {error}"));
            }
        }
        for (path, &form) in now.iter().rev().filter(|(path, form)| self.forms.get(path) != Some(form)) {
            let removed = match form {
                Form::Absent => continue,
                // A folder that has gained other files since stays, with those.
                Form::Folder => fs::remove_dir(local(path)),
                Form::Other => fs::remove_file(local(path)),
            };
            match removed {
                Ok(()) => follower.progress.lock().deleted += 1,
                Err(error) => follower.progress.lock().add_problem(format!("{path}: not removed: {error}")),
            }
        }
        let options = [
            "--extract",
            "--preserve-permissions",
            "--same-owner",
            "--delay-directory-restore",
            "--warning=no-timestamp",
        ];
        let given = BTreeSet::from_iter(self.owners().filter(|&owner| giver.can_give(owner)));
        let refusals = given.iter().map(|[uid, gid]| {
            format!(": Cannot change ownership to uid {uid}, gid {gid}: Operation not permitted")
        });
        let (code, mut said) = tar(home, &options, &Vec::from_iter(refusals), self.archive, |_| Ok(()))?;
        ensure!(code == Some(0) || code.is_some() && !said.is_empty(), Io, "tar was killed; undo it again");
        let is_for_space = |line: &&String| {
            [": Wrote only ", ": No space left on device", ": Disk quota exceeded"]
                .iter()
                .any(|sign| line.contains(sign))
        };
        if let Some(line) = said.iter().find(is_for_space) {
            return Err(error!(
                Full,
                "the disk or the quota is full, so files are cut short or missing ({line}); make room, and undo the restore again"
            ));
        }
        said.retain(|line| !line.ends_with("Exiting with failure status due to previous errors"));
        let now = look(home, &paths)?;
        for (path, owner @ [_, gid]) in &self.owners {
            if given.contains(owner)
                && now.get(path) == self.forms.get(path)
                && let Err(error) = giver.give(path, *gid, self.modes[path])
            {
                follower
                    .progress
                    .lock()
                    .add_problem(format!("{path}: couldn't get its group {gid} back: {error}"));
            }
        }
        for (path, &form) in now
            .iter()
            .rev()
            .filter(|(path, form)| **form != Form::Absent && self.forms.get(path) == Some(form))
        {
            let saved = self.modes[path];
            let Some(mode) = own_mode(path).filter(|&mode| mode != saved) else { continue };
            // A file that has lost its owner must not get a set-id bit back.
            let wanted = if form == Form::Folder { saved } else { saved & mode };
            if fs::set_permissions(local(path), Permissions::from_mode(wanted)).is_err()
                || own_mode(path) != Some(saved)
            {
                follower.progress.lock().add_problem(format!("{path}: couldn't get its mode {saved:o} back"));
            }
        }
        rustix::fs::syncfs(File::open(local(home))?).map_err(io::Error::from)?;
        let mut progress = follower.progress.lock();
        said.into_iter().for_each(|line| progress.add_problem(line));
        // The archive has no socket, and no folder of another user's.
        for (path, _) in
            now.iter().filter(|(path, form)| **form == Form::Absent && self.forms.get(path) != Some(form))
        {
            progress.add_problem(format!("{path}: couldn't be put back"));
        }
        progress.files = self.forms.values().filter(|form| **form == Form::Other).count() as u64;
        progress.bytes = bytes;
        Ok(())
    }
}

/// Runs GNU tar in `home`, and returns its exit code and its first complaints, but for those with an `expected` ending.
fn tar(
    home: &SnapshotPath,
    options: &[&str],
    expected: &[String],
    mut input: impl Read + Send,
    take_output: impl FnOnce(ChildStdout) -> Result<()>,
) -> Result<(Option<i32>, Vec<String>)> {
    let mut command = Command::new("tar");
    command
        .args(["--file=-", "--numeric-owner", "--xattrs", "--acls"])
        .args(options)
        .current_dir(local(home));
    // The customer can read this process's environment.
    command.env_clear().env("PATH", "/usr/bin:/bin");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().context(|| "can't run GNU tar")?;
    let pipes = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
    let ((mut stdin, stdout), stderr) = pipes.expect("all three are pipes");
    let mut said = Vec::new();
    let taken = thread::scope(|scope| {
        // Input that ends early makes tar complain.
        scope.spawn(move || io::copy(&mut input, &mut stdin));
        scope.spawn(|| {
            let lines = io::BufReader::new(stderr).split(b'\n').map_while(io::Result::ok);
            for line in lines.map(|line| String::from_utf8_lossy(&line).into_owned()) {
                if said.len() < MOST_COMPLAINTS && !expected.iter().any(|ending| line.ends_with(ending)) {
                    said.push(line);
                }
            }
        });
        take_output(stdout).inspect_err(|_| _ = child.kill())
    });
    let status = child.wait()?;
    taken.map(|()| (status.code(), said))
}
