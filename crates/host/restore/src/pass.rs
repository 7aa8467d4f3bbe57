//! The passes of a restore. No file may go while some of the snapshot might be damaged, as it may be the last copy of that.
//!
//! The first pass [sets aside](crate::aside) what it replaces or deletes, and is usually the only one. If it meets damage,
//! or something that it can't set aside, it puts all back. A second pass follows, after a trial has looked for damage.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    hash::{BuildHasher, RandomState},
    mem,
    path::Path,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, ErrorKind, Result};
use cairn_env::Disk;
use cairn_format::tree::{Entry, Kind};
use cairn_snapshot::read::{Depth, Scope, SnapshotPath, Step, Tree, View, Walk};
use futures::TryStreamExt;

use crate::{
    aside::{Aside, Ending, Leftovers},
    caution::{Caution, Flawed, KeyNames},
    durable::Kernel,
    old::{Guard, Overwrite},
    place::Place,
    plan::Planner,
    pool::Pool,
    progress::{Notice, Problem, Progress},
    prune::Pruner,
    selection::Selection,
    source::{self, Steps, Store},
    target::Target,
    unsaved::Unsaved,
    write::Tools,
};

/// What all passes share. [`crate::Request`] describes most of it.
pub struct Job<'a> {
    pub tree: &'a Tree,
    pub backed_up: &'a [SnapshotPath],
    pub chosen: &'a [SnapshotPath],
    pub views: &'a [View],
    pub gaps: &'a [SnapshotPath],
    pub target: &'a Path,
    pub overwrite: Overwrite,
    pub guard: Option<Guard>,
    pub is_dry: bool,
    pub despite_damage: bool,
    pub refuses_links: bool,
    pub syncs: bool,
    pub scratch: Arc<dyn Disk>,
    pub followed: BTreeSet<u64>,
    pub flawed: Flawed,
    pub keys: KeyNames,
    pub leftovers: Arc<Leftovers>,
    pub selection: Arc<Selection>,
    /// The entry of the folder that the target stands for.
    pub top: Option<Entry>,
    pub writable_ways: HashMap<SnapshotPath, Vec<u8>>,
    pub progress: Arc<Progress>,
    pub deletion: Option<Deletion>,
}

/// What `--delete` must know of the backup.
pub struct Deletion {
    pub saved: Arc<Selection>,
    pub unsaved: Arc<Unsaved>,
}

