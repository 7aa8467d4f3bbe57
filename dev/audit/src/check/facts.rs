//! What holds across records, whatever their order.

use std::collections::{HashMap, HashSet};

use crate::{
    manifest::Manifest,
    record::{Ending, Event, Lack, Record},
};

pub struct Sent<'a> {
    pub host: &'a str,
    pub manifest: &'a Manifest,
    pub cold: bool,
}

#[derive(Default)]
pub struct Facts<'a> {
    pub sent_by_tag: HashMap<&'a str, Sent<'a>>,
    /// The snapshots that a backup reported as complete.
    pub confirmed: HashSet<&'a str>,
    /// Those that any actor asked to forget at any time.
    pub expired: HashSet<&'a str>,
    pub snapshots_by_tag: HashMap<&'a str, HashSet<&'a str>>,
    pub lack_by_tag: HashMap<&'a str, Lack>,
    pub undeleted: HashSet<&'a str>,
    pub has_wrong_clocks: bool,
    /// By tag, the digest of a guest's disk after a write during that backup.
    overwritten: HashMap<&'a str, &'a str>,
    /// By snapshot, its digest once a path has been erased from it.
    pub erased: HashMap<&'a str, &'a str>,
    /// The tags of the backups that are known never to have begun again.
    straight: HashSet<&'a str>,
    tag_by_snapshot: HashMap<&'a str, &'a str>,
    /// The digests of each snapshot's successful restores.
    restores: HashMap<&'a str, Vec<Option<&'a str>>>,
}

impl<'a> Facts<'a> {
    pub fn gather(records: &'a [Record]) -> Self {
        let mut facts = Self::default();
        for event in records.iter().flatten() {
            match event {
                Event::Sending { tag, host, manifest, cold } => {
                    facts.sent_by_tag.insert(tag, Sent { host, manifest, cold: *cold });
                }
                Event::Lacking { tag, lack } => _ = facts.lack_by_tag.insert(tag, *lack),
                Event::BackedUp { tag, saved: Some(saved), .. } => {
                    facts.confirmed.insert(&saved.snapshot);
                    facts.link(&saved.snapshot, tag);
                    facts.straight.extend((saved.retries == 0).then_some(tag.as_str()));
                }
                Event::Listed { snapshots, .. } => {
                    for snapshot in snapshots {
                        snapshot.tags.iter().for_each(|tag| facts.link(&snapshot.id, tag));
                    }
                }
                Event::Restored { snapshot, ending: Ending::Succeeded, digest, .. } => {
                    facts.restores.entry(snapshot).or_default().push(digest.as_deref());
                }
                Event::Forgetting(ids) => facts.expired.extend(ids.iter().map(String::as_str)),
                Event::Erasing { snapshot, digest } => _ = facts.erased.insert(snapshot, digest),
                Event::Fault(fault) => facts.has_wrong_clocks |= fault == "WrongClocks",
                Event::Undeleting(id) => _ = facts.undeleted.insert(id),
                Event::Overwritten { tag, digest } => _ = facts.overwritten.insert(tag, digest),
                _ => {}
            }
        }
        facts
    }

    fn link(&mut self, snapshot: &'a str, tag: &'a str) {
        self.tag_by_snapshot.insert(snapshot, tag);
        self.snapshots_by_tag.entry(tag).or_default().insert(snapshot);
    }

    pub fn sent_as(&self, snapshot: &str) -> Option<&Sent<'a>> {
        self.sent_by_tag.get(self.tag_by_snapshot.get(snapshot)?)
    }

    /// Enough to find the backup in the records.
    pub fn describe(&self, snapshot: &str) -> String {
        let (Some(tag), Some(sent)) = (self.tag_by_snapshot.get(snapshot), self.sent_as(snapshot)) else {
            return format!("snapshot {snapshot}, which nobody sent");
        };
        let digests = self.restores.get(snapshot).map_or(&[][..], Vec::as_slice);
        let exact = digests.iter().filter(|&&digest| self.is_exact(snapshot, digest)).count();
        format!(
            "snapshot {snapshot} of {}'s backup {tag}, exact in {exact} of {} restores",
            sent.host,
            digests.len()
        )
    }

    pub fn is_lacking(&self, snapshot: &str) -> bool {
        self.tag_by_snapshot.get(snapshot).is_some_and(|tag| self.lack_by_tag.contains_key(tag))
    }

    pub fn is_exact(&self, snapshot: &str, digest: Option<&str>) -> bool {
        let tag = self.tag_by_snapshot.get(snapshot).filter(|&tag| !self.straight.contains(tag));
        let later = tag.and_then(|tag| self.overwritten.get(tag).copied());
        let sent = self.sent_as(snapshot).map(|sent| sent.manifest.digest.as_str());
        digest.is_some() && [sent, later, self.erased.get(snapshot).copied()].contains(&digest)
    }

    /// Whether it was restored at least once, and never wrongly.
    pub fn restores(&self, snapshot: &str) -> bool {
        let digests = self.restores.get(snapshot);
        digests.is_some_and(|digests| digests.iter().all(|&digest| self.is_exact(snapshot, digest)))
    }
}
