//! `cairn vm`: virtual machines under QEMU.

mod restore;

use std::path::PathBuf;

use cairn_core::Result;
use cairn_guests::{Address, Guest};
use cairn_jobs::{Holding, Input, Options};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::backup::{CommonOptions, back_up};
use crate::{context::Context, exit::Exit};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Back up all of a guest's disks at one moment, and read only what has changed
    Backup(Box<Backup>),
    /// Recreate a guest's disks, as sparse raw or qcow2 files, and its definition
    Restore(restore::Args),
    /// Remove Cairn's bitmaps from a guest's disks, so that it can go back to an internal snapshot. Its next backup reads everything
    DropBitmaps(Named),
    /// Hold a guest for the backup that has started this process
    #[command(hide = true)]
    Keep,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Named {
    /// The guest's name
    name: String,
    /// Reach the guest through this QMP socket, and not through libvirt
    #[arg(long, value_name = "SOCKET")]
    qmp: Option<PathBuf>,
    /// libvirt's URI [default: that of virsh]
    #[arg(long, value_name = "URI", conflicts_with = "qmp")]
    connect: Option<String>,
    /// A local folder for what the guest overwrites during its backup [default: /var/lib/cairn-guests; for a user, in the cache]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct Backup {
    #[command(flatten)]
    named: Named,
    /// Don't have the guest's agent freeze its file systems. The disks are then saved as after a power cut
    #[arg(long)]
    no_freeze: bool,
    /// Leave out the disk with this target or id
    #[arg(long, value_name = "DISK")]
    skip_disk: Vec<String>,
    #[command(flatten)]
    common: CommonOptions,
}

impl Named {
    fn guest(&self) -> Guest {
        let address = match self.qmp.clone() {
            Some(socket) => Address::Qmp { socket },
            None => Address::Libvirt { uri: self.connect.clone() },
        };
        Guest::new(self.name.clone(), address)
    }
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    match args {
        Args::Backup(args) => {
            let Backup { named, no_freeze, skip_disk, common } = *args;
            let input = Input::Guest(
                named.guest(),
                Holding { scratch: named.scratch, skipped_disks: skip_disk, freezes: !no_freeze },
            );
            back_up(common.into_job(input, Options::default()), context).await
        }
        Args::Restore(args) => restore::run(args, context).await,
        Args::DropBitmaps(named) => drop_bitmaps(named, context),
        Args::Keep => keep(),
    }
}

fn drop_bitmaps(named: Named, context: &Context) -> Result<Exit> {
    let guest = named.guest().identified()?;
    let scratch = named.scratch.unwrap_or_else(|| cairn_guests::default_scratch(&context.cache_dir()));
    let count = cairn_guests::drop_bitmaps(&guest, &scratch)?;
    context.print(&json!({"removed": count}), || format!("bitmaps removed: {count}"))?;
    Ok(Exit::Complete)
}

fn keep() -> Result<Exit> {
    // These stop the backup, and its end is what tells the keeper to release the guest.
    let _unheeded = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()].map(signal);
    cairn_guests::serve().map(|()| Exit::Complete)
}
