//! `cairn run`: the jobs of a file, one after another.

use std::{
    io::{self, IsTerminal},
    path::PathBuf,
};

use cairn_core::{Result, ensure};
use cairn_jobs::{
    FileOfJobs, Job, Listener, Night, NightReport, Notice, Options, Runner, Timetable, Verdict, file,
};
use cairn_source::seal;

use super::backup::{Console, HostOptions, signalled};
use crate::{context::Context, exit::Exit, logging, output};

#[derive(clap::Args)]
pub struct Args {
    /// The jobs to run [default: all, in the file's order]
    #[arg(value_name = "JOB")]
    names: Vec<String>,
    /// The file of jobs
    #[arg(long, value_name = "FILE", default_value = "/etc/cairn/jobs.toml")]
    jobs: PathBuf,
    /// Look for mistakes in the file, and for commands whose failure could hide, and run nothing
    #[arg(long)]
    check: bool,
    /// Pay no heed to the jobs' `hours` and `stop_at`
    #[arg(long)]
    now: bool,
    /// Run only the jobs without `every`
    #[arg(long, conflicts_with_all = ["check", "clean"])]
    nightly: bool,
    /// Run only the jobs with `every` whose turn has come
    #[arg(long, conflicts_with_all = ["check", "clean", "nightly", "now", "tries"])]
    due: bool,
    /// Only release the guests, and remove the snapshots of volumes, that a killed run has left. Every run begins with that
    #[arg(long, conflicts_with_all = ["names", "check"])]
    clean: bool,
    /// After a restart with seals, compare all the jobs' files with their last snapshots, and save nothing
    #[arg(long, conflicts_with_all = ["names", "check", "clean", "now", "nightly", "due", "tries"])]
    confirm_seals: bool,
    /// Note there which jobs are saved, and pass over those when run again
    #[arg(long, value_name = "FILE")]
    tries: Option<PathBuf>,
    /// Where snapshots of volumes are noted and mounted, and the last runs of jobs with `every`
    #[arg(long, value_name = "DIR", env = "CAIRN_STATE_DIR", default_value = "/var/lib/cairn-jobs")]
    state_dir: PathBuf,
    #[command(flatten)]
    host: HostOptions,
}

impl Args {
    /// A run that can't end would keep its jobs' locks, and its unit, from every later night.
    pub fn needs_supervisor(&self) -> bool {
        !self.check && !self.clean
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let console = Console::new(context);
    // Without it, a FUSE server that freezes during one job could keep all later commands from starting.
    // It must leave a task for the probe of a share, or for a command.
    if cairn_env::limits::Limits::read(2).spare_threads >= 2
        && let Err(error) = cairn_sys::launcher::start()
    {
        tracing::debug!(%error, "going on without a launcher");
    }
    let clean = || {
        [
            cairn_guests::remove_leftovers(&context.cache_dir()),
            cairn_volumes::remove_leftovers(&args.state_dir),
        ]
        .concat()
    };
    let leftovers = if args.check || args.confirm_seals { Vec::new() } else { clean() };
    let is_clean = leftovers.is_empty();
    leftovers.into_iter().for_each(|cause| console.hear(Notice::Trouble(cause)));
    if args.clean {
        return Ok(if is_clean { Exit::Complete } else { Exit::Failed });
    }
    let (runner, mut options) = (console.runner(context), Options::default());
    args.host.fill_in(&mut options);
    let file = FileOfJobs::new(&args.jobs, [args.state_dir.clone(), context.cache_dir()], options);
    // Whoever sits at a terminal sees what wasn't run.
    let is_unattended = !io::stdin().is_terminal();
    let jobs = match if args.check { file::check(&args.jobs) } else { file::read(&args.jobs) } {
        Ok(jobs) => jobs,
        Err(cause) => {
            logging::report_failure(&cause);
            // The timer for `--due` also runs on hosts that make their backups in another way.
            if is_unattended && !args.check && !args.confirm_seals && (!args.due || args.jobs.exists()) {
                file.note_unread(&runner, &cause).await;
            }
            return Ok(Exit::WrongUsage);
        }
    };
    let Ok(jobs) = chosen_jobs(jobs, &args).inspect_err(logging::report_failure) else {
        return Ok(Exit::WrongUsage);
    };
    if args.check {
        return report_check(&jobs, &console, context);
    }
    if args.confirm_seals {
        return confirm_seals(&runner, &jobs).await;
    }
    let timetable = args.due.then(|| runner.keys().map(|keys| Timetable::read(&args.state_dir, &keys)));
    let night = Night {
        jobs,
        timetable: timetable.transpose()?,
        state_dir: &args.state_dir,
        tries: args.tries.as_deref(),
        ignores_hours: args.now,
        reports_skipped_jobs: is_unattended,
    };
    let NightReport { outcomes, verdict } = night.run(&runner, signalled()).await?;
    file.note_read(&runner).await;
    let printed = console.printed().and(context.print(&outcomes, String::new));
    match verdict {
        Verdict::Saved if is_clean => printed.map(|()| Exit::Complete),
        // A volume's snapshot that stays may fill its pool, or be mounted in the volume's place.
        Verdict::Saved | Verdict::Incomplete => printed.map(|()| Exit::Incomplete),
        Verdict::TryAgain => Ok(Exit::Failed),
        Verdict::GivenUp => Ok(Exit::OutOfTime),
    }
}

async fn confirm_seals(runner: &Runner<'_>, jobs: &[Job]) -> Result<Exit> {
    if !seal::awaits_comparison() {
        output::note("no seal awaits a comparison");
    } else if runner.compare(jobs, signalled()).await? {
        seal::confirm()?;
    } else {
        seal::withdraw()?;
        output::note(
            "a file differs from its snapshot or can't be compared, so the next backup reads every file",
        );
        return Ok(Exit::Incomplete);
    }
    Ok(Exit::Complete)
}

fn chosen_jobs(mut jobs: Vec<Job>, args: &Args) -> Result<Vec<Job>> {
    let known = Vec::from_iter(jobs.iter().map(Job::label));
    for name in &args.names {
        ensure!(
            known.contains(&&**name),
            Invalid,
            "{:?} has no job {name:?}, only {}",
            args.jobs,
            known.join(", ")
        );
    }
    jobs.retain(|job| args.names.is_empty() || args.names.iter().any(|name| name == job.label()));
    jobs.retain(|job| !args.nightly || job.every.is_none());
    jobs.iter_mut().for_each(|job| args.host.fill_in(&mut job.options));
    Ok(jobs)
}

/// It exits as the night's run would at best.
fn report_check(jobs: &[Job], console: &Console, context: &Context) -> Result<Exit> {
    let mut sound = Vec::new();
    for job in jobs {
        let doubts = job.doubts();
        sound.extend(doubts.is_empty().then(|| job.label()));
        doubts.into_iter().for_each(|line| console.hear(Notice::Doubt { job: job.label().into(), line }));
    }
    let text = || {
        if sound.is_empty() { String::new() } else { format!("no mistake found in: {}", sound.join(", ")) }
    };
    context.print(&Vec::from_iter(jobs.iter().map(Job::label)), text)?;
    Ok(if sound.len() == jobs.len() { Exit::Complete } else { Exit::Incomplete })
}
