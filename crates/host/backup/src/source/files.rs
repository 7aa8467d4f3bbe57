//! Files and folders as a source, with the mounts that they lie on.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::Metadata,
    os::unix::{
        ffi::OsStrExt,
        fs::{FileTypeExt, MetadataExt},
    },
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_changes::Follower;
use cairn_content::{
    report::{Counters, LeftOut, Report},
    stages::{Setup, Stages},
    thin_images::Recorded,
    totals::Finder,
};
use cairn_core::{Error, Result};
use cairn_env::{Env, limits::Limits};
use cairn_format::{
    chunk::ChunkRef,
    keys::{HostKeys, Key},
    surroundings::{Link, Surroundings, View, link_hash},
    tree::Kind,
};
use cairn_series::{Layout, Survey};
use cairn_source::{
    filter::Filter,
    mounts::{Mounts, Role, Row, Table},
    selection::{Selection, follows},
    stand_ins::StandIns,
    trust::volume,
};
use cairn_walk as walk;
use cairn_walk::{Guidance, Scope, VolumeReport, coverage::Met};
use parking_lot::Mutex;

use crate::mount_points::Ways;

/// Every node keeps a snapshot's record in memory. Any further views are restored as copies.
const MOST_VIEWS_BYTES: usize = 512 << 10;
/// More than a walk's threads and their helpers take.
const MOST_TASKS: u64 = 128;
/// Raise this when a release saves other names, or saves them otherwise. Every host then looks at every file once.
const WALK_RULES: u32 = 1;

pub struct Files {
    selection: Selection,
    filter: Filter,
    pub stand_ins: StandIns,
    pub mounts: Arc<Mounts>,
    ways: Ways,
    met: Met,
    /// The local mounts that had nothing to save when the backup began. Once one has gone, that can't be told.
    bare_mounts: BTreeSet<PathBuf>,
    /// See [`Surroundings::followed`].
    followed: BTreeSet<u64>,
    /// The parent's before a pass, and the new snapshot's after it.
    pub thin_images: Mutex<Recorded>,
    /// What the parent's record says, if there is a parent.
    pub keys_before: Mutex<Option<KeysBefore>>,
    /// What the next pass follows changes with.
    pub guidance: Mutex<Option<Guidance>>,
    /// Those that the last pass has met.
    pub volumes: Mutex<Vec<(VolumeReport, Option<Follower>)>>,
}

/// What a parent has left out.
#[derive(Clone, Default)]
pub struct KeysBefore {
    /// See [`Surroundings::has_no_credentials`].
    pub has_no_credentials: bool,
    /// `None` if it doesn't list them.
    pub gaps: Option<BTreeSet<Vec<u8>>>,
}

/// A named link that goes unrecorded only makes a restore more careful. One above the named paths is recorded twice: with its
/// end, and with none, which says that it was a link at all.
fn followed_links(paths: &[PathBuf], filter: &Filter, mounts: &Mounts) -> BTreeSet<u64> {
    let is_above = |folder: &Path| paths.binary_search_by(|path| path.as_path().cmp(folder)).is_err();
    let mut above = BTreeSet::new();
    for path in paths {
        let _ = path.ancestors().skip(1).all(|folder| is_above(folder) && above.insert(folder.to_owned()));
    }
    let mut named = Vec::from_iter(paths.iter().filter(|path| !filter.exact.contains(*path)).chain(&above));
    if mounts.ensure_all_answer(named.iter().copied()).is_err() {
        named.retain(|path| !mounts.is_on_a_server(path));
        // Only a symlink leads to the silent mount, and it isn't known which.
        if mounts.ensure_all_answer(named.iter().copied()).is_err() {
            named.clear();
        }
    }
    let hashes = |path: &PathBuf| {
        let end = (path.is_symlink() && follows(path, filter)).then(|| path.canonicalize())?.ok()?;
        let hash = |end: &[u8]| link_hash(path.as_os_str().as_bytes(), end);
        Some([hash(end.as_os_str().as_bytes())].into_iter().chain(above.contains(path).then(|| hash(b""))))
    };
    named.into_iter().filter_map(hashes).flatten().collect()
}

