//! Restoring a virtual machine's disks, its definition and its TPM. See `journal/a-guest-is-more-than-disks.md`.

use std::{ffi::OsStr, os::unix::ffi::OsStrExt, path::PathBuf, sync::Arc};

use cairn_core::{ErrorCode, Result, SnapshotId, ensure, error, escape};
use cairn_format::tree::{Entry, Kind};
use cairn_guests::{INTERNAL_SNAPSHOTS, Offered};
pub use cairn_restore::Format;
use cairn_restore::{Definition, NewFile, Progress, read_small, restore_disks};
use cairn_snapshot::read::{Depth, Pinned, SnapshotPath, Step, Tree, Walk};
use serde::Serialize;

use super::Watcher;
use crate::{
    Call, Topic,
    json::as_text,
    snapshot_choice::{Purpose, Which},
};

/// A saved disk's name ends in this.
const SAVED_SUFFIX: &[u8] = b".raw";
/// The definition's name while libvirt may have the guest's old memory, so that no script loads it and starts the guest.
const WITHHELD: &str = "definition.xml.withheld";
const TPM: &[u8] = b"tpm";

#[derive(Clone)]
pub struct Request {
    pub which: Which,
    /// The guest's folder in the snapshot, which is `/NAME`.
    pub guest: SnapshotPath,
    pub target: PathBuf,
    pub format: Format,
    /// Such as `vda`. None means all, with the guest's other files.
    pub disks: Vec<String>,
    /// Of the libvirt that is to run the guest. `None` leaves the choice to `virsh`.
    pub uri: Option<String>,
}

#[derive(Serialize)]
pub struct Restored {
    #[serde(serialize_with = "as_text")]
    pub snapshot: SnapshotId,
    pub files: Vec<RestoredFile>,
}

#[derive(Serialize)]
pub struct RestoredFile {
    #[serde(serialize_with = "as_text")]
    pub path: Vec<u8>,
    /// `None` for a file that is no disk, such as the definition.
    pub format: Option<Format>,
    /// The size that the guest sees.
    pub bytes: u64,
}

/// It writes with the rights of this process, and blocks while it does, so a server gives it a thread of its own.
pub async fn restore(call: &Call, request: &Request, watcher: impl Watcher) -> Result<Restored> {
    let followed = super::namesakes::follow(call, &request.which, &request.guest).await?;
    let request = &followed
        .map_or_else(|| request.clone(), |(which, guest)| Request { which, guest, ..request.clone() });
    let mut pinned = request.which.open(call, Purpose::Guest(&request.guest)).await?;
    pinned.tree.begin_restore(call.cache_dir()).await;
    let restored = restore_pinned(call, request, &pinned, watcher).await;
    pinned.release().await;
    restored
}

async fn restore_pinned(
    call: &Call,
    request: &Request,
    pinned: &Pinned,
    mut watcher: impl Watcher,
) -> Result<Restored> {
    let saved = files_in(&pinned.tree, &request.guest).await?;
    let definition = request.definition_among(call, pinned, &saved).await?;
    let mut files = request.choose(saved, &definition)?;
    let memory = definition.uuid.as_deref().and_then(|uuid| request.old_memory(uuid));
    for file in files.iter_mut().filter(|file| memory.is_some() && file.name == Definition::FILE_NAME) {
        file.name = WITHHELD.into();
    }
    let progress = Arc::<Progress>::default();
    watcher.begin(
        progress.clone(),
        Some(files.iter().map(|file| file.entry.size()).fold(0, u64::saturating_add)),
    )?;
    let changes = tokio::select! {
        biased;
        () = watcher.until_cancelled()? => return Err(error!(Interrupted, "interrupted; nothing was restored")),
        restored = restore_disks(&pinned.tree, &request.guest, &files, &request.target, &progress) => restored?,
    };
    changes.into_iter().for_each(|change| call.warn(Topic::GuestChanged, change));
    name_decrypted(call, pinned, &definition, &files);
    request.put_back_tpm(call, pinned, &definition, &files).await;
    request.name_internal_snapshots(call, pinned, &files).await;
    if let Some(memory) = memory {
        let next = match request.disks.is_empty() {
            true => format!("`virsh define` {:?}", request.target.join(WITHHELD)),
            false => "give it the restored disks".into(),
        };
        call.doubt(Topic::GuestChanged, format!("{memory}; then {next}"));
    }
    let describe = |NewFile { entry, name, format }| RestoredFile {
        path: request.target.join(OsStr::from_bytes(&name)).into_os_string().into_encoded_bytes(),
        format: disk_of(&entry).map(|_| format),
        bytes: entry.size(),
    };
    Ok(Restored { snapshot: pinned.snapshot.id, files: files.into_iter().map(describe).collect() })
}

fn disk_of(entry: &Entry) -> Option<&[u8]> {
    entry.name.strip_suffix(SAVED_SUFFIX)
}

/// Either may know of it alone: a guest without libvirt has no definition, and a record below level 7 doesn't say.
fn name_decrypted(call: &Call, pinned: &Pinned, definition: &Definition, files: &[NewFile]) {
    let recorded = &pinned.private.encrypted_disks;
    for NewFile { entry, name, .. } in files {
        if recorded.iter().any(|it| it.as_bytes() == entry.name) || is_among(entry, &definition.encrypted) {
            let name = escape(name);
            call.doubt(
                Topic::GuestChanged,
                format!("{name} was encrypted, and is restored in the clear; encrypt it again with `qemu-img convert`"),
            );
        }
    }
}

