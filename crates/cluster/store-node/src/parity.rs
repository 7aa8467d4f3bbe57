//! Verifying that a pack's parity agrees with its data, and mending it if not (rule 27).
//!
//! A node has no key, so it never changes a data shard: hosts may have verified those very bytes. It replaces a parity
//! shard only if another one confirms the data. If none does, either side may be the wrong one. The pack is then
//! rejected, and all its shards stay as they are for a reader who can tell.
//!
//! # Rule 27: Parity is checked before it is relied on
//!
//! A node compares a pack's shards before a second host relies on the pack. Whoever rebuilds bytes without a key reads
//! one shard more than it needs. Only the admin's check, which has the keys, copies from a rejected pack.
//!
//! Collection compares what it copies from a host's pack with parity, and salvage compares all shards. Only a pack that
//! may have been acknowledged is salvaged from `k` shards alone. Across sites, each site adds up its own shards, and
//! the extra shard is compared by its hash.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
    time::Duration,
};

use cairn_core::{NodeId, ObjectId, ObjectKind, ObjectRef, Principal, Result, error};
use cairn_ledger::{ClusterMap, Command, Writer};
use cairn_store_client::{
    Located, ShardHeader, Stripe, erasure,
    messages::{MendParity, NoteAgreement, Parity, VerifyParity},
};
use cairn_store_disk::disks::Unproved;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::Store;

/// How many packs a node verifies at once. Each takes the memory of all its shards.
const LANES: usize = 7;
/// Two generations take about 15 MB. A pack that is forgotten is verified again.
const GENERATION_PACKS: usize = 500_000;
/// How many packs a node keeps in mind to verify again once their silent nodes are back, and how often it looks.
const MOST_UNFINISHED: usize = 100_000;
const UNFINISHED_PAUSE: Duration = Duration::from_secs(10);
/// The scrubs wait no longer than this for one comparison.
const SCRUB_PATIENCE: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Verifier {
    /// A pack always takes the same lane, so a crowd that asks about it costs one reading.
    lanes: [tokio::sync::Mutex<()>; LANES],
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    young: BTreeSet<ObjectId>,
    old: BTreeSet<ObjectId>,
    /// Packs whose shards agreed, each with the nodes whose shards couldn't be compared.
    unfinished: BTreeMap<ObjectId, Vec<NodeId>>,
}

impl Known {
    fn agrees(&self, pack: ObjectId) -> bool {
        self.all_agree(pack) || self.unfinished.contains_key(&pack)
    }

    fn all_agree(&self, pack: ObjectId) -> bool {
        self.young.contains(&pack) || self.old.contains(&pack)
    }

    fn note_agreement(&mut self, pack: ObjectId, silent: Vec<NodeId>) {
        self.forget(pack);
        if silent.is_empty() {
            if self.young.len() >= GENERATION_PACKS {
                self.old = take(&mut self.young);
            }
            self.young.insert(pack);
        } else if self.unfinished.len() < MOST_UNFINISHED {
            self.unfinished.insert(pack, silent);
        }
    }

    fn forget(&mut self, pack: ObjectId) {
        self.young.remove(&pack);
        self.old.remove(&pack);
        self.unfinished.remove(&pack);
    }
}

impl Store {
    pub(super) async fn verify_parity(
        self: Arc<Self>,
        peer: Principal,
        VerifyParity { pack, afresh }: VerifyParity,
    ) -> Result<Parity> {
        self.admit(peer)?;
        self.own_shard_of(pack)?;
        let is_known = || !afresh && self.verifier.known.lock().agrees(pack.id);
        if is_known() || (!afresh && self.needs_no_proof(peer, pack.id)) {
            return Ok(Parity::Agrees);
        }
        let _lane = self.verifier.lanes[pack.id.0 as usize % LANES].lock().await;
        if is_known() { Ok(Parity::Agrees) } else { self.compare_shards(pack, !afresh).await }
    }

