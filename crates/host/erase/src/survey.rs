//! What lies below the paths, in every record of the host. Former versions count too, since a run that was killed may
//! have hidden the paths before it had dealt with every patch that rests on them.

use std::collections::{BTreeMap, BTreeSet};

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, Error, Result, SnapshotId, SourceId, WriterId};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    series::Totals,
    tree::{Entry, Kind},
};
use cairn_snapshot::read::SnapshotPath;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{
    history::History,
    namesakes::Namesakes,
    scan::Scan,
    twins,
    versions::{Version, by_key, part_in, stored},
};

/// The starts of the ids of data chunks. A false match only stores a region whole that needn't have been.
pub type Chunks = FxHashSet<u64>;

#[derive(Default)]
pub struct Survey {
    /// No patch may go on resting on one of these.
    pub erased: Chunks,
    /// The erased folders' listings with an entry that no other folder is likely to have.
    pub listings: FxHashSet<ChunkId>,
    pub pointers: BTreeSet<(SnapshotPath, Vec<u8>)>,
    /// The paths that are a file in some record.
    pub files: BTreeSet<SnapshotPath>,
    /// See [`twins::guests_at`].
    pub guests: BTreeSet<SourceId>,
    /// The snapshots that lack one of the paths only by an erasure of other paths, which could still be undone.
    pub hidden: BTreeSet<SnapshotId>,
    /// The last writer to have erased some of the paths from a snapshot whose former version is gone.
    pub purged: Option<WriterId>,
    found: BTreeMap<SnapshotId, Vec<(SnapshotPath, Totals)>>,
    /// The paths that some record has, or may have below a listing that can't be read.
    known: BTreeSet<SnapshotPath>,
    doubts: BTreeMap<SnapshotId, Error>,
}

pub fn data_in(chunks: impl IntoIterator<Item = ChunkRef>) -> impl Iterator<Item = u64> {
    chunks.into_iter().filter(|chunk| chunk.kind == ChunkKind::Data).map(|chunk| chunk.id.prefix())
}

/// Whether one of the `stored` paths lies at, above or below one of the others.
fn overlap(stored: &[Vec<u8>], paths: &[SnapshotPath]) -> bool {
    let mut stored = stored.iter().filter_map(|path| SnapshotPath::parse(path).ok());
    stored.any(|one| paths.iter().any(|other| one.contains(other) || other.contains(&one)))
}

impl Survey {
    pub async fn take(reader: &ChunkReader, versions: &[Version], paths: &[SnapshotPath]) -> Result<Self> {
        let (mut survey, mut namesakes) = (Self::default(), Namesakes::default());
        for same_key in by_key(versions) {
            let mut by_place = BTreeMap::<_, Vec<_>>::new();
            for &version in &same_key {
                version
                    .places_of(paths)
                    .into_iter()
                    .for_each(|place| by_place.entry(place).or_default().push(version));
            }
            let [mut inside, mut beside] =
                [true, false].map(|counts| Scan::new(reader, same_key[0].keys, counts));
            for (place, versions) in by_place {
                survey.add(reader, &versions, &place, &mut inside).await?;
                let roots = versions.iter().map(|version| version.details.root).collect();
                namesakes.search(&mut beside, roots, &place).await?;
            }
        }
        survey.erased.extend(namesakes.unclaimed_bases());
        survey.guests = twins::guests_at(paths, versions);
        let (history, wanted) = (History::recorded(versions), stored(paths));
        for version in versions {
            let erasures = history.erasures_of(version);
            if erasures.iter().any(|(erased, former)| former.is_none() && overlap(erased, paths)) {
                survey.purged = survey.purged.max(version.record().revised_by());
            }
            let mut formers = erasures.iter().filter_map(|(_, former)| *former);
            if erasures.iter().all(|(paths, _)| *paths != wanted)
                && formers.any(|it| !survey.found_in(it).is_empty())
            {
                survey.hidden.insert(version.id());
            }
        }
        Ok(survey)
    }

    pub fn may_have(&self, path: &SnapshotPath) -> bool {
        self.known.contains(path)
    }

    /// Each of the paths that this version has, with its files.
    pub fn found_in(&self, version: &Version) -> &[(SnapshotPath, Totals)] {
        self.found.get(&version.id()).map_or(&[], Vec::as_slice)
    }

    pub fn doubt_of(&self, version: &Version) -> Option<Error> {
        self.doubts.get(&version.id()).cloned()
    }

