//! What `latest` means: the newest snapshot that has what was asked for.

use std::{
    collections::{BTreeSet, HashSet},
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::Path,
};

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{ErrorKind, Result, SnapshotId, SourceId, WriterId, error};
use cairn_format::{
    keys::HostKeys,
    series::{Place, is_called},
    snapshot::{Details, Private, SnapshotRecord},
    surroundings::{Omissions, Surroundings},
    tree::{Entry, Kind},
};
use cairn_ledger::Snapshot;
use cairn_source::{filter::Filter, selection::names_a_descriptor};
use futures::{
    StreamExt,
    future::{try_join, try_join_all},
    stream,
};

use super::{Depth, SnapshotPath, Step, Tree, Walk, coverage::links_of, diff::lacks_any};

const PATHS_AT_ONCE: usize = 16;

/// Narrows down what `latest` may mean.
#[derive(Default)]
pub struct Wanted<'a> {
    pub paths: &'a [SnapshotPath],
    /// The path is a guest's folder, so a folder of the host's own with that name is only the second choice.
    pub is_guest: bool,
    /// A restore follows, which will walk the same trees.
    pub is_for_restore: bool,
    pub job: Option<&'a str>,
    pub series: Option<SourceId>,
    /// Only a snapshot whose backup began at or before this time.
    pub at: Option<cairn_core::Timestamp>,
}

/// A snapshot of the host, decrypted.
#[derive(Clone)]
pub struct Candidate {
    pub id: SnapshotId,
    pub source: SourceId,
    pub time: cairn_core::Timestamp,
    pub details: Details,
    pub private: Private,
    pub is_complete: bool,
    /// Whether it holds a command's output. Level 1 didn't say, so there a single file is taken for one.
    pub is_stream: bool,
    place: Option<Place>,
    writer: WriterId,
    /// The last backup of its series that had ended when it began.
    last_seen: WriterId,
    surroundings: Surroundings,
    keys: HostKeys,
}

/// A candidate's tree, with what tells the markers in it.
struct Saved {
    tree: Tree,
    markers: Filter,
}

pub struct Latest {
    pub chosen: Candidate,
    /// Whether newer snapshots were passed over.
    pub is_older: bool,
    /// The newest snapshot of each other job that has paths in the part asked for, which the chosen one lacks.
    pub others: Vec<Candidate>,
    /// The newest snapshot of each other series that saved the same paths, and may be the one that was meant: it has
    /// more of them, or comes from another machine.
    pub rivals: Vec<Candidate>,
    /// The newest snapshot from another place, if the chosen one's guest is saved from both in turn. Either may be a clone's.
    pub namesake: Option<Candidate>,
    /// A later snapshot of a stopped copy of the guest, whose backup overlapped the chosen one's.
    pub stopped_copy: Option<SnapshotId>,
    /// Each of several paths that is an empty folder in the chosen one, with the newest snapshot that has files there.
    pub fuller: Vec<(SnapshotPath, SnapshotId)>,
    /// See [`ChunkReader::going_on_from`].
    pub reader: ChunkReader,
}

/// How well a snapshot that has all the paths suits them. The first field counts most.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Fit {
    has_files: bool,
    /// See [`Wanted::is_guest`].
    is_right_kind: bool,
    covers: bool,
}

/// What a snapshot has at a path.
#[derive(PartialEq)]
enum Held {
    Nothing,
    /// It holds at most other empty folders, and markers for which the rest was left out.
    EmptyFolder,
    FullFolder,
    File,
}

impl Held {
    async fn at(Saved { tree, markers }: &Saved, path: &SnapshotPath) -> Result<Self> {
        let listing = match tree.kind_at(path).await? {
            None => return Ok(Self::Nothing),
            Some(Kind::Directory(listing)) => listing,
            Some(_) => return Ok(Self::File),
        };
        let mut walk = Walk::inside(tree, path.clone(), listing, Depth::Entries);
        let depth = path.components().count();
        while let Some(step) = walk.next().await? {
            // Damage counts as files, so that the reader gets to name it.
            match step {
                Step::Leave | Step::Entry(Entry { kind: Kind::Directory(_), .. }) => {}
                Step::Entry(entry) if markers.is_marker(&entry.name) => {}
                _ if walk.folder().components().skip(depth).any(|name| markers.is_marker(name)) => {}
                _ => return Ok(Self::FullFolder),
            }
        }
        Ok(Self::EmptyFolder)
    }

    fn has_files(&self) -> bool {
        matches!(self, Self::FullFolder | Self::File)
    }
}

