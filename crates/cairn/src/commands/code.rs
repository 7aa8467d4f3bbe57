//! `cairn code`

use cairn_api::code;
use cairn_core::{Code, Result};

use crate::{
    context::Context,
    exit::Exit,
    forecast::{self, Consent},
};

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
        #[command(flatten)]
        consent: Consent,
    },
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let shown = match args.action {
        None | Some(Action::Show) => code::show(context).await?,
        Some(Action::Set { code, consent }) => {
            let plan = code::plan(context, code).await?;
            consent.obtain(plan.sacrifice())?;
            if consent.dry_run { plan.preview(context).await? } else { plan.carry_out(context).await? }
        }
    };
    let note = if shown.recoding { "; old data is following, see `cairn status`" } else { "" };
    let plan = shown.plan.as_ref().map(forecast::text).unwrap_or_default();
    context.print(&shown, || format!("{plan}The code is {}{note}\n", shown.code))?;
    Ok(Exit::Complete)
}
