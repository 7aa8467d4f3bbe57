//! `cairn backup --nbd`, against QEMU's server.

use anyhow::Result;
use cairn_lab::{
    harness::{Client, ClusterSpec, LocalCluster, Process, Signal},
    qcow::{Qcow, SAVED_AS},
};

const SIZE: u64 = 20 << 20;

fn start() -> Result<(LocalCluster, Qcow)> {
    let cluster = LocalCluster::start(env!("CARGO_BIN_EXE_cairn"), ClusterSpec::nodes(1))?;
    let image = Qcow::create(cluster.path("image"), &format!("qemu-img create -q -f qcow2 disk {SIZE}"))?;
    image.write(&[(0, 9 << 20)]).map(|()| (cluster, image))
}

#[test]
fn every_kept_snapshot_restores_after_random_writes_killed_backups_and_collections() -> Result<()> {
    let (cluster, mut image) = start()?;
    let (host, mut rng, mut kept) =
        (cluster.host("hypervisor")?, fastrand::Rng::with_seed(1), Vec::<String>::new());
    for round in 0..12 {
        image.write(&Vec::from_iter(
            (0..1 << rng.u32(1..7)).map(|_| (rng.u64(..SIZE / 512 - 16) * 512, rng.usize(1..16) * 512)),
        ))?;
        image.sh(&format!("qemu-io -d unmap -c 'discard -q {} 128k' disk", rng.u64(..100) << 16))?;
        if round % 4 == 2 {
            image.back_up(&host, |command| {
                cluster.hooks().arm("backup.pack_stored")?;
                let backup = Process::start(command)?;
                cluster.hooks().reached("backup.pack_stored")?;
                backup.signal(Signal::KILL);
                let killed = backup.wait();
                cluster.hooks().release("backup.pack_stored").and(killed)
            })?;
            continue;
        }
        // Its bitmap then says too little about the snapshot before it.
        if round == 8 {
            cluster.admin().run(&["forget", &kept.pop().unwrap()])?.ok()?;
        }
        let report = image.back_up(&host, Process::run)?.ok()?.json()?;
        let expected =
            [(0, "no_parent"), (8, "no_bitmap")].into_iter().find(|(at, _)| *at == round).map(|(_, why)| why);
        assert_eq!(report["disks"][0]["read_whole"].as_str(), expected, "{report}");
        assert!(round == 0 || report["bytes_new"].as_u64() < Some(1 << 20), "{report}");
        assert!(expected.is_some() || report["bytes_read"].as_u64() < Some(1 << 20), "{report}");
        let snapshot = report["snapshot"].as_str().unwrap();
        image.sh(&format!("qemu-img convert disk {snapshot}"))?;
        kept.push(snapshot.into());
        if round % 6 == 5 {
            cluster.admin().run(&["forget", &kept.remove(0), &kept.remove(1)])?.ok()?;
            cluster.admin().run(&["gc", "--grace", "0s"])?.ok()?;
        }
    }
    cluster.admin().run(&["check", "--read-data"])?.ok()?;
    for snapshot in &kept {
        image.expect_restores(&host, snapshot, snapshot)?;
        let dumped = host.command(&["dump", snapshot, SAVED_AS]).output()?;
        assert!(dumped.stdout == std::fs::read(image.folder.join(snapshot))?);
    }
    Ok(())
}

#[test]
fn a_bitmap_that_cannot_be_trusted_is_refused_where_nothing_else_can_be_read() -> Result<()> {
    let (cluster, mut image) = start()?;
    let host = cluster.host("hypervisor")?;
    let marked_only = |command: &mut std::process::Command| Process::run(command.arg("--marked-only"));
    image.back_up(&host, Process::run)?.ok()?;
    image.write(&[(4096, 4096)])?;
    let snapshot = image.back_up(&host, marked_only)?.snapshot()?;
    image.expect_restores(&host, &snapshot, "disk")?;
    image.sh(&format!("qemu-img resize -q --shrink disk 4M; qemu-img resize -q disk {SIZE}"))?;
    let refused = image.back_up(&host, marked_only)?;
    assert!(refused.code != Some(0) && refused.stderr.contains("zeros"), "{refused:?}");
    image.sh("qemu-img resize -q disk +1M")?;
    let refused = image.back_up(&host, marked_only)?;
    assert!(refused.code != Some(0) && (refused.stdout + &refused.stderr).contains("its size has changed"));
    Ok(())
}

