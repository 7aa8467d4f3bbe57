//! The leader's side of [`cairn_ledger::changes`]: changes go one at a time, and each ticket counts once (rule 41).

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use cairn_core::{Build, Epoch, ErrorKind, HostId, Position, Principal, Result, SnapshotId, ensure, error};
use cairn_ledger::{
    Command, Ledger, Outcome, Proposal,
    changes::{Change, GetTicket, Ticket},
    messages::Submitted,
};
use cairn_ledger_policy as policy;
use cairn_raft::Term;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{
    LedgerService,
    concern::{self, Basis},
};

/// An older ticket lapses, and its sender takes a new one.
const ANSWERS_KEPT: usize = 1024;

#[derive(Default)]
pub(crate) struct Changes {
    turn: Arc<tokio::sync::Mutex<()>>,
    tickets: Mutex<Tickets>,
}

/// Those of one term.
#[derive(Default)]
struct Tickets {
    term: Term,
    next: u64,
    /// The tickets below this were issued before the last change to what is kept had ended.
    first_current: u64,
    /// The same for the last change that concerned all hosts, and for the last that concerned each.
    first_for_fleet: u64,
    first_for_host: BTreeMap<HostId, u64>,
    /// The tickets below this may have been used, and their answers dropped.
    first_remembered: u64,
    answers: VecDeque<(Principal, u64, Result<Outcome>)>,
    /// As it was when the current tickets were issued.
    damage: Damage,
}

/// What is known of lost data. An expiry goes by that too, but the commands that change it take no ticket.
#[derive(Default, PartialEq)]
struct Damage {
    last_loss: Epoch,
    assessed_loss: Epoch,
    /// Those that are damaged, and then those that are unverified.
    snapshots: [Vec<SnapshotId>; 2],
}

impl Damage {
    fn of(ledger: &Ledger) -> Self {
        let all = ledger.snapshots();
        let snapshots = [all.damaged().iter().copied().collect(), all.unverified().map(|it| it.id).collect()];
        Self { last_loss: all.last_loss(), assessed_loss: all.assessed_loss(), snapshots }
    }
}

impl Tickets {
    fn note(&mut self, damage: Damage) {
        if damage != self.damage {
            self.damage = damage;
            self.lapse(None);
        }
    }

    /// What is kept has changed for these hosts, or for all.
    fn lapse(&mut self, hosts: Option<BTreeSet<HostId>>) {
        self.first_current = self.next;
        match hosts {
            Some(hosts) => self.first_for_host.extend(hosts.into_iter().map(|host| (host, self.next))),
            None => self.first_for_fleet = self.next,
        }
    }

    fn issue(&mut self, term: Term, damage: Damage) -> Ticket {
        if term > self.term {
            *self = Self { term, ..Self::default() };
        }
        self.note(damage);
        self.next += 1;
        Ticket { term, number: self.next - 1 }
    }

    fn answer(&self, by: Principal, ticket: Ticket) -> Option<Result<Outcome>> {
        let found = self.answers.iter().find(|(peer, number, _)| (*peer, *number) == (by, ticket.number));
        found.filter(|_| ticket.term == self.term).map(|(.., answer)| answer.clone())
    }

    fn counts(&self, ticket: Ticket, basis: &Basis) -> bool {
        let first = match basis {
            Basis::Nothing => 0,
            Basis::Hosts(hosts) => {
                let own = hosts.iter().filter_map(|host| self.first_for_host.get(host).copied());
                own.fold(self.first_for_fleet, u64::max)
            }
            Basis::Everything => self.first_current,
        };
        ticket.term == self.term
            && (self.first_remembered..self.next).contains(&ticket.number)
            && ticket.number >= first
    }

    fn remember(&mut self, by: Principal, ticket: Ticket, answer: Result<Outcome>) {
        if ticket.term != self.term {
            return;
        }
        self.answers.push_back((by, ticket.number, answer));
        if self.answers.len() > ANSWERS_KEPT
            && let Some((_, dropped, _)) = self.answers.pop_front()
        {
            self.first_remembered = self.first_remembered.max(dropped + 1);
        }
    }
}

impl LedgerService {
    pub(crate) async fn get_ticket(self: Arc<Self>, _: Principal, _: GetTicket) -> Result<Ticket> {
        let term = self.status().leading.ok_or_else(deposed)?;
        let damage = self.read_copy(Damage::of).await;
        Ok(self.changes.tickets.lock().issue(term, damage))
    }

