//! Tells the user how a backup is going.

use std::{
    collections::{BTreeMap, BTreeSet},
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_backup::{Counters, Flaw, LeftOut, Observer, Shortage, Source};
use cairn_core::Error;
use cairn_env::{Env, Task};
use cairn_format::series::{FlawedFile, Loss};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    output,
    progress::{Meter, Shown},
    units,
};

/// How many flaws the JSON lists. Standard error names them all.
const MAX_LISTED_FLAWS: usize = 1000;
/// A backup that is over sooner isn't worth a second walk to learn its size.
const MEASURE_AFTER: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct NamedFlaw {
    path: String,
    problem: String,
}

#[derive(Default)]
pub struct Watcher {
    counters: Counters,
    interruption: OnceLock<Error>,
    verbose: bool,
    meter: Meter,
    left_out: Mutex<BTreeSet<String>>,
    flaws: Mutex<BTreeMap<PathBuf, String>>,
    losses: Mutex<Vec<Loss>>,
}

impl Watcher {
    pub fn new(verbose: bool, quiet: bool) -> Self {
        Self { verbose, meter: Meter::new(quiet), ..Self::default() }
    }

    pub fn interrupt(&self, cause: Error) {
        self.interruption.get_or_init(|| cause);
    }

    pub fn take_flaws(&self) -> Vec<NamedFlaw> {
        let flaws = std::mem::take(&mut *self.flaws.lock());
        flaws
            .into_iter()
            .map(|(path, problem)| NamedFlaw {
                path: cairn_core::exact_text(path.as_os_str().as_bytes()).to_string(),
                problem,
            })
            .collect()
    }

    pub fn take_losses(&self) -> Vec<Loss> {
        std::mem::take(&mut *self.losses.lock())
    }

    pub fn take_left_out(&self) -> Vec<String> {
        std::mem::take(&mut *self.left_out.lock()).into_iter().collect()
    }

    /// Shows progress until the result is dropped.
    pub fn show_progress(self: &Arc<Self>, env: &Env, source: &Arc<Source>) -> Option<(Task<()>, Shown)> {
        let watcher = self.clone();
        let shown = self.meter.show(env, move || {
            let Counters { files, bytes, .. } = &watcher.counters;
            (format!("{} files", files.load(Relaxed)), bytes.load(Relaxed))
        })?;
        Some((env.spawn(measure(env.clone(), source.clone(), self.meter.clone())), shown))
    }
}

async fn measure(env: Env, source: Arc<Source>, meter: Meter) {
    tokio::time::sleep(MEASURE_AFTER).await;
    if let Some(bytes) = env.blocking(move || source.measure_bytes()).await {
        meter.set_total(bytes);
    }
}

impl Observer for Watcher {
    fn counters(&self) -> &Counters {
        &self.counters
    }

    fn begin_pass(&self) {
        self.flaws.lock().clear();
    }

    fn flaw(&self, path: &Path, flaw: &Flaw) {
        self.meter.note(&format!("warning: {}: {}", output::path(path), output::escape(flaw.to_string())));
        let mut flaws = self.flaws.lock();
        if flaws.len() < MAX_LISTED_FLAWS {
            flaws.insert(path.into(), flaw.to_string());
        }
    }

    fn short_of_cache(&self, shortage: &Shortage) {
        let Shortage { room_bytes, wanted_bytes, block_bytes, is_full } = *shortage;
        let effect = match is_full {
            true => "some get no patches".to_owned(),
            false => format!("each change costs {block_bytes} bytes or more"),
        };
        self.meter.note(&format!(
            "warning: the cache has only {} for the signatures of large files, so {effect}; \
             to send less, give it {} with --base-cache, and a --cache-dir with that room",
            units::bytes(room_bytes),
            units::bytes(wanted_bytes.max(2 * room_bytes)),
        ));
    }

    fn left_out(&self, path: &Path, reason: LeftOut) {
        self.meter.note(&format!("warning: {} is left out from now on: {reason}", output::path(path)));
        let mut left_out = self.left_out.lock();
        if left_out.len() < MAX_LISTED_FLAWS {
            left_out.insert(cairn_core::exact_text(path.as_os_str().as_encoded_bytes()).to_string());
        }
    }

    fn first_flaws(&self) -> Vec<FlawedFile> {
        let file = |(path, problem): (&PathBuf, &String)| FlawedFile {
            path: path.as_os_str().as_bytes().into(),
            problem: problem.clone(),
        };
        self.flaws.lock().iter().map(file).collect()
    }

    fn losses(&self, losses: &[Loss]) {
        *self.losses.lock() = losses.into();
    }

    fn reading(&self, path: &dyn Fn() -> PathBuf) {
        if self.verbose {
            self.meter.note(&output::path(&path()));
        }
    }

    fn is_interrupted(&self) -> bool {
        self.interruption.get().is_some()
    }

    fn interruption(&self) -> Error {
        self.interruption.get().cloned().unwrap_or_else(cairn_client::passes::interrupted)
    }
}
