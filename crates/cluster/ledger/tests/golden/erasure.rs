//! The part of the newest log in which a snapshot is revised twice. It rolls no dice.

use std::time::Duration;

use cairn_core::{ObjectId, ObjectRef, Principal, SourceId, Timestamp};
use cairn_format::{
    chunk::ChunkRef,
    keys::{HostKeys, Key},
    revision::Revision,
    snapshot::{Details, Public, SnapshotRecord},
};
use cairn_ledger::{Batch, Command, ERASURE_SOURCE, Hosts, RevisedSnapshot, Revisions, Role};

use super::{roles::Log, script};

const ADMIN: Principal = Principal::Admin;

/// Opens a writer, and returns the name of its first object.
fn open(log: &mut Log, source: SourceId) -> ObjectRef {
    assert!(log.run(ADMIN, Command::Open { nonce: log.1.len() as u64, role: Role::Backup { source } }));
    let writer = log.0.writer(log.0.last_writer()).unwrap();
    ObjectRef { id: ObjectId::new(writer.id, 0), group: writer.groups[0].id, len: 100 }
}

pub fn lines() -> Vec<String> {
    let (mut log, admin) = (Log::new(script::founded(3, 1)), Key([1; 32]));
    let (keys, object) = (HostKeys::derive(&admin, Hosts::ADMIN), open(&mut log, SourceId(1)));
    let root = ChunkRef::of_data(&keys, b"root");
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 1, bytes: 9, flawed_files: 0 };
    let (writer, host) = (object.id.writer(), Hosts::ADMIN.into());
    let first = SnapshotRecord::seal_in(&keys, SourceId(1), writer, host, Timestamp(1), &details);
    let (id, checked_loss) = (first.id(), log.0.last_loss());
    let (batch, snapshot, reliance, figures) =
        (Batch::default(), first.clone(), Some(Default::default()), None);
    let finish =
        Command::Finish { batch, snapshot, record: object, checked_loss, bytes: 9, reliance, figures };
    assert!(log.run(ADMIN, finish));
    assert!(log.run(ADMIN, Command::Open { nonce: 0, role: Role::Reader { snapshot: Some(id) } }));
    for (made_from, bytes) in [(id, 5), (first.former_id(), 9)] {
        let object = open(&mut log, ERASURE_SOURCE);
        let writer = object.id.writer();
        let revision = Some(Revision::new(&admin, id, writer, root.id));
        let public = Public { revision, is_numbered: true, ..Public::default() };
        let record = first.clone().with_additions(&keys, &details, &public, &Default::default());
        let replaces = log.0.snapshots().get(id).unwrap().record.digest();
        let snapshots = vec![RevisedSnapshot { record, object, bytes, replaces, made_from }];
        let is_undo = made_from != id;
        let revisions =
            Revisions { writer, snapshots, checked_loss, is_last: true, is_undo, ..Revisions::default() };
        assert!(log.run(ADMIN, Command::Revise(revisions.into())));
    }
    assert!(!log.run(ADMIN, Command::Undelete(vec![first.former_id()])));
    assert!(log.run(ADMIN, Command::Discard { grace: Duration::ZERO }));
    log.1
}
