//! The replica as Raft's state machine. A position in the ledger is an index in the log, and the part that an observer needs
//! is the placement.

use bytes::Bytes;
use cairn_core::{
    Level, Position, Result,
    envelope::{self, Envelope},
};
use cairn_ledger::{Applied, Command, Ledger, Proposal, Replica};
use cairn_raft::{Index, Machine};
use serde::{Deserialize, Serialize};

use crate::voters::MOST_VOTERS;

/// Its body is a list of [`Step`]s.
const CHANGE: Envelope =
    Envelope { name: "change to the placement", magic: *b"CRLP", version: Level::NEWEST.0 };

/// The rows that have changed, and why the state after them is kept, if it is.
type Step<Rows> = (Rows, Option<Kept>);

/// Why every replica keeps its state as of a position.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Kept {
    Mark,
    View,
}

#[derive(Clone)]
pub struct Placement(pub Ledger, Option<Kept>);

impl Default for Placement {
    fn default() -> Self {
        Self(Ledger::default().placement(), None)
    }
}

pub struct Applier {
    pub replica: Replica,
    /// See [`Settings::snapshots_on_every_node`](crate::Settings::snapshots_on_every_node).
    pub snapshots_on_every_node: usize,
}

impl Applier {
    fn apply_one(
        &self,
        ledger: &mut Ledger,
        index: Index,
        proposal: Proposal,
    ) -> (Result<Applied>, Option<Kept>) {
        let is_mark = proposal.command == Command::MARK;
        let applied = ledger.apply_briefly(Position(index), proposal);
        let is_view = applied.as_ref().is_ok_and(Applied::is_view);
        let kept = is_mark.then_some(Kept::Mark).or(is_view.then_some(Kept::View));
        self.keep(ledger, kept);
        (applied, kept)
    }

    fn keep(&self, ledger: &Ledger, kept: Option<Kept>) {
        match kept {
            Some(Kept::Mark) => self.replica.digests().keep(ledger),
            Some(Kept::View) => self.replica.views().keep(ledger),
            None => {}
        }
    }

    /// The earlier state is dropped after the lock has been given up.
    fn replace(&self, newer: Ledger) {
        self.replica.advance(|ledger| std::mem::replace(ledger, newer));
    }
}

/// The change that leads through `states`, from `earlier` or from nothing.
fn encode_change<'a>(mut earlier: Option<&'a Ledger>, states: &'a [Placement]) -> Bytes {
    let step = |Placement(state, kept): &'a Placement| {
        (state.placement_changes(earlier.replace(state)).into(), *kept)
    };
    let steps: Vec<Step<Bytes>> = states.iter().map(step).collect();
    CHANGE.at(earlier.map(Ledger::level).unwrap_or_default().0).encode(&steps).into()
}

impl Machine for Applier {
    type Output = Result<Applied>;
    type Part = Placement;

    fn apply(
        &self,
        commands: &[(Index, Bytes)],
        through: Index,
        wants_change: bool,
    ) -> Result<(Vec<Self::Output>, Option<Bytes>)> {
        let decode = |(index, bytes): &(Index, Bytes)| Ok((*index, Proposal::decode(bytes)?));
        let proposals: Vec<(Index, Proposal)> = commands.iter().map(decode).collect::<Result<_>>()?;
        let (before, mut states) = (wants_change.then(|| self.part()), Vec::new());
        let outcomes = self.replica.advance(|ledger| {
            let apply = |(index, proposal)| {
                let (applied, kept) = self.apply_one(ledger, index, proposal);
                states.extend((wants_change && kept.is_some()).then(|| Placement(ledger.placement(), kept)));
                applied
            };
            let outcomes = proposals.into_iter().map(apply).collect();
            ledger.skip_to(Position(through));
            outcomes
        });
        states.extend(wants_change.then(|| self.part()));
        Ok((outcomes, before.map(|before| encode_change(Some(&before.0), &states))))
    }

    /// In a small cluster the leader waits for every node, and most have a part in each backup.
    async fn until_news_are_wanted(&self) {
        if self
            .replica
            .read()
            .map()
            .members()
            .filter(|node| node.up)
            .nth(crate::majority::SMALL_CLUSTER_NODES)
            .is_some()
        {
            self.replica.until_hurried().await;
        }
    }

    fn level_of_command(command: &[u8]) -> Level {
        Proposal::level_of(command)
    }

    fn level_of_state(state: &[u8]) -> Level {
        Ledger::level_of(state)
    }

    fn level_of_part(part: &Placement) -> Level {
        part.0.level()
    }

    fn save(&self) -> Option<(Index, Bytes)> {
        let ledger = self.replica.copy();
        ledger.has_catalog().then(|| (ledger.position().0, ledger.encode().into()))
    }

    fn restore(&self, state: &[u8], commands: &[(Index, Bytes)], through: Index) -> Result<()> {
        let mut newer = Ledger::decode(state)?;
        let served = self.replica.read().position();
        for (index, bytes) in commands {
            let proposal = Proposal::decode(bytes)?;
            // The marks and views up to there have been kept already.
            match Position(*index) <= served {
                true => drop(newer.apply_briefly(Position(*index), proposal)),
                false => drop(self.apply_one(&mut newer, *index, proposal)),
            }
        }
        newer.skip_to(Position(through));
        self.replace(newer);
        Ok(())
    }

    fn is_too_large_for_observers(&self) -> bool {
        let ledger = self.replica.read();
        ledger.records().count() > self.snapshots_on_every_node
            && ledger.level() >= Level::FLOOR
            && ledger.map().members().count() > MOST_VOTERS
    }

    fn part(&self) -> Placement {
        Placement(self.replica.read().placement(), None)
    }

    fn stamp(part: &Placement) -> u64 {
        part.0.age().0
    }

    fn encode_part(part: &Placement) -> Bytes {
        encode_change(None, std::slice::from_ref(part))
    }

    fn change_part(part: &mut Placement, change: &[u8], passed: &mut Vec<Placement>) -> Result<()> {
        let steps: Vec<Step<&[u8]>> = envelope::decode(CHANGE.open_versioned(change)?.1, CHANGE.name)?;
        for (rows, kept) in steps {
            part.0.change_placement(rows)?;
            passed.extend(kept.is_some().then(|| Placement(part.0.clone(), kept)));
        }
        Ok(())
    }

    fn keep_only(&self, passed: Vec<Placement>) {
        // The leader's jobs read the catalog, so they must hear of their end before they can see this state.
        self.replica.set_leader(false);
        let served = self.replica.read().position();
        let news = Vec::from_iter(passed.into_iter().filter(|state| state.0.position() > served));
        news.iter().for_each(|Placement(state, kept)| self.keep(state, *kept));
        if let Some(Placement(latest, _)) = news.into_iter().next_back() {
            self.replace(latest);
        }
    }
}