impl Files {
    /// Also returns the paths that the snapshot names, absolute and sorted.
    pub fn new(
        mounts: Mounts,
        stand_ins: StandIns,
        paths: &[PathBuf],
        mut filter: Filter,
    ) -> Result<(Self, Vec<PathBuf>)> {
        let (selection, paths) = Selection::of(paths, &stand_ins, &mut filter, &mounts)?;
        if let Some(patterns) = &mut filter.patterns {
            for (named, real) in &selection.links {
                let [named, real] = [named, real].map(|path| path.iter().skip(1).map(OsStrExt::as_bytes));
                patterns.add_link(named, real);
            }
        }
        let ways = Ways::of(&mounts, &selection, &paths, &stand_ins);
        let followed = followed_links(&paths, &filter, &mounts);
        let (met, bare_mounts, thin_images, keys_before, guidance, volumes) = Default::default();
        let mut files = Self {
            selection,
            filter,
            stand_ins,
            mounts: mounts.into(),
            ways,
            met,
            bare_mounts,
            followed,
            thin_images,
            keys_before,
            guidance,
            volumes,
        };
        files.bare_mounts = files.find_bare_mounts();
        Ok((files, paths))
    }

    /// Returns the snapshot's root. `survey` then has its totals.
    pub fn read(
        &self,
        stages: &Stages,
        cache_folder: Option<&Path>,
        cores: usize,
        survey: &mut Survey,
    ) -> Result<ChunkRef> {
        self.mounts.look_again(|_| false);
        // What an earlier pass has missed, this one may find.
        self.met.take_away();
        if self.mounts.has_servers() && Limits::read(MOST_TASKS).spare_threads < MOST_TASKS {
            self.mounts.ask_ahead(|point| self.leads_into(point));
        }
        let own_cache = cache_folder.and_then(|folder| {
            let (own, real) = (folder.metadata().ok()?, folder.canonicalize().unwrap_or(folder.into()));
            Some(((own.dev(), own.ino()), real.file_name()?.as_bytes().into()))
        });
        let guidance = self.guidance.lock().clone();
        self.volumes.lock().clear();
        let scope = Scope {
            own_cache,
            guidance: guidance.as_ref(),
            settings: self.settings(),
            mount_points: self.mount_points(),
            ..self.scope()
        };
        stages.reader.thin_images.inherit(&self.thin_images.lock(), stages.parent);
        let may_have_some = self.keys_before.lock().as_ref().is_some_and(|it| !it.has_no_credentials);
        stages.reader.keep_out(self.filter.own_keys.credentials.clone(), may_have_some);
        let mut walked = walk::walk(stages, &scope, cores)?;
        *self.volumes.lock() = std::mem::take(&mut walked.volumes);
        survey.differences = std::mem::take(&mut walked.differences);
        if !stages.only_counts() {
            self.look_back(survey, walked.held_still, stages.report);
            let is_saved = |path: &Path| {
                matches!(
                    Finder::new(walked.root).find(&|node| walked.node(node), path),
                    Some(Some(Kind::File(_)))
                )
            };
            *self.thin_images.lock() = stages.reader.thin_images.judge(
                is_saved,
                |real| self.ways.through_links(real).collect(),
                &self.mounts,
                stages.report,
            );
            // A rollback leaves these in the places of nested subvolumes.
            self.met.stubs().for_each(|path| survey.add_part(path));
            for path in self.met.keys() {
                if self.is_news(&path) {
                    stages.report.observer.left_out(&path, LeftOut::Key);
                }
                survey.pass_over(&path);
            }
            super::conclude(&walked, stages, survey)?;
        }
        Ok(walked.root)
    }

    /// Whether the user should hear that this key is left out. Nobody expects a first backup to have those that Cairn runs with.
    fn is_news(&self, key: &Path) -> bool {
        let is_new = match &*self.keys_before.lock() {
            None => !self.filter.own_keys.are_kept_at(key),
            Some(KeysBefore { gaps: Some(gaps), .. }) => !gaps.contains(key.as_os_str().as_bytes()),
            Some(KeysBefore { gaps: None, has_no_credentials }) => !has_no_credentials,
        };
        let is_named = |path: &Path| self.ways.paths().any(|named| named == path);
        is_new || is_named(key) && !key.parent().is_some_and(is_named)
    }

    /// Adds up the files' sizes without reading them.
    pub fn measure_bytes(&self) -> Option<u64> {
        let counters = Counters::default();
        let setup = Setup::new(HostKeys::new(Key([0; 32]), Key([0; 32])), 1 << 16, &counters);
        setup.run(|stages| walk::walk(stages, &self.scope(), 2).map(|walked| walked.root)).ok()?;
        Some(counters.bytes.load(Relaxed))
    }

