//! The backup of a virtual machine, whose disks Proxmox holds and exports.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc};

use cairn_content::image::{Address, Disk, Disks, Moment};
use cairn_core::{ErrorCode, ErrorKind, Result, SnapshotId, ensure, error};
use cairn_jobs::{Held, Input};
use cairn_ledger::{Wholeness, queries::Only};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{
    Caller, Storage,
    guest::{self, Guest},
    tokens::{Token, TokenFile, Tokens, lineage},
};

#[derive(Deserialize, Serialize)]
pub struct Request {
    guest: Guest,
    /// By device, such as `drive-scsi0`.
    volumes: BTreeMap<String, Volume>,
}

#[derive(Clone, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
struct Volume {
    size: u64,
    nbd_path: PathBuf,
    bitmap_mode: Mode,
    bitmap_name: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
enum Mode {
    None,
    New,
    /// The export has only the marked blocks.
    Reuse,
}

fn file_of(device: &str) -> String {
    format!("{}.raw", device.strip_prefix("drive-").unwrap_or(device))
}

pub fn device_of(file_name: &str) -> Option<String> {
    Some(format!("drive-{}", file_name.strip_suffix(".raw")?))
}

struct Exports {
    volumes: BTreeMap<String, Volume>,
    files: Vec<(String, Vec<u8>)>,
    /// By device, the notes that the reused bitmaps count from.
    earlier: BTreeMap<String, String>,
    /// The new snapshot's, for every disk.
    note: String,
}

impl Disks for Exports {
    fn open(&self, notes: &BTreeMap<String, String>) -> Result<Moment> {
        let disk = |(device, volume): (&String, &Volume)| {
            let name = file_of(device);
            let is_known = self.earlier.get(device).is_some_and(|note| notes.get(&name) == Some(note));
            ensure!(
                volume.bitmap_mode != Mode::Reuse || is_known && volume.bitmap_name.is_some(),
                Invalid,
                "Proxmox offers only the changes to {device}, and the snapshot that they follow is gone or in doubt"
            );
            Ok(Disk {
                name,
                address: Address::unix(&volume.nbd_path, device),
                bitmap: volume.bitmap_name.clone().filter(|_| volume.bitmap_mode == Mode::Reuse),
                note: self.note.clone(),
                // Proxmox shrinks no disk.
                cluster_bytes: None,
                is_staged: false,
                takes_two_clients: false,
                may_change: false,
                is_encrypted: false,
            })
        };
        let disks = self.volumes.iter().map(disk).collect::<Result<_>>()?;
        Ok(Moment { disks, files: self.files.clone(), ..Moment::default() })
    }

    /// Proxmox's view fails every read once it can't hold the moment.
    fn confirm(&self) -> Result<()> {
        Ok(())
    }

    fn can_read_unmarked(&self) -> bool {
        false
    }
}

impl Storage<'_> {
    /// Proxmox hands over no configuration before the backup, and then one without the guest's snapshots.
    fn config_and_tokens(&self, vmid: u32) -> (String, TokenFile) {
        let config = fs::read(self.folder.join(format!("qemu-server/{vmid}.conf"))).unwrap_or_default();
        (String::from_utf8_lossy(&config).into(), TokenFile::new(self.folder, self.id, vmid))
    }

