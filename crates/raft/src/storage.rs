//! A node's files: which ledger it belongs to and, for a voter, a snapshot and a log of records.
//! `docs/formats/ledger.md` has the layout.

use std::sync::Arc;

use bytes::Bytes;
use cairn_core::{Context, ErrorKind, LedgerId, NodeId, Result, ensure, envelope::Envelope};
use cairn_env::{Disk, File};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    log::{EntryId, Index, Snapshot},
    protocol::{Record, Saved, Standing, Write},
    voters::{Members, Voters},
};

const IDENTITY_FILE: &str = "identity";
const SNAPSHOT_FILE: &str = "snapshot";
const LOG_FILE: &str = "log";
const IDENTITY: Envelope = Envelope { name: "ledger identity", magic: *b"CRRI", version: 1 };
const SNAPSHOT: Envelope = Envelope { name: "ledger snapshot", magic: *b"CRRS", version: 1 };
const RECORD: Envelope = Envelope { name: "ledger log record", magic: *b"CRRL", version: 1 };

/// The log file grows by this many zeros at a time. A sync that changes no size needn't wait for the file
/// system's journal, which the store keeps busy.
const GROWTH_BYTES: usize = if cfg!(test) { 64 } else { 256 << 10 };

/// How a log begins: the machine's state as of `index`, and its first voters.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Genesis {
    pub ledger: LedgerId,
    pub voters: Members,
    pub index: Index,
    pub state: Bytes,
}

impl Genesis {
    /// Makes the node on `disk` belong to this ledger, in place of any other, from its next start. Do it on
    /// every founding voter.
    ///
    /// No log begins in any other way: a node with an empty disk waits for the others.
    pub fn found(&self, disk: Arc<dyn Disk>, node: NodeId) -> Result<()> {
        // The identity is written last, so it shows that all this has been done, and perhaps built upon.
        if read_intact(&*disk, IDENTITY_FILE, &IDENTITY)? == Some(self.ledger) {
            return Ok(());
        }
        let last = EntryId { term: 0, index: self.index };
        let standing = Standing { is_witness: self.voters.contains_key(&node), ..Standing::default() };
        let record = Record { standing, commit: last.index, previous: last, entries: Vec::new() };
        let snapshot = Snapshot::new(last, Voters::settled(self.voters.clone()), self.state.clone());
        let storage = Storage::new(disk, None, 0);
        storage.write(self.ledger, &Write { snapshot: Some(snapshot), is_afresh: true, record })?;
        storage.adopt(self.ledger).map(drop)
    }
}

pub struct Loaded {
    pub storage: Storage,
    pub ledger: Option<LedgerId>,
    pub saved: Saved,
}

pub struct Storage {
    disk: Arc<dyn Disk>,
    ledger: Mutex<Option<LedgerId>>,
    /// Of the snapshot on disk. Its own lock, so that a large snapshot holds up no append.
    snapshot_index: Mutex<Index>,
    tail: Mutex<Option<Tail>>,
}

struct Tail {
    file: Arc<dyn File>,
    end: u64,
    size: u64,
}

impl Storage {
    fn new(disk: Arc<dyn Disk>, ledger: Option<LedgerId>, snapshot_index: Index) -> Self {
        Self { disk, ledger: ledger.into(), snapshot_index: snapshot_index.into(), tail: Mutex::new(None) }
    }

