//! Room that is set aside in the mirror. To remove anything takes two commits, and a full mirror has no room for those.

use std::collections::BTreeSet;

use cairn_core::Result;
use futures::TryStreamExt;

use crate::{Kind, Manifest, Name, Site};

/// A file system gives each of a commit's small objects a whole block.
const SLACK_BYTES: u64 = 72 << 10;

/// The pieces start small, so that a mirror with little room keeps as much of its reserve as fits.
fn piece_bytes(number: u32) -> u64 {
    8 << 10 << (number / 8).min(11)
}

async fn pieces(site: &Site) -> Result<BTreeSet<Name>> {
    site.list(Name::RESERVE).map_ok(|(name, _)| name).try_collect().await
}

/// Tops the reserve up. The mirror is whole without it.
pub async fn set_aside(site: &Site, manifest: &Manifest) {
    let catalogue = manifest.objects().filter(|&(kind, ..)| kind == Kind::Catalogue);
    let commit = catalogue.map(|(.., len)| u64::from(len)).sum::<u64>() + 2 * manifest.encode().len() as u64;
    let top_up = async {
        let (present, mut left, mut number) = (pieces(site).await?, 2 * commit + SLACK_BYTES, 0);
        while left > 0 {
            if !present.contains(&Name::Reserve(number)) {
                // Noise, since a file system may compress, or share equal blocks.
                let mut bytes = vec![0; piece_bytes(number) as usize];
                blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
                site.create(Name::Reserve(number), vec![bytes.into()]).await?;
            }
            (left, number) = (left.saturating_sub(piece_bytes(number)), number + 1);
        }
        Result::<_>::Ok(())
    };
    if let Err(error) = top_up.await {
        tracing::warn!(%error, "can't set aside the room that a full mirror needs to free itself");
    }
}

pub async fn release(site: &Site) -> Result<()> {
    site.bucket.remove(pieces(site).await?.iter().map(Name::to_string).collect()).await
}
