use std::{
    io::{self, BufWriter, IsTerminal, Write},
    os::fd::AsFd,
};

use cairn_core::{Context as _, ErrorKind, Result, ensure, error};
use cairn_format::tree::{Entry, Kind};
use cairn_restore::read::{Pinned, SnapshotPath, Thin, write_broken_tar, write_file, write_tar};
use rustix::{
    fs::{FileType, fstat},
    io::Errno,
};

use crate::{
    context::Context,
    exit::Exit,
    output::Stdout,
    snapshot_choice::{Purpose, Whose, path_parser},
};

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// A file, or a folder
    #[arg(value_parser = path_parser())]
    path: SnapshotPath,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(args: Args, context: &Context) -> Result<Exit> {
    ensure!(!context.json(), Invalid, "dump writes a file's own bytes; leave out --json");
    let mut has_begun = false;
    let purpose = Purpose::Browse(std::slice::from_ref(&args.path));
    let find_and_dump = async |pinned: &Pinned| {
        let path = args.path.behind(&pinned.links()).unwrap_or_else(|| args.path.clone());
        let entry = pinned.tree.resolve(&path).await?.pop();
        has_begun = true;
        dump(pinned, &path, entry).await
    };
    let dumped = args.whose.read(context, &args.snapshot, purpose, find_and_dump).await;
    // The path may be a folder's, and bsdtar takes no bytes for a whole archive.
    let is_pipe = fstat(io::stdout()).is_ok_and(|out| FileType::from_raw_mode(out.st_mode).is_fifo());
    if is_pipe && !has_begun && dumped.as_ref().is_err_and(|error| error.is(ErrorKind::Corrupt)) {
        write_broken_tar(&mut Stdout);
    }
    dumped.map(|()| Exit::Complete)
}

async fn dump(pinned: &Pinned, path: &SnapshotPath, entry: Option<Entry>) -> Result<()> {
    let (tree, stdout) = (&pinned.tree, io::stdout());
    let out: Box<dyn Write> = match Thin::over(stdout.as_fd()) {
        Some(thin) => Box::new(thin),
        None => Box::new(Stdout),
    };
    let mut out = BufWriter::with_capacity(256 << 10, out);
    match entry {
        Some(file @ Entry { kind: Kind::File(_), .. }) => {
            write_file(tree, path.parent(), file, &mut out).await?
        }
        None | Some(Entry { kind: Kind::Directory(_), .. }) => {
            ensure!(
                !io::stdout().is_terminal(),
                Invalid,
                "{path} is a folder; send its archive to a file or a pipe"
            );
            write_tar(tree, &pinned.covered_paths().await?, path.clone(), &mut out).await?;
        }
        Some(_) => {
            return Err(error!(Invalid, "{path} is neither a file nor a folder; see `cairn ls --long`"));
        }
    }
    out.flush()?;
    match rustix::fs::fsync(io::stdout()) {
        // A pipe, socket or terminal has nothing to sync.
        Ok(()) | Err(Errno::INVAL | Errno::NOTSUP) => Ok(()),
        Err(errno) => Err(io::Error::from(errno)).context(|| "what was written didn't reach the disk"),
    }
}
