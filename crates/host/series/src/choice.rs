//! Which series a backup belongs to, and which snapshot is its parent.
//!
//! A job is what its user said: the machine, the name, the tags, a guest, and a command that was given on the command line. Without a
//! name it is the exact paths and options. Nothing else decides a series. The parent only saves work, so it may come from any
//! series of the host.

use std::collections::{BTreeMap, BTreeSet};

use cairn_content::similar_names::{undated, without_digits};
use cairn_core::{Level, Result, SourceId, WriterId};
use cairn_format::{
    keys::{HostKeys, Keyring},
    series::{Doubt, Loss, bypassed},
};
use cairn_ledger::fleet::{Age, GetSeries, ListJobs};
use cairn_ledger_client::LedgerClient;
use futures::future::try_join_all;

use super::{
    Job, Past, Series, as_path, hash, imports::Imports, inherited, survey::is_within, unsound::Notes,
};

/// The snapshots of one series, oldest first. There is at least one.
type History<'a> = Vec<&'a Past>;

fn last<'a>(history: &History<'a>) -> &'a Past {
    history[history.len() - 1]
}

impl Job {
    pub async fn find_series(&self, ledger: &LedgerClient, keys: &Keyring) -> Result<Series> {
        // A host may have thousands of other jobs. One that runs as it did last time needs no look at them.
        let likely = [self.source(keys), inherited::source(self, keys)];
        let likely = try_join_all(likely.map(|source| ledger.ask(GetSeries(source))));
        let (level, likely) = futures::future::try_join(ledger.level_to_write(), likely).await?;
        for found in likely {
            let past: Vec<_> = found
                .iter()
                .filter_map(|snapshot| Past::open(snapshot, &keys.for_record(&snapshot.record)))
                .collect();
            let parent = past.iter().max_by_key(|past| past.surroundings.last_forced);
            if [past.last(), parent].iter().all(|past| past.is_some_and(|it| self.repeats(keys, it))) {
                let series = self.choose(keys, level, &past);
                if series.bypassed.is_empty() {
                    return Ok(series);
                }
            }
        }
        let mut series =
            self.among_all(ledger, keys, move |job, keys, past| job.choose(keys, level, past)).await?;
        if let Some(mixed) = series.mixed
            && is_confirmed(ledger, mixed).await?
        {
            series.mixed = None;
        }
        Ok(series)
    }

    /// The series of a run that couldn't begin, and may not have read its lists of paths.
    pub async fn find_failed_series(&self, ledger: &LedgerClient, keys: &Keyring) -> Result<Series> {
        if self.lists.is_empty() {
            return self.find_series(ledger, keys).await;
        }
        let level = ledger.level_to_write().await?;
        self.among_all(ledger, keys, move |job, keys, past| job.choose_failed(keys, level, past)).await
    }

    async fn among_all(
        &self,
        ledger: &LedgerClient,
        keys: &Keyring,
        choose: impl FnOnce(&Job, &HostKeys, &[Past]) -> Series + Send + 'static,
    ) -> Result<Series> {
        // A guest follows only its own snapshots, and its pool may have millions of others.
        let only = self.guest.as_ref().map(|_| cairn_ledger::queries::Only::Subject(self.mark(keys).subject));
        let listed = ledger.own_snapshots(only).await?;
        let (job, keys) = (self.clone(), keys.clone());
        let choose = move || {
            let past: Vec<_> = listed
                .iter()
                .filter_map(|(snapshot, _)| Past::open(snapshot, &keys.for_record(&snapshot.record)))
                .collect();
            choose(&job, &keys, &past)
        };
        Ok(ledger.env().blocking(choose).await)
    }

    /// Whether `last` settles the choice by itself. An import needs the whole series to find its place, and a loss needs it to
    /// see whether the held snapshot has been forgotten. The same goes for a snapshot that was bypassed.
    fn repeats(&self, keys: &HostKeys, last: &Past) -> bool {
        !self.is_import
            && last.private.recipe == self.recipe(keys)
            && self.is_like(keys, last)
            && last.details.paths == self.paths
            && last.private.contents.losses.is_empty()
            && last.also_with.is_empty()
            && last.doubt != Some(Doubt::Mixed)
    }