/// Whether `other` may have files at one of the paths, and `own` none.
async fn fills_any(other: &Saved, own: &Saved, paths: Vec<SnapshotPath>) -> bool {
    let fills = async |path| {
        !Held::at(own, &path).await.is_ok_and(|held| held.has_files())
            && !Held::at(other, &path).await.is_ok_and(|held| !held.has_files())
    };
    stream::iter(paths).map(fills).buffer_unordered(PATHS_AT_ONCE).any(std::future::ready).await
}

impl Wanted<'_> {
    pub async fn find(
        &self,
        cluster: &Cluster,
        host: Option<String>,
        keys_of: impl Fn(&SnapshotRecord) -> Result<HostKeys>,
    ) -> Result<Latest> {
        let listed = cluster.ledger.snapshots(host.clone(), SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        // A restore needs the map, and shouldn't wait for the leader once more.
        let map = async { if self.is_for_restore { cluster.ledger.map().await.map(drop) } else { Ok(()) } };
        let (position, ()) = try_join(cluster.ledger.ask(cairn_ledger::queries::GetPosition), map).await?;
        let reader = ChunkReader::for_a_command(cluster, position);
        if self.is_for_restore {
            reader.begin_restore();
        }
        self.find_among(listed.into_iter().map(|(snapshot, _)| snapshot).collect(), reader, host, keys_of)
            .await
    }

    /// A snapshot that has files at the paths goes before a newer one that has empty folders. Then one that was given the
    /// paths, or folders above them, goes before a newer one that was given only something below them. If no snapshot has the paths this gives the newest, whose reader then says what it lacks.
    /// `listed` has the oldest first.
    pub async fn find_among(
        &self,
        listed: Vec<Snapshot>,
        reader: ChunkReader,
        host: Option<String>,
        keys_of: impl Fn(&SnapshotRecord) -> Result<HostKeys>,
    ) -> Result<Latest> {
        // Decoded one by one, since a record may be large, and the first is most often the one.
        let open = |snapshot: &Snapshot| self.open(snapshot, &keys_of).transpose();
        let candidates = || listed.iter().rev().filter_map(open);
        let mut older = candidates();
        let newest = older.next().ok_or_else(|| {
            let host = host.as_deref().unwrap_or("this host");
            match self.job {
                _ if let Some(at) = self.at => {
                    let (job, at) =
                        (self.job.map(|job| format!(" of the job {job:?}")), cairn_units::local_time(at));
                    error!(
                        NoSuchSnapshot,
                        "{host} has no snapshot{} from {at} or earlier",
                        job.unwrap_or_default()
                    )
                }
                Some(job) => {
                    error!(NoSuchSnapshot, "{host} has no snapshot of a job {job:?}; see `cairn job list`")
                }
                None => error!(NoSuchSnapshot, "{host} has no snapshot yet"),
            }
        })??;
        let tree_of = |candidate: &Candidate| {
            let (env, reader, root) = (reader.env().clone(), reader.clone(), candidate.details.root);
            let Omissions { skips_caches, markers, .. } =
                candidate.surroundings.omissions.clone().unwrap_or_default();
            let markers = Filter { skip_caches: skips_caches, markers, ..Filter::default() };
            Saved { tree: Tree { env, reader, keys: candidate.keys, root }, markers }
        };
        let (newest_id, mut best) = (newest.id, None::<(Fit, Candidate)>);
        for candidate in [newest.clone()].into_iter().chain(older.flatten()) {
            let paths = Vec::from_iter(self.paths.iter().map(|path| candidate.behind(path)));
            let covers = paths.iter().all(|path| candidate.covers(path));
            let is_right_kind = !(self.is_guest && candidate.is_of_files());
            let is_better = |fit| best.as_ref().is_none_or(|(best, _)| fit > *best);
            if !is_better(Fit { has_files: true, is_right_kind, covers })
                || self.paths.iter().chain(&paths).any(|path| candidate.has_emptied(path))
            {
                continue;
            }
            let tree = tree_of(&candidate);
            // A job that is asked for as a whole must have files too.
            let whole = (paths.is_empty() && self.job.is_some()).then(SnapshotPath::root);
            let held = match try_join_all(paths.iter().chain(&whole).map(|path| Held::at(&tree, path))).await
            {
                // Only a search for more than an empty folder has led this far back.
                Err(error)
                    if error.is(ErrorKind::Corrupt) && best.as_ref().is_some_and(|(best, _)| best.covers) =>
                {
                    continue;
                }
                Err(error)
                    if error.is(ErrorKind::Corrupt) && !paths.iter().all(|path| candidate.may_have(path)) =>
                {
                    continue;
                }
                // Its reader then says whether it is damaged, or has yet to come from a mirror.
                Err(error) if error.is(ErrorKind::Corrupt) => vec![Held::File],
                held => held?,
            };
            let fit = Fit {
                has_files: held.is_empty() || held.iter().any(Held::has_files),
                is_right_kind,
                // A folder of dumps says nothing of the host's folder of that name.
                covers: covers
                    && !(candidate.is_stream && whole.is_none() && held.contains(&Held::FullFolder)),
            };
            if !held.contains(&Held::Nothing) && is_better(fit) {
                best = Some((fit, candidate));
                if fit.has_files && fit.is_right_kind && fit.covers {
                    break;
                }
            }
        }
        let mut chosen = best.map_or(newest, |(_, candidate)| candidate);
        let (is_older, mut stopped_copy) = (chosen.id != newest_id, None);
        if let Some(running) = chosen.overlapped_running_guest(candidates().flatten()) {
            stopped_copy = Some(std::mem::replace(&mut chosen, running).id);
        }
        let namesake = chosen.namesake(candidates().flatten());
        let (mut seen, given, own_tree) =
            (HashSet::from([chosen.source]), Given::by(&chosen), tree_of(&chosen));
        let is_asked = |path: &SnapshotPath| {
            self.paths.is_empty() || self.paths.iter().any(|asked| asked.contains(path))
        };
        let gaps = chosen.surroundings.coverage.clone().unwrap_or_default().gaps;
        let (mut others, mut rivals) = (Vec::new(), Vec::new());
        for snapshot in listed.iter().rev() {
            let is_unseen = !seen.contains(&snapshot.record.source);
            let Some(Ok(other)) = is_unseen.then(|| open(snapshot)).flatten() else { continue };
            seen.insert(other.source);
            let asked = || parse(&other.details.paths).filter(is_asked);
            let is_apart = |path: SnapshotPath| other.is_stream != chosen.is_stream || !given.covers(path);
            // The chosen one was given a folder above these, but may have left them out.
            let its = Given::by(&other);
            let in_gaps = parse(&gaps).filter(|gap| is_asked(gap) && its.covers(gap.clone()));
            let doubtful = Vec::from_iter(asked().filter(|path| !given.0.contains(path)).chain(in_gaps));
            let has_more = asked().any(is_apart) || fills_any(&tree_of(&other), &own_tree, doubtful).await;
            if has_more {
                others.push(other);
                continue;
            }
            // Whatever else the chosen one lacks may just have been deleted.
            let omissions = &chosen.surroundings.omissions;
            let leaves_more_out = *omissions != Some(Omissions::default())
                && (omissions.is_none() || *omissions != other.surroundings.omissions);
            let shared = self.paths.iter().filter(|path| other.covers(path)).cloned().chain(asked());
            let (own, its_tree) = (&own_tree.tree, &tree_of(&other).tree);
            let lacks = async |path| lacks_any(own, its_tree, &path).await != Ok(false);
            let lacks = stream::iter(BTreeSet::from_iter(shared.filter(|_| leaves_more_out))).map(lacks);
            if self.may_mean(&other, &chosen, &given)
                || lacks.buffer_unordered(PATHS_AT_ONCE).any(std::future::ready).await
            {
                rivals.push(other);
            }
        }
        let mut fuller = Vec::new();
        for path in self.paths.iter().filter(|_| self.paths.len() > 1) {
            if Held::at(&own_tree, &chosen.behind(path)).await == Ok(Held::EmptyFolder) {
                for other in candidates().flatten() {
                    if Held::at(&tree_of(&other), &other.behind(path))
                        .await
                        .is_ok_and(|held| held.has_files())
                    {
                        fuller.push((path.clone(), other.id));
                        break;
                    }
                }
            }
        }
        Ok(Latest { is_older, namesake, stopped_copy, others, rivals, fuller, chosen, reader })
    }

    /// Whether `other` saved some of the paths, and is larger than `chosen` or comes from another machine.
    fn may_mean(&self, other: &Candidate, chosen: &Candidate, given: &Given) -> bool {
        let (its, own) = (&other.details, &chosen.details);
        let is_larger = (its.files > own.files || its.bytes > own.bytes)
            && parse(&its.paths).all(|path| given.covers(path));
        let is_elsewhere =
            !other.private.machine.is_empty() && other.private.machine != chosen.private.machine;
        let touches = |path: SnapshotPath| {
            self.paths.is_empty()
                || self.paths.iter().any(|asked| asked.contains(&path) || path.contains(asked))
        };
        (is_larger || is_elsewhere) && parse(&its.paths).any(touches)
    }

    /// `None` if it isn't of the job, series or time that is wanted.
    fn open(
        &self,
        snapshot: &Snapshot,
        keys_of: impl Fn(&SnapshotRecord) -> Result<HostKeys>,
    ) -> Result<Option<Candidate>> {
        let (record, keys) = (&snapshot.record, keys_of(&snapshot.record)?);
        let name = record.open_job(&keys)?;
        let is_wanted = self.job.is_none_or(|job| is_called(job, name.as_deref(), record.source))
            && self.series.is_none_or(|series| series == record.source)
            && self.at.is_none_or(|at| record.time <= at);
        is_wanted.then(|| Candidate::open(snapshot, keys)).transpose()
    }
}

