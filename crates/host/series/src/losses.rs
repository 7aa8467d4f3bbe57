//! Judges a [`Survey`]: which parts have lost data, overnight or since their peak.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    os::unix::ffi::OsStrExt,
    path::Path,
};

use cairn_content::{image::STATE_FILES, report::path_hash};
use cairn_core::{SnapshotId, Timestamp};
use cairn_format::{
    series::{Hold, Loss, Part, Totals},
    snapshot::Details,
    surroundings::{Cover, Descent, Peak},
};

use super::{Past, Survey, as_path, survey::is_within};

/// A smaller output of a command may well halve from night to night.
const LARGE_DUMP_BYTES: u64 = 64 << 10;

/// Amounts that differ by less than one part in this many are as good as each other.
const NEAR: u64 = 16;

/// Time is cut into quarters of this length. Each part's peaks since this quarter began, and since the last did, are followed
/// too. One of them is at least as full as any snapshot of the last 90 days.
const QUARTER_MS: u64 = 90 * 86_400_000;
/// A job with a thousand parts has a peak on every night, and would otherwise expire nothing for months.
const MOST_DECLINES: usize = 32;

/// A part's bytes and its files each have their peak.
#[derive(Clone, Copy)]
enum Measure {
    Bytes,
    Files,
}

impl Measure {
    fn of(self, totals: Totals) -> u64 {
        match self {
            Self::Bytes => totals.bytes,
            Self::Files => totals.files,
        }
    }

    /// `totals`, but with as much of this measure as `other` has.
    fn take(self, totals: Totals, other: Totals) -> Totals {
        match self {
            Self::Bytes => Totals { bytes: other.bytes, ..totals },
            Self::Files => Totals { files: other.files, ..totals },
        }
    }

    fn comes_near(self, totals: Totals, most: Totals) -> bool {
        self.of(totals) >= self.of(most) - self.of(most) / NEAR
    }
}

/// What a snapshot's record says of its losses, and passes on to the next.
#[derive(Default)]
pub(super) struct Judgement {
    /// The earlier ones that aren't mended, and then tonight's.
    pub losses: Vec<Loss>,
    /// The deepest fall comes first.
    pub peaks: Vec<Peak>,
    pub covers: BTreeSet<Cover>,
    has_declined: bool,
}

struct Judge<'a> {
    survey: &'a Survey,
    /// Each part's own totals, before and now, so that a large disk can't hide the loss of what it is mounted on.
    own: BTreeMap<&'a Path, [Totals; 2]>,
    /// The named paths that lead through a symlink tonight.
    links: BTreeSet<&'a Path>,
    were_mounted: BTreeSet<&'a Path>,
    /// Those that the last snapshot recorded.
    covers: BTreeSet<(&'a Path, SnapshotId)>,
    mounted: BTreeSet<&'a Path>,
}

