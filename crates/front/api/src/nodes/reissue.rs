//! Writes a lost `node.toml` again, from the node's disks and the admin's credential. No other node need be up.

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use cairn_core::{Context, Principal, Result, ensure, error, escape_path};
use cairn_credentials::settings_file::{self, Address};
use cairn_env::{Endpoint, OsDisk};
use cairn_ledger::{NodeSpec, NodeState};
use cairn_node::{
    invitations::founding_of,
    remains::{Label, Remains},
};
use serde::Serialize;
use tokio::time::timeout;

use super::settings::{NodeSettings, SETTINGS_FILE, check_disks, cluster_mark, noted_founding};
use crate::Call;

/// For each question to the cluster, which may well be down.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Reissue {
    pub name: String,
    pub address: Address,
    /// Without it, the one that the leader has.
    pub domain: Option<String>,
    /// It counts only if no ledger is left to say so.
    pub is_witness: Option<bool>,
    /// To go on though nothing says for certain which founding the certificate must name.
    pub is_alone: bool,
    pub dir: PathBuf,
    /// Beside those that `dir` has notes of.
    pub disks: Vec<PathBuf>,
}

#[derive(Serialize)]
pub struct Reissued {
    pub name: String,
    pub domain: String,
    pub disks: Vec<String>,
    /// Nothing was left to say for certain which founding the certificate must name.
    pub is_origin_unknown: bool,
}

pub async fn reissue(call: &Call, request: Reissue) -> Result<Reissued> {
    let Reissue { name, address, domain, is_witness, is_alone, dir, disks } = request;
    let (credential, file) = (call.credential()?, dir.join(SETTINGS_FILE));
    let authority = credential.admin()?.authority;
    ensure!(
        file.symlink_metadata().is_err(),
        Invalid,
        "{} exists; if it is damaged, move it away first",
        escape_path(&file)
    );
    settings_file::check_writable(&file)?;
    let remains = Remains::read(&*OsDisk::named(dir.join("data")), OsDisk::named(&dir))
        .context(|| format!("can't read the node in {}", escape_path(&dir)))?;
    let (owner, disks) = owner_of(&dir, &remains, &disks)?;
    let id = owner.node;
    ensure!(
        owner.cluster == cluster_mark(&authority.issue(Principal::Node(id))),
        Denied,
        "these disks belong to another cluster than this credential; use the admin's credential of theirs"
    );

    let (ledger, stored) = (call.ledger()?, remains.ledger.as_ref().map(|ledger| ledger.map()));
    let live = timeout(PATIENCE, ledger.refresh_map()).await.ok().and_then(Result::ok);
    let ask = async |node: Endpoint| timeout(PATIENCE, founding_of(ledger.env(), &node)).await.ok()?.ok();
    let own_founding = remains.is_of_first_ledger().then_some(0).or_else(|| noted_founding(&dir));
    let their_founding = match ledger.known_leader().filter(|_| live.is_some()) {
        Some(leader) => ask(leader).await,
        None => futures::future::join_all(credential.seeds().into_iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .next(),
    };
    ensure!(
        their_founding
            .is_none_or(|theirs| remains.admits(theirs) && own_founding.is_none_or(|own| own == theirs)),
        Invalid,
        "this credential leads to another cluster than that of these disks, as one was filled from the other's mirror; use the \
         admin's credential of theirs"
    );
    let map = live.as_deref().or(stored);
    let known = map.and_then(|map| map.node(id));
    ensure!(
        known.map_or(live.is_none(), |node| node.state != NodeState::Removed),
        Invalid,
        "the node of these disks was removed from the cluster; see `cairn node invite` to add the machine again"
    );
    if let Some(its) = known.map(|node| &node.spec.name) {
        ensure!(*its == name, Invalid, "these disks belong to node {its}; give that name");
    }
    let own = known.map_or(Endpoint { address: address.0.clone(), node: Some(id) }, |node| node.endpoint());
    ensure!(
        ask(own.clone()).await.is_none(),
        Invalid,
        "node {name} is running at {}; stop it first, since two nodes must never share an identity",
        own.address
    );

    let known = known.map(|node| &node.spec);
    let founding = own_founding.or(their_founding);
    // A node's domain can change, so only the leader knows it. A witness stays one.
    let domain = domain.or(known.filter(|_| live.is_some()).map(|spec| spec.domain.clone()));
    let is_witness = known.map(|spec| spec.is_witness).or(is_witness);
    let (Some(domain), Some(is_witness), true) = (domain.clone(), is_witness, founding.is_some() || is_alone)
    else {
        let earlier = known.map(|spec| format!(" (it once was {})", spec.domain)).unwrap_or_default();
        let lacking = [
            domain.is_none().then(|| format!("--domain with the one that it had{earlier}")),
            is_witness.is_none().then(|| "--witness or --no-witness".into()),
            (founding.is_none() && !is_alone).then(|| "--alone if no other node can be started".into()),
        ];
        return Err(error!(
            Invalid,
            "the cluster doesn't answer, and these disks don't say all that node.toml had; start the other nodes, or add {}",
            Vec::from_iter(lacking.into_iter().flatten()).join(", and ")
        ));
    };
    let spec = NodeSpec { name, address: address.0, domain, is_witness };
    let mut seeds = map.map(settings_file::seeds).unwrap_or_default();
    for seed in credential.seeds().into_iter().map(|seed| Address(seed.address)) {
        seeds.extend((live.is_none() && !seeds.contains(&seed)).then_some(seed));
    }
    let identity = authority.issue_in(founding.unwrap_or(remains.likely_founding()), Principal::Node(id));
    let settings = NodeSettings { disks, ..NodeSettings::new(spec, seeds, identity) };
    settings_file::write_private(&file, &settings.render())?;
    let disks = settings.disks.iter().map(|disk| disk.to_string_lossy().into()).collect();
    Ok(Reissued {
        name: settings.name,
        domain: settings.domain,
        disks,
        is_origin_unknown: founding.is_none(),
    })
}

/// The label that all the disks agree on, and the folders for `disks`. One that was left out would be emptied onto the others.
fn owner_of(dir: &Path, remains: &Remains, named: &[PathBuf]) -> Result<(Label, Vec<PathBuf>)> {
    let (mut owner, mut disks) = (remains.label, Vec::from_iter(remains.disks.iter().map(PathBuf::from)));
    for disk in named {
        let disk: PathBuf = std::path::absolute(disk).context(|| "--disk")?.components().collect();
        let label = Label::read(&*OsDisk::named(&disk)).context(|| escape_path(&disk))?.ok_or_else(|| {
            error!(Invalid, "{} is no disk of a node; mount it, or leave it out", escape_path(&disk))
        })?;
        let first = owner.get_or_insert(label);
        label.check_owner(first.cluster, first.node).context(|| escape_path(&disk))?;
        disks.extend((!disks.contains(&disk)).then_some(disk));
    }
    check_disks(&disks)?;
    let none = || {
        error!(
            Invalid,
            "{} has no node's data; mount that, or name the folder of each of the node's disks with --disk",
            escape_path(&dir.join("data"))
        )
    };
    Ok((owner.ok_or_else(none)?, disks))
}
