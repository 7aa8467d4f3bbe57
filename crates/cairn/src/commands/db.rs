//! `cairn db`

use std::{io::Read, path::PathBuf};

use cairn_core::{Result, Timestamp, error, escape};
use cairn_databases::{
    State, Store,
    restore::{
        self, Errand, Request, Restored, RestoredDatabase, Series, Source, Target, record::UNDO_PERIOD,
    },
};
use serde::Serialize;

use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Subcommand)]
pub enum Args {
    /// List the saved servers with their databases and times, and the restores that can be undone
    List {
        #[command(flatten)]
        which: Which,
        #[command(flatten)]
        state: StateDir,
    },
    /// Bring back one database or a whole server, as of a backup or of any time in the log's window
    Restore(Box<RestoreArgs>),
    /// Put back what a restore has replaced
    Undo {
        /// As the restore printed it
        id: String,
        #[command(flatten)]
        state: StateDir,
    },
    /// Do one restore for `cairn serve`, which it reads from standard input
    #[command(hide = true)]
    Errand,
}

#[derive(clap::Args)]
pub struct StateDir {
    /// Where the jobs keep their notes, and restores theirs
    #[arg(long, value_name = "DIR", env = "CAIRN_STATE_DIR", default_value = "/var/lib/cairn-jobs")]
    state_dir: PathBuf,
}

#[derive(clap::Args)]
pub struct Which {
    /// The saved server: its socket, its port, or `mariadb` or `postgresql` [default: the only one that has the database]
    #[arg(long, value_name = "SERVER")]
    server: Option<String>,
    /// The machine that saved it [default: this one, or else the only one]
    #[arg(long, value_name = "NAME", env = "CAIRN_MACHINE")]
    machine: Option<String>,
    /// For the admin: the host that saved it
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// The database, as the backup calls it
    #[arg(required_unless_present = "all", conflicts_with = "all")]
    database: Option<String>,
    /// Restore every database, and the accounts or roles
    #[arg(long)]
    all: bool,
    /// Go back to just before this second, such as 14:06 or '2026-03-01 14:06', or to the `latest` of the log
    #[arg(long, value_name = "TIME", value_parser = parse_target)]
    to: Option<Target>,
    /// The backup, by the start of its id [default: the newest that has the database]
    #[arg(long, value_name = "ID")]
    snapshot: Option<String>,
    /// Restore it as a new database, and leave the live one as it is
    #[arg(long = "as", value_name = "NAME", conflicts_with = "all")]
    name: Option<String>,
    /// Load it into the server at this socket
    #[arg(long, value_name = "SOCKET")]
    into: Option<PathBuf>,
    /// With --all: make this new data folder, and change no server
    #[arg(long, value_name = "DIR", conflicts_with_all = ["database", "into"])]
    folder: Option<PathBuf>,
    /// Where the copies wait until they are loaded [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
    #[command(flatten)]
    which: Which,
    #[command(flatten)]
    state: StateDir,
}

fn parse_target(text: &str) -> Result<Target, String> {
    let is_time_of_day = text.parse::<jiff::civil::Time>().is_ok() && text.len() <= "14:06:00".len();
    match text {
        "latest" => Ok(Target::Latest),
        _ if is_time_of_day => {
            units::parse_past_date(&format!("{} {text}", jiff::Zoned::now().date())).map(Target::Time)
        }
        _ => units::parse_past_date(text).map(Target::Time),
    }
}

