//! Recreating a snapshot's files.
//!
//! ```text
//! walk -> select, plan -> enter folders -> compare -> regroup, fetch -> write drafts -> sync -> rename -> link, close
//!         (far ahead)     (in order)       (threads)  (by pack)         (threads)                         (in order)
//! ```

mod abandoned;
pub(crate) mod approach;
mod attributes;
mod caseless;
mod caution;
mod clashes;
mod compare;
mod databases;
pub(crate) mod detour;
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
mod target;
#[cfg(test)]
mod tests;
mod twins;
mod unsaved;
mod write;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, ErrorKind, Result, ensure, error};
use cairn_env::Disk;
use cairn_format::tree::{Entry, Kind};
use cairn_source::patterns::Patterns;
use futures::TryStreamExt;

pub use self::{
    attributes::for_another_group,
    detour::leads_elsewhere,
    disks::{Definition, Format, NewFile, read_small, restore_disks},
    folder::{draft_name, is_abandoned_draft, remove_draft},
    old::{Guard, Overwrite},
    owners::{Accounts, Owners},
    progress::{Notice, Problem, Progress, Remark},
    twins::keep_views_of_writable,
    unsaved::Unsaved,
};
use self::{
    caution::{Caution, KeyNames},
    durable::Kernel,
    moved::LinkFinder,
    place::Place,
    plan::Planner,
    pool::Pool,
    prune::Pruner,
    selection::{Position, Selection},
    source::Store,
    target::Target,
    write::Tools,
};
pub(crate) use self::{owners::local_uid, target::path_of};
use crate::read::{Depth, Scope, SnapshotPath, Step, Tree, View, Walk};

