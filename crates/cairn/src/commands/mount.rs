//! `cairn mount`

use std::path::{Path, PathBuf};

use cairn_api::snapshot_choice::Purpose;
use cairn_core::{Context as _, Result};
use cairn_snapshot::{
    mount::{Mounted, mount},
    read::Pinned,
};
use serde_json::json;

use crate::{context::Context, exit::Exit, node::process::stop_signal, output, snapshot_choice::Whose};

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// A folder that exists
    mountpoint: PathBuf,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(Args { snapshot, mountpoint, whose }: Args, context: &Context) -> Result<Exit> {
    let pinned = whose.which(snapshot).open(context, Purpose::Browse(&[])).await?;
    let served = serve(&mountpoint, context, &pinned).await;
    pinned.release().await;
    served.map(|()| Exit::Complete)
}

async fn serve(mountpoint: &Path, context: &Context, pinned: &Pinned) -> Result<()> {
    let stop = stop_signal()?;
    let (id, place) = (pinned.snapshot.id, output::path(mountpoint));
    let Mounted { mut unmounter, serving } = mount(pinned.tree.clone(), format!("cairn:{id}"), mountpoint)?;
    let value = json!({ "snapshot": id.to_string(), "mountpoint": mountpoint.to_string_lossy() });
    context.print(&value, || {
        format!("snapshot {id} is mounted on {place}; press Ctrl-C or unmount it to end")
    })?;
    tokio::select! {
        served = serving => return served.context(|| format!("serving {place} failed")),
        () = stop => {}
    }
    unmounter.unmount().context(|| format!("can't unmount {place}; run `umount --lazy` on it"))
}
