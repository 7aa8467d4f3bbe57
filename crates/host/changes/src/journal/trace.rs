//! A trace buffer of our own, which gets the events of the followed volumes and no others.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, Read},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use rustix::event::{PollFd, PollFlags, poll};

use super::{
    events::{self, Address, Event},
    page::{self, Pages},
    probe::Probe,
};
use crate::{Why, volume::Kind};

/// For all cores together. A core that does nothing but make files fills a mebibyte in 40 ms.
const BUFFERS_KIB: usize = 24 << 10;
const CORE_BUFFER_KIB: [usize; 2] = [256, 4096];
/// A core's pipe is ready once its buffer is this full. Before Linux 6.1 it is ready with the first event.
const READY_PERCENT: usize = 20;
const SETTINGS: [&str; 3] = ["tracing_cpumask", "set_event_pid", "set_event_notrace_pid"];

pub struct Trace {
    cores: Vec<Core>,
    pages: Pages,
    page: Vec<u8>,
    pages_in_a_buffer: usize,
    events: Vec<Event>,
    /// The files that decide which events the buffer gets, as we have left them.
    settings: BTreeMap<PathBuf, Option<String>>,
    /// They were all so at the last look.
    was_set_up: bool,
    /// It can be removed only once the cores' pipes are closed, and the probe only after it.
    instance: Instance,
    probe: Probe,
}

struct Core {
    folder: PathBuf,
    /// A core has a buffer only once it has been online.
    pipe: Option<Arc<File>>,
    /// The events that we have read, and what the kernel had counted as lost or read by others at the last look.
    read: u64,
    lost: u64,
}

struct Instance(PathBuf);

impl Drop for Instance {
    fn drop(&mut self) {
        cairn_source::watch::trace::remove(&self.0);
    }
}

pub struct Drained {
    pub is_whole: bool,
    /// Some core's buffer was filling up.
    pub is_busy: bool,
}

/// The trace can't be removed while this exists.
#[derive(Default)]
pub struct Pipes(Vec<Arc<File>>);

impl Pipes {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Waits until some are ready, and keeps those. Reading only whole pages costs a fraction of reading often.
    pub fn ready(self, patience: Duration) -> Self {
        let mut polled = Vec::from_iter(self.0.iter().map(|pipe| PollFd::new(pipe, PollFlags::IN)));
        let _ = poll(&mut polled, patience.try_into().ok().as_ref());
        let ready = self.0.iter().zip(&polled).filter(|(_, polled)| !polled.revents().is_empty());
        Self(ready.map(|(pipe, _)| pipe.clone()).collect())
    }
}

impl Trace {
    /// Removes what a service that was killed has left behind.
    pub fn remove(tracing: &Path, name: &str) {
        drop(Instance(tracing.join("instances").join(name)));
        drop(Probe::named(tracing, name));
    }

    pub fn start(tracing: &Path, name: &str) -> io::Result<Self> {
        // An earlier trace stays if one of its pipes was in use when it ended.
        Self::remove(tracing, name);
        let folder = tracing.join("instances").join(name);
        fs::create_dir(&folder)?;
        let instance = Instance(folder.clone());
        let core = |found: io::Result<fs::DirEntry>| {
            Ok(Core { folder: found?.path(), pipe: None, read: 0, lost: 0 })
        };
        let mut cores = fs::read_dir(folder.join("per_cpu"))?.map(core).collect::<io::Result<Vec<_>>>()?;
        // A virtual machine may have room for hundreds of cores, and only a few of them online.
        let online = cores.iter().filter(|core| core.is_online()).count().max(1);
        let buffer_kib = (BUFFERS_KIB / online).clamp(CORE_BUFFER_KIB[0], CORE_BUFFER_KIB[1]);
        fs::write(folder.join("buffer_size_kb"), buffer_kib.to_string())?;
        let _ = fs::write(folder.join("buffer_percent"), READY_PERCENT.to_string());
        // Nothing reads the events' times, and this clock costs least.
        let _ = fs::write(folder.join("trace_clock"), "uptime");
        // A new instance inherits options from the main one. These would slow each event, or add records of other kinds.
        for option in ["stacktrace", "userstacktrace", "record-cmd", "record-tgid", "pause-on-trace"] {
            let _ = fs::write(folder.join("options").join(option), "0");
        }
        let pages = Pages::new(&read_at_once(&folder.join("events/header_page"))?);
        let pages = pages.ok_or_else(|| io::Error::other("the format of its pages isn't understood"))?;
        cores.iter_mut().for_each(Core::open);
        Ok(Self {
            cores,
            page: vec![0; pages.page_bytes()],
            pages_in_a_buffer: (buffer_kib << 10) / pages.page_bytes(),
            pages,
            events: Vec::new(),
            settings: SETTINGS.map(|name| setting(folder.join(name))).into(),
            was_set_up: true,
            instance,
            probe: Probe::named(tracing, name),
        })
    }

    /// From now on the buffer gets the events of these volumes, as far as they are of this kind. The kernel swaps one filter
    /// for the next in a single step, so the volumes that stay lose nothing.
    pub fn follow(&mut self, kind: Kind, volumes: &[&Address]) -> Result<(), Why> {
        self.was_set_up &= self.is_set_up();
        let volumes = Vec::from_iter(volumes.iter().copied().filter(|volume| volume.kind == kind));
        if !volumes.is_empty() && !self.events.iter().any(|event| event.kind == kind) {
            let found = events::names_for(kind).iter().map(|name| self.find(name, kind));
            self.events.extend(found.collect::<Result<Vec<_>, _>>()?);
        }
        for event in self.events.iter().filter(|event| event.kind == kind) {
            let folder = self.instance.0.join("events").join(&event.name);
            let set = match volumes.is_empty() {
                true => fs::write(folder.join("enable"), "0"),
                false => fs::write(folder.join("filter"), event.filter(&volumes))
                    .and_then(|()| fs::write(folder.join("enable"), "1")),
            };
            self.settings.extend(["enable", "filter"].map(|name| setting(folder.join(name))));
            set.map_err(|cause| Why::NoEvents(format!("{}: {cause}", event.name)))?;
        }
        Ok(())
    }

