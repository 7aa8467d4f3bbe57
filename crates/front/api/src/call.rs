//! One caller's use of a connection.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use cairn_core::{ErrorKind, Result, SnapshotId, escape};
use cairn_credentials::Connection;
use cairn_ledger::{
    LOST_LEDGER_HOLD,
    keeping::MayHaveBeenForgotten,
    messages::LeaderRpc,
    successors::{IsCurrent, WhoMayKnowMore, describe_doubt},
};
use cairn_ledger_client::LedgerClient;
use cairn_reader::Cluster;

use crate::{Notice, Severity, Topic};

/// A connection, and whoever hears the notices of the operations that are run with it. A server makes one for each
/// request, so that no request hears another's notices.
#[derive(Clone)]
pub struct Call {
    connection: Arc<Connection>,
    listener: Arc<dyn Fn(Notice) + Send + Sync>,
    fragile: Arc<AtomicBool>,
    doubts: Arc<Doubts>,
}

/// Why an answer may be wrong. The call has warned of each.
#[derive(Default)]
struct Doubts {
    is_replaced: AtomicBool,
    has_gone_back: AtomicBool,
    has_other: AtomicBool,
}

impl Call {
    /// `listener` gets each notice as it arises, so also those of an operation that then fails. It must not block.
    pub fn new(connection: Arc<Connection>, listener: impl Fn(Notice) + Send + Sync + 'static) -> Self {
        Self { connection, listener: Arc::new(listener), fragile: Arc::default(), doubts: Arc::default() }
    }

    /// The same call, with another listener.
    pub fn heard_by(&self, listener: impl Fn(Notice) + Send + Sync + 'static) -> Self {
        Self { listener: Arc::new(listener), ..self.clone() }
    }

    /// Another call over the same connection, which knows nothing of what this one has met.
    pub fn another(&self, listener: impl Fn(Notice) + Send + Sync + 'static) -> Self {
        Self::new(self.connection.clone(), listener)
    }

    /// Whether this call has made a change that protects data, and that too few nodes have confirmed. Ask after every
    /// operation, and tell the person [`cairn_ledger::lasting::FRAGILE_CHANGE`].
    pub fn has_fragile_change(&self) -> bool {
        self.fragile.load(Relaxed)
    }

    /// Whether this call has gone by a list of snapshots that may lack the newest. It has warned of that.
    pub fn may_be_stale(&self) -> bool {
        self.may_be_replaced() || self.doubts.has_gone_back.load(Relaxed)
    }

    /// Whether that is because half of the nodes are away. The other cause takes only one dead node, and may last for weeks.
    pub fn may_be_replaced(&self) -> bool {
        self.doubts.is_replaced.load(Relaxed)
    }

    /// Warns that the result may not be what the person wants, which a command then also says by its exit code.
    pub fn doubt(&self, topic: Topic, message: String) {
        self.doubts.has_other.store(true, Relaxed);
        self.warn(topic, message);
    }

    pub fn has_doubt(&self) -> bool {
        self.doubts.has_other.load(Relaxed)
    }

    /// Call it before an answer that rests on the whole list of snapshots.
    pub async fn doubt_list_unless_current(&self) -> Result<()> {
        let ledger = self.ledger()?;
        let (is_current, silent) =
            tokio::try_join!(ledger.ask(IsCurrent), ask_if_known(&ledger, WhoMayKnowMore))?;
        if !is_current && !self.doubts.is_replaced.swap(true, Relaxed) {
            self.warn(
                Topic::StaleList,
                "half of the nodes or more don't answer the leader, and if they have been recovered without it, they may have newer \
                 snapshots; see `cairn status`",
            );
        }
        if is_current && !silent.is_empty() && !self.doubts.has_gone_back.swap(true, Relaxed) {
            self.warn(Topic::StaleList, escape(describe_doubt(&silent)));
        }
        Ok(())
    }

    /// Call it with the snapshot that `latest` has come to mean.
    pub async fn doubt_choice_if_forgotten(&self, id: SnapshotId) -> Result<()> {
        if ask_if_known(&self.ledger()?, MayHaveBeenForgotten(id)).await? {
            self.doubt(
                Topic::ForgottenSnapshot,
                format!(
                    "`latest` is snapshot {id}, which may have been forgotten before the ledger was lost; name it by its id if \
                     it is the right one, and have the admin review the list and run `cairn hold release {LOST_LEDGER_HOLD}`"
                ),
            );
        }
        Ok(())
    }

    pub(crate) fn key_files(&self) -> Vec<std::path::PathBuf> {
        self.connection.key_files()
    }

    pub fn ledger(&self) -> Result<LedgerClient> {
        Ok(self.connection.ledger()?.noting_fragile_changes_in(self.fragile.clone()))
    }

    pub fn cluster(&self) -> Result<Cluster> {
        Ok(Cluster::over(self.ledger()?))
    }

    pub(crate) fn inform(&self, topic: Topic, message: impl Into<String>) {
        (self.listener)(Notice { severity: Severity::Info, topic, message: message.into() });
    }

    pub(crate) fn note(&self, topic: Topic, message: impl Into<String>) {
        (self.listener)(Notice { severity: Severity::Note, topic, message: message.into() });
    }

    pub(crate) fn warn(&self, topic: Topic, message: impl Into<String>) {
        (self.listener)(Notice { severity: Severity::Warning, topic, message: message.into() });
    }
}

/// A leader of the previous release doesn't know the question, and so has no doubts.
pub(crate) async fn ask_if_known<R: LeaderRpc<Reply: Default>>(
    ledger: &LedgerClient,
    question: R,
) -> Result<R::Reply> {
    match ledger.ask(question).await {
        Err(error) if error.is(ErrorKind::Newer) => Ok(Default::default()),
        answer => answer,
    }
}

impl Deref for Call {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}
