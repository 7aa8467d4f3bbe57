use std::{
    fs,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Result, ensure};
use cairn_format::{
    chunk::{Chunk, ChunkKind, ChunkRef},
    tree::{Content, Extent, Kind},
};
use cairn_lab::{
    fleet::noise,
    harness::{Client, ClusterSpec},
    manifest::Manifest,
};
use serde_json::{Value, json};

use super::{
    Scene,
    rogue::{self, Rogue},
};

/// Flips a bit wherever the files beneath `folder` hold `needle`, and counts those places.
pub fn rot(folder: &Path, needle: &[u8]) -> Result<usize> {
    let mut count = 0;
    for path in fs::read_dir(folder)?.map(|entry| Ok::<_, anyhow::Error>(entry?.path())) {
        let path = path?;
        if path.is_dir() {
            count += rot(&path, needle)?;
        } else if let Some(at) =
            fs::read(&path).unwrap_or_default().windows(needle.len()).position(|bytes| bytes == needle)
        {
            fs::File::options().write(true).open(path)?.write_all_at(&[needle[0] ^ 1], at as u64)?;
            count += 1;
        }
    }
    Ok(count)
}

/// Damages the only copy of the chunk that holds exactly `content`. Equal chunks are stored as equal bytes.
pub(super) fn rot_chunk(scene: &Scene, content: &[u8]) -> Result<()> {
    let mut stored = Vec::new();
    Chunk::data(&Rogue::new(&scene.host)?.keys, content.to_vec().into()).seal_into(&mut stored)?;
    // A block's checksum may lie across one of these.
    let rotten = |needle| rot(scene.cluster.node_dir(0), needle);
    ensure!(rotten(&stored[100..116])? + rotten(&stored[200..216])? > 0, "the chunk isn't on the node");
    Ok(())
}

fn failed_check(client: &Client, options: &[&str]) -> Result<Value> {
    let finished = client.run(&[&["check", "--json"], options].concat())?;
    assert_eq!(finished.code, Some(1), "{}{}", finished.stdout, finished.stderr);
    assert!(finished.stderr.contains("error: the check found problems"), "{}", finished.stderr);
    finished.json()
}

#[test]
fn damage_is_named_and_a_restore_saves_all_the_rest() -> Result<()> {
    let scene = Scene::new()?;
    // Damage takes a whole block of a shard with it, so the victim has a pack to itself. Between holes, the same
    // bytes are a chunk of the large file too.
    let victim = noise(1, 16 << 10);
    scene.write("victim", &victim)?;
    let first = scene.back_up()?;
    fs::hard_link(scene.source.join("victim"), scene.source.join("victim-link"))?;
    let large = fs::File::create(scene.source.join("large"))?;
    large.write_all_at(&victim, 0)?;
    large.write_all_at(&noise(2, 3 << 20), 4 << 20)?;
    scene.write("sound/file", &noise(3, 100_000))?;
    let second = scene.back_up()?;
    let bystander = scene.cluster.host("bystander")?;
    bystander.snapshot(&scene.source.join("sound"))?;
    rot_chunk(&scene, &victim)?;

    let (restored, finished) = scene.restore("target", &["--json"])?;
    assert_eq!((finished.code, &finished.json()?["failed"]), (Some(1), &json!(3)), "{}", finished.stderr);
    for name in ["large", "victim", "victim-link"] {
        assert!(
            finished.stderr.contains(&format!("{}: ", scene.name(name))) && !restored.join(name).exists()
        );
    }
    Manifest::of(&scene.source.join("sound"))?.expect_same(&Manifest::of(&restored.join("sound"))?)?;
    let mut left: Vec<_> = fs::read_dir(&restored)?.flatten().map(|entry| entry.path()).collect();
    left.sort();
    assert!(left.len() == 2 && super::text(&left[0]).contains("large.damaged-"), "{left:?}");
    assert!(fs::read(&left[0])?[victim.len()..] == fs::read(scene.source.join("large"))?[victim.len()..]);
    assert_eq!(scene.host.run(&["dump", "latest", &scene.name("large")])?.code, Some(1));

    bystander.run(&["check", "--read-data"])?.ok()?;
    for client in [&scene.host, scene.cluster.admin()] {
        let report = failed_check(client, &["--read-data"])?;
        let hit = |id, names: &[&str]| {
            let paths: Vec<_> = names.iter().map(|name| scene.name(name)).collect();
            json!({ "id": id, "host": "web", "path_count": paths.len(), "paths": paths })
        };
        let expected = json!([hit(&first, &["victim"]), hit(&second, &["large", "victim", "victim-link"])]);
        assert_eq!(report["damaged_snapshots"], expected);
    }
    failed_check(scene.cluster.admin(), &[])?;

    scene.back_up()?;
    // The first snapshot heals too, since its trees weren't in the lost pack.
    scene.host.run(&["dump", &first, &scene.name("victim")])?.ok()?;
    scene.cluster.admin().run(&["check", "--read-data"])?.ok()?;
    scene.host.expect_restores(&second, &scene.source)
}

