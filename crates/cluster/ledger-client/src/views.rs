//! Fetching a large view, whose live packs come a page at a time.

use cairn_core::{Result, WriterId, ensure};
use cairn_ledger::{Command, Outcome, View, messages::GetPackPage};

use crate::LedgerClient;

impl LedgerClient {
    /// If the leader changes meanwhile, this pins a new view. The ledger limits how many a writer may pin.
    pub(crate) async fn submit_for_view(&self, command: Command) -> Result<Outcome> {
        loop {
            let mut outcome = self.submit_linked(command.clone(), None).await?;
            let Outcome::View(view) = &mut outcome else { return Ok(outcome) };
            if self.fetch_packs_of(view).await? {
                return Ok(outcome);
            }
        }
    }

    /// Says whether the view is whole.
    async fn fetch_packs_of(&self, view: &mut View) -> Result<bool> {
        let Some(ticket) = view.packs_ticket.take() else { return Ok(true) };
        let mut first = WriterId(0);
        while let Some((page, next)) = self.ask(GetPackPage { ticket, first }).await? {
            self.env().in_place(|| view.packs.add_page(&page))?;
            let Some(next) = next else { return Ok(true) };
            ensure!(next > first, Corrupt, "the node that leads lists packs in a circle; stop it");
            first = next;
        }
        Ok(false)
    }
}
