//! Examines each pack once, against all that the index says of it.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
};

use bytes::Bytes;
use cairn_client::ChunkReader;
use cairn_core::{Error, ErrorKind, HostId, IdRange, ObjectId, ObjectRef, Result, error};
use cairn_env::sorter::Sorter;
use cairn_format::{keys::HostKeys, pack::Listed};
use cairn_index::Union;
use cairn_ledger::PackCondition;
use cairn_store_client::{Objects, Redundancy, messages::Parity};
use futures::{StreamExt, future::try_join, stream};
use parking_lot::Mutex;

use super::{
    context::{Check, KeyNumber},
    damage::{Gaps, Unkept},
    records::{Need, Sets, StoredCopy, fingerprint, pages},
    report::Report,
};

/// Enough to hide round trips. The reader bounds the bytes.
const PACKS_AT_ONCE: usize = 64;

/// What is wrong with a pack, unless it has been retired meanwhile.
pub struct Fault {
    pub pack: ObjectId,
    pub error: Error,
    /// Its bytes were read, and are wrong. Bytes that can't be read may come back, as after a disk's outage.
    pub is_wrong: bool,
    /// One for each lie found in it, with the host that the header credits that chunk to, if it lists it.
    pub origins: Vec<Option<HostId>>,
}

/// A copy that doesn't open, which may as well be the fault of the tree that names it.
pub struct Suspect {
    need: Need,
    fault: Fault,
}

/// Adds to `faults` the suspects whose chunks could be read: a good copy proves that the name is right.
pub fn convict(suspects: Vec<Suspect>, gaps: &mut Gaps, faults: &mut Vec<Fault>) -> Result<()> {
    let names =
        || suspects.iter().filter_map(|suspect| suspect.need.reference()).map(|name| fingerprint(&name));
    let missing: HashSet<_> =
        gaps.missing.among(names())?.into_iter().chain(gaps.silent.among(names())?).collect();
    let has_good_copy =
        |need: Need| need.reference().is_some_and(|name| !missing.contains(&fingerprint(&name)));
    for Suspect { fault, .. } in suspects.into_iter().filter(|suspect| has_good_copy(suspect.need)) {
        match faults.iter_mut().find(|known| known.pack == fault.pack) {
            Some(known) if known.origins.is_empty() => *known = fault,
            Some(known) => known.origins.extend(fault.origins),
            None => faults.push(fault),
        }
    }
    Ok(())
}

#[derive(Default)]
struct Findings {
    error: Option<Error>,
    is_wrong: bool,
    origins: Vec<Option<HostId>>,
    doubts: Vec<Need>,
    suspects: Vec<Suspect>,
    bytes_read: u64,
}

/// Turns `needs` into `doubts`.
pub async fn examine(
    check: &Check<'_>,
    sets: &mut Sets,
    unkept: &mut Unkept,
    report: &mut Report,
) -> Result<(Vec<Fault>, Vec<Suspect>)> {
    report.chunks = locate_needs(check, sets, unkept).await?;
    if check.scope.reads_index {
        // An attempt starts from the beginning, and the set drops what it is given twice.
        let copies = Mutex::new(&mut sets.copies);
        match check.reader.patiently(|| add_index(check, &copies)).await {
            Ok(added) => added?,
            Err(error) => report.index_error = Some(error),
        }
    }
    let (env, objects) = (&check.cluster.env, &check.cluster.objects);
    let (mut faults, mut suspects) = (Vec::new(), Vec::new());
    for page in pages(&mut sets.copies) {
        let page = page?;
        let is_drawn =
            |copies: &&[StoredCopy]| check.scope.draws(copies[0].pack().id, check.options.read_share);
        let (drawn, others): (Vec<_>, Vec<_>) =
            page.chunk_by(|a, b| a.pack() == b.pack()).partition(is_drawn);
        let count = async |packs: &[&[StoredCopy]], verify| {
            objects
                .count_shards(&packs.iter().map(|copies| copies[0].pack()).collect::<Vec<_>>(), verify)
                .await
        };
        let (drawn_shards, other_shards) = try_join(count(&drawn, true), count(&others, false)).await?;
        let packs = drawn.iter().chain(&others).zip(drawn_shards.into_iter().chain(other_shards));
        let mut examined = stream::iter(packs.enumerate())
            .map(|(number, (copies, shards))| {
                let (reader, keys, objects) = (check.reader.clone(), check.keys.clone(), objects.clone());
                let exam = Exam {
                    objects,
                    reader,
                    keys,
                    copies: copies.to_vec(),
                    shards,
                    reads: number < drawn.len(),
                    is_left_to_nodes: check.scope.leaves(copies[0].pack().id)
                        && copies.iter().all(|copy| copy.need.reference().is_none()),
                };
                let pack = copies[0].pack().id;
                env.spawn(async move { (pack, exam.run().await) })
            })
            .buffered(PACKS_AT_ONCE);
        while let Some((pack, (shards, findings))) = examined.next().await {
            let is_counted = !check.scope.leaves(pack);
            report.packs += u64::from(is_counted);
            report.bytes_read += findings.bytes_read;
            // The nodes' inspection has counted missing shards, but reads too little to meet rot.
            let is_degraded = if is_counted { !shards.is_complete() } else { shards.rotten > 0 };
            report.degraded_packs += u64::from(is_degraded && shards.is_readable());
            sets.doubts.add(&findings.doubts)?;
            suspects.extend(findings.suspects);
            faults.extend(findings.error.map(|error| Fault {
                pack,
                error,
                is_wrong: findings.is_wrong,
                origins: findings.origins,
            }));
        }
    }
    Ok((faults, suspects))
}

