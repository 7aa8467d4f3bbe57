//! More disks go back in time than the promises allow for. `docs/recovery.md` says what must follow: the cluster
//! catches up or halts, and no backup is called complete unless it restores.

use std::{
    fs,
    path::{Path, PathBuf},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, de::IgnoredAny};

use super::cluster::{Cluster, Node};
use crate::{
    disk::replace_with_copy,
    load::files,
    manifest::FleetSecret,
    record::{Ending, Saved, Snapshot},
};

const NODES: usize = 6;
/// Five times the longest gap between two writes of a node's milestone.
const MILESTONE_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Case {
    /// Those of the leader and another node. The others remember, so nothing may be lost.
    TwoDisks,
    /// The milestones beside them prove it, so the ledger must halt.
    EveryDisk,
    /// Nothing proves it, and the admin recovers as the guide says.
    EveryMachine,
    /// The admin doesn't, so a host's cache names packs whose numbers were given out again.
    EveryMachineUnnoticed,
}

#[derive(Deserialize)]
struct Status {
    #[serde(default)]
    halted: bool,
    leader: Option<String>,
}

struct Host {
    credential: PathBuf,
    source: PathBuf,
    cache: PathBuf,
}

struct Complete {
    snapshot: String,
    source: PathBuf,
    digest: String,
}

pub fn run(cairn: &Path) -> Result<bool> {
    let mut passed = true;
    for case in [Case::TwoDisks, Case::EveryDisk, Case::EveryMachine, Case::EveryMachineUnnoticed] {
        let dir = tempfile::tempdir()?;
        match try_case(case, cairn, dir.path()) {
            Ok(()) => println!("{case:?}: as documented"),
            Err(error) => {
                println!("{case:?}: {error:#}; see {:?}", dir.keep());
                passed = false;
            }
        }
    }
    println!("{}", if passed { "PASSED" } else { "FAILED" });
    Ok(passed)
}

fn try_case(case: Case, cairn: &Path, dir: &Path) -> Result<()> {
    let mut cluster = Cluster::create(cairn, &dir.join("cluster"), NODES, "60s")?;
    let (first, second) = (Host::new(&cluster, dir, "first")?, Host::new(&cluster, dir, "second")?);
    let mut complete = vec![first.back_up(&cluster)?];
    restart(&mut cluster, NODES, |node| replace_with_copy(&node.with_extension("old"), node))?;

    files::make_unique(&first.source.join("later"), 50)?;
    let later = first.back_up(&cluster)?;
    let leader = status(&cluster)?.leader;
    cluster.nodes.sort_by_key(|node| Some(&node.name) != leader.as_ref());
    sleep(MILESTONE_PATIENCE);

    let old_disk =
        |node: &Path| replace_with_copy(&node.join("data"), &node.with_extension("old").join("data"));
    let old_machine = |node: &Path| replace_with_copy(node, &node.with_extension("old"));
    match case {
        Case::TwoDisks => {
            restart(&mut cluster, 2, old_disk)?;
            complete.push(later);
        }
        Case::EveryDisk => {
            restart(&mut cluster, NODES, old_disk)?;
            expect_halt(&cluster, &second)?;
            succeed(&cluster, &["recover", "--yes"])?;
        }
        Case::EveryMachine => {
            restart(&mut cluster, NODES, old_machine)?;
            // Unlike `recover`, it waits for the nodes to start.
            status(&cluster)?;
            succeed(&cluster, &["recover", "--anew", "--yes"])?;
        }
        Case::EveryMachineUnnoticed => restart(&mut cluster, NODES, old_machine)?,
    }

    // The second host goes first, to take the number of the writer that was lost.
    complete.extend([second.back_up(&cluster)?, first.back_up(&cluster)?]);
    succeed(&cluster, &["gc", "--grace", "0s"])?;
    complete.iter().try_for_each(|backup| backup.expect_exact(&cluster, dir))?;
    succeed(&cluster, &["check", "--read-data"])
}

/// Stops all nodes, and changes the folders of the first `count` meanwhile.
fn restart(cluster: &mut Cluster, count: usize, change: impl Fn(&Path) -> Result<()>) -> Result<()> {
    cluster.nodes.iter_mut().try_for_each(Node::kill)?;
    cluster.nodes[..count].iter().try_for_each(|node| change(&node.dir))?;
    cluster.nodes.iter_mut().try_for_each(Node::start)
}

/// The backup comes at once, so that it would find any moment before the halt.
fn expect_halt(cluster: &Cluster, host: &Host) -> Result<()> {
    let (backup, _) = host.try_backup(cluster)?;
    ensure!(matches!(backup, Ending::Failed(_)), "a backup wasn't refused: {backup:?}");
    let (listing, _) = cluster.ask::<Vec<Snapshot>>(&["snapshots"])?;
    ensure!(matches!(listing, Ending::Failed(_)), "a listing wasn't refused: {listing:?}");
    ensure!(status(cluster)?.halted, "the status doesn't say that the ledger is halted");
    Ok(())
}

fn status(cluster: &Cluster) -> Result<Status> {
    let (ending, status) = cluster.ask(&["status"])?;
    status.with_context(|| format!("status: {ending:?}"))
}

fn succeed(cluster: &Cluster, arguments: &[&str]) -> Result<()> {
    let (ending, _) = cluster.ask::<IgnoredAny>(arguments)?;
    ensure!(ending == Ending::Succeeded, "{arguments:?}: {ending:?}");
    Ok(())
}

fn digest(root: &Path) -> Result<String> {
    // The digest doesn't depend on the secret.
    Ok(FleetSecret([0; 32]).manifest(root)?.digest)
}

impl Host {
    fn new(cluster: &Cluster, dir: &Path, name: &str) -> Result<Self> {
        let (source, cache) = (dir.join(name), dir.join(format!("{name}-cache")));
        files::make_unique(&source, 50)?;
        Ok(Self { credential: cluster.enrol(name)?, source, cache })
    }

    fn try_backup(&self, cluster: &Cluster) -> Result<(Ending, Option<Saved>)> {
        cluster.ask_as(&self.credential, &self.cache, &["backup", &self.source.to_string_lossy()])
    }

    fn back_up(&self, cluster: &Cluster) -> Result<Complete> {
        match self.try_backup(cluster)? {
            (Ending::Succeeded, Some(Saved { snapshot, .. })) => {
                Ok(Complete { snapshot, source: self.source.clone(), digest: digest(&self.source)? })
            }
            (ending, _) => bail!("backup: {ending:?}"),
        }
    }
}

impl Complete {
    fn expect_exact(&self, cluster: &Cluster, dir: &Path) -> Result<()> {
        let target = dir.join("restored");
        succeed(cluster, &["restore", &self.snapshot, &target.to_string_lossy()])?;
        let restored = digest(&target.join(self.source.strip_prefix("/")?))?;
        ensure!(restored == self.digest, "{} restores to other files than were sent", self.snapshot);
        Ok(fs::remove_dir_all(target)?)
    }
}
