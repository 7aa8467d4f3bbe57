//! Checking a mirror. Trees, patches and damage are dealt with as in a cluster; the objects are examined here.

use std::sync::Arc;

use cairn_core::{Entry, Error, ErrorKind, Result, error};
use cairn_ledger::Snapshot;
use cairn_mirror::{Condition, Kind, Manifest, Mirror, Name, PackRow, Site};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    Options, Reading, Report,
    chunk_set::ChunkSet,
    damage::{self, Gaps},
    records::{Need, Sets, StoredCopy, fingerprint, pages},
    trees,
};

const LOOKS_AT_ONCE: usize = 64;
/// Each takes up to 32 MB.
const READS_AT_ONCE: usize = 4;

/// An object that the manifest names, and that is missing or wrong.
pub struct BadObject {
    pub name: Name,
    pub error: Error,
    /// Why the next push couldn't be told of it.
    pub unreported: Option<Error>,
}

/// The admin examines every object, and a host only the packs that its snapshots need. It blocks on the scratch disk.
pub async fn check_mirror(
    mirror: &Arc<Mirror>,
    snapshots: Vec<Snapshot>,
    options: Options<'_>,
) -> Result<(Report, Vec<BadObject>)> {
    let (site, manifest) = (&mirror.site, mirror.manifest());
    let reading = Reading::of(snapshots, &options, mirror.reader())?;
    let (mut sets, mut gaps) = (Sets::new(&options.scratch), Gaps::new(&options.scratch));
    let mut report = Report { snapshots: reading.subjects.len() as u64, ..Report::default() };
    let mut bad = examine_lists(site, &manifest, options.read_share > 0.0).await?;
    trees::visit(&reading, &mut sets, &mut gaps).await?;
    for page in pages(&mut sets.needs) {
        let needs = page?;
        for (&need, places) in
            needs.iter().zip(mirror.look_up(&Vec::from_iter(needs.iter().map(Need::id))).await?)
        {
            match places.first() {
                Some(&newest) => sets.copies.add(&[StoredCopy::new(need, newest)])?,
                None => sets.doubts.add(&[need])?,
            }
        }
        report.chunks += needs.len() as u64;
    }
    sets.copies.sort();

    let (mut parts, mut first) = (mirror.packs(), 0);
    while let Some(packs) = parts.try_next().await? {
        for lot in packs.chunks(LOOKS_AT_ONCE) {
            let last = lot[lot.len() - 1].id.0;
            let mut copies = sets.copies.between(first, last)?;
            first = last.saturating_add(1);
            let mut exams = Vec::new();
            for &pack in lot.iter().filter(|pack| pack.condition != Condition::Damaged) {
                let copies: Vec<_> = copies.extract_if(.., |copy| copy.pack().id == pack.id).collect();
                let reads = (site.env.random() as f64) < options.read_share * u64::MAX as f64;
                exams.extend((options.is_admin || !copies.is_empty()).then_some((pack, copies, reads)));
            }
            // The others are in packs that the mirror has dropped, or knows to be damaged.
            sets.doubts.add(&Vec::from_iter(copies.iter().map(|copy| copy.need)))?;
            let at_once = if exams.iter().any(|(.., reads)| *reads) { READS_AT_ONCE } else { LOOKS_AT_ONCE };
            let examine = async |(pack, copies, reads): (PackRow, Vec<StoredCopy>, bool)| {
                (pack, reads, examine_pack(site, &reading, pack, &copies, reads).await, copies)
            };
            let mut examined = stream::iter(exams).map(examine).buffered(at_once);
            while let Some((pack, was_read, outcome, copies)) = examined.next().await {
                report.packs += 1;
                report.bytes_read += u64::from(was_read) * u64::from(pack.len);
                if let Some(found) = judge(site, pack.name(), outcome).await? {
                    sets.doubts.add(&Vec::from_iter(copies.iter().map(|copy| copy.need)))?;
                    bad.push(found);
                }
            }
        }
    }
    sets.doubts.add(&Vec::from_iter(sets.copies.between(first, u64::MAX)?.iter().map(|copy| copy.need)))?;

    damage::confirm(&reading, &mut sets, &mut gaps).await?;
    bad.extend(examine_packs_of(site, &reading, &mut sets, &mut gaps.missing, &bad).await?);
    damage::trace(&reading, &mut sets, gaps, None, &mut report).await?;
    // Two pushes may have ended meanwhile, and the second removes what only our manifest names.
    let newest = site.newest().await?.map_or(0, |newest| newest.number);
    if newest > manifest.number + 1 && !(bad.is_empty() && report.is_clean()) {
        return Err(error!(Stale, "pushes have changed the mirror during the check; run it again"));
    }
    Ok((report, bad))
}

