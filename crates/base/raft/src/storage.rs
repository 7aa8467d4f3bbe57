//! A node's files: which ledger it belongs to and, for a voter, a snapshot and a log of records.
//! `docs/reference/formats/ledger.md` has the layout.

use std::sync::{
    Arc,
    atomic::{AtomicU8, Ordering},
};

use bytes::Bytes;
use cairn_core::{
    Context, ErrorKind, LedgerId, Level, NodeId, Result, ensure,
    envelope::{self, Envelope},
};
use cairn_env::{Disk, File};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    log::{EntryId, Index, Snapshot},
    protocol::{Record, Saved, Standing, Write},
    voters::{Members, Voters},
};

const IDENTITY_FILE: &str = "identity";
const SNAPSHOT_FILE: &str = "snapshot";
const LOG_FILE: &str = "log";
/// A node that lacks any of these fetches what it needs from the others.
pub const FILES: [&str; 3] = [IDENTITY_FILE, SNAPSHOT_FILE, LOG_FILE];
/// Its version is the highest level that the node has stored or applied. Every release reads this file first, and
/// refuses to start on a version that it doesn't know. The body is the same in all versions.
const IDENTITY: Envelope = Envelope { name: "ledger identity", magic: *b"CRRI", version: u8::MAX };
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
    pub level: Level,
}

impl Genesis {
    /// Makes the node on `disk` belong to this ledger, in place of any other, from its next start. Do it on
    /// every founding voter.
    ///
    /// No log begins in any other way: a node with an empty disk waits for the others.
    pub fn found(&self, disk: Arc<dyn Disk>, node: NodeId) -> Result<()> {
        // The identity is written last, so it shows that all this has been done, and perhaps built upon.
        if read_identity(&*disk)?.0 == Some(self.ledger) {
            return Ok(());
        }
        let last = EntryId { term: 0, index: self.index };
        let standing = Standing { is_witness: self.voters.contains_key(&node), ..Standing::default() };
        let record = Record { standing, commit: last.index, previous: last, entries: Vec::new() };
        let snapshot = Snapshot::new(last, Voters::settled(self.voters.clone()), self.state.clone());
        let storage = Storage::new(disk, None, self.level, 0);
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
    /// As the identity file has it. It changes under the lock of `ledger`.
    level: AtomicU8,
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
    fn new(disk: Arc<dyn Disk>, ledger: Option<LedgerId>, level: Level, snapshot_index: Index) -> Self {
        Self {
            disk,
            ledger: ledger.into(),
            level: level.0.into(),
            snapshot_index: snapshot_index.into(),
            tail: Mutex::new(None),
        }
    }

    /// A torn last record is dropped. Any other damage leaves what precedes it, and the node no witness. What a
    /// build above level `newest` wrote is neither: it fails as `Newer`.
    pub fn load(disk: Arc<dyn Disk>, newest: Level) -> Result<Loaded> {
        let (identity, level) = read_identity(&*disk)?;
        check_level(level, newest)?;
        let snapshot =
            read_intact(&*disk, SNAPSHOT_FILE, |bytes| SNAPSHOT.decode::<(LedgerId, Snapshot)>(bytes))?;
        let Some((ledger, snapshot)) = snapshot.filter(|(owner, _)| identity.is_none_or(|id| id == *owner))
        else {
            return Ok(Loaded {
                storage: Self::new(disk, identity, level, 0),
                ledger: identity,
                saved: Saved::default(),
            });
        };
        let bytes = read(&*disk, LOG_FILE)?.unwrap_or_default();
        let (mut records, mut rest) = (Vec::new(), &bytes[..]);
        while let Some((record, after)) = split_record(rest, ledger)? {
            records.push(record);
            rest = after;
        }
        let is_damaged = (1..rest.len()).any(|skip| !matches!(split_record(&rest[skip..], ledger), Ok(None)));
        let storage = Self::new(disk, Some(ledger), level, snapshot.last.index);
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
            self.save_identity(offered, self.level())?;
        }
        Ok(*ledger.get_or_insert(offered))
    }

    pub fn level(&self) -> Level {
        Level(self.level.load(Ordering::Acquire))
    }

    /// Call it before anything of this level is stored or applied. From then on older builds refuse the disk.
    pub fn raise_level(&self, ledger: LedgerId, level: Level) -> Result<()> {
        let _identity = self.ledger.lock();
        if level > self.level() {
            self.save_identity(ledger, level)?;
            self.level.store(level.0, Ordering::Release);
        }
        Ok(())
    }

    fn save_identity(&self, ledger: LedgerId, level: Level) -> Result<()> {
        self.disk
            .replace(IDENTITY_FILE, &IDENTITY.at(level.0).encode(&ledger))
            .context(|| "saving the ledger's id")
    }

