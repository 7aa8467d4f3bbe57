//! Reaching the folders of the target.
//!
//! Nothing outside the target can change, whatever is in it already: folders are reached from the target's
//! descriptor without following a symlink, names are single components, and an existing file is replaced by a
//! rename, never written to, as it may be a hard link to something outside.

use std::{
    collections::{HashMap, VecDeque},
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
};

use cairn_snapshot::approach::{Missing, Reached, reach};
use cairn_snapshot::read::SnapshotPath;
use cairn_sys::{Mounts, open_beneath};
use parking_lot::Mutex;
use rustix::{
    fs::{self, Mode, OFlags},
    io::Errno,
};

use super::{aside::Aside, caution::Caution, durable::Syncs, folder::Folder, place::Place};

/// The longest path that the kernel takes in one call, without its terminator.
const MAX_PATH_BYTES: usize = 4095;
/// A deeper folder is reached from its neighbour. From the target, time would grow with the square of the depth.
const SHALLOW_DEPTH: usize = 32;
/// How many deep folders stay open. Each stage of a restore is at a depth of its own.
const LANDMARKS: usize = 16;
const FOLDER_FLAGS: OFlags = OFlags::DIRECTORY.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// The folder that a restore writes beneath.
pub struct Target {
    root: OwnedFd,
    /// It wasn't there. In a dry run it still isn't, and nothing may be looked for in it.
    pub is_new: bool,
    next_number: AtomicU64,
    pub syncs: Option<Arc<dyn Syncs>>,
    /// The folders that it has mounted read-only, each with the route to a writable view of the same.
    pub writable_ways: OnceLock<HashMap<SnapshotPath, Vec<u8>>>,
    pub caution: OnceLock<Caution>,
    /// Set if what is replaced or deleted must be kept until the end.
    pub aside: OnceLock<Aside>,
    /// The deep folders at which the last turns of threads have ended.
    landmarks: Mutex<VecDeque<Arc<Landmark>>>,
}

struct Landmark {
    place: Arc<Place>,
    fd: OwnedFd,
}

impl AsFd for Target {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.root.as_fd()
    }
}

impl Target {
    /// Creates the target if need be. `random` keeps this restore's drafts apart from any other's.
    pub fn open(path: &Path, random: u64, syncs: Option<Arc<dyn Syncs>>) -> io::Result<Arc<Self>> {
        let Reached { folder, is_new } = reach(path, Missing::Make)?;
        let root = fs::openat(folder, ".", FOLDER_FLAGS, Mode::empty())?;
        Ok(Arc::new(Self {
            root,
            is_new,
            next_number: random.into(),
            syncs,
            writable_ways: OnceLock::new(),
            caution: OnceLock::new(),
            aside: OnceLock::new(),
            landmarks: Mutex::default(),
        }))
    }

    /// For a dry run.
    pub fn find(path: &Path) -> io::Result<Arc<Self>> {
        let (root, is_new) = match reach(path, Missing::Fail) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                (fs::open("/", FOLDER_FLAGS, Mode::empty())?, true)
            }
            reached => (fs::openat(reached?.folder, ".", FOLDER_FLAGS, Mode::empty())?, false),
        };
        Ok(Arc::new(Self {
            root,
            is_new,
            next_number: 0.into(),
            syncs: None,
            writable_ways: OnceLock::new(),
            caution: OnceLock::new(),
            aside: OnceLock::new(),
            landmarks: Mutex::default(),
        }))
    }

    pub fn caution(&self) -> &Caution {
        self.caution.get_or_init(Caution::default)
    }

    pub fn ensure_goes_on(&self) -> cairn_core::Result<()> {
        self.aside.get().map_or(Ok(()), Aside::ensure_goes_on)
    }

    pub fn writable_way_to(&self, folder: &Place) -> Option<&Vec<u8>> {
        let may_be_mount_point = 2 * folder.depth <= MAX_PATH_BYTES;
        self.writable_ways.get().filter(|ways| !ways.is_empty() && may_be_mount_point)?.get(&folder.path())
    }

    /// One that this restore doesn't use again.
    pub fn unique_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    /// Opens a folder that has been entered. `near` is any that is open already.
    pub fn folder(self: &Arc<Self>, place: &Arc<Place>, near: Option<&Folder>) -> io::Result<Folder> {
        let from_neighbour = || match near {
            Some(near) => reach_from(near.as_fd(), &near.place, place),
            None => {
                self.landmark_near(place).and_then(|near| reach_from(near.fd.as_fd(), &near.place, place))
            }
        };
        let fd = match (place.depth > SHALLOW_DEPTH).then(from_neighbour).flatten() {
            Some(fd) => fd,
            None => open_path(self.as_fd(), &place.route_from(0).0)?,
        };
        Ok(Folder::new(self.clone(), place.clone(), fd))
    }

    /// Spares the next turn of a thread the whole way down.
    pub fn leave_landmark(&self, folder: &Folder) {
        if let Some(Ok(fd)) =
            (folder.place.depth > SHALLOW_DEPTH).then(|| folder.as_fd().try_clone_to_owned())
        {
            let mut landmarks = self.landmarks.lock();
            landmarks.truncate(LANDMARKS - 1);
            landmarks.push_front(Landmark { place: folder.place.clone(), fd }.into());
        }
    }

    /// Climbing takes a call for each level, so it is worth it only for a short way.
    fn landmark_near(&self, place: &Place) -> Option<Arc<Landmark>> {
        let cost = |near: &&Arc<Landmark>| match near.place.depth.checked_sub(place.depth) {
            Some(levels_up) => 4 * levels_up,
            None => place.depth - near.place.depth,
        };
        self.landmarks.lock().iter().filter(|near| cost(near) < place.depth).min_by_key(cost).cloned()
    }
}

