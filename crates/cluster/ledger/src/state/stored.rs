//! The bytes of the state and of log entries, at each level.
//!
//! Entries of level 1 are only read. Its state is still encoded, for a node that replays or follows such a log.
//!
//! At level 2 both are written in that level's frozen types, so that the release that wrote them can still read them. Level 3 has the
//! original fields of the types in memory. Level 4 adds commands at the end, and its state is level 3's followed by its [`Additions`].
//! From level 5, every field is written under its number.

use cairn_core::{
    Level, Result, ensure,
    envelope::{self, Envelope},
    error, numbered,
};
use cairn_format::ledger::{convert, level1, level2};
use serde::{Serialize, de::DeserializeOwned};

use super::{Command, Ledger, Proposal, level4::Additions};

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
            _ => format.wrap(&numbered::encode(self)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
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
        [Level::SECOND, Level::THIRD, Level::FOURTH, Level::FIFTH, Level::SIXTH]
            .into_iter()
            .find(|&level| self.try_encode(level).is_some())
            .unwrap_or(Level::SEVENTH)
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

impl Command {
    /// The first level that has this command. Level 2's frozen types tell which of level 3's are older still.
    fn first_level(&self) -> Level {
        match self {
            Self::Inherit(_)
            | Self::ReadOn { .. }
            | Self::NoteLevelHold(_)
            | Self::HandOnGrace { .. }
            | Self::MoveRecord { .. } => Level::FOURTH,
            Self::ConfirmJob { .. } | Self::SetDailyFloor(_) | Self::DeclareGone(_) | Self::CountAgain(_) => {
                Level::FIFTH
            }
            Self::FillPacks { .. } | Self::AdvanceFill(_) => Level::FIFTH,
            Self::AddHostMember { .. } | Self::RevokeHostMember { .. } => Level::FIFTH,
            Self::NoteReach { .. } => Level::SEVENTH,
            Self::EndMirrorSchedule(_) => Level::SEVENTH,
            Self::KeepSalvaged { .. } => Level::SIXTH,
            Self::NoteRun { figures, .. } | Self::Finish { figures: Some(figures), .. }
                if figures.is_sequel =>
            {
                Level::SIXTH
            }
            Self::EnrolHosts(_) | Self::FillSnapshots { .. } => Level::FIFTH,
            Self::KnowMirror { .. } | Self::TakeOverMirror(_) | Self::NoteRottenInMirror(_) => Level::SIXTH,
            Self::SetCounting(_) => Level::FIFTH,
            Self::Revise(revisions) if !revisions.paths_for_host.is_empty() => Level::SEVENTH,
            Self::NoteAccess { .. } | Self::Revise(_) => Level::FIFTH,
            Self::AddOperator(spec) if spec.role.host_group().is_some() => Level::FIFTH,
            _ => Level::THIRD,
        }
    }
}