    fn find(&self, name: &str, kind: Kind) -> Result<Event, Why> {
        let find = |name| Event::find(&self.instance.0, name, kind);
        match find(name) {
            Err(cause) if cause.kind() == ErrorKind::NotFound && name == events::EXT4_HANDLES => {
                let probed = find(&self.probe.event)
                    .or_else(|_| self.probe.add().and_then(|()| find(&self.probe.event)));
                probed
                    .map_err(|cause| Why::NoEvents(format!("it lacks {name}, and allows no kprobe: {cause}")))
            }
            found => found.map_err(|cause| Why::NoEvents(format!("{name}: {cause}"))),
        }
    }

    pub fn pipes(&self) -> Pipes {
        Pipes(self.cores.iter().filter_map(|core| core.pipe.clone()).collect())
    }

    /// Gives `each` at least all the events that the buffer had when this was called, with their records and inodes. With
    /// `only`, it reads no other cores' buffers.
    pub fn drain(&mut self, only: Option<&Pipes>, mut each: impl FnMut(&Event, &[u8], u64)) -> Drained {
        let mut drained = Drained { is_whole: true, is_busy: false };
        let is_wanted =
            |pipe: &&Arc<File>| only.is_none_or(|only| only.0.iter().any(|it| Arc::ptr_eq(it, pipe)));
        for Core { pipe, read, .. } in &mut self.cores {
            let Some(mut pipe) = pipe.as_ref().filter(is_wanted).map(Arc::as_ref) else { continue };
            let mut bytes = 0;
            // A read gives a whole page unless it has caught up, so this many reads get past all that was there.
            for _ in 0..2 * self.pages_in_a_buffer {
                let len = match pipe.read(&mut self.page) {
                    Ok(0) => break,
                    Ok(len) => len,
                    Err(cause) if cause.kind() == ErrorKind::Interrupted => continue,
                    Err(cause) => {
                        drained.is_whole &= cause.kind() == ErrorKind::WouldBlock;
                        break;
                    }
                };
                let understood = self.pages.read(&self.page[..len], |record| {
                    (*read, bytes) = (*read + 1, bytes + record.len());
                    let id = page::number(record, &Event::ID)?;
                    let event = self.events.iter().find(|event| event.id == id)?;
                    event.inode(record).map(|inode| each(event, record, inode))
                });
                drained.is_whole &= understood.is_some();
            }
            drained.is_busy |= bytes > self.pages_in_a_buffer * self.page.len() * READY_PERCENT / 200;
        }
        drained
    }

    /// Opens the buffers of cores that have come online.
    pub fn find_cores(&mut self) {
        self.cores.iter_mut().filter(|core| core.pipe.is_none()).for_each(Core::open);
    }

    fn is_set_up(&self) -> bool {
        self.settings.iter().all(|(path, ours)| read_at_once(path).ok() == *ours)
    }

    /// Whether, by the kernel's own counts, no event has been dropped, or read by another program, since the last call. The
    /// settings must have been ours at both calls.
    pub fn is_balanced(&mut self) -> bool {
        let is_on =
            fs::read(self.instance.0.join("tracing_on")).is_ok_and(|setting| setting.starts_with(b"1"));
        let is_set_up = is_on && self.is_set_up();
        let is_whole = std::mem::replace(&mut self.was_set_up, is_set_up) && is_set_up;
        self.cores.iter_mut().fold(is_whole, |is_balanced, core| core.is_balanced() && is_balanced)
    }
}

fn setting(path: PathBuf) -> (PathBuf, Option<String>) {
    let value = read_at_once(&path).ok();
    (path, value)
}

/// The kernel makes these files up anew for each read, or ends them after the first.
fn read_at_once(path: &Path) -> io::Result<String> {
    let mut text = [0; 4096];
    let len = File::open(path)?.read(&mut text)?;
    Ok(String::from_utf8_lossy(&text[..len]).into())
}

impl Core {
    fn is_online(&self) -> bool {
        let folder = Path::new("/sys/devices/system/cpu").join(self.folder.file_name().unwrap_or_default());
        // A core that can't go offline has no such file.
        fs::read(folder.join("online")).map_or_else(|_| folder.exists(), |state| state.starts_with(b"1"))
    }

    fn open(&mut self) {
        if self.is_online() || self.counts().is_none_or(|[entries, ..]| entries > 0) {
            let path = self.folder.join("trace_pipe_raw");
            self.pipe =
                File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path).ok().map(Arc::new);
        }
    }

    fn counts(&self) -> Option<[u64; 5]> {
        let stats = read_at_once(&self.folder.join("stats")).ok()?;
        let count = |label| stats.lines().find_map(|line| line.strip_prefix(label)?.trim().parse().ok());
        let [a, b, c, d, e] =
            ["entries:", "read events:", "overrun:", "commit overrun:", "dropped events:"].map(count);
        Some([a?, b?, c?, d?, e?])
    }

    fn is_balanced(&mut self) -> bool {
        let Some([entries, read, lost @ ..]) = self.counts() else { return false };
        let lost = lost.into_iter().fold(read.wrapping_sub(self.read), u64::wrapping_add);
        std::mem::replace(&mut self.lost, lost) == lost && (self.pipe.is_some() || entries == 0)
    }
}
