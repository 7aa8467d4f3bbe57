//! Finds and reads ext4's inode tables. The offsets are those of the kernel's `ext4_super_block`, `ext4_group_desc` and
//! `ext4_inode`.

use super::{Device, Printer, Row, Span, print::SECOND, reading::BATCH_BYTES};
use crate::{Why, field};

mod superblock {
    pub const OFFSET: u64 = 1024;
    pub const INODES: usize = 0;
    pub const FIRST_DATA_BLOCK: usize = 0x14;
    pub const BLOCK_SHIFT: usize = 0x18;
    pub const GROUP_BLOCKS: usize = 0x20;
    pub const GROUP_INODES: usize = 0x28;
    pub const MAGIC: usize = 0x38;
    pub const STATE: usize = 0x3a;
    pub const FIRST_INODE: usize = 0x54;
    pub const INODE_BYTES: usize = 0x58;
    pub const FEATURES: [usize; 3] = [0x5c, 0x60, 0x64];
    pub const DESCRIPTOR_BYTES: usize = 0xfe;
    pub const FIRST_META_GROUP: usize = 0x104;
    pub const BACKUP_GROUPS: [usize; 2] = [0x24c, 0x250];
    pub const HAS_ERRORS: u64 = 2;
}

mod feature {
    /// The compatible, the incompatible and the read-only ones, as of Linux 6.12, but for encryption.
    pub const KNOWN: [u64; 3] = [0x1e3f, 0x2_e7d6, 0x1_b77b];
    pub const TWO_BACKUPS: u64 = 0x200;
    pub const META_GROUPS: u64 = 0x10;
    pub const WIDE: u64 = 0x80;
    pub const ENCRYPTION: u64 = 0x1_0000;
    pub const SPARSE_BACKUPS: u64 = 1;
    pub const GROUP_CHECKSUMS: u64 = 0x410;
}

/// Each pair is the low half and the high half.
mod descriptor {
    pub const TABLE: [usize; 2] = [8, 0x28];
    pub const FLAGS: usize = 0x12;
    pub const NEVER_USED: [usize; 2] = [0x1c, 0x32];
    pub const HAS_NO_INODES: u64 = 1;
}

mod inode {
    pub const ROOT: u64 = 2;
    pub const CTIME: usize = 0xc;
    pub const LINKS: usize = 0x1a;
    pub const FLAGS: usize = 0x20;
    pub const EXTRA_BYTES: usize = 0x80;
    pub const CTIME_EXTRA: usize = 0x84;
    /// The extra fields must reach this far to hold the nanoseconds of the ctime and the mtime.
    pub const LEAST_EXTRA_BYTES: u64 = 12;
    pub const HOLDS_AN_XATTR: u64 = 0x20_0000;
    /// Words with the mode, owner and size; the ctime and mtime; the generation and the block of xattrs; the nanoseconds.
    pub const LONG_WORDS: [usize; 4] = [0, 0xc, 0x64, 0x84];
    /// The group and links with the flags, and the high half of the size with those of the owner and group.
    pub const SHORT_WORDS: [[usize; 2]; 2] = [[0x18, 0x20], [0x6c, 0x78]];
}

fn short(block: &[u8], offset: usize) -> u64 {
    u16::from_le_bytes(field(block, offset)).into()
}

fn word(block: &[u8], offset: usize) -> u64 {
    u32::from_le_bytes(field(block, offset)).into()
}

pub struct Layout {
    block_bytes: u64,
    first_data_block: u64,
    groups: u64,
    group_blocks: u64,
    group_inodes: u64,
    first_inode: u64,
    inode_bytes: usize,
    descriptor_bytes: usize,
    /// From this block of descriptors on, each lies in the first group that it describes.
    first_meta_group: u64,
    backups: Backups,
    /// Only then does a descriptor say how much of its table has ever been used.
    has_group_checksums: bool,
}

/// Which groups begin with a copy of the superblock.
enum Backups {
    All,
    Sparse,
    Only([u64; 2]),
}

