//! Requests to the ledger. [`crate::queries`] has those that only read its state.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cairn_core::{
    Build, Epoch, ErrorCode, GroupId, LedgerId, Level, NodeId, ObjectId, Position, Principal, Result,
    SnapshotId, WriterId, ensure, error,
};
use cairn_env::{Access, Endpoint, Env, Rpc, rpc, wire};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{ClusterMap, Command, Confirmed, Ledger, Link, Outcome, Seen, leader_rpc, queries::Summary};
pub use crate::{
    node_report::{DiskReport, DiskState, NodeReport},
    to_leader::LeaderRpc,
};

#[derive(Serialize, Deserialize)]
pub struct ToLeader<R> {
    /// The ledger that the caller has been talking to. Any other refuses the request.
    pub ledger: Option<LedgerId>,
    pub request: R,
    #[serde(default)]
    pub seen: Seen,
    /// An address that the caller can't reach. If that is the leader's, the node passes the request on.
    #[serde(default)]
    pub unreachable: Option<Arc<str>>,
    /// Goes with `unreachable`.
    #[serde(default)]
    pub signed: Option<Signed>,
    /// Set by the node that passes it on. The leader then believes only what is signed.
    #[serde(default)]
    pub is_passed_on: bool,
    /// It isn't signed. A node that changed it could only turn the request away.
    #[serde(default)]
    pub confirmed: Confirmed,
    /// The highest level that the sender can read. It isn't signed either. Releases before 0.5.0 don't say.
    #[serde(default)]
    pub level: Level,
}

/// The request again, as its sender encoded it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Signed {
    pub message: bytes::Bytes,
    pub proof: bytes::Bytes,
}

impl<R: LeaderRpc> ToLeader<R> {
    pub fn sign(&self, env: &Env) -> Option<Signed> {
        let message = wire::encode(&(R::METHOD, self.ledger, &self.seen, wire::encode(&self.request)));
        Some(Signed { proof: env.network().sign(&message)?.into(), message: message.into() })
    }

    /// Whose request it is, and what they asked. `peer` is who delivered it.
    pub fn authenticate(self, env: &Env, peer: Principal) -> Result<(Principal, Self)> {
        if !self.is_passed_on {
            return Ok((peer, self));
        }
        let forged = || error!(Denied, "this request lacks the signature of its sender");
        let Signed { message, proof } = self.signed.ok_or_else(forged)?;
        let sender = env.network().signer(&message, &proof).ok_or_else(forged)?;
        let (method, ledger, seen, request): (String, _, _, Vec<u8>) = wire::decode(&message, R::METHOD)?;
        ensure!(method == R::METHOD, Denied, "the signature is for another request");
        let call =
            Self { seen, confirmed: self.confirmed, ..Self::new(ledger, wire::decode(&request, R::METHOD)?) };
        let may = matches!(peer, Principal::Node(_)) && call.may_be_passed_on_for(sender);
        ensure!(may, Denied, "that request may not be passed on");
        Ok((sender, call))
    }

    /// The node in between could repeat a signed request at any time. So what only managers may change goes to the
    /// leader directly.
    pub fn may_be_passed_on_for(&self, sender: Principal) -> bool {
        use Access::{Members, Monitors, Readers, Writers};
        let access = self.request.access();
        access.admits(sender)
            && (matches!(sender, Principal::Node(_))
                || matches!(access, Members | Readers | Writers | Monitors))
    }
}

impl<R> ToLeader<R> {
    pub fn new(ledger: Option<LedgerId>, request: R) -> Self {
        Self {
            ledger,
            request,
            seen: Seen::default(),
            confirmed: Confirmed::default(),
            unreachable: None,
            signed: None,
            is_passed_on: false,
            level: Level::NEWEST,
        }
    }

