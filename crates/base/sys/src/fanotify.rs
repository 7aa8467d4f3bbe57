//! Follows the names of whole file systems, by the handles of their files. It needs `CAP_SYS_ADMIN` and Linux 5.17.

use std::{
    ffi::CString,
    fs, io, mem,
    os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
    ptr,
};

use rustix::io::{Errno, Result};

const VOLUME_ID_BYTES: usize = 8;
/// A handle's length and its type come before its bytes.
const HANDLE_HEAD_BYTES: usize = 8;
const MOST_HANDLE_BYTES: usize = libc::MAX_HANDLE_SZ as usize;
/// Each record of an event begins with its type, a spare byte and its length.
const RECORD_HEAD_BYTES: usize = 4;
/// A rename's three handles and two names take about a quarter of this at most.
const MOST_EVENT_BYTES: usize = 4 << 10;
const READ_BYTES: usize = 16 << 10;

/// Names a file system in events. A copy of one may have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VolumeId([u8; VOLUME_ID_BYTES]);

/// Names a file for as long as it exists. A later file with the same inode has another.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Handle {
    pub volume: VolumeId,
    /// A `struct file_handle`.
    pub bytes: Box<[u8]>,
}

/// Room for any `struct file_handle`.
#[repr(C, align(4))]
struct HandleBuffer([u8; HANDLE_HEAD_BYTES + MOST_HANDLE_BYTES]);

/// A folder, and a name in it.
pub type Name = (Handle, Vec<u8>);

/// A file has got a name, lost one, or both. If the same happens to it again before the queue is read, the kernel
/// reports that only once. So a name that it has both got and lost is in no known order.
#[derive(Debug, PartialEq)]
pub struct Change {
    pub file: Handle,
    pub is_folder: bool,
    pub is_rename: bool,
    pub from: Option<Name>,
    pub to: Option<Name>,
}

#[derive(Debug, PartialEq)]
pub enum Event {
    Changed(Change),
    /// It has no name any more, and isn't open. This may come before the change that took its last name.
    Ended(Handle),
    /// Some events were lost here.
    Gap,
}

/// The kernel keeps up to `fs.fanotify.max_queued_events` for it. No other program ever waits for it.
pub struct Queue(OwnedFd);

fn checked(returned: libc::c_int) -> Result<libc::c_int> {
    let failure = || Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO);
    if returned < 0 { Err(failure()) } else { Ok(returned) }
}

impl Queue {
    pub fn new() -> Result<Self> {
        let flags = libc::FAN_CLASS_NOTIF
            | libc::FAN_CLOEXEC
            | libc::FAN_NONBLOCK
            | libc::FAN_UNLIMITED_MARKS
            | libc::FAN_REPORT_DFID_NAME_TARGET;
        // SAFETY: it takes two integers, and returns a new descriptor.
        unsafe { Ok(Self(OwnedFd::from_raw_fd(checked(libc::fanotify_init(flags, 0))?))) }
    }

    /// Follows the file system of this open folder. That keeps no inode in memory, and doesn't hold up an unmount.
    /// With `reports_ends`, it also gives [`Event::Ended`].
    pub fn mark(&self, folder: BorrowedFd, reports_ends: bool) -> Result<()> {
        let how = libc::FAN_MARK_ADD | libc::FAN_MARK_FILESYSTEM;
        let events = libc::FAN_CREATE | libc::FAN_DELETE | libc::FAN_RENAME | libc::FAN_ONDIR;
        let events = if reports_ends { events | libc::FAN_DELETE_SELF } else { events };
        // SAFETY: both descriptors are open, and the path may be null.
        checked(unsafe {
            libc::fanotify_mark(self.0.as_raw_fd(), how, events, folder.as_raw_fd(), ptr::null())
        })
        .map(drop)
    }

    /// How many file systems it follows. No event tells of one that was unmounted.
    pub fn marks(&self) -> io::Result<usize> {
        let state = fs::read_to_string(format!("/proc/self/fdinfo/{}", self.0.as_raw_fd()))?;
        Ok(state.lines().filter(|line| line.starts_with("fanotify sdev:")).count())
    }

    /// The next few events, and whether any that came before this call may still be waiting.
    pub fn read(&self) -> (Vec<Event>, bool) {
        let mut buffer = [mem::MaybeUninit::uninit(); READ_BYTES];
        let mut rest: &[u8] = match rustix::io::read(&self.0, &mut buffer) {
            Ok((events, _)) => events,
            Err(Errno::AGAIN) => &[],
            Err(_) => return (vec![Event::Gap], true),
        };
        // The kernel stops only when the queue is empty, or the next event doesn't fit.
        let has_more = rest.len() + MOST_EVENT_BYTES > READ_BYTES;
        let mut events = Vec::new();
        while !rest.is_empty() {
            events.push(take_event(&mut rest).unwrap_or_else(|| {
                rest = &[];
                Event::Gap
            }));
        }
        (events, has_more)
    }
}

