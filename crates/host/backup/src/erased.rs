//! Clears the cache after an erasure. It holds listings, small files and the keys of chunks, and all of it can be made again.

use std::{fs, io, path::Path, time::Duration};

use cairn_client::Cluster;
use cairn_content::{cut::signatures, store::cache};
use cairn_core::{Level, Result, error};
use cairn_env::Task;
use cairn_ledger::{messages::LeaderRpc, versions::ListErasures};

type Erasures = <ListErasures as LeaderRpc>::Reply;

/// The snapshot is committed by then, so a cluster that has just gone down mustn't hold up its report.
const PATIENCE: Duration = Duration::from_secs(10);

pub fn clear_cache(folder: &Path) -> io::Result<()> {
    cache::erase(folder).and(signatures::erase(folder))
}

/// Asks for this host's erasures, so that [`clear_cache_if_due`] needn't wait. One that comes later is the next backup's.
pub fn list(cluster: &Cluster) -> Task<Result<Erasures>> {
    let ledger = cluster.ledger.clone();
    cluster.env.spawn(async move {
        if ledger.map().await?.level < Level::SEVENTH {
            Ok(Vec::new())
        } else {
            ledger.ask(ListErasures).await
        }
    })
}

/// Clears it once for each erasure of this host's paths. Call it after a backup, which may have cached them again.
pub async fn clear_cache_if_due(erasures: Task<Result<Erasures>>, folder: &Path) -> Result<()> {
    let answer = tokio::time::timeout(PATIENCE, erasures).await;
    let erasures =
        answer.map_err(|_| error!(Unavailable, "the cluster didn't list this host's erasures"))??;
    let Some((last, _)) = erasures.iter().rfind(|(notice, _)| !notice.is_undo) else { return Ok(()) };
    // Several hosts' credentials may share a folder.
    let (marker, last) = (folder.join(format!("erasure-{}", last.host)), last.former.to_string());
    if !fs::read_to_string(&marker).is_ok_and(|heeded| heeded == last) {
        clear_cache(folder)?;
        cairn_env::OsDisk::at(folder)?;
        fs::write(marker, last)?;
    }
    Ok(())
}
