//! Making a tree that lacks the paths, and owes nothing to their chunks.

use cairn_client::ChunkReader;
use cairn_core::{ChunkId, Error, Result, error};
use cairn_format::{
    chunk::{Chunk, ChunkRef, Sharing},
    keys::HostKeys,
    tree::{Content, DirectoryBuilder, Entry, Extent, FileBuilder, Kind, Layer, Region, Span},
};
use cairn_snapshot::read::SnapshotPath;
use rustc_hash::FxHashMap;

use crate::{
    layers,
    output::Output,
    scan::Scan,
    survey::{Chunks, Survey},
};

/// Each has a patch and up to four bases, so this bounds the memory.
const REGIONS_AT_ONCE: usize = 32;

/// A tree's new top, and why it may still hold some of the data, if it may.
type Rewritten = (ChunkRef, Option<Error>);

pub struct Rewriter<'a> {
    reader: &'a ChunkReader,
    keys: HostKeys,
    /// What the last tree was to lack.
    paths: Vec<SnapshotPath>,
    survey: &'a Survey,
    /// Its matches are the erased folders' listings, and the nodes with a patch or a layer that rests on an erased chunk.
    scan: Scan,
    /// By the old top. A folder on the way to one of the paths also has its own path here.
    done: FxHashMap<(ChunkId, Option<SnapshotPath>), Rewritten>,
    /// See [`layers::flatten`].
    pub shown: Chunks,
}

/// A folder whose entries are being copied.
struct OpenFolder {
    old: ChunkRef,
    /// Set if it leads to one of the paths.
    path: Option<SnapshotPath>,
    /// The next one is last.
    ahead: Vec<Entry>,
    kept: Vec<Entry>,
    has_changed: bool,
    doubt: Option<Error>,
}

fn rests_on(erased: &Chunks, region: &Region) -> bool {
    region.patch.iter().flat_map(|patch| &patch.bases).any(|base| erased.contains(&base.id.prefix()))
}

impl<'a> Rewriter<'a> {
    pub async fn new(
        reader: &'a ChunkReader,
        keys: HostKeys,
        survey: &'a Survey,
        roots: Vec<ChunkRef>,
    ) -> Result<Self> {
        let mut scan = Scan::new(reader, keys, false);
        let Survey { erased, listings, .. } = survey;
        if !erased.is_empty() || !listings.is_empty() {
            let matches = |node: &Chunk| {
                Ok(listings.contains(&node.id())
                    || Layer::is(node)
                        && node.children.iter().any(|child| erased.contains(&child.id.prefix()))
                    || Region::beside_patches(node)?.iter().any(|it| rests_on(erased, it)))
            };
            scan.visit(roots, matches).await?;
        }
        Ok(Self {
            reader,
            keys,
            paths: Vec::new(),
            survey,
            scan,
            done: FxHashMap::default(),
            shown: Chunks::default(),
        })
    }

    /// A tree may be deeper than the stack.
    pub async fn root(
        &mut self,
        root: ChunkRef,
        paths: &[SnapshotPath],
        output: &mut Output<'_>,
    ) -> Result<Rewritten> {
        if self.paths != paths {
            self.paths = paths.to_vec();
            self.done.retain(|(_, on_the_way), _| on_the_way.is_none());
        }
        let mut open = Vec::from_iter(self.enter(root, Some(SnapshotPath::root())).await?);
        while let Some(folder) = open.last_mut() {
            let Some(mut entry) = folder.ahead.pop() else {
                self.leave(open.pop().expect("a folder is open"), output).await?;
                continue;
            };
            let path = folder.path.as_ref().map(|above| above.join(&entry.name));
            let path = path.filter(|path| self.paths.iter().any(|erased| path.contains(erased)));
            let has_match = entry.chunk().is_some_and(|top| self.scan.of(top).has_match);
            let (kind, doubt) = match entry.kind {
                Kind::Directory(top) if has_match || path.is_some() => {
                    if let Some(below) = self.enter(top, path.clone()).await? {
                        folder.ahead.push(entry);
                        open.push(below);
                        continue;
                    }
                    let (new, doubt) = self.done[&(top.id, path)].clone();
                    // The host may still have what is erased, so the stamp no longer vouches for the listing.
                    entry.stamp = entry.stamp.filter(|_| new == top);
                    (Kind::Directory(new), doubt)
                }
                Kind::File(Content::Extent(Extent { len, chunk: Some(top) })) if has_match => {
                    let (new, doubt) = self.file(top, len, output).await?;
                    (Kind::File(Content::Extent(Extent { len, chunk: Some(new) })), doubt)
                }
                _ => (entry.kind.clone(), entry.chunk().and_then(|top| self.unreadable_below(top))),
            };
            let doubt = doubt.or_else(|| self.same_as_erased(&open, &entry));
            let folder = open.last_mut().expect("a folder is open");
            folder.has_changed |= kind != entry.kind;
            folder.doubt = folder.doubt.take().or(doubt);
            folder.kept.push(Entry { kind, ..entry });
        }
        Ok(self.done[&(root.id, Some(SnapshotPath::root()))].clone())
    }

