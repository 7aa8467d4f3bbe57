//! Disk images as a source. They are read over NBD, and only where a dirty bitmap marks them.
//!
//! [`disk`] decides whether the bitmap can be used. [`scan`] reads what it marks, and what the spot check wants. [`section`]
//! stores the changed blocks as a layer over the [`old`] ones, and [`new`] takes all else over a list of sections at a time.
//! [`tail`] finds the blocks that show whether the disk was cut short meanwhile. A [`late_check`] follows the commit.
//! [`wear`] lets go of the blocks that were overwritten.
//!
//! # Rule 50: A block goes unread only under the parent's own bitmap
//!
//! The parent must be whole, be of the same series, have a disk of that name and size, and name the bitmap that leaves
//! the block unmarked. The whole disk is read if the end of its data has changed unmarked, if the spot check finds a
//! difference, or if a tree can't be read. Such [`disproofs`] stand until a snapshot has read the disk whole.

mod batch;
mod blocks;
mod choice;
mod disk;
mod disproofs;
mod export;
mod late_check;
mod new;
mod old;
mod place;
mod report;
mod scan;
mod section;
mod tail;
mod wear;

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsStr,
    fs::File,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    pin::Pin,
    sync::Arc,
};

use cairn_core::{Context, Error, Level, Result, SourceId, ensure};
use cairn_format::{
    keys::HostKeys,
    snapshot::{Details, Private, Public, SavedDisk},
    tree::{Content, Extent, Kind},
};
use cairn_ledger_client::LedgerClient;
pub use cairn_nbd::client::Address;
use cairn_source::trust::SpotCheck;
use parking_lot::Mutex;

pub use self::place::Opened;
use self::{disk::DiskPass, old::OldImage};
pub use self::{
    disproofs::Disproofs,
    export::Export,
    late_check::LateCheck,
    place::Whereabouts,
    report::{DiskReport, Reason},
};
use crate::{read::Tab, report::Flaw, stages::Stages, totals::Finder};

/// Every node keeps a snapshot's record in memory.
const MAX_NOTE_BYTES: usize = 1024;
/// Of a qcow2 image.
const LARGEST_CLUSTER_BYTES: u64 = 2 << 20;

/// The small files in which a guest keeps state. Once one is lost, the one that takes its place has other keys.
pub const STATE_FILES: [&str; 3] = ["firmware", "nvram", "tpm"];

/// Whoever holds the disks still. Its calls may block.
pub trait Disks: Send + Sync {
    /// Is awaited before each pass asks for its place in the cluster.
    fn await_turn(&self) -> Pin<Box<dyn Future<Output = ()> + Send + '_>> {
        Box::pin(async {})
    }
    /// Is called once for each pass, when the backup has its place and its parent. `notes` has the [`Disk::note`] of each of
    /// the parent's disks, by name. It is empty if the parent can't be relied on.
    fn open(&self, notes: &BTreeMap<String, String>) -> Result<Moment>;
    /// Empties the export of a [staged](Disk::is_staged) disk, and puts into it the `bytes` that were just zeroed there.
    fn fill_stage(&self, name: &str, _bytes: u64) -> Result<()> {
        unreachable!("{name} isn't staged")
    }
    /// Is called after the last read, and before the commit. It fails unless all that was read was of that moment.
    /// The disks that it names are an exception, and count as torn.
    fn confirm(&self) -> Result<Vec<String>>;
    /// Whether an export with a bitmap also has the blocks that aren't marked. If not, the bitmap can't be checked.
    fn can_read_unmarked(&self) -> bool {
        true
    }
    /// What tells the image that the disk with this [`Disk::note`] was read from, if that is known.
    fn image_in(&self, _note: &str) -> Option<String> {
        None
    }
    fn errand(&self) -> Errand {
        Errand::Save
    }
    /// Whether other backups wait for this one, so that its time counts for more than a few of its bytes.
    fn is_hurried(&self) -> bool {
        false
    }
    /// Of the backups that share the limit on reading with this one.
    fn tab(&self) -> Tab {
        Tab::default()
    }
    /// Is called once the nodes have all of a pass's chunks, and only the commit is left.
    fn note_stored(&self) {}
}

/// What a backup does about the spot check.
#[derive(Clone, Default, PartialEq)]
pub enum Errand {
    #[default]
    Save,
    /// It may leave the spot check to [`Self::Check`], and its reports then say so.
    SaveFirst,
    /// A dry run, which only makes the check that its parent has left.
    Check,
    /// That check has found a difference on the disks of these names.
    Mend(Vec<String>),
}

