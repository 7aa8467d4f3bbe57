//! Reads the WAL from the server's own folder. A replication slot of Cairn's keeps it there until it is saved.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use cairn_core::{Context, Result, Timestamp, error};

use super::{Client, Session, literal};
use crate::{
    Kind, Server,
    layout::Position,
    log::{self, Chain, News},
};

/// How far the WAL on the server's disk goes.
const END: &str =
    "CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END";

/// The WAL at one moment.
pub struct Wal {
    pub folder: PathBuf,
    pub identity: String,
    pub segment_bytes: u64,
    pub page_bytes: u64,
    pub end: u64,
    pub is_standby: bool,
    /// The timelines that lead to the present one, each with where it begins.
    timelines: Vec<(u32, u64)>,
    /// Their history files.
    pub histories: BTreeMap<String, String>,
}

impl Wal {
    pub fn now(session: &mut Session) -> Result<Self> {
        // The timeline is asked for after the end, so that it can only be too new. One that begins later is passed over.
        let (end, is_standby): (u64, bool) =
            session.row(&format!("{END} - '0/0', pg_is_in_recovery()"), "")?;
        let (data, identity, segment_bytes, page_bytes, timeline): (PathBuf, String, u64, u64, u32) = session.row(
            "current_setting('data_directory'), system_identifier::text, bytes_per_wal_segment, wal_block_size,
             CASE WHEN pg_is_in_recovery()
                THEN greatest(timeline_id, min_recovery_end_timeline, (SELECT received_tli FROM pg_stat_wal_receiver))
                ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int END",
            "FROM pg_control_system(), pg_control_init(), pg_control_checkpoint(), pg_control_recovery()",
        )?;
        let (folder, mut histories, mut timelines) = (data.join("pg_wal"), BTreeMap::new(), Vec::new());
        let mut begins = 0;
        if timeline > 1 {
            let file = format!("{timeline:08X}.history");
            let text = fs::read_to_string(folder.join(&file)).context(|| format!("can't read {file}"))?;
            for line in text.lines().filter(|line| !line.trim().is_empty() && !line.starts_with('#')) {
                let mut words = line.split_whitespace();
                let entry = words.next().and_then(|it| it.parse().ok()).zip(words.next().and_then(parse_lsn));
                let (earlier, ends) = entry.ok_or_else(|| error!(Io, "{file} can't be understood"))?;
                timelines.push((earlier, std::mem::replace(&mut begins, ends)));
                let its_own = format!("{earlier:08X}.history");
                histories.extend(fs::read_to_string(folder.join(&its_own)).ok().map(|text| (its_own, text)));
            }
            histories.insert(file, text);
        }
        timelines.push((timeline, begins));
        timelines.retain(|&(_, begins)| begins < end);
        Ok(Self { folder, identity, segment_bytes, page_bytes, end, is_standby, timelines, histories })
    }

    /// The file that has the byte at `lsn`. A timeline's first file begins with a copy of the one before.
    pub fn file_at(&self, lsn: u64) -> String {
        let segment = lsn / self.segment_bytes;
        let timeline = self
            .timelines
            .iter()
            .rfind(|(_, begins)| begins / self.segment_bytes <= segment)
            .map_or(1, |it| it.0);
        let in_each = (1 << 32) / self.segment_bytes;
        format!("{timeline:08X}{:08X}{:08X}", segment / in_each, segment % in_each)
    }

    /// The end of a full file lies in that file.
    pub fn position_of_end(&self) -> Position {
        Position { file: self.file_at(self.end - 1), offset: (self.end - 1) % self.segment_bytes + 1 }
    }

    /// Each file from `start` to the end, with the range that lies between them.
    pub fn ranges_from(&self, start: u64) -> Vec<(String, u64, u64)> {
        let firsts = (start / self.segment_bytes..self.end.div_ceil(self.segment_bytes))
            .map(|it| it * self.segment_bytes);
        let range = |first: u64| {
            (self.file_at(first), start.saturating_sub(first), (self.end - first).min(self.segment_bytes))
        };
        firsts.map(range).filter(|(_, from, to)| from < to).collect()
    }
}

pub fn lsn_of(position: &Position, segment_bytes: u64) -> u64 {
    let number = log::file_number(Kind::Postgresql, &position.file);
    (number >> 32 << 32) + (number & 0xffff_ffff) * segment_bytes + position.offset
}

pub fn parse_lsn(text: &str) -> Option<u64> {
    let (high, low) = text.split_once('/')?;
    Some(u64::from_str_radix(high, 16).ok()? << 32 | u64::from_str_radix(low, 16).ok()?)
}

/// The slot of one job. No other slot is ever touched, so replicas keep what they need.
pub struct Slot {
    session: Session,
    name: String,
    /// The first byte that the last look needs.
    needed: u64,
}

impl Slot {
    pub fn open(server: &Server, job: &str) -> Result<Self> {
        let plain = job
            .chars()
            .take(40)
            .map(|it| if it.is_ascii_alphanumeric() { it.to_ascii_lowercase() } else { '_' });
        let name = literal(&format!("cairn_{}_{}", String::from_iter(plain), &crate::short_hash(job)[..6]));
        Ok(Self { session: Client::of(server).open()?, name, needed: 0 })
    }

