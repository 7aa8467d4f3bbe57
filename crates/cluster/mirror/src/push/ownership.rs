//! Whose a mirror is. It belongs to the cluster that pushed last, through all of that cluster's recoveries. A cluster that was
//! filled is another one, and may be a rehearsal beside the original, so it gets the mirror only when the admin says so.

use cairn_core::{Context, Error, ErrorKind, LedgerId, Result, ensure, error};
use cairn_ledger::{Command, Replica};

use super::attempt::Attempt;
use crate::{Address, Manifest, Site, SnapshotRow, fill, manifest::is_damage, revised::hidden_by};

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

impl Attempt<'_> {
    /// The second look, after the commit. It names a note that the `owner` of the `old` manifest has left meanwhile, and that
    /// can't be taken in. The ledger hears of the push only after this.
    pub(super) async fn finish_take_over(&self, owner: Owner, old: &Manifest) -> Result<()> {
        if self.replica.read().mirroring().is_rehearsal {
            self.cluster.ledger.submit(Command::TakeOverMirror(None)).await?;
        }
        let looked = self.take_over(owner, old, &[]).await;
        looked.context(|| "the mirror is taken over, but it had news meanwhile")
    }

    /// A manifest of this cluster's that the ledger hasn't heard of may be a take-over's that ended before its second look. No
    /// push may follow it until that is done, since it would remove the note.
    pub(super) async fn finish_earlier_take_over(&self, owner: Owner, newest: &Manifest) -> Result<()> {
        let Self { replica, site, options, .. } = *self;
        let (own, known) = {
            let ledger = replica.read();
            (ledger.id(), ledger.known_mirror(&options.name()).manifest)
        };
        if owner != Owner::ThisCluster || newest.ledger != own || newest.number <= known.max(1) {
            return Ok(());
        }
        let before = match site.manifest(newest.number - 1).await {
            // The admin may have moved it away, and no note can be judged without it.
            Err(error) if error.is(ErrorKind::NotFound) || is_damage(&error) => return Ok(()),
            before => before?,
        };
        match Owner::of(site, &before, replica, self.founding).await? {
            Owner::ThisCluster | Owner::Stranger => Ok(()),
            former => self.finish_take_over(former, &before).await,
        }
    }

    /// A push replaces the owner's only record of whom it has revoked, and of what it has protected and erased since this
    /// cluster's fill. So that is taken in first. What can't be, only `--anew` gives up.
    pub(super) async fn take_over(&self, owner: Owner, old: &Manifest, rows: &[SnapshotRow]) -> Result<()> {
        let Self { cluster, replica, site, options, .. } = *self;
        let theirs = match owner {
            Owner::ThisCluster | Owner::Stranger => None,
            Owner::Original | Owner::Relative => match fill::legacy(cluster, site, old).await {
                Err(error) if is_damage(&error) && (options.anew || self.founding.is_none()) => None,
                Err(error) if is_damage(&error) => {
                    return Err(error!(
                        Corrupt,
                        "{error}; to give up what the mirror knows of revocations, add --anew"
                    ));
                }
                theirs => Some(theirs?),
            },
        };
        let (news, erased) = {
            let ledger = self.ledger()?;
            let is_inherited = |row: &&SnapshotRow| {
                row.record.revised_by().is_some_and(|it| ledger.lineage().has_inherited(it))
            };
            // No node can tell whether an erasure of this cluster's own had the same paths.
            let is_unknown = |row: &&SnapshotRow| {
                let kept = |id| ledger.snapshots().get_kept(id);
                let may_be_news = || theirs.as_ref().is_some_and(|it| ledger.remnant().may_learn_from(it));
                hidden_by(row, &ledger).is_some()
                    || row.forgotten.is_none()
                        && kept(row.record.id()).is_some_and(|own| own.record != row.record)
                        && kept(row.record.former_id()).is_none()
                        && owner == Owner::Original
                        && may_be_news()
            };
            let erased = rows.iter().filter(is_inherited).find(is_unknown).map(|row| row.record.id());
            // A cluster that takes its mirror back from a rehearsal owes that nothing.
            let is_heir = |it: &cairn_ledger::Remnant| {
                self.founding.is_none_or(|first| it.predecessors.contains(&first))
            };
            (theirs.filter(|it| !is_heir(it) && ledger.remnant().may_learn_from(it)), erased)
        };
        let inherits =
            owner == Owner::Original && news.as_ref().is_some_and(|it| replica.read().can_take_in(it));
        let has_had_all = self.check_has_had_all(old, rows, &self.ledger()?);
        if owner != Owner::ThisCluster && !options.anew {
            let mut lacked = Vec::from_iter(erased.map(|id| format!("an erasure or undo in snapshot {id}")));
            if let Some(theirs) = news.as_ref().filter(|_| !inherits) {
                lacked.extend(fill::protections_lacked(cluster, site, old, theirs).await?);
                lacked.extend(replica.read().periods_lacked(theirs));
            }
            // One refusal names all that --anew gives up.
            let besides =
                has_had_all.as_ref().err().map(|also| format!(". Besides, {also}")).unwrap_or_default();
            ensure!(
                lacked.is_empty(),
                Invalid,
                "the mirror has {}, and this cluster doesn't; repeat here what should stay, and give the rest up with --anew{besides}",
                lacked.join(", ")
            );
        }
        has_had_all?;
        let legacy = news.filter(|_| inherits).map(Box::new);
        if legacy.is_some() {
            cluster.ledger.submit(Command::TakeOverMirror(legacy)).await?;
            replica.reach(cluster.ledger.position()).await;
        }
        Ok(())
    }
}
