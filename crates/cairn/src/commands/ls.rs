//! `cairn ls`

use std::io::{BufWriter, Write};

use cairn_api::ls::{FileType, Listed, Listing, Request};
use cairn_core::Result;
use cairn_snapshot::read::SnapshotPath;
use jiff::tz::TimeZone;

use crate::{
    context::Context,
    exit::Exit,
    output::{self, Stdout},
    snapshot_choice::{Whose, path_parser},
};

#[derive(clap::Args)]
pub struct Args {
    /// An id, the start of one, or `latest`
    snapshot: String,
    /// A file or folder [default: everything in the snapshot]
    #[arg(value_parser = path_parser())]
    path: Option<SnapshotPath>,
    /// Also list what lies in the folder's folders
    #[arg(short, long)]
    recursive: bool,
    /// Show modes, owners, sizes and times
    #[arg(short, long)]
    long: bool,
    #[command(flatten)]
    whose: Whose,
}

pub async fn run(Args { snapshot, path, recursive, long, whose }: Args, context: &Context) -> Result<Exit> {
    let mut listing =
        Listing::open(context, &Request { which: whose.which(snapshot), path, recursive }).await?;
    let printed = print(&mut listing, context.json(), long).await;
    let exit = if listing.is_complete() { Exit::Complete } else { Exit::Failed };
    listing.close().await;
    printed.map(|()| exit)
}

async fn print(listing: &mut Listing, json: bool, long: bool) -> Result<()> {
    let (mut out, zone) = (BufWriter::with_capacity(64 << 10, Stdout), TimeZone::system());
    let mut separator = "";
    out.write_all(if json { b"[" } else { b"" })?;
    while let Some(entry) = listing.next().await? {
        if json {
            let listed = serde_json::to_string(&entry).expect("this has only string keys");
            write!(out, "{}{listed}", std::mem::replace(&mut separator, ","))?;
        } else if long {
            writeln!(out, "{}", long_line(&entry, &zone))?;
        } else {
            writeln!(out, "{}", entry.path)?;
        }
    }
    out.write_all(if json { b"]\n" } else { b"" })?;
    Ok(out.flush()?)
}

fn long_line(
    Listed { path, r#type, size, mode, uid, gid, mtime, target }: &Listed,
    zone: &TimeZone,
) -> String {
    let letter = match r#type {
        FileType::File => '-',
        FileType::Directory => 'd',
        FileType::Symlink => 'l',
        FileType::Fifo => 'p',
        FileType::Socket => 's',
        FileType::CharacterDevice => 'c',
        FileType::BlockDevice => 'b',
    };
    let time = zone.to_datetime(*mtime).strftime("%Y-%m-%d %H:%M:%S");
    let target = target.as_ref().map(|target| format!(" -> {}", output::escape(target))).unwrap_or_default();
    format!("{letter}{} {uid:>5} {gid:>5} {size:>12} {time} {path}{target}", permission_letters(*mode))
}

fn permission_letters(permissions: u16) -> String {
    let has = |bit: u16| usize::from(permissions >> bit & 1);
    let class = |(low, special, letters): (u16, u16, [char; 4])| {
        [['-', 'r'][has(low + 2)], ['-', 'w'][has(low + 1)], letters[has(low) + 2 * has(special)]]
    };
    let (set_id, sticky) = (['-', 'x', 'S', 's'], ['-', 'x', 'T', 't']);
    [(6, 11, set_id), (3, 10, set_id), (0, 9, sticky)].into_iter().flat_map(class).collect()
}

#[test]
fn permissions_read_as_in_ls() {
    assert_eq!([0o644, 0o4751, 0o3776].map(permission_letters), ["rw-r--r--", "rwsr-x--x", "rwxrwsrwT"]);
}
