use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering},
};

use cairn_core::Result;
use cairn_files::{
    read::SnapshotPath,
    restore::{Problem, Progress, restore},
};
use serde_json::json;

use crate::{
    Exit,
    context::Context,
    output,
    snapshot_choice::{Whose, path_parser},
    units,
};

/// Bounds the JSON result. Standard error names every problem.
const LISTED_PROBLEMS: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// /a/b is recreated as TARGET/a/b. Files of the same names are replaced, and others stay
    target: PathBuf,
    /// Restore only this file or folder. May be repeated
    #[arg(long, value_parser = path_parser())]
    path: Vec<SnapshotPath>,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let progress = Arc::new(Progress::default());
    let (mut listed, mut failed) = (Vec::new(), 0u64);
    let report = |Problem { path, error }| {
        output::note(&format!("{path}: {}", output::escape(&error.message)));
        failed += 1;
        if listed.len() < LISTED_PROBLEMS {
            listed.push(json!({ "path": path.to_lossy(), "error": error.message }));
        }
    };
    let id = args
        .whose
        .read(context, &args.snapshot, async |pinned| {
            restore(&pinned.tree, &args.path, &args.target, progress.clone(), report).await?;
            Ok(pinned.snapshot.id)
        })
        .await?;

    let (files, bytes) = (progress.files.load(Ordering::Relaxed), progress.bytes.load(Ordering::Relaxed));
    let value = json!({ "snapshot": id.to_string(), "files": files, "bytes": bytes, "failed": failed, "problems": listed });
    context.print(&value, || {
        let (size, target) = (units::bytes(bytes), output::path(&args.target));
        format!("restored {files} files ({size}) of snapshot {id} to {target}")
    })?;
    if failed > 0 {
        output::note(&format!(
            "the restore is incomplete: the {failed} named above couldn't be restored in full"
        ));
        return Ok(Exit::Failed);
    }
    Ok(Exit::Complete)
}