    /// A record may lack a second view. The folder may also have been renamed or handed over, so the admin must judge.
    fn same_as_erased(&self, open: &[OpenFolder], entry: &Entry) -> Option<Error> {
        entry.chunk().filter(|top| self.survey.listings.contains(&top.id))?;
        let way = open.split_last()?.1.iter().filter_map(|folder| folder.ahead.last()).chain([entry]);
        let path = way.fold(SnapshotPath::root(), |above, entry| above.join(&entry.name));
        Some(error!(
            Invalid,
            "{path} lists just what an erased folder did; if it is that folder, add it with --path"
        ))
    }

    /// A patch that rests on erased data may lie below a node that can't be read now.
    fn unreadable_below(&self, top: ChunkRef) -> Option<Error> {
        self.scan.of(top).has_unreadable.then(|| self.scan.trouble.clone())?
    }

    /// `None` if the folder's outcome is known.
    async fn enter(&mut self, old: ChunkRef, path: Option<SnapshotPath>) -> Result<Option<OpenFolder>> {
        if self.done.contains_key(&(old.id, path.clone())) {
            return Ok(None);
        }
        let listing = match self.scan.list(old).await? {
            Ok(listing) => listing,
            Err(cause) => {
                self.done.insert((old.id, path), (old, Some(cause)));
                return Ok(None);
            }
        };
        let is_erased =
            |entry: &Entry| path.as_ref().is_some_and(|path| self.paths.contains(&path.join(&entry.name)));
        // A new listing has no amendments, and so drops what only their bases had.
        let has_changed = listing.entries.iter().chain(&listing.in_bases).any(is_erased);
        let ahead = listing.entries.into_iter().rev().filter(|entry| !is_erased(entry)).collect();
        Ok(Some(OpenFolder { old, path, ahead, kept: Vec::new(), has_changed, doubt: None }))
    }

    async fn leave(&mut self, folder: OpenFolder, output: &mut Output<'_>) -> Result<()> {
        let mut new = folder.old;
        if folder.has_changed {
            let (mut builder, mut nodes) = (DirectoryBuilder::default(), Vec::new());
            folder.kept.into_iter().for_each(|entry| builder.push(&self.keys, entry, &mut nodes));
            new = builder.finish(&self.keys, &mut nodes);
            output.store(nodes).await?;
        }
        self.done.insert((folder.old.id, folder.path), (new, folder.doubt));
        Ok(())
    }

    /// Gives the same bytes. The tree of a file has only a few levels.
    async fn file(&mut self, old: ChunkRef, len: u64, output: &mut Output<'_>) -> Result<Rewritten> {
        if let Some(known) = self.done.get(&(old.id, None)) {
            return Ok(known.clone());
        }
        let rewritten = match self.reader.read_one(&self.keys, old).await {
            Ok(node) if Layer::is(&node) => self.section(&node, len, output).await?,
            Ok(node) if Span::is_list(&node) => match Span::parts(&node, len) {
                Ok(spans) => self.sections(old, spans, output).await?,
                Err(cause) => (old, Some(cause)),
            },
            node => match node.and_then(|node| Extent { len, chunk: Some(old) }.parts(&node)) {
                Ok(regions) => self.regions(regions, output).await?,
                Err(cause) => (old, Some(cause)),
            },
        };
        Ok(self.done.entry((old.id, None)).or_insert(rewritten).clone())
    }