    /// Once a bitmap is reused, nothing else of its disk can be read. So every doubt must be found here.
    pub(crate) async fn plan(
        &self,
        vmid: u32,
        sizes: &BTreeMap<String, u64>,
    ) -> Result<BTreeMap<String, &'static str>> {
        let ((config, file), now) = (self.config_and_tokens(vmid), self.call.ledger()?.env().wall_clock());
        let mut tokens = file.read();
        if let Some(tokens) = &mut tokens {
            let notes = self.notes_if_parent(tokens.snapshot).await?;
            let usable = sizes.iter().filter_map(|(device, bytes)| {
                let token = tokens
                    .of(device, &config)
                    .filter(|token| token.bytes == *bytes && tokens.can_wait(token, now))?;
                (notes.get(&file_of(device)) == Some(&token.note)).then(|| (device.clone(), token.clone()))
            });
            tokens.disks = usable.collect();
        }
        // The others' bitmaps are about to be replaced, whatever becomes of this backup.
        file.write(tokens.as_ref())?;
        let mode = |device: &String| match tokens.as_ref().is_some_and(|it| it.disks.contains_key(device)) {
            true => "use",
            false => "new",
        };
        Ok(sizes.keys().map(|device| (device.clone(), mode(device))).collect())
    }

    /// What the snapshot has noted of its disks, if the next backup can build on it.
    async fn notes_if_parent(&self, id: SnapshotId) -> Result<BTreeMap<String, String>> {
        let (ledger, keys) = (self.call.ledger()?, self.runner.keys()?);
        let Some((own, _)) = ledger.snapshots(None, id..=id).await?.pop() else { return Ok(BTreeMap::new()) };
        let newest = ledger.own_snapshots(Some(Only::Series(own.record.source))).await?.pop();
        let is_parent =
            newest.is_some_and(|(newest, wholeness)| newest.id == id && wholeness == Wholeness::Whole);
        let private = own.record.open_all(&keys).ok().and_then(|(_, private)| private).filter(|_| is_parent);
        Ok(private.unwrap_or_default().disks.into_iter().map(|disk| (disk.name, disk.note)).collect())
    }

    pub(crate) async fn save_machine(&self, request: Request, caller: &impl Caller) -> Result<Value> {
        let Request { guest, volumes } = request;
        let (env, (config, file)) = (self.call.ledger()?.env().clone(), self.config_and_tokens(guest.vmid));
        let (now, note) = (env.wall_clock(), format!("{:016x}{:016x}", env.random(), env.random()));
        let is_reused = |device: &String| volumes.get(device).is_some_and(|it| it.bitmap_mode == Mode::Reuse);
        let mut earlier = file.read();
        earlier.iter_mut().for_each(|tokens| tokens.disks.retain(|device, _| is_reused(device)));
        file.write(earlier.as_ref())?;
        let reused = |device: &str| earlier.as_ref().and_then(|it| Some((it.of(device, &config)?, it.time)));
        let next_token = |(device, volume): (&String, &Volume)| {
            let token = match (volume.bitmap_mode, reused(device)) {
                (Mode::Reuse, Some((token, time))) => token.clone().next(note.clone(), now.since(time)),
                (Mode::New, _) => {
                    Token::first(note.clone(), (lineage(&config, device)?, volume.size), now, env.random())
                }
                _ => return None,
            };
            Some((device.clone(), token))
        };
        let disks = volumes.iter().filter_map(next_token).collect();
        let earlier =
            volumes.keys().filter_map(|device| Some((device.clone(), reused(device)?.0.note.clone())));
        let exports = Exports { earlier: earlier.collect(), volumes, files: guest.files(), note };
        let input = Input::Held(Held { folder: guest.folder(), disks: Arc::new(exports) });
        let report = match self.save(&guest, input, caller).await {
            Ok(report) => report,
            // After a failure, Proxmox's bitmaps keep their marks. Only a cause that lies elsewhere leaves them above doubt.
            Err(cause) if cause.code == ErrorCode::Interrupted || cause.is(ErrorKind::Unavailable) => {
                return Err(cause);
            }
            Err(cause) => {
                file.write(None)?;
                return Err(error!(Io, "{cause}. The next backup of this guest reads everything"));
            }
        };
        let snapshot = report.snapshot.as_deref().and_then(|id| u64::from_str_radix(id, 16).ok());
        // If this fails, so does Proxmox's task, and the bitmaps aren't cleared.
        file.write(snapshot.map(|id| Tokens { snapshot: SnapshotId(id), time: now, disks }).as_ref())?;
        guest::conclude(&guest, &report)
    }
}
