//! Salvage (rule 5): what a backup stored before it died goes into the index, and its writer is settled.
//!
//! Nothing counts until it is committed, so a salvager may die, or meet a rival, at any point.
//!
//! # Rule 5: An unfinished backup is sealed, and then salvaged
//!
//! A backup that closes without finishing is *sealed*: a node acknowledges a shard only if, after the sync, its replica
//! still shows the writer open. Salvage then lists the writer's packs on the nodes, indexes each that has `k` shards,
//! at full width, and settles the writer. While silent nodes could hold more, it commits only the packs. A node that has
//! restarted, or has gained or lost a disk, since the writer opened can't vouch that it never had a shard.
//!
//! A pack that lacks a shard is copied, and waits if the store has no room for that. A backup that reused it would be confirmed
//! with less than its parity, though no disk had failed.

mod verdict;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cairn_core::{Entry, ErrorKind, HostId, IdRange, ObjectRef, Result, WriterId, ensure, error};
use cairn_format::pack::{self, PackBuilder};
use cairn_ledger::{Batch, Command, Group, Ledger, NodeState, Replica, Role, Writer};
use cairn_ledger_client::{Lease, LedgerClient};
use cairn_store_client::{Listing, ObjectWriter, Objects, Scrutiny};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use self::verdict::{Plan, judge};

/// A power cut in a rack of hosts closes hundreds of writers at once.
const WRITERS_AT_ONCE: usize = 8;
/// With [`WRITERS_AT_ONCE`], this bounds the packs in memory.
const PACKS_AT_ONCE: usize = 4;
/// While nodes are silent.
const BACKOFF: cairn_env::Backoff =
    cairn_env::Backoff::new(Duration::from_millis(100), Duration::from_secs(5));

struct Salvager {
    objects: Objects,
    replica: Replica,
    ledger: LedgerClient,
    turns: Semaphore,
}

/// What the nodes' listings allow for a pack.
#[derive(Clone, Copy, PartialEq)]
enum Way {
    Adopt,
    Copy,
    /// It was never acknowledged.
    CopyIfConfirmed,
}

/// A pack that is to become live, with its index entries.
type Saved = (ObjectRef, Vec<Entry>);

/// Salvages each closed writer, for ever, while this node leads.
pub async fn run(objects: Objects, replica: Replica, ledger: LedgerClient) {
    let salvager = Arc::new(Salvager { objects, replica, ledger, turns: Semaphore::new(WRITERS_AT_ONCE) });
    loop {
        salvager.replica.until_leader_is(true).await;
        tokio::select! {
            biased;
            () = salvager.replica.until_leader_is(false) => {}
            () = salvager.watch() => {}
        }
    }
}

fn closed_writers(ledger: &Ledger) -> impl Iterator<Item = WriterId> {
    ledger.writers().filter(|writer| writer.closed.is_some()).map(|writer| writer.id)
}

impl Salvager {
    async fn watch(self: &Arc<Self>) {
        let mut jobs = BTreeMap::new();
        loop {
            self.replica.until(|ledger| closed_writers(ledger).any(|id| !jobs.contains_key(&id))).await;
            let closed: Vec<_> = closed_writers(&self.replica.read()).collect();
            for id in closed {
                jobs.entry(id).or_insert_with(|| self.ledger.env().spawn(self.clone().persevere(id)));
            }
            // A job that has settled its writer has only its own lease left to close, and dropping does that.
            jobs.retain(|&id, _| !self.replica.read().is_settled(id));
        }
    }

    async fn persevere(self: Arc<Self>, id: WriterId) {
        let (mut backoff, mut tried, mut lacks_room) = (BACKOFF, BTreeMap::new(), false);
        loop {
            let turn = self.turns.acquire().await;
            let Some(writer) = self.replica.read().writer(id).cloned() else { return };
            let outcome = self.salvage(&writer, &mut tried, lacks_room).await;
            lacks_room |= outcome.as_ref().is_err_and(|error| error.is(ErrorKind::Full));
            match outcome {
                Ok(()) => return,
                Err(error) if backoff == BACKOFF => {
                    tracing::info!(%error, writer = %id, "salvage must wait")
                }
                Err(error) => tracing::debug!(%error, writer = %id, "salvage must wait"),
            }
            drop(turn);
            backoff.wait().await;
        }
    }

    /// `tried` has the packs of earlier attempts, each with whether it was saved.
    async fn salvage(
        &self,
        writer: &Writer,
        tried: &mut BTreeMap<ObjectRef, bool>,
        lacks_room: bool,
    ) -> Result<()> {
        let Plan { adopt, copy, mut copy_if_room, is_partial } = self.plan(writer).await?;
        if lacks_room {
            copy_if_room.clear();
        }
        let packs = [(adopt, Way::Adopt), (copy, Way::Copy), (copy_if_room, Way::CopyIfConfirmed)];
        let packs = packs.into_iter().flat_map(|(packs, way)| packs.into_iter().map(move |pack| (pack, way)));
        if !is_partial {
            let rest = packs.filter(|(pack, _)| tried.get(pack) != Some(&true)).collect();
            return self.keep(writer, rest, true).await.map(drop);
        }
        let packs = Vec::from_iter(packs.filter(|(pack, _)| !tried.contains_key(pack)));
        if !packs.is_empty() {
            tried.extend(self.keep(writer, packs, false).await?);
        }
        Err(error!(Unavailable, "nodes that are down may hold some of its packs"))
    }

