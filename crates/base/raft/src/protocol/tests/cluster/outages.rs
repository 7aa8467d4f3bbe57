//! Faults that last: nodes that stay off or silent while others stop, crash and forget.

use std::collections::BTreeSet;

use cairn_core::NodeId;
use cairn_world::Dice;

use super::{Cluster, Protocol, Role, STORM_STEPS, Verdict, Weakening, members};

impl Cluster {
    /// A storm in which a minority is mostly away. If it `lingers`, a voter that has left runs on for long.
    pub fn outages(&mut self, lingers: bool) -> Verdict {
        let count = self.nodes.len();
        let steps_per_fault = self.dice.pick([150, 400, 1000]).unwrap();
        let ambushes = self.dice.pick([0.0, 0.005, 0.03]).unwrap();
        for step in 0..STORM_STEPS {
            let node = self.dice.below(count);
            if step == 0 || self.dice.below(1500) == 0 {
                self.change_the_absent();
            }
            if self.dice.below(steps_per_fault) == 0 {
                match self.dice.below(8) {
                    0..=1 => self.leave(node)?,
                    2 => self.trust_disks()?,
                    3 => self.stalled_links.clear(),
                    _ => self.fault(node),
                }
            }
            if self.nodes[node].is_leaving && self.dice.chance(if lingers { 0.002 } else { 0.05 }) {
                self.crash(node);
            }
            // The worst time to forget is after work with a voter that this one has pledged to do without.
            let is_against_pledge = |one: usize, other: usize| {
                self.protocol(one).is_some_and(|it| it.pledges.calls_absent(NodeId(other as u32)))
            };
            match self.just_answered {
                Some((one, other)) if is_against_pledge(one, other) => self.ambush((one, other), false),
                Some((one, other)) if is_against_pledge(other, one) && self.dice.chance(0.1) => {
                    self.ambush((other, one), false);
                }
                Some(answer) if self.dice.chance(ambushes) => self.ambush(answer, false),
                _ => {}
            }
            self.just_answered = None;
            match self.dice.below(20) {
                0..=11 => self.deliver(0.01)?,
                12..=14 => self.tick(node)?,
                15..=18 => self.finish_write(node)?,
                _ => self.act(node)?,
            }
        }
        (0..count).for_each(|node| {
            if self.nodes[node].is_leaving {
                self.crash(node);
            }
        });
        self.severed_links.clear();
        Ok(())
    }

    fn change_the_absent(&mut self) {
        let mut nodes = Vec::from_iter(0..self.nodes.len());
        nodes.sort_by_cached_key(|_| self.dice.roll());
        nodes.truncate((nodes.len() - 1) / 2);
        self.nodes.iter_mut().for_each(|node| (node.is_off, node.is_paused) = (false, false));
        self.stalled_links.clear();
        let are_silent = self.dice.chance(0.5);
        self.isolate(if are_silent { &nodes } else { &[] });
        nodes.into_iter().filter(|_| !are_silent).for_each(|node| self.switch_off(node));
    }

    /// Silences random nodes, and says whether the others would have gone on by rule 20 alone. They then must.
    pub fn lose_any_that_can_be_spared(&mut self) -> Result<bool, String> {
        self.end_faults();
        let lost = Vec::from_iter((0..self.nodes.len()).filter(|_| self.dice.chance(0.3)));
        self.go_on_if_possible_without(&lost)
    }

    /// The same with these nodes.
    pub fn go_on_if_possible_without(&mut self, lost: &[usize]) -> Result<bool, String> {
        let count = self.nodes.len();
        let rest = Vec::from_iter((0..count).filter(|node| !lost.contains(node)));
        self.isolate(lost);
        rest.iter().try_for_each(|&node| self.tick(node))?;
        let protocol =
            |node: NodeId| self.protocol(node.0 as usize).filter(|_| rest.contains(&(node.0 as usize)));
        let counts = |node| protocol(node).is_some_and(|it| !matches!(it.role, Role::Restarted(_)));
        let is_witness = |node| protocol(node).is_some_and(|it| it.standing.is_witness);
        let mut logs = (0..count).filter_map(|node| self.protocol(node)).map(|it| it.log().voters());
        let voters = self.protocol(0).map(|it| it.log().voters().clone()).unwrap_or_default();
        let will_count =
            |node| counts(node) || protocol(node).is_some() && voters.is_witnessed(node, is_witness);
        // Where the nodes differ about the voters, this doesn't say who could go on.
        if !(logs.all(|other| *other == voters) && voters.is_quorum(will_count)) {
            return Ok(false);
        }
        self.commit_among(&[]).map(|()| true)
    }

