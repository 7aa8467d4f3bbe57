//! Asking the cluster for a push.

use std::{collections::BTreeSet, time::Duration};

use cairn_core::{Result, SnapshotId, Timestamp};
use cairn_ledger::leader_rpc;
use cairn_ledger_client::LedgerClient;
use serde::{Deserialize, Serialize};

use crate::{Access, Address};

#[derive(Clone, Serialize, Deserialize)]
pub struct Options {
    pub address: Address,
    /// `None` is the leader's own.
    pub access: Option<Access>,
    /// `None` keeps the mirror's.
    pub delay: Option<Duration>,
    /// For all nodes together.
    pub bytes_per_second: Option<u64>,
    /// Replace every pack that holds garbage, however little.
    pub purge: bool,
    /// Go on from what is there, though it lacks a push or its catalogue, or has snapshots that the ledger never had.
    pub anew: bool,
    /// Make it this cluster's mirror, though another that is related by a fill has pushed last.
    #[serde(default)]
    pub take_over: bool,
    /// Only the leader sets this, if `access` leads to another place than its own keys do.
    #[serde(default)]
    pub is_namesake: bool,
    #[serde(default)]
    pub revising: Option<super::erasures::Revising>,
    /// The admin agrees to lose the snapshots that a shorter `delay` drops.
    #[serde(default)]
    pub may_drop: bool,
    /// Carries [`Progress::delay_seen`] to another node.
    #[serde(default)]
    pub delay_seen: Option<Duration>,
}

impl Options {
    /// A plain push, with the leader's keys.
    pub fn to(address: Address) -> Self {
        let (access, delay, bytes_per_second, purge, anew, take_over, is_namesake, may_drop) =
            Default::default();
        Self {
            address,
            access,
            delay,
            bytes_per_second,
            purge,
            anew,
            take_over,
            is_namesake,
            revising: None,
            may_drop,
            delay_seen: None,
        }
    }

    /// What the ledger knows the mirror by.
    pub(super) fn name(&self) -> String {
        if let Some(revising) = &self.revising {
            return revising.name.clone();
        }
        match self.access.as_ref().filter(|_| self.is_namesake) {
            Some(access) => super::namesakes::name_of(&self.address, access),
            None => self.address.to_string(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Waiting,
    Surveying,
    Marking,
    Comparing,
    Sending,
    Committing,
    Sweeping,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub phase: Phase,
    pub manifest: u32,
    /// All that the mirror has, the forgotten ones included.
    pub snapshots: u64,
    pub snapshots_added: u64,
    /// They are damaged in the cluster, or may be, and the mirror didn't have them yet.
    pub snapshots_left_out: u64,
    /// Known before the sending begins.
    pub bytes_to_send: u64,
    /// Packs, index and catalogue.
    pub bytes_sent: u64,
    pub bytes_stored: u64,
    pub objects_mended: u64,
    pub objects_removed: u64,
    /// Why some objects that nothing needs are still there.
    pub refused_removal: Option<String>,
    /// Why forgotten data stays for longer than the delay.
    #[serde(default)]
    pub held_back: Option<String>,
    /// The nodes that can't reach the mirror, each with the reason.
    #[serde(default)]
    pub nodes_left_out: Vec<String>,
    /// The bucket's object lock keeps all that the mirror needs until then.
    #[serde(default)]
    pub locked_until: Option<Timestamp>,
    /// Why that lock couldn't be renewed.
    #[serde(default)]
    pub refused_lock: Option<String>,
    /// After a push that only revises, the host's snapshots that the cluster no longer has, and so can't revise.
    #[serde(default)]
    pub only_in_mirror: BTreeSet<SnapshotId>,
    /// Their delay was over.
    #[serde(default)]
    pub snapshots_dropped: u64,
    /// After a take-over, those that the mirror listed and this cluster doesn't, and the first of their ids.
    #[serde(default)]
    pub snapshots_unlisted: u64,
    #[serde(default)]
    pub first_unlisted: Vec<SnapshotId>,
    /// Why the last attempt failed, while the push tries again.
    #[serde(default)]
    pub interruption: Option<String>,
    /// The ledger's delay as this push has found it or left it. A longer one is from a later command, and stays.
    #[serde(default)]
    pub delay_seen: Option<Duration>,
}

/// Starts a push, or asks after the one that has this ticket.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Push {
    pub ticket: u64,
    pub options: Options,
}
leader_rpc!(Push, "mirror.push", Admin, (Progress, Option<Result<()>>));

/// The same for a take-over or a revision. A leader of 0.5.0 refuses this name, and would otherwise make a plain push.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct PushWithNewOptions(pub Push);
leader_rpc!(PushWithNewOptions, "mirror.push_with_new_options", Admin, (Progress, Option<Result<()>>));

/// Has the cluster push, and waits for that, through changes of leader. The push stops soon after this is dropped.
pub async fn push(
    ledger: &LedgerClient,
    options: Options,
    mut show: impl FnMut(&Progress),
) -> Result<Progress> {
    // The wait may outlast every node that the credential names.
    ledger.map().await?;
    let mut request = Push { ticket: ledger.env().random(), options };
    loop {
        let (progress, outcome) = match request.options.take_over || request.options.revising.is_some() {
            true => ledger.ask(PushWithNewOptions(request.clone())).await?,
            false => ledger.ask(request.clone()).await?,
        };
        request.options.delay_seen = progress.delay_seen.or(request.options.delay_seen);
        show(&progress);
        if let Some(outcome) = outcome {
            return outcome.map(|()| progress);
        }
    }
}
