//! The job that saves every guest.

use std::{collections::BTreeMap, fs};

use anyhow::Result;
use cairn_lab::harness::{ClusterSpec, Process, Signal, signal, wait_for};
use serde_json::Value;

use crate::{
    libvirt::Libvirt,
    rig::{KIB, MIB, Rig, bytes_read},
};

/// The exit code, and each guest's outcome.
type Ended = (Option<i32>, BTreeMap<String, Value>);

pub fn run_job(rig: &Rig, lines: &str) -> Result<Ended> {
    run_job_with(rig, lines, &[])
}

fn run_job_with(rig: &Rig, lines: &str, options: &[&str]) -> Result<Ended> {
    let job = format!("[[job]]\nname = 'guests'\nscratch = {:?}\n{lines}", rig.folder.join("scratch"));
    fs::write(rig.folder.join("jobs.toml"), job)?;
    let mut command = rig.host.command(&["run", "--json", "--jobs=jobs.toml", "--state-dir=state"]);
    let ended = Process::run(command.args(options).current_dir(&rig.folder))?;
    let guests = ended.json()?[0]["guests"].as_array().cloned().unwrap_or_default();
    Ok((ended.code, guests.into_iter().map(|it| (it["guest"].as_str().unwrap().into(), it)).collect()))
}

#[test]
fn each_guest_has_its_own_series_and_one_failure_stops_no_other() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let boot = |name: &str, number: u32| {
        let image = format!("{name}.qcow2");
        rig.image(&image)?;
        rig.boot(name, &[&image], &["-uuid", &format!("{number:08}-0000-0000-0000-000000000000")])
    };
    // The last two have no UUID.
    let (a, b, c, _d) = (boot("a", 1)?, boot("b", 2)?, boot("c", 0)?, boot("d", 0)?);
    let lines = format!("guests = '{}/*.qmp'", rig.folder.display());
    let (code, first) = run_job(&rig, &lines)?;
    assert_eq!((code, first.len()), (Some(0), 4), "{first:?}");
    let series = || Ok::<_, anyhow::Error>(rig.host.json(&["job", "list"])?.as_array().map(Vec::len));
    assert_eq!(series()?, Some(4));
    let failures = |reason| {
        let jobs = rig.host.json(&["job", "list"])?;
        anyhow::Ok(
            jobs.as_array().into_iter().flatten().filter(|job| job.to_string().contains(reason)).count(),
        )
    };

    // The next customer gets the name and even the image, with its bitmap.
    drop(a);
    b.quit()?;
    let _b = rig.boot("b", &["b.qcow2"], &["-uuid", "00000003-0000-0000-0000-000000000000"])?;
    c.io("c", &["write -P 1 1M 4k"])?;
    let (code, second) = run_job(&rig, &lines)?;
    assert!(code == Some(1) && second["a"]["result"] == "failed", "{second:?}");
    for (name, bytes) in [("b", 8 * MIB), ("c", 4 * KIB), ("d", 0)] {
        assert_eq!(bytes_read(&second[name]["backup"]), bytes, "{name}");
        rig.expect_saved(&second[name]["backup"], name, &[&format!("{name}.qcow2")])?;
    }
    assert_eq!((series()?, failures("no QEMU listens")?), (Some(5), 1));
    assert_eq!(run_job(&rig, &format!("{lines}\nskip = ['a']"))?.0, Some(0));
    assert_eq!(run_job(&rig, &lines.replace(".qmp", ".typo"))?.0, Some(1));
    assert_eq!((series()?, failures("no guest to save")?), (Some(5), 5));
    Ok(())
}

#[test]
fn a_job_saves_libvirts_running_and_stopped_guests_whatever_their_names() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    // The running guest gets the number 1.
    let guests = [("web shop", "vda.qcow2"), ("1", "vdb.qcow2")];
    guests.iter().try_for_each(|(name, image)| libvirt.define(name, &[image]))?;
    libvirt.rig.sh("virsh start 'web shop'")?;
    let (code, outcomes) = run_job(&libvirt.rig, "guests = 'libvirt'")?;
    assert_eq!(code, Some(0), "{outcomes:?}");
    guests
        .iter()
        .try_for_each(|(name, image)| libvirt.rig.expect_saved(&outcomes[*name]["backup"], name, &[image]))
}