    /// Demands that something new is committed soon, and that these nodes all vote and have it.
    pub fn commit_among(&mut self, nodes: &[usize]) -> Verdict {
        let before = self.checker.commit();
        for _ in 0..300 {
            self.run_for(1)?;
            let has_it =
                |&node: &usize| self.protocol(node).is_some_and(|it| it.is_voting() && it.commit() > before);
            if self.checker.commit() > before && nodes.iter().all(has_it) {
                return Ok(());
            }
        }
        Err(format!("nothing is committed without {:?}:\n{}", self.severed_links, self.describe()))
    }

    pub fn run_for(&mut self, ticks: usize) -> Verdict {
        (0..ticks * self.nodes.len()).try_for_each(|turn| self.take_turn(turn % self.nodes.len()))
    }

    pub fn run_without_clocks(&mut self) -> Verdict {
        (0..1000)
            .try_for_each(|turn| self.finish_write(turn % self.nodes.len()).and_then(|()| self.deliver(0.0)))
    }

    /// Mends all other links.
    pub fn isolate(&mut self, nodes: &[usize]) {
        self.severed_links.clear();
        self.sever(nodes, &Vec::from_iter((0..self.nodes.len()).filter(|node| !nodes.contains(node))));
    }

    /// A later old disk may be one of these.
    pub fn take_images(&mut self) {
        self.nodes
            .iter_mut()
            .filter(|node| !node.is_forgetful)
            .for_each(|node| node.images.push(node.drive.image()));
    }

    pub fn switch_off(&mut self, node: usize) {
        self.crash(node);
        self.nodes[node].is_off = true;
    }

    pub fn switch_on(&mut self, node: usize) {
        self.nodes[node].is_off = false;
    }

    pub fn leave(&mut self, node: usize) -> Verdict {
        let all = BTreeSet::from_iter((0..self.nodes.len() as u32).map(NodeId));
        self.nodes[node].is_leaving = true;
        self.step(node, |process| process.protocol.leave(all))
    }

    /// As at SIGTERM.
    pub fn stop(&mut self, node: usize) -> Verdict {
        self.leave(node)?;
        self.run_without_clocks()?;
        assert!(self.protocol(node).is_some_and(Protocol::has_left));
        self.crash(node);
        Ok(())
    }

    pub fn restart_with_any_disk(&mut self, node: usize, dice: &Dice) {
        match dice.below(3) {
            0 => self.crash(node),
            kind => self.forget(node, kind == 1),
        }
    }

    /// The admin switches the frozen nodes off, and vouches for the disks that are current.
    pub fn trust_disks(&mut self) -> Verdict {
        let mut starts = Vec::new();
        for node in 0..self.nodes.len() {
            if self.nodes[node].is_paused {
                self.crash(node);
            }
            self.step(node, |process| starts.push((node, process.protocol.prepare_for_trust())))?;
        }
        starts.retain(|&(node, _)| {
            self.weakening == Weakening::TrustInOldDisks || !self.nodes[node].is_forgetful
        });
        starts
            .into_iter()
            .try_for_each(|(node, start)| self.step(node, |process| process.protocol.trust_disk(start)))
    }

    pub fn want_voters(&mut self, nodes: &[usize]) -> Verdict {
        let wanted = members(nodes.iter().copied());
        nodes
            .iter()
            .try_for_each(|&node| self.step(node, |process| process.protocol.want_voters(wanted.clone())))
    }

    pub fn leader(&self) -> Option<usize> {
        (0..self.nodes.len())
            .find(|&node| self.protocol(node).is_some_and(|it| it.established_at().is_some()))
    }

    fn protocol(&self, node: usize) -> Option<&Protocol> {
        self.nodes[node].process.as_ref().map(|process| &process.protocol)
    }
}
