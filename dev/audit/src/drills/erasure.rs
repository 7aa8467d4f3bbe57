//! Whatever is killed during an erasure, each snapshot has all of that customer or nothing, and all of everyone else.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::{Path, PathBuf},
    thread::sleep,
};

use anyhow::{Context, Result, bail, ensure};
use serde::de::IgnoredAny;

use crate::{
    command::Running,
    load::{each_at_once, files, random_time},
    local::cluster::{Cluster, Shape},
    manifest::Keys,
    record::{Ending, Saved},
};

const CUSTOMERS: usize = 6;
const KILLS: usize = 3;
/// A killed writer keeps its packs until its lease has run out.
const PURGES: usize = 120;

/// The digest of each customer's home.
type Homes = BTreeMap<String, String>;

struct Host {
    cluster: Cluster,
    credential: PathBuf,
    homes: PathBuf,
    snapshots: BTreeMap<String, Homes>,
}

pub fn killed(cairn: &Path, dir: &Path) -> Result<()> {
    let cluster = Cluster::create(cairn, &dir.join("cluster"), Shape { nodes: 6, racks: 3, disks: 0 }, "4s")?;
    let (credential, homes) = (cluster.enrol("web")?, dir.join("home"));
    let (mut host, mut chunks) =
        (Host { cluster, credential, homes, snapshots: BTreeMap::new() }, Vec::new());
    // One customer comes each night, so all that night's new chunks are theirs, or listings that name them.
    for customer in 0..CUSTOMERS {
        let (home, before) = (host.homes.join(customer.to_string()), host.index()?);
        fs::create_dir_all(&home)?;
        files::make_unshared(&home, 10)?;
        fs::write(home.join("table"), files::noise(1 << 20))?;
        host.note(host.start_backup()?)?;
        chunks.push(&host.index()? - &before);
    }
    for (customer, chunks) in chunks.iter().enumerate().skip(1) {
        let name = customer.to_string();
        let home = host.homes.join(&name).to_string_lossy().into_owned();
        let erase = |deed| ["erase", "--host=web", "--path", &home, deed];
        host.cluster.succeed::<IgnoredAny>(&erase("--yes"))?;
        host.cluster.succeed::<IgnoredAny>(&["gc"])?;
        host.cluster.succeed::<IgnoredAny>(&erase("--undo"))?;
        ensure!(host.count_lacking(&name)?.0 == 0, "an undo left customer {name} out");
        for kill in 0..KILLS {
            files::scatter(&host.homes.join("0/table"))?;
            let backup = host.start_backup()?;
            let commands = [host.cluster.start(&["gc", "--grace=0s"])?, host.cluster.start(&erase("--yes"))?];
            sleep(random_time(0..250));
            if kill == customer % KILLS {
                host.cluster.restart_all()?;
            }
            drop(commands);
            host.note(backup)?;
            host.count_lacking(&name)
                .with_context(|| format!("after kill {kill} of the erasure of {name}"))?;
        }
        fs::remove_dir_all(&home)?;
        let backup = host.start_backup()?;
        host.cluster.succeed::<IgnoredAny>(&erase("--yes"))?;
        host.note(backup)?;
        host.purge()?;
        ensure!(host.count_lacking(&name)?.1 == 0, "a snapshot still has customer {name}");
        ensure!(host.index()?.is_disjoint(chunks), "a purge has left chunks of customer {name}");
        host.snapshots.values_mut().for_each(|saved| _ = saved.remove(&name));
    }
    host.cluster.succeed::<IgnoredAny>(&["check", "--read-data"]).map(drop)
}

fn digests(homes: &Path) -> Result<Homes> {
    let digest = |home: std::io::Result<fs::DirEntry>| {
        let home = home?;
        Ok((home.file_name().to_string_lossy().into(), Keys::default().manifest(&home.path())?.digest))
    };
    fs::read_dir(homes)?.map(digest).collect()
}

impl Host {
    fn index(&self) -> Result<BTreeSet<String>> {
        self.cluster.succeed(&["index", "dump"])
    }

    fn start_backup(&self) -> Result<Running> {
        let cache = self.homes.with_extension("cache");
        self.cluster.start_as(&self.credential, &cache, &["backup", &self.homes.to_string_lossy()])
    }

    fn note(&mut self, backup: Running) -> Result<()> {
        match backup.finish()? {
            (Ending::Succeeded, Some(Saved { snapshot, .. })) => {
                self.snapshots.insert(snapshot, digests(&self.homes)?)
            }
            (ending, _) => bail!("backup: {ending:?}"),
        };
        Ok(())
    }

    fn purge(&self) -> Result<()> {
        for _ in 0..PURGES {
            if let (Ending::Succeeded, _) = self.cluster.start(&["gc", "--purge"])?.finish::<IgnoredAny>()? {
                return Ok(());
            }
            sleep(random_time(250..500));
        }
        bail!("no purge was complete")
    }

    /// Fails unless every snapshot restores as it was saved, or else without this customer. Of those that saved the
    /// customer, it counts the ones that now lack them, and the others.
    fn count_lacking(&self, name: &str) -> Result<(usize, usize)> {
        let found = each_at_once(&self.snapshots, |(id, saved)| {
            let target = self.cluster.dir.join(format!("restored-{id}"));
            self.cluster.succeed::<IgnoredAny>(&["restore", id, &target.to_string_lossy()])?;
            let (restored, mut others) =
                (digests(&target.join(self.homes.strip_prefix("/")?))?, saved.clone());
            let was_saved = others.remove(name).is_some();
            ensure!(restored == *saved || restored == others, "{id} restores to other files than were sent");
            fs::remove_dir_all(target)?;
            Ok(was_saved.then_some(restored == others))
        })?;
        let count = |wanted| found.iter().filter(|&&lacks| lacks == Some(wanted)).count();
        Ok((count(true), count(false)))
    }
}
