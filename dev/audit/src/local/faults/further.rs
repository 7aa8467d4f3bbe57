//! The faults that only a full run draws, since they take long, or need root or other programs.

use std::{fs, os::unix::process::CommandExt, process::Command, thread::sleep, time::Duration};

use anyhow::{Context, Result};
use rustix::process::{Signal, getegid};
use serde::de::IgnoredAny;

use super::{Fault, ROTTING, begin};
use crate::{
    command::{Process, run},
    disk::{rot, swap_for_empty},
    load::{each_at_once, random_time},
    local::{
        cluster::{Cluster, DISK_NOTICE, Node},
        machine::{self, Cut, Volume},
    },
};

/// The first nodes are the victims.
pub fn play(fault: Fault, cluster: &mut Cluster) -> Result<()> {
    let nodes = &mut cluster.nodes;
    match fault {
        Fault::Leaders => (0..5).try_for_each(|_| unseat_leader(cluster)),
        Fault::CrashLoop => (0..4).try_for_each(|_| crash(&mut nodes[..1], Duration::from_secs(3), 1500)),
        Fault::TwoAway => crash(&mut nodes[..2], random_time(15_000..30_000), 1),
        Fault::Storm => storm(nodes),
        Fault::WrongClocks => wrong_clocks(cluster),
        Fault::FailedSyncs => fail_syncs(&mut nodes[..2]),
        Fault::LedgerRot => {
            nodes[0].kill()?;
            rot(&nodes[0].dir.join("data/ledger"))?;
            nodes[0].start()
        }
        Fault::DiskUnplugged => unplug(&mut nodes[0]),
        Fault::DiskRetired => retire_disk(cluster),
        Fault::CodeChanged => ["3+2", "4+2"].into_iter().try_for_each(|code| change_code(cluster, code)),
        Fault::DrainCancelled => cancel_drain(cluster),
        Fault::SeatsTaken => take_seats(cluster),
        Fault::VotersStopped => stop_voters(cluster),
        Fault::DiskHung => hang(&nodes[0]),
        Fault::DiskFull => fill(&mut nodes[0]),
        _ => cut(fault, nodes),
    }
}

fn crash(nodes: &mut [Node], down: Duration, most_millis_up: u64) -> Result<()> {
    nodes.iter_mut().try_for_each(Node::kill)?;
    sleep(down);
    nodes.iter_mut().try_for_each(Node::start)?;
    sleep(random_time(0..most_millis_up));
    Ok(())
}

/// A freeze often ends at about the time of the next election.
fn unseat_leader(cluster: &mut Cluster) -> Result<()> {
    let leader = cluster.await_health(Duration::ZERO)?.leader;
    let Some(node) = cluster.nodes.iter_mut().find(|node| Some(&node.name) == leader.as_ref()) else {
        return Ok(());
    };
    if fastrand::u8(..3) == 0 {
        node.kill().and_then(|()| node.start())?;
    } else {
        node.signal(Signal::STOP)?;
        sleep(random_time(300..2500));
        node.signal(Signal::CONT)?;
    }
    sleep(random_time(500..2500));
    Ok(())
}

/// Moves the voters to the front, and counts them.
fn voters_first(cluster: &mut Cluster) -> Result<usize> {
    let health = cluster.until_healthy()?;
    cluster.nodes.sort_by_key(|node| !health.is_voter(&node.name));
    Ok(cluster.nodes.iter().filter(|node| health.is_voter(&node.name)).count())
}

/// Without the new seats, the crashed voter couldn't count again, and no change would be confirmed.
fn take_seats(cluster: &mut Cluster) -> Result<()> {
    let voters = voters_first(cluster)?;
    // Seats wait for two minutes if one rack would get most of them, so the two are of different racks.
    let rack = cluster.nodes[0].rack;
    cluster.nodes[1..voters].sort_by_key(|node| node.rack == rack);
    cluster.nodes[..2].iter_mut().try_for_each(Node::kill)?;
    cluster.until("five nodes that run have the seats", |health| {
        let is_seated =
            |node: &&Node| health.is_voter(&node.name) && health.state_of(&node.name) == Some("up");
        let has_seat = |node: &Node| health.is_voter(&node.name);
        !cluster.nodes[..2].iter().any(has_seat) && cluster.nodes[2..].iter().filter(is_seated).count() == 5
    })?;
    sleep(random_time(0..4000));
    crash(&mut cluster.nodes[2..3], Duration::ZERO, 1)?;
    cluster.until("a node leads", |health| health.leader.is_some())?;
    cluster.succeed::<IgnoredAny>(&["host", "set", "keeper", "--quota", "none"])?;
    cluster.nodes[..2].iter_mut().try_for_each(Node::start)
}

