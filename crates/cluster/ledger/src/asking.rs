//! The commands that a node's process is waiting for. Someone who has only a copy of its certificate can't add to them.

use std::sync::Arc;

use cairn_env::rpc;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Command;

/// Asks the process at a node's address whether it has submitted the command with this hash.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct IsAsking([u8; 32]);
rpc!(IsAsking, "ledger.is_asking", Nodes, bool);

impl IsAsking {
    pub fn of(command: &Command) -> Self {
        Self(blake3::hash(&cairn_core::numbered::canonical(command)).into())
    }
}

#[derive(Clone, Default)]
pub struct Asking(Arc<Mutex<Vec<IsAsking>>>);

/// Stands for one command, until it is dropped.
pub struct Asked<'a>(&'a Asking, IsAsking);

impl Asking {
    pub fn has(&self, question: &IsAsking) -> bool {
        self.0.lock().contains(question)
    }

    pub fn begin(&self, command: &Command) -> Asked<'_> {
        let question = IsAsking::of(command);
        self.0.lock().push(question.clone());
        Asked(self, question)
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        if let Some(at) = all.iter().position(|other| *other == self.1) {
            all.swap_remove(at);
        }
    }
}
