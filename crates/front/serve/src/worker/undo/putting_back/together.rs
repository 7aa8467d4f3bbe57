//! Puts an SQLite database and its logs back together, and only if all are as the task left them.

use std::os::fd::AsFd;

use cairn_core::{Context, Result, ensure};
use cairn_restore::{
    displace, draft_name, remove_draft,
    swap::{Course, swap},
};
use cairn_snapshot::read::SnapshotPath;
use cairn_source::sqlite;

use super::{Action, CHANGED, Step, Undo};
use crate::worker::{
    Follower,
    home::{Home, name_of},
    undo::{Intent, Item, Saved, databases},
};

const ALL_STAY: &str = "this SQLite database and its logs all stay";

/// A database whose parts change in one swap.
pub struct Unit {
    path: SnapshotPath,
    /// Where the step of each part is, if the point knows that part.
    places: [Option<usize>; 4],
}

impl Saved {
    /// Takes the parts of each database out of the steps that are taken singly. They stay, or the first stands for them all.
    pub(super) fn join_databases(&self, home: &Home, steps: &mut [Step], follower: &Follower) {
        let file_at = |path: &SnapshotPath| {
            let record = self.records.get(path)?;
            Some((record.intent, record.before.as_ref().filter(|it| it.file_type().is_file())?.likeness.size))
        };
        // A program that finds its database gone makes an empty one, beside which SQLite would discard the log.
        let held_data = |parts: &[SnapshotPath; 4]| {
            let files = parts.each_ref().map(file_at);
            files.iter().flatten().any(|(intent, _)| *intent == Intent::Pass)
                || files[0].is_some_and(|(_, size)| sqlite::has_whole_pages(size))
                    && files[1..sqlite::SHARED_MEMORY].iter().any(Option::is_some)
        };
        let due = steps.iter().filter(|step| step.action == Action::PutBack).map(|step| step.path);
        for database in databases::among(home, due, held_data) {
            let places =
                database.parts.each_ref().map(|path| steps.binary_search_by(|it| it.path.cmp(path)).ok());
            let is_passed = |step: &Step| self.records[step.path].intent == Intent::Pass;
            // A part that the task didn't touch, and that has gone since, returns with the others.
            for place in places.into_iter().flatten() {
                let step = &mut steps[place];
                if step.found.is_none() && is_passed(step) && file_at(step.path).is_some() {
                    step.action = Action::PutBack;
                }
            }
            let has_changed =
                |(place, has_data): (&Option<usize>, bool)| match place.map(|place| &steps[place]) {
                    // An undo that was stopped may have put it back as a new file.
                    Some(step) if is_passed(step) && step.action != Action::PutBack => {
                        step.found.as_ref().is_some_and(|found| {
                            step.before.is_none_or(|it| {
                                it.version() != found.version() && !found.likeness.is_file_like(it.likeness)
                            })
                        })
                    }
                    Some(step) => step.action == Action::Spare,
                    None => has_data,
                };
            let changed = places.iter().zip(database.has_data).position(has_changed);
            let unused = database.ensure_unused(home).map_err(|cause| cause.to_string());
            let [path, ..] = database.parts.clone();
            if let Some(cause) =
                unused.err().or(changed.map(|part| format!("{} is {CHANGED}", database.parts[part])))
            {
                places.into_iter().flatten().for_each(|place| steps[place].action = Action::Nothing);
                follower.progress.lock().add_problem(format!("{path}: {ALL_STAY}: {cause}"));
                continue;
            }
            let is_folder = |step: &Step| step.before.into_iter().chain(&step.found).any(Item::is_folder);
            let places = places.map(|place| place.filter(|&place| !is_folder(&steps[place])));
            let is_due = |place: &usize| steps[*place].action == Action::PutBack;
            let due = Vec::from_iter(places.into_iter().flatten().filter(is_due));
            if let Some(&first) = due.first()
                && places[1..].iter().any(Option::is_some)
                && places[0].is_some()
            {
                due.iter().for_each(|&place| steps[place].is_joined = true);
                steps[first].unit = Some(Unit { path, places });
            }
        }
    }
}

