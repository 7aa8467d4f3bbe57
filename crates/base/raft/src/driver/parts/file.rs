//! An observer's part on its disk: the whole of it, and then each change. It saves a restarted node from fetching all that again,
//! and a recovery reads it if the voters are lost. No commit waits for it, and whatever can't be read is passed over.

use std::{io, sync::Arc, time::Duration};

use cairn_core::{LedgerId, envelope::Envelope};
use cairn_env::Disk;
use tokio::{sync::mpsc, time::sleep};

use super::{Change, Follower, Parts};
use crate::{
    driver::{Machine, Raft},
    log::Index,
};

const FILE: &str = "part";
const FRAME: Envelope = Envelope { name: "change to a part of the ledger", magic: *b"CRRP", version: 1 };
/// Gathers the changes of a busy ledger into few writes.
const PAUSE: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);
/// More than a voter sends in several seconds. Past this, the file is written anew once the disk has time.
const MAX_WAITING: usize = 16_384;

pub(super) enum Order<M: Machine> {
    /// `anchor` is the part after the change, if that ends at an anchor.
    Add {
        change: Change,
        anchor: Option<M::Part>,
        follows_gap: bool,
    },
    Empty,
}

pub struct PartFile<M: Machine> {
    disk: Arc<dyn Disk>,
    orders: mpsc::Receiver<Order<M>>,
    /// `None` if nothing can be added to the file.
    extent: Option<Extent>,
    /// No earlier state replaces the file, since the voters may have gone back in time.
    reached: Index,
}

#[derive(Clone, Copy)]
struct Extent {
    whole_bytes: usize,
    added_bytes: usize,
}

impl<M: Machine> PartFile<M> {
    /// It blocks on the disk, and for as long as the part takes to decode.
    pub fn load(disk: Arc<dyn Disk>, ledger: Option<LedgerId>) -> (Self, Follower<M>) {
        let bytes = disk.read(FILE).ok().flatten().unwrap_or_default();
        let (mut parts, mut extent, mut rest) = (Parts::default(), None::<Extent>, &bytes[..]);
        while let Some((change, after)) = split_frame(rest, ledger) {
            if parts.take_in(&change, &mut Vec::new()).is_err() {
                extent = None;
                break;
            }
            let end = bytes.len() - after.len();
            let whole_bytes = extent.map_or(end, |extent| extent.whole_bytes);
            (extent, rest) = (Some(Extent { whole_bytes, added_bytes: end - whole_bytes }), after);
        }
        let (sender, orders) = mpsc::channel(MAX_WAITING);
        (Self { disk, orders, extent, reached: parts.head.0.entry.index }, Follower::new(parts, sender))
    }

    pub async fn keep(mut self, raft: Arc<Raft<M>>) {
        let mut orders = Vec::new();
        while self.orders.recv_many(&mut orders, MAX_WAITING).await > 0 {
            let (orders, ledger) = (std::mem::take(&mut orders), raft.ledger().unwrap_or_default());
            let log_bytes = raft.settings.log_bytes;
            let written;
            (written, self) =
                raft.env.blocking(move || (self.carry_out(orders, ledger, log_bytes), self)).await;
            if let Err(error) = &written {
                tracing::warn!(%error, "can't save this node's part of the ledger, so a restart will take longer");
                self.extent = None;
            }
            sleep(if written.is_ok() { PAUSE } else { PAUSE_AFTER_FAILURE }).await;
        }
    }

    /// The file is written anew once its changes have outgrown both `log_bytes` and a quarter of the whole.
    fn carry_out(&mut self, orders: Vec<Order<M>>, ledger: LedgerId, log_bytes: usize) -> io::Result<()> {
        let mut added = Vec::new();
        for order in orders {
            let Order::Add { change, anchor, follows_gap } = order else {
                (self.extent, self.reached, added) = (None, 0, Vec::new());
                self.disk.replace(FILE, &[])?;
                continue;
            };
            let is_earlier = change.to.entry.index < self.reached;
            self.reached = self.reached.max(change.to.entry.index);
            self.extent.take_if(|_| follows_gap || is_earlier && change.is_whole());
            let is_due = self.extent.is_none_or(|it| it.added_bytes > log_bytes.max(it.whole_bytes / 4));
            let whole = match anchor {
                _ if change.is_whole() && !is_earlier => change,
                Some(part) if is_due && !is_earlier => Change::whole::<M>(change.to, &part),
                _ => {
                    added.extend(frame(ledger, &change));
                    continue;
                }
            };
            let whole = frame(ledger, &whole);
            self.disk.replace(FILE, &whole)?;
            (self.extent, added) = (Some(Extent { whole_bytes: whole.len(), added_bytes: 0 }), Vec::new());
        }
        if let Some(extent) = self.extent.as_mut().filter(|_| !added.is_empty()) {
            let file = self.disk.open(FILE)?;
            file.write_at(&added, (extent.whole_bytes + extent.added_bytes) as u64)?;
            file.sync()?;
            extent.added_bytes += added.len();
        }
        Ok(())
    }
}

fn frame(ledger: LedgerId, change: &Change) -> Vec<u8> {
    let body = FRAME.encode(&(ledger, change));
    [&(body.len() as u64).to_le_bytes()[..], &body].concat()
}

fn split_frame(bytes: &[u8], ledger: Option<LedgerId>) -> Option<(Change, &[u8])> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(usize::try_from(u64::from_le_bytes(*len)).ok()?)?;
    let (owner, change) = FRAME.decode::<(LedgerId, Change)>(body).ok()?;
    (Some(owner) == ledger).then_some((change, rest))
}
