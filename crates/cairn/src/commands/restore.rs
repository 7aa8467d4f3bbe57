use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_core::Result;
use cairn_restore::{
    read::{Pinned, SnapshotPath, View},
    restore::{Problem, Progress, Request, restore},
};
use serde_json::json;

use crate::{
    Exit,
    context::Context,
    node::process::stop_signal,
    output,
    progress::Meter,
    snapshot_choice::{Purpose, Whose, path_parser, shortcomings},
    units,
};

/// Bounds the JSON result. Standard error names every problem.
const LISTED_PROBLEMS: usize = 1000;
/// How long an interrupted restore may take to remove its drafts.
const WIND_DOWN: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// /a/b is recreated as TARGET/a/b. Files of the same names are replaced, and others stay
    target: PathBuf,
    /// Restore only this file or folder. May be repeated
    #[arg(long, value_parser = path_parser())]
    path: Vec<SnapshotPath>,
    /// Don't wait for the disk. A power cut soon afterwards may then leave files empty
    #[arg(long)]
    no_sync: bool,
    /// Show no progress
    #[arg(short, long)]
    quiet: bool,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let (progress, meter) = (Arc::new(Progress::default()), Meter::new(args.quiet));
    let (mut listed, mut failed) = (Vec::new(), 0u64);
    let report = |Problem { path, error }| {
        meter.note(&format!("{path}: {}", output::escape(&error.message)));
        failed += 1;
        if listed.len() < LISTED_PROBLEMS {
            listed.push(json!({ "path": path.to_json(), "error": error.message }));
        }
    };
    let restore_pinned = async |pinned: &Pinned| {
        let watched = progress.clone();
        let done = move || (format!("{} files", watched.files.load(Relaxed)), watched.bytes.load(Relaxed));
        let _shown = meter.show(&pinned.tree.env, done);
        let views = &pinned.spare_views(&args.path).await;
        for View { path, origin } in views {
            meter.note(&format!(
                "{path} is left empty: {origin} was mounted there, and is restored under that name"
            ));
        }
        if args.path.is_empty() && views.is_empty() {
            meter.set_total(pinned.details.bytes);
        }
        let backed_up = &pinned.paths();
        let request =
            Request { backed_up, chosen: &args.path, views, target: &args.target, syncs: !args.no_sync };
        let stop = stop_signal()?;
        let wind_down = async {
            stop.await;
            progress.interrupt();
            tokio::time::sleep(WIND_DOWN).await;
        };
        tokio::select! {
            restored = restore(&pinned.tree, request, progress.clone(), report) => restored?,
            () = wind_down => progress.ensure_wanted()?,
        }
        Ok((pinned.snapshot.id, shortcomings(pinned, &args.path).flaws))
    };
    let (id, flaws) =
        args.whose.read(context, &args.snapshot, Purpose::Restore(&args.path), restore_pinned).await?;

    let (files, bytes) = (progress.files.load(Relaxed), progress.bytes.load(Relaxed));
    let flaws: Vec<_> = flaws
        .iter()
        .map(|flaw| json!({ "path": cairn_core::exact_text(&flaw.path), "problem": flaw.problem }))
        .collect();
    let value = json!({ "snapshot": id.to_string(), "files": files, "bytes": bytes, "failed": failed, "problems": listed, "flaws": flaws });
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
