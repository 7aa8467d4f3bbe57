//! Long files, whose parts are written in any order.

use std::iter;

use cairn_format::tree::{Content, Entry, Extent, Kind};
use cairn_snapshot::read::Step;

use super::{Scope, Target, entry};
use crate::{
    draft::Draft,
    filling::Filling,
    folder::Folder,
    place::Place,
    plan::{BATCH_BYTES, Destination, Piece, Planner, Write},
};

const HALF: Extent = Extent { len: BATCH_BYTES, chunk: None };

fn long_file() -> Entry {
    entry(b"long", Kind::File(Content::Extent(Extent { len: 2 * HALF.len, ..HALF })))
}

#[test]
fn wherever_a_batch_ends_the_parts_of_a_long_file_cover_it_and_none_is_empty() {
    for files_before in 0..1100 {
        let tiny = || Step::Entry(entry(b"tiny", Kind::File(Content::Inline(Vec::new()))));
        let long = [Step::Entry(long_file()), Step::Piece(HALF.into()), Step::Piece(HALF.into())];
        let mut planner = Planner::new(Place::root(), None, Scope::new(&[], &[]));
        let steps = iter::repeat_with(tiny).take(files_before).chain(long);
        let mut batches: Vec<_> = steps.filter_map(|step| planner.push(step)).collect();
        batches.push(planner.finish());

        let mut covered = 0;
        for write in batches.into_iter().flat_map(|batch| batch.writes) {
            if let Write::Part(_, offset, pieces) = write {
                assert!(offset == covered && !pieces.is_empty(), "after {files_before} files");
                covered += pieces.len() as u64 * HALF.len;
            }
        }
        assert_eq!(covered, long_file().size());
    }
}

#[test]
fn only_one_write_may_finish_a_draft() {
    let scratch = tempfile::tempdir().unwrap();
    let target = Target::open(scratch.path(), 0, None).unwrap();
    let folder = Folder::enter_root(&target, &Place::root()).unwrap();
    let draft = Draft::new(Destination {
        folder: folder.place.clone(),
        entry: long_file(),
        is_named: false,
        has_database: false,
        is_part: false,
        original: None,
    });
    let finishes = |offset, pieces| {
        draft.write(Ok(&folder), Filling::gather(offset, pieces, |_, _, _| unreachable!())).unwrap().is_some()
    };
    assert!(!finishes(HALF.len, vec![Piece::Hole(HALF.len)]));
    assert!(finishes(0, vec![Piece::Hole(HALF.len)]));
    assert!(!finishes(0, Vec::new()));
}

#[test]
fn two_names_of_one_inode_with_other_bytes_are_named() {
    use cairn_format::tree::{Content, HardLink, Kind};

    use crate::{Notice, Remark};

    let mut planner = super::Planner::new(super::Place::root(), None, super::Scope::new(&[], &[]));
    for (name, inode, bytes) in [("a", 1, "old"), ("b", 1, "old"), ("c", 2, "new"), ("d", 1, "new")] {
        let mut entry = super::entry(name.as_bytes(), Kind::File(Content::Inline(bytes.into())));
        entry.hard_link = Some(HardLink { device: 1, inode, digest: None });
        planner.push(super::Step::Entry(entry));
    }
    let notices = planner.finish().notices;
    let [Notice::Remark(path, Remark::DiffersFrom(first))] = &notices[..] else {
        panic!("{} notices", notices.len())
    };
    assert_eq!([path, first].map(ToString::to_string), ["/d", "/a"]);
}
