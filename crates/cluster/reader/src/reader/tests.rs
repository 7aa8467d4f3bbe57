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
