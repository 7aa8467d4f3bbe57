//! `cairn dump`

use std::{
    io::{self, BufWriter, IsTerminal, Write},
    os::fd::AsFd,
};

use cairn_api::dump::{Dump, Request};
use cairn_core::{Context as _, ErrorKind, Result, ensure};
use cairn_snapshot::read::{SnapshotPath, Thin, write_broken_tar};
use rustix::{
    fs::{FileType, SeekFrom, fstat},
    io::Errno,
};

use crate::{
    context::Context,
    exit::Exit,
    output::{self, Stdout},
    snapshot_choice::{Whose, path_parser},
};

const FILE_BUFFER_BYTES: usize = 256 << 10;
/// It gathers headers and small files. Most chunks are longer, and pass it without being copied.
const STREAM_BUFFER_BYTES: usize = 32 << 10;

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// A file, or a folder
    #[arg(value_parser = path_parser())]
    path: SnapshotPath,
    /// Write to a disk without reading the snapshot first. Damage then leaves the disk half overwritten
    #[arg(long)]
    despite_damage: bool,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(Args { snapshot, path, despite_damage, whose }: Args, context: &Context) -> Result<Exit> {
    ensure!(!context.json(), Invalid, "dump writes a file's own bytes; leave out --json");
    let dump =
        Dump::open(context, &Request { which: whose.which(snapshot), path }).await.inspect_err(|error| {
            // The path may be a folder's, and bsdtar takes no bytes for a whole archive.
            let is_pipe = fstat(io::stdout()).is_ok_and(|out| FileType::from_raw_mode(out.st_mode).is_fifo());
            if is_pipe && error.is(ErrorKind::Corrupt) {
                write_broken_tar(&mut Stdout);
            }
        })?;
    let (written, lacking) = tokio::join!(write(&dump, despite_damage), dump.lacking_logs());
    dump.close().await;
    let logs = written.and(lacking)?;
    for log in &logs {
        output::note(&format!(
            "this SQLite database may lack rows or be corrupt without {log}; dump that too, or use `cairn restore --path`"
        ));
    }
    Ok(Exit::complete_if(logs.is_empty()))
}

/// Fails if the output is a disk, and the dump would stop halfway or leave it with flawed content.
async fn spare_disk(dump: &Dump, despite_damage: bool) -> Result<()> {
    let out = io::stdout();
    if !FileType::from_raw_mode(fstat(&out).map_err(io::Error::from)?.st_mode).is_block_device() {
        return Ok(());
    }
    let seek = |to| rustix::fs::seek(&out, to).map_err(io::Error::from);
    let start = seek(SeekFrom::Current(0))?;
    let room = seek(SeekFrom::End(0))?.saturating_sub(start);
    seek(SeekFrom::Start(start))?;
    let size = dump.file_size().unwrap_or(0);
    ensure!(
        size <= room,
        Invalid,
        "nothing was written, as the disk has room for {room} of the {size} bytes; use a larger one"
    );
    if !despite_damage {
        let verified = dump.verify().await;
        verified.context(
            || "nothing was written to the disk; choose another snapshot, or add --despite-damage",
        )?;
    }
    Ok(())
}

async fn write(dump: &Dump, despite_damage: bool) -> Result<()> {
    let (path, stdout) = (dump.path(), io::stdout());
    ensure!(
        dump.file_size().is_some() || !stdout.is_terminal(),
        Invalid,
        "{path} is a folder; send its archive to a file or a pipe"
    );
    spare_disk(dump, despite_damage).await?;
    let mut out: BufWriter<Box<dyn Write>> = match Thin::over(stdout.as_fd()) {
        Some(thin) => BufWriter::with_capacity(FILE_BUFFER_BYTES, Box::new(thin)),
        None => BufWriter::with_capacity(STREAM_BUFFER_BYTES, Box::new(Stdout)),
    };
    cairn_sys::widen_pipe(stdout.as_fd());
    dump.write_to(&mut out).await?;
    out.flush()?;
    match rustix::fs::fsync(io::stdout()) {
        // A pipe, socket or terminal has nothing to sync.
        Ok(()) | Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
        Err(errno) => Err(io::Error::from(errno)).context(|| "what was written didn't reach the disk"),
    }
}
