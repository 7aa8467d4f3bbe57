//! Calls of `linux/btrfs.h`.

use std::{
    collections::HashMap,
    os::fd::{AsRawFd, BorrowedFd},
};

use rustix::{
    io::{Errno, Result},
    ioctl::{Getter, NoArg, Opcode, Setter, Updater, ioctl, opcode},
};

const GROUP: u8 = 0x94;
const ANSWER_BYTES: usize = 64 << 10;

/// Commits the running transaction, if there is one, and returns the newest generation that is on the disk.
pub fn commit(file: BorrowedFd) -> Result<u64> {
    const START_SYNC: Opcode = opcode::read::<u64>(GROUP, 24);
    const WAIT_SYNC: Opcode = opcode::write::<u64>(GROUP, 22);
    // SAFETY: the first writes one word, and the second reads one.
    unsafe {
        let generation = ioctl(file, Getter::<START_SYNC, u64>::new())?;
        ioctl(file, Setter::<WAIT_SYNC, u64>::new(generation)).map(|()| generation)
    }
}

/// Syncs the file system, and wakes the thread that frees the room of removed subvolumes. That sleeps for half a minute.
pub fn start_freeing(file: BorrowedFd) -> Result<()> {
    const SYNC: Opcode = opcode::none(GROUP, 8);
    // SAFETY: it has no argument.
    unsafe { ioctl(file, NoArg::<SYNC>::new()) }
}

/// Gives `each` the offset and bytes of every item of one kind that an inode has, in order, until it returns `false`.
/// It looks in the subvolume of `file`, and needs `CAP_SYS_ADMIN`.
pub fn items(
    file: BorrowedFd,
    inode: u64,
    kind: u32,
    mut each: impl FnMut(u64, &[u8]) -> bool,
) -> Result<()> {
    search(file, 0, [inode; 2], kind, 0, |_, offset, item| each(offset, item))
}

/// Gives `each` the inodes of the subvolume that a later transaction than `generation` has changed, in order, until it
/// returns `false`. The kernel enters no node that is older. It needs `CAP_SYS_ADMIN`.
pub fn inodes_changed_after(
    file: BorrowedFd,
    generation: u64,
    mut each: impl FnMut(u64) -> bool,
) -> Result<()> {
    const INODE_ITEM: u32 = 1;
    search(file, 0, [256, u64::MAX - 255], INODE_ITEM, generation.saturating_add(1), |inode, _, item| {
        // A `struct btrfs_inode_item` begins with the generations that made it and that last changed it.
        let changed = item.get(8..).and_then(<[u8]>::first_chunk).map(|word| u64::from_le_bytes(*word));
        changed.is_some_and(|changed| changed <= generation) || each(inode)
    })
}

/// Like [`items`], for all of a tree's objects between two, whose number `each` gets first.
fn search(
    file: BorrowedFd,
    tree: u64,
    [least, most]: [u64; 2],
    kind: u32,
    least_generation: u64,
    mut each: impl FnMut(u64, u64, &[u8]) -> bool,
) -> Result<()> {
    /// `struct btrfs_ioctl_search_args_v2`. Each pair is the least and the most.
    #[repr(C)]
    struct Head {
        tree: u64,
        objects: [u64; 2],
        offsets: [u64; 2],
        generations: [u64; 2],
        kinds: [u32; 2],
        count: u32,
        unused: [u32; 9],
        room: u64,
    }
    #[repr(C)]
    struct Request(Head, [u8; ANSWER_BYTES]);
    const TREE_SEARCH_V2: Opcode = opcode::read_write::<Head>(GROUP, 17);
    const _: () = assert!(size_of::<Head>() == 112);
    // The bounds are those of whole keys, so other kinds come too, between one object and the next.
    let mut next = Some((least, 0));
    while let Some((object, first)) = next.take().filter(|(object, _)| *object <= most) {
        let head = Head {
            tree,
            objects: [object, most],
            offsets: [first, u64::MAX],
            generations: [least_generation, u64::MAX],
            kinds: [kind; 2],
            count: u32::MAX,
            unused: [0; 9],
            room: ANSWER_BYTES as u64,
        };
        let mut request = Request(head, [0; ANSWER_BYTES]);
        // SAFETY: that is the request's layout, and the kernel writes no more than there is room for.
        unsafe { ioctl(file, Updater::<TREE_SEARCH_V2, _>::new(&mut request)) }?;
        let mut rest = &request.1[..];
        for _ in 0..request.0.count {
            // A `struct btrfs_ioctl_search_header` has a generation, the object, the offset, the kind and the item's length.
            let (header, after) = rest.split_at(32);
            let [object, offset] =
                [8, 16].map(|at| u64::from_ne_bytes(header[at..][..8].try_into().expect("eight bytes")));
            let [found, len] =
                [24, 28].map(|at| u32::from_ne_bytes(header[at..][..4].try_into().expect("four bytes")));
            let (item, after) = after.split_at(len as usize);
            if found == kind && !each(object, offset, item) {
                return Ok(());
            }
            rest = after;
            next = match offset.checked_add(1) {
                _ if found < kind => Some((object, 0)),
                Some(later) if found == kind => Some((object, later)),
                _ => object.checked_add(1).map(|later| (later, 0)),
            };
        }
    }
    Ok(())
}