/// Climbs to the folder that both lie in, and descends from there.
fn reach_from(open: BorrowedFd, near: &Place, place: &Place) -> Option<OwnedFd> {
    let depth = place.shared_depth(near);
    let mut shared = open.try_clone_to_owned().ok()?;
    for _ in depth..near.depth {
        shared = fs::openat(shared, "..", FOLDER_FLAGS | OFlags::PATH, Mode::empty()).ok()?;
    }
    // A folder that has been moved meanwhile has another parent, which may lie outside the target.
    let (found, known) = (fs::fstat(&shared).ok()?, place.upwards().nth(place.depth - depth)?.entered.get()?);
    let (route, is_detour) = place.route_from(depth);
    ((found.st_dev, found.st_ino) == known.identity && !is_detour)
        .then(|| open_path(shared.as_fd(), &route).ok())?
}

/// Opens the folder at a relative path, however long that is.
pub fn open_path(from: BorrowedFd, path: &[u8]) -> io::Result<OwnedFd> {
    let mut rest = if path.is_empty() { b"." } else { path };
    let mut reached: Option<OwnedFd> = None;
    loop {
        let end = match rest.get(..=MAX_PATH_BYTES) {
            Some(head) => head.iter().rposition(|&byte| byte == b'/').ok_or(Errno::NAMETOOLONG)?,
            None => rest.len(),
        };
        let open = |access| {
            open_beneath(reached.as_ref().map_or(from, AsFd::as_fd), &rest[..end], access, Mounts::Enter)
        };
        let fd = match open(OFlags::RDONLY) {
            // We may be allowed to pass through a folder that we can't read.
            Err(Errno::ACCESS) => open(OFlags::PATH)?,
            opened => opened?,
        };
        let Some(more) = rest.get(end + 1..) else { return Ok(fd) };
        (reached, rest) = (Some(fd), more);
    }
}

#[test]
fn no_path_leads_out_of_the_target() {
    use cairn_snapshot::read::Role;

    let scene = tempfile::tempdir().unwrap();
    let target = Target::open(&scene.path().join("target"), 0, None).unwrap();
    std::fs::create_dir_all(scene.path().join("outside/below")).unwrap();
    std::os::unix::fs::symlink("../outside", scene.path().join("target/link")).unwrap();
    for path in ["link", "link/below", "..", "../outside"] {
        assert!(open_path(target.as_fd(), path.as_bytes()).is_err(), "{path}");
    }
    let root = Folder::enter_root(&target, &Place::root()).unwrap();
    for name in ["link/new", "../new", "..", ""] {
        assert!(
            root.create(Mode::RWXU, 0).unwrap().1.publish(&root, name.as_bytes(), None).is_err(),
            "{name}"
        );
        assert!(root.enter(&root.place.child(name.as_bytes(), Role::Within), true).is_err(), "{name}");
    }
    root.enter(&root.place.child(b"link", Role::Within), true).unwrap();
    assert!(scene.path().join("target/link").symlink_metadata().unwrap().is_dir());
    assert!(open_path(target.as_fd(), b"link").is_ok());
}
