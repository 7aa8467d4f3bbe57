//! What the parent holds under another name is neither offered nor, where that is sound, read.

use std::{io::Write, os::unix::fs::FileExt};

use super::{rig::Rig, *};

fn backed_up_host() -> Host {
    let mut host = Host::new();
    (0..300).for_each(|number| host.write(&format!("a/{}/file-{number}", number % 3), noise(number, 400)));
    host.write("a/big", noise(1001, 2 << 20));
    host.write("b/other", noise(1002, 3000));
    host.back_up();
    host
}

fn rename(host: &Host, from: &str, to: &str) {
    fs::rename(host.path(from), host.path(to)).unwrap();
}

/// Returns the names read, and the number of data chunks offered.
fn back_up(host: &mut Host) -> (Vec<String>, u64) {
    host.store.offered_data.store(0, Relaxed);
    let read = host.back_up().read;
    host.assert_saved();
    (read, host.store.offered_data.load(Relaxed))
}

#[test]
fn renamed_moved_and_copied_files_offer_no_data_even_with_an_empty_cache() {
    for loses_cache in [false, true] {
        let mut host = backed_up_host();
        rename(&host, "a/0/file-0", "a/0/file-0:2,S");
        rename(&host, "a/1/file-1", "b/archived");
        rename(&host, "a/big", "b/big");
        fs::copy(host.path("b/big"), host.path("a/copy")).unwrap();
        if loses_cache {
            host.cache = tempfile::tempdir().unwrap();
        }
        assert_eq!(
            back_up(&mut host),
            (["archived", "big", "copy", "file-0:2,S"].map(String::from).into(), 0)
        );
    }
}

#[test]
fn an_edit_hidden_behind_a_rename_is_saved() {
    let mut host = backed_up_host();
    for name in ["a/big", "a/0/file-0", "a/1/file-1"] {
        let file = fs::File::options().write(true).open(host.path(name)).unwrap();
        let modified = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(b"edited", 9).unwrap();
        file.set_modified(modified).unwrap();
    }
    rename(&host, "a/big", "b/big");
    rename(&host, "a/0/file-0", "b/small");
    rename(&host, "a/1", "b/folder");
    assert_eq!(back_up(&mut host).0, ["big", "file-1", "small"]);
}

#[test]
fn nothing_is_read_in_folders_that_were_renamed_moved_or_swapped() {
    let mut host = backed_up_host();
    for moves in [&[("a", "c")][..], &[("c/0", "b/deeper")], &[("c/1", "x"), ("c/2", "c/1"), ("x", "c/2")]] {
        moves.iter().for_each(|(from, to)| rename(&host, from, to));
        assert_eq!(back_up(&mut host), (Vec::new(), 0), "{moves:?}");
    }
}

#[test]
fn a_rotated_log_keeps_its_cuts() {
    let mut host = Host::new();
    host.write("log.1", noise(1, 9000));
    let mut log = fs::File::create(host.path("log")).unwrap();
    for night in 0..20 {
        log.write_all(&noise(100 + night, 2500)).unwrap();
        host.back_up();
    }
    rename(&host, "log", "log.1");
    assert_eq!(back_up(&mut host).1, 0);
}

#[test]
fn chunks_that_move_far_or_into_a_dated_dump_are_not_offered() {
    let mut host = Host::new();
    let [first, second] = [1, 2].map(|seed| noise(seed, 1 << 20));
    host.write("dump-1.sql", [&first[..], &second].concat());
    host.back_up();
    host.write("dump-2.sql", [&second[..], &first].concat());
    let offered = back_up(&mut host).1;
    assert!(offered < 40, "{offered} of some 2,000 chunks");
}

/// Rule 18.
#[test]
fn a_lost_chunk_is_stored_again_when_its_file_or_folder_has_moved() {
    let mut host = backed_up_host();
    for name in ["a/0/file-0", "b/other"] {
        let lost = host.extents(host.entry(&host.path(name)).kind.extent().unwrap()).remove(0);
        host.store.chunks.lock().remove(&lost.chunk.unwrap().id);
    }
    host.parent.as_mut().unwrap().is_whole = false;
    rename(&host, "a", "c");
    rename(&host, "b/other", "moved");
    assert_eq!(back_up(&mut host), (["file-0", "moved"].map(String::from).into(), 2));
}

