//! A snapshot's files as one stream: a single file's bytes, or a tar archive.

use std::{
    io::{self, Read, Write},
    mem,
    sync::Arc,
};

use bytes::Bytes;
use cairn_client::Wants;
use cairn_core::{ChunkId, Context, Result};
use cairn_env::Task;
use cairn_format::{
    chunk::ChunkRef,
    tree::{Content, Entry, Kind, Region},
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::{
    BATCH_BYTES, Depth, FirstNames, Identity, Role, Scope, SnapshotPath, Step, Tree, Walk, places_for_batch,
    tar,
};

/// How many usual batches are being decoded or written at once.
const BATCHES_AT_ONCE: usize = 9;
/// Ends a batch of empty files and holes.
const BATCH_PARTS: usize = 4096;

/// Writes the bytes of `file`, an entry of `folder`. It stops at the first damage.
pub async fn write_file(tree: &Tree, folder: SnapshotPath, file: Entry, out: &mut impl Write) -> Result<()> {
    let mut output = Output { out, owed_bytes: 0 };
    pour_file(tree, folder, file, |part| output.write(part)).await
}

/// The same, but it passes over holes. `take` gets the other bytes in order, with their offsets.
pub async fn read_file(
    tree: &Tree,
    folder: SnapshotPath,
    file: Entry,
    mut take: impl FnMut(u64, &[u8]) -> io::Result<()>,
) -> Result<()> {
    let mut offset = 0;
    let advance = |part| {
        offset += match part {
            Part::Head(inline, _) => take(offset, &inline).map(|()| inline.len() as u64)?,
            Part::Bytes(bytes) => take(offset, &bytes).map(|()| bytes.len() as u64)?,
            Part::Zeros(len) => len,
            Part::Unread(..) => unreachable!("a batch is read before it is written"),
        };
        Ok(())
    };
    pour_file(tree, folder, file, advance).await
}

async fn pour_file(
    tree: &Tree,
    folder: SnapshotPath,
    file: Entry,
    take: impl FnMut(Part) -> io::Result<()>,
) -> Result<()> {
    let bare = |_: &SnapshotPath, _: &Entry| Ok(Frame { head: Vec::new(), has_content: true, padding: 0 });
    pour(tree, Walk::from_entry(tree, folder, file, Depth::Content), Scope::new(&[], &[]), bare, take).await
}

/// Writes an archive of the `chosen` paths, with holes as zeros. Its members are named from `top`, which lies above them.
/// It stops at the first damage, and then always in the midst of a
/// member, so that the reader fails too.
///
/// It has no members for the folders above those or above what was `backed_up`. Unpacked in place, those would
/// replace symlinks and change the folders that are there.
pub async fn write_tar(
    tree: &Tree,
    backed_up: &[SnapshotPath],
    chosen: &[SnapshotPath],
    top: &SnapshotPath,
    out: &mut impl Write,
) -> Result<()> {
    let (mut first_names, depth) = (FirstNames::default(), top.components().count());
    let frame = move |path: &SnapshotPath, entry: &Entry| {
        let mut name = SnapshotPath::root();
        path.components().skip(depth).for_each(|part| name.push(part));
        let path = &name;
        let first_name = first_names.earlier(Identity::all_of(entry), || Arc::new(path.clone()));
        let has_content = first_name.is_none() && matches!(entry.kind, Kind::File(_));
        let padding = if has_content { entry.size().wrapping_neg() % tar::BLOCK_BYTES } else { 0 };
        let head = tar::head(path, entry, first_name.as_deref())?.unwrap_or_default();
        Ok(Frame { head, has_content, padding })
    };
    let scope = Scope::new(backed_up, chosen);
    let mut output = Output { out, owed_bytes: 0 };
    let poured = async {
        pour(tree, Walk::selected(tree, chosen, Depth::Content).await?, scope, frame, |part| {
            output.write(part)
        })
        .await
    };
    match poured.await {
        Ok(()) => Ok(write_zeros(2 * tar::BLOCK_BYTES, output.out)?),
        Err(error) => {
            if output.owed_bytes == 0 {
                write_broken_tar(output.out);
            }
            Err(error)
        }
    }
}

/// Ends an archive so that its reader fails. The failure to report is the one that led here.
pub fn write_broken_tar(out: &mut impl Write) {
    let _ = out.write_all(&tar::broken_end());
}

struct Output<'a, W> {
    out: &'a mut W,
    /// What the last head announced and hasn't been written.
    owed_bytes: u64,
}

impl<W: Write> Output<'_, W> {
    fn write(&mut self, part: Part) -> io::Result<()> {
        let written_bytes = match part {
            Part::Head(head, owed_bytes) => {
                self.owed_bytes = owed_bytes;
                return self.out.write_all(&head);
            }
            Part::Bytes(bytes) => self.out.write_all(&bytes).map(|()| bytes.len() as u64)?,
            Part::Zeros(len) => write_zeros(len, self.out).map(|()| len)?,
            Part::Unread(..) => unreachable!("a batch is read before it is written"),
        };
        self.owed_bytes = self.owed_bytes.saturating_sub(written_bytes);
        Ok(())
    }
}

/// What surrounds an entry's content in the stream.
struct Frame {
    head: Vec<u8>,
    has_content: bool,
    padding: u64,
}

