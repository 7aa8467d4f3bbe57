//! `cairn vm restore`

use std::path::PathBuf;

use cairn_api::restore::guest::{self, Request, Restored};
use cairn_core::{Result, escape};
use cairn_snapshot::read::SnapshotPath;

use crate::{
    commands::restore::Terminal,
    context::Context,
    exit::Exit,
    progress::Meter,
    snapshot_choice::{Whose, path_parser},
    units,
};

#[derive(clap::Args)]
pub struct Args {
    /// The guest's name
    #[arg(value_parser = path_parser())]
    name: SnapshotPath,
    /// The folder for its disks and its definition. No file there is replaced
    target: PathBuf,
    /// An id, the start of one, or `latest`
    #[arg(long, default_value = "latest")]
    snapshot: String,
    /// The format of the restored disks
    #[arg(long, default_value = "raw")]
    format: Format,
    /// Restore only this disk, such as vda. May be repeated
    #[arg(long)]
    disk: Vec<String>,
    /// The URI of the libvirt that is to run the guest [default: that of virsh]
    #[arg(long, value_name = "URI")]
    connect: Option<String>,
    /// Show no progress
    #[arg(short, long)]
    quiet: bool,
    #[command(flatten)]
    whose: Whose,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Format {
    Raw,
    Qcow2,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    let request = Request {
        which: args.whose.which(args.snapshot),
        guest: args.name,
        target: args.target,
        format: match args.format {
            Format::Raw => guest::Format::Raw,
            Format::Qcow2 => guest::Format::Qcow2,
        },
        disks: args.disk,
        uri: args.connect,
    };
    let restored = guest::restore(context, &request, Terminal::new(context, Meter::new(args.quiet))).await?;
    context.print(&restored, || text(&restored))?;
    Ok(Exit::Complete)
}

fn text(Restored { snapshot, files }: &Restored) -> String {
    let lines = files.iter().map(|file| format!("  {} ({})\n", escape(&file.path), units::bytes(file.bytes)));
    format!("restored from snapshot {snapshot}:\n{}", String::from_iter(lines))
}
