//! What the backups of virtual machines and of containers have in common.

use std::path::PathBuf;

use cairn_core::{Result, ensure, error};
use cairn_jobs::{Input, Job, Notice, Options, Report};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::{Caller, Storage, archives};

pub const CONFIG_FILE: &str = "guest.conf";
pub const FIREWALL_FILE: &str = "firewall.conf";
/// A guest with this tag in Proxmox is meant to have lost what it has lost.
const ACCEPTS_LOSS: &str = "cairn-accept-loss";

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    Qemu,
    Lxc,
}

/// Perl's JSON has one character for each byte of a string, unless that string was decoded.
#[derive(Clone, Deserialize, Serialize)]
pub struct PerlString(pub String);

impl PerlString {
    pub fn bytes(&self) -> Vec<u8> {
        let bytes = self.0.chars().map(|character| u8::try_from(character).ok());
        bytes.collect::<Option<_>>().unwrap_or_else(|| self.0.clone().into_bytes())
    }

    pub fn text(&self) -> String {
        String::from_utf8(self.bytes()).unwrap_or_else(|_| self.0.clone())
    }
}

/// The names are those of Proxmox's interface.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub struct Guest {
    pub vmid: u32,
    pub archive: String,
    pub config: PerlString,
    firewall_config: Option<PerlString>,
    guest_uid: Option<String>,
    cluster_id: Option<String>,
    bandwidth_limit: Option<u64>,
}

/// A setting of the guest itself. Those of its snapshots and its pending changes follow in sections.
pub fn setting<'c>(config: &'c str, key: &str) -> Option<&'c str> {
    let own = config.lines().take_while(|line| !line.starts_with('['));
    own.filter_map(|line| line.strip_prefix(key)?.strip_prefix(':')).last().map(str::trim)
}

impl Guest {
    pub fn folder(&self) -> PathBuf {
        archives::folder_of(self.vmid).into()
    }

    pub fn files(&self) -> Vec<(String, Vec<u8>)> {
        let firewall = self.firewall_config.iter().map(|rules| (FIREWALL_FILE.into(), rules.bytes()));
        [(CONFIG_FILE.into(), self.config.bytes())].into_iter().chain(firewall).collect()
    }

    /// A number passes to other guests, and so may a name or an address. Before Proxmox gave guests an identity, only a
    /// virtual machine had anything that no later guest gets.
    fn identity(&self) -> Result<String> {
        if let Some(uid) = &self.guest_uid {
            return Ok(format!("proxmox {} {uid}", self.cluster_id.as_deref().unwrap_or_default()));
        }
        let parts = setting(&self.config.0, "smbios1").unwrap_or_default();
        let uuid = parts.split(',').find_map(|part| part.strip_prefix("uuid=")).ok_or_else(|| {
            error!(
                Invalid,
                "nothing tells this guest from a later one with its number; upgrade every node to Proxmox VE 9.2.33, \
                 or give a virtual machine a UUID in its SMBIOS settings"
            )
        })?;
        Ok(format!("proxmox {} {uuid}", self.vmid))
    }

    /// The files of the disks that its owner has left out of backups.
    fn skipped_disks(&self) -> Vec<PathBuf> {
        let is_skipped = |options: &str| {
            let mut values = options.trim().split(',').filter_map(|part| part.strip_prefix("backup="));
            values.any(|value| ["0", "no", "off", "false"].contains(&value))
        };
        let settings = self
            .config
            .0
            .lines()
            .filter(|line| !line.starts_with('#'))
            .filter_map(|line| line.split_once(':'));
        let skipped = settings.filter(|(_, options)| is_skipped(options));
        skipped.map(|(disk, _)| self.folder().join(format!("{disk}.raw"))).collect()
    }

    fn accepts_loss(&self) -> bool {
        setting(&self.config.0, "tags")
            .is_some_and(|tags| tags.split([';', ',', ' ']).any(|tag| tag == ACCEPTS_LOSS))
    }

    fn name(&self) -> Option<String> {
        let name = setting(&self.config.0, "name").or(setting(&self.config.0, "hostname"))?;
        Some(name.into())
    }
}

impl Storage<'_> {
    pub(crate) async fn save(&self, guest: &Guest, input: Input, caller: &impl Caller) -> Result<Report> {
        let limit = guest.bandwidth_limit.filter(|limit| *limit > 0);
        let options = Options {
            guest: Some(guest.identity()?),
            labels: archives::labels(&guest.archive, guest.name()),
            accept_loss: guest.skipped_disks(),
            allow_empty: guest.accepts_loss(),
            limit_read: limit,
            limit_upload: limit,
            ..Options::default()
        };
        let job = Job::new(Some(self.id.into()), input, options);
        let report = self.runner.back_up(&job, caller.stopped()).await?;
        if !report.emptied.is_empty() {
            let advice = error!(
                Invalid,
                "in Proxmox, accept that by giving the guest the tag {ACCEPTS_LOSS} for one backup"
            );
            self.runner.listener.hear(Notice::Trouble(advice));
        }
        caller.saved(&report);
        Ok(report)
    }
}

/// Proxmox knows no incomplete backup, so its task must fail for one.
pub fn conclude(guest: &Guest, report: &Report) -> Result<Value> {
    let snapshot = report.snapshot.as_deref().unwrap_or_default();
    ensure!(
        report.is_complete,
        Io,
        "snapshot {snapshot} is saved, but is incomplete; the task's log says why"
    );
    Ok(json!({"size": report.bytes_total, "notes": guest.name(), "report": report}))
}

#[test]
fn a_guest_goes_by_what_no_later_guest_gets() {
    let identity = |vmid: u32, config: &str, uid: Option<&str>| {
        let guest = json!({"vmid": vmid, "archive": "", "config": config, "guest-uid": uid});
        serde_json::from_value::<Guest>(guest).unwrap().identity().ok()
    };
    assert_eq!(identity(100, "", Some("a")), identity(101, "smbios1: uuid=1", Some("a")));
    assert_ne!(identity(100, "", Some("a")), identity(100, "", Some("b")));
    assert_ne!(identity(100, "smbios1: base64=1,uuid=1", None), identity(100, "smbios1: uuid=2", None));
    assert_eq!(identity(100, "hostname: web\n[old]\nsmbios1: uuid=1", None), None);
}
