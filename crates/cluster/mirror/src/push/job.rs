//! A node's share of a push, and the steps that read and write the mirror's index.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32},
    },
};

use cairn_core::{Entry, IdRange, ObjectId, Result, SegmentRef, WriterId, ensure, error};
use cairn_env::sorter::Sorter;
use cairn_index::portable;
use cairn_ledger::waits::Purpose;
use cairn_mark::{FlatEntry, Job, Methods, Saved, Scratch, Share, Step, methods};
use cairn_reader::ChunkReader;
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use super::{reach::try_writing, send::Errand};
use crate::{
    Access, Address, Buckets, Condition, Kind, Mirror, Name, PackRow, Site,
    index::{Index, entry_of},
    manifest::{is_damage, overlapping},
    name::{new_id, written_for},
    site::SHORT_TAIL_BYTES,
};

const HEADERS_AT_ONCE: usize = 32;
/// Each may take 60 MB while it is decoded.
pub const SEGMENTS_AT_ONCE: usize = 4;

pub struct Pushing {
    pub(super) connection: OnceLock<Connection>,
    /// The packs that the mirror had, by id.
    pub(super) table: OnceLock<Vec<Tally>>,
    pub(super) terms: OnceLock<Terms>,
    /// Some marked chunk has no copy that is known to be good.
    pub(super) has_gaps: AtomicBool,
    /// The mirror's entries for this node's ids.
    pub(super) held: RwLock<Sorter<FlatEntry>>,
    /// The entries that no segment has yet.
    fresh: Mutex<Sorter<FlatEntry>>,
    pub(super) errands: Mutex<Sorter<Errand>>,
}

pub(super) struct Connection {
    pub site: Site,
    pub index: Index,
    pub manifest: u32,
    committed: OnceCell<(Arc<Mirror>, ChunkReader)>,
}

