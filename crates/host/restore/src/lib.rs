//! Recreating a snapshot's files.
//!
//! ```text
//! walk -> select, plan -> enter folders -> compare -> regroup, fetch -> write drafts -> sync -> rename -> link, close
//!         (far ahead)     (in order)       (threads)  (by pack)         (threads)                         (in order)
//! ```

mod abandoned;
mod aside;
mod attributes;
mod caseless;
mod caution;
mod clashes;
mod compare;
mod databases;
mod detour;
mod disks;
pub mod displace;
mod draft;
mod durable;
mod filling;
mod flags;
mod folder;
mod held;
mod moved;
mod names;
mod old;
mod owners;
mod pass;
mod passage;
mod place;
mod plan;
mod pool;
mod progress;
mod prune;
mod quota;
mod regroup;
mod room;
mod rounds;
mod selection;
mod source;
pub mod sqlite;
mod stores;
pub mod swap;
mod target;
#[cfg(test)]
mod tests;
mod twins;
mod unsaved;
mod write;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::Arc,
};

use cairn_core::{ErrorKind, Result, ensure, error};
use cairn_env::Disk;
use cairn_format::tree::Kind;
use cairn_snapshot::read::{SnapshotPath, Tree, View};
use cairn_source::patterns::Patterns;
use futures::future::try_join_all;

use self::{
    aside::{Leftovers, Tops},
    caution::KeyNames,
    moved::LinkFinder,
    pass::{Deletion, Job},
    selection::{Position, Selection},
    write::Tools,
};
pub use self::{
    attributes::for_another_group,
    caution::Flawed,
    detour::leads_elsewhere,
    disks::{Definition, Format, NewFile, read_small, restore_disks},
    folder::{draft_name, is_abandoned_draft, remove_draft},
    old::{Guard, Overwrite},
    owners::{Accounts, Owners},
    progress::{Notice, Problem, Progress, Remark},
    twins::keep_views_of_writable,
    unsaved::Unsaved,
};

pub struct Request<'a> {
    /// See [`Pinned::covered_paths`](cairn_snapshot::read::Pinned::covered_paths).
    pub backed_up: &'a [SnapshotPath],
    /// None means the whole snapshot. They lie at or beneath `prefix`, and there is one unless that is `/`.
    pub chosen: &'a [SnapshotPath],
    /// The folder of the snapshot that the target stands for.
    pub prefix: SnapshotPath,
    pub excluded: Option<Patterns>,
    /// See [`Pinned::links`](cairn_snapshot::read::Pinned::links).
    pub links: Vec<(SnapshotPath, SnapshotPath)>,
    /// Mount points that are made, and left empty.
    pub views: &'a [View],
    /// See [`Pinned::views`](cairn_snapshot::read::Pinned::views).
    pub all_views: Vec<View>,
    /// See [`Pinned::gaps`](cairn_snapshot::read::Pinned::gaps).
    pub gaps: &'a [SnapshotPath],
    /// See [`Surroundings::followed`](cairn_format::surroundings::Surroundings::followed).
    pub followed: BTreeSet<u64>,
    /// Where this machine keeps Cairn's own keys. They are neither replaced nor deleted.
    pub key_files: Vec<PathBuf>,
    /// Nor are these.
    pub credentials: cairn_source::credentials::ClusterCredentials,
    pub flawed: Flawed,
    /// Replaces and deletes files even if some of the snapshot is flawed or can't be read.
    pub despite_damage: bool,
    pub owners: Owners,
    pub target: &'a Path,
    pub overwrite: Overwrite,
    /// Removes from the restored folders what the snapshot lacks, but for what its backup didn't save.
    pub delete_except: Option<Unsaved>,
    pub guard: Option<Guard>,
    /// Follows none of the symlinks that the target has, even on the way to what was asked for.
    pub refuses_links: bool,
    /// Changes nothing, and reports what it would.
    pub is_dry: bool,
    /// Without syncs, a power cut may leave short files under their real names.
    pub syncs: bool,
    /// Where it sorts the files that don't fit in memory. If that can't be written, the nodes read more.
    pub scratch: Arc<dyn Disk>,
}