    /// A host risks nothing new by relying on its own pack, and the parity that a node computed is trusted.
    fn needs_no_proof(&self, peer: Principal, pack: ObjectId) -> bool {
        let is_peer = |writer| matches!(peer, Principal::Host { id, .. } if id == writer);
        self.replica
            .read()
            .packs()
            .of_writer(pack.writer())
            .is_some_and(|packs| packs.host.is_none_or(is_peer))
    }

    /// A caller may name any length and group, so only a shard that matches shows that there is such a pack.
    fn own_shard_of(&self, pack: ObjectRef) -> Result<ShardHeader> {
        let held = self.disks.find(pack.id).map(|held| held.header);
        held.filter(|header| header.object == pack && header.kind == ObjectKind::Pack)
            .ok_or_else(|| error!(Unavailable, "node {} has no shard of that pack", self.replica.node()))
    }

    /// Reads all shards, and has wrong parity mended or the pack rejected. `is_urgent` says that a backup waits.
    pub(super) async fn compare_shards(&self, pack: ObjectRef, is_urgent: bool) -> Result<Parity> {
        let (map, stripe, wrong) = self.judge(pack, is_urgent).await?;
        let holders = |slot: u8| Located::new(&map, pack).group.slots[usize::from(slot)].holders();
        let silent: Vec<_> = stripe.silent.iter().flat_map(|&slot| holders(slot)).collect();
        drop(stripe);
        self.verifier.known.lock().forget(pack.id);
        let Some(wrong) = wrong else {
            if self.is_yet_to_reject(pack.id) {
                tracing::error!(pack = %pack.id, "the shards of a pack contradict each other; run `cairn check --read-data`");
                self.ledger.submit(Command::Reject(vec![pack.id])).await?;
            }
            return Ok(Parity::Disputed);
        };
        for node in wrong.into_iter().flat_map(holders).filter_map(|node| map.node(node)) {
            let mended = self.env.call(&node.endpoint(), &MendParity(pack)).await;
            mended
                .map_err(|error| error!(Unavailable, "node {} can't mend wrong parity: {error}", node.id))?;
        }
        if silent.is_empty() {
            self.share_agreement(Located::new(&map, pack));
        }
        self.verifier.known.lock().note_agreement(pack.id, silent);
        Ok(Parity::Agrees)
    }

    /// Hosts ask another node while this one is slow or down. That would read every shard again, and so wait for this
    /// one after all. A message that is lost costs only that.
    fn share_agreement(&self, Located { map, group, object }: Located<'_>) {
        let others = group.nodes().filter(|&node| node != self.replica.node() && map.is_up(node));
        for node in others.filter_map(|node| map.node(node)) {
            let (env, node) = (self.env.clone(), node.endpoint());
            self.env.spawn(async move { env.call(&node, &NoteAgreement(object)).await }).detach();
        }
    }

    pub(super) async fn note_agreement(
        self: Arc<Self>,
        peer: Principal,
        NoteAgreement(pack): NoteAgreement,
    ) -> Result<()> {
        self.admit(peer)?;
        self.own_shard_of(pack)?;
        self.verifier.known.lock().note_agreement(pack.id, Vec::new());
        Ok(())
    }

    fn is_yet_to_reject(&self, pack: ObjectId) -> bool {
        let ledger = self.replica.read();
        let packs = ledger.packs();
        packs.is_live(pack) && (!packs.lost().contains(&pack) || packs.may_be_found(pack))
    }

    /// The pack's shards, and what [`erasure::wrong_parity`] makes of them.
    async fn judge(
        &self,
        pack: ObjectRef,
        is_urgent: bool,
    ) -> Result<(Arc<ClusterMap>, Stripe, Option<Vec<u8>>)> {
        let map = self.replica.read().shared_map();
        map.group(pack.group).filter(|group| !group.is_dissolved()).ok_or_else(|| {
            error!(Unavailable, "node {} knows no group {}", self.replica.node(), pack.group)
        })?;
        let at = Located::new(&map, pack);
        let whole = (0..erasure::shard_len(at.group.code(), pack.len)).into();
        let stripe = self.objects.for_repair(is_urgent).read_stripe(at, &whole, is_urgent).await;
        let (code, pieces) = (stripe.code, stripe.pieces.clone());
        let wrong = self.env.compute(move || erasure::wrong_parity(code, &pieces)).await;
        Ok((map, stripe, wrong))
    }

