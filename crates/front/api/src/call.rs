//! One caller's use of a connection.

use std::{ops::Deref, sync::Arc};

use cairn_credentials::Connection;

use crate::{Notice, Severity, Topic};

/// A connection, and whoever hears the notices of the operations that are run with it. A server makes one for each
/// request, so that no request hears another's notices.
#[derive(Clone)]
pub struct Call {
    connection: Arc<Connection>,
    listener: Arc<dyn Fn(Notice) + Send + Sync>,
}

impl Call {
    /// `listener` gets each notice as it arises, so also those of an operation that then fails. It must not block.
    pub fn new(connection: Arc<Connection>, listener: impl Fn(Notice) + Send + Sync + 'static) -> Self {
        Self { connection, listener: Arc::new(listener) }
    }

    /// The same connection, with another listener.
    pub fn heard_by(&self, listener: impl Fn(Notice) + Send + Sync + 'static) -> Self {
        Self::new(self.connection.clone(), listener)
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

impl Deref for Call {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}
