//! Whose a mirror is. It belongs to the cluster that pushed last, through all of that cluster's recoveries. A cluster that was
//! filled is another one, and may be a rehearsal beside the original, so it gets the mirror only when the admin says so.

use cairn_core::{Error, LedgerId, Result, error};
use cairn_ledger::Replica;

use crate::{Address, Manifest, Site, manifest::is_damage};

#[derive(Clone, Copy, PartialEq)]
pub enum Owner {
    /// Or nobody yet.
    ThisCluster,
    /// The cluster that this one was filled from.
    Original,
    /// One that was filled from this cluster, or from its original.
    Relative,
    Stranger,
}

impl Owner {
    /// `founding` is this cluster's first ledger, if it was filled.
    pub async fn of(
        site: &Site,
        manifest: &Manifest,
        replica: &Replica,
        founding: Option<LedgerId>,
    ) -> Result<Self> {
        let (own, mut line) = {
            let ledger = replica.read();
            (ledger.id(), ledger.lineage().predecessors.clone())
        };
        let is_predecessor = line.contains(&manifest.ledger);
        if manifest.number == 0
            || manifest.ledger == own
            || is_predecessor && founding.is_none_or(|first| first == manifest.ledger)
        {
            return Ok(Self::ThisCluster);
        }
        let theirs = match site.remnant(manifest).await {
            Err(error) if is_damage(&error) => Default::default(),
            remnant => remnant?.predecessors,
        };
        line.insert(own);
        Ok(match is_predecessor {
            true if founding.is_some_and(|first| theirs.contains(&first)) => Self::ThisCluster,
            true => Self::Original,
            false if line.is_disjoint(&theirs) => Self::Stranger,
            false => Self::Relative,
        })
    }

    /// Why this cluster may not write to the mirror, if it may not.
    pub fn refusal(self, address: &Address, takes_over: bool) -> Option<Error> {
        let (whose, condition) = match self {
            // Following it would forget all of the mirror's snapshots.
            Self::Stranger => {
                return Some(error!(
                    Invalid,
                    "{address} is the mirror of another cluster; choose another place"
                ));
            }
            Self::Original if !takes_over => {
                ("the cluster that this one was filled from", "this one replaces that, and is no rehearsal,")
            }
            Self::Relative if !takes_over => {
                ("a filled cluster, which has taken it over", "that was a rehearsal, stop it and")
            }
            _ => return None,
        };
        Some(error!(
            Invalid,
            "the mirror belongs to {whose}; if {condition} run `cairn mirror push {address} --take-over`"
        ))
    }
}
