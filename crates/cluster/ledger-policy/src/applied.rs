//! What the leader's decisions come to once a ledger has applied them.

use cairn_core::{
    ChunkId, Code, ErrorKind, IdRange, LedgerId, NodeId, ObjectId, ObjectRef, Position, Principal,
    SegmentRef, SourceId, Timestamp,
};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{
    Batch, Command, Ledger, NodeSpec, NodeState, Opened, Outcome, Proposal, Role, Settings, genesis,
};

const NODE: Principal = Principal::Node(NodeId(1));

struct Bench(Ledger);

impl Bench {
    fn new(domains: &[&str], code: &str) -> Self {
        let node = |(n, domain): (usize, &&str)| NodeSpec {
            name: format!("n{n}"),
            address: "".into(),
            domain: domain.to_string(),
            is_witness: false,
        };
        let settings = Settings { code: code.parse().unwrap(), ..Settings::default() };
        Self(genesis(LedgerId(9), settings, domains.iter().enumerate().map(node).collect()).unwrap())
    }

    fn run(&mut self, by: Principal, command: Command) -> Result<Outcome, ErrorKind> {
        let decision =
            crate::decide(&self.0, &Default::default(), by, &command, 0).map_err(|error| error.kind)?;
        let proposal = Proposal { decision, ..Proposal::new(by, Timestamp(0), command) };
        self.0.apply(Position(self.0.position().0 + 1), proposal).map_err(|error| error.kind)
    }

    fn open_backup(&mut self) -> Opened {
        let open = Command::Open { nonce: self.0.position().0, role: Role::Backup { source: SourceId(1) } };
        let Ok(Outcome::Opened(opened)) = self.run(Principal::Admin, open) else {
            panic!("it wasn't opened")
        };
        *opened
    }

    fn set_up(&mut self, node: u32, up: bool) {
        self.run(NODE, Command::SetNodeHealth { node: NodeId(node), up, full: false }).unwrap();
    }
}

fn finish(opened: &Opened) -> Command {
    let Opened { writer, host, time, grant, last_loss, .. } = opened.clone();
    let group = grant.unwrap().wide.id;
    let object = |sequence| ObjectRef { id: ObjectId::new(writer, sequence), group, len: 1 };
    let segment = SegmentRef { object: object(1), hash: [0; 32], range: IdRange::ALL, entries: 1, level: 0 };
    Command::Finish {
        batch: Batch { packs: vec![object(0)], segments: vec![segment] },
        snapshot: SnapshotRecord {
            writer,
            host,
            source: SourceId(1),
            time,
            root: ChunkId([0; 32]),
            sealed: Default::default(),
        },
        record: object(2),
        checked_loss: last_loss,
        bytes: 0,
        reliance: None,
        figures: None,
    }
}

#[test]
fn codes_narrow_as_nodes_fail_but_never_to_one_copy() {
    let mut bench = Bench::new(&["a", "b", "c", "d", "e", "f"], "4+2");
    let mut codes = Vec::new();
    for node in 1..=5 {
        bench.set_up(node, false);
        codes.push(bench.open_backup().grant.map(|grant| grant.wide.code().to_string()));
    }
    assert_eq!(
        codes,
        [Some("3+2"), Some("2+2"), Some("1+2"), Some("1+1"), None].map(|code| code.map(String::from))
    );
    bench.set_up(1, true);
    assert!(bench.0.map().groups.iter().all(|group| group.code().parity == 2));
}

#[test]
fn groups_spread_over_failure_domains() {
    let mut bench = Bench::new(&["a", "a", "a", "b", "b", "b", "c", "c", "c"], "4+2");
    for _ in 0..9 {
        let grant = bench.open_backup().grant.unwrap();
        for (group, each) in [(grant.wide, 2), (grant.copies, 1)] {
            let in_domain = |domain| {
                group.nodes().filter(|&n| bench.0.map().node(n).unwrap().spec.domain == domain).count()
            };
            assert_eq!(["a", "b", "c"].map(in_domain), [each; 3]);
        }
    }
}

#[test]
fn a_drained_node_stays_until_its_successor_holds_the_last_write() {
    let mut bench = Bench::new(&["a", "b", "c"], "1+2");
    let writing = bench.open_backup();
    assert_eq!(bench.run(NODE, Command::Drain(NodeId(3))), Err(ErrorKind::Invalid));
    bench
        .run(
            NODE,
            Command::AddNode(NodeSpec {
                name: "new".into(),
                address: "".into(),
                domain: "d".into(),
                is_witness: false,
            }),
        )
        .unwrap();
    bench.run(NODE, Command::Drain(NodeId(3))).unwrap();
    let filled = |bench: &mut Bench, as_of| {
        bench.run(NODE, Command::Filled { node: NodeId(4), as_of }).unwrap();
        bench.run(NODE, Command::Remove(NodeId(3))).unwrap();
        bench.0.map().node(NodeId(3)).unwrap().state
    };
    let early = bench.0.position();
    assert_eq!(filled(&mut bench, early), NodeState::Draining);
    bench.run(Principal::Admin, finish(&writing)).unwrap();
    assert_eq!(filled(&mut bench, early), NodeState::Draining);
    let late = bench.0.position();
    assert_eq!(filled(&mut bench, late), NodeState::Removed);
    assert_eq!(bench.0.map().groups[0].code(), Code { data: 1, parity: 2 });
}
