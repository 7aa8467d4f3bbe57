//! Empties and removes the closed folders, once a restore has succeeded or failed.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    io,
    os::fd::{AsFd, BorrowedFd},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_core::{Context, Error, Result, error, escape};
use cairn_env::Env;
use cairn_snapshot::read::SnapshotPath;
use cairn_source::inspect::Status;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustix::{
    fs::{self, AtFlags, Mode, StatxAttributes, StatxFlags},
    io::Errno,
};

use super::{
    Aside, Holder,
    claims::upwards,
    move_to_free, open_closed,
    putting_back::put_back,
    quietly,
    record::{self, Reason},
};
use crate::{
    displace,
    place::Place,
    progress::{Notice, Problem, Remark},
    write::Tools,
};

/// A closed folder gets this bit before its first file is discarded, so that no later restore puts back only the rest.
/// It holds for the same restore's closed folders below too. Unlike a name, a mode needs no room.
const IS_SPENT: Mode = Mode::SVTX;
/// How many folders a thread takes at a time.
const LOT_FOLDERS: usize = 8;

/// Folders, by device and inode.
type Identities = Mutex<HashSet<(u64, u64)>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    Discard,
    PutBack,
}

impl Aside {
    /// No other work of the pass may be under way. Nothing interrupts this. The closed folders that stay can be ended again.
    pub async fn end(
        &self,
        env: &Env,
        tools: &Arc<Tools>,
        ending: Ending,
        mut report: impl FnMut(Notice),
    ) -> Result<()> {
        self.progress.must_tidy.send_replace(true);
        if ending == Ending::Discard {
            self.progress.is_whole.store(true, Relaxed);
            self.spend_tops(env, tools).await;
        }
        let mut holders = Vec::from_iter(std::mem::take(&mut self.folders.lock().by_identity).into_values());
        let file_systems = holders.iter().filter_map(|it| Some(it.place.entered.get()?.file_system.clone()));
        let file_systems: HashMap<_, _> = file_systems.map(|it| (Arc::as_ptr(&it).addr(), it)).collect();
        // The lowest go first, so that after a kill those above still lead to what is left.
        holders.sort_by_key(|holder| Reverse(holder.place.depth));
        let (mut holders, leading_on) = (holders.into_iter().peekable(), Arc::new(Identities::default()));
        while let Some(depth) = holders.peek().map(|holder| holder.place.depth) {
            let next_lot = || {
                let level = std::iter::from_fn(|| holders.next_if(|holder| holder.place.depth == depth));
                let (lot, tools, name) =
                    (Vec::from_iter(level.take(LOT_FOLDERS)), tools.clone(), self.name.clone());
                let leading_on = leading_on.clone();
                let end = move |holder: Holder| (holder.end(&tools, &name, ending, &leading_on), holder);
                (!lot.is_empty()).then(|| env.blocking(move || Vec::from_iter(lot.into_iter().map(end))))
            };
            let mut lots =
                stream::iter(std::iter::from_fn(next_lot)).buffer_unordered(2 * env.cores().min(8));
            while let Some(lot) = lots.next().await {
                for ((notices, stays), holder) in lot {
                    notices.into_iter().for_each(&mut report);
                    let identity = identity_of(&holder.place).filter(|_| stays);
                    self.folders.lock().by_identity.extend(identity.map(|identity| (identity, holder)));
                }
            }
        }
        // A closed folder that a power cut brought back would have the next restore take this one back.
        let sync = move || file_systems.values().try_for_each(|it| it.sync_what_was_put_off());
        let synced = env.blocking(sync).await.context(|| "can't sync the target");
        self.progress.must_tidy.send_replace(false);
        synced
    }

    /// Records that the restore has succeeded, before the lowest folders show it.
    async fn spend_tops(&self, env: &Env, tools: &Arc<Tools>) {
        let places = {
            let holders = &self.folders.lock().by_identity;
            let is_led_to = |place: &Place| {
                let both = place.entered.get().zip(place.parent.as_deref().and_then(identity_of));
                both.is_some_and(|(own, above)| {
                    own.detour.is_none() && own.identity.0 == above.0 && holders.contains_key(&above)
                })
            };
            Vec::from_iter(holders.values().map(|it| (it.place.clone(), is_led_to(&it.place))))
        };
        let (tools, name) = (tools.clone(), self.name.clone());
        let spend = move |(place, is_led_to): &(Arc<Place>, bool)| -> io::Result<()> {
            let folder = tools.target.folder(place, None)?;
            // A later restore doesn't follow the closed folders into a mount, even of the same file system.
            if *is_led_to && !may_be_mount(folder.as_fd()) {
                return Ok(());
            }
            Ok(fs::fchmod(open_closed(folder.as_fd(), &name)?.0, Mode::RWXU | IS_SPENT)?)
        };
        // What fails here fails again in that folder's turn, and is named then.
        env.blocking(move || places.iter().for_each(|place| _ = spend(place))).await;
    }
}

/// Linux says so only from 5.8.
fn may_be_mount(folder: BorrowedFd) -> bool {
    let root = StatxAttributes::MOUNT_ROOT;
    !fs::statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::empty())
        .is_ok_and(|found| found.stx_attributes_mask.contains(root) && !found.stx_attributes.contains(root))
}

