//! A snapshot's files as one stream: a single file's bytes, or a tar archive.

use std::{
    collections::{HashMap, hash_map},
    io::{self, Read, Write},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use cairn_core::{Context, Result};
use cairn_env::Task;
use tar::{EntryType, Header};
use tokio::sync::mpsc;

use super::{Depth, Identity, SnapshotPath, Step, Tree, Walk, bytes_of};
use crate::tree::{Content, Entry, Extent, Kind, Special};

/// The content that is read in one go, and how many such batches are read ahead of the output.
const BATCH_BYTES: u64 = 2 << 20;
const BATCHES_AHEAD: usize = 16;
const TAR_BLOCK_BYTES: u64 = 512;
/// The longest name that a tar header holds.
const TAR_NAME_BYTES: usize = 100;

/// Writes the bytes of `file`, an entry of `folder`. It stops at the first damage.
pub async fn write_file(tree: &Tree, folder: SnapshotPath, file: Entry, out: &mut impl Write) -> Result<()> {
    let bare = |_: &SnapshotPath, _: &Entry| Ok(Frame { head: Vec::new(), has_content: true, padding: 0 });
    pour(tree, Walk::from_entry(tree, folder, file, Depth::Content), bare, out).await
}

/// Writes a POSIX archive that unpacks as a restore of `path` would. Holes become zeros, and sockets, which tar
/// has no form for, are left out. It stops at the first damage.
pub async fn write_tar(tree: &Tree, path: SnapshotPath, out: &mut impl Write) -> Result<()> {
    let mut first_names = HashMap::new();
    let frame = move |path: &SnapshotPath, entry: &Entry| {
        let first_name = match Identity::of(entry).map(|identity| first_names.entry(identity)) {
            Some(hash_map::Entry::Occupied(known)) => Some(known.into_mut()),
            Some(hash_map::Entry::Vacant(place)) => {
                place.insert(path.clone());
                None
            }
            None => None,
        };
        tar_frame(path, entry, first_name.as_deref())
    };
    pour(tree, Walk::selected(tree, &[path], Depth::Content).await?, frame, out).await?;
    Ok(write_zeros(2 * TAR_BLOCK_BYTES, out)?)
}

/// What surrounds an entry's content in the stream.
#[derive(Default)]
struct Frame {
    head: Vec<u8>,
    has_content: bool,
    padding: u64,
}

fn tar_frame(path: &SnapshotPath, entry: &Entry, first_name: Option<&SnapshotPath>) -> io::Result<Frame> {
    let mut header = Header::new_ustar();
    let (mut size, mut link) = (0, &[][..]);
    let mut device = |kind, major, minor| {
        header.set_device_major(major).and(header.set_device_minor(minor)).map(|()| kind)
    };
    let kind = match (&entry.kind, first_name) {
        (Kind::Special(Special::Socket), _) => return Ok(Frame::default()),
        (_, Some(first_name)) => {
            link = first_name.relative();
            EntryType::Link
        }
        (Kind::File(content), _) => {
            size = content.size();
            EntryType::Regular
        }
        (Kind::Symlink(target), _) => {
            link = target;
            EntryType::Symlink
        }
        (Kind::Directory(_), _) => EntryType::Directory,
        (Kind::Special(Special::Fifo), _) => EntryType::Fifo,
        (&Kind::Special(Special::CharacterDevice { major, minor }), _) => {
            device(EntryType::Char, major, minor)?
        }
        (&Kind::Special(Special::BlockDevice { major, minor }), _) => device(EntryType::Block, major, minor)?,
    };
    header.set_entry_type(kind);
    header.set_size(size);
    header.set_mode(entry.permissions.into());
    header.set_uid(entry.uid.into());
    header.set_gid(entry.gid.into());
    header.set_mtime(entry.mtime.seconds.try_into().unwrap_or(0));

    let nanoseconds = i128::from(entry.mtime.seconds) * 1_000_000_000 + i128::from(entry.mtime.nanoseconds);
    let (sign, span) = (if nanoseconds < 0 { "-" } else { "" }, nanoseconds.abs());
    let mtime = format!("{sign}{}.{:09}", span / 1_000_000_000, span % 1_000_000_000);
    let mut extensions = vec![("mtime".to_owned(), mtime.as_bytes())];
    let fields = header.as_old_mut();
    for (key, value, field) in
        [("path", path.relative(), &mut fields.name), ("linkpath", link, &mut fields.linkname)]
    {
        let kept = value.len().min(TAR_NAME_BYTES);
        field[..kept].copy_from_slice(&value[..kept]);
        extensions.extend((kept < value.len()).then(|| (key.to_owned(), value)));
    }
    for xattr in &entry.xattrs {
        // GNU tar's way to keep a name's `=` from ending the key.
        let name = String::from_utf8_lossy(&xattr.name).replace('%', "%25").replace('=', "%3D");
        extensions.push((format!("SCHILY.xattr.{name}"), &xattr.value));
    }
    header.set_cksum();

    let mut builder = tar::Builder::new(Vec::new());
    builder.append_pax_extensions(extensions.iter().map(|(key, value)| (key.as_str(), *value)))?;
    let head = [&builder.get_ref()[..], header.as_bytes()].concat();
    Ok(Frame {
        head,
        has_content: kind == EntryType::Regular,
        padding: size.wrapping_neg() % TAR_BLOCK_BYTES,
    })
}

enum Part {
    Bytes(Bytes),
    Zeros(u64),
    Unread(Extent, Arc<SnapshotPath>),
}

async fn pour(
    tree: &Tree,
    walk: Walk,
    frame: impl FnMut(&SnapshotPath, &Entry) -> io::Result<Frame> + Send + 'static,
    out: &mut impl Write,
) -> Result<()> {
    let (send, mut batches) = mpsc::channel(BATCHES_AHEAD);
    let starting = tree.env.spawn(start_batches(tree.clone(), walk, frame, send));
    while let Some(batch) = batches.recv().await {
        for part in batch.await? {
            match part {
                Part::Bytes(bytes) => out.write_all(&bytes)?,
                Part::Zeros(len) => write_zeros(len, out)?,
                Part::Unread(..) => unreachable!("a batch is read before it is written"),
            }
        }
    }
    starting.await
}

async fn start_batches(
    tree: Tree,
    mut walk: Walk,
    mut frame: impl FnMut(&SnapshotPath, &Entry) -> io::Result<Frame>,
    batches: mpsc::Sender<Task<Result<Vec<Part>>>>,
) -> Result<()> {
    let (mut parts, mut bytes) = (Vec::new(), 0);
    // The file whose pieces are wanted, and the padding that follows the last of them.
    let (mut file, mut padding) = (None, 0);
    loop {
        let step = walk.next().await?;
        if matches!(step, None | Some(Step::Entry(_))) {
            parts.push(Part::Zeros(mem::take(&mut padding)));
        }
        let is_last = step.is_none();
        match (step, &file) {
            (Some(Step::Entry(entry)), _) => {
                let path = walk.folder().join(&entry.name);
                let Frame { mut head, has_content, padding: after } = frame(&path, &entry)?;
                if let (Kind::File(Content::Inline(content)), true) = (&entry.kind, has_content) {
                    head.extend(content);
                }
                bytes += head.len() as u64;
                parts.push(Part::Bytes(head.into()));
                (file, padding) = (has_content.then(|| Arc::new(path)), after);
            }
            (Some(Step::Piece(Extent { len, chunk: None })), Some(_)) => parts.push(Part::Zeros(len)),
            (Some(Step::Piece(piece)), Some(path)) => {
                bytes += piece.len;
                parts.push(Part::Unread(piece, path.clone()));
            }
            (Some(Step::LostPiece(_, error)), Some(path)) => return Err(error).context(|| path),
            (Some(Step::LostEntries(error)), _) => return Err(error).context(|| walk.folder()),
            _ => {}
        }
        if bytes >= BATCH_BYTES || is_last {
            bytes = 0;
            let batch = tree.env.spawn(read_parts(tree.clone(), mem::take(&mut parts)));
            if batches.send(batch).await.is_err() || is_last {
                return Ok(());
            }
        }
    }
}

async fn read_parts(tree: Tree, mut parts: Vec<Part>) -> Result<Vec<Part>> {
    let unread = |part: &Part| if let Part::Unread(piece, _) = part { piece.chunk } else { None };
    let chunks = tree.read(&parts.iter().filter_map(unread).collect::<Vec<_>>()).await?;
    for (part, chunk) in parts.iter_mut().filter(|part| unread(part).is_some()).zip(chunks) {
        if let Part::Unread(piece, path) = part {
            *part = Part::Bytes(bytes_of(piece, chunk).context(|| path)?);
        }
    }
    Ok(parts)
}

fn write_zeros(len: u64, out: &mut impl Write) -> io::Result<()> {
    io::copy(&mut io::repeat(0).take(len), out).map(drop)
}