/// Asks for each needed chunk as a restore would, and returns how many there are.
async fn locate_needs(check: &Check<'_>, sets: &mut Sets, unkept: &mut Unkept) -> Result<u64> {
    let (packs, mut count) = (&check.view.packs, 0);
    for page in pages(&mut sets.needs) {
        let needs = page?;
        let ids: Vec<_> = needs.iter().map(Need::id).collect();
        let located =
            check.reader.patiently(|| check.cluster.index.locate(check.view.position, &ids)).await?;
        for (&need, mut places) in needs.iter().zip(located) {
            let lost = Vec::from_iter(places.extract_if(.., |place| packs.lost().contains(&place.pack.id)));
            if places.is_empty() {
                sets.doubts.add(&[need])?;
                if let Some(reference) = need.reference().filter(|_| !lost.is_empty()) {
                    unkept.note(&reference, lost.iter().map(|place| place.pack.id))?;
                }
                let rejected = lost.iter().find(|place| check.rejected.contains(&place.pack.id));
                sets.rejected.add(rejected.map(|&place| StoredCopy::new(need, place)).as_slice())?;
            }
            let Check { scope, options, .. } = check;
            places.retain(|place| {
                !scope.leaves(place.pack.id) || scope.draws(place.pack.id, options.read_share)
            });
            places.into_iter().try_for_each(|place| sets.copies.add(&[StoredCopy::new(need, place)]))?;
        }
        count += needs.len() as u64;
    }
    Ok(count)
}

/// Adds the entries of the segments themselves. The inner result is that of the scratch disk.
async fn add_index(check: &Check<'_>, copies: &Mutex<&mut Sorter<StoredCopy>>) -> Result<Result<()>> {
    let (cluster, packs) = (check.cluster, &check.view.packs);
    if check.options.read_share > 0.0 {
        // The nodes read their shards from the disks, and mend any rot that the page cache would hide below.
        let segments: Vec<_> = check.view.segments.iter().map(|segment| segment.object).collect();
        cluster.objects.count_shards(&segments, true).await?;
    }
    let mut union = Union::new(&cluster.ledger, &cluster.objects, &check.view.segments, IdRange::ALL);
    while let Some(mut entries) = union.next().await? {
        entries.retain(|entry| {
            let pack = entry.place.pack.id;
            check.scope.answers_for(pack, check.options.read_share) && packs.is_sound(pack)
        });
        let added = entries.iter().try_for_each(|entry| copies.lock().add(&[StoredCopy::of_entry(entry)]));
        if added.is_err() {
            return Ok(added);
        }
    }
    Ok(Ok(()))
}

/// The work on one pack.
#[derive(Clone)]
struct Exam {
    objects: Objects,
    reader: ChunkReader,
    keys: Arc<BTreeMap<KeyNumber, HostKeys>>,
    /// In the order of their places.
    copies: Vec<StoredCopy>,
    shards: Redundancy,
    reads: bool,
    /// No key is at hand for any of its chunks, so downloading it shows no more than the nodes' own reading.
    is_left_to_nodes: bool,
}

impl Findings {
    fn note(&mut self, need: Need, error: Option<Error>) {
        self.doubts.extend(need.reference().map(|_| need));
        // Damage outweighs silence, or one silent node would hide it.
        let is_damage = |error: &Error| !error.is(ErrorKind::Unavailable);
        if !self.error.as_ref().is_some_and(is_damage) {
            self.error = error.or(self.error.take());
        }
    }

    /// A lie outweighs damage: it has a culprit.
    fn note_lie(&mut self, need: Need, origin: Option<HostId>, error: Error) {
        if self.origins.is_empty() {
            self.error = None;
        }
        self.is_wrong = true;
        self.origins.push(origin);
        self.note(need, Some(error));
    }
}

