//! Judges a record against the promises. It sees nothing but the record.

use std::collections::{BTreeMap, BTreeSet};

use super::record::{Entry, Operation};

#[derive(Debug, Default)]
pub struct Verdict {
    /// How many facts were checked for each promise.
    pub checked: BTreeMap<&'static str, u64>,
    /// How many commands failed and said so, which faults may cause.
    pub explicit_failures: u64,
    pub packs_retired: u64,
    pub violations: Vec<String>,
}

impl Verdict {
    fn require(&mut self, promise: &'static str, holds: bool, entry: &Entry, otherwise: &str) {
        *self.checked.entry(promise).or_default() += 1;
        if !holds {
            self.violations.push(format!("{promise}: {otherwise}: {entry:?}"));
        }
    }
}

/// A backup that reported success.
struct Confirmed<'a> {
    entry: &'a Entry,
    host: &'a str,
    files: &'a str,
    forget: Option<&'a Entry>,
    restored_after_healing: bool,
}

pub fn check(record: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let mut confirmed = BTreeMap::<&str, Confirmed>::new();
    let (mut anchored, mut awaited) = (BTreeSet::new(), BTreeMap::<&str, &Entry>::new());
    // Each host and the operator run one command at a time, so the record has their commands in order.
    for entry in record {
        let succeeded = entry.code == Some(0);
        if !matches!(entry.operation, Operation::Backup { killed: true, .. } | Operation::Crash { .. }) {
            let explicit = entry.code == Some(1) && !entry.message.is_empty() && !entry.healed;
            verdict.explicit_failures += u64::from(explicit);
            let promise = if matches!(entry.operation, Operation::Backup { .. }) { "P5" } else { "P6" };
            verdict.require(
                promise,
                succeeded || explicit,
                entry,
                "neither a success nor an explicit failure during faults",
            );
        }
        match &entry.operation {
            Operation::Backup { host, files, snapshot, .. } => {
                verdict.require(
                    "P5",
                    snapshot.is_some() || !succeeded,
                    entry,
                    "a success without a snapshot",
                );
                let backup = Confirmed { entry, host, files, forget: None, restored_after_healing: false };
                confirmed.extend(snapshot.as_deref().map(|snapshot| (snapshot, backup)));
            }
            Operation::Restore { snapshot, files } if succeeded => {
                let backup = confirmed.get_mut(&**snapshot);
                let same = backup.as_ref().is_some_and(|backup| Some(backup.files) == files.as_deref());
                verdict.require("P1", same, entry, "restored other files than were backed up");
                backup.into_iter().for_each(|backup| backup.restored_after_healing |= entry.healed);
            }
            Operation::Forget { snapshot } => {
                confirmed.get_mut(&**snapshot).into_iter().for_each(|backup| backup.forget = Some(entry));
            }
            Operation::List { host, snapshots } if succeeded => {
                let agrees = |(id, backup): (&&str, &Confirmed)| match backup.forget {
                    None => snapshots.contains(*id),
                    Some(forget) => forget.code != Some(0) || !snapshots.contains(*id),
                };
                let current = confirmed.iter().filter(|(_, backup)| backup.host == host).all(agrees);
                verdict.require(
                    "P6",
                    current,
                    entry,
                    "the list lacks a confirmed snapshot, or has a forgotten one",
                );
            }
            Operation::Collect { packs_retired } => verdict.packs_retired += packs_retired,
            Operation::Anchor { chunks } => {
                verdict.require(
                    "P4",
                    !chunks.is_empty(),
                    entry,
                    "the anchor names no chunks, so nothing would be checked",
                );
                anchored.extend(chunks.iter().cloned());
            }
            Operation::Crash { chunks } => awaited.extend(chunks.iter().map(|chunk| (&**chunk, entry))),
            Operation::Dump { chunks } if succeeded => {
                verdict.require(
                    "P4",
                    chunks.is_superset(&anchored),
                    entry,
                    "a referenced chunk left the index",
                );
                for _ in chunks.iter().filter_map(|chunk| awaited.remove(&**chunk)) {
                    verdict.require("P3", true, entry, "");
                }
            }
            Operation::Check => {
                verdict.require("P2", succeeded, entry, "an entry of the index isn't readable")
            }
            Operation::Restore { .. } | Operation::List { .. } | Operation::Dump { .. } => {}
        }
    }
    for (chunk, crash) in awaited {
        verdict.require("P3", false, crash, &format!("acknowledged chunk {chunk} never reached the index"));
    }
    for backup in confirmed.values().filter(|backup| backup.forget.is_none()) {
        verdict.require(
            "P1",
            backup.restored_after_healing,
            backup.entry,
            "it didn't restore once the faults were over",
        );
    }
    verdict
}

#[test]
fn each_planted_fault_is_caught() {
    let set = |names: &[&str]| names.iter().map(|name| name.to_string()).collect::<BTreeSet<_>>();
    let entry = |operation| Entry {
        began: 0.0,
        ended: 0.0,
        code: Some(0),
        message: String::new(),
        healed: true,
        operation,
    };
    let restore = |files: &str| entry(Operation::Restore { snapshot: "s".into(), files: Some(files.into()) });
    let list = |snapshots| entry(Operation::List { host: "h".into(), snapshots: set(snapshots) });
    let dump = |chunks| entry(Operation::Dump { chunks: set(chunks) });
    let sound = [
        entry(Operation::Backup {
            host: "h".into(),
            files: "f".into(),
            snapshot: Some("s".into()),
            killed: false,
        }),
        entry(Operation::Anchor { chunks: set(&["kept"]) }),
        entry(Operation::Crash { chunks: set(&["salvaged"]) }),
        restore("f"),
        list(&["s"]),
        dump(&["kept", "salvaged"]),
        entry(Operation::Check),
    ];
    assert_eq!(check(&sound).violations, Vec::<String>::new());
    for (promise, at, planted) in [
        ("P1", 3, restore("other")),
        ("P2", 6, Entry { code: Some(1), ..sound[6].clone() }),
        ("P3", 5, dump(&["kept"])),
        ("P4", 5, dump(&["salvaged"])),
        ("P5", 0, Entry { code: Some(3), ..sound[0].clone() }),
        ("P6", 4, list(&[])),
    ] {
        let mut record = sound.clone();
        record[at] = planted;
        assert!(
            check(&record).violations.iter().any(|violation| violation.starts_with(promise)),
            "{promise}"
        );
    }
}