    /// It goes to the series that last had these lists, if any did.
    pub(super) fn choose_failed(&self, keys: &HostKeys, level: Level, past: &[Past]) -> Series {
        let (series, lists) = (self.choose(keys, level, past), self.lists(keys));
        let alike = past.iter().filter(|past| past.surroundings.lists == lists && self.is_like(keys, past));
        match alike.filter(|_| lists.is_some()).max_by_key(|past| past.precedence) {
            Some(last) => Series { source: last.source, parent: Some(last.clone()), ..series },
            None => series,
        }
    }

    /// `past` has the host's snapshots.
    pub(super) fn choose(&self, keys: &HostKeys, level: Level, past: &[Past]) -> Series {
        let mut by_source: BTreeMap<SourceId, History> = BTreeMap::new();
        past.iter().for_each(|past| by_source.entry(past.source).or_default().push(past));
        let mut all = Vec::from_iter(by_source.into_values());
        all.iter_mut().for_each(|history| history.sort_by_key(|past| past.precedence));
        all.sort_by_key(|history| last(history).precedence);

        let (own, is_mixed) = self.own_series(keys, &all).unzip();
        let source = own.map_or_else(|| self.source(keys), |history| last(history).source);
        let parent = own.or_else(|| self.nearest(keys, &all)).map(|history| self.parent_in(history));
        let mixed = match is_mixed {
            Some(is_mixed) => is_mixed.then_some(source),
            None => inherited::mixed_namesake(self, past),
        };
        let losses = parent.iter().flat_map(|parent| &parent.private.contents.losses);
        let listed: BTreeSet<_> = past.iter().map(|past| past.id).collect();
        let unnamed = losses.clone().filter(|loss| loss.had == Loss::UNNAMED).map(|loss| loss.hold.snapshot);
        let unnamed = BTreeSet::from_iter(unnamed);
        let held_for_unnamed = past.iter().filter(|past| unnamed.contains(&past.id)).cloned().collect();
        let held = BTreeSet::from_iter(losses.clone().map(|loss| loss.hold.snapshot));
        let held = past.iter().filter(|past| held.contains(&past.id));
        let held = held.map(|past| (past.id, Notes::of(past))).collect();
        let forgotten = losses.map(|loss| loss.hold.snapshot).filter(|id| !listed.contains(id)).collect();
        let bypassed =
            own.zip(parent.as_ref()).filter(|_| !self.is_import).map(bypassed_in).unwrap_or_default();
        let imports =
            own.filter(|_| self.is_import).map(|own| Imports::around(self.time, own)).unwrap_or_default();
        Series { source, parent, bypassed, imports, level, forgotten, held_for_unnamed, held, mixed }
    }

    /// Also says whether the job is [mixed](Doubt::Mixed).
    ///
    /// A job has one series, unless 0.4.0 began several for it. Those go on side by side for as long as their paths tell which
    /// one a run belongs to. If they don't, the run goes to the newest.
    fn own_series<'a>(&self, keys: &HostKeys, all: &'a [History<'a>]) -> Option<(&'a History<'a>, bool)> {
        let is_own = |past: &Past| {
            self.is_like(keys, past) && (self.name.is_some() || past.details.paths == self.paths)
        };
        let fit = |past: &Past| (past.details.paths == self.paths, overlap(&past.details.paths, &self.paths));
        let own = all.iter().filter(|history| is_own(last(history)));
        let own = Vec::from_iter(own.map(|history| (fit(last(history)), history)));
        let &(best, history) = own.iter().max_by_key(|(fit, _)| *fit)?;
        let has_rival = own.iter().filter(|(fit, _)| *fit == best).count() > 1;
        let is_mixed =
            has_rival || Doubt::is_mixed(history.iter().rev().map(|past| (past.doubt, past.feeder)));
        Some((history, is_mixed && self.name.is_some()))
    }

