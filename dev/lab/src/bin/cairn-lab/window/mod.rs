//! The nightly window: a fleet backs up its changes while old snapshots expire.

mod night;
mod report;

use std::{
    collections::VecDeque,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::{Fleet, Host},
    manifest::Manifest,
    parallel::{self, cores},
};

use self::{night::Fault, report::Figures};
use crate::tools::{Backup, Selection, Source, Tool};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    selection: Selection,
    #[arg(long, default_value_t = 2000)]
    hosts: usize,
    #[arg(long, default_value_t = 300)]
    at_once: usize,
    /// How many restic or rustic processes run at once, if fewer fit in memory
    #[arg(long)]
    restic_at_once: Option<usize>,
    /// The mean number of files on a host; each brings about 14 KB
    #[arg(long, default_value_t = 400)]
    files: usize,
    /// Nights before the timed ones, and so the snapshots that each host keeps
    #[arg(long, default_value_t = 28)]
    history: u64,
    /// Timed nights
    #[arg(long, default_value_t = 3)]
    nights: u64,
    /// Move to the `cairn` beside this program before the first timed night. Name the older one in --tools
    #[arg(long)]
    upgrade: bool,
    /// Leave out expiry and collection
    #[arg(long)]
    no_expiry: bool,
    /// Leave out only the peers' expiry, which is outside their window and takes minutes in a large store
    #[arg(long)]
    no_peer_expiry: bool,
    /// Chunks to add to each store's index first. Cairn's have no data behind them. restic's and rustic's hosts
    /// then share one cache
    #[arg(long, default_value_t = 0)]
    prefill: u64,
    /// A fault a third of the way into every second timed night; give several to take turns
    #[arg(long, value_delimiter = ',')]
    faults: Vec<Fault>,
    /// Restore only every Nth backup of a timed night. Published figures restore all
    #[arg(long, default_value_t = 1)]
    verify_every: usize,
    /// [default: new for each run]
    #[arg(long)]
    seed: Option<u64>,
    /// Where to put the stores [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Where to put the hosts' files, and restores while they are compared [default: --dir]
    #[arg(long)]
    fleet_dir: Option<PathBuf>,
    /// Run only part I of N of the hosts, as I/N, so that N machines make one fleet
    #[arg(long, value_parser = parse_share, default_value = "0/1")]
    share: (usize, usize),
    /// Start night 0 at this Unix time, and each later one --every later
    #[arg(long, requires = "every")]
    start_at: Option<u64>,
    #[arg(long, value_parser = humantime::parse_duration)]
    every: Option<Duration>,
}

fn parse_share(text: &str) -> Result<(usize, usize)> {
    let (part, parts) = text.split_once('/').context("write it as I/N")?;
    let share = (part.parse()?, parts.parse()?);
    ensure!(share.0 < share.1, "parts are numbered from 0");
    Ok(share)
}

/// One tool, and how it has fared.
struct Contender {
    label: String,
    tool: Box<dyn Tool>,
    at_once: usize,
    /// The snapshots of each night that is kept, oldest first.
    kept: VecDeque<(u64, Vec<String>)>,
    timed: Vec<Figures>,
}

pub fn run(args: &Args) -> Result<()> {
    let dir = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let (stores, files) =
        (tempfile::tempdir_in(&dir)?, tempfile::tempdir_in(args.fleet_dir.as_ref().unwrap_or(&dir))?);
    let seed = args.seed.unwrap_or_else(|| fastrand::u64(..));
    let fleet = Fleet {
        root: files.path().canonicalize()?.join("fleet"),
        seed,
        hosts: args.hosts,
        mean_files: args.files,
    };
    let hosts: Vec<Host> = fleet.hosts().into_iter().skip(args.share.0).step_by(args.share.1).collect();
    eprintln!(
        "seed {seed}: {} hosts, {} files",
        hosts.len(),
        hosts.iter().map(|host| host.files).sum::<usize>()
    );

    let mut contenders = Vec::new();
    for (number, label) in args.selection.tools.iter().enumerate() {
        let tool = args.selection.start(label, &stores.path().join(number.to_string()))?;
        tool.enrol(&hosts.iter().map(|host| &*host.name).collect::<Vec<_>>())?;
        if args.prefill > 0 {
            tool.prefill(args.prefill)?;
        }
        let is_restic = label.starts_with("restic") || label.starts_with("rustic");
        let at_once = args.restic_at_once.filter(|_| is_restic).unwrap_or(args.at_once);
        contenders.push(Contender {
            label: label.clone(),
            tool,
            at_once,
            kept: VecDeque::new(),
            timed: Vec::new(),
        });
    }

    for night in 0..args.history + args.nights {
        parallel::map(&hosts, cores(), |host| host.advance(night))?;
        let turn = night.checked_sub(args.history);
        let fault = turn
            .filter(|turn| turn % 2 == 1)
            .and_then(|turn| args.faults.iter().cycle().nth(turn as usize / 2));
        // Going first or last may matter, so the tools take turns at it.
        let count = contenders.len();
        for offset in 0..count {
            let contender = &mut contenders[(night as usize + offset) % count];
            if args.upgrade && turn == Some(0) {
                contender.tool.upgrade(&crate::cairn_binary()?)?;
            }
            let is_spared = args.no_expiry || args.no_peer_expiry && !contender.tool.expires_during_backups();
            let expired = (turn.is_some() && !is_spared).then(|| contender.kept.pop_front()).flatten();
            rustix::fs::sync();
            if let (Some(start), Some(every)) = (args.start_at, args.every) {
                let start = SystemTime::UNIX_EPOCH + Duration::from_secs(start) + every * night as u32;
                std::thread::sleep(
                    start
                        .duration_since(SystemTime::now())
                        .context("the last night ran past this one's start")?,
                );
            }
            let (figures, backups) = night::run(contender, &hosts, night, expired, fault.copied())?;
            if turn.is_some() {
                verify(&*contender.tool, &hosts, &backups, args.verify_every, files.path())?;
            }
            println!("{}", serde_json::to_string(&figures)?);
            contender.timed.extend(turn.map(|_| figures));
            contender.kept.push_back((night, backups.into_iter().map(|backup| backup.snapshot).collect()));
        }
    }
    contenders.iter().rev().for_each(|contender| report::summarise(&contender.label, &contender.timed));
    Ok(())
}

fn source(host: &Host) -> Source<'_> {
    Source { host: &host.name, path: &host.path }
}

/// A backup counts only if it restores, from an empty cache, to what the host holds.
fn verify(tool: &dyn Tool, hosts: &[Host], backups: &[Backup], every: usize, scratch: &Path) -> Result<()> {
    let mut chosen: Vec<_> = hosts.iter().zip(backups).step_by(every).collect();
    chosen.sort_by_key(|(host, _)| std::cmp::Reverse(host.files));
    let check = |(host, backup): &(&Host, &Backup)| {
        let folder = tempfile::tempdir_in(scratch)?;
        let (restored, _) = tool.restore(source(host), &backup.snapshot, folder.path())?;
        let same = Manifest::with(&host.path, tool.detail())?
            .expect_same(&Manifest::with(&restored, tool.detail())?);
        same.with_context(|| format!("snapshot {} of {} restored wrongly", backup.snapshot, host.name))
    };
    parallel::map(&chosen, cores(), check).map(drop)
}