/// A source with a file called "popular", whose chunk a rogue host has published with other bytes.
fn poisoned_scene() -> Result<Scene> {
    let (scene, content) = (Scene::on(ClusterSpec::nodes(3))?, noise(1, 10_000));
    let mut rogue = Rogue::new(&scene.cluster.host("rogue")?)?;
    let honest = Chunk::data(&rogue.keys, content.clone().into());
    rogue.chunks.push(Chunk { content: noise(2, content.len()).into(), ..honest });
    let root = rogue.folder([]);
    rogue.commit(root)?;
    scene.write("popular", &content)?;
    Ok(scene)
}

#[test]
fn wrong_bytes_from_another_host_are_noticed_at_first_reuse() -> Result<()> {
    let scene = poisoned_scene()?;
    let backup = scene.host.start_backup(&scene.source, &[])?.wait()?;
    assert!(backup.stderr.contains("cairn check --read-data"), "{backup:?}");
    let snapshot = backup.snapshot()?;
    scene.cluster.admin().json(&["gc", "--grace=0s"])?;
    scene.host.expect_restores(&snapshot, &scene.source)
}

#[test]
fn a_host_that_publishes_wrong_bytes_is_named_and_the_next_backup_heals_them() -> Result<()> {
    let scene = poisoned_scene()?;
    let admin = scene.cluster.admin();
    let poisoned = scene.host.start_backup(&scene.source, &["--no-verify-reuse"])?.wait()?.snapshot()?;
    let (restored, finished) = scene.restore("target", &[])?;
    assert!(finished.code == Some(1) && !restored.join("popular").exists());

    let report = failed_check(admin, &["--read-data"])?;
    assert_eq!(report["bad_packs"][0]["published_by"], json!(["rogue"]), "{report}");
    assert_eq!(report["damaged_snapshots"][0]["paths"], json!([scene.name("popular")]));
    // The pack's shards are sound, and repair mustn't take that for a recovery.
    admin.wait_for_status("the loss to be assessed", |status| {
        status["damaged_snapshots"].as_u64() > Some(0)
    })?;
    scene.back_up()?;
    scene.host.expect_restores(&poisoned, &scene.source)?;
    scene.host.run(&["check", "--read-data"])?.ok()?;
    // The rogue's own tree lay in the rejected pack, and the first check has stored it again.
    admin.run(&["check", "--read-data"])?.ok().map(drop)
}

#[test]
fn wrong_bytes_are_named_and_healed_under_a_lock_too() -> Result<()> {
    let scene = poisoned_scene()?;
    let admin = scene.cluster.admin();
    admin.json(&["policy", "set", "--lock", "14d"])?;
    let poisoned = scene.host.start_backup(&scene.source, &["--no-verify-reuse"])?.wait()?.snapshot()?;
    let report = failed_check(admin, &["--read-data"])?;
    assert_eq!(report["damaged_snapshots"][0]["paths"], json!([scene.name("popular")]));
    admin.wait_for_status("the loss to be assessed", |status| status["damaged_snapshots"] == 1)?;
    // No parent is left to warn the next backup, and it verifies nothing.
    admin.run(&["forget", &poisoned])?.ok()?;
    let healed = scene.host.start_backup(&scene.source, &["--no-verify-reuse"])?.wait()?.snapshot()?;
    admin.run(&["undelete", &poisoned])?.ok()?;
    admin.wait_for_status("the damage to heal", |status| {
        status["healthy"] == true && status["damaged_snapshots"] == 0
    })?;
    assert_eq!(admin.run(&["check", "--json"])?.json()?["lost_packs"], 1);
    [healed, poisoned].iter().try_for_each(|snapshot| scene.host.expect_restores(snapshot, &scene.source))
}

