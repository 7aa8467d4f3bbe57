//! Nodes, a network that may hold any message for any time, and the faults to throw at them.

mod outages;

use cairn_core::{LedgerId, Level, NodeId};
use cairn_world::{Dice, Drive, Image};

use super::checker::{Checker, Verdict};
use crate::{
    Genesis, Members,
    log::{Index, Snapshot, Term},
    message::{Message, Request, Response},
    protocol::{Barrier, Protocol, Purpose, Receipt, Role, Write},
    storage::{Loaded, Storage},
    voters::Voters,
};

const LEDGER: LedgerId = LedgerId(1);
const STORM_STEPS: usize = 12_000;

/// A part of the design to leave out, to show that these tests need it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Weakening {
    None,
    /// A restarted voter counts at once.
    NoRule20,
    /// A restarted voter catches up with its witnesses, but leaves the term as it is.
    NoFence,
    /// An empty disk helps another voter to restart.
    EmptyWitnesses,
    /// Responses don't wait for the disk.
    NoSync,
    /// A voter pledges, and still works with the absent voters.
    BrokenPledges,
    /// The admin calls an old disk current.
    TrustInOldDisks,
}

/// A process. The number tells it from the node's earlier ones.
type Caller = (usize, u32);

#[derive(Clone)]
enum Packet {
    /// A stray copy has no receipt, so nobody hears the answer.
    Request {
        from: Caller,
        to: usize,
        receipt: Option<Receipt>,
        message: Message<Request>,
    },
    Response {
        from: usize,
        to: Caller,
        receipt: Receipt,
        message: Option<Message<Response>>,
    },
}

struct Process {
    protocol: Protocol,
    storage: Storage,
    applied: Index,
    writing: Option<Write>,
    responses: Vec<(Barrier, Packet)>,
    /// Each read's term and round, and how much was committed anywhere when it began.
    reads: Vec<(Term, u64, Index)>,
}

struct Node {
    drive: Drive,
    images: Vec<Image>,
    starts: u32,
    process: Option<Process>,
    is_paused: bool,
    /// It isn't started again.
    is_off: bool,
    /// Its process has been told to stop.
    is_leaving: bool,
    /// Its disk went back in time, and it hasn't durably caught up since.
    is_forgetful: bool,
    is_empty: bool,
}

pub struct Cluster {
    dice: Dice,
    weakening: Weakening,
    has_honest_disks: bool,
    nodes: Vec<Node>,
    packets: Vec<Packet>,
    /// Packets on these links wait until they are mended.
    stalled_links: Vec<(usize, usize)>,
    /// Packets on these links are lost, even in the calm.
    severed_links: Vec<(usize, usize)>,
    /// A node, and the one that has just counted its vote or acknowledgement.
    just_answered: Option<(usize, usize)>,
    pub checker: Checker,
    pub pledged_restarts: usize,
}

fn members(nodes: impl IntoIterator<Item = usize>) -> Members {
    nodes.into_iter().map(|node| (NodeId(node as u32), "".into())).collect()
}

impl Cluster {
    pub fn new(seed: u64, weakening: Weakening) -> Self {
        let dice = Dice::new(seed);
        let (count, voters) = dice.pick([(3, 3), (3, 3), (4, 3), (5, 5), (5, 5), (7, 5)]).unwrap();
        Self::of_size(dice, count, voters, weakening)
    }

    /// The first `voters` of the `count` nodes vote.
    pub fn of_size(dice: Dice, count: usize, voters: usize, weakening: Weakening) -> Self {
        let (checker, index) = (Checker::default(), Checker::FIRST_SNAPSHOT);
        let genesis = Genesis {
            ledger: LEDGER,
            voters: members(0..voters),
            index,
            state: checker.state_at(index),
            level: Level::FIRST,
        };
        let node = |node| {
            let drive = Drive::new(dice.roll());
            genesis.found(drive.mount(), NodeId(node as u32)).unwrap();
            let images = vec![drive.image()];
            Node {
                drive,
                images,
                starts: 0,
                process: None,
                is_paused: false,
                is_off: false,
                is_leaving: false,
                is_forgetful: false,
                is_empty: false,
            }
        };
        let nodes = (0..count).map(node).collect();
        let (packets, stalled_links, severed_links, just_answered) = Default::default();
        Self {
            dice,
            weakening,
            has_honest_disks: false,
            nodes,
            packets,
            stalled_links,
            severed_links,
            just_answered,
            checker,
            pledged_restarts: 0,
        }
    }

