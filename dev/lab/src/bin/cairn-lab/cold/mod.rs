//! The nightly window, restores and collection of an aged fleet, on cold disks with a spinning disk's limits.

mod contender;
pub mod hardware;
mod report;

use std::{
    fs,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::{Role, Server, servers},
    harness::Process,
    parallel,
};

use self::{
    contender::{Contender, source},
    hardware::Link,
    report::Figures,
};
use crate::tools::Selection;

/// Set once this program runs in namespaces of its own.
const ISOLATED: &str = "CAIRN_LAB_ISOLATED";

#[derive(clap::Args)]
pub struct Args {
    fleet: Role,
    #[command(flatten)]
    selection: Selection,
    #[arg(long, default_value_t = 10)]
    hosts: usize,
    /// The size of the smallest host
    #[arg(long, default_value_t = 100)]
    megabytes: usize,
    #[arg(long, default_value_t = 300)]
    at_once: usize,
    /// The last night. Night 0 has the first backups
    #[arg(long, default_value_t = 28)]
    nights: u64,
    /// How many of the last nights are timed
    #[arg(long, default_value_t = 3)]
    timed: u64,
    /// How many nights' snapshots are kept
    #[arg(long, default_value_t = 7)]
    keep: u64,
    /// Have Cairn expire and collect during its window, and not after it
    #[arg(long)]
    collect_meanwhile: bool,
    /// Verify the restores, but don't time them
    #[arg(long)]
    untimed_restores: bool,
    /// Cairn's disks on each node. A peer has one
    #[arg(long, default_value_t = 1)]
    disks_per_node: usize,
    /// Limit all of Cairn's traffic together to this many Mbit/s while it is timed
    #[arg(long)]
    link: Option<u64>,
    /// Where the disks' images go. Memory adds no delays of its own to the limits
    #[arg(long, default_value = "/dev/shm")]
    images: PathBuf,
    #[arg(long, default_value_t = fastrand::u64(..1 << 16), hide_default_value = true)]
    seed: u64,
}

/// Runs this program again in namespaces of its own, unless it is in them.
pub fn isolate() -> Result<()> {
    if std::env::var_os(ISOLATED).is_none() {
        let mut again = Command::new("unshare");
        again.args(["--net", "--mount"]).arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
        return Err(again.env(ISOLATED, "1").exec()).context("can't run unshare");
    }
    Ok(())
}

pub fn run(args: &Args) -> Result<()> {
    isolate()?;
    let (link, root) = (Link::up()?, tempfile::Builder::new().prefix("cairn-cold-").tempdir()?);
    // PostgreSQL runs as another user.
    fs::set_permissions(root.path(), fs::Permissions::from_mode(0o755))?;
    let servers =
        servers(&root.path().join("fleet"), args.seed, args.fleet, args.hosts, args.megabytes * 1_000_000);
    let start = |(number, label): (usize, &String)| {
        Contender::start(args, label, &root.path().join(format!("tool{number}")), &servers)
    };
    let mut contenders: Vec<_> = args.selection.tools.iter().enumerate().map(start).collect::<Result<_>>()?;
    let mut figures = Vec::new();
    for number in 0..=args.nights {
        parallel::map(&servers, parallel::cores(), |server| server.advance(number))?;
        rustix::fs::syncfs(fs::File::open(root.path())?)?;
        let night = Night { args, number, servers: &servers, link: &link, scratch: root.path() };
        if number + args.timed <= args.nights {
            std::thread::scope(|scope| {
                let runs: Vec<_> =
                    contenders.iter_mut().map(|each| scope.spawn(|| night.pass(each))).collect();
                runs.into_iter().try_for_each(|run| run.join().expect("a night panicked"))
            })?;
        } else {
            contenders.iter_mut().try_for_each(|contender| night.measure(contender, &mut figures))?;
        }
    }
    println!("seed {}", args.seed);
    report::summarise(&figures);
    Ok(())
}

struct Night<'a> {
    args: &'a Args,
    number: u64,
    servers: &'a [Server],
    link: &'a Link,
    scratch: &'a Path,
}

impl Night<'_> {
    fn expired(&self) -> Option<u64> {
        self.number.checked_sub(self.args.keep)
    }

    /// Ages the store, without limits.
    fn pass(&self, contender: &mut Contender) -> Result<()> {
        let (snapshots, _) = contender.back_up(self.servers, self.args.at_once, self.number)?;
        contender.snapshots.push(snapshots);
        contender.expire(self.expired())
    }

    fn measure(&self, contender: &mut Contender, figures: &mut Vec<Figures>) -> Result<()> {
        let mut time = |contender: &Contender, step, act: &mut dyn FnMut() -> Result<Duration>| {
            let run = contender.time((step, self.number), (self.link, self.args.link), act)?;
            figures.push(run.clone());
            anyhow::Ok(run)
        };
        let meanwhile = self.args.collect_meanwhile && contender.tool.expires_during_backups();
        let mut snapshots = Vec::new();
        contender.cool()?;
        let window = std::thread::scope(|scope| {
            let collection = scope.spawn(|| contender.expire(self.expired().filter(|_| meanwhile)));
            let window = time(contender, "window", &mut || {
                let cpu;
                (snapshots, cpu) = contender.back_up(self.servers, self.args.at_once, self.number)?;
                Ok(cpu)
            })?;
            collection.join().expect("a collection panicked").map(|()| window)
        })?;
        time(contender, "the window's floor", &mut || contender.write_floor(&window))?;
        contender.snapshots.push(snapshots.clone());
        if !meanwhile && self.expired().is_some() {
            contender.cool()?;
            time(contender, "collection", &mut || contender.expire(self.expired()).map(|()| Duration::ZERO))?;
        }
        contender.verify(self.servers, self.scratch)?;
        if self.args.untimed_restores {
            return Ok(());
        }

        let (server, snapshot) = (&self.servers[0], &*snapshots[0]);
        let restore = |contender: &Contender, folder: &Path| {
            contender.tool.restore(source(server), snapshot, folder).map(|(_, process)| process.cpu)
        };
        let target = || tempfile::tempdir_in(self.scratch);
        let folder = target()?;
        contender.cool()?;
        time(contender, "restore", &mut || restore(contender, folder.path()))?;
        let folder = target()?;
        let part = server
            .one_folder()
            .and_then(|part| contender.tool.restore_part(snapshot, part.to_str()?, folder.path()));
        if let Some(mut command) = part {
            contender.cool()?;
            time(contender, "restore a folder", &mut || Ok(Process::run(&mut command)?.ok()?.cpu))?;
        }
        if contender.tool.local_cluster().is_some_and(|cluster| cluster.node_count() > 2) {
            let folder = target()?;
            contender.cool()?;
            contender
                .tool
                .local_cluster()
                .map(|cluster| cluster.kill(cluster.node_count() - 1))
                .transpose()?;
            time(contender, "restore, a node down", &mut || restore(contender, folder.path()))?;
            contender.cool()?;
        }
        Ok(())
    }
}
