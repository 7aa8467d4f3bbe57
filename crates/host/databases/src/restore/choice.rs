//! Chooses the server's series, the base, and the part of the log that a restore needs.

use std::{collections::BTreeSet, path::Path};

use cairn_core::{Result, SnapshotId, Timestamp, ensure, error, escape_path};
use cairn_units::local_time;

use super::{Origin, Source, Target};
use crate::{
    Saved, Store,
    layout::{Manifest, is_copy},
    log::{Chain, Index},
};

/// The snapshots of one server.
pub struct Series {
    /// Oldest first. There is at least one.
    pub bases: Vec<Saved>,
    /// The snapshots of its log, likewise.
    pub logs: Vec<Saved>,
}

/// A server may be named by its socket, by the end of that, such as a port, or by its kind.
pub fn is_called(saved: &Saved, wanted: &str) -> bool {
    let socket = saved.socket.to_string_lossy();
    let is_end = socket.strip_suffix(wanted).is_some_and(|start| start.ends_with(['/', '.']));
    is_end
        || saved.kind.to_string() == wanted
        || socket == wanted
        || Path::new(wanted).canonicalize().is_ok_and(|it| it == saved.socket)
}

impl Series {
    /// Those that `source` allows. A server that this machine has saved hides any other machine's at the same socket.
    pub fn all(store: &Store, source: &Source) -> Result<Vec<Self>> {
        store.list(source.host.as_deref()).map(|listed| Self::among(listed, source))
    }

    pub fn among(mut listed: Vec<Saved>, source: &Source) -> Vec<Self> {
        listed.retain(|saved| source.server.as_ref().is_none_or(|wanted| is_called(saved, wanted)));
        listed.retain(|saved| source.machine.as_ref().is_none_or(|wanted| saved.machine == *wanted));
        let is_own = |saved: &Saved| source.own_machines.contains(&saved.machine);
        if source.machine.is_none() && source.snapshot.is_none() {
            let own = BTreeSet::from_iter(listed.iter().filter(|it| is_own(it)).map(|it| it.socket.clone()));
            listed.retain(|saved| is_own(saved) || source.since.is_none() && !own.contains(&saved.socket));
        }
        listed.retain(|saved| {
            source.since.is_none_or(|since| is_own(saved) && (saved.is_log || saved.began >= since))
        });
        listed.sort_by(|one, other| {
            (one.kind, &one.socket, &one.machine).cmp(&(other.kind, &other.socket, &other.machine))
        });
        let series = |all: &[Saved]| {
            let (logs, bases): (Vec<_>, Vec<_>) = all.iter().cloned().partition(|saved| saved.is_log);
            (!bases.is_empty()).then_some(Self { bases, logs })
        };
        let is_same = |one: &Saved, next: &Saved| {
            (one.kind, &one.socket, &one.machine) == (next.kind, &next.socket, &next.machine)
        };
        listed.chunk_by(is_same).filter_map(series).collect()
    }

    pub(super) fn choose(store: &Store, source: &Source, database: Option<&str>) -> Result<Self> {
        let mut all = Self::all(store, source)?;
        if let Some(wanted) = &source.snapshot {
            all.iter_mut()
                .for_each(|series| series.bases.retain(|base| base.id.to_string().starts_with(wanted)));
            all.retain(|series| !series.bases.is_empty());
            let count: usize = all.iter().map(|series| series.bases.len()).sum();
            ensure!(
                count > 0,
                NoSuchSnapshot,
                "no backup of a database server begins with {wanted:?}; see `cairn db list`"
            );
            ensure!(count == 1, Invalid, "{count} snapshots begin with {wanted:?}; give more digits");
        }
        let has_it = |series: &Self| {
            series.bases.iter().any(|base| database.is_none_or(|name| base.databases.contains_key(name)))
        };
        if all.iter().any(has_it) {
            all.retain(has_it);
        }
        let describe = |Self { bases, .. }: &Self| {
            format!("{} of machine {}", escape_path(&bases[0].socket), bases[0].machine)
        };
        let described = Vec::from_iter(all.iter().map(describe)).join(", ");
        ensure!(all.len() < 2, Invalid, "say which server with --server or --machine: {described}");
        all.pop().ok_or_else(|| {
            error!(
                NoSuchSnapshot,
                "no such server has been saved by a job with `databases`; see `cairn db list`"
            )
        })
    }

    pub fn newest(&self) -> &Saved {
        self.bases.last().expect("a series has a base")
    }

