//! A host that restores itself on the admin's orders, and is killed while it does.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, de::IgnoredAny};

use super::Team;
use crate::{
    check::Claim,
    command::Running,
    load::{Actor, files, random_time},
    record::{Ending, Event},
};

const NAMES: usize = 200;
/// It never changes, so the job never counts as shrunken.
const BALLAST_BYTES: usize = 6 << 20;

#[derive(Deserialize)]
struct Placed {
    order: String,
}

#[derive(Deserialize)]
struct Listed {
    state: String,
    hosts: Vec<Task>,
}

#[derive(Deserialize)]
struct Task {
    state: String,
    saved: Option<String>,
    reason: Option<String>,
}

#[derive(Debug, Deserialize)]
struct Taken {
    order: String,
    result: String,
}

struct Host<'a> {
    team: &'a Team,
    actor: Actor,
    jobs: PathBuf,
}

pub fn run(team: &Team) -> Result<()> {
    let actor = team.enrol("solo-unannounced-orders")?;
    let (source, jobs) = (actor.source(), actor.work.join("jobs.toml"));
    files::change(&source, NAMES, NAMES)?;
    fs::write(source.join("ballast"), files::noise(BALLAST_BYTES))?;
    // Random bytes look like ransomware's work, so the job accepts every loss.
    let path = toml::Value::try_from(&source)?;
    fs::write(
        &jobs,
        format!(
            "orders = ['restore']\n[[job]]\nname = 'files'\npaths = [{path}]\noptions = ['--allow-empty']\n"
        ),
    )?;
    let host = Host { team, actor, jobs };
    team.rounds().try_for_each(|round| host.play(round))
}

impl Host<'_> {
    fn play(&self, round: usize) -> Result<()> {
        let actor = &self.actor;
        let saved = self.change()?;
        self.succeed(&["run"])?;
        let spoilt = self.change()?;
        let order = ["order", "restore", "--host", &actor.host, "--job", "files", "--delete"];
        let id = match self.team.places.ask::<Placed>(&self.team.admin, &order)? {
            (Ending::Succeeded, Some(placed)) => placed.order,
            (Ending::Failed(why), _) if why.contains("has expired already") => {
                return actor.recorder.note(Event::Lapsed(format!("the order of round {round}")));
            }
            (ending, _) => bail!("an order: {ending:?}"),
        };
        if round % 4 == 3 {
            return self.cancel(&id, spoilt);
        }
        let first = self.start(&["order", "take"])?;
        let (mut ending, _) = match round % 4 {
            0 => first.finish::<IgnoredAny>()?,
            _ => first.finish_within(random_time(30..1000))?,
        };
        if ending == Ending::Killed {
            actor.recorder.note(Event::Fault("a host killed at an order".into()))?;
            ending = self.start(&["order", "take"])?.finish::<IgnoredAny>()?.0;
        }
        let listed =
            self.team.read::<Vec<Listed>>(&["order", "list", &id])?.pop().context("it isn't listed")?;
        let Task { state, saved: saved_first, reason } = listed.hosts.first().context("it has no host")?;
        let has_lapsed =
            listed.state == "expired" || reason.as_ref().is_some_and(|it| it.contains("expired"));
        if state != "done" && has_lapsed {
            actor.recorder.note(Event::Lapsed(format!("order {id}")))?;
            return self.cancel(&id, self.digest()?);
        }
        let what = format!("order {id}: how its host ended, and its state, for the reason {reason:?}");
        actor.probe(Claim::OrdersBind, &what, (Ending::Succeeded, "done"), (ending, state))?;
        actor.probe(Claim::OrderRestores, &format!("the files after order {id}"), saved, self.digest()?)?;

        let first = actor.list()?.into_iter().find(|row| Some(&row.id) == saved_first.as_ref());
        let first = first.with_context(|| format!("what order {id} saved first isn't listed"))?;
        let (ending, digest, _) = actor.restore_as(&actor.credential, &first, &[])?;
        let what = format!("what order {id} saved first");
        actor.probe(Claim::OrderRestores, &what, (Ending::Succeeded, Some(spoilt)), (ending, digest))?;
        self.expect_no_change(&id, self.change()?)
    }

    fn cancel(&self, id: &str, digest: String) -> Result<()> {
        self.team.order(&["order", "cancel", id])?;
        self.expect_no_change(id, digest)
    }

    fn expect_no_change(&self, id: &str, digest: String) -> Result<()> {
        // A host that first hears of an order once it has lapsed refuses it, and doesn't exit with 0.
        let (ending, taken) = self.start(&["order", "take"])?.finish::<Vec<Taken>>()?;
        let taken = taken.with_context(|| format!("`order take`: {ending:?}"))?;
        let is_sound = taken.iter().all(|it| it.order == id && it.result == "refused");
        ensure!(is_sound && (ending == Ending::Succeeded || !taken.is_empty()), "{taken:?}: {ending:?}");
        let what = format!("the files, once order {id} had ended");
        self.actor.probe(Claim::OrdersBind, &what, digest, self.digest()?)
    }

    /// Returns the files' new digest.
    fn change(&self) -> Result<String> {
        files::change(&self.actor.source(), NAMES, NAMES / 8)?;
        self.digest()
    }

    fn digest(&self) -> Result<String> {
        Ok(self.actor.keys.manifest(&self.actor.source())?.digest)
    }

    fn start(&self, arguments: &[&str]) -> Result<Running> {
        let mut command = self.team.places.command(&self.actor.credential, &self.actor.cache());
        command.args(arguments).arg("--jobs").arg(&self.jobs);
        Running::start(command.arg("--state-dir").arg(self.actor.work.join("state")))
    }

    fn succeed(&self, arguments: &[&str]) -> Result<()> {
        match self.start(arguments)?.finish::<IgnoredAny>()?.0 {
            Ending::Succeeded => Ok(()),
            ending => bail!("{arguments:?}: {ending:?}"),
        }
    }
}
