//! Tells the user how a backup is going.

use std::{
    collections::BTreeMap,
    io::{self, IsTerminal},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_env::{Env, Task};
use cairn_files::backup::{Counters, Flaw, Observer, Source};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use serde::Serialize;

use crate::output;

/// How many flaws the JSON lists. Standard error names them all.
const MAX_LISTED_FLAWS: usize = 1000;
const REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// A backup that is over sooner isn't worth a second walk to learn its size.
const MEASURE_AFTER: Duration = Duration::from_secs(1);
const WITHOUT_TOTAL: &str = "{elapsed_precise}  {msg}, {bytes}  {bytes_per_sec}";
const WITH_TOTAL: &str =
    "{elapsed_precise}  {percent}%  {msg}, {bytes} of {total_bytes}  {bytes_per_sec}  {eta} left";

#[derive(Serialize)]
pub struct NamedFlaw {
    path: String,
    problem: String,
}

#[derive(Default)]
pub struct Watcher {
    counters: Counters,
    interrupted: AtomicBool,
    verbose: bool,
    /// Only on a terminal.
    bar: Option<ProgressBar>,
    flaws: Mutex<BTreeMap<String, String>>,
}

/// Clears the progress line when it is dropped.
pub struct Display {
    bar: ProgressBar,
    _tasks: [Task<()>; 2],
}

impl Drop for Display {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("the template is well formed")
}

impl Watcher {
    pub fn new(verbose: bool, quiet: bool) -> Self {
        let bar = (!quiet && io::stderr().is_terminal())
            .then(|| ProgressBar::no_length().with_style(style(WITHOUT_TOTAL)));
        Self { verbose, bar, ..Self::default() }
    }

    pub fn interrupt(&self) {
        self.interrupted.store(true, Relaxed);
    }

    pub fn take_flaws(&self) -> Vec<NamedFlaw> {
        let flaws = std::mem::take(&mut *self.flaws.lock());
        flaws.into_iter().map(|(path, problem)| NamedFlaw { path, problem }).collect()
    }

    pub fn show_progress(self: &Arc<Self>, env: &Env, source: &Arc<Source>) -> Option<Display> {
        let bar = self.bar.clone()?;
        let tasks = [
            env.spawn(self.clone().refresh(bar.clone())),
            env.spawn(measure(env.clone(), source.clone(), bar.clone())),
        ];
        Some(Display { bar, _tasks: tasks })
    }

    async fn refresh(self: Arc<Self>, bar: ProgressBar) {
        loop {
            tokio::time::sleep(REFRESH_INTERVAL).await;
            bar.set_position(self.counters.bytes.load(Relaxed));
            bar.set_message(format!("{} files", self.counters.files.load(Relaxed)));
        }
    }

    fn note(&self, text: &str) {
        match &self.bar {
            Some(bar) => bar.suspend(|| output::note(text)),
            None => output::note(text),
        }
    }
}

async fn measure(env: Env, source: Arc<Source>, bar: ProgressBar) {
    tokio::time::sleep(MEASURE_AFTER).await;
    if let Some(bytes) = env.blocking(move || source.measure_bytes()).await {
        bar.set_length(bytes);
        bar.set_style(style(WITH_TOTAL));
    }
}

impl Observer for Watcher {
    fn counters(&self) -> &Counters {
        &self.counters
    }

    fn flaw(&self, path: &Path, flaw: &Flaw) {
        let path = output::path(path);
        self.note(&format!("warning: {path}: {flaw}"));
        let mut flaws = self.flaws.lock();
        if flaws.len() < MAX_LISTED_FLAWS {
            flaws.insert(path, flaw.to_string());
        }
    }

    fn reading(&self, path: &Path) {
        if self.verbose {
            self.note(&output::path(path));
        }
    }

    fn is_interrupted(&self) -> bool {
        self.interrupted.load(Relaxed)
    }
}
