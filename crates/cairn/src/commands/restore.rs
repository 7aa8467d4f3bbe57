use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use cairn_core::{Context as _, ErrorKind, Result, ensure, error};
use cairn_env::OsDisk;
use cairn_format::tree::{Entry, Kind};
use cairn_restore::{
    read::{Difference, Pinned, SnapshotPath, View, write_file},
    restore::{
        Accounts, Notice, Overwrite, Owners, Problem, Progress, Request, Unsaved, leads_elsewhere, restore,
    },
};
use cairn_source::patterns::Patterns;
use serde_json::json;

use super::diff::names;
use crate::{
    context::Context,
    exit::Exit,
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
/// Far more than a million accounts take.
const MOST_ACCOUNT_BYTES: u64 = 128 << 20;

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
    /// Change nothing, and list what would be added (+), removed (-), or changed in content (M), type (T) or attributes (U)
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
    /// All, without reading them
    Always,
}

fn parse_pair(text: &str) -> Result<(String, String), &'static str> {
    let is_account = |word: &str| !word.is_empty() && !word.contains(':');
    let pair = text.split_once(':').filter(|(old, new)| is_account(old) && is_account(new));
    pair.map(|(old, new)| (old.into(), new.into())).ok_or("give two names or numbers, as in 1001:2002")
}

impl Args {
    /// The prefix, and the paths at or beneath it that are restored.
    fn paths(&self) -> (SnapshotPath, Vec<SnapshotPath>) {
        let prefix = self.strip_prefix.clone().unwrap_or_else(SnapshotPath::root);
        if let Some(outside) = self.path.iter().find(|path| !prefix.contains(path)) {
            crate::wrong_usage(&format!(
                "--path {outside} lies outside --strip-prefix {prefix}; give its full path"
            ));
        }
        let is_whole = self.path.is_empty() && prefix != SnapshotPath::root();
        (prefix.clone(), if is_whole { vec![prefix] } else { self.path.clone() })
    }

    async fn owners(&self, pinned: &Pinned) -> Result<Owners> {
        let names_old =
            self.map_owner.iter().chain(&self.map_group).any(|(old, _)| old.parse::<u32>().is_err());
        let mut accounts = Accounts::default();
        if self.owners_by_name || names_old {
            accounts = Accounts::parse(
                &self.old_file(pinned, "passwd").await?,
                &self.old_file(pinned, "group").await?,
            );
        } else if !self.map_owner.is_empty() {
            match self.old_file(pinned, "passwd").await {
                Err(error) if error.is(ErrorKind::NotFound) && self.old_names.is_none() => {}
                passwd => accounts = Accounts::parse(&passwd?, b""),
            }
        }
        let mut owners = if self.owners_by_name { Owners::by_name(&accounts)? } else { Owners::default() };
        self.map_owner.iter().try_for_each(|(old, new)| owners.map_account(old, new, &accounts))?;
        self.map_group.iter().try_for_each(|(old, new)| owners.map_group(old, new, &accounts))?;
        Ok(owners)
    }

    async fn old_file(&self, pinned: &Pinned, name: &str) -> Result<Vec<u8>> {
        if let Some(path) = self.old_names.as_ref().map(|folder| folder.join(name)) {
            return std::fs::read(&path).context(|| format!("can't read {}", output::path(&path)));
        }
        let (path, mut text) = (SnapshotPath::parse(format!("/etc/{name}").as_bytes())?, Vec::new());
        let is_there = matches!(pinned.tree.kind_at(&path).await?, Some(Kind::File(file)) if file.size() <= MOST_ACCOUNT_BYTES);
        let file: Option<Entry> = if is_there { pinned.tree.resolve(&path).await?.pop() } else { None };
        let file = file.ok_or_else(|| {
            error!(
                NoSuchPath,
                "this snapshot has no {path} to find the old owners in; give numbers, or pass --old-names"
            )
        })?;
        write_file(&pinned.tree, path.parent(), file, &mut text).await.map(|()| text)
    }
}

fn unsaved(pinned: &Pinned, chosen: &[SnapshotPath]) -> Result<Unsaved> {
    let unsaved = Unsaved::of(pinned, &shortcomings(pinned, &[]))?;
    for loss in shortcomings(pinned, chosen).losses {
        output::note(&format!(
            "nothing is deleted in {}, as the snapshot lacks much of it",
            output::escape(&loss.path)
        ));
    }
    Ok(unsaved)
}

