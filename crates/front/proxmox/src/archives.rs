//! Snapshots as Proxmox's backups. It wants each one's name before the snapshot has an id, so a label holds that name.

use std::{collections::BTreeMap, fs, path::Path};

use cairn_api::{
    snapshot_choice::{Purpose, Which},
    snapshots,
};
use cairn_core::{Context, Result, SnapshotId, error};
use cairn_snapshot::{
    mount::{Mounted, mount},
    read::Pinned,
};
use serde::Serialize;
use serde_json::{Value, json};

use crate::{
    Caller, Storage, containers,
    guest::{CONFIG_FILE, FIREWALL_FILE, Kind},
    machines, unless_stopped,
};

/// The label with the guest's name begins so.
const NAMED: &str = "name:";

/// The names are those of Proxmox's lists.
#[derive(Serialize)]
pub struct Archive {
    name: String,
    vmid: u32,
    subtype: Kind,
    ctime: u64,
    size: u64,
    notes: String,
    #[serde(skip)]
    snapshot: SnapshotId,
}

/// Parts of Proxmox's web interface know a backup's kind only by such a name. The time is in UTC, so that no name recurs.
pub fn name(kind: Kind, vmid: u32, time: i64) -> Result<String> {
    let time = jiff::Timestamp::from_second(time).map_err(|_| error!(Invalid, "{time} is no time"))?;
    let kind = if kind == Kind::Qemu { "qemu" } else { "lxc" };
    Ok(format!("vzdump-{kind}-{vmid}-{}", time.strftime("%Y_%m_%d-%H_%M_%S")))
}

fn parse(name: &str) -> Option<(Kind, u32)> {
    let mut parts = name.strip_prefix("vzdump-")?.split('-');
    Some((serde_json::from_value(json!(parts.next()?)).ok()?, parts.next()?.parse().ok()?))
}

pub fn folder_of(vmid: u32) -> String {
    format!("/{vmid}")
}

pub fn labels(archive: &str, guest_name: Option<String>) -> Vec<String> {
    let named = guest_name.and_then(|name| cairn_jobs::values::tag(&format!("{NAMED}{name}")).ok());
    [archive.into()].into_iter().chain(named).collect()
}

impl Archive {
    fn of(listed: snapshots::Listed) -> Option<Self> {
        let (name, (subtype, vmid)) = listed.tags.iter().find_map(|tag| Some((tag.clone(), parse(tag)?)))?;
        let notes = [
            listed.tags.iter().find_map(|tag| tag.strip_prefix(NAMED)),
            listed.incomplete.then_some("(incomplete)"),
            listed.damaged.then_some("(damaged)"),
        ];
        let notes = Vec::from_iter(notes.into_iter().flatten()).join(" ");
        Some(Self {
            name,
            vmid,
            subtype,
            ctime: listed.time.0 / 1000,
            size: listed.bytes,
            notes,
            snapshot: listed.id,
        })
    }
}

impl Storage<'_> {
    pub(crate) async fn list(&self, vmid: Option<u32>) -> Result<Vec<Archive>> {
        self.runner.keys()?;
        let request = snapshots::Request { job: Some(self.id.into()), ..Default::default() };
        let all = snapshots::list(self.call, &request).await?.into_iter().filter_map(Archive::of);
        let wanted = all.filter(|archive| vmid.is_none_or(|vmid| vmid == archive.vmid));
        // Of two backups that began in one second, the later stays.
        Ok(BTreeMap::from_iter(wanted.map(|archive| (archive.name.clone(), archive))).into_values().collect())
    }

    /// Proxmox restores only from files and folders. It looks at a disk's path with `stat`, and so takes no NBD export.
    pub(crate) async fn show(&self, name: &str, caller: &impl Caller) -> Result<()> {
        let open = async {
            let archive = self.list(None).await?.into_iter().find(|archive| archive.name == name);
            let archive = archive.ok_or_else(|| {
                error!(NoSuchSnapshot, "the storage {} has no backup {name:?}; it may have expired", self.id)
            })?;
            let which = Which { snapshot: archive.snapshot.to_string(), ..Which::default() };
            Ok((which.open(self.call, Purpose::Browse(&[])).await?, archive))
        };
        let (pinned, archive) = unless_stopped(caller, open).await?;
        let shown = show_pinned(&pinned, &archive, caller).await;
        pinned.release().await;
        shown
    }
}

async fn show_pinned(pinned: &Pinned, archive: &Archive, caller: &impl Caller) -> Result<()> {
    let point = tempfile::Builder::new().prefix("cairn-proxmox-").tempdir()?;
    let name = format!("cairn:{}", archive.snapshot);
    let Mounted { mut unmounter, serving } = mount(pinned.tree.clone(), name, point.path())?;
    let (folder, kind) = (point.path().join(archive.vmid.to_string()), archive.subtype);
    let show = async {
        let described = pinned.tree.env.blocking(move || describe(&folder, kind)).await;
        caller.answer(&described.context(|| format!("can't read the backup {}", archive.name))?)?;
        serving.await.context(|| "the backup's mount has failed")
    };
    let shown = tokio::select! {
        shown = show => shown,
        _ = caller.stopped() => Ok(()),
    };
    shown.and(unmounter.unmount().context(|| format!("can't unmount {:?}", point.path())))
}

fn describe(folder: &Path, kind: Kind) -> Result<Value> {
    let mut disks = BTreeMap::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if let Some(device) = entry.file_name().to_str().and_then(machines::device_of) {
            disks.insert(device, json!({"size": entry.metadata()?.len(), "path": entry.path()}));
        }
    }
    let firewall = folder.join(FIREWALL_FILE);
    Ok(json!({
        "kind": kind,
        "config": folder.join(CONFIG_FILE),
        "firewall": fs::exists(&firewall)?.then_some(firewall),
        "disks": disks,
        "root": folder.join(containers::ROOT),
    }))
}
