//! The process that keeps a guest during its backup, and the backup's line to it.
//!
//! The two exchange lines of JSON. The backup sends its [`Order`], and gets a [`Moment`]. It may ask for stages to be filled, says when it has read all, and
//! hears whether the moment held. Then it says that it has committed. Whenever the line closes, the keeper thaws and releases
//! the guest, and sends its last word.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, BufRead, BufReader, Write},
    net::Shutdown,
    os::{
        fd::AsFd,
        unix::{net::UnixStream, process::CommandExt},
    },
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use cairn_core::{Context, Error, ErrorKind, Result, ensure, error};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Address, Guest, agent,
    beside::Beside,
    direct::Direct,
    libvirt::Domain,
    migration,
    monitor::Line,
    origin::Saved,
    resting,
    running::{self, Machine},
    scratch::Scratch,
    stopped,
    stores::Unreadable,
    tools,
    virsh::Virsh,
};

const CLEAR_AGAIN_EVERY: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub guest: Guest,
    /// The guest gets a folder in this one.
    pub scratch: PathBuf,
    /// Each series of a guest has its own bitmaps.
    pub series: u64,
    /// This machine, if other members of its host may save the guest into the same series.
    pub member: Option<String>,
    /// What the parent snapshot has noted of each disk, by the name of its file.
    pub notes: BTreeMap<String, String>,
    /// The series' newest snapshot, and before it each one whose backup overlapped that one's. Only a member needs them.
    #[serde(default)]
    pub recent: Vec<Saved>,
    pub skipped_disks: Vec<String>,
    pub freezes: bool,
    /// A dry run neither freezes the guest nor changes its bitmaps.
    pub is_dry_run: bool,
}

impl Order {
    pub(crate) fn without_skipped(&self, mut stores: Vec<Unreadable>) -> Vec<Unreadable> {
        stores.retain(|store| !self.skipped_disks.contains(&store.name));
        stores
    }
}

