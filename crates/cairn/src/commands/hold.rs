//! `cairn hold`

use cairn_core::{Result, ensure};
use cairn_ledger::{Command, Hosts, NamedHold, keeping::GetRetention, queries::ListHosts};
use cairn_restore::read::Choice;
use serde_json::json;

use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Keep snapshots from being forgotten or expired. For a known name, add to that hold
    #[command(group = clap::ArgGroup::new("what").required(true).multiple(true).args(["ids", "host"]))]
    Add {
        /// What to call the hold, such as the number of a case
        #[arg(value_parser = units::parse_name)]
        name: String,
        #[arg(value_name = "ID")]
        ids: Vec<String>,
        /// All snapshots of this host: also its later ones, and those that were forgotten and are still stored
        #[arg(long, value_name = "NAME")]
        host: Option<String>,
    },
    /// List the holds
    List,
    /// End a hold (admin only). Its snapshots expire at the next round, unless a rule keeps them
    Release { name: String },
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let ledger = context.ledger_of_third_level().await?;
    match args {
        Args::Add { name, ids, host } => {
            let mut snapshots = Vec::new();
            for id in ids {
                let choice: Choice = id.parse()?;
                ensure!(choice != Choice::Latest, Invalid, "give an id from `cairn snapshots`");
                snapshots.push(choice.find(&ledger, None).await?);
            }
            ledger.submit(Command::AddHold { name, host, snapshots }).await?;
        }
        Args::Release { name } => {
            let is_known = ledger.ask(GetRetention).await?.holds.0.contains_key(&name);
            ensure!(is_known, NoSuchHold, "no hold is called {name:?}; see `cairn hold list`");
            ledger.submit(Command::ReleaseHold(name)).await?;
        }
        Args::List => {}
    }
    let (holds, hosts) = (ledger.ask(GetRetention).await?.holds.0, ledger.ask(ListHosts).await?);
    let name_of = |id| hosts.iter().find(|host| host.id == id).map_or(Hosts::ADMIN, |host| &host.name);
    let hosts_of = |hold: &NamedHold| Vec::from_iter(hold.hosts.iter().copied().map(name_of));
    let ids_of = |hold: &NamedHold| Vec::from_iter(hold.snapshots.iter().map(ToString::to_string));
    let value = |(name, hold): (&String, &NamedHold)| json!({ "name": name, "since": units::rfc3339(hold.since), "hosts": hosts_of(hold), "snapshots": ids_of(hold) });
    let row = |(name, hold): (&String, &NamedHold)| {
        [name.clone(), units::local_time(hold.since), hosts_of(hold).join(" "), ids_of(hold).join(" ")]
    };
    context.print(&Vec::from_iter(holds.iter().map(value)), || {
        output::table(["HOLD", "SINCE", "HOSTS", "SNAPSHOTS"], holds.iter().map(row))
    })?;
    Ok(Exit::Complete)
}
