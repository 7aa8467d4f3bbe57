//! The little of a ledger that every node notes on its disk, so that no loss of the voters takes it away (rule 42).

use cairn_core::Numbered;

use super::{Age, Keeping, LOST_LEDGER_HOLD, Ledger, Lock, Operators, Policy, Remnant};

/// A clone shares all that is large.
#[derive(Clone, Debug, Default, PartialEq, Numbered)]
pub struct Protections {
    /// The lock and the operators count from it.
    age: Age,
    lock: Lock,
    operators: Operators,
    keeping: Keeping,
    policy: Policy,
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
        Protections { age: self.age, lock, operators, keeping, policy: self.settings().policy }
    }
}

impl Remnant {
    /// For those of a later state of the same ledger.
    pub fn replace_protections(
        &mut self,
        Protections { age, lock, operators, keeping, policy }: Protections,
    ) {
        (self.age, self.lock, self.operators) = (self.age.max(age), lock, operators);
        (self.keeping, self.map.settings.policy) = (keeping, policy);
    }
}
