//! `cairn order`

use std::{path::PathBuf, time::Duration};

use cairn_api::orders::{
    self, Given, HostsPart, Listed, OrderKind, Pick, Planned, Request, Settings, State, Taken,
};
use cairn_core::{Result, Timestamp};
use cairn_jobs::file;

use super::backup::{Console, HostOptions, signalled};
use crate::{context::Context, exit::Exit, host_list, output, progress::Meter, units};

const POLL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Have each host save a job's files, and then restore them in place
    Restore {
        #[command(flatten)]
        common: Common,
        #[command(flatten)]
        options: RestoreOptions,
    },
    /// Have each host run a job now, whatever its hours
    Run(Common),
    /// Have each host test a restore of a job's newest snapshot
    Test(Common),
    /// Have each host accept the losses that a job has recorded so far, and run it
    AcceptLoss {
        #[command(flatten)]
        common: Common,
        /// Accept only the losses at or below this path. May be repeated
        #[arg(long)]
        path: Vec<String>,
    },
    /// Show each order's progress, or with an id each host's
    List { id: Option<String> },
    /// End an order. Hosts that are at work stop within ten seconds
    Cancel { id: String },
    /// On a host: carry out the orders that wait for it. The packaged timer does this
    Take(Take),
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("whom").required(true).args(["hosts", "host"]))]
pub struct Common {
    /// A file with one host a line, the most urgent first, or - for standard input
    #[arg(long, value_name = "FILE")]
    hosts: Option<PathBuf>,
    /// One host. May be repeated
    #[arg(long, value_name = "NAME")]
    host: Vec<String>,
    /// The job's name in the hosts' files of jobs
    #[arg(long, value_name = "NAME", value_parser = units::parse_name)]
    job: String,
    /// How many hosts may work at once [default: four for each node that is up]
    #[arg(long, value_name = "COUNT")]
    at_once: Option<u32>,
    /// Let no host begin later than this, at most 7d
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = units::parse_duration)]
    valid_for: Duration,
    /// Show each host's snapshot, and order nothing
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Wait until the order is over, and exit 0 only if every host has done it
    #[arg(long, conflicts_with = "dry_run")]
    wait: bool,
}

#[derive(clap::Args, Default)]
pub struct RestoreOptions {
    /// Restore the last snapshot from before the job's loss [default: the newest, if it is complete]
    #[arg(long, conflicts_with = "at")]
    before_loss: bool,
    /// Restore the newest snapshot from this time or earlier
    #[arg(long, value_name = "DATE", value_parser = units::parse_last_moment)]
    at: Option<Timestamp>,
    /// Restore only this file or folder of the job. May be repeated
    #[arg(long)]
    path: Vec<String>,
    /// Remove what the snapshot lacks, such as encrypted copies
    #[arg(long)]
    delete: bool,
    /// Don't save what is there first
    #[arg(long)]
    no_save: bool,
    /// With `always`, replace even the files that a program has open
    #[arg(long, value_name = "WHICH", value_parser = ["if-changed", "always"])]
    overwrite: Option<String>,
}

#[derive(clap::Args)]
pub struct Take {
    /// The file of jobs
    #[arg(long, value_name = "FILE", default_value = "/etc/cairn/jobs.toml")]
    jobs: PathBuf,
    /// Where the record of orders is kept. It must be that of `cairn run`
    #[arg(long, value_name = "DIR", env = "CAIRN_STATE_DIR", default_value = "/var/lib/cairn-jobs")]
    state_dir: PathBuf,
    #[command(flatten)]
    host: HostOptions,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let plain = RestoreOptions::default();
    match args {
        Args::Restore { common, options } => give(OrderKind::Restore, common, options, context).await,
        Args::Run(common) => give(OrderKind::Run, common, plain, context).await,
        Args::Test(common) => give(OrderKind::Test, common, plain, context).await,
        Args::AcceptLoss { common, path } => {
            give(OrderKind::AcceptLoss, common, RestoreOptions { path, ..plain }, context).await
        }
        Args::List { id } => {
            let id = id.as_deref().map(orders::parse_id).transpose()?;
            print(context, &orders::list(context, id).await?, id.is_some()).map(|()| Exit::Complete)
        }
        Args::Cancel { id } => print(context, &orders::cancel(context, orders::parse_id(&id)?).await?, false)
            .map(|()| Exit::Complete),
        Args::Take(args) => take(args, context).await,
    }
}