#[test]
fn another_try_saves_only_the_guests_that_failed() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("a.qcow2")?;
    let _qemu = rig.boot("good", &["a.qcow2"], &[])?;
    rig.sh("touch bad.qmp")?;
    let lines = format!("guests = '{}/*.qmp'", rig.folder.display());
    for tried in [&["bad", "good"][..], &["bad"]] {
        assert_eq!(Vec::from_iter(run_job_with(&rig, &lines, &["--tries=tries"])?.1.into_keys()), tried);
    }
    Ok(())
}

#[test]
fn the_failure_of_a_new_guest_is_called_untold_only_if_it_is() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.sh("touch bad.qmp")?;
    let alone = Process::run(&mut rig.command("backup", "bad", &["--job=alone"]))?;
    assert!(alone.stderr.contains("couldn't be told"), "{alone:?}");
    fs::write(
        rig.folder.join("jobs.toml"),
        format!("[[job]]\nname = 'guests'\nguests = '{}/*.qmp'", rig.folder.display()),
    )?;
    let mut command = rig.host.command(&["run", "--jobs=jobs.toml", "--state-dir=state"]);
    let ended = Process::run(command.current_dir(&rig.folder))?;
    assert!(ended.code == Some(1) && !ended.stderr.contains("couldn't be told"), "{ended:?}");
    assert!(rig.host.json(&["job", "list"])?.to_string().contains("has never been saved here"));
    Ok(())
}

#[test]
fn a_renamed_guest_keeps_its_series_and_has_lost_nothing() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("a.qcow2")?;
    let _qemu = rig.boot("old", &["a.qcow2"], &["-uuid", "11111111-2222-3333-4444-555555555555"])?;
    let first = rig.back_up("old", &["--job=guests"])?;
    rig.sh("mv old.qmp new.qmp")?;
    let ended = Process::run(&mut rig.command("backup", "new", &["--job=guests"]))?.ok()?;
    assert!(!ended.stderr.contains("lost"), "{ended:?}");
    assert_eq!((&ended.json()?["job"], bytes_read(&ended.json()?)), (&first["job"], 0));
    Ok(())
}

#[test]
fn guests_that_share_a_uuid_have_a_series_each_even_when_one_is_away() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let boot = |name: &str| {
        rig.image(&format!("{name}.qcow2"))?;
        rig.boot(name, &[&format!("{name}.qcow2")], &["-uuid", "11111111-2222-3333-4444-555555555555"])
    };
    let lines = format!("guests = '{}/*.qmp'", rig.folder.display());
    let (_shop, first, _copy) = (boot("shop")?, run_job(&rig, &lines)?, boot("copy")?);
    assert_eq!([first.0, run_job(&rig, &lines)?.0], [Some(0); 2]);
    for (name, away) in [("copy", "shop"), ("shop", "copy")] {
        assert_eq!(bytes_read(&run_job(&rig, &format!("{lines}\nskip = ['{away}']"))?.1[name]["backup"]), 0);
    }
    assert_eq!(rig.host.json(&["job", "list"])?.as_array().map(Vec::len), Some(2));
    Ok(())
}

#[test]
fn a_clone_that_is_never_seen_beside_its_original_stays_out_of_that_ones_series() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let save = |name: &str, options: &[&str]| {
        let image = format!("{name}.qcow2");
        rig.image(&image)?;
        let _qemu = rig.boot(name, &[&image], &["-uuid", "11111111-2222-3333-4444-555555555555"])?;
        Process::run(rig.command("backup", name, options).arg("--job=guests"))
    };
    save("shop", &[])?.ok()?;
    let refused = save("copy", &[])?;
    assert!(refused.code != Some(0) && refused.stderr.contains("has the UUID of"), "{refused:?}");
    save("shop", &[])?.ok()?;
    save("copy", &["--force"])?.ok().map(drop)
}