    /// A torn last record is dropped. Any other damage leaves what precedes it, and the node no witness.
    pub fn load(disk: Arc<dyn Disk>) -> Result<Loaded> {
        let identity = read_intact(&*disk, IDENTITY_FILE, &IDENTITY)?;
        let snapshot = read_intact::<(LedgerId, Snapshot)>(&*disk, SNAPSHOT_FILE, &SNAPSHOT)?;
        let Some((ledger, snapshot)) = snapshot.filter(|(owner, _)| identity.is_none_or(|id| id == *owner))
        else {
            return Ok(Loaded {
                storage: Self::new(disk, identity, 0),
                ledger: identity,
                saved: Saved::default(),
            });
        };
        let bytes = read(&*disk, LOG_FILE)?.unwrap_or_default();
        let (mut records, mut rest) = (Vec::new(), &bytes[..]);
        while let Some((record, after)) = split_record(rest, ledger) {
            records.push(record);
            rest = after;
        }
        let is_damaged = (1..rest.len()).any(|skip| split_record(&rest[skip..], ledger).is_some());
        let storage = Self::new(disk, Some(ledger), snapshot.last.index);
        let mut saved = Saved::replay(snapshot, records);
        if is_damaged {
            tracing::warn!(offset = bytes.len() - rest.len(), "the ledger's log is damaged");
            saved.standing.is_witness = false;
        }
        Ok(Loaded { storage, ledger: Some(ledger), saved })
    }

    /// Returns the ledger that this disk belongs to, which is `offered` if it had none.
    pub fn adopt(&self, offered: LedgerId) -> Result<LedgerId> {
        let mut ledger = self.ledger.lock();
        if ledger.is_none() {
            self.disk
                .replace(IDENTITY_FILE, &IDENTITY.encode(&offered))
                .context(|| "saving the ledger's id")?;
        }
        Ok(*ledger.get_or_insert(offered))
    }

    /// Does nothing if a newer snapshot is there already.
    pub fn save_snapshot(&self, ledger: LedgerId, snapshot: &Snapshot) -> Result<()> {
        let mut index = self.snapshot_index.lock();
        if snapshot.last.index > *index {
            let bytes = SNAPSHOT.encode(&(ledger, snapshot));
            self.disk.replace(SNAPSHOT_FILE, &bytes).context(|| "saving the ledger's snapshot")?;
            *index = snapshot.last.index;
        }
        Ok(())
    }

    /// Durable on return. After a failure, only a write that starts afresh is accepted.
    pub fn write(&self, ledger: LedgerId, write: &Write) -> Result<()> {
        if let Some(snapshot) = &write.snapshot {
            self.save_snapshot(ledger, snapshot)?;
        }
        let record = RECORD.encode(&(ledger, &write.record));
        let len = u32::try_from(record.len());
        ensure!(len.is_ok(), Invalid, "the ledger's log has grown too long to save");
        let frame = [&len.unwrap_or_default().to_le_bytes()[..], &record].concat();
        let mut slot = self.tail.lock();
        let tail = match slot.take() {
            Some(tail) if !write.is_afresh => tail.append(frame),
            Some(_) => self.start_log(&frame),
            None => {
                assert!(write.is_afresh, "a log is continued only after a good write");
                // The last process may have died between a snapshot's rename and its sync. A power cut could
                // then keep the new log and lose the snapshot that it builds on.
                self.disk.sync_dir().and_then(|()| self.start_log(&frame))
            }
        };
        *slot = Some(tail.context(|| "saving the ledger's log")?);
        Ok(())
    }

    fn start_log(&self, frame: &[u8]) -> std::io::Result<Tail> {
        self.disk.replace(LOG_FILE, frame)?;
        let end = frame.len() as u64;
        Ok(Tail { file: self.disk.open(LOG_FILE)?, end, size: end })
    }
}

impl Tail {
    fn append(self, mut frame: Vec<u8>) -> std::io::Result<Self> {
        let end = self.end + frame.len() as u64;
        if end > self.size {
            frame.resize(frame.len() + GROWTH_BYTES, 0);
        }
        self.file.write_at(&frame, self.end)?;
        self.file.sync()?;
        Ok(Self { end, size: self.size.max(self.end + frame.len() as u64), ..self })
    }
}

fn read(disk: &dyn Disk, name: &str) -> Result<Option<Vec<u8>>> {
    disk.read(name).context(|| format!("reading the ledger's {name} file"))
}

/// A damaged file counts as a missing one.
fn read_intact<T: DeserializeOwned>(disk: &dyn Disk, name: &str, format: &Envelope) -> Result<Option<T>> {
    match read(disk, name)?.map(|bytes| format.decode(&bytes)).transpose() {
        Err(error) if error.is(ErrorKind::Corrupt) => {
            tracing::warn!(%error, "this node must fetch the ledger from the others");
            Ok(None)
        }
        decoded => decoded,
    }
}

