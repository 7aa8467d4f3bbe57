//! The options that `cairn backup` shares with other commands.

use std::{path::PathBuf, time::Duration};

use cairn_jobs::{Input, Job, Options, StopTime, Verbosity, values};

use crate::units;

// These apply whatever is saved, so `cairn vm backup` has them too.
#[derive(clap::Args)]
#[group(skip)]
pub struct CommonOptions {
    /// Stop at this local time, such as 06:30, if it is still running. The next backup carries on from there
    #[arg(long, value_name = "TIME")]
    stop_at: Option<StopTime>,
    /// Name the series that the snapshot belongs to [default: one for these paths, options and tags]
    #[arg(long, value_name = "NAME", value_parser = units::parse_name)]
    job: Option<String>,
    /// Accept that the data at or below PATH has shrunk or gone, so that the snapshot which had it can expire
    #[arg(long, value_name = "PATH")]
    accept_loss: Vec<PathBuf>,
    /// Accept every such loss
    #[arg(long)]
    allow_empty: bool,
    /// Tag the snapshot; repeat it, or separate tags with commas. Other tags make another series
    #[arg(long, value_delimiter = ',', value_parser = values::tag)]
    tag: Vec<String>,
    /// A tag that may differ within a series, such as a version
    #[arg(long, value_name = "TAG", value_delimiter = ',', value_parser = values::tag)]
    label: Vec<String>,
    /// Say what would be uploaded, and save nothing
    #[arg(long, short = 'n')]
    dry_run: bool,
    /// Read every file, whatever its timestamps say
    #[arg(long, short)]
    force: bool,
    /// Rely on what other hosts stored without checking it first
    #[arg(long)]
    no_verify_reuse: bool,
    /// Name each new or changed file on standard error
    #[arg(long, short)]
    verbose: bool,
    /// Print only warnings and errors
    #[arg(long, short, conflicts_with = "verbose")]
    quiet: bool,
    /// How often uploads are published for other hosts to reuse; at most 10m [default: 30s]
    #[arg(long, value_name = "DURATION", value_parser = values::interval)]
    checkpoint_interval: Option<Duration>,
    /// Send no more than this each second, parity included
    #[arg(long, value_name = "BYTES_A_SECOND", value_parser = values::limit)]
    limit_upload: Option<u64>,
    /// Read no more than this each second, to leave the disk to the host's own programs
    #[arg(long, value_name = "BYTES_A_SECOND", value_parser = values::limit)]
    limit_read: Option<u64>,
    #[command(flatten)]
    host: HostOptions,
}

impl CommonOptions {
    /// `others` has the options that only some inputs take.
    pub fn into_job(self, input: Input, others: Options) -> Job {
        let mut options = Options {
            stop_at: self.stop_at,
            accept_loss: self.accept_loss,
            allow_empty: self.allow_empty,
            tags: self.tag,
            labels: self.label,
            dry_run: self.dry_run,
            force: self.force,
            no_verify_reuse: self.no_verify_reuse,
            verbosity: match (self.quiet, self.verbose) {
                (true, _) => Verbosity::Quiet,
                (_, true) => Verbosity::Verbose,
                _ => Verbosity::Normal,
            },
            checkpoint_interval: self.checkpoint_interval,
            limit_upload: self.limit_upload,
            limit_read: self.limit_read,
            ..others
        };
        self.host.fill_in(&mut options);
        Job::new(self.job, input, options)
    }
}

// These describe the host rather than a job, so `cairn run` has them too.
#[derive(clap::Args)]
#[group(skip)]
pub struct HostOptions {
    /// Which of the host's machines this is. Set it where the host name changes, as in a container
    #[arg(long, value_name = "NAME", env = "CAIRN_MACHINE", value_parser = units::parse_name)]
    machine: Option<String>,
    /// Share small files between hosts even if a folder above them is closed. Any host can then test guesses at them
    #[arg(long, env = "CAIRN_SHARE_CLOSED_FOLDERS", value_parser = clap::builder::BoolishValueParser::new())]
    share_closed_folders: bool,
    /// Room in the cache for the signatures by which large files are patched; 0 makes no patches [default: a tenth of the free space]
    #[arg(long, value_name = "BYTES", env = "CAIRN_BASE_CACHE", value_parser = units::parse_bytes)]
    base_cache: Option<u64>,
}

impl HostOptions {
    /// A job's own options come first.
    pub fn fill_in(&self, options: &mut Options) {
        options.machine = options.machine.take().or_else(|| self.machine.clone());
        options.share_closed_folders |= self.share_closed_folders;
        options.base_cache = options.base_cache.or(self.base_cache);
    }
}