enum Part {
    /// An entry's head with any inline content, and the count of its bytes that follow.
    Head(Vec<u8>, u64),
    Bytes(Bytes),
    Zeros(u64),
    Unread(Region, Arc<SnapshotPath>),
}

struct Batch(Vec<Part>);

impl Batch {
    fn unread(&self) -> impl Iterator<Item = &Region> {
        self.0.iter().filter_map(|part| if let Part::Unread(piece, _) = part { Some(piece) } else { None })
    }

    fn references(&self) -> impl Iterator<Item = ChunkRef> {
        self.unread().flat_map(Region::chunks)
    }
}

impl Wants for Batch {
    fn chunks(&self) -> Vec<ChunkId> {
        self.references().map(|chunk| chunk.id).collect()
    }

    fn memory_bytes(&self) -> usize {
        let heads = self.0.iter().map(|part| if let Part::Head(head, _) = part { head.len() } else { 0 });
        self.0.capacity() * size_of::<Part>() + heads.sum::<usize>()
    }
}

async fn pour(
    tree: &Tree,
    walk: Walk,
    scope: Scope,
    frame: impl FnMut(&SnapshotPath, &Entry) -> io::Result<Frame> + Send + 'static,
    mut take: impl FnMut(Part) -> io::Result<()>,
) -> Result<()> {
    let (send, mut planned) = mpsc::channel(1);
    let planning = tree.env.spawn(plan_batches(walk, scope, frame, send));
    let fetched = tree.reader.read_ahead(stream::poll_fn(move |cx| planned.poll_recv(cx)).map(Ok));
    let (send, mut batches) = mpsc::channel(BATCHES_AT_ONCE);
    let starting = tree.env.spawn(start_batches(tree.clone(), fetched, send));
    while let Some((batch, _room)) = batches.recv().await {
        batch.await?.into_iter().try_for_each(&mut take)?;
    }
    starting.await?;
    planning.await
}

type Decoding = Task<Result<Vec<Part>>>;

async fn start_batches(
    tree: Tree,
    mut fetched: BoxStream<'static, Result<(Batch, Vec<Result<Bytes>>)>>,
    batches: mpsc::Sender<(Decoding, OwnedSemaphorePermit)>,
) -> Result<()> {
    let places = Arc::new(Semaphore::new(BATCHES_AT_ONCE));
    while let Some((batch, stored)) = fetched.try_next().await?
        && let Ok(turn) = batches.reserve().await
    {
        let (env, tree) = (tree.env.clone(), tree.clone());
        let room =
            places.clone().acquire_many_owned(places_for_batch(batch.unread().map(|piece| piece.len).sum()));
        let room = room.await.expect("it is never closed");
        turn.send((env.blocking(move || decode(&tree, batch, stored)), room));
    }
    Ok(())
}

async fn plan_batches(
    mut walk: Walk,
    mut scope: Scope,
    mut frame: impl FnMut(&SnapshotPath, &Entry) -> io::Result<Frame>,
    batches: mpsc::Sender<Batch>,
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
        let is_above = match &step {
            Some(Step::Entry(Entry { name, kind: Kind::Directory(_), .. })) => {
                scope.enter(name) == Role::Above
            }
            _ => false,
        };
        match (step, &file) {
            _ if is_above => {}
            (Some(Step::Leave), _) => scope.leave(),
            (Some(Step::Entry(entry)), _) => {
                let path = walk.folder().join(&entry.name);
                let Frame { mut head, has_content, padding: after } = frame(&path, &entry)?;
                if let (Kind::File(Content::Inline(content)), true) = (&entry.kind, has_content) {
                    head.extend(content);
                }
                bytes += head.len() as u64;
                let content = entry.kind.extent().filter(|_| has_content);
                parts.push(Part::Head(head, content.map_or(0, |content| content.len).saturating_add(after)));
                (file, padding) = (has_content.then(|| Arc::new(path)), after);
            }
            (Some(Step::Piece(Region { len, chunk: None, .. })), Some(_)) => parts.push(Part::Zeros(len)),
            (Some(Step::Piece(piece)), Some(path)) => {
                bytes += piece.len;
                parts.push(Part::Unread(piece, path.clone()));
            }
            (Some(Step::LostPiece(_, error)), Some(path)) => return Err(error).context(|| path),
            (Some(Step::LostEntries(error)), _) => return Err(error).context(|| walk.folder()),
            _ => {}
        }
        if bytes >= BATCH_BYTES || parts.len() >= BATCH_PARTS || is_last {
            bytes = 0;
            if batches.send(Batch(mem::take(&mut parts))).await.is_err() || is_last {
                return Ok(());
            }
        }
    }
}

fn decode(tree: &Tree, batch: Batch, stored: Vec<Result<Bytes>>) -> Result<Vec<Part>> {
    let (references, mut parts) = (batch.references().collect::<Vec<_>>(), batch.0);
    let mut chunks = references.into_iter().zip(stored).map(|(chunk, stored)| tree.open(chunk, &stored?));
    for part in &mut parts {
        if let Part::Unread(piece, path) = part {
            *part = Part::Bytes(piece.bytes(&tree.keys, &mut chunks).context(|| path)?);
        }
    }
    Ok(parts)
}

fn write_zeros(len: u64, out: &mut impl Write) -> io::Result<()> {
    io::copy(&mut io::repeat(0).take(len), out).map(drop)
}
