//! A saved file as a read-only block device, served over NBD.

mod socket;

use std::{convert::Infallible, ops::Range, os::unix::ffi::OsStrExt, sync::Arc};

use bytes::Bytes;
use cairn_core::{Result, error};
use cairn_format::tree::{Content, Entry, Kind};
use cairn_nbd::server::{self, Export};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

pub use self::socket::PrivateSocket;
use crate::{
    random::RandomReader,
    read::{Pinned, SnapshotPath},
};

/// libvirt doesn't decode a socket's path, so the marks that are usual in paths and harmless in a URI stay as they are.
const ESCAPED_IN_URI: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'/')
    .remove(b'.')
    .remove(b'-')
    .remove(b'_')
    .remove(b'~')
    .remove(b'@')
    .remove(b':')
    .remove(b',')
    .remove(b'+');

pub struct ExportedFile {
    name: String,
    reader: Arc<RandomReader>,
    content: Content,
}

impl ExportedFile {
    /// The snapshot should stay pinned for as long as this is served.
    pub async fn open(pinned: &Pinned, path: &SnapshotPath) -> Result<Self> {
        let path = path.behind(&pinned.links()).unwrap_or_else(|| path.clone());
        let Some(Entry { kind: Kind::File(content), .. }) = pinned.tree.resolve(&path).await?.pop() else {
            return Err(error!(Invalid, "{path} is not a file; name a disk, as `cairn ls` shows it"));
        };
        // A client that reconnects by this name can't be given another snapshot's bytes beneath its overlay.
        let name = format!("{}{path}", pinned.snapshot.id);
        Ok(Self { name, reader: RandomReader::new(pinned.tree.clone()), content })
    }

    pub fn size(&self) -> u64 {
        self.content.size()
    }

    /// What QEMU and libnbd call it.
    pub fn uri(&self, socket: &PrivateSocket) -> String {
        let [name, socket] = [self.name.as_bytes(), socket.path().as_os_str().as_bytes()]
            .map(|text| percent_encode(text, ESCAPED_IN_URI));
        format!("nbd+unix:///{name}?socket={socket}")
    }

    /// Serves until it is dropped.
    pub async fn serve(self, socket: &PrivateSocket) -> Infallible {
        server::serve(&socket.listener, Arc::new(self)).await
    }
}

impl Export for ExportedFile {
    fn name(&self) -> &str {
        &self.name
    }

    fn size(&self) -> u64 {
        self.content.size()
    }

    async fn read(&self, offset: u64, len: u32) -> Result<Bytes> {
        self.reader.read(&self.content, offset, len).await
    }

    async fn seek(&self, range: Range<u64>, wants_hole: bool) -> Result<Option<u64>> {
        self.reader.seek(&self.content, range, wants_hole).await
    }
}