impl Job<'_> {
    pub async fn run(&self, tools: Arc<Tools>, mut report: impl FnMut(Notice)) -> Result<()> {
        let outcome = match self.may_lose_last_copy().await? {
            true => self.run_setting_aside(tools, &mut report).await,
            false => async { self.pass(&tools, &mut report).await?.lock(&mut report).await }.await,
        };
        let mut named = HashSet::new();
        for notice in mem::take(&mut *self.leftovers.notices.lock()) {
            let (Notice::Remark(path, _) | Notice::Problem(Problem { path, .. })) = &notice else { continue };
            if named.insert((path.clone(), matches!(notice, Notice::Problem(_)))) {
                report(notice);
            }
        }
        outcome
    }

    /// A guard lets only that go which its owner has saved.
    async fn may_lose_last_copy(&self) -> Result<bool> {
        Ok(!self.is_dry
            && !self.despite_damage
            && self.guard.is_none()
            && (self.deletion.is_some()
                || self.overwrite != Overwrite::Never
                    && has_several_files(self.selection.apply(self.walk(Depth::Entries).await?)).await?))
    }

    async fn run_setting_aside(&self, first: Arc<Tools>, mut report: impl FnMut(Notice)) -> Result<()> {
        let target = &first.target;
        let aside = target.aside.get_or_init(|| {
            Aside::new(target.unique_number(), self.scope().is_within(), self.progress.clone())
        });
        // The second pass meets the same problems again.
        let (hasher, mut named) = (RandomState::new(), HashSet::new());
        let key_of = |notice: &Notice| match notice {
            Notice::Problem(Problem { path, .. }) => Some(hasher.hash_one((path, true))),
            Notice::Remark(path, _) => Some(hasher.hash_one((path, false))),
            Notice::Planned(_) | Notice::TwinOfExcluded(_) => None,
        };
        let remember = |notice| {
            named.extend(key_of(&notice));
            report(notice);
        };
        let passed = self.pass(&first, remember).await.and_then(|pool| aside.ensure_goes_on().map(|()| pool));
        if passed.as_ref().is_err_and(|error| error.is(ErrorKind::Full)) {
            aside.stop_if_holding();
        }
        let env = &self.tree.env;
        match passed {
            Ok(pool) => {
                let ended = aside.end(env, &first, Ending::Discard, &mut report).await;
                return ended.and(pool.lock(report).await);
            }
            Err(error) if aside.ensure_goes_on().is_ok() => {
                let _ = aside.end(env, &first, Ending::PutBack, report).await;
                return Err(error);
            }
            Err(_) => {}
        }

        // What can't be put back, as a running program has taken its name, matters only if the restore then isn't whole.
        let (mut doubts, mut is_whole) = (Vec::new(), true);
        let ended = aside.end(env, &first, Ending::PutBack, |notice| doubts.push(notice)).await;
        let report_new = |notice| {
            is_whole &= !matches!(notice, Notice::Problem(_));
            if key_of(&notice).is_none_or(|key| !named.contains(&key)) {
                report(notice);
            }
        };
        let passed = async {
            ended?;
            self.verify_and_pass(&first, aside, report_new).await
        }
        .await;
        let mut ended = Ok(());
        if is_whole && passed.as_ref().is_ok_and(|(_, is_sound)| *is_sound) {
            ended = aside.end(env, &first, Ending::Discard, &mut report).await;
        } else {
            doubts.into_iter().for_each(&mut report);
        }
        ended.and(passed?.0.lock(report).await)
    }

    /// The second pass. It also returns whether all that it needs of the snapshot could be read.
    async fn verify_and_pass(
        &self,
        first: &Tools,
        aside: &Aside,
        mut report: impl FnMut(Notice),
    ) -> Result<(Arc<Pool<Store>>, bool)> {
        self.progress.ensure_wanted()?;
        self.progress.reset();
        let damage = match first.damage.get() {
            Some(Problem { path, error }) => Some(Problem { path: path.clone(), error: error.clone() }),
            None => self.find_damage().await?,
        };
        if let Some(Problem { path, error }) = damage.as_ref().filter(|_| self.deletion.is_some()) {
            let mut error = error.clone();
            error.message = format!(
                "nothing is deleted, as this can't be read and the target may have it under another name; \
                 exclude it, or add --despite-damage: {error}"
            );
            report(Notice::Problem(Problem { path: path.clone(), error }));
        }
        let (damage, own) = (damage.map(Into::into).unwrap_or_default(), mem::take(&mut *aside.made.lock()));
        let second =
            Arc::new(Tools { damage, own, removes_folders: first.removes_folders, ..self.open(false)? });
        let pool = self.pass(&second, report).await?;
        let unchanged = self.progress.unchanged.load(Relaxed);
        self.progress.unchanged.store(unchanged.saturating_sub(aside.added.load(Relaxed)), Relaxed);
        Ok((pool, second.damage.get().is_none()))
    }

    /// Deleting goes first: it makes room, and can't take a restored file for a stranger where the target respells names.
    async fn pass(&self, tools: &Arc<Tools>, mut report: impl FnMut(Notice)) -> Result<Arc<Pool<Store>>> {
        if let Some(Deletion { saved, unsaved }) =
            self.deletion.as_ref().filter(|_| tools.damage.get().is_none())
        {
            Pruner::new(tools.clone(), self.selection.clone(), self.scope(), saved.clone(), unsaved.clone())?
                .run(&self.tree.env, self.all_entries().await?, &mut report)
                .await?;
        }
        let (pool, planner, steps) = self.begin(tools.clone()).await?;
        pool.clone().run(planner, steps, report).await.map(|()| pool)
    }

    async fn find_damage(&self) -> Result<Option<Problem>> {
        let (pool, planner, steps) = self.begin(self.open(true)?.into()).await?;
        pool.find_damage(planner, steps).await
    }

    async fn begin(&self, tools: Arc<Tools>) -> Result<(Arc<Pool<Store>>, Planner, Steps)> {
        let steps = self.selection.apply(self.walk(Depth::Content).await?);
        let (root, top) = (Place::root_at(&self.selection.prefix), self.top.as_ref());
        let store = Store { tree: self.tree.clone(), scratch: self.scratch.clone() };
        let pool = Pool::new(store, tools, &root, top).context(|| self.failure())?;
        Ok((pool, Planner::new(root, top.cloned(), self.scope()), steps))
    }

    pub fn open(&self, is_trial: bool) -> Result<Tools> {
        let syncs = self.syncs.then(|| Arc::new(Kernel) as _);
        let target = match self.is_dry {
            true => Target::find(self.target),
            false => Target::open(self.target, self.tree.env.random(), syncs.filter(|_| !is_trial)),
        };
        let target = target.context(|| self.failure())?;
        target.caution.get_or_init(|| Caution {
            refuses_links: self.refuses_links,
            ignores_writers: self.overwrite == Overwrite::Always,
            flawed: self.flawed.clone(),
            followed: self.followed.clone(),
            keys: self.keys.clone(),
            leftovers: self.leftovers.clone(),
        });
        target.writable_ways.get_or_init(|| self.writable_ways.clone());
        let progress = if is_trial { self.progress.uncounted().into() } else { self.progress.clone() };
        let tools = Tools::new(target, progress, self.overwrite, self.is_dry || is_trial);
        Ok(Tools { is_trial, guard: self.guard.clone(), ..tools })
    }

    fn failure(&self) -> String {
        format!("can't restore into {:?}", self.target)
    }

    async fn walk(&self, depth: Depth) -> Result<Steps> {
        let hollow = self.views.iter().map(|view| view.path.clone());
        let walk = self.progress.unless_interrupted(Walk::selected(self.tree, self.chosen, depth)).await?;
        Ok(source::steps(walk.without_contents_of(hollow)))
    }

    /// With those that the restore excludes.
    pub async fn all_entries(&self) -> Result<Steps> {
        Ok(Arc::new(Selection::whole(self.selection.prefix.clone())).apply(self.walk(Depth::Entries).await?))
    }

    pub fn scope(&self) -> Scope {
        let mut scope = Scope::new(self.backed_up, self.chosen).with_gaps(self.gaps);
        self.selection.prefix.components().for_each(|name| _ = scope.enter(name));
        scope
    }
}

/// A damaged file never replaces the one under its own name, so a single file needs no such care. It may be a whole disk.
/// An empty folder counts too, since another file may have to make way for that.
async fn has_several_files(mut steps: Steps) -> Result<bool> {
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
