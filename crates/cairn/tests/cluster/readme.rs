//! The README's commands, run as written.

use std::fs;

use anyhow::Result;
use cairn_lab::{fleet::write, harness::Process, manifest::Manifest};

use crate::{
    manual::{Page, shell},
    text,
};

/// Where the binary under test stands in for one that Cargo would build.
const CARGO_RUN: &str = "cargo run --release --bin cairn --";

#[test]
fn the_readmes_commands_work() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    // Not everyone may read all of /etc, and it may change.
    let source = scratch.path().join("etc");
    write(&source.join("hosts"), b"127.0.0.1 localhost\n")?;

    let readme = Page::read("README.md").replace(CARGO_RUN, "cairn");
    let script = readme.replace(" /etc", &format!(" {}", text(&source))).script();
    // Cargo has built the program already, and is running the tests.
    let script = format!("cargo() {{ :; }}\n{script}");
    let finished = Process::run(shell(&script, scratch.path()).env("TMPDIR", scratch.path()))?.ok()?;

    assert!(finished.stdout.contains("Every restore equals the original."), "{finished:?}");
    let left: Vec<_> = fs::read_dir(&scratch)?.flatten().map(|entry| entry.file_name()).collect();
    assert!(!left.iter().any(|name| name.as_encoded_bytes().starts_with(b"cairn-demo")), "{left:?}");
    let restored = scratch.path().join("restored").join(source.strip_prefix("/")?);
    Manifest::of(&source)?.expect_same(&Manifest::of(&restored)?)
}
