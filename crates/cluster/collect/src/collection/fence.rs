//! The collector's dealings with the ledger: condemn, drain, mark, retire (rules 12-15).

use cairn_core::{Epoch, Result, WriterId, ensure};
use cairn_ledger::{Command, Outcome, PackSet, Replica, View};
use cairn_ledger_client::{Lease, unexpected};
use futures::future::try_join_all;

/// The drain counts its own wake-ups, as the leases' clock does. A stall of this process then costs a backup one step.
const PATIENCE_STEPS: u32 = 64;

/// Victims that are condemned. They are offered again if the collector's writer closes first.
pub struct Fence<'a> {
    lease: &'a Lease,
    replica: &'a Replica,
    victims: PackSet,
    pub epoch: Epoch,
}

impl<'a> Fence<'a> {
    pub async fn condemn(lease: &'a Lease, replica: &'a Replica, victims: PackSet) -> Result<Self> {
        let condemn =
            Command::CondemnListed { collector: lease.writer(), victims: victims.iter().copied().collect() };
        let Outcome::Epoch(epoch) = lease.ledger().submit(condemn).await? else { return Err(unexpected()) };
        Ok(Self { lease, replica, victims, epoch })
    }

    /// Gives every open backup a lease's time to acknowledge the epoch, and says how many it then evicted.
    pub async fn drain(&self) -> Result<u64> {
        self.replica.reach(self.lease.ledger().position()).await;
        let patience = self.replica.read().settings().lease;
        for _ in 0..PATIENCE_STEPS {
            let drained = self.replica.until(|ledger| ledger.undrained(self.epoch).next().is_none());
            if tokio::time::timeout(patience / PATIENCE_STEPS, drained).await.is_ok() {
                break;
            }
        }
        let laggards: Vec<WriterId> =
            self.replica.read().undrained(self.epoch).map(|writer| writer.id).collect();
        let evictions = laggards.iter().map(|&writer| {
            tracing::warn!(%writer, epoch = %self.epoch, "evicting a backup that didn't acknowledge the epoch");
            self.lease.ledger().submit(Command::Close(writer))
        });
        Ok(try_join_all(evictions).await?.len() as u64)
    }

    /// Fixes the position of the second mark.
    pub async fn mark(&self) -> Result<View> {
        let mark = Command::Mark { collector: self.lease.writer(), epoch: self.epoch };
        let Outcome::View(view) = self.lease.ledger().submit(mark).await? else { return Err(unexpected()) };
        Ok(*view)
    }

    /// From the second mark's `view` on, the ledger guards the packs that we rely on: it refuses to retire after a
    /// loss or a takeover. Up to it, either may have happened. Another collector may even have retired such a pack,
    /// relying on one of our victims.
    pub fn check(&self, view: &View, relied_on: &PackSet) -> Result<()> {
        ensure!(
            relied_on.iter().all(|&pack| view.packs.is_sound(pack) || self.victims.contains(&pack)),
            Stale,
            "a pack that held the surviving copy of a chunk has been lost or retired"
        );
        Ok(())
    }

    pub fn is_around(&self, victims: &PackSet) -> bool {
        self.victims == *victims
    }

    /// The victims that are gone.
    pub async fn retire(mut self, mut relied_on: PackSet) -> Result<PackSet> {
        let ledger = self.lease.ledger();
        let survivors = {
            let ours = self.replica.read();
            // Every snapshot is taken to rely on what nodes wrote (rule 33), and those packs are many.
            relied_on.retain(|pack| {
                ours.packs().of_writer(pack.writer()).is_none_or(|packs| packs.host.is_some())
            });
            Some(relied_on)
        };
        let outcome = ledger
            .submit(Command::Retire { collector: self.lease.writer(), epoch: self.epoch, survivors })
            .await;
        // A repeat of a `Retire` whose answer was lost is refused, so look at what became of the packs.
        self.replica.reach(ledger.position()).await;
        self.victims.retain(|&pack| !self.replica.read().packs().is_live(pack));
        match outcome {
            Err(error) if self.victims.is_empty() => Err(error),
            _ => Ok(self.victims),
        }
    }
}