/// The path of each subvolume from the top of the file system, with a slash first. It lacks one that is being removed,
/// or that lies 4 KB of names deep in its parent. It needs `CAP_SYS_ADMIN`.
pub fn subvolumes(file: BorrowedFd) -> Result<Vec<Vec<u8>>> {
    const ROOT_TREE: u64 = 1;
    const TOP: u64 = 5;
    const ROOT_BACKREF: u32 = 144;
    let mut parents = HashMap::new();
    search(file, ROOT_TREE, [256, u64::MAX - 255], ROOT_BACKREF, 0, |id, parent, item| {
        // A `struct btrfs_root_ref` has the folder's inode, and is followed by the name.
        if let Some((inode, name)) = item.first_chunk().zip(item.get(18..))
            && let Ok(folder) = folder_path(file, parent, u64::from_le_bytes(*inode))
        {
            parents.insert(id, (parent, [b"/", &folder[..], name].concat()));
        }
        true
    })?;
    let path_of = |&id: &u64| {
        // Renames during the search could make a circle.
        let way = std::iter::successors(parents.get(&id), |(parent, _)| parents.get(parent));
        let way: Vec<_> = way.take(parents.len()).collect();
        (way.last()?.0 == TOP).then(|| way.iter().rev().flat_map(|(_, step)| step).copied().collect())
    };
    Ok(parents.keys().filter_map(path_of).collect())
}

/// From the top of its subvolume, with a slash after each name.
fn folder_path(file: BorrowedFd, subvolume: u64, inode: u64) -> Result<Vec<u8>> {
    /// `struct btrfs_ioctl_ino_lookup_args`.
    #[repr(C)]
    struct Request(u64, u64, [u8; 4080]);
    const INO_LOOKUP: Opcode = opcode::read_write::<Request>(GROUP, 18);
    let mut request = Request(subvolume, inode, [0; _]);
    // SAFETY: that is the request's layout.
    unsafe { ioctl(file, Updater::<INO_LOOKUP, _>::new(&mut request)) }?;
    Ok(request.2.into_iter().take_while(|&byte| byte != 0).collect())
}

pub fn file_system_id(file: BorrowedFd) -> Result<[u8; 16]> {
    /// `struct btrfs_ioctl_fs_info_args`. The kernel reads its flags too.
    #[repr(C)]
    struct Info([u64; 2], [u8; 16], [u8; 992]);
    const FS_INFO: Opcode = opcode::read::<Info>(GROUP, 31);
    let mut info = Info([0; _], [0; _], [0; _]);
    // SAFETY: that is the answer's layout.
    unsafe { ioctl(file, Updater::<FS_INFO, _>::new(&mut info)) }.map(|()| info.1)
}

/// Makes a read-only snapshot of the subvolume whose top is `source`, as `name` in `folder`.
pub fn snapshot(source: BorrowedFd, folder: BorrowedFd, name: &[u8]) -> Result<()> {
    /// `struct btrfs_ioctl_vol_args_v2`: a descriptor, a generation, flags, unused words and a name.
    #[repr(C)]
    struct Request(i64, u64, u64, [u64; 4], [u8; 4040]);
    const SNAP_CREATE_V2: Opcode = opcode::write::<Request>(GROUP, 23);
    const READ_ONLY: u64 = 2;
    let request = Request(source.as_raw_fd().into(), 0, READ_ONLY, [0; _], padded(name)?);
    // SAFETY: that is the request's layout, and the kernel only reads it.
    unsafe { ioctl(folder, Setter::<SNAP_CREATE_V2, _>::new(request)) }
}

pub fn make_writable(subvolume: BorrowedFd) -> Result<()> {
    const SUBVOL_SETFLAGS: Opcode = opcode::write::<u64>(GROUP, 26);
    // SAFETY: it reads one word.
    unsafe { ioctl(subvolume, Setter::<SUBVOL_SETFLAGS, u64>::new(0)) }
}

/// Removes the subvolume `name` in `folder`. It follows no symlink.
pub fn destroy(folder: BorrowedFd, name: &[u8]) -> Result<()> {
    /// `struct btrfs_ioctl_vol_args`.
    #[repr(C)]
    struct Request(i64, [u8; 4088]);
    const SNAP_DESTROY: Opcode = opcode::write::<Request>(GROUP, 15);
    // SAFETY: that is the request's layout, and the kernel only reads it.
    unsafe { ioctl(folder, Setter::<SNAP_DESTROY, _>::new(Request(0, padded(name)?))) }
}

fn padded<const LEN: usize>(name: &[u8]) -> Result<[u8; LEN]> {
    let mut field = [0; LEN];
    field[..LEN - 1].get_mut(..name.len()).ok_or(Errno::NAMETOOLONG)?.copy_from_slice(name);
    Ok(field)
}