/// Adds what lies behind each chosen symlink that the backup was given, takes a path below one for its real path, and
/// names what else such links leave out.
async fn behind_links(
    pinned: &Pinned,
    target: &Path,
    prefix: &SnapshotPath,
    chosen: &[SnapshotPath],
) -> Result<Vec<SnapshotPath>> {
    let (links, mut all) = (pinned.links(), chosen.to_vec());
    for path in &mut all {
        let is_link = links.iter().any(|(named, _)| named == path);
        if let Some(real) = path.behind(&links).filter(|real| !is_link && prefix.contains(real)) {
            if let Some((named, end)) = links.iter().filter(|(named, _)| named.contains(path)).max() {
                let comes_back = chosen.iter().any(|chosen| chosen.contains(named));
                ensure!(
                    comes_back
                        || !prefix.contains(named)
                        || !prefix.contains(end)
                        || !leads_elsewhere(target, prefix, named, end),
                    Invalid,
                    "{named} led to {end} when it was saved, and doesn't in the target. To restore {path} where it is now, \
                     make that the target, with --strip-prefix {real}; for its old place, use --path {real}"
                );
            }
            output::note(&format!("note: {path} lies behind a symlink, and is restored as {real}"));
            *path = real;
        }
    }
    let is_chosen = |path| chosen.is_empty() || chosen.iter().any(|chosen| chosen.contains(path));
    for (named, real) in links.iter().filter(|(named, real)| is_chosen(named) && !is_chosen(real)) {
        if chosen.contains(named) && prefix.contains(real) {
            all.push(real.clone());
        } else {
            output::note(&format!(
                "note: this leaves out the files behind {named}, which are saved as {real}"
            ));
        }
    }
    // Snapshots from before version 0.4.0 don't say where it led.
    let named = pinned.paths();
    for path in chosen.iter().filter(|path| links.is_empty() && named.contains(path)) {
        if let Some(Kind::Symlink(to)) = pinned.tree.kind_at(path).await? {
            output::note(&format!(
                "note: {path} is a symlink; for its files, restore {}",
                output::escape(to)
            ));
        }
    }
    Ok(all)
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let ((prefix, chosen), excluded) = (args.paths(), Patterns::new(&args.exclude, &args.exclude_file)?);
    let (progress, meter) = (Arc::new(Progress::default()), Meter::new(args.quiet || args.dry_run));
    let (mut listed, mut failed, mut planned) = (Vec::new(), 0u64, Vec::new());
    let report = |notice| match notice {
        Notice::Planned(difference) => planned.push(difference),
        Notice::TwinOfExcluded(View { path, origin }) => meter.note(&format!(
            "{path} is left as it is: in the target it is the same as {origin}, which is excluded"
        )),
        Notice::Problem(Problem { path, error }) => {
            meter.note(&format!("{path}: {}", output::escape(&error.message)));
            failed += 1;
            if listed.len() < LISTED_PROBLEMS {
                listed.push(json!({ "path": path.to_json(), "error": error.message }));
            }
        }
    };
    let restore_pinned = async |pinned: &Pinned| {
        let watched = progress.clone();
        let done = move || (format!("{} files", watched.files.load(Relaxed)), watched.bytes.load(Relaxed));
        let _shown = meter.show(&pinned.tree.env, done);
        let chosen = behind_links(pinned, &args.target, &prefix, &chosen).await?;
        let views = &pinned.spare_views(&chosen, excluded.as_ref()).await;
        for View { path, origin } in views {
            meter.note(&format!(
                "{path} is left empty: {origin} was mounted there, and is restored under that name"
            ));
        }
        if chosen.is_empty() && excluded.is_none() && views.is_empty() {
            meter.set_total(pinned.details.bytes);
        }
        let request = Request {
            backed_up: &pinned.covered_paths().await?,
            chosen: &chosen,
            prefix,
            excluded,
            links: pinned.links(),
            views,
            all_views: pinned.views(),
            gaps: &pinned.gaps(),
            owners: args.owners(pinned).await?,
            target: &args.target,
            overwrite: match args.overwrite {
                Which::IfChanged => Overwrite::IfChanged,
                Which::IfNewer => Overwrite::IfNewer,
                Which::Never => Overwrite::Never,
                Which::Always => Overwrite::Always,
            },
            delete_except: args.delete.then(|| unsaved(pinned, &chosen)).transpose()?,
            is_dry: args.dry_run,
            syncs: !args.no_sync,
            scratch: OsDisk::at(context.cache_dir()).unwrap_or_else(|_| OsDisk::named(context.cache_dir())),
        };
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
        Ok((pinned.snapshot.id, shortcomings(pinned, &chosen).flaws))
    };
    let (id, flaws) =
        args.whose.read(context, &args.snapshot, Purpose::Restore(&chosen), restore_pinned).await?;

    let Progress { files, bytes, unchanged, skipped, deleted, .. } = &*progress;
    let [files, bytes, unchanged, skipped, deleted] =
        [files, bytes, unchanged, skipped, deleted].map(|count| count.load(Relaxed));
    let flaws: Vec<_> = flaws
        .iter()
        .map(|flaw| json!({ "path": cairn_core::exact_text(&flaw.path), "problem": flaw.problem }))
        .collect();
    let mut value = json!({
        "snapshot": id.to_string(), "files": files, "bytes": bytes, "unchanged": unchanged, "skipped": skipped,
        "deleted": deleted, "failed": failed, "problems": listed, "flaws": flaws,
    });
    planned.sort_by(|a, b| a.path.cmp(&b.path));
    if args.dry_run && context.json() {
        let row = |Difference { path, change }: &Difference| json!({ "path": path.to_json(), "change": names(*change).1 });
        value["changes"] = planned.iter().map(row).collect();
    }
    context.print(&value, || {
        let (size, target) = (units::bytes(bytes), output::path(&args.target));
        let counts = [(unchanged, "were there already"), (skipped, "not overwritten"), (deleted, "deleted")];
        let more =
            counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("; {count} {what}"));
        match args.dry_run {
            true => planned
                .iter()
                .map(|Difference { path, change }| format!("{} {path}\n", names(*change).0))
                .collect(),
            false => format!(
                "restored {files} files ({size}) of snapshot {id} to {target}{}",
                String::from_iter(more)
            ),
        }
    })?;
    if failed > 0 {
        output::note(&format!(
            "the restore is incomplete: the {failed} named above couldn't be restored in full"
        ));
        return Ok(Exit::Failed);
    }
    Ok(Exit::Complete)
}