impl Layout {
    pub fn read(device: &impl Device) -> Result<Self, Why> {
        let mut room = Vec::new();
        let block = device.read_aligned(superblock::OFFSET, 1024, &mut room)?;
        let damaged = || Why::damaged("ext4's superblock");
        if short(block, superblock::MAGIC) != 0xef53 {
            return Err(damaged());
        }
        let features @ [compatible, incompatible, read_only] = superblock::FEATURES.map(|at| word(block, at));
        let unknown = [0, 1, 2].map(|which| features[which] & !feature::KNOWN[which]);
        let inode_bytes = short(block, superblock::INODE_BYTES);
        if incompatible & feature::ENCRYPTION != 0 {
            // Adding or removing a key changes what a folder shows, and no inode.
            return Err(Why::Feature("encryption".into()));
        } else if unknown != [0; 3] {
            return Err(Why::Feature(format!("features that this release doesn't know, {unknown:x?}")));
        } else if short(block, superblock::STATE) & superblock::HAS_ERRORS != 0 {
            return Err(Why::Feature("errors; run e2fsck".into()));
        } else if inode_bytes < 256 {
            return Err(Why::Feature("small inodes, whose times are in whole seconds".into()));
        }
        let block_bytes =
            1024 << Some(word(block, superblock::BLOCK_SHIFT)).filter(|&it| it <= 6).ok_or_else(damaged)?;
        let is_wide = incompatible & feature::WIDE != 0;
        let descriptor_bytes = if is_wide { short(block, superblock::DESCRIPTOR_BYTES) } else { 32 };
        let group_inodes = word(block, superblock::GROUP_INODES);
        let fits = |bytes: u64, least| bytes.is_power_of_two() && (least..=block_bytes).contains(&bytes);
        if !fits(inode_bytes, 256)
            || !fits(descriptor_bytes, if is_wide { 64 } else { 32 })
            || !(1..=8 * block_bytes).contains(&group_inodes)
            || !word(block, superblock::INODES).is_multiple_of(group_inodes)
        {
            return Err(damaged());
        }
        let has_meta_groups = incompatible & feature::META_GROUPS != 0;
        Ok(Self {
            block_bytes,
            first_data_block: word(block, superblock::FIRST_DATA_BLOCK),
            groups: word(block, superblock::INODES) / group_inodes,
            group_blocks: word(block, superblock::GROUP_BLOCKS),
            group_inodes,
            first_inode: word(block, superblock::FIRST_INODE),
            inode_bytes: inode_bytes as usize,
            descriptor_bytes: descriptor_bytes as usize,
            first_meta_group: if has_meta_groups {
                word(block, superblock::FIRST_META_GROUP)
            } else {
                u64::MAX
            },
            backups: match (compatible & feature::TWO_BACKUPS, read_only & feature::SPARSE_BACKUPS) {
                (0, 0) => Backups::All,
                (0, _) => Backups::Sparse,
                _ => Backups::Only(superblock::BACKUP_GROUPS.map(|at| word(block, at))),
            },
            has_group_checksums: read_only & feature::GROUP_CHECKSUMS != 0,
        })
    }

    /// The parts of the tables that have ever been used, in the order of their inodes.
    pub fn spans<'a>(&'a self, device: &'a impl Device) -> impl Iterator<Item = Result<Span, Why>> + 'a {
        self.spans_of_groups(device).flat_map(|group| match group {
            Ok(spans) => spans.into_iter().map(Ok).collect(),
            Err(why) => vec![Err(why)],
        })
    }

