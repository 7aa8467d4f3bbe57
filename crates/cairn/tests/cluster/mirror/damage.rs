//! Damage to the mirror, and to the cluster behind it.

use std::{fs, path::Path, sync::atomic::Ordering::Relaxed};

use anyhow::Result;
use cairn_lab::{harness::ClusterSpec, manifest::Manifest};

use super::{
    bytes_in, figure, files_in, in_folder, listed, push, restored,
    s3::{S3, URL},
};
use crate::{client_crashes::source, text};

fn harm(file: &Path, how: &str) -> Result<()> {
    let mut bytes = fs::read(file)?;
    let middle = bytes.len() / 2;
    match how {
        "missing" => return Ok(fs::remove_file(file)?),
        "cut short" => bytes.truncate(middle),
        _ => bytes[middle] ^= 1,
    }
    Ok(fs::write(file, bytes)?)
}

#[test]
fn check_names_each_kind_of_damaged_object_and_the_next_push_mends_it() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(3) })?;
    let (admin, host, files) = (cluster.admin(), cluster.host("web")?, source(&cluster, 1, 1)?);
    let forgotten = host.snapshot(&files)?;
    let held = Manifest::of(&files)?;
    push(admin, URL, &[])?;
    admin.run(&["forget", &forgotten])?.ok()?;
    push(admin, URL, &[])?;
    for folder in ["packs", "index", "catalogue", "manifests"] {
        for how in ["missing", "cut short", "flipped"] {
            let mut objects = files_in(&s3.folder().join(folder));
            // Another node may have sent the trees, in a small pack of their own.
            objects
                .retain(|path| folder != "packs" || path.metadata().is_ok_and(|found| found.len() > 1 << 20));
            // Names begin with their manifest's number.
            objects.sort_by_key(|path| (path.file_stem().map(ToOwned::to_owned), path.extension().is_none()));
            let object = objects.pop().unwrap();
            harm(&object, how)?;
            let (name, case) = (text(object.strip_prefix(s3.folder())?), format!("{folder}, {how}"));
            let check = admin.run(
                &[&["check", "--mirror", URL][..], if how == "flipped" { &["--read-data"] } else { &[] }]
                    .concat(),
            )?;
            assert!(
                check.code == Some(1) && check.stdout.contains(name),
                "{case}: {}{}",
                check.stdout,
                check.stderr
            );
            if matches!(folder, "catalogue" | "manifests") {
                held.expect_same(&restored(&host, URL, &forgotten, &files)?)?;
            }
            let sent = figure(&push(admin, URL, &[])?, "bytes_sent");
            assert_eq!(sent > 1 << 20, folder == "packs", "{case}");
            admin.run(&["check", "--read-data", "--mirror", URL])?.ok()?;
            held.expect_same(&restored(&host, URL, &forgotten, &files)?)?;
        }
    }
    Ok(())
}

#[test]
fn a_push_that_has_committed_and_not_copied_its_manifest_passes_the_check() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (cluster.admin(), in_folder(&cluster));
    let copy = folder.join("manifests/0000001.copy");
    cluster.hooks().arm("mirror.committed")?;
    let _pushing = cairn_lab::harness::Process::start(&mut admin.command(&["mirror", "push", &url]))?;
    cluster.hooks().reached("mirror.committed")?;
    assert!(!copy.exists());
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok()?;
    fs::write(copy, b"damaged")?;
    assert_eq!(admin.run(&["check", "--mirror", &url])?.code, Some(1));
    Ok(())
}

#[test]
fn a_push_finds_a_missing_pack_and_a_rotten_index_by_itself() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (folder, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let files = source(&cluster, 1, 1)?;
    host.snapshot(&files)?;
    push(admin, &url, &[])?;
    for (kind, how) in [("index", "flipped"), ("packs", "missing")] {
        harm(&files_in(&folder.join(kind))[0], how)?;
        assert_eq!(figure(&push(admin, &url, &[])?, "objects_mended"), 1);
        Manifest::of(&files)?.expect_same(&restored(&host, &url, "latest", &files)?)?;
    }
    Ok(())
}

