//! The README's commands, run as written.

use std::{fs, path::Path, process::Command};

use anyhow::Result;
use cairn_lab::{fleet::write, harness::Process, manifest::Manifest};

/// Where the binary under test stands in for one that Cargo would build.
const CARGO_RUN: &str = "cargo run --release --bin cairn --";

#[test]
fn the_readmes_commands_work() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    // Not everyone may read all of /etc, and it may change.
    let source = scratch.path().join("etc");
    write(&source.join("hosts"), b"127.0.0.1 localhost\n")?;

    let mut script = String::from("set -eu\ntrap 'kill $(jobs -p); wait' EXIT\n");
    let blocks =
        include_str!("../../../../README.md").split("```").filter_map(|part| part.strip_prefix("sh\n"));
    for line in blocks.flat_map(str::lines) {
        let line = line.split(" #").next().unwrap_or(line).trim().replace(CARGO_RUN, "cairn");
        let line = line.replace(" /etc", &format!(" {}", source.display()));
        if let Some(server) = line.strip_suffix('&') {
            script += &format!(
                "{server} >server.out &\nuntil grep -qs ^ready server.out; do kill -0 $!; sleep 0.1; done\n"
            );
        } else if !line.starts_with("cargo ") {
            script += &format!("{line}\n");
        }
    }
    let binaries = Path::new(env!("CARGO_BIN_EXE_cairn")).with_file_name("");
    let mut shell = Command::new("bash");
    shell.args(["-c", &script]).current_dir(&scratch).env_remove("CAIRN_CONFIG");
    shell.env("PATH", format!("{}:{}", binaries.display(), std::env::var("PATH")?));
    shell.env("CAIRN_CACHE_DIR", scratch.path().join("cache")).env("TMPDIR", scratch.path());
    let finished = Process::run(&mut shell)?.ok()?;

    assert!(finished.stdout.contains("Every restore equals the original."), "{finished:?}");
    let left: Vec<_> = fs::read_dir(&scratch)?.flatten().map(|entry| entry.file_name()).collect();
    assert!(!left.iter().any(|name| name.as_encoded_bytes().starts_with(b"cairn-demo")), "{left:?}");
    let restored = scratch.path().join("restored").join(source.strip_prefix("/")?);
    Manifest::of(&source)?.expect_same(&Manifest::of(&restored)?)
}