impl Survey {
    /// `saved` is the whole of the new snapshot.
    pub(super) fn judge(&self, saved: Totals, now: Timestamp) -> Judgement {
        let Some(before) = &self.before else { return Judgement::default() };
        let (judge, hold) = (Judge::new(self, before), Hold { snapshot: before.id, since: now });
        let mut losses = before.private.contents.losses.clone();
        let lost_state = BTreeSet::from_iter(
            losses.iter().filter(|it| is_state(it)).map(|it| (it.path.clone(), it.hold.snapshot)),
        );
        losses.extend(self.bypassed.iter().flat_map(|past| possible_losses(past, before, now)));
        losses.retain_mut(|loss| match &self.folder_of_disks {
            _ if loss.had == Loss::UNNAMED => true,
            // Release 0.5.0 judged a guest as a whole, by the sizes of its disks.
            Some(folder) if folder == as_path(&loss.path) => {
                loss.has = saved;
                saved.has_fallen_from(loss.had)
            }
            Some(_) if lost_state.contains(&(loss.path.clone(), loss.hold.snapshot)) => {
                // It follows the guest to a new name.
                judge.still_lacks(loss);
                loss.has = Totals::default();
                true
            }
            _ => judge.still_lacks(loss),
        });
        let mut judgement = Judgement { losses, ..Judgement::default() };
        let mut peaks = BTreeMap::<_, Vec<_>>::new();
        for peak in &before.surroundings.peaks {
            peaks.entry(as_path(&peak.path)).or_default().push(peak);
        }
        for (&path, &[had, has]) in &judge.own {
            let earlier = peaks.remove(path).unwrap_or_default();
            if had.files == 0 && earlier.is_empty() || judge.has_become_its_disk(path, had) {
                continue;
            }
            let mut night = Loss { path: bytes(path), had, has, unmounted: None, hold, expired_peak: None };
            if judge.still_lacks(&mut night) && had.files > 0 {
                judgement.losses.push(night.clone());
            }
            judge.follow_decline(before, night, earlier, &mut judgement);
        }
        let whole = Totals { files: before.details.files, bytes: before.details.bytes };
        if self.parts.values().any(|part| part.totals[0].is_none()) && self.has_fallen(saved, whole) {
            judgement.losses.push(unnamed(Path::new("/"), hold));
        }
        let share = |left: u64, most: u64| u128::from(left) * 1000 / u128::from(most.max(1));
        let depth = |peak: &Peak| {
            share(peak.left.bytes, peak.most.bytes).min(share(peak.left.files, peak.most.files))
        };
        judgement.peaks.sort_by_key(depth);
        judgement.covers = judge.covers(before, &judgement.losses);
        judgement
    }

    /// Whether the new snapshot, which has saved `details`, has about all that `held` has at or below `folder`.
    pub(super) fn makes_up_for(&self, held: &Past, folder: &Path, details: &Details) -> bool {
        let mut parts = held.private.contents.parts.iter();
        let is_back = |Part { path, totals, is_passing }: &Part| {
            let now = self.parts.get(as_path(path)).and_then(|part| part.totals[1]).unwrap_or_default();
            *is_passing
                || !as_path(path).starts_with(folder)
                || totals.is_some_and(|had| !self.has_fallen(now, had))
        };
        // Unreadable files are no parts of it, and nor are the paths that its record had no room for.
        let [has, had] = [details, &held.details].map(|all| Totals { files: all.files, bytes: all.bytes });
        parts.all(is_back)
            && details.flawed_files <= held.details.flawed_files
            && Measure::Files.comes_near(has, had)
            && !self.has_fallen(has, had)
    }

    /// Whether a loss may have come slowly, so that an earlier snapshot than the parent should be held.
    pub fn has_declined(&self, now: Timestamp) -> bool {
        self.judge(Totals::default(), now).has_declined
    }

    /// A command that stops early leaves nothing of use, so half counts for its output.
    fn has_fallen(&self, has: Totals, had: Totals) -> bool {
        has.has_fallen_from(had)
            || self.is_stream && had.bytes >= LARGE_DUMP_BYTES && has.bytes.saturating_mul(2) < had.bytes
    }

    fn own_totals(&self) -> BTreeMap<&Path, [Totals; 2]> {
        let mut own = own_shares(self.parts.iter().map(|(path, part)| (&**path, part.totals)).collect());
        // What a lasting part had is missed whatever covers it now. Records below level 3 don't say which were lasting.
        let lacks_parts = self.before.as_ref().is_none_or(|before| before.private.contents.parts.is_empty());
        for (own, part) in own.values_mut().zip(self.parts.values()) {
            if part.was_passing || lacks_parts && part.is_passing == Some(true) {
                own[0] = Totals::default();
            }
        }
        own
    }
}

impl<'a> Judge<'a> {
    fn new(survey: &'a Survey, before: &'a Past) -> Self {
        let own = survey.own_totals();
        let links = survey.layout.links.iter().map(|(named, _)| &**named).collect();
        let were_mounted = BTreeSet::from_iter(before.private.mounts.iter().map(|point| as_path(point)));
        let passing =
            survey.parts.iter().filter(|(_, part)| part.is_passing == Some(true)).map(|(path, _)| path);
        let mounted: BTreeSet<_> =
            survey.mounts.difference(&survey.unmounted).chain(passing).map(|it| &**it).collect();
        let covers =
            before.surroundings.covers.iter().map(|cover| (as_path(&cover.point), cover.held)).collect();
        Self { survey, own, links, were_mounted, covers, mounted }
    }

