//! What a stopped node's disks say of it, for when its settings are lost. Every call blocks.

use std::{collections::BTreeSet, io, sync::Arc};

use cairn_core::{LedgerId, Result};
use cairn_env::Disk;
use cairn_ledger::Ledger;
pub use cairn_store_disk::disks::Label;
use cairn_store_disk::disks::Mounts;

use crate::{LEDGER_FOLDER, STORE_FOLDER};

pub struct Remains {
    pub label: Option<Label>,
    /// The paths of the further disks that it last used.
    pub disks: BTreeSet<String>,
    /// As it was at some earlier time.
    pub ledger: Option<Ledger>,
}

impl Remains {
    /// `data` is the node's disk, if that is left, and `notes` the folder that held its settings.
    pub fn read(data: &dyn Disk, notes: Arc<dyn Disk>) -> Result<Self> {
        let folder = |name| match data.existing_folder(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            found => found.map(Some),
        };
        let (store, ledger) = (folder(STORE_FOLDER)?, folder(LEDGER_FOLDER)?);
        let label = store.as_deref().map_or(Ok(None), Label::read)?;
        let (disks, outcome) = Mounts(store.into_iter().chain([notes]).collect()).paths();
        outcome?;
        Ok(Self { label, disks, ledger: ledger.as_deref().map_or(Ok(None), cairn_ledger_service::stored)? })
    }

    /// See [`Config::founding`](crate::Config::founding). No ledger says which of its line was the first, so this is wrong for
    /// a filled cluster that has been recovered since. That still keeps it apart from its original.
    pub fn likely_founding(&self) -> u64 {
        self.ledger
            .as_ref()
            .filter(|ledger| ledger.mirroring().was_filled())
            .map_or(0, |ledger| ledger.id().0)
    }

    /// Whether the ledger shows that the cluster has never been filled or recovered.
    pub fn is_of_first_ledger(&self) -> bool {
        self.ledger.as_ref().is_some_and(|ledger| ledger.lineage().predecessors.is_empty())
    }

    /// Whether a node of this founding may be of the same cluster.
    pub fn admits(&self, founding: u64) -> bool {
        self.ledger.as_ref().is_none_or(|ledger| match LedgerId(founding) {
            LedgerId(0) => !ledger.mirroring().was_filled(),
            first => first == ledger.id() || ledger.lineage().predecessors.contains(&first),
        })
    }
}
