//! `cairn restore`

use std::{
    path::{Component, Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cairn_api::restore::{self, Overwrite, Ownership, Progress, Request, Restored, Watcher};
use cairn_core::Result;
use cairn_snapshot::read::SnapshotPath;

use super::diff;
use crate::{
    context::Context,
    exit::Exit,
    node::process::stop_signal,
    output,
    progress::{Meter, Shown},
    snapshot_choice::{Whose, path_parser},
    units,
};

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// /a/b is recreated as TARGET/a/b. Files of the same names are replaced, and others stay
    target: PathBuf,
    /// Restore only this file or folder. May be repeated
    #[arg(long, value_parser = path_parser())]
    path: Vec<SnapshotPath>,
    /// Leave out what matches this pattern, as a backup would. May be repeated
    #[arg(long, value_name = "PATTERN")]
    exclude: Vec<String>,
    /// Read exclude patterns from a file, one a line
    #[arg(long, value_name = "FILE")]
    exclude_file: Vec<PathBuf>,
    /// Restore only what lies in this folder, and put that straight into TARGET
    #[arg(long, value_name = "FOLDER", value_parser = path_parser())]
    strip_prefix: Option<SnapshotPath>,
    /// Which existing files to replace
    #[arg(long, value_name = "WHICH", default_value = "if-changed")]
    overwrite: Which,
    /// Remove from the restored folders what the snapshot lacks. Try it with --dry-run first
    #[arg(long)]
    delete: bool,
    /// Replace and delete files even if some of the snapshot is damaged or was saved with flaws. One of them may be the last sound copy
    #[arg(long)]
    despite_damage: bool,
    /// Change nothing, and list the target's paths that would be added (+), removed (-), or changed in content (M), type (T) or attributes (U)
    #[arg(short = 'n', long)]
    dry_run: bool,
    /// Give the files of one user, and of that user's own group, to another, also in ACLs. Names or numbers. May be repeated
    #[arg(long, value_name = "OLD:NEW", value_parser = parse_pair)]
    map_owner: Vec<(String, String)>,
    /// The same for a group alone. It overrides --map-owner
    #[arg(long, value_name = "OLD:NEW", value_parser = parse_pair)]
    map_group: Vec<(String, String)>,
    /// Give users and groups the numbers that their names have on this machine
    #[arg(long)]
    owners_by_name: bool,
    /// A folder with the old machine's `passwd` and `group` [default: the snapshot's /etc]
    #[arg(long, value_name = "FOLDER")]
    old_names: Option<PathBuf>,
    /// Don't wait for the disk. A power cut soon afterwards may then leave files empty
    #[arg(long)]
    no_sync: bool,
    /// Show no progress
    #[arg(short, long)]
    quiet: bool,
    #[command(flatten)]
    whose: Whose,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Which {
    /// Those whose bytes or attributes differ
    IfChanged,
    /// Those that are older than the snapshot's
    IfNewer,
    Never,
    /// All, without reading them, and even if a program has them open
    Always,
}

fn parse_pair(text: &str) -> Result<(String, String), &'static str> {
    let is_account = |word: &str| !word.is_empty() && !word.contains(':');
    let pair = text.split_once(':').filter(|(old, new)| is_account(old) && is_account(new));
    pair.map(|(old, new)| (old.into(), new.into())).ok_or("give two names or numbers, as in 1001:2002")
}

impl Args {
    fn into_request(self) -> Request {
        let Self { map_owner, map_group, owners_by_name, old_names, .. } = self;
        Request {
            which: self.whose.which(self.snapshot),
            target: self.target,
            paths: self.path,
            adds_logs: true,
            strip_prefix: self.strip_prefix,
            excludes: self.exclude,
            exclude_files: self.exclude_file,
            overwrite: match self.overwrite {
                Which::IfChanged => Overwrite::IfChanged,
                Which::IfNewer => Overwrite::IfNewer,
                Which::Never => Overwrite::Never,
                Which::Always => Overwrite::Always,
            },
            ownership: Ownership { map_owner, map_group, owners_by_name, old_names },
            delete: self.delete,
            despite_damage: self.despite_damage,
            dry_run: self.dry_run,
            no_sync: self.no_sync,
            guard: None,
            refuses_links: false,
        }
    }
}

/// Shows the progress line until it is dropped, and stops the restore at a signal.
pub(super) struct Terminal<'a> {
    context: &'a Context,
    meter: Meter,
    _shown: Option<Shown>,
}

impl<'a> Terminal<'a> {
    pub fn new(context: &'a Context, meter: Meter) -> Self {
        Self { context, meter, _shown: None }
    }
}

impl Watcher for Terminal<'_> {
    fn begin(&mut self, progress: Arc<Progress>, total_bytes: Option<u64>) -> Result<()> {
        let done = move || (format!("{} files", progress.files.load(Relaxed)), progress.bytes.load(Relaxed));
        self._shown = self.meter.show(self.context.ledger()?.env(), done);
        total_bytes.into_iter().for_each(|bytes| self.meter.set_total(bytes));
        Ok(())
    }

    fn until_cancelled(&mut self) -> Result<impl Future<Output = ()> + Send> {
        stop_signal()
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let (meter, request) = (Meter::new(args.quiet || args.dry_run), args.into_request());
    let terminal = Terminal::new(context, meter.clone());
    let call = context.heard_by(move |notice| meter.note(&notice.to_string()));
    let mut restored = restore::restore(&call, &request, terminal).await?;
    if let Some(changes) = &mut restored.changes {
        let top = absolute(&request.target)?;
        let stripped = request.strip_prefix.as_ref().map_or(0, |prefix| prefix.components().count());
        for change in changes {
            change.path =
                change.path.components().skip(stripped).fold(top.clone(), |above, name| above.join(name));
        }
    }
    context.print(&restored, || text(&restored, &request.target))?;
    if let failed @ 1.. = restored.failed {
        output::note(&format!(
            "the restore is incomplete: the {failed} named above couldn't be restored in full"
        ));
        return Ok(Exit::Failed);
    }
    Ok(Exit::Complete)
}

/// The target need not exist.
fn absolute(target: &Path) -> Result<SnapshotPath> {
    let mut path = PathBuf::new();
    for component in std::path::absolute(target)?.components() {
        if component == Component::ParentDir {
            path = path.canonicalize().unwrap_or(path);
            path.pop();
        } else {
            path.push(component);
        }
    }
    SnapshotPath::parse(path.as_os_str().as_encoded_bytes())
}

fn text(restored: &Restored, target: &Path) -> String {
    let Restored { snapshot, files, bytes, unchanged, skipped, deleted, .. } = *restored;
    if let Some(changes) = &restored.changes {
        return changes.iter().map(diff::line).collect();
    }
    let (size, target) = (units::bytes(bytes), output::path(target));
    let counts = [(unchanged, "were there already"), (skipped, "not overwritten"), (deleted, "deleted")];
    let more = counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("; {count} {what}"));
    format!("restored {files} files ({size}) of snapshot {snapshot} to {target}{}", String::from_iter(more))
}
