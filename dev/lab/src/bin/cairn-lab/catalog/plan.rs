//! A ledger with a fleet's snapshots, made by its own commands. Each snapshot has a record of the usual size, and one tiny pack.

use std::{fs, path::Path};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use cairn_core::{
    ChunkId, HostId, IdRange, Level, ObjectId, ObjectKind, ObjectRef, Principal, SegmentRef, SourceId,
};
use cairn_format::{
    keys::HostKeys,
    pack::PackBuilder,
    snapshot::{Details, Private, Public, SnapshotRecord},
    tree::DirectoryBuilder,
};
use cairn_ledger::{Batch, Command, Intent, Ledger, Opened, Outcome, Reliance, Role};

use crate::day::plant::{commit, commit_as, node_of, open, plant_objects};

const VOTERS: usize = 5;

/// Gives each of the `jobs`, which the `hosts` share evenly, this many `snapshots`.
pub fn fill(ledger: &mut Ledger, keys: &HostKeys, hosts: u32, jobs: u32, snapshots: u32) -> Result<()> {
    commit(ledger, Command::AddHosts((0..hosts).map(|number| format!("host{number}")).collect()))?;
    let mut first = None;
    for _ in 0..snapshots {
        let mut deltas = Vec::new();
        for job in 0..jobs {
            let (by, source) =
                (Principal::Host { id: HostId(1 + job % hosts), credential: 0 }, SourceId(job.into()));
            let intent = Intent { label: Bytes::from_static(&[0; 64]), ..Intent::default() };
            let Outcome::Opened(opened) =
                commit_as(by, ledger, Command::OpenBackup { nonce: 0, source, intent })?
            else {
                bail!("job {job} got no writer");
            };
            let SnapshotRecord { root, sealed, .. } =
                first.get_or_insert_with(|| record_of(&opened, source, keys, ledger.level())).clone();
            let Opened { writer, host, time, last_loss: checked_loss, grant, .. } = *opened;
            let group = grant.context("a writer got no groups")?.copies.id;
            let object = |sequence, len: usize| ObjectRef {
                id: ObjectId::new(writer, sequence),
                group,
                len: len as u32,
            };
            let snapshot = SnapshotRecord { writer, host, source, time, root, sealed };
            let record = object(2, snapshot.encode().len());
            let delta =
                SegmentRef { object: object(1, 1), hash: [0; 32], range: IdRange::ALL, entries: 1, level: 0 };
            let batch = Batch { packs: vec![object(0, pack().len())], segments: vec![delta] };
            let reliance = Some(Reliance { writers: [writer].into(), trusts_parent: false });
            commit_as(
                by,
                ledger,
                Command::Finish { batch, snapshot, record, checked_loss, bytes: 1, reliance, figures: None },
            )?;
            deltas.push(delta.object.id);
        }
        let writer = open(ledger, Role::Maintenance)?.writer;
        commit(ledger, Command::Swap { writer, inputs: deltas, outputs: Vec::new() })?;
        commit(ledger, Command::Close(writer))?;
    }
    Ok(())
}

/// Gives a node that has no `data/` that ledger, and its shards.
pub fn plant(ledger: &Ledger, dir: &Path) -> Result<()> {
    let packs = ledger.packs().iter().map(|(id, group)| (ObjectKind::Pack, id, group));
    plant_objects(ledger, dir, packs.chain(ledger.kept_listings()), |kind, id| bytes_of(ledger, kind, id))?;
    // A node that has never voted has no log.
    let node = node_of(ledger, dir)?;
    if ledger.map().members().take(VOTERS).all(|voter| voter.id != node) {
        fs::remove_dir_all(dir.join("data").join(cairn_node::LEDGER_FOLDER))?;
    }
    Ok(())
}

/// The record of an empty folder, as a host at that level would write it.
pub fn record_of(opened: &Opened, source: SourceId, keys: &HostKeys, level: Level) -> SnapshotRecord {
    let root = DirectoryBuilder::default().finish(keys, &mut Vec::new());
    let paths = ["/etc", "/home", "/var/lib/mysql"].map(|path| path.into()).into();
    let details = Details { root, paths, tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
    let public = Public {
        comparison: Some(Default::default()),
        is_numbered: level >= Level::FIFTH,
        ..Public::default()
    };
    let private =
        Private { job: Some("hourly".into()), machine: "0123456789abcdef".into(), ..Private::default() };
    SnapshotRecord::seal_in(keys, source, opened.writer, opened.host.clone(), opened.time, &details)
        .with_additions(keys, &details, &public, &private)
}

fn pack() -> PackBuilder {
    let mut pack = PackBuilder::default();
    pack.push(ChunkId([0; 32]), &[0], HostId(0));
    pack
}

/// The bytes of one of the ledger's packs or records.
pub fn bytes_of(ledger: &Ledger, kind: ObjectKind, id: ObjectId) -> Vec<Bytes> {
    if kind == ObjectKind::Pack {
        return pack().finish().encode(id);
    }
    let snapshot = ledger.records().snapshot_of(id).and_then(|snapshot| ledger.snapshots().get(snapshot));
    vec![snapshot.expect("every record is a listed snapshot's").record.encode().into()]
}
