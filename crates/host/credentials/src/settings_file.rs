//! Reading and writing the TOML files that hold keys.

use std::{
    fmt, fs,
    io::{self, Read, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    str::FromStr,
    sync::Arc,
};

use cairn_core::{Context, Error, Result, ensure, error, escape_path};
use cairn_env::Endpoint;
use cairn_ledger::{ClusterMap, NodeState};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Enough for one folder's keys in 10,000 snapshots. It keeps a mistaken path from filling memory.
const MAX_FILE_BYTES: u64 = 32 << 20;
/// Keys are in hex or base64, and twice as long.
const SHORTEST_KEY_TEXT: usize = 32;

/// Errors name the line and never quote the file, which holds secrets.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let name = escape_path(path);
    let open = || -> io::Result<_> {
        let file = fs::File::open(path)?;
        Ok((file.metadata()?, io::read_to_string(file.take(MAX_FILE_BYTES))?))
    };
    let (metadata, text) = open().context(|| format!("can't read {name}"))?;
    let settings = toml::from_str(&text).map_err(|cause| {
        let before = cause.span().and_then(|span| text.get(..span.start)).filter(|before| !before.is_empty());
        let line = before.map(|before| format!(", line {}", before.matches('\n').count() + 1));
        // The library quotes a value of the wrong kind.
        let mut words = cause.message().split(|c: char| !c.is_ascii_alphanumeric() && !"+/".contains(c));
        let may_show_key = words.any(|word| word.len() >= SHORTEST_KEY_TEXT);
        let fallback =
            if may_show_key { "this setting is damaged, or in the wrong place" } else { cause.message() };
        let cause =
            mishap(&text, before.unwrap_or_default().matches('\n').count()).unwrap_or(fallback.into());
        error!(Invalid, "{name}{}: {cause}", line.unwrap_or_default())
    })?;
    if metadata.is_file() && metadata.permissions().mode() & 0o007 != 0 {
        tracing::warn!("{name} holds keys, but every user can reach it; run `chmod 600` on it");
    }
    Ok(settings)
}

/// What copying or saving has done to a file that can't be read, if it is plain to see. The parser stopped at `line`, which
/// counts from zero.
fn mishap(text: &str, line: usize) -> Option<String> {
    let is_blank = |line: &str| line.trim().is_empty() || line.trim_start().starts_with('#');
    if text.trim_start_matches('\u{feff}').lines().all(is_blank) {
        return Some("this file has no settings; copy it again from its original".into());
    }
    let is_unseen = |c: &char| !c.is_ascii() && (c.is_whitespace() || ('\u{200b}'..='\u{200d}').contains(c));
    let stopped_at = text.lines().nth(line).filter(|line| !is_blank(line) || line.trim().is_empty());
    if let Some(unseen) = stopped_at.and_then(|line| line.chars().find(is_unseen)) {
        let code = u32::from(unseen);
        return Some(format!(
            "this line has a non-breaking or invisible space (U+{code:04X}), as text from a web page may; replace it with a plain one"
        ));
    }
    // A bad value within a table may be reported at the table's heading.
    let mut rest =
        text.lines().skip(line).enumerate().take_while(|(at, line)| *at == 0 || !line.starts_with('['));
    let is_heading = stopped_at.is_some_and(|line| line.starts_with('['));
    let name = rest.find_map(|(at, line)| {
        let (name, value) = line.split_once('=').filter(|_| at == 0 || is_heading)?;
        let is_name =
            name.len() < SHORTEST_KEY_TEXT && name.trim().chars().all(|c| c.is_ascii_lowercase() || c == '_');
        (is_name && ["", "\"\"", "''"].contains(&value.trim())).then_some(name.trim())
    })?;
    Some(format!("`{name}` is empty; copy the file again from its original"))
}

pub fn render(notice: &str, settings: &impl Serialize) -> String {
    let notice: String = notice.lines().map(|line| format!("# {line}\n")).collect();
    format!("{notice}\n{}", toml::to_string_pretty(settings).expect("our settings are plain tables"))
}

/// Writes a file that only its owner can read, whole or not at all, and durably.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    write_private_with(path, |_| Ok(text))
}

