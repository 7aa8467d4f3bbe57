//! Which changes have been made, so that no later leader makes one again (rule 41).

use cairn_core::{Principal, Result, ensure};

use super::{Ledger, Outcome};
use crate::changes::Ticket;

const TICKETS_KEPT: usize = 1024;

impl Ledger {
    pub(super) fn note_ticket(&mut self, by: Principal, ticket: Ticket, outcome: &Outcome) {
        self.used_tickets.insert(ticket, (by, outcome.clone()));
        if self.used_tickets.len() > TICKETS_KEPT {
            self.used_tickets = self.used_tickets.without_min().1;
        }
    }

    /// The outcome of the change that was made with this ticket, if one was. It fails if the ticket is too old to tell.
    pub fn outcome_of_ticket(&self, by: Principal, ticket: Ticket) -> Result<Option<Outcome>> {
        let used = &self.used_tickets;
        ensure!(
            used.len() < TICKETS_KEPT || used.get_min().is_some_and(|(oldest, _)| *oldest <= ticket),
            Stale,
            "this command was held up for so long that the cluster can't tell whether it has made its change; see `cairn audit` \
             before you run it again"
        );
        Ok(used.get(&ticket).filter(|(maker, _)| *maker == by).map(|(_, outcome)| outcome.clone()))
    }
}

#[test]
fn a_ticket_whose_note_was_dropped_is_not_taken_for_unused() {
    let (mut ledger, ticket) = (Ledger::default(), |number| Ticket { term: 1, number });
    (0..=TICKETS_KEPT as u64)
        .for_each(|it| ledger.note_ticket(Principal::Admin, ticket(2 * it), &Outcome::Done));
    let answers = [0, 2, 3].map(|number| ledger.outcome_of_ticket(Principal::Admin, ticket(number)).ok());
    assert_eq!(answers, [None, Some(Some(Outcome::Done)), Some(None)]);
}
