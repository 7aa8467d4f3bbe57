//! What the objects of a mirror are called.

use std::fmt;

use cairn_core::{ObjectId, Position, Timestamp};

/// The rest of an object's id is the number of the manifest that it was written for.
const RANDOM_BITS: u32 = 44;
pub const LAST_MANIFEST: u32 = (1 << (u64::BITS - RANDOM_BITS)) - 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    Pack,
    Segment,
    Catalogue,
    /// Shows that every node sees the same folder.
    Probe,
}

impl Kind {
    pub const ALL: [Self; 4] = [Self::Pack, Self::Segment, Self::Catalogue, Self::Probe];

    pub fn folder(self) -> &'static str {
        match self {
            Self::Pack => "packs",
            Self::Segment => "index",
            Self::Catalogue => "catalogue",
            Self::Probe => "probes",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Name {
    Manifest {
        number: u32,
        is_copy: bool,
    },
    Object(Kind, ObjectId),
    /// Asks the next push to replace that object.
    Suspect(Kind, ObjectId),
    /// The index was rebuilt while this pack's reads failed, so it may lack its entries.
    Unindexed(ObjectId),
    /// The ledger's remnant at this position, which has a revocation that the last push lacks.
    Revocation(Position),
    /// Tells this mirror from others at the same address. It is empty, so it can't rot.
    Id(u64),
    /// It only takes up room, which a full mirror needs to free itself.
    Reserve(u32),
    /// The push of this manifest has had the bucket lock all that the mirror needed until this time. 0.5.0 gave no number.
    Locked(u32, Timestamp),
}

pub fn new_id(manifest: u32, random: u64) -> ObjectId {
    ObjectId(u64::from(manifest) << RANDOM_BITS | random >> (u64::BITS - RANDOM_BITS))
}

pub fn written_for(id: ObjectId) -> u32 {
    (id.0 >> RANDOM_BITS) as u32
}

impl Name {
    pub const MANIFESTS: &str = "manifests";
    pub const SUSPECTS: &str = "suspects";
    pub const REVOCATIONS: &str = "revoked";
    pub const ID: &str = "id";
    pub const RESERVE: &str = "reserve";
    pub const LOCKED: &str = "locked";

    /// The number of the manifest that it was written for, or else 0.
    pub fn manifest(self) -> u32 {
        match self {
            Self::Manifest { number, .. } => number,
            Self::Object(_, id) | Self::Suspect(_, id) | Self::Unindexed(id) => written_for(id),
            Self::Revocation(_) | Self::Id(_) | Self::Reserve(_) | Self::Locked(..) => 0,
        }
    }

    /// `None` for whatever else lies in the bucket, which is left alone.
    pub fn parse(text: &str) -> Option<Self> {
        let (folder, last) = (text.split('/').next()?, text.rsplit('/').next()?);
        let kind = |folder| Kind::ALL.into_iter().find(|kind| kind.folder() == folder);
        let id = |digits| u64::from_str_radix(digits, 16).ok().map(ObjectId);
        let name = match folder {
            Self::MANIFESTS => {
                let number = last.trim_end_matches(".copy").parse().ok().filter(|&n| n <= LAST_MANIFEST)?;
                Self::Manifest { number, is_copy: last.ends_with(".copy") }
            }
            Self::SUSPECTS => match last.split_once('-')? {
                ("unindexed", digits) => Self::Unindexed(id(digits)?),
                (of, digits) => Self::Suspect(kind(of)?, id(digits)?),
            },
            Self::REVOCATIONS => Self::Revocation(Position(id(last)?.0)),
            Self::ID => Self::Id(id(last)?.0),
            Self::RESERVE => Self::Reserve(last.parse().ok()?),
            Self::LOCKED => {
                let (until, number) = last.split_once('-').unwrap_or((last, "0"));
                Self::Locked(number.parse().ok()?, Timestamp(until.parse().ok()?))
            }
            _ => Self::Object(kind(folder)?, id(last)?),
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Manifest { number, is_copy } => {
                write!(f, "{}/{number:07}{}", Self::MANIFESTS, if is_copy { ".copy" } else { "" })
            }
            // The folders stay small, and S3 spreads the load over them.
            Self::Object(Kind::Pack, ObjectId(id)) => {
                write!(f, "{}/{:02x}/{id:016x}", Kind::Pack.folder(), id as u8)
            }
            Self::Object(kind, ObjectId(id)) => write!(f, "{}/{id:016x}", kind.folder()),
            Self::Suspect(kind, ObjectId(id)) => write!(f, "{}/{}-{id:016x}", Self::SUSPECTS, kind.folder()),
            Self::Unindexed(ObjectId(id)) => write!(f, "{}/unindexed-{id:016x}", Self::SUSPECTS),
            Self::Revocation(Position(position)) => write!(f, "{}/{position:016x}", Self::REVOCATIONS),
            Self::Id(id) => write!(f, "{}/{id:016x}", Self::ID),
            Self::Reserve(number) => write!(f, "{}/{number}", Self::RESERVE),
            Self::Locked(0, Timestamp(until)) => write!(f, "{}/{until}", Self::LOCKED),
            Self::Locked(number, Timestamp(until)) => write!(f, "{}/{until}-{number}", Self::LOCKED),
        }
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn only_a_names_own_spelling_is_taken_for_it(number in 0..=LAST_MANIFEST, random: u64, kind in 0..4usize, is_copy: bool) {
        let (kind, id) = (Kind::ALL[kind], new_id(number, random));
        assert_eq!(written_for(id), number);
        for name in [Name::Manifest { number, is_copy }, Name::Object(kind, id), Name::Suspect(kind, id), Name::Unindexed(id), Name::Revocation(Position(random)), Name::Reserve(number), Name::Locked(number, Timestamp(random)), Name::Id(random)] {
            assert_eq!(Name::parse(&name.to_string()), Some(name));
            assert_eq!(Name::parse(&format!("{name}#1")), None);
            assert_eq!(Name::parse(&name.to_string().replacen('/', "/x/", 1)), None);
        }
    }
}
