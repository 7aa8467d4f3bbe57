//! Which file a new credential may be written over: none that has somebody else's keys.

use std::{
    fs,
    io::{self, Read},
    path::Path,
};

use cairn_core::{Context, Result, ensure, escape_path};

use crate::Credential;

/// Only comments and the list of nodes come before the settings that say whose a file is.
const HOLDER_WITHIN_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum Holder<'a> {
    Host(&'a str),
    Operator(&'a str),
}

/// Call it before writing the credential of `holder` to `file`.
pub fn check_may_replace(file: &Path, holder: Holder) -> Result<()> {
    let (name, mut start) = (escape_path(file), Vec::new());
    let mut read = || -> io::Result<()> {
        if fs::metadata(file)?.is_file() {
            fs::File::open(file)?.take(HOLDER_WITHIN_BYTES).read_to_end(&mut start)?;
        }
        Ok(())
    };
    match read() {
        Err(cause) if matches!(cause.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {}
        read => read.context(|| format!("can't tell whether {name} is somebody's credential"))?,
    }
    // One that an edit has spoilt doesn't load, and still has its keys.
    let text = String::from_utf8_lossy(&start);
    let setting = |wanted| {
        let (_, value) =
            text.lines().filter_map(|line| line.split_once('=')).find(|(key, _)| key.trim() == wanted)?;
        Some(value.trim().trim_matches(['"', '\'']))
    };
    let is_admins = setting("admin").is_some()
        || !text.is_empty() && Credential::load(file).is_ok_and(|known| known.admin().is_ok());
    ensure!(!is_admins, Invalid, "{name} is an admin's credential; choose another file");
    let (its, whose) = match (setting("checksum"), setting("operator"), setting("name")) {
        (None, ..) if setting("private_key").is_none() => return Ok(()),
        (Some(_), Some(operator), _) => (Some(Holder::Operator(operator)), format!("operator {operator:?}")),
        (Some(_), None, Some(host)) => (Some(Holder::Host(host)), format!("host {host:?}")),
        (None, _, Some(node)) if setting("address").is_some() => (None, format!("node {node:?}")),
        _ => (None, "somebody".into()),
    };
    ensure!(
        its == Some(holder),
        Invalid,
        "{name} has the keys of {whose}; choose another file, or remove this one first"
    );
    Ok(())
}

#[test]
fn an_admins_credential_is_not_replaced_even_if_it_does_not_load() -> Result<()> {
    let (folder, text) = (tempfile::tempdir()?, Credential::generate(vec!["node:7440".parse()?]).render());
    let file = folder.path().join("out.toml");
    let check = || check_may_replace(&file, Holder::Host("admin"));
    check()?;
    for admins in
        [text.clone(), text.replace("node:7440", "node"), text.replace("version = 1", "version = 2")]
    {
        fs::write(&file, admins)?;
        assert!(check().is_err());
    }
    fs::write(&file, "name = \"admin\"")?;
    check()
}
