//! The listings on the way to a path. A restore follows its path several times, and each folder would cost it two round trips
//! every time. Those are what a small restore waits for while backups fill the links.

use std::collections::VecDeque;

use bytes::Bytes;
use cairn_core::Result;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
};

use super::ChunkReader;

const MOST_LISTINGS: usize = 64;
const MOST_BYTES: usize = 2 << 20;

/// The latest listings, oldest first, each with the keys that opened it.
pub(super) type Ways = VecDeque<(HostKeys, Chunk)>;

impl ChunkReader {
    /// Like [`Self::read_one`], but it may answer from memory. So it says nothing of whether the store still has the chunk.
    pub async fn read_on_the_way(&self, keys: &HostKeys, reference: ChunkRef) -> Result<Chunk> {
        let is_wanted = |(opener, chunk): &&(HostKeys, Chunk)| chunk.reference == reference && opener == keys;
        let known = self.shared.ways.lock().iter().find(is_wanted).map(|(_, chunk)| chunk.clone());
        if let Some(chunk) = known {
            return Ok(chunk);
        }
        let opener = *keys;
        let open = move |_, stored: Bytes| Chunk::open(&opener, &reference, &stored);
        let chunk = self.read_trees(&[reference.id], open).await?.remove(0)?;
        let mut ways = self.shared.ways.lock();
        ways.push_back((*keys, chunk.clone()));
        let size = |(_, chunk): &(HostKeys, Chunk)| chunk.content.len() + size_of_val(&chunk.children[..]);
        while ways.len() > MOST_LISTINGS || ways.iter().map(size).sum::<usize>() > MOST_BYTES {
            ways.pop_front();
        }
        Ok(chunk)
    }
}
