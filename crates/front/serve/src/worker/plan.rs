//! What a restore must know of its snapshot, and the checks of the home against that, before and after.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    fs,
    hash::{BuildHasher, RandomState},
    io,
};

use cairn_api::{
    Call,
    restore::{Overwrite, Ownership, Request},
    snapshot_choice::{Purpose, Which},
};
use cairn_core::{Context, Result, ensure, error};
use cairn_format::{
    acl::permissions_without_acl,
    tree::{Entry, Kind},
};
use cairn_restore::sqlite::with_saved_logs;
use cairn_snapshot::read::{Pinned, SnapshotPath};
use rustix::{
    fs::{Access, AtFlags, accessat, mkdirat},
    io::Errno,
};

use super::{
    home::{Home, name_of},
    owners::Foreign,
    undo::Likeness,
};
use crate::{
    accounts::Owner,
    reading::{
        Lacks,
        rights::{self, Survey},
    },
    tasks::{Mode, Task},
    text::{common_part, literal_pattern, local, way_down},
};

#[derive(Default)]
pub struct Plan {
    which: Which,
    paths: Vec<SnapshotPath>,
    /// Patterns for what the customer may not read.
    excludes: Vec<String>,
    pub bytes: u64,
    pub foreign: Vec<Foreign>,
    /// What was asked for, and won't be restored.
    pub problems: Vec<String>,
    /// The folders at which a restore would follow a symlink, and not replace it. Each has a mode that opens it to nobody new.
    passed: BTreeMap<SnapshotPath, u32>,
    /// What the snapshot has, by the hashes of the paths.
    saved: HashMap<u64, Likeness>,
    hasher: RandomState,
    closed: Vec<SnapshotPath>,
}

impl Plan {
    /// A folder that the store has lost is left out, unless the restore could destroy the last copy of one of its files.
    pub async fn make(call: &Call, owner: &Owner, task: &Task, has_undo_point: bool) -> Result<Self> {
        let mut plan = Self {
            which: Which { snapshot: task.snapshot.clone(), ..Which::default() },
            paths: task.paths.iter().map(|path| path.0.clone()).collect(),
            ..Self::default()
        };
        let pinned = plan.which.open(call, Purpose::Restore(&plan.paths)).await?;
        let destroys = matches!(task.mode, Mode::Merge | Mode::Replace) && !has_undo_point;
        let surveyed = plan.survey(&pinned, owner, destroys).await;
        pinned.release().await;
        surveyed.map(|()| plan)
    }

    async fn survey(&mut self, pinned: &Pinned, owner: &Owner, destroys: bool) -> Result<()> {
        self.paths = with_saved_logs(&pinned.tree, &self.paths).await?;
        let (paths, tree, links) = (&self.paths, &pinned.tree, pinned.links());
        let (covered, lacks) = (pinned.covered_paths().await?, Lacks::of(&pinned.snapshot, tree)?);
        for path in paths {
            rights::reach(owner, tree, path).await?;
            // A restore would follow such a link, to files that haven't been judged.
            let is_followed = links.iter().any(|(named, _)| named.contains(path));
            ensure!(!is_followed, Invalid, "{path} was a symlink; restore the folder that it led to");
            self.problems.extend(lacks.within(owner, tree, path).await?);
        }
        let note = |folder: &SnapshotPath, entry: &Entry| {
            self.foreign.extend(Foreign::of(owner, paths, folder, entry));
            let path = folder.join(&entry.name);
            self.saved.insert(self.hasher.hash_one(&path), Likeness::of(entry));
            let is_in = |tops: &[SnapshotPath]| tops.is_empty() || tops.iter().any(|top| top.contains(&path));
            if matches!(entry.kind, Kind::Directory(_))
                && owner.folder.0.contains(folder)
                && (!is_in(paths) || !is_in(&covered) || covered.contains(&path))
            {
                let mode = u32::from(permissions_without_acl(entry)) & 0o777;
                // It gets the customer's group, whose members were among the others.
                let for_group = if entry.gid == owner.gid { 0o070 } else { mode << 3 };
                self.passed.insert(path, 0o700 | mode & (0o707 | for_group));
            }
        };
        let can_spare = |folder: &SnapshotPath| !destroys && pattern_for(folder, paths).is_some();
        let Survey { bytes, closed, lost, .. } =
            Survey::past_damage(Some(owner), tree, paths, can_spare, |_| false, note).await?;
        for path in &closed {
            self.excludes.push(pattern_for(path, paths).ok_or_else(|| {
                error!(Denied, "{path} belonged to another user; choose the files beside it")
            })?);
            self.problems.push(format!(
                "{path}: left out, as it belonged to another user and this account couldn't read it"
            ));
        }
        for path in &lost {
            self.excludes.extend(pattern_for(path, paths));
            self.problems.push(format!("{path}: left out, as its backup is damaged; try another backup"));
        }
        (self.bytes, self.closed) = (bytes, closed);
        Ok(())
    }

    pub fn saved_at(&self, path: &SnapshotPath) -> Option<Likeness> {
        self.saved.get(&self.hasher.hash_one(path)).copied()
    }