    /// Says of each pack whether it could be saved.
    async fn keep(
        &self,
        writer: &Writer,
        packs: Vec<(ObjectRef, Way)>,
        settles: bool,
    ) -> Result<Vec<(ObjectRef, bool)>> {
        let env = self.ledger.env();
        env.step("salvage.sealed").await;
        let lease = Lease::open(&self.ledger, Role::Maintenance).await?;
        let output = ObjectWriter::new(&self.objects, &lease, None);
        let saves =
            stream::iter(packs.clone()).map(|(pack, way)| self.save(pack, way, writer.owner.host(), &output));
        let saved: Vec<Option<Saved>> = saves.buffered(PACKS_AT_ONCE).try_collect().await?;
        let originals = Vec::from_iter(packs.iter().zip(&saved).map(|((pack, _), it)| (*pack, it.is_some())));
        let (packs, entries): (Vec<_>, Vec<_>) = saved.into_iter().flatten().unzip();
        let segments = cairn_index::write_segments(&output, entries.concat(), IdRange::ALL).await?;
        env.step("salvage.segments_written").await;

        let (count, batch) = (packs.len(), Batch { packs, segments });
        let (salvager, writer) = (lease.writer(), writer.id);
        let command = match settles {
            true => Command::Settle { salvager, writer, batch },
            false => Command::KeepSalvaged { salvager, writer, batch },
        };
        self.ledger.submit(command).await?;
        tracing::info!(%writer, settles, packs = count, "salvaged an unfinished backup");
        env.step("salvage.settled").await;
        lease.close().await.map(|()| originals)
    }

    async fn plan(&self, writer: &Writer) -> Result<Plan> {
        // Nodes that have taken over a slot since it was granted may have rebuilt its shards.
        let mut writer = writer.clone();
        let moved: Vec<Group> = {
            let ledger = self.replica.read();
            let current = writer.groups.iter().filter_map(|granted| ledger.map().group(granted.id));
            current.filter(|group| !writer.groups.contains(group)).cloned().collect()
        };
        writer.groups.extend(moved);
        let mut listings = self.objects.seal(&writer, &self.replica).await?;
        let ledger = self.replica.read();
        // A dead node that the admin has drained will never answer, and its drain waits for this writer.
        for node in ledger.map().nodes.iter().filter(|node| node.state != NodeState::Active && !node.up) {
            listings.entry(node.id).or_insert(Listing { shards: BTreeMap::new(), is_witness: false });
        }
        let mut plan = judge(&writer.groups, &listings, |pack| ledger.packs().group_of(pack));
        // Otherwise each backup that fails for want of space would eat into collection's reserve.
        if ledger.map().members().any(|node| node.full) {
            plan.copy_if_room.clear();
        }
        Ok(plan)
    }

    /// `None` if the pack holds nothing, is damaged beyond reading, or may be a mixture.
    async fn save(
        &self,
        pack: ObjectRef,
        way: Way,
        host: HostId,
        output: &ObjectWriter,
    ) -> Result<Option<Saved>> {
        match self.adopt_or_copy(pack, way, host, output).await {
            Err(error)
                if matches!(error.kind, ErrorKind::NotFound | ErrorKind::Corrupt | ErrorKind::Invalid) =>
            {
                tracing::warn!(%error, pack = %pack.id, "can't salvage a pack");
                Ok(None)
            }
            saved => Ok(Some(saved?).filter(|(_, entries)| !entries.is_empty())),
        }
    }

    /// A host that went back in time may have sent some shards of one pack, and then others of another with the same name
    /// and length (rule 26). The header would then list chunks whose bytes are the other pack's.
    async fn adopt_or_copy(
        &self,
        pack: ObjectRef,
        way: Way,
        host: HostId,
        output: &ObjectWriter,
    ) -> Result<Saved> {
        let compared = self.objects.read_compared(pack, &(0..pack.len).into(), Scrutiny::AllShards).await?;
        ensure!(
            compared.is_confirmed || way != Way::CopyIfConfirmed,
            Invalid,
            "it was never acknowledged, and has too few shards to show that they belong together"
        );
        let bytes = compared.bytes.get(0..pack.len);
        let listed = self.ledger.judge_newer(pack::decode_whole(pack, &bytes)).await?;
        if way == Way::Adopt && compared.is_unanimous {
            return Ok((pack, listed.iter().map(|listed| listed.entry).collect()));
        }
        let (stored, copy) = output.put_pack(PackBuilder::copying(&listed, &bytes, Some(host))).await?;
        self.ledger.env().step("salvage.pack_copied").await;
        Ok((stored, copy.entries(stored).collect()))
    }
}
