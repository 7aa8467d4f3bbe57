//! `cairn level`

use cairn_api::level::{self, Change, NodeLevel, Shown};
use cairn_core::{Level, Result};

use crate::{context::Context, exit::Exit, output};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the level, and what each node supports (the default)
    Show,
    /// Keep the present level, so that nodes can still go back to the release before
    Hold,
    /// End a hold. The level then rises once every node supports a higher one
    Release,
    /// End a hold and raise the level now, without the nodes that are down. This can't be undone
    Raise {
        /// Don't wait for hosts either. Those that run an older release must be upgraded before their next backup
        #[arg(long)]
        clients: bool,
    },
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let shown = match args.action {
        None | Some(Action::Show) => level::show(context).await?,
        Some(Action::Hold) => level::change(context, Change::Hold).await?,
        Some(Action::Release) => level::change(context, Change::Release).await?,
        Some(Action::Raise { clients }) => level::change(context, Change::Raise { clients }).await?,
    };
    context.print(&shown, || text(&shown))?;
    Ok(Exit::complete_if(shown.is_complete))
}

fn text(Shown { level, client_level, held, nodes, old_hosts, .. }: &Shown) -> String {
    let rows = nodes.iter().map(|NodeLevel { name, supports, holds }| {
        let newest = supports.map_or("no answer".into(), |newest| newest.to_string());
        [name.clone(), newest, if *holds { "yes" } else { "no" }.into()]
    });
    let held = if *held { ", held until `cairn level release`" } else { "" };
    let table = output::table(["NODE", "SUPPORTS", "HOLDS"], rows);
    let names = Vec::from_iter(old_hosts.iter().cloned()).join(", ");
    let mut advice = String::new();
    if *level < Level::FLOOR {
        advice += "This release needs level 6. The store migrates itself once all nodes that run have this release.\n\
                   To keep it serving instead, put the earlier release back on each node that has this one, upgrade\n\
                   all nodes one release at a time to 0.6.0, and run `cairn level raise` first.\n\n";
    }
    if !old_hosts.is_empty() {
        advice += &format!(
            "These hosts haven't been seen with 0.6.0 or later, and upgraded nodes refuse older ones: {names}\n\
             Upgrade each and let it back up, or revoke it. `cairn level raise --clients` stops waiting for them.\n\n"
        );
    }
    format!("level    {level}{held}\nclients  {client_level}\n\n{advice}{table}")
}
