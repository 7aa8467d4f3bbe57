//! Freeing the space that no snapshot needs.

use std::{collections::BTreeSet, time::Duration};

use cairn_collect::{Options, Update};
pub use cairn_collect::{Phase, Progress};
use cairn_core::{Epoch, Result, escape};
use cairn_env::Access;
use serde::Serialize;

use crate::{Call, Topic};

#[derive(Clone, Copy, Default)]
pub struct Request {
    /// How long to spare forgotten snapshots, and the uploads of a crashed backup. `None` is the policy's, or 0 in a purge.
    pub grace: Option<Duration>,
    /// Rewrites every pack that holds a chunk which nothing needs.
    pub purge: bool,
    /// Reports what would be freed, and changes nothing.
    pub dry_run: bool,
}

/// [`Progress`] says what each count means.
#[derive(Serialize)]
pub struct Collected {
    pub dry_run: bool,
    pub epoch: Epoch,
    pub packs_retired: u64,
    pub packs_pinned: u64,
    pub packs_unreadable: u64,
    pub packs_deferred: u64,
    pub snapshots_pinned: u64,
    pub bytes_freed: u64,
    pub bytes_copied: u64,
    pub bytes_live: u64,
    pub trees_marked: u64,
    pub references_marked: u64,
    pub backups_evicted: u64,
    /// False if a purge has left something that it was to erase.
    #[serde(skip)]
    pub is_complete: bool,
}

/// Runs a round in the cluster, and waits for it. `show` gets its progress, and the nodes that it waits for, in words.
/// If the future is dropped, the round goes on.
pub async fn collect(
    call: &Call,
    Request { grace, purge, dry_run }: Request,
    mut show: impl FnMut(&Progress, &[String]),
) -> Result<Collected> {
    call.credential()?.require(Access::Managers)?;
    let mut told = BTreeSet::new();
    let show = |Update { progress, waits, notices }: &Update| {
        for notice in notices.iter().filter(|notice| told.insert(notice.to_string())) {
            call.inform(Topic::CollectionHindered, escape(notice));
        }
        show(progress, waits);
    };
    let options = Options { grace: grace.or(purge.then_some(Duration::ZERO)), dry_run, purge };
    let done = cairn_collect::collect(&call.ledger()?, options, show).await?;
    // An earlier round may have retired the packs that such a node still has.
    let mut is_thorough = done.is_thorough();
    if purge && !dry_run {
        for node in call.ledger()?.refresh_map().await?.storage_nodes().filter(|node| !node.up) {
            let name = escape(&node.spec.name);
            call.inform(
                Topic::CollectionHindered,
                format!("node {name} may still have purged data; purge again once it is back"),
            );
            is_thorough = false;
        }
    }
    Ok(Collected {
        dry_run,
        epoch: done.epoch,
        packs_retired: done.packs_retired,
        packs_pinned: done.packs_pinned,
        packs_unreadable: done.packs_unreadable,
        packs_deferred: done.packs_deferred,
        snapshots_pinned: done.snapshots_pinned,
        bytes_freed: done.bytes_freed,
        bytes_copied: done.bytes_copied,
        bytes_live: done.bytes_live,
        trees_marked: done.trees_marked,
        references_marked: done.references_marked,
        backups_evicted: done.backups_evicted,
        is_complete: !purge || dry_run || is_thorough && done.nodes_unswept == 0,
    })
}
