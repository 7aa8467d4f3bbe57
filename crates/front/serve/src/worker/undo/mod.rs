//! The undo point: what a task is about to change, kept on this host. See `journal/undo-points.md`.
//!
//! It is two files that only the server can open. `ID.data` has the contents of the files that will go. `ID.list` has a
//! [`Record`] for each path that will change, and for each folder on the way. The list is written last, and both are synced
//! before anything changes.

mod closed;
mod databases;
mod former;
mod item;
mod putting_back;
mod saving;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::ErrorKind::NotFound,
    path::PathBuf,
};

use cairn_core::{Context, Result, ensure, envelope::Envelope};
use cairn_snapshot::read::SnapshotPath;
use serde::{Deserialize, Serialize};

use self::item::Item;
pub(super) use self::{
    closed::{close_folders, open_folders},
    databases::unchosen_logs,
    item::Likeness,
    saving::{Draft, intents_of},
};

const LIST: Envelope = Envelope { name: "undo point", magic: *b"CRUP", version: 1 };
const ENDINGS: [&str; 2] = ["list", "data"];

/// The hash of the data, and the records by their paths.
type List = ([u8; 32], Vec<(Vec<u8>, Record)>);

/// The path of its files, without their endings.
#[derive(Serialize, Deserialize)]
pub struct UndoPoint(pub PathBuf);

/// What a task means to leave at a path. It is noted beforehand, so it is known also of a task that was killed, and never
/// includes an edit that was made while the task ran.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Intent {
    /// It is a folder that only leads to a change, or a part of a database that stays while another part changes. The point
    /// holds such a part too, since a log is of no use without its database.
    Pass,
    /// It is a folder that gains or loses names, and so gets a new time.
    Enter,
    Remove,
    Leave(Likeness),
    /// A point of 0.5.0 doesn't say.
    Unknown,
}

#[derive(Serialize, Deserialize)]
struct Record {
    before: Option<Item>,
    intent: Intent,
}

pub struct Saved {
    data: File,
    records: BTreeMap<SnapshotPath, Record>,
}

impl UndoPoint {
    fn files(&self, endings: [&str; 2]) -> [PathBuf; 2] {
        endings.map(|ending| self.0.with_extension(ending))
    }

    fn all_files(&self) -> impl Iterator<Item = PathBuf> {
        self.files(ENDINGS).into_iter().chain(self.files(former::ENDINGS))
    }

    /// Only a list that is missing or cut short shows that it isn't. One that can't be read just now may be read later.
    pub fn may_be_whole(&self) -> bool {
        let judge = |endings, is_whole: fn(Vec<u8>) -> bool| {
            fs::read(&self.files(endings)[0]).map_or_else(|error| error.kind() != NotFound, is_whole)
        };
        judge(ENDINGS, |list| LIST.open(&list).is_ok())
            || judge(former::ENDINGS, |list| list.ends_with(former::END))
    }

    /// Whether it has saved anything at or below these paths. One of 0.5.0, or one that can't be read, gives no answer.
    pub fn holds_any_of(&self, paths: &[SnapshotPath]) -> Option<bool> {
        let (_, records): List = LIST.decode(&fs::read(&self.files(ENDINGS)[0]).ok()?).ok()?;
        let saved = records.iter().filter(|(_, record)| record.before.is_some());
        let mut saved = saved.filter_map(|(path, _)| SnapshotPath::parse(path).ok());
        Some(saved.any(|saved| paths.iter().any(|path| path.contains(&saved))))
    }

    pub fn bytes(&self) -> u64 {
        self.all_files().filter_map(|file| file.metadata().ok()).map(|found| found.len()).sum()
    }

    pub fn remove(&self) -> Result<()> {
        self.all_files().try_for_each(|file| match fs::remove_file(file) {
            Err(error) if error.kind() != NotFound => Err(error.into()),
            _ => Ok(()),
        })
    }

    pub(super) fn create(&self, max_bytes: u64) -> Result<Draft> {
        // A request is run again if its task's record couldn't be read, and must then leave that task's point.
        let [list, data] = self.files(ENDINGS).map(File::create_new);
        File::open(self.0.with_file_name(""))?.sync_all()?;
        Ok(Draft::new(list?, data?, max_bytes))
    }

    /// `asked` are the paths of its task.
    pub(super) fn open(&self, asked: &[SnapshotPath]) -> Result<Saved> {
        let ([list, data], former) = (self.files(ENDINGS), self.files(former::ENDINGS));
        if former[0].exists() {
            return former::open(former, asked);
        }
        let (hash, records): List =
            LIST.decode(&fs::read(list).context(|| "the undo point is no longer kept")?)?;
        let data = File::open(data)?;
        ensure!(
            blake3::Hasher::new().update_reader(&data)?.finalize() == hash,
            Corrupt,
            "nothing was changed, as the undo point is damaged; ask the admin to check the server's disk"
        );
        let records = records.into_iter().map(|(path, record)| Ok((SnapshotPath::parse(&path)?, record)));
        Ok(Saved { data, records: records.collect::<Result<_>>()? })
    }
}

impl Saved {
    pub(super) fn owners(&self) -> impl Iterator<Item = [u32; 2]> {
        self.records.values().filter_map(|record| Some(record.before.as_ref()?.owner))
    }

    pub(super) fn into_absent(self) -> impl Iterator<Item = SnapshotPath> {
        self.records.into_iter().filter(|(_, record)| record.before.is_none()).map(|(path, _)| path)
    }
}
