//! Sending a change, so that it is applied once (rule 41).

use std::time::Duration;

use cairn_core::{Result, ensure};
use cairn_ledger::{
    Command, Outcome,
    changes::{Change, GetTicket, Ticket},
    lasting::IsLasting,
};
use tokio::time::{Instant, sleep};

use crate::LedgerClient;

/// How long to go on deciding anew while others change the same things.
const PATIENCE: Duration = Duration::from_secs(300);
const PAUSE: Duration = Duration::from_millis(10);

impl LedgerClient {
    /// Commits the commands in order, or none if any would be refused, and returns the last one's outcome. A leader
    /// can die between two of them, so put first what protects.
    pub async fn change(&self, commands: Vec<Command>) -> Result<Outcome> {
        let plan = || std::future::ready(Ok((commands.clone(), ())));
        Ok(self.until_changed(false, plan).await?.0)
    }

    /// The same for commands that `plan` works out from what it reads. It runs again if that has changed meanwhile.
    pub async fn decide<T, F>(&self, plan: impl FnMut() -> F) -> Result<T>
    where
        F: Future<Output = Result<(Vec<Command>, T)>>,
    {
        Ok(self.until_changed(true, plan).await?.1)
    }

    async fn until_changed<T, F>(
        &self,
        rests_on_reading: bool,
        mut plan: impl FnMut() -> F,
    ) -> Result<(Outcome, T)>
    where
        F: Future<Output = Result<(Vec<Command>, T)>>,
    {
        let mut first_lapse = None;
        loop {
            let ticket = self.ask(GetTicket).await?;
            if rests_on_reading {
                self.refresh_map().await?;
            }
            let (commands, value) = plan().await?;
            self.check_may_change(&commands).await?;
            if let Some(outcome) = self.send_change(ticket, rests_on_reading, commands).await? {
                return Ok((outcome, value));
            }
            ensure!(
                first_lapse.get_or_insert_with(Instant::now).elapsed() < PATIENCE,
                Unavailable,
                "others keep changing the policy or the list of snapshots; see `cairn audit`, and try again"
            );
            sleep(PAUSE).await;
        }
    }

    async fn send_change(
        &self,
        ticket: Ticket,
        rests_on_reading: bool,
        mut earlier: Vec<Command>,
    ) -> Result<Option<Outcome>> {
        let protects = earlier.iter().any(Command::protects);
        let Some(last) = earlier.pop() else { return Ok(Some(Outcome::Done)) };
        let (last, pending) = self.request_for(&earlier, last, None);
        let reply = self.ask(Change { ticket, rests_on_reading, earlier, last }).await?;
        let Some(submitted) = reply else { return Ok(None) };
        if protects && submitted.outcome.is_ok() {
            self.note_protection(submitted.is_lasting);
        }
        self.learn_outcome(pending, submitted).map(Some)
    }

    /// For a command that finds its protection already in place. An earlier run may have left that fragile.
    pub async fn check_is_lasting(&self) -> Result<()> {
        self.note_protection(self.ask(IsLasting).await?);
        Ok(())
    }
}