/// What one snapshot holds, all in one folder.
#[derive(Default)]
pub struct Moment {
    pub disks: Vec<Disk>,
    /// The names and contents of small files.
    pub files: Vec<(String, Vec<u8>)>,
    /// The names of larger ones, and where they are read.
    pub large_files: Vec<(String, PathBuf)>,
    /// The name of each store that can't be read, and what it is. Each is a flaw.
    pub unreadable: Vec<(String, String)>,
    /// Why the guest's agent didn't freeze its file systems. That is a flaw too.
    pub failed_freeze: Option<Error>,
    /// Only a guest has them.
    pub whereabouts: Option<Whereabouts>,
}

pub struct Disk {
    /// Of its file in the snapshot.
    pub name: String,
    pub address: Address,
    /// The name of an exported bitmap that marks all changes since the parent, according to the parent's note.
    pub bitmap: Option<String>,
    /// Is stored with the snapshot, for the next [`Disks::open`].
    pub note: String,
    /// The size of its image's clusters, or a multiple of that. It divides 2 MiB. A raw image has none.
    pub cluster_bytes: Option<u64>,
    /// Its export has only the blocks that were asked for with [`Disks::fill_stage`].
    pub is_staged: bool,
    /// Its server is known to serve a second connection beside the first.
    pub takes_two_clients: bool,
    /// Nothing is known to hold it still, so what is saved of it is read twice.
    pub may_change: bool,
    /// Its export shows it decrypted, which a restore must say.
    pub is_encrypted: bool,
}

/// What a pass must know besides its [`Stages`].
#[derive(Default)]
pub struct Outset {
    /// The parent's record.
    pub parent: Option<(Details, Private)>,
    /// A new series may begin from another's snapshot. That disk's bitmap may have the same name, such as a date.
    pub is_same_series: bool,
    pub is_forced: bool,
    pub level: Level,
    pub spot_check: SpotCheck,
}

#[derive(Clone, Default)]
struct Saved {
    disks: Vec<(SavedDisk, DiskReport)>,
    /// The size of each of the [`STATE_FILES`] that the guest has.
    state: Vec<(String, u64)>,
    encrypted: Vec<String>,
    whereabouts: Option<Whereabouts>,
}

pub struct Images {
    pub disks: Arc<dyn Disks>,
    /// It is set before each pass.
    pub outset: Mutex<Outset>,
    /// So are these.
    pub disproofs: Mutex<Arc<Disproofs>>,
    /// So is this, if the pass has a spot check.
    pub late_check: Mutex<LateCheck>,
    /// From the last pass.
    saved: Mutex<Saved>,
}

impl Images {
    pub fn new(disks: Arc<dyn Disks>) -> Self {
        let (outset, disproofs, late_check, saved) = Default::default();
        Self { disks, outset, disproofs, late_check, saved }
    }

    pub fn reports(&self) -> Vec<DiskReport> {
        self.saved.lock().disks.iter().map(|(_, report)| report.clone()).collect()
    }

    /// The bytes of data of each disk and each of the [`STATE_FILES`], by their paths in `folder`.
    pub fn weights(&self, folder: &Path) -> Vec<(PathBuf, u64)> {
        let Saved { disks, state, .. } = &*self.saved.lock();
        let disks = disks.iter().map(|(_, report)| (folder.join(&report.name), report.bytes_of_data));
        disks.chain(state.iter().map(|(name, bytes)| (folder.join(name), *bytes))).collect()
    }

    pub fn saved_disks(&self) -> Vec<SavedDisk> {
        self.saved.lock().disks.iter().map(|(disk, _)| disk.clone()).collect()
    }

    /// Adds what the last pass has saved to the record of its snapshot.
    pub async fn describe(
        &self,
        (ledger, keys): (&LedgerClient, &HostKeys),
        (source, level): (SourceId, Level),
        opened: Opened<'_>,
        (public, private): (&mut Public, &mut Private),
    ) -> Result<()> {
        let Saved { disks, encrypted, whereabouts, .. } = self.saved.lock().clone();
        let has_bitmaps = disks.iter().all(|(_, report)| report.read_whole.is_none());
        private.disks = self.saved_disks();
        if let Some(found) = whereabouts.filter(|_| level >= Level::SEVENTH) {
            public.place = Some(place::find(ledger, (keys, source), opened, &found, has_bitmaps).await?);
            (private.is_of_stopped_guest, private.encrypted_disks) = (found.is_stopped, encrypted);
        }
        Ok(())
    }