/// The same, for a text that depends on the new file.
pub fn write_private_with<T: AsRef<str>>(
    path: &Path,
    text_for: impl FnOnce(&fs::File) -> io::Result<T>,
) -> Result<()> {
    let write = || -> io::Result<()> {
        let (mut draft, folder) = draft_for(path)?;
        let text = text_for(draft.as_file())?;
        if text.as_ref().len() as u64 > MAX_FILE_BYTES {
            return Err(io::Error::other("it would be too large to read"));
        }
        draft.write_all(text.as_ref().as_bytes())?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        fs::File::open(folder)?.sync_all()
    };
    write().context(|| format!("can't write {}", escape_path(path)))
}

/// Fails where [`write_private`] would, unless the disk fills, and changes nothing.
pub fn check_writable(path: &Path) -> Result<()> {
    draft_for(path).map(drop).context(|| format!("can't write {}", escape_path(path)))
}

/// With the folder that it lies in.
fn draft_for(path: &Path) -> io::Result<(tempfile::NamedTempFile, &Path)> {
    if fs::metadata(path).is_ok_and(|metadata| !metadata.is_file()) {
        return Err(io::Error::other("it is not a regular file"));
    }
    let folder = path.parent().filter(|parent| *parent != "").unwrap_or(".".as_ref());
    Ok((tempfile::NamedTempFile::new_in(folder)?, folder))
}

/// The `version = 1` line of a file.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct Version;

impl TryFrom<u32> for Version {
    type Error = Error;

    fn try_from(number: u32) -> Result<Self> {
        ensure!(
            number == 1,
            Invalid,
            "this file has version {number}, but this build reads 1; upgrade Cairn"
        );
        Ok(Self)
    }
}

impl From<Version> for u32 {
    fn from(_: Version) -> Self {
        1
    }
}

/// `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Address(pub Arc<str>);

impl Address {
    /// Whichever node of the cluster is there.
    pub fn endpoint(&self) -> Endpoint {
        Endpoint { address: self.0.clone(), node: None }
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let is_named =
            |(host, port): (&str, &str)| cairn_core::check_name(host).is_ok() && port.parse::<u16>().is_ok();
        ensure!(
            text.parse::<std::net::SocketAddr>().is_ok() || text.rsplit_once(':').is_some_and(is_named),
            Invalid,
            "{text:?} is not an address; write host:port, such as \"backup1.example.net:7440\""
        );
        Ok(Self(text.into()))
    }
}

impl TryFrom<String> for Address {
    type Error = Error;

    fn try_from(text: String) -> Result<Self> {
        text.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// How many nodes a file names. One that still exists is enough to find the rest.
pub const SEEDS: usize = 12;

/// The oldest nodes come first: they are the likeliest to lead, which saves a host a connection. Invited ones
/// count too, or a file that is made while the cluster forms would depend on the first node.
pub fn seeds(map: &ClusterMap) -> Vec<Address> {
    let invited = map.nodes.iter().filter(|node| node.state == NodeState::Invited);
    map.contacts()
        .into_iter()
        .chain(invited)
        .take(SEEDS)
        .map(|node| Address(node.spec.address.clone()))
        .collect()
}

pub fn check_seeds(seeds: &[Address]) -> Result<()> {
    ensure!(!seeds.is_empty(), Invalid, "`nodes` is empty; list the address of at least one node");
    Ok(())
}

#[test]
fn a_file_that_was_spoilt_in_copying_is_told_how() {
    #[derive(Debug, Deserialize)]
    struct Settings {
        #[serde(with = "hex", rename = "key")]
        _key: [u8; 2],
    }
    let file = tempfile::NamedTempFile::new().unwrap();
    for (text, cause) in [
        ("", "has no settings"),
        ("# A credential.\n\n", "has no settings"),
        ("# A credential.\nkey = \"\"", "line 2: `key` is empty"),
        ("# A credential.\nkey =\u{a0}\"abcd\"", "line 2: this line has a non-breaking"),
    ] {
        fs::write(&file, text).unwrap();
        let said = read::<Settings>(file.path()).unwrap_err().message;
        assert!(said.contains(cause), "{said}");
    }
}
