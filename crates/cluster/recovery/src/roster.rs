//! Every node's own note of the hosts and the [`Protections`]. Only voters keep the ledger on disk, and without
//! this a recovery that lacks them would know neither the revocations, the lock and the holds, nor the hosts that have yet to back up.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use cairn_core::{LedgerId, Numbered, Position, envelope::Envelope, numbered};
use cairn_env::{Disk, Endpoint, Env};
use cairn_ledger::{Host, Hosts, Ledger, NodeState, Protections, Remnant, Replica};
use cairn_store_disk::Disks;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{
    note_file::{NoteFile, PAUSE_AFTER_FAILURE},
    survey::Survey,
};

const FILE: &str = "roster";
const NOTE: Envelope = Envelope { name: "note of the hosts", magic: *b"CRHR", version: 1 };
/// Each look compares all hosts, and a busy ledger always has a new commit.
const PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Default, PartialEq, Numbered)]
pub(super) struct Roster {
    ledger: LedgerId,
    /// Of that ledger, when it had these hosts.
    position: Position,
    hosts: Hosts,
    #[n(4)]
    protections: Option<Protections>,
}

impl Roster {
    /// The nodes that may have shards.
    pub fn nodes(&self) -> impl Iterator<Item = Endpoint> {
        let all = self.protections.iter().flat_map(|it| &it.setup).flat_map(|setup| &setup.nodes);
        all.filter(|(.., state)| !matches!(state, NodeState::Removed | NodeState::Invited))
            .map(|(id, spec, _)| Endpoint { address: spec.address.clone(), node: Some(*id) })
    }

    /// `None` if the node's own copy of the ledger says as much.
    pub fn beyond(self, ledger: &Ledger) -> Option<Self> {
        let is_known = ledger.has_catalog() && self.says_as_much_as(ledger);
        (self.ledger != LedgerId(0) && !is_known).then_some(self)
    }

    fn says_as_much_as(&self, ledger: &Ledger) -> bool {
        self.ledger == ledger.id()
            && self.hosts.has_enrolments_of(ledger.hosts())
            && self.protections.as_ref().is_some_and(|noted| !noted.differ_from(&ledger.protections()))
    }
}

fn decode(bytes: &[u8]) -> Option<Roster> {
    numbered::decode(&NOTE.decode::<Vec<u8>>(bytes).ok()?, NOTE.name).ok()
}

pub struct RosterNote {
    file: NoteFile,
    saved: Mutex<Roster>,
}

impl RosterNote {
    pub async fn load(env: &Env, folder: Arc<dyn Disk>, disks: Arc<Disks>) -> Arc<Self> {
        let file = NoteFile::new(env, folder, disks, ("hosts", FILE));
        let saved = file.load(decode, |note: &Roster| note.position).await;
        Arc::new(Self { file, saved: Mutex::new(saved.unwrap_or_default()) })
    }

    pub(super) async fn newest(&self) -> Roster {
        let saved = self.saved.lock().clone();
        self.file.or_newer(saved, decode, |note| note.position).await
    }

    /// Start it once the replica has caught up.
    pub async fn follow(self: Arc<Self>, replica: Replica) {
        futures::future::join(self.keep_noting(replica), self.file.keep_copying()).await;
    }

    async fn keep_noting(&self, replica: Replica) {
        loop {
            let (position, news) = self.look_at(&replica.read());
            if let Some(news) = news {
                if let Err(error) = self.file.save(NOTE.encode(&numbered::encode(&news))).await {
                    tracing::warn!(%error, "can't write data/hosts/{FILE}");
                    sleep(PAUSE_AFTER_FAILURE).await;
                    continue;
                }
                *self.saved.lock() = news;
            }
            sleep(PAUSE).await;
            replica.until(|ledger| ledger.position() > position).await;
        }
    }

