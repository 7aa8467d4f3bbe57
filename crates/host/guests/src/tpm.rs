//! The state of an emulated TPM, which libvirt keeps in a folder of its own. See `journal/a-guest-is-more-than-disks.md`.
//!
//! It has the keys of a disk under BitLocker or Clevis, and so is as secret as that disk, and as hard to replace.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown, lchown},
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::{folders, tools, virsh::Virsh};

/// Of its file in a snapshot, and for `--skip-disk`.
pub const NAME: &str = "tpm";

pub struct Tpm {
    pub is_version_1: bool,
    pub source: Source,
}

/// Where the definition has the state kept.
pub enum Source {
    Libvirt,
    Folder(PathBuf),
    File(PathBuf),
}

/// What libvirt has for a guest, once [`offer`] has ended.
#[derive(Debug, PartialEq)]
pub enum Offered {
    Taken,
    /// It had another state in this file, which stays.
    HasOther(PathBuf),
}

/// The names of the folder and of the file that `swtpm` keeps what outlasts a power cut in.
fn names(is_version_1: bool) -> (&'static str, &'static str) {
    if is_version_1 { ("tpm1.2", "tpm-00.permall") } else { ("tpm2", "tpm2-00.permall") }
}

/// The folder with the TPMs of all guests lies beside the one with their private folders.
fn all_beside(of_guests: &Path) -> PathBuf {
    of_guests.with_file_name("swtpm")
}

/// Fails unless that folder is libvirt's own, or would be once it is made. A container may have only its socket, or only
/// some of its folders.
fn all_in_sight(virsh: &Virsh) -> Result<PathBuf> {
    let uri = virsh.run(&["uri"])?;
    ensure!(uri.contains(":///"), Invalid, "{} is another machine's libvirt", uri.trim());
    let of_guests = folders::of_guests(virsh)?;
    let all = all_beside(&of_guests);
    let mount_of =
        |path: &Path| statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok().map(|it| it.stx_mnt_id);
    let is_whole = mount_of(&of_guests).is_some_and(|id| Some(id) == of_guests.parent().and_then(mount_of));
    ensure!(all.is_dir() || is_whole, NotFound, "libvirt's folder {all:?} is out of sight");
    Ok(all)
}

impl Tpm {
    /// The file with the state, and a folder above it that is there even if the guest has never been started.
    pub fn locate(&self, virsh: &Virsh, uuid: &str) -> Result<(PathBuf, PathBuf)> {
        let (version, file) = names(self.is_version_1);
        Ok(match &self.source {
            Source::Libvirt => {
                let all = all_beside(&folders::of_guests(virsh)?);
                (all.join(uuid).join(version).join(file), all)
            }
            Source::Folder(own) => (own.join(file), own.clone()),
            Source::File(path) => (path.clone(), path.parent().unwrap_or(path).into()),
        })
    }
}

/// Gives libvirt the `state` for the guest with this UUID, unless it has one. The TPM of a guest may have newer keys.
pub fn offer(uri: &Option<String>, uuid: &str, is_version_1: bool, state: &[u8]) -> Result<Offered> {
    let is_plain = uuid.len() == 36 && uuid.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
    ensure!(is_plain, Invalid, "{uuid:?} is no UUID");
    let (all, (version, name)) = (all_in_sight(&Virsh::new(uri))?, names(is_version_1));
    let own = all.join(uuid).join(version);
    let (path, draft) = (own.join(name), own.join(format!("cairn-{}", tools::random())));
    let put = || -> io::Result<Offered> {
        // This is root, or the owner of a session. libvirt hands the state to the emulator's user as the guest starts.
        let owner = all.parent().unwrap_or(&all).metadata()?;
        for (folder, mode) in [(&all, 0o711), (&all.join(uuid), 0o711), (&own, 0o700)] {
            match DirBuilder::new().mode(mode).create(folder) {
                Err(cause) if cause.kind() == io::ErrorKind::AlreadyExists => continue,
                made => made?,
            }
            fs::set_permissions(folder, fs::Permissions::from_mode(mode))?;
            lchown(folder, Some(owner.uid()), Some(owner.gid()))?;
            File::open(folder.parent().unwrap_or(folder))?.sync_all()?;
        }
        if !fs::exists(&path)? {
            let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
            fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
            file.write_all(state).and_then(|()| file.sync_all())?;
            fs::hard_link(&draft, &path)?;
            File::open(&own)?.sync_all()?;
        }
        Ok(if fs::read(&path)? == state { Offered::Taken } else { Offered::HasOther(path.clone()) })
    };
    let offered = put();
    let _ = fs::remove_file(&draft);
    offered.context(|| format!("can't write {path:?}"))
}
