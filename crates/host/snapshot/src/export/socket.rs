//! A Unix socket that only one user can connect to. NBD itself asks nobody who they are.

use std::{
    fs, io,
    os::{
        fd::OwnedFd,
        unix::fs::{FileTypeExt, PermissionsExt},
    },
    path::{self, Path, PathBuf},
};

use cairn_core::{Context, Result, ensure};
use rustix::{
    fs::{AtFlags, FileType, Mode, OFlags, Stat, Uid},
    process::geteuid,
};
use tempfile::TempDir;
use tokio::net::{UnixListener, UnixSocket, UnixStream};

use crate::users::local_uid;

const BACKLOG: u32 = 128;

/// Its name is removed when it is dropped.
pub struct PrivateSocket {
    pub(super) listener: UnixListener,
    path: PathBuf,
    /// A handle on the file that `path` named when it was made.
    file: OwnedFd,
    _folder: Option<TempDir>,
}

impl PrivateSocket {
    /// Without a `path` it lies in a new temporary folder. `owner` is a user's name or number.
    pub async fn bind(path: Option<&Path>, owner: Option<&str>) -> Result<Self> {
        let owner = owner.map(local_uid).transpose()?;
        let (path, _folder) = match path {
            Some(path) => (path.to_owned(), None),
            None => {
                let folder = tempfile::Builder::new().prefix("cairn-nbd-").tempdir();
                let folder =
                    folder.context(|| "can't make a folder for the socket; name one with --socket")?;
                // Another owner must be able to pass through it.
                fs::set_permissions(&folder, PermissionsExt::from_mode(0o711))?;
                (folder.path().join("socket"), Some(folder))
            }
        };
        let path = path::absolute(&path).context(|| format!("{path:?} is no path for a socket"))?;
        let (listener, file) = listen(&path).await.context(|| format!("can't listen on {path:?}"))?;
        let socket = Self { listener, path, file, _folder };
        if let Some(owner) = owner {
            let given =
                rustix::fs::chownat(&socket.file, "", Some(Uid::from_raw(owner)), None, AtFlags::EMPTY_PATH);
            given
                .map_err(io::Error::from)
                .context(|| "can't give the socket to that user, which takes root")?;
        }
        Ok(socket)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

async fn listen(path: &Path) -> Result<(UnixListener, OwnedFd)> {
    if let Ok(old) = path.symlink_metadata() {
        // A server that was killed leaves its socket behind, and its guest waits for it to come back there.
        let is_stale = old.file_type().is_socket()
            && UnixStream::connect(path)
                .await
                .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused);
        ensure!(is_stale, Invalid, "another server or a file is there; choose another --socket");
        fs::remove_file(path)?;
    }
    let socket = UnixSocket::new_stream()?;
    // Linux gives the file the mode that the socket has when it is bound, so it is never open to others.
    rustix::fs::fchmod(&socket, Mode::RUSR | Mode::WUSR).map_err(io::Error::from)?;
    socket.bind(path)?;
    let file = rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty());
    let file = file.map_err(io::Error::from)?;
    let is_ours = |found: Stat| {
        FileType::from_raw_mode(found.st_mode).is_socket() && found.st_uid == geteuid().as_raw()
    };
    ensure!(rustix::fs::fstat(&file).is_ok_and(is_ours), Io, "another user has replaced it");
    Ok((socket.listen(BACKLOG)?, file))
}

impl Drop for PrivateSocket {
    fn drop(&mut self) {
        let identity = |found: Stat| (found.st_dev, found.st_ino);
        if rustix::fs::lstat(&self.path).map(identity) == rustix::fs::fstat(&self.file).map(identity) {
            let _ = fs::remove_file(&self.path);
        }
    }
}
