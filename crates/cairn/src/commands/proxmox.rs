//! `cairn proxmox`: one call of the plug-in for Proxmox VE.

use std::{io, path::PathBuf};

use cairn_core::{Error, Result, error};
use cairn_jobs::Report;
use cairn_proxmox::{ANSWER, AWAITS_IDS, Caller, Storage};
use serde_json::Value;
use tokio::sync::watch;

use super::backup::{Console, signalled, summary};
use crate::{context::Context, exit::Exit, output, units};

#[derive(clap::Args)]
pub struct Args {
    /// The storage's id
    #[arg(value_parser = units::parse_name)]
    storage: String,
    /// Proxmox's cluster file system
    #[arg(long, value_name = "DIR", env = "CAIRN_PROXMOX_DIR", default_value = "/etc/pve")]
    proxmox_dir: PathBuf,
    #[arg(long = AWAITS_IDS, hide = true)]
    awaits_ids: bool,
}

/// Its channel closes with standard input.
struct PlugIn(watch::Receiver<()>);

impl Caller for PlugIn {
    fn answer(&self, answer: &Value) -> Result<()> {
        output::print(&format!("{ANSWER}{answer}"))
    }

    fn saved(&self, report: &Report) {
        output::note(&summary(report));
    }

    async fn stopped(&self) -> Error {
        let mut input = self.0.clone();
        tokio::select! {
            cause = signalled() => cause,
            _ = input.changed() => cairn_client::passes::interrupted(),
        }
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    if args.awaits_ids {
        output::print("\n")?;
    }
    let line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let request = serde_json::from_str(&line).map_err(|cause| {
        error!(
            Invalid,
            "this is no call of the plug-in ({cause}); install the same release of cairn and cairn-proxmox"
        )
    })?;
    let (open, input) = watch::channel(());
    std::thread::Builder::new().spawn(move || {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        drop(open);
    })?;
    let runner = Console::new(context).runner(context);
    let storage = Storage { id: &args.storage, folder: &args.proxmox_dir, call: context, runner };
    storage.serve(request, &PlugIn(input)).await.map(|()| Exit::Complete)
}