    /// The [`Self::weights`] of those of the parent's files that are `wanted`. Call it before [`Self::save`].
    pub fn weigh_parents(
        &self,
        stages: &Stages,
        folder: &Path,
        wanted: impl Fn(&Path) -> bool,
    ) -> Vec<(PathBuf, u64)> {
        let outset = self.outset.lock();
        let Some((details, private)) = &outset.parent else { return Vec::new() };
        let is_wanted =
            |name: &&str| wanted(&folder.join(name)) && private.disks.iter().all(|it| it.name != *name);
        let state = STATE_FILES.into_iter().filter(is_wanted);
        let state =
            state.filter_map(|name| Some((folder.join(name), outset.earlier_state_bytes(stages, name)?)));
        let disks = private.disks.iter().filter(|disk| wanted(&folder.join(&disk.name)));
        let weigh = |SavedDisk { name, .. }: &SavedDisk| {
            (
                folder.join(name),
                OldImage::new(stages.parent, image_in(stages, details, name).flatten()).estimate_data(),
            )
        };
        disks.map(weigh).chain(state).collect()
    }

    /// Returns the entries of `folder`, sorted by name.
    pub fn save<'a>(&self, stages: &'a Stages<'a>, folder: &Path) -> Result<Vec<(Vec<u8>, Kind)>> {
        let outset = std::mem::take(&mut *self.outset.lock());
        stages.reader.pace.share(self.disks.tab());
        let noted = outset
            .parent
            .iter()
            .flat_map(|(_, private)| &private.disks)
            .filter(|_| outset.is_same_series && stages.parent.trusts_parent());
        let moment = self.disks.open(&noted.map(|disk| (disk.name.clone(), disk.note.clone())).collect())?;
        moment.check()?;
        let (mut entries, mut saved, mut unchecked) = (BTreeMap::new(), Vec::new(), BTreeMap::new());
        let (spot_check, can_read_unmarked) = (&outset.spot_check, self.disks.can_read_unmarked());
        let (errand, mut late_check) = (self.disks.errand(), std::mem::take(&mut *self.late_check.lock()));
        let (mut due, disproofs) = (late_check.due(), self.disproofs.lock().clone());
        for disk @ Disk { name, note, .. } in &moment.disks {
            stages.report.observer.reading(&|| folder.join(name));
            let pass = DiskPass {
                stages,
                disk,
                holder: &*self.disks,
                earlier: outset.earlier(stages, name),
                earlier_data_bytes: outset.earlier_data_bytes(name),
                spot_check,
                level: outset.level,
                checks_later: errand == Errand::SaveFirst && late_check.may_put_off(),
                has_missed_change: matches!(&errand, Errand::Mend(names) if names.contains(name)),
                disproofs: &disproofs,
                can_read_unmarked,
            };
            let (image, mut report) = if errand == Errand::Check {
                let blocks = due.get(name).cloned().unwrap_or_default();
                let report = pass.check_late(&blocks).context(|| format!("can't check the disk {name:?}"))?;
                due.retain(|other, _| other != name || report.read_whole.is_some());
                (pass.earlier.ok().flatten(), report)
            } else {
                pass.save().context(|| format!("can't save the disk {name:?}"))?
            };
            report.has_late_check = !report.unchecked.is_empty();
            unchecked
                .extend(report.has_late_check.then(|| (name.clone(), std::mem::take(&mut report.unchecked))));
            entries.insert(name, image.into());
            saved.push((SavedDisk { name: name.clone(), note: note.clone() }, report));
        }
        let changed = self.disks.confirm().inspect_err(|_| disproofs.doubt_fresh())?;
        for (SavedDisk { name, note }, report) in &mut saved {
            if report.read_whole == Some(Reason::ChangeMissed) && !changed.contains(name) {
                stages.report.flaw(&folder.join(&name), Flaw::BitmapMissedChange);
            }
            report.is_torn |= changed.contains(name);
            if report.is_torn {
                stages.report.flaw(&folder.join(&name), Flaw::ChangedWhileRead);
                // No bitmap need mark the blocks that were read wrongly.
                note.clear();
            }
        }
        if errand == Errand::Check && due.is_empty() {
            late_check.note_made();
        } else if !unchecked.is_empty() {
            late_check.put_off(spot_check, unchecked);
        }
        *self.late_check.lock() = late_check;
        for (name, kind) in &moment.unreadable {
            let reason =
                format!("it is {kind}; save it in another way, and leave it out with --skip-disk {name}");
            stages.report.flaw(&folder.join(name), Flaw::Unreadable(std::io::Error::other(reason)));
        }
        if let Some(cause) = &moment.failed_freeze {
            stages.report.flaw(folder, Flaw::NotFrozen(cause.clone()));
        }
        let mut outbox = stages.outboxes.open();
        for (name, bytes) in &moment.files {
            entries.insert(name, stages.reader.read_stream(&mut outbox, None, &mut &bytes[..], false)?);
        }
        for (name, path) in &moment.large_files {
            let read = File::open(path)
                .and_then(|mut file| stages.reader.read_stream(&mut outbox, None, &mut file, false));
            entries.insert(name, read.context(|| format!("can't read {path:?}"))?);
        }
        let weigh_state = |name: &str| match moment.files.iter().find(|(saved, _)| saved == name) {
            Some((_, bytes)) => Some(bytes.len() as u64),
            // One that can't be read tonight is a flaw, and not yet lost.
            None if moment.unreadable.iter().any(|(store, _)| store == name) => {
                outset.earlier_state_bytes(stages, name)
            }
            None => None,
        };
        let state =
            STATE_FILES.into_iter().filter_map(|name| Some((name.into(), weigh_state(name)?))).collect();
        stages.report.count(entries.len() as u64, 0);
        let encrypted =
            moment.disks.iter().filter(|disk| disk.is_encrypted).map(|disk| disk.name.clone()).collect();
        *self.saved.lock() =
            Saved { disks: saved, state, encrypted, whereabouts: moment.whereabouts.clone() };
        Ok(entries.into_iter().map(|(name, content)| (name.as_bytes().into(), Kind::File(content))).collect())
    }
}

