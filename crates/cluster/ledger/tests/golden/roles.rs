//! The part of the newest log in which operators enrol hosts and support them. It rolls no dice.

use cairn_core::{LedgerId, Level, OperatorRole, Principal, Timestamp};
use cairn_format::keys::KeyId;
use cairn_ledger::{Age, Command, HostMember, Ledger, NewHost, OperatorSpec, Proposal, Role};
use cairn_ledger_policy as policy;

use super::{apply, script};

pub struct Log(pub Ledger, pub Vec<String>);

impl Log {
    pub fn new(ledger: Ledger) -> Self {
        let state = format!("state {}", hex::encode(ledger.encode()));
        Self(ledger, vec![state])
    }

    /// Returns whether it was accepted.
    pub fn run(&mut self, by: Principal, command: Command) -> bool {
        let Ok(decision) = policy::decide(&self.0, &Default::default(), by, &command, 0) else {
            return false;
        };
        let proposal =
            Proposal { by, time: Timestamp(1), command, decision, link: None, age: Age(1), ticket: None };
        let line = apply(&mut self.0, &proposal.encode(Level::NEWEST).unwrap());
        self.1.push(line.clone());
        line.contains(" Ok ")
    }

    fn appoint(&mut self, name: &str, role: OperatorRole) -> (u32, Principal) {
        let spec = OperatorSpec {
            nonce: self.1.len() as u64,
            name: name.into(),
            role,
            folder: None,
            valid_for: None,
        };
        assert!(self.run(Principal::Admin, Command::AddOperator(spec)));
        let id = self.0.operators().iter().find(|known| known.spec.name == name).unwrap().id;
        (id, Principal::Operator { id, role })
    }
}

fn enrol(name: &str, group: u32, issuer: u32, rotate: bool) -> Command {
    let key = KeyId { group, issuer, ..KeyId::new([name.len() as u8; 16]) };
    Command::EnrolHosts(vec![NewHost { name: name.into(), key, rotate, note_key: None }])
}

fn add_member(name: &str, number: u32) -> Command {
    Command::AddHostMember {
        host: "forum".into(),
        name: name.into(),
        number: HostMember::FIRST_NUMBER + number,
    }
}

fn revoke_member(name: &str) -> Command {
    Command::RevokeHostMember { host: "forum".into(), name: name.into() }
}

pub fn lines() -> Vec<String> {
    let mut log = Log::new(script::founded(3, 1));
    let (id, robot) = log.appoint("robot", OperatorRole::Enrol(2));
    let (_, desk) = log.appoint("desk", OperatorRole::Support(2));
    for (by, command, is_accepted) in [
        (robot, enrol("shop", 2, id, false), true),
        (robot, enrol("shop", 2, id, true), false),
        (robot, enrol("forum", 0, id, false), false),
        (robot, enrol("forum", 2, 0, false), false),
        (desk, enrol("forum", 2, id, false), false),
        (desk, Command::Open { nonce: 1, role: Role::Reader { snapshot: None } }, true),
        (Principal::Admin, enrol("forum", 2, 0, false), true),
        (Principal::Admin, enrol("shop", 3, 0, true), true),
        (robot, enrol("gallery", 2, id, false), true),
        (robot, add_member("left", 1), false),
        (Principal::Admin, add_member("left", 1), true),
        (Principal::Admin, add_member("right", 1), false),
        (Principal::Admin, add_member("right", 2), true),
        (Principal::Admin, revoke_member("middle"), false),
        (Principal::Admin, revoke_member("left"), true),
    ] {
        assert_eq!(log.run(by, command.clone()), is_accepted, "{command:?}");
    }
    let mut remnant = log.0.remnant();
    remnant.predecessors.insert(std::mem::replace(&mut remnant.map.ledger, LedgerId(8)));
    let mut recovered =
        Log::new(Ledger::succeeding(remnant, &log.0.inventory(), log.0.last_writer()).unwrap());
    assert!(!recovered.run(robot, enrol("calendar", 2, id, false)));
    [log.1, recovered.1].concat()
}
