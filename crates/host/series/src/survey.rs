//! Counts a saved tree and the one before it in its series, part by part. It never looks at the live file system.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
};

use cairn_content::report::Report;
use cairn_content::totals::{Differences, Finder, Nodes, count, each_diminished};
use cairn_core::{SnapshotId, Timestamp};
use cairn_format::{
    chunk::ChunkRef,
    series::{Loss, Part, Totals},
    snapshot::SavedDisk,
    surroundings::Link,
    tree::Kind,
};

use super::{
    Past, as_path,
    unsound::{Notes, Unsound},
};

/// What a record has room for. Further mounts count with the folders that they are mounted in.
const MOST_MOUNTS: usize = 16_384;
/// More losses than a record can name, so that the parent is held until all is back.
const MOST_UNLISTED_FLAWS: usize = 8192;

/// How the host's mounts and symlinks lie in a snapshot.
#[derive(Clone, Default)]
pub struct Layout {
    /// The mount points at, above and below the named paths, each with whether its coming and going is no loss.
    pub mounts: Vec<(PathBuf, bool)>,
    /// Those that pass only because they show another folder below the named paths, with that folder.
    pub views: Vec<(PathBuf, PathBuf)>,
    /// Each named path whose files are saved under another, with that other.
    pub links: Vec<(PathBuf, PathBuf)>,
    /// The named paths that are meant to be saved as symlinks if they are such.
    pub exact: BTreeSet<PathBuf>,
    /// The mounts that the walk has entered so far.
    pub met: BTreeSet<PathBuf>,
    /// Every mount point of the machine, also those that have nothing to do with the named paths.
    pub all_points: BTreeSet<PathBuf>,
}