    /// The same, group by group.
    pub fn spans_of_groups<'a>(
        &'a self,
        device: &'a impl Device,
    ) -> impl Iterator<Item = Result<Vec<Span>, Why>> + 'a {
        let (mut room, mut descriptors) = (Vec::new(), Vec::new());
        let in_a_block = self.block_bytes / self.descriptor_bytes as u64;
        (0..self.groups).map(move |group| {
            if group.is_multiple_of(in_a_block) {
                descriptors.clear();
                let offset =
                    self.block_of_descriptors(group / in_a_block, group).saturating_mul(self.block_bytes);
                descriptors.extend(device.read_aligned(offset, self.block_bytes as usize, &mut room)?);
            }
            let descriptor = descriptors.chunks(self.descriptor_bytes).nth((group % in_a_block) as usize);
            descriptor.and_then(|it| self.spans_of(group, it)).ok_or_else(|| Why::damaged("a group of ext4"))
        })
    }

    /// `group` is the first that this block describes.
    fn block_of_descriptors(&self, number: u64, group: u64) -> u64 {
        if number < self.first_meta_group || number == 0 {
            return superblock::OFFSET / self.block_bytes + 1 + number;
        }
        let is_power_of = |base: u64| base.pow(group.ilog(base)) == group;
        let has_backup = match self.backups {
            Backups::All => true,
            Backups::Sparse => [3, 5, 7].into_iter().any(is_power_of),
            Backups::Only(groups) => groups.contains(&group),
        };
        (group * self.group_blocks).saturating_add(self.first_data_block + u64::from(has_backup))
    }

    fn spans_of(&self, group: u64, descriptor: &[u8]) -> Option<Vec<Span>> {
        let is_wide = descriptor.len() > 32;
        let whole = |read: fn(&[u8], usize) -> u64, bits: u32, [low, high]: [usize; 2]| {
            read(descriptor, low) | if is_wide { read(descriptor, high) << bits } else { 0 }
        };
        let used = match self.has_group_checksums {
            false => self.group_inodes,
            true if short(descriptor, descriptor::FLAGS) & descriptor::HAS_NO_INODES != 0 => 0,
            true => self.group_inodes.checked_sub(whole(short, 16, descriptor::NEVER_USED))?,
        };
        let table =
            whole(word, 32, descriptor::TABLE).checked_mul(self.block_bytes).filter(|&table| table > 0)?;
        let (inode_bytes, in_a_span) = (self.inode_bytes as u64, BATCH_BYTES / self.inode_bytes);
        let span = |first: u64| {
            Some(Span {
                offset: table.checked_add(first * inode_bytes)?,
                len: ((used - first).min(in_a_span as u64) * inode_bytes) as usize,
                first_inode: group * self.group_inodes + first + 1,
                in_use: Vec::new(),
            })
        };
        (0..used).step_by(in_a_span).map(span).collect()
    }

    /// Adds a row for each inode that can have a name.
    pub fn rows(&self, span: &Span, bytes: &[u8], printer: &Printer, rows: &mut Vec<Row>) {
        for (number, raw) in (span.first_inode..).zip(bytes.chunks_exact(self.inode_bytes)) {
            let is_reserved = number < self.first_inode && number != inode::ROOT;
            if is_reserved
                || short(raw, inode::LINKS) == 0
                || word(raw, inode::FLAGS) & inode::HOLDS_AN_XATTR != 0
            {
                continue;
            }
            // The two low bits of the extra word extend the seconds.
            let (seconds, extra) =
                (i32::from_le_bytes(field(raw, inode::CTIME)), word(raw, inode::CTIME_EXTRA) as i64);
            let ctime =
                (i64::from(seconds) + ((extra & 3) << 32)).saturating_mul(SECOND).saturating_add(extra >> 2);
            let [a, b, c, d] = inode::LONG_WORDS.map(|at| u64::from_le_bytes(field(raw, at)));
            let [e, f] = inode::SHORT_WORDS.map(|[low, high]| word(raw, low) | word(raw, high) << 32);
            let has_nanoseconds = short(raw, inode::EXTRA_BYTES) >= inode::LEAST_EXTRA_BYTES;
            let print = if has_nanoseconds { printer.print(ctime, [a, b, c, d, e, f]) } else { Row::UNKNOWN };
            rows.push(Row { inode: number, print });
        }
    }
}