/// Whether the restore that has made this closed folder had succeeded. No other user's folder can say so.
pub fn is_spent(folder: BorrowedFd, name: &[u8]) -> bool {
    let Ok(own) = Status::at(folder, name, false) else { return false };
    let says_so = |found: Status| {
        found.file_type.is_dir()
            && found.uid() == own.uid()
            && Mode::from_raw_mode(found.permissions().into()).contains(IS_SPENT)
    };
    says_so(own)
        || upwards(folder).map_while(|(_, above)| Status::at(above.as_fd(), name, false).ok()).any(says_so)
}

fn identity_of(place: &Place) -> Option<(u64, u64)> {
    place.entered.get().map(|entered| entered.identity)
}

impl Holder {
    /// Also returns whether the closed folder may have stayed.
    fn end(
        &self,
        tools: &Tools,
        name: &[u8],
        ending: Ending,
        leading_on: &Identities,
    ) -> (Vec<Notice>, bool) {
        let leads_on = identity_of(&self.place).is_some_and(|own| leading_on.lock().contains(&own));
        let (path, mut notices) = (self.place.path(), Vec::new());
        let mut end = || {
            let folder = tools.target.folder(&self.place, None)?;
            let (closed, _) = open_closed(folder.as_fd(), name)?;
            let change = || {
                notices = clear(folder.as_fd(), &path, (name, closed.as_fd()), ending, leads_on).notices;
                for emptied in self.emptied.iter().filter(|_| ending == Ending::Discard) {
                    if let Err(errno) = fs::unlinkat(&folder, &**emptied, AtFlags::REMOVEDIR)
                        && errno != Errno::NOENT
                    {
                        let _ = tools
                            .progress
                            .deleted
                            .fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
                        notices.push(problem(path.join(emptied), error!(Io, "can't delete it: {errno}")));
                    }
                }
                Ok(())
            };
            quietly(folder.as_fd(), change)?;
            folder.entered().file_system.sync_singly(folder.as_fd())
        };
        if let Err(cause) = end() {
            let error = error!(
                Io,
                "what was replaced here may still lie in {}; restore again: {cause}",
                escape(name)
            );
            notices.push(problem(path, error));
        }
        let stays = leads_on || has_problem(&notices);
        if stays {
            leading_on.lock().extend(self.place.parent.as_deref().and_then(identity_of));
        }
        (notices, stays)
    }
}

pub struct Cleared {
    pub notices: Vec<Notice>,
    /// How many files have been put back.
    pub returned: u64,
    /// The names of those that couldn't be.
    pub staying: Vec<Vec<u8>>,
}

/// Empties and removes one closed folder, which is given by its name and its descriptor. `path` is that of `folder`.
/// It stays, though empty, if it `leads_on` to one below that has stayed.
pub fn clear(
    folder: BorrowedFd,
    path: &SnapshotPath,
    (name, closed): (&[u8], BorrowedFd),
    ending: Ending,
    leads_on: bool,
) -> Cleared {
    let (mut notices, mut returned, mut staying) = (Vec::new(), 0, Vec::new());
    let emptied = match ending {
        Ending::Discard => discard(folder, closed, |log, kept| {
            notices.push(Notice::Remark(path.join(log), Remark::SetAside(kept)));
        }),
        Ending::PutBack => put_back(folder, closed, &mut returned).map(|failures| {
            for (file, cause) in failures {
                let error = error!(
                    Io,
                    "an unfinished restore took an earlier file from this name, which can't be put back ({cause}); \
                     take it from {} beside it if you want it, remove that folder, and restore again",
                    escape(name)
                );
                notices.push(problem(path.join(&file), error));
                staying.push(file);
            }
        }),
    };
    let is_explained = ending == Ending::PutBack && !notices.is_empty();
    if let Err(errno) =
        emptied.and_then(|()| if leads_on { Ok(()) } else { fs::unlinkat(folder, name, AtFlags::REMOVEDIR) })
        && !is_explained
    {
        let cause = io::Error::from(errno);
        notices.push(problem(
            path.join(name),
            error!(Io, "can't remove this folder of replaced files: {cause}"),
        ));
    }
    Cleared { notices, returned, staying }
}

/// `note_kept` gets each log that stays, and its new name.
fn discard(
    folder: BorrowedFd,
    closed: BorrowedFd,
    mut note_kept: impl FnMut(&[u8], Vec<u8>),
) -> rustix::io::Result<()> {
    fs::fchmod(closed, Mode::RWXU | IS_SPENT)?;
    for record in record::list(closed)? {
        if record.reason == Reason::Kept {
            let kept = displace::random_name_beside(record.name(), displace::ASIDE);
            move_to_free(closed, &record.own_name, folder, &kept)?;
            note_kept(record.name(), kept);
        } else {
            fs::unlinkat(closed, &record.own_name, AtFlags::empty())?;
        }
    }
    Ok(())
}

pub fn problem(path: SnapshotPath, error: Error) -> Notice {
    Notice::Problem(Problem { path, error })
}

pub fn has_problem(notices: &[Notice]) -> bool {
    notices.iter().any(|notice| matches!(notice, Notice::Problem(_)))
}
