//! `cairn note-mounts`, which is retired. The manual of 0.3.0 had hosts run it early in every boot, and that mustn't fail.

use crate::exit::Exit;

#[derive(clap::Subcommand)]
pub enum Args {
    Boot,
    Shutdown,
}

pub fn run() -> Exit {
    eprintln!(
        "warning: `cairn note-mounts` does nothing now, since a note can't prove that a restart was clean; \
         remove the unit that runs it"
    );
    Exit::Complete
}
