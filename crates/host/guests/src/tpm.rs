//! The state of an emulated TPM, which libvirt keeps in a folder of its own. See `journal/a-guest-is-more-than-disks.md`.
//!
//! It has the keys of a disk under BitLocker or Clevis, and so is as secret as that disk, and as hard to replace.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Seek, Write},
    os::{
        fd::AsFd,
        unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown, lchown},
    },
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, ensure, error};

use crate::{tools, virsh::Virsh};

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

/// The folder with the TPMs of all guests.
///
/// No command names it, and it depends on how libvirt was built and started. But it lies beside the one with the guests'
/// private folders, which the command line of any guest shows.
fn folder(virsh: &Virsh) -> Result<PathBuf> {
    let command_line = |kind: &str| {
        let mut xml = tools::capture()?;
        write!(
            xml,
            "<domain type='{kind}'><name>cairn</name><memory>65536</memory><os><type>hvm</type></os></domain>"
        )?;
        xml.rewind()?;
        virsh.run_alone(&["domxml-to-native", "qemu-argv", "/dev/stdin"], Some(xml.as_fd()))
    };
    let line = command_line("qemu").or_else(|_| command_line("kvm"))?;
    let key = line
        .split_once("/master-key.aes")
        .and_then(|(before, _)| before.rsplit_once(r#""file":""#).or(before.rsplit_once("file=")));
    let above =
        key.and_then(|(_, private)| Path::new(private).ancestors().nth(2)).filter(|it| it.is_absolute());
    above.map(|it| it.join("swtpm")).ok_or_else(|| error!(Io, "libvirt doesn't say where it keeps its files"))
}

impl Tpm {
    /// The file with the state, and a folder above it that is there even if the guest has never been started.
    pub fn locate(&self, virsh: &Virsh, uuid: &str) -> Result<(PathBuf, PathBuf)> {
        let (version, file) = names(self.is_version_1);
        Ok(match &self.source {
            Source::Libvirt => folder(virsh).map(|all| (all.join(uuid).join(version).join(file), all))?,
            Source::Folder(own) => (own.join(file), own.clone()),
            Source::File(path) => (path.clone(), path.parent().unwrap_or(path).into()),
        })
    }
}

/// Gives libvirt the `state` for the guest with this UUID, unless it has one. The TPM of a guest may have newer keys.
pub fn offer(uri: &Option<String>, uuid: &str, is_version_1: bool, state: &[u8]) -> Result<Offered> {
    let is_plain = uuid.len() == 36 && uuid.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
    ensure!(is_plain, Invalid, "{uuid:?} is no UUID");
    let (all, (version, name)) = (folder(&Virsh::new(uri))?, names(is_version_1));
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
