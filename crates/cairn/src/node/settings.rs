//! A node's folder: `node.toml` with its identity and settings, and `data/` with all its state.

use std::{
    fs,
    ops::RangeInclusive,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use cairn_core::{Context, NodeId, Principal, Result, check_domain, check_name, ensure, error};
use cairn_env::OsDisk;
use cairn_ledger::NodeSpec;
use cairn_net::Identity;
use serde::{Deserialize, Serialize};

use crate::{
    output,
    settings_file::{self, Address, Version},
};

pub const SETTINGS_FILE: &str = "node.toml";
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
    /// Where to find the cluster with an empty disk.
    pub nodes: Vec<Address>,
    /// Where to serve `/metrics` over HTTP.
    pub metrics: Option<Address>,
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

/// The options that place a new node.
#[derive(clap::Args)]
pub struct Placement {
    /// Where hosts and other nodes reach the node
    #[arg(long, value_name = "HOST:PORT")]
    pub address: Address,
    /// Nodes that may fail together, such as those of a rack, share a domain [default: the node's name]
    #[arg(long, value_parser = crate::units::parse_domain)]
    pub domain: Option<String>,
}

impl Placement {
    pub fn of(self, name: String) -> NodeSpec {
        NodeSpec { address: self.address.0, domain: self.domain.unwrap_or_else(|| name.clone()), name }
    }
}

impl NodeSettings {
    pub fn new(spec: NodeSpec, nodes: Vec<Address>, identity: Identity) -> Self {
        let NodeSpec { name, address, domain } = spec;
        let address = Address(address);
        Self {
            version: Version,
            name,
            address,
            listen: None,
            domain,
            nodes,
            metrics: None,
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
            super::disks::check(&settings.disks).context(|| "`disks`")?;
            settings.scrub_period()?;
            check_name(&settings.name).and(check_domain(&settings.domain)).and(settings.id())
        };
        check().context(|| output::path(&path))?;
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
        NodeSpec { name: self.name.clone(), address: self.address.0.clone(), domain: self.domain.clone() }
    }
}

fn parse_scrub_period(text: &str) -> Result<Duration> {
    let period = crate::units::parse_duration(text).map_err(|why| error!(Invalid, "`scrub_every`: {why}"))?;
    ensure!(
        SCRUB_PERIODS.contains(&period),
        Invalid,
        "`scrub_every` must be from \"1s\" to \"365d\", such as \"14d\""
    );
    Ok(period)
}

/// Makes the folder for a new node, and refuses one that holds a node or its data.
pub fn claim_folder(dir: &Path) -> Result<()> {
    let name = output::path(dir);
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
    open().context(|| format!("can't open {}", output::path(&data)))
}

#[test]
fn the_scrubs_period_is_read_as_durations_on_the_command_line_are() {
    for text in ["1m", "2d 1m", "0s", "366d", "14"] {
        assert!(parse_scrub_period(text).is_err(), "{text}");
    }
    for text in ["1s", "10min", "14d", "1month"] {
        assert_eq!(parse_scrub_period(text).ok(), crate::units::parse_duration(text).ok(), "{text}");
    }
}
