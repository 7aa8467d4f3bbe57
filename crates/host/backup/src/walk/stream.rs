//! Saves a stream, such as a command's output, as a snapshot of one file.

use std::{io::Read, os::unix::ffi::OsStrExt, path::Path, time::SystemTime};

use cairn_core::{Context, Result};
use cairn_format::{
    chunk::ChunkRef,
    tree::{DirectoryBuilder, Entry, Extent, Kind, Time},
};
use rustix::process::{getegid, geteuid};

use super::old::{OldListing, OldTrees};
use crate::stages::Stages;

/// Returns the listing of `/`, below which the absolute `path` holds what `stream` gave.
pub fn save_stream(stages: &Stages, path: &Path, stream: &mut (dyn Read + Send)) -> Result<ChunkRef> {
    let names: Vec<&[u8]> = path.iter().skip(1).map(OsStrExt::as_bytes).collect();
    let mut outbox = stages.outboxes.open();
    let content = stages
        .reader
        .read_stream(&mut outbox, old_file(stages, &names), stream, false)
        .context(|| "no snapshot was saved")?;
    let mut kind = Kind::File(content);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let mut root = None;
    for name in names.into_iter().rev() {
        let entry = Entry {
            name: name.to_vec(),
            // Dumps tend to hold secrets.
            permissions: if root.is_none() { 0o600 } else { 0o755 },
            kind,
            uid: geteuid().as_raw(),
            gid: getegid().as_raw(),
            mtime: Time { seconds: now.as_secs() as i64, nanoseconds: now.subsec_nanos() },
            xattrs: Vec::new(),
            hard_link: None,
            stamp: None,
        };
        let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
        builder.push(&stages.keys, entry, &mut nodes);
        kind = Kind::Directory(*root.insert(builder.finish(&stages.keys, &mut nodes)));
        outbox.push_nodes(nodes, |_| false);
    }
    drop(outbox);
    stages.report.count(1, 0);
    stages.report.verdict()?;
    Ok(root.expect("the path names a file"))
}

fn old_file(stages: &Stages, names: &[&[u8]]) -> Option<Extent> {
    let mut kind = Kind::Directory(stages.parent.parent?.root);
    for name in names {
        let Kind::Directory(listing) = kind else { return None };
        // The parent of a stream has one name in each folder. It may well have had another date in it.
        let (trees, mut old) = (OldTrees::new(stages), OldListing::new(Some(listing)));
        let first = old.pop(&trees)?;
        kind = match old.peek(&trees) {
            Some(_) if first.name != *name => old.take(&trees, name)?.kind,
            _ => first.kind,
        };
    }
    kind.extent()
}