pub struct Request<'a> {
    /// See [`Pinned::covered_paths`](crate::read::Pinned::covered_paths).
    pub backed_up: &'a [SnapshotPath],
    /// None means the whole snapshot. They lie at or beneath `prefix`, and there is one unless that is `/`.
    pub chosen: &'a [SnapshotPath],
    /// The folder of the snapshot that the target stands for.
    pub prefix: SnapshotPath,
    pub excluded: Option<Patterns>,
    /// See [`Pinned::links`](crate::read::Pinned::links).
    pub links: Vec<(SnapshotPath, SnapshotPath)>,
    /// Mount points that are made, and left empty.
    pub views: &'a [View],
    /// See [`Pinned::views`](crate::read::Pinned::views).
    pub all_views: Vec<View>,
    /// See [`Pinned::gaps`](crate::read::Pinned::gaps).
    pub gaps: &'a [SnapshotPath],
    /// See [`Surroundings::followed`](cairn_format::surroundings::Surroundings::followed).
    pub followed: BTreeSet<u64>,
    /// Where this machine keeps Cairn's own keys. They are neither replaced nor deleted.
    pub key_files: Vec<PathBuf>,
    /// Replaces and deletes files even if some of the snapshot can't be read.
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
    let hollow = || views.iter().map(|view| view.path.clone());
    let walk = async |depth| {
        let walk = Walk::selected(tree, chosen, depth).await?.without_contents_of(hollow());
        Ok::<_, cairn_core::Error>(source::steps(walk))
    };
    let scope = || {
        let mut scope = Scope::new(backed_up, chosen).with_gaps(request.gaps);
        selection.prefix.components().for_each(|name| _ = scope.enter(name));
        scope
    };
    let steps = selection.apply(walk(Depth::Content).await?);
    let cannot = || format!("can't restore into {target:?}");
    let keys = KeyNames::of(&request.key_files);
    let open = |progress, is_dry| {
        let opened = match is_dry {
            true => Target::find(target),
            false => Target::open(target, tree.env.random(), request.syncs.then(|| Arc::new(Kernel) as _)),
        };
        let tools = Tools::new(opened.context(cannot)?, progress, overwrite, is_dry);
        tools.target.caution.get_or_init(|| Caution {
            refuses_links: request.refuses_links,
            ignores_writers: overwrite == Overwrite::Always,
            named: backed_up.iter().cloned().collect(),
            followed: request.followed.clone(),
            keys: keys.clone(),
            is_untried: false.into(),
        });
        tools.target.writable_ways.get_or_init(|| writable_ways.clone());
        Ok::<_, cairn_core::Error>(tools)
    };
    let tools = open(progress, is_dry)?;
    let removes_folders = request.delete_except.is_some() && overwrite.changes_folders();
    let tools = Arc::new(Tools { guard: request.guard, removes_folders, ..tools });
    let trial_tools = || {
        Ok::<_, cairn_core::Error>(Arc::new(Tools {
            is_trial: true,
            omits_additions: true,
            ..open(tools.progress.aside().into(), true)?
        }))
    };
    let look_ahead = async |tools| {
        let (root, store) = (
            Place::root_at(&selection.prefix),
            Store { tree: tree.clone(), scratch: request.scratch.clone() },
        );
        let pool = Pool::new(store, tools, &root, top.as_ref()).context(cannot)?;
        let steps = selection.apply(walk(Depth::Content).await?);
        Ok::<_, cairn_core::Error>((pool, Planner::new(root, top.clone(), scope()), steps))
    };
    let is_untried = &tools.target.caution().is_untried;
    is_untried.store(!is_dry && !request.despite_damage && tools.guard.is_none(), Relaxed);
    let find_damage = async || {
        let (pool, planner, steps) = look_ahead(trial_tools()?).await?;
        let damage = pool.find_damage(planner, steps).await?;
        is_untried.store(false, Relaxed);
        Ok::<_, cairn_core::Error>(tools.damage.get_or_init(|| damage).as_ref())
    };
    let (tops, stripped) =
        (if chosen.is_empty() { backed_up } else { chosen }, selection.prefix.components().count());
    let is_all_new = tools.target.is_new
        || !tops.is_empty() && tops.iter().all(|top| tools.target.lacks(top.components().skip(stripped)));
    let may_lose_files = !is_dry && !is_all_new && !request.despite_damage;
    // Deleting goes first: it makes room, and can't take a restored file for a stranger where the target respells names.
    if let Some(mut unsaved) = request.delete_except {
        let (prefix, excluded) = (&selection.prefix, unsaved.filter.patterns.take());
        let saved = Selection {
            chosen: backed_up.iter().cloned().collect(),
            excluded,
            ..Selection::whole(SnapshotPath::root())
        };
        let (mut saved, all) =
            (Arc::new(saved.through(selection.links.clone())), Arc::new(Selection::whole(prefix.clone())));
        // The restore follows these, so each is pruned under the snapshot's name for it, or not at all.
        twins.extend(twins::ends_of(
            target,
            prefix,
            BTreeSet::from_iter(backed_up.iter().flat_map(twins::upwards)),
        ));
        twins.retain(|twin| twin.path.behind(&selection.links).is_none());
        unsaved.new_places.extend(twins.iter().map(|twin| twin.origin.clone()));
        if saved.excluded.is_some() || !unsaved.gaps.is_empty() || !unsaved.paths.is_empty() {
            let finder = LinkFinder::new(scope(), Position::at(saved.clone(), prefix), &unsaved);
            let links = finder.run(&tree.env, tools.clone(), all.apply(walk(Depth::Entries).await?)).await?;
            twins.extend(twins::ends_of(target, prefix, links));
            moved::spare_in_new_places(&twins, &mut saved, &mut unsaved);
        }
        unsaved.paths.extend(hollow().chain(merged));
        let unsaved = Arc::new(unsaved);
        let pruner = |tools: &Arc<Tools>| {
            Pruner::new(tools.clone(), selection.clone(), scope(), saved.clone(), unsaved.clone())
        };
        let mut may_delete = false;
        if may_lose_files {
            // Each notice is a deletion, or a problem that may hide one.
            pruner(&trial_tools()?)?
                .run(&tree.env, all.apply(walk(Depth::Entries).await?), |_| may_delete = true)
                .await?;
        }
        // What would go may be the last copy of a damaged file, under a later name.
        match if may_delete { find_damage().await? } else { None } {
            Some(damage) => {
                let (path, mut error) = (damage.path.clone(), damage.error.clone());
                error.message = format!(
                    "nothing is deleted, as this can't be read and the target may have it under another name; \
                     exclude it, or add --despite-damage: {error}"
                );
                report(Notice::Problem(Problem { path, error }));
            }
            None => {
                pruner(&tools)?.run(&tree.env, all.apply(walk(Depth::Entries).await?), &mut report).await?
            }
        }
    }
    // So may what would be replaced. A guard lets only that go which its owner has saved.
    if may_lose_files && overwrite != Overwrite::Never && is_untried.load(Relaxed) {
        if has_several_files(selection.apply(walk(Depth::Entries).await?)).await? {
            let dry = Tools { omits_additions: true, ..open(tools.progress.aside().into(), true)? };
            let (pool, planner, steps) = look_ahead(dry.into()).await?;
            if pool.may_replace_bytes(planner, steps).await? {
                find_damage().await?;
            }
        } else {
            is_untried.store(false, Relaxed);
        }
    }
    let root = Place::root_at(&selection.prefix);
    let pool =
        Pool::new(Store { tree: tree.clone(), scratch: request.scratch }, tools.clone(), &root, top.as_ref())
            .context(cannot)?;
    pool.run(Planner::new(root, top, scope()), steps, report).await.map_err(|error| match error.kind {
        ErrorKind::Full => {
            error!(
                Full,
                "a disk beneath {target:?} is full ({error}); make room on it, or choose less with --path"
            )
        }
        _ => error,
    })
}

/// A damaged file never replaces the one under its own name, so a single file needs no trial. It may be a whole disk.
/// An empty folder counts too, since another file may have to make way for that.
async fn has_several_files(mut steps: source::Steps) -> Result<bool> {
    let (mut count, mut is_in_new_folder) = (0, false);
    while count < 2
        && let Some(step) = steps.try_next().await?
    {
        let was_in_new_folder = std::mem::take(&mut is_in_new_folder);
        match step {
            Step::Entry(Entry { kind: Kind::Directory(_), .. }) => is_in_new_folder = true,
            Step::Entry(_) => count += 1,
            Step::Leave => count += usize::from(was_in_new_folder),
            _ => count += 2,
        }
    }
    Ok(count >= 2)
}