    fn is_there(&self, path: &Path) -> bool {
        self.survey.parts.get(path).is_some_and(|part| part.is_passing.is_some())
            || self.own.get(path).is_some_and(|own| own[1].files > 0)
    }

    /// The part that has taken the place of `path` tonight. A symlink that leads nowhere takes none.
    fn successor(&self, path: &Path) -> Option<(&'a Path, Totals)> {
        let (&place, &[_, has]) = self.own.get_key_value(&*self.survey.new_place(path)?)?;
        let has_left = is_within(path, &self.links) || !self.is_there(path);
        let is_target = self.survey.layout.links.iter().any(|(_, real)| place.starts_with(real));
        (has_left && (is_target || has.bytes > 0)).then_some((place, has))
    }

    /// Whether a guest's `DISK-next.raw` is gone because its image, with its data, is now saved as another disk.
    fn has_become_its_disk(&self, path: &Path, had: Totals) -> bool {
        let has = self.survey.next_disks.get(path).and_then(|disk| self.own.get(&**disk)).map(|own| own[1]);
        !self.is_there(path) && has.is_some_and(|has| has.files > 0 && !self.survey.has_fallen(has, had))
    }

    /// Brings a loss up to date, and says whether it is one.
    fn still_lacks(&self, loss: &mut Loss) -> bool {
        let path = as_path(&loss.path).to_owned();
        if let Some((place, has)) = self.successor(&path) {
            (loss.path, loss.has, loss.unmounted) = (bytes(place), has, None);
            return self.survey.has_fallen(has, loss.had);
        }
        let is_mount = |point: &&Path| {
            (self.were_mounted.contains(point) || self.survey.unmounted.contains(*point))
                && !self.covers.contains(&(*point, loss.hold.snapshot))
        };
        let point = loss.unmounted.take().or_else(|| path.ancestors().find(is_mount).map(bytes));
        let is_there = |point: &Path| self.mounted.contains(point) || self.survey.has_left_mount(point);
        loss.unmounted = point.filter(|point| !is_there(as_path(point)));
        loss.has = self.own.get(&*path).map(|own| own[1]).unwrap_or_default();
        loss.unmounted.is_some() || self.survey.has_fallen(loss.has, loss.had)
    }

    /// The mounts over tonight's `losses` that came after their held snapshots. One that comes back is no such mount.
    fn covers(&self, before: &Past, losses: &[Loss]) -> BTreeSet<Cover> {
        let earlier = &before.private.contents;
        let missed = earlier.losses.iter().filter_map(|loss| loss.unmounted.as_deref());
        let missed = BTreeSet::from_iter(missed.flat_map(|point| as_path(point).ancestors()));
        // Records below level 3 have no parts, and may not list their mounts.
        let is_new = |point: &Path| {
            !earlier.parts.is_empty() && !self.were_mounted.contains(point) && !missed.contains(point)
        };
        let above = losses
            .iter()
            .flat_map(|loss| as_path(&loss.path).ancestors().map(|point| (point, loss.hold.snapshot)));
        above
            .filter(|&(point, held)| {
                self.survey.mounts.contains(point) && (is_new(point) || self.covers.contains(&(point, held)))
            })
            .map(|(point, held)| Cover { point: bytes(point), held })
            .collect()
    }