/// Reads the packs of the chunks that didn't open, unless they are `known` to be bad. Only a pack that is named gets mended.
async fn examine_packs_of(
    site: &Site,
    reading: &Reading,
    sets: &mut Sets,
    missing: &mut ChunkSet,
    known: &[BadObject],
) -> Result<Vec<BadObject>> {
    let (has_any, mut bad) = (!missing.is_empty(), Vec::new());
    let name_of = |copy: &StoredCopy| copy.need.reference().map(|chunk| fingerprint(&chunk));
    for page in pages(&mut sets.copies).take_while(|_| has_any) {
        let page = page?;
        let missing = missing.among(page.iter().filter_map(name_of))?;
        let is_missing =
            |copy: &StoredCopy| name_of(copy).is_some_and(|it| missing.binary_search(&it).is_ok());
        for copies in page.chunk_by(|a, b| a.pack() == b.pack()) {
            let (pack, name) = (copies[0].pack(), Name::Object(Kind::Pack, copies[0].pack().id));
            if copies.iter().any(is_missing) && !known.iter().any(|object| object.name == name) {
                bad.extend(judge(site, name, read_pack(site, reading, name, pack.len, copies).await).await?);
            }
        }
    }
    Ok(bad)
}

/// The manifest's two copies, its catalogue and its index.
async fn examine_lists(site: &Site, manifest: &Manifest, reads: bool) -> Result<Vec<BadObject>> {
    let [original, copy] = Manifest::names(manifest.number);
    // The original commits a push, so one that is running or was killed may not have written the copy.
    let copy = (site.len(copy).await != Ok(None)).then_some(copy);
    let copies = copy.into_iter().chain([original]).map(|name| (name, manifest.encode().len() as u32));
    let objects = copies.chain(manifest.objects().map(|(kind, id, len)| (Name::Object(kind, id), len)));
    let examine = async |(name, len)| {
        let is_large = matches!(name, Name::Object(Kind::Segment, _));
        let outcome = if reads || !is_large {
            site.read(name, len).await.map(drop)
        } else {
            look(site, name, len).await
        };
        judge(site, name, outcome).await
    };
    let found: Vec<_> = stream::iter(objects).map(examine).buffered(READS_AT_ONCE).try_collect().await?;
    Ok(found.into_iter().flatten().collect())
}

async fn look(site: &Site, name: Name, len: u32) -> Result<()> {
    match site.len(name).await? {
        None => Err(error!(NotFound, "it is missing")),
        Some(found) if found != len => Err(error!(Corrupt, "it has the wrong length")),
        Some(_) => site.touch(name).await,
    }
}

async fn examine_pack(
    site: &Site,
    reading: &Reading,
    pack: PackRow,
    copies: &[StoredCopy],
    reads: bool,
) -> Result<()> {
    if !reads {
        return look(site, pack.name(), pack.len).await;
    }
    read_pack(site, reading, pack.name(), pack.len, copies).await
}

async fn read_pack(
    site: &Site,
    reading: &Reading,
    name: Name,
    len: u32,
    copies: &[StoredCopy],
) -> Result<()> {
    let (body, copies, keys) = (site.read(name, len).await?, copies.to_vec(), reading.keys.clone());
    let verify = move |copy: &StoredCopy| {
        let Entry { chunk, place } = copy.entry();
        let stored = body.get(place.offset as usize..place.range().end as usize);
        copy.need.verify(
            &keys,
            stored.ok_or_else(|| error!(Corrupt, "the index places chunk {chunk} beyond its end"))?,
        )
    };
    site.env.compute(move || copies.iter().try_for_each(verify)).await
}

/// Fails if the outcome says nothing about the object.
async fn judge(site: &Site, name: Name, outcome: Result<()>) -> Result<Option<BadObject>> {
    let error = match outcome {
        Err(error) if error.is(ErrorKind::NotFound) => error!(NotFound, "it is missing"),
        Err(error) if error.is(ErrorKind::Corrupt) => error,
        outcome => return outcome.map(|()| None),
    };
    // Every push writes the manifest and the catalogue anew.
    let unreported = match name {
        Name::Object(kind @ (Kind::Pack | Kind::Segment), id) => site.suspect(kind, id).await.err(),
        _ => None,
    };
    Ok(Some(BadObject { name, error, unreported }))
}