#[test]
fn only_the_marked_blocks_of_a_disk_of_over_4_gib_are_read() -> Result<()> {
    let (cluster, mut image) = start()?;
    let host = cluster.host("hypervisor")?;
    image.sh("qemu-img resize -q disk 5G")?;
    image.back_up(&host, Process::run)?.ok()?;
    image.write(&[(9 << 29, 4096)])?;
    let saved = image.back_up(&host, |command| Process::run(command.arg("--marked-only")))?.ok()?;
    assert_eq!(saved.json()?["bytes_read"], 4096);
    Ok(())
}

#[test]
fn a_write_past_a_cut_in_its_cluster_is_saved_once_the_disk_has_grown_back() -> Result<()> {
    let (cluster, mut image) = start()?;
    let host = cluster.host("hypervisor")?;
    image.back_up(&host, Process::run)?.ok()?;
    for (cut, preallocation) in [(9156 << 10, "off"), (12292 << 10, "off"), (16388 << 10, "full")] {
        image.write(&[(cut + 8192, 4096)])?;
        image.sh(&format!(
            "qemu-img resize -q --shrink disk {cut}; qemu-img resize -q --preallocation={preallocation} disk {SIZE}"
        ))?;
        let snapshot = image.back_up(&host, Process::run)?.ok()?.snapshot()?;
        image.expect_restores(&host, &snapshot, "disk")?;
    }
    Ok(())
}

#[test]
fn a_disk_that_would_take_hours_to_map_is_refused() -> Result<()> {
    let (cluster, _) = start()?;
    let socket = cluster.path("socket");
    let _server =
        Process::start(std::process::Command::new("nbdkit").arg("-fU").arg(&socket).args(["null", "1E"]))?;
    cairn_lab::harness::wait_for("nbdkit", || Ok(std::os::unix::net::UnixStream::connect(&socket).ok()))?;
    let refused = cluster.host("hypervisor")?.run(&[
        "backup",
        "--nbd",
        &format!("nbd+unix:///?socket={}", socket.display()),
    ])?;
    assert!(refused.code != Some(0) && (refused.stdout + &refused.stderr).contains("256 TiB at most"));
    Ok(())
}

#[test]
fn a_job_may_change_between_an_image_and_a_stream_of_the_same_bytes() -> Result<()> {
    let (cluster, mut image) = start()?;
    let (host, raw) = (cluster.host("hypervisor")?, image.folder.join("raw"));
    for offset in [4096, 5 << 20] {
        image.back_up(&host, Process::run)?.ok()?;
        image.write(&[(offset, 4096)])?;
        let snapshot = image.back_up(&host, Process::run)?.snapshot()?;
        image.expect_restores(&host, &snapshot, "disk")?;
        image.sh("qemu-img convert disk raw")?;
        let words = [
            "backup",
            "--json",
            "--job=guest",
            "--stdin-filename",
            SAVED_AS,
            "--stdin-from-command",
            "--",
            "cat",
        ];
        let snapshot = Process::run(host.command(&words).arg(&raw))?.snapshot()?;
        image.expect_restores(&host, &snapshot, "disk")?;
    }
    Ok(())
}

