//! `cairn init`

use std::{path::PathBuf, time::Duration};

use cairn_api::{policy, status::Safeguard};
use cairn_core::Result;
use cairn_ledger::keeping::Safeguards;
use serde_json::json;

use crate::{
    context::Context,
    exit::Exit,
    node::{
        founding::{self, Origin, Shape},
        placement::Placement,
    },
    output,
    rules::RuleArgs,
    units,
};

#[derive(clap::Args)]
#[command(mut_arg("mirror", |arg| arg.conflicts_with_all(["rules", "lock"])))]
pub struct Args {
    /// The first node's name
    #[arg(value_parser = units::parse_name)]
    name: String,
    #[command(flatten)]
    placement: Placement,
    /// Where to make the first node's folder
    #[arg(long)]
    dir: PathBuf,
    /// Where to write the admin's credential
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    rules: RuleArgs,
    /// Let nobody destroy a snapshot sooner than this after it was forgotten
    #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
    lock: Option<Duration>,
    #[command(flatten)]
    origin: Origin,
}

pub async fn run(
    Args { name, placement, dir, out, shape, rules, lock, origin }: Args,
    context: &Context,
) -> Result<Exit> {
    let policy = policy::Settings { rules: rules.into(), lock, ..Default::default() };
    let settings = shape.settings();
    let code = settings.code.to_string();
    let nodes = [(placement.of(name), dir.clone())];
    let genesis = founding::found(settings, &policy, &nodes, &out, origin.read(context).await?)?;
    // A fill brings the old cluster's, and `status` tells of any that it lacked.
    let missing = Safeguard::missing(Safeguards::of(&genesis), false).filter(|_| origin.mirror.is_none());
    let missing = String::from_iter(missing.map(|it| format!("\n\nNote: {}.", it.advice())));
    let fill = origin
        .mirror
        .map(|url| format!(" Once all are up, run `cairn mirror fill {url}`."))
        .unwrap_or_default();
    let fill = output::escape(fill);
    let value = json!({ "admin": out.to_string_lossy(), "dir": dir.to_string_lossy(), "code": code });
    let (out, dir) = (output::path(&out), output::path(&dir));
    context.print(&value, || {
        format!(
            "Made a cluster with code {code}.\n\n\
             KEEP {out} SAFE. It holds the key to every backup, and nobody can make it again.\n\
             Store a copy away from the cluster, and keep it off the nodes.\n\n\
             Next, copy {dir} to the first node's machine and start it with `cairn node --dir`.\n\
             Then add the other nodes with `cairn node invite`.{fill}{missing}"
        )
    })?;
    Ok(Exit::Complete)
}