    /// `copy` is the new folder of a restore beside the files.
    pub fn request(&self, home: &Home, mode: Mode, copy: Option<&SnapshotPath>) -> Request {
        let (prefix, target) = match copy {
            Some(copy) => (copy.parent(), copy.join(name_of(&copy.parent()))),
            None => (home.path.clone(), home.path.clone()),
        };
        Request {
            which: self.which.clone(),
            target: local(&target),
            paths: self.paths.clone(),
            // The plan has added them, and judged who may read them.
            adds_logs: false,
            strip_prefix: Some(prefix),
            excludes: self.excludes.clone(),
            exclude_files: Vec::new(),
            overwrite: if mode == Mode::Missing { Overwrite::Never } else { Overwrite::IfChanged },
            ownership: Ownership::default(),
            delete: mode == Mode::Replace,
            despite_damage: false,
            dry_run: false,
            no_sync: false,
            guard: None,
            refuses_links: true,
        }
    }

    /// A symlink may lead out of the token's folder, and to places that an undo knows nothing of. This refuses early.
    pub fn check_meets_no_link(&self) -> Result<()> {
        match self.passed.keys().find(|folder| local(folder).is_symlink()) {
            Some(link) => Err(error!(Invalid, "{link} is a symlink now; remove it, or restore a copy")),
            None => Ok(()),
        }
    }

    /// Where a copy goes: to `wanted`, or else into the first folder from there to the files that the customer can write to.
    /// A home that is a jail for SFTP belongs to root.
    pub fn place_for_copy(home: &Home, task: &Task, wanted: &SnapshotPath) -> SnapshotPath {
        let is_closed = |folder: &SnapshotPath| {
            let access = home.folder(folder).map(|it| accessat(it, ".", Access::WRITE_OK, AtFlags::empty()));
            access.map(|access| access.is_err())
        };
        let (top, common) = (wanted.parent(), common_part(&task.paths));
        let lower = || way_down(&top, &common).find(|folder| is_closed(folder) == Ok(false));
        let lower = (is_closed(&top) == Ok(true)).then(lower).flatten();
        lower.map_or_else(|| wanted.clone(), |folder| folder.join(name_of(wanted)))
    }

    /// Only the customer can enter it, since it may lie in a web site, which mustn't serve the old files.
    pub fn make_folder_for_copy(&self, home: &Home, copy: &SnapshotPath) -> Result<()> {
        for folder in way_down(&home.path, copy) {
            let mode = self.passed.get(&folder).copied().unwrap_or(0o700);
            match home
                .folder(&folder.parent())
                .and_then(|above| mkdirat(above, name_of(&folder), mode.into()))
            {
                Err(Errno::EXIST) if folder != *copy => {}
                Err(Errno::LOOP) => {
                    return Err(error!(Invalid, "{} is a symlink now; remove it", folder.parent()));
                }
                made => made.map_err(io::Error::from).context(|| &folder)?,
            }
        }
        Ok(())
    }

    /// Names what a restore in the mode `replace` has left, though the snapshot lacks it. It has many reasons to spare a file,
    /// and whoever cleans a hacked site must know of each. What is in `named` has been named already.
    pub fn name_strangers(&self, named: &BTreeSet<SnapshotPath>, mut name: impl FnMut(String)) {
        let mut unlisted = self.paths.clone();
        unlisted.retain(|path| local(path).symlink_metadata().is_ok_and(|found| found.is_dir()));
        while let Some(folder) = unlisted.pop() {
            let mut list = || {
                for entry in fs::read_dir(local(&folder))? {
                    let entry = entry?;
                    let path = folder.join(entry.file_name().as_encoded_bytes());
                    if self.saved_at(&path).is_some() {
                        unlisted.extend(entry.file_type()?.is_dir().then_some(path));
                    } else if !self.closed.contains(&path)
                        && !named.range(&path..).next().is_some_and(|next| path.contains(next))
                    {
                        name(format!(
                            "{path}: it isn't in the backup, and was kept, as it may be the only copy; delete it if you don't want it"
                        ));
                    }
                }
                io::Result::Ok(())
            };
            if let Err(error) = list() {
                name(format!("{folder}: it may still have files that aren't in the backup: {error}"));
            }
        }
    }
}

/// No pattern keeps out what was `asked` for by name, and none can name bytes that aren't text.
fn pattern_for(path: &SnapshotPath, asked: &[SnapshotPath]) -> Option<String> {
    let text =
        str::from_utf8(path.relative()).ok().filter(|text| text.trim_end() == text.trim_end_matches(' '));
    let text = text.filter(|text| !text.contains(char::is_control));
    let text = text.filter(|_| !asked.iter().any(|asked| path.contains(asked)))?;
    // The name may have an invisible character, which a pattern must escape.
    let escaped = |next: char| (!next.is_ascii()).then_some('\\').into_iter().chain([next]);
    Some(format!("/{}", String::from_iter(literal_pattern(text).chars().flat_map(escaped))))
}