    pub fn with_honest_disks(self) -> Self {
        Self { has_honest_disks: true, ..self }
    }

    pub fn storm(&mut self) -> Verdict {
        let steps_per_fault = self.dice.pick([15, 40, 150]).unwrap();
        let ambushes = self.dice.pick([0.0, 0.02, 0.2]).unwrap();
        let ambush_empties = self.dice.chance(0.5);
        for _ in 0..STORM_STEPS {
            let node = self.dice.below(self.nodes.len());
            if self.dice.below(steps_per_fault) == 0 {
                self.fault(node);
            }
            // The worst time to forget is just after a promise that the others haven't heard of.
            if let Some(node) = self.just_answered.take().filter(|_| self.dice.chance(ambushes)) {
                self.ambush(node, ambush_empties);
            }
            match self.dice.below(20) {
                0..=9 => self.deliver(0.02)?,
                10..=14 => self.tick(node)?,
                15..=18 => self.finish_write(node)?,
                _ => self.act(node)?,
            }
        }
        Ok(())
    }

    fn end_faults(&mut self) {
        self.stalled_links.clear();
        for node in &mut self.nodes {
            (node.is_paused, node.is_off) = (false, false);
            node.drive.fail_syncs(0);
        }
    }

    /// Ends every fault, and demands that all voters soon commit something new.
    pub fn calm(&mut self) -> Verdict {
        self.end_faults();
        let before = self.checker.commit();
        for _ in 0..200 {
            (0..self.nodes.len()).try_for_each(|node| self.take_turn(node))?;
            let protocols: Vec<_> =
                self.nodes.iter().flat_map(|node| &node.process).map(|p| &p.protocol).collect();
            let is_served = |leader: &&Protocol| {
                let mut voters = leader.log().voters().nodes();
                leader.established_at().is_some()
                    && voters.all(|node| protocols[node.0 as usize].commit() > before)
            };
            if protocols.iter().any(is_served) {
                return Ok(());
            }
        }
        Err(format!("no progress after the storm:\n{}", self.describe()))
    }

    fn describe(&self) -> String {
        let describe = |p: &Protocol| {
            let shunned = Vec::from_iter(p.log.voters().nodes().filter(|&node| p.pledges.shuns(node)));
            let (last, voters, is_voting) = (p.log.last(), p.log.voters(), p.is_voting());
            format!("{:?} {last:?} {voters:?} voting: {is_voting}, shuns {shunned:?}", p.standing)
        };
        let nodes: Vec<_> =
            self.nodes.iter().flat_map(|node| &node.process).map(|p| describe(&p.protocol)).collect();
        nodes.join("\n")
    }

    /// Restarts a voter, and `turns` later cuts it off from as many others as there are spare nodes. The spares
    /// then take those seats, and the dismissed nodes go for good.
    pub fn replace_voters_during_restart(&mut self, voters: usize, turns: usize) -> Verdict {
        let count = self.nodes.len();
        self.calm()?;
        let mut seated: Vec<_> = (0..voters).collect();
        seated.sort_by_cached_key(|_| self.dice.roll());
        let (restarted, dismissed) = (seated[0], &seated[1..=count - voters]);
        match self.dice.below(3) {
            0 => self.crash(restarted),
            kind => self.forget(restarted, kind == 1),
        }
        (restarted..restarted + turns).try_for_each(|turn| self.take_turn(turn % count))?;
        self.sever(dismissed, &[restarted]);

        let wanted = members((0..count).filter(|node| !dismissed.contains(node)));
        let settled = Voters::settled(wanted.clone());
        for turn in 0..200 * count {
            let node = turn % count;
            self.step(node, |process| process.protocol.want_voters(wanted.clone()))?;
            self.take_turn(node)?;
            let protocol = &self.nodes[node].process.as_ref().expect("it has just run").protocol;
            if *protocol.log().voters_at(protocol.commit()) == settled {
                self.sever(dismissed, &Vec::from_iter(0..count));
                return Ok(());
            }
        }
        Err("the voters were never replaced".into())
    }

