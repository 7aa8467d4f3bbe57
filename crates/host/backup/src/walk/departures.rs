//! Tells a folder that only gains names from one that names leave.
//!
//! A look misses a file only if it leaves some folder before that folder's listing is over. A ctime can't tell that from
//! a new name, so a folder of sessions or uploads would be listed in every look there is. The kernel can: it queues
//! the event while it still holds the folder's lock, which a listing needs too.
//!
//! The same events let a name be followed from one watched folder to the next, and so show a file that no listing does.

use std::{
    mem::MaybeUninit,
    os::fd::{AsRawFd, BorrowedFd, OwnedFd},
    path::PathBuf,
};

use rustc_hash::{FxHashMap, FxHashSet};
use rustix::{
    fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags},
    io::Errno,
};

/// Watches count against a limit that the user's other programs share, of at least 8,192.
const MOST_WATCHES: usize = 1000;
/// With their names, at most some 9 MB.
const MOST_MOVERS: usize = 28_000;

/// A file or folder that was renamed into a watched folder.
#[derive(Clone, Copy, Default)]
struct Mover {
    /// In how many looks it has moved, and the last of them.
    looks: u32,
    last_look: Option<u32>,
    was_seen: bool,
}

/// In any doubt, a name may have left.
#[derive(Default)]
pub struct Departures {
    queue: Option<OwnedFd>,
    look: u32,
    /// Each watched folder's watch, by its identity, the look in which it was set, and its path then.
    watches: FxHashMap<(u64, u64), (i32, u32, PathBuf)>,
    /// By their watches and names.
    movers: FxHashMap<(i32, Vec<u8>), Mover>,
    /// Those that have left a name, by the cookie that their arrival will have.
    under_way: FxHashMap<u32, Mover>,
    /// The watches that have fired in this look, and those that have ended.
    fired: FxHashSet<i32>,
    ended: FxHashSet<i32>,
    has_lost_events: bool,
}

impl Departures {
    /// The folder must be on a file system that only this kernel writes to.
    pub fn watch(&mut self, identity: (u64, u64), folder: BorrowedFd, path: impl FnOnce() -> PathBuf) {
        if self.watches.len() >= MOST_WATCHES || self.watches.contains_key(&identity) {
            return;
        }
        self.queue =
            self.queue.take().or_else(|| inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok());
        let link = format!("/proc/self/fd/{}", folder.as_raw_fd());
        // A name that moves in may take the place of another.
        let events = WatchFlags::MOVE | WatchFlags::DELETE | WatchFlags::ONLYDIR;
        let watch = self.queue.as_ref().and_then(|queue| inotify::add_watch(queue, link, events).ok());
        self.watches.extend(watch.map(|watch| (identity, (watch, self.look, path()))));
    }

    pub fn begin_look(&mut self, look: u32) {
        self.read_events();
        self.fired.clear();
        self.under_way.clear();
        self.look = look;
    }

    pub fn note_seen(&mut self, identity: (u64, u64), name: &[u8]) {
        if let Some(&(watch, ..)) = self.watches.get(&identity)
            && let Some(mover) = self.movers.get_mut(&(watch, name.to_vec()))
        {
            mover.was_seen = true;
        }
    }

    /// For when what was seen may have been given up again.
    pub fn forget_movers(&mut self) {
        self.movers.clear();
    }

    /// The folders that now hold something which has moved in this many looks, and was seen in none.
    pub fn hiding_places(&mut self, least_looks: u32) -> Vec<PathBuf> {
        self.read_events();
        let hidden = self.movers.iter().filter(|(_, mover)| !mover.was_seen && mover.looks >= least_looks);
        let watches: FxHashSet<i32> = hidden.map(|((watch, _), _)| *watch).collect();
        self.watches
            .values()
            .filter(|(watch, ..)| watches.contains(watch))
            .map(|(.., path)| path.clone())
            .collect()
    }

    /// Whether it is sure that no name has left the folder since this look began.
    pub fn has_kept_all_names(&mut self, identity: (u64, u64)) -> bool {
        let Some(&(watch, since, _)) = self.watches.get(&identity) else { return false };
        self.read_events();
        since < self.look
            && !self.has_lost_events
            && !self.fired.contains(&watch)
            && !self.ended.contains(&watch)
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
                    let name = (event.wd(), event.file_name().map_or(Vec::new(), |it| it.to_bytes().into()));
                    let former = self.movers.remove(&name);
                    if event.events().contains(ReadFlags::MOVED_FROM) {
                        self.under_way.extend(former.map(|mover| (event.cookie(), mover)));
                    } else if event.events().contains(ReadFlags::MOVED_TO) {
                        let mut mover = self.under_way.remove(&event.cookie()).unwrap_or_default();
                        mover.looks += u32::from(mover.last_look.replace(self.look) != Some(self.look));
                        if self.movers.len() < MOST_MOVERS {
                            self.movers.insert(name, mover);
                        }
                    }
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
    departures.watch((1, 1), fs::File::open(folder.path()).unwrap().as_fd(), PathBuf::new);
    assert!(!departures.has_kept_all_names((1, 1)) && !departures.has_kept_all_names((1, 2)));
    let changes: [(&dyn Fn() -> _, _); 5] = [
        (&|| fs::write(path("a"), ""), true),
        (&|| fs::rename(path("a"), path("b")), false),
        (&|| fs::hard_link(path("b"), path("c")), true),
        (&|| fs::remove_file(path("b")), false),
        (&|| fs::remove_dir_all(folder.path()), false),
    ];
    for (look, (change, has_kept_all)) in (1..).zip(changes) {
        departures.begin_look(look);
        change().unwrap();
        assert_eq!(departures.has_kept_all_names((1, 1)), has_kept_all, "{look}");
    }
    departures.begin_look(9);
    assert!(!departures.has_kept_all_names((1, 1)), "a new folder may get its inode");
}
