//! Snapshots whose files are stored as patches.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    fleet::noise,
    harness::{Process, Signal, wait_for},
};

use super::{Scene, text};

#[test]
fn a_dated_dump_is_patched_and_every_reader_gives_it_back_once_its_first_snapshots_are_collected()
-> Result<()> {
    let (scene, mut dump) = (Scene::new()?, noise(1, 4 << 20));
    let (mut snapshots, mut costs) = (Vec::new(), Vec::new());
    for night in 1..=4 {
        dump.iter_mut().skip(night).step_by(10_000).for_each(|byte| *byte ^= 1);
        dump.splice(night * 700_000..night * 700_000, noise(night as u64, 3000));
        scene.write(&format!("shop-{night}.sql"), &dump)?;
        fs::remove_file(scene.source.join(format!("shop-{}.sql", night - 1))).ok();
        let report = scene.host.backup(&scene.source)?;
        costs.extend(report["bytes_sent"].as_u64());
        snapshots.extend(report["snapshot"].as_str().map(String::from));
    }
    // Each cluster has its own cuts, and with some the first few chunks enter the cache a night late.
    assert!(costs[2] < costs[0] / 4 && costs[3] < costs[0] / 20, "{costs:?}");

    let (admin, last, name) = (scene.cluster.admin(), &snapshots[3], scene.name("shop-4.sql"));
    admin.run(&["forget", &snapshots[0], &snapshots[1], &snapshots[2]])?.ok()?;
    admin.run(&["gc", "--grace", "0s"])?.ok()?;
    admin.run(&["check", "--read-data"])?.ok()?;
    scene.host.expect_restores(last, &scene.source)?;
    assert!(scene.host.command(&["dump", last, &name]).output()?.stdout == dump);

    // A forced backup has no parent, so it stores the same bytes whole.
    let whole = scene.host.start_backup(&scene.source, &["--force"])?.wait()?.snapshot()?;
    assert_eq!(scene.host.run(&["diff", last, &whole])?.ok()?.stdout, "");
    let mut changed = dump.clone();
    changed[2 << 20] ^= 1;
    scene.write("shop-4.sql", &changed)?;
    assert_eq!(scene.host.run(&["diff", last, &scene.back_up()?])?.ok()?.stdout, format!("M {name}\n"));

    if fs::File::options().read(true).write(true).open("/dev/fuse").is_ok() {
        let mountpoint = scene.cluster.path("mountpoint");
        fs::create_dir(&mountpoint)?;
        let mount = Process::start(&mut scene.host.command(&["mount", last, text(&mountpoint)]))?;
        let mounted = scene.beneath(&mountpoint).join("shop-4.sql");
        let read = wait_for("the mount", || Ok(mounted.exists().then(|| fs::read(&mounted))));
        mount.signal(Signal::INT);
        mount.wait()?;
        assert!(read?? == dump);
    }
    Ok(())
}
