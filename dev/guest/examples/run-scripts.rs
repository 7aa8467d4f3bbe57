//! Runs scripts in a guest that has Cairn, with a restart after each but the last. `dev/open-bugs` uses it.
//!
//! Usage: `run-scripts CAIRN FOLDER SCRIPT...`. The guest has two empty disks, and finds the folder's files in `/share`.

use std::{
    env,
    process::{Command, ExitCode},
};

use anyhow::{Context, Result, bail};
use cairn_guest::Host;
use cairn_lab::harness::Process;

fn main() -> Result<ExitCode> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [cairn, folder, earlier @ .., last] = &arguments[..] else {
        bail!("usage: run-scripts CAIRN FOLDER SCRIPT...")
    };
    let host = Host::boot(cairn, 2)?.context("there is no guest")?;
    Process::run(Command::new("cp").arg("-rT").arg(folder).arg(host.share()))?.ok()?;
    for script in earlier {
        host.sh(script)?;
        host.restart()?;
    }
    let ended = host.run(last)?;
    print!("{}", ended.stdout);
    eprint!("{}", ended.stderr);
    Ok(ExitCode::from(ended.code as u8))
}
