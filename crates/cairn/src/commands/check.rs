use cairn_check::{BadPack, DamagedSnapshot, Options, Plan, Report, check_in_steps};
use cairn_client::Cluster;
use cairn_core::{Context as _, Result, ensure};
use cairn_env::OsDisk;
use cairn_format::{keys::HostKeys, snapshot::SnapshotRecord};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Args)]
#[group(skip)]
#[command(
    after_help = "A host's credential checks that host's snapshots. The admin's checks all, and the whole index."
)]
pub struct Args {
    /// Also read every chunk, and verify it against its id
    #[arg(long)]
    read_data: bool,
    /// Like --read-data, for a random share of the packs, such as 5%
    #[arg(long, value_name = "PERCENT", value_parser = parse_share, conflicts_with = "read_data")]
    read_data_subset: Option<f64>,
    #[arg(skip)]
    extent: Extent,
}

/// How much of the store to check. A recovery checks all of it.
#[derive(Clone, Copy, Default, clap::Args)]
#[group(skip)]
pub struct Extent {
    /// Check only the next share of the store, such as 4%. Each run goes on where the last one ended
    #[arg(long, value_name = "PERCENT", value_parser = parse_share, conflicts_with = "mirror")]
    share: Option<f64>,
    /// Go on from where the same check was interrupted, if it was
    #[arg(long, conflicts_with = "mirror")]
    resume: bool,
}

impl Args {
    pub const READING_ALL: Self =
        Self { read_data: true, read_data_subset: None, extent: Extent { share: None, resume: false } };
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    let percent = text.strip_suffix('%').and_then(|number| number.parse::<f64>().ok());
    let percent = percent.filter(|percent| *percent > 0.0 && *percent <= 100.0);
    percent.map(|percent| percent / 100.0).ok_or("write a share above 0% and up to 100%, such as 5%")
}

pub async fn run(args: Args, extent: Extent, context: &Context) -> Result<Exit> {
    ensure!(
        context.credential()?.excerpts()?.is_none(),
        Denied,
        "a check reads whole snapshots, and this credential opens only one folder"
    );
    let report = examine(&Args { extent, ..args }, context, &context.cluster()?).await?;
    context.print(&value(&report), || text(&report))?;
    exit(&report)
}

/// Scripts that keep the report apart still get the reason on standard error.
pub fn exit(report: &Report) -> Result<Exit> {
    ensure!(!report.has_damage(), Corrupt, "the check found problems, which its report names");
    ensure!(
        report.is_clean(),
        Unavailable,
        "the check is incomplete, because nodes don't answer; see `cairn status`"
    );
    Ok(Exit::Complete)
}

pub async fn examine(args: &Args, context: &Context, cluster: &Cluster) -> Result<Report> {
    let (credential, cache) = (context.credential()?, context.cache_dir());
    let keys_of = |record: &_| credential.keys_for(record);
    let (options, _scratch) = prepare(args, context, &keys_of)?;
    let plan = Plan {
        share: args.extent.share.unwrap_or(1.0),
        resumes: args.extent.resume,
        few_packs: Plan::FEW_PACKS,
        packs_a_step: Plan::PACKS_A_STEP,
        folder: OsDisk::at(&cache)?,
        name: format!("checked-{}", credential.fingerprint()),
    };
    check_in_steps(cluster, options, plan).await
}

/// The scratch folder is removed when it is dropped.
pub fn prepare<'a>(
    args: &Args,
    context: &Context,
    keys_of: &'a dyn Fn(&SnapshotRecord) -> Result<HostKeys>,
) -> Result<(Options<'a>, TempDir)> {
    let credential = context.credential()?;
    let cache = context.cache_dir();
    let scratch =
        OsDisk::at(&cache).and_then(|_| tempfile::Builder::new().prefix("check-").tempdir_in(&cache));
    let scratch = scratch
        .context(|| format!("can't make room to work in {}; set --cache-dir", output::path(&cache)))?;
    let options = Options {
        is_admin: credential.admin().is_ok(),
        read_share: args.read_data_subset.unwrap_or(u8::from(args.read_data).into()),
        keys_of,
        scratch: OsDisk::at(scratch.path())?,
    };
    Ok((options, scratch))
}

