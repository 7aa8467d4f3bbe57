//! The backup of a running guest, which is the same with libvirt and without.

use std::{
    collections::BTreeMap,
    fs::File,
    path::PathBuf,
    sync::{OnceLock, mpsc},
    time::Duration,
};

use cairn_core::{Error, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    Export, Moment, Order, agent,
    beside::Beside,
    bitmaps::Disk,
    drives::Drive,
    keeper::Backup,
    migration,
    monitor::{Monitor, query},
    open_files::Qemu,
    origin,
    relay::Relay,
    resting::Resting,
    scratch::Scratch,
    staging::Stage,
    stores::Unreadable,
    witness::{self, Witness},
};

const LOOK_AT_ROOM_EVERY: Duration = Duration::from_millis(50);
const THAW_AGAIN_EVERY: Duration = Duration::from_secs(1);

/// A running guest.
pub trait Machine: Monitor {
    /// By their names.
    fn disks(&self, skipped: &[String]) -> Result<BTreeMap<String, Drive>>;
    fn unreadable(&self) -> Result<Vec<Unreadable>>;
    /// Adds a read-only node on a file of a few bytes.
    fn add_small_node(&self, file: File, node: Value) -> Result<()>;
    /// The id of QEMU's process, or of one of its threads.
    fn process(&self) -> Result<u64>;
    /// Only a definition can name any of it.
    fn beside(&self, _order: &Order, _resting: &mut Resting) -> Result<Beside> {
        Ok(Beside::default())
    }
    /// Whether a program in the guest has opened the agent's port.
    fn has_agent(&self) -> Result<bool>;
    fn ask_agent(&self, command: &str, patience: Duration) -> Result<Value>;
    /// Does all that can be done before the guest is frozen, and returns the rest.
    fn prepare<'a>(&'a self, disks: &'a [Disk], scratch: &'a Scratch) -> Result<Hold<'a>>;
    /// Removes whatever there is of a hold, also of a killed backup's.
    fn release(&self, scratch: &Scratch) -> Result<()>;
}

/// From one moment on, has QEMU copy what the guest overwrites on any of the disks.
pub type Hold<'a> = Box<dyn FnOnce() -> Result<Held> + 'a>;

pub struct Held {
    /// Of QEMU's NBD server.
    pub socket: PathBuf,
    /// In the order of the disks.
    pub views: Vec<View>,
}

/// A disk as it was at the moment.
pub struct View {
    pub node: String,
    /// The job that copies to it. Once that has ended, the view shows the live disk's bytes, without any error.
    pub job: String,
    pub scratch_image: File,
}

/// A job or an export.
#[derive(Deserialize)]
pub struct Listed {
    pub id: String,
    #[serde(default)]
    status: String,
}

/// Tries to thaw the guest, and releases its disks, if a backup has left it otherwise.
pub fn clear(machine: &dyn Machine, scratch: &Scratch) -> Result<()> {
    let _ = agent::thaw(machine, scratch);
    let lifted = migration::lift_bar(machine);
    witness::clear(machine);
    machine.release(scratch).and(lifted)
}

