//! A manifest names all that a mirror holds after one push. It is written last, so the mirror is whole at every moment.
//!
//! Manifests are numbered from 1 without a gap and never removed, so the newest is found without trusting a listing, and
//! a push that was overtaken can never commit. The long lists lie in the *catalogue*. Both are stored twice.
//!
//! # Rule 37: A mirror's objects never change
//!
//! A manifest is written only if its number is free. An object is removed only if it was written for a manifest that
//! has been committed, and neither the newest manifest nor the one before names it. A listing only says where to look.
//! No manifest names the mirror's id, the notes of revocations and of the object lock, or the reserve that lets a full mirror commit.
//! Only a purge of a mirror that takes no write at all removes packs before a manifest has dropped them, once their delay is over.
//!
//! An object that can't be read counts as damaged only if it keeps failing while another can be read. A reader that
//! misses a chunk searches the packs that the index is noted to lack.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use cairn_core::{
    Context, Epoch, Error, ErrorKind, GroupId, HostId, IdRange, LedgerId, Level, ObjectId, ObjectRef,
    Position, Result, SegmentRef, Timestamp, WriterId, ensure, envelope::Envelope, error,
};
use cairn_env::wire;
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{Remnant, Snapshot, Uploaders};
use futures::{
    Stream, StreamExt, TryStreamExt,
    future::{Either, select, try_join, try_join_all},
    stream,
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::time::sleep;

use crate::{
    Kind, Name, Site,
    name::{LAST_MANIFEST, new_id},
};

const MANIFEST: Envelope = Envelope { name: "mirror manifest", magic: *b"CRMM", version: 1 };
const PART: Envelope = Envelope { name: "mirror catalogue", magic: *b"CRMC", version: 1 };
/// About how much of a list a reader holds at once.
const PART_BYTES: usize = 2 << 20;
/// At most what a part takes besides its rows.
const PART_OVERHEAD: usize = Envelope::OVERHEAD + 8;
const PARTS_AT_ONCE: usize = 4;
/// A rotten object may take minutes to fail, so its spare is asked for after this long.
const HEAD_START: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub number: u32,
    /// Only this ledger and its successors may push to the mirror.
    pub ledger: LedgerId,
    pub last_writer: WriterId,
    /// The highest level that any host may have written.
    pub client_level: Level,
    /// The time at the remnant's age, by the clock that the rows are dated by.
    pub time: Timestamp,
    /// How long the mirror keeps what the cluster has let go of.
    pub delay: Duration,
    /// Each layer covers all ids, with segments that are in order. The largest comes first.
    pub index: Vec<Vec<SegmentRef>>,
    /// Of [`SnapshotRow`]s.
    pub snapshots: Vec<Part>,
    /// Of [`PackRow`]s, by id.
    pub packs: Vec<Part>,
    /// Of the bytes of a [`Remnant`], which knows the hosts. Its last part is short, and any after that hold the [`Uploaders`].
    pub remnant: Vec<Part>,
}

/// Some rows of a list, in two objects.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub copies: [ObjectId; 2],
    pub len: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SnapshotRow {
    pub record: SnapshotRecord,
    pub host: HostId,
    pub bytes: u64,
    /// When a push first found that the cluster no longer lists it.
    pub forgotten: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackRow {
    pub id: ObjectId,
    pub len: u32,
    pub condition: Condition,
    /// Since when only forgotten snapshots may need it.
    pub unneeded: Option<Timestamp>,
}

/// A push sends again whatever is needed of a pack that isn't sound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    Sound,
    /// Most of it is garbage.
    Sparse,
    /// It is missing, or fails its hash.
    Damaged,
}

impl From<SnapshotRow> for Snapshot {
    /// For readers. What only a ledger knows is left empty.
    fn from(SnapshotRow { record, host, bytes, .. }: SnapshotRow) -> Self {
        let (object, committed) =
            (ObjectRef { id: ObjectId(0), group: GroupId(0), len: 0 }, Position(record.writer.0));
        Self {
            id: record.id(),
            host,
            record,
            object,
            committed,
            checked_loss: Epoch(0),
            bytes,
            former_of: None,
        }
    }
}

