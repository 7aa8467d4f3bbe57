use cairn_core::Result;
use cairn_files::read::{Change, Difference, diff};
use serde_json::json;

use crate::{Exit, context::Context, snapshot_choice::Whose};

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

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let whose = &args.whose;
    let mut differences = whose
        .read(context, &args.old, async |old| {
            whose.read(context, &args.new, async |new| diff(&old.tree, &new.tree).await).await
        })
        .await?;
    differences.retain(|difference| args.metadata || difference.change != Change::Attributes);
    let value = |Difference { path, change }: &Difference| json!({ "path": path.to_lossy(), "change": names(*change).1 });
    let line = |Difference { path, change }: &Difference| format!("{} {path}\n", names(*change).0);
    let values: Vec<_> = if context.json() { differences.iter().map(value).collect() } else { Vec::new() };
    context.print(&values, || differences.iter().map(line).collect())?;
    Ok(Exit::Complete)
}

fn names(change: Change) -> (char, &'static str) {
    match change {
        Change::Added => ('+', "added"),
        Change::Removed => ('-', "removed"),
        Change::Content => ('M', "content"),
        Change::Type => ('T', "type"),
        Change::Attributes => ('U', "attributes"),
    }
}
