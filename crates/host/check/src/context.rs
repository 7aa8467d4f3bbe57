//! What the stages of a check share: its options, and the snapshots with their keys.

use std::{collections::BTreeMap, sync::Arc};

use cairn_client::{ChunkReader, Cluster};
use cairn_core::{HostId, Result};
use cairn_env::Disk;
use cairn_format::{chunk::ChunkRef, keys::HostKeys};
use cairn_ledger::{PackSet, Snapshot, View};

use crate::scope::Scope;

pub struct Options<'a> {
    /// The admin also checks the whole index, and marks bad packs as lost.
    pub is_admin: bool,
    /// The share of the packs, from 0 to 1, whose bytes are all read and verified.
    pub read_share: f64,
    /// Gives the keys of the host that it is passed the name of.
    pub keys_of: &'a dyn Fn(&str) -> Result<HostKeys>,
    /// An empty folder.
    pub scratch: Arc<dyn Disk>,
}

/// A snapshot to check.
pub struct Subject {
    pub snapshot: Snapshot,
    /// `None` if its record doesn't open.
    pub root: Option<ChunkRef>,
}

/// What the stages of one attempt share.
pub struct Check<'a> {
    pub cluster: &'a Cluster,
    pub options: &'a Options<'a>,
    pub scope: &'a Scope,
    pub view: View,
    /// Of the view's lost packs.
    pub rejected: PackSet,
    pub reading: Reading,
}

/// The part that the check of a mirror has too.
pub struct Reading {
    pub reader: ChunkReader,
    pub read_share: f64,
    pub subjects: Vec<Subject>,
    pub keys: Arc<BTreeMap<HostId, HostKeys>>,
}

impl std::ops::Deref for Check<'_> {
    type Target = Reading;

    fn deref(&self) -> &Reading {
        &self.reading
    }
}

impl Reading {
    pub fn of(snapshots: Vec<Snapshot>, options: &Options<'_>, reader: ChunkReader) -> Result<Self> {
        let (mut subjects, mut keys) = (Vec::new(), BTreeMap::new());
        for snapshot in snapshots {
            let own = (options.keys_of)(&snapshot.record.host)?;
            keys.insert(snapshot.host, own);
            subjects.push(Subject {
                root: snapshot.record.open(&own).ok().map(|details| details.root),
                snapshot,
            });
        }
        // Hosts share no trees, so this keeps the visits to any one tree chunk close together.
        subjects.sort_by_key(|subject| subject.snapshot.host);
        Ok(Self { reader, read_share: options.read_share, subjects, keys: Arc::new(keys) })
    }
}
