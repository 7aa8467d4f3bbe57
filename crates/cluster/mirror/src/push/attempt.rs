//! One attempt at a push, on its coordinator. It changes nothing that a reader sees before its last write, and the next attempt
//! takes up the packs that it has sent.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cairn_core::{
    Context, ErrorKind, IdRange, LedgerId, Level, NodeId, ObjectId, Position, Result, SegmentRef, SnapshotId,
    Timestamp, ensure, error,
};
use cairn_index::MAX_SEGMENT_ENTRIES;
use cairn_ledger::{Command, Horizon, KnownMirror, Ledger, Pushed, Replica, Role, View};
use cairn_ledger_client::Lease;
use cairn_mark::{Coordinator, ENDLESS, Enlistment, GiveWay};
use cairn_reader::Cluster;
use cairn_upkeep::clock::agreed_time;
use futures::StreamExt;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::{sync::watch, time::timeout};

use super::{
    Options, Phase, Progress,
    compare::{Absorb, Compare, NEW, OLD, ReportNeeds},
    delay::ids_in,
    identity,
    job::{Connect, Headers, Load, Pushing, ReadHeaders, Terms, WriteLayer},
    listing::Listing,
    locking,
    ownership::Owner,
    reach::is_cut_off,
    reserve,
    revocations::remnant_of,
    rules::{self, Clock, DEFAULT_DELAY},
    send::SendChunks,
    survey::Survey,
};
use crate::{
    Condition, Kind, Manifest, Name, PackRow, Part, Site, SnapshotRow, fill,
    manifest::is_damage,
    name::{LAST_MANIFEST, new_id, written_for},
};

/// Keeps a node's report well inside one message.
const REPORT_PACKS: usize = 1 << 22;
/// An attempt pins its snapshots. A first push may take weeks, and the cluster would fill up if nothing could expire meanwhile.
const LONGEST_SENDING: Duration = Duration::from_secs(2 * 24 * 3600);

/// A node is left out once its sending has ended so many attempts.
const MAX_FAILED_SENDINGS: usize = 3;
/// The largest of so many is tried for whether it can be read.
const OLDEST_PACKS: usize = 128;
const SNAPSHOTS_NAMED: usize = 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Aim {
    Send,
    /// Only let go of what has expired, since the mirror is full.
    MakeRoom,
    /// Only send the new versions of the snapshots that the mirror has.
    Revise,
}

pub struct Attempt<'a> {
    pub cluster: &'a Cluster,
    pub replica: &'a Replica,
    pub founding: Option<LedgerId>,
    pub site: &'a Site,
    pub options: &'a Options,
    pub progress: &'a watch::Sender<Progress>,
    /// What an earlier push to this address reached.
    pub least_manifest: u32,
    /// An earlier attempt found no room, so there is none for the copies that a purge makes.
    pub was_full: bool,
    /// The node whose sending has ended an attempt, for each such attempt.
    pub failed_senders: Mutex<Vec<NodeId>>,
    /// The last attempt to send found nothing needless in the packs of interrupted pushes. To give them up then gains nothing.
    pub needs_all_that_was_left: AtomicBool,
}

/// What the mirror holds, and so what the next manifest starts from.
struct Holdings {
    packs: Vec<PackRow>,
    index: Vec<Vec<SegmentRef>>,
    /// The entries that no segment has yet.
    fresh_entries: u64,
    /// The packs whose entries the index may lack, since they couldn't be read when it was rebuilt, nor ever since.
    unindexed: BTreeSet<ObjectId>,
}

