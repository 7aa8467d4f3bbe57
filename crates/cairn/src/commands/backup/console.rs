//! Shows a job's progress, notices and outcome to a person, a log and systemd.

use std::{
    io::{self, IsTerminal, Write},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_backup::Source;
use cairn_content::report::Counters;
use cairn_core::{Context as _, Error, Result};
use cairn_env::Env;
use cairn_jobs::{Attendance, Listener, Notice, Outcome, Progress, Report, Runner, Verbosity};
use parking_lot::Mutex;
use tokio::signal::unix::{SignalKind, signal};

use super::systemd;
use crate::{context::Context, logging, output, progress::Meter, units};

/// A backup that is over sooner isn't worth a second walk to learn its size.
const MEASURE_AFTER: Duration = Duration::from_secs(1);

pub struct Console {
    prints_json: bool,
    /// The progress line of the latest backup.
    meter: Mutex<Meter>,
    /// Neither a full log nor a closed pipe keeps the other jobs from running.
    unprinted: Mutex<Option<io::Error>>,
}

impl Console {
    pub fn new(context: &Context) -> Arc<Self> {
        Arc::new(Self { prints_json: context.json(), meter: Mutex::default(), unprinted: Mutex::default() })
    }

    pub fn runner<'a>(self: &Arc<Self>, context: &'a Context) -> Runner<'a> {
        let is_watched = io::stderr().is_terminal();
        let attendance = Attendance {
            shares_process_group: is_watched || io::stdin().is_terminal(),
            shares_standard_error: is_watched && !output::NOTES_ARE_JSON.load(Relaxed),
        };
        Runner { connection: context, listener: self.clone(), attendance }
    }

    /// Fails if a job's outcome couldn't be printed.
    pub fn printed(&self) -> Result<()> {
        self.unprinted.lock().take().map_or(Ok(()), Err).context(|| "can't write to standard output")
    }
}

impl Listener for Console {
    fn hear(&self, notice: Notice) {
        let start = match &notice {
            Notice::FurtherFailure(cause) => return logging::report_failure(cause),
            Notice::NewSeries(_) => "note: ",
            _ if notice.is_warning() => "warning: ",
            _ => "",
        };
        self.meter.lock().note(&format!("{start}{notice}"));
    }

    fn job_begins(&self, _job: &str) {
        systemd::report_step();
    }

    fn job_ended(&self, Outcome { job, backup, reason, .. }: &Outcome) {
        if let Some(report) = backup.as_ref().filter(|_| !self.prints_json)
            && let Err(cause) = writeln!(io::stdout(), "{job}: {}", summary(report))
        {
            self.unprinted.lock().get_or_insert(cause);
        }
        if let Some(reason) = reason {
            // A tool's own words follow the first line.
            let lines = Vec::from_iter(reason.lines().map(output::escape));
            output::note_as("ERROR", &format!("error: {job}: {}", lines.join("\n  ")));
        }
    }

    fn follow(&self, Progress { cluster, observer, source, verbosity }: Progress) -> Box<dyn Send> {
        let is_quiet = verbosity == Verbosity::Quiet;
        let reporting = systemd::report_progress(cluster, observer.clone());
        let explaining = (!is_quiet).then(|| crate::running::explain_wait(cluster));
        let meter = Meter::new(is_quiet || source.is_none());
        let shown = meter.show(&cluster.env, move || {
            let Counters { files, bytes, .. } = observer.counters();
            (format!("{} files", files.load(Relaxed)), bytes.load(Relaxed))
        });
        let measuring = source
            .filter(|_| shown.is_some())
            .map(|source| cluster.env.spawn(measure(cluster.env.clone(), source.clone(), meter.clone())));
        *self.meter.lock() = meter;
        Box::new((reporting, explaining, measuring, shown))
    }
}

async fn measure(env: Env, source: Arc<Source>, meter: Meter) {
    tokio::time::sleep(MEASURE_AFTER).await;
    if let Some(bytes) = env.blocking(move || source.measure_bytes()).await {
        meter.set_total(bytes);
    }
}

pub fn summary(report: &Report) -> String {
    let [total, read, new, sent] =
        [report.bytes_total, report.bytes_read, report.bytes_new, report.bytes_sent].map(units::bytes);
    let source = format!("{} files, {total}; read {read}, {new} of it new", report.files);
    let disks = String::from_iter(report.disks.iter().map(disk_line));
    match &report.snapshot {
        Some(id) => format!("{disks}snapshot {id} saved: {source}; sent {sent}"),
        None => format!("{disks}dry run, nothing saved: {source}"),
    }
}

fn disk_line(disk: &cairn_content::image::DiskReport) -> String {
    let [read, changed, checked] =
        [disk.bytes_read, disk.bytes_changed, disk.bytes_checked].map(units::bytes);
    let name = cairn_core::escape(&disk.name);
    match disk.read_whole {
        Some(reason) => format!("{name}: read whole, as {reason}; {changed} had changed\n"),
        None => format!(
            "{name}: read {read} that its bitmap marks, and {checked} to check that; {changed} had changed\n"
        ),
    }
}

/// From its first poll on, Ctrl-C, SIGTERM and a hang-up end this instead of the process.
pub async fn signalled() -> Error {
    let arrival = async |kind| match signal(kind) {
        Ok(mut listener) => _ = listener.recv().await,
        Err(_) => std::future::pending().await,
    };
    tokio::select! {
        () = arrival(SignalKind::interrupt()) => {}
        () = arrival(SignalKind::terminate()) => {}
        () = arrival(SignalKind::hangup()), if !cairn_sys::ignores_hangups() => {}
    }
    cairn_client::passes::interrupted()
}
