//! The listings on the way to a path. A restore follows its path several times, and each folder would cost it two round trips
//! every time. Those are what a small restore waits for while backups fill the links.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use cairn_core::Result;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
};
use tokio::sync::OnceCell;

use super::ChunkReader;

const MOST_LISTINGS: usize = 64;
const MOST_BYTES: usize = 2 << 20;

/// The listings that were asked for last, oldest first, each with the keys that open it. Some may be on their way.
pub(super) type Ways = VecDeque<(HostKeys, ChunkRef, Arc<OnceCell<Result<Chunk>>>)>;

impl ChunkReader {
    /// Like [`Self::read_one`], but it may answer from memory. So it says nothing of whether the store still has the chunk.
    /// Callers that ask at once share one read, since thousands of paths may lead through the same folders.
    pub async fn read_on_the_way(&self, keys: &HostKeys, reference: ChunkRef) -> Result<Chunk> {
        let answer = {
            let mut ways = self.shared.ways.lock();
            let known = ways.iter().position(|(opener, its, _)| *its == reference && opener == keys);
            let way = known.and_then(|at| ways.remove(at)).unwrap_or((*keys, reference, Arc::default()));
            let answer = way.2.clone();
            ways.push_back(way);
            trim(&mut ways);
            answer
        };
        let opener = *keys;
        let open = move |_, stored: Bytes| Chunk::open(&opener, &reference, &stored);
        let read = || async { self.read_trees(&[reference.id], open).await?.remove(0) };
        let read = answer.get_or_init(read).await.clone();
        trim(&mut self.shared.ways.lock());
        read
    }
}

/// Failures go too, so that the next caller tries again.
fn trim(ways: &mut Ways) {
    ways.retain(|(.., answer)| answer.get().is_none_or(Result::is_ok));
    let size = |chunk: &Chunk| chunk.content.len() + size_of_val(&chunk.children[..]);
    let bytes = |ways: &Ways| ways.iter().filter_map(|way| way.2.get()).flatten().map(size).sum::<usize>();
    while ways.len() > MOST_LISTINGS || bytes(ways) > MOST_BYTES {
        ways.pop_front();
    }
}