#[test]
fn a_listing_that_shows_nothing_and_a_bucket_that_removes_nothing_do_no_harm() -> Result<()> {
    let s3 = S3::start()?;
    let cluster = crate::start(ClusterSpec { variables: s3.variables(true), ..ClusterSpec::nodes(1) })?;
    let (admin, host, files) = (cluster.admin(), cluster.host("web")?, source(&cluster, 1, 1)?);
    let first = host.snapshot(&files)?;
    push(admin, URL, &[])?;
    s3.front.lists_nothing.store(true, Relaxed);
    let second = host.snapshot(&files)?;
    let report = push(admin, URL, &[])?;
    assert!(
        report["manifest"] == 2 && figure(&report, "bytes_sent") < 10_000 && report["objects_mended"] == 0
    );
    assert_eq!(listed(&host, URL)?, [first.clone(), second.clone()]);
    s3.front.lists_nothing.store(false, Relaxed);

    s3.front.forbids_removal.store(true, Relaxed);
    admin.run(&["forget", &first, &second])?.ok()?;
    push(admin, URL, &["--delay", "0s", "--yes"])?;
    assert!(push(admin, URL, &[])?["refused_removal"].is_string() && bytes_in(&s3.folder()) > 1 << 20);
    admin.run(&["check", "--mirror", URL])?.ok()?;
    s3.front.forbids_removal.store(false, Relaxed);
    assert!(
        push(admin, URL, &[])?["refused_removal"].is_null()
            && super::bytes_beside_reserve(&s3.folder()) < 10_000
    );
    Ok(())
}

/// That is when the mirror is needed, so it mustn't take the loss for collection.
#[test]
fn the_mirror_keeps_what_the_cluster_has_lost() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host, (_, url)) = (cluster.admin().clone(), cluster.host("web")?, in_folder(&cluster));
    let (files, later) = (source(&cluster, 1, 2)?, source(&cluster, 2, 1)?);
    let snapshot = host.snapshot(&files)?;
    push(&admin, &url, &["--delay", "0s", "--yes"])?;
    host.snapshot(&later)?;
    cluster.kill(0)?;
    fs::remove_dir_all(cluster.node_dir(0).join("data/store/volumes"))?;
    cluster.restart(0)?;
    admin.run(&["check"])?;
    admin.wait_for_status("the loss to be assessed", |status| status["damaged_snapshots"] == 2)?;
    for _ in 0..3 {
        let pushed = admin.run(&["mirror", "push", &url, "--purge"])?;
        assert!(
            pushed.code == Some(3) && pushed.stdout.contains("1 snapshots were left out"),
            "{}",
            pushed.stderr
        );
    }
    assert_eq!(listed(&host, &url)?, [&*snapshot]);
    Manifest::of(&files)?.expect_same(&restored(&host, &url, &snapshot, &files)?)
}

#[test]
fn a_push_that_has_been_overtaken_neither_commits_nor_removes() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url)) = (cluster.admin(), in_folder(&cluster));
    cluster.hooks().arm("mirror.catalogued")?;
    let pushing = cairn_lab::harness::Process::start(&mut admin.command(&["mirror", "push", &url]))?;
    cluster.hooks().reached("mirror.catalogued")?;
    cairn_lab::fleet::write(&folder.join("manifests/0000001"), b"another push's")?;
    let before = files_in(&folder);
    cluster.hooks().release("mirror.catalogued")?;
    assert_eq!(pushing.wait()?.code, Some(1));
    assert_eq!(
        (files_in(&folder), fs::read(folder.join("manifests/0000001"))?),
        (before, b"another push's".into())
    );
    Ok(())
}

#[test]
fn a_plain_check_that_meets_a_rotten_tree_has_the_next_push_mend_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (folder, url), files) = (cluster.admin(), in_folder(&cluster), cluster.path("small"));
    // Such files lie in their folder's trees.
    for number in 0..200 {
        cairn_lab::fleet::write(&files.join(number.to_string()), &cairn_lab::fleet::noise(number, 200))?;
    }
    cluster.host("web")?.snapshot(&files)?;
    push(admin, &url, &[])?;
    let packs = files_in(&folder.join("packs"));
    harm(packs.iter().max_by_key(|pack| fs::metadata(pack).map_or(0, |it| it.len())).unwrap(), "flipped")?;
    assert_eq!(admin.run(&["check", "--mirror", &url])?.code, Some(1));
    push(admin, &url, &[])?;
    admin.run(&["check", "--read-data", "--mirror", &url])?.ok().map(drop)
}
