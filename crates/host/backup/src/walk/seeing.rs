//! What a worker does with the first sight of a name.

use cairn_format::tree::{DirectoryBuilder, Entry, Kind, Time};
use cairn_source::inspect::Status;

use super::{
    names::Hint,
    sight::{Seen, Sight, Site},
    worker::Worker,
};

impl<'a> Worker<'_, 'a> {
    pub fn see(&self, site: &Site<'_, 'a>, name: &[u8], hint: Hint) -> Sight<'a> {
        let _subject = self.attend(site.folder, name);
        let sight = self.scope.see(site, name, hint).and_then(|sight| {
            // An overlay may list other inodes than its files have, so the folder must have changed too.
            // A server's folder is compared with itself by the next look anyway.
            if let Sight::Seen(Seen { status, standing }) = &sight
                && hint.inode != 0
                && standing.stand_in().is_none()
                && hint.inode != status.stamp.inode
                && !site.folder.ground().has_foreign_clock()
                && Status::of(site.directory)?.stamp != site.folder.status.stamp
            {
                self.moves.note_disturbed(site.folder);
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