#[test]
fn a_date_finds_the_guest_that_has_the_name_now() -> Result<()> {
    let Some(libvirt) = Libvirt::start()? else { return Ok(()) };
    let (rig, save) = (&libvirt.rig, |name: &str| {
        let saved = run_job(&libvirt.rig, "guests = 'libvirt'")?.1[name]["backup"]["snapshot"].clone();
        anyhow::Ok((saved, format!("--at={}", jiff::Timestamp::now())))
    });
    libvirt.define("vps", &["vda.qcow2"])?;
    let (_, too_early) = save("vps")?;
    libvirt.define("trial", &["vdb.qcow2"])?;
    let (own, then) = save("trial")?;
    rig.sh("virsh undefine vps; virsh domrename trial vps")?;
    save("vps")?;
    let restore = |at| rig.host.json(&["vm", "restore", "vps", rig.folder.join("out").to_str().unwrap(), at]);
    assert!(restore(&too_early).is_err());
    assert_eq!(restore(&then)?["snapshot"], own);
    Ok(())
}

#[test]
fn later_guests_are_read_while_earlier_ones_await_their_commits() -> Result<()> {
    const COMMIT: &str = "backup.record_stored";
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let boot = |name: &&str| {
        rig.image(&format!("{name}.qcow2"))?;
        rig.boot(name, &[&format!("{name}.qcow2")], &[])
    };
    let guests = ["a", "b", "c", "d"].iter().map(boot).collect::<Result<Vec<_>>>()?;
    let lines = format!("guests = '{}/*.qmp'", rig.folder.display());
    rig.cluster.hooks().arm_for_all(COMMIT)?;
    let (code, _) = std::thread::scope(|scope| {
        let job = scope.spawn(|| run_job(&rig, &lines));
        let all_read = wait_for("the last guest to be read", || {
            Ok((guests[3].bitmaps()?.len() == 1 && guests[3].is_released()?).then_some(()))
        });
        let snapshots = rig.host.json(&["snapshots"]);
        let has_room = || Ok(rig.sh("find scratch -type f -size +1")?.is_empty().then_some(()));
        let all_read = all_read.and_then(|()| wait_for("the scratch images to be emptied", has_room));
        rig.cluster.hooks().disarm(COMMIT)?;
        rig.cluster.hooks().release(COMMIT)?;
        all_read?;
        assert_eq!(snapshots?.as_array().map(Vec::len), Some(0));
        job.join().expect("the job doesn't panic")
    })?;
    assert_eq!(code, Some(0));
    Ok(())
}

#[test]
fn a_guest_whose_pass_is_made_again_waits_for_its_lane_without_a_place() -> Result<()> {
    const COMMIT: &str = "backup.record_stored";
    let Some(rig) = Rig::start_with(ClusterSpec::nodes(1).lease("5s"))? else { return Ok(()) };
    let boot = |name: &&str| {
        rig.sh(&format!("qemu-img create -q -f qcow2 {name}.qcow2 1M"))?;
        rig.boot(name, &[&format!("{name}.qcow2")], &[])
    };
    let _guests = ["a", "b", "c", "d", "e", "f"].iter().map(boot).collect::<Result<Vec<_>>>()?;
    let (admin, hooks) = (rig.cluster.admin(), rig.cluster.hooks());
    admin.json(&["policy", "set", "--max-backups=1"])?;
    hooks.arm(COMMIT)?;
    let lines = format!("guests = '{}/*.qmp'", rig.folder.display());
    let (code, guests) = std::thread::scope(|scope| {
        let job = scope.spawn(|| run_job(&rig, &lines));
        let process = hooks.reached(COMMIT)?;
        signal(process, Signal::STOP);
        let is_closed = || Ok((!admin.run(&["status"])?.stdout.contains("1 running")).then_some(()));
        let closed = wait_for("the end of the lease", is_closed);
        signal(process, Signal::CONT);
        hooks.release(COMMIT).and(closed)?;
        job.join().expect("the job doesn't panic")
    })?;
    assert_eq!((code, guests.len()), (Some(0), 6));
    assert!(guests.values().any(|guest| guest["backup"]["retries"].as_u64() > Some(0)), "{guests:?}");
    Ok(())
}
