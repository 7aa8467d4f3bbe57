//! A session's background tasks. The first failure stops them all, and is what every caller then hears.

use std::sync::Arc;

use cairn_core::{Error, Result};
use cairn_env::Env;
use tokio::sync::watch;

#[derive(Clone)]
pub(super) struct Work {
    env: Env,
    failure: watch::Sender<Option<Error>>,
    unfinished: watch::Sender<usize>,
    /// The part of that work which may yet add chunks to a pack.
    unpacked: watch::Sender<usize>,
}

/// Stands for work that the commit must wait for, until it is dropped.
pub(super) struct Unfinished {
    _packing: Option<Counted>,
    _work: Counted,
}

struct Counted(watch::Sender<usize>);

impl Counted {
    fn among(all: &watch::Sender<usize>) -> Self {
        all.send_if_modified(|count| {
            *count += 1;
            false
        });
        Self(all.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.send_if_modified(|count| {
            *count -= 1;
            *count == 0
        });
    }
}

impl Work {
    pub(super) fn new(env: Env) -> Self {
        Self {
            env,
            failure: watch::Sender::new(None),
            unfinished: watch::Sender::new(0),
            unpacked: watch::Sender::new(0),
        }
    }

    pub(super) fn begin(&self) -> Arc<Unfinished> {
        let packing = Counted::among(&self.unpacked);
        Arc::new(Unfinished { _packing: Some(packing), _work: Counted::among(&self.unfinished) })
    }

    /// Starts a task that the commit must wait for, and that adds no chunk to a pack.
    pub(super) fn start_upload(&self, task: impl Future<Output = Result<()>> + Send + 'static) {
        let unfinished = Unfinished { _packing: None, _work: Counted::among(&self.unfinished) };
        self.spawn(task, Some(unfinished.into()));
    }

    /// Starts a task that the commit must wait for.
    pub(super) fn start(&self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.spawn(task, Some(self.begin()));
    }

    /// Starts a task that runs for as long as the session does.
    pub(super) fn watch(&self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.spawn(task, None);
    }

    fn spawn(
        &self,
        task: impl Future<Output = Result<()>> + Send + 'static,
        unfinished: Option<Arc<Unfinished>>,
    ) {
        let work = self.clone();
        let run = async move {
            if let Err(error) = work.unless_failed(task).await {
                work.fail(error);
            }
            // Only now, or a failed task could pass for a finished one.
            drop(unfinished);
        };
        self.env.spawn(run).detach();
    }

    pub(super) fn fail(&self, error: Error) {
        self.failure.send_modify(|failure| *failure = failure.take().or(Some(error)));
    }

    pub(super) fn check(&self) -> Result<()> {
        self.failure.borrow().clone().map_or(Ok(()), Err)
    }

    pub(super) async fn unless_failed<T>(&self, task: impl Future<Output = Result<T>>) -> Result<T> {
        let mut failure = self.failure.subscribe();
        let failed = async { drop(failure.wait_for(Option::is_some).await) };
        tokio::select! {
            biased;
            () = failed => Err(self.check().expect_err("a failure is never cleared")),
            result = task => result,
        }
    }

    pub(super) fn is_idle(&self) -> bool {
        *self.unfinished.borrow() == 0
    }

    /// Waits until nothing is unfinished.
    pub(super) async fn finished(&self) -> Result<()> {
        self.until_none(&self.unfinished).await
    }

    /// Waits until only uploads are unfinished.
    pub(super) async fn packed(&self) -> Result<()> {
        self.until_none(&self.unpacked).await
    }

    async fn until_none(&self, count: &watch::Sender<usize>) -> Result<()> {
        let mut count = count.subscribe();
        self.unless_failed(async {
            drop(count.wait_for(|&count| count == 0).await);
            self.check()
        })
        .await
    }
}
