//! Large shards, a file for each. A file is named by its shard's header in hex, so a restart reads only the
//! folders. Every call blocks.

use std::{collections::BTreeSet, io, sync::Arc};

use cairn_core::ObjectId;
use cairn_env::Disk;

use crate::ShardHeader;

/// Keeps each folder of a 33 TB node to two million names, and spreads the syncs that every write needs.
pub const FOLDERS: usize = 16;

pub struct Files(Vec<Arc<dyn Disk>>);

impl Files {
    pub fn open(disk: &dyn Disk) -> io::Result<Self> {
        let parent = disk.folder("shards")?;
        (0..FOLDERS).map(|number| parent.folder(&format!("{number:x}"))).collect::<io::Result<_>>().map(Self)
    }

    /// The shards in one folder.
    pub fn load(&self, number: usize) -> io::Result<Vec<ShardHeader>> {
        let (folder, mut headers) = (&self.0[number], Vec::new());
        let names = folder.list()?;
        for name in &names {
            if name.ends_with(".new") {
                folder.remove(name)?;
            }
            headers.extend(hex::decode(name).ok().and_then(|bytes| ShardHeader::decode(&bytes).ok()));
        }
        // The last process may have died between a rename and its sync.
        if !names.is_empty() {
            folder.sync_dir()?;
        }
        Ok(headers)
    }

    /// `nonce` keeps two writes of one shard apart.
    pub fn write(&self, header: &ShardHeader, body: &[u8], nonce: u64) -> io::Result<()> {
        let (folder, draft) = (self.folder(header.object.id), format!("{nonce:016x}.new"));
        let written = folder.open_or_create(&draft).and_then(|file| {
            file.write_at(&header.encode(), 0)?;
            file.write_at(body, ShardHeader::BYTES as u64)?;
            file.sync()?;
            folder.rename(&draft, &file_name(header))
        });
        written.inspect_err(|_| drop(folder.remove(&draft)))?;
        folder.sync_dir()
    }

    /// Reads from `offset` of the body.
    pub fn read(&self, header: &ShardHeader, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        self.folder(header.object.id)
            .open(&file_name(header))?
            .read_at(buffer, (ShardHeader::BYTES + offset) as u64)
    }

    pub fn remove(&self, headers: &[ShardHeader]) -> io::Result<()> {
        for header in headers {
            super::remove_if_there(self.folder(header.object.id), &file_name(header))?;
        }
        let touched: BTreeSet<_> = headers.iter().map(|header| folder_number(header.object.id)).collect();
        touched.into_iter().try_for_each(|number| self.0[number].sync_dir())
    }

    fn folder(&self, id: ObjectId) -> &dyn Disk {
        &*self.0[folder_number(id)]
    }
}

fn folder_number(id: ObjectId) -> usize {
    (id.writer().0 as usize + id.sequence() as usize) % FOLDERS
}

fn file_name(header: &ShardHeader) -> String {
    hex::encode(header.encode())
}