    fn sever(&mut self, these: &[usize], those: &[usize]) {
        for &one in these {
            self.severed_links.extend(those.iter().flat_map(|&other| [(one, other), (other, one)]));
        }
    }

    fn take_turn(&mut self, node: usize) -> Verdict {
        self.tick(node)?;
        self.finish_write(node)?;
        self.step(node, |process| process.protocol.propose("calm".into()))?;
        (0..self.packets.len()).try_for_each(|_| self.deliver(0.0))
    }

    fn ambush(&mut self, (node, counter): (usize, usize), is_empty: bool) {
        self.stalled_links =
            (0..self.nodes.len()).flat_map(|other| [(counter, other), (other, counter)]).collect();

        self.forget(node, is_empty);
        if let Some(second) =
            self.dice.pick((0..self.nodes.len()).filter(|&other| is_empty && other != counter))
        {
            self.forget(second, true);
        }
    }

    /// Gives the node an old or empty disk, if rule 20 bears that: one at a time, or two empty of five.
    pub fn forget(&mut self, at: usize, is_empty: bool) {
        let others = self.nodes.iter().enumerate().filter(|(other, node)| *other != at && node.is_forgetful);
        let is_bearable = match others.map(|(_, node)| node.is_empty).collect::<Vec<_>>()[..] {
            [] => true,
            [true] => is_empty && self.nodes.len() == 5,
            _ => false,
        };
        if is_bearable && !self.has_honest_disks {
            self.crash(at);
            let node = &mut self.nodes[at];
            let old = self.dice.pick(node.images.iter().rev().take(3)).filter(|_| !is_empty);
            node.drive.roll_back(old.unwrap_or(&Image::default()));
            (node.is_forgetful, node.is_empty) = (true, is_empty);
        }
    }

    fn fault(&mut self, at: usize) {
        let count = self.nodes.len();
        let node = &mut self.nodes[at];
        match self.dice.below(40) {
            0..=3 => self.stalled_links.extend((0..count).flat_map(|other| [(at, other), (other, at)])),
            4..=9 => self.stalled_links.push((at, self.dice.below(count))),
            10..=15 => self.stalled_links.clear(),
            16..=17 => node.is_paused = true,
            18..=22 => self.nodes.iter_mut().for_each(|node| node.is_paused = false),
            23..=26 if !node.is_forgetful => node.images.push(node.drive.image()),
            27 => node.drive.fail_syncs(1),
            28..=30 => self.crash(at),
            31 if self.dice.chance(0.3) => (0..count).for_each(|node| self.crash(node)),
            32..=36 => self.forget(at, false),
            37..=39 => self.forget(at, true),
            _ => {}
        }
    }

    /// Cuts the power, perhaps in the middle of a write.
    pub fn crash(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        node.is_leaving = false;
        let Some(process) = node.process.take() else { return };
        if let Some(write) = &process.writing {
            let drive = node.drive.clone();
            node.drive.after_changes(self.dice.below(8), move || drive.lose_power());
            let _ = process.storage.write(LEDGER, write);
        }
        node.drive.lose_power();
        self.packets.extend(process.responses.into_iter().map(|(_, packet)| packet.failed()));
    }