    /// Compares a part with the most that it has had since a loss of it was last accepted, however long ago that was. It does so
    /// also if the part has a loss already: the snapshot that is held for that may be a remnant.
    fn follow_decline(&self, before: &Past, night: Loss, earlier: Vec<&Peak>, judgement: &mut Judgement) {
        let Loss { ref path, had, has, hold, .. } = night;
        let scaled = earlier.iter().map(|peak| (most_beside(peak, had), peak.time));
        let known = scaled.chain([(had, before.time)]);
        // What has gone missing from within the part may come back, and with it its share of the peak.
        let within = self
            .survey
            .parts
            .range(as_path(path).to_owned()..)
            .take_while(|(it, _)| it.starts_with(as_path(path)));
        if !earlier.is_empty() && within.skip(1).any(|(_, part)| part.is_passing.is_none()) {
            let highest = |measure: Measure| {
                earlier.iter().max_by_key(|peak| (measure.of(peak.most), measure.of(peak.left)))
            };
            let mut whole = Vec::from_iter([Measure::Bytes, Measure::Files].into_iter().filter_map(highest));
            whole.dedup();
            judgement.peaks.extend(whole.into_iter().map(|&peak| peak.clone()));
        }
        // What has come since the part's last loss is in no snapshot that is held, so it has a peak of its own.
        let standing =
            judgement.losses.iter().filter(|loss| loss.path == *path && loss.hold.since < hold.since);
        let starts = [None].into_iter().chain(standing.map(|loss| Some(loss.hold.since)).max());
        let quarters =
            [1, 0].map(|ago| Some(Timestamp(quarter(hold.since).saturating_sub(ago) * QUARTER_MS)));
        let starts = starts.map(|start| (start, true)).chain(quarters.map(|start| (start, false)));
        for ((start, may_be_loss), measure) in
            starts.flat_map(|it| [(it, Measure::Bytes), (it, Measure::Files)])
        {
            let highest = known
                .clone()
                .filter(|&(_, time)| Some(time) >= start)
                .max_by_key(|&(most, time)| (measure.of(most), time));
            let Some((most, time)) = highest.filter(|&(most, _)| measure.of(has) < measure.of(most)) else {
                continue;
            };
            let so_far = earlier.iter().find(|peak| peak.time == time);
            let descent = descend(so_far.and_then(|peak| peak.descent), most, has, hold.since);
            let peak = Peak { path: path.clone(), most, time, left: has, descent, falls: 0 };
            if !judgement.peaks.iter().rev().take_while(|it| it.path == *path).any(|it| *it == peak) {
                judgement.peaks.push(peak);
            }
            if !may_be_loss || !self.survey.has_fallen(measure.take(most, has), most) {
                continue;
            }
            let losses = &mut judgement.losses;
            if losses.iter().any(|loss| {
                loss.path == *path && Some(loss.hold.since) > start && measure.comes_near(loss.had, most)
            }) {
                continue;
            }
            let fullest = self.survey.listed.iter().find(|(listed, _)| *listed >= time);
            let hold = Hold { snapshot: fullest.map_or(hold.snapshot, |&(_, id)| id), ..hold };
            let expired_peak = (fullest.map_or(before.time, |&(listed, _)| listed) > time).then_some(time);
            match losses.iter_mut().find(|loss| loss.path == *path && loss.hold.snapshot == hold.snapshot) {
                Some(loss) => {
                    (loss.had, loss.expired_peak) =
                        (measure.take(loss.had, most), expired_peak.or(loss.expired_peak))
                }
                None => losses.push(Loss { had: most, hold, expired_peak, ..night.clone() }),
            }
            judgement.has_declined = true;
        }
    }
}

/// A guest's new TPM, or its new UEFI variables, make up for nothing.
fn is_state(loss: &Loss) -> bool {
    loss.has.files == 0 && STATE_FILES.iter().any(|name| as_path(&loss.path).ends_with(name))
}

/// A loss for each lasting part of a snapshot, as if nothing were left of it. A backup that began later may have accepted that,
/// which `before` would know.
fn possible_losses(past: &Past, before: &Past, now: Timestamp) -> Vec<Loss> {
    let parts = &past.private.contents.parts;
    let own = own_shares(parts.iter().map(|part| (as_path(&part.path), [part.totals])).collect());
    let hold = Hold { snapshot: past.id, since: now };
    let loss = |part: &Part| Loss { had: own[as_path(&part.path)][0], ..unnamed(as_path(&part.path), hold) };
    let is_accepted = |part: &Part| {
        let accepted_by = |path| before.surroundings.accepted.get(&path_hash(path));
        as_path(&part.path).ancestors().any(|path| accepted_by(path) > Some(&past.writer))
    };
    let lasting = parts.iter().filter(|part| !part.is_passing && !is_accepted(part));
    lasting.map(loss).filter(|loss| loss.had.files > 0).collect()
}

