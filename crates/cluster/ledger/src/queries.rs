//! Questions about the ledger's state. The leader answers each as of a position that includes every commit
//! made before it was asked.

use cairn_core::{
    Epoch, HostId, ObjectId, Position, Principal, Result, SnapshotId, SourceId, Timestamp, WriterId, ensure,
};
use serde::{Deserialize, Serialize};

use crate::{
    ClusterMap, Host, Ledger, Lineage, PackSet, Recovery, Role, Snapshot, Wholeness, leader_rpc,
    to_leader::LeaderRpc,
};

pub trait Query: LeaderRpc {
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<Self::Reply>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GetMap;
leader_rpc!(GetMap, "ledger.map", Members, ClusterMap);

impl Query for GetMap {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<ClusterMap> {
        Ok(ledger.map().clone())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GetPosition;
leader_rpc!(GetPosition, "ledger.position", Members, Position);

impl Query for GetPosition {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Position> {
        Ok(ledger.position())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListHosts;
leader_rpc!(ListHosts, "ledger.hosts", Monitors, Vec<Host>);

impl Query for ListHosts {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Vec<Host>> {
        Ok(ledger.hosts().labelled())
    }
}

/// One page of the snapshots that the caller may see, by id.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListSnapshots {
    pub host: Option<String>,
    pub ids: std::ops::RangeInclusive<SnapshotId>,
    /// It counts only within one host. A leader of 0.7.0 or earlier passes over it, so the caller must bear a page that has more.
    #[serde(default)]
    pub only: Option<Only>,
}

/// Spares a caller the other snapshots of its host, of which a pool has millions.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Only {
    Series(SourceId),
    /// The series that last saved this [subject](cairn_format::series::JobMark::subject), or don't say what they saved.
    Subject(u64),
}
leader_rpc!(ListSnapshots, "ledger.snapshots", Members, SnapshotPage);

#[derive(Serialize, Deserialize)]
pub struct SnapshotPage {
    pub snapshots: Vec<(Snapshot, Wholeness)>,
    /// Where the next page starts.
    pub next: Option<SnapshotId>,
}

/// Keeps a page well inside one message.
const PAGE_BYTES: usize = 4 << 20;
/// To pass over this many snapshots of other hosts for each of a host's own costs less than to sort all its own for each page.
const SNAPSHOTS_WORTH_SKIPPING: u128 = 16;

impl Query for ListSnapshots {
    fn answer(&self, ledger: &Ledger, peer: Principal) -> Result<SnapshotPage> {
        ledger.check_not_halted()?;
        ledger.check_not_adopting()?;
        self.page_of(ledger, peer)
    }
}

impl ListSnapshots {
    /// What this replica lists, even if that is known not to be all.
    pub fn page_of(&self, ledger: &Ledger, peer: Principal) -> Result<SnapshotPage> {
        let host = host_meant(ledger, peer, self.host.as_deref())?;
        let snapshots = ledger.snapshots();
        let (first, last) = (*self.ids.start(), *self.ids.end());
        // Ids are hashes, so this is about how many snapshots of all hosts lie in the range.
        let in_range = (u128::from(last.0.saturating_sub(first.0)) * snapshots.count() as u128) >> u64::BITS;
        let in_order = |ids: &mut dyn Iterator<Item = SnapshotId>| {
            let mut ids = Vec::from_iter(ids.filter(|id| self.ids.contains(id)));
            ids.sort_unstable();
            Box::new(ids.into_iter().filter_map(|id| snapshots.get(id)))
        };
        let ids_of = |host, source| snapshots.ids_of_series(host, source).map(|(_, id)| id);
        let mut matching: Box<dyn Iterator<Item = Snapshot>> = match (host, self.only) {
            (Some(host), Some(Only::Series(source))) => in_order(&mut ids_of(host, source)),
            (Some(host), Some(Only::Subject(subject))) => in_order(
                &mut snapshots.sources_of_subject(host, subject).flat_map(|source| ids_of(host, source)),
            ),
            (Some(host), None)
                if (snapshots.count_of(host) as u128) < in_range / SNAPSHOTS_WORTH_SKIPPING =>
            {
                in_order(&mut snapshots.ids_of_host(host))
            }
            _ => {
                let all = snapshots.from(first).take_while(move |snapshot| snapshot.id <= last);
                Box::new(all.filter(move |snapshot| host.is_none_or(|host| snapshot.host == host)))
            }
        };
        let (mut page, mut bytes) = (Vec::new(), 0);
        while bytes < PAGE_BYTES
            && let Some(snapshot) = matching.next()
        {
            bytes += size_of::<Snapshot>() + snapshot.record.sealed.len();
            let wholeness = snapshots.wholeness_as_listed(&snapshot);
            page.push((snapshot, wholeness));
        }
        Ok(SnapshotPage { snapshots: page, next: matching.next().map(|snapshot| snapshot.id) })
    }
}

/// The host that a question is about. `None` is all of them, which a host and its restorers may not mean.
pub fn host_meant(ledger: &Ledger, peer: Principal, name: Option<&str>) -> Result<Option<HostId>> {
    Ok(match name {
        Some(name) if !peer.sees_all_hosts() => {
            let own = ledger.hosts().name_of(peer.host());
            let is_own = name == own || name == ledger.hosts().name_in_records_of(peer.host());
            ensure!(is_own, Denied, "host {own} may list only its own snapshots");
            Some(peer.host())
        }
        Some(name) => Some(ledger.hosts().id_of_label(name)?),
        None => (!peer.sees_all_hosts()).then(|| peer.host()),
    })
}

/// A snapshot that is listed, pinned or in the trash, for a node that lacks the catalog.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetKeptSnapshot(pub SnapshotId);
leader_rpc!(GetKeptSnapshot, "ledger.kept_snapshot", Nodes, Option<Snapshot>);

impl Query for GetKeptSnapshot {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Option<Snapshot>> {
        Ok(ledger.snapshots().get_kept(self.0))
    }
}

/// Which of these packs are offered for reuse (rule 8).
#[derive(Clone, Serialize, Deserialize)]
pub struct WhichOffered(pub Vec<ObjectId>);
leader_rpc!(WhichOffered, "ledger.offered", Readers, PackSet);

impl Query for WhichOffered {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<PackSet> {
        Ok(self.0.iter().copied().filter(|&pack| ledger.packs().is_offered(pack)).collect())
    }
}

/// What a backup needs to tell whether a loss concerns it (rule 18).
#[derive(Clone, Serialize, Deserialize)]
pub struct GetLosses {
    pub parent: Option<SnapshotId>,
}
leader_rpc!(GetLosses, "ledger.losses", Readers, Losses);

#[derive(Serialize, Deserialize)]
pub struct Losses {
    pub last_loss: Epoch,
    pub packs: PackSet,
    pub parent: Wholeness,
}

impl Query for GetLosses {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Losses> {
        let snapshots = ledger.snapshots();
        let wholeness = |id| {
            snapshots.get_kept(id).map_or(Wholeness::Damaged, |parent| snapshots.wholeness_as_parent(&parent))
        };
        let parent = self.parent.map_or(Wholeness::Whole, wholeness);
        Ok(Losses { last_loss: snapshots.last_loss(), packs: ledger.packs().lost().clone(), parent })
    }
}

/// The sorted prefixes of all chunks in lost packs, as of `loss`. If `parent` refers to none of them, it is as whole as it
/// was. The answer is `None` until they are known, and whenever only the assessment can judge that parent.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetLostChunks {
    pub loss: Epoch,
    pub parent: SnapshotId,
}
leader_rpc!(GetLostChunks, "collect.lost_chunks", Readers, Option<Vec<u64>>);

/// Whether moves wait for this writer (rule 23). If so, the answer is the version of the map.
#[derive(Clone, Serialize, Deserialize)]
pub struct HoldsUpMoves(pub WriterId);
leader_rpc!(HoldsUpMoves, "ledger.holds_up_moves", Writers, Option<u64>);

impl Query for HoldsUpMoves {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Option<u64>> {
        let map = ledger.map();
        Ok(ledger.writer(self.0).is_some_and(|writer| map.waits_for(writer)).then_some(map.version))
    }
}

/// The writers that moves or a collection wait for, and the dead backups that await salvage, oldest first.
/// The leader adds the nodes that its jobs wait for.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListAwaited;
leader_rpc!(ListAwaited, "ledger.awaited", Monitors, Vec<Awaited>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Awaited {
    /// `None` for one of the cluster's own jobs.
    pub host: Option<String>,
    pub began: Timestamp,
    pub awaits_salvage: bool,
    pub holds_up_moves: bool,
    pub holds_up_collection: bool,
    /// Set if this is a node and not a writer: its name, and what it has yet to do.
    #[serde(default)]
    pub node: Option<(String, String)>,
    #[serde(default)]
    pub holds_up_mirror: bool,
}

impl Query for ListAwaited {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Vec<Awaited>> {
        let undrained = ledger.collection().into_iter().flat_map(|round| ledger.undrained(round.epoch));
        let undrained: Vec<WriterId> = undrained.map(|writer| writer.id).collect();
        let all = ledger.writers().map(|writer| Awaited {
            host: writer.is_backup().then(|| ledger.hosts().name_of(writer.owner.host()).to_owned()),
            began: writer.opened_time,
            awaits_salvage: writer.closed.is_some(),
            holds_up_moves: ledger.map().waits_for(writer),
            holds_up_collection: undrained.binary_search(&writer.id).is_ok(),
            node: None,
            holds_up_mirror: false,
        });
        Ok(all.filter(|w| w.awaits_salvage || w.holds_up_moves || w.holds_up_collection).collect())
    }
}

/// How far the recovery has come, if one is under way.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetRecovery;
leader_rpc!(GetRecovery, "ledger.recovery", Admin, Option<(Lineage, Recovery)>);

impl Query for GetRecovery {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Option<(Lineage, Recovery)>> {
        Ok(ledger.recovery().map(|recovery| (ledger.lineage().clone(), recovery)))
    }
}

/// Asks for the scheduled mirrors after the first. Only a leader of level 7 knows the question, or has any.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListOtherMirrors;
leader_rpc!(
    ListOtherMirrors,
    "ledger.other_mirrors",
    Monitors,
    Vec<(crate::ScheduledMirror, crate::MirrorLag)>
);

impl Query for ListOtherMirrors {
    fn answer(
        &self,
        ledger: &Ledger,
        _: Principal,
    ) -> Result<Vec<(crate::ScheduledMirror, crate::MirrorLag)>> {
        Ok(ledger.other_mirrors())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GetMirroring;
leader_rpc!(GetMirroring, "ledger.mirroring", Monitors, (crate::Mirroring, crate::MirrorLag));

impl Query for GetMirroring {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<(crate::Mirroring, crate::MirrorLag)> {
        Ok((ledger.mirroring_as_shown(), ledger.mirror_lag()))
    }
}

/// See [`Ledger::mirror_delays`].
#[derive(Clone, Serialize, Deserialize)]
pub struct ListMirrorDelays;
leader_rpc!(
    ListMirrorDelays,
    "ledger.mirror_delays",
    Monitors,
    std::collections::BTreeMap<String, Option<std::time::Duration>>
);

impl Query for ListMirrorDelays {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Self::Reply> {
        Ok(ledger.mirror_delays())
    }
}

/// The next of the mirror's packs that a fill has copied, from this one on. An empty page is the last.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListCopied(pub cairn_core::ObjectId);
leader_rpc!(ListCopied, "ledger.copied", Admin, Vec<cairn_core::ObjectId>);

impl Query for ListCopied {
    fn answer(&self, ledger: &Ledger, _: Principal) -> Result<Self::Reply> {
        /// About two megabytes.
        const PAGE_PACKS: usize = 1 << 18;
        Ok(ledger.copied_from_mirror(self.0).take(PAGE_PACKS).collect())
    }
}

/// The ledger in figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub position: Position,
    pub epoch: Epoch,
    pub hosts: u64,
    pub snapshots: u64,
    pub damaged_snapshots: u64,
    /// The size of all snapshots' files, before deduplication.
    pub snapshot_bytes: u64,
    pub segments: u64,
    /// Segments that no consolidation has touched yet.
    pub deltas: u64,
    /// Counts duplicates, and entries of retired packs that await consolidation.
    pub index_entries: u64,
    /// How many entries consolidation has ever written.
    pub rewritten_entries: u64,
    pub packs: u64,
    /// Those that only a lock keeps don't count while no snapshot is hit. Nobody can do anything about them.
    pub lost_packs: u64,
    pub open_backups: u64,
    pub awaiting_salvage: u64,
    /// Consolidations, salvages and collections under way.
    pub open_jobs: u64,
    pub collecting: bool,
    /// `cairn recover` has yet to finish, and nothing is deleted until it has.
    pub recovering: bool,
    /// The ledger has gone back in time, and serves no backup or restore. It counts as recovering too.
    pub halted: bool,
    pub last_collected: Option<Timestamp>,
    /// After a loss they rest on copies that no host has verified, and that may be forged.
    #[serde(default)]
    pub unverified_snapshots: u64,
    /// Nobody has yet worked out which snapshots the last loss has hit.
    #[serde(default)]
    pub is_assessing: bool,
    /// For their turn. Only the leader knows of them.
    #[serde(default)]
    pub waiting_backups: u64,
}

impl Summary {
    pub fn of(ledger: &Ledger) -> Self {
        let backups = |closed| {
            ledger.writers().filter(|w| w.is_backup() && w.closed.is_some() == closed).count() as u64
        };
        let (snapshots, segments) = (ledger.snapshots(), ledger.segments());
        let (damaged_snapshots, is_assessing) =
            (snapshots.count_damaged() as u64, snapshots.assessed_loss() < snapshots.last_loss());
        let matters = |pack: &&_| damaged_snapshots > 0 || is_assessing || !ledger.is_kept_by_lock(**pack);
        Self {
            position: ledger.position(),
            epoch: ledger.epoch(),
            hosts: ledger.hosts().iter().filter(|host| !host.revoked).count() as u64,
            snapshots: snapshots.count() as u64,
            damaged_snapshots,
            snapshot_bytes: snapshots.bytes(),
            segments: segments.count() as u64,
            deltas: segments.iter().filter(|segment| segment.level == 0).count() as u64,
            index_entries: segments.iter().map(|segment| u64::from(segment.entries)).sum(),
            rewritten_entries: segments.rewritten_entries(),
            packs: ledger.packs().count(),
            lost_packs: ledger.packs().lost().iter().filter(matters).count() as u64,
            open_backups: backups(false),
            awaiting_salvage: backups(true),
            open_jobs: ledger.writers().filter(|writer| writer.role == Role::Maintenance).count() as u64,
            recovering: ledger.recovery().is_some(),
            halted: ledger.is_halted(),
            collecting: ledger.collection().is_some(),
            last_collected: ledger.last_collected(),
            unverified_snapshots: snapshots.unverified().count() as u64,
            waiting_backups: 0,
            is_assessing,
        }
    }
}
