//! Snapshots that only a mirror still has. No erasure can change those, so it names the ones that have its paths.

use std::collections::{BTreeMap, BTreeSet};

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, Result, SourceId, WriterId};
use cairn_ledger::{Snapshot, Wholeness, versions::SnapshotVersion};
use rustc_hash::FxHashSet;

use crate::{Eraser, Report, scan::Scan, survey::Survey, twins, versions::Version};

/// What the erased folders can be known by under other names.
#[derive(Clone, Default)]
pub struct Traces {
    listings: FxHashSet<ChunkId>,
    guests: BTreeSet<SourceId>,
    /// The last erasure of the paths whose former version is purged, and with it the listings to know them by.
    purged: Option<WriterId>,
}

/// What the search says of one snapshot.
#[derive(Clone, Copy, PartialEq)]
pub enum Verdict {
    Clean,
    HasPaths,
    /// It may have an erased folder under another name, which nothing can tell any more.
    Unknown,
}

impl Traces {
    pub(crate) fn add(&mut self, survey: &Survey) {
        self.listings.extend(&survey.listings);
        self.guests.extend(&survey.guests);
        self.purged = self.purged.max(survey.purged);
    }
}

/// The search of one mirror.
pub struct Search<'a> {
    eraser: &'a Eraser,
    report: &'a Report,
    reader: ChunkReader,
    /// By the host's key. Snapshots share most of their trees.
    scans: BTreeMap<[u8; 32], Scan>,
}

impl<'a> Search<'a> {
    pub fn new(eraser: &'a Eraser, report: &'a Report, reader: ChunkReader) -> Self {
        Self { eraser, report, reader, scans: BTreeMap::new() }
    }

    pub async fn judge(&mut self, snapshot: Snapshot) -> Result<Verdict> {
        let kept = SnapshotVersion { snapshot, in_trash: None, hold: None, wholeness: Wholeness::Whole };
        let version = Version::open(&self.eraser.admin, kept)?;
        if self.finds_in(&version).await? {
            return Ok(Verdict::HasPaths);
        }
        let is_older = self.report.traces.purged.is_some_and(|erasure| version.record().writer < erasure);
        let own = version.private.erasure.as_ref().filter(|_| version.public.revision.is_some());
        let was_searched = own.is_some_and(|erasure| erasure.paths == self.eraser.stored_paths());
        Ok(if is_older && !was_searched { Verdict::Unknown } else { Verdict::Clean })
    }

    /// Whether the snapshot has one of the paths, a second view that went with them, or an erased folder under another name.
    async fn finds_in(&mut self, version: &Version) -> Result<bool> {
        let Self { eraser, report: Report { views, traces, .. }, reader, scans } = self;
        let (tree, places) = (version.tree(reader), version.places_of(&eraser.paths));
        for path in places.iter().chain(views) {
            if tree.kind_at(path).await?.is_some() {
                return Ok(true);
            }
        }
        if twins::renamed_guest(version, &traces.guests, &places).is_some() {
            return Ok(true);
        }
        if traces.listings.is_empty() {
            return Ok(false);
        }
        let scan = scans.entry(version.keys.host.0).or_insert_with(|| Scan::new(reader, version.keys, false));
        scan.visit(vec![tree.root], |node| Ok(traces.listings.contains(&node.id()))).await?;
        let facts = scan.of(tree.root);
        scan.trouble.clone().filter(|_| facts.has_unreadable).map_or(Ok(facts.has_match), Err)
    }
}
