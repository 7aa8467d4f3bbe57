//! The backup at the heart of a job: from its input to a committed snapshot.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    process::Command,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_backup::{Filter, OwnKeys, Patterns, Request, Source, StandIns, Summary};
use cairn_client::{Cluster, Options};
use cairn_content::report::{Counters, Flaw, Observer};
use cairn_core::{Error, ErrorCode, Result, ensure};
use cairn_format::snapshot::Uploaded;
use cairn_series::job_name;
use cairn_walk::Streams;
use serde::Serialize;

use crate::{
    Archive, Files, Input, Job, NamedFlaw, Notice, Progress, Runner, Verbosity, dumps,
    identity::{self, KnownSeries},
    path_list,
    process::{Child, Leash},
    watcher::Watcher,
};

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// `None` after a dry run.
    pub snapshot: Option<String>,
    pub job: String,
    pub files: u64,
    pub bytes_total: u64,
    pub bytes_read: u64,
    pub bytes_checked: u64,
    pub names_visited: u64,
    /// How often the backup looked again in each way, because folders had changed.
    pub rounds: u64,
    pub sweeps: u64,
    pub chunks_new: u64,
    pub bytes_new: u64,
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub uploaded: Uploaded,
    pub retries: u64,
    /// The seconds that went to each kind of work or waiting.
    pub waits: std::collections::BTreeMap<&'static str, f64>,
    pub flawed_files: u64,
    pub flaws: Vec<NamedFlaw>,
    pub left_out: Vec<String>,
    pub emptied: Vec<String>,
    pub costly_archives: Vec<Archive>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub disks: Vec<cairn_content::image::DiskReport>,
    /// How it found the changes of each volume.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub volumes: Vec<cairn_walk::VolumeReport>,
    /// Whether a guest's file systems were frozen. Any other backup lacks it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub frozen: Option<bool>,
    /// The files that its spot check found to differ, or couldn't compare.
    #[serde(skip)]
    pub failed_checks: u64,
    /// The flaw that the snapshot was to have, whatever it holds.
    #[serde(skip)]
    pub doubt: Option<String>,
    /// Whether the snapshot has all that its source has.
    #[serde(skip)]
    pub is_complete: bool,
}

impl Report {
    /// Something at or below `paths` that is on the disk, and may be missing from the snapshot.
    pub fn unsaved_within(&self, paths: &[PathBuf]) -> Option<String> {
        let harmless = [Flaw::ChangedWhileRead, Flaw::SetAside, rustix::io::Errno::NOENT.into()]
            .map(|it| it.to_string());
        let paths = Vec::from_iter(
            paths.iter().map(|path| cairn_core::exact_text(path.as_os_str().as_encoded_bytes())),
        );
        let matters = |flaw: &&NamedFlaw| {
            let touches = |path: &String| {
                Path::new(path).starts_with(&flaw.path) || Path::new(&flaw.path).starts_with(path)
            };
            !harmless.contains(&flaw.problem)
                && self.doubt.as_ref() != Some(&flaw.problem)
                && paths.iter().any(touches)
        };
        let unnamed = (self.flawed_files > self.flaws.len() as u64)
            .then(|| format!("{} files are flawed", self.flawed_files));
        self.flaws.iter().find(matters).map(|flaw| format!("{}: {}", flaw.path, flaw.problem)).or(unnamed)
    }
}

/// One run of a job, and what it has learnt so far.
pub struct Run<'a> {
    pub runner: &'a Runner<'a>,
    pub job: &'a Job,
    /// Holds the commands that end with the backup.
    pub leash: Leash,
    pub series: KnownSeries,
    /// The paths that the job's lists have added, once those are read.
    pub listed: Vec<PathBuf>,
    /// The connection that has reserved this backup's place in the queue.
    pub place: Option<Cluster>,
    /// Where its commands can ask for that place.
    pub place_name: String,
    /// A flaw that the snapshot will have, whatever it holds.
    pub doubt: Option<String>,
    /// When its commands began, which come before its volumes' snapshots.
    pub prepared: Option<cairn_core::Timestamp>,
    /// Whether its snapshot is committed, so that the cluster knows of this run already.
    pub is_saved: bool,
}

impl<'a> Run<'a> {
    pub fn new(runner: &'a Runner<'a>, job: &'a Job) -> Self {
        let (series, listed, place, place_name, doubt, prepared, is_saved) = Default::default();
        Self {
            runner,
            job,
            leash: runner.leash(),
            series,
            listed,
            place,
            place_name,
            doubt,
            prepared,
            is_saved,
        }
    }

    pub fn tell(&self, notice: Notice) {
        self.runner.listener.hear(notice);
    }

