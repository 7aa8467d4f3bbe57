//! The writers that aren't settled, indexed so that no backup's commit goes through those of other hosts.

use std::{collections::BTreeMap, ops::Index, time::Duration};

use cairn_core::{HostId, Result, SnapshotId, Timestamp, WriterId, envelope};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{
    Writer,
    rows::{Comparison, Rows},
    shared::Shared,
};

/// Only `all` is stored.
#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct WriterTable {
    all: OrdMap<WriterId, Shared<Writer>>,
    by_host: OrdSet<(HostId, WriterId)>,
    by_parent: OrdSet<(SnapshotId, WriterId)>,
    with_views: OrdSet<WriterId>,
    pub running: RunningBackups,
}

/// The backups whose writers are open.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RunningBackups {
    pub count: usize,
    /// Those that have no parent.
    pub firsts: usize,
    /// The sum of the times at which they opened.
    opened_millis: u128,
}

impl RunningBackups {
    pub fn mean_age(&self, now: Timestamp) -> Duration {
        let mean_opening = self.opened_millis.checked_div(self.count as u128);
        mean_opening.map_or(Duration::ZERO, |opened| now.since(Timestamp(opened as u64)))
    }
}

impl WriterTable {
    pub fn get(&self, id: &WriterId) -> Option<&Writer> {
        self.all.get(id).map(|writer| &**writer)
    }

    /// To close a writer, or to change its parent or its views, use [`WriterTable::change`].
    pub fn get_mut(&mut self, id: &WriterId) -> Option<&mut Writer> {
        self.all.get_mut(id).map(|writer| &mut **writer)
    }

    pub fn values(&self) -> impl Iterator<Item = &Writer> {
        self.all.values().map(|writer| &**writer)
    }

    /// Oldest first.
    pub fn of_host(&self, host: HostId) -> impl Iterator<Item = &Writer> {
        self.by_host.range((host, WriterId(0))..=(host, WriterId(u64::MAX))).map(|(_, id)| &self[id])
    }

    pub fn with_parent(&self, parent: SnapshotId) -> impl Iterator<Item = WriterId> {
        self.by_parent.range((parent, WriterId(0))..=(parent, WriterId(u64::MAX))).map(|&(_, id)| id)
    }

    /// Those that have pinned a view.
    pub fn with_views(&self) -> impl Iterator<Item = &Writer> {
        self.with_views.iter().map(|id| &self[id])
    }

    pub fn change(&mut self, id: WriterId, change: impl FnOnce(&mut Writer)) {
        let mut writer = self.remove(&id).expect("the caller has checked this writer");
        change(&mut writer);
        self.insert(writer);
    }

    pub fn insert(&mut self, writer: Shared<Writer>) {
        self.by_host.insert((writer.owner.host(), writer.id));
        self.by_parent.extend(writer.parent.map(|parent| (parent, writer.id)));
        self.with_views.extend((!writer.segments_pinned.is_empty()).then_some(writer.id));
        if writer.is_running_backup() {
            self.running.count += 1;
            self.running.firsts += usize::from(writer.parent.is_none());
            self.running.opened_millis += u128::from(writer.opened_time.0);
        }
        self.all.insert(writer.id, writer);
    }

    pub fn remove(&mut self, id: &WriterId) -> Option<Shared<Writer>> {
        let writer = self.all.remove(id)?;
        self.by_host.remove(&(writer.owner.host(), writer.id));
        if let Some(parent) = writer.parent {
            self.by_parent.remove(&(parent, writer.id));
        }
        self.with_views.remove(id);
        if writer.is_running_backup() {
            self.running.count -= 1;
            self.running.firsts -= usize::from(writer.parent.is_none());
            self.running.opened_millis -= u128::from(writer.opened_time.0);
        }
        Some(writer)
    }
}

impl Index<&WriterId> for WriterTable {
    type Output = Writer;

    fn index(&self, id: &WriterId) -> &Writer {
        &self.all[id]
    }
}

impl Rows for WriterTable {
    fn compare(&self, later: &Self, comparison: &mut Comparison) {
        self.all.compare(&later.all, comparison);
    }

    fn put(&mut self, path: &[u8], value: &[u8]) -> Result<()> {
        self.remove(&envelope::decode(path, "a writer's number")?);
        super::rows::decode(value).map(|writer| writer.into_iter().for_each(|writer| self.insert(writer)))
    }
}

impl Serialize for WriterTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        super::cautious::serialize(&self.all, serializer)
    }
}

impl<'de> Deserialize<'de> for WriterTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let mut table = Self::default();
        BTreeMap::<WriterId, _>::deserialize(deserializer)?
            .into_values()
            .for_each(|writer| table.insert(writer));
        Ok(table)
    }
}
