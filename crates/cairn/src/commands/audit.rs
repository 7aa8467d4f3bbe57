//! `cairn audit`

use std::time::Duration;

use cairn_api::audit::{self, ActorKind, Listed, Request};
use cairn_core::Result;

use crate::{context::Context, exit::Exit, output, units};

/// The text names this many of an event's snapshots or hosts. `--json` names them all.
const NAMES_SHOWN: usize = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Only what this operator or host did. `admin` and `cluster` are names too
    #[arg(long, value_name = "NAME")]
    by: Option<String>,
    /// Only what was done with this host or its snapshots
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Only what was done in this long before now
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    since: Option<Duration>,
}

pub async fn run(Args { by, host, since }: Args, context: &Context) -> Result<Exit> {
    let events = audit::list(context, &Request { by, host, since }).await?;
    context.print(&events, || {
        output::table(["TIME", "BY", "ACTION", "HOST", "DETAILS"], events.iter().map(row))
    })?;
    Ok(Exit::Complete)
}

fn row(Listed { time, by, kind, action, host, details }: &Listed) -> [String; 5] {
    let most = if action == "serve" { details.len() } else { NAMES_SHOWN };
    let mut shown = details[..details.len().min(most)].join(" ");
    if details.len() > most {
        shown += &format!(" and {} more", details.len() - most);
    }
    let by = match kind {
        ActorKind::Admin | ActorKind::Cluster => by.clone(),
        ActorKind::Host => format!("host {by}"),
        ActorKind::Operator => format!("operator {by}"),
    };
    let host = host.as_deref().unwrap_or("-");
    [
        units::local_time(*time),
        output::escape(by),
        action.clone(),
        output::escape(host),
        output::escape(shown),
    ]
}