impl Moment {
    fn check(&self) -> Result<()> {
        let mut names = BTreeSet::new();
        let files =
            self.files.iter().map(|(name, _)| name).chain(self.large_files.iter().map(|(name, _)| name));
        for name in self.disks.iter().map(|disk| &disk.name).chain(files) {
            let is_plain = Path::new(name).file_name() == Some(name.as_ref()) && !name.contains('\0');
            ensure!(
                is_plain && names.insert(name),
                Invalid,
                "{name:?} can't name a file in a snapshot, or names two"
            );
        }
        let fits = self.disks.iter().all(|disk| disk.note.len() <= MAX_NOTE_BYTES);
        ensure!(fits, Invalid, "a bitmap's name may have {MAX_NOTE_BYTES} bytes at most");
        Ok(())
    }
}

impl Outset {
    fn earlier_data_bytes(&self, name: &str) -> Option<u64> {
        let (details, private) = self.parent.as_ref()?;
        let path = [details.paths.first()?, &b"/"[..], name.as_bytes()].concat();
        Some(private.contents.parts.iter().find(|part| part.path == path)?.totals?.bytes)
    }

    /// The records of 0.7.0 have no part for such a file.
    fn earlier_state_bytes(&self, stages: &Stages, name: &str) -> Option<u64> {
        self.earlier_data_bytes(name)
            .or_else(|| Some(file_in(stages, &self.parent.as_ref()?.0, name)?.size()))
    }

    fn earlier(&self, stages: &Stages, name: &str) -> Result<Option<Extent>, Reason> {
        let absence = if self.is_forced { Reason::Forced } else { Reason::NoParent };
        let (details, private) =
            self.parent.as_ref().filter(|_| stages.parent.parent.is_some()).ok_or(absence)?;
        // Layers over another guest's disk would keep that guest's blocks alive.
        if !self.is_same_series || private.disks.iter().all(|disk| disk.name != name) {
            return Err(absence);
        }
        image_in(stages, details, name).ok_or(Reason::ParentInDoubt)
    }
}

/// `None` if the `parent` can't be read. Its folder had another name if the guest has been renamed.
fn file_in(stages: &Stages, parent: &Details, name: &str) -> Option<Content> {
    let path = PathBuf::from(OsStr::from_bytes(parent.paths.first()?)).join(name);
    match Finder::new(parent.root).find(&|node| stages.parent.old_node(node), &path)?? {
        Kind::File(content) => Some(content),
        _ => None,
    }
}

fn image_in(stages: &Stages, parent: &Details, name: &str) -> Option<Option<Extent>> {
    file_in(stages, parent, name).map(|content| content.extent())
}
