//! Compacts a source's cache. That takes as long as the source is large, so it follows the commit.

use std::{fs, path::PathBuf};

use cairn_content::store::cache::FileCache;
use cairn_format::chunk::ChunkRef;
use cairn_walk::Index;

pub struct Tidying {
    cache: FileCache,
    root: ChunkRef,
    is_due: bool,
}

impl Tidying {
    /// With `is_due`, all that the tree at `root` doesn't need is to go. That stays due if this run is stopped first.
    pub fn of(cache: FileCache, root: ChunkRef, is_due: bool) -> Self {
        let tidying = Self { is_due: is_due || marker(&cache).exists(), cache, root };
        if tidying.is_due {
            fs::write(marker(&tidying.cache), "").ok();
        }
        tidying
    }

    pub fn run(self) {
        let Self { cache, root, is_due } = self;
        match cache.tidy(root, is_due).and_then(|()| Index::tidy(&cache, root, is_due)) {
            Ok(()) => _ = is_due.then(|| fs::remove_file(marker(&cache))),
            Err(error) => tracing::debug!(%error, "the file cache wasn't compacted"),
        }
    }
}

fn marker(cache: &FileCache) -> PathBuf {
    cache.path_beside("untidy")
}