#[test]
fn a_snapshot_that_needs_only_the_sound_chunks_of_a_rejected_pack_is_whole_without_that_pack() -> Result<()> {
    let (scene, content) = (Scene::on(ClusterSpec::nodes(3))?, noise(1, 10_000));
    let (admin, mut rogue) = (scene.cluster.admin(), Rogue::new(&scene.cluster.host("rogue")?)?);
    let forged = Chunk::data(&rogue.keys, noise(2, 10_000).into());
    rogue.chunks.push(Chunk { content: noise(3, 10_000).into(), ..forged });
    rogue.chunks.push(Chunk::data(&rogue.keys, content.clone().into()));
    rogue.chunks.push(Chunk::data(&rogue.keys, noise(4, 10_000).into()));
    let root = rogue.folder([]);
    rogue.commit(root)?;
    scene.write("spare", &noise(4, 10_000))?;
    let unlisted = scene.back_up()?;
    std::fs::remove_file(scene.source.join("spare"))?;
    scene.write("sound", &content)?;
    let relying = scene.back_up()?;
    scene.write("forged", &noise(2, 10_000))?;
    let poisoned = scene.host.start_backup(&scene.source, &["--no-verify-reuse"])?.wait()?.snapshot()?;
    admin.run(&["forget", &unlisted])?.ok()?;
    failed_check(admin, &["--read-data"])?;
    admin.run(&["forget", &poisoned])?.ok()?;
    scene.restore("target", &[])?.1.ok()?;
    assert_eq!(admin.json(&["check"])?["damaged_snapshots"], json!([]));

    // That check saved only what listed snapshots need. Until the next has read data, a check and the status agree on the rest.
    admin.run(&["undelete", &unlisted])?.ok()?;
    let report = failed_check(admin, &[])?;
    let damaged = report["damaged_snapshots"].as_array().cloned().unwrap_or_default();
    let hit = damaged.iter().find(|snapshot| snapshot["id"] == unlisted.as_str());
    assert_eq!(hit.map(|hit| &hit["paths"]), Some(&json!([scene.name("spare")])), "{report}");
    admin.wait_for_status("the same damage", |status| status["damaged_snapshots"] == damaged.len())?;
    assert_eq!(admin.json(&["check", "--read-data"])?["damaged_snapshots"], json!([]));
    admin.json(&["gc", "--grace", "0s"])?;
    admin.wait_for_status("no damage", |status| status["damaged_snapshots"] == 0)?;
    admin.json(&["gc"])?;
    assert_eq!(admin.json(&["status"])?["lost_packs"], 0);
    scene.host.run(&["dump", &relying, &scene.name("sound")])?.ok()?;
    admin.run(&["check", "--read-data"])?.ok().map(drop)
}

#[test]
fn a_snapshot_whose_trees_can_be_read_only_from_a_lost_pack_fails_the_check() -> Result<()> {
    let scene = Scene::new()?;
    let (admin, victim) = (scene.cluster.admin(), noise(1, 16 << 10));
    // The trees lie at the end of the pack, in other blocks than the victim.
    scene.write("a-victim", &victim)?;
    let mut writer = Rogue::new(&scene.host)?;
    let chunks = [victim.clone(), noise(2, 100_000)].map(|content| Chunk::data(&writer.keys, content.into()));
    let extent = Extent { len: victim.len() as u64, chunk: Some(chunks[0].reference) };
    (writer.chunks, writer.mixes_pack) = (chunks.into(), true);
    let root = writer.folder([rogue::entry("a-victim", Kind::File(Content::Extent(extent)))]);
    writer.commit(root)?;
    let first = admin.json(&["snapshots"])?[0]["id"].as_str().unwrap_or_default().to_owned();
    rot_chunk(&scene, &victim)?;
    failed_check(admin, &["--read-data"])?;
    admin.wait_for_status("the loss to be assessed", |status| status["damaged_snapshots"] == 1)?;
    scene.write("new", b"new")?;
    scene.back_up()?;
    scene.host.run(&["dump", &first, "/a-victim"])?.ok()?;

    let report = failed_check(admin, &["--read-data"])?;
    assert_eq!(report["damaged_snapshots"][0]["id"], first.as_str(), "{report}");
    assert!(report["damaged_snapshots"][1].is_null() && report["bad_packs"][0]["marked_lost"] == true);
    Ok(())
}

