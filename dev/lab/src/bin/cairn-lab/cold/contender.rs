//! One tool, with its store on disks of its own.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use cairn_lab::{fleet::Server, manifest::Manifest, parallel};

use super::{
    Args,
    hardware::{Link, Spindle, Work},
    report::Figures,
};
use crate::tools::{Source, Tool};

/// Nodes remove what a collection has retired within this time.
const AFTERMATH: Duration = Duration::from_millis(2500);

pub struct Contender {
    pub label: String,
    /// It is dropped before its disks.
    pub tool: Box<dyn Tool>,
    /// Each night's, in the order of the servers.
    pub snapshots: Vec<Vec<String>>,
    spindles: Vec<Spindle>,
}

pub fn source(server: &Server) -> Source<'_> {
    Source { host: &server.host.name, path: &server.host.path }
}

impl Contender {
    pub fn start(args: &Args, label: &str, folder: &Path, servers: &[Server]) -> Result<Self> {
        let mut tool = args.selection.start(label, folder)?;
        let count = tool.local_cluster().map_or(1, |cluster| cluster.node_count() * args.disks_per_node);
        let spindle = |number| Spindle::new(&args.images, folder.join(format!("disk{number}")));
        let spindles: Vec<Spindle> = (0..count).map(spindle).collect::<Result<_>>()?;
        tool.move_onto(&spindles.iter().map(|spindle| &*spindle.folder).collect::<Vec<_>>())?;
        tool.enrol(&servers.iter().map(|server| &*server.host.name).collect::<Vec<_>>())?;
        let label = label.split_once('@').map_or(label.into(), |(name, _)| format!("{name}@"));
        Ok(Self { label, tool, snapshots: Vec::new(), spindles })
    }

    /// Returns the snapshots, and the clients' processor time.
    pub fn back_up(&self, servers: &[Server], at_once: usize, night: u64) -> Result<(Vec<String>, Duration)> {
        let backups = parallel::map(servers, at_once, |server| self.tool.backup(source(server), night))?;
        let cpu = backups.iter().map(|backup| backup.process.cpu).sum();
        Ok((backups.into_iter().map(|backup| backup.snapshot).collect(), cpu))
    }

    pub fn expire(&self, night: Option<u64>) -> Result<()> {
        night.map_or(Ok(()), |night| self.tool.expire(night, &self.snapshots[night as usize]))
    }

    /// Restores each host's newest snapshot with an empty cache, and compares it with the host.
    pub fn verify(&self, servers: &[Server], scratch: &Path) -> Result<()> {
        let pairs: Vec<_> = servers.iter().zip(self.snapshots.last().into_iter().flatten()).collect();
        let verify = |&(server, snapshot): &(&Server, &String)| {
            let folder = tempfile::tempdir_in(scratch)?;
            let (restored, _) = self.tool.restore(source(server), snapshot, folder.path())?;
            let [expected, found] =
                [&server.host.path, &restored].map(|root| Manifest::with(root, self.tool.detail()));
            expected?.expect_same(&found?)
        };
        parallel::map(&pairs, 4, verify).map(drop)
    }

    /// Restarts the nodes too, so that they remember nothing of a store that is small enough to remember.
    pub fn cool(&mut self) -> Result<()> {
        self.tool.local_cluster().map(|cluster| cluster.kill_all()).transpose()?;
        self.spindles.iter().try_for_each(Spindle::remount)?;
        if let Some(cluster) = self.tool.local_cluster() {
            cluster.reopen()?;
            cluster.admin().wait_healthy()?;
            self.spindles.iter().try_for_each(Spindle::evict)?;
        }
        Ok(())
    }

    /// Writes what a window stored, in equal parts on all disks at once. No tool could be quicker.
    pub fn write_floor(&self, window: &Figures) -> Result<Duration> {
        // A collection during the window hides its growth.
        let bytes = window.disks.bytes_written.min(window.growth_bytes.try_into().unwrap_or(u64::MAX));
        let count = self.spindles.len();
        parallel::map(&self.spindles, count, |spindle| spindle.write_plainly(bytes / count as u64))?;
        Ok(Duration::ZERO)
    }

    fn work(&self) -> Result<Work> {
        self.spindles.iter().try_fold(Work::default(), |sum, spindle| Ok(sum.plus(spindle.work()?)))
    }

    /// Times `act` under the limits. It returns its clients' processor time. The counts include the writes and
    /// removals that it left for later.
    pub fn time(
        &self,
        (step, night): (&'static str, u64),
        (link, megabits): (&Link, Option<u64>),
        act: impl FnOnce() -> Result<Duration>,
    ) -> Result<Figures> {
        let set_limits = |on: bool| {
            self.spindles.iter().try_for_each(|spindle| spindle.set_capped(on))?;
            link.set_rate(megabits.filter(|_| on))
        };
        // Measuring a peer's store would bring its folders into the cache, so the disks' own count is used.
        // A volume may be compacted away just then.
        let ahead =
            || self.spindles.iter().map(|it| it.written_ahead_bytes().unwrap_or(0) as i64).sum::<i64>();
        let stored_before = self.stored_bytes()? as i64 - ahead();
        set_limits(true)?;
        let (work, wire, began) = (self.work()?, link.bytes()?, Instant::now());
        let cpu = act()?;
        let (seconds, wire_bytes) = (began.elapsed().as_secs_f64(), link.bytes()? - wire);
        set_limits(false)?;
        if step.contains("collection") && self.tool.expires_during_backups() {
            std::thread::sleep(AFTERMATH);
        }
        self.spindles.iter().try_for_each(Spindle::sync)?;
        let (disks, stored_bytes) = (self.work()?.since(work), self.stored_bytes()?);
        let figures = Figures {
            step,
            tool: self.label.clone(),
            night,
            seconds,
            disks,
            wire_bytes,
            client_cpu_seconds: cpu.as_secs_f64(),
            stored_bytes,
            growth_bytes: stored_bytes as i64 - ahead() - stored_before,
        };
        eprintln!("{}", serde_json::to_string(&figures)?);
        Ok(figures)
    }

    /// On the slow disks, and for Cairn what its nodes keep on the fast one too.
    fn stored_bytes(&self) -> Result<u64> {
        self.spindles
            .iter()
            .try_fold(self.tool.stored_bytes(), |sum, spindle| Ok(sum + spindle.used_bytes()?))
    }
}