pub fn value(report: &Report) -> Value {
    let pack = |bad: &BadPack| {
        json!({
            "pack": bad.pack.to_string(),
            "error": bad.error.message,
            "published_by": bad.culprits,
            "marked_lost": bad.is_marked_lost,
        })
    };
    let snapshot = |damaged: &DamagedSnapshot| {
        json!({
            "id": damaged.id.to_string(),
            "host": damaged.host,
            "paths": damaged.paths.iter().map(|path| path.to_json()).collect::<Vec<_>>(),
            "path_count": damaged.path_count,
        })
    };
    json!({
        "ok": report.is_clean(),
        "share": report.share,
        "snapshots": report.snapshots,
        "chunks": report.chunks,
        "packs": report.packs,
        "bytes_read": report.bytes_read,
        "degraded_packs": report.degraded_packs,
        "lost_packs": report.lost_packs,
        "index_error": report.index_error.as_ref().map(|error| &error.message),
        "bad_packs": report.bad_packs.iter().map(pack).collect::<Vec<_>>(),
        "damaged_snapshots": report.damaged_snapshots.iter().map(snapshot).collect::<Vec<_>>(),
        "unchecked_packs": report.unchecked_packs,
        "unchecked_snapshots": report.unchecked_snapshots.iter().map(snapshot).collect::<Vec<_>>(),
    })
}

pub fn text(report: &Report) -> String {
    let Report { snapshots, chunks, packs, degraded_packs, .. } = report;
    let read = if report.bytes_read > 0 {
        format!(", and read {}", units::bytes(report.bytes_read))
    } else {
        "".into()
    };
    let mut lines = vec![format!("checked {snapshots} snapshots, {chunks} chunks and {packs} packs{read}")];
    if let Some([first, end]) = report.share.map(|share| share.map(|edge| (edge * 1e4).round() / 100.0)) {
        lines.push(format!("that was the share from {first}% to {end}% of the store"));
    }
    if *degraded_packs > 0 {
        lines.push(format!("{degraded_packs} packs are readable but short of shards; see `cairn status`"));
    }
    if report.lost_packs > 0 && report.is_clean() {
        lines.push(format!(
            "{} packs are lost, but these snapshots need none; `cairn gc` clears those that no other does",
            report.lost_packs
        ));
    }
    if let Some(error) = &report.index_error {
        lines.push(format!("the index can't be read in full: {}", output::escape(&error.message)));
    }
    for bad in &report.bad_packs {
        lines.push(format!("pack {} is bad: {}", bad.pack, output::escape(&bad.error.message)));
        lines.extend(
            bad.culprits.iter().map(|host| format!("  published by host {host}; see `cairn host revoke`")),
        );
        lines.extend(
            bad.is_marked_lost.then(|| "  marked lost: backups now upload its chunks again".to_owned()),
        );
    }
    if report.unchecked_packs > 0 {
        lines.push(format!(
            "{} packs weren't checked, because their nodes don't answer",
            report.unchecked_packs
        ));
    }
    let damaged = report.damaged_snapshots.iter().map(|snapshot| (snapshot, "is damaged"));
    let unchecked =
        report.unchecked_snapshots.iter().map(|snapshot| (snapshot, "can't be read until nodes are back"));
    for (damaged, state) in damaged.chain(unchecked) {
        lines.push(format!("snapshot {} of {} {state}:", damaged.id, output::escape(&damaged.host)));
        lines.extend(damaged.paths.iter().map(|path| format!("  {path}")));
        let more = damaged.path_count - damaged.paths.len() as u64;
        lines.extend((more > 0).then(|| format!("  and {more} more")));
    }
    lines.push(match report.damaged_snapshots.len() {
        _ if report.is_clean() => "no problems found".to_owned(),
        0 if !report.has_damage() || !report.unchecked_snapshots.is_empty() => {
            "not all could be checked; start the nodes that are down, or drain those that are gone for good"
                .to_owned()
        }
        0 => "problems found, but every snapshot is whole".to_owned(),
        count => format!("{count} snapshots are damaged; back up the same data again, or forget them"),
    });
    lines.join("\n")
}
