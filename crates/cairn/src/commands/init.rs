//! `cairn init`

use std::path::PathBuf;

use cairn_core::Result;
use serde_json::json;

use crate::{
    context::Context,
    exit::Exit,
    node::{
        founding::{self, Origin, Shape},
        placement::Placement,
    },
    output, units,
};

#[derive(clap::Args)]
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
    origin: Origin,
}

pub async fn run(Args { name, placement, dir, out, shape, origin }: Args, context: &Context) -> Result<Exit> {
    let settings = shape.settings();
    let code = settings.code.to_string();
    founding::found(settings, &[(placement.of(name), dir.clone())], &out, origin.read(context).await?)?;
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
             Then add the other nodes with `cairn node invite`.{fill}"
        )
    })?;
    Ok(Exit::Complete)
}
