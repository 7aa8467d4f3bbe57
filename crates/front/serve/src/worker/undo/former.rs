//! Reads an undo point of 0.5.0.
//!
//! `ID.tar` has the paths that existed, as GNU tar writes them in the POSIX format. `ID.paths` lists all paths, from the home
//! down: [`MAGIC`], then for each a letter for what lay there, its mode, user and group as eight hex digits each, its bytes
//! and a NUL, and last a dot and a NUL.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{BufRead, BufReader, Read},
    path::PathBuf,
    str::FromStr,
};

use cairn_core::{Result, error};
use cairn_format::{
    acl::{ACCESS_ACL, DEFAULT_ACL},
    tree::Xattr,
};
use cairn_snapshot::read::SnapshotPath;
use nix::unistd::{Group, User};
use rustix::fs::FileType;
use tar::EntryType;

use super::{Intent, Item, Record, Saved, item::is_the_owners};

pub const ENDINGS: [&str; 2] = ["paths", "tar"];
const MAGIC: &[u8] = b"cairn undo point 3\0";
pub const END: &[u8] = b"\0.\0";

pub fn open([list, archive]: [PathBuf; 2], asked: &[SnapshotPath]) -> Result<Saved> {
    let (list, data) = (fs::read(list)?, File::open(archive)?);
    let records =
        records_of(&list, &data, asked).ok_or_else(|| error!(Corrupt, "the undo point is damaged"))?;
    Ok(Saved { data, records })
}

fn records_of(list: &[u8], archive: &File, asked: &[SnapshotPath]) -> Option<BTreeMap<SnapshotPath, Record>> {
    let lines = list.strip_prefix(MAGIC)?.strip_suffix(END)?.split(|&byte| byte == 0);
    let path_in = |line: &[u8]| SnapshotPath::parse(line.get(25..)?).ok();
    let mut items = items_of(archive, &path_in(lines.clone().next()?)?)?;
    let record = |line: &[u8]| {
        let path = path_in(line)?;
        let number = |at: usize| u32::from_str_radix(str::from_utf8(&line[at..at + 8]).ok()?, 16).ok();
        let (archived, is_folder) = (items.remove(&path), line[0] == b'd');
        let only_leads_on = is_folder && !asked.iter().any(|top| top.contains(&path));
        // The archive has no socket, and lacks some folders.
        let kind = if is_folder { FileType::Directory } else { FileType::Socket }.as_raw_mode();
        let mut item = archived.unwrap_or(Item { kind, ..Item::default() });
        (item.likeness.is_folder, item.likeness.mode) = (is_folder, number(1)?.try_into().ok()?);
        item.owner = [number(9)?, number(17)?];
        let intent = if only_leads_on { Intent::Pass } else { Intent::Unknown };
        Some((path, Record { before: (line[0] != b'-').then_some(item), intent }))
    };
    lines.map(record).collect()
}

fn parse<T: FromStr>(digits: &[u8]) -> Option<T> {
    str::from_utf8(digits).ok()?.parse().ok()
}