fn stop_voters(cluster: &mut Cluster) -> Result<()> {
    let voters = voters_first(cluster)?;
    let (frozen, others) = cluster.nodes[..voters].split_last_mut().context("no node is a voter")?;
    frozen.signal(Signal::STOP)?;
    for node in others {
        node.stop().and_then(|()| node.start())?;
        sleep(random_time(0..3000));
    }
    frozen.signal(Signal::CONT)
}

/// One node is emptied, and others crash several times a second while it is rebuilt.
fn storm(nodes: &mut [Node]) -> Result<()> {
    begin(Fault::EmptyDisk, &mut nodes[0])?;
    nodes[0].start()?;
    for _ in 0..20 {
        fastrand::shuffle(nodes);
        crash(&mut nodes[..fastrand::usize(1..=2)], Duration::ZERO, 700)?;
    }
    Ok(())
}

fn wrong_clocks(cluster: &mut Cluster) -> Result<()> {
    let count = [1, 2, cluster.nodes.len()][fastrand::usize(..3)];
    for is_wrong in [true, false] {
        for node in &mut cluster.nodes[..count] {
            node.clock_shift = fastrand::choice(["+3d", "-3d", "+40d", "-2h"]).filter(|_| is_wrong);
        }
        crash(&mut cluster.nodes[..count], Duration::ZERO, 1000)?;
        (0..3 * u8::from(is_wrong)).try_for_each(|_| unseat_leader(cluster))?;
    }
    Ok(())
}

fn fail_syncs(nodes: &mut [Node]) -> Result<()> {
    let rule =
        format!("-einject=fsync,fdatasync:error=EIO:when={}", if fastrand::bool() { "1+" } else { "1+3" });
    let mut tracers = Vec::new();
    for node in nodes {
        let arguments = ["-fqq", "-o/dev/null", "-efsync,fdatasync", &rule, &format!("-p{}", node.id()?)];
        tracers.push(Process::start(Command::new("strace").args(arguments))?);
    }
    sleep(random_time(2000..6000));
    for mut tracer in tracers {
        tracer.id().context("strace didn't stay attached")?;
        tracer.signal(Signal::TERM)?;
        tracer.wait_for(Duration::from_secs(10))?;
    }
    Ok(())
}

/// A disk is away for a while, and returns with what it had.
fn unplug(node: &mut Node) -> Result<()> {
    let Some(disk) = fastrand::choice(&node.disks) else { return Ok(()) };
    let aside = disk.with_extension("unplugged");
    fs::rename(disk, &aside)?;
    sleep(DISK_NOTICE + random_time(0..8000));
    fs::rename(aside, disk)?;
    node.sync()?;
    crash(std::slice::from_mut(node), Duration::ZERO, 1)
}

fn retire_disk(cluster: &mut Cluster) -> Result<()> {
    let node = &mut cluster.nodes[0];
    let Some(old) = node.disks.first().cloned() else { return Ok(()) };
    node.disks[0].set_file_name(fastrand::u32(100..).to_string());
    fs::create_dir(&node.disks[0])?;
    node.set("disks", toml::Value::try_from(&node.disks)?)?;
    sleep(DISK_NOTICE);
    crash(&mut cluster.nodes[..fastrand::usize(..=2)], Duration::ZERO, 1)?;
    cluster.until("the disk has left", |health| {
        let mut disks = health.nodes.iter().flat_map(|member| &member.disks);
        health.healthy && disks.all(|disk| disk["path"].as_str() != old.to_str())
    })?;
    swap_for_empty(&old)
}

fn change_code(cluster: &mut Cluster, code: &str) -> Result<()> {
    cluster.succeed::<IgnoredAny>(&["code", "set", code, "--yes"])?;
    sleep(random_time(0..2000));
    crash(&mut cluster.nodes[..2], Duration::ZERO, 4000)
}