#[test]
fn a_plain_backup_names_a_thin_image_whenever_its_backing_file_is_left_out() -> Result<()> {
    let (cluster, image) = start()?;
    let host = cluster.host("hypervisor")?;
    image.sh("mkdir -p all/guests; mv disk all; qemu-img create -q -f qcow2 -F qcow2 -b ../disk all/guests/thin; sleep 0.1")?;
    let back_up = |options: &[&str], is_complete: bool| -> Result<u64> {
        let finished =
            host.start_backup(&image.folder.join("all"), &[&["--job=files"], options].concat())?.wait()?;
        let is_named = finished.stderr.contains("guests/thin") && finished.stderr.contains("backing file");
        assert_eq!((finished.code == Some(0), is_named), (is_complete, !is_complete), "{}", finished.stderr);
        Ok(finished.json()?["bytes_read"].as_u64().unwrap())
    };
    back_up(&["--exclude=disk"], false)?;
    back_up(&[], true)?;
    assert_eq!(back_up(&["--exclude=disk", "--allow-empty"], false)?, 0);
    image.sh("mv all/guests all/old-guests")?;
    assert_eq!(back_up(&["--exclude=disk"], false)?, 0);
    image
        .sh("mv all/old-guests all/guests; qemu-img convert all/guests/thin flat; mv flat all/guests/thin")?;
    back_up(&["--exclude=disk"], true)?;
    image.sh("qemu-img create -q -f vmdk base 1M")?;
    for options in
        ["vmdk -F vmdk -b $PWD/base", "qcow2 -o data_file=$PWD/data", "vmdk -o subformat=monolithicFlat"]
    {
        image.sh(&format!("qemu-img create -q -f {options} all/guests/thin 1M"))?;
        back_up(&["--exclude=disk", "--exclude=*-flat", "--allow-empty"], false)?;
    }
    Ok(())
}