impl Undo<'_> {
    /// Takes the database that this step stands for, if none of its parts comes back. Its folder may be next to go.
    pub(super) fn clear_database(&mut self, step: &Step) -> Result<()> {
        step.unit.as_ref().filter(|unit| !self.gains(unit)).map_or(Ok(()), |unit| self.swap(unit))
    }

    pub(super) fn make_database(&mut self, step: &Step) -> Result<()> {
        step.unit.as_ref().filter(|unit| self.gains(unit)).map_or(Ok(()), |unit| self.swap(unit))
    }

    fn gains(&self, unit: &Unit) -> bool {
        let mut parts = unit.places.iter().flatten().map(|&place| &self.steps[place]);
        parts.any(|step| step.is_joined && step.before.is_some())
    }

    /// All drafts are made first, so that a full disk changes nothing, and the parts are judged again after that.
    fn swap(&mut self, Unit { path, places }: &Unit) -> Result<()> {
        self.follower.ensure_wanted()?;
        let (folder, name) = self.place_of(path).context(|| "its folder has been replaced")?;
        let (folder, steps) = (folder.as_fd(), self.steps);
        let parts = places.map(|place| place.map(|place| &steps[place]));
        let courses: [_; 4] = std::array::from_fn(|part| match parts[part].filter(|step| step.is_joined) {
            Some(Step { before: Some(_), .. }) => Course::Takes(draft_name(part as u64)),
            Some(_) => Course::Goes,
            None => Course::Stays,
        });
        let mut adorned = [const { Ok(()) }; 4];
        let mut change = || {
            for (part, course) in courses.iter().enumerate() {
                if let (Course::Takes(draft), Some(before)) =
                    (course, parts[part].and_then(|step| step.before))
                {
                    adorned[part] = self.draft(folder, draft, before)?;
                }
            }
            let live = sqlite::look_at(folder, name).map_err(std::io::Error::from)?;
            for (part, (step, now)) in parts.iter().zip(&live).enumerate() {
                let is_as_found = match (step, now) {
                    (Some(step), Some(now)) => {
                        !step.is_later_work(now) && self.ensure_is_unchanged(step).is_ok()
                    }
                    (Some(step), None) => step.found.is_none(),
                    (None, _) => !sqlite::holds_data(folder, name, part),
                };
                ensure!(is_as_found || part == sqlite::SHARED_MEMORY, Io, "{path} is {CHANGED}");
            }
            Result::<_>::Ok((live, swap(folder, name, &live, &courses, true)?))
        };
        let changed = change();
        (0..4).for_each(|part| _ = remove_draft(folder, &draft_name(part)));
        let (live, kept) = changed.context(|| ALL_STAY)?;
        self.follower.progress.lock().needs_restart |= !displace::knows_writers(folder);
        let mut outcome = Ok(());
        for (part, (kept, adorned)) in kept.into_iter().zip(adorned).enumerate() {
            if let Some(kept) = kept {
                let is_gone = displace::remove(folder, &kept, &|now| displace::differs(live[part], now));
                if !matches!(is_gone, Ok(true)) {
                    let kept = path.parent().join(&kept);
                    self.follower
                        .progress
                        .lock()
                        .add_problem(format!("{kept}: it has made way, and can't be removed"));
                }
                self.follower.progress.lock().deleted += u64::from(courses[part] == Course::Goes);
            }
            if let Some(step) = parts[part].filter(|step| step.is_joined) {
                outcome = outcome
                    .and(step.before.map_or(Ok(()), |before| self.note_back(step.path, before, adorned)));
            }
        }
        outcome
    }
}

/// Whether it is what a task that was killed has left in the place of a database.
pub(super) fn is_placeholder(home: &Home, path: &SnapshotPath, found: &Item) -> bool {
    found.file_type().is_symlink()
        && home
            .folder(&path.parent())
            .is_ok_and(|folder| sqlite::is_placeholder(folder.as_fd(), name_of(path)))
}
