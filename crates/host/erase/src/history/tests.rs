//! Which kept version undoes each erasure.

use cairn_core::{Epoch, GroupId, HostId, ObjectId, ObjectRef, Position, SourceId, Timestamp, WriterId};
use cairn_format::{
    chunk::ChunkRef,
    keys::{HostKeys, Key},
    revision::{Erasure, Revision},
    snapshot::{Details, Private, Public, SnapshotRecord},
};
use cairn_ledger::{Snapshot, Wholeness, versions::SnapshotVersion};

use super::*;

const ADMIN: Key = Key([1; 32]);

/// The record of backup `backup`. With `erasure`, it is what that writer made of `former` by taking a path out.
fn record(backup: u64, erasure: Option<(u64, &str, &SnapshotRecord)>) -> SnapshotRecord {
    let keys = HostKeys::derive(&ADMIN, "web");
    let root = ChunkRef::of_data(&keys, b"root");
    let details = Details { root, paths: Vec::new(), tags: Vec::new(), files: 1, bytes: 9, flawed_files: 0 };
    let first =
        SnapshotRecord::seal_in(&keys, SourceId(1), WriterId(backup), "web".into(), Timestamp(1), &details);
    let Some((writer, path, former)) = erasure else { return first };
    // A writer of zero stands for the host itself, which can write no revision.
    let revision = (writer > 0).then(|| Revision::new(&ADMIN, first.id(), WriterId(writer), root.id));
    let erasure = Some(Erasure { paths: vec![path.into()], former: former.former_id() });
    let public = Public { revision, is_numbered: true, ..Public::default() };
    first.with_additions(&keys, &details, &public, &Private { erasure, ..Private::default() })
}

fn version(record: &SnapshotRecord, is_former: bool) -> Version {
    let snapshot = Snapshot {
        id: if is_former { record.former_id() } else { record.id() },
        host: HostId(1),
        record: record.clone(),
        object: ObjectRef { id: ObjectId(0), group: GroupId(0), len: 1 },
        committed: Position(1),
        checked_loss: Epoch(0),
        bytes: 9,
        former_of: is_former.then(|| record.id()),
    };
    Version::open(
        &ADMIN,
        SnapshotVersion { snapshot, in_trash: None, hold: None, wholeness: Wholeness::Whole },
    )
    .unwrap()
}

/// Those of `listed`, each with the id of the version that undoes it.
fn erasures(listed: &SnapshotRecord, formers: &[&SnapshotRecord]) -> Vec<(String, Option<SnapshotId>)> {
    let versions = Vec::from_iter(
        [version(listed, false)].into_iter().chain(formers.iter().map(|it| version(it, true))),
    );
    let history = History::recorded(&versions);
    let shown = |(paths, former): Step| (String::from_utf8(paths.concat()).unwrap(), former.map(Version::id));
    history.erasures_of(&versions[0]).into_iter().map(shown).collect()
}

#[test]
fn erasures_are_traced_back_as_far_as_their_former_versions_are_kept() {
    let first = record(1, None);
    let second = record(1, Some((5, "/ann", &first)));
    let third = record(1, Some((6, "/bob", &second)));
    let (ann, bob) = (|undo| ("/ann".to_owned(), undo), |undo| ("/bob".to_owned(), undo));
    assert_eq!(erasures(&first, &[]), []);
    assert_eq!(
        erasures(&third, &[&first, &second]),
        [bob(Some(second.former_id())), ann(Some(first.former_id()))]
    );
    assert_eq!(erasures(&third, &[&second]), [bob(Some(second.former_id())), ann(None)]);
    assert_eq!(erasures(&third, &[&first]), [bob(None)]);
}

#[test]
fn an_undo_never_leads_to_another_snapshot_or_to_a_later_version() {
    let (first, other) = (record(1, None), record(2, None));
    assert_eq!(erasures(&record(1, Some((5, "/ann", &other))), &[&other]), [("/ann".into(), None)]);
    let later = record(1, Some((9, "/bob", &first)));
    assert_eq!(erasures(&record(1, Some((5, "/ann", &later))), &[&first, &later]), [("/ann".into(), None)]);
}

#[test]
fn an_erasure_that_a_host_claims_in_its_own_record_counts_for_nothing() {
    let first = record(1, None);
    assert_eq!(erasures(&record(1, Some((0, "/ann", &first))), &[&first]), []);
}

#[test]
fn a_path_inside_another_is_left_out_but_one_that_only_begins_alike_is_not() {
    let paths = ["/a/b/c", "/a/b c", "/a/b", "/a/bc", "/a/b/d"]
        .map(|path| SnapshotPath::parse(path.as_bytes()).unwrap());
    assert_eq!(stored(&outermost(paths.into())), [&b"/a/b"[..], b"/a/b c", b"/a/bc"]);
}
