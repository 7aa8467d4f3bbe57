//! The rules that the state machine enforces by itself. The model check in `cairn-sim` explores their
//! interleavings.

mod audit_room;
mod crowded_hosts;
mod enrolments;
mod erasure;
mod fourth;
mod group_use;
mod halves;
mod history;
mod jobs;
mod known_issues;
mod notes;
mod pools;
mod table;
mod take_over;
mod views;

use cairn_core::{ChunkId, ErrorKind, HostId, IdRange, NodeId, ObjectRef, SegmentRef, SnapshotId, SourceId};
use cairn_format::snapshot::SnapshotRecord;

use super::*;

const NODE: Principal = Principal::Node(NodeId(1));
const ALICE: Principal = Principal::Host { id: HostId(1), credential: 0 };
const BOB: Principal = Principal::Host { id: HostId(2), credential: 0 };
const BACKUP: Role = Role::Backup { source: SourceId(1) };

/// Stands in for the leader's policy: a writer gets the first nodes that are active, and no slot moves.
fn decide(ledger: &Ledger, command: &Command) -> Option<Decision> {
    let (map, code) = (ledger.map(), ledger.settings().code);
    let layout = |data_shards: u8| {
        let active = map.members().filter(|node| node.is_active()).map(|node| node.id);
        Layout {
            data_shards,
            nodes: active.take((data_shards + code.parity).into()).collect(),
            first: Default::default(),
        }
    };
    let groups = match command {
        Command::Open { role: Role::Reader { .. }, .. } => vec![],
        Command::Open { .. } | Command::OpenBackup { .. } | Command::Grant { .. } => {
            vec![layout(code.data), layout(1)]
        }
        Command::Spread { .. } => vec![layout(code.data)],
        Command::AddNode(_) | Command::SetNodeHealth { .. } | Command::Drain(_) | Command::Evacuate(_) => {
            vec![]
        }
        _ => return None,
    };
    Some(Decision { groups, ..Decision::default() })
}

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
        let mut bench = Self(Ledger::default());
        let nodes = domains.iter().enumerate().map(node).collect();
        bench.run(NODE, Command::Init { id: LedgerId(9), settings, nodes }).unwrap();
        bench.run(Principal::Admin, Command::AddHosts(vec!["alice".into(), "bob".into()])).unwrap();
        bench
    }

    fn small() -> Self {
        Self::new(&["a", "b", "c"], "1+2")
    }

    /// Also checks that a refusal changes nothing, and that the state survives encoding.
    fn run(&mut self, by: Principal, command: Command) -> Result<Outcome, ErrorKind> {
        self.run_linked(by, command, None)
    }

    fn run_linked(
        &mut self,
        by: Principal,
        command: Command,
        link: Option<Link>,
    ) -> Result<Outcome, ErrorKind> {
        let position = Position(self.0.position.0 + 1);
        let untouched = Ledger { position, ..self.0.clone() };
        let decision = match self.0.level() {
            Level::FIRST => None,
            _ => decide(&self.0, &command),
        };
        let proposal = Proposal {
            by,
            time: Timestamp(position.0),
            command,
            decision,
            link,
            age: Default::default(),
            ticket: None,
        };
        for level in [proposal.level(), Level::NEWEST] {
            assert_eq!(Proposal::decode(&proposal.encode(level).unwrap()).unwrap(), proposal);
        }
        let before = self.0.clone();
        let outcome = self.0.apply(position, proposal);
        halves::check_step(&before, &self.0);
        assert!(outcome.is_ok() || self.0 == untouched);
        assert_eq!(Ledger::decode(&self.0.encode()).unwrap(), self.0);
        outcome.map_err(|error| error.kind)
    }

    fn open(&mut self, by: Principal, role: Role) -> Opened {
        match self.run(by, Command::Open { nonce: self.0.position.0, role }) {
            Ok(Outcome::Opened(opened)) => *opened,
            other => panic!("{other:?}"),
        }
    }

    fn back_up(&mut self, by: Principal) -> (Opened, SnapshotId) {
        let opened = self.open(by, BACKUP);
        self.run(by, finish(&opened)).unwrap();
        let id = record(&opened).id();
        (opened, id)
    }

    fn condemn(&mut self, victim: ObjectId) -> (WriterId, Epoch) {
        let collector = self.open(NODE, Role::Maintenance).writer;
        self.run(NODE, Command::Condemn { collector, victims: [victim].into() }).unwrap();
        (collector, self.0.epoch)
    }
}

fn object(opened: &Opened, sequence: u32) -> ObjectRef {
    ObjectRef {
        id: ObjectId::new(opened.writer, sequence),
        group: opened.grant.as_ref().unwrap().wide.id,
        len: 1,
    }
}

/// Object 0 is the pack, and object 1 its segment.
fn batch(opened: &Opened) -> Batch {
    let segment =
        SegmentRef { object: object(opened, 1), hash: [0; 32], range: IdRange::ALL, entries: 1, level: 0 };
    Batch { packs: vec![object(opened, 0)], segments: vec![segment] }
}