impl Candidate {
    fn open(snapshot: &Snapshot, keys: HostKeys) -> Result<Self> {
        let (details, private) = snapshot.record.open_all(&keys)?;
        let is_single = details.files == 1 && details.paths.len() == 1;
        let is_piped =
            details.paths.iter().all(|path| names_a_descriptor(Path::new(OsStr::from_bytes(path))));
        let is_stream = is_piped || private.as_ref().map_or(is_single, |private| private.is_stream);
        let (private, public) = (private.unwrap_or_default(), snapshot.public());
        Ok(Self {
            id: snapshot.id,
            source: snapshot.record.source,
            time: snapshot.record.time,
            details,
            surroundings: private.surroundings.clone().unwrap_or_default(),
            private,
            is_complete: public.is_complete(),
            is_stream,
            place: public.place,
            writer: snapshot.record.writer,
            last_seen: public.comparison.map(|comparison| comparison.with).unwrap_or_default(),
            keys,
        })
    }

    /// Whether its backup was given this path, or a folder above it, perhaps through a symlink.
    pub fn covers(&self, path: &SnapshotPath) -> bool {
        self.given().any(|given| given.contains(path))
    }

    /// Those of its series, among `all`, that have a place and its guest's folder.
    fn of_same_guest(&self, all: impl Iterator<Item = Self>) -> impl Iterator<Item = (Place, Self)> {
        let same =
            all.filter(|other| other.source == self.source && other.details.paths == self.details.paths);
        same.filter_map(|other| Some((other.place?, other)))
    }