    /// Returns if a pass is stuck in a mount that has fallen silent.
    pub async fn stall(&self, env: &Env, counters: &Counters) -> Error {
        let progress = || {
            [&counters.files, &counters.bytes_read, &counters.bytes_checked]
                .map(|counter| counter.load(Relaxed))
        };
        self.mounts.stall(env, |point| self.leads_into(point), progress).await
    }

    /// Whether one of the named `paths` is a pipe or a socket that is to be read.
    pub fn has_pipe(&self, paths: &[PathBuf]) -> bool {
        let local = || {
            paths
                .iter()
                .filter(|path| !self.mounts.is_on_a_server(path) && !self.filter.exact.contains(*path))
        };
        let is_pipe = |found: Metadata| found.file_type().is_fifo() || found.file_type().is_socket();
        self.mounts.ensure_all_answer(local()).is_ok()
            && local().any(|path| path.metadata().is_ok_and(is_pipe))
    }

    /// Adds what the walk has covered of the named `paths`. An import can't know what the program before it left out.
    pub fn complete(&self, paths: &[PathBuf], found: Surroundings, is_import: bool) -> Surroundings {
        let bytes = |path: &Path| path.as_os_str().as_bytes().to_vec();
        let links =
            self.selection.links.iter().map(|(named, real)| Link { named: bytes(named), real: bytes(real) });
        Surroundings {
            views: self.views(paths),
            omissions: self.filter.record().filter(|_| !is_import),
            coverage: self.met.coverage().filter(|_| !is_import),
            links: links.collect(),
            followed: self.followed.clone(),
            has_no_credentials: self.filter.own_keys.credentials.are_known(),
            ..found
        }
    }

    fn views(&self, paths: &[PathBuf]) -> Vec<View> {
        let views = self.roles(paths).into_iter().filter_map(|(point, role)| {
            let Role::View(origin) = role else { return None };
            let [path, origin] = [point, origin].map(|path| path.as_os_str().as_bytes().to_vec());
            Some(View { path, origin })
        });
        let mut bytes = 0;
        let fits = |view: &View| {
            bytes += view.path.len() + view.origin.len();
            bytes <= MOST_VIEWS_BYTES
        };
        views.take_while(fits).collect()
    }

    fn roles(&self, paths: &[PathBuf]) -> Vec<(PathBuf, Role)> {
        let mut roles = self.mounts.roles(paths);
        // A foreign folder has other content than a view of the folder that it stands for.
        let is_live = |path: &Path| !self.stand_ins.is_foreign(path);
        roles.retain(|(point, role)| {
            is_live(point) && !matches!(role, Role::View(origin) if !is_live(origin))
        });
        roles
    }

    pub fn layout(&self) -> Layout {
        self.layout_in(self.mounts.table())
    }

    fn layout_in(&self, table: &Table) -> Layout {
        Layout {
            exact: self.filter.exact.clone(),
            met: self.met.mount_points().collect(),
            all_points: table.visible().map(|row| row.point.clone()).collect(),
            ..self.ways.layout(table, &self.selection, &self.stand_ins)
        }
    }

    /// Whether the paths and the options let the walk into this mount.
    pub fn leads_into(&self, point: &Path) -> bool {
        let is_excluded = |folder: &Path| {
            self.filter.patterns.as_ref().zip(folder.parent().zip(folder.file_name())).is_some_and(
                |(patterns, (above, name))| {
                    let above = patterns.reach(above.iter().skip(1).map(OsStrExt::as_bytes));
                    patterns.rules(&above, name.as_bytes()).exclude(true)
                },
            )
        };
        self.ways.paths().any(|path| {
            let mut way = point.ancestors().take_while(|above| *above != path);
            path.starts_with(point)
                || point.starts_with(path) && !self.filter.one_file_system && !way.any(is_excluded)
        })
    }

    fn find_bare_mounts(&self) -> BTreeSet<PathBuf> {
        let named = BTreeSet::from_iter(self.ways.paths().map(PathBuf::as_path));
        let is_bare = |point: &Path| {
            let holds_named = named.range(point..).next().is_some_and(|path| path.starts_with(point));
            let nearest = point.ancestors().find(|above| named.contains(above));
            !holds_named
                && !self.mounts.is_on_a_server(point)
                && !self.stand_ins.is_foreign(point)
                && nearest.is_some_and(|named| {
                    !self.filter.one_file_system
                        && !self.filter.excludes_folder(named, point)
                        && self.filter.finds_nothing_in(named, point)
                })
        };
        let rows = self.mounts.table().visible().filter(|row| row.role() == Role::Data);
        rows.map(|row| &row.point).filter(|point| is_bare(point)).cloned().collect()
    }