    fn look_at(&self, ledger: &Ledger) -> (Position, Option<Roster>) {
        let (saved, position) = (self.saved.lock(), ledger.position());
        // The disks keep their copies when `data/` is emptied to join another ledger.
        let is_of_another = saved.ledger != ledger.id() && !ledger.is_halted();
        // A ledger that has gone back knows less than the note.
        let is_news = (saved.position < position || is_of_another) && !saved.says_as_much_as(ledger);
        (
            position,
            is_news.then(|| Roster {
                ledger: ledger.id(),
                position,
                hosts: ledger.hosts().without_jobs(),
                protections: Some(ledger.protections()),
            }),
        )
    }
}

impl Survey {
    /// Only a ledger that has reached level 5 leaves such a note.
    pub(super) fn has_roster_of(&self, ledgers: &BTreeSet<LedgerId>) -> bool {
        self.findings.values().flat_map(|said| &said.roster).any(|noted| ledgers.contains(&noted.ledger))
    }

    /// Those of the newest note, if that is further on in the ledger of `base`, or there is no base.
    pub(super) fn protections_beyond(&self, base: Option<&Remnant>) -> Option<&Protections> {
        let is_beyond = |noted: &&Roster| {
            base.is_none_or(|base| base.map.ledger == noted.ledger && base.position < noted.position)
        };
        let notes = self.findings.values().flat_map(|said| &said.roster).filter(is_beyond);
        let newest = notes.max_by_key(|noted| noted.position)?;
        // The end of a log is merged anyway, and shows that no commit is lacking.
        let is_in_a_log = self.others.iter().any(|(tail, _)| tail.knows(newest.ledger, newest.position));
        newest.protections.as_ref().filter(|_| !is_in_a_log)
    }

    /// The names of the hosts to which different ledgers have given keys. Each of their credentials lacks some of those.
    pub(super) fn rotated_apart(&self, successor: &Ledger) -> Vec<String> {
        let said = || self.findings.values();
        let copies = said().flat_map(|said| &said.remnant).chain(self.others.iter().map(|(other, _)| other));
        let noted = said().flat_map(|said| &said.roster).map(|noted| &noted.hosts);
        let lists = Vec::from_iter(copies.map(|copy| &copy.hosts).chain(noted));
        let is_merged = |host: &&Host| {
            let mut known = lists.iter().filter_map(|hosts| hosts.get(host.id)).peekable();
            known.peek().is_some() && known.all(|it| it.owners().count() < host.owners().count())
        };
        successor
            .hosts()
            .iter()
            .filter(|host| !host.revoked)
            .filter(is_merged)
            .map(|host| host.name.clone())
            .collect()
    }

    /// Adds to a successor what the newest note of each predecessor knows, unless a copy of that ledger has gone as far.
    pub(super) fn add_noted_hosts(&self, successor: &mut Ledger) {
        let copies = || self.findings.values().filter_map(|said| said.copy());
        let mut rosters = Vec::from_iter(self.findings.values().flat_map(|said| &said.roster));
        // A ledger that stored nothing is nobody's predecessor. Beside a copy, a stranger's note came with a foreign disk.
        rosters.retain(|noted| {
            copies().next().is_none() || successor.lineage().predecessors.contains(&noted.ledger)
        });
        rosters.sort_by_key(|noted| noted.position);
        let newest = BTreeMap::from_iter(rosters.into_iter().map(|noted| (noted.ledger, noted)));
        let mut newest = Vec::from_iter(newest.into_values());
        // The latest ledger's labels count.
        newest.sort_by_key(|noted| std::cmp::Reverse(noted.position));
        for noted in newest {
            if !copies().any(|copy| copy.knows(noted.ledger, noted.position)) {
                successor.include_hosts(&noted.hosts);
                if copies()
                    .max_by_key(|copy| copy.position)
                    .is_some_and(|base| base.map.ledger == noted.ledger)
                {
                    successor.take_later_limits(&noted.hosts);
                }
            }
        }
    }
}
