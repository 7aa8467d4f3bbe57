use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use cairn_core::{Level, ObjectRef};
use cairn_env::{Endpoint, Network, OsRuntime, Payload};
use cairn_store_client::{Ranges, Scattered};
use futures::{FutureExt, future::BoxFuture};

use super::*;

/// An empty store, which is silent for so many more questions.
struct Silent(AtomicU64);

impl ChunkSource for Silent {
    fn locate<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        let is_silent = self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok();
        async move { if is_silent { Err(error!(Unavailable, "silent")) } else { Ok(vec![Vec::new(); ids.len()]) } }.boxed()
    }

    fn read<'a>(&'a self, _: ObjectRef, _: &'a Ranges) -> BoxFuture<'a, Result<Scattered>> {
        panic!("it has no packs")
    }

    fn locate_all<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        self.locate(ids)
    }

    fn client_level(&self) -> Level {
        Level::NEWEST
    }
}

impl Network for Silent {
    fn call(&self, _: &Endpoint, method: &'static str, _: Payload) -> BoxFuture<'static, Result<Payload>> {
        panic!("the reader called {method}")
    }
}

#[tokio::test]
async fn a_read_of_an_export_waits_though_an_earlier_one_has_waited_in_vain() {
    let store = Arc::new(Silent(u64::MAX.into()));
    let (env, source) = (Env::new(OsRuntime::current(), store.clone()), Source::Other(store.clone()));
    let shared = Shared {
        env,
        source,
        position: Mutex::default(),
        patience: Duration::from_millis(300),
        ways: Mutex::default(),
    };
    let reader = ChunkReader::over(shared.into()).patient_with_each_read();
    let read = || reader.read_with(&[ChunkId([1; 32])], |_, _| Ok(()));
    assert!(read().await.is_err());
    store.0.store(1, Relaxed);
    assert!(read().await.is_ok());
}

/// An empty store that counts its questions, and answers none at once.
#[derive(Default)]
struct Counting(AtomicU64);

impl ChunkSource for Counting {
    fn locate<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        self.0.fetch_add(1, Relaxed);
        tokio::task::yield_now().map(|()| Ok(vec![Vec::new(); ids.len()])).boxed()
    }

    fn read<'a>(&'a self, _: ObjectRef, _: &'a Ranges) -> BoxFuture<'a, Result<Scattered>> {
        panic!("it has no packs")
    }

    fn locate_all<'a>(&'a self, ids: &'a [ChunkId]) -> BoxFuture<'a, Result<Vec<Vec<Place>>>> {
        self.locate(ids)
    }

    fn client_level(&self) -> Level {
        Level::NEWEST
    }
}

#[tokio::test]
async fn paths_that_lead_through_one_folder_share_its_read_and_no_failure_is_remembered() {
    let store = Arc::new(Counting::default());
    let env = Env::new(OsRuntime::current(), Arc::new(Silent(0.into())));
    let (source, patience) = (Source::Other(store.clone()), Duration::from_secs(600));
    let shared = Shared { env, source, position: Mutex::default(), patience, ways: Mutex::default() };
    let (reader, key) = (ChunkReader::over(shared.into()), cairn_format::keys::Key([1; 32]));
    let keys = HostKeys::new(key, key);
    let listing = Chunk::tree(&keys, Vec::new(), Bytes::new()).reference;
    let questions_of = async |paths| {
        let reads = (0..paths).map(|_| reader.read_on_the_way(&keys, listing));
        assert!(futures::future::join_all(reads).await.iter().all(Result::is_err));
        store.0.swap(0, Relaxed)
    };
    let for_one = questions_of(1).await;
    assert!(for_one > 0);
    assert_eq!(questions_of(20).await, for_one);
}