fn items_of(archive: &File, home: &SnapshotPath) -> Option<BTreeMap<SnapshotPath, Item>> {
    let (mut items, mut fields) = (BTreeMap::<_, Item>::new(), BTreeMap::new());
    let in_home = |name: &[u8]| SnapshotPath::parse(&[home.relative(), b"/", name].concat()).ok();
    // The library would cut a field at a line break, which names and xattrs may hold.
    for entry in tar::Archive::new(archive).entries().ok()?.raw(true) {
        let mut entry = entry.ok()?;
        let header = entry.header().clone();
        if header.entry_type() == EntryType::XHeader {
            let mut bytes = Vec::new();
            entry.read_to_end(&mut bytes).ok()?;
            fields = fields_of(&bytes)?;
            continue;
        }
        let fields = std::mem::take(&mut fields);
        let field = |name: &str| fields.get(name.as_bytes()).cloned();
        let path =
            in_home(&field("GNU.sparse.name").or(field("path")).unwrap_or(header.path_bytes().into()))?;
        let link_target = field("linkpath").or(header.link_name_bytes().map(Into::into)).unwrap_or_default();
        let kind = match header.entry_type() {
            EntryType::Link => {
                let first = items.get_mut(&in_home(&link_target)?)?;
                first.has_other_names = true;
                let first = first.clone();
                items.insert(path, first);
                continue;
            }
            EntryType::Regular => FileType::RegularFile,
            EntryType::Directory => FileType::Directory,
            EntryType::Symlink => FileType::Symlink,
            EntryType::Fifo => FileType::Fifo,
            _ => FileType::CharacterDevice,
        };
        let (start, size) = (entry.raw_file_position(), entry.size());
        let mut item =
            Item { kind: kind.as_raw_mode(), identity: (start, 0), link_target, start, ..Item::default() };
        item.likeness.size = field("GNU.sparse.realsize").map_or(Some(size), |digits| parse(&digits))?;
        if field("GNU.sparse.realsize").is_some() {
            // The data follows a count, and each extent's start and length, in lines that fill whole blocks.
            let (mut lines, mut taken) = (BufReader::new(entry).split(b'\n'), 0);
            let mut next =
                || parse::<u64>(&lines.next()?.ok().inspect(|line| taken += line.len() as u64 + 1)?);
            for _ in 0..next()? {
                let at = next()?;
                item.extents.push(at..at.checked_add(next()?)?);
            }
            item.start += taken.next_multiple_of(512);
        } else {
            item.extents.push(0..size);
        }
        item.likeness.mtime =
            field("mtime").map_or(Some((header.mtime().ok()? as i64, 0)), |text| time_of(&text))?;
        let xattrs = fields.iter().filter_map(|(key, value)| {
            let name = percent_encoding::percent_decode(key.strip_prefix(b"SCHILY.xattr.")?).collect();
            Some(Xattr { name, value: value.clone() })
        });
        item.xattrs = xattrs.filter(is_the_owners).collect();
        for (key, name) in [("SCHILY.acl.access", ACCESS_ACL), ("SCHILY.acl.default", DEFAULT_ACL)] {
            if let Some(text) = field(key).filter(|text| !text.is_empty())
                && item.xattrs.iter().all(|xattr| xattr.name != name.as_bytes())
            {
                item.xattrs.push(Xattr { name: name.into(), value: acl_of(str::from_utf8(&text).ok()?)? });
            }
        }
        // Three rules only repeat the mode, and the kernel keeps no such ACL.
        item.xattrs.retain(|it| it.name != ACCESS_ACL.as_bytes() || it.value.len() > 4 + 3 * 8);
        item.set_xattrs(item.xattrs.clone());
        items.insert(path, item);
    }
    Some(items)
}

/// Each is its whole length, a space, `KEY=VALUE` and a line break.
fn fields_of(mut rest: &[u8]) -> Option<BTreeMap<Vec<u8>, Vec<u8>>> {
    let mut fields = BTreeMap::new();
    while !rest.is_empty() {
        let digits = rest.split(|&byte| byte == b' ').next()?;
        let field = rest.split_off(..parse(digits)?)?.get(digits.len() + 1..)?.strip_suffix(b"\n")?;
        let mut parts = field.splitn(2, |&byte| byte == b'=');
        fields.insert(parts.next()?.into(), parts.next()?.into());
    }
    Some(fields)
}

fn time_of(text: &[u8]) -> Option<(i64, u32)> {
    let text = str::from_utf8(text).ok()?;
    let (seconds, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanoseconds: i128 = format!("{seconds}{fraction:0<9.9}").parse().ok()?;
    Some((
        nanoseconds.div_euclid(1_000_000_000).try_into().ok()?,
        nanoseconds.rem_euclid(1_000_000_000) as u32,
    ))
}

/// Some builds of tar keep an ACL only as text, in the kernel's order.
fn acl_of(text: &str) -> Option<Vec<u8>> {
    let mut stored = 2u32.to_le_bytes().to_vec();
    for rule in text.split(['\n', ',']).filter(|rule| !rule.is_empty()) {
        let [class, who, rights, ..] = Vec::from_iter(rule.split([':', '\t']))[..] else { return None };
        let (tag, id): (u16, _) = match (class, who) {
            ("user", "") => (0x01, u32::MAX),
            ("user", _) => {
                (0x02, who.parse().ok().or_else(|| Some(User::from_name(who).ok()??.uid.as_raw()))?)
            }
            ("group", "") => (0x04, u32::MAX),
            ("group", _) => {
                (0x08, who.parse().ok().or_else(|| Some(Group::from_name(who).ok()??.gid.as_raw()))?)
            }
            ("mask", _) => (0x10, u32::MAX),
            _ => (0x20, u32::MAX),
        };
        let rights = rights.bytes().take(3).fold(0u16, |bits, letter| bits << 1 | u16::from(letter != b'-'));
        stored.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    Some(stored)
}
