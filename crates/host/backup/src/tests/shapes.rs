//! Everything that a Linux tree can hold.

use std::{
    ffi::OsStr,
    io,
    os::{
        fd::OwnedFd,
        unix::fs::{FileExt, symlink},
    },
};

use cairn_format::tree::{Special, Xattr};
use rustix::fs::{CWD, FileType, Mode, OFlags, XattrFlags, mkdirat, mknodat, openat, setxattr, unlinkat};

use super::*;

#[test]
fn files_of_every_size_and_a_huge_directory_are_saved() {
    let mut host = Host::new();
    for len in [0, 1, 255, 256, 257, 4096, 256 << 10, (256 << 10) + 1, 512 << 10, (2 << 20) + 1] {
        host.write(&format!("sizes/{len}"), noise(len as u64, len));
    }
    (0..20_000).for_each(|number| host.write(&format!("huge/{number}"), number.to_string()));
    host.write("huge/0-slow", noise(1, 20 << 20));
    assert!(host.back_up().flaws.is_empty());
    host.assert_saved();
}

#[test]
fn odd_names_links_special_files_and_xattrs_are_saved() {
    let mut host = Host::new();
    let odd = OsStr::from_bytes(b"\xff\n \x1b");
    host.write("file", "content");
    fs::hard_link(host.path("file"), host.source.path().join(odd)).unwrap();
    symlink(odd, host.path("link")).unwrap();
    mknodat(CWD, host.path("fifo"), FileType::Fifo, Mode::RUSR, 0).unwrap();
    fs::create_dir(host.path("folder")).unwrap();
    for name in ["file", "folder"] {
        setxattr(host.path(name), "user.b", b"", XattrFlags::empty()).unwrap();
        setxattr(host.path(name), "user.a", b"\0\xff", XattrFlags::empty()).unwrap();
    }
    let xattrs = [("user.a", &b"\0\xff"[..]), ("user.b", b"")]
        .map(|(name, value)| Xattr { name: name.into(), value: value.into() });
    // The second pass takes it all from the first.
    for _ in 0..2 {
        assert!(host.back_up().flaws.is_empty());
        host.assert_saved();
        let saved = host.saved();
        let [file, link, fifo, folder] =
            ["file", "link", "fifo", "folder"].map(|name| &saved[Path::new(name)]);
        assert!(file.hard_link.is_some() && file.hard_link == saved[Path::new(odd)].hard_link);
        assert_eq!(link.kind, Kind::Symlink(odd.as_bytes().into()));
        assert_eq!(fifo.kind, Kind::Special(Special::Fifo));
        assert!(xattrs.iter().all(|xattr| file.xattrs.contains(xattr) && folder.xattrs.contains(xattr)));
    }
}

#[test]
fn the_holes_of_a_terabyte_file_are_recorded_and_not_read() {
    let mut host = Host::new();
    let file = fs::File::create(host.path("sparse")).unwrap();
    file.set_len(1 << 40).unwrap();
    file.write_all_at(&noise(1, 1 << 16), (1 << 39) - (1 << 15)).unwrap();
    host.back_up();
    let extents = host.extents(host.entry(&host.path("sparse")).kind.extent().unwrap());
    let (data, holes): (Vec<_>, Vec<_>) = extents.iter().partition(|extent| extent.chunk.is_some());
    let bytes: Vec<u8> = data.iter().flat_map(|extent| host.chunk(extent.chunk.unwrap()).content).collect();
    assert_eq!(bytes, noise(1, 1 << 16));
    let before = extents.iter().take_while(|extent| extent.chunk.is_none()).map(|hole| hole.len).sum::<u64>();
    assert_eq!(before, (1 << 39) - (1 << 15));
    assert_eq!(holes.iter().map(|hole| hole.len).sum::<u64>(), (1 << 40) - (1 << 16));
}