#[test]
fn a_mirror_with_a_forged_chunk_gets_the_true_one_though_that_was_repacked() -> Result<()> {
    let scene = poisoned_scene()?;
    let (admin, url) = (scene.cluster.admin(), format!("file://{}", scene.cluster.path("mirror").display()));
    let rogues = admin.json(&["snapshots"])?[0]["id"].clone();
    let poisoned = scene.host.start_backup(&scene.source, &["--no-verify-reuse"])?.wait()?.snapshot()?;
    admin.json(&["mirror", "push", &url])?;
    admin.json(&["forget", rogues.as_str().unwrap_or_default(), &poisoned])?;
    let other = scene.cluster.host("db")?;
    scene.write("garbage", &noise(3, 100_000))?;
    let passing = other.start_backup(&scene.source, &[])?.wait()?.snapshot()?;
    fs::remove_file(scene.source.join("garbage"))?;
    let relying = other.start_backup(&scene.source, &[])?.wait()?.snapshot()?;
    admin.json(&["forget", &passing])?;
    admin.json(&["gc", "--purge"])?;
    admin.json(&["mirror", "push", &url])?;
    let path = scene.source.join("popular");
    let dumped = other.command(&["dump", "--mirror", &url, &relying, crate::text(&path)]).output()?;
    assert!(dumped.status.success() && dumped.stdout == noise(1, 10_000));
    assert!(admin.json(&["mirror", "push", &url])?["bytes_sent"].as_u64() < Some(10_000));
    Ok(())
}

/// A push takes a repacked chunk for the one of the same length that the mirror has.
#[test]
fn a_forged_chunk_that_only_the_mirror_still_has_is_named_and_then_replaced() -> Result<()> {
    let (scene, content) = (Scene::new()?, noise(1, 10_000));
    let (admin, mut rogue) = (scene.cluster.admin(), Rogue::new(&scene.cluster.host("rogue")?)?);
    let url = format!("file://{}", scene.cluster.path("mirror").display());
    let honest = Chunk::data(&rogue.keys, content.clone().into());
    rogue.chunks.push(Chunk { content: noise(2, 10_000).into(), ..honest });
    let root = rogue.folder([]);
    rogue.commit(root)?;
    let rogues = admin.json(&["snapshots"])?[0]["id"].clone();
    admin.json(&["forget", rogues.as_str().unwrap_or_default()])?;
    scene.write("popular", &content)?;
    let poisoned = scene.host.start_backup(&scene.source, &["--no-verify-reuse"])?.wait()?.snapshot()?;
    admin.json(&["mirror", "push", &url])?;

    failed_check(admin, &["--read-data"])?;
    admin.wait_for_status("the loss to be assessed", |status| status["damaged_snapshots"] == 1)?;
    scene.write("garbage", &noise(3, 100_000))?;
    admin.json(&["forget", &scene.back_up()?])?;
    admin.json(&["check"])?;
    let purged = admin.json(&["gc", "--purge"])?;
    assert!(purged["bytes_copied"].as_u64() >= Some(10_000), "{purged}");

    let check = admin.run(&["check", "--mirror", &url, "--read-data"])?;
    assert!(check.code == Some(1) && check.stdout.contains("popular"), "{}{}", check.stdout, check.stderr);
    admin.json(&["mirror", "push", &url])?;
    let path = scene.source.join("popular");
    let dumped = scene.host.command(&["dump", "--mirror", &url, &poisoned, crate::text(&path)]).output()?;
    assert!(dumped.status.success() && dumped.stdout == content);
    admin.json(&["check", "--mirror", &url, "--read-data"]).map(drop)
}