    fn tick(&mut self, at: usize) -> Verdict {
        let count = self.nodes.len() as u32;
        let node = &mut self.nodes[at];
        if node.process.is_none() && !node.is_off {
            let Loaded { storage, mut saved, .. } = Storage::load(node.drive.mount(), Level::FIRST).unwrap();
            saved.standing.is_witness |= self.weakening == Weakening::EmptyWitnesses;
            let mut protocol =
                Protocol::new(NodeId(at as u32), saved, (0..count).map(NodeId), self.dice.roll());
            match (self.weakening, &mut protocol.role) {
                (Weakening::NoRule20, _) => protocol.follow(None),
                (Weakening::BrokenPledges, _) => protocol.pledges.is_broken = true,
                (Weakening::NoFence, Role::Restarted(recovery)) => recovery.fence = Some(0),
                _ => {}
            }
            let (applied, writing, responses, reads) = Default::default();
            node.process = Some(Process { protocol, storage, applied, writing, responses, reads });
            node.starts += 1;
        }
        self.step(at, |process| process.protocol.tick())
    }

    fn finish_write(&mut self, at: usize) -> Verdict {
        self.step(at, |process| {
            match process.writing.take().map(|write| process.storage.write(LEDGER, &write)) {
                Some(Ok(())) => process.protocol.handle_written(),
                Some(Err(_)) => process.protocol.handle_write_failure(),
                None => {}
            }
        })
    }

    /// Proposes, reads, compacts or changes the voters.
    fn act(&mut self, at: usize) -> Verdict {
        let (dice, committed, count) = (self.dice.clone(), self.checker.commit(), self.nodes.len());
        let Some(applied) = self.nodes[at].process.as_ref().map(|process| process.applied) else {
            return Ok(());
        };
        let state = (applied > 0 && dice.chance(0.1)).then(|| self.checker.state_at(applied));
        self.step(at, |Process { protocol, storage, reads, .. }| {
            protocol.propose(dice.bytes(8).into());
            reads.extend(protocol.begin_read().map(|round| (protocol.term(), round, committed)));
            if let Some(state) = state {
                let log = protocol.log();
                let snapshot =
                    Snapshot::new(log.id_at(applied).unwrap(), log.voters_at(applied).clone(), state);
                if storage.save_snapshot(LEDGER, &snapshot).is_ok() {
                    protocol.compact(snapshot, dice.below(4) as u64);
                }
            }
            if matches!(count, 4 | 7) && dice.chance(0.2) {
                let mut nodes: Vec<_> = (0..count).collect();
                nodes.sort_by_cached_key(|_| dice.roll());
                nodes.truncate(if count == 7 && dice.chance(0.7) { 5 } else { 3 });
                protocol.want_voters(members(nodes));
            }
        })
    }

    fn deliver(&mut self, loss: f64) -> Verdict {
        let at = self.dice.below(self.packets.len());
        let Some(link) = self.packets.get(at).map(Packet::link) else { return Ok(()) };
        let is_stalled = self.stalled_links.contains(&link) || self.nodes[link.1].is_paused;
        let is_lost = self.dice.chance(loss) || self.severed_links.contains(&link);
        if is_stalled && !is_lost {
            return Ok(());
        }
        let packet = self.packets.swap_remove(at);
        if let Packet::Request { from, to, message, .. } = &packet
            && self.dice.chance(loss)
        {
            self.packets.push(Packet::Request {
                from: *from,
                to: *to,
                receipt: None,
                message: message.clone(),
            });
        }
        match packet {
            Packet::Request { from, to, receipt, message } => {
                let response =
                    |message| Some(Packet::Response { from: to, to: from, receipt: receipt?, message });
                if is_lost || self.nodes[to].process.is_none() {
                    self.packets.extend(response(None));
                    return Ok(());
                }
                self.step(to, |process| {
                    let (message, barrier) = process.protocol.handle_request(NodeId(from.0 as u32), message);

                    process.responses.extend(response(Some(message)).map(|packet| (barrier, packet)));
                })
            }
            Packet::Response { to: (to, starts), .. } if starts != self.nodes[to].starts => Ok(()),
            Packet::Response { to, .. } if self.nodes[to.0].is_paused => {
                self.packets.push(packet);
                Ok(())
            }
            Packet::Response { from, to: (to, _), receipt, message } => {
                let message = message.filter(|_| !is_lost);
                if let Some(Response::Yes | Response::Matched(_)) =
                    message.as_ref().map(|message| &message.body)
                    && matches!(receipt.purpose, Purpose::Ballot | Purpose::Append)
                {
                    self.just_answered = Some((from, to));
                }
                self.step(to, |process| process.protocol.handle_response(receipt, message))
            }
        }
    }