impl Attempt<'_> {
    /// A coordinator that doesn't lead may lose its seat, and with it the catalog.
    pub(super) fn ledger(&self) -> Result<Ledger> {
        let ledger = self.replica.copy();
        ensure!(ledger.has_catalog(), Unavailable, "the node that led the push no longer votes");
        Ok(ledger)
    }

    fn enter(&self, phase: Phase) {
        self.progress.send_modify(|progress| progress.phase = phase);
    }

    /// Says whether it has committed. One that only makes room doesn't unless that frees something, or dates it.
    pub async fn run(&self, enlistment: &mut Enlistment, aim: Aim) -> Result<bool> {
        let Self { cluster, replica, site, options, .. } = *self;
        let mut old =
            site.newest().await?.unwrap_or(Manifest { delay: DEFAULT_DELAY, ..Manifest::default() });
        self.enter(Phase::Surveying);
        let owner = Owner::of(site, &old, replica, self.founding).await?;
        let mut id = identity::read(site, &options.name(), &self.ledger()?).await?;
        self.check_may_follow(&old, owner, id, &self.ledger()?)?;
        if owner == Owner::Relative {
            // A rehearsal may have tried out a purge.
            old.delay = old.delay.max(DEFAULT_DELAY);
        }
        self.finish_earlier_take_over(owner, &old).await?;
        self.check_erases_no_protection(&old).await?;
        let (mut old_snapshots, _) = self.read_list::<SnapshotRow>(&old.snapshots).await?;
        let (mut old_packs, has_lost_packs) = self.read_list::<PackRow>(&old.packs).await?;
        let (old_age, old_horizon) = match site.remnant(&old).await {
            Ok(remnant) => (Some(remnant.age), remnant.horizon),
            Err(error) if is_damage(&error) || old.number == 0 => Default::default(),
            Err(error) => return Err(error),
        };
        let mut uploaders = site.uploaders(&old).await?;
        let (url, number, mut survey) = (options.name(), old.number + 1, Survey::take(site).await?);
        survey.acquit(site, &old).await?;
        survey.rotten.clone_from(&replica.read().mirroring().rotten_packs);

        let old_horizon = old_horizon.unwrap_or(Horizon { uploads: None, copies: old.last_writer });
        let horizon = if aim == Aim::Send { replica.read().horizon() } else { old_horizon };
        let lease = Lease::open(&cluster.ledger, Role::Maintenance).await?;
        let view = Arc::new(lease.pin(true).await?);
        cluster.env.step("mirror.pinned").await;
        let now = agreed_time(&cluster.ledger).await?;
        // This attempt may leave packs and never end. If it does end, it reports such a failure.
        let _ = locking::forget_if_shorter(site, number, now).await;
        replica.reach(view.position).await;
        if options.take_over {
            self.take_over(owner, &old, &old_snapshots).await?;
        } else {
            self.check_has_had_all(&old, &old_snapshots, &self.ledger()?)?;
        }
        let age = {
            let ledger = self.ledger()?;
            let passed = old_age.filter(|_| old.ledger == ledger.id()).map(|old| old.until(ledger.age()));
            let redate = |date: &mut Timestamp| {
                *date = rules::redate(*date, old.time, passed.unwrap_or_default(), now)
            };
            old_snapshots.iter_mut().flat_map(|row| &mut row.forgotten).for_each(redate);
            old_packs.iter_mut().flat_map(|row| &mut row.unneeded).for_each(redate);
            ledger.age()
        };
        // A new mirror has nothing to drop, and a full one may have no room for an id.
        if self.is_swapped(id) && old.number > 0 && (id.is_some() || aim != Aim::MakeRoom) {
            id = Some(self.take_address(id).await?);
        }
        let delay = self.settle_delay(&old, id, &old_snapshots, now).await?;
        let (clock, listing, is_recovering, copying_since) = {
            let ledger = self.ledger()?;
            let is_recovering = ledger.recovery().is_some();
            // Collection may retire a writer's packs while they are being sent.
            ledger.add_uploaders(&mut uploaders);
            let keeps_all = is_recovering || aim == Aim::Revise;
            let clock = Clock {
                now,
                // The cluster's lock binds its mirror too.
                delay: if keeps_all { Duration::MAX } else { delay.max(ledger.lock().in_force(age)) },
                may_date: !is_recovering && (aim == Aim::Send || options.purge),
            };
            if aim != Aim::MakeRoom {
                crate::revised::drop_foreign(
                    &mut old_snapshots,
                    &ledger,
                    options.anew && owner != Owner::ThisCluster,
                );
            }
            let listing = Listing::of(&ledger, &view, &old_snapshots, clock, aim)?;
            listing.renumber_hosts(&ledger, &mut old_snapshots);
            (clock, listing, is_recovering, ledger.collection().map(|round| round.collector))
        };
        let mut revised = BTreeSet::new();
        if let Some(revising) = &options.revising {
            let only_in_mirror = revising.only_in_mirror(&self.ledger()?, &old_snapshots);
            self.progress.send_modify(|it| {
                (it.only_in_mirror, it.snapshots_left_out) = (only_in_mirror, listing.left_out)
            });
            revised = listing.with_new_records(&old_snapshots);
        }
        if aim == Aim::Revise && revised.is_empty() {
            self.note_revised(old.number, view.position, listing.left_out).await?;
            return lease.close().await.map(|()| false);
        }
        let mut workers = enlistment.begin::<Pushing>(cluster, replica, lease.writer(), &view).await?;
        let probes = match self.connect(&mut workers, enlistment, number).await {
            Err(error) if Site::was_full(&error) && aim == Aim::MakeRoom => {
                // Without a commit only that may go which an earlier one has dropped. Another push may rely on all else.
                if !has_lost_packs && owner == Owner::ThisCluster {
                    self.sweep(survey.dropped_packs(&old, &old_packs), &[], old.number).await;
                }
                return Err(error);
            }
            probes => probes?,
        };
        let left = match aim {
            _ if has_lost_packs => survey.left_for(0, &old_packs),
            Aim::Send | Aim::Revise => survey.left_for(number, &old_packs),
            // To take them in would need room for their index, and to give them up makes some.
            Aim::MakeRoom => Vec::new(),
        };
        let mut holdings = self.take_stock(&mut workers, &survey, &old, &old_packs, left).await?;

        self.enter(Phase::Marking);
        let is_certain = mark(&mut workers, &view, &listing).await?;
        cluster.env.step("mirror.marked").await;
        self.enter(Phase::Comparing);
        let packs = holdings.packs.iter().map(|pack| (pack.id, pack.condition)).collect();
        let unseen_since = {
            let ledger = self.ledger()?;
            // To a successor every pack is a new copy, and it would read the whole mirror back.
            ledger.first_to_copy_unseen(old_horizon).filter(|_| old.ledger == ledger.id())
        };
        let stays_unmarked = |row: &SnapshotRow| {
            clock.keeps(clock.dated(row.forgotten)) && !listing.marks(row.record.digest())
        };
        let marks_all = is_certain && !old_snapshots.iter().any(stays_unmarked);
        let load = Load {
            packs,
            bits: bits_for(rules::entries_in(&holdings.index)),
            layers: holdings.index.clone(),
            terms: Terms { sends: aim != Aim::MakeRoom, copying_since, unseen_since, marks_all },
        };
        let entries_in_use = workers.perform(&load).await?.into_iter().sum();
        drop(load);
        let join = workers.join(&view, workers.stretches(), ENDLESS).await?;
        let bytes_to_send = workers.perform(&Compare(join)).await?.into_iter().sum();
        let needs = gather_needs(&mut workers, holdings.packs.len()).await?;
        if aim == Aim::Send {
            let mut left =
                holdings.packs.iter().zip(&needs).filter(|(pack, _)| written_for(pack.id) >= number);
            self.needs_all_that_was_left
                .store(left.all(|(pack, &bytes)| rules::is_all_needed(pack, bytes)), Relaxed);
        }
        let is_irreplaceable =
            |(pack, &bytes): (&PackRow, &u32)| pack.condition != Condition::Sound && bytes > 0;
        let is_kept_by_lock = || {
            let gone = old_snapshots.iter().filter(|row| !listing.rows.contains_key(&row.record.digest()));
            let unneeded = holdings.packs.iter().zip(&needs).filter(|(_, bytes)| **bytes == 0);
            let dates = gone.map(|row| row.forgotten).chain(unneeded.map(|(pack, _)| pack.unneeded));
            dates
                .map(|date| clock.dated(date))
                .any(|date| clock.keeps(date) && !Clock { delay, ..clock }.keeps(date))
        };
        let held_back = if is_recovering {
            Some("the cluster's recovery or fill hasn't ended")
        } else if options.delay.is_some_and(|named| named < delay) {
            Some("another command has lengthened the mirror's delay meanwhile; see `cairn policy`")
        } else if !is_certain {
            Some("a snapshot has a tree that neither the cluster nor the mirror can read; see `cairn check`")
        } else if options.purge && self.was_full {
            Some("the mirror was full, and a purge needs room for a copy of each pack that it cleans")
        } else if options.purge && !listing.protected.is_empty() {
            Some(
                "some forgotten snapshots are locked or held; see `cairn undelete --list` and `cairn hold list`",
            )
        } else if options.purge && is_kept_by_lock() {
            Some("the policy's lock is longer, and binds the mirror too; see `cairn policy`")
        } else if options.purge && holdings.packs.iter().zip(&needs).any(is_irreplaceable) {
            Some("some packs also hold chunks that the cluster has lost; see `cairn check`")
        } else {
            None
        };
        let mut lets_go =
            !self.needs_all_that_was_left.load(Relaxed) && !survey.left_for(number, &old_packs).is_empty();
        let judge = |(pack, needed_bytes): (PackRow, u32)| {
            let judged = clock.pack(pack, needed_bytes, is_certain, options.purge && !self.was_full);
            lets_go |= judged.is_none_or(|judged| judged.unneeded.is_some() && pack.unneeded.is_none());
            // To have a pack replaced takes room before it frees any.
            judged.map(|judged| {
                if self.was_full || aim == Aim::Revise {
                    PackRow { condition: pack.condition, ..judged }
                } else {
                    judged
                }
            })
        };
        holdings.packs = holdings.packs.into_iter().zip(needs).filter_map(judge).collect();
        if aim == Aim::MakeRoom && !lets_go && survey.dropped_packs(&old, &old_packs).is_empty() {
            site.bucket.remove(probes.iter().map(Name::to_string).collect()).await?;
            return lease.close().await.map(|()| false);
        }

        self.progress.send_modify(|progress| {
            (progress.phase, progress.bytes_to_send) = (Phase::Sending, bytes_to_send)
        });
        let mut bytes_sent = 0;
        let sent = timeout(LONGEST_SENDING, self.send(&mut workers, enlistment, view.position)).await;
        for (packs, chunks) in
            sent.map_err(|_| error!(Stale, "it lets go of the snapshots that have expired"))??
        {
            bytes_sent += packs.iter().map(|pack| u64::from(pack.len)).sum::<u64>();
            holdings.fresh_entries += chunks;
            holdings.packs.extend(packs);
        }
        cluster.env.step("mirror.sent").await;

        self.enter(Phase::Committing);
        let Holdings { mut packs, mut index, fresh_entries, mut unindexed } = holdings;
        packs.sort_unstable_by_key(|pack| pack.id);
        unindexed.retain(|id| packs.binary_search_by_key(id, |pack| pack.id).is_ok());
        let merged = match aim {
            Aim::Send | Aim::Revise => {
                index.split_off(rules::layers_to_keep(&index, fresh_entries, entries_in_use))
            }
            Aim::MakeRoom => Vec::new(),
        };
        let bits = bits_for(rules::entries_in(&merged) + fresh_entries);
        let mut layer = workers.perform(&WriteLayer { merged, bits }).await?.concat();
        layer.sort_by_key(|segment| *segment.range.prefixes().start());
        index.push(layer);
        index.retain(|layer| !layer.is_empty());
        cluster.env.step("mirror.indexed").await;
        let Listing { rows, new, protected, left_out } = listing;
        let (had, had_listed) =
            (ids_in(&old_snapshots), ids_in(old_snapshots.iter().filter(|row| row.forgotten.is_none())));
        let mut snapshots = clock.snapshots(old_snapshots, rows, |id| protected.contains_key(&id));
        let dropped = had.difference(&ids_in(&snapshots)).count() as u64;
        // The other cluster may have undeleted them since this one let them go.
        let is_unlisted =
            |id: &SnapshotId| owner != Owner::ThisCluster && !replica.read().snapshots().is_listed(*id);
        let unlisted = Vec::from_iter(had_listed.into_iter().filter(is_unlisted));
        if aim == Aim::Revise {
            crate::revised::supersede(&mut snapshots, &revised, now);
        }
        if aim != Aim::MakeRoom {
            let is_swapped = self.is_swapped(id);
            let own = identity::known_elsewhere(&replica.read(), &url, id);
            identity::record(site, &url, id, own, &cluster.ledger, replica).await?;
            if is_swapped {
                self.record_delay(delay, true).await?;
            }
        }
        if options.take_over {
            // The owner may have left a note while this push was sending.
            self.take_over(owner, &old, &[]).await?;
        }
        let (mut remnant, last_writer) = {
            let ledger = self.ledger()?;
            ledger.add_uploaders(&mut uploaders);
            (remnant_of(&ledger, &snapshots), ledger.last_writer().max(old.last_writer))
        };
        self.ledger()?
            .drop_rules_of_empty_series(&mut remnant, snapshots.iter().map(|row| (row.host, &row.record)));
        remnant.horizon = Some(horizon);
        remnant.note_manifest(&url, number);
        let manifest = Manifest {
            number,
            ledger: remnant.map.ledger,
            last_writer,
            client_level: remnant.map.client_level.max(Level::FLOOR),
            time: Timestamp(now.0 + age.until(remnant.age).as_millis() as u64),
            delay,
            index,
            snapshots: site.write_rows(number, &snapshots, |row| row.record.sealed.len() + 128).await?,
            packs: site.write_rows(number, &packs, |_| size_of::<PackRow>()).await?,
            remnant: site.write_remnant(number, &remnant, &uploaders).await?,
        };
        cluster.env.step("mirror.catalogued").await;
        // Whatever took the probe away may have taken packs too.
        ensure!(
            site.len(probes[0]).await?.is_some(),
            Stale,
            "objects of this push have vanished from the mirror"
        );
        self.check_is_still(delay)?;
        site.commit(&manifest).await?;
        self.take_in_late_note(number, &snapshots).await?;
        if options.take_over {
            self.finish_take_over(owner, &old).await?;
        }
        if aim == Aim::Send {
            let pushed = Pushed { manifest: number, began: now, position: view.position, left_out };
            cluster.ledger.submit(Command::NotePush { url, outcome: Ok(pushed) }).await?;
        } else if aim == Aim::Revise {
            self.note_revised(number, view.position, left_out).await?;
        }
        lease.close().await?;

        let was_there: BTreeSet<_> = old.objects().collect();
        let written = manifest.objects().filter(|object| !was_there.contains(object));
        bytes_sent +=
            written.map(|(.., len)| u64::from(len)).sum::<u64>() + 2 * manifest.encode().len() as u64;
        let stored = manifest.objects().map(|(.., len)| len).chain(packs.iter().map(|pack| pack.len));
        let count = crate::revised::count_snapshots(&snapshots);
        self.progress.send_modify(|progress| {
            (progress.phase, progress.manifest) = (Phase::Sweeping, number);
            (progress.snapshots, progress.snapshots_added) = (count, new.len() as u64);
            (progress.snapshots_left_out, progress.bytes_sent) = (left_out, bytes_sent);
            (progress.snapshots_dropped, progress.snapshots_unlisted) = (dropped, unlisted.len() as u64);
            progress.first_unlisted = unlisted.into_iter().take(SNAPSHOTS_NAMED).collect();
            progress.bytes_stored = stored.map(u64::from).sum();
            progress.held_back = held_back.map(Into::into);
        });
        if aim == Aim::Revise {
            // Several erasures may end while someone reads an earlier manifest.
            self.sweep(Vec::new(), &probes, number).await;
            return Ok(true);
        }
        let mut garbage = survey.garbage([(&old, &old_packs), (&manifest, &packs)]);
        garbage.retain(|name| !matches!(name, Name::Unindexed(id) if unindexed.contains(id)));
        // Another cluster's notes have positions that this one may never reach.
        let overtaken = if owner == Owner::Relative { Position(u64::MAX) } else { remnant.position };
        garbage.extend(survey.revocations_up_to(overtaken));
        self.sweep(garbage, &probes, number).await;
        if aim == Aim::Send {
            reserve::set_aside(site, &manifest).await;
            self.renew_lock(&manifest, &packs).await;
            check_is_indexed(&unindexed)?;
        }
        self.check_is_readable(&packs).await.map(|()| true)
    }

    /// Tells the ledger that this manifest has the revisions up to `position`, unless some were left out.
    async fn note_revised(&self, manifest: u32, position: Position, left_out: u64) -> Result<()> {
        let name = self.options.name();
        let known = self.replica.read().known_mirror(&name);
        let position = if left_out == 0 { position } else { known.position };
        let known = Some(KnownMirror { manifest, position, ..known });
        self.cluster.ledger.submit(Command::KnowMirror { name, known }).await.map(drop)
    }

    /// The mirror is whole without it, and the next push tries again.
    async fn renew_lock(&self, manifest: &Manifest, packs: &[PackRow]) {
        let renewing = async {
            locking::renew(self.site, manifest, packs, agreed_time(&self.cluster.ledger).await?).await
        };
        match renewing.await {
            Ok(until) => self.progress.send_modify(|progress| progress.locked_until = until),
            Err(error) => {
                tracing::warn!(%error, "can't renew the mirror's object lock");
                self.progress.send_modify(|progress| progress.refused_lock = Some(error.message));
            }
        }
    }

    /// The rows of a list, and whether some are lost.
    async fn read_list<T: DeserializeOwned + Send + 'static>(
        &self,
        parts: &[Part],
    ) -> Result<(Vec<T>, bool)> {
        let (mut reads, mut all, mut has_gaps) = (self.site.rows(parts), Vec::new(), false);
        while let Some(rows) = reads.next().await {
            match rows {
                Err(error) if is_damage(&error) => {
                    ensure!(
                        self.options.anew,
                        Corrupt,
                        "{error}; put the mirror's catalogue back, or give up the snapshots that only it knew with \
                         `cairn mirror push --anew`"
                    );
                    has_gaps = true;
                }
                rows => all.extend(rows?),
            }
        }
        Ok((all, has_gaps))
    }

    /// A bucket lists the objects that it has archived, and refuses only to read them. That takes old and large ones first.
    async fn check_is_readable(&self, packs: &[PackRow]) -> Result<()> {
        let likeliest = packs.iter().take(OLDEST_PACKS).max_by_key(|pack| pack.len);
        let any = packs.get(self.cluster.env.random() as usize % packs.len().max(1));
        for pack in likeliest.into_iter().chain(any) {
            if let Err(error) = self.site.touch(pack.name()).await
                && error.is(ErrorKind::Denied)
            {
                return Err(error).context(|| "all was sent, but the mirror can't be read back");
            }
        }
        Ok(())
    }

    fn check_may_follow(&self, old: &Manifest, owner: Owner, id: Option<u64>, ledger: &Ledger) -> Result<()> {
        let address = &self.site.address;
        ledger.check_not_adopting()?;
        ledger.check_fill_is_checked()?;
        ledger.check_not_halted()?;
        owner.refusal(address, self.options.take_over).map_or(Ok(()), Err)?;
        // Another mirror may have had the address since this one's last push, or until an earlier attempt.
        let name = self.options.name();
        let known = [ledger.known_mirror(&name), identity::known_elsewhere(ledger, &name, id)];
        let own = known.iter().filter(|it| id.is_some() && it.id == id).map(|it| it.manifest).max();
        ensure!(
            old.number >= own.filter(|&it| it > 0 && !self.options.anew).unwrap_or(self.least_manifest),
            Invalid,
            "{address} lacks pushes that it once had, so it may not be mounted; mount it, or if those pushes are lost for good, run `cairn mirror push --anew`"
        );
        ensure!(
            old.number < LAST_MANIFEST,
            Invalid,
            "{address} has had a million pushes; begin a new mirror"
        );
        Ok(())
    }

    /// A push replaces the only record of what a predecessor protected. A fill takes that over only as it stood then.
    async fn check_erases_no_protection(&self, old: &Manifest) -> Result<()> {
        let Self { cluster, site, .. } = *self;
        let is_taking_over = {
            let ledger = self.ledger()?;
            old.number > 0 && old.ledger != ledger.id() && ledger.recovery().is_some()
        };
        if !is_taking_over {
            return Ok(());
        }
        let comparing = async {
            let theirs = fill::legacy(cluster, site, old).await?;
            // What the admin has released since it was taken over isn't missed.
            if !self.ledger()?.remnant().may_learn_from(&theirs) {
                return Ok(BTreeSet::new());
            }
            fill::protections_lacked(cluster, site, old, &theirs).await
        };
        let lacked = match comparing.await {
            Err(error) if is_damage(&error) && !site.patience.has_any_only_failed() => return Ok(()),
            lacked => Vec::from_iter(lacked?).join(", "),
        };
        ensure!(
            lacked.is_empty(),
            Invalid,
            "the mirror has {lacked}, and this cluster doesn't; set that first, or end the recovery, or run `cairn mirror \
             fill` again"
        );
        Ok(())
    }

    /// A push takes a snapshot that isn't listed for one that was forgotten. But a successor may never have had it, nor
    /// a ledger that went back in time. A successor doesn't know what locks or holds a forgotten one, either.
    pub(super) fn check_has_had_all(
        &self,
        old: &Manifest,
        rows: &[SnapshotRow],
        ledger: &Ledger,
    ) -> Result<()> {
        if self.options.anew {
            return Ok(());
        }
        let in_doubt = rows.iter().filter(|row| row.forgotten.is_none() || old.ledger != ledger.id());
        let (url, ids) = (self.options.name(), in_doubt.map(|row| row.record.id()));
        let unknown = ledger.never_had_of(&url, (old.ledger, old.number), ids);
        let Some(example) = unknown.first() else { return Ok(()) };
        Err(error!(
            Invalid,
            "{} has {} snapshots that this cluster never had, such as {example}, and a push would let them expire; push to \
             another place, or restore what you need with --mirror, and then push with --anew too",
            self.site.address,
            unknown.len()
        ))
    }

    /// The next attempt does without the workers that can't reach the mirror, if others can. Returns the probes, the leader's first.
    async fn connect(
        &self,
        workers: &mut Coordinator<Pushing>,
        enlistment: &mut Enlistment,
        manifest: u32,
    ) -> Result<Vec<Name>> {
        let Options { address, access, bytes_per_second, .. } = self.options.clone();
        let probe = new_id(manifest, self.cluster.env.random());
        self.site.create(Name::Object(Kind::Probe, probe), Vec::new()).await?;
        let bytes_per_second = bytes_per_second.map(|rate| rate / workers.roster().size() as u64);
        let outcomes = workers.try_on_each(&Connect { address, access, probe, bytes_per_second }).await?;
        let failures = Vec::from_iter(
            outcomes.iter().cloned().filter_map(|(node, outcome)| Some((node, outcome.err()?))),
        );
        if let Some((_, error)) = failures.iter().min_by_key(|(_, error)| is_cut_off(error)) {
            if !is_cut_off(error) || failures.len() == workers.roster().size() {
                return Err(error.clone());
            }
            let reasons =
                failures.iter().map(|(node, error)| (*node, format!("it can't reach the mirror: {error}")));
            enlistment.barred.extend(reasons);
            return Err(error!(Stale, "{error}; the next attempt does without that node"));
        }
        let name = |(node, why)| format!("{}, since {why}", self.replica.name_of(node));
        let nodes_left_out = enlistment.barred.clone().into_iter().map(name).collect();
        self.progress.send_modify(|progress| progress.nodes_left_out = nodes_left_out);
        workers.perform(&GiveWay(true)).await?;
        let probes = [probe].into_iter().chain(outcomes.into_iter().filter_map(|(_, outcome)| outcome.ok()));
        Ok(probes.map(|id| Name::Object(Kind::Probe, id)).collect())
    }

    /// A node's way to the mirror may take a probe and no pack, as through a proxy with a limit.
    async fn send(
        &self,
        workers: &mut Coordinator<Pushing>,
        enlistment: &mut Enlistment,
        position: Position,
    ) -> Result<Vec<(Vec<PackRow>, u64)>> {
        let culprit = std::sync::OnceLock::new();
        let note = |node, report: Result<_>| report.inspect_err(|_| _ = culprit.set(node));
        let sent = workers.perform_and(&SendChunks(position), note).await;
        if let (Some(&node), Err(error)) = (culprit.get(), &sent)
            && is_cut_off(error)
        {
            let mut failed = self.failed_senders.lock();
            failed.push(node);
            if failed.iter().filter(|&&it| it == node).count() >= MAX_FAILED_SENDINGS
                && workers.roster().size() > 1
            {
                enlistment.barred.extend([(node, format!("it keeps failing to send: {error}"))]);
            }
        }
        sent
    }

    /// Takes damaged objects out, and the packs of interrupted pushes in. The catalogue is written anew anyway.
    async fn take_stock(
        &self,
        workers: &mut Coordinator<Pushing>,
        survey: &Survey,
        old: &Manifest,
        old_packs: &[PackRow],
        left: Vec<PackRow>,
    ) -> Result<Holdings> {
        let found = read_headers(workers, left.clone(), vec![IdRange::ALL]).await?;
        let (mut packs, mut fresh_entries) = (old_packs.to_vec(), found.entries);
        for pack in left.into_iter().filter(|pack| !found.damaged.contains(&pack.id)) {
            if !found.failing.contains(&pack.id) {
                packs.push(pack);
            } else if written_for(pack.id) <= old.number {
                // A lost catalogue may have listed it, so a snapshot may need it.
                packs.push(PackRow { condition: Condition::Damaged, ..pack });
            }
        }
        packs.sort_unstable_by_key(|pack| pack.id);
        let mut damaged = survey.damaged(self.site, old, &packs).await?;
        let (mut index, mut gaps) = (old.index.clone(), Vec::new());
        for layer in &mut index {
            let is_damaged =
                |segment: &mut SegmentRef| damaged.contains(&Name::Object(Kind::Segment, segment.object.id));
            gaps.extend(layer.extract_if(.., is_damaged).map(|segment| segment.range));
        }
        // A pack may have come back, after the index was rebuilt without it.
        let (doubted, others) = packs.iter().partition(|pack| pack.condition == Condition::Damaged);
        let found = read_headers(workers, doubted, vec![IdRange::ALL]).await?;
        fresh_entries += found.entries;
        // A note stays beside each such pack, so that every push says so until it is read, or gone.
        let mut unindexed = BTreeSet::new();
        if gaps.is_empty() {
            for id in found.failing {
                unindexed.extend(self.site.len(Name::Unindexed(id)).await?.map(|_| id));
            }
        } else {
            let rebuilt = read_headers(workers, others, gaps).await?;
            damaged.extend(rebuilt.damaged.union(&rebuilt.failing).map(|&id| Name::Object(Kind::Pack, id)));
            fresh_entries += rebuilt.entries;
            unindexed = &found.failing | &rebuilt.failing;
            for &id in &unindexed {
                self.site.create(Name::Unindexed(id), Vec::new()).await?;
            }
        }
        for pack in packs.iter_mut().filter(|pack| damaged.contains(&pack.name())) {
            pack.condition = Condition::Damaged;
        }
        damaged
            .iter()
            .for_each(|name| tracing::warn!(%name, "an object of the mirror is missing or damaged"));
        self.progress.send_modify(|progress| progress.objects_mended = damaged.len() as u64);
        Ok(Holdings { packs, index, fresh_entries, unindexed })
    }

    /// A bucket may forbid removal, and the mirror is whole all the same. The next push tries again.
    async fn sweep(&self, garbage: Vec<Name>, probes: &[Name], manifest: u32) {
        let names = garbage.iter().chain(probes).map(Name::to_string).collect();
        let (removed, tidied) = (self.site.bucket.remove(names).await, self.site.bucket.tidy(manifest).await);
        match removed.and(tidied) {
            Ok(()) => self.progress.send_modify(|progress| progress.objects_removed = garbage.len() as u64),
            Err(error) => {
                tracing::warn!(%error, "can't remove what the mirror no longer needs");
                self.progress.send_modify(|progress| progress.refused_removal = Some(error.message));
            }
        }
        self.cluster.env.step("mirror.swept").await;
    }
}

