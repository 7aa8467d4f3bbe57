//! What a snapshot's record says of its job, and of what it lacks.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    os::unix::ffi::OsStrExt,
    path::PathBuf,
};

use cairn_content::{flaws::is_bad_copy, report::path_hash};
use cairn_core::{Level, Timestamp, WriterId, escape};
use cairn_format::{
    keys::HostKeys,
    series::{Comparison, Contents, FlawedFile, Loss, Totals},
    snapshot::{Details, Private, Public, SnapshotRecord, seal_note},
    surroundings::Surroundings,
};

use super::{
    Job, Series, Survey, as_path,
    losses::{Judgement, declines, summed_up},
};

/// A record has room for this many bytes of lost paths, and of flawed files, before compression.
const LOSSES_BYTES: usize = 128 << 10;
const FLAWS_BYTES: usize = 32 << 10;
/// Every part may be below its peak, and one whose peak is dropped can decline unseen. So this only keeps a record within what
/// a reader will expand.
const PEAKS_BYTES: usize = 16 << 20;
/// Each lies at or above a lost path.
const COVERS_BYTES: usize = LOSSES_BYTES;
/// The acceptance of any earlier path is forgotten, and is asked for again if an old snapshot comes back.
const MOST_ACCEPTED: usize = 64;
/// For what the pass and the session add to a record, above all the thin images.
const SPARE_BYTES: u64 = 48 << 10;

impl Job {
    /// `writer` began at `time`, and has saved `details`. `flaws` are the first of its flawed files: more than a record
    /// can name, if it has that many, and the bad copies before the others.
    pub fn additions(
        &self,
        keys: &HostKeys,
        series: &Series,
        (writer, time): (WriterId, Timestamp),
        details: &Details,
        (survey, surroundings): (&Survey, Surroundings),
        mut flaws: Vec<FlawedFile>,
    ) -> (Public, Private) {
        let saved = Totals { files: details.files, bytes: details.bytes };
        let Judgement { mut losses, mut peaks, covers, .. } = survey.judge(saved, time);
        // A path may be accepted by the symlink that was named.
        let behind = survey.layout.links.iter().filter(|(named, _)| self.accepted.contains(named));
        let accepted = Vec::from_iter(behind.map(|(_, real)| real).chain(&self.accepted));
        let is_accepted = |path: &[u8]| accepted.iter().any(|accepted| as_path(path).starts_with(accepted));
        let given_up = losses.extract_if(.., |loss| series.forgotten.contains(&loss.hold.snapshot));
        let given_up = BTreeSet::from_iter(given_up.map(|loss| loss.path));
        let is_made_up = |loss: &Loss| {
            let held = series.held_for_unnamed.iter().find(|held| held.id == loss.hold.snapshot);
            loss.had == Loss::UNNAMED
                && held.is_some_and(|it| survey.makes_up_for(it, as_path(&loss.path), details))
        };
        if series.level < Level::EIGHTH {
            losses.iter_mut().for_each(|loss| loss.expired_peak = None);
        }
        losses.retain(|loss| !is_accepted(&loss.path) && !is_made_up(loss));
        peaks.retain(|peak| !is_accepted(&peak.path) && !given_up.contains(&peak.path));
        let last_sound = survey.unsound.last_sound(|path| is_accepted(path.as_os_str().as_bytes()));
        let mut spared = series.imports.paired_with(&survey.parts());
        spared.extend(last_sound.values().flatten());
        let declines = declines(&peaks, time);
        peaks.truncate(fitting(peaks.iter().map(|peak| peak.path.len()), PEAKS_BYTES));
        let mut covers = Vec::from_iter(covers);
        covers.truncate(fitting(covers.iter().map(|cover| cover.point.len()), COVERS_BYTES));
        let (emptied_paths, mut holds) =
            (losses.len() as u32, Vec::from_iter(losses.iter().map(|loss| loss.hold)));
        holds.dedup();
        let fitting = fitting(losses.iter().map(|loss| loss.path.len()), LOSSES_BYTES);
        let others = losses.split_off(fitting);
        losses.extend(others.chunk_by(|one, next| one.hold == next.hold).map(summed_up));
        let sizes = flaws.iter().map(|flaw| flaw.path.len() + flaw.problem.len());
        let unnamed = flaws.split_off(self::fitting(sizes, FLAWS_BYTES));
        let has_unnamed_bad_copies =
            series.level >= Level::EIGHTH && unnamed.iter().any(|flaw| is_bad_copy(&flaw.problem));

        let mut reasons = Vec::from_iter(losses.last().map(ToString::to_string));
        reasons.extend((emptied_paths > 1).then(|| format!("{emptied_paths} paths have lost data")));
        reasons.extend((details.flawed_files > 0).then(|| format!("{} flawed files", details.flawed_files)));
        reasons.extend(flaws.iter().take(5).map(|flaw| format!("{}: {}", escape(&flaw.path), flaw.problem)));
        let reason = (!reasons.is_empty()).then(|| seal_note(keys, writer.0, &reasons.join("; ")));
        let with = survey.before.as_ref().map(|before| before.writer).unwrap_or_default();
        let public = Public {
            is_flawed: details.flawed_files > 0,
            emptied_paths,
            reason: reason.unwrap_or_default(),
            // The session fills this in.
            uploaded: Default::default(),
            comparison: Some(Comparison {
                with,
                holds,
                is_import: self.is_import,
                feeder: None,
                declines,
                also_with: survey.before.iter().flat_map(|_| &series.bypassed).map(|it| it.writer).collect(),
                spared: Vec::from_iter(spared),
            }),
            expires_nothing: series.doubt(self),
            owner: keys.owner,
            revision: None,
            job: Some(self.mark(keys)),
            place: None,
            checked_until: None,
            is_numbered: true,
        };
        let emptied = losses.iter().filter(|loss| loss.unmounted.is_some() || survey.is_empty(&loss.path));
        let emptied = emptied.map(|loss| loss.path.clone()).collect();
        let broken_links = survey.broken_links(&losses);
        let contents = Contents { parts: survey.parts(), losses, flaws, has_unnamed_bad_copies };
        let mounts = survey.mounts.iter().map(|point| point.as_os_str().as_bytes().into()).collect();
        let last_forced = match &survey.before {
            _ if self.is_forced && !self.is_import => writer,
            before => before.as_ref().map(|before| before.surroundings.last_forced).unwrap_or_default(),
        };
        let surroundings = Some(Surroundings {
            peaks,
            broken_links,
            covers,
            last_forced,
            last_sound,
            accepted: with_earlier(&accepted, writer, survey),
            lists: self.lists(keys),
            has_no_credentials: surroundings.has_no_credentials && series.level >= Level::EIGHTH,
            followed: if series.level >= Level::SEVENTH { surroundings.followed } else { Default::default() },
            ..surroundings
        });
        let mut private = Private { mounts, emptied, contents, surroundings, ..self.private(keys) };
        self.make_room(keys, details, &public, &mut private);
        (public, private)
    }