/// The parts of a new snapshot and of the one before it.
#[derive(Default)]
pub struct Survey {
    pub(super) parts: BTreeMap<PathBuf, Surveyed>,
    /// The lasting mount points at, above and below the named paths.
    pub(super) mounts: BTreeSet<PathBuf>,
    /// Those of them that were unmounted while the backup ran.
    pub(super) unmounted: BTreeSet<PathBuf>,
    /// Those of these that the walk was to enter.
    wanted: Vec<PathBuf>,
    /// The lasting mounts that the walk was to enter, and that were away at their turn. They may be back by now.
    missed: Vec<PathBuf>,
    pub(super) before: Option<Past>,
    /// The snapshots that it is compared with besides, by what their records say.
    pub(super) bypassed: Vec<Past>,
    pub(super) unsound: Unsound,
    pub(super) held: BTreeMap<SnapshotId, Notes>,
    pub(super) layout: Layout,
    pub(super) is_stream: bool,
    pub(super) folder_of_disks: Option<PathBuf>,
    /// Each `DISK-next.raw` of the parent whose image the guest now has as another disk, with that disk.
    pub(super) next_disks: BTreeMap<PathBuf, PathBuf>,
    /// Where the files of the named paths are saved.
    pub(super) named: BTreeSet<PathBuf>,
    /// Where those of a named path were saved last time, if that was elsewhere, and where they are now.
    moved: BTreeMap<PathBuf, PathBuf>,
    /// The files that are left out by rule.
    passed_over: BTreeSet<PathBuf>,
    /// The series' listed snapshots, oldest first. They are needed only if it [has declined](Self::has_declined).
    pub listed: Vec<(Timestamp, SnapshotId)>,
    /// What the walk has counted already.
    pub differences: Differences,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Surveyed {
    /// Before and now, of all that is below it.
    pub totals: [Option<Totals>; 2],
    pub was_passing: bool,
    /// `None` if it is no part of the new snapshot.
    pub is_passing: Option<bool>,
}

/// Whether `path` is one of `paths`, or lies below one.
pub(super) fn is_within<P: std::borrow::Borrow<Path> + Ord>(path: &Path, paths: &BTreeSet<P>) -> bool {
    path.ancestors().any(|above| paths.contains(above))
}

impl Survey {
    pub fn new(typed: &[Vec<u8>], layout: Layout, before: Option<Past>) -> Self {
        let mut survey = Self::default();
        if let Some(Past { details, private, .. }) = &before {
            // Where a record has no totals, as below level 3, they are counted from its tree.
            for path in details.paths.iter().chain(&private.mounts) {
                survey.parts.entry(as_path(path).into()).or_default();
            }
            let named: BTreeSet<_> = details.paths.iter().map(|path| as_path(path)).collect();
            survey.parts.retain(|path, _| is_within(path, &named));
            // What was lost may come back as part of another path.
            for loss in private.contents.losses.iter().filter(|loss| loss.had != Loss::UNNAMED) {
                survey.parts.entry(as_path(&loss.path).into()).or_default();
            }
            for Part { path, totals, is_passing } in &private.contents.parts {
                let part = Surveyed { totals: [*totals, None], was_passing: *is_passing, is_passing: None };
                survey.parts.insert(as_path(path).into(), part);
            }
        }
        let typed = || typed.iter().map(|path| as_path(path).to_owned());
        let elsewhere = BTreeMap::from_iter(layout.links.iter().cloned());
        survey.named = typed().map(|path| elsewhere.get(&path).cloned().unwrap_or(path)).collect();
        for (point, is_passing) in layout.mounts.iter().take(MOST_MOUNTS) {
            if is_within(point, &survey.named) {
                survey.parts.entry(point.clone()).or_default().is_passing = Some(*is_passing);
            }
        }
        survey.mounts = survey.lasting(&layout);
        typed().chain(elsewhere.values().cloned()).for_each(|path| survey.add_part(path));
        if let Some(Past { details, surroundings, .. }) = &before {
            let mut earlier =
                BTreeMap::from_iter(details.paths.iter().map(|path| (as_path(path), as_path(path))));
            earlier.extend(surroundings.links.iter().map(|link| (as_path(&link.named), as_path(&link.real))));
            let places = |path: PathBuf| {
                Some((earlier.get(&*path)?.into(), elsewhere.get(&path).cloned().unwrap_or(path)))
            };
            survey.moved = typed().filter_map(places).filter(|(old, new)| old != new).collect();
            let named = BTreeSet::from_iter(typed());
            for link in surroundings.broken_links.iter().filter(|link| named.contains(as_path(&link.named))) {
                let (named, old) = (as_path(&link.named), as_path(&link.real));
                let new = elsewhere.get(named).map_or(named, PathBuf::as_path);
                survey.moved.extend((old != new).then(|| (old.into(), new.into())));
            }
        }
        for place in Vec::from_iter(survey.parts.keys().filter_map(|path| survey.new_place(path))) {
            survey.parts.entry(place).or_default();
        }
        Self { before, layout, ..survey }
    }

    /// Has the parts of a snapshot that isn't among the parent's forebears counted and judged too.
    pub(super) fn compare_with(&mut self, past: Past) {
        for part in past.private.contents.parts.iter().filter(|part| !part.is_passing) {
            self.parts.entry(as_path(&part.path).into()).or_default();
        }
        self.bypassed.push(past);
    }

    /// Where `path` is saved tonight, if it lay in a named path that has become a symlink, is one no longer, or leads
    /// elsewhere.
    pub(super) fn new_place(&self, path: &Path) -> Option<PathBuf> {
        let (old, new) = path.ancestors().find_map(|above| self.moved.get_key_value(above))?;
        Some(new.iter().chain(path.iter().skip(old.iter().count())).collect())
    }

    /// What the next backup needs to follow these `losses` to wherever their links lead by then.
    pub(super) fn broken_links(&self, losses: &[Loss]) -> Vec<Link> {
        let Some(Past { surroundings, .. }) = &self.before else { return Vec::new() };
        let whole = BTreeSet::from_iter(self.layout.links.iter().map(|(named, _)| &**named));
        let lost = BTreeSet::from_iter(losses.iter().flat_map(|loss| as_path(&loss.path).ancestors()));
        let is_broken =
            |link: &&Link| !whole.contains(as_path(&link.named)) && lost.contains(as_path(&link.real));
        surroundings.links.iter().chain(&surroundings.broken_links).filter(is_broken).cloned().collect()
    }

