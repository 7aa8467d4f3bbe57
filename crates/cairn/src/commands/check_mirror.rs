//! `cairn check --mirror`

use cairn_api::check::{BadObject, MirrorReport, Report, check_mirror};
use cairn_core::{Result, ensure};
use cairn_mirror::Address;

use super::check;
use crate::{context::Context, exit::Exit, output, units};

pub async fn run(address: &Address, args: check::Args, context: &Context) -> Result<Exit> {
    let checked = check_mirror(context, address, args.request().read_share).await?;
    let MirrorReport { report, bad_objects, .. } = &checked;
    context.print(&checked, || text(report, bad_objects))?;
    ensure!(!report.has_damage, Corrupt, "the check found problems, which its report names");
    ensure!(report.ok, Unavailable, "the check is incomplete, because the mirror doesn't answer");
    Ok(Exit::Complete)
}

fn text(report: &Report, bad: &[BadObject]) -> String {
    let Report { snapshots, chunks, packs, bytes_read, .. } = report;
    let read = if *bytes_read > 0 { format!(", and read {}", units::bytes(*bytes_read)) } else { "".into() };
    let mut lines =
        vec![format!("checked {snapshots} snapshots, {chunks} chunks and {packs} packs of the mirror{read}")];
    for BadObject { name, error, why_unreported, .. } in bad {
        lines.push(format!("object {name} is bad: {}", output::escape(&error.message)));
        lines.extend(why_unreported.iter().map(|cause| {
            format!(
                "  move it out of the mirror, since the next push can't be told of it: {}",
                output::escape(&cause.message)
            )
        }));
    }
    let damaged = report.damaged_snapshots.iter().map(|snapshot| (snapshot, "is damaged"));
    for (hit, state) in
        damaged.chain(report.unchecked_snapshots.iter().map(|snapshot| (snapshot, "wasn't checked")))
    {
        lines.push(format!("snapshot {} of {} {state}:", hit.id, output::escape(&hit.host)));
        lines.extend(hit.paths.iter().map(|path| format!("  {path}")));
        let more = hit.path_count - hit.paths.len() as u64;
        lines.extend((more > 0).then(|| format!("  and {more} more")));
    }
    lines.push(match report.ok {
        true => "no problems found".into(),
        false => "problems found; the next `cairn mirror push` mends all that the cluster still has".into(),
    });
    lines.join("\n")
}