impl PackRow {
    pub fn new(id: ObjectId, len: u32) -> Self {
        Self { id, len, condition: Condition::Sound, unneeded: None }
    }

    pub fn name(&self) -> Name {
        Name::Object(Kind::Pack, self.id)
    }

    pub(crate) fn object(&self) -> ObjectRef {
        ObjectRef { id: self.id, group: GroupId(0), len: self.len }
    }
}

impl Manifest {
    pub fn encode(&self) -> Vec<u8> {
        MANIFEST.encode(self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let manifest: Self = MANIFEST.decode(bytes)?;
        let is_sound = |layer: &Vec<SegmentRef>| {
            layer.iter().all(|segment| segment.range.is_valid())
                && layer.is_sorted_by(|a, b| {
                    a.range == b.range || a.range.prefixes().end() < b.range.prefixes().start()
                })
        };
        ensure!(
            manifest.index.iter().all(is_sound),
            Corrupt,
            "the mirror's manifest lists a malformed index"
        );
        Ok(manifest)
    }

    /// The parts of the remnant itself, and those of the uploaders, which only a push and a fill need.
    fn split_remnant(&self) -> (&[Part], &[Part]) {
        let short = self.remnant.iter().position(|part| (part.len as usize) < PART_BYTES);
        self.remnant.split_at(short.map_or(self.remnant.len(), |last| last + 1))
    }

    pub fn names(number: u32) -> [Name; 2] {
        [false, true].map(|is_copy| Name::Manifest { number, is_copy })
    }

    /// Its segments and its catalogue.
    pub fn objects(&self) -> impl Iterator<Item = (Kind, ObjectId, u32)> + Send {
        let segments =
            self.index.iter().flatten().map(|segment| (Kind::Segment, segment.object.id, segment.object.len));
        let parts = self.snapshots.iter().chain(&self.packs).chain(&self.remnant);
        let parts: Vec<_> =
            parts.flat_map(|part| part.copies.map(|id| (Kind::Catalogue, id, part.len))).collect();
        segments.collect::<Vec<_>>().into_iter().chain(parts)
    }
}

/// The segments of a layer that overlap `range`.
pub(crate) fn overlapping(layer: &[SegmentRef], range: IdRange) -> &[SegmentRef] {
    let ids = range.prefixes();
    let rest = &layer[layer.partition_point(|segment| segment.range.prefixes().end() < ids.start())..];
    &rest[..rest.partition_point(|segment| segment.range.prefixes().start() <= ids.end())]
}

impl Part {
    pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<Vec<T>> {
        PART.decode(bytes)
    }
}

/// Whether the object will never be read again, as opposed to not just now.
pub(crate) fn is_damage(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::NotFound | ErrorKind::Corrupt)
}

/// What either of two copies gives. It is missing, or damaged, only if both are.
async fn either_copy<T>(
    first: impl Future<Output = Result<T>>,
    spare: impl Future<Output = Result<T>>,
    head_start: Duration,
) -> Result<T> {
    let (mut first, spare) = (pin!(first), pin!(spare));
    let (failure, other) = match select(first.as_mut(), pin!(sleep(head_start))).await {
        Either::Left((Ok(found), _)) => return Ok(found),
        Either::Left((Err(failure), _)) => (failure, spare.await),
        Either::Right(_) => match select(first, spare).await {
            Either::Left((Ok(found), _)) | Either::Right((Ok(found), _)) => return Ok(found),
            Either::Left((Err(failure), spare)) => (failure, spare.await),
            Either::Right((Err(failure), first)) => (failure, first.await),
        },
    };
    let doubt = |error: &Error| (!is_damage(error), !error.is(ErrorKind::NotFound));
    other.map_err(|other| std::cmp::max_by_key(failure, other, doubt))
}