    /// The same for a node in which nothing may have to change.
    async fn part(&mut self, node: ChunkRef, len: u64, output: &mut Output<'_>) -> Result<Rewritten> {
        match self.scan.of(node).has_match {
            true => Box::pin(self.file(node, len, output)).await,
            false => Ok((node, self.unreadable_below(node))),
        }
    }

    async fn section(&mut self, top: &Chunk, len: u64, output: &mut Output<'_>) -> Result<Rewritten> {
        match layers::flatten(self.reader, &self.keys, (top, len), &self.survey.erased, &mut self.shown)
            .await?
        {
            Ok(chunks) => {
                let new = chunks.last().unwrap_or(top).reference;
                output.store(chunks).await.map(|()| (new, None))
            }
            Err(cause) => Ok((top.reference, Some(cause))),
        }
    }

    /// The tree keeps its shape, so that the disk's next backup can build on it.
    async fn sections(
        &mut self,
        old: ChunkRef,
        mut spans: Vec<Span>,
        output: &mut Output<'_>,
    ) -> Result<Rewritten> {
        let (mut doubt, mut nodes) = (None, Vec::new());
        for Span { extent, .. } in &mut spans {
            let Some(below) = extent.node() else { continue };
            let (new, own_doubt) = self.part(below, extent.len, output).await?;
            (extent.chunk, doubt) = (Some(new), doubt.or(own_doubt));
        }
        let new = Span::join(&self.keys, spans, &mut nodes).extent.chunk.unwrap_or(old);
        if new != old {
            output.store(nodes).await?;
        }
        Ok((new, doubt))
    }

    async fn regions(&mut self, mut regions: Vec<Region>, output: &mut Output<'_>) -> Result<Rewritten> {
        let mut doubt = None;
        for region in &mut regions {
            let Some(below) = region.node() else { continue };
            let (new, own_doubt) = self.part(below, region.len, output).await?;
            (region.chunk, doubt) = (Some(new), doubt.or(own_doubt));
        }
        let mut patches =
            Vec::from_iter(regions.iter_mut().filter(|region| rests_on(&self.survey.erased, region)));
        for some in patches.chunks_mut(REGIONS_AT_ONCE) {
            doubt = self.store_whole(some, output).await?.or(doubt);
        }
        let (mut builder, mut nodes) = (FileBuilder::default(), Vec::new());
        regions.into_iter().for_each(|region| builder.push(&self.keys, region, &mut nodes));
        let new = builder
            .finish(&self.keys, &mut nodes)
            .and_then(|all| all.chunk)
            .expect("a node lists more than a hole");
        output.store(nodes).await?;
        Ok((new, doubt))
    }

    /// A region that can't be read stays a patch, since its chunks may come back. The reason is then returned.
    async fn store_whole(
        &self,
        regions: &mut [&mut Region],
        output: &mut Output<'_>,
    ) -> Result<Option<Error>> {
        let wanted = Vec::from_iter(regions.iter().flat_map(|region| region.chunks()));
        let mut read = self.reader.read(&self.keys, &wanted).await?.into_iter();
        let (mut chunks, mut doubt) = (Vec::new(), None);
        for region in regions {
            match region.bytes(&self.keys, &mut read) {
                Ok(content) => {
                    // No other host may test guesses at a file that was closed.
                    let shared = Some(Sharing::Fleet.name(&self.keys, &content)).filter(|shared| {
                        Some(shared.id) == region.content_id()
                            && !region.chunk.is_some_and(|it| it.is_private())
                    });
                    let reference = shared.unwrap_or_else(|| Sharing::Private.name(&self.keys, &content));
                    **region = Extent { len: region.len, chunk: Some(reference) }.into();
                    chunks.push(Chunk { reference, children: Vec::new(), content });
                }
                Err(cause) => doubt = Some(cause),
            }
        }
        output.store(chunks).await?;
        Ok(doubt)
    }
}
