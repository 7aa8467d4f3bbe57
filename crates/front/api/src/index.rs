//! Looking into the shared index of chunks.

use std::time::Duration;

use cairn_core::{ChunkId, ErrorKind, IdRange, Result};
use cairn_index::Union;
use cairn_ledger::{Lease, Role};
use cairn_reader::Cluster;
use tokio::time::sleep;

use crate::Call;

/// Together these outlast a node's restart, and the rebuilding of a damaged delta.
const ATTEMPTS: u32 = 10;
const PAUSE: Duration = Duration::from_secs(1);

/// Gives `each` the id of every chunk in a live pack that isn't lost, once, and in ascending order.
pub async fn dump(call: &Call, mut each: impl FnMut(ChunkId) -> Result<()>) -> Result<()> {
    call.credential()?.admin()?;
    let (cluster, mut last) = (call.cluster()?, None);
    // A chunk may be in several packs, and a later attempt begins again.
    let mut once = |id| if last < Some(id) { each(id).map(|()| last = Some(id)) } else { Ok(()) };
    for attempt in 1.. {
        let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: None }).await?;
        let dumped = read_union(&cluster, &lease, &mut once).await;
        lease.close().await?;
        match dumped {
            Ok(()) => break,
            Err(error)
                if attempt == ATTEMPTS
                    || matches!(error.kind, ErrorKind::Denied | ErrorKind::Io | ErrorKind::Full) =>
            {
                return Err(error);
            }
            Err(_) => sleep(PAUSE).await,
        }
    }
    Ok(())
}

async fn read_union(
    cluster: &Cluster,
    lease: &Lease,
    each: &mut impl FnMut(ChunkId) -> Result<()>,
) -> Result<()> {
    let view = lease.pin(false).await?;
    let mut union = Union::new(&cluster.ledger, &cluster.objects, &view.segments, IdRange::ALL);
    while let Some(entries) = union.next().await? {
        for entry in entries {
            let pack = entry.place.pack.id;
            if view.packs.is_live(pack) && !view.packs.lost().contains(&pack) {
                each(entry.chunk)?;
            }
        }
    }
    Ok(())
}
