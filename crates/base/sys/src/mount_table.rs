//! Reads the kernel's table of mounts. That touches none of them, so it asks no server.

use std::{ffi::OsString, fs, os::unix::ffi::OsStringExt, path::PathBuf};

/// A line of proc_pid_mountinfo(5).
#[derive(Debug, PartialEq)]
pub struct MountInfo {
    pub id: u64,
    /// The id of the mount that it lies on. The first mount of a namespace lies on itself.
    pub parent: u64,
    /// That of the whole file system. On Btrfs, files show their subvolume's number instead.
    pub device: u64,
    /// The folder of the file system that it shows.
    pub root: PathBuf,
    pub point: PathBuf,
    /// Other mounts of the same file system may still be writable.
    pub is_read_only: bool,
    /// It shows other owners than the file system has.
    pub maps_ids: bool,
    pub kind: String,
    pub source: Vec<u8>,
    /// Those of the file system. They are still escaped, so that they can be split at commas.
    pub options: Vec<u8>,
}

/// The mounts that this thread can see, the oldest first. There are none where `/proc` isn't mounted.
pub fn read() -> Vec<MountInfo> {
    parse(&fs::read("/proc/thread-self/mountinfo").unwrap_or_default())
}

/// Passes over lines that it can't understand.
pub fn parse(text: &[u8]) -> Vec<MountInfo> {
    text.split(|&byte| byte == b'\n').filter_map(parse_line).collect()
}

fn parse_line(line: &[u8]) -> Option<MountInfo> {
    let path = |field| PathBuf::from(OsString::from_vec(unescape(field)));
    let mut fields = line.split(|&byte| byte == b' ');
    let mut text = || str::from_utf8(fields.next()?).ok();
    let (id, parent, (major, minor)) =
        (text()?.parse().ok()?, text()?.parse().ok()?, text()?.split_once(':')?);
    let device = rustix::fs::makedev(major.parse().ok()?, minor.parse().ok()?);
    let (root, point) = (path(fields.next()?), path(fields.next()?));
    let own = fields.next()?;
    let (is_read_only, maps_ids) =
        (own.starts_with(b"ro"), own.split(|&byte| byte == b',').any(|it| it == b"idmapped"));
    let kind = String::from_utf8_lossy(fields.by_ref().skip_while(|field| field != b"-").nth(1)?).into();
    let (source, options) = (unescape(fields.next()?), fields.next()?.into());
    Some(MountInfo { id, parent, device, root, point, is_read_only, maps_ids, kind, source, options })
}

/// The kernel writes a space, a tab, a newline and a backslash in octal, as in `\040`.
pub fn unescape(mut text: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    while let [first, rest @ ..] = text {
        let octal = rest.get(..3).filter(|_| *first == b'\\');
        let escaped = octal.and_then(|digits| u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok());
        bytes.push(escaped.unwrap_or(*first));
        text = &rest[if escaped.is_some() { 3 } else { 0 }..];
    }
    bytes
}

#[test]
fn a_line_is_read_with_its_escapes_and_whatever_optional_fields_it_has() {
    let text = b"nonsense\n30 21 8:17 /sub /mnt/a\\040b\\011\\134\xff rw,idmapped shared:5 master:1 - xfs /dev/my\\040disk ro,a=\\054\n";
    let expected = MountInfo {
        id: 30,
        parent: 21,
        device: rustix::fs::makedev(8, 17),
        root: "/sub".into(),
        point: OsString::from_vec(b"/mnt/a b\t\\\xff".into()).into(),
        is_read_only: false,
        maps_ids: true,
        kind: "xfs".into(),
        source: b"/dev/my disk".into(),
        options: b"ro,a=\\054".into(),
    };
    assert_eq!(parse(text), [expected]);
}