fn is_among(entry: &Entry, disks: &[String]) -> bool {
    disks.iter().any(|disk| disk_of(entry) == Some(disk.as_bytes()))
}

impl Request {
    /// Damage to it doesn't keep the named disks from being restored.
    async fn definition_among(&self, call: &Call, pinned: &Pinned, saved: &[Entry]) -> Result<Definition> {
        let Some(entry) = saved.iter().find(|it| it.name == Definition::FILE_NAME) else {
            return Ok(Definition::default());
        };
        match read_small(&pinned.tree, &self.guest, entry).await {
            Err(cause) if !self.disks.is_empty() => {
                call.warn(Topic::Unreadable, format!("can't read the guest's definition: {cause}"));
                Ok(Definition::default())
            }
            read => Ok(Definition::parse(&read?.unwrap_or_default())),
        }
    }

    /// What to do first, unless the guest is known to have no saved memory. A machine without `virsh` can't wake any.
    fn old_memory(&self, uuid: &str) -> Option<String> {
        let discard = format!("discard that memory with `virsh managedsave-remove {uuid}`");
        match cairn_guests::has_saved_memory(&self.uri, uuid) {
            Ok(false) => None,
            Ok(true) => Some(format!(
                "libvirt has saved this guest's memory, so its next start would go on from that, and not boot the restored disks. \
                 Start it and shut it down, or {discard}"
            )),
            Err(cause) if cause.code == ErrorCode::NoSuchFile => None,
            Err(cause) => Some(format!(
                "can't tell whether libvirt has saved this guest's memory ({cause}). If it has, the guest wouldn't boot the \
                 restored disks, so {discard}"
            )),
        }
    }

    async fn name_internal_snapshots(&self, call: &Call, pinned: &Pinned, files: &[NewFile]) {
        let Some(file) = files.iter().find(|file| file.name == INTERNAL_SNAPSHOTS.as_bytes()) else { return };
        let list =
            read_small(&pinned.tree, &self.guest, &file.entry).await.ok().flatten().unwrap_or_default();
        let list = Vec::from_iter(list.trim_ascii_end().split(|&byte| byte == b'\n').map(escape)).join(", ");
        call.warn(Topic::GuestChanged, format!("the guest's internal snapshots weren't saved ({list})"));
    }

    async fn put_back_tpm(&self, call: &Call, pinned: &Pinned, definition: &Definition, files: &[NewFile]) {
        let file = files.iter().find(|file| file.name == TPM);
        let (Some(file), Some(tpm), Some(uuid)) = (file, &definition.tpm, &definition.uuid) else { return };
        let state = read_small(&pinned.tree, &self.guest, &file.entry).await;
        let state = state.and_then(|state| state.ok_or_else(|| error!(Invalid, "it is too large")));
        let restored = self.target.join(OsStr::from_bytes(TPM));
        let problem = match state
            .and_then(|state| cairn_guests::offer_tpm(&self.uri, uuid, tpm.is_version_1, &state))
        {
            Ok(Offered::Taken) => return,
            Ok(Offered::HasOther(path)) => format!(
                "the guest keeps the TPM that libvirt has for it. For the saved one, shut the guest off, keep a copy of {path:?}, and \
                 copy {restored:?} over that"
            ),
            Err(cause) => format!(
                "can't give libvirt the TPM's state ({cause}). Before the guest first starts, copy {restored:?} to where the manual's \
                 \"Restoring a virtual machine\" says, or it gets a new TPM"
            ),
        };
        call.doubt(Topic::GuestChanged, problem);
    }

    fn choose(&self, mut saved: Vec<Entry>, definition: &Definition) -> Result<Vec<NewFile>> {
        let (guest, disks) = (&self.guest, Vec::from_iter(saved.iter().filter_map(disk_of)));
        ensure!(!disks.is_empty(), NoSuchPath, "this snapshot has no disk {guest}/*.raw; see `cairn ls`");
        if let Some(unknown) = self.disks.iter().find(|disk| !disks.contains(&disk.as_bytes())) {
            let known = Vec::from_iter(disks.into_iter().map(escape)).join(", ");
            return Err(error!(
                NoSuchPath,
                "{guest} has no disk {unknown:?} in this snapshot; it has {known}"
            ));
        }
        saved.retain(|entry| self.disks.is_empty() || is_among(entry, &self.disks));
        let new_file = |entry: Entry| match (disk_of(&entry), self.format) {
            (Some(disk), format @ Format::Qcow2) if !is_among(&entry, &definition.shared) => {
                NewFile { name: [disk, b".qcow2"].concat(), format, entry }
            }
            _ => NewFile { name: entry.name.clone(), format: Format::Raw, entry },
        };
        Ok(saved.into_iter().map(new_file).collect())
    }
}

async fn files_in(tree: &Tree, folder: &SnapshotPath) -> Result<Vec<Entry>> {
    let Some(Kind::Directory(listing)) = tree.kind_at(folder).await? else { return Ok(Vec::new()) };
    let (mut walk, mut files) = (Walk::inside(tree, folder.clone(), listing, Depth::Shallow), Vec::new());
    while let Some(step) = walk.next().await? {
        match step {
            Step::Entry(file @ Entry { kind: Kind::File(_), .. }) => files.push(file),
            Step::LostEntries(cause) => return Err(error!(Corrupt, "can't list {folder}: {cause}")),
            _ => {}
        }
    }
    Ok(files)
}