    /// Has `path` judged by itself, and not only with the folder that it lies in.
    pub fn add_part(&mut self, path: PathBuf) {
        self.parts.entry(path).or_default().is_passing = Some(false);
    }

    /// Has a file that is left out by rule count as neither missing nor lost, even if it is named.
    pub fn pass_over(&mut self, file: &Path) {
        self.named.remove(file);
        self.parts.remove(file);
        self.passed_over.insert(file.into());
    }

    /// Has each of a guest's disks judged by itself, by its bytes that aren't holes. Give those of the parent's disks that
    /// [aren't known](Self::knows), and of all of tonight's. Call it after [`Self::conclude`].
    pub fn weigh_disks(&mut self, folder: &Path, disks: [Vec<(PathBuf, u64)>; 2]) {
        let is_recorded = |path: &PathBuf, _: &mut Surveyed| path != folder && self.knows(path);
        let mut parts = self.parts.clone();
        parts.retain(is_recorded);
        parts.values_mut().for_each(|part| part.totals[1] = None);
        for (night, disks) in disks.into_iter().enumerate() {
            for (path, bytes) in disks {
                let part = parts.entry(path).or_default();
                (part.totals[night], part.is_passing) =
                    (Some(Totals { files: 1, bytes }), (night == 1).then_some(false));
            }
        }
        // The folder has nothing of its own to lose.
        let mut sums = [Totals::default(); 2];
        for part in parts.values_mut() {
            for (sum, totals) in sums.iter_mut().zip(&mut part.totals) {
                let Totals { files, bytes } = *totals.get_or_insert_default();
                *sum = Totals { files: sum.files + files, bytes: sum.bytes.saturating_add(bytes) };
            }
        }
        parts.insert(
            folder.into(),
            Surveyed { totals: sums.map(Some), was_passing: false, is_passing: Some(false) },
        );
        // A disk is no command's output, and may well halve when it is trimmed.
        (self.parts, self.is_stream, self.folder_of_disks) = (parts, false, Some(folder.into()));
    }

    /// Finds which of tonight's `disks` the parent had saved for the guest's next start. `image_in` tells a note's image.
    pub fn follow_next_disks(
        &mut self,
        folder: &Path,
        disks: &[SavedDisk],
        image_in: impl Fn(&str) -> Option<String>,
    ) {
        let earlier = self.before.iter().flat_map(|before| &before.private.disks);
        let successors = earlier.filter(|disk| disk.name.ends_with("-next.raw")).filter_map(|next| {
            let image = image_in(&next.note)?;
            let disk = disks.iter().find(|disk| image_in(&disk.note).as_ref() == Some(&image))?;
            Some((folder.join(&next.name), folder.join(&disk.name)))
        });
        self.next_disks = successors.collect();
    }

    /// Whether it needs no count of what the parent has at `path`.
    pub fn knows(&self, path: &Path) -> bool {
        let has_it =
            |before: &Past| before.private.contents.parts.iter().any(|part| as_path(&part.path) == path);
        self.before.as_ref().is_none_or(has_it)
    }

    /// Whether `point` lies at, above or below a named path.
    fn concerns(&self, point: &Path) -> bool {
        let next = self.named.range(point.to_owned()..).next();
        is_within(point, &self.named) || next.is_some_and(|path| path.starts_with(point))
    }

    /// Whether the job no longer names anything on the mount at `point`, though that is still there.
    pub(super) fn has_left_mount(&self, point: &Path) -> bool {
        !self.concerns(point) && self.layout.all_points.contains(point)
    }

    fn lasting(&self, layout: &Layout) -> BTreeSet<PathBuf> {
        let counts = |point: &&PathBuf| *point != "/" && self.concerns(point);
        let lasting = layout.mounts.iter().take(MOST_MOUNTS).filter(|(_, is_passing)| !is_passing);
        lasting.map(|(point, _)| point).filter(counts).cloned().collect()
    }

