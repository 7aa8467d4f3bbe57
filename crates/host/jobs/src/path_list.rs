//! Reads a list of paths or names, as `find` prints it or as a person writes it.

use std::{
    ffi::{OsStr, OsString},
    os::unix::ffi::{OsStrExt, OsStringExt},
    path::Path,
};

use cairn_core::{Context, Result, ensure};

/// `-` is standard input. Also says whether its entries are exact, as those that end with a zero byte are.
pub fn read(file: &Path) -> Result<(Vec<OsString>, bool)> {
    let bytes = std::fs::read(if file == "-" { "/dev/stdin".as_ref() } else { file });
    let bytes = bytes.context(|| format!("can't read {file:?}"))?;
    Ok((parse(&bytes).context(|| format!("{file:?}"))?, bytes.contains(&0)))
}

/// Entries that end with a zero byte are taken exactly. Otherwise there is one on each line.
pub fn parse(bytes: &[u8]) -> Result<Vec<OsString>> {
    let is_utf16 = bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff");
    ensure!(!is_utf16, Invalid, "it is in UTF-16; save it as UTF-8");
    let entries: Vec<_> = match bytes.contains(&0) {
        true => bytes.split(|&byte| byte == 0).collect(),
        false => bytes.split(|&byte| byte == b'\n').flat_map(entries_on).collect(),
    };
    Ok(entries
        .into_iter()
        .filter(|entry| !entry.is_empty())
        .map(|entry| OsString::from_vec(entry.into()))
        .collect())
}

/// Spaces around an entry, and a line that begins with `#`, are a person's, unless a file has just that name.
fn entries_on(line: &[u8]) -> Vec<&[u8]> {
    let entries = line.split(|&byte| byte == b'\r');
    let entries = entries.map(|entry| entry.strip_prefix("\u{feff}".as_bytes()).unwrap_or(entry));
    let exists = |name: &[u8]| Path::new(OsStr::from_bytes(name)).symlink_metadata().is_ok();
    if line.contains(&b'\r') && exists(line) {
        return vec![line];
    }
    let exact_or_tidy = |entry| match <[u8]>::trim_ascii(entry) {
        trimmed if trimmed == entry && !entry.starts_with(b"#") || exists(entry) => Some(entry),
        trimmed => (!trimmed.starts_with(b"#")).then_some(trimmed),
    };
    entries.filter_map(exact_or_tidy).collect()
}

#[test]
fn a_name_that_only_looks_untidy_is_kept() {
    let folder = tempfile::tempdir().unwrap();
    let names = ["notes", "notes ", "Icon\r"].map(|name| folder.path().join(name).into_os_string());
    names.iter().for_each(|name| std::fs::write(name, "").unwrap());
    assert_eq!(parse(names.join("\n".as_ref()).as_bytes()).unwrap(), names);
}

#[test]
fn lines_are_tidied_and_zero_ended_entries_are_exact() {
    assert_eq!(parse("\u{feff}/a b \r\n\r\n# no\n /c".as_bytes()).unwrap(), ["/a b", "/c"]);
    assert_eq!(parse(b"#a\n \0/b\0").unwrap(), ["#a\n ", "/b"]);
    assert!(parse(b"\xff\xfe/\0a\0").is_err());
}
