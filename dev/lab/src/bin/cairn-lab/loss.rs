//! What a loss, an outage or an election costs the hosts that it didn't hit.

use std::{path::PathBuf, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, Process},
    parallel::{self, cores},
};
use cairn_ledger::{Command, Lease, Role, queries::ListHosts};

use crate::{index::connect, percentile, tools::prefill};

const FILES_A_FOLDER: u64 = 100;
/// With the hooks of a test build, the assessment stands still here. It then lasts longer than that of any real store.
const ASSESSING: &str = "collect.marking";

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 12)]
    nodes: usize,
    #[arg(long, default_value = "8+3")]
    code: String,
    /// The hosts that aren't hit
    #[arg(long, default_value_t = 12)]
    hosts: u64,
    /// Each host's files, of which 1% change each night
    #[arg(long, default_value_t = 30_000)]
    files: u64,
    /// Entries of other chunks in the index
    #[arg(long, default_value_t = 20_000_000)]
    entries: u64,
    /// Each strikes just before a night
    #[arg(long, value_delimiter = ',', default_value = "none,election,none,rack,none,disk,none,pack")]
    faults: Vec<Fault>,
    /// The cairn binary [default: the one beside this program]
    #[arg(long)]
    cairn: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Fault {
    None,
    /// The leader is killed
    Election,
    /// As many nodes are killed as the code has parity
    Rack,
    /// A node comes back with empty disks
    Disk,
    /// Another host's pack is lost. It can be given only once
    Pack,
}

pub fn run(args: &Args) -> Result<()> {
    let spec = ClusterSpec { code: Some(args.code.clone()), ..ClusterSpec::nodes(args.nodes) };
    let mut cluster = LocalCluster::start(args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?, spec)?;
    let parity = usize::from(args.code.parse::<cairn_core::Code>()?.parity);
    let hit = cluster.path("hit");
    write(&hit.join("data"), &noise(0, 1 << 20))?;
    cluster.host("hit")?.backup(&hit)?;
    let hosts = parallel::map(&Vec::from_iter(1..=args.hosts), cores(), |&number| {
        let name = format!("host{number}");
        let host = Host { number, client: cluster.host(&name)?, source: cluster.path(&name) };
        host.change(0, 0..args.files)?;
        host.client.backup(&host.source)?;
        Ok(host)
    })?;
    if args.entries > 0 {
        prefill(cluster.admin(), args.entries)?;
    }
    for (night, &fault) in (1..).zip([Fault::None].iter().chain(&args.faults)) {
        parallel::map(&hosts, cores(), |host| host.change(night, (night..args.files).step_by(100)))?;
        // Files that have only just changed are read again the next night.
        sleep(Duration::from_secs(3));
        let killed = match fault {
            Fault::None | Fault::Pack => Vec::new(),
            Fault::Election => vec![cluster.leader()?],
            Fault::Rack => Vec::from_iter(args.nodes - parity..args.nodes),
            Fault::Disk => vec![args.nodes - 1],
        };
        killed.iter().try_for_each(|&node| cluster.kill(node))?;
        match fault {
            Fault::Disk => cluster.wipe(killed[0]).and_then(|()| cluster.restart(killed[0]))?,
            Fault::Pack => cluster.hooks().arm(ASSESSING).and_then(|()| lose_a_pack(cluster.admin()))?,
            // A backup that begins before they are marked down sends its first objects twice.
            Fault::Rack => {
                drop(cluster.admin().wait_for_status("the nodes to be marked down", |status| {
                    killed.iter().all(|&node| status["nodes"][node]["state"] == "down")
                })?)
            }
            _ => {}
        }
        let backups = parallel::map(&hosts, hosts.len(), |host| host.back_up(night))?;
        let [seconds, cpu, sent, received] =
            [0, 1, 2, 3].map(|at| percentile(backups.iter().map(|figures| figures[at]), 0.5));
        let was_held = matches!(fault, Fault::Pack) && cluster.hooks().disarm(ASSESSING)?.is_some();
        println!(
            "{fault:?}: the median host took {seconds:.2} s and {cpu:.2} s of processor, sent {sent:.0} bytes and \
             received {received:.0}{}",
            if was_held { ", while the assessment was held up" } else { "" }
        );
        match fault {
            Fault::Pack if was_held => cluster.hooks().release(ASSESSING)?,
            Fault::Pack => {}
            Fault::Disk => drop(cluster.admin().wait_healthy()?),
            _ => {
                killed.iter().try_for_each(|&node| cluster.restart(node))?;
                cluster.admin().wait_healthy()?;
            }
        }
    }
    parallel::map(&hosts, cores(), |host| {
        host.client.expect_restores(&host.client.snapshot(&host.source)?, &host.source)
    })
    .map(drop)
}

struct Host {
    number: u64,
    client: Client,
    source: PathBuf,
}

impl Host {
    fn change(&self, night: u64, mut files: impl Iterator<Item = u64>) -> Result<()> {
        files.try_for_each(|file| {
            let path = self.source.join((file / FILES_A_FOLDER).to_string()).join(file.to_string());
            write(&path, &noise(self.number << 48 | night << 32 | file, 1000))
        })
    }

    /// Saves its files, and a dump that can't be read twice. Returns the files' seconds, their processor time, and the
    /// bytes sent and received for them.
    fn back_up(&self, night: u64) -> Result<[f64; 4]> {
        let (first, last) = (night * 100_000, night * 100_000 + 99_999);
        let dump = ["backup", "--stdin-from-command", "--", "seq", &first.to_string(), &last.to_string()];
        let dumping = Process::start(&mut self.client.command(&dump))?;
        let finished = self.client.start_backup(&self.source, &[])?.wait()?.ok()?;
        dumping.wait()?.ok()?;
        let report = finished.json()?;
        let [sent, received] =
            ["bytes_sent", "bytes_received"].map(|it| report[it].as_f64().unwrap_or(f64::NAN));
        Ok([finished.elapsed.as_secs_f64(), finished.cpu.as_secs_f64(), sent, received])
    }
}

/// Tells the ledger what a node does when it finds a pack beyond repair.
fn lose_a_pack(admin: &Client) -> Result<()> {
    tokio::runtime::Builder::new_multi_thread().enable_all().build()?.block_on(async {
        let ledger = connect(&admin.config)?.ledger;
        let host =
            ledger.ask(ListHosts).await?.into_iter().find(|host| host.name == "hit").map(|host| host.id);
        let lease = Lease::open(&ledger, Role::Reader { snapshot: None }).await?;
        let packs = lease.pin(false).await?.packs;
        lease.close().await?;
        let is_hit =
            |pack: &cairn_core::ObjectId| packs.of_writer(pack.writer()).is_some_and(|it| it.host == host);
        let pack = packs.iter().map(|(pack, _)| pack).find(is_hit).context("the host has no pack")?;
        ledger.submit(Command::Reject(vec![pack])).await?;
        Ok(())
    })
}