    /// From where it keeps the WAL. `None` if it doesn't exist, or the server has given it up.
    fn start(&mut self) -> Result<Option<u64>> {
        let own =
            format!("FROM pg_replication_slots WHERE slot_name = {} AND wal_status <> 'lost'", self.name);
        Ok(self.session.rows::<(Option<u64>,)>("restart_lsn - '0/0'", &own)?.pop().and_then(|row| row.0))
    }

    /// Without `most_bytes`, it is dropped whatever it holds.
    pub fn drop_if_behind(&mut self, most_bytes: Option<u64>) -> Result<bool> {
        let is_behind = most_bytes.map_or("true".into(), |most| format!("{END} - restart_lsn > {most}"));
        let own = format!("FROM pg_replication_slots WHERE slot_name = {} AND {is_behind}", self.name);
        Ok(!self
            .session
            .text(&format!("SELECT slot_name, pg_drop_replication_slot(slot_name) {own}"))?
            .is_empty())
    }

    pub fn news(&mut self, last: Option<&Chain>) -> Result<News> {
        let kept = self.start()?;
        if kept.is_none() {
            self.drop_if_behind(None)?;
            self.session.run(&format!("SELECT pg_create_physical_replication_slot({}, true)", self.name))?;
        }
        let until = self.mark()?;
        let (wal, before) = (Wal::now(&mut self.session)?, Timestamp(crate::now().0 + 1));
        let (mut end, mut until, mut start) =
            (wal.position_of_end(), until, (wal.end - 1) / wal.segment_bytes * wal.segment_bytes);
        let mut gap = None;
        if let Some(last) = last {
            let reached = lsn_of(&last.end, wal.segment_bytes);
            let file = wal.file_at(reached - 1);
            let is_same =
                log::tail_of(&wal.folder.join(&file), last.end.offset)?.as_ref() == Some(&last.tail);
            if kept.is_none_or(|kept| kept / wal.segment_bytes > (reached - 1) / wal.segment_bytes) {
                gap = Some(
                    "its slot was gone, as when it has passed its cap or the server was replaced".into(),
                );
            } else if !is_same || reached > wal.end && !wal.is_standby {
                gap = Some("the server's history has changed".into());
            } else if reached > wal.end {
                // A standby that has restarted replays some of its WAL again.
                (start, end, until) = (wal.end, last.end.clone(), last.until);
            } else {
                start = if file == last.end.file { reached } else { reached - last.end.offset };
            }
        }
        if gap.is_some() || last.is_none() {
            // A slot that still held an older chain's WAL would soon pass its cap again. None of that is of use now.
            self.advance_to(start)?;
        }
        self.needed = start / wal.segment_bytes * wal.segment_bytes + wal.segment_bytes - 1;
        let ranges = wal.ranges_from(start);
        Ok(News {
            identity: wal.identity,
            gap,
            folder: wal.folder,
            ranges,
            end,
            heads: wal.histories,
            until,
            before,
        })
    }

    /// Returns a time after which the WAL has a commit. Only that shows a recovery that it has come far enough.
    fn mark(&mut self) -> Result<Timestamp> {
        let millis = |time| format!("floor(extract(epoch FROM {time}) * 1000)::bigint");
        let (is_standby, replayed, now): (bool, Option<u64>, u64) = self.session.row(
            &format!(
                "pg_is_in_recovery(), {}, {}",
                millis("pg_last_xact_replay_timestamp()"),
                millis("clock_timestamp()")
            ),
            "",
        )?;
        if !is_standby {
            self.session.run("SELECT pg_logical_emit_message(true, 'cairn', '')")?;
        }
        Ok(Timestamp(if is_standby { replayed.unwrap_or_default() } else { now }))
    }

    /// Whether the files of the last look are still kept.
    pub fn still_holds(&mut self) -> Result<bool> {
        Ok(self.start()?.is_some_and(|start| start <= self.needed))
    }

    /// The last file stays, so that the next run can compare its end.
    pub fn advance(&mut self, saved: &Position) -> Result<()> {
        let lsn = lsn_of(saved, Wal::now(&mut self.session)?.segment_bytes);
        self.advance_to(lsn - 1)
    }

    fn advance_to(&mut self, lsn: u64) -> Result<()> {
        let lsn = format!("'0/0'::pg_lsn + {lsn}");
        let own =
            format!("FROM pg_replication_slots WHERE slot_name = {} AND restart_lsn < {lsn}", self.name);
        self.session.run(&format!("SELECT pg_replication_slot_advance(slot_name, {lsn}) {own}"))
    }
}

/// Writes some bytes of a file of the WAL, which has the size of a segment in any case.
pub fn open_segment(folder: &Path, file: &str, offset: u64, segment_bytes: u64) -> Result<fs::File> {
    use std::io::{Seek, SeekFrom};
    let mut file = fs::File::options().write(true).create(true).truncate(false).open(folder.join(file))?;
    file.set_len(segment_bytes)?;
    file.seek(SeekFrom::Start(offset))?;
    Ok(file)
}
