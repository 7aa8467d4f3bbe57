//! The stages of a check, over a made-up store.

use std::sync::Arc;

use bytes::Bytes;
use cairn_client::ChunkReader;
use cairn_core::{
    ChunkId, Epoch, Error, GroupId, HostId, Level, ObjectId, ObjectRef, Place, Position, Result, Timestamp,
    WriterId, error,
};
use cairn_env::{Endpoint, Env, Network, OsDisk, OsRuntime, Payload};
use cairn_format::{
    keys::{HostKeys, Key},
    snapshot::{Details, SnapshotRecord},
    tree::DirectoryBuilder,
};
use cairn_ledger::Snapshot;
use cairn_reader::ChunkSource;
use cairn_store_client::{Ranges, Scattered};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;

use crate::{Gaps, Options, Reading, Report, Sets, damage, trees};

/// One pack of one chunk.
struct Store {
    place: Place,
    stored: Bytes,
    failure: Mutex<Option<Error>>,
}

impl ChunkSource for Store {
    fn locate<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        async { Ok(vec![vec![self.place]; ids.len()]) }.boxed()
    }

    fn read<'a>(&'a self, _: ObjectRef, _: &'a Ranges) -> BoxFuture<'a, Result<Scattered>> {
        async {
            self.failure.lock().clone().map_or(Ok(Scattered::from_iter([(0, self.stored.clone())])), Err)
        }
        .boxed()
    }

    fn locate_all<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        self.locate(ids)
    }

    fn client_level(&self) -> Level {
        Level::NEWEST
    }
}

impl Network for Store {
    fn call(&self, _: &Endpoint, method: &'static str, _: Payload) -> BoxFuture<'static, Result<Payload>> {
        panic!("these stages called {method}")
    }
}

#[tokio::test]
async fn a_snapshot_whose_listing_comes_back_after_the_visit_is_unchecked() -> Result<()> {
    let (keys, mut nodes, mut stored) = (HostKeys::new(Key([1; 32]), Key([2; 32])), Vec::new(), Vec::new());
    let root = DirectoryBuilder::default().finish(&keys, &mut nodes);
    nodes[0].seal_into(&mut stored)?;
    let pack = ObjectRef { id: ObjectId(1), group: GroupId(0), len: stored.len() as u32 };
    let place = Place { pack, offset: 0, len: pack.len };
    let store = Arc::new(Store { place, stored: stored.into(), failure: None.into() });
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    let record = SnapshotRecord::seal(&keys, WriterId(1), "web".into(), Timestamp(0), &details);
    let (id, host, committed, checked_loss) = (record.id(), HostId(1), Position(0), Epoch(0));
    let snapshot =
        Snapshot { id, host, record, object: pack, committed, checked_loss, bytes: 0, former_of: None };

    for failure in [None, Some(error!(Unavailable, "silent")), Some(error!(NotFound, "no shards"))] {
        let (folder, keys_of) = (tempfile::tempdir()?, |_: &_| Ok(keys));
        let options = Options {
            is_admin: false,
            read_share: 1.0,
            keys_of: &keys_of,
            scratch: OsDisk::at(folder.path())?,
        };
        let reader = ChunkReader::of_source(Env::new(OsRuntime::current(), store.clone()), store.clone());
        let reading = Reading::of(vec![snapshot.clone()], &options, reader)?;
        let (mut sets, mut gaps, mut report) =
            (Sets::new(&options.scratch), Gaps::new(&options.scratch), Report::default());
        *store.failure.lock() = failure;
        trees::visit(&reading, &mut sets, &mut gaps).await?;
        let has_failed = store.failure.lock().take().is_some();
        damage::trace(&reading, &mut sets, gaps, None, &mut report).await?;
        assert_eq!((report.unchecked_snapshots.len(), report.has_damage()), (has_failed.into(), false));
    }
    Ok(())
}