    /// From the next start the disk counts as empty, though it still belongs to its ledger.
    pub fn discard(&self) -> Result<()> {
        *self.snapshot_index.lock() = Index::MAX;
        self.disk
            .remove(SNAPSHOT_FILE)
            .and_then(|()| self.disk.sync_dir())
            .context(|| "removing the ledger's snapshot")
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

pub fn check_level(level: Level, newest: Level) -> Result<()> {
    ensure!(
        level <= newest,
        Newer,
        "the cluster has risen to format level {level}, but this build supports only up to {newest}; upgrade Cairn on this node"
    );
    Ok(())
}

/// The highest level that a node has stored or applied. `None` if it belongs to no ledger.
pub fn stored_level(disk: &dyn Disk) -> Result<Option<Level>> {
    read_identity(disk).map(|(ledger, level)| ledger.map(|_| level))
}

/// The machine's state as a node last saved it whole, without the log that follows. It changes nothing.
pub fn stored_state(disk: &dyn Disk) -> Result<Option<Bytes>> {
    let snapshot = read_intact(disk, SNAPSHOT_FILE, |bytes| SNAPSHOT.decode::<(LedgerId, Snapshot)>(bytes))?;
    Ok(snapshot.map(|(_, snapshot)| snapshot.state))
}

fn read_identity(disk: &dyn Disk) -> Result<(Option<LedgerId>, Level)> {
    let identity = read_intact(disk, IDENTITY_FILE, |bytes| {
        let (level, body) = IDENTITY.open_versioned(bytes)?;
        Ok((Some(envelope::decode(body, IDENTITY.name)?), Level(level)))
    });
    Ok(identity?.unwrap_or_default())
}

/// A damaged file counts as a missing one.
fn read_intact<T>(disk: &dyn Disk, name: &str, decode: impl Fn(&[u8]) -> Result<T>) -> Result<Option<T>> {
    match read(disk, name)?.map(|bytes| decode(&bytes)).transpose() {
        Err(error) if error.is(ErrorKind::Corrupt) => {
            tracing::warn!(%error, "this node must fetch the ledger from the others");
            Ok(None)
        }
        decoded => decoded,
    }
}

/// The record at the start of `bytes`, if a whole one of this ledger is there, and what follows it.
fn split_record(bytes: &[u8], ledger: LedgerId) -> Result<Option<(Record, &[u8])>> {
    let split = bytes
        .split_first_chunk()
        .and_then(|(len, rest)| rest.split_at_checked(u32::from_le_bytes(*len) as usize));
    let Some((frame, rest)) = split.filter(|(frame, _)| frame.starts_with(&RECORD.magic)) else {
        return Ok(None);
    };
    match RECORD.decode::<(LedgerId, Record)>(frame) {
        Ok((owner, record)) => Ok((owner == ledger).then_some((record, rest))),
        Err(error) if error.is(ErrorKind::Newer) => Err(error),
        Err(_) => Ok(None),
    }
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
        let genesis =
            Genesis { ledger: LEDGER, voters, index: 1, state: "state".into(), level: Level::FIRST };
        genesis.found(drive.mount(), NodeId(1)).unwrap();
        let Loaded { storage, saved, .. } = Storage::load(drive.mount(), Level::FIRST).unwrap();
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
            let Loaded { storage, saved, .. } = Storage::load(drive.mount(), Level::FIRST).unwrap();
            die_after(5);
            let snapshot = Snapshot::new(last, saved.log.voters().clone(), "newer".into());
            storage.save_snapshot(LEDGER, &snapshot).unwrap_err();

            let Loaded { storage, saved, .. } = Storage::load(drive.mount(), Level::FIRST).unwrap();
            assert_eq!(saved.log.snapshot().last, last);
            die_after(changes);
            let record = Record { standing: saved.standing, commit: 3, previous: last, entries: Vec::new() };
            let _ = storage.write(LEDGER, &Write { snapshot: None, is_afresh: true, record });
            drive.lose_power();

            let saved = Storage::load(drive.mount(), Level::FIRST).unwrap().saved;
            assert!(saved.standing.is_witness && saved.log.last() == last, "seed {seed}, change {changes}");
        }
    }

    #[test]
    fn what_a_later_build_wrote_is_no_torn_tail_and_no_empty_disk() {
        let later = |format: Envelope| Envelope { version: 2, ..format }.wrap(b"anything");
        let frame = [&(later(RECORD).len() as u32).to_le_bytes()[..], &later(RECORD)].concat();
        let log = drive_with(&[vec![1]]).mount().read(LOG_FILE).unwrap().unwrap();
        for (name, bytes) in [
            (LOG_FILE, [log, frame].concat()),
            (SNAPSHOT_FILE, later(SNAPSHOT)),
            (IDENTITY_FILE, IDENTITY.at(2).encode(&LEDGER)),
        ] {
            let drive = drive_with(&[vec![1]]);
            drive.mount().replace(name, &bytes).unwrap();
            let refusal = Storage::load(drive.mount(), Level::FIRST).err();
            assert_eq!(refusal.map(|error| error.kind), Some(ErrorKind::Newer), "{name}");
        }
    }

    proptest! {
        #[test]
        fn damage_leaves_a_prefix_and_only_a_torn_tail_goes_unremarked(
            commands in prop::collection::vec(any::<Vec<u8>>(), 1..6), file: Pick, offset: Pick,
        ) {
            let drive = drive_with(&commands);
            let whole = Storage::load(drive.mount(), Level::FIRST).unwrap().saved;
            assert_eq!(whole.log.last().index, 1 + commands.len() as u64);
            let (path, size) = file.get(&drive.files()).clone();
            drive.rot(&path, offset.index(size as usize) as u64);

            let Loaded { saved, ledger, .. } = Storage::load(drive.mount(), Level::FIRST).unwrap();
            assert_eq!(ledger, Some(LEDGER));
            assert!(saved.log.entries_from(2).zip(whole.log.entries_from(2)).all(|(kept, written)| kept == written));
            assert!(!saved.standing.is_witness || saved.log.last().index + 1 >= whole.log.last().index);
        }
    }
}
