//! The server that a restore changes, of either kind.

use cairn_core::Result;

use super::{
    Export,
    record::{Record, Swap},
};
use crate::{Kind, Server, mariadb, postgres, work::Work};

pub enum Live {
    Mariadb(mariadb::Live),
    Postgres(postgres::Live),
}

macro_rules! either {
    ($self:ident.$($call:tt)+) => {
        match $self {
            Self::Mariadb(live) => live.$($call)+,
            Self::Postgres(live) => live.$($call)+,
        }
    };
}

impl Live {
    pub fn open(server: &Server) -> Result<Self> {
        Ok(match server.kind {
            Kind::Mariadb => Self::Mariadb(mariadb::Live::open(server)?),
            Kind::Postgresql => Self::Postgres(postgres::Live::open(server)?),
        })
    }

    pub fn databases(&mut self) -> Result<Vec<String>> {
        either!(self.databases())
    }

    pub fn check_user(&mut self, user: &str) -> Result<()> {
        either!(self.check_user(user))
    }

    /// Loads `export` under the swap's staging name, and returns remarks.
    pub fn stage(
        &mut self,
        record: &Record,
        swap: &mut Swap,
        export: &Export,
        work: &Work,
    ) -> Result<Vec<String>> {
        match self {
            Self::Mariadb(live) => live.stage(record, swap, &export.file),
            Self::Postgres(live) => live.stage(record, export, work),
        }
    }

    /// Notes what the swaps will replace.
    pub fn prepare(&mut self, record: &mut Record) -> Result<()> {
        either!(self.prepare(record))
    }

    pub fn switch(&mut self, record: &Record) -> Result<()> {
        either!(self.switch(record))
    }

    pub fn settle(&mut self, record: &Record) -> Result<bool> {
        either!(self.settle(record))
    }

    /// What a database lacks after its swap.
    pub fn compare(&mut self, record: &Record, swap: &Swap) -> Result<Vec<String>> {
        if let Self::Mariadb(live) = self { live.compare(record, swap) } else { Ok(Vec::new()) }
    }

    pub fn drop_copy(&mut self, database: &str) -> Result<()> {
        either!(self.drop_copy(database))
    }
}
