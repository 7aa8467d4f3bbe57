//! The [`History`]'s data packs, put straight into a first state of the ledger and onto stopped nodes' disks.
//!
//! Sending them would take 550 million requests. The ledger is made by its own commands, and the shards are real, parity
//! included. Volumes and tables are written here from the documented format.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use cairn_core::{
    ChunkId, Code, IdRange, LedgerId, NodeId, ObjectId, ObjectKind, ObjectRef, Position, Principal,
    SegmentRef, SourceId, Timestamp, envelope::Envelope,
};
use cairn_env::OsDisk;
use cairn_format::snapshot::SnapshotRecord;
use cairn_lab::parallel;
use cairn_ledger::{Batch, Command, Ledger, NodeSpec, Opened, Outcome, Proposal, Role, Settings, genesis};
use cairn_ledger_policy as policy;
use cairn_store_client::ShardHeader;

use super::history::History;

const TABLE: Envelope = Envelope { name: "volume table", magic: *b"CRNV", version: 2 };
const SHARDS_A_VOLUME: usize = 65_536;

#[derive(serde::Deserialize)]
struct NodeSettings {
    name: String,
    address: String,
    domain: String,
    #[serde(default)]
    disks: Vec<PathBuf>,
}

fn settings_of(dir: &Path) -> Result<NodeSettings> {
    let path = dir.join("node.toml");
    Ok(toml::from_str(&fs::read_to_string(&path).with_context(|| format!("can't read {}", path.display()))?)?)
}

pub fn node_of(ledger: &Ledger, dir: &Path) -> Result<NodeId> {
    Ok(ledger.map().named(&settings_of(dir)?.name).context("the plan has no such node")?.id)
}

/// The first state of a cluster of these nodes, which are in the order of their ids.
pub fn first_state(code: Code, node_dirs: &[PathBuf]) -> Result<Ledger> {
    let spec = |NodeSettings { name, address, domain, .. }| NodeSpec {
        name,
        address: address.into(),
        domain,
        is_witness: false,
    };
    let nodes = node_dirs.iter().map(|dir| settings_of(dir).map(spec)).collect::<Result<_>>()?;
    Ok(genesis(LedgerId(fastrand::u64(1..)), Settings { code, ..Settings::default() }, nodes)?)
}

/// The same with the history's packs.
pub fn plan(history: History, code: Code, split_for: u64, node_dirs: &[PathBuf]) -> Result<Ledger> {
    let mut ledger = first_state(code, node_dirs)?;
    let len = history.pack(ObjectId::new(history.writer(0, 0), 0)).len() as u32;
    let mut segments = Vec::new();
    for (night, series) in
        (0..history.nights).flat_map(|night| (0..history.series).map(move |it| (night, it)))
    {
        let source = SourceId(series);
        let Opened { writer, host, time, last_loss, .. } = open(&mut ledger, Role::Backup { source })?;
        let Outcome::Groups(groups) = commit(&mut ledger, Command::Spread { writer, avoid: Vec::new() })?
        else {
            bail!("writer {writer} got no groups");
        };
        let object = |sequence: u32| {
            let group = groups[sequence as usize % groups.len()].id;
            ObjectRef { id: ObjectId::new(writer, sequence), group, len }
        };
        // The ledger takes a host's packs only with a delta and a snapshot. Both are let go again.
        let count = History::packs_written_on(night);
        let delta =
            SegmentRef { object: object(count), hash: [0; 32], range: IdRange::ALL, entries: 1, level: 0 };
        let batch = Batch { packs: (0..count).map(object).collect(), segments: vec![delta] };
        let snapshot =
            SnapshotRecord { writer, host, source, time, root: ChunkId([0; 32]), sealed: vec![0; 99].into() };
        let (id, record) = (snapshot.id(), object(count + 1));
        let finish = Command::Finish {
            batch,
            snapshot,
            record,
            checked_loss: last_loss,
            bytes: 0,
            reliance: None,
            figures: None,
        };
        commit(&mut ledger, finish)?;
        commit(&mut ledger, Command::Forget(vec![id]))?;
        commit(&mut ledger, Command::Discard { grace: Default::default() })?;
        segments.push(delta.object.id);
    }
    let writer = open(&mut ledger, Role::Maintenance)?.writer;
    commit(&mut ledger, Command::Swap { writer, inputs: segments, outputs: Vec::new() })?;
    commit(&mut ledger, Command::Close(writer))?;
    let bits = cairn_index::range_bits(history.chunks().max(split_for), node_dirs.len());
    commit(&mut ledger, Command::SplitRanges { bits })?;
    Ok(ledger)
}