/// It carries on past the problems that it reports, so it has succeeded only if there were none.
pub async fn restore(
    tree: &Tree,
    request: Request<'_>,
    progress: Arc<Progress>,
    mut report: impl FnMut(Notice),
) -> Result<()> {
    let Request { backed_up, chosen, prefix, excluded, views, owners, target, overwrite, is_dry, .. } =
        request;
    let top = tree.resolve(&prefix).await?.pop().map(|entry| owners.apply(entry));
    let is_folder = top.as_ref().is_none_or(|top| matches!(top.kind, Kind::Directory(_)));
    ensure!(is_folder, Invalid, "{prefix} is not a folder in this snapshot, so it can't be stripped");
    let selection =
        Selection { chosen: chosen.iter().cloned().collect(), excluded, owners, ..Selection::whole(prefix) };
    let mut selection = Arc::new(selection.through(request.links));
    let mut twins = twins::find(target, &selection.prefix, backed_up, &request.all_views);
    if selection.excluded.is_some() {
        let is_chosen = |twin: &View| chosen.is_empty() || chosen.iter().any(|it| it.contains(&twin.path));
        let left_out = twins::share_patterns(&mut selection, &twins, backed_up);
        left_out.into_iter().filter(is_chosen).map(Notice::TwinOfExcluded).for_each(&mut report);
    }
    let recorded = request.all_views.into_iter().map(|view| (view.path, view.origin));
    let recorded = BTreeMap::from_iter(recorded.chain(selection.links.iter().cloned()));
    twins.retain(|twin| !clashes::is_recorded(twin, &recorded));
    // The files of a path that is refused lie in its twin.
    let mut merged = Vec::new();
    for (path, other) in clashes::find(tree, &selection, &twins, backed_up).await? {
        twins::own(&mut selection).refused.insert(path.clone());
        merged.push(other.clone());
        let error = error!(
            Io,
            "not restored: in the target it is the same as {other}, which the snapshot has with other content. \
             Put the symlink or mount back as it was, or choose one of the two with --path"
        );
        report(Notice::Problem(Problem { path, error }));
    }
    let writable_ways = twins::pass_over_read_only(target, tree, backed_up, &mut selection).await;
    let is_chosen = |named: &&SnapshotPath| chosen.is_empty() || twins::is_within(named, &selection.chosen);
    let tops = Tops::new(chosen.iter().chain(backed_up.iter().filter(is_chosen)).cloned().collect());
    let leftovers = Leftovers { is_dry, is_guarded: request.guard.is_some(), tops, ..Leftovers::default() };
    let removes_folders = request.delete_except.is_some() && overwrite.changes_folders();
    let mut job = Job {
        tree,
        backed_up,
        chosen,
        views,
        gaps: request.gaps,
        target,
        overwrite,
        guard: request.guard,
        is_dry,
        despite_damage: request.despite_damage,
        refuses_links: request.refuses_links,
        syncs: request.syncs,
        scratch: request.scratch,
        followed: request.followed,
        flawed: if request.despite_damage { Flawed::default() } else { request.flawed },
        keys: KeyNames::of(&request.key_files, request.credentials),
        leftovers: leftovers.into(),
        selection: selection.clone(),
        top,
        writable_ways,
        progress,
        deletion: None,
    };
    // A path that the snapshot lacks fails the restore before the target is made.
    try_join_all(chosen.iter().map(|path| tree.resolve(path))).await?;
    let tools = Arc::new(Tools { removes_folders, ..job.open(false)? });
    if let Some(mut unsaved) = request.delete_except {
        let (prefix, excluded) = (&selection.prefix, unsaved.filter.patterns.take());
        let saved = Selection {
            chosen: backed_up.iter().cloned().collect(),
            excluded,
            ..Selection::whole(SnapshotPath::root())
        };
        let mut saved = Arc::new(saved.through(selection.links.clone()));
        // The restore follows these, so each is pruned under the snapshot's name for it, or not at all.
        twins.extend(twins::ends_of(
            target,
            prefix,
            BTreeSet::from_iter(backed_up.iter().flat_map(SnapshotPath::upwards)),
        ));
        twins.retain(|twin| twin.path.behind(&selection.links).is_none());
        unsaved.new_places.extend(twins.iter().map(|twin| twin.origin.clone()));
        if saved.excluded.is_some() || !unsaved.gaps.is_empty() || !unsaved.paths.is_empty() {
            let finder = LinkFinder::new(job.scope(), Position::at(saved.clone(), prefix), &unsaved);
            let links = finder.run(&tree.env, tools.clone(), job.all_entries().await?).await?;
            twins.extend(twins::ends_of(target, prefix, links));
            moved::spare_in_new_places(&twins, &mut saved, &mut unsaved);
        }
        unsaved.paths.extend(views.iter().map(|view| view.path.clone()).chain(merged));
        job.deletion = Some(Deletion { saved, unsaved: unsaved.into() });
    }
    job.run(tools, &mut report).await.map_err(|error| match error.kind {
        ErrorKind::Full => {
            error!(
                Full,
                "a disk beneath {target:?} is full ({error}); make room on it, or choose less with --path"
            )
        }
        _ => error,
    })?;
    for (path, name) in std::mem::take(&mut *selection.renamed.lock()) {
        report(Notice::Remark(path, Remark::Renamed(name)));
    }
    job.progress.unless_interrupted(name_excluded_logs(tree, &selection, report)).await
}

/// Reports each database that the selection has without a log that holds some of its rows.
async fn name_excluded_logs(
    tree: &Tree,
    selection: &Arc<Selection>,
    mut report: impl FnMut(Notice),
) -> Result<()> {
    let parted = std::mem::take(&mut *selection.parted.lock());
    for database in parted {
        let position = Position::at(selection.clone(), &database.parent());
        for log in sqlite::saved_logs(tree, &database).await? {
            if log.components().last().is_some_and(|name| position.excludes(name, false)) {
                let error = error!(
                    Io,
                    "this SQLite database may lack rows or be corrupt without {log}, which is excluded; restore both, or exclude both"
                );
                report(Notice::Problem(Problem { path: database.clone(), error }));
            }
        }
    }
    Ok(())
}