impl Which {
    fn source(self, context: &Context) -> Result<Source> {
        let keys = context.credential()?.keyring().ok();
        let own_machines = Vec::from_iter(keys.map(|keys| cairn_series::this_machine(&keys)));
        Ok(Source {
            host: self.host,
            server: self.server,
            machine: self.machine,
            own_machines,
            ..Source::default()
        })
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let errand = match args {
        Args::List { which, state } => return list(which.source(context)?, state.state_dir, context).await,
        Args::Restore(args) => {
            let RestoreArgs { database, to, snapshot, name, into, folder, scratch, which, state, .. } = *args;
            let source = Source { snapshot, ..which.source(context)? };
            let state_dir = state.state_dir;
            Errand::Restore(
                Request {
                    source,
                    database,
                    to,
                    name,
                    into,
                    folder,
                    scratch,
                    state_dir,
                    user: None,
                    id: None,
                }
                .into(),
            )
        }
        Args::Undo { id, state } => {
            Errand::Undo { state_dir: state.state_dir, id, user: None, new_id: restore::new_id() }
        }
        Args::Errand => {
            let mut text = String::new();
            std::io::stdin().read_to_string(&mut text)?;
            let errand =
                serde_json::from_str(&text).map_err(|cause| error!(Invalid, "that is no errand: {cause}"))?;
            return output::print_json(&carry_out(errand, context).await).map(|()| Exit::Complete);
        }
    };
    let restored = carry_out(errand, context).await?;
    restored.notes.iter().for_each(|note| output::note(&format!("note: {}", escape(note))));
    restored
        .lacks
        .iter()
        .for_each(|lack| output::note(&format!("warning: the restore lacks {}", escape(lack))));
    context.print(&restored, || text(&restored))?;
    Ok(Exit::complete_if(restored.lacks.is_empty()))
}

async fn carry_out(errand: Errand, context: &Context) -> Result<Restored> {
    if let Errand::Restore(_) = errand {
        context.doubt_list_unless_current().await?;
    }
    let store = Store::new(context)?;
    context.ledger()?.env().blocking(move || errand.carry_out(&store)).await
}

fn text(Restored { id, snapshot, time, databases, .. }: &Restored) -> String {
    let line = |RestoredDatabase { name, kept_as }: &RestoredDatabase| match kept_as {
        Some(kept) => format!("  {}, whose former state is kept as {kept}\n", escape(name)),
        None => format!("  {}\n", escape(name)),
    };
    let start = match snapshot.as_ref().zip(time.as_ref()) {
        Some((snapshot, time)) => format!("restored to {time}, from snapshot {snapshot}"),
        None => "undone".into(),
    };
    let undo =
        id.as_ref().map(|id| format!("`cairn db undo {id}` undoes this, for {}", units::period(UNDO_PERIOD)));
    format!("{start}\n{}{}", String::from_iter(databases.iter().map(line)), undo.unwrap_or_default())
}

#[derive(Serialize)]
struct Listed {
    kind: String,
    server: PathBuf,
    machine: String,
    /// Oldest first.
    backups: Vec<Backup>,
    /// The first and last times of each stretch that `--to` can name.
    windows: Vec<[String; 2]>,
    /// Each with the newest backup that has it.
    databases: Vec<Database>,
    restores: Vec<Undoable>,
}

#[derive(Serialize)]
struct Backup {
    snapshot: String,
    time: String,
    incomplete: bool,
}

#[derive(Serialize)]
struct Database {
    name: String,
    bytes: u64,
    snapshot: String,
    time: String,
}

#[derive(Serialize)]
struct Undoable {
    id: String,
    time: String,
    databases: Vec<String>,
}

async fn list(source: Source, state_dir: PathBuf, context: &Context) -> Result<Exit> {
    context.doubt_list_unless_current().await?;
    let (store, show) =
        (Store::new(context)?, if context.json() { units::rfc3339 } else { units::local_time });
    let describe = move || -> Result<Vec<Listed>> {
        let states = if rustix::process::geteuid().is_root() { State::all(&state_dir)? } else { Vec::new() };
        Series::all(&store, &source)?.iter().map(|series| listed(series, &store, &states, show)).collect()
    };
    let all = context.ledger()?.env().blocking(describe).await?;
    let lines = |Listed { kind, server, machine, backups, windows, databases, restores }: &Listed| {
        let mut text = format!(
            "{kind} at {} on {}: {} backups, the oldest of {}\n",
            server.display(),
            escape(machine),
            backups.len(),
            backups[0].time
        );
        text.extend(windows.iter().map(|[first, last]| format!("  any time from {first} to {last}\n")));
        text.extend(databases.iter().map(|it| {
            format!(
                "  {} ({}), last saved {} in {}\n",
                escape(&it.name),
                units::bytes(it.bytes),
                it.time,
                it.snapshot
            )
        }));
        text.extend(restores.iter().map(|it| {
            format!("  restore {} of {} can be undone: {}\n", it.id, it.time, escape(it.databases.join(", ")))
        }));
        text
    };
    context.print(&all, || {
        if all.is_empty() {
            "no job with `databases` has saved a server".into()
        } else {
            all.iter().map(lines).collect()
        }
    })?;
    Ok(Exit::Complete)
}

fn listed(series: &Series, store: &Store, states: &[State], show: fn(Timestamp) -> String) -> Result<Listed> {
    let (newest, mut databases, mut restores) =
        (series.newest(), std::collections::BTreeMap::new(), Vec::new());
    for base in &series.bases {
        let saved = |(name, &bytes): (&String, _)| {
            (
                name.clone(),
                Database { name: name.clone(), bytes, snapshot: base.id.to_string(), time: show(base.time) },
            )
        };
        databases.extend(base.databases.iter().map(saved));
    }
    for state in states.iter().filter(|state| state.socket == newest.socket) {
        let done = state.restores()?.into_iter().filter(|record| record.is_done);
        restores.extend(done.map(|it| Undoable {
            id: it.id,
            time: show(it.time),
            databases: it.swaps.into_iter().map(|it| it.name).collect(),
        }));
    }
    let backup = |base: &cairn_databases::Saved| Backup {
        snapshot: base.id.to_string(),
        time: show(base.time),
        incomplete: base.is_flawed || base.is_damaged,
    };
    Ok(Listed {
        kind: newest.kind.to_string(),
        server: newest.socket.clone(),
        machine: newest.machine.clone(),
        backups: series.bases.iter().map(backup).collect(),
        windows: series.windows(store)?.into_iter().map(|ends| ends.map(show)).collect(),
        databases: databases.into_values().collect(),
        restores,
    })
}