async fn give(kind: OrderKind, common: Common, options: RestoreOptions, context: &Context) -> Result<Exit> {
    let request = Request {
        kind,
        hosts: common.hosts.map_or(Ok(common.host), |file| host_list::read(&file))?,
        job: common.job,
        paths: options.path,
        pick: if options.before_loss { Pick::BeforeLoss } else { options.at.map_or(Pick::Latest, Pick::At) },
        delete: options.delete,
        no_save: options.no_save,
        overwrite_open_files: options.overwrite.is_some_and(|which| which == "always"),
        at_once: common.at_once,
        valid_for: common.valid_for,
        dry_run: common.dry_run,
    };
    let given = orders::give(context, &request).await?;
    for left_out in &given.left_out {
        output::note(&format!("warning: {} is left out, since {}", left_out.host, left_out.reason));
    }
    let exit = Exit::complete_if(given.left_out.is_empty());
    let Some(id) = given.order.as_deref().filter(|_| common.wait) else {
        return context.print(&given, || describe(&given)).map(|()| exit);
    };
    output::note(&format!("order {id} is given, and stands even if you stop waiting"));
    let (meter, mut shown) = (Meter::new(true), String::new());
    loop {
        let listed = orders::list(context, Some(orders::parse_id(id)?)).await?;
        if listed.iter().all(|order| order.state != State::Open) {
            print(context, &listed, true)?;
            return Ok(if listed.iter().all(|order| order.state == State::Done) {
                exit
            } else {
                Exit::Failed
            });
        }
        let counts = String::from_iter(listed.iter().map(Listed::counts));
        if counts != std::mem::replace(&mut shown, counts.clone()) {
            meter.note(&counts);
        }
        tokio::time::sleep(POLL * (1 + given.hosts.len() as u32 / 500)).await;
    }
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("-".into(), |value| output::escape(value.to_string()))
}

fn describe(given: &Given) -> String {
    let row = |it: &Planned| {
        let (size, note) =
            (it.snapshot.map(|_| units::bytes(it.bytes)), if it.incomplete { "incomplete" } else { "" });
        [
            it.host.clone(),
            or_dash(it.snapshot),
            or_dash(it.time.map(units::local_time)),
            or_dash(size),
            note.into(),
        ]
    };
    let (count, at_once, expires) = (given.hosts.len(), given.at_once, units::local_time(given.expires));
    output::table(["HOST", "SNAPSHOT", "TIME", "SIZE", "NOTE"], given.hosts.iter().map(row))
        + &match &given.order {
            Some(id) => format!(
                "order {id} is given to {count} hosts, {at_once} at once, until {expires}; see `cairn order list {id}`"
            ),
            None => format!("dry run, nothing is ordered: {count} hosts, {at_once} at once"),
        }
}

fn print(context: &Context, orders: &[Listed], names_hosts: bool) -> Result<()> {
    let row = |it: &Listed| {
        let left = it.seconds_left.map(|seconds| super::status::rounded(seconds).to_string());
        let (given, progress) = (units::local_time(it.placed), format!("{}%", it.percent));
        [
            it.id.clone(),
            it.kind.into(),
            or_dash(it.job.as_ref()),
            output::escape(&it.by),
            given,
            it.state.name().into(),
            progress,
            or_dash(left),
            it.counts(),
        ]
    };
    let hosts_row = |it: &HostsPart| {
        let total =
            if it.bytes_total > 0 { format!(" of {}", units::bytes(it.bytes_total)) } else { String::new() };
        let (done, reason) =
            (units::bytes(it.bytes) + &total, output::escape(it.reason.as_deref().unwrap_or_default()));
        [
            output::escape(&it.host),
            it.state.name().into(),
            or_dash(it.snapshot),
            done,
            or_dash(it.saved),
            reason,
        ]
    };
    context.print(&orders, || {
        let table = output::table(
            ["ORDER", "KIND", "JOB", "BY", "GIVEN", "STATE", "DONE", "LEFT", "HOSTS"],
            orders.iter().map(row),
        );
        let hosts = orders.iter().flat_map(|order| &order.hosts).map(hosts_row);
        match names_hosts {
            true => {
                table
                    + "\n"
                    + &output::table(["HOST", "STATE", "SNAPSHOT", "RESTORED", "SAVED", "REASON"], hosts)
            }
            false => table,
        }
    })
}

async fn take(args: Take, context: &Context) -> Result<Exit> {
    let console = Console::new(context);
    let read = || {
        let mut jobs = file::read(&args.jobs)?;
        jobs.iter_mut().for_each(|job| args.host.fill_in(&mut job.options));
        Ok((jobs, file::allowed_orders(&args.jobs)?))
    };
    let (settings, mut taken) =
        (Settings { allowed: read(), file: args.jobs, state_dir: args.state_dir }, Vec::new());
    let ended =
        orders::take(context, &console.runner(context), &settings, signalled(), |it| taken.push(it)).await;
    let line = |Taken { order, kind, result, reason, .. }: &Taken| {
        let reason =
            reason.as_ref().map(|reason| format!(": {}", output::escape(reason))).unwrap_or_default();
        format!("order {order} ({kind}): {result}{reason}\n")
    };
    context.print(&taken, || taken.iter().filter(|it| !it.is_trouble).map(line).collect()).and(ended)?;
    let troubles = Vec::from_iter(taken.iter().filter(|it| it.is_trouble).map(line));
    cairn_core::ensure!(troubles.is_empty(), Io, "{}", troubles.concat().trim_end().replace('\n', "; "));
    Ok(Exit::Complete)
}
