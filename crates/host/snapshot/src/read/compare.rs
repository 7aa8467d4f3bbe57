//! Whether two files hold the same bytes. Their lists of chunks can differ all the same: in their holes, their cuts,
//! their patches, or in whether the chunks are private.

use bytes::{Buf, Bytes};
use cairn_core::Result;
use cairn_format::tree::{Content, Region};

use super::Tree;

enum Stretch {
    Unread(Region),
    Read(Bytes),
}

/// What is left of one file.
struct Rest<'a> {
    tree: &'a Tree,
    /// The next is last.
    stretches: Vec<Stretch>,
    /// A run of zeros is one chunk, over and over.
    last_read: Option<(Region, Bytes)>,
}

/// It reads only where the lists differ, and stops at the first byte that does.
pub async fn has_same_bytes(trees: [&Tree; 2], files: [&Content; 2]) -> Result<bool> {
    use Stretch::{Read, Unread};
    if files[0].size() != files[1].size() {
        return Ok(false);
    }
    let [mut old, mut new] = [0, 1].map(|side| Rest::new(trees[side], files[side]));
    while let (Some(a), Some(b)) = (old.stretches.last(), new.stretches.last()) {
        let node_len = |stretch: &Stretch| {
            if let Unread(extent) = stretch { extent.node().map(|_| extent.len) } else { None }
        };
        let len = a.len().min(b.len());
        let is_same = match (a, b) {
            (Unread(a), Unread(b)) if a == b => true,
            // The longer node may well hold the other.
            _ if node_len(a).or(node_len(b)).is_some() => {
                if node_len(a) >= node_len(b) { &mut old } else { &mut new }.open().await?;
                continue;
            }
            // Shared chunks are named by their content alone.
            (Unread(a @ Region { chunk: Some(x), .. }), Unread(b @ Region { chunk: Some(y), .. }))
                if a.len == b.len
                    && !x.is_private()
                    && !y.is_private()
                    && a.overlay.is_none()
                    && b.overlay.is_none() =>
            {
                a.content_id() == b.content_id()
            }
            (Unread(Region { chunk: Some(_), .. }), _) => {
                old.open().await?;
                continue;
            }
            (_, Unread(Region { chunk: Some(_), .. })) => {
                new.open().await?;
                continue;
            }
            (Unread(_), Unread(_)) => true,
            (Read(a), Read(b)) => a[..len as usize] == b[..len as usize],
            (Read(bytes), Unread(_)) | (Unread(_), Read(bytes)) => {
                bytes[..len as usize].iter().all(|&byte| byte == 0)
            }
        };
        if !is_same {
            return Ok(false);
        }
        old.skip(len);
        new.skip(len);
    }
    Ok(true)
}

impl Stretch {
    fn len(&self) -> u64 {
        match self {
            Self::Unread(extent) => extent.len,
            Self::Read(bytes) => bytes.len() as u64,
        }
    }
}

impl<'a> Rest<'a> {
    fn new(tree: &'a Tree, file: &Content) -> Self {
        let whole = match file {
            Content::Inline(bytes) => Stretch::Read(bytes.clone().into()),
            Content::Extent(extent) => Stretch::Unread((*extent).into()),
        };
        Self { tree, stretches: vec![whole], last_read: None }
    }

    /// Replaces the next stretch, which is a chunk, by its parts or its bytes.
    async fn open(&mut self) -> Result<()> {
        let Some(Stretch::Unread(region)) = self.stretches.pop() else {
            unreachable!("only a chunk is opened")
        };
        if let Some(node) = region.node() {
            let node = self.tree.reader.read_one(&self.tree.keys, node).await?;
            self.stretches.extend(region.parts(&node)?.into_iter().rev().map(Stretch::Unread));
            return Ok(());
        }
        let bytes = match self.last_read.take() {
            Some((last, bytes)) if last == region => bytes,
            _ => {
                let wanted: Vec<_> = region.chunks().collect();
                region.bytes(&self.tree.keys, &mut self.tree.read(&wanted).await?.into_iter())?
            }
        };
        self.last_read = Some((region, bytes.clone()));
        self.stretches.push(Stretch::Read(bytes));
        Ok(())
    }

    /// Passes over all of the next stretch, or over the start of a hole or of bytes that were read.
    fn skip(&mut self, len: u64) {
        match self.stretches.last_mut() {
            Some(Stretch::Unread(hole)) if hole.len > len => hole.len -= len,
            Some(Stretch::Read(bytes)) if bytes.len() as u64 > len => bytes.advance(len as usize),
            _ => drop(self.stretches.pop()),
        }
    }
}
