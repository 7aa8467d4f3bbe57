//! What commits, views and digests cost on a large ledger: `cargo run --release -p cairn-ledger --example large [SNAPSHOTS [MILLIONS OF PACKS [LEVEL]]]`.

use std::time::Instant;

use cairn_core::{
    ChunkId, Code, IdRange, LedgerId, Level, ObjectId, ObjectRef, Position, Principal, SegmentRef, SourceId,
    Timestamp,
};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{
    Applied, Batch, Command, Ledger, NodeSpec, Opened, Outcome, PackList, Proposal, Role, Settings, genesis,
};
use cairn_ledger_policy as policy;

/// All that the leader does for one command, but for the log and the network.
fn commit(ledger: &mut Ledger, command: Command) -> Applied {
    let decision = policy::decide(ledger, &Default::default(), Principal::Admin, &command, 0).unwrap();
    let entry = Proposal { decision, ..Proposal::new(Principal::Admin, Timestamp(0), command) }
        .encode(ledger.level());
    ledger
        .apply_briefly(Position(ledger.position().0 + 1), Proposal::decode(&entry.unwrap()).unwrap())
        .unwrap()
}

fn open(ledger: &mut Ledger, role: Role) -> Opened {
    match commit(ledger, Command::Open { nonce: 0, role }).into_outcome() {
        Outcome::Opened(opened) => *opened,
        other => panic!("{other:?}"),
    }
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let result = work();
    println!("{what}: {:.1?}", began.elapsed());
    result
}

fn main() {
    let number =
        |at, default: u64| std::env::args().nth(at).map_or(default, |text| text.parse().expect("a number"));
    let (count, writers) = (number(1, 1_000_000), number(2, 50) * 1000);
    let node = |n| NodeSpec {
        name: format!("n{n}"),
        address: "".into(),
        domain: format!("rack{}", n % 4),
        is_witness: false,
    };
    let settings = Settings { code: Code { data: 8, parity: 3 }, ..Settings::default() };
    let level = Level(number(3, Level::NEWEST.0.into()) as u8);
    let mut ledger = genesis(LedgerId(1), settings, (0..24).map(node).collect()).unwrap().founded_at(level);
    timed(&format!("{} commits", count * 2), || {
        for source in (0..count).map(|number| SourceId(number % 2000)) {
            let Opened { writer, host, time, grant, last_loss, .. } =
                open(&mut ledger, Role::Backup { source });
            let snapshot = SnapshotRecord {
                writer,
                host,
                source,
                time,
                root: ChunkId([1; 32]),
                sealed: vec![0; 150].into(),
            };
            let record = ObjectRef { id: ObjectId::new(writer, 0), group: grant.unwrap().copies.id, len: 1 };
            commit(
                &mut ledger,
                Command::Finish {
                    reliance: None,
                    figures: None,
                    batch: Batch::default(),
                    snapshot,
                    record,
                    checked_loss: last_loss,
                    bytes: 0,
                },
            );
        }
    });
    timed("committing the packs", || fill(&mut ledger, writers));
    let writer = open(&mut ledger, Role::Maintenance).writer;
    let pinned = timed("pinning a view, under the lock", || {
        commit(&mut ledger, Command::Pin { writer, snapshots: true })
    });
    let copy = timed("copying the state, under the lock", || ledger.clone());
    let view = timed("building the view", || pinned.into_outcome());
    println!("the view has {} bytes", cairn_env::wire::encode(&view).len());
    drop(view);
    let digests = cairn_ledger::digests::Digests::default();
    for what in ["the first digest", "the next digest, a thousand packs later"] {
        digests.keep(&ledger);
        timed(what, || digests.mark_at(ledger.position()).unwrap().digest());
        fill(&mut ledger, 1);
    }
    let state = timed("encoding the state", || copy.encode());
    println!("the state has {} bytes", state.len());
    timed("decoding it", || drop(Ledger::decode(&state)));
    timed("the summary for `cairn status`", || cairn_ledger::queries::Summary::of(&ledger));
    timed("looking for empty groups", || ledger.empty_groups());
    collect(&mut ledger);
}

/// A thousand packs for each writer.
fn fill(ledger: &mut Ledger, writers: u64) {
    for _ in 0..writers {
        let Opened { writer, grant, .. } = open(ledger, Role::Maintenance);
        let group = grant.unwrap().wide.id;
        let object = |sequence| ObjectRef { id: ObjectId::new(writer, sequence), group, len: 1 };
        let segment =
            SegmentRef { object: object(1000), hash: [0; 32], range: IdRange::ALL, entries: 1, level: 1 };
        let batch = Batch { packs: (0..1000).map(object).collect(), segments: vec![segment] };
        commit(ledger, Command::Checkpoint { writer, batch, acknowledge: None });
        commit(ledger, Command::Swap { writer, inputs: vec![segment.object.id], outputs: Vec::new() });
        commit(ledger, Command::Close(writer));
    }
}

/// One round, whose victims are one pack in 25, as far as one batch takes them.
fn collect(ledger: &mut Ledger) {
    let victims: PackList = ledger.packs().iter().map(|(pack, _)| pack).step_by(25).take(4_000_000).collect();
    println!(
        "{} victims take {} bytes",
        victims.iter().count(),
        cairn_core::envelope::encode(&victims).len()
    );
    let collector = open(ledger, Role::Maintenance).writer;
    timed("condemning them", || commit(ledger, Command::CondemnListed { collector, victims }));
    let epoch = ledger.epoch();
    let _view = commit(ledger, Command::Mark { collector, epoch });
    timed("retiring them", || commit(ledger, Command::Retire { collector, epoch, survivors: None }));
}