fn cancel_drain(cluster: &mut Cluster) -> Result<()> {
    cluster.nodes.sort_by_key(|node| node.name == ROTTING);
    let name = cluster.nodes[0].name.clone();
    let drain = cluster.start(&["node", "drain", &name, "--yes"])?;
    drain.finish_within::<IgnoredAny>(random_time(300..1500))?;
    crash(&mut cluster.nodes[1..fastrand::usize(1..3)], Duration::ZERO, 1)?;
    // This fails if the drain hadn't begun, or is over.
    cluster.start(&["node", "drain", &name, "--cancel"])?.finish::<IgnoredAny>()?;
    if cluster.until("it is healthy", |health| health.healthy)?.state_of(&name).is_none() {
        let gone = cluster.nodes.remove(0);
        cluster.add_node(gone.rack)?;
    }
    Ok(())
}

/// The thaw is left to a process outside the audit's group, so that it comes even if the audit is killed.
fn hang(node: &Node) -> Result<()> {
    let script = format!("fsfreeze -f \"$0\" && sleep {}; fsfreeze -u \"$0\"", fastrand::u8(2..30));
    let freeze =
        |volume: &Volume| run(Command::new("sh").args(["-c", &script]).arg(&volume.0).process_group(0));
    each_at_once(some_volumes(node)?, freeze).map(drop)
}

/// Both of a node's volumes, or just the one for shards.
fn some_volumes(node: &Node) -> Result<&[Volume]> {
    node.volumes.get(fastrand::usize(..2)..2).context("this fault needs --machines")
}

/// Something else takes all of a node's room, and its power fails meanwhile.
fn fill(node: &mut Node) -> Result<()> {
    let fillers = Vec::from_iter(some_volumes(node)?.iter().map(|volume| volume.0.join("filler")));
    for filler in &fillers {
        // This fails once it has taken all that there is.
        let _ =
            rustix::fs::fallocate(fs::File::create(filler)?, rustix::fs::FallocateFlags::empty(), 0, 1 << 40);
    }
    node.sync()?;
    sleep(random_time(2000..10_000));
    crash(std::slice::from_mut(node), Duration::ZERO, 6000)?;
    fillers.iter().try_for_each(fs::remove_file)?;
    node.sync()
}

/// A command gives up if no node answers for ten seconds, so the cuts that stop all work are shorter.
fn cut(fault: Fault, nodes: &[Node]) -> Result<()> {
    let hosts = getegid().as_raw();
    let groups = |nodes: &[Node]| nodes.iter().map(|node| node.group).collect::<Option<Vec<_>>>();
    let (few, others) = nodes.split_at(match fault {
        Fault::Split => nodes.len() / 2,
        Fault::BrokenPaths | Fault::FlakyLink => 1,
        _ => fastrand::usize(1..=2),
    });
    let (of_few, mut of_others) = groups(few).zip(groups(others)).context("this fault needs --machines")?;
    let calls = |groups: &[u32], nodes: &[Node]| {
        Vec::from_iter(
            groups.iter().flat_map(|&group| nodes.iter().map(move |node| (group, node.address.port()))),
        )
    };
    of_others.extend(fastrand::bool().then_some(hosts));
    let (outward, inward) = (calls(&of_few, others), calls(&of_others, few));
    let (paths, most_millis) = match fault {
        Fault::Isolated => {
            ([[&outward[..], &inward].concat(), outward, inward][fastrand::usize(..3)].clone(), 20_000)
        }
        Fault::BrokenPaths => (fastrand::choose_multiple([outward, inward].concat(), 2), 20_000),
        Fault::FlakyLink => (inward, 20_000),
        Fault::HiddenFromHosts => (calls(&[hosts], few), 20_000),
        Fault::Split => ([outward, inward].concat(), 5000),
        Fault::HostsOffline => (calls(&[hosts], nodes), 4000),
        _ => unreachable!("{fault:?} is no further fault"),
    };
    let ways = match fault {
        Fault::FlakyLink => &[Cut::Lossy, Cut::ResetAtRandom][..],
        _ => &[Cut::Dropped, Cut::Dropped, Cut::Reset, Cut::AnswersLost],
    };
    machine::cut(&paths, ways[fastrand::usize(..ways.len())])?;
    sleep(random_time(1000..most_millis));
    machine::heal()
}