#[test]
fn a_restore_goes_past_a_bad_copy_to_a_good_one() -> Result<()> {
    let (scene, content) = (Scene::new()?, noise(1, 10_000));
    scene.write("popular", &content)?;
    let mut rogue = Rogue::new(&scene.cluster.host("rogue")?)?;
    let honest = Chunk::data(&rogue.keys, content.into());
    rogue.chunks.push(Chunk { content: noise(2, 10_000).into(), ..honest });
    let root = rogue.folder([]);
    // The rogue's pack is the older, and so is tried first.
    rogue.commit_after(root, || scene.back_up().map(drop))?;
    scene.host.expect_restores("latest", &scene.source)?;
    let report = failed_check(scene.cluster.admin(), &["--read-data"])?;
    assert_eq!(
        (&report["bad_packs"][0]["published_by"], &report["damaged_snapshots"]),
        (&json!(["rogue"]), &json!([]))
    );
    Ok(())
}

#[test]
fn a_data_chunk_under_a_trees_id_spoils_no_backup_and_its_forger_is_named() -> Result<()> {
    let scene = Scene::new()?;
    // The victim's session is a library's, which doesn't verify the data that it reuses.
    let (mut victim, mut rogue) = (Rogue::new(&scene.host)?, Rogue::new(&scene.cluster.host("rogue")?)?);
    let tree = victim.folder([rogue::file("file")]);
    let reference = ChunkRef { kind: ChunkKind::Data, ..tree };
    rogue.chunks.push(Chunk { reference, children: Vec::new(), content: noise(1, 100).into() });
    let root = rogue.folder([]);
    rogue.commit(root)?;
    victim.commit(tree)?;

    let report = failed_check(scene.cluster.admin(), &["--read-data"])?;
    assert_eq!(report["bad_packs"][0]["published_by"], json!(["rogue"]), "{report}");
    scene.restore("target", &[])?.1.ok()?;
    assert_eq!(fs::read(scene.cluster.path("target/file"))?, b"planted");
    scene.host.run(&["check", "--read-data"])?.ok().map(drop)
}

#[test]
fn a_host_that_names_a_chunk_with_a_wrong_key_gets_nobody_blamed() -> Result<()> {
    let (scene, content) = (Scene::new()?, noise(1, 10_000));
    scene.write("file", &content)?;
    scene.back_up()?;
    let mut rogue = Rogue::new(&scene.cluster.host("rogue")?)?;
    let mut reference = Chunk::data(&rogue.keys, content.into()).reference;
    reference.key.0[0] ^= 1;
    let wrong = Kind::File(Content::Extent(Extent { len: 10_000, chunk: Some(reference) }));
    let root = rogue.folder([rogue::entry("file", wrong)]);
    rogue.commit(root)?;
    let report = failed_check(scene.cluster.admin(), &["--read-data"])?;
    let hosts: Vec<_> =
        report["damaged_snapshots"].as_array().into_iter().flatten().map(|hit| &hit["host"]).collect();
    assert!(report["bad_packs"] == json!([]) && hosts == ["rogue"], "{report}");
    Ok(())
}

#[test]
fn packs_without_their_shards_fail_a_check_that_reads_no_data() -> Result<()> {
    let mut scene = Scene::new()?;
    scene.write("large", &noise(1, 20 << 20))?;
    scene.back_up()?;
    assert_eq!(scene.cluster.admin().json(&["check"])?["bytes_read"], 0);
    assert!(
        scene.cluster.admin().json(&["check", "--read-data-subset", "100%"])?["bytes_read"].as_u64()
            > Some(20 << 20)
    );
    scene.cluster.kill(0)?;
    let mut find = std::process::Command::new("find");
    find.arg(scene.cluster.node_dir(0).join("data/store")).args(["-type", "f", "-size", "+7M", "-delete"]);
    cairn_lab::harness::Process::run(&mut find)?.ok()?;
    scene.cluster.restart(0)?;
    assert_eq!(failed_check(scene.cluster.admin(), &[])?["damaged_snapshots"][0]["host"], "web");
    Ok(())
}

