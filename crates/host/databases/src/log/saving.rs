//! One run of the job that saves a server's log.

use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Cursor, Read, Seek, SeekFrom},
    path::PathBuf,
    sync::Arc,
};

use cairn_backup::{Contents, Source};
use cairn_core::{Context, ErrorKind, Result, SnapshotId, Timestamp, ensure, error};
use cairn_units::local_time;
use cairn_walk::{Fed, Feed, Pass, Streams};
use parking_lot::Mutex;

use super::{Chain, FOLDER, INDEX, Index, News, Piece, tail_of};
use crate::{
    Kind, Server, Store,
    keeping::Bases,
    layout::{self, Position},
    mariadb,
    postgres::Slot,
    store::Opened,
    work,
};

/// Drops the slot of the job `bases` if it holds over `most_bytes` of WAL, or if its log is no longer saved. This needs no cluster.
pub fn free_slot(server: &Server, bases: &str, most_bytes: Option<u64>) -> Result<()> {
    if server.kind == Kind::Postgresql
        && Slot::open(server, bases)?.drop_if_behind(most_bytes)?
        && most_bytes.is_some()
    {
        tracing::warn!(
            "the WAL that awaits its backup has passed `max_unsaved`, and is given up; the log will have a gap"
        );
    }
    Ok(())
}

pub struct Log {
    server: Server,
    /// The job that saves the server's bases, and what it has noted.
    job: String,
    bases: Bases,
    index: Mutex<Index>,
}

impl Log {
    pub fn new(server: &Server, job: &str, bases: Bases) -> Arc<Self> {
        Arc::new(Self { server: server.clone(), job: job.into(), bases, index: Mutex::default() })
    }

    /// `parent` is the snapshot that the backup will follow. That is also returned if the new one won't hold all that it had.
    pub fn source(
        self: &Arc<Self>,
        store: &Store,
        parent: Option<SnapshotId>,
    ) -> Result<(Source, Vec<SnapshotId>)> {
        let parent = parent.map(|id| store.open(id)).transpose()?;
        *self.index.lock() = match parent.as_ref().map(Index::read) {
            Some(Err(cause)) if cause.is(ErrorKind::Corrupt) => {
                Index { gap: Some(format!("all that was saved of it is lost: {cause}")), ..Index::default() }
            }
            index => index.transpose()?.unwrap_or_default(),
        };
        let spared = parent.iter().map(Opened::id).filter(|_| self.index.lock().chains.is_empty()).collect();
        let feed = LogFeed { log: self.clone(), parent, looked: None, next: 0, is_done: false };
        Ok((Source::streams(FOLDER.as_ref(), Streams::Fed(Box::new(feed)))?.holding(self.clone()), spared))
    }

    /// Call it once the snapshot is committed. The server may then let go of what that holds.
    pub fn release(&self) -> Result<()> {
        match (self.server.kind, self.end()) {
            (Kind::Postgresql, Some(end)) => Slot::open(&self.server, &self.job)?.advance(&end),
            _ => Ok(()),
        }
    }

    /// Whether no base leads to the present.
    pub fn needs_base(&self) -> bool {
        self.bases.newest_began < self.index.lock().needs_base_after
    }

    fn end(&self) -> Option<Position> {
        self.index.lock().chains.last().map(|chain| chain.end.clone())
    }

    /// Adds what is new to the index, and takes out what no base needs any longer.
    fn look(&self) -> Result<Looked> {
        let mut index = self.index.lock();
        let (last, mut slot) = (index.chains.last(), None);
        let News { identity, gap, folder, ranges, end, heads, until, before } = match self.server.kind {
            Kind::Mariadb => mariadb::news_of_log(&self.server, last)?,
            Kind::Postgresql => slot.insert(Slot::open(&self.server, &self.job)?).news(last)?,
        };
        let gap = gap
            .or(last.filter(|last| last.identity != identity).map(|_| "the server's id has changed".into()));
        if last.is_none() || gap.is_some() {
            let cause = last
                .zip(gap)
                .map(|(last, gap)| format!("it breaks off at {}, as {gap}", local_time(last.until)));
            (index.needs_base_after, index.gap) = (before, cause.or(index.gap.take()));
            let start = ranges
                .first()
                .map_or(end.clone(), |(file, offset, _)| Position { file: file.clone(), offset: *offset });
            index.chains.push(Chain { began: before, start, ..Chain::default() });
        }
        let (first_new, tail) = (index.pieces_made, tail_of(&folder.join(&end.file), end.offset)?);
        index.pieces_made += ranges.len() as u64;
        let chain = index.chains.last_mut().expect("there is one by now");
        for (number, (file, from, to)) in (first_new..).zip(ranges) {
            chain.pieces.push(Piece { number, file, from, to, after: chain.until, before, is_lost: false });
        }
        chain.tail = tail.ok_or_else(|| error!(Io, "the log {} has gone while it was read", end.file))?;
        (chain.identity, chain.end, chain.until) = (identity, end, until.max(chain.until));
        chain.heads.extend(heads);
        index.version = layout::VERSION;
        index.trim(self.bases.oldest_needed);
        Ok(Looked { folder, first_new, slot })
    }
}

