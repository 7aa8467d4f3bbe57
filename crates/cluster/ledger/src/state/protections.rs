//! The little of a ledger that every node notes on its disk, so that no loss of the voters takes it away (rule 42).

use cairn_core::{Level, NodeId, Numbered};

use super::{
    Age, Disowned, Keeping, KeptLocks, KnownMirrors, LOST_LEDGER_HOLD, Ledger, Lock, Mirroring, Node,
    NodeSpec, NodeState, Operators, Policy, Remnant, Settings,
};

/// A clone shares all that is large.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Protections {
    /// The lock and the operators count from it.
    age: Age,
    lock: Lock,
    operators: Operators,
    keeping: Keeping,
    policy: Policy,
    /// From level 6.
    #[n(6)]
    pub setup: Option<Setup>,
    #[n(7)]
    kept_locks: KeptLocks,
    #[n(8)]
    disowned: Disowned,
}

/// What else the admin has decided, and no disk of shards would show.
#[derive(Clone, Debug, PartialEq, Numbered)]
pub struct Setup {
    /// Also those that were removed, whose certificates must stay refused.
    pub nodes: Vec<(NodeId, NodeSpec, NodeState)>,
    settings: Settings,
    client_level: Level,
    mirroring: Mirroring,
    known_mirrors: KnownMirrors,
}

impl Protections {
    /// Whether more than time has passed between the two.
    pub fn differ_from(&self, other: &Self) -> bool {
        *other != Self { age: other.age, ..self.clone() }
    }
}

impl Ledger {
    pub fn protections(&self) -> Protections {
        let mut keeping = self.keeping.clone();
        // It may name millions of snapshots, and a recovery that needs the note makes it anew.
        keeping.holds.0.remove(LOST_LEDGER_HOLD);
        let (lock, operators) = (self.lock.clone(), self.operators.clone());
        let without_pushes = |other: &super::ScheduledMirror| super::ScheduledMirror {
            last_push: None,
            failure: None,
            ..other.clone()
        };
        let setup = (self.level() >= Level::SIXTH).then(|| Setup {
            nodes: self.map.nodes.iter().map(|node| (node.id, node.spec.clone(), node.state)).collect(),
            settings: self.settings().clone(),
            client_level: self.map.client_level,
            mirroring: Mirroring {
                last_push: None,
                failure: None,
                awaits_fill: false,
                // A successor needs to know only whether the fill has ended.
                fill: (self.mirroring.awaits_fill || self.mirroring.fill.is_some())
                    .then_some(super::FillStage::Checked),
                others: self.mirroring.others.iter().map(without_pushes).collect(),
                ..self.mirroring.clone()
            },
            known_mirrors: KnownMirrors { undeleted: Default::default(), ..self.known_mirrors.clone() },
        });
        let (policy, kept_locks, disowned) =
            (self.settings().policy, self.kept_locks.clone(), self.disowned.clone());
        Protections { age: self.age, lock, operators, keeping, policy, setup, kept_locks, disowned }
    }
}

impl Remnant {
    /// For those of a later state of the same ledger.
    pub fn replace_protections(
        &mut self,
        Protections { age, lock, operators, keeping, policy, setup, kept_locks, disowned }: Protections,
    ) {
        // A note of 0.5.0 has neither of these.
        self.kept_locks.undeleted.extend(kept_locks.undeleted);
        self.kept_locks.rejections.extend(kept_locks.rejections);
        self.disowned.include(&disowned);
        (self.age, self.lock, self.operators) = (self.age.max(age), lock, operators);
        (self.keeping, self.map.settings.policy) = (keeping, policy);
        if let Some(Setup { nodes, settings, client_level, mirroring, known_mirrors }) = setup {
            let node = |(id, spec, state)| Node { id, spec, state, up: false, full: false, slow: None };
            self.map.nodes = nodes.into_iter().map(node).collect();
            (self.map.settings, self.map.client_level) = (settings, client_level);
            self.map.level = self.map.level.max(Level::SIXTH);
            // A fill that has yet to begin must find no stage.
            let awaits_fill = self.mirroring.awaits_fill;
            let fill = self.mirroring.fill.or(mirroring.fill.filter(|_| !awaits_fill));
            self.mirroring = Mirroring { awaits_fill, fill, ..mirroring };
            self.known_mirrors = known_mirrors;
        }
    }
}
