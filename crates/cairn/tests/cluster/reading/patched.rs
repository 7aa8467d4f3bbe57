//! Snapshots whose files are stored as patches.

use std::{fs, sync::Arc};

use anyhow::Result;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    tree::{Content, FileBuilder, History, Kind, Match, Patch, Region, encode_patch},
};
use cairn_lab::{
    fleet::noise,
    harness::{Process, Signal, wait_for},
};

use super::{
    Scene,
    rogue::{self, Rogue},
    text,
};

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
    assert!(costs[1..].iter().all(|&cost| cost < costs[0] / 20), "{costs:?}");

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

/// A false match, or a bit that flipped while the patch was made, would leave this behind.
#[test]
fn a_patch_that_gives_wrong_bytes_is_named_by_a_restore_and_by_a_check_of_the_data() -> Result<()> {
    let scene = Scene::new()?;
    let mut rogue = Rogue::new(&scene.host)?;
    let (keys, old) = (rogue.keys, noise(1, 5000));
    let base = Chunk::data(&keys, old.clone().into());
    let files = [("right", 10), ("wrong", 2000)].map(|(name, changed)| {
        let mut new = old.clone();
        new[changed] ^= 1;
        let (whole, copy) = (ChunkRef::of_data(&keys, &new), Match { range: 128..5000, base: 0, from: 128 });
        let script = Chunk::data(&keys, encode_patch((&whole, &new), &[(base.reference, 5000)], &[copy]));
        let patch = Patch { content: whole.id, bases: vec![base.reference], history: History::default() };
        let region =
            Region { len: 5000, chunk: Some(script.reference), patch: Some(Arc::new(patch)), overlay: None };
        let mut builder = FileBuilder::default();
        builder.push(&keys, region, &mut rogue.chunks);
        rogue.chunks.push(script);
        rogue::entry(name, Kind::File(Content::from(builder.finish(&keys, &mut rogue.chunks))))
    });
    rogue.chunks.push(base);
    let root = rogue.folder(files);
    rogue.commit(root)?;

    let target = scene.cluster.path("target");
    let restored = scene.host.run(&["restore", "latest", text(&target)])?;
    assert!(restored.code == Some(1) && restored.stderr.contains("gives other bytes"), "{}", restored.stderr);
    assert!(target.join("right").exists() && !target.join("wrong").exists());
    assert_eq!(scene.host.run(&["dump", "latest", "/wrong"])?.code, Some(1));
    let checked = scene.cluster.admin().run(&["check", "--json", "--read-data"])?;
    assert_eq!(checked.code, Some(1));
    assert_eq!(checked.json()?["damaged_snapshots"][0]["paths"], serde_json::json!(["/wrong"]));
    Ok(())
}
