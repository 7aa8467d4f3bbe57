//! Saves an undo point, and guards what it doesn't hold.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    sync::Arc,
};

use cairn_api::diff::Difference;
use cairn_core::{Context, Result, ensure};
use cairn_restore::Guard;
use cairn_snapshot::read::{Change, SnapshotPath};
use rustix::{
    fs::{SeekFrom, seek},
    io::Errno,
};

use super::{Intent, Item, LIST, Likeness, Record, databases};
use crate::{
    text::{MAX_PATH_BYTES, local},
    worker::{Follower, groups::GroupGiver, home::Home},
};

const PIECE_BYTES: u64 = 1 << 20;

pub struct Draft {
    list: File,
    data: File,
    hasher: blake3::Hasher,
    max_bytes: u64,
}

/// What a dry run names, with all that lies in the folders that would go. `saved` tells what the snapshot has.
pub fn intents_of(
    changes: Vec<Difference>,
    saved: impl Fn(&SnapshotPath) -> Option<Likeness>,
) -> Result<BTreeMap<SnapshotPath, Intent>> {
    let goes = |it: &&Difference| matches!(it.change, Change::Removed | Change::Type);
    let mut unlisted = Vec::from_iter(changes.iter().filter(goes).map(|it| it.path.clone()));
    let intent = |it: Difference| (it.path.clone(), saved(&it.path).map_or(Intent::Remove, Intent::Leave));
    let mut intents = BTreeMap::from_iter(changes.into_iter().map(intent));
    while let Some(folder) = unlisted.pop() {
        if local(&folder).symlink_metadata().is_ok_and(|found| found.is_dir()) {
            for entry in fs::read_dir(local(&folder)).context(|| &folder)? {
                let path = folder.join(entry?.file_name().as_encoded_bytes());
                unlisted.extend(intents.insert(path.clone(), Intent::Remove).is_none().then_some(path));
            }
        }
    }
    Ok(intents)
}

/// Lets a restore make only the paths in the list, and take away only folders, which go when they are empty, and files as
/// they were saved. Mail that arrives after this would otherwise be deleted, and be in no undo point.
fn guard_for(home: Arc<Home>, records: &BTreeMap<SnapshotPath, Record>) -> Guard {
    let held =
        |record: &Record| record.before.as_ref().filter(|_| record.intent != Intent::Pass).map(Item::version);
    let saved = records.iter().map(|(path, record)| (path.clone(), held(record)));
    let saved = BTreeMap::from_iter(saved);
    Arc::new(move |path| {
        let may_change = match Item::find(&home, path)? {
            None => saved.contains_key(path),
            Some(found) => found.is_folder() || saved.get(path) == Some(&Some(found.version())),
        };
        ensure!(may_change, Io, "left as it is, since it changed after the undo point was saved");
        Ok(())
    })
}

impl Draft {
    pub(super) fn new(list: File, data: File, max_bytes: u64) -> Self {
        Self { list, data, hasher: blake3::Hasher::new(), max_bytes }
    }

    pub(in crate::worker) fn save(
        self,
        home: &Arc<Home>,
        mut intents: BTreeMap<SnapshotPath, Intent>,
        giver: &GroupGiver,
        follower: &Follower,
    ) -> Result<Guard> {
        ensure!(
            intents.keys().all(|path| local(path).as_os_str().len() < MAX_PATH_BYTES),
            TooLarge,
            "nothing was changed, as an undo can't reach a path of {MAX_PATH_BYTES} bytes; restore a copy, or go without an undo point"
        );
        for path in databases::parts_beside(home, intents.keys()) {
            intents.entry(path).or_insert(Intent::Pass);
        }
        for mut path in Vec::from_iter(intents.keys().cloned()) {
            let mut intent = Intent::Enter;
            while home.path.contains(&path.parent()) {
                path.pop();
                let known = intents.entry(path.clone()).or_insert(intent);
                if *known == Intent::Pass {
                    *known = intent;
                }
                intent = Intent::Pass;
            }
        }
        let records = self.write(home, intents, giver, follower).map_err(|mut error| {
            error.message = format!(
                "nothing was changed, as the undo point can't be saved: {error}. Choose less, restore a copy, or go without an undo point"
            );
            error
        })?;
        Ok(guard_for(home.clone(), &records))
    }

    fn write(
        mut self,
        home: &Home,
        intents: BTreeMap<SnapshotPath, Intent>,
        giver: &GroupGiver,
        follower: &Follower,
    ) -> Result<BTreeMap<SnapshotPath, Record>> {
        let (mut records, mut linked) = (BTreeMap::new(), BTreeMap::<_, Item>::new());
        for (path, intent) in intents {
            follower.ensure_wanted()?;
            let mut before = Item::find(home, &path)?;
            if let Some(file) = before.as_mut().filter(|item| item.file_type().is_file()) {
                match linked.get(&file.identity).filter(|other| other.version() == file.version()) {
                    Some(other) => *file = other.clone(),
                    None => self.copy(
                        file.open(home, &path, giver).context(|| &path)?.into(),
                        &path,
                        file,
                        follower,
                    )?,
                }
                linked.extend(file.has_other_names.then(|| (file.identity, file.clone())));
            }
            records.insert(path, Record { before, intent });
        }
        if !records.is_empty() {
            let named = Vec::from_iter(records.iter().map(|(path, record)| (path.relative(), record)));
            let list = LIST.encode(&(self.hasher.finalize().as_bytes(), named));
            self.ensure_room_for(list.len())?;
            self.data.sync_all()?;
            self.list.write_all(&list)?;
            self.list.sync_all()?;
        }
        Ok(records)
    }

    /// A file that is written to meanwhile gets another version, so the guard keeps it.
    fn copy(&mut self, file: File, path: &SnapshotPath, item: &mut Item, follower: &Follower) -> Result<()> {
        let size = item.likeness.size;
        item.start = self.hasher.count();
        let (mut at, mut piece) = (0, Vec::new());
        while at < size {
            follower.ensure_wanted()?;
            at = match seek(&file, SeekFrom::Data(at)) {
                Err(Errno::NXIO) => break,
                found => found.unwrap_or(at),
            };
            let hole = seek(&file, SeekFrom::Hole(at)).ok().filter(|&hole| hole > at).unwrap_or(size);
            piece.resize(hole.min(size).saturating_sub(at).min(PIECE_BYTES) as usize, 0);
            let read @ 1.. = file.read_at(&mut piece, at).context(|| path)? else { break };
            self.ensure_room_for(read)?;
            self.hasher.update(&piece[..read]);
            self.data.write_all(&piece[..read])?;
            item.extents.push(at..at + read as u64);
            at += read as u64;
        }
        Ok(())
    }

    fn ensure_room_for(&self, more: usize) -> Result<()> {
        let fits = self.hasher.count() + more as u64 <= self.max_bytes;
        ensure!(fits, TooLarge, "this account has room for only {} more", cairn_units::bytes(self.max_bytes));
        Ok(())
    }
}
