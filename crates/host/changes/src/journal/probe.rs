//! An event of our own for ext4 before Linux 6.2, whose trace events leave out changes of xattrs and flags.
//!
//! It is a kprobe on the function that copies an inode to its block. The places of the fields that it fetches come from the
//! kernel's description of its own types, in the format of `linux/btf.h`.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

const TYPES: &str = "/sys/kernel/btf/vmlinux";
const STRUCT: u32 = 4;

/// The kernel keeps it until it is removed, even after this process has ended.
pub(super) struct Probe {
    list: PathBuf,
    /// As it is called below `events`.
    pub event: String,
}

impl Probe {
    /// It is removed when this is dropped, whether this process has added it or one that was killed.
    pub fn named(tracing: &Path, group: &str) -> Self {
        Self { list: tracing.join("kprobe_events"), event: format!("{}/inode", group.replace('-', "_")) }
    }

    pub fn add(&self) -> io::Result<()> {
        let types = fs::read(TYPES).map_err(|cause| io::Error::other(format!("{TYPES}: {cause}")))?;
        let offset = |name, member| offset_of(&types, name, member).ok_or(io::ErrorKind::InvalidData);
        let (number, volume) = (offset("inode", "i_ino")?, offset("inode", "i_sb")?);
        let (device, bits) = (offset("super_block", "s_dev")?, usize::BITS);
        let fields = format!("ino=+{number}($arg2):u{bits} dev=+{device}(+{volume}($arg2)):u32");
        self.command(&format!("p:{} ext4_mark_iloc_dirty {fields}\n", self.event))
    }

    /// Truncating the list would remove every other program's probes.
    fn command(&self, line: &str) -> io::Result<()> {
        File::options().append(true).open(&self.list)?.write_all(line.as_bytes())
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        if self.list.with_file_name("events").join(&self.event).exists() {
            let _ = self.command(&format!("-:{}\n", self.event));
        }
    }
}

/// The offset in bytes of a member of the structure with this name.
pub fn offset_of(btf: &[u8], name: &str, member: &str) -> Option<u32> {
    let word = |bytes: &[u8], index: usize| Some(u32::from_ne_bytes(*bytes.get(4 * index..)?.first_chunk()?));
    btf.starts_with(&0xeb9f_u16.to_ne_bytes()).then_some(())?;
    let sections = btf.get(word(btf, 1)? as usize..)?;
    let section = |index| sections.get(word(btf, index)? as usize..)?.get(..word(btf, index + 1)? as usize);
    let (mut types, strings) = (section(2)?, section(4)?);
    let is_called = |bytes: &[u8], name: &str| {
        let text = word(bytes, 0).and_then(|offset| strings.get(offset as usize..));
        text.and_then(|text| text.strip_prefix(name.as_bytes())).is_some_and(|rest| rest.starts_with(&[0]))
    };
    loop {
        let (head, rest) = types.split_at_checked(12)?;
        let (kind, count) = (word(head, 1)? >> 24 & 0x1f, word(head, 1)? as usize & 0xffff);
        let len = match kind {
            2 | 7..=12 | 16 | 18 => 0,
            1 | 14 | 17 => 4,
            3 => 12,
            6 | 13 => 8 * count,
            STRUCT | 5 | 15 | 19 => 12 * count,
            _ => return None,
        };
        let (members, rest) = rest.split_at_checked(len)?;
        if kind == STRUCT
            && is_called(head, name)
            && let Some(found) = members.chunks(12).find(|it| is_called(it, member))
        {
            return Some((word(found, 2)? & 0xff_ffff) / 8);
        }
        types = rest;
    }
}
