//! The large shards that the first release wrote, a file for each. They are served until they are removed, and no more
//! are made. A file is named by its shard's header in hex, so a restart reads only the folders. Every call blocks.

use std::{collections::BTreeSet, io, sync::Arc};

use cairn_core::{ObjectId, Result};
use cairn_env::Disk;
use cairn_store_client::ShardHeader;

use super::{failures::unless_damaged, reading::Body};

pub const FOLDERS: usize = 16;

pub struct Files(Vec<Arc<dyn Disk>>);

impl Files {
    pub fn open(
        disk: &dyn Disk,
        enter: impl Fn(&dyn Disk, &str) -> io::Result<Arc<dyn Disk>>,
    ) -> io::Result<Self> {
        let parent = enter(disk, "shards")?;
        (0..FOLDERS)
            .map(|number| enter(&*parent, &format!("{number:x}")))
            .collect::<io::Result<_>>()
            .map(Self)
    }

    /// The shards in one folder, and whether their names are known to be durable.
    pub fn load(&self, number: usize) -> Result<(Vec<ShardHeader>, io::Result<()>)> {
        let (folder, mut headers) = (&self.0[number], Vec::new());
        let names = folder.list().map_err(super::failures::from_io)?;
        for name in &names {
            if name.ends_with(".new") {
                // A disk that takes no writes can still be read.
                let _ = folder.remove(name);
            } else if let Ok(bytes) = hex::decode(name) {
                headers.extend(unless_damaged(ShardHeader::decode(&bytes))?);
            }
        }
        // The last process may have died between a rename and its sync.
        Ok((headers, if names.is_empty() { Ok(()) } else { folder.sync_dir() }))
    }

    pub fn body(&self, header: &ShardHeader) -> Body<'_> {
        Body {
            folder: self.folder(header.object.id),
            file: file_name(header),
            offset: ShardHeader::BYTES as u64,
        }
    }

    pub fn remove(&self, headers: &[ShardHeader]) -> io::Result<()> {
        for header in headers {
            super::failures::remove_if_there(self.folder(header.object.id), &file_name(header))?;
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