impl Site {
    /// `None` if nothing has been pushed here.
    pub async fn newest(&self) -> Result<Option<Manifest>> {
        let listed = self.list_all(Name::MANIFESTS).await;
        let listed = listed.context(|| format!("can't reach the mirror at {}", self.address))?;
        let mut listed: Vec<_> = listed.into_iter().map(Name::manifest).collect();
        listed.sort_unstable();
        listed.dedup();
        for first in listed.into_iter().rev().chain([1]) {
            if let Some(newest) = self.newest_from(first).await? {
                return Ok(Some(newest));
            }
        }
        Ok(None)
    }

    /// `None` if there is neither manifest `first` nor the next.
    pub(crate) async fn newest_from(&self, first: u32) -> Result<Option<Manifest>> {
        let exists = async |number| {
            let [original, copy] = Manifest::names(number).map(|name| self.len_if_there(name));
            match either_copy(original, copy, Duration::ZERO).await {
                Err(error) if error.is(ErrorKind::NotFound) => Ok(false),
                found => found.map(|_| true),
            }
        };
        let (mut number, (mut is_there, mut has_next)) =
            (first, try_join(exists(first), exists(first + 1)).await?);
        while has_next && number < LAST_MANIFEST {
            number += 1;
            (is_there, has_next) = (true, exists(number + 1).await?);
        }
        if is_there { self.manifest(number).await.map(Some) } else { Ok(None) }
    }

    async fn len_if_there(&self, name: Name) -> Result<u32> {
        self.len(name).await?.ok_or_else(|| error!(NotFound, "{name} is missing"))
    }

    pub(crate) async fn manifest(&self, number: u32) -> Result<Manifest> {
        let read = async |name| {
            let manifest = Manifest::decode(&self.read(name, self.len_if_there(name).await?).await?)?;
            ensure!(manifest.number == number, Corrupt, "{name} is another manifest");
            Ok(manifest)
        };
        let [original, copy] = Manifest::names(number);
        match either_copy(read(original), read(copy), HEAD_START).await {
            Err(error) if is_damage(&error) => Err(error).context(|| {
                format!("{original} and its copy are both damaged; move them away to use the push before")
            }),
            read => read,
        }
    }

    /// The first write is the commit. It fails as `Stale` if another push has taken the number.
    pub(crate) async fn commit(&self, manifest: &Manifest) -> Result<()> {
        for name in Manifest::names(manifest.number) {
            self.create(name, vec![manifest.encode().into()]).await?;
            self.env.step("mirror.committed").await;
        }
        Ok(())
    }

