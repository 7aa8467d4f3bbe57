//! After the load, a new cluster is filled from the mirror. The command and the nodes are killed again and again,
//! while a host backs up and restores there.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::{Result, bail, ensure};
use serde::de::IgnoredAny;

use super::{
    Team,
    mirror::{HOST, ids, push},
    roles::REPLACED,
};
use crate::{
    check::Claim,
    load::{Actor, Places, each_at_once, files},
    local::cluster::{Cluster, Node, Setup, Shape},
    record::{Ending, Event, Saved, Snapshot},
    s3::URL,
};

/// Each try may run half as long again as the one before, so the kills meet every step.
const FIRST_TRY: Duration = Duration::from_millis(100);
const MOST_KILLS: i32 = 10;
const RESTORES_AT_ONCE: usize = 8;
/// The code of the error for what a fill hasn't brought yet.
const NOT_YET: &str = "needs_recovery";

struct Fill {
    cluster: Cluster,
    /// Its record is judged.
    actor: Actor,
    /// The same host in the new cluster. The old one knows nothing of its snapshots, so its record isn't judged.
    moved: Actor,
    /// Each backup that the new cluster has confirmed: its snapshot, its digest, and whether the fill had yet to end.
    backups: Vec<(String, String, bool)>,
}

/// The load must have ended. The new cluster is made in `dir`.
pub fn run(team: &Team, dir: &Path) -> Result<()> {
    let actor = Actor::new(&team.places, &team.credential(HOST), None)?;
    push(team, &actor)?;
    let old: Vec<Snapshot> = team.read(&["snapshots"])?;
    let init_options =
        vec![format!("--mirror={URL}"), "--rehearsal".into(), format!("--config={}", team.admin.display())];
    let (shape, setup) = (Shape { nodes: 6, racks: 3, disks: 0 }, Setup { init_options, ..Setup::default() });
    let cluster = Cluster::create_with(&team.places.cairn, dir, shape, "15s", setup)?;
    let places = Places { records: dir.join("records"), ..team.places.clone() };
    let moved = Actor::new(&places, &cluster.readdress(&actor.credential)?, None)?;
    let replaced = cluster.readdress(&team.credential(REPLACED))?;

    let mut fill = Fill { cluster, actor, moved, backups: Vec::new() };
    for kill in 0..MOST_KILLS {
        let is_filling = fill.interrupt(FIRST_TRY.mul_f64(1.5_f64.powi(kill)))?;
        fill.actor.expect_refusal(Claim::RevokedIsRefused, &replaced, &["snapshots"])?;
        if !is_filling {
            return fill.restore_all(&old);
        }
        old.last().into_iter().chain(fastrand::choice(&old)).try_for_each(|row| fill.restore_early(row))?;
    }
    fill.cluster.succeed::<IgnoredAny>(&["mirror", "fill", URL])?;
    fill.restore_all(&old)
}

impl Fill {
    /// Fills for this long beside a backup, and then kills the command and some nodes. Says whether the fill has yet to end.
    fn interrupt(&mut self, after: Duration) -> Result<bool> {
        let Self { cluster, actor, moved, backups } = self;
        files::make_unique(&moved.source(), 20)?;
        let digest = moved.keys.manifest(&moved.source())?.digest;
        let mut command = cluster.start(&["mirror", "fill", URL])?;
        command.process.wait_for(after / 2)?;
        let backup = moved.start_backup(&moved.source(), Some(&moved.cache()), &[])?;
        let (ending, _) = command.finish_within::<IgnoredAny>(after / 2)?;
        ensure!(matches!(ending, Ending::Succeeded | Ending::Killed), "the fill: {ending:?}");
        fastrand::shuffle(&mut cluster.nodes);
        let count = [0, 1, 2, cluster.nodes.len()][fastrand::usize(..4)];
        actor
            .recorder
            .note(Event::Fault(format!("fill {}, and then {count} nodes killed", ending.summary())))?;
        cluster.nodes[..count].iter_mut().try_for_each(Node::kill)?;
        cluster.nodes[..count].iter_mut().try_for_each(Node::start)?;
        let outcome = backup.running.finish::<Saved>()?;
        let is_filling = cluster.until("a node leads", |health| health.leader.is_some())?.recovering;
        ensure!(
            !is_filling || ending == Ending::Killed,
            "the fill has succeeded, but the cluster still waits for it"
        );
        match outcome {
            (Ending::Succeeded, Some(saved)) => backups.push((saved.snapshot, digest, is_filling)),
            (ending, _) if ending.has_code(NOT_YET) => {}
            (ending, _) => bail!("a backup during the fill: {ending:?}"),
        }
        Ok(is_filling)
    }

    fn restore_early(&self, row: &Snapshot) -> Result<()> {
        let (ending, digest, _) = self.actor.restore_as(&self.cluster.admin(), row, &[])?;
        let claim = Claim::FillGivesAllOrNothing;
        if ending.has_code(NOT_YET) {
            return self.actor.probe(claim, "what a refused restore has written", None, digest);
        }
        self.actor.recorder.note(Event::RestoredFor { claim, snapshot: row.id.clone(), ending, digest })
    }

    fn restore_all(&self, old: &[Snapshot]) -> Result<()> {
        let (Self { cluster, actor, backups, .. }, mut expected) = (self, ids(old));
        expected.extend(backups.iter().map(|(snapshot, ..)| snapshot.clone()));
        let new: Vec<Snapshot> = cluster.succeed(&["snapshots"])?;
        let what = "what the new cluster lacks, or lists besides";
        actor.probe(Claim::FillRestores, what, BTreeSet::new(), &expected ^ &ids(&new))?;
        let admin = cluster.admin();
        let restore = |row: &Snapshot| {
            let Some((_, sent, was_filling)) = backups.iter().find(|(snapshot, ..)| *snapshot == row.id)
            else {
                return actor.restore_for(Claim::FillRestores, &admin, row, &[]);
            };
            let claim = if *was_filling { Claim::FillTakesBackups } else { Claim::FillRestores };
            let (ending, digest, _) = actor.restore_as(&admin, row, &[])?;
            actor.probe(claim, &row.id, (Ending::Succeeded, Some(sent)), (ending, digest.as_ref()))
        };
        let share = |first| new.iter().skip(first).step_by(RESTORES_AT_ONCE).try_for_each(restore);
        each_at_once(0..RESTORES_AT_ONCE, share).map(drop)
    }
}