    /// Takes in what has come and gone while the walk ran. Unless the tree `held_still`, a file may have moved to a mount
    /// that was empty at the start.
    fn look_back(&self, survey: &mut Survey, held_still: bool, report: &Report) {
        let (table, away) = (Table::read(), self.met.take_away());
        let layout = self.layout_in(&table);
        survey.look_again(
            &layout,
            |point| table.is_automounted(point),
            |point| self.leads_into(point) && !(held_still && self.bare_mounts.contains(point)),
            &away,
        );
        for (path, cause) in self.stand_ins.doubts.iter().flat_map(|doubts| doubts()) {
            report.flaw(&path, cairn_content::report::Flaw::VolumeSnapshot(cause));
        }
        let flaws = report.observer.first_flaws();
        for point in self.late_mounts(&table, &layout) {
            if !flaws.iter().any(|flaw| point.starts_with(std::ffi::OsStr::from_bytes(&flaw.path))) {
                report.flaw(
                    &point,
                    std::io::Error::other("it was mounted after the backup had passed it").into(),
                );
            }
        }
        for path in BTreeSet::from_iter(
            self.stand_ins
                .removed(&self.mounts)
                .chain(self.ways.unmounted_stand_ins(&table, &away).filter(|path| self.leads_into(path))),
        ) {
            if !flaws.iter().any(|flaw| flaw.path == path.as_os_str().as_bytes()) {
                report.flaw(
                    path,
                    std::io::Error::other("the snapshot that it is read from was removed or unmounted")
                        .into(),
                );
            }
        }
    }

    /// The mounts with something to save that have come since the backup began, too late for their turn.
    fn late_mounts(&self, table: &Table, now: &Layout) -> Vec<PathBuf> {
        let before = BTreeMap::from_iter(self.layout_in(self.mounts.table()).mounts);
        let is_bare = |point: &Path| {
            let named = point.ancestors().find(|above| self.ways.paths().any(|path| path == above));
            table.holding(point).is_some_and(|row| row.point == point && !row.has_server())
                && named.is_some_and(|named| self.filter.finds_nothing_in(named, point))
        };
        // A disk that is mounted again may get another device number, so that doesn't tell two mounts apart.
        let successor_at = |point: &Path| {
            let [old, new] = [self.mounts.table(), table]
                .map(|table| table.holding(point).filter(|row| row.point == point));
            let is_another = |(old, new): &(&Row, &Row)| {
                old.kind != "autofs"
                    && (&old.kind, &old.source, &old.root) != (&new.kind, &new.source, &new.root)
            };
            old.zip(new).filter(is_another).map(|(_, new)| new.device)
        };
        let is_late = |point: &&PathBuf| {
            let successor = successor_at(point);
            (successor.is_some() || !before.contains_key(*point))
                && !table.is_automounted(point)
                && self.leads_into(point)
                && self.met.has_missed(point, successor)
                && !is_bare(point)
        };
        let lasting = now.mounts.iter().filter(|(_, is_passing)| !is_passing);
        lasting.map(|(point, _)| point).filter(is_late).cloned().collect()
    }

    /// See [`Scope::settings`].
    fn settings(&self) -> Option<u64> {
        let links = self.selection.links.iter().flat_map(|(named, real)| [named, real]);
        let paths = Vec::from_iter(self.ways.paths().chain(links).map(|path| path.as_os_str().as_bytes()));
        let is_own = self.stand_ins.foreign().next().is_none() && self.stand_ins.date.is_none();
        is_own.then(|| volume::hash((WALK_RULES, paths, &self.followed, self.filter.digest())))
    }

    fn mount_points(&self) -> Vec<PathBuf> {
        let tables = [self.mounts.table(), &Table::read()];
        let points = BTreeSet::from_iter(tables.iter().flat_map(|table| table.rows()).map(|row| &row.point));
        points.into_iter().flat_map(|point| self.ways.through_links(point).chain([point.clone()])).collect()
    }

    fn scope(&self) -> Scope<'_> {
        Scope {
            selection: &self.selection,
            filter: &self.filter,
            mounts: &self.mounts,
            met: &self.met,
            own_cache: None,
            guidance: None,
            settings: None,
            mount_points: Vec::new(),
        }
    }
}
