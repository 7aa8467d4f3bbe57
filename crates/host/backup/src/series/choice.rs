//! Which series a backup belongs to, and which snapshot is its parent.
//!
//! Snapshots of one series expire each other, so a doubt always starts a new series. That costs little, since the
//! parent may come from any series of the host.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::ffi::OsStrExt,
    path::Path,
};

use cairn_core::{Level, Result, SnapshotId, SourceId, Timestamp};
use cairn_format::keys::HostKeys;
use cairn_ledger::{LedgerClient, fleet::GetSeries};
use cairn_source::mounts::{self, Mounts};
use futures::future::try_join_all;

use super::{Job, Past, Series, as_path, dates::undated, hash, survey::is_within, without_digits};

/// What makes a name a shell's wildcard.
const WILD: &[u8] = b"*?[]";
/// A command line has few. A wildcard may match any number of names that look like one.
const MOST_PATTERNS: usize = 64;

/// Those of an earlier run, and its time.
type Paths<'a> = (&'a [Vec<u8>], Timestamp);

impl Past {
    fn paths(&self) -> Paths<'_> {
        (&self.details.paths, self.time)
    }
}

impl Job {
    pub async fn find_series(&self, ledger: &LedgerClient, keys: &HostKeys) -> Result<Series> {
        let (level, former) = (ledger.level_to_write().await?, self.former_source(keys));
        // A host may have thousands of other jobs. One that runs as it did last time is most likely in one of these.
        let unnamed =
            SourceId(hash(keys, "job", &(&self.machine, self.former_recipe(keys), &self.paths, 0u32)));
        for found in
            try_join_all([self.source(keys, 0), former, unnamed].map(|it| ledger.ask(GetSeries(it)))).await?
        {
            let past: Vec<_> = found.iter().filter_map(|snapshot| Past::open(snapshot, keys)).collect();
            let is_settled = |last: &Past| {
                last.private.recipe == self.recipe(keys) && last.private.contents.losses.is_empty()
            };
            // An import needs the whole series, to find its place.
            if !self.is_import
                && past.last().is_some_and(|last| {
                    is_settled(last) && self.is_like(keys, last) && self.has_paths_of(keys, last)
                })
            {
                return Ok(self.choose(keys, level, &past, &|_| false));
            }
        }
        self.among_all(ledger, keys, move |job, keys, past| job.choose(keys, level, past, &is_gone_here()))
            .await
    }

    /// The series of a run that couldn't begin, and whose paths may be unknown.
    pub async fn find_failed_series(&self, ledger: &LedgerClient, keys: &HostKeys) -> Result<Series> {
        if self.is_stream {
            return self.find_series(ledger, keys).await;
        }
        let level = ledger.level_to_write().await?;
        self.among_all(ledger, keys, move |job, keys, past| {
            let mounts = Mounts::read(mounts::PATIENCE);
            job.choose_failed(keys, level, past, &|path| mounts.find(path).is_err())
        })
        .await
    }

    async fn among_all(
        &self,
        ledger: &LedgerClient,
        keys: &HostKeys,
        choose: impl FnOnce(&Job, &HostKeys, &[Past]) -> Series + Send + 'static,
    ) -> Result<Series> {
        let listed = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        let (job, keys) = (self.clone(), *keys);
        let choose = move || {
            let past: Vec<_> =
                listed.iter().filter_map(|(snapshot, _)| Past::open(snapshot, &keys)).collect();
            choose(&job, &keys, &past)
        };
        Ok(ledger.env().blocking(choose).await)
    }

    /// A job with lists goes by those. An earlier release didn't record them, so there the job's name must do.
    pub(super) fn choose_failed(
        &self,
        keys: &HostKeys,
        level: Level,
        past: &[Past],
        is_gone: &dyn Fn(&Path) -> bool,
    ) -> Series {
        let (series, lists) = (self.choose(keys, level, past, is_gone), self.lists(keys));
        let alike = past.iter().filter(|past| lists.is_some() && self.is_like(keys, past));
        let alike = alike.filter(|past| past.surroundings.lists == lists || self.name.is_some());
        let is_chosen = |past: &Past| past.source == series.source;
        match alike.max_by_key(|past| (past.surroundings.lists == lists, is_chosen(past), past.precedence)) {
            Some(last) => Series { source: last.source, parent: Some(last.clone()), ..series },
            None => series,
        }
    }