    /// The node that asks may have faulty memory itself, so this one works out its shard on its own.
    pub(super) async fn mend_parity(
        self: Arc<Self>,
        peer: Principal,
        MendParity(pack): MendParity,
    ) -> Result<()> {
        self.admit(peer)?;
        // A node to which the slot is moving may have no shard yet. It will copy the mended one.
        let Ok(header) = self.own_shard_of(pack) else { return Ok(()) };
        let (_, Stripe { code, mut pieces, .. }, wrong) = self.judge(pack, true).await?;
        let unconfirmed = || error!(Unavailable, "too few shards confirm the data of pack {}", pack.id);
        wrong.ok_or_else(unconfirmed)?.into_iter().for_each(|slot| pieces[usize::from(slot)] = None);
        if code.data == 1 || header.slot < code.data || pieces.iter().flatten().count() <= code.data.into() {
            return Err(unconfirmed());
        }
        let payload = self.env.compute(move || erasure::read_or_rebuild(code, &pieces, header.slot)).await;
        self.store_rebuilt(header, payload, true).await?;
        let host = self.replica.read().packs().of_writer(pack.id.writer()).and_then(|packs| packs.host);
        tracing::warn!(pack = %pack.id, ?host, "mended wrong parity; its writer may have faulty memory");
        Ok(())
    }

    /// A host's pack that no other host reuses would never be compared, and wrong parity would show only once it is
    /// needed. So the node of its first slot compares it when the scrub comes by, until all its shards have answered.
    pub(super) async fn compare_scrubbed(self: Arc<Self>, mut packs: mpsc::Receiver<Unproved>) {
        self.disks.until_after_life(0).await;
        while let Some((pack, reply)) = packs.recv().await {
            let (is_due, may_become_due) = {
                let ledger = self.replica.read();
                let (packs, writer) = (ledger.packs(), pack.id.writer());
                let slots = ledger.map().group(pack.group).map_or(&[][..], |group| &group.slots);
                let is_first = matches!(slots, [first, _, ..] if first.node == self.replica.node());
                let is_of_host = packs.of_writer(writer).is_some_and(|packs| packs.host.is_some());
                let is_uncommitted =
                    !packs.is_live(pack.id) && ledger.writer(writer).is_some_and(Writer::is_backup);
                (
                    is_first && is_of_host && packs.is_sound(pack.id),
                    is_first && (is_uncommitted || is_of_host && packs.may_be_found(pack.id)),
                )
            };
            let is_proved = if is_due {
                match timeout(SCRUB_PATIENCE, self.compare_shards(pack, false)).await {
                    Ok(Ok(Parity::Agrees)) => self.verifier.known.lock().all_agree(pack.id),
                    Ok(Ok(Parity::Disputed)) => true,
                    _ => {
                        tracing::warn!(pack = %pack.id, "can't verify parity; the next scrub tries again");
                        false
                    }
                }
            } else {
                !may_become_due
            };
            let _ = reply.send(is_proved);
        }
    }

    /// Compares the shards that were on silent nodes when their packs were verified, once those nodes are back.
    pub(super) async fn finish_verifying(self: Arc<Self>) {
        loop {
            sleep(UNFINISHED_PAUSE).await;
            let unfinished = self.verifier.known.lock().unfinished.clone();
            for (pack, silent) in unfinished {
                let is_back = |&node: &NodeId| self.replica.read().map().is_up(node);
                match self.disks.find(pack) {
                    None => self.verifier.known.lock().forget(pack),
                    Some(held) if silent.iter().any(is_back) => {
                        if let Err(error) = self.compare_shards(held.header.object, false).await {
                            tracing::warn!(%error, %pack, "can't verify parity");
                        }
                    }
                    Some(_) => {}
                }
            }
        }
    }
}