#[test]
fn a_folder_is_never_taken_for_its_twin_on_another_disk() {
    let Some(mut rig) = Rig::with("mkfs.ext4 debugfs") else { return };
    rig.run(
        "truncate -s 8M 1.img; mkfs.ext4 -q -b 1024 -I 256 1.img; mount -o loop 1.img $M; mkdir $M/x; \
         yes | head -c 900 > $M/x/file; unmount; cp 1.img 2.img; \
         printf twin | dd of=2.img bs=1024 conv=notrunc seek=$(debugfs -R 'bmap x/file 0' 2.img); \
         mount -t tmpfs none $M; mkdir $M/1 $M/2; mount -o loop 1.img $M/1; mount -o loop 2.img $M/2; warm",
    );
    let host = &mut rig.host;
    host.back_up_only(&["1", "2/lost+found"], Filter::default());
    assert_eq!(back_up(host).0, ["file"]);
}

fn has_amendments(host: &Host) -> bool {
    let mut ahead = vec![host.parent.unwrap().root];
    std::iter::from_fn(|| {
        let node = host.chunk(ahead.pop()?);
        ahead.extend(node.children.iter().filter(|child| child.kind == ChunkKind::Tree));
        Some(node)
    })
    .any(|node| cairn_format::tree::Amendment::of(&node).is_some())
}

#[test]
fn leaves_are_amended_only_beside_a_whole_parent() {
    let mut host = backed_up_host();
    for (night, is_whole) in [true, false].into_iter().enumerate() {
        host.parent.as_mut().unwrap().is_whole = is_whole;
        rename(&host, &format!("a/{night}/file-{night}"), &format!("a/{night}/file-{night}:2,S"));
        back_up(&mut host);
        assert_eq!(has_amendments(&host), is_whole);
    }
}

#[test]
fn an_amended_leaf_serves_as_a_parent_and_one_without_its_base_is_read_again() {
    let mut host = backed_up_host();
    rename(&host, "a/0/file-3", "a/0/file-3:2,S");
    back_up(&mut host);
    host.cache = tempfile::tempdir().unwrap();
    let before = host.entry(&host.path("a"));
    assert_eq!(back_up(&mut host), (Vec::new(), 0));
    assert_eq!(host.entry(&host.path("a")), before);

    let leaves = host.chunk(host.entry(&host.path("a/0")).chunk().unwrap()).children;
    let amended =
        leaves.into_iter().find_map(|leaf| cairn_format::tree::Amendment::of(&host.chunk(leaf))).unwrap();
    host.store.chunks.lock().remove(&amended.base().id);
    host.cache = tempfile::tempdir().unwrap();
    assert!(back_up(&mut host).0.contains(&"file-3:2,S".into()));
}

#[test]
fn later_looks_give_the_same_tree_whichever_of_its_leaves_are_amended() {
    let mut host = backed_up_host();
    [3, 90]
        .iter()
        .for_each(|number| rename(&host, &format!("a/0/file-{number}"), &format!("a/0/file-{number}:2,S")));
    host.write("z/session", "");
    super::displacing::at_each_step(&mut host, drop);
    host.back_up();
    let (before, top) = (host.entry(&host.path("a")), host.path(""));
    host.write("b/bait", "");
    super::displacing::at_step(&mut host, 0, &top, "rm z/session");
    host.back_up();
    assert_eq!(host.entry(&host.path("a")), before);
}

#[test]
fn an_unchanged_folder_of_many_leaves_needs_no_inventory() {
    let mut host = Host::new();
    (0..8000).for_each(|number| host.write(&number.to_string(), ""));
    host.back_up();
    // The newest files may have been too new for a stamp.
    host.back_up();
    let outcome = host.back_up();
    assert!(outcome.read.is_empty() && !outcome.made_inventory);

    host.write("new", noise(0, 3000));
    assert!(host.back_up().made_inventory);
}