    /// `past` has the host's snapshots, oldest first.
    pub(super) fn choose(
        &self,
        keys: &HostKeys,
        level: Level,
        past: &[Past],
        is_gone: &dyn Fn(&Path) -> bool,
    ) -> Series {
        let mut all: BTreeMap<SourceId, Vec<&Past>> = BTreeMap::new();
        past.iter().for_each(|past| all.entry(past.source).or_default().push(past));
        all.values_mut().for_each(|series| series.sort_by_key(|past| past.precedence));
        let mut by_age: Vec<_> = all.values().map(|series| (series[series.len() - 1], series)).collect();
        by_age.sort_by_key(|(last, _)| last.precedence);
        // Earlier releases put some jobs together that are now apart. None of them may expire such a series.
        let is_own = |last: &Past, series: &[&Past]| {
            let is_fellow = |past: &&Past| self.is_like(keys, past) && self.overlap(past.paths()) > 0;
            self.is_like(keys, last)
                && (last.private.recipe == self.recipe(keys) || series.iter().all(is_fellow))
        };
        let alike = by_age.iter().rev().filter(|(last, series)| is_own(last, series));
        let own = (alike.clone().find(|(last, _)| self.has_paths_of(keys, last)))
            .or_else(|| alike.clone().find(|(last, _)| self.has_drifted_from(last.paths(), is_gone)));
        let likeness = |last: &Past| {
            let overlap = self.overlap(last.paths());
            // Yesterday's dump, under yesterday's number, has the bases for today's patches.
            let is_numbered = matches!((&last.details.paths[..], &self.paths[..]), ([old], [new]) if without_digits(old).eq(without_digits(new)));
            (overlap > 0 || is_numbered).then_some((
                overlap > 0,
                last.private.machine == self.machine,
                overlap,
            ))
        };
        let nearest = || {
            by_age.iter().filter(|(last, _)| likeness(last).is_some()).max_by_key(|(last, _)| likeness(last))
        };
        // A record below level 3 can't pass its losses on, so they are found again from the last snapshot without any.
        let parent = own.or_else(nearest).map(|(last, series)| {
            if self.is_import {
                let nearest = series.iter().min_by_key(|past| past.time.0.abs_diff(self.time.0));
                return (*nearest.unwrap_or(last)).clone();
            }
            let full = series.iter().rfind(|past| !past.hides_losses);
            (*full.filter(|_| last.hides_losses).unwrap_or(last)).clone()
        });
        let losses = parent.iter().flat_map(|parent| &parent.private.contents.losses);
        let listed: BTreeSet<_> = past.iter().map(|past| past.id).collect();
        let forgotten = losses.map(|loss| loss.hold.snapshot).filter(|id| !listed.contains(id)).collect();
        // The same job may have begun a series before, which has since drifted to other paths.
        let fresh = (0..).map(|attempt| self.source(keys, attempt)).find(|source| !all.contains_key(source));
        let source = own.map(|(last, _)| last.source).or(fresh).expect("a host has only so many series");
        Series { source, parent, level, forgotten, taken: all.keys().copied().collect() }
    }

    /// Whether `past` was made by a job that differs from this one in its paths at most.
    fn is_like(&self, keys: &HostKeys, past: &Past) -> bool {
        let (private, tags) = (&past.private, &past.details.tags);
        let has_tags = || dateless(tags, past.time) == dateless(&self.tags, self.time);
        if past.is_of_level_1 {
            return past.source == self.former_source(keys) && has_tags();
        }
        let is_free =
            self.name.is_some() && !self.is_stream && !private.is_stream && private.contents.parts.is_empty();
        private.machine == self.machine
            && private.job == self.name
            && (private.recipe == self.recipe(keys)
                || (is_free || private.recipe == self.former_recipe(keys)) && has_tags())
    }

    fn has_paths_of(&self, keys: &HostKeys, past: &Past) -> bool {
        let paths = &past.details.paths;
        // A run that waited for its turn is dated later than the time of day in its names.
        let began_alike = || {
            let any_date =
                |paths: &[Vec<u8>]| BTreeSet::from_iter(paths.iter().map(|path| undated(path, None)));
            past.source == self.source(keys, 0) && any_date(paths) == any_date(&self.paths)
        };
        *paths == self.paths
            || dateless(paths, past.time) == dateless(&self.paths, self.time)
            || began_alike()
    }

