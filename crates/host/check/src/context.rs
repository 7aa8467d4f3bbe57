//! What the stages of a check share: its options, and the snapshots with their keys.

use std::{collections::BTreeMap, sync::Arc};

use cairn_client::{ChunkReader, Cluster};
use cairn_core::Result;
use cairn_env::Disk;
use cairn_format::{chunk::ChunkRef, keys::HostKeys, snapshot::SnapshotRecord};
use cairn_ledger::{PackSet, Snapshot, View};

use crate::scope::Scope;

pub struct Options<'a> {
    /// The admin also checks the whole index, and marks bad packs as lost.
    pub is_admin: bool,
    /// The share of the packs, from 0 to 1, whose bytes are all read and verified.
    pub read_share: f64,
    /// Gives the keys that a record was sealed with.
    pub keys_of: &'a dyn Fn(&SnapshotRecord) -> Result<HostKeys>,
    /// No other check may see its files.
    pub scratch: Arc<dyn Disk>,
}

/// Stands for one of the keys that the snapshots of a check were sealed with.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyNumber(pub u32);

/// A snapshot to check.
pub struct Subject {
    pub snapshot: Snapshot,
    pub key: KeyNumber,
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
    pub keys: Arc<BTreeMap<KeyNumber, HostKeys>>,
}

impl std::ops::Deref for Check<'_> {
    type Target = Reading;

    fn deref(&self) -> &Reading {
        &self.reading
    }
}

impl Reading {
    pub fn of(snapshots: Vec<Snapshot>, options: &Options<'_>, reader: ChunkReader) -> Result<Self> {
        let (mut subjects, mut keys, mut numbers) = (Vec::new(), BTreeMap::new(), BTreeMap::new());
        for snapshot in snapshots {
            let own = (options.keys_of)(&snapshot.record)?;
            let next = KeyNumber(numbers.len() as u32);
            let key = *numbers.entry((snapshot.host, own.host.0)).or_insert(next);
            keys.insert(key, own);
            subjects.push(Subject {
                root: snapshot.record.open(&own).ok().map(|details| details.root),
                snapshot,
                key,
            });
        }
        // Hosts share no trees, so this keeps the visits to any one tree chunk close together.
        subjects.sort_by_key(|subject| (subject.snapshot.host, subject.key));
        Ok(Self { reader, read_share: options.read_share, subjects, keys: Arc::new(keys) })
    }
}
