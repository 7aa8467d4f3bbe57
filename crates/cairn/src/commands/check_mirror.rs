//! `cairn check --mirror`

use cairn_check::{BadObject, Report, check_mirror};
use cairn_core::{Result, ensure};
use cairn_mirror::{Address, Manifest};
use serde_json::json;

use super::check;
use crate::{
    context::Context,
    exit::Exit,
    mirrors::{self, ANY_ID},
    output, units,
};

pub async fn run(address: &Address, args: check::Args, context: &Context) -> Result<Exit> {
    let (credential, mirror) = (context.credential()?, mirrors::open(context, address).await?);
    let snapshots =
        mirrors::snapshots(context, &mirror, None, ANY_ID).await?.into_iter().map(Into::into).collect();
    let keys_of = |record: &_| credential.keys_for(record);
    let (options, _scratch) = check::prepare(&args, context, &keys_of)?;
    let (report, bad) = check_mirror(&mirror, snapshots, options).await?;
    let [_, copy] = Manifest::names(mirror.manifest().number);
    let lacks_copy = mirror.site.len(copy).await?.is_none();
    if lacks_copy {
        output::note(&format!(
            "warning: {copy} is missing, so the manifest has no spare; unless a push is just ending, run `cairn mirror push`"
        ));
    }
    let object = |bad: &BadObject| json!({ "name": bad.name.to_string(), "error": bad.error.message, "reported": bad.unreported.is_none() });
    let mut value = check::value(&report);
    value["ok"] = (report.is_clean() && bad.is_empty()).into();
    value["manifest_lacks_copy"] = lacks_copy.into();
    value["bad_objects"] = bad.iter().map(object).collect();
    context.print(&value, || text(&report, &bad))?;
    ensure!(
        bad.is_empty() && !report.has_damage(),
        Corrupt,
        "the check found problems, which its report names"
    );
    ensure!(report.is_clean(), Unavailable, "the check is incomplete, because the mirror doesn't answer");
    Ok(Exit::Complete)
}

fn text(report: &Report, bad: &[BadObject]) -> String {
    let Report { snapshots, chunks, packs, bytes_read, .. } = report;
    let read = if *bytes_read > 0 { format!(", and read {}", units::bytes(*bytes_read)) } else { "".into() };
    let mut lines =
        vec![format!("checked {snapshots} snapshots, {chunks} chunks and {packs} packs of the mirror{read}")];
    for BadObject { name, error, unreported } in bad {
        lines.push(format!("object {name} is bad: {}", output::escape(&error.message)));
        lines.extend(unreported.iter().map(|cause| {
            format!(
                "  remove it, since the next push can't be told of it: {}",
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
    lines.push(match report.is_clean() && bad.is_empty() {
        true => "no problems found".into(),
        false => "problems found; the next `cairn mirror push` mends all that the cluster still has".into(),
    });
    lines.join("\n")
}
