//! Making a new cluster's files.

use std::path::{Path, PathBuf};

use cairn_core::{LedgerId, Principal, Result, WriterId, ensure};
use cairn_env::{OsRuntime, Runtime};
use cairn_ledger::{NodeSpec, Remnant, Settings};
use cairn_mirror::SnapshotRow;
use futures::TryStreamExt;

use super::settings::{self, NodeSettings, SETTINGS_FILE};
use crate::{
    context::Context,
    credential::Credential,
    mirrors, output,
    settings_file::{self, Address, SEEDS},
    units,
};

/// The settings that are fixed when a cluster is made.
#[derive(clap::Args)]
pub struct Shape {
    /// How many nodes the cluster is to have [default: 6]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1000))]
    pub nodes: Option<u16>,
    /// Data and parity shards [default: 1+2 for three nodes, 4+2 from six, 8+3 from twelve]
    #[arg(long, value_name = "K+M")]
    code: Option<cairn_core::Code>,
    /// How long a backup may be silent before it is evicted; at most 24h [default: 60s]
    #[arg(long, value_parser = parse_lease, value_name = "DURATION")]
    lease: Option<std::time::Duration>,
    /// The mean size of a chunk, a power of two [default: 64KiB]
    #[arg(long, value_parser = units::parse_bytes, value_name = "BYTES")]
    chunk_size: Option<u64>,
}

fn parse_lease(text: &str) -> Result<std::time::Duration, String> {
    units::parse_duration_up_to(std::time::Duration::from_hours(24), text)
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Origin {
    /// Take over the keys and hosts of this mirror's cluster, for `cairn mirror fill`. Give the old admin's --config
    #[arg(long, value_name = "URL", value_parser = mirrors::AddressParser, conflicts_with = "chunk_size")]
    pub mirror: Option<cairn_mirror::Address>,
    /// Keep the old cluster's hosts out of the new one until it takes the mirror over [default: if the old cluster answers]
    #[arg(long, requires = "mirror")]
    rehearsal: bool,
    /// The old cluster is gone or stopped for good, so its hosts may back up into the new one at once
    #[arg(long, requires = "mirror", conflicts_with = "rehearsal")]
    original_is_lost: bool,
}

/// What a new cluster takes over from the one that a mirror was made of.
pub struct Predecessor {
    url: String,
    is_rehearsal: bool,
    admin: Credential,
    remnant: Remnant,
    last_writer: WriterId,
}

impl Origin {
    pub async fn read(&self, context: &Context) -> Result<Option<Predecessor>> {
        let Some(address) = &self.mirror else { return Ok(None) };
        let admin = context.credential()?.clone();
        admin.admin()?;
        let mirror = cairn_api::mirrors::open(context, address).await?;
        let manifest = mirror.manifest();
        // Under another key the fill would run for days, and then nothing would restore.
        let some = mirror.site.rows::<SnapshotRow>(&manifest.snapshots).try_next().await?.unwrap_or_default();
        let opens =
            |row: &SnapshotRow| admin.keys_for(&row.record).is_ok_and(|keys| row.record.open(&keys).is_ok());
        ensure!(
            some.is_empty() || some.iter().any(opens),
            Denied,
            "this credential doesn't open the snapshots in {address}; use the admin's of the cluster that pushed them"
        );
        let remnant = mirror.site.latest_remnant(&manifest).await?;
        let is_rehearsal = self.rehearsal || context.ledger()?.finds_leader(manifest.ledger).await;
        // Silence doesn't tell a lost cluster from one that is out of reach, and only the admin knows which it is.
        ensure!(
            is_rehearsal || self.original_is_lost,
            Invalid,
            "the cluster that pushed to {address} doesn't answer. If it will never run again, add --original-is-lost, and \
             its hosts may back up into the new one. If it may still run or come back, add --rehearsal"
        );
        if is_rehearsal {
            let reason = if self.rehearsal { "" } else { "the old cluster answers, so " };
            output::note(&format!(
                "{reason}the new cluster is a rehearsal until it takes the mirror over: a host uses it only if its credential names no other node",
            ));
        }
        Ok(Some(Predecessor {
            url: address.to_string(),
            is_rehearsal,
            admin,
            remnant,
            last_writer: manifest.last_writer,
        }))
    }
}

impl Shape {
    const DEFAULT_NODES: usize = 6;

    pub fn node_count(&self) -> usize {
        let for_code = self.code.map_or(0, |code| code.width()).max(Self::DEFAULT_NODES);
        self.nodes.map_or(for_code, usize::from)
    }

    /// `base`, with whatever was asked for in its place.
    pub fn over(&self, base: &Settings) -> Settings {
        Settings {
            code: self.code.unwrap_or(base.code),
            lease: self.lease.unwrap_or(base.lease),
            chunk_bytes: self
                .chunk_size
                .map_or(base.chunk_bytes, |bytes| bytes.try_into().unwrap_or(u32::MAX)),
            ..base.clone()
        }
    }

    /// Exits as wrong usage if the options don't fit together.
    pub fn settings(&self) -> Settings {
        let nodes = self.node_count();
        let settings =
            self.over(&Settings { code: cairn_core::Code::default_for(nodes), ..Settings::default() });
        let check = || {
            let (code, width) = (settings.code, settings.code.width());
            ensure!(width <= nodes, Invalid, "the code {code} needs {width} nodes, not {nodes}");
            settings.check()
        };
        check().unwrap_or_else(|error| crate::wrong_usage(&error.message));
        settings
    }
}

/// Writes the admin's credential and each first node's folder.
pub fn found(
    settings: Settings,
    nodes: &[(NodeSpec, PathBuf)],
    admin_file: &Path,
    predecessor: Option<Predecessor>,
) -> Result<()> {
    let taken = admin_file.symlink_metadata().is_ok();
    ensure!(!taken, Invalid, "{} exists already; choose another file", output::path(admin_file));
    let specs: Vec<NodeSpec> = nodes.iter().map(|(spec, _)| spec.clone()).collect();
    let seeds: Vec<Address> = specs.iter().take(SEEDS).map(|spec| Address(spec.address.clone())).collect();
    let genesis = cairn_node::genesis(LedgerId(OsRuntime::current().random().max(1)), settings, specs)?;
    // The old cluster's nodes have certificates of the same authority, and may be in the wrong hands.
    let founding = if predecessor.is_some() { genesis.id().0 } else { 0 };
    let (genesis, credential) = match predecessor {
        Some(old) => (
            genesis.awaiting_fill(old.remnant, old.last_writer)?.made_for(old.url, old.is_rehearsal),
            old.admin.moved_to(seeds.clone()),
        ),
        None => (genesis, Credential::generate(seeds.clone())),
    };
    nodes.iter().try_for_each(|(_, dir)| settings::claim_folder(dir))?;

    // The credential goes first: if it can't be written, no node is left that nobody has the key to.
    settings_file::write_private(admin_file, &credential.render())?;
    let authority = credential.admin()?.authority;
    for (id, (spec, dir)) in genesis.map().members().map(|node| node.id).zip(nodes) {
        cairn_node::found(&*settings::data_disk(dir)?, &genesis, id)?;
        let node =
            NodeSettings::new(spec.clone(), seeds.clone(), authority.issue_in(founding, Principal::Node(id)));
        settings_file::write_private(&dir.join(SETTINGS_FILE), &node.render())?;
    }
    Ok(())
}