pub fn open(ledger: &mut Ledger, role: Role) -> Result<Opened> {
    let Outcome::Opened(opened) = commit(ledger, Command::Open { nonce: 0, role })? else {
        bail!("no writer")
    };
    Ok(*opened)
}

pub fn commit(ledger: &mut Ledger, command: Command) -> Result<Outcome> {
    commit_as(Principal::Admin, ledger, command)
}

pub fn commit_as(by: Principal, ledger: &mut Ledger, command: Command) -> Result<Outcome> {
    let decision = policy::decide(ledger, &Default::default(), by, &command, 0)?;
    let proposal = Proposal { decision, ..Proposal::new(by, Timestamp(0), command) };
    Ok(ledger.apply(Position(ledger.position().0 + 1), proposal)?)
}

/// Gives a node that has no `data/` that ledger, and its shards. Returns how many those are.
pub fn plant(history: History, ledger: &Ledger, dir: &Path) -> Result<usize> {
    let packs = ledger.packs().iter().map(|(id, group)| (ObjectKind::Pack, id, group));
    plant_objects(ledger, dir, packs, |_, id| history.pack(id).finish().encode(id))
}

/// The same for any objects, given their bytes.
pub fn plant_objects(
    ledger: &Ledger,
    dir: &Path,
    objects: impl Iterator<Item = (ObjectKind, ObjectId, cairn_core::GroupId)>,
    bytes_of: impl Fn(ObjectKind, ObjectId) -> Vec<bytes::Bytes> + Sync,
) -> Result<usize> {
    let (NodeSettings { mut disks, .. }, data) = (settings_of(dir)?, dir.join("data"));
    let node = node_of(ledger, dir)?;
    ensure!(!data.exists(), "{} exists; only a node without data can be planted", data.display());
    cairn_node::found(&*OsDisk::at(&data)?, ledger, node)?;
    disks.extend(disks.is_empty().then(|| data.join(cairn_node::STORE_FOLDER)));
    let slots =
        Vec::from_iter(ledger.map().groups.iter().map(|group| Some((group.slot_of(node)?, group.code()))));
    let own = Vec::from_iter(objects.filter(|(.., group)| slots[group.0 as usize].is_some()));
    let volumes = Vec::from_iter((1..).zip(own.chunks(SHARDS_A_VOLUME)));
    parallel::map(&volumes, parallel::cores(), |&(number, objects): &(usize, _)| {
        let (mark, mut volume, mut table) = (fastrand::u64(..), Vec::new(), Vec::new());
        for &(kind, id, group) in objects {
            let ((slot, code), pieces) = (slots[group.0 as usize].expect("it is ours"), bytes_of(kind, id));
            let object = ObjectRef { id, group, len: pieces.iter().map(|piece| piece.len() as u32).sum() };
            let header =
                ShardHeader { ledger: ledger.id(), object, kind, code, slot: slot as u8, is_closed: false };
            let encoded = header.encode();
            table.extend([&(volume.len() as u64).to_le_bytes()[..], &encoded].concat());
            let bodies = cairn_store_client::encode_shards(header, &pieces);
            volume.extend([&mark.to_le_bytes()[..], &encoded, &bodies[slot]].concat());
        }
        let folder = disks[number % disks.len()].join("volumes");
        let name = folder.join(format!("{number:08x}-{mark:016x}"));
        fs::create_dir_all(&folder)?;
        fs::write(
            name.with_extension("table"),
            TABLE.wrap(&[&(volume.len() as u64).to_le_bytes()[..], &table].concat()),
        )?;
        Ok(fs::write(name.with_extension("volume"), volume)?)
    })?;
    Ok(own.len())
}
