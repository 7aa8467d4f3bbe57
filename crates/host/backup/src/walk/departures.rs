//! Tells a folder that only gains names from one that names leave.
//!
//! A look misses a file only if it leaves some folder before that folder's listing is over. A ctime can't tell that from
//! a new name, so a folder of sessions or uploads would be listed in every look there is. The kernel can: it queues
//! the event while it still holds the folder's lock, which a listing needs too.

use std::{
    mem::MaybeUninit,
    os::fd::{AsRawFd, BorrowedFd, OwnedFd},
};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
};

/// Watches count against a limit that the user's other programs share, of at least 8,192.
const MOST_WATCHES: usize = 1000;

/// In any doubt, a name may have left.
#[derive(Default)]
pub struct Departures {
    queue: Option<OwnedFd>,
    /// Each watched folder's watch, by its identity, and the look in which it was set.
    watches: FxHashMap<(u64, u64), (i32, u32)>,
    /// The watches that have fired in this look, and those that have ended.
    fired: FxHashSet<i32>,
    ended: FxHashSet<i32>,
    has_lost_events: bool,
}

impl Departures {
    /// The folder must be on a file system that only this kernel writes to.
    pub fn watch(&mut self, identity: (u64, u64), folder: BorrowedFd, look: u32) {
        if self.watches.len() >= MOST_WATCHES || self.watches.contains_key(&identity) {
            return;
        }
        self.queue =
            self.queue.take().or_else(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        let path = format!("/proc/self/fd/{}", folder.as_raw_fd());
        // A name that moves in may take the place of another.
        let events = WatchFlags::MOVE | WatchFlags::DELETE | WatchFlags::ONLYDIR;
        let watch = self.queue.as_ref().and_then(|queue| inotify::add_watch(queue, path, events).ok());
        self.watches.extend(watch.map(|watch| (identity, (watch, look))));
    }

    pub fn begin_look(&mut self) {
        self.read_events();
        self.fired.clear();
    }

    /// Whether it is sure that no name has left the folder since this look began.
    pub fn has_kept_all_names(&mut self, identity: (u64, u64), look: u32) -> bool {
        let Some(&(watch, since)) = self.watches.get(&identity) else { return false };
        self.read_events();
        since < look && !self.has_lost_events && !self.fired.contains(&watch) && !self.ended.contains(&watch)
    }

    fn read_events(&mut self) {
        let Some(queue) = &self.queue else { return };
        let mut buffer = [MaybeUninit::uninit(); 4096];
        let mut events = inotify::Reader::new(queue, &mut buffer);
        // A folder could lose names as fast as they are read. The kernel's own queue is a quarter as long.
        for _ in 0..1 << 16 {
            match events.next() {
                Err(Errno::AGAIN) => return,
                Ok(event) if event.events().contains(ReadFlags::IGNORED) => self.ended.insert(event.wd()),
                Ok(event) if !event.events().contains(ReadFlags::QUEUE_OVERFLOW) => {
                    self.fired.insert(event.wd())
                }
                Ok(_) | Err(_) => break,
            };
        }
        self.has_lost_events = true;
    }
}

#[test]
fn only_a_folder_that_was_watched_all_through_a_look_and_lost_no_name_has_kept_them() {
    use std::{fs, os::fd::AsFd};

    let (folder, mut departures) = (tempfile::tempdir().unwrap(), Departures::default());
    let path = |name| folder.path().join(name);
    departures.watch((1, 1), fs::File::open(folder.path()).unwrap().as_fd(), 0);
    assert!(!departures.has_kept_all_names((1, 1), 0) && !departures.has_kept_all_names((1, 2), 1));
    let changes: [(&dyn Fn() -> _, _); 5] = [
        (&|| fs::write(path("a"), ""), true),
        (&|| fs::rename(path("a"), path("b")), false),
        (&|| fs::hard_link(path("b"), path("c")), true),
        (&|| fs::remove_file(path("b")), false),
        (&|| fs::remove_dir_all(folder.path()), false),
    ];
    for (look, (change, has_kept_all)) in (1..).zip(changes) {
        departures.begin_look();
        change().unwrap();
        assert_eq!(departures.has_kept_all_names((1, 1), look), has_kept_all, "{look}");
    }
    departures.begin_look();
    assert!(!departures.has_kept_all_names((1, 1), 9), "a new folder may get its inode");
}