/// Each level has a second directory, which is entered after the walk has come back up.
#[test]
fn a_tree_deeper_than_paths_descriptors_and_the_stack_allow_is_saved() {
    const DEPTH: usize = 5000;
    let open = |above: &OwnedFd, name: &str| openat(above, name, OFlags::RDONLY, Mode::empty()).unwrap();
    let mut host = Host::new();
    let mut folder = OwnedFd::from(fs::File::open(host.source.path()).unwrap());
    for _ in 0..DEPTH {
        ["deep", "side"].iter().for_each(|name| mkdirat(&folder, *name, Mode::RWXU).unwrap());
        folder = open(&folder, "deep");
    }
    let bottom = openat(&folder, "file", OFlags::WRONLY | OFlags::CREATE, Mode::RUSR).unwrap();
    rustix::io::write(bottom, &noise(1, 5000)).unwrap();

    host.on_open = Some(Box::new(|| assert!(fs::read_dir("/proc/self/fd").unwrap().count() < 1000)));
    let on_small_stack = std::thread::Builder::new().stack_size(256 << 10);
    let flaws = std::thread::scope(|scope| {
        on_small_stack.spawn_scoped(scope, || host.back_up().flaws).unwrap().join().unwrap()
    });
    assert_eq!(flaws, [""; 0]);
    let mut entries = host.list(host.entry(host.source.path()).chunk().unwrap());
    unlinkat(&folder, "file", rustix::fs::AtFlags::empty()).unwrap();
    for _ in 0..DEPTH {
        assert_eq!(entries.len(), 2);
        entries = host.list(entries[0].chunk().unwrap());
        // Removing the tree by recursion would overflow this test's own stack.
        folder = open(&folder, "..");
        ["deep", "side"]
            .iter()
            .for_each(|name| unlinkat(&folder, *name, rustix::fs::AtFlags::REMOVEDIR).unwrap());
    }
    assert_eq!(host.content(&entries[0]), noise(1, 5000));
}

#[test]
fn a_stream_is_saved_as_a_file_unless_it_fails() {
    let mut host = Host::new();
    let stream = |reader| Source::stream("db/dump".as_ref(), reader).unwrap();
    for len in [0, 10, 1 << 20, (1 << 20) + 5] {
        host.try_back_up(&stream(Box::new(io::Cursor::new(noise(1, len))))).unwrap();
        assert_eq!(host.content(&host.entry("/db/dump".as_ref())), noise(1, len));
    }
    let unreadable = fs::File::open("/").unwrap();
    assert!(host.try_back_up(&stream(Box::new(io::repeat(1).take(1 << 20).chain(unreadable)))).is_err());
    assert!(Source::stream("../dump".as_ref(), Box::new(io::empty())).is_err());
}

#[test]
fn files_that_are_read_in_the_order_of_the_disk_are_stored_beside_those_of_their_folder() {
    let mut host = Host { always_scouts: true, ..Host::new() };
    for number in 0..240u8 {
        host.write(&format!("{}/{number}", number % 8), [[number % 8; 200], [number; 200]].concat());
    }
    host.back_up();
    let batches = host.store.batches.lock();
    assert_eq!(batches.concat().len(), 240);
    assert!(
        batches.iter().all(|batch| std::collections::HashSet::<&u8>::from_iter(batch).len() <= 4),
        "{batches:?}"
    );
}

#[test]
fn large_xattrs_that_wait_for_a_subfolder_are_all_saved() {
    let mut host = Host::new();
    host.write("a/file", "");
    for number in 0..300 {
        host.write(&format!("f{number}"), "");
        let (path, flags) = (host.path(&format!("f{number}")), rustix::fs::XattrFlags::empty());
        if rustix::fs::setxattr(path, "user.a", &noise(number, 3000), flags).is_err() {
            return eprintln!("skipped: no xattrs here");
        }
    }
    for _ in 0..2 {
        host.back_up();
        let saved = host.saved();
        let value = |number| &saved[Path::new(&format!("f{number}"))].real_xattrs().last().unwrap().value;
        assert!((0..300).all(|number| *value(number) == noise(number, 3000)));
    }
}
