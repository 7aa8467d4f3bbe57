//! What a large ledger costs a node that starts. Each backup in it has 20 packs in four groups, as at the target.
//!
//! `start make FOLDER WRITERS SNAPSHOTS LEVEL` writes a state and a placement. `start voter FOLDER` and `start other FOLDER` load one.

use std::{fs, path::Path, time::Instant};

use cairn_core::{
    ChunkId, Code, HostId, IdRange, LedgerId, Level, ObjectId, ObjectRef, Position, Principal, SegmentRef,
    SourceId, Timestamp,
};
use cairn_format::snapshot::SnapshotRecord;
use cairn_ledger::{
    Batch, Command, Intent, Ledger, NodeSpec, Opened, Outcome, Proposal, Role, Settings, genesis,
};

const HOSTS: u64 = 5000;
const SERIES: u64 = 54_000;
const PACKS: u32 = 20;
const SEALED_BYTES: usize = 500;

fn commit(ledger: &mut Ledger, by: Principal, command: Command) -> Outcome {
    let decision = cairn_ledger_policy::decide(ledger, &Default::default(), by, &command, 0).unwrap();
    let proposal = Proposal { decision, ..Proposal::new(by, Timestamp(1_800_000_000_000), command) };
    ledger.apply(Position(ledger.position().0 + 1), proposal).unwrap()
}

fn open(ledger: &mut Ledger, by: Principal, command: Command) -> Opened {
    let Outcome::Opened(opened) = commit(ledger, by, command) else { panic!("no writer was opened") };
    *opened
}

/// Returns the id of its delta. Without a `series` the writer makes no snapshot, like one whose snapshot has expired.
fn write(ledger: &mut Ledger, series: Option<u64>) -> ObjectId {
    let by = series.map_or(Principal::Admin, |series| Principal::Host {
        id: HostId((1 + series % HOSTS) as u32),
        credential: 0,
    });
    let opening = match series.map(SourceId) {
        Some(source) => Command::OpenBackup { nonce: 0, source, intent: Intent::default() },
        None => Command::Open { nonce: 0, role: Role::Maintenance },
    };
    let Opened { writer, host, time, grant, last_loss: checked_loss, .. } = open(ledger, by, opening);
    let Outcome::Groups(groups) = commit(ledger, by, Command::Spread { writer, avoid: Vec::new() }) else {
        panic!("no groups were given")
    };
    let object = |sequence, group| ObjectRef { id: ObjectId::new(writer, sequence), group, len: 8 << 20 };
    let (copies, spread) = (grant.unwrap().copies.id, groups.len().min(4));
    let packs = (0..PACKS).map(|sequence| object(sequence, groups[sequence as usize % spread].id)).collect();
    let delta = SegmentRef {
        object: object(PACKS, copies),
        hash: [0; 32],
        range: IdRange::ALL,
        entries: 1,
        level: 0,
    };
    let batch = Batch { packs, segments: vec![delta] };
    if let Some(source) = series.map(SourceId) {
        let snapshot = SnapshotRecord {
            writer,
            host,
            source,
            time,
            root: ChunkId([1; 32]),
            sealed: vec![0; SEALED_BYTES].into(),
        };
        let record = object(PACKS + 1, copies);
        commit(
            ledger,
            by,
            Command::Finish {
                batch,
                snapshot,
                record,
                checked_loss,
                bytes: 1 << 30,
                reliance: None,
                figures: None,
            },
        );
    } else {
        commit(ledger, by, Command::Checkpoint { writer, batch, acknowledge: None });
        commit(ledger, by, Command::Close(writer));
    }
    delta.object.id
}

fn make(folder: &Path, [writers, snapshots, level]: [u64; 3]) {
    let node = |n| NodeSpec {
        name: format!("n{n}"),
        address: "".into(),
        domain: format!("rack{}", n % 5),
        is_witness: false,
    };
    let settings = Settings { code: Code { data: 8, parity: 3 }, ..Settings::default() };
    let mut ledger =
        genesis(LedgerId(1), settings, (0..40).map(node).collect()).unwrap().founded_at(Level(level as u8));
    commit(
        &mut ledger,
        Principal::Admin,
        Command::AddHosts((0..HOSTS).map(|n| format!("host{n}")).collect()),
    );
    let began = Instant::now();
    for first in (0..writers).step_by(100) {
        let series = |number: u64| (number + snapshots >= writers).then_some(number % SERIES);
        let inputs =
            (first..writers.min(first + 100)).map(|number| write(&mut ledger, series(number))).collect();
        let writer =
            open(&mut ledger, Principal::Admin, Command::Open { nonce: 0, role: Role::Maintenance }).writer;
        commit(&mut ledger, Principal::Admin, Command::Swap { writer, inputs, outputs: Vec::new() });
        commit(&mut ledger, Principal::Admin, Command::Close(writer));
    }
    println!(
        "made in {:.1?}, with {:.1} groups a writer; {}",
        began.elapsed(),
        ledger.packs().groups().count() as f64 / writers as f64,
        memory()
    );
    let began = Instant::now();
    let state = ledger.encode();
    println!("encoded in {:.2?}", began.elapsed());
    fs::write(folder.join("voter"), state).unwrap();
    fs::write(folder.join("other"), ledger.placement_changes(None)).unwrap();
}

fn memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let lines = status.lines().filter(|line| line.starts_with("VmHWM") || line.starts_with("VmRSS"));
    Vec::from_iter(lines.flat_map(str::split_whitespace)).join(" ")
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let (role, folder) = (args[0].as_str(), Path::new(&args[1]));
    if role == "make" {
        return make(folder, [2, 3, 4].map(|at| args[at].parse().expect("a number")));
    }
    let (bytes, began) = (fs::read(folder.join(role)).unwrap(), Instant::now());
    let mut ledger = Ledger::default().placement();
    match role {
        "voter" => ledger = Ledger::decode(&bytes).unwrap(),
        _ => ledger.change_placement(&bytes).unwrap(),
    }
    println!("{} MB loaded in {:.2?}", bytes.len() / 1_000_000, began.elapsed());
    drop(bytes);
    println!("{}", memory());
    let (writers, began) = (ledger.last_writer().0, Instant::now());
    let pack = |n: u64| {
        ObjectId::new(cairn_core::WriterId(n.wrapping_mul(0x9e37_79b9_7f4a_7c15) % writers), n as u32 % PACKS)
    };
    let live = (0..1_000_000).filter(|&n| ledger.packs().is_live(pack(n))).count();
    println!("{live} of a million packs were found live in {:.2?}", began.elapsed());
    let began = Instant::now();
    println!("{} packs were counted in {:.2?}", ledger.packs().count(), began.elapsed());
    let began = Instant::now();
    println!("{:x?} took {:.2?}", ledger.sums(None), began.elapsed());
}
