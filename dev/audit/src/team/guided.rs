//! A host whose backups go by the journal of changes. Its service is killed now and then, and its volume loses power.

use std::{fs, path::Path, process::Command, thread::sleep, time::Duration};

use anyhow::{Result, ensure};
use rustix::process::Signal;

use super::Team;
use crate::{
    command::Process,
    load::{Actor, WRITES_SOCKET, files, host, mapped::Mapped, wait_until},
    local::machine::Volume,
    record::Event,
};

/// So many that most folders have no change, and aren't visited.
const BRANCHES: usize = 30;
const NAMES: usize = 10;
/// A file that had changed within the settle time is visited again whatever the journal says, which would hide a miss.
const SETTLED: Duration = Duration::from_millis(1100);

/// `cairn watch-writes`. It is stopped in order when dropped, so that it removes its trace buffer from the kernel.
struct Service(Process);

impl Service {
    fn start(team: &Team, volume: &Volume, socket: &Path) -> Result<Self> {
        let journal = socket.with_extension("journal");
        let _ = fs::remove_file(&journal);
        let mut command = Command::new(&team.places.cairn);
        command.env(WRITES_SOCKET, socket).args(["watch-writes", "--only"]).arg(&volume.0);
        let log = fs::File::options().create(true).append(true).open(socket.with_extension("log"))?;
        let mut process = Process::start(command.stderr(log))?;
        wait_until(|| Ok(journal.exists() || process.has_ended()?))?;
        ensure!(!process.has_ended()?, "`watch-writes` has ended; see {:?}", socket.with_extension("log"));
        Ok(Self(process))
    }

    fn kill(mut self) -> Result<()> {
        self.0.signal(Signal::KILL)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        let _ = self.0.signal(Signal::TERM).and_then(|()| self.0.wait_for(Duration::from_secs(30)));
    }
}

pub fn run(team: &Team) -> Result<()> {
    let actor = team.enrol("guided")?;
    let (volume, socket) = (Volume::create(&actor.work.join("volume"))?, actor.work.join("socket"));
    let source = volume.0.join("source");
    (0..BRANCHES).try_for_each(|number| files::change(&source.join(number.to_string()), NAMES, NAMES))?;
    let mut service = Service::start(team, &volume, &socket)?;
    let mut mapped = Mapped::open(&source.join("mapped"))?;
    for round in team.many_rounds() {
        if round % 8 == 5 {
            service.kill()?;
            change(&source)?;
            if fastrand::bool() {
                drop(mapped);
                volume.sync()?;
                change(&source)?;
                volume.cut_power()?;
                mapped = Mapped::open(&source.join("mapped"))?;
                note(&actor, "a journal's volume lost power")?;
            }
            service = Service::start(team, &volume, &socket)?;
            note(&actor, "the journal's service killed")?;
        }
        change(&source)?;
        if fastrand::bool() {
            mapped.scribble();
        }
        sleep(SETTLED);
        host::back_up_by(&actor, |options| actor.start_guided(&source, &socket, options))?;
        host::harm_cache(&actor, &actor.cache())?;
    }
    Ok(())
}

fn note(actor: &Actor, fault: &str) -> Result<()> {
    actor.recorder.note(Event::Fault(fault.into()))
}

/// Changes files in a few branches, and may have two branches trade names.
fn change(source: &Path) -> Result<()> {
    let branch = || source.join(fastrand::usize(..BRANCHES).to_string());
    for _ in 0..fastrand::u8(..4) {
        files::change(&branch(), NAMES, fastrand::usize(1..4))?;
    }
    let (one, other, aside) = (branch(), branch(), source.join("aside"));
    if one != other && fastrand::u8(..3) == 0 {
        [(&one, &aside), (&other, &one), (&aside, &other)]
            .into_iter()
            .try_for_each(|(from, to)| fs::rename(from, to))?;
    }
    Ok(())
}
