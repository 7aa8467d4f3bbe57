//! A guest moves between hypervisors that are members of one host, and so share its series. Its backups are also read
//! in the ways that bring a guest back.

use std::{fs, path::Path, process::Command};

use anyhow::{Context, Result, ensure};
use rustix::process::Signal;
use serde::de::IgnoredAny;

use super::{Team, hypervisor::Guest};
use crate::{
    check::Claim,
    command::{self, POLL, Running},
    load::{Actor, DISK_PATH, Places},
    manifest::Manifest,
    record::{Ending, Event, Snapshot},
};

const HOST: &str = "solo-pool";
const HARDWARE: &str = "-uuid 11111111-2222-3333-4444-555555555555 -device virtio-blk-pci,drive=disk";

struct Member {
    name: String,
    actor: Actor,
}

pub fn run(team: &Team) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (mut guest, mut content) = Guest::create(folder.path(), HARDWARE)?;
    let (mut here, mut there) = (Member::add(team, "first")?, Member::add(team, "second")?);
    // The series' newest snapshot, and the member that made it.
    let mut newest: Option<(Snapshot, String)> = None;
    for round in team.many_rounds() {
        guest.work(&mut content)?;
        if fastrand::u8(..4) > 0 {
            guest.shut_down()?;
            std::mem::swap(&mut here, &mut there);
            guest = Guest::boot(folder.path(), HARDWARE)?;
            guest.work(&mut content)?;
        }
        if round % 4 == 1 {
            team.order(&["host", "revoke", HOST, "--member", &there.name])?;
            there.actor.expect_refusal(Claim::RevokedIsRefused, &there.actor.credential, &["snapshots"])?;
            there = Member::add(team, &format!("new{round}"))?;
        }
        let Member { name, actor } = &here;
        let has_moved = newest.as_ref().is_some_and(|(_, maker)| maker != name);
        let claim = if has_moved { Claim::MovedGuestRestores } else { Claim::RunningGuestRestores };
        let Some(id) = guest.back_up(actor, claim, &["--machine", name], &mut content)? else { continue };
        let snapshot = actor.list_and_restore(&id)?;
        read_as_disk(team, actor, &id)?;
        if let Some((older, _)) = newest.replace((snapshot, name.clone())) {
            team.forget(actor, &older)?;
        }
    }
    Ok(())
}

impl Member {
    /// Members share one record, and each has a cache of its own.
    fn add(team: &Team, name: &str) -> Result<Self> {
        let credential = team.credential(&format!("{HOST}-{name}"));
        team.order(&["host", "add", HOST, "--member", name, "--out", &credential.to_string_lossy()])?;
        let places = Places { caches: team.places.caches.join(name), ..team.places.clone() };
        Ok(Self { name: name.into(), actor: Actor::new(&places, &credential, None)? })
    }
}

/// Has QEMU's tool read the disk from an export, or from a restored qcow2 image.
fn read_as_disk(team: &Team, actor: &Actor, snapshot: &str) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let [socket, restored, cache] = ["socket", "restored", "cache"].map(|name| folder.path().join(name));
    let content = if fastrand::bool() {
        let mut command = team.places.command(&actor.credential, &cache);
        command.args(["serve-nbd", snapshot, &format!("/{DISK_PATH}"), "--socket"]).arg(&socket);
        let mut server = Running::start(&mut command)?;
        while !socket.exists() {
            ensure!(!server.process.wait_for(POLL)?, "serve-nbd: {}", server.log()?);
        }
        let content = convert(folder.path(), "raw", &format!("nbd+unix://?socket={}", socket.display()));
        // A server that was killed would leave its pin behind.
        server.stop_with(Signal::TERM)?;
        let (ending, _) = server.finish::<IgnoredAny>()?;
        content.with_context(|| format!("serve-nbd: {ending:?}"))?
    } else {
        let target = restored.to_string_lossy();
        let restore = ["vm", "restore", "guest", &target, "--snapshot", snapshot, "--format=qcow2"];
        team.places.succeed::<IgnoredAny>(&actor.credential, &restore)?;
        convert(folder.path(), "qcow2", "restored/disk.qcow2")?
    };
    let (claim, digest) = (Claim::ExportIsExact, Some(Manifest::of_stream(&content).digest));
    actor.recorder.note(Event::RestoredFor {
        claim,
        snapshot: snapshot.into(),
        ending: Ending::Succeeded,
        digest,
    })
}

fn convert(folder: &Path, format: &str, source: &str) -> Result<Vec<u8>> {
    command::run(
        Command::new("qemu-img").args(["convert", "-f", format, "-Oraw", source, "raw"]).current_dir(folder),
    )?;
    Ok(fs::read(folder.join("raw"))?)
}