#[test]
fn a_check_raises_no_alarm_while_backups_expire_and_collection_runs() -> Result<()> {
    let (scene, is_done) = (Scene::on(ClusterSpec::nodes(3))?, AtomicBool::new(false));
    let admin = scene.cluster.admin();
    let churn = || {
        let (mut previous, mut retired) = (scene.back_up()?, 0);
        for night in 0..8 {
            for file in (0..30).filter(|file| night == 0 || file % 3 != night % 3) {
                scene.write(&file.to_string(), &noise(night * 100 + file, 50_000))?;
            }
            admin.run(&["forget", &std::mem::replace(&mut previous, scene.back_up()?)])?.ok()?;
            retired += admin.json(&["gc", "--grace", "0s"])?["packs_retired"].as_u64().unwrap_or(0);
        }
        anyhow::Ok(retired)
    };
    std::thread::scope(|threads| {
        let churning = threads.spawn(|| (churn(), is_done.store(true, Ordering::Relaxed)).0);
        while !is_done.load(Ordering::Relaxed) {
            admin.run(&["check", "--read-data"])?.ok()?;
        }
        assert!(churning.join().expect("it doesn't panic")? >= 4);
        Ok(())
    })
}

#[test]
fn the_loss_of_a_files_earlier_version_damages_no_later_snapshot() -> Result<()> {
    let (scene, content) = (Scene::new()?, noise(1, 1000));
    scene.write("1", &content)?;
    scene.cluster.host("other")?.snapshot(&scene.source)?;
    (2..60).try_for_each(|number| scene.write(&number.to_string(), &noise(number, 900)))?;
    let first = scene.back_up()?;
    scene.write("1", &noise(100, 300))?;
    let last = scene.back_up()?;
    scene.cluster.admin().run(&["forget", &first])?.ok()?;
    rot_chunk(&scene, &content)?;
    let admin = scene.cluster.admin();
    // Only the other host's snapshot has that version.
    let report = failed_check(admin, &["--read-data"])?;
    assert_eq!(report["damaged_snapshots"].as_array().map(Vec::len), Some(1), "{report}");
    admin.wait_for_status("the assessment", |status| status["damaged_snapshots"].as_u64() > Some(0))?;
    assert_eq!(scene.host.json(&["snapshots"])?[0]["damaged"], false);
    scene.host.expect_restores(&last, &scene.source)
}

/// Versions 0.2.0 and 0.3.0 wrote such amendments.
#[test]
fn the_loss_of_a_file_that_only_an_amendments_base_names_damages_no_snapshot() -> Result<()> {
    use cairn_format::tree::{Content, Extent, Kind};

    let (scene, content) = (Scene::new()?, noise(1, 1000));
    // So the chunk has a pack of its own.
    scene.write("1", &content)?;
    scene.cluster.host("other")?.snapshot(&scene.source)?;
    let mut rogue = Rogue::new(&scene.host)?;
    let data = Chunk::data(&rogue.keys, content.clone().into());
    let deleted = Kind::File(Content::Extent(Extent { len: 1000, chunk: Some(data.reference) }));
    let base = rogue.folder([rogue::entry("deleted", deleted), rogue::file("kept")]);
    // It keeps the second entry, and has no edits.
    let leaf = Chunk::tree(&rogue.keys, vec![base], b"\x01A\x01\x00\x01\x02\x00"[..].into());
    rogue.chunks.push(leaf.clone());
    rogue.commit(leaf.reference)?;
    rot_chunk(&scene, &content)?;
    let report = failed_check(&scene.host, &["--read-data"])?;
    assert!(report["bad_packs"][0].is_object() && report["damaged_snapshots"] == json!([]), "{report}");
    assert_eq!(scene.host.run(&["dump", "latest", "/kept"])?.ok()?.stdout, "planted");
    Ok(())
}

#[test]
fn a_check_waits_for_nodes_that_are_away_and_blames_no_pack() -> Result<()> {
    let mut scene = Scene::on(ClusterSpec::nodes(6))?;
    scene.write("large", &noise(1, 1 << 20))?;
    scene.back_up()?;
    let admin = scene.cluster.admin().clone();
    let status = admin.json(&["status"])?;
    // Three nodes are more than the code bears, and those that aren't voters leave the ledger its quorum.
    let mut away: Vec<_> = (0..6).collect();
    away.sort_by_key(|&node| status["nodes"][node]["role"] != "follower");
    away.truncate(3);
    away.iter().try_for_each(|&node| scene.cluster.kill(node))?;
    admin.wait_for_status("the outage", |status| status["data"] == "out_of_reach")?;
    let check = cairn_lab::harness::Process::start(&mut admin.command(&["check", "--read-data"]))?;
    std::thread::sleep(std::time::Duration::from_secs(2));
    away.iter().try_for_each(|&node| scene.cluster.restart(node))?;
    check.wait()?.ok()?;
    admin.wait_for_status("its end", |status| status["data"] == "readable").map(drop)
}

