//! The replica as Raft's state machine. A position in the ledger is an index in the log.

use bytes::Bytes;
use cairn_core::{Level, Position, Result};
use cairn_ledger::{Applied, Command, Ledger, Proposal, Replica};
use cairn_raft::{Index, Machine};

pub struct Applier(pub Replica);

impl Machine for Applier {
    type Output = Result<Applied>;

    fn apply(&self, commands: &[(Index, Bytes)], through: Index) -> Result<Vec<Self::Output>> {
        let decode = |(index, bytes): &(Index, Bytes)| Ok((Position(*index), Proposal::decode(bytes)?));
        let proposals: Vec<(Position, Proposal)> = commands.iter().map(decode).collect::<Result<_>>()?;
        Ok(self.0.advance(|ledger| {
            let apply = |(at, proposal): (Position, Proposal)| {
                let is_mark = proposal.command == Command::MARK;
                let applied = ledger.apply_briefly(at, proposal);
                if is_mark {
                    self.0.digests().keep(ledger);
                }
                if applied.as_ref().is_ok_and(Applied::is_view) {
                    self.0.views().keep(ledger);
                }
                applied
            };
            let outcomes = proposals.into_iter().map(apply).collect();
            ledger.skip_to(Position(through));
            outcomes
        }))
    }

    fn level_of_command(command: &[u8]) -> Level {
        Proposal::level_of(command)
    }

    fn level_of_state(state: &[u8]) -> Level {
        Ledger::level_of(state)
    }

    fn save(&self) -> (Index, Bytes) {
        // Encoding takes far longer than cloning, and commits wait for the guard.
        let ledger = self.0.read().clone();
        (ledger.position().0, ledger.encode().into())
    }

    fn restore(&self, state: &[u8]) -> Result<()> {
        let newer = Ledger::decode(state)?;
        self.0.advance(|ledger| std::mem::replace(ledger, newer));
        Ok(())
    }
}
