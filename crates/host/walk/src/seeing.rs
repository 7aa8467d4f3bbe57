//! What a worker does with the first sight of a name.

use std::io;

use cairn_format::tree::{DirectoryBuilder, Entry, Kind, Time};
use cairn_source::inspect::Status;
use rustix::fs::FileType;

use super::{
    looks::Look,
    moment::{Birth, Moment},
    names::Hint,
    sight::{Seen, Sight, Site},
    worker::Worker,
};

impl<'a> Worker<'_, 'a> {
    pub fn see(&self, site: &Site<'_, 'a>, name: &[u8], hint: Hint) -> Sight<'a> {
        let _subject = self.attend(site.folder, name);
        self.names_visited.update(|count| count + 1);
        let sight = self.scope.see(site, name, hint).and_then(|sight| {
            if let Sight::Seen(Seen { status, standing }) = &sight
                && standing.stand_in().is_none()
                && self.may_have_replaced_another(site, name, hint, status)?
            {
                self.moves.note_disturbed(site.folder);
            }
            if let Sight::Seen(seen @ Seen { status, .. }) = &sight {
                self.note_named_database(site, name, seen);
                self.report_placeholder(site, name, status);
                // It may be a mount that came after the table was read, and whose going changes no inode.
                let is_other = status.device != site.folder.status.device
                    || ![0, status.stamp.inode].contains(&hint.inode);
                if is_other && site.folder.ground().shows_all_changes() {
                    self.following.pin(&site.folder.path_of(name));
                }
            }
            Ok(sight)
        });
        sight.unwrap_or_else(|cause| {
            match self.report_unless_gone(site.folder, name, site.standing.child(name), cause) {
                true => Sight::LeftOut,
                false => Sight::Gone,
            }
        })
    }

    /// Whether the file that has `status` may have taken this name from one that has yet to be saved.
    fn may_have_replaced_another(
        &self,
        site: &Site,
        name: &[u8],
        hint: Hint,
        status: &Status,
    ) -> io::Result<bool> {
        if site.folder.ground().has_foreign_clock() {
            // The next look compares a listed folder with itself. For a named file, no time of the server's tells.
            return Ok(!site.standing.is_wanted
                && self.moves.look == Look::First
                && status.file_type.is_file());
        }
        let (listed, is_fresh) = (site.folder.status.stamp, self.moves.may_have_moved(status.stamp.ctime));
        if !site.standing.is_wanted {
            // No listing tells what a named file was when the pass began.
            let is_doubted =
                self.moves.look == Look::First && status.file_type == FileType::RegularFile && is_fresh;
            return Ok(is_doubted && self.moves.may_have_moved(Status::of(site.directory)?.stamp.ctime));
        }
        // A new file may get the number of the one that has just gone.
        let is_new = || is_fresh && Moment::at(listed.ctime).birth_of(site.directory, name) != Birth::Before;
        // An overlay may list other inodes than its files have, so the folder must have changed too.
        Ok((hint.inode != 0 || site.is_unlisted() && !site.was_saved)
            && (hint.inode != status.stamp.inode || is_new())
            && Status::of(site.directory)?.stamp != listed)
    }

    /// The empty folder that stands for a mount which isn't entered.
    pub fn mount_point(&mut self, site: &Site, name: &[u8]) -> Entry {
        let mut nodes = Vec::new();
        let kind = Kind::Directory(DirectoryBuilder::default().finish(&self.stages.keys, &mut nodes));
        self.with_tools(|tools| (tools.store)(nodes));
        let mut entry = site.folder.status.entry(name.to_vec(), kind, Vec::new(), false);
        // Failing its own, it gets the owner of the folder above, and nobody else may enter it.
        entry.permissions = 0o700;
        // The kernel has only zeros for the root of a FUSE share that nobody has looked at.
        let remembered = self.scope.mounts.remembered(site.descriptor, name);
        if let Some(root) =
            remembered.filter(|root| root.stx_mode & 0o7777 != 0 || root.stx_mtime.tv_sec != 0)
        {
            let nanoseconds = root.stx_mtime.tv_nsec.min(999_999_999);
            entry.mtime = Time { seconds: root.stx_mtime.tv_sec, nanoseconds };
            (entry.permissions, entry.uid, entry.gid) = (root.stx_mode & 0o7777, root.stx_uid, root.stx_gid);
        }
        entry
    }
}