    /// Call it on the leader. Trying again would not help the caller, whose writers and tickets went with its ledger.
    pub fn check_ledger(&self, ours: LedgerId) -> Result<()> {
        let theirs = self.ledger.unwrap_or(ours);
        if theirs != ours {
            let refusal = error!(
                Denied,
                "this command began with ledger {theirs}, but the cluster's is {ours}, as after `cairn recover`; run it again"
            );
            return Err(refusal.with_code(ErrorCode::Stale));
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
pub enum Routed<T> {
    Served(T),
    /// This node doesn't lead. It names the one that does, if it knows.
    Redirect(Option<Endpoint>),
    /// The reply takes `len` bytes, which is too long for one message. Fetch it with [`GetPart`].
    Long {
        ticket: u64,
        len: u64,
    },
}

impl<T: DeserializeOwned> Routed<T> {
    /// The whole reply that `node` gave to a request of this method.
    pub async fn fetch(self, env: &Env, node: &Endpoint, method: &str) -> Result<T> {
        let (ticket, len) = match self {
            Self::Served(reply) => return Ok(reply),
            Self::Redirect(_) => return Err(error!(Unavailable, "{} doesn't lead", node.address)),
            Self::Long { ticket, len } => (ticket, len),
        };
        let mut bytes = Vec::new();
        while (bytes.len() as u64) < len {
            let part = env.call(node, &GetPart { ticket, offset: bytes.len() as u64 }).await?;
            ensure!(!part.is_empty(), Unavailable, "the reply of {} is cut short", node.address);
            bytes.extend_from_slice(&part);
        }
        env.in_place(|| wire::decode(&bytes, method))
    }
}

/// The part of a long reply that begins at `offset`.
#[derive(Serialize, Deserialize)]
pub struct GetPart {
    pub ticket: u64,
    pub offset: u64,
}
rpc!(GetPart, "ledger.part", Members, bytes::Bytes);

/// A page of the live packs of a [view](crate::View::packs_ticket), and the writer at which the next begins. The answer is `None`
/// if this leader doesn't have that view.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetPackPage {
    pub ticket: u64,
    pub first: WriterId,
}
leader_rpc!(GetPackPage, "ledger.pack_page", Members, Option<(bytes::Bytes, Option<WriterId>)>);

impl<R: LeaderRpc> Rpc for ToLeader<R> {
    const METHOD: &'static str = R::METHOD;
    const ACCESS: Access = R::ACCESS;
    type Reply = Routed<R::Reply>;
}

/// Asks any node who leads.
#[derive(Serialize, Deserialize)]
pub struct WhoLeads;
rpc!(WhoLeads, "ledger.who_leads", Members, Option<Endpoint>);

/// Any node answers this once its replica shows a slow node other than these.
#[derive(Serialize, Deserialize)]
pub struct AwaitVerdict(pub Vec<NodeId>);
rpc!(AwaitVerdict, "ledger.await_verdict", Members, ());

/// Carries filler over a link that is on [trial](crate::slowness::Trial), as the bulk of the request or of the reply.
#[derive(Serialize, Deserialize)]
pub struct TryLink {
    pub reply_bytes: u32,
}
rpc!(TryLink, "ledger.try_link", Nodes, ());

/// Has a node leave its ledger for another, whose first state comes in pieces, in order.
#[derive(Serialize, Deserialize)]
pub struct Succeed {
    pub ledger: LedgerId,
    pub offset: u64,
    pub piece: bytes::Bytes,
    pub is_last: bool,
    /// The highest level that the sender knows. Releases before 0.5.0 don't say.
    #[serde(default)]
    pub sender_level: Level,
}
rpc!(Succeed, "ledger.succeed_in_pieces", Admin, ());

impl Succeed {
    /// Well inside one message.
    const PIECE_BYTES: usize = 4 << 20;

    pub fn pieces(ledger: &Ledger) -> Vec<Self> {
        let state = bytes::Bytes::from(ledger.encode());
        let piece = |offset: usize| {
            let end = state.len().min(offset + Self::PIECE_BYTES);
            let (piece, is_last) = (state.slice(offset..end), end == state.len());
            Self { sender_level: Level::NEWEST, ledger: ledger.id(), offset: offset as u64, piece, is_last }
        };
        (0..state.len()).step_by(Self::PIECE_BYTES).map(piece).collect()
    }
}

/// Commits a command.
#[derive(Clone, Serialize, Deserialize)]
pub struct Submit {
    pub command: Command,
    /// The version of the caller's map, or zero.
    pub map_version: u64,
    pub build: Build,
    #[serde(default)]
    pub link: Option<Link>,
    /// The pieces of the map that the caller holds, if it can take a newer one as changes.
    #[serde(default)]
    pub held_pieces: Option<Vec<crate::map_pieces::PieceName>>,
    /// A view may come without its lists, since the caller has a replica.
    #[serde(default)]
    pub omits_lists: bool,
}

impl LeaderRpc for Submit {
    const METHOD: &'static str = "ledger.submit";
    const ACCESS: Access = Access::Members;
    type Reply = Submitted;

    fn access(&self) -> Access {
        self.command.access()
    }
}

#[derive(Serialize, Deserialize)]
pub struct Submitted {
    /// The ledger's verdict. It is final, unlike an error of the request itself.
    pub outcome: Result<Outcome>,
    /// At or after the command's own position.
    pub position: Position,
    /// One of these two is present if the caller's map is older.
    pub map: Option<ClusterMap>,
    #[serde(default)]
    pub map_changes: Option<crate::map_pieces::MapChanges>,
    /// For a change that [protects](Command::protects): it would outlast the promised old disks.
    #[serde(default)]
    pub is_lasting: bool,
    /// The command committed a snapshot, which too few voters have for it to outlast the promised old disks.
    #[serde(default)]
    pub is_fragile: bool,
}

/// Renews a writer's lease, outside the log. It fails as `Fenced` once the writer is closed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat(pub WriterId);
leader_rpc!(Heartbeat, "ledger.heartbeat", Readers, Pulse);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Pulse {
    pub epoch: Epoch,
    pub map_version: u64,
    /// The admin wants this backup to end.
    #[serde(default)]
    pub is_stopped: bool,
    /// Since the last heartbeat, another backup has waited for a chunk that this one has claimed.
    #[serde(default)]
    pub is_contended: bool,
}

/// An index server says that others wait for chunks that these writers have claimed. Each hears of it with
/// its next heartbeat. The answer says for how long each has sent none.
#[derive(Clone, Serialize, Deserialize)]
pub struct Contend(pub Vec<WriterId>);
leader_rpc!(Contend, "ledger.contend", Nodes, Vec<std::time::Duration>);

/// Says that the caller has started again, and that these writers of its own have probably crashed. The
/// leader evicts each that misses its next two heartbeats, without waiting out the lease, and answers once
/// those are settled or a few seconds have passed, with its position.
#[derive(Clone, Serialize, Deserialize)]
pub struct Supersede(pub Vec<WriterId>);
leader_rpc!(Supersede, "ledger.supersede", Writers, Position);

/// A node's sign of life, outside the log.
#[derive(Clone, Serialize, Deserialize)]
pub struct Report(pub NodeReport);
leader_rpc!(Report, "ledger.report", Nodes, ());

/// A backup says which sites it has tried, and whether it reached each. Hosts accept no calls, so nobody else can find out.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReportReach(pub Vec<(String, bool)>);
leader_rpc!(ReportReach, "ledger.report_reach", Writers, ());

/// Asks a node how it stands now.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetReport;
rpc!(GetReport, "ledger.get_report", Nodes, NodeReport);

/// Asks which groups may have objects that can't be read now (rule 21), and which of these packs lie in those.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetDoubts(pub Vec<ObjectId>);
leader_rpc!(GetDoubts, "ledger.doubts", Readers, Doubts);

#[derive(Default, Serialize, Deserialize)]
pub struct Doubts {
    pub groups: BTreeSet<GroupId>,
    /// Whether any of those groups has a live pack or a listed segment.
    pub touch_stored_data: bool,
    pub packs: Vec<(ObjectId, GroupId)>,
    /// Some of the groups are in doubt only because nodes that are up have yet to count their shards.
    #[serde(default)]
    pub await_counts: bool,
}

/// Whether this snapshot may need something in a group that is in doubt.
#[derive(Clone, Serialize, Deserialize)]
pub struct IsInDoubt(pub SnapshotId);
leader_rpc!(IsInDoubt, "ledger.is_in_doubt", Readers, bool);

#[derive(Clone, Serialize, Deserialize)]
pub struct GetStatus;
leader_rpc!(GetStatus, "ledger.get_status", Members, Status);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub summary: Summary,
    pub map: ClusterMap,
    pub leader: NodeId,
    pub voters: Vec<NodeId>,
    /// The voters are those that these nodes call for, and the change to them has committed.
    pub is_seated: bool,
    /// The latest report of each node that the leader has heard from lately.
    pub reports: BTreeMap<NodeId, NodeReport>,
    /// By how many bytes a day the groups have been growing, parity included.
    pub growth: Option<u64>,
    /// The members that don't count towards most of them, by the admin's word.
    #[serde(default)]
    pub declared_gone: Vec<NodeId>,
    /// In a cluster with sites, nodes that both answer the leader, though the first can't call the second.
    #[serde(default)]
    pub broken_paths: Vec<[NodeId; 2]>,
    /// For each site, the hosts whose last backups couldn't reach it. Only a caller that sees all hosts is told.
    #[serde(default)]
    pub cut_off_hosts: BTreeMap<String, Vec<String>>,
    /// The room that is kept from backups for copies of what is left of lost packs, without parity.
    #[serde(default)]
    pub claimed_bytes: u64,
    /// See [`crate::successors::WhoMayKnowMore`]. A new leader may name some for a moment.
    #[serde(default)]
    pub may_know_more: Vec<String>,
}

/// Fields go by their place, so a new one must come last.
#[test]
fn this_build_and_0_3_0_read_each_others_requests_to_the_leader() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Released {
        ledger: Option<LedgerId>,
        request: u8,
        seen: Seen,
        unreachable: Option<String>,
        signed: Option<u8>,
        is_passed_on: bool,
    }
    let (ledger, unreachable) = (Some(LedgerId(1)), Some("leader:7440".into()));
    let released =
        Released { ledger, request: 2, seen: Seen::default(), unreachable, signed: None, is_passed_on: true };
    let mut call: ToLeader<u8> = wire::decode(&wire::encode(&released), "test").unwrap();
    assert_eq!((call.unreachable.as_deref(), call.is_passed_on), (Some("leader:7440"), true));
    call.confirmed.note(LedgerId(1), SnapshotId(3));
    assert_eq!(wire::decode(&wire::encode(&call), "test"), Ok(released));
}
