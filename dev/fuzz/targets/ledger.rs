//! Any commands from anyone, and saved states. A panic in `apply` would stop every node at once, and again at
//! each restart.
#![no_main]

use cairn_core::{Code, HostId, LedgerId, Level, NodeId, Position, Principal, Timestamp};
use cairn_ledger::{Command, Ledger, NodeSpec, Proposal, Settings, genesis, queries::Summary};

const CALLERS: [Principal; 5] = [
    Principal::Operator { id: 1, role: cairn_core::OperatorRole::Manage },
    Principal::Admin,
    Principal::Node(NodeId(1)),
    Principal::Host { id: HostId(1), credential: 0 },
    Principal::Host { id: HostId(2), credential: 0 },
];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = Ledger::decode(bytes);
    let node = |name: &str| NodeSpec { name: name.into(), address: name.into(), domain: name.into() };
    let settings = Settings { code: Code { data: 2, parity: 1 }, ..Settings::default() };
    let mut ledger = genesis(LedgerId(1), settings, ["a", "b", "c", "d"].map(node).into()).unwrap();
    let mut rest = bytes;
    while let Ok(((caller, command), after)) = postcard::take_from_bytes::<(u8, Command)>(rest) {
        rest = after;
        // The leader takes this command from no caller, and itself proposes only a level that its nodes support.
        if matches!(command, Command::RaiseLevel { level, .. } if level > Level::NEWEST) {
            continue;
        }
        let (by, position) =
            (CALLERS[usize::from(caller) % CALLERS.len()], Position(ledger.position().0 + 1));
        let mut before = ledger.clone();
        if ledger.apply(position, Proposal::new(by, Timestamp(0), command)).is_err() {
            before.skip_to(position);
            assert!(ledger == before, "a refused command changed the ledger");
        }
        assert!(ledger.packs().iter().all(|(_, group)| ledger.map().group(group).is_some()));
    }
    Summary::of(&ledger);
    assert!(Ledger::decode(&ledger.encode()).unwrap() == ledger);
});
