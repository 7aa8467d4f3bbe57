//! An image of the first node from before the others joined can't be told from a cluster of one, and so leads alone. The call of a
//! node that it has never heard of proves it old. If it has gained nothing since that anyone may rely on, it gives way to the others,
//! before its log or its term can contradict theirs, and drops what its own jobs wrote. Otherwise that contradiction halts the ledger.

use std::{ops::Range, sync::Arc, time::Duration};

use cairn_core::{LedgerId, Position, Principal, Result, WriterId, envelope::Envelope, error};
use cairn_env::{Disk, Rpc, rpc};
use cairn_ledger::{Deed, Ledger};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::LedgerService;

/// Where the history that this node gave up had ended. Its milestone may still be of that.
const GIVEN_UP_FILE: &str = "given-up";
const GIVEN_UP: Envelope = Envelope { name: "note of a history given up", magic: *b"CRLG", version: 1 };
/// The writers of that history alone, until their shards are removed.
const WRITERS_FILE: &str = "given-up-writers";
const WRITERS: Envelope = Envelope { name: "note of writers given up", magic: *b"CRLW", version: 1 };
const SHOW_INTERVAL: Duration = Duration::from_secs(1);
/// The others may be unable to show any deeds.
const PATIENCE: Duration = Duration::from_secs(15);

/// What the ledger did while it had one voter.
#[derive(Serialize, Deserialize)]
pub(crate) struct ShowDeeds {
    ledger: LedgerId,
    deeds: Vec<Deed>,
}
rpc!(ShowDeeds, "ledger.show_deeds", Nodes, ());

/// The other nodes' deeds, to an image that they have called.
#[derive(Clone, Copy)]
pub(crate) enum Deeds {
    AwaitedUntil(Instant),
    /// Something would be lost with the image.
    ShowGain,
}

/// A damaged note is passed over, which at worst halts the ledger.
pub(crate) fn read_given_up(disk: &dyn Disk) -> Result<Option<(LedgerId, Position)>> {
    Ok(crate::unreadable::read_note(disk, GIVEN_UP_FILE)?.and_then(|note| GIVEN_UP.decode(&note).ok()))
}

impl LedgerService {
    /// Call it before anything else that `peer` asks.
    pub fn give_way_if_outgrown(self: &Arc<Self>, peer: Principal, method: &str) -> Result<()> {
        if !self.is_outgrown_by(peer) {
            return Ok(());
        }
        let has_deeds = self.replica.read().single_voter_commits().next().is_some();
        let awaited = *self.awaits_deeds.lock().get_or_insert(Deeds::AwaitedUntil(Instant::now() + PATIENCE));
        let is_untouched =
            |own: &Ledger| (own.is_blank() && !own.has_change_after(Position(0))).then(Range::default);
        let goes_on = match awaited {
            Deeds::AwaitedUntil(end) if has_deeds && Instant::now() < end => method == ShowDeeds::METHOD,
            Deeds::AwaitedUntil(_) => !self.give_way_if(is_untouched),
            Deeds::ShowGain => true,
        };
        if goes_on {
            return Ok(());
        }
        Err(error!(Unavailable, "node {} has a disk from before the cluster grew", self.settings.node))
    }

    pub(crate) async fn compare_deeds(self: Arc<Self>, peer: Principal, theirs: ShowDeeds) -> Result<()> {
        let is_covered =
            |own: &Ledger| own.writers_to_give_up(&theirs.deeds).filter(|_| own.id() == theirs.ledger);
        if self.is_outgrown_by(peer) && !self.give_way_if(is_covered) {
            let are_comparable =
                self.replica.read().single_voter_commits().any(|own| theirs.deeds.contains(&own));
            *self.awaits_deeds.lock() =
                Some(if are_comparable { Deeds::ShowGain } else { Deeds::AwaitedUntil(Instant::now()) });
        }
        Ok(())
    }

    /// Has `remove` drop the shards of the writers that this node gave up with an old image's history, if it has. Their names belong to
    /// other objects, so call it before the store serves. It is asked again at the next start, unless it says that it has seen all disks.
    pub async fn remove_given_up<F>(self: &Arc<Self>, remove: impl FnOnce(Range<WriterId>) -> F) -> Result<()>
    where
        F: Future<Output = Result<bool>>,
    {
        let service = self.clone();
        let note = self
            .env
            .blocking(move || crate::unreadable::read_note(&**service.disk.lock(), WRITERS_FILE))
            .await?;
        let Some(note) = note else { return Ok(()) };
        if remove(WRITERS.decode(&note)?).await? {
            let service = self.clone();
            let forget = move || {
                let disk = service.disk.lock();
                disk.remove(WRITERS_FILE).and_then(|()| disk.sync_dir())
            };
            self.env.blocking(forget).await?;
        }
        Ok(())
    }

    /// To the nodes that were there first, for as long as one of them may be leading alone.
    pub(crate) async fn keep_showing_deeds(self: Arc<Self>) {
        loop {
            let status = self.status();
            let (nodes, request) = {
                let ledger = self.replica.read();
                let first = ledger.map().members().take(2).filter(|node| {
                    node.id != self.settings.node
                        && ledger.has_several_voters()
                        && ledger.single_voter_commits().next().is_some()
                        && (status.leader.is_none() || status.leading.is_some() && !node.up)
                });
                let request =
                    ShowDeeds { ledger: ledger.id(), deeds: ledger.single_voter_commits().collect() };
                (Vec::from_iter(first.map(|node| node.endpoint())), request)
            };
            for node in nodes {
                let _ = timeout(SHOW_INTERVAL, self.env.call(&node, &request)).await;
            }
            sleep(SHOW_INTERVAL).await;
        }
    }

    fn is_outgrown_by(&self, peer: Principal) -> bool {
        let Principal::Node(caller) = peer else { return false };
        let is_stranger = {
            let ledger = self.replica.read();
            ledger.map().node(caller).is_none() && !ledger.has_several_voters() && ledger.has_catalog()
        };
        is_stranger && *self.caught_up.borrow() && self.status().voters.is_only(self.settings.node)
    }

    /// Drops this node's ledger and starts again, if `judge` finds nothing to lose but some writers' shards. Says whether that is so.
    fn give_way_if(self: &Arc<Self>, judge: impl Fn(&Ledger) -> Option<Range<WriterId>>) -> bool {
        if judge(&self.replica.read()).is_none() {
            return false;
        }
        if !self.raft.withdraw() {
            return true;
        }
        let ledger = self.replica.read().clone();
        let tail = self.raft.log_after(ledger.position().0);
        // A command may have been on its way. The next start then judges again.
        let writers = judge(&ledger).filter(|_| tail.iter().all(|(_, command)| command.is_none()));
        let note = GIVEN_UP.encode(&(ledger.id(), Position(ledger.position().0 + tail.len() as u64)));
        let service = self.clone();
        let give_way = move || {
            if let Some(writers) = writers {
                tracing::warn!(
                    "this node's disk is from before the cluster grew, so it fetches the ledger anew"
                );
                let notes = [(WRITERS_FILE, WRITERS.encode(&writers)), (GIVEN_UP_FILE, note)];
                let noted = notes.iter().try_for_each(|(name, note)| service.disk.lock().replace(name, note));
                if let Err(error) = noted.map_err(Into::into).and_then(|()| service.raft.discard_log()) {
                    return tracing::error!(%error, "stop this node, and move its data/ledger/ and its milestone away");
                }
            }
            service.has_successor.send_replace(true);
        };
        let env = self.env.clone();
        self.env.spawn(async move { env.blocking(give_way).await }).detach();
        true
    }
}
