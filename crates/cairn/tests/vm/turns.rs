//! How the guests of a job take turns. Those that a run leaves without theirs are reported, and get it in the next.

use std::{fs, time::Instant};

use anyhow::Result;
use cairn_lab::harness::{Process, Signal, signal, wait_for};

use crate::{
    hypervisors::run_job,
    rig::{HELD, MIB, Rig, bytes_read},
};

#[test]
fn guests_that_two_others_kept_waiting_are_reported_and_get_a_lane_next_time() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let (names, hooks) = (["db1", "db2", "web"], rig.cluster.hooks());
    let lines = format!("guests = '{}/*.qmp'", rig.folder.display());
    let mut guests = Vec::new();
    for name in names {
        rig.sh(&format!("qemu-img create -q -f qcow2 {name}.qcow2 1M"))?;
        guests.push(rig.boot(name, &[&format!("{name}.qcow2")], &[])?);
        let others = Vec::from_iter(names.into_iter().filter(|other| *other != name));
        assert_eq!(run_job(&rig, &format!("{lines}\nskip = {others:?}"))?.0, Some(0));
    }
    fs::write(rig.folder.join("jobs.toml"), rig.sh("grep -v ^skip jobs.toml")?)?;
    // Stops a run while its first two guests are held, and returns those.
    let stopped_run = || {
        hooks.arm_for_all(HELD)?;
        let mut command = rig.host.command(&["run", "--jobs=jobs.toml", "--state-dir=state"]);
        let run = Process::start(command.current_dir(&rig.folder))?;
        let held = wait_for("two guests to be held", || {
            let mut held = Vec::new();
            for (name, guest) in names.into_iter().zip(&guests) {
                held.extend((!guest.is_released()?).then_some(name));
            }
            Ok((held.len() == 2).then_some(held))
        });
        signal(run.pid(), Signal::TERM);
        // Until the hook is released, only the signal can make the run let go of them.
        let heeded = wait_for("the signal to be heeded", || {
            Ok(guests
                .iter()
                .try_fold(true, |all, guest| anyhow::Ok(all && guest.is_released()?))?
                .then_some(()))
        });
        hooks.disarm(HELD)?;
        hooks.release(HELD)?;
        run.wait().and(heeded).and(held)
    };
    let is_reported =
        || anyhow::Ok(rig.host.json(&["job", "list", "--troubled"])?.to_string().contains("list-of-guests"));
    assert_eq!(stopped_run()?, ["db1", "db2"]);
    assert!(is_reported()?);
    assert!(stopped_run()?.contains(&"web"));
    assert_eq!((run_job(&rig, &lines)?.0, is_reported()?), (Some(0), false));
    Ok(())
}

#[test]
fn guests_that_are_read_side_by_side_keep_to_one_limit() -> Result<()> {
    const BYTES_A_SECOND: u64 = 4 * MIB;
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let boot = |name: &&str| {
        rig.image(&format!("{name}.qcow2"))?;
        rig.boot(name, &[&format!("{name}.qcow2")], &[])
    };
    let _guests = ["a", "b", "c"].iter().map(boot).collect::<Result<Vec<_>>>()?;
    let lines = format!("guests = '{}/*.qmp'\noptions = ['--limit-read=4MiB']", rig.folder.display());
    let began = Instant::now();
    let (code, guests) = run_job(&rig, &lines)?;
    let bytes = guests.values().map(|guest| bytes_read(&guest["backup"])).sum::<u64>();
    assert_eq!((code, bytes), (Some(0), 24 * MIB));
    // A slow machine only makes it longer.
    assert!(began.elapsed().as_secs() + 1 >= bytes / BYTES_A_SECOND, "{:?}", began.elapsed());
    Ok(())
}