/// A guest as it was at one moment.
#[derive(Clone, Serialize, Deserialize)]
pub struct Moment {
    pub exports: Vec<Export>,
    pub beside: Beside,
    /// Whether its file systems were frozen, or why its agent failed to do that.
    pub frozen: Result<bool>,
    /// A digest of where the guest was found, which no two guests have at once.
    pub site: String,
    pub is_stopped: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Export {
    /// Such as `vda.raw`.
    pub file_name: String,
    /// Of its NBD server.
    pub socket: PathBuf,
    pub name: String,
    /// It marks all that has been written since the parent's moment.
    pub bitmap: Option<String>,
    /// For the next backup's [`Order`].
    pub note: String,
    /// Of a qcow2 image, which is the only kind with clusters that QEMU can shrink.
    pub cluster_bytes: Option<u64>,
    /// If so, it has only the blocks that were zeroed in it just before the last [`Keeper::fill_stage`].
    pub is_staged: bool,
    /// Other guests can write to the disk, and nothing holds their writes back.
    pub may_change: bool,
    /// The export shows it decrypted.
    pub is_encrypted: bool,
    /// Their names. The export has nothing of them.
    pub internal_snapshots: Vec<String>,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Progress {
    Wants { file_name: String, bytes: u64 },
    Read,
    Committed,
}

#[derive(Serialize, Deserialize)]
enum Word {
    Shown(Moment),
    Filled,
    /// The guest has its disks to itself again, and the scratch space is free.
    Released,
    /// But for the disks of these names.
    Held(Vec<String>),
    Ended {
        kept: Result<()>,
        cleared: Result<()>,
    },
}

fn send(mut line: impl Write, message: &impl Serialize) -> io::Result<()> {
    line.write_all(&[serde_json::to_vec(message)?, vec![b'\n']].concat())
}

fn receive<T: DeserializeOwned>(line: impl BufRead) -> Option<T> {
    serde_json::from_str(&line.lines().next()?.ok()?).ok()
}

/// The backup's handle on its keeper. If it is dropped, the keeper still clears the guest.
pub struct Keeper {
    child: Child,
    line: BufReader<UnixStream>,
    order: Order,
    /// It has the order, for as long as something may be left to clear.
    reminder: PathBuf,
    last_word: Option<(Result<()>, Result<()>)>,
}

impl Keeper {
    /// Runs this program again as `vm keep`, which must call [`serve`].
    pub fn start(order: Order, cache_dir: &Path) -> Result<Self> {
        let reminder =
            reminders(cache_dir).join(tools::digest(&(order.scratch.as_os_str(), order.guest.identity())));
        let start = || -> io::Result<_> {
            let (ours, theirs) = UnixStream::pair()?;
            let mut command = Command::new("/proc/self/exe");
            // In a group of its own, it outlives whatever kills the backup's group.
            command.arg0("cairn").args(["vm", "keep"]).stderr(Stdio::null()).process_group(0);
            let child =
                cairn_sys::launcher::spawn(command, [Some(theirs.as_fd()), Some(theirs.as_fd()), None])?;
            send(&ours, &(&order, &reminder))?;
            Ok((child, BufReader::new(ours)))
        };
        let (child, line) = start().context(|| "can't start the process that keeps the guest")?;
        Ok(Self { child, line, order, reminder, last_word: None })
    }

    fn hear(&mut self) -> Result<Word> {
        let gone = || error!(Io, "the process that kept the guest has ended");
        match receive(&mut self.line).ok_or_else(gone)? {
            Word::Ended { kept, cleared } => {
                Err(self.last_word.insert((kept, cleared)).0.clone().err().unwrap_or_else(gone))
            }
            word => Ok(word),
        }
    }

    /// Waits until the disks are held, and the guest is thawed again.
    pub fn moment(&mut self) -> Result<Moment> {
        let Word::Shown(moment) = self.hear()? else { unreachable!("a keeper first shows its moment") };
        Ok(moment)
    }

    /// Waits until a staged export has the `bytes` that were just zeroed in it.
    pub fn fill_stage(&mut self, file_name: &str, bytes: u64) -> Result<()> {
        let _ = send(self.line.get_ref(), &Progress::Wants { file_name: file_name.into(), bytes });
        self.hear().map(drop)
    }

    /// Call this after the last read. Unless it succeeds, what was read may be of any later time.
    /// So may the disks whose names it returns. It calls `released` if a running guest is released before the answer is known.
    pub fn confirm(&mut self, released: impl Fn()) -> Result<Vec<String>> {
        let _ = send(self.line.get_ref(), &Progress::Read);
        loop {
            match self.hear()? {
                Word::Released => released(),
                Word::Held(changed) => return Ok(changed),
                _ => unreachable!("a keeper then says whether its moment held"),
            }
        }
    }

    /// Waits until the guest is released. Returns why the keeper gave the backup up, and why something is left over.
    pub fn end(mut self, is_committed: bool) -> (Result<()>, Result<()>) {
        if is_committed {
            let _ = send(self.line.get_ref(), &Progress::Committed);
        }
        let _ = self.line.get_ref().shutdown(Shutdown::Write);
        while self.last_word.is_none() && self.hear().is_ok() {}
        // One that couldn't clear the guest goes on trying.
        if !matches!(self.last_word, Some((_, Err(_)))) {
            let _ = self.child.wait();
        }
        self.last_word.unwrap_or_else(|| (Ok(()), clear_unless_busy(&self.order, &self.reminder)))
    }
}

/// The keeper's end of the line.
#[derive(Default)]
pub struct Backup {
    changed: Vec<String>,
}

impl Backup {
    fn exchange(word: &Word) -> Option<Progress> {
        send(io::stdout(), word).ok().and_then(|()| receive(io::stdin().lock()))
    }

    /// Returns whether the backup has read all of it. `fill` serves [`Keeper::fill_stage`].
    pub fn read(&mut self, moment: &Moment, fill: impl Fn(&str, u64) -> Result<()>) -> Result<bool> {
        let mut heard = Self::exchange(&Word::Shown(moment.clone()));
        while let Some(Progress::Wants { file_name, bytes }) = &heard {
            fill(file_name, *bytes)?;
            heard = Self::exchange(&Word::Filled);
        }
        Ok(heard == Some(Progress::Read))
    }

    /// The moment didn't hold for these disks, which the guest doesn't run from.
    pub fn note_changed(&mut self, file_names: Vec<String>) {
        self.changed = file_names;
    }

    pub fn note_released(&self) {
        let _ = send(io::stdout(), &Word::Released);
    }

    /// Says that the moment has held, and returns whether the backup is known to have committed it.
    pub fn confirm(&mut self) -> bool {
        Self::exchange(&Word::Held(self.changed.clone())) == Some(Progress::Committed)
    }
}

/// The work of the keeper's process. Its caller must keep signals from ending it.
pub fn serve() -> Result<()> {
    let (order, reminder): (Order, PathBuf) =
        receive(io::stdin().lock()).ok_or_else(|| error!(Invalid, "only `cairn vm backup` runs this"))?;
    let (kept, cleared) = match Scratch::lock(&order.scratch, &order.guest) {
        Err(cause) => (Err(cause), Ok(())),
        Ok(scratch) => {
            // Without a reminder, the guest's next backup still clears it.
            let _ = remind(&reminder, &order);
            let (kept, is_released) = keep(&order, &scratch);
            let released =
                if is_released { scratch.empty() } else { find_and_clear(&order.guest, &scratch).map(drop) };
            (kept, conclude(released, &order.guest, &scratch, &reminder))
        }
    };
    let (mut is_clear, began) = (cleared.is_ok(), Instant::now());
    let _ = send(io::stdout(), &Word::Ended { kept, cleared });
    // An agent may still be busy, or libvirt may be restarting. The backup and its job don't wait for that.
    while !is_clear && began.elapsed() < agent::THAW_PATIENCE {
        std::thread::sleep(CLEAR_AGAIN_EVERY);
        is_clear = !order.scratch.exists() || clear_unless_busy(&order, &reminder).is_ok();
    }
    Ok(())
}

enum Found {
    Running(Box<dyn Machine>),
    Stopped(Box<Domain>),
    Gone(Error),
}

/// Finds the guest, and undoes whatever a backup has left of its freeze and its hold.
fn find_and_clear(guest: &Guest, scratch: &Scratch) -> Result<Found> {
    let found = match &guest.address {
        Address::Qmp { socket } => match Line::to_monitor(socket) {
            Err(cause) if cause.is(ErrorKind::NotFound) => Found::Gone(cause),
            line => Found::Running(Box::new(Direct(line?))),
        },
        Address::Libvirt { uri } => match Domain::open(Virsh::new(uri), guest.identity()) {
            Ok(domain) if domain.definition.is_running && !domain.has_let_go()? => {
                Found::Running(Box::new(domain))
            }
            Ok(domain) => Found::Stopped(domain.into()),
            Err(cause) if Virsh::new(uri).guests()?.iter().any(|it| it.uuid == guest.uuid) => {
                return Err(cause);
            }
            Err(cause) => Found::Gone(cause),
        },
    };
    match &found {
        Found::Running(machine) => running::clear(&**machine, scratch)?,
        Found::Stopped(domain) if domain.definition.is_running => running::clear(&**domain, scratch)?,
        Found::Stopped(domain) if agent::may_be_frozen(scratch) && domain.has_saved_memory()? => {}
        Found::Stopped(_) | Found::Gone(_) => agent::forget_freeze(scratch),
    }
    resting::clear(scratch);
    scratch.empty().map(|()| found)
}

/// Also returns whether the guest is known to be released afterwards.
fn keep(order: &Order, scratch: &Scratch) -> (Result<()>, bool) {
    match find_and_clear(&order.guest, scratch) {
        // Another client may be waiting for the monitor, so the guest is cleared before this connection ends.
        Ok(Found::Running(machine)) => (
            running::keep(&*machine, order, scratch, &mut Backup::default()),
            running::clear(&*machine, scratch).is_ok(),
        ),
        Ok(Found::Stopped(domain)) => (stopped::keep(&domain, order, scratch, &mut Backup::default()), true),
        Ok(Found::Gone(cause)) => (Err(cause), true),
        // Another backup has the guest, and what there is to clear is that one's.
        Err(cause) if cause.is(ErrorKind::Unavailable) => (Err(cause), true),
        Err(cause) => (Err(cause), false),
    }
}

/// Removes the reminder, if the guest is released and thawed.
fn conclude(released: Result<()>, guest: &Guest, scratch: &Scratch, reminder: &Path) -> Result<()> {
    let name = &guest.name;
    released.context(|| format!("can't release {name} from its backup"))?;
    ensure!(
        !agent::may_be_frozen(scratch),
        Io,
        "{name} may still be frozen, since its agent doesn't thaw it"
    );
    let _ = fs::remove_file(reminder);
    Ok(())
}

fn clear_unless_busy(order: &Order, reminder: &Path) -> Result<()> {
    let Some(scratch) = Scratch::try_lock(&order.scratch, &order.guest)? else { return Ok(()) };
    conclude(find_and_clear(&order.guest, &scratch).map(drop), &order.guest, &scratch, reminder)
}

fn reminders(cache_dir: &Path) -> PathBuf {
    cache_dir.join("kept-guests-1")
}

fn remind(reminder: &Path, order: &Order) -> io::Result<()> {
    use std::os::unix::fs::DirBuilderExt;
    fs::DirBuilder::new().recursive(true).mode(0o700).create(reminder.parent().unwrap_or(reminder))?;
    send(fs::File::create(reminder)?, order)
}

/// Thaws and releases the guests whose keepers were killed along with their backups. Returns what failed.
pub fn remove_leftovers(cache_dir: &Path) -> Vec<Error> {
    let clear = |entry: fs::DirEntry| {
        let order = receive(&fs::read(entry.path()).ok()?[..])?;
        clear_unless_busy(&order, &entry.path()).err()
    };
    fs::read_dir(reminders(cache_dir)).into_iter().flatten().flatten().filter_map(clear).collect()
}

/// Removes the bitmaps of all of Cairn's series from the guest's disks, and returns how many there were.
pub fn drop_bitmaps(guest: &Guest, scratch: &Path) -> Result<usize> {
    let scratch = Scratch::lock(scratch, guest)?;
    let count = match find_and_clear(guest, &scratch)? {
        Found::Running(machine) => {
            migration::ensure_settled(&*machine)?;
            machine.disks(&[])?.values().map(|drive| &drive.node).try_fold(0, |count, node| {
                node.bitmaps_of_cairn().try_for_each(|name| node.remove_bitmap(&*machine, name))?;
                Ok(count + node.count_bitmaps_of_cairn())
            })
        }
        Found::Stopped(domain) => resting::drop_bitmaps(&domain, &scratch),
        Found::Gone(cause) => Err(cause),
    };
    scratch.empty().and(count)
}