    /// Does what the driver would around one change of a running node, and checks the result.
    fn step<T>(&mut self, at: usize, change: impl FnOnce(&mut Process) -> T) -> Verdict {
        let node = &mut self.nodes[at];
        let Some(process) = node.process.as_mut().filter(|_| !node.is_paused) else { return Ok(()) };
        let was_pledged = matches!(&process.protocol.role, Role::Restarted(it) if it.pledge.is_some());
        change(process);
        self.pledged_restarts += usize::from(was_pledged && process.protocol.is_voting());
        let Process { protocol, applied, writing, responses, reads, .. } = process;
        let may_go = |(barrier, _): &mut (Barrier, Packet)| {
            protocol.is_saved(*barrier) || self.weakening == Weakening::NoSync
        };
        self.packets.extend(responses.extract_if(.., may_go).map(|(_, packet)| packet));
        self.packets.extend(protocol.poll_calls().into_iter().map(|call| Packet::Request {
            from: (at, node.starts),
            to: call.receipt.to.0 as usize,
            receipt: Some(call.receipt),
            message: call.message,
        }));
        *writing = writing.take().or_else(|| protocol.poll_write());
        if !matches!(protocol.role, Role::Restarted(_)) && protocol.saving.is_standing_saved() {
            node.is_forgetful = false;
        }
        reads.retain(|(term, ..)| *term == protocol.term());
        let confirmed = reads.extract_if(.., |(_, round, _)| *round <= protocol.confirmed_read_round());
        if confirmed.map(|(.., committed)| committed).max() > Some(protocol.commit()) {
            return Err(format!("node {at} would answer a read without all that was committed"));
        }
        let before = self.checker.milestones();
        self.checker.check(protocol, applied)?;
        if self.checker.milestones() == before { Ok(()) } else { self.check_backing(at) }
    }

    /// A quorum that has just elected a leader or committed an entry mustn't include a node that has forgotten
    /// its part and counts again. This finds the fault without waiting for a later election to profit from it.
    fn check_backing(&self, at: usize) -> Verdict {
        let protocol = |node: usize| self.nodes[node].process.as_ref().map(|process| &process.protocol);
        let leader = protocol(at).expect("it has just run");
        let committed = leader.log().id_at(leader.commit()).expect("the log reaches back to the commit");
        let remembers = |node: NodeId| match protocol(node.0 as usize) {
            Some(peer) if !matches!(peer.role, Role::Restarted(_)) => {
                let holds = peer.commit() >= committed.index || peer.log().holds(committed);
                peer.term() >= leader.term() && (holds || leader.established_at().is_none())
            }
            _ => true,
        };
        let log = leader.log();
        let is_backed = |index| log.voters_at(index).is_quorum(remembers);
        if is_backed(Index::MAX) || is_backed(log.last().index - 1) {
            return Ok(());
        }
        Err(format!("node {at} counted a vote or an acknowledgement that was forgotten"))
    }
}

impl Packet {
    fn link(&self) -> (usize, usize) {
        match *self {
            Self::Request { from: (from, _), to, .. } | Self::Response { from, to: (to, _), .. } => {
                (from, to)
            }
        }
    }

    fn failed(mut self) -> Self {
        if let Self::Response { message, .. } = &mut self {
            *message = None;
        }
        self
    }
}
