//! Finds chunks in the packs that a mirror's index may lack.
//!
//! A push that rebuilds the index while a pack's reads fail leaves that pack out, and a note beside it. The pack may be
//! sound again long before the next push, or there may never be one, as the cluster is lost.

use std::sync::Arc;

use cairn_core::{ChunkId, Entry, ObjectRef, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Mutex;

use crate::{Condition, Manifest, Name, PackRow, Site, manifest::is_damage, site::SHORT_TAIL_BYTES};

const HEADERS_AT_ONCE: usize = 32;

/// Such packs, with the number of the manifest that lists them. A sound mirror is never asked for them.
#[derive(Default)]
pub(crate) struct Unindexed(Mutex<Option<(u32, Arc<[ObjectRef]>)>>);

impl Unindexed {
    /// The entries of the sorted `ids` in those packs, in no order.
    pub async fn look_up(&self, site: &Site, manifest: &Manifest, ids: &[ChunkId]) -> Result<Vec<Entry>> {
        let find = |pack| async move {
            match site.read_pack_header(pack, SHORT_TAIL_BYTES).await {
                Err(error) if is_damage(&error) => Ok(Vec::new()),
                listed => {
                    let entries = listed?.into_iter().map(|listed| listed.entry);
                    Ok(Vec::from_iter(entries.filter(|entry| ids.binary_search(&entry.chunk).is_ok())))
                }
            }
        };
        let packs = self.packs(site, manifest).await?.to_vec();
        stream::iter(packs).map(find).buffer_unordered(HEADERS_AT_ONCE).try_concat().await
    }

    async fn packs(&self, site: &Site, manifest: &Manifest) -> Result<Arc<[ObjectRef]>> {
        let mut known = self.0.lock().await;
        if let Some((_, packs)) = known.as_ref().filter(|(number, _)| *number == manifest.number) {
            return Ok(packs.clone());
        }
        let (mut parts, mut packs) = (site.rows::<PackRow>(&manifest.packs), Vec::new());
        while let Some(rows) = parts.next().await {
            let rows = rows.or_else(|error| if is_damage(&error) { Ok(Vec::new()) } else { Err(error) })?;
            for pack in rows.iter().filter(|pack| pack.condition == Condition::Damaged) {
                // Keys that may only read are refused the name of a note that isn't there. In doubt, the pack is searched.
                if !matches!(site.len(Name::Unindexed(pack.id)).await, Ok(None)) {
                    packs.push(pack.object());
                }
            }
        }
        Ok(known.insert((manifest.number, packs.into())).1.clone())
    }
}