    pub(crate) async fn change(
        self: Arc<Self>,
        peer: Principal,
        change: Change,
    ) -> Result<Option<Submitted>> {
        let Change { ticket, rests_on_reading, earlier: mut commands, last } = change;
        commands.push(last.command);
        ensure!(commands.iter().all(Command::is_change), Invalid, "that command takes no ticket");
        commands.iter().try_for_each(|command| command.check_access(peer))?;
        let made = self.change_and_confirm(peer, last.build, ticket, rests_on_reading, commands).await?;
        let Some((outcome, is_lasting)) = made else { return Ok(None) };
        Ok(Some(Submitted { is_lasting, ..self.submitted(outcome, last.map_version, last.held_pieces) }))
    }

    /// `None` if the ticket doesn't count.
    pub(crate) async fn change_in_turn(
        self: &Arc<Self>,
        peer: Principal,
        build: Build,
        ticket: Ticket,
        rests_on_reading: bool,
        commands: Vec<Command>,
    ) -> Result<Option<Result<Outcome>>> {
        let turn = self.changes.turn.clone().lock_owned().await;
        let term = self.status().leading.ok_or_else(deposed)?;
        // A leader that has been deposed knows nothing of what its successor has done.
        if ticket.term > term {
            self.raft.confirm().await?;
        }
        // A leader has applied all that earlier terms will ever commit.
        if let Some(outcome) = self.replica.read().outcome_of_ticket(peer, ticket)? {
            return Ok(Some(Ok(outcome)));
        }
        let with_hosts = |ledger: &Ledger| {
            let each = commands.into_iter().map(|command| {
                let hosts = concern::hosts_of(ledger, &command);
                (command, hosts)
            });
            Vec::from_iter(each)
        };
        let commands = self.read_copy(with_hosts).await;
        let basis = if rests_on_reading { Basis::of(&commands) } else { Basis::Nothing };
        if rests_on_reading {
            let damage = self.read_copy(Damage::of).await;
            self.changes.tickets.lock().note(damage);
        }
        {
            let tickets = self.changes.tickets.lock();
            let answer = tickets.answer(peer, ticket);
            if answer.is_some() || ticket.term != term || !tickets.counts(ticket, &basis) {
                return Ok(answer);
            }
        }
        // A task of its own, so that a caller who goes away neither leaves half a change nor ends the turn early.
        let (service, (tell, told)) = (self.clone(), oneshot::channel());
        let work = async move {
            let answer = service.commit_all(peer, &build, ticket, commands).await;
            let is_final = !answer.as_ref().is_err_and(|error| error.is(ErrorKind::Unavailable));
            if is_final {
                service.changes.tickets.lock().remember(peer, ticket, answer.clone());
            }
            drop(turn);
            let _ = tell.send(if is_final { Ok(Some(answer)) } else { answer.map(|_| None) });
        };
        self.env.spawn(work).detach();
        told.await.unwrap_or_else(|_| Err(deposed()))
    }

    async fn commit_all(
        &self,
        peer: Principal,
        build: &Build,
        ticket: Ticket,
        commands: Vec<(Command, Option<BTreeSet<HostId>>)>,
    ) -> Result<Outcome> {
        // The checks mustn't rest on the state of a leader that has been deposed, or has yet to apply its log.
        self.raft.confirm().await?;
        for (command, _) in &commands {
            self.check_request(peer, build, command).await?;
        }
        if commands.len() > 1 {
            self.rehearse(peer, commands.iter().map(|(command, _)| command.clone()).collect()).await?;
        }
        let (mut outcome, count) = (Outcome::Done, commands.len());
        for (number, (command, hosts)) in (1..).zip(commands) {
            if self.status().leading != Some(ticket.term) {
                return Err(deposed());
            }
            let (summary, changes_what_is_kept) = (command.summary(), command.changes_what_is_kept());
            let verdict = self.propose_linked(peer, command, None, (number == count).then_some(ticket)).await;
            if changes_what_is_kept {
                self.changes.tickets.lock().lapse(hosts);
            }
            let verdict = self.outcome_of(verdict?).await;
            // The ledger's own record is bounded, and a log need not be.
            tracing::info!(by = ?self.replica.read().actor(peer), done = verdict.is_ok(), "asked to {summary}");
            outcome = verdict?;
        }
        Ok(outcome)
    }

    /// Tries the commands on a copy of the ledger.
    async fn rehearse(&self, peer: Principal, commands: Vec<Command>) -> Result<()> {
        let (time, usage) = (self.env.wall_clock(), self.usage.lock().clone());
        let mut ledger = self.replica.read().clone();
        let apply_all = move || {
            commands.into_iter().try_for_each(|command| {
                let decision = policy::decide(&ledger, &usage, peer, &command, 0)?;
                let proposal = Proposal { decision, ..Proposal::new(peer, time, command) };
                proposal.encode(ledger.level())?;
                ledger.apply(Position(ledger.position().0 + 1), proposal).map(drop)
            })
        };
        self.env.compute(apply_all).await
    }
}

fn deposed() -> cairn_core::Error {
    error!(Unavailable, "the ledger's leader has changed")
}