    /// Whether the paths differ as a wildcard's do from night to night: each that came or went differs in one name from
    /// one that stayed. A named job may gain any path. A job that leaves out a path which is still there is another job.
    /// A shell passes on a wildcard that matches nothing as it is, and that stands for what it would match.
    pub(super) fn has_drifted_from(&self, past: Paths, is_gone: &dyn Fn(&Path) -> bool) -> bool {
        let [old, new] =
            [past.0, &self.paths].map(|paths| BTreeSet::from_iter(paths.iter().map(|path| as_path(path))));
        let known: BTreeSet<_> = old.intersection(&new).flat_map(|path| wildcards(path)).collect();
        let changed = || old.symmetric_difference(&new).copied();
        let is_pattern = |path: &&Path| {
            path.as_os_str().as_bytes().iter().any(|byte| WILD.contains(byte)) && is_gone(path)
        };
        let mut unmatched = BTreeSet::new();
        for pattern in changed().filter(is_pattern).take(MOST_PATTERNS) {
            let others = if old.contains(pattern) { &new } else { &old };
            unmatched.extend(
                others
                    .iter()
                    .filter(|path| may_match(pattern, path) && !is_pattern(path))
                    .flat_map(|&path| [pattern, path]),
            );
        }
        let is_sibling = |path: &Path| {
            unmatched.contains(path) || wildcards(path).any(|wildcard| known.contains(&wildcard))
        };
        (self.name.is_some() && self.overlap(past) > 0 || changed().all(is_sibling))
            && old.iter().all(|path| is_within(path, &new) || is_gone(path))
    }

    /// How many paths of this job and of `past` lie within the other's.
    fn overlap(&self, (paths, time): Paths) -> usize {
        let [old, new] = [dateless(paths, time), dateless(&self.paths, self.time)];
        let [old, new] =
            [&old, &new].map(|paths| BTreeSet::from_iter(paths.iter().map(|path| as_path(path))));
        old.iter().filter(|path| is_within(path, &new)).count()
            + new.iter().filter(|path| is_within(path, &old)).count()
    }

    /// Everything but the machine, the name and the paths that tells one job from another.
    pub(super) fn recipe(&self, keys: &HostKeys) -> u64 {
        let options = self.options.iter().filter(|_| self.name.is_none() || self.is_stream);
        let options: Vec<_> =
            options.chain([&self.origin]).map(|word| undated(word, Some(self.time))).collect();
        hash(keys, "recipe 3", &(self.is_stream, options, dateless(&self.tags, self.time)))
    }

    fn source(&self, keys: &HostKeys, attempt: u32) -> SourceId {
        let paths = dateless(&self.paths, self.time);
        SourceId(hash(keys, "series", &(&self.machine, &self.name, self.recipe(keys), paths, attempt)))
    }

    /// Version 0.2 passed over every tag with a digit.
    fn former_recipe(&self, keys: &HostKeys) -> u64 {
        let tags = self.tags.iter().filter(|tag| !tag.contains(|c: char| c.is_ascii_digit()));
        hash(keys, "recipe", &(self.is_stream, &self.options, BTreeSet::from_iter(tags)))
    }

    /// A series of level 1 is all backups of one name, or else of one set of paths.
    fn former_source(&self, keys: &HostKeys) -> SourceId {
        let named = |name| SourceId(hash(keys, "named job", &(&self.machine, name, 0u32)));
        self.name.as_ref().map_or_else(|| keys.source(&self.paths), named)
    }
}

fn dateless(words: &[impl AsRef<[u8]>], time: Timestamp) -> BTreeSet<Vec<u8>> {
    words.iter().map(|word| undated(word.as_ref(), Some(time))).collect()
}

/// What comes before and after each of the path's names.
fn wildcards(path: &Path) -> impl Iterator<Item = (&Path, &Path)> {
    path.ancestors().filter_map(move |name| Some((name.parent()?, path.strip_prefix(name).ok()?)))
}

pub(super) fn is_gone_here() -> impl Fn(&Path) -> bool {
    let mounts = std::cell::LazyCell::new(|| Mounts::read(mounts::PATIENCE));
    move |path| mounts.find(path).is_err_and(|cause| cause.kind() == std::io::ErrorKind::NotFound)
}

/// Goes by what each name of the pattern has before and after its wildcards.
fn may_match(pattern: &Path, path: &Path) -> bool {
    let matches = |(pattern, name): (&[u8], &[u8])| {
        let mut fixed = pattern.split(|byte| WILD.contains(byte));
        match (fixed.next(), fixed.next_back()) {
            (Some(start), Some(end)) => name.starts_with(start) && name.ends_with(end),
            _ => pattern == name,
        }
    };
    pattern.iter().count() == path.iter().count()
        && pattern.iter().map(OsStrExt::as_bytes).zip(path.iter().map(OsStrExt::as_bytes)).all(matches)
}
