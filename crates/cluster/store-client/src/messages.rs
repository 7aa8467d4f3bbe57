//! Requests to a storage node.

use std::time::Duration;

use cairn_core::{LedgerId, ObjectId, ObjectRef, Position, Principal, Result, WriterId};
use cairn_env::rpc;
use cairn_ledger::leader_rpc;
use serde::{Deserialize, Serialize};

use crate::{Ranges, ShardHeader};

/// The most objects that one request may name. It bounds a reply, and the work behind it.
pub const MAX_BATCH: usize = 1024;

/// Stores a shard durably. The bulk is its body, after the `staged` bytes that were sent ahead.
#[derive(Serialize, Deserialize)]
pub struct Put {
    pub header: ShardHeader,
    pub staged: u32,
    /// Where in the object its tree chunks begin. It is advice: the node may keep a copy of them on its SSD.
    #[serde(default)]
    pub trees_from: Option<u32>,
    /// Of the staged bytes. Sound parts of another shard of the same name may have come in between (rule 26).
    #[serde(default)]
    pub staged_digest: Option<Digest>,
    /// How long the shard may wait for others to share its sync, without holding up its writer.
    #[serde(default)]
    pub patience: std::time::Duration,
    /// The length of all the objects that the writer has given up, to write them again under other names.
    #[serde(default)]
    pub abandoned_bytes: u64,
}
rpc!(Put, "store.put", Writers, Stored);

