//! Calls of `linux/btrfs.h`.

use std::os::fd::BorrowedFd;

use rustix::{
    io::Result,
    ioctl::{Getter, Opcode, Setter, Updater, ioctl, opcode},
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

/// Gives `each` the offset and bytes of every item of one kind that an inode has, in order, until it returns `false`.
/// It looks in the subvolume of `file`, and needs `CAP_SYS_ADMIN`.
pub fn items(
    file: BorrowedFd,
    inode: u64,
    kind: u32,
    mut each: impl FnMut(u64, &[u8]) -> bool,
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
    let mut next = Some(0);
    while let Some(first) = next.take() {
        let head = Head {
            tree: 0,
            objects: [inode; 2],
            offsets: [first, u64::MAX],
            generations: [0, u64::MAX],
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
            // A `struct btrfs_ioctl_search_header` has the offset at byte 16, and the item's length at byte 28.
            let (header, after) = rest.split_at(32);
            let offset = u64::from_ne_bytes(header[16..24].try_into().expect("eight bytes"));
            let len = u32::from_ne_bytes(header[28..].try_into().expect("four bytes"));
            let (item, after) = after.split_at(len as usize);
            if !each(offset, item) {
                return Ok(());
            }
            (rest, next) = (after, offset.checked_add(1));
        }
    }
    Ok(())
}
