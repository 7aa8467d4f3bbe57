//! A host's records, opened.

use std::{cell::LazyCell, collections::BTreeMap};

use cairn_client::ChunkReader;
use cairn_core::{Error, Result, SnapshotId, ensure};
use cairn_format::{
    keys::{HostKeys, Key},
    snapshot::{Details, Private, Public, SnapshotRecord},
    surroundings::Coverage,
};
use cairn_ledger::{
    Snapshot,
    versions::{ListVersions, SnapshotVersion},
};
use cairn_ledger_client::LedgerClient;
use cairn_snapshot::read::{SnapshotPath, Tree};
use cairn_walk::coverage::lists_all_mounts;

/// What a record says.
#[derive(Clone, PartialEq)]
pub struct Content {
    pub details: Details,
    pub public: Public,
    pub private: Private,
}

/// A snapshot that is listed or forgotten, or a former version of one.
pub struct Version {
    pub kept: SnapshotVersion,
    pub keys: HostKeys,
    pub content: Content,
}

impl std::ops::Deref for Version {
    type Target = Content;

    fn deref(&self) -> &Content {
        &self.content
    }
}

impl Version {
    pub fn open(admin: &Key, kept: SnapshotVersion) -> Result<Self> {
        let record = &kept.snapshot.record;
        ensure!(!record.is_forged_revision(admin), Corrupt, "no `cairn erase` wrote its revised record");
        let keys = HostKeys::derive_for(admin, &record.host, record.owner());
        let (details, private) = record.open_all(&keys)?;
        // Expiry takes an empty snapshot of level 1 for one that has lost its data, and must go on doing so.
        let of_level_1 = Public { emptied_paths: (details.bytes == 0).into(), ..Public::default() };
        let public = record.public()?.unwrap_or(of_level_1);
        Ok(Self { kept, keys, content: Content { details, public, private: private.unwrap_or_default() } })
    }

    pub fn record(&self) -> &SnapshotRecord {
        &self.kept.snapshot.record
    }

    /// A former version has an id of its own.
    pub fn id(&self) -> SnapshotId {
        self.kept.snapshot.id
    }

    pub fn digest(&self) -> SnapshotId {
        self.record().digest()
    }

    /// Each mount point that showed another saved folder again, such as a home in its jail, with that folder.
    pub fn views(&self) -> impl Iterator<Item = (SnapshotPath, SnapshotPath)> {
        let parse = |path: &[u8]| SnapshotPath::parse(path).ok();
        let views = self.private.surroundings.iter().flat_map(|surroundings| &surroundings.views);
        views.filter_map(move |view| parse(&view.path).zip(parse(&view.origin)))
    }

    /// These paths, and wherever a second view shows them in this snapshot. In another, that place may be someone else's.
    ///
    /// What was merely mounted below a path may be everybody's, such as a `/usr` that is in every jail. If the backup didn't
    /// save it under its own name, the record takes its oldest mount for the origin of all others. So those views stay.
    pub fn places_of(&self, paths: &[SnapshotPath]) -> Vec<SnapshotPath> {
        // Readers follow a symlink that the backup was given by name.
        let parse = |path: &[u8]| SnapshotPath::parse(path).ok();
        let links = self.private.surroundings.iter().flat_map(|surroundings| &surroundings.links);
        let links = Vec::from_iter(links.filter_map(|link| parse(&link.named).zip(parse(&link.real))));
        let behind =
            |path: &SnapshotPath| Some(path.parent().behind(&links)?.join(path.components().last()?));
        let paths = Vec::from_iter(paths.iter().cloned().chain(paths.iter().filter_map(behind)));
        let (mut places, knows_all_mounts) = (paths.clone(), self.coverage().is_some_and(lists_all_mounts));
        for path in &paths {
            let mounts = LazyCell::new(|| self.mounts_below(path));
            for (view, origin) in self.views() {
                let may_be_shared = *path != origin
                    && path.contains(&origin)
                    && (!knows_all_mounts || mounts.iter().any(|mount| mount.contains(&origin)));
                let shown = part_in(path, origin, view);
                places.extend(shown.filter(|place| !may_be_shared && *place != SnapshotPath::root()));
            }
        }
        outermost(places)
    }

    /// The paths that the backup was given.
    pub fn named_paths(&self) -> impl Iterator<Item = SnapshotPath> {
        self.details.paths.iter().filter_map(|path| SnapshotPath::parse(path).ok())
    }

    pub fn tree(&self, reader: &ChunkReader) -> Tree {
        Tree { env: reader.env().clone(), reader: reader.clone(), keys: self.keys, root: self.details.root }
    }

    fn coverage(&self) -> Option<&Coverage> {
        self.private.surroundings.as_ref()?.coverage.as_ref()
    }

    /// Those that the record has room for.
    pub fn mounts_below(&self, path: &SnapshotPath) -> Vec<SnapshotPath> {
        let entered = self.coverage().into_iter().flat_map(|it| &it.mounts).map(|(point, _)| point);
        let mounts = entered.chain(&self.private.mounts).filter_map(|point| SnapshotPath::parse(point).ok());
        mounts.filter(|point| point != path && path.contains(point)).collect()
    }

    pub fn is_former(&self) -> bool {
        self.kept.snapshot.former_of.is_some()
    }
}

/// What `path` has in common with `folder`, as a path in its `twin`.
pub fn part_in(path: &SnapshotPath, folder: SnapshotPath, twin: SnapshotPath) -> Option<SnapshotPath> {
    if path.contains(&folder) { Some(twin) } else { path.behind(&[(folder, twin)]) }
}

/// As records have them.
pub fn stored(paths: &[SnapshotPath]) -> Vec<Vec<u8>> {
    paths.iter().map(|path| [b"/", path.relative()].concat()).collect()
}

/// In order, and without those that lie inside another.
pub fn outermost(mut paths: Vec<SnapshotPath>) -> Vec<SnapshotPath> {
    paths.sort();
    paths.dedup_by(|later, earlier| earlier.contains(later));
    paths
}

/// Also gives the snapshots whose records don't open.
pub async fn list(
    ledger: &LedgerClient,
    admin: &Key,
    host: &str,
) -> Result<(Vec<Version>, Vec<(SnapshotId, Error)>)> {
    let (mut versions, mut unreadable, mut next) = (Vec::new(), Vec::new(), Some(SnapshotId(0)));
    while let Some(first) = next {
        let page = ledger.ask(ListVersions { host: host.into(), first }).await?;
        ensure!(
            page.next.is_none_or(|next| next > first),
            Corrupt,
            "the node that leads lists snapshots in a circle; stop it"
        );
        for kept in page.versions {
            // The admin is about to vouch for this record under this id.
            let id = kept.snapshot.lasting_id();
            Snapshot { id, ..kept.snapshot.clone() }.check_answers(&(id..=id), Some(host))?;
            match Version::open(admin, kept) {
                Ok(version) => versions.push(version),
                Err(cause) => unreadable.push((id, cause)),
            }
        }
        next = page.next;
    }
    Ok((versions, unreadable))
}

/// Snapshots share no trees across a rotation of the host's key, and a session writes under one key.
pub fn by_key<'a>(versions: impl IntoIterator<Item = &'a Version>) -> Vec<Vec<&'a Version>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    versions.into_iter().for_each(|version| groups.entry(version.keys.host.0).or_default().push(version));
    groups.into_values().collect()
}