impl Put {
    /// Whether `body` begins with the bytes that the writer sent ahead, as far as it says.
    pub fn has_staged(&self, body: &[u8]) -> bool {
        self.staged_digest.is_none_or(|digest| digest == Digest::of(&body[..self.staged as usize]))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Stored {
    /// Another node may have acknowledged its shard, lost its disk, and looked for things to rebuild before this
    /// shard arrived. So once all nodes have answered, the writer must ask whether they still have theirs.
    pub needs_confirming: bool,
}

/// Asks how the node is getting on with its shard of this object. If that hasn't been read from the network yet, the
/// answer is about the shard that has waited longest, if any waits.
#[derive(Serialize, Deserialize)]
pub struct AskProgress(pub ObjectId);
rpc!(AskProgress, "store.progress", Writers, Option<Progress>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Progress {
    pub waited: Duration,
    /// How many other shards its disk has stored in that time.
    pub stored_meanwhile: u32,
    /// The time since its disk last stored any.
    pub idle: Option<Duration>,
}

/// Sends part of a body ahead, so that a limited upload is smooth. The node promises nothing about it.
#[derive(Serialize, Deserialize)]
pub struct Stage {
    pub header: ShardHeader,
    pub offset: u32,
    /// As in [`Put`].
    #[serde(default)]
    pub abandoned_bytes: u64,
}
rpc!(Stage, "store.stage", Writers, ());

/// Tells the node that counts for a host of an object that the host is sending. The answer is the quota's verdict.
#[derive(Serialize, Deserialize)]
pub struct CountUpload {
    pub by: Principal,
    pub header: ShardHeader,
    /// As in [`Put`].
    pub abandoned_bytes: u64,
}
rpc!(CountUpload, "store.count_upload", Nodes, Result<()>);

/// Ranges of a shard's payload.
#[derive(Clone, Serialize, Deserialize)]
pub struct Piece {
    pub object: ObjectRef,
    pub slot: u8,
    pub ranges: Ranges,
}

/// Reads pieces. The reply's bulk holds those that passed their checksums, back to back.
#[derive(Serialize, Deserialize)]
pub struct Read(pub Vec<Piece>);
rpc!(Read, "store.read", Readers, Vec<Result<()>>);

/// A [`Read`] of tree chunks, which the node should have on its SSD for the next mark.
#[derive(Serialize, Deserialize)]
pub struct ReadTrees(pub Read);
rpc!(ReadTrees, "store.read_trees", Nodes, Vec<Result<()>>);

/// A [`Read`] whose bytes a host waits for. It takes its turn on the disks as a restore does.
#[derive(Serialize, Deserialize)]
pub struct ReadForHost(pub Read);
rpc!(ReadForHost, "store.read_for_host", Nodes, Vec<Result<()>>);

/// A [`Read`] for a repair or a move. It gives way to backups unless it is urgent.
#[derive(Serialize, Deserialize)]
pub struct ReadForRepair {
    pub read: Read,
    pub is_urgent: bool,
}
rpc!(ReadForRepair, "store.read_for_repair", Nodes, Vec<Result<()>>);

/// Has a node rebuild a shard that the caller lacks, from the object's others. The reply's bulk is its payload.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct RebuildShard {
    pub header: ShardHeader,
    pub is_urgent: bool,
}
rpc!(RebuildShard, "store.rebuild_shard", Nodes, ());

/// Has a node work out what the shards in its site add to a rebuilt one, and to the check of that. The reply is the hash of the
/// latter, the residue. Its bulk is the former, and then the residue if that is wanted.
#[derive(Serialize, Deserialize)]
pub struct SumShards {
    pub shard: RebuildShard,
    /// The `k` slots to rebuild from, and then the one that must agree with them.
    pub sources: Vec<u8>,
    /// Those of them to read. The others count as zeros.
    pub own: Vec<u8>,
    pub wants_residue: bool,
}
rpc!(SumShards, "store.sum_shards", Nodes, [u8; 32]);

/// Asks for the digest of some parts of a pack's shard. Each is a start and an end in the payload, and they are in
/// order. The node remembers each part's digest, so callers should cut where chunks end.
#[derive(Serialize, Deserialize)]
pub struct GetDigest {
    pub object: ObjectRef,
    pub slot: u8,
    pub parts: Vec<(u32, u32)>,
}
rpc!(GetDigest, "store.digest", Writers, Digest);

/// The same for a data shard that another node of the pack rebuilds from the rest. It is from level 8.
#[derive(Serialize, Deserialize)]
pub struct GetRebuiltDigest(pub GetDigest);
rpc!(GetRebuiltDigest, "store.rebuilt_digest", Writers, Digest);

pub const MAX_DIGEST_PARTS: usize = 8192;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest([u8; 32]);

impl Digest {
    pub fn of(part: &[u8]) -> Self {
        Self(blake3::hash(part).into())
    }

    pub fn of_all(parts: impl Iterator<Item = Self>) -> Self {
        Self::of(&parts.flat_map(|part| part.0).collect::<Vec<_>>())
    }
}

/// Rule 27: has a node of a pack compare all its shards, and see to it that wrong parity is mended.
#[derive(Serialize, Deserialize)]
pub struct VerifyParity {
    pub pack: ObjectRef,
    /// Read the shards whoever wrote them, and even if they have been compared before.
    pub afresh: bool,
}
rpc!(VerifyParity, "store.verify_parity", Readers, Parity);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Parity {
    /// No shard that could be read contradicts the others, at least not any more.
    Agrees,
    /// They do, and without a key nobody can tell which is right. The pack has been rejected.
    Disputed,
}

/// Tells a node that all the shards of one of its packs have been compared, and agree.
#[derive(Serialize, Deserialize)]
pub struct NoteAgreement(pub ObjectRef);
rpc!(NoteAgreement, "store.note_agreement", Nodes, ());

/// Tells a node that its parity shard of this pack contradicts the others.
#[derive(Serialize, Deserialize)]
pub struct MendParity(pub ObjectRef);
rpc!(MendParity, "store.mend_parity", Nodes, ());

/// Asks what a node holds of each object. With `verify` it first reads each shard in full.
#[derive(Serialize, Deserialize)]
pub struct Survey {
    pub objects: Vec<ObjectId>,
    pub verify: bool,
    /// The caller will do something that can't be undone, so the node mustn't answer unless it has listed all its disks.
    #[serde(default)]
    pub is_final: bool,
}
rpc!(Survey, "store.survey", Readers, Vec<Option<Held>>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Held {
    pub header: ShardHeader,
    /// It doesn't count and is being rebuilt: some block of it is damaged, or its disk can't be relied on.
    pub rotten: bool,
    /// It is `rotten` only because its disk is being retired. That disk stays until the shard has been moved.
    #[serde(default)]
    pub is_leaving: bool,
}

/// Rule 5: lists a closed writer's shards, from sequence number `from` on. The node answers once it has
/// applied the position that closed the writer, so it will acknowledge no shard that it doesn't list.
#[derive(Serialize, Deserialize)]
pub struct Seal {
    pub ledger: LedgerId,
    pub writer: WriterId,
    pub closed: Position,
    pub from: u32,
}
rpc!(Seal, "store.seal", Trusted, Sealed);

#[derive(Serialize, Deserialize)]
pub struct Sealed {
    /// [`MAX_BATCH`] of them, unless this is the last page.
    pub shards: Vec<ShardHeader>,
    /// The node has served on the same disks, without a break, since before the writer opened. So none can have
    /// been lost or rolled back, and it never acknowledged a shard that it lacks.
    pub is_witness: bool,
}

/// Rule 19: lists a writer's shards from sequence number `from` on, a page of [`MAX_BATCH`] at a time. Any that
/// the node acknowledges without having listed it is marked [`Stored::needs_confirming`].
#[derive(Serialize, Deserialize)]
pub struct ListWritten {
    pub writer: WriterId,
    pub from: u32,
}
rpc!(ListWritten, "store.list_written", Trusted, Vec<ShardHeader>);

/// Answered once the node has removed what was garbage at this position, or has tried and failed.
#[derive(Serialize, Deserialize)]
pub struct AwaitSweep(pub Position);
rpc!(AwaitSweep, "store.await_sweep", Trusted, ());

/// Tells the leader that a segment seems damaged. A node checks that for itself, and then rebuilds it from its packs.
#[derive(Clone, Serialize, Deserialize)]
pub struct Suspect(pub ObjectId);
leader_rpc!(Suspect, "index.suspect", Readers, ());
