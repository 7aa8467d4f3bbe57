//! `cairn check`

use cairn_api::check::{self, Report, Request};
use cairn_core::{Result, ensure};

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
}

/// How much of the store to check. A recovery checks all of it.
#[derive(clap::Args)]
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
    /// For all of the store.
    pub fn request(&self) -> Request {
        Request {
            read_share: self.read_data_subset.unwrap_or(u8::from(self.read_data).into()),
            ..Request::default()
        }
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    let percent = text.strip_suffix('%').and_then(|number| number.parse::<f64>().ok());
    let percent = percent.filter(|percent| *percent > 0.0 && *percent <= 100.0);
    percent.map(|percent| percent / 100.0).ok_or("write a share above 0% and up to 100%, such as 5%")
}

pub async fn run(args: Args, Extent { share, resume }: Extent, context: &Context) -> Result<Exit> {
    let report = check::check(context, Request { share, resume, ..args.request() }).await?;
    context.print(&report, || text(&report))?;
    exit(&report)
}

/// Scripts that keep the report apart still get the reason on standard error.
pub fn exit(report: &Report) -> Result<Exit> {
    ensure!(!report.has_damage, Corrupt, "the check found problems, which its report names");
    ensure!(
        report.ok,
        Unavailable,
        "the check is incomplete, because nodes don't answer; see `cairn status`"
    );
    Ok(Exit::Complete)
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
    if report.rotten_records > 0 {
        let count = report.rotten_records;
        lines.push(format!(
            "{count} snapshots' records had a rotten copy, which the nodes replace; see `cairn status`"
        ));
    }
    if report.lost_packs > 0 && report.ok {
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
            bad.published_by
                .iter()
                .map(|host| format!("  published by host {host}; see `cairn host revoke`")),
        );
        lines
            .extend(bad.marked_lost.then(|| "  marked lost: backups now upload its chunks again".to_owned()));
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
        _ if report.ok => "no problems found".to_owned(),
        0 if !report.has_damage || !report.unchecked_snapshots.is_empty() => {
            "not all could be checked; start the nodes that are down, or drain those that are gone for good"
                .to_owned()
        }
        0 => "problems found, but every snapshot is whole".to_owned(),
        count => format!(
            "{count} snapshots are damaged; bring back any missing nodes and disks, or back up the same data again. Their \
             other files still restore"
        ),
    });
    lines.join("\n")
}
