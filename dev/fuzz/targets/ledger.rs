//! Any commands from anyone, log entries and saved states. A panic in `apply` would stop every node at once, and again at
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
    let _ = Proposal::decode(bytes);
    // These two bytes begin an entry with numbered fields.
    if let Ok(proposal) = Proposal::decode(&[&[0x7f, Level::NEWEST.0], bytes].concat()) {
        assert_survives_the_log(&proposal);
    }
    let node = |name: &str| NodeSpec {
        name: name.into(),
        address: name.into(),
        domain: name.into(),
        is_witness: false,
    };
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
        let proposal = Proposal::new(by, Timestamp(0), command);
        assert_survives_the_log(&proposal);
        if ledger.apply(position, proposal).is_err() {
            before.skip_to(position);
            assert!(ledger == before, "a refused command changed the ledger");
        }
        assert!(ledger.packs().iter().all(|(_, group)| ledger.map().group(group).is_some()));
    }
    Summary::of(&ledger);
    let mut state = ledger.encode();
    assert!(Ledger::decode(&state).unwrap() == ledger);

    // Few inputs are states by themselves, so what is left of this one damages a real state, a byte at a time.
    for &[high, low, byte] in rest.as_chunks().0.iter().take(8) {
        let at = usize::from(u16::from_be_bytes([high, low])) % state.len();
        state[at] = byte;
        let _ = Ledger::decode(&state);
    }
});

fn assert_survives_the_log(proposal: &Proposal) {
    assert!(Proposal::decode(&proposal.encode(Level::NEWEST).unwrap()).unwrap() == *proposal);
}