#[test]
fn an_unchanged_image_that_the_parents_record_lacks_is_checked_too() -> Result<()> {
    let (cluster, image) = start()?;
    let host = cluster.host("hypervisor")?;
    image.sh("mkdir all; qemu-img create -q -f qcow2 -o cluster_size=4k -F qcow2 -b $PWD/disk thin
        for n in $(seq 200); do cp thin all/$(printf %0200d $n).img; done")?;
    let flawed = cairn_lab::harness::wait_for("a backup that reads nothing", || {
        let report = host.start_backup(&image.folder.join("all"), &[])?.wait()?.json()?;
        Ok((report["bytes_read"] == 0).then(|| report["flawed_files"].clone()))
    })?;
    assert_eq!(flawed, 200);
    Ok(())
}

#[test]
fn a_bitmap_counts_only_within_its_series_as_other_disks_may_have_one_of_that_name() -> Result<()> {
    let (cluster, mut image) = start()?;
    let host = cluster.host("hypervisor")?;
    image.back_up(&host, Process::run)?.ok()?;
    let bitmap = image.bitmap.clone().unwrap();
    image.sh(&format!("qemu-img bitmap --remove disk {bitmap}; qemu-io -c 'write -q 0 4k' disk; qemu-img bitmap --add disk {bitmap}"))?;
    let snapshot = image.back_up(&host, |command| Process::run(command.arg("--tag=other")))?.snapshot()?;
    image.expect_restores(&host, &snapshot, "disk").map(drop)
}

#[test]
fn a_restored_image_keeps_its_small_holes_and_a_second_restore_tells_whether_it_has_changed() -> Result<()> {
    let (cluster, mut image) = start()?;
    let (host, target) = (cluster.host("hypervisor")?, image.folder.join("target"));
    image.back_up(&host, Process::run)?.ok()?;
    image.write(&Vec::from_iter((0..SIZE).step_by(64 << 10).map(|offset| (offset, 4096))))?;
    let snapshot = image.back_up(&host, Process::run)?.snapshot()?;
    let restore = || {
        let report = host.run(&["restore", "--json", &snapshot, target.to_str().unwrap()])?.ok()?.json()?;
        image
            .sh(&format!("qemu-img compare -F raw disk target{SAVED_AS}"))
            .map(|_| report["unchanged"].clone())
    };
    assert_eq!(restore()?, 0);
    let is_sparse = image.sh(&format!("test $(du -m target{SAVED_AS} | cut -f1) -le 11")).is_ok();
    assert_eq!((restore()?, is_sparse), (1.into(), true));
    // In an old block, in a new one, and in a small hole.
    for offset in [5000, 64 << 10, (12 << 20) + 5000] {
        image.sh(&format!(
            "f=target{SAVED_AS}; touch -r $f time; qemu-io -f raw -c 'write -q {offset} 9' $f; touch -r time $f"
        ))?;
        assert_eq!(restore()?, 0);
    }
    Ok(())
}

#[test]
fn a_backing_file_counts_as_saved_if_it_lies_behind_a_named_symlink() -> Result<()> {
    let (cluster, image) = start()?;
    let host = cluster.host("hypervisor")?;
    image.sh("mkdir real; mv disk real; ln -s real link; qemu-img create -q -f qcow2 -F qcow2 -b $PWD/real/disk real/thin")?;
    for (options, code) in [(&[][..], 0), (&["--exclude=disk"], 3)] {
        let finished = host.start_backup(&image.folder.join("link"), options)?.wait()?;
        assert_eq!(finished.code, Some(code), "{}", finished.stderr);
    }
    Ok(())
}

#[test]
fn a_host_whose_clock_lags_makes_its_spot_check() -> Result<()> {
    const CAIRN: &str = env!("CARGO_BIN_EXE_cairn");
    let folder = tempfile::tempdir()?;
    // Each of the 4,096 stripes has one block of data, and some 24 are due in four hours.
    let mut image = Qcow::create(
        folder.path().into(),
        &format!(
            r#"qemu-img create -q -f qcow2 -o cluster_size=4096 disk 16G
            qemu-img bench -w -t unsafe -c 4096 -s 4096 -S 4M --pattern 7 disk
            echo +0h >clock
            echo '#!/bin/sh' >node
            echo "export DONT_FAKE_MONOTONIC=1 FAKETIME_NO_CACHE=1 FAKETIME_TIMESTAMP_FILE='$PWD/clock'" >>node
            echo 'LD_PRELOAD=/usr/\$LIB/faketime/libfaketimeMT.so.1 exec {CAIRN:?} "$@"' >>node
            chmod +x node"#
        ),
    )?;
    let cluster = LocalCluster::start(image.folder.join("node"), ClusterSpec::nodes(1))?;
    let host = Client { binary: CAIRN.into(), ..cluster.host("hypervisor")? };
    image.back_up(&host, Process::run)?.ok()?;
    let mut hours = 0;
    // A new cluster may doubt its first parents.
    let disk = cairn_lab::harness::wait_for("a backup by the bitmap", || {
        hours += 4;
        image.sh(&format!("echo +{hours}h >draft; mv draft clock"))?;
        let disk = image.back_up(&host, Process::run)?.ok()?.json()?["disks"][0].clone();
        Ok(disk["read_whole"].is_null().then_some(disk))
    })?;
    // One block is read to see that the disk hasn't shrunk.
    assert!((2..100).contains(&(disk["bytes_checked"].as_u64().unwrap() / 4096)), "{disk}");
    Ok(())
}

#[test]
fn a_hosts_own_folder_does_not_hide_a_guest_of_its_name() -> Result<()> {
    let (cluster, mut image) = start()?;
    let (host, own, out) = (cluster.host("hypervisor")?, cluster.path("own"), cluster.path("out"));
    let (snapshot, folder) =
        (image.back_up(&host, Process::run)?.snapshot()?, SAVED_AS.rsplit_once('/').unwrap().0);
    cairn_lab::fleet::write(&own.join("installer.raw"), b"the host's own")?;
    host.run(&["backup", folder, "--read-from", &format!("{folder}={}", crate::text(&own))])?.ok()?;
    assert_eq!(host.json(&["vm", "restore", &folder[1..], crate::text(&out)])?["snapshot"], snapshot);
    Ok(())
}

#[test]
fn the_guides_script_trusts_no_bitmap_from_before_an_external_snapshot() -> Result<()> {
    let (cluster, image) = start()?;
    let (host, guide) = (cluster.host("hypervisor")?, crate::manual::Page::read("docs/images.md"));
    let night = |before: &str| {
        let script = format!("{before}\n{}", guide.block_with("last-bitmap"));
        let mut shell = crate::manual::shell(&script, &image.folder);
        let ended = Process::run(shell.env("CAIRN_CONFIG", &host.config))?.ok()?;
        cairn_lab::harness::wait_for("the export's end", || {
            Ok(image.sh("qemu-io -c flush disk.qcow2").ok())
        })?;
        let saved = host.command(&["dump", "latest", "/vm101/vda.raw"]).output()?.stdout;
        image.sh("qemu-img convert disk.qcow2 now")?;
        assert!(saved == std::fs::read(image.folder.join("now"))?, "{before}");
        anyhow::Ok((ended.stdout + &ended.stderr).contains("that its bitmap marks"))
    };
    let write = |pattern: u8| format!("qemu-io -c 'write -q -P {pattern} 4M 4k' disk.qcow2");
    let cover = |base: &str| {
        format!("mv disk.qcow2 {base}; qemu-img create -q -f qcow2 -F qcow2 -b {base} disk.qcow2")
    };
    assert!(!night("mv disk disk.qcow2")? && night(&write(1))?);
    assert!(!night(&format!("{}; {}", cover("first"), write(2)))?);
    // libvirt gives the overlay an empty bitmap under the name of each one that records.
    assert!(!night(&format!(
        "{}; {}; qemu-img bitmap --add disk.qcow2 $(<last-bitmap)",
        write(3),
        cover("second")
    ))?);
    assert!(night(&write(4))?);
    Ok(())
}

#[test]
fn a_spot_check_that_was_stopped_gives_way_is_named_in_the_status_and_catches_up() -> Result<()> {
    const CAIRN: &str = env!("CARGO_BIN_EXE_cairn");
    let folder = tempfile::tempdir()?;
    let mut image = Qcow::create(
        folder.path().into(),
        &format!(
            r#"qemu-img create -q -f qcow2 -o cluster_size=4096 disk 16G
            qemu-img bench -w -t unsafe -c 4096 -s 4096 -S 4M --pattern 7 disk
            echo +0d >clock
            echo '#!/bin/sh' >node
            echo "export DONT_FAKE_MONOTONIC=1 FAKETIME_NO_CACHE=1 FAKETIME_TIMESTAMP_FILE='$PWD/clock'" >>node
            echo 'LD_PRELOAD=/usr/\$LIB/faketime/libfaketimeMT.so.1 exec {CAIRN:?} "$@"' >>node
            chmod +x node"#
        ),
    )?;
    let cluster = LocalCluster::start(image.folder.join("node"), ClusterSpec::nodes(1))?;
    let host = Client { binary: CAIRN.into(), ..cluster.host("hypervisor")? };
    let admin = cluster.admin();
    cairn_lab::harness::wait_for("a backup by the bitmap", || {
        Ok(image.back_up(&host, Process::run)?.ok()?.json()?["disks"][0]["read_whole"]
            .is_null()
            .then_some(()))
    })?;
    image.sh("echo +20d >draft; mv draft clock")?;
    let stopped = image.back_up(&host, |command| {
        cluster.hooks().arm("backup.pass_begins")?;
        let backup = Process::start(command.arg("--limit-read=1KiB"))?;
        cluster.hooks().reached("backup.pass_begins")?;
        backup.signal(Signal::TERM);
        cluster.hooks().release("backup.pass_begins")?;
        backup.wait()
    })?;
    assert_ne!(stopped.code, Some(0));
    // At this rate all that is due would take minutes.
    image.back_up(&host, |command| Process::run(command.arg("--limit-read=64KiB")))?.ok()?;
    let late = admin.json(&["status"])?["late_spot_checks"].clone();
    assert!(late[0]["host"] == "hypervisor" && late[0]["days_behind"].as_u64() > Some(0), "{late}");
    assert!(admin.run(&["status"])?.stdout.contains("of hypervisor by"));
    cairn_lab::harness::wait_for("the spot check to catch up", || {
        image.back_up(&host, Process::run)?.ok()?;
        Ok(admin.json(&["status"])?["late_spot_checks"][0].is_null().then_some(()))
    })
}
