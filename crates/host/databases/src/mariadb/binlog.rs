//! Finds what is new in the binary log. Cairn never purges the server's logs.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufReader, Read},
    path::Path,
};

use cairn_core::{Context, Result, ensure, error};

use super::Login;
use crate::{
    Server,
    layout::Position,
    log::{self, Chain, News},
};

pub const MAGIC: &[u8; 4] = b"\xfebin";
pub const HEADER_BYTES: usize = 19;
/// The byte of the first event that says that the file is open, or that its server crashed.
pub const IN_USE_AT: usize = 17;

pub fn news_of_log(server: &Server, last: Option<&Chain>) -> Result<News> {
    let mut session = Login::of_root(server)?.open()?;
    let [identity, base, format, is_packed, logs_replicated, is_durable] = session.row(
        "SELECT @@server_id, @@log_bin_basename, @@global.binlog_format, @@encrypt_binlog OR @@log_bin_compress, @@log_slave_updates,
            @@sync_binlog = 1 AND @@innodb_flush_log_at_trx_commit IN (1, 3)",
    )?;
    let until = crate::now();
    let status = session.rows("SHOW MASTER STATUS")?.pop();
    let before = cairn_core::Timestamp(crate::now().0 + 1);
    let [file, offset, only, ignored] = status
        .ok_or_else(|| error!(Invalid, "the server keeps no binary log; set log_bin, and restart it"))?;
    ensure!(
        format == "ROW",
        Invalid,
        "only rows can be replayed exactly; give the server binlog_format = ROW"
    );
    ensure!(
        only.is_empty() && ignored.is_empty(),
        Invalid,
        "the log lacks some databases; remove binlog_do_db and binlog_ignore_db"
    );
    ensure!(
        is_packed == "0",
        Invalid,
        "an encrypted or compressed log can't be replayed; turn encrypt_binlog and log_bin_compress off"
    );
    ensure!(
        logs_replicated == "1" || session.bytes("SHOW ALL SLAVES STATUS")?.is_empty(),
        Invalid,
        "the log lacks what this replica gets from its primary; set log_slave_updates, and restart it"
    );
    let end = Position {
        file,
        offset: offset.parse().map_err(|_| error!(Io, "the log's position is {offset:?}"))?,
    };
    let folder = Path::new(&base).parent().unwrap_or("/".as_ref()).to_owned();
    let (ranges, heads) = (Vec::new(), BTreeMap::new());
    let mut news = News { identity, gap: None, folder, ranges, end, heads, until, before };
    let Some(last) = last else { return Ok(news) };
    let files = session.rows::<2>("SHOW BINARY LOGS")?;
    let at = |wanted: &String| files.iter().position(|[file, _]| file == wanted);
    let is_same =
        log::tail_of(&news.folder.join(&last.end.file), last.end.offset)?.as_ref() == Some(&last.tail);
    let Some(files) = at(&last.end.file)
        .zip(at(&news.end.file))
        .and_then(|(first, end)| files.get(first..=end))
        .filter(|_| is_same)
    else {
        return Ok(News {
            gap: Some(format!(
                "{} was purged, reset or replaced before it was saved to its end",
                last.end.file
            )),
            ..news
        });
    };
    for [file, size] in files {
        let head = head_of(&news.folder.join(file)).context(|| format!("can't read {file}"))?;
        if *file != news.end.file && head[IN_USE_AT] & 1 == 1 && is_durable != "1" {
            let gap = "the server crashed, and without sync_binlog = 1 its log may differ from its tables";
            return Ok(News { gap: Some(gap.into()), ranges: Vec::new(), ..news });
        }
        let from = if *file == last.end.file { last.end.offset } else { MAGIC.len() as u64 };
        let to = if *file == news.end.file { news.end.offset } else { size.parse().unwrap_or_default() };
        news.ranges.extend((from < to).then(|| (file.clone(), from, to)));
        news.heads.insert(file.clone(), hex::encode(head));
    }
    Ok(news)
}

fn head_of(file: &Path) -> io::Result<Vec<u8>> {
    let (mut input, mut event) = (BufReader::new(File::open(file)?), Vec::new());
    input.seek_relative(MAGIC.len() as i64)?;
    read_event(&mut input, &mut event).map(|()| event)
}

pub fn number_at(event: &[u8], at: usize) -> u64 {
    u32::from_le_bytes(*event[at..].first_chunk().expect("it lies in the header")).into()
}

pub fn read_event(input: &mut impl Read, event: &mut Vec<u8>) -> io::Result<()> {
    event.resize(HEADER_BYTES, 0);
    input.read_exact(event)?;
    let rest = number_at(event, 9).checked_sub(HEADER_BYTES as u64).ok_or(io::ErrorKind::InvalidData)?;
    let is_whole = input.take(rest).read_to_end(event)? as u64 == rest;
    is_whole.then_some(()).ok_or(io::ErrorKind::UnexpectedEof.into())
}
