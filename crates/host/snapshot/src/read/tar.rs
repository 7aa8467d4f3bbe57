//! The headers of a tar archive, in the forms that both GNU tar and bsdtar read.

use std::io;

use cairn_format::{
    acl::permissions_without_acl,
    tree::{Entry, Kind, Special, Xattr},
};
use tar::{EntryType, Header};

use super::SnapshotPath;

pub const BLOCK_BYTES: u64 = 512;
/// The longest name that a header holds.
const NAME_BYTES: usize = 100;

/// All that precedes an entry's content, which follows only for the first name of a file. `None` for a socket, which
/// tar has no form for.
pub fn head(
    path: &SnapshotPath,
    entry: &Entry,
    first_name: Option<&SnapshotPath>,
) -> io::Result<Option<Vec<u8>>> {
    let mut header = Header::new_ustar();
    let (mut size, mut link) = (0, &[][..]);
    let mut device = |kind, major, minor| {
        header.set_device_major(major).and(header.set_device_minor(minor)).map(|()| kind)
    };
    let kind = match (&entry.kind, first_name) {
        (Kind::Special(Special::Socket), _) => return Ok(None),
        (_, Some(first_name)) => {
            link = first_name.relative();
            EntryType::Link
        }
        (Kind::File(content), _) => {
            size = content.size();
            EntryType::Regular
        }
        (Kind::Symlink(target), _) => {
            link = target;
            EntryType::Symlink
        }
        (Kind::Directory(_), _) => EntryType::Directory,
        (Kind::Special(Special::Fifo), _) => EntryType::Fifo,
        (&Kind::Special(Special::CharacterDevice { major, minor }), _) => {
            device(EntryType::Char, major, minor)?
        }
        (&Kind::Special(Special::BlockDevice { major, minor }), _) => device(EntryType::Block, major, minor)?,
    };
    header.set_entry_type(kind);
    header.set_size(size);
    // A reader that takes the ACL gets the full mode from it.
    header.set_mode(permissions_without_acl(entry).into());
    header.set_uid(entry.uid.into());
    header.set_gid(entry.gid.into());
    header.set_mtime(entry.mtime.seconds.try_into().unwrap_or(0));

    let (mut records, mut long_names) = (Vec::new(), Vec::new());
    let nanoseconds = i128::from(entry.mtime.seconds) * 1_000_000_000 + i128::from(entry.mtime.nanoseconds);
    let (sign, span) = (if nanoseconds < 0 { "-" } else { "" }, nanoseconds.abs());
    let mtime = format!("{sign}{}.{:09}", span / 1_000_000_000, span % 1_000_000_000);
    add_record(&mut records, b"mtime", mtime.as_bytes());
    let fields = header.as_old_mut();
    for (key, long_kind, value, field) in [
        ("path", EntryType::GNULongName, path.relative(), &mut fields.name),
        ("linkpath", EntryType::GNULongLink, link, &mut fields.linkname),
    ] {
        let kept = value.len().min(NAME_BYTES);
        field[..kept].copy_from_slice(&value[..kept]);
        if kept < value.len() && value.is_ascii() {
            add_record(&mut records, key.as_bytes(), value);
        } else if kept < value.len() {
            // Readers convert a record's name from UTF-8 to their locale, or refuse it. They take these as bytes.
            long_names.extend(extension(long_kind, &[value, &[0]].concat()));
        }
    }
    entry.real_xattrs().for_each(|xattr| add_xattr(&mut records, xattr));
    header.set_cksum();
    Ok(Some([&extension(EntryType::XHeader, &records)[..], &long_names, header.as_bytes()].concat()))
}

/// Announces a record that never comes. Readers take an archive that stops between two members for whole.
pub fn broken_end() -> Vec<u8> {
    extension(EntryType::XHeader, &[0])[..BLOCK_BYTES as usize].to_vec()
}

/// A member that describes the next one.
fn extension(kind: EntryType, body: &[u8]) -> Vec<u8> {
    let mut header = Header::new_ustar();
    header.set_entry_type(kind);
    header.set_size(body.len() as u64);
    header.set_cksum();
    let mut member = [header.as_bytes(), body].concat();
    member.resize(member.len().next_multiple_of(BLOCK_BYTES as usize), 0);
    member
}

/// A record is `LENGTH KEY=VALUE\n`, and its length counts its own digits. The library's takes only UTF-8 keys.
fn add_record(records: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    let rest = [b" ", key, b"=", value, b"\n"].concat();
    let digits = |number: usize| number.to_string().len();
    let len = rest.len() + digits(rest.len() + digits(rest.len()));
    records.extend(len.to_string().bytes().chain(rest));
}

fn add_xattr(records: &mut Vec<u8>, Xattr { name, value }: &Xattr) {
    let mut key = b"SCHILY.xattr.".to_vec();
    for (at, byte) in name.iter().enumerate() {
        // GNU tar's way to keep a name's `=` from ending the key. bsdtar doesn't undo it, so it is used sparingly.
        match name[at..] {
            [b'=', ..] => key.extend(b"%3D"),
            [b'%', b'3', b'D', ..] | [b'%', b'2', b'5', ..] => key.extend(b"%25"),
            _ => key.push(*byte),
        }
    }
    add_record(records, &key, value);
    // bsdtar reads an ACL only in this form, and `tar --acls` removes one that lacks it.
    if let Some(which @ (b"access" | b"default")) = name.strip_prefix(b"system.posix_acl_")
        && let Some(text) = acl_text(value)
    {
        add_record(records, &[b"SCHILY.acl.", which].concat(), text.as_bytes());
    }
}

/// The kernel's form of an ACL as `setfacl` takes it, with users and groups by number.
fn acl_text(stored: &[u8]) -> Option<String> {
    let rule = |rule: cairn_format::acl::Rule| {
        let right = |bit: u16, letter| if rule.rights & bit == 0 { '-' } else { letter };
        let id = rule.id.map(|id| id.to_string()).unwrap_or_default();
        format!("{}:{id}:{}{}{}", rule.class, right(4, 'r'), right(2, 'w'), right(1, 'x'))
    };
    Some(cairn_format::acl::rules(stored)?.into_iter().map(rule).collect::<Vec<_>>().join(","))
}

#[test]
fn a_records_length_counts_itself() {
    for len in 0..1100 {
        let mut record = Vec::new();
        add_record(&mut record, b"k", &vec![b'v'; len]);
        assert!(record.starts_with(format!("{} k=", record.len()).as_bytes()), "{len}");
    }
}
