//! Gives a customer's own files back a group that the customer isn't in, such as the web server's.
//!
//! The worker can't join those groups, since a symlink could then lead it into a neighbour's site. But Linux keeps groups
//! for each thread. So one thread joins them, and does nothing except change files that another has opened. It has the
//! customer's user id and no capability, so the kernel lets it change only what the customer owns.

use std::{
    collections::BTreeSet,
    io,
    os::fd::{AsRawFd, OwnedFd},
    sync::mpsc,
    thread,
};

use rustix::{
    fs::{self, AtFlags, FileType, Gid, Mode},
    process::geteuid,
};

use crate::accounts::Owner;

pub struct GroupGiver {
    groups: BTreeSet<u32>,
    requests: mpsc::Sender<(OwnedFd, Gid, Option<Mode>)>,
    outcomes: mpsc::Receiver<rustix::io::Result<()>>,
}

impl GroupGiver {
    /// Call it before the process takes the customer's ids. `owners` are the users and groups that the files had.
    pub fn start(owner: &Owner, owners: impl Iterator<Item = [u32; 2]>) -> io::Result<Self> {
        let is_lent = |gid: &u32| *gid != 0 && !owner.is_in(*gid) && geteuid().is_root();
        let own = owners.filter(|&[uid, _]| uid == owner.uid).map(|[_, gid]| gid);
        let groups = BTreeSet::from_iter(own.filter(is_lent));
        let ((requests, asked), (answer, outcomes)) = (mpsc::channel(), mpsc::channel());
        let giver = Self { groups, requests, outcomes };
        if giver.groups.is_empty() {
            return Ok(giver);
        }
        let joined = Vec::from_iter(giver.groups.iter().copied().map(Gid::from_raw));
        thread::Builder::new().spawn(move || {
            let _ = answer.send(rustix::thread::set_thread_groups(&joined));
            for (file, gid, mode) in asked {
                let given = fs::chownat(&file, "", None, Some(gid), AtFlags::EMPTY_PATH);
                let set = |mode| fs::chmod(format!("/proc/self/fd/{}", file.as_raw_fd()), mode);
                let _ = answer.send(given.and_then(|()| mode.map_or(Ok(()), set)));
            }
        })?;
        giver.outcome().map(|()| giver)
    }

    fn outcome(&self) -> io::Result<()> {
        Ok(self.outcomes.recv().map_err(io::Error::other)??)
    }

    pub fn can_give(&self, [uid, gid]: [u32; 2]) -> bool {
        uid == geteuid().as_raw() && self.groups.contains(&gid)
    }

    /// Sets the group and the mode that the file had. A file gets no set-id bit, since its owner may have changed its content.
    pub fn give(&self, file: OwnedFd, gid: u32, mode: u32) -> io::Result<()> {
        let (found, saved) = (fs::fstat(&file)?, Mode::from_raw_mode(mode));
        let mode = match FileType::from_raw_mode(found.st_mode) {
            _ if (found.st_gid, Mode::from_raw_mode(found.st_mode)) == (gid, saved) => return Ok(()),
            FileType::Symlink => None,
            FileType::Directory => Some(saved),
            _ => Some(saved - Mode::SUID - Mode::SGID),
        };
        self.requests.send((file, Gid::from_raw(gid), mode)).map_err(io::Error::other)?;
        self.outcome()
    }
}
