//! Where a snapshot has the mounts of its host.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use cairn_series::Layout;
use cairn_source::{
    mounts::{Mounts, Role, Table},
    selection::Selection,
    stand_ins::StandIns,
};

/// What the named paths led to when the backup began.
pub struct Ways {
    /// The paths under which files are saved.
    saved: Vec<PathBuf>,
    /// What those that lead through a symlink are really called.
    real: Vec<PathBuf>,
    /// The last symlink of each of those, by what it leads to.
    links: BTreeMap<PathBuf, BTreeSet<PathBuf>>,
    /// The mounts at, above and below each folder that is read in place of a path, with the path that each is saved under.
    stand_in_mounts: Vec<(PathBuf, PathBuf)>,
}

impl Ways {
    pub fn of(mounts: &Mounts, selection: &Selection, named: &[PathBuf], stand_ins: &StandIns) -> Self {
        let elsewhere = BTreeMap::from_iter(selection.links.iter().map(|(named, real)| (named, real)));
        let saved = Vec::from_iter(named.iter().map(|path| (*elsewhere.get(path).unwrap_or(&path)).clone()));
        // A symlink may lead to a server that has fallen silent. The walk will name that.
        let local = || saved.iter().filter(|path| !mounts.is_on_a_server(path));
        let answers = mounts.ensure_all_answer(local()).is_ok();
        let follow = |path: &PathBuf| {
            let real = path.canonicalize().ok().filter(|real| real != path)?;
            let link = path.ancestors().find(|above| above.is_symlink())?;
            Some((real, link.canonicalize().ok()?, link.to_owned()))
        };
        let (mut real, mut links) = (Vec::new(), BTreeMap::<_, BTreeSet<_>>::new());
        for (path, target, link) in local().filter(|_| answers).filter_map(follow) {
            real.push(path);
            links.entry(target).or_default().insert(link);
        }
        let mut stand_in_mounts = Vec::new();
        for (path, folder) in stand_ins.foreign() {
            let answers =
                !mounts.is_on_a_server(folder) && mounts.ensure_all_answer([folder].into_iter()).is_ok();
            let real = answers
                .then(|| folder.canonicalize().ok())
                .flatten()
                .unwrap_or_else(|| folder.components().collect());
            let points =
                mounts.roles(std::slice::from_ref(&real)).into_iter().filter(|(_, role)| *role == Role::Data);
            stand_in_mounts.extend(points.map(|(point, _)| {
                let saved = path.iter().chain(point.strip_prefix(&real).into_iter().flatten()).collect();
                (point, saved)
            }));
        }
        Self { saved, real, links, stand_in_mounts }
    }

    /// The other paths that a `real` one has through the symlinks that the backup follows.
    pub fn through_links(&self, real: &Path) -> impl Iterator<Item = PathBuf> {
        real.ancestors().flat_map(move |target| {
            let rest = real.strip_prefix(target).expect("it is an ancestor");
            self.links.get(target).into_iter().flatten().map(move |link| link.iter().chain(rest).collect())
        })
    }

    /// The paths that are read from a folder which has lost a mount since, or whose mount the walk found `away`. What lies beneath
    /// that looks like any folder.
    pub fn unmounted_stand_ins(
        &self,
        table: &Table,
        away: &BTreeSet<PathBuf>,
    ) -> impl Iterator<Item = &Path> {
        let has_gone = |point: &Path| {
            table.holding(point).is_none_or(|row| row.point != point) && !table.is_automounted(point)
        };
        let gone = self.stand_in_mounts.iter().filter(move |(point, _)| has_gone(point));
        let missed = self
            .stand_in_mounts
            .iter()
            .filter(|(point, path)| away.contains(path) && !table.is_automounted(point));
        gone.chain(missed).map(|(_, path)| &**path)
    }

    /// All that the walk reads lies at or below these.
    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.saved.iter().chain(&self.real)
    }

    /// What lies behind a symlink is saved under the name that was given, so its mounts are listed under that. A symlink
    /// that leads into another file system counts as its mount point.
    pub fn layout(&self, table: &Table, selection: &Selection, stand_ins: &StandIns) -> Layout {
        let mut roles = table.roles(&self.saved);
        for (point, role) in table.roles(&self.real) {
            let role = match role {
                Role::View(origin) => self.as_saved(&origin).next().map_or(Role::Data, Role::View),
                role => role,
            };
            roles.extend(self.as_saved(&point).map(|point| (point, role.clone())));
        }
        for (target, links) in &self.links {
            let Some(holder) = table.holding(target).filter(|row| row.point != *target) else { continue };
            let leaves = |link: &&PathBuf| table.holding(link).is_none_or(|own| own.point != holder.point);
            let is_lasting = holder.role() == Role::Data && holder.point != Path::new("/");
            roles.extend(
                links.iter().filter(leaves).filter(|_| is_lasting).map(|link| (link.clone(), Role::Data)),
            );
        }
        roles.retain(|(point, _)| !stand_ins.is_foreign(point));
        let view = |(point, role): &(PathBuf, Role)| {
            let Role::View(origin) = role else { return None };
            let is_scratch = table.holding(point).is_some_and(|row| row.role() == Role::Passing);
            (!is_scratch).then(|| (point.clone(), origin.clone()))
        };
        Layout {
            views: roles.iter().filter_map(view).collect(),
            mounts: roles.into_iter().map(|(point, role)| (point, role != Role::Data)).collect(),
            links: selection.links.clone(),
            ..Layout::default()
        }
    }

    fn as_saved<'a>(&'a self, real: &'a Path) -> impl Iterator<Item = PathBuf> + 'a {
        let targets = real.ancestors().filter_map(|above| self.links.get_key_value(above));
        targets.flat_map(move |(target, links)| {
            links.iter().map(move |link| link.iter().chain(real.iter().skip(target.iter().count())).collect())
        })
    }
}
