//! `cairn code`

use cairn_core::{Code, Result};
use cairn_ledger::Command;
use serde_json::json;

use crate::{Exit, context::Context};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the code, and whether old data is still following it (the default)
    Show,
    /// Store new data under this code. Old data follows in the background
    Set {
        /// Data shards and parity shards, such as 8+3. Any M nodes may then be lost
        #[arg(value_name = "K+M")]
        code: Code,
    },
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let ledger = context.ledger()?;
    if let Some(Action::Set { code }) = args.action {
        ledger.submit(Command::SetCode(code)).await?;
    }
    let map = ledger.refresh_map().await?;
    let (code, is_recoding) = (map.settings.code, map.is_recoding);
    let note = if is_recoding { "; old data is following, see `cairn status`" } else { "" };
    let value = json!({ "code": code.to_string(), "recoding": is_recoding });
    context.print(&value, || format!("The code is {code}{note}\n"))?;
    Ok(Exit::Complete)
}