/// The caller must [`clear`] the guest before this, and after it.
pub fn keep(machine: &dyn Machine, order: &Order, scratch: &Scratch, backup: &mut Backup) -> Result<()> {
    migration::ensure_settled(machine)?;
    let qemu = Qemu::with_id(machine.process()?);
    let drives = machine.disks(&order.skipped_disks)?;
    let disk = |(name, drive): (String, Drive)| {
        let writers = drive.writers(machine, &name)?;
        let is_staged = drive.needs_stage(machine)?;
        Ok(Disk { is_staged, ..Disk::new(&name, drive.node, writers, order, &qemu) })
    };
    let disks = drives.into_iter().map(disk).collect::<Result<Vec<_>>>()?;
    ensure!(!disks.is_empty(), Invalid, "the guest has no disk");
    origin::check_is_same_guest(order, &disks.iter().filter_map(Disk::origin).collect())?;
    let was_read = show(machine, &disks, order, scratch, backup).and_then(|read| {
        let Some((views, stages)) = read else { return Ok(false) };
        // Neither the guest nor the next one's room waits for the commit. If this fails, the caller's attempt tells why.
        release_with_room(machine, scratch, &views);
        backup.note_released();
        // Nor do they wait for these syncs, which take seconds on a busy disk.
        let mut files = views.iter().map(|view| &view.scratch_image).chain(stages.iter().map(Stage::file));
        files.try_for_each(|file| scratch.check_written(file)).map(|()| true)
    });
    if !matches!(was_read, Ok(true)) {
        remove_bitmaps(machine, &disks, order, |disk| {
            [disk.new.bitmap.clone(), witness::of(&disk.new.bitmap)]
        });
        return was_read.map(drop);
    }
    // A backup that says nothing more may still have committed, so then both bitmaps stay.
    if backup.confirm() {
        remove_bitmaps(machine, &disks, order, |disk| {
            disk.earlier(order).filter(|name| disk.useless(order).all(|gone| gone != *name))
        });
    }
    Ok(())
}

/// A bitmap that can't be removed only costs memory, and the next backup tries again. A QEMU that has handed its images
/// over has let go of the sound bitmaps in them, and refuses.
fn remove_bitmaps<'d, Names: IntoIterator<Item: AsRef<str>>>(
    machine: &dyn Machine,
    disks: &'d [Disk],
    order: &Order,
    choose: impl Fn(&'d Disk) -> Names,
) {
    for disk in disks.iter().filter(|_| !order.is_dry_run) {
        choose(disk).into_iter().for_each(|name| _ = disk.node.remove_bitmap(machine, name.as_ref()));
    }
}

/// Shows the backup the disks at one moment. Returns their views and stages if it has read them, and they were held until then.
fn show(
    machine: &dyn Machine,
    disks: &[Disk],
    order: &Order,
    scratch: &Scratch,
    backup: &mut Backup,
) -> Result<Option<(Vec<View>, Vec<Stage>)>> {
    let mut resting = Resting::new(order, scratch);
    let mut beside = machine.beside(order, &mut resting)?;
    beside.unreadable.extend(order.without_skipped(machine.unreadable()?));
    let hold = machine.prepare(disks, scratch)?;
    let frozen = if order.is_dry_run || !order.freezes { Ok(false) } else { agent::freeze(machine, scratch) };
    // The new bitmaps begin before the moment, and the old ones are copied after it. So each errs only by marking too much.
    let actions = Vec::from_iter(disks.iter().filter(|_| !order.is_dry_run).flat_map(Disk::add_bitmap));
    let held = machine.call("transaction", json!({"actions": actions})).and_then(|_| hold());
    let Held { socket, views } = held.inspect_err(|_| _ = agent::thaw(machine, scratch))?;
    let (relay, mut stages) = (Relay::new(), BTreeMap::new());
    let was_read = watching_room(machine, disks, &views, scratch, &relay, || {
        let thawed = agent::thaw(machine, scratch);
        migration::lift_bar(machine)?;
        // No migration can end while the hold stands, but one may have ended just before.
        migration::ensure_settled(machine)?;
        remove_bitmaps(machine, disks, order, |disk| disk.useless(order));
        // No disk can be resized under the hold. One whose witness lacks its mark is read whole next time.
        for disk in disks.iter().filter(|disk| disk.new.witness == Witness::MarksEnd && !order.is_dry_run) {
            let _ = witness::mark_end(machine, disk);
        }
        let frozen = frozen.and_then(|frozen| thawed.map(|()| frozen));
        let export = |(disk, view): (&Disk, &View)| {
            let mut shown = view.node.clone();
            if disk.is_staged {
                let stage = Stage::add(machine, &view.node, disk.node.image.virtual_size, scratch)?;
                shown.clone_from(&stage.shown);
                stages.insert(disk.file_name.clone(), stage);
            }
            disk.export((machine, &socket), &shown, disk.trusted().as_ref().map(std::slice::from_ref))
        };
        let mut held: Vec<Export> = disks.iter().zip(&views).map(export).collect::<Result<_>>()?;
        relay.during(&socket, scratch, |relayed| {
            held.iter_mut().for_each(|export| export.socket.clone_from(&relayed));
            let exports = [&held[..], &resting.exports].concat();
            beside.list_internal_snapshots(&exports);
            let site = origin::site(order, &disks.iter().filter_map(Disk::origin).collect());
            let moment = Moment { exports, beside, frozen, site, is_stopped: false };
            let thaw_again = || agent::thaw(machine, scratch).is_ok();
            let fill = |name: &str, bytes| stages[name].fill(machine, scratch, bytes);
            if !repeating(THAW_AGAIN_EVERY, thaw_again, || backup.read(&moment, fill))?? {
                return Ok(false);
            }
            stages.values().try_for_each(Stage::empty)?;
            // A disk that the guest has yet to get mustn't cost the snapshot of the others. A dry run has none to lose.
            if order.is_dry_run {
                resting.check_unchanged()?;
            }
            backup.note_changed(resting.changed());
            check_held(machine, &views, &held).map(|()| true)
        })
    })?;
    Ok(was_read.then(|| (views, stages.into_values().collect())))
}