    /// Drops the totals of the named paths with the fewest files until the record fits. The next backup counts those from
    /// the tree. Only if that is not enough does it drop the peaks of the parts that have fallen least.
    fn make_room(&self, keys: &HostKeys, details: &Details, public: &Public, private: &mut Private) {
        let blank = SnapshotRecord::seal(keys, WriterId(0), String::new(), Timestamp(0), details);
        let named = BTreeSet::from_iter(&self.paths);
        let fits = |private: &Private| {
            blank
                .clone()
                .with_additions(keys, details, public, private)
                .check_readable(keys, SPARE_BYTES)
                .is_ok()
        };
        while !fits(private) {
            let parts = &mut private.contents.parts;
            parts.sort_by_cached_key(|part| {
                (named.contains(&part.path), Reverse(part.totals.map(|it| it.files)))
            });
            let spare = parts.iter().filter(|part| named.contains(&part.path)).count() / 2;
            match &mut private.surroundings {
                _ if spare > 0 => parts.truncate(parts.len() - spare),
                Some(Surroundings { peaks, .. }) if !peaks.is_empty() => peaks.truncate(peaks.len() / 2),
                _ => return,
            }
        }
    }
}

/// See [`Surroundings::accepted`].
fn with_earlier(accepted: &[&PathBuf], writer: WriterId, survey: &Survey) -> BTreeMap<u64, WriterId> {
    let mut all = survey.before.as_ref().map(|it| it.surroundings.accepted.clone()).unwrap_or_default();
    all.extend(accepted.iter().map(|path| (path_hash(path), writer)));
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|&(_, writer)| Reverse(writer));
    all.into_iter().take(MOST_ACCEPTED).collect()
}

/// How many of the first items, of these sizes, fit in `room`.
fn fitting(sizes: impl Iterator<Item = usize>, room: usize) -> usize {
    sizes.scan(room, |room, size| room.checked_sub(size + 32).map(|left| *room = left)).count()
}
