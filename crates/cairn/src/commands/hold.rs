//! `cairn hold`

use cairn_api::holds::{self, Add, Hold};
use cairn_core::Result;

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
    let holds = match args {
        Args::Add { name, ids, host } => holds::add(context, Add { name, ids, host }).await?,
        Args::Release { name } => holds::release(context, name).await?,
        Args::List => holds::list(context).await?,
    };
    let row = |Hold { name, since, hosts, snapshots }: &Hold| {
        let ids = Vec::from_iter(snapshots.iter().map(ToString::to_string));
        [name.clone(), units::local_time(*since), hosts.join(" "), ids.join(" ")]
    };
    context
        .print(&holds, || output::table(["HOLD", "SINCE", "HOSTS", "SNAPSHOTS"], holds.iter().map(row)))?;
    Ok(Exit::Complete)
}