fn checkpoint(opened: &Opened) -> Command {
    Command::Checkpoint { writer: opened.writer, batch: batch(opened), acknowledge: None }
}

fn record(opened: &Opened) -> SnapshotRecord {
    let Opened { writer, host, time, .. } = opened.clone();
    SnapshotRecord {
        writer,
        host,
        source: SourceId(1),
        time,
        root: ChunkId([0; 32]),
        sealed: Default::default(),
    }
}

fn finish(opened: &Opened) -> Command {
    let (snapshot, checked_loss) = (record(opened), opened.last_loss);
    Command::Finish {
        batch: batch(opened),
        snapshot,
        record: object(opened, 2),
        checked_loss,
        bytes: 0,
        reliance: None,
        figures: None,
    }
}

#[test]
fn a_level_1_state_survives_its_frozen_form() {
    let mut bench = Bench::small();
    (bench.0.map.level, bench.0.map.client_level) = (Level::FIRST, Level::FIRST);
    bench.0.audit = Audit::default();
    let (first, snapshot) = bench.back_up(ALICE);
    bench.open(ALICE, BACKUP);
    bench.run(Principal::Admin, Command::Forget(vec![snapshot])).unwrap();
    bench.condemn(object(&first, 0).id);
    assert_eq!(bench.0.encode()[4], 1);
}

#[test]
fn a_closed_writer_commits_nothing_and_its_packs_wait_for_salvage() {
    let mut bench = Bench::small();
    let opened = bench.open(ALICE, BACKUP);
    bench.run(NODE, Command::Close(opened.writer)).unwrap();
    assert_eq!(bench.run(ALICE, checkpoint(&opened)), Err(ErrorKind::Fenced));
    assert_eq!(bench.run(ALICE, finish(&opened)), Err(ErrorKind::Fenced));
    let [salvaged, torn] = [0, 5].map(|sequence| object(&opened, sequence));
    assert!(!bench.0.is_garbage(ObjectKind::Pack, torn.id));

    let salvager = bench.open(NODE, Role::Maintenance);
    let batch = Batch { packs: vec![salvaged], ..batch(&salvager) };
    bench.run(NODE, Command::Settle { salvager: salvager.writer, writer: opened.writer, batch }).unwrap();
    assert!(bench.0.packs.is_offered(salvaged.id) && bench.0.is_garbage(ObjectKind::Pack, torn.id));
    assert!(
        !bench.0.is_garbage(ObjectKind::Pack, ObjectId::new(WriterId(99), 0)),
        "that number isn't issued"
    );
}

#[test]
fn a_late_repeat_neither_relists_a_swapped_segment_nor_doubles_a_snapshot() {
    let mut bench = Bench::small();
    let (opened, job) = (bench.open(ALICE, BACKUP), bench.open(NODE, Role::Maintenance));
    bench.run(ALICE, checkpoint(&opened)).unwrap();
    let swap = Command::Swap {
        writer: job.writer,
        inputs: vec![object(&opened, 1).id],
        outputs: batch(&job).segments,
    };
    for (by, command) in [
        (NODE, swap.clone()),
        (ALICE, checkpoint(&opened)),
        (NODE, swap),
        (ALICE, finish(&opened)),
        (ALICE, finish(&opened)),
    ] {
        bench.run(by, command).unwrap();
    }
    assert_eq!(bench.0.segments.iter().copied().collect::<Vec<_>>(), batch(&job).segments);
    assert_eq!(bench.0.snapshots.count(), 1);
}

#[test]
fn a_pinned_segment_outlives_its_swap_until_the_reader_ends() {
    let mut bench = Bench::small();
    let input = object(&bench.back_up(ALICE).0, 1).id;
    let reader = bench.open(BOB, Role::Reader { snapshot: None }).writer;
    bench.run(BOB, Command::Pin { writer: reader, snapshots: false }).unwrap();
    let [first, second] = [(); 2].map(|()| bench.open(NODE, Role::Maintenance));
    let swap = |job: &Opened| Command::Swap {
        writer: job.writer,
        inputs: vec![input],
        outputs: batch(job).segments,
    };
    bench.run(NODE, swap(&first)).unwrap();
    assert_eq!(bench.run(NODE, swap(&second)), Err(ErrorKind::Stale));
    assert!(!bench.0.is_garbage(ObjectKind::Segment, input));
    bench.run(BOB, Command::Close(reader)).unwrap();
    assert!(bench.0.is_garbage(ObjectKind::Segment, input));
}

#[test]
fn a_forgotten_parent_stays_a_root_but_gets_no_new_child() {
    let mut bench = Bench::small();
    let parent = bench.back_up(ALICE).1;
    let child = bench.open(ALICE, BACKUP);
    bench.run(Principal::Admin, Command::Forget(vec![parent])).unwrap();
    bench.run(Principal::Admin, Command::Discard { grace: Default::default() }).unwrap();
    assert!(bench.0.snapshots.get_kept(parent).is_some());
    assert_eq!(bench.open(ALICE, BACKUP).parent, None);
    bench.run(ALICE, finish(&child)).unwrap();
    assert!(bench.0.snapshots.get_kept(parent).is_none());
}