/// The record at the start of `bytes`, if a whole one of this ledger is there, and what follows it.
fn split_record(bytes: &[u8], ledger: LedgerId) -> Option<(Record, &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (frame, rest) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)?;
    if !frame.starts_with(&RECORD.magic) {
        return None;
    }
    let (owner, record): (LedgerId, Record) = RECORD.decode(frame).ok()?;
    (owner == ledger).then_some((record, rest))
}

#[cfg(test)]
mod tests {
    use cairn_world::Drive;
    use proptest::{prelude::*, sample::Index as Pick};

    use super::*;
    use crate::log::{Content, Entry};

    const LEDGER: LedgerId = LedgerId(1);

    /// A founded disk with a record for each command.
    fn drive_with(commands: &[Vec<u8>]) -> Drive {
        let drive = Drive::new(0);
        let voters = [(NodeId(1), "a".into())].into();
        let genesis = Genesis { ledger: LEDGER, voters, index: 1, state: "state".into() };
        genesis.found(drive.mount(), NodeId(1)).unwrap();
        let Loaded { storage, saved, .. } = Storage::load(drive.mount()).unwrap();
        for (index, command) in (1..).zip(commands) {
            let entries = vec![Entry { term: 0, content: Content::Command(command.clone().into()) }];
            let record =
                Record { standing: saved.standing, commit: 1, previous: EntryId { term: 0, index }, entries };
            storage.write(LEDGER, &Write { snapshot: None, is_afresh: index == 1, record }).unwrap();
        }
        drive
    }

    #[test]
    fn a_log_never_outlasts_the_snapshot_that_it_builds_on() {
        let last = EntryId { term: 0, index: 3 };
        for (seed, changes) in (0..40).flat_map(|seed| (0..8).map(move |changes| (seed, changes))) {
            let drive = Drive::new(seed);
            drive.roll_back(&drive_with(&[vec![1], vec![2]]).image());
            let die_after = |changes| {
                let victim = drive.clone();
                drive.after_changes(changes, move || victim.unmount());
            };
            // The process is killed between the snapshot's rename and the sync of its folder.
            let Loaded { storage, saved, .. } = Storage::load(drive.mount()).unwrap();
            die_after(5);
            let snapshot = Snapshot::new(last, saved.log.voters().clone(), "newer".into());
            storage.save_snapshot(LEDGER, &snapshot).unwrap_err();

            let Loaded { storage, saved, .. } = Storage::load(drive.mount()).unwrap();
            assert_eq!(saved.log.snapshot().last, last);
            die_after(changes);
            let record = Record { standing: saved.standing, commit: 3, previous: last, entries: Vec::new() };
            let _ = storage.write(LEDGER, &Write { snapshot: None, is_afresh: true, record });
            drive.lose_power();

            let saved = Storage::load(drive.mount()).unwrap().saved;
            assert!(saved.standing.is_witness && saved.log.last() == last, "seed {seed}, change {changes}");
        }
    }

    proptest! {
        #[test]
        fn damage_leaves_a_prefix_and_only_a_torn_tail_goes_unremarked(
            commands in prop::collection::vec(any::<Vec<u8>>(), 1..6), file: Pick, offset: Pick,
        ) {
            let drive = drive_with(&commands);
            let whole = Storage::load(drive.mount()).unwrap().saved;
            assert_eq!(whole.log.last().index, 1 + commands.len() as u64);
            let (path, size) = file.get(&drive.files()).clone();
            drive.rot(&path, offset.index(size as usize) as u64);

            let Loaded { saved, ledger, .. } = Storage::load(drive.mount()).unwrap();
            assert_eq!(ledger, Some(LEDGER));
            assert!(saved.log.entries_from(2).zip(whole.log.entries_from(2)).all(|(kept, written)| kept == written));
            assert!(!saved.standing.is_witness || saved.log.last().index + 1 >= whole.log.last().index);
        }
    }
}
