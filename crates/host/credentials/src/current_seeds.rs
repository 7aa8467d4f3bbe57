//! Keeping `nodes` current in a credential file, so that it finds the cluster from a machine with no cache, and can
//! recover it, after the nodes that it first named have been replaced.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use cairn_core::{Result, error};
use cairn_ledger::{ClusterMap, Node, NodeState};
use serde::Deserialize;

use crate::settings_file::{self, Address};

#[derive(Deserialize)]
struct Seeds {
    nodes: toml::Spanned<Vec<Address>>,
}

/// Changes only that setting, and only in a file that comes out with the same owner, mode and links.
pub fn update(path: &Path, map: &ClusterMap) -> Result<()> {
    let path = fs::canonicalize(path)?;
    let file = fs::metadata(&path)?;
    let is_ours = file.uid() == rustix::process::geteuid().as_raw() && file.mode() & 0o777 == 0o600;
    if !file.is_file() || !is_ours || file.nlink() != 1 {
        return Ok(());
    }
    let mut text = fs::read_to_string(&path)?;
    let Seeds { nodes } =
        toml::from_str(&text).map_err(|_| error!(Invalid, "it is no longer a credential"))?;
    let mut wanted = settings_file::seeds(map);
    let is_of = |address: &Address, is_removed| {
        map.nodes
            .iter()
            .any(|node| node.spec.address == address.0 && (node.state == NodeState::Removed) == is_removed)
    };
    let is_named = |node: &&Node| nodes.get_ref().iter().any(|address| node.spec.address == address.0);
    let has_each_site = map.sites().values().all(|site| site.iter().any(is_named));
    if has_each_site && nodes.get_ref().iter().filter(|address| is_of(address, false)).count() >= wanted.len()
    {
        return Ok(());
    }
    // An address that the ledger doesn't know may be another way to a node.
    wanted.extend(
        nodes.get_ref().iter().filter(|address| !is_of(address, false) && !is_of(address, true)).cloned(),
    );
    let list: Vec<_> = wanted.iter().map(|address| toml::Value::from(&*address.0)).collect();
    text.replace_range(nodes.span(), &toml::Value::from(list).to_string());
    settings_file::write_private(&path, &text)
}

#[test]
fn every_list_of_nodes_reaches_a_site_that_came_after_the_first_dozen_nodes() -> Result<()> {
    use crate::{known_nodes::KnownNodes, settings_file::SEEDS};

    let spec = |(number, site): (usize, &str)| cairn_ledger::NodeSpec {
        name: format!("{site}{number}"),
        address: format!("{site}{number}:7440").into(),
        domain: site.into(),
        is_witness: site == "office",
    };
    let specs = Vec::from_iter(["east"; SEEDS].into_iter().chain(["west", "office"]).enumerate().map(spec));
    let (folder, east) =
        (tempfile::tempdir()?, Vec::from_iter(specs[..SEEDS].iter().map(|spec| &*spec.address)));
    let (file, known) = (folder.path().join("admin.toml"), KnownNodes(folder.path().join("known")));
    settings_file::write_private(&file, &format!("nodes = {east:?}"))?;
    let ledger = cairn_ledger::genesis(cairn_core::LedgerId(1), Default::default(), specs)?;

    update(&file, ledger.map())?;
    assert!(fs::read_to_string(&file)?.contains("west"));
    known.save(ledger.map(), None);
    assert!(known.before(Vec::new()).iter().any(|node| node.address.starts_with("west")));
    Ok(())
}