/// Says whether every tree could be read, from the cluster or else from the mirror.
async fn mark(workers: &mut Coordinator<Pushing>, view: &View, listing: &Listing) -> Result<bool> {
    let mut is_certain = true;
    for layer in [NEW, OLD] {
        workers.add_roots(&listing.roots(layer == NEW)).await?;
        loop {
            let walked = workers.walk(view.position, ENDLESS).await?;
            match walked.unreadable {
                Some(error) if layer == NEW => {
                    return Err(error)
                        .context(|| "a new snapshot has a tree that can't be read; `cairn check` names it");
                }
                unreadable => is_certain &= unreadable.is_none(),
            }
            if !walked.has_more {
                break;
            }
        }
        workers.perform(&Absorb(layer)).await?;
    }
    Ok(is_certain)
}

async fn read_headers(
    workers: &mut Coordinator<Pushing>,
    packs: Vec<PackRow>,
    ranges: Vec<IdRange>,
) -> Result<Headers> {
    let mut all = Headers::default();
    for Headers { damaged, failing, entries } in workers.perform(&ReadHeaders(packs, ranges)).await? {
        all.damaged.extend(damaged);
        all.failing.extend(failing);
        all.entries += entries;
    }
    Ok(all)
}

/// It comes after the commit, since packs that have rotted for good mustn't keep new snapshots out of the mirror.
fn check_is_indexed(unindexed: &BTreeSet<ObjectId>) -> Result<()> {
    let Some(&example) = unindexed.first() else { return Ok(()) };
    Err(error!(
        Corrupt,
        "all was sent, but the mirror keeps failing to give {} packs, such as {}, so its index may lack their chunks, and \
         snapshots that the cluster has forgotten or lost may not restore from it; push again once they can be read, or \
         move them out of the mirror if they are lost for good",
        unindexed.len(),
        Name::Object(Kind::Pack, example)
    ))
}

async fn gather_needs(workers: &mut Coordinator<Pushing>, packs: usize) -> Result<Vec<u32>> {
    let mut needs = vec![0u32; packs];
    for (page, sums) in needs.chunks_mut(REPORT_PACKS).enumerate() {
        let first = page * REPORT_PACKS;
        for report in workers.perform(&ReportNeeds(first..first + sums.len())).await? {
            assert_eq!(report.len(), sums.len(), "every node has the same table");
            sums.iter_mut().zip(report).for_each(|(sum, bytes)| *sum = sum.saturating_add(bytes));
        }
    }
    Ok(needs)
}

/// How narrow ranges must be for each to have at most half a segment's worth of these entries.
fn bits_for(entries: u64) -> u8 {
    (entries.div_ceil(MAX_SEGMENT_ENTRIES as u64 / 2).next_power_of_two().ilog2() as u8)
        .min(IdRange::MAX_BITS)
}