impl Index {
    fn trim(&mut self, oldest_needed: Timestamp) {
        let outdated =
            self.chains.iter().take(self.chains.len() - 1).take_while(|it| it.until < oldest_needed).count();
        self.chains.drain(..outdated);
        let chain = &mut self.chains[0];
        let outdated = chain.pieces.iter().take_while(|piece| piece.before < oldest_needed).count();
        if let Some(Piece { file, to, before, .. }) = chain.pieces.drain(..outdated).next_back() {
            (chain.start, chain.began) = (Position { file, offset: to }, before.max(chain.began));
        }
        let files =
            BTreeSet::from_iter(chain.pieces.iter().map(|piece| &piece.file).chain([&chain.end.file]));
        chain.heads.retain(|file, _| files.contains(file) || file.ends_with(".history"));
    }

    fn pieces(&mut self) -> impl Iterator<Item = &mut Piece> {
        self.chains.iter_mut().flat_map(|chain| &mut chain.pieces)
    }
}

impl Contents for Log {
    fn parts(&self) -> (PathBuf, Vec<(PathBuf, u64)>) {
        (FOLDER.into(), Vec::new())
    }

    fn flaws(&self) -> Vec<(PathBuf, String)> {
        let gap = self.index.lock().gap.clone();
        let gap = gap.filter(|_| self.needs_base());
        let flaw = |gap| {
            format!("the log has a gap, and no later time can be restored until a new base is saved: {gap}")
        };
        Vec::from_iter(gap.map(|gap| (PathBuf::from(FOLDER).join("gap"), flaw(gap))))
    }
}

struct Looked {
    folder: PathBuf,
    first_new: u64,
    slot: Option<Slot>,
}

struct LogFeed {
    log: Arc<Log>,
    parent: Option<Opened>,
    /// The server is asked only once the backup has its turn.
    looked: Option<(Looked, Vec<Piece>)>,
    next: usize,
    is_done: bool,
}

impl Feed for LogFeed {
    fn next(&mut self, pass: &Pass) -> Result<Option<Fed>> {
        if self.looked.is_none() {
            let looked = self.log.look()?;
            self.looked = Some((looked, self.log.index.lock().pieces().map(|piece| piece.clone()).collect()));
        }
        let (Looked { folder, first_new, slot }, pieces) = self.looked.as_mut().expect("it was set above");
        while let Some(piece) = pieces.get(self.next) {
            self.next += 1;
            if piece.number >= *first_new {
                let mut file =
                    File::open(folder.join(&piece.file)).context(|| format!("can't read {}", piece.file))?;
                file.seek(SeekFrom::Start(piece.from))?;
                return Ok(Some(Fed::New(piece.name(), Box::new(Exactly(file.take(piece.to - piece.from))))));
            }
            if pass.can_keep(&piece.name()) {
                return Ok(Some(Fed::Kept(piece.name())));
            }
            // After a change of keys, or with `--force`, the pass builds on no parent. That may be readable all the same.
            let (mut copy, Some(parent)) =
                (tempfile::tempfile_in(work::scratch_or_default(None))?, &self.parent)
            else {
                continue;
            };
            match if piece.is_lost { continue } else { parent.copy(&piece.path(), &mut copy) } {
                Ok(()) => return Ok(Some(Fed::New(piece.name(), Box::new(copy.rewind().map(|()| copy)?)))),
                Err(cause) if matches!(cause.kind, ErrorKind::Corrupt | ErrorKind::NotFound) => {
                    let mut index = self.log.index.lock();
                    index.pieces().filter(|it| it.number == piece.number).for_each(|it| it.is_lost = true);
                    index.needs_base_after = crate::now();
                    index.gap =
                        Some(format!("the cluster has lost the part from {}", local_time(piece.after)));
                }
                Err(cause) => return Err(cause),
            }
        }
        if std::mem::replace(&mut self.is_done, true) {
            self.parent = None;
            return Ok(None);
        }
        // The files may have been reused for other bytes while they were read.
        let index = self.log.index.lock();
        let Chain { end, tail, .. } = index.chains.last().expect("a look leaves one");
        let is_held = slot.as_mut().map_or(Ok(true), Slot::still_holds)?;
        let is_same = tail_of(&folder.join(&end.file), end.offset)?.as_ref() == Some(tail);
        ensure!(is_held && is_same, Io, "the server has let go of its log while it was read");
        Ok(Some(Fed::New(INDEX.into(), Box::new(Cursor::new(layout::to_json(&*index))))))
    }
}

/// It fails if the file is shorter than its limit.
struct Exactly(io::Take<File>);

impl Read for Exactly {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.0.read(buffer)? {
            0 if self.0.limit() > 0 && !buffer.is_empty() => {
                Err(io::Error::other("the log is shorter than the server says"))
            }
            read => Ok(read),
        }
    }
}