#[test]
fn marking_waits_for_the_drain_and_a_pin_spares_its_pack() {
    let mut bench = Bench::small();
    let victim = object(&bench.back_up(ALICE).0, 0).id;
    let backup = bench.open(BOB, BACKUP);
    let (collector, epoch) = bench.condemn(victim);
    assert!(!bench.0.packs.is_offered(victim));
    assert_eq!(bench.run(NODE, Command::Mark { collector, epoch }), Err(ErrorKind::Stale));
    let acknowledge = Some(Acknowledgement { epoch, pins: [victim].into() });
    bench
        .run(BOB, Command::Checkpoint { writer: backup.writer, batch: Batch::default(), acknowledge })
        .unwrap();
    bench.run(NODE, Command::Mark { collector, epoch }).unwrap();
    // The pin goes with its writer, but the mark never saw this snapshot.
    bench.run(BOB, finish(&backup)).unwrap();
    assert_eq!(
        bench.run(NODE, Command::Retire { collector, epoch, survivors: None }),
        Ok(Outcome::Retired(PackSet::new()))
    );
    assert!(bench.0.packs.is_live(victim) && bench.0.packs.is_withdrawn(victim));
}

#[test]
fn retirement_is_refused_after_a_takeover_or_a_loss() {
    let mut bench = Bench::small();
    let [victim, survivor] = [ALICE, BOB].map(|host| object(&bench.back_up(host).0, 0).id);
    let mut mark = || {
        let (collector, epoch) = bench.condemn(victim);
        bench.run(NODE, Command::Mark { collector, epoch }).unwrap();
        Command::Retire { collector, epoch, survivors: None }
    };
    let (overtaken, current) = (mark(), mark());
    assert_eq!(bench.run(NODE, overtaken), Err(ErrorKind::Stale));
    bench.run(NODE, Command::MarkLost(vec![survivor])).unwrap();
    assert_eq!(bench.run(NODE, current), Err(ErrorKind::Stale));
    assert!(bench.0.packs.is_live(victim));
}

#[test]
fn a_loss_stops_commits_and_parents_until_they_are_checked_against_it() {
    let mut bench = Bench::small();
    let (first, hit) = bench.back_up(ALICE);
    bench.back_up(BOB);
    let running = bench.open(BOB, BACKUP);
    bench.run(NODE, Command::MarkLost(vec![object(&first, 0).id])).unwrap();
    assert_eq!(bench.run(BOB, finish(&running)), Err(ErrorKind::Stale));
    let parents =
        |bench: &mut Bench| [ALICE, BOB].map(|host| bench.open(host, BACKUP).parent.unwrap().wholeness);
    assert_eq!(parents(&mut bench), [Wholeness::Unassessed; 2]);
    bench.run(NODE, Command::Assess { loss: bench.0.epoch, damaged: vec![hit] }).unwrap();
    assert_eq!(parents(&mut bench), [Wholeness::Damaged, Wholeness::Whole]);
}

#[test]
fn a_late_report_of_reindexing_does_not_answer_a_newer_omission() {
    let mut bench = Bench::small();
    let pack = object(&bench.back_up(ALICE).0, 0).id;
    let mut omit_and_find = || {
        bench.run(NODE, Command::Omit(vec![pack])).unwrap();
        bench.run(NODE, Command::MarkFound(vec![pack])).unwrap();
        Command::Reindexed { packs: vec![pack], as_of: bench.0.position }
    };
    let (late, current) = (omit_and_find(), omit_and_find());
    bench.run(NODE, late).unwrap();
    assert!(bench.0.packs.is_omitted(pack));
    bench.run(NODE, current).unwrap();
    assert!(!bench.0.packs.is_omitted(pack));
}

#[test]
fn a_host_is_confined_to_its_own_writers_and_snapshots() {
    let mut bench = Bench::small();
    let snapshot = bench.back_up(ALICE).1;
    let (alice, bob) = (bench.open(ALICE, BACKUP), bench.open(BOB, BACKUP));
    for command in [
        checkpoint(&alice),
        Command::Close(alice.writer),
        Command::Checkpoint { writer: bob.writer, batch: batch(&alice), acknowledge: None },
        finish(&Opened { host: "alice".into(), ..bob.clone() }),
        Command::Forget(vec![snapshot]),
        Command::Open { nonce: 0, role: Role::Maintenance },
        Command::Condemn { collector: bob.writer, victims: PackSet::new() },
    ] {
        assert_eq!(bench.run(BOB, command), Err(ErrorKind::Denied));
    }
    assert_eq!(
        bench.run(BOB, Command::Open { nonce: 0, role: Role::Reader { snapshot: Some(snapshot) } }),
        Err(ErrorKind::NotFound)
    );
    bench.run(Principal::Admin, Command::RevokeHost("bob".into())).unwrap();
    bench.credential_for("bob", 1, false);
    assert_eq!(bench.run(BOB, finish(&bob)), Err(ErrorKind::Denied));
}
