//! A file's bytes, or a folder or an SQLite database with its logs as a tar archive.
//! A browser only ever saves these, and never shows them.

use std::{
    io::{self, BufWriter, Write},
    time::Duration,
};

use axum::{
    body::Body,
    http::header,
    response::{AppendHeaders, IntoResponse, Response},
};
use bytes::Bytes;
use cairn_api::snapshot_choice::Which;
use cairn_core::{Result, ensure, error};
use cairn_format::tree::{Entry, Kind};
use cairn_restore::sqlite::with_saved_logs;
use cairn_snapshot::read::{Pinned, SnapshotPath, write_file, write_tar};
use futures::stream;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::{runtime::Handle, sync::mpsc, task};

use super::{Scope, rights::Survey};

/// Each may hold over 100 MB of what it has read ahead. Customers and staff are counted apart.
const DOWNLOADS_AT_ONCE: usize = 8;
const DOWNLOADS_PER_ACCOUNT: usize = 2;
const PIECE_BYTES: usize = 256 << 10;
const PIECES_AHEAD: usize = 4;
/// A reader that takes no piece for this long loses its download, and frees its place and its snapshot.
const STALL_LIMIT: Duration = Duration::from_secs(120);
/// The least that an entry takes in an archive, so that empty files count too.
const HEAD_BYTES: u64 = 512;

impl Scope {
    pub async fn download(self, which: &Which, path: SnapshotPath) -> Result<Response> {
        let (places, is_customer) = (&self.caller.server.places, self.caller.fleet().is_err());
        let busy = || error!(Busy, "too many downloads are under way; try again when one has ended");
        let own = self.customer.as_ref().map(|it| {
            places.take(format!("downloads of {}", it.account.tenure), DOWNLOADS_PER_ACCOUNT).ok_or_else(busy)
        });
        let party = if is_customer { "customers' downloads" } else { "staff's downloads" };
        let places = (own.transpose()?, places.take(party.into(), DOWNLOADS_AT_ONCE).ok_or_else(busy)?);
        let (opened, entry) = self.open_unrecorded("download", which, &path).await?;
        let (paths, file) = match self.check_download(&opened, &path, entry).await {
            Ok(content) => content,
            Err(error) => {
                self.record_refusal("download", Some(&opened.snapshot), &path.to_string()).await;
                return Err(error);
            }
        };
        self.record("download", Some(&opened.snapshot), &path.to_string()).await?;
        let name = String::from_utf8_lossy(path.components().last().unwrap_or(b"snapshot")).into_owned()
            + if file.is_none() { ".tar" } else { "" };
        let headers = [
            (header::CONTENT_TYPE, "application/octet-stream".into()),
            (
                header::CONTENT_DISPOSITION,
                format!("attachment; filename*=UTF-8''{}", utf8_percent_encode(&name, NON_ALPHANUMERIC)),
            ),
            (header::CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox".into()),
        ];
        let length = AppendHeaders(file.as_ref().map(|file| (header::CONTENT_LENGTH, file.size())));
        let (sender, pieces) = mpsc::channel(PIECES_AHEAD);
        let writing = task::spawn_blocking(move || {
            let mut out = BufWriter::with_capacity(PIECE_BYTES, Pipe(sender));
            let written = Handle::current().block_on(write(&opened, &paths, file, &mut out));
            // Before the last piece, since the client may then ask for the next file at once.
            drop((self, places));
            let written = written.and_then(|()| Ok(out.flush()?));
            written.inspect_err(|error| tracing::warn!(%error, %path, "a download ended early"))
        });
        // A failure breaks the connection off, so that no client takes a part for the whole.
        let body = stream::try_unfold((pieces, writing), |(mut pieces, writing)| async move {
            match pieces.recv().await {
                Some(piece) => Ok(Some((piece, (pieces, writing)))),
                None => writing.await?.map(|()| None).map_err(io::Error::other),
            }
        });
        Ok((headers, length, Body::from_stream(body)).into_response())
    }

    /// Returns the paths that it has, and their file unless it is an archive.
    async fn check_download(
        &self,
        pinned: &Pinned,
        path: &SnapshotPath,
        entry: Option<Entry>,
    ) -> Result<(Vec<SnapshotPath>, Option<Entry>)> {
        self.ensure_not_stale()?;
        let file = match entry {
            None | Some(Entry { kind: Kind::Directory(_), .. }) => None,
            file @ Some(Entry { kind: Kind::File(_), .. }) => file,
            Some(_) => return Err(error!(Invalid, "{path} is neither a file nor a folder")),
        };
        let paths = with_saved_logs(&pinned.tree, std::slice::from_ref(path)).await?;
        let file = file.filter(|_| paths.len() == 1);
        if file.is_none() {
            self.check_archive(pinned, &paths).await?;
        }
        Ok((paths, file))
    }

    async fn check_archive(&self, pinned: &Pinned, paths: &[SnapshotPath]) -> Result<()> {
        let (path, most) = (&paths[0], self.caller.server.settings.max_archive_bytes);
        let is_large = |survey: &Survey| survey.bytes.saturating_add(survey.entries * HEAD_BYTES) > most;
        let is_refused = |survey: &Survey| is_large(survey) || !survey.closed.is_empty();
        let survey = Survey::of(self.owner(), &pinned.tree, paths, is_refused, |_, _| {}).await?;
        if let Some(closed) = survey.closed.first() {
            return Err(error!(
                Denied,
                "{closed} belonged to another user, so {path} can't be downloaded whole; download its parts, or restore it"
            ));
        }
        ensure!(
            !is_large(&survey),
            TooLarge,
            "an archive of {path} would pass the limit of {}; download its parts, or restore it",
            cairn_units::bytes(most)
        );
        Ok(())
    }
}

async fn write(
    pinned: &Pinned,
    paths: &[SnapshotPath],
    file: Option<Entry>,
    out: &mut impl Write,
) -> Result<()> {
    match file {
        Some(file) => write_file(&pinned.tree, paths[0].parent(), file, out).await,
        None => write_tar(&pinned.tree, &pinned.covered_paths().await?, paths, &paths[0].parent(), out).await,
    }
}

struct Pipe(mpsc::Sender<Bytes>);

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = &bytes[..bytes.len().min(PIECE_BYTES)];
        // This blocks within a poll, where Tokio's budget for the task would never be renewed.
        let sending =
            task::coop::unconstrained(self.0.send_timeout(Bytes::copy_from_slice(piece), STALL_LIMIT));
        futures::executor::block_on(sending)
            .map_err(|_| io::Error::other("the client has stopped reading"))?;
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
