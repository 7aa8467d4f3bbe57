//! `cairn diff`

use cairn_api::diff::{self, Difference, Request};
use cairn_core::Result;
use cairn_snapshot::read::Change;

use crate::{context::Context, exit::Exit, snapshot_choice::Whose};

#[derive(clap::Args)]
#[command(after_help = "Marks: + added, - removed, M content changed, T type changed, U attributes changed")]
pub struct Args {
    /// An id, the start of one, or `latest`
    old: String,
    new: String,
    /// Also list changes of only the mode, owner, time or xattrs
    #[arg(long)]
    metadata: bool,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(Args { old, new, metadata, whose }: Args, context: &Context) -> Result<Exit> {
    let differences = diff::compare(context, &Request { old: whose.which(old), new, metadata }).await?;
    context.print(&differences, || differences.iter().map(line).collect())?;
    Ok(Exit::Complete)
}

pub fn line(Difference { path, change }: &Difference) -> String {
    let mark = match change {
        Change::Added => '+',
        Change::Removed => '-',
        Change::Content => 'M',
        Change::Type => 'T',
        Change::Attributes => 'U',
    };
    format!("{mark} {path}\n")
}
