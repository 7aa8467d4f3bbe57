//! The flags that `chattr` sets. From level 3 an entry keeps them as an xattr, under a name that no file system has.

use crate::{
    acl::is_acl_twin,
    tree::{Entry, Xattr},
};

/// Its value is the bits of `FS_IOC_GETFLAGS` (`linux/fs.h`), as four bytes with the lowest first.
pub const XATTR: &[u8] = b"cairn.flags";

/// `i` and `a`. A file with either can't be renamed or linked, and a folder can't be filled.
pub const LOCKING: u32 = 0x10 | 0x20;
/// Those, and `s`, `u`, `c`, `S`, `d`, `A`, `m`, `j`, `t`, `D`, `T`, `C` and `x`. The others say how one file system has
/// laid a file out, or mean nothing without a key or a project's number.
pub const SAVED: u32 = LOCKING | 0xcf | 0x400 | 0x4000 | 0x8000 | 0x3_0000 | 0x80_0000 | 0x200_0000;

/// `None` if none of them is worth saving.
pub fn to_xattr(flags: u32) -> Option<Xattr> {
    (flags & SAVED != 0).then(|| Xattr { name: XATTR.into(), value: (flags & SAVED).to_le_bytes().into() })
}

impl Entry {
    pub fn flags(&self) -> u32 {
        let saved = self.xattrs.iter().find(|xattr| xattr.name == XATTR);
        saved.and_then(|xattr| xattr.value.first_chunk()).map_or(0, |bits| u32::from_le_bytes(*bits) & SAVED)
    }

    /// Its xattrs without the flags, and with each ACL once.
    pub fn real_xattrs(&self) -> impl Iterator<Item = &Xattr> {
        self.xattrs.iter().filter(|xattr| xattr.name != XATTR && !is_acl_twin(xattr))
    }
}