    /// The snapshot's paths, as far as they can be told without a look at the disk.
    pub fn paths(&self) -> Vec<PathBuf> {
        let paths = match &self.job.input {
            Input::Files(files) => [&files.paths[..], &self.listed].concat(),
            Input::Nbd { folder, .. } => vec![folder.clone()],
            Input::Command { save_as, .. } => vec![Path::new("/").join(save_as)],
            Input::Dump(dump) => vec![dump.names.path().into()],
            Input::Guest(guest, _) => vec![Path::new("/").join(&guest.name)],
            Input::Guests(_) => Vec::new(),
        };
        let absolute = |path| Some(std::path::absolute(path).ok()?.components().collect());
        paths.iter().filter_map(absolute).collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub fn take_listed(&mut self, files: &Files, listed: Vec<PathBuf>) -> Result<()> {
        self.listed = listed;
        let has_paths = !files.paths.is_empty() || !self.listed.is_empty();
        ensure!(has_paths, Invalid, "there is nothing to back up, as --files-from lists no path");
        Ok(())
    }

    pub fn source_of_files(&self, files: &Files, filter: Filter, mut stand_ins: StandIns) -> Result<Source> {
        files.read_from.iter().try_for_each(|(path, folder)| stand_ins.add(path, folder))?;
        stand_ins.date = self.job.options.time;
        let connection = self.runner.connection;
        let own_keys = OwnKeys::at(connection.key_files()).and(connection.credential()?.of_its_cluster());
        let filter = Filter { own_keys, ..filter };
        Source::files_from(stand_ins, &[&files.paths[..], &self.listed].concat(), filter)
    }

    /// For an input that needs no preparation. It blocks while it reads the lists.
    pub fn plain_source(&mut self) -> Result<Source> {
        match &self.job.input {
            Input::Files(files) => {
                let (listed, filter) = read_lists(files)?;
                self.take_listed(files, listed)?;
                self.source_of_files(files, filter, StandIns::default())
            }
            Input::Nbd { folder, export } => Source::images(folder, Arc::new(export.clone())),
            Input::Command { words, save_as } => {
                ensure!(!words.is_empty(), Invalid, "there is no command to run");
                let mut command = Command::new(&words[0]);
                command.args(&words[1..]);
                let child = Child::new(&format!("{:?}", words[0]), command, &self.leash);
                Source::streams(save_as, Streams::One(dumps::Output::of(self.job, [child])))
            }
            _ => unreachable!("the runner prepares these"),
        }
    }

    /// `stop` gives the reason, if the backup must end early. The cluster hears of any failure from here on.
    pub async fn save(&mut self, source: Source, stop: impl Future<Output = Error>) -> Result<Report> {
        let (connection, listener, options) =
            (self.runner.connection, &self.runner.listener, &self.job.options);
        let (keys, ledger, mut stop) = (self.runner.keys()?, connection.ledger()?, std::pin::pin!(stop));
        let (source, place) = (Arc::new(source), self.place.take());
        crate::place::ask_for_callers();
        let job = identity::of_source(self, ledger.env(), &keys, &source)?;
        let began = std::time::Instant::now();
        let series = tokio::select! {
            found = identity::series_of(self, &job, &ledger, &keys) => found?,
            cause = &mut stop => {
                // Whoever pressed Ctrl-C shouldn't wait again for a cluster that doesn't answer.
                if cause.code == ErrorCode::OutOfTime {
                    identity::note_failure(self, &cause).await;
                }
                return Err(cause);
            }
        };
        let finding_series = began.elapsed();
        identity::warnings(&job, &series).into_iter().for_each(|why| self.tell(Notice::OddSeries(why)));
        if let Some(why) =
            identity::note_on_new_series(&job, &series).filter(|_| options.verbosity != Verbosity::Quiet)
        {
            self.tell(Notice::NewSeries(why));
        }
        let request = Request {
            trusted_devices: self.trusted_devices(&source),
            keys: *keys,
            source,
            job,
            series,
            cache_dir: connection.cache_dir(),
            checkpoint_interval: options.checkpoint_interval.unwrap_or(Options::DEFAULT_CHECKPOINT_INTERVAL),
            base_cache_bytes: options.base_cache,
            limit_bytes_per_second: options.limit_upload,
            read_bytes_per_second: options.limit_read,
            time_left: crate::clock::time_left(options),
            ignores_hours: options.ignores_hours,
            checks_all: options.checks_all,
            dry_run: options.dry_run,
            reread: options.force,
            shares_closed_folders: options.share_closed_folders,
            verify_reuse: !options.no_verify_reuse,
        };
        let watcher = Arc::new(Watcher::new(listener.clone(), options.verbosity, self.doubt.clone()));
        let interrupted = async { watcher.interrupt(stop.await) };
        let cluster = place.map_or_else(|| connection.cluster(), Ok)?;
        let following = listener.follow(Progress {
            cluster: &cluster,
            observer: watcher.clone(),
            source: Some(&request.source),
            verbosity: options.verbosity,
        });
        let summary = cairn_backup::backup(&cluster, &request, watcher.clone(), interrupted).await;
        drop(following);
        let mut summary = summary?;
        *summary.waits.entry("opening").or_default() += finding_series;
        Ok(self.report(&summary, &request, &watcher, cluster.env.bytes_received()))
    }

    /// A share that is gone or hung mustn't keep the host's other files from being saved.
    fn trusted_devices(&self, source: &Source) -> Vec<u64> {
        let device = |path: &PathBuf| {
            let warn = |cause: std::io::Error| {
                self.tell(Notice::TimestampsUntrusted { path: path.clone(), cause: cause.to_string() });
            };
            source.device_of(path).map_err(warn).ok()
        };
        self.job.options.trust_timestamps.iter().filter_map(device).collect()
    }

    fn report(&self, summary: &Summary, request: &Request, watcher: &Watcher, bytes_received: u64) -> Report {
        let (Summary { snapshot, totals, waits }, losses) = (summary, watcher.take_losses());
        let Counters { files, bytes, bytes_read, flawed_files, .. } = watcher.counters();
        let flawed_files = flawed_files.load(Relaxed);
        losses.iter().for_each(|loss| self.tell(Notice::Loss(loss.clone())));
        if !losses.is_empty() {
            self.tell(Notice::HasLosses);
        }
        if let count @ 1.. = flawed_files.saturating_sub(self.doubt.is_some().into()) {
            self.tell(Notice::FlawedFiles(count));
        }
        let costly_archives = watcher.take_costly_archives(totals.uploaded);
        if !costly_archives.is_empty() && self.job.options.verbosity != Verbosity::Quiet {
            self.tell(Notice::CostlyArchives(costly_archives.clone()));
        }
        Report {
            failed_checks: watcher.counters().failed_checks.load(Relaxed),
            costly_archives,
            doubt: self.doubt.clone(),
            snapshot: snapshot.map(|id| id.to_string()),
            job: job_name(request.job.name.as_deref(), request.series.source),
            files: files.load(Relaxed),
            bytes_total: bytes.load(Relaxed),
            bytes_read: bytes_read.load(Relaxed),
            bytes_checked: watcher.counters().bytes_checked.load(Relaxed),
            names_visited: watcher.counters().names_visited.load(Relaxed),
            rounds: watcher.counters().rounds.load(Relaxed),
            sweeps: watcher.counters().sweeps.load(Relaxed),
            chunks_new: totals.chunks_new,
            bytes_new: totals.bytes_new,
            bytes_sent: totals.bytes_sent,
            bytes_received,
            uploaded: totals.uploaded,
            retries: totals.retries,
            waits: waits.iter().map(|(&kind, time)| (kind, time.as_micros() as f64 / 1e6)).collect(),
            flawed_files,
            volumes: request.source.volume_reports(),
            disks: request.source.disk_reports(),
            flaws: watcher.take_flaws(),
            left_out: watcher.take_left_out(),
            emptied: losses.iter().map(|loss| cairn_core::exact_text(&loss.path)).collect(),
            frozen: None,
            // A folder that is truly empty has been saved in full. An unmounted one still has its files somewhere.
            is_complete: flawed_files == 0 && losses.iter().all(|loss| loss.unmounted.is_none()),
        }
    }
}

/// Reads the paths that `files_from` lists, and the filter. A list may be a pipe, or lie on a silent share.
pub fn read_lists(files: &Files) -> Result<(Vec<PathBuf>, Filter)> {
    let (mut listed, mut exact) = (Vec::new(), BTreeSet::new());
    for file in &files.files_from {
        let (entries, are_exact) = path_list::read(file)?;
        // `find /data/` prints `/data/`, and means what that leads to.
        let names = entries.iter().filter(|entry| are_exact && !entry.as_encoded_bytes().ends_with(b"/"));
        exact.extend(names.filter_map(|entry| std::path::absolute(entry).ok()));
        listed.extend(entries.into_iter().map(PathBuf::from));
    }
    // What is also named by itself is meant as such.
    files
        .paths
        .iter()
        .filter_map(|path| std::path::absolute(path).ok())
        .for_each(|path| _ = exact.remove(&path));
    let filter = Filter {
        patterns: Patterns::new(&files.exclude, &files.exclude_files)?,
        exact,
        skip_caches: files.exclude_caches,
        markers: files.exclude_if_present.iter().map(|name| name.as_bytes().into()).collect(),
        most_file_bytes: files.exclude_larger_than,
        one_file_system: files.one_file_system,
        ..Filter::default()
    };
    Ok((listed, filter))
}
