//! The end of a group, and the change of the code that new groups get.

use std::collections::BTreeSet;

use cairn_core::{Code, GroupId, Result};

use super::{Group, Ledger, Settings};

impl Ledger {
    /// The groups that unsettled writers may have written to, with repeats.
    pub fn granted_groups(&self) -> impl Iterator<Item = GroupId> {
        self.writers().flat_map(|writer| &writer.groups).map(|group| group.id)
    }

    /// The groups that hold nothing but garbage, and that nobody can write to. It reads the whole list of packs.
    pub fn empty_groups(&self) -> BTreeSet<GroupId> {
        // A recovery doesn't list the packs that it couldn't read, so until it has ended any group may have some.
        let groups = self.map.standing_groups().filter(|_| self.recovery.is_none());
        let mut empty: BTreeSet<GroupId> = groups.map(|group| group.id).collect();
        let segments = self.segments.kept().map(|segment| segment.object.group);
        let listed = segments.chain(self.records().iter().map(|(_, group, _)| group));
        for used in self.packs.groups().chain(listed).chain(self.granted_groups()) {
            empty.remove(&used);
        }
        empty
    }

    /// A dissolved group keeps its id, which old index entries still name, but has no slots.
    pub(super) fn dissolve(&mut self, groups: &[GroupId]) {
        let empty = self.empty_groups();
        for group in groups.iter().filter(|group| empty.contains(group)) {
            self.map.groups[group.0 as usize].slots.clear();
            self.map.version += 1;
        }
    }

    /// The groups of copies that are too wide for the code, and that hold nothing but snapshots' records. Nothing
    /// rewrites a record, since a recovery goes by its name. It reads the whole list of packs.
    pub fn groups_to_narrow(&self) -> BTreeSet<GroupId> {
        let is_due = |group: &&Group| {
            group.data_shards == 1
                && group.is_too_wide(self.map.settings.code)
                && group.slots.iter().all(|slot| slot.filling.is_none())
                && self.recovery.is_none()
        };
        let mut due: BTreeSet<GroupId> =
            self.map.standing_groups().filter(is_due).map(|group| group.id).collect();
        let segments = self.segments.kept().map(|segment| segment.object.group);
        for used in self.packs.groups().chain(segments).chain(self.granted_groups()) {
            due.remove(&used);
        }
        due
    }

    /// The copies that stay needn't be counted first, since repair rebuilds a record from the ledger's own.
    pub(super) fn narrow(&mut self, groups: &[GroupId]) {
        let (due, copies) = (self.groups_to_narrow(), usize::from(self.map.settings.code.parity) + 1);
        for group in groups.iter().filter(|group| due.contains(group)) {
            self.map.groups[group.0 as usize].slots.truncate(copies);
            self.map.version += 1;
        }
    }

    pub(super) fn set_code(&mut self, code: Code) -> Result<()> {
        Settings { code, ..self.map.settings.clone() }.check()?;
        self.map.is_recoding |= code != self.map.settings.code;
        self.map.change_settings(|settings| settings.code = code);
        Ok(())
    }

    pub(super) fn end_recoding(&mut self, code: Code) {
        self.map.is_recoding &= code != self.map.settings.code;
        self.map.version += 1;
    }
}
