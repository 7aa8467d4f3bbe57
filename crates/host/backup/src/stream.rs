//! Saves a stream, such as a command's output, as a snapshot of one file.

use std::{
    io::{self, Read},
    os::unix::ffi::OsStrExt,
    path::Path,
    time::SystemTime,
};

use cairn_core::{Context, Result};
use cairn_format::{
    chunk::ChunkRef,
    tree::{Content, DirectoryBuilder, Entry, Extent, Kind, Time},
};
use rustix::process::{getegid, geteuid};

use super::{
    outbox::Outbox,
    pass::Pass,
    patches::FilePatches,
    privacy::PRIVATE_BYTES,
    section::{self, Section},
    walk::{OldListing, OldTrees},
};

/// Returns the listing of `/`, below which the absolute `path` holds what `stream` gave.
pub fn save(pass: &Pass, path: &Path, stream: &mut dyn Read) -> Result<ChunkRef> {
    let names: Vec<&[u8]> = path.iter().skip(1).map(OsStrExt::as_bytes).collect();
    let mut outbox = Outbox::new(pass);
    let content = read_to_end(pass, &mut outbox, old_file(pass, &names), stream, false)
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
        builder.push(&pass.keys, entry, &mut nodes);
        kind = Kind::Directory(*root.insert(builder.finish(&pass.keys, &mut nodes)));
        outbox.push_nodes(nodes, |_| false);
    }
    drop(outbox);
    pass.count(1, 0);
    pass.verdict()?;
    Ok(root.expect("the path names a file"))
}

fn old_file(pass: &Pass, names: &[&[u8]]) -> Option<Extent> {
    let mut kind = Kind::Directory(pass.parent?.root);
    for name in names {
        let Kind::Directory(listing) = kind else { return None };
        // The parent of a stream has one name in each folder. It may well have had another date in it.
        let (trees, mut old) = (OldTrees::new(pass), OldListing::new(Some(listing)));
        let first = old.pop(&trees)?;
        kind = match old.peek(&trees) {
            Some(_) if first.name != *name => old.take(&trees, name)?.kind,
            _ => first.kind,
        };
    }
    kind.extent()
}

/// Saves content whose length isn't known beforehand. If that is short, it is private.
pub fn read_to_end<'a>(
    pass: &'a Pass<'a>,
    outbox: &mut Outbox<'a>,
    old: Option<Extent>,
    stream: &mut dyn Read,
    zeros_are_holes: bool,
) -> io::Result<Content> {
    let mut start = Vec::new();
    let sharing = pass.sharing(stream.take(PRIVATE_BYTES + 1).read_to_end(&mut start)? as u64, || false);
    // A terminal would wait for more if it were read again after its end.
    let rest = stream.take(if start.len() as u64 > PRIVATE_BYTES { u64::MAX } else { 0 });
    let stream = &mut start.chain(rest);
    let section_bytes = pass.chunker.section_bytes();
    let (mut sections, mut buffer) = (Vec::new(), Vec::new());
    let patches = FilePatches::new(pass, old, sharing);
    for offset in (0..).step_by(section_bytes as usize) {
        let mut section = Section::new(pass, Some(outbox), old, &(offset..offset + section_bytes), sharing)
            .with_patches(patches.as_ref());
        section.zeros_are_holes = zeros_are_holes;
        section.add_data(stream.take(section_bytes), &mut buffer)?;
        let len = section.offset - offset;
        sections.extend(section.finish());
        pass.count(0, len);
        if len < section_bytes {
            break;
        }
    }
    let content = section::join(pass, outbox, sections).into();
    patches.inspect(|patches| patches.finish(pass, &content));
    Ok(content)
}