    /// Takes in how the mounts lie once the walk has ended, which may be hours after the backup began. What an
    /// automounter has mounted meanwhile will go again by itself. The walk has found nothing mounted at those that were `away`.
    pub fn look_again(
        &mut self,
        now: &Layout,
        is_automounted: impl Fn(&Path) -> bool,
        is_wanted: impl Fn(&Path) -> bool,
        away: &BTreeSet<PathBuf>,
    ) {
        self.layout.met.clone_from(&now.met);
        let points = BTreeSet::from_iter(now.mounts.iter().map(|(point, _)| point));
        let has_gone = |point: &&PathBuf| !points.contains(point) && !is_automounted(point);
        self.unmounted = self.mounts.iter().filter(has_gone).cloned().collect();
        self.wanted = self.unmounted.iter().filter(|point| is_wanted(point)).cloned().collect();
        let is_missed = |point: &&PathBuf| is_wanted(point) && !is_automounted(point);
        self.missed = self.mounts.intersection(away).filter(is_missed).cloned().collect();
        for point in self.lasting(now).into_iter().filter(|point| !is_automounted(point)) {
            // It may have hidden a folder from the walk.
            if is_within(&point, &self.named) {
                self.parts.entry(point.clone()).or_default().is_passing.get_or_insert(false);
            }
            self.mounts.insert(point);
        }
    }

    /// The mounts that were away at their turn, and those that have gone and are no loss, since no snapshot has anything of them.
    fn gone_unsaved(&self) -> impl Iterator<Item = &PathBuf> {
        let has_files = |point: &Path, night: usize| {
            let mut below =
                self.parts.range(point.to_owned()..).take_while(|(path, _)| path.starts_with(point));
            below.any(|(_, part)| part.totals[night].is_some_and(|totals| totals.files > 0))
        };
        let was_saved =
            move |point: &Path| has_files(point, 0) || has_files(point, 1) && self.layout.met.contains(point);
        BTreeSet::from_iter(self.wanted.iter().filter(|point| !was_saved(point)).chain(&self.missed))
            .into_iter()
    }

    /// Counts the tree that was saved, and reports the named paths that it lacks.
    pub fn conclude(&mut self, nodes: Nodes, root: ChunkRef, report: &Report) {
        let flaws = report.observer.first_flaws();
        let flawed = BTreeSet::from_iter(flaws.iter().map(|flaw| as_path(&flaw.path)));
        let are_all_listed = report.observer.counters().flawed_files.load(Relaxed) <= flaws.len() as u64;
        let mut unlisted = Vec::new();
        if let Some(before) = self.before.as_ref().filter(|_| !are_all_listed) {
            each_diminished(nodes, before.details.root, root, |path| {
                let is_wanted = unlisted.len() < MOST_UNLISTED_FLAWS && report.may_be_flawed(path);
                unlisted.extend(is_wanted.then(|| path.to_owned()));
            });
        }
        self.count(
            nodes,
            root,
            &flawed.iter().copied().chain(unlisted.iter().map(PathBuf::as_path)).collect(),
        );
        for point in self.gone_unsaved().filter(|point| !is_within(point, &flawed)) {
            report.flaw(point, io::Error::other("it was unmounted while the backup ran").into());
        }
        // Past the flaws that are listed, it can't be told which paths have been reported.
        if are_all_listed {
            self.report_missing(nodes, root, &flawed, report);
        }
        self.follow_unsound(nodes, root, report);
    }

    pub(super) fn follow_unsound(&mut self, nodes: Nodes, root: ChunkRef, report: &Report) {
        if let Some(before) = &self.before {
            self.unsound = Unsound::since(before, &self.held, (nodes, root), report.flawed_paths());
            self.bypassed.iter().for_each(|past| self.unsound.add_bypassed(past));
        }
    }

