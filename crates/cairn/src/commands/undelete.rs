//! `cairn undelete`

use cairn_api::undelete::{self, InTrash, Request};
use cairn_core::Result;

use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("which").required(true).multiple(true).args(["ids", "list", "host"]))]
pub struct Args {
    /// The snapshots to bring back
    #[arg(value_name = "ID", conflicts_with = "list")]
    ids: Vec<String>,
    /// Only this host's. Without ids, that is all of them
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Show what can be brought back, and change nothing
    #[arg(long)]
    list: bool,
}

pub async fn run(Args { ids, host, list }: Args, context: &Context) -> Result<Exit> {
    if list {
        let trash = undelete::list(context, host.as_deref()).await?;
        let headings = ["ID", "TIME", "HOST", "FORGOTTEN", "LOCKED FOR"];
        context.print(&trash, || output::table(headings, trash.iter().map(row)))?;
    } else {
        let reply = undelete::undelete(context, Request { ids, host }).await?;
        let count = reply.undeleted.len();
        context.print(&reply, || {
            format!("brought back {count} snapshots; the policy may expire them again, see `cairn forget --policy -n`")
        })?;
    }
    Ok(Exit::Complete)
}

fn row(old: &InTrash) -> [String; 5] {
    let [time, forgotten] = [old.time, old.forgotten].map(units::local_time);
    let lock = if old.locked_for.is_zero() { "-".into() } else { units::period(old.locked_for) };
    [old.id.to_string(), time, output::escape(&old.host), forgotten, lock]
}
