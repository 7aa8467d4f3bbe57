//! Ages one generated host, and writes a listing of it after each night: `listings web|mail FOLDER MEGABYTES`.

use std::{fmt::Write, fs, os::unix::fs::MetadataExt, path::Path};

use anyhow::Result;
use cairn_lab::fleet::{Role, servers};

/// Each folder's line is followed by those of its entries, in order, and then by an empty one.
fn list(folder: &Path, out: &mut String) -> Result<()> {
    let mut paths: Vec<_> = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<_>>()?;
    paths.sort();
    for path in paths {
        let (stat, name) = (path.metadata()?, path.file_name().unwrap_or_default().display());
        let hash = if stat.is_dir() { "-".into() } else { blake3::hash(&fs::read(&path)?).to_string() };
        let times =
            [stat.mtime(), stat.mtime_nsec(), stat.ctime(), stat.ctime_nsec()].map(|time| time.to_string());
        writeln!(out, "{name} {hash} {} {} {}", stat.len(), stat.ino(), times.join(" "))?;
        if stat.is_dir() {
            list(&path, out)?;
        }
    }
    Ok(writeln!(out)?)
}

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let (role, root) = (if args[1] == "web" { Role::Web } else { Role::Mail }, Path::new(&args[2]));
    let server = servers(root, 1, role, 1, args[3].parse::<usize>()? * 1_000_000).remove(0);
    for night in 0..=28 {
        server.advance(night)?;
        let mut listing = String::new();
        list(&server.host.path, &mut listing)?;
        fs::write(root.join(format!("night{night}")), listing)?;
    }
    Ok(())
}