    /// The snapshot of a guest that ran at another site while this one's stopped copy was saved. `all` has the newest first.
    fn overlapped_running_guest(&self, all: impl Iterator<Item = Self>) -> Option<Self> {
        let own = self.place.filter(|_| self.private.is_of_stopped_guest)?;
        let mut unseen = self.of_same_guest(all).take_while(|(_, other)| other.writer > self.last_seen);
        let found =
            unseen.find(|(place, other)| place.site != own.site && !other.private.is_of_stopped_guest);
        found.map(|(_, other)| other)
    }

    /// See [`Latest::namesake`].
    fn namesake(&self, all: impl Iterator<Item = Self>) -> Option<Self> {
        let (own, mut last_seen) = (self.place?, self.last_seen);
        for (place, other) in self.of_same_guest(all) {
            if place.id != own.id {
                // If their backups overlap, only one of the places may have counted the turns.
                let alternates = own.alternates() || place.alternates() && other.writer > last_seen;
                return (alternates && self.time.since(other.time) <= Place::LONGEST_TURN).then_some(other);
            }
            last_seen = last_seen.min(other.last_seen);
        }
        None
    }

    /// Only a walk of the host's folders records what it left out.
    fn is_of_files(&self) -> bool {
        self.surroundings.omissions.is_some() || self.surroundings.coverage.is_some()
    }

    /// Whether it [covers](Self::covers) the path, or was given something below it.
    fn may_have(&self, path: &SnapshotPath) -> bool {
        self.given().any(|given| given.contains(path) || path.contains(&given))
    }

    fn given(&self) -> impl Iterator<Item = SnapshotPath> {
        let real = self.surroundings.links.iter().filter_map(|link| SnapshotPath::parse(&link.real).ok());
        parse(&self.details.paths).chain(real)
    }

    /// Where the files of `path` are saved, which is elsewhere for a symlink that was named.
    fn behind(&self, path: &SnapshotPath) -> SnapshotPath {
        path.behind(&links_of(&self.surroundings)).unwrap_or_else(|| path.clone())
    }

    fn has_emptied(&self, path: &SnapshotPath) -> bool {
        parse(&self.private.emptied).any(|emptied| emptied.contains(path))
    }
}

/// The paths that a backup was given. There may be tens of thousands.
struct Given(HashSet<SnapshotPath>);

impl Given {
    fn by(candidate: &Candidate) -> Self {
        Self(candidate.given().collect())
    }

    fn covers(&self, mut path: SnapshotPath) -> bool {
        while !self.0.contains(&path) && path != SnapshotPath::root() {
            path.pop();
        }
        self.0.contains(&path)
    }
}

fn parse(paths: &[Vec<u8>]) -> impl Iterator<Item = SnapshotPath> {
    paths.iter().filter_map(|path| SnapshotPath::parse(path).ok())
}
