//! Trees of small files, in the shapes that cost most for each file.

use std::{fs, path::Path, process::Command};

use anyhow::Result;
use cairn_lab::{
    fleet::{Content, write},
    harness::Process,
};
use fastrand::Rng;

fn write_text(path: &Path, rng: &mut Rng) -> Result<()> {
    let len = rng.usize(200..4000);
    write(path, &Content::Text.bytes(rng, len))
}

pub fn deep(top: &Path) -> Result<()> {
    let mut rng = Rng::new();
    for chain in 0..60 {
        let mut folder = top.join(chain.to_string());
        for _ in 0..80 {
            folder.push("below");
            ["a", "b"].iter().try_for_each(|name| write_text(&folder.join(name), &mut rng))?;
        }
    }
    Ok(())
}

pub fn flat(top: &Path) -> Result<()> {
    let mut rng = Rng::new();
    (0..40_000).try_for_each(|number| write_text(&top.join(format!("{number}.eml")), &mut rng))
}

/// Also writes the path of each file to `list`.
pub fn listed(top: &Path, list: &Path) -> Result<()> {
    let (mut rng, mut lines) = (Rng::new(), String::new());
    for number in 0..20_000 {
        let path = top.join(format!("site-{}/htdocs/uploads/{}/{number}.html", number / 200, number / 4));
        write_text(&path, &mut rng)?;
        lines += &format!("{}\n", path.display());
    }
    Ok(fs::write(list, lines)?)
}

/// Copies of one database that has rows in its log.
pub fn databases(top: &Path) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let rows = "insert into notes select hex(randomblob(2000)) from generate_series(1, 5)";
    let mut sqlite = Command::new("sqlite3");
    sqlite.current_dir(&scratch).args(["live", "pragma journal_mode = wal", "create table notes (text)"]);
    sqlite.args([rows, "pragma wal_checkpoint(truncate)", rows, ".shell cp live db; cp live-wal db-wal"]);
    Process::run(&mut sqlite)?.ok()?;
    for suffix in ["", "-wal"] {
        let bytes = fs::read(scratch.path().join(format!("db{suffix}")))?;
        (0..3000).try_for_each(|n| write(&top.join(format!("{}/{n}.db{suffix}", n / 4)), &bytes))?;
    }
    Ok(())
}