/// No node can tell that the copy which outlasts the rejected one is the honest one.
#[test]
fn status_doubts_a_snapshot_on_a_surviving_copy_until_a_check_has_read_it() -> Result<()> {
    let scene = poisoned_scene()?;
    let admin = scene.cluster.admin();
    scene.back_up()?;
    failed_check(admin, &["--read-data"])?;
    // The other is the rogue's, whose tree the check has stored again.
    admin.wait_for_status("the snapshots are in doubt", |status| status["unverified_snapshots"] == 2)?;
    admin.run(&["check"])?;
    let text = admin.run(&["status"])?.ok()?.stdout;
    assert!(text.contains("UNVERIFIED  2 snapshots") && text.contains("check --read-data"), "{text}");
    admin.run(&["check", "--read-data"])?;
    assert_eq!(admin.json(&["status"])?["unverified_snapshots"], 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn chunks_that_are_read_together_come_back_if_they_lie_in_the_shards_that_are_left() -> Result<()> {
    let mut scene = Scene::on(ClusterSpec::nodes(6))?;
    (0..40).try_for_each(|seed| scene.write(&seed.to_string(), &noise(seed, 100_000)))?;
    scene.back_up()?;
    let cluster = rogue::connect(&fs::read_to_string(&scene.cluster.admin().config)?.parse()?)?;
    let position = cluster.ledger.ask(cairn_ledger::queries::GetPosition).await?;
    let reader =
        cairn_client::ChunkReader::with_patience(&cluster, position, std::time::Duration::from_secs(60));
    let all = cairn_core::SnapshotId(0)..=cairn_core::SnapshotId(u64::MAX);
    let (mut trees, mut data) =
        (vec![cluster.ledger.snapshots(None, all).await?[0].0.record.root], Vec::new());
    while let Some(tree) = trees.pop() {
        for (kind, id) in reader.read_children(&[tree]).await?.remove(0)? {
            if kind == ChunkKind::Tree { &mut trees } else { &mut data }.push(id);
        }
    }
    (0..3).try_for_each(|node| scene.cluster.kill(node))?;
    for node in 0..3 {
        fs::remove_dir_all(scene.cluster.node_dir(node).join("data/store"))?;
        scene.cluster.restart(node)?;
    }
    let count = async |ids: &[cairn_core::ChunkId]| -> Result<usize> {
        Ok(reader.read_with(ids, |_, _| Ok(())).await?.iter().flatten().count())
    };
    let singly: usize = futures::future::try_join_all(data.chunks(1).map(&count)).await?.iter().sum();
    assert!(singly > 0 && singly < data.len(), "{singly} of {}", data.len());
    assert_eq!(count(&data).await?, singly);
    Ok(())
}

#[test]
fn reading_data_finds_a_rotten_copy_of_a_snapshots_record_and_has_it_replaced() -> Result<()> {
    let scene = Scene::new()?;
    scene.write("file", b"content")?;
    scene.back_up()?;
    let sealed = tokio::runtime::Runtime::new()?.block_on(async {
        let cluster = rogue::connect(&fs::read_to_string(&scene.host.config)?.parse()?)?;
        let all = cairn_core::SnapshotId(0)..=cairn_core::SnapshotId(u64::MAX);
        anyhow::Ok(cluster.ledger.snapshots(None, all).await?.remove(0).0.record.sealed)
    })?;
    let rot_copy = || rot(&scene.cluster.node_dir(0).join("data/store"), &sealed[..16]);
    assert!(rot_copy()? > 0);
    let rotten = |options: &[&str]| {
        anyhow::Ok(scene.host.json(&[&["check"], options].concat())?["rotten_records"].clone())
    };
    // The node may find and mend it before the check has counted it, and then it rots again.
    cairn_lab::harness::wait_for("the check counts the rotten copy", || {
        assert_eq!(rotten(&[])?, 0);
        if rotten(&["--read-data"])? == 1 {
            return Ok(Some(()));
        }
        assert!(rot_copy()? > 0, "the check overlooked a copy that is still rotten");
        Ok(None)
    })?;
    cairn_lab::harness::wait_for("the repair", || Ok((rotten(&["--read-data"])? == 0).then_some(())))
}
