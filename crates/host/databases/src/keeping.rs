//! Chooses the earlier bases that a new one keeps from expiring, and the drops that are no loss.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use cairn_core::{Result, SnapshotId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{Saved, State, Store, layout, log};

const DAY: Duration = Duration::from_secs(86_400);
const LAST_COPY: Duration = DAY.saturating_mul(30);

#[derive(Default)]
pub struct Keeping {
    pub spared: Vec<SnapshotId>,
    pub accepted: Vec<PathBuf>,
    /// The log is needed from this time on.
    oldest: Option<Timestamp>,
}

/// What the job for the log must know of the bases. It runs each minute, and so doesn't list them.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Bases {
    pub oldest_needed: Timestamp,
    pub newest_began: Timestamp,
    /// When the job for the log last began a base of its own.
    pub last_tried: Timestamp,
}

fn file_of(job: &str) -> String {
    format!("bases-{}.json", crate::short_hash(job))
}

impl State {
    /// `None` if that job has never saved this server.
    pub fn bases(&self, job: &str) -> Result<Option<Bases>> {
        self.read(&file_of(job))
    }

    pub fn note_bases(&self, job: &str, bases: Bases) -> Result<()> {
        self.write(&file_of(job), &bases)
    }
}

impl Keeping {
    /// `bases` is the series, oldest first, and `present` names the server's databases. `log` gives the window, and the newest
    /// snapshot of the log.
    pub fn plan(
        (store, state): (&Store, &State),
        bases: &[Saved],
        present: &BTreeSet<String>,
        log: Option<(Duration, Option<SnapshotId>)>,
    ) -> Result<Self> {
        // The series' own dates are the cluster's, so a host whose clock jumps ahead gives up nothing.
        let (mut keeping, Some(now)) = (Self::default(), bases.last().map(|newest| newest.time)) else {
            return Ok(Self::default());
        };
        if let Some((window, newest)) = log {
            let index =
                newest.and_then(|id| log::Index::read(&store.open(id).ok()?).ok()).unwrap_or_default();
            let starts = Vec::from_iter(index.chains.iter().map(|chain| chain.began));
            let anchors = anchors(bases, &starts, window, now);
            keeping.oldest = anchors.iter().map(|base| base.began).min();
            keeping.spared.extend(anchors.iter().map(|base| base.id));
        }
        keeping.keep_last_copies(state, bases, present, now).map(|()| keeping)
    }

    fn keep_last_copies(
        &mut self,
        state: &State,
        bases: &[Saved],
        present: &BTreeSet<String>,
        now: Timestamp,
    ) -> Result<()> {
        for former in state.former_databases()? {
            let (name, successor) = (&former.name, state.registration(&former.name)?);
            let is_its_own = |base: &&Saved| {
                let is_before_successor =
                    successor.as_ref().is_none_or(|next| base.began < next.since.max(former.until));
                base.databases.contains_key(name) && base.began >= former.since && is_before_successor
            };
            let mut copies = bases.iter().rev().filter(is_its_own);
            let last = copies.clone().next();
            if now.since(last.map_or(former.until, |last| last.time.max(former.until))) > LAST_COPY {
                state.remove(&former.file())?;
                continue;
            }
            self.spared.extend(last.into_iter().chain(copies.find(|it| !it.is_damaged)).map(|base| base.id));
            // A successor's database is a new one, which may well be smaller.
            if if successor.is_some() { now <= former.until } else { !present.contains(name) } {
                self.accepted.push(layout::path_of(name));
            }
        }
        Ok(())
    }

    /// Call it once the base that `began` then is committed.
    pub fn note(&self, state: &State, job: &str, began: Timestamp) -> Result<()> {
        let (earlier, oldest_needed) = (state.bases(job)?.unwrap_or_default(), self.oldest.unwrap_or(began));
        state.note_bases(job, Bases { oldest_needed, newest_began: began, ..earlier })
    }
}

/// The bases that the window needs: the first of each day and of each chain, and the last of those before the window. Each has been
/// spared ever since it was made, so none can expire while this is decided.
fn anchors<'b>(bases: &'b [Saved], starts: &[Timestamp], window: Duration, now: Timestamp) -> Vec<&'b Saved> {
    let stretch = |base: &Saved| {
        (base.time.0 / DAY.as_millis() as u64, starts.iter().filter(|&&start| start <= base.began).count())
    };
    let (is_sound, mut anchors) = (|base: &&Saved| !base.is_flawed && !base.is_damaged, Vec::new());
    for together in bases.chunk_by(|one, next| stretch(one) == stretch(next)) {
        let sound = together.iter().find(is_sound);
        // A base that lacks a database doesn't make the earlier ones needless, unless none has had it all for two days.
        if now.since(sound.unwrap_or(&together[0]).time) >= window {
            anchors
                .retain(|earlier: &&Saved| sound.is_none() && together[0].time.since(earlier.time) < 2 * DAY);
        }
        anchors.extend([&together[0]].into_iter().chain(sound.filter(|it| it.id != together[0].id)));
    }
    anchors
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Kind, registry::Registration};

    fn hour(hour: u64) -> Timestamp {
        Timestamp(hour * 3_600_000)
    }

    fn base(at: u64) -> Saved {
        Saved {
            id: SnapshotId(at),
            time: hour(at),
            began: hour(at),
            kind: Kind::Mariadb,
            socket: PathBuf::new(),
            job: String::new(),
            machine: String::new(),
            is_log: false,
            is_flawed: (24..48).contains(&at) || at == 72,
            is_damaged: false,
            databases: Default::default(),
        }
    }

    #[test]
    fn the_window_keeps_a_base_for_each_day_and_chain_and_one_before_it() {
        let bases = Vec::from_iter((0..=100).map(base));
        let kept = |hours| {
            Vec::from_iter(anchors(&bases, &[hour(80)], DAY / 24 * hours, hour(100)).iter().map(|it| it.id.0))
        };
        assert_eq!(kept(1), [96]);
        assert_eq!(kept(28), [48, 72, 73, 80, 96]);
        assert_eq!(kept(60), [0, 24, 48, 72, 73, 80, 96]);
    }

    #[test]
    fn an_unregistered_databases_last_copy_stays_for_30_days_and_only_its_drop_is_accepted() {
        let folder = tempfile::tempdir().unwrap();
        let (kind, socket) = (Kind::Mariadb, PathBuf::from("/s"));
        let (state, (account, tenure, user, since)) =
            (State::open(folder.path(), kind, &socket).unwrap(), Default::default());
        state
            .unregister(&Registration { name: "shop".into(), kind, socket, account, tenure, user, since })
            .unwrap();
        let start = crate::now().0 / 3_600_000;
        let with_both = |at| Saved { databases: [("shop".into(), 1), ("blog".into(), 1)].into(), ..base(at) };
        let bases = [with_both(start - 1), with_both(start), base(start + 1)];
        let after = |days: u64| {
            let mut keeping = Keeping::default();
            keeping.keep_last_copies(&state, &bases, &BTreeSet::new(), hour(start + days * 24)).unwrap();
            (BTreeSet::from_iter(keeping.spared), keeping.accepted)
        };
        assert_eq!(after(30), ([SnapshotId(start)].into(), vec![layout::path_of("shop")]));
        assert_eq!([after(31), after(1)], [(); 2].map(|()| Default::default()));
    }
}