    /// The stretches of time that a restore can go back to.
    pub fn windows(&self, store: &Store) -> Result<Vec<[Timestamp; 2]>> {
        let Some(log) = self.logs.last() else { return Ok(Vec::new()) };
        let mut windows = Vec::new();
        for chain in Index::read(&store.open(log.id)?)?.chains {
            for base in self.bases.iter().filter(|base| base.time >= chain.began && !base.is_damaged).take(3)
            {
                let manifest = store.open(base.id)?.manifest()?;
                let [first, last] =
                    [manifest.ended.0.next_multiple_of(1000), chain.until.0 / 1000 * 1000].map(Timestamp);
                if first <= last && chain.continues(base.kind, &manifest, last) {
                    windows.push([first, last]);
                    break;
                }
            }
        }
        Ok(windows)
    }

    /// The newest snapshot has the whole window, unless it has been damaged or forged. An earlier one may then have the time.
    fn log_to(&self, store: &Store, to: Target) -> Result<(SnapshotId, Chain, Timestamp)> {
        let look = |log: &Saved| {
            let index = Index::read(&store.open(log.id)?)?;
            let Timestamp(target) = match to {
                Target::Time(time) => time,
                Target::Latest => index.chains.last().map(|chain| chain.until).unwrap_or_default(),
            };
            let target = Timestamp(target / 1000 * 1000);
            index.chain_at(target).map(|chain| (log.id, chain.clone(), target))
        };
        let unsaved = || {
            error!(
                NoSuchSnapshot,
                "this server's log isn't saved, so only a backup's own time can be restored; see `log_of`"
            )
        };
        let (newest, earlier) = self.logs.split_last().ok_or_else(unsaved)?;
        let may_have_it = |log: &&Saved| matches!(to, Target::Time(time) if log.time >= time);
        look(newest).or_else(|cause| {
            earlier.iter().rev().filter(may_have_it).find_map(|log| look(log).ok()).ok_or(cause)
        })
    }

    /// The ways to the wanted state, the best first. There is at least one, or an error that says why not.
    pub(super) fn origins<'s>(
        &'s self,
        store: &'s Store,
        database: Option<&'s str>,
        to: Option<Target>,
    ) -> Result<Origins<'s>> {
        let mut bases = self.bases.iter().rev();
        let Some(to) = to else {
            let base = bases.find(|base| database.is_none_or(|name| base.databases.contains_key(name)));
            let base = base.ok_or_else(|| {
                error!(
                    NoSuchPath,
                    "no backup has a database {:?}; see `cairn db list`",
                    database.unwrap_or_default()
                )
            })?;
            let base = store.open(base.id)?;
            return Ok(Box::new([Ok(Origin { manifest: base.manifest()?, base, replay: None })].into_iter()));
        };
        let (log, chain, target) = self.log_to(store, to)?;
        // The cluster's clock dates a snapshot, and may differ a little from the host's.
        let (earliest, latest) =
            (Timestamp(chain.began.0.saturating_sub(3_600_000)), Timestamp(target.0 + 3_600_000));
        let near = bases.filter(move |base| {
            !base.is_damaged && base.began <= target && (earliest..=latest).contains(&base.time)
        });
        // A whole server comes from the nearest base that has all its databases, if there is one.
        let has_all = |manifest: Manifest| {
            manifest.databases.iter().all(|(name, it)| it.failure.is_none() || is_copy(name))
        };
        let may_be_whole = |base: &&Saved| {
            let manifest = || store.open(base.id).and_then(|it| it.manifest());
            manifest().is_ok_and(|it| chain.continues(base.kind, &it, target) && has_all(it))
        };
        let whole = near.clone().take_while(|_| database.is_none()).find(may_be_whole);
        let others = near.filter(move |base| whole.is_none_or(|whole| whole.id != base.id));
        let origin = move |saved: &Saved| -> Result<Option<Origin>> {
            let base = store.open(saved.id)?;
            let manifest = base.manifest()?;
            let lacks_it =
                database.and_then(|name| manifest.databases.get(name)).is_some_and(|it| it.failure.is_some());
            let Some(from) = manifest
                .position
                .as_ref()
                .filter(|_| !lacks_it && chain.continues(saved.kind, &manifest, target))
            else {
                return Ok(None);
            };
            let replay = Some(chain.replay(saved.kind, store.open(log)?, from, target)?);
            Ok(Some(Origin { base, manifest, replay }))
        };
        let mut origins =
            whole.into_iter().chain(others).filter_map(move |base| origin(base).transpose()).peekable();
        ensure!(
            origins.peek().is_some(),
            NoSuchSnapshot,
            "no backup leads to {} through an unbroken log; see `cairn db list`",
            local_time(target)
        );
        Ok(Box::new(origins))
    }
}

pub(super) type Origins<'s> = Box<dyn Iterator<Item = Result<Origin>> + 's>;
