//! The part of the load that collects garbage and watches the index.

use std::{collections::BTreeSet, sync::atomic::Ordering, thread::sleep, time::Duration};

use anyhow::Result;

use super::{load::Run, record::Operation};
use crate::{
    fleet::{noise, write},
    harness::{Client, Process, Signal},
};

type Chunks = BTreeSet<String>;

impl Run<'_> {
    pub(super) fn operate(&self, prefix: &str) -> Result<()> {
        let (anchor, crasher) = (
            self.admin.add_host(&format!("{prefix}anchor"))?,
            self.admin.add_host(&format!("{prefix}crasher"))?,
        );
        let mut anchored = Chunks::new();
        let mut awaited = Chunks::new();
        while !self.stop.load(Ordering::Relaxed) {
            if anchored.is_empty() {
                anchored = self.probe(&anchor, None)?;
            }
            // Collection with no grace may rightly remove what a crashed backup left, so it waits for that to
            // be seen, and a crash is staged only when no round is under way.
            if awaited.is_empty() && self.collect(false)? && fastrand::bool() {
                awaited = self.probe(&crasher, Some(Duration::from_millis(fastrand::u64(1500..4000))))?;
            }
            awaited = &awaited - &self.dump(&(&anchored | &awaited), false)?;
            sleep(Duration::from_millis(300));
        }
        self.admin.wait_healthy()?;
        self.admin.wait_settled()?;
        self.dump(&(&anchored | &awaited), true)?;
        self.collect(true)?;
        let began = self.recorder.now();
        self.recorder.note(began, &self.admin.run(&["check", "--read-data"])?, true, Operation::Check)
    }

    /// Backs up new bytes, and returns the chunks that nodes acknowledged, as the client's log gives them.
    fn probe(&self, host: &Client, kill_after: Option<Duration>) -> Result<Chunks> {
        let (path, began) = (self.admin.scratch.join("probe"), self.recorder.now());
        write(&path, &noise(fastrand::u64(..), 5 << 20))?;
        let mut command = host.command(&["backup", "--checkpoint-interval=10m", "--limit-upload=1500000"]);
        let backup = Process::start(command.arg(&path).env("CAIRN_LOG", "debug"))?;
        if let Some(delay) = kill_after {
            sleep(delay);
            backup.signal(Signal::KILL);
        }
        let finished = backup.wait()?;
        let lists = finished
            .stderr
            .lines()
            .filter_map(|line| line.split_once("pack stored")?.1.split_once('[')?.1.split_once(']'));
        let chunks: Chunks = lists.flat_map(|(list, _)| list.split(", ")).map(String::from).collect();
        let (chunks, operation) = match kill_after {
            Some(_) => (chunks.clone(), Operation::Crash { chunks }),
            None if finished.code == Some(0) => (chunks.clone(), Operation::Anchor { chunks }),
            None => return Ok(Chunks::new()),
        };
        self.recorder.note(began, &finished, false, operation).map(|()| chunks)
    }

    fn collect(&self, healed: bool) -> Result<bool> {
        let began = self.recorder.now();
        let finished = self.admin.run(&["gc", "--grace=0s", "--json"])?;
        let packs_retired =
            finished.json().ok().and_then(|report| report["packs_retired"].as_u64()).unwrap_or(0);
        self.recorder.note(began, &finished, healed, Operation::Collect { packs_retired })?;
        Ok(finished.code == Some(0))
    }

    fn dump(&self, watched: &Chunks, healed: bool) -> Result<Chunks> {
        let began = self.recorder.now();
        let finished = self.admin.run(&["index", "dump"])?;
        let printed = finished.stdout.lines().filter_map(|line| line.get(..16));
        let chunks: Chunks = printed.filter(|&id| watched.contains(id)).map(String::from).collect();
        self.recorder
            .note(began, &finished, healed, Operation::Dump { chunks: chunks.clone() })
            .map(|()| chunks)
    }
}
