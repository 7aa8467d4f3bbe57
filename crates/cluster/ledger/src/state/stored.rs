//! The bytes of the state and of log entries, at each level.
//!
//! Entries of level 1 are only read. Its state is still encoded, for a node that replays or follows such a log.
//!
//! At level 2 both are written in that level's frozen types, so that the release that wrote them can still read them. Level 3 has the
//! original fields of the types in memory. Level 4 adds commands at the end, and its state is level 3's followed by its [`Additions`].
//! From level 5, every field is written under its number. From level 8 the largest tables follow apart, with their rows still packed.

use cairn_core::{
    Level, Result, ensure,
    envelope::{self, Envelope},
    error, numbered,
};
use cairn_format::ledger::{convert, level1, level2};
use serde::{Serialize, de::DeserializeOwned};

use super::{Ledger, Proposal, level4::Additions, rows, table::Stored};

/// An entry above level 1 begins with this byte and its level. One of level 1 begins with a byte from 0 to 3.
const LEVEL_MARK: u8 = 0x7f;
const ENTRY: &str = "a ledger command";

/// A state's version is its level.
fn state_format(level: Level) -> Envelope {
    Envelope { name: "ledger state", magic: *b"CRNL", version: level.0 }
}

impl Ledger {
    /// Turns a first state into the one that a build of that level would have made, so that a test can upgrade it.
    pub fn founded_at(mut self, level: Level) -> Self {
        assert_eq!(self.position.0, 1, "a level never falls");
        (self.map.level, self.map.client_level) = (level, level);
        self
    }

    /// The level of an encoded state, read without decoding it.
    pub fn level_of(bytes: &[u8]) -> Level {
        bytes.get(4).copied().map(Level).unwrap_or_default()
    }

    pub fn encode(&self) -> Vec<u8> {
        const FITS: &str = "a level's commands make only states of that level";
        assert!(self.has_catalog(), "a stored state has its catalog");
        let format = state_format(self.level());
        match self.level() {
            Level::FIRST => format.encode(&convert::<_, level1::Ledger>(self).expect(FITS)),
            Level::SECOND => format.encode(&convert::<_, level2::Ledger>(self).expect(FITS)),
            Level::THIRD => format.encode(self),
            Level::FOURTH => format.encode(&(self, Additions::of(self))),
            Level::FIFTH | Level::SIXTH | Level::SEVENTH => format.wrap(&numbered::encode(self)),
            _ => format.wrap_with(|bytes| self.write_sections(bytes)),
        }
    }

    /// The tables that level 8 stores apart, in their order. A new one goes last.
    fn tables(&mut self) -> Vec<&mut dyn Stored> {
        let mut tables = vec![self.packs.table(), self.garbage.table(), self.charges.table()];
        tables.extend(self.snapshots.tables());
        tables.push(&mut self.hosts.jobs);
        tables
    }

    fn write_sections(&self, bytes: &mut Vec<u8>) {
        fn section(bytes: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
            let start = bytes.len() + size_of::<u64>();
            bytes.resize(start, 0);
            write(bytes);
            let len = (bytes.len() - start) as u64;
            bytes[start - size_of::<u64>()..start].copy_from_slice(&len.to_le_bytes());
        }
        let (mut whole, mut rest) = (self.clone(), self.clone());
        rest.tables().into_iter().for_each(Stored::clear);
        section(bytes, |bytes| bytes.extend(numbered::encode(&rest)));
        bytes.reserve(whole.tables().iter().map(|table| table.size_hint()).sum());
        whole.tables().iter().for_each(|table| section(bytes, |bytes| table.write(bytes)));
    }

