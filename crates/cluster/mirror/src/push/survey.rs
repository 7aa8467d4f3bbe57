//! What a push learns from listing the mirror. A listing may be wrong either way, so it only says where to look. If it
//! lacks an object, that is asked for by name. What it shows is removed only if the manifests say so.

use std::collections::BTreeSet;

use cairn_core::{ObjectId, Position, Result, SegmentRef};
use futures::{StreamExt, TryStreamExt, stream};

use super::job::SEGMENTS_AT_ONCE;
use crate::{
    Condition, Kind, Manifest, Name, PackRow, Site, index::Index, manifest::is_damage, name::written_for,
};

const LOOKS_AT_ONCE: usize = 32;

pub struct Survey {
    /// For each kind, the ids and lengths in order.
    listed: [Vec<(ObjectId, u32)>; 4],
    suspects: BTreeSet<Name>,
    acquitted: BTreeSet<Name>,
    /// The packs that were reported to the ledger instead.
    pub rotten: BTreeSet<ObjectId>,
    revocations: Vec<Position>,
}

impl Survey {
    pub async fn take(site: &Site) -> Result<Self> {
        let mut listed: [Vec<_>; 4] = Default::default();
        for kind in Kind::ALL {
            let mut listing = std::pin::pin!(site.list(kind.folder()));
            while let Some((name, len)) = listing.try_next().await? {
                if let Name::Object(_, id) = name {
                    listed[kind as usize].push((id, len));
                }
            }
            listed[kind as usize].sort_unstable();
        }
        let suspects = site.list(Name::SUSPECTS).map_ok(|(name, _)| name).try_collect().await?;
        Ok(Self {
            listed,
            suspects,
            acquitted: BTreeSet::new(),
            rotten: BTreeSet::new(),
            revocations: site.revocations().await?,
        })
    }

    /// The notes that a manifest whose remnant has this position makes needless.
    pub fn revocations_up_to(&self, position: Position) -> impl Iterator<Item = Name> {
        self.revocations.iter().filter(move |&&noted| noted <= position).map(|&noted| Name::Revocation(noted))
    }

    /// Takes back the reports of segments that can be read after all. To rebuild one would lose the entries of any pack that can't.
    pub async fn acquit(&mut self, site: &Site, manifest: &Manifest) -> Result<()> {
        let index = &Index::new(site.clone());
        let note = |segment: &SegmentRef| Name::Suspect(Kind::Segment, segment.object.id);
        let reported =
            manifest.index.iter().flatten().filter(|segment| self.suspects.contains(&note(segment)));
        let examine = |&segment: &SegmentRef| async move {
            match index.read_whole(segment).await {
                Err(error) if is_damage(&error) => Ok(None),
                read => read.map(|_| Some(note(&segment))),
            }
        };
        let exams = stream::iter(Vec::from_iter(reported.map(examine))).buffer_unordered(SEGMENTS_AT_ONCE);
        self.acquitted = exams.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        Ok(())
    }

    /// Those of the manifest's objects that are missing, have another length, or were reported.
    pub async fn damaged(
        &self,
        site: &Site,
        manifest: &Manifest,
        packs: &[PackRow],
    ) -> Result<BTreeSet<Name>> {
        let packs = packs.iter().filter(|pack| pack.condition != Condition::Damaged);
        let mut doubtful = Vec::new();
        for (kind, id, len) in manifest.objects().chain(packs.map(|pack| (Kind::Pack, pack.id, pack.len))) {
            let note = Name::Suspect(kind, id);
            let is_suspect = self.suspects.contains(&note) && !self.acquitted.contains(&note)
                || kind == Kind::Pack && self.rotten.contains(&id);
            if is_suspect || self.listed[kind as usize].binary_search(&(id, len)).is_err() {
                doubtful.push((Name::Object(kind, id), len, is_suspect));
            }
        }
        let confirm = |(name, len, is_suspect)| async move {
            if is_suspect {
                return Ok(Some(name));
            }
            match site.len(name).await {
                Err(error) if is_damage(&error) => Ok(Some(name)),
                found => Ok((found? != Some(len)).then_some(name)),
            }
        };
        let found = stream::iter(doubtful).map(confirm).buffer_unordered(LOOKS_AT_ONCE);
        Result::map(found.try_collect::<Vec<_>>().await, |found| found.into_iter().flatten().collect())
    }

    /// The packs that were written for a manifest which never came. No sweep has had the right to remove them.
    pub fn left_for(&self, manifest: u32, known: &[PackRow]) -> Vec<PackRow> {
        let is_left = |id: ObjectId| written_for(id) >= manifest && !has(known, id);
        let listed = self.listed[Kind::Pack as usize].iter();
        let mut left: Vec<_> =
            listed.filter(|(id, _)| is_left(*id)).map(|&(id, len)| PackRow::new(id, len)).collect();
        left.dedup_by_key(|pack| pack.id);
        left
    }

    /// The packs that the next sweep would remove.
    pub fn dropped_packs(&self, manifest: &Manifest, packs: &[PackRow]) -> Vec<Name> {
        let garbage = self.garbage([(manifest, packs); 2]).into_iter();
        garbage.filter(|name| matches!(name, Name::Object(Kind::Pack, _))).collect()
    }

    /// What may go once `new` is committed. A later manifest names only what this one does, and what was written for a
    /// later one. The objects of `old` stay for one more push, for whoever is reading it.
    pub fn garbage(&self, [old, new]: [(&Manifest, &[PackRow]); 2]) -> Vec<Name> {
        let named: BTreeSet<_> =
            old.0.objects().chain(new.0.objects()).map(|(kind, id, _)| (kind, id)).collect();
        let is_garbage = |kind, id| {
            let is_named =
                named.contains(&(kind, id)) || kind == Kind::Pack && (has(old.1, id) || has(new.1, id));
            written_for(id) <= new.0.number && !is_named
        };
        let listed = Kind::ALL
            .into_iter()
            .flat_map(|kind| self.listed[kind as usize].iter().map(move |&(id, _)| (kind, id)));
        let objects =
            listed.filter(|&(kind, id)| is_garbage(kind, id)).map(|(kind, id)| Name::Object(kind, id));
        objects.chain(self.suspects.iter().copied()).collect()
    }
}

fn has(packs: &[PackRow], id: ObjectId) -> bool {
    packs.binary_search_by_key(&id, |pack| pack.id).is_ok()
}
