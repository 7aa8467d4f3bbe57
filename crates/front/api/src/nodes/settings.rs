//! A node's folder: `node.toml` with its identity and settings, and `data/` with all its state.

use std::{
    collections::BTreeSet,
    fs,
    ops::RangeInclusive,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cairn_core::{Context, NodeId, Principal, Result, check_domain, check_name, ensure, error, escape_path};
use cairn_credentials::settings_file::{self, Address, Version};
use cairn_env::OsDisk;
use cairn_ledger::NodeSpec;
use cairn_net::Identity;
use serde::{Deserialize, Serialize};

pub const SETTINGS_FILE: &str = "node.toml";
pub const MILESTONE_FILE: &str = "milestone";
/// Has the founding of the node that last ran in the folder, unless that was always 0.
pub const MILESTONE_OWNER_FILE: &str = "milestone-owner";
pub const KNOWN_NODES_FILE: &str = "known-nodes";
/// Far more than a machine holds. Each lookup of a shard asks every disk, and each report names them all.
const MAX_DISKS: usize = 256;
const SCRUB_PERIODS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(365 * 24 * 3600);
const NOTICE: &str = "Cairn node. This file holds the node's TLS key, but no key to any backup.";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    pub version: Version,
    pub name: String,
    /// Where others reach this node.
    pub address: Address,
    /// Where it listens, if not on `address`.
    pub listen: Option<Address>,
    pub domain: String,
    /// It only votes. The invitation settles that for good.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub witness: bool,
    /// Where to find the cluster with an empty disk.
    pub nodes: Vec<Address>,
    /// Where to serve `/metrics` over HTTP.
    pub metrics: Option<Address>,
    /// A scraper that sends this as its bearer token also gets the series that name hosts.
    pub metrics_token: Option<String>,
    /// Folders for shards, one for each disk. Without any, shards go to `data/`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<PathBuf>,
    /// The most that it may store, if not all that its disks have free.
    pub capacity: Option<bytesize::ByteSize>,
    /// How much it may rebuild each second, if not as much as its disks allow.
    pub repair_rate: Option<bytesize::ByteSize>,
    /// How long it takes to read and check all its shards, if not 14 days.
    pub scrub_every: Option<String>,
    pub identity: Identity,
}

impl NodeSettings {
    pub fn new(spec: NodeSpec, nodes: Vec<Address>, identity: Identity) -> Self {
        let NodeSpec { name, address, domain, is_witness } = spec;
        let address = Address(address);
        Self {
            version: Version,
            name,
            address,
            listen: None,
            domain,
            witness: is_witness,
            nodes,
            metrics: None,
            metrics_token: None,
            disks: Vec::new(),
            capacity: None,
            repair_rate: None,
            scrub_every: None,
            identity,
        }
    }

    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(SETTINGS_FILE);
        let settings: Self = settings_file::read(&path)?;
        let check = || {
            settings_file::check_seeds(&settings.nodes)?;
            check_disks(&settings.disks).context(|| "`disks`")?;
            settings.scrub_period()?;
            let is_token = |text: &String| text.len() >= 16 && text.bytes().all(|it| it.is_ascii_graphic());
            ensure!(
                settings.metrics_token.as_ref().is_none_or(is_token),
                Invalid,
                "`metrics_token` needs 16 or more characters of ASCII, and no spaces; `openssl rand -hex 16` makes one"
            );
            check_name(&settings.name).and(check_domain(&settings.domain)).and(settings.id())
        };
        check().context(|| escape_path(&path))?;
        Ok(settings)
    }

    pub fn scrub_period(&self) -> Result<Option<Duration>> {
        self.scrub_every.as_deref().map(parse_scrub_period).transpose()
    }

    pub fn render(&self) -> String {
        settings_file::render(NOTICE, self)
    }

    pub fn id(&self) -> Result<NodeId> {
        match self.identity.principal()? {
            Principal::Node(id) => Ok(id),
            _ => Err(error!(Invalid, "`certificate` is not a node's")),
        }
    }

    pub fn spec(&self) -> NodeSpec {
        NodeSpec {
            name: self.name.clone(),
            address: self.address.0.clone(),
            domain: self.domain.clone(),
            is_witness: self.witness,
        }
    }
}

