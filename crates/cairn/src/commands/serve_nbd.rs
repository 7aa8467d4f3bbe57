//! `cairn serve-nbd`

use std::path::{Path, PathBuf};

use cairn_api::snapshot_choice::Purpose;
use cairn_core::Result;
use cairn_snapshot::{
    export::{ExportedFile, PrivateSocket},
    read::{Pinned, SnapshotPath},
};
use serde_json::json;

use crate::{
    context::Context,
    exit::Exit,
    node::process::stop_signal,
    snapshot_choice::{Whose, path_parser},
};

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// A saved disk, such as /vps101/vda.raw, or any other file
    #[arg(value_parser = path_parser())]
    path: SnapshotPath,
    /// The Unix socket to make. Only its owner can connect [default: one in a new temporary folder]
    #[arg(long, value_name = "PATH")]
    socket: Option<PathBuf>,
    /// Give the socket to this user, such as the one that QEMU runs as
    #[arg(long, value_name = "USER")]
    owner: Option<String>,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(Args { snapshot, path, socket, owner, whose }: Args, context: &Context) -> Result<Exit> {
    let pinned = whose.which(snapshot).open(context, Purpose::Browse(std::slice::from_ref(&path))).await?;
    let served = serve(&pinned, &path, socket.as_deref(), owner.as_deref(), context).await;
    pinned.release().await;
    served.map(|()| Exit::Complete)
}

async fn serve(
    pinned: &Pinned,
    path: &SnapshotPath,
    socket: Option<&Path>,
    owner: Option<&str>,
    context: &Context,
) -> Result<()> {
    let (file, stop) = (ExportedFile::open(pinned, path).await?, stop_signal()?);
    let socket = PrivateSocket::bind(socket, owner).await?;
    let (id, uri) = (pinned.snapshot.id.to_string(), file.uri(&socket));
    let value =
        json!({ "snapshot": id, "size": file.size(), "socket": socket.path().to_string_lossy(), "uri": uri });
    context.print(&value, || format!("{path} of snapshot {id} is served until Ctrl-C, at\n{uri}"))?;
    tokio::select! {
        never = file.serve(&socket) => match never {},
        () = stop => Ok(()),
    }
}