/// Releases the guest, and then frees the room of its scratch images. Returns whether it could.
fn release_with_room(machine: &dyn Machine, scratch: &Scratch, views: &[View]) -> bool {
    let is_released = machine.release(scratch).is_ok();
    if is_released {
        views.iter().for_each(|view| _ = view.scratch_image.set_len(0));
    }
    is_released
}

/// A job of libvirt's has the same id in each backup, but an export's name never recurs.
fn check_held(machine: &dyn Machine, views: &[View], held: &[Export]) -> Result<()> {
    let jobs: Vec<Listed> = query(machine, "query-jobs")?;
    let exports: Vec<Listed> = query(machine, "query-block-exports")?;
    // QEMU pauses a job for a moment now and then, and goes on copying meanwhile.
    let runs =
        |view: &View| jobs.iter().any(|it| it.id == view.job && ["running", "paused"].contains(&&*it.status));
    ensure!(
        views.iter().all(runs) && held.iter().all(|own| exports.iter().any(|it| it.id == own.name)),
        Io,
        "QEMU stopped holding the guest's disks while they were read, as when a job is cancelled or a disk unplugged"
    );
    Ok(())
}

/// Releases the guest if the scratch images run short of room during `work`, and then fails for that reason.
fn watching_room<T>(
    machine: &dyn Machine,
    disks: &[Disk],
    views: &[View],
    scratch: &Scratch,
    relay: &Relay,
    work: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let shortage = OnceLock::<Error>::new();
    let reserve =
        |(disk, view): (&Disk, &View)| scratch.reserve(&view.scratch_image, disk.node.image.virtual_size);
    let look = || {
        if let Err(cause) = disks.iter().zip(views).try_for_each(reserve) {
            shortage.get_or_init(|| cause);
            relay.close();
        }
        // The backup may take long to notice, and the room is wanted now.
        shortage.get().is_some() && release_with_room(machine, scratch, views)
    };
    let done = repeating(LOOK_AT_ROOM_EVERY, look, work)?;
    shortage.into_inner().map_or(done, Err)
}

/// During `work`, another thread calls `step` until that says that it is done.
fn repeating<T>(pause: Duration, step: impl Fn() -> bool + Send, work: impl FnOnce() -> T) -> Result<T> {
    std::thread::scope(|scope| {
        let (_stop, stopped) = mpsc::channel::<()>();
        let repeat =
            move || while !step() && stopped.recv_timeout(pause) == Err(mpsc::RecvTimeoutError::Timeout) {};
        std::thread::Builder::new().spawn_scoped(scope, repeat)?;
        Ok(work())
    })
}
