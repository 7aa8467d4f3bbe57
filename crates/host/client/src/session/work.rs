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
}

/// Stands for work that the commit must wait for, until it is dropped.
pub(super) struct Unfinished(watch::Sender<usize>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.send_if_modified(|count| {
            *count -= 1;
            *count == 0
        });
    }
}

impl Work {
    pub(super) fn new(env: Env) -> Self {
        Self { env, failure: watch::Sender::new(None), unfinished: watch::Sender::new(0) }
    }

    pub(super) fn begin(&self) -> Arc<Unfinished> {
        self.unfinished.send_if_modified(|count| {
            *count += 1;
            false
        });
        Arc::new(Unfinished(self.unfinished.clone()))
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
        let mut unfinished = self.unfinished.subscribe();
        self.unless_failed(async {
            drop(unfinished.wait_for(|&count| count == 0).await);
            self.check()
        })
        .await
    }
}