    fn from_sections(mut bytes: &[u8], name: &str) -> Result<Self> {
        let mut section = || {
            let (len, rest) = bytes.split_first_chunk()?;
            let section;
            (section, bytes) = rest.split_at_checked(u64::from_le_bytes(*len).try_into().ok()?)?;
            Some(section)
        };
        let mut ledger: Self = numbered::decode(section().ok_or_else(rows::malformed)?, name)?;
        for table in ledger.tables() {
            table.append(section().ok_or_else(rows::malformed)?)?;
        }
        ensure!(bytes.is_empty(), Corrupt, "{name} has stray bytes at its end");
        Ok(ledger)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        if Self::level_of(bytes) >= Level::EIGHTH {
            let format = state_format(Level::NEWEST);
            return Self::from_sections(format.open_versioned(bytes)?.1, format.name);
        }
        let mut ledger = Self::decode_stored_fields(bytes)?;
        ledger.snapshots.fill_in_unstored();
        Ok(ledger)
    }

    fn decode_stored_fields(bytes: &[u8]) -> Result<Self> {
        match Self::level_of(bytes) {
            Level::FIRST => convert(&state_format(Level::FIRST).decode::<level1::Ledger>(bytes)?),
            Level::SECOND => convert(&state_format(Level::SECOND).decode::<level2::Ledger>(bytes)?),
            Level::THIRD => state_format(Level::THIRD).decode(bytes),
            Level::FOURTH => {
                let (ledger, additions): (Self, Additions) = state_format(Level::FOURTH).decode(bytes)?;
                Ok(additions.add_to(ledger))
            }
            _ => {
                let format = state_format(Level::NEWEST);
                numbered::decode(format.open_versioned(bytes)?.1, format.name)
            }
        }
    }
}

impl Proposal {
    /// The level of an encoded entry, read without decoding it.
    pub fn level_of(bytes: &[u8]) -> Level {
        if let [LEVEL_MARK, level, ..] = bytes { Level(*level) } else { Level::FIRST }
    }

    /// The lowest level at which this can be written.
    pub fn level(&self) -> Level {
        [Level::SECOND, Level::THIRD, Level::FOURTH, Level::FIFTH, Level::SIXTH, Level::SEVENTH]
            .into_iter()
            .find(|&level| self.try_encode(level).is_some())
            .unwrap_or(Level::EIGHTH)
    }

    /// The entry for the log of a cluster at `level`.
    pub fn encode(&self, level: Level) -> Result<Vec<u8>> {
        self.try_encode(level).ok_or_else(|| {
            let needed = self.level();
            error!(
                LevelTooLow,
                "this needs format level {needed}, and the cluster is at {level}; see `cairn level`"
            )
        })
    }

    fn try_encode(&self, level: Level) -> Option<Vec<u8>> {
        match level {
            Level::FIRST | Level::SECOND => {
                Some(envelope::encode(&(LEVEL_MARK, Level::SECOND, self.frozen::<level2::Proposal>()?)))
            }
            _ if level < self.command.first_level() => None,
            Level::FIFTH if self.ticket.is_some() => None,
            Level::THIRD | Level::FOURTH => envelope::encode_exactly(&(LEVEL_MARK, level, self)),
            _ => Some([&[LEVEL_MARK, level.0], &numbered::encode(self)[..]].concat()),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let [LEVEL_MARK, level, body @ ..] = bytes else {
            return convert(&envelope::decode::<level1::Proposal>(bytes, ENTRY)?);
        };
        ensure!(
            Level(*level) <= Level::NEWEST,
            Newer,
            "{ENTRY} is of format level {level}, but this build supports up to {}; upgrade Cairn",
            Level::NEWEST
        );
        match Level(*level) {
            Level::SECOND => convert(&envelope::decode::<level2::Proposal>(body, ENTRY)?),
            level if level < Level::FIFTH => envelope::decode(body, ENTRY),
            _ => numbered::decode(body, ENTRY),
        }
    }

    /// `None` if the frozen type would lose any of it.
    fn frozen<Frozen: Serialize + DeserializeOwned>(&self) -> Option<Frozen> {
        let frozen = convert(self).ok()?;
        convert(&frozen).is_ok_and(|back: Self| back == *self).then_some(frozen)
    }
}