/// What the labels on a cluster's disks call it.
pub fn cluster_mark(identity: &Identity) -> u64 {
    // Line ends and indentation may differ between copies of the certificate.
    let authority: String = identity.authority.split_whitespace().collect();
    let hash = blake3::hash(authority.as_bytes());
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// The founding that [`MILESTONE_OWNER_FILE`] has.
pub fn noted_founding(dir: &Path) -> Option<u64> {
    fs::read_to_string(dir.join(MILESTONE_OWNER_FILE)).ok()?.parse().ok()
}

/// It looks at no disk, since one that is dead or hung mustn't keep the node from starting.
pub fn check_disks(disks: &[PathBuf]) -> Result<()> {
    ensure!(disks.len() <= MAX_DISKS, Invalid, "a node can have {MAX_DISKS} disks at most");
    let mut seen = BTreeSet::new();
    for disk in disks {
        ensure!(
            disk.to_str().is_some_and(|path| !path.is_empty()),
            Invalid,
            "a path is empty, or isn't UTF-8"
        );
        ensure!(seen.insert(disk), Invalid, "{} is named twice", escape_path(disk));
    }
    Ok(())
}

fn parse_scrub_period(text: &str) -> Result<Duration> {
    let period = cairn_units::parse_duration(text).map_err(|why| error!(Invalid, "`scrub_every`: {why}"))?;
    ensure!(
        SCRUB_PERIODS.contains(&period),
        Invalid,
        "`scrub_every` must be from \"1s\" to \"365d\", such as \"14d\""
    );
    Ok(period)
}

/// Makes the folder for a new node, and refuses one that holds a node or its data.
pub fn claim_folder(dir: &Path) -> Result<()> {
    let name = escape_path(dir);
    let has_data = fs::read_dir(dir.join("data")).is_ok_and(|mut entries| {
        entries.any(|entry| entry.is_ok_and(|entry| entry.file_name() != "lost+found"))
    });
    ensure!(
        !dir.join(SETTINGS_FILE).exists() && !has_data,
        Invalid,
        "{name} holds a node already; choose another folder"
    );
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(dir)
        .context(|| format!("can't create {name}"))?;
    // What an earlier node noted here is of another cluster, or of a rehearsal of this one.
    for note in [MILESTONE_FILE, KNOWN_NODES_FILE].into_iter().filter(|note| dir.join(note).exists()) {
        fs::remove_file(dir.join(note))
            .context(|| format!("can't remove an earlier node's {name}/{note}"))?;
    }
    // Any of these may be new. One that we can't open is not.
    let folders = dir.canonicalize()?;
    let mut opened = folders.ancestors().filter_map(|folder| fs::File::open(folder).ok());
    opened.try_for_each(|folder| match folder.sync_all() {
        // A read-only file system, further up.
        Err(cause) if cause.kind() == std::io::ErrorKind::InvalidInput => Ok(()),
        synced => synced.context(|| format!("can't sync the folders above {name}")),
    })
}

pub fn data_disk(dir: &Path) -> Result<Arc<OsDisk>> {
    let data = dir.join("data");
    let open = || OsDisk::at(&data).and_then(|disk| fs::File::open(dir)?.sync_all().map(|()| disk));
    open().context(|| format!("can't open {}", escape_path(&data)))
}

#[test]
fn the_scrubs_period_is_read_as_durations_on_the_command_line_are() {
    for text in ["1m", "2d 1m", "0s", "366d", "14"] {
        assert!(parse_scrub_period(text).is_err(), "{text}");
    }
    for text in ["1s", "10min", "14d", "1month"] {
        assert_eq!(parse_scrub_period(text).ok(), cairn_units::parse_duration(text).ok(), "{text}");
    }
}