    fn report_missing(&self, nodes: Nodes, root: ChunkRef, flawed: &BTreeSet<&Path>, report: &Report) {
        let mut tree = Finder::new(root);
        for path in self.named.iter().filter(|path| !is_within(path, flawed)) {
            let cause = match tree.find(nodes, path) {
                Some(None) => rustix::io::Errno::NOENT.into(),
                Some(Some(Kind::Symlink(_))) if !self.layout.exact.contains(path) => io::Error::other(
                    "it is a symlink that leads nowhere, or that another user can have put there",
                ),
                _ => continue,
            };
            report.flaw(path, cairn_content::report::Flaw::Unreadable(cause));
        }
    }

    /// Takes the totals from the tree that was saved. What is missing from it for a flaw is judged by itself.
    pub(super) fn count(&mut self, nodes: Nodes, root: ChunkRef, flawed: &BTreeSet<&Path>) {
        let mut tree = Finder::new(root);
        for path in flawed {
            let part = path.ancestors().find_map(|above| self.parts.get(above)?.is_passing);
            if part == Some(false) && matches!(tree.find(nodes, path), Some(None | Some(Kind::Directory(_))))
            {
                self.parts.entry(path.into()).or_default();
            }
        }
        let mut old_tree = self.before.as_ref().map(|before| Finder::new(before.details.root));
        let mut new_tree = Finder::new(root);
        let afresh = |kind| self.differences.count(nodes, Totals::default(), None, kind);
        for (path, Surveyed { totals: [before, now], .. }) in &mut self.parts {
            let old = old_tree.as_mut().and_then(|tree| tree.find(nodes, path));
            *before = before.or_else(|| afresh(old.clone()?));
            *now = new_tree.find(nodes, path).and_then(|new| {
                let changed = || self.differences.count(nodes, (*before)?, old?, Some(new.clone()?));
                changed().or_else(|| afresh(new))
            });
        }
        self.discount_passed_over(nodes);
        self.judge_views(nodes, root);
    }

    /// The parent may have files that are now left out by rule. The folders above them haven't lost those.
    fn discount_passed_over(&mut self, nodes: Nodes) {
        let Some(before) = &self.before else { return };
        let mut old_tree = Finder::new(before.details.root);
        for file in std::mem::take(&mut self.passed_over) {
            let Some(Some(Kind::File(content))) = old_tree.find(nodes, &file) else { continue };
            for above in file.ancestors() {
                if let Some(Surveyed { totals: [Some(had), _], .. }) = self.parts.get_mut(above) {
                    had.files = had.files.saturating_sub(1);
                    had.bytes = had.bytes.saturating_sub(content.size());
                }
            }
        }
    }

    /// A view whose origin was left out has the only copy of its files, and so is a mount like any other.
    fn judge_views(&mut self, nodes: Nodes, root: ChunkRef) {
        let paths = BTreeSet::from_iter(self.layout.views.iter().flat_map(|(view, origin)| [view, origin]));
        let mut tree = Finder::new(root);
        let kinds = BTreeMap::from_iter(paths.into_iter().map(|path| (path, tree.find(nodes, path))));
        for (view, origin) in &self.layout.views {
            let Some(part) = self.parts.get_mut(view) else { continue };
            let is_second_copy = || {
                let own = part.totals[1]?;
                let of_origin = count(nodes, own, kinds[view].clone()?, kinds[origin].clone()?)?;
                Some(
                    of_origin.files.saturating_mul(2) >= own.files
                        && of_origin.bytes.saturating_mul(2) >= own.bytes,
                )
            };
            if is_second_copy() != Some(true) {
                part.is_passing = Some(false);
                self.mounts.insert(view.clone());
            }
        }
    }

    pub(super) fn parts(&self) -> Vec<Part> {
        let part = |(path, part): (&PathBuf, &Surveyed)| {
            let path = path.as_os_str().as_bytes().into();
            Some(Part { path, totals: part.totals[1], is_passing: part.is_passing? })
        };
        self.parts.iter().filter_map(part).collect()
    }

    /// Whether nothing at all was saved at or below `path`.
    pub(super) fn is_empty(&self, path: &[u8]) -> bool {
        self.parts.get(as_path(path)).is_some_and(|part| part.totals[1].is_some_and(|now| now.bytes == 0))
    }
}
