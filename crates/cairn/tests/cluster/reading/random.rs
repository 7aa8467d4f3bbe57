//! What reads at random and in order cost the nodes.

use std::{fs, os::unix::fs::FileExt};

use anyhow::{Result, ensure};
use cairn_lab::{
    fleet::noise,
    harness::{Process, Signal, wait_for},
    qcow::{Qcow, SAVED_AS},
};

use super::{Scene, text};

#[test]
fn a_read_that_jumps_fetches_only_its_own_chunks_and_reads_in_order_fetch_each_once() -> Result<()> {
    let (scene, image) = (Scene::new()?, noise(1, 32 << 20));
    scene.write("disk", &image)?;
    scene.back_up()?;
    expect_cheap_reads(&scene, &scene.name("disk"), &image)
}

#[test]
fn the_same_holds_for_a_guests_disk_that_many_backups_have_changed() -> Result<()> {
    if std::process::Command::new("qemu-nbd").arg("--version").output().is_err() {
        eprintln!("skipped: it takes QEMU's tools");
        return Ok(());
    }
    let scene = Scene::new()?;
    let mut disk = Qcow::create(
        scene.cluster.path("guest"),
        "head -c 32M /dev/urandom >raw; qemu-img convert -O qcow2 raw disk",
    )?;
    for round in 0..5 {
        disk.write(&Vec::from_iter(
            (round * 120..).take(120).map(|number| (number * 1031 % 8192 * 4096, 4096)),
        ))?;
        disk.sh(&format!("qemu-io -c 'write -z {}k 8k' disk", 100 + round * 5000))?;
        disk.back_up(&scene.host, Process::run)?.ok()?;
    }
    disk.sh("qemu-img convert disk raw")?;
    expect_cheap_reads(&scene, SAVED_AS, &fs::read(disk.folder.join("raw"))?)
}

#[test]
fn small_files_that_are_copied_from_a_mount_are_fetched_together() -> Result<()> {
    if fs::File::options().read(true).write(true).open("/dev/fuse").is_err() {
        eprintln!("skipped: this machine has no FUSE");
        return Ok(());
    }
    let (scene, name) = (Scene::new()?, |number| format!("{}/{number:03}", number / 100));
    (0..400).try_for_each(|number| scene.write(&name(number), &noise(number, 9000)))?;
    scene.back_up()?;
    let mountpoint = scene.cluster.path("mountpoint");
    fs::create_dir(&mountpoint)?;
    let mount = Process::start(&mut scene.host.command(&["mount", "latest", text(&mountpoint)]))?;
    let (shown, counts) = (scene.beneath(&mountpoint), format!("/proc/{}/io", scene.cluster.node_pid(0)));
    let reads = || {
        anyhow::Ok(fs::read_to_string(&counts)?.split_whitespace().nth(5).unwrap_or_default().parse::<u64>()?)
    };
    let costs = wait_for("the mount", || Ok(shown.exists().then_some(()))).and_then(|()| {
        let (reads_before, bytes_before) = (reads()?, scene.bytes_served()?);
        for number in 0..400 {
            ensure!(fs::read(shown.join(name(number)))? == noise(number, 9000), "file {number} differs");
        }
        Ok((reads()? - reads_before, scene.bytes_served()? - bytes_before))
    });
    mount.signal(Signal::INT);
    mount.wait()?.ok()?;
    let (reads, bytes) = costs?;
    assert!(reads < 300 && bytes < 8 << 20, "{reads} reads of {bytes} bytes");
    Ok(())
}

/// The latest snapshot has the 32 MiB of `image` at `path`.
fn expect_cheap_reads(scene: &Scene, path: &str, image: &[u8]) -> Result<()> {
    if fs::File::options().read(true).write(true).open("/dev/fuse").is_err() {
        eprintln!("skipped: this machine has no FUSE");
        return Ok(());
    }
    let mountpoint = scene.cluster.path("mountpoint");
    fs::create_dir(&mountpoint)?;
    let mount = Process::start(&mut scene.host.command(&["mount", "latest", text(&mountpoint)]))?;
    let shown = mountpoint.join(&path[1..]);
    let costs = wait_for("the mount", || Ok(fs::File::open(&shown).ok())).and_then(|file| {
        let before = scene.bytes_served()?;
        for offset in (1..=16).map(|number| ((number * 13 % 32) << 20) + (512 << 10)) {
            let mut block = [0; 4096];
            file.read_exact_at(&mut block, offset as u64)?;
            ensure!(block == image[offset..][..4096], "the block at {offset} differs");
        }
        let between = scene.bytes_served()?;
        ensure!(fs::read(&shown)? == image, "the file differs");
        Ok((between - before, scene.bytes_served()? - between))
    });
    mount.signal(Signal::INT);
    mount.wait()?.ok()?;
    let (at_random, in_order) = costs?;
    assert!(at_random < 16 * (400 << 10) && in_order < 40 << 20, "{at_random} and {in_order} bytes");
    Ok(())
}
