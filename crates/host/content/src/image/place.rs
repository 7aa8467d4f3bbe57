//! Which [`Place`] a guest's snapshot belongs to. See `journal/places-of-a-guest.md`.
//!
//! A guest that has brought the parent's bitmaps along has the parent's place. Any other has the place that was last seen
//! at its site, or else a new one. So a clone that starts where a guest has left doesn't get that guest's place.

use std::collections::BTreeMap;

use cairn_core::{Result, SourceId, Timestamp, WriterId};
use cairn_format::{keys::HostKeys, series::Place};
use cairn_ledger::Snapshot;
use cairn_ledger_client::LedgerClient;

/// Where a guest was found.
#[derive(Clone)]
pub struct Whereabouts {
    /// No two guests have the same at once.
    pub site: String,
    pub is_stopped: bool,
}

/// The start of a backup.
pub struct Opened<'a> {
    pub writer: WriterId,
    pub time: Timestamp,
    pub parent: Option<&'a Snapshot>,
}

/// An earlier snapshot of the series.
#[derive(Clone, Copy)]
struct Visit {
    place: Place,
    time: Timestamp,
    /// The parent's backup began before this one had ended, and so hasn't counted its comeback.
    is_unseen: bool,
}

pub async fn find(
    ledger: &LedgerClient,
    (keys, source): (&HostKeys, SourceId),
    Opened { writer, time, parent }: Opened<'_>,
    found: &Whereabouts,
    has_bitmaps: bool,
) -> Result<Place> {
    let hash = |purpose, bytes: &[u8]| {
        u64::from_le_bytes(*keys.naming.derive(purpose, bytes).0.first_chunk().expect("a key has 32 bytes"))
    };
    let site = hash("site of a guest", found.site.as_bytes());
    let parent = parent.filter(|it| it.record.source == source).map(|it| it.public());
    let seen = parent.as_ref().and_then(|it| it.comparison.as_ref()).map(|it| it.with).unwrap_or_default();
    let parent = parent.and_then(|it| it.place);
    let new = Place { id: hash("place of a guest", &writer.0.to_le_bytes()), site, comebacks: 0 };
    let Some(parent) = parent else { return Ok(new) };
    if has_bitmaps || parent.site == site {
        return Ok(Place { site, ..parent });
    }
    let mut listed = ledger.own_snapshots(Some(cairn_ledger::queries::Only::Series(source))).await?;
    listed.sort_by_key(|(snapshot, _)| snapshot.record.writer);
    let history = listed.iter().filter_map(|(it, _)| {
        Some(Visit { place: it.public().place?, time: it.record.time, is_unseen: it.record.writer > seen })
    });
    let place = elsewhere(history, parent, new, time);
    if place.alternates() {
        tracing::warn!(
            "this guest is saved from two places in turn, so it may have a clone with its UUID and its name. Both keep their \
             snapshots, but are read in full; give the clone a UUID or a job of its own"
        );
    }
    Ok(place)
}

/// The place of a guest that isn't where its `parent` was, and lacks that one's bitmaps. `history` has the oldest first.
fn elsewhere(history: impl Iterator<Item = Visit>, parent: Place, new: Place, now: Timestamp) -> Place {
    let last_visits = BTreeMap::from_iter(history.map(|visit| (visit.place.id, visit)));
    let here = last_visits.into_values().filter(|visit| visit.place.site == new.site);
    match here.max_by_key(|visit| visit.time) {
        None => new,
        Some(Visit { place, time, .. }) if now.since(time) > Place::LONGEST_TURN => {
            Place { id: place.id, ..new }
        }
        Some(Visit { place, is_unseen, .. }) => {
            let so_far = parent.comebacks.max(if is_unseen { place.comebacks } else { 0 });
            Place { id: place.id, comebacks: so_far.saturating_add(1), ..new }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each run has its day and its site, and says whether the parent's bitmaps have survived.
    fn places(runs: &[(u64, u64, bool)]) -> Vec<(u64, bool)> {
        let mut history = Vec::<Visit>::new();
        for &(day, site, has_bitmaps) in runs {
            let (new, now) = (Place { id: day, site, comebacks: 0 }, Timestamp(day * 86_400_000));
            let place = match history.last() {
                None => new,
                Some(&Visit { place: parent, .. }) if has_bitmaps => Place { site, ..parent },
                Some(&Visit { place: parent, .. }) => elsewhere(history.iter().copied(), parent, new, now),
            };
            history.push(Visit { place, time: now, is_unseen: false });
        }
        history.iter().map(|Visit { place, .. }| (place.id, place.alternates())).collect()
    }

    #[test]
    fn a_clone_that_starts_where_a_guest_has_left_gets_a_place_of_its_own() {
        let runs = [(1, 7, false), (2, 8, true), (3, 7, false), (4, 8, false), (5, 7, false)];
        assert_eq!(places(&runs), [(1, false), (1, false), (3, false), (1, false), (3, true)]);
    }

    #[test]
    fn a_guest_that_moves_to_and_fro_at_leisure_doesnt_alternate() {
        let runs = [(1, 7, false), (2, 8, false), (3, 7, false), (30, 8, false), (31, 7, false)];
        assert_eq!(places(&runs), [(1, false), (2, false), (1, false), (2, false), (1, false)]);
    }
}