impl Exam {
    /// Examines the pack again while silent nodes are in the way, so that a short outage blames nothing.
    async fn run(self) -> (Redundancy, Findings) {
        let last = Mutex::new(None);
        let attempt = || async {
            let mut exam = self.clone();
            if last.lock().is_some() {
                exam.shards = self.objects.count_shards(&[self.copies[0].pack()], self.reads).await?[0];
            }
            let (shards, findings) = (exam.shards, exam.attempt().await);
            let silence = findings.error.clone().filter(|error| error.is(ErrorKind::Unavailable));
            *last.lock() = Some((shards, findings));
            silence.map_or(Ok(()), Err)
        };
        // The last findings say what was in the way.
        let _ = self.reader.patiently(attempt).await;
        last.into_inner().expect("the first attempt always has findings")
    }

    async fn attempt(mut self) -> Findings {
        let (pack, mut findings) = (self.copies[0].pack(), Findings::default());
        let Redundancy { code, sound, rotten, silent, .. } = self.shards;
        let header = match self.shards.condition() {
            PackCondition::Lost => {
                Err(error!(NotFound, "it needs {} shards, and {} are left", code.data, sound + rotten))
            }
            PackCondition::OutOfReach => Err(error!(
                Unavailable,
                "it needs {} shards, and {silent} of its nodes don't answer", code.data
            )),
            PackCondition::InDoubt | PackCondition::Readable => self.read_header(pack).await,
        };
        findings.is_wrong = matches!(&header, Ok(Err(error)) if error.is(ErrorKind::Corrupt));
        let listed = match header.flatten() {
            Ok(listed) => listed,
            Err(error) => {
                self.copies.iter().for_each(|copy| findings.note(copy.need, Some(error.clone())));
                return findings;
            }
        };
        let origin_of = |copy: &StoredCopy| {
            let at = listed.binary_search_by_key(&copy.entry().place, |listed| listed.entry.place).ok()?;
            (listed[at].entry == copy.entry()).then_some(listed[at].origin)
        };
        self.copies.retain(|copy| {
            let is_listed = origin_of(copy).is_some();
            if !is_listed {
                let lie =
                    error!(Corrupt, "the index places chunk {} where its header doesn't", copy.need.id());
                findings.note_lie(copy.need, None, lie);
            }
            is_listed
        });
        // Damaged shards may still make up every block between them. Only reading tells.
        if (!self.reads || self.is_left_to_nodes) && self.shards.is_readable() {
            return findings;
        }

        // An index entry sorts just before the same chunk with its key, and then needs no read of its own.
        self.copies.dedup_by(|later, earlier| {
            let is_repeat = earlier.entry() == later.entry() && earlier.need.reference().is_none();
            if is_repeat {
                *earlier = *later;
            }
            is_repeat
        });
        let entries: Vec<_> = self.copies.iter().map(StoredCopy::entry).collect();
        let (copies, keys) = (self.copies.clone(), self.keys);
        let verify = move |number: usize, stored: Bytes| {
            let need = copies[number].need;
            let is_lie = || need.reference().is_some_and(|reference| reference.convicts(&stored));
            Ok(need.verify(&keys, &stored).err().map(|error| (error, is_lie())))
        };
        for (copy, verdict) in self.copies.iter().zip(self.reader.read_entries(&entries, verify).await) {
            findings.bytes_read += u64::from(copy.entry().place.len);
            match verdict {
                Ok(None) => {}
                Ok(Some((error, true))) => findings.note_lie(copy.need, origin_of(copy), error),
                Ok(Some((error, false))) => {
                    findings.note(copy.need, None);
                    let fault =
                        Fault { pack: pack.id, error, is_wrong: true, origins: vec![origin_of(copy)] };
                    findings.suspects.push(Suspect { need: copy.need, fault });
                }
                Err(error) => findings.note(copy.need, Some(error)),
            }
        }
        findings
    }

    /// Parity comes first, so that what is read after a node's failure doesn't come from a shard that could be mended.
    /// The inner error is about bytes that could be read.
    async fn read_header(&self, pack: ObjectRef) -> Result<Result<Vec<Listed>>> {
        if self.reads && self.objects.verify_parity(pack, true).await? == Parity::Disputed {
            return Ok(Err(error!(
                Corrupt,
                "its shards contradict each other, so its writer may have faulty memory"
            )));
        }
        match self.objects.examine_pack_header(pack).await {
            // Only its writer and the admin may list a closed pack, so the index's word stands.
            Err(error)
                if error.is(ErrorKind::Denied) && self.shards.header.is_some_and(|shard| shard.is_closed) =>
            {
                Ok(Ok(self
                    .copies
                    .iter()
                    .map(|copy| Listed { entry: copy.entry(), origin: HostId(0) })
                    .collect()))
            }
            examined => examined,
        }
    }
}
