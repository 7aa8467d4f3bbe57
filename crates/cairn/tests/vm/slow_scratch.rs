//! A sync of the scratch files takes seconds on a busy disk. Only that guest's commit may wait for it.

use std::{fs, process::Command};

use anyhow::Result;
use cairn_lab::harness::{Process, wait_for};

use crate::rig::{HELD, Rig, has};

/// The keepers among the descendants of a process.
fn keepers_below(process: &str) -> Vec<String> {
    if fs::read(format!("/proc/{process}/cmdline")).is_ok_and(|words| words.ends_with(b"vm\0keep\0")) {
        return vec![process.into()];
    }
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let children = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    String::from_iter(children).split_whitespace().flat_map(keepers_below).collect()
}

/// Its syncs hang until the returned process is dropped.
fn stall_syncs(keeper: &str) -> Result<Process> {
    let options = ["-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=2000s", "-p", keeper];
    let tracer = Process::start(Command::new("strace").args(options))?;
    wait_for("strace to attach", || Ok(tracer.stderr()?.contains("attached").then_some(())))?;
    Ok(tracer)
}

#[test]
fn no_guest_is_held_or_kept_waiting_while_scratch_files_are_synced() -> Result<()> {
    let (true, Some(rig)) = (has("strace")?, Rig::start()?) else { return Ok(()) };
    if !rustix::process::geteuid().is_root() {
        eprintln!("skipped: it takes the right to trace another's child");
        return Ok(());
    }
    let boot = |(name, thread): (&str, &str)| {
        rig.image(&format!("{name}.qcow2"))?;
        let device = format!("-device virtio-blk-pci,drive=disk{thread}");
        let options = format!("-object iothread,id=io -drive file={name}.qcow2,id=disk,if=none {device}");
        rig.boot(name, &[], &Vec::from_iter(options.split(' ')))
    };
    // An older QEMU shows a disk with an I/O thread through a stage, which is another scratch file.
    let guests = [("a", ""), ("b", ",iothread=io"), ("c", "")];
    let guests = guests.into_iter().map(boot).collect::<Result<Vec<_>>>()?;
    let (folder, hooks) = (rig.folder.display(), rig.cluster.hooks());
    let job = format!("[[job]]\nname = 'guests'\nscratch = '{folder}/scratch'\nguests = '{folder}/*.qmp'");
    fs::write(rig.folder.join("jobs.toml"), job)?;

    hooks.arm_for_all(HELD)?;
    let mut command = rig.host.command(&["run", "--jobs=jobs.toml", "--state-dir=state"]);
    let run = Process::start(command.current_dir(&rig.folder))?;
    let keepers = wait_for("two keepers", || {
        Ok(Some(keepers_below(&run.pid().to_string())).filter(|keepers| keepers.len() == 2))
    })?;
    let tracers = keepers.iter().map(|keeper| stall_syncs(keeper)).collect::<Result<Vec<_>>>()?;
    hooks.disarm(HELD)?;
    hooks.release(HELD)?;

    let snapshots = || anyhow::Ok(rig.host.json(&["snapshots"])?.as_array().map_or(0, Vec::len));
    wait_for("two syncs to hang, and the third guest to be saved", || {
        let all_hang = tracers.iter().all(|it| it.stderr().is_ok_and(|said| said.contains("fdatasync(")));
        Ok((all_hang && snapshots()? > 0).then_some(()))
    })?;
    for guest in &guests {
        assert!(guest.is_released()?);
    }
    assert_eq!(snapshots()?, 1);
    drop(tracers);
    run.wait()?.ok()?;
    assert_eq!(snapshots()?, 3);
    Ok(())
}