/// Takes a `struct fanotify_event_metadata` and its records.
fn take_event(events: &mut &[u8]) -> Option<Event> {
    let event = events.split_off(..u32::from_ne_bytes(*events.first_chunk()?) as usize)?;
    let head_bytes = u16::from_ne_bytes(*event.get(6..)?.first_chunk()?);
    let mask = u64::from_ne_bytes(*event.get(8..)?.first_chunk()?);
    let (mut records, mut file, mut from, mut to) = (event.get(head_bytes.into()..)?, None, None, None);
    while let Some(&[kind, _, len @ ..]) = records.first_chunk::<RECORD_HEAD_BYTES>() {
        let mut record = records.split_off(..u16::from_ne_bytes(len).into())?.get(RECORD_HEAD_BYTES..)?;
        let handle = Handle::take(&mut record)?;
        if mask & !libc::FAN_ONDIR == libc::FAN_DELETE_SELF && records.is_empty() {
            // A file has only a record of its own, and a folder only that of its name ".".
            return Some(Event::Ended(handle));
        }
        let name = || Some((handle.clone(), record.split(|&byte| byte == 0).next()?.to_vec()));
        match kind {
            libc::FAN_EVENT_INFO_TYPE_FID => file = Some(handle),
            libc::FAN_EVENT_INFO_TYPE_OLD_DFID_NAME => from = name(),
            libc::FAN_EVENT_INFO_TYPE_NEW_DFID_NAME => to = name(),
            libc::FAN_EVENT_INFO_TYPE_DFID_NAME => {
                [from, to] = [libc::FAN_DELETE, libc::FAN_CREATE].map(|bit| (mask & bit != 0).then(name)?);
            }
            _ => {}
        }
    }
    let [is_folder, is_rename] = [libc::FAN_ONDIR, libc::FAN_RENAME].map(|bit| mask & bit != 0);
    let has_its_names = from.iter().chain(&to).count() > usize::from(is_rename);
    has_its_names.then_some(Event::Changed(Change { file: file?, is_folder, is_rename, from, to }))
}

impl VolumeId {
    pub fn of(file: BorrowedFd) -> Result<Self> {
        // SAFETY: zeros are a valid `statfs`, the call writes only that, and an `fsid_t` is two integers.
        unsafe {
            let mut found: libc::statfs = mem::zeroed();
            checked(libc::fstatfs(file.as_raw_fd(), &mut found))?;
            Ok(Self(mem::transmute::<libc::fsid_t, [u8; VOLUME_ID_BYTES]>(found.f_fsid)))
        }
    }
}

impl Handle {
    /// That of a name in a folder of `volume`. An empty name stands for the folder, and no symlink is followed.
    pub fn at(volume: VolumeId, folder: BorrowedFd, name: &[u8]) -> Result<Self> {
        let (name, mut buffer) = (CString::new(name).or(Err(Errno::INVAL))?, HandleBuffer([0; _]));
        buffer.0[..4].copy_from_slice(&(MOST_HANDLE_BYTES as u32).to_ne_bytes());
        let (folder, room) = (folder.as_raw_fd(), (&raw mut buffer).cast());
        // SAFETY: the name ends with a NUL, and the buffer has the room that it says.
        checked(unsafe {
            libc::name_to_handle_at(folder, name.as_ptr(), room, &mut 0, libc::AT_EMPTY_PATH)
        })?;
        Self::take_in(volume, &mut &buffer.0[..]).ok_or(Errno::INVAL)
    }

    fn take(record: &mut &[u8]) -> Option<Self> {
        Self::take_in(VolumeId(record.split_off(..VOLUME_ID_BYTES)?.try_into().ok()?), record)
    }

    fn take_in(volume: VolumeId, bytes: &mut &[u8]) -> Option<Self> {
        let len = u32::from_ne_bytes(*bytes.first_chunk()?) as usize;
        (1..=MOST_HANDLE_BYTES).contains(&len).then_some(())?;
        Some(Self { volume, bytes: bytes.split_off(..HANDLE_HEAD_BYTES + len)?.into() })
    }

    /// Opens it with `O_PATH`, given any open folder of its volume. It fails with `ESTALE` if the file is no more.
    pub fn open(&self, folder: BorrowedFd) -> Result<OwnedFd> {
        let mut buffer = HandleBuffer([0; _]);
        buffer.0[..self.bytes.len()].copy_from_slice(&self.bytes);
        let (handle, flags) = ((&raw mut buffer).cast(), libc::O_PATH | libc::O_CLOEXEC);
        // SAFETY: the buffer holds a whole handle, and the call returns a new descriptor.
        unsafe {
            Ok(OwnedFd::from_raw_fd(checked(libc::open_by_handle_at(folder.as_raw_fd(), handle, flags))?))
        }
    }
}