impl Connection {
    /// The mirror as the last push left it. Most pushes never open that.
    pub async fn committed(&self) -> Result<&(Arc<Mirror>, ChunkReader)> {
        let open =
            async || Mirror::open(self.site.clone()).await.map(|mirror| (mirror.clone(), mirror.reader()));
        self.committed.get_or_try_init(open).await
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Terms {
    /// If not, the mirror must make do with the copies that it has.
    pub sends: bool,
    /// The collector of a round that is under way. Its copies stand beside their originals.
    pub copying_since: Option<WriterId>,
    /// From this writer on, a node's copy may be of an upload that no push has seen.
    pub unseen_since: Option<WriterId>,
    /// Every snapshot that stays has been marked, so no other chunk is of use.
    #[serde(default)]
    pub marks_all: bool,
}

pub(super) struct Tally {
    pub pack: ObjectId,
    pub condition: Condition,
    pub needed_bytes: AtomicU32,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Records {
    /// Found in the headers of packs that were there before.
    found: Vec<Entry>,
    pub(super) sent: Vec<Entry>,
    pub(super) errands: Vec<Errand>,
}

impl Job for Pushing {
    /// A worker of 0.3.0 would drop what this release keeps, so the two never share a run. The other names stay, so that
    /// a worker which was upgraded during a run can say that it has lost its share.
    const METHODS: Methods = Methods { enlist: "mirroring.enlist", ..methods!("mirror") };
    const RECALLS_TREES: bool = false;
    const PURPOSE: fn(&'static str) -> Purpose = Purpose::Mirror;
    type Records = Records;

    fn new(scratch: &Scratch) -> Self {
        Self {
            connection: OnceLock::new(),
            table: OnceLock::new(),
            terms: OnceLock::new(),
            has_gaps: false.into(),
            held: scratch.set("held").into(),
            fresh: scratch.set("fresh").into(),
            errands: scratch.set("errands").into(),
        }
    }

    fn take_in(&self, Records { found, sent, errands }: Records) -> Result<()> {
        // The comparison reads `held` while errands arrive, and mustn't hold those up.
        if !found.is_empty() {
            self.held.write().add(&flatten(&found))?;
        }
        self.fresh.lock().add(&flatten(&[found, sent].concat()))?;
        self.errands.lock().add(&errands)
    }

    fn for_each_set(&self, mut act: impl FnMut(&mut dyn Saved) -> Result<()>) -> Result<()> {
        act(&mut *self.held.write())?;
        act(&mut *self.fresh.lock())?;
        act(&mut *self.errands.lock())
    }

    fn spare_reader(&self) -> BoxFuture<'_, Option<ChunkReader>> {
        Box::pin(async move { self.connection().committed().await.ok().map(|(_, reader)| reader.clone()) })
    }
}

fn flatten(entries: &[Entry]) -> Vec<FlatEntry> {
    entries.iter().map(FlatEntry::from).collect()
}

impl Pushing {
    pub(super) fn connection(&self) -> &Connection {
        self.connection.get().expect("connecting is a push's first step")
    }

    pub(super) fn tally_of(&self, pack: ObjectId) -> Option<&Tally> {
        let table = self.table.get().expect("the table comes before any use of the index");
        table.binary_search_by_key(&pack, |tally| tally.pack).ok().map(|at| &table[at])
    }

    /// The entries of these layers in `range`, but for those of packs that the mirror has dropped.
    async fn read_layers(&self, layers: &[Vec<SegmentRef>], range: IdRange) -> Result<Vec<Entry>> {
        let Connection { site, index, .. } = self.connection();
        let read = async |segment: SegmentRef| match index.read(segment, range).await {
            Err(error) if is_damage(&error) => {
                site.suspect(Kind::Segment, segment.object.id).await?;
                Err(error!(Stale, "{error}; the next attempt rebuilds it"))
            }
            read => read,
        };
        let reads: Vec<_> =
            layers.iter().flat_map(|layer| overlapping(layer, range)).copied().map(read).collect();
        let mut entries: Vec<_> = stream::iter(reads).buffer_unordered(SEGMENTS_AT_ONCE).try_concat().await?;
        entries.retain(|entry| self.tally_of(entry.place.pack.id).is_some());
        Ok(entries)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Connect {
    pub address: Address,
    pub access: Option<Access>,
    /// The leader has just written it.
    pub probe: ObjectId,
    /// For each node.
    pub bytes_per_second: Option<u64>,
}

impl Step<Pushing> for Connect {
    const NAME: &'static str = "reach the mirror";
    /// The worker's own probe.
    type Report = ObjectId;

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<ObjectId> {
        let buckets: Arc<dyn Buckets> = share.equipment::<Arc<dyn Buckets>>().clone();
        let not_shared = || {
            error!(
                Invalid,
                "{} isn't the same place on every node; mount one folder there on all of them", self.address
            )
        };
        let site = Site::open(&share.cluster.env, buckets, &self.address, self.access, false).await;
        let site = site.map_err(|error| if is_damage(&error) { not_shared() } else { error })?;
        let probe = Name::Object(Kind::Probe, self.probe);
        site.len(probe).await?.ok_or_else(not_shared)?;
        // It is then the first witness.
        site.touch(probe).await?;
        let own_probe = try_writing(&site, probe.manifest()).await?;
        let (site, manifest) = (site.limited(self.bytes_per_second), written_for(self.probe));
        let (index, committed) = (Index::new(site.clone()), OnceCell::new());
        share.job.connection.get_or_init(|| Connection { site, index, manifest, committed });
        Ok(own_probe)
    }
}

/// Takes the entries in some ranges from the packs' own headers.
#[derive(Serialize, Deserialize)]
pub struct ReadHeaders(pub Vec<PackRow>, pub Vec<IdRange>);

#[derive(Default, Serialize, Deserialize)]
pub struct Headers {
    /// The packs that are missing, or whose headers are wrong.
    pub damaged: BTreeSet<ObjectId>,
    /// Those whose reads kept failing, which proves nothing about them.
    pub failing: BTreeSet<ObjectId>,
    /// How many entries the others gave.
    pub entries: u64,
}

impl Step<Pushing> for ReadHeaders {
    const NAME: &'static str = "read the headers of the mirror's packs";
    type Report = Headers;

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<Self::Report> {
        let (Self(mut packs, ranges), site) = (self, &share.job.connection().site);
        packs.retain(|pack| share.is_worker(share.roster().keeper(pack.id)));
        let read = |pack: PackRow| async move {
            (pack, site.read_pack_header(pack.object(), SHORT_TAIL_BYTES).await)
        };
        let mut headers =
            stream::iter(packs).map(read).buffer_unordered(HEADERS_AT_ONCE).ready_chunks(HEADERS_AT_ONCE);
        let mut report = Headers::default();
        while let Some(lot) = headers.next().await {
            let mut found = Vec::new();
            for (pack, header) in lot {
                match header {
                    Err(error) if is_damage(&error) && site.patience.has_only_failed(pack.name()) => {
                        report.failing.insert(pack.id);
                    }
                    Err(error) if is_damage(&error) => _ = report.damaged.insert(pack.id),
                    header => found.extend(header?.into_iter().map(entry_of)),
                }
            }
            found.retain(|entry| ranges.iter().any(|range| range.contains(&entry.chunk)));
            report.entries += found.len() as u64;
            let routing = share.route(move |share, parcels| {
                found.iter().for_each(|entry| {
                    parcels[share.roster().owner(entry.chunk.prefix())].job.found.push(*entry)
                });
                Ok(())
            });
            routing.await?;
        }
        Ok(report)
    }
}

/// Takes in the mirror's packs and index. Its report is how many entries are still in use.
#[derive(Serialize, Deserialize)]
pub struct Load {
    pub packs: Vec<(ObjectId, Condition)>,
    pub layers: Vec<Vec<SegmentRef>>,
    /// So narrow a range has at most a segment's worth of entries.
    pub bits: u8,
    pub terms: Terms,
}

impl Step<Pushing> for Load {
    const NAME: &'static str = "read the mirror's index";
    type Report = u64;

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<u64> {
        let tally = |(pack, condition)| Tally { pack, condition, needed_bytes: 0.into() };
        share.job.table.get_or_init(|| self.packs.into_iter().map(tally).collect());
        share.job.terms.get_or_init(|| self.terms);
        let mut count = 0;
        for range in share.own_ranges(self.bits) {
            let entries = share.pace.run(share.job.read_layers(&self.layers, range)).await?;
            count += entries.len() as u64;
            share.compute(move |share| share.job.held.write().add(&flatten(&entries))).await?;
        }
        share
            .compute(|share| {
                share.job.held.write().sort();
                Ok(())
            })
            .await?;
        Ok(count)
    }
}

/// Writes a layer of the index, from the fresh entries and these layers.
#[derive(Serialize, Deserialize)]
pub struct WriteLayer {
    pub merged: Vec<Vec<SegmentRef>>,
    pub bits: u8,
}

impl Step<Pushing> for WriteLayer {
    const NAME: &'static str = "write the mirror's index";
    type Report = Vec<SegmentRef>;

    async fn run(self, share: Arc<Share<Pushing>>) -> Result<Vec<SegmentRef>> {
        let (&Connection { ref site, manifest, .. }, mut written) = (share.job.connection(), Vec::new());
        ensure!(self.bits <= IdRange::MAX_BITS, Invalid, "no range has {} bits", self.bits);
        for range in share.own_ranges(self.bits) {
            let mut entries = share.pace.run(share.job.read_layers(&self.merged, range)).await?;
            let encoding = share.compute(move |share| {
                let (mut fresh, ids) = (share.job.fresh.lock(), range.prefixes());
                fresh.sort();
                entries.extend(fresh.between(*ids.start(), *ids.end())?.into_iter().map(Entry::from));
                Ok(portable::encode(entries, range, || new_id(manifest, share.cluster.env.random())))
            });
            for (segment, parts) in encoding.await? {
                site.create(Name::Object(Kind::Segment, segment.object.id), parts).await?;
                written.push(segment);
            }
        }
        Ok(written)
    }
}

#[test]
fn a_push_of_the_last_release_enlists_no_worker_but_can_ask_after_its_share() {
    let Methods { enlist, probe, deliver, send_ahead, perform, .. } = Pushing::METHODS;
    assert_ne!(enlist, "mirror.enlist");
    assert_eq!(
        [probe, deliver, send_ahead, perform],
        ["mirror.probe", "mirror.deliver", "mirror.send_ahead", "mirror.perform"]
    );
}
