//! One node of the cluster, on modelled disks, with the faults that fall to it.

use std::{
    fs,
    path::PathBuf,
    process::Command,
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread::scope,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use cairn_lab::{
    harness::{Clock, Process, Signal, cpu_of, wait_for},
    parallel::{self, cores},
    spindle::{FileSystem, Spindle},
};

use super::{Afterwards, Occasion, Schedule, meeting::Link};
use crate::hours::{report::Run, running::join, states::peak_bytes, store::empty, table::NodeWork};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    schedule: Schedule,
    /// The node's folder. Its settings must name no disks
    #[arg(long)]
    dir: PathBuf,
    /// Modelled spinning disks. They need root
    #[arg(long, default_value = "1")]
    disks: std::num::NonZeroUsize,
    #[arg(long, default_value_t = 24)]
    disk_gibibytes: u64,
    /// How many times as long as real ones they take
    #[arg(long, default_value_t = 1)]
    slowdown: u32,
    /// Where to put their images [default: --dir]
    #[arg(long)]
    disk_dir: Option<PathBuf>,
    /// Empty the first disk before each window that has a rebuild
    #[arg(long)]
    ailing: bool,
    /// Freeze the node so long after a window with a fault has begun
    #[arg(long)]
    silent_after: Option<humantime::Duration>,
}

pub fn run(args: &Args) -> Result<()> {
    let parent = args.disk_dir.as_ref().unwrap_or(&args.dir);
    let mut disks = parallel::map(&vec![args.disk_gibibytes << 30; args.disks.get()], cores(), |&bytes| {
        Spindle::new(parent, bytes, FileSystem::Ext4)
    })?;
    disks.iter_mut().for_each(|disk| disk.slowdown = args.slowdown);
    let (settings, folders) = (args.dir.join("node.toml"), Vec::from_iter(disks.iter().map(|it| &it.folder)));
    fs::write(&settings, format!("disks = {folders:?}\n{}", fs::read_to_string(&settings)?))?;
    let mut clock = Clock::new(true)?;
    let variables = clock.variables();
    let start = |hour: u64| {
        let mut command = Command::new("sh");
        command.args(["-c", r#"exec "$0" node --dir "$1" 2>>"$1/node.log""#]);
        Process::start(command.arg(args.schedule.program(hour)?).arg(&args.dir).envs(variables.clone()))
    };
    let mut node = start(0)?;
    let mut link = Link::to_conductor(&args.schedule.meet_at)?;
    for (hour, occasion) in args.schedule.hours() {
        if args.schedule.program(hour.number)? != args.schedule.program(hour.number - 1)? {
            node.signal(Signal::TERM);
            node.wait()?;
            node = start(hour.number)?;
        }
        link.meet(&())?;
        clock.advance(1)?;
        if args.ailing && occasion == Occasion::Rebuild {
            drop(node);
            empty(&disks[0].folder)?;
            node = start(hour.number)?;
        }
        // It fails if the node removes a file meanwhile.
        parallel::map(&disks, cores(), |disk| wait_for("a cold disk", || Ok(disk.evict_files().ok())))?;
        let silent_after = args.silent_after.filter(|_| occasion == Occasion::Fault).map(Into::into);
        let mut play = || {
            link.meet(&())?;
            let (ending, ended) = mpsc::channel();
            scope(|scope| {
                let (node, disks) = (&node, &disks);
                let work = scope.spawn(move || watch(node, disks, silent_after, &ended));
                let met = link.meet(&Vec::<Run>::new());
                drop(ending);
                met.and(join(work))
            })
        };
        let work = crate::disks::modelled(&disks, &mut play)?.0;
        let disks_rate =
            disks.len() as f64 * crate::disks::SEQUENTIAL_BYTES_A_SECOND / f64::from(args.slowdown);
        link.meet(&Afterwards { work, disks_rate, ..Afterwards::default() })?;
        // A silent node stays so until the window's snapshots have been read without it.
        link.meet(&())?;
        node.signal(Signal::CONT);
    }
    Ok(())
}

/// Notes the node's work in each second, until the channel closes.
fn watch(
    node: &Process,
    disks: &[Spindle],
    silent_after: Option<Duration>,
    ended: &Receiver<()>,
) -> Result<Vec<NodeWork>> {
    let (began, mut work) = (Instant::now(), Vec::new());
    loop {
        if silent_after.is_some_and(|it| began.elapsed() >= it) {
            node.signal(Signal::STOP);
        }
        let heads = disks.iter().map(|disk| Ok(disk.counts()?.head_seconds)).sum::<Result<f64>>()?;
        work.push(NodeWork {
            cpu_seconds: cpu_of(node.pid()).as_secs_f64(),
            head_seconds: heads / disks.len() as f64,
            received_bytes: received_bytes()?,
            peak_bytes: peak_bytes(node.pid()).context("the node has ended")?,
        });
        let next = began + Duration::from_secs(work.len() as u64);
        if ended.recv_timeout(next.saturating_duration_since(Instant::now()))
            != Err(RecvTimeoutError::Timeout)
        {
            return Ok(work);
        }
    }
}

/// On the busiest interface, since a tunnel's bytes would count twice in a sum.
fn received_bytes() -> Result<u64> {
    let first = |line: &str| line.split_once(':')?.1.split_whitespace().next()?.parse().ok();
    Ok(fs::read_to_string("/proc/net/dev")?.lines().filter_map(first).max().unwrap_or(0))
}
