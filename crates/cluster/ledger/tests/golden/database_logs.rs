//! The part of the newest log in which the snapshots of a database's log are thinned. It rolls no dice.

use cairn_core::{ObjectId, ObjectRef, Principal, SourceId, Timestamp, WriterId};
use cairn_format::{
    chunk::ChunkRef,
    keys::{HostKeys, Key},
    series::Comparison,
    snapshot::{Details, Public, SnapshotRecord},
};
use cairn_ledger::{Batch, Command, Hosts, Role};

use super::{roles::Log, script};

pub fn lines() -> Vec<String> {
    let (mut log, keys) = (Log::new(script::founded(3, 1)), HostKeys::derive(&Key([1; 32]), Hosts::ADMIN));
    let (source, root, mut with) = (SourceId(1), ChunkRef::of_data(&keys, b"root"), WriterId(0));
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 1, bytes: 9, flawed_files: 0 };
    for nonce in 0..8 {
        assert!(log.run(Principal::Admin, Command::Open { nonce, role: Role::Backup { source } }));
        let writer = log.0.writer(log.0.last_writer()).unwrap();
        let record = ObjectRef { id: ObjectId::new(writer.id, 0), group: writer.groups[0].id, len: 100 };
        // The fourth doesn't follow the third, which therefore stays.
        let comparison = (nonce != 3).then_some(Comparison { with, ..Comparison::default() });
        let public = Public { is_log: true, comparison, is_numbered: true, ..Public::default() };
        with = writer.id;
        let snapshot =
            SnapshotRecord::seal_in(&keys, source, with, Hosts::ADMIN.into(), Timestamp(1), &details)
                .with_additions(&keys, &details, &public, &Default::default());
        let (batch, checked_loss, reliance) = (Batch::default(), log.0.last_loss(), Some(Default::default()));
        let finish =
            Command::Finish { batch, snapshot, record, checked_loss, bytes: 9, reliance, figures: None };
        assert!(log.run(Principal::Admin, finish));
    }
    assert_eq!(log.0.snapshots().kept().count(), 5);
    log.1
}
