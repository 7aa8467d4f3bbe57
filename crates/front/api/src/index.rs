//! Looking into the shared index of chunks.

use std::time::Duration;

use cairn_core::{ChunkId, ErrorKind, IdRange, Result};
use cairn_index::Union;
use cairn_ledger::Role;
use cairn_ledger_client::{Lease, OUTAGE_PATIENCE};
use cairn_reader::Cluster;
use tokio::time::{Instant, sleep};

use crate::Call;

/// Together these outlast the rebuilding of a damaged delta. An outage uses up no attempts.
const ATTEMPTS: u32 = 10;
const PAUSE: Duration = Duration::from_secs(1);

/// Gives `each` the id of every chunk in a live pack that isn't lost, once, and in ascending order.
pub async fn dump(call: &Call, mut each: impl FnMut(ChunkId) -> Result<()>) -> Result<()> {
    call.credential()?.admin()?;
    let (cluster, mut last) = (call.cluster()?, None);
    let (mut failures, mut outage) = (0, None);
    loop {
        // A chunk may be in several packs, and a later attempt begins again.
        let mut once =
            |id| if last < Some(id) { each(id).map(|()| (last, outage) = (Some(id), None)) } else { Ok(()) };
        let lease = Lease::open(&cluster.ledger, Role::Reader { snapshot: None }).await?;
        let dumped = read_union(&cluster, &lease, &mut once).await;
        lease.close().await?;
        let Err(error) = dumped else { return Ok(()) };
        cluster.env.step("index.dump_failed").await;
        let gives_up = match error.kind {
            ErrorKind::Denied | ErrorKind::Io | ErrorKind::Full => true,
            ErrorKind::Unavailable => outage.get_or_insert_with(Instant::now).elapsed() >= OUTAGE_PATIENCE,
            _ => {
                failures += 1;
                failures == ATTEMPTS
            }
        };
        if gives_up {
            return Err(error);
        }
        sleep(PAUSE).await;
    }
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