    /// A list, part by part.
    pub fn rows<T: DeserializeOwned + Send + 'static>(
        &self,
        parts: &[Part],
    ) -> impl Stream<Item = Result<Vec<T>>> + Send + Unpin + use<T> {
        let site = self.clone();
        let read = move |Part { copies, len }| {
            let site = site.clone();
            site.env.clone().spawn(async move {
                let [first, spare] = copies.map(|id| site.read(Name::Object(Kind::Catalogue, id), len));
                Part::decode(&either_copy(first, spare, HEAD_START).await?)
            })
        };
        stream::iter(parts.to_vec()).map(read).buffered(PARTS_AT_ONCE)
    }

    /// `weigh` gives about the bytes of a row.
    pub(crate) async fn write_rows<T: Serialize>(
        &self,
        manifest: u32,
        mut rows: &[T],
        weigh: fn(&T) -> usize,
    ) -> Result<Vec<Part>> {
        let mut parts = Vec::new();
        while !rows.is_empty() {
            let mut bytes = 0;
            let count = rows
                .iter()
                .take_while(|row| {
                    let before = bytes;
                    bytes += weigh(row);
                    before < PART_BYTES
                })
                .count();
            let body = Bytes::from(PART.encode(&rows[..count]));
            let copies = [(); 2].map(|()| new_id(manifest, self.env.random()));
            try_join_all(copies.map(|id| self.create(Name::Object(Kind::Catalogue, id), vec![body.clone()])))
                .await?;
            parts.push(Part { copies, len: body.len() as u32 });
            rows = &rows[count..];
        }
        Ok(parts)
    }

    pub async fn remnant(&self, manifest: &Manifest) -> Result<Remnant> {
        wire::decode(
            &self.rows::<u8>(manifest.split_remnant().0).try_concat().await?,
            "the mirror's list of hosts",
        )
    }

    /// Only the hosts' usage rests on them, so their loss stops nothing.
    pub(crate) async fn uploaders(&self, manifest: &Manifest) -> Result<Uploaders> {
        match self.rows::<u8>(manifest.split_remnant().1).try_concat().await {
            Ok(bytes) if bytes.is_empty() => Ok(Uploaders::new()),
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "the mirror no longer knows who uploaded its older chunks");
                Ok(Uploaders::new())
            }
            bytes => wire::decode(&bytes?, "the mirror's list of uploaders"),
        }
    }

    /// An earlier release reads all the parts, and ignores what follows the remnant.
    pub(crate) async fn write_remnant(
        &self,
        manifest: u32,
        remnant: &Remnant,
        uploaders: &Uploaders,
    ) -> Result<Vec<Part>> {
        let mut bytes = wire::encode(remnant);
        while !(1..PART_BYTES - PART_OVERHEAD).contains(&(bytes.len() % PART_BYTES)) {
            bytes.push(0);
        }
        let mut parts = self.write_rows(manifest, &bytes, |_| 1).await?;
        if !uploaders.is_empty() {
            parts.extend(self.write_rows(manifest, &wire::encode(uploaders), |_| 1).await?);
        }
        Ok(parts)
    }

    /// The positions of the notes of revocations, in order.
    pub(crate) async fn revocations(&self) -> Result<Vec<Position>> {
        let position = |name| if let Name::Revocation(at) = name { Some(at) } else { None };
        let mut positions =
            Vec::from_iter(self.list_all(Name::REVOCATIONS).await?.into_iter().filter_map(position));
        positions.sort_unstable();
        Ok(positions)
    }

    /// `None` if a push has removed it.
    pub(crate) async fn note(&self, position: Position) -> Result<Option<Remnant>> {
        let name = Name::Revocation(position);
        let Some(len) = self.len(name).await? else { return Ok(None) };
        let advice = || format!("{name} says who was revoked last; to go on without it, move it away");
        wire::decode(&self.read(name, len).await.context(advice)?, "the mirror's list of hosts").map(Some)
    }

    /// The manifest's remnant, or a later one that a revocation has left.
    pub async fn latest_remnant(&self, manifest: &Manifest) -> Result<Remnant> {
        self.latest_remnant_for(None, manifest).await
    }

    /// The same without the notes of an heir, which would hide what it has yet to take over.
    pub(crate) async fn latest_remnant_for(
        &self,
        heir: Option<LedgerId>,
        manifest: &Manifest,
    ) -> Result<Remnant> {
        let (pushed, noted) = try_join(self.remnant(manifest), self.revocations()).await?;
        for position in noted.into_iter().rev().take_while(|&position| position > pushed.position) {
            let Some(note) = self.note(position).await? else { continue };
            let is_in_line =
                note.map.ledger == manifest.ledger || note.predecessors.contains(&manifest.ledger);
            if is_in_line && Some(note.map.ledger) != heir {
                return Ok(note);
            }
        }
        Ok(pushed)
    }
}

#[test]
fn golden_bytes() {
    let part = Part { copies: [ObjectId(1), ObjectId(2)], len: 3 };
    let manifest =
        Manifest { number: 7, delay: Duration::from_secs(9), packs: vec![part], ..Manifest::default() };
    let row = PackRow {
        condition: Condition::Sparse,
        unneeded: Some(Timestamp(5)),
        ..PackRow::new(ObjectId(1), 2)
    };
    let body = |bytes: Vec<u8>| bytes[..bytes.len() - 4].to_vec();
    assert_eq!(body(manifest.encode()), *b"CRMM\x01\x07\0\0\x01\0\x09\0\0\0\x01\x01\x02\x03\0");
    assert_eq!(body(PART.encode(&[row][..])), *b"CRMC\x01\x01\x01\x02\x01\x01\x05");
}