    /// The series whose data is most likely to resemble this backup's.
    fn nearest<'a>(&self, keys: &HostKeys, all: &'a [History<'a>]) -> Option<&'a History<'a>> {
        let dateless = |paths: &[Vec<u8>]| Vec::from_iter(paths.iter().map(|path| undated(path)));
        let (paths, recipes) = (
            dateless(&self.paths),
            [self.recipe(keys), self.recipe_below_level_5(keys), self.recipe_apart(keys)],
        );
        let likeness = |Past { details, private, .. }: &Past| {
            let shared = overlap(&dateless(&details.paths), &paths);
            // Yesterday's dump, under yesterday's number, has the bases for today's patches.
            let is_numbered = matches!((&details.paths[..], &self.paths[..]), ([old], [new]) if without_digits(old).eq(without_digits(new)));
            let (is_here, is_namesake) = (private.machine == self.machine, private.job == self.name);
            let is_same = recipes.contains(&private.recipe);
            // A guest's snapshots mustn't keep the data of an earlier guest of its name alive.
            let is_of_use = (shared > 0 || is_numbered) && (is_same || self.guest.is_none());
            is_of_use.then_some((shared > 0, is_here, shared, is_namesake, is_same))
        };
        let alike = all.iter().filter_map(|history| Some((likeness(last(history))?, history)));
        alike.max_by_key(|(likeness, _)| *likeness).map(|(_, history)| history)
    }

    fn parent_in(&self, history: &History) -> Past {
        let chosen = if self.is_import {
            history.iter().min_by_key(|past| past.time.0.abs_diff(self.time.0))
        } else {
            // A record below level 3 can't pass its losses on, so they are found again from the last snapshot without any.
            let sound = history.iter().filter(|past| !past.hides_losses);
            // A run that began beside a forced one has kept whatever that was to mend.
            sound.max_by_key(|past| past.surroundings.last_forced)
        };
        chosen.copied().unwrap_or(last(history)).clone()
    }

    /// Whether `past` was made by a job that differs from this one in its paths at most.
    fn is_like(&self, keys: &HostKeys, past: &Past) -> bool {
        (past.private.machine == self.machine || self.follows_guest)
            && past.private.job == self.name
            && (past.private.recipe == self.recipe(keys)
                || past.source == self.source(keys)
                || inherited::has_recipe(self, keys, past))
    }

    /// Everything but the machine, the name and the paths that tells one job from another.
    pub(super) fn recipe(&self, keys: &HostKeys) -> u64 {
        if let Some(guest) = &self.guest {
            let purpose =
                if self.follows_guest { "recipe of a guest that moves" } else { "recipe of a guest" };
            return hash(keys, purpose, &(BTreeSet::from_iter(&self.tags), guest));
        }
        let options = self.name.is_none().then_some(&self.options);
        let command = self.command.as_ref().map(|command| (&command.words, &command.folder));
        hash(keys, "recipe 5", &(BTreeSet::from_iter(&self.tags), command, options))
    }

    fn recipe_below_level_5(&self, keys: &HostKeys) -> u64 {
        if self.guest.is_none() { inherited::recipe(self, keys) } else { self.recipe(keys) }
    }

    /// Below level 5, a run that must expire nothing got a series of its own, with this. No job has it, so no backup joins one.
    fn recipe_apart(&self, keys: &HostKeys) -> u64 {
        hash(keys, "recipe apart", &self.recipe(keys))
    }

    /// The id of a series that this job begins.
    pub fn source(&self, keys: &HostKeys) -> SourceId {
        let paths = self.name.is_none().then_some(&self.paths);
        let machine = if self.follows_guest { "" } else { &self.machine };
        SourceId(hash(keys, "series 5", &(machine, &self.name, self.recipe(keys), paths)))
    }
}

/// Those that a run with this parent will bypass count too.
fn bypassed_in((history, parent): (&History, &Past)) -> Vec<Past> {
    let backups =
        Vec::from_iter(history.iter().copied().filter(|Past { precedence: (is_backup, ..), .. }| *is_backup));
    let links = backups.iter().map(|past| (past.writer, past.with));
    let links = Vec::from_iter(links.chain([(WriterId(u64::MAX), Some(parent.writer))]));
    bypassed(&links).into_iter().map(|[at, _]| backups[at].clone()).collect()
}

async fn is_confirmed(ledger: &LedgerClient, source: SourceId) -> Result<bool> {
    let age = Age { now: ledger.env().wall_clock(), old_after: Default::default() };
    let page = ledger.ask(ListJobs { host: None, first: source, age }).await?;
    Ok(page.first().is_some_and(|listed| listed.source == source && listed.job.is_confirmed))
}

/// How many paths of each list lie within the other's.
fn overlap(one: &[Vec<u8>], other: &[Vec<u8>]) -> usize {
    let [one, other] = [one, other].map(|paths| BTreeSet::from_iter(paths.iter().map(|path| as_path(path))));
    one.iter().filter(|path| is_within(path, &other)).count()
        + other.iter().filter(|path| is_within(path, &one)).count()
}