    async fn add(
        &mut self,
        reader: &ChunkReader,
        versions: &[&Version],
        path: &SnapshotPath,
        inside: &mut Scan,
    ) -> Result<()> {
        let name = path.components().last().unwrap_or_default();
        // The path's entry, by the folder that it is in.
        let mut entries = FxHashMap::<_, Result<Option<Entry>>>::default();
        let mut listings = FxHashMap::default();
        for version in versions {
            let tree = version.tree(reader);
            let entry = match tree.kind_at(&path.parent()).await {
                Ok(Some(Kind::Directory(folder))) => {
                    if let Some(known) = entries.get(&folder.id) {
                        known.clone()
                    } else {
                        let entry = self.search(folder, name, inside).await?;
                        entries.entry(folder.id).or_insert(entry).clone()
                    }
                }
                other => other.map(|_| None),
            };
            let doubt = match entry {
                Ok(None) => continue,
                Ok(Some(entry)) => {
                    self.note_pointers(version, path, &entry);
                    self.files.extend(matches!(entry.kind, Kind::File(_)).then(|| path.clone()));
                    if let Kind::Directory(top) = entry.kind
                        && !version.views().any(|(view, _)| view.contains(path))
                    {
                        listings.insert(top, version);
                    }
                    self.found
                        .entry(version.id())
                        .or_default()
                        .push((path.clone(), inside.totals_of(&entry)));
                    inside
                        .trouble
                        .clone()
                        .filter(|_| entry.chunk().is_some_and(|top| inside.of(top).has_unreadable))
                }
                Err(cause) => Some(cause),
            };
            self.known.insert(path.clone());
            self.doubts.extend(doubt.map(|cause| (version.kept.snapshot.lasting_id(), cause)));
        }
        for (top, version) in listings {
            let mounts = version.mounts_below(path);
            let is_own = |entry: &Entry| {
                // A share gives no stamps.
                (entry.stamp.is_some() || inside.totals_of(entry).bytes > 0)
                    && entry.hard_link.is_none()
                    && !mounts.contains(&path.join(&entry.name))
            };
            if inside.list(top).await?.is_ok_and(|listing| listing.entries.iter().any(is_own)) {
                self.listings.insert(top.id);
            }
        }
        Ok(())
    }

    /// Takes in the chunks of `name`, and returns its entry. The inner error is the folder's.
    async fn search(
        &mut self,
        folder: ChunkRef,
        name: &[u8],
        inside: &mut Scan,
    ) -> Result<Result<Option<Entry>>> {
        let listing = match inside.list(folder).await? {
            Ok(listing) => listing,
            Err(cause) => return Ok(Err(cause)),
        };
        let own = listing.entries.iter().chain(&listing.in_bases).filter(|entry| entry.name == name);
        let (trees, data): (Vec<_>, Vec<_>) =
            own.filter_map(Entry::chunk).partition(|chunk| chunk.kind == ChunkKind::Tree);
        self.erased.extend(data_in(data));
        let gather = |node: &Chunk| {
            self.erased.extend(data_in(node.children.iter().copied()));
            Ok(false)
        };
        inside.visit(trees, gather).await?;
        Ok(Ok(listing.entries.into_iter().find(|entry| entry.name == name)))
    }

    fn note_pointers(&mut self, version: &Version, path: &SnapshotPath, entry: &Entry) {
        if let Kind::Symlink(target) = &entry.kind {
            self.pointers.insert((path.clone(), target.clone()));
        }
        let origins = version.views().filter_map(|(view, origin)| part_in(path, view, origin));
        self.pointers.extend(origins.map(|origin| (path.clone(), [b"/", origin.relative()].concat())));
        for link in version.private.surroundings.iter().flat_map(|surroundings| &surroundings.links) {
            let named = SnapshotPath::parse(&link.named).ok().filter(|named| path.contains(named));
            self.pointers.extend(named.map(|named| (named, link.real.clone())));
        }
    }
}

#[test]
fn an_earlier_erasure_concerns_the_paths_at_above_and_below_its_own() {
    let erased = [b"/home/acme".to_vec()];
    let concerns = |path: &str| overlap(&erased, &[SnapshotPath::parse(path.as_bytes()).unwrap()]);
    assert_eq!(
        ["/home", "/home/acme", "/home/acme/mail", "/home/acme2"].map(concerns),
        [true, true, true, false]
    );
}