/// Takes from the totals of each part those of the parts below it. What couldn't be counted is nothing, which errs towards a loss.
fn own_shares<const NIGHTS: usize>(
    parts: BTreeMap<&Path, [Option<Totals>; NIGHTS]>,
) -> BTreeMap<&Path, [Totals; NIGHTS]> {
    let mut own: Vec<(&Path, [Totals; NIGHTS])> = Vec::new();
    // Where those are that the last lies in. In sorted order, a path comes just before all those inside it.
    let mut outers = Vec::<usize>::new();
    for (path, totals) in parts {
        let totals = totals.map(Option::unwrap_or_default);
        while outers.pop_if(|outer| !path.starts_with(own[*outer].0)).is_some() {}
        if let Some((_, sums)) = outers.last().map(|&outer| &mut own[outer]) {
            *sums = std::array::from_fn(|night| combine(sums[night], totals[night], u64::saturating_sub));
        }
        outers.push(own.len());
        own.push((path, totals));
    }
    own.into_iter().collect()
}

/// The peak of a part that `had` so much in the snapshot which recorded `peak`. That is less than was left if some of it counts
/// as a part of its own now, and the rest has then fallen in the same proportion.
fn most_beside(peak: &Peak, had: Totals) -> Totals {
    let scale = |measure: Measure| {
        let [most, left, had] = [peak.most, peak.left, had].map(|totals| u128::from(measure.of(totals)));
        (if had < left { most * had / left } else { most }) as u64
    };
    Totals { files: scale(Measure::Files), bytes: scale(Measure::Bytes) }
}

/// One loss in place of some that have one hold, at the folder that they all lie in.
pub(super) fn summed_up(losses: &[Loss]) -> Loss {
    let has_all = |folder: &&Path| losses.iter().all(|loss| as_path(&loss.path).starts_with(folder));
    unnamed(as_path(&losses[0].path).ancestors().find(has_all).unwrap_or(Path::new("/")), losses[0].hold)
}

/// The descent from `most` of a part that `has` so much `now`.
fn descend(so_far: Option<Descent>, most: Totals, has: Totals, now: Timestamp) -> Option<Descent> {
    let (steps, low) = so_far.map_or((0, most), |descent| (descent.steps, descent.low));
    let new_low = combine(low, has, u64::min);
    (new_low != low).then(|| Descent { steps: steps.saturating_add(1), low: new_low, time: now }).or(so_far)
}

/// The times of the `peaks` to keep, which come deepest first. A fall may become a loss however it began, and by then the rules
/// would have expired all that had more. But it is no loss yet, and nobody is asked to accept it. So its peak stays only through
/// the quarter after that of its last new low.
///
/// A decline is at its shallowest just when the rules would expire its peak. So where not all can stay, every other place goes
/// to those that have reached a new low most often.
pub(super) fn declines(peaks: &[Peak], now: Timestamp) -> Vec<Timestamp> {
    let is_declining = |peak: &&Peak| peak.descent.is_some_and(|it| quarter(it.time) + 1 >= quarter(now));
    let deepest = Vec::from_iter(peaks.iter().filter(is_declining));
    let (mut steadiest, mut seen) = (deepest.clone(), BTreeSet::new());
    steadiest.sort_by_key(|peak| Reverse(peak.descent.map(|it| (it.steps, it.time))));
    let times = deepest.into_iter().zip(steadiest).flat_map(|(deep, steady)| [deep.time, steady.time]);
    times.filter(|&time| seen.insert(time)).take(MOST_DECLINES).collect()
}

fn quarter(time: Timestamp) -> u64 {
    time.0 / QUARTER_MS
}

fn unnamed(path: &Path, hold: Hold) -> Loss {
    Loss {
        path: bytes(path),
        had: Loss::UNNAMED,
        has: Totals::default(),
        unmounted: None,
        hold,
        expired_peak: None,
    }
}

fn combine(one: Totals, other: Totals, how: fn(u64, u64) -> u64) -> Totals {
    Totals { files: how(one.files, other.files), bytes: how(one.bytes, other.bytes) }
}

fn bytes(path: &Path) -> Vec<u8> {
    path.as_os_str().as_bytes().into()
}
