//! Each enrolment has keys of its own, and its name is only a label.

use std::{fs, path::Path};

use anyhow::Result;
use cairn_core::SnapshotId;
use cairn_credentials::{Connection, credential::Credential};
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, wait_for},
    manifest::Manifest,
};

use crate::{
    client_crashes::source,
    mirror::{in_folder, listed, push, successors::made_for},
    recovery::{await_plan, expect_refusal, lose_ledger},
    text,
};

pub fn ids(client: &Client, listing: &[&str]) -> Result<Vec<String>> {
    let listed = client.json(listing)?;
    Ok(listed.as_array().unwrap().iter().map(|snapshot| snapshot["id"].as_str().unwrap().into()).collect())
}

/// Runs `host add` or `host rotate`, and returns the same machine with the new credential.
fn with_credential(
    cluster: &LocalCluster,
    host: &Client,
    action: &str,
    name: &str,
    file: &str,
) -> Result<Client> {
    let config = cluster.path(file);
    cluster.admin().run(&["host", action, name, "--out", text(&config)])?.ok()?;
    Ok(Client { config, ..host.clone() })
}

/// The listed snapshots that any key in this credential decrypts, as a program that ignores revocations would find.
fn opened_by(credential: &Path, cluster: &LocalCluster) -> Result<Vec<String>> {
    let ring = Credential::load(credential)?.keyring()?;
    let admin = Connection::new(Some(cluster.admin().config.clone()), Some(cluster.path("cache")), |_| {});
    let all = async { admin.ledger()?.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await };
    let all = tokio::runtime::Runtime::new()?.block_on(all)?.into_iter().map(|(snapshot, _)| snapshot);
    let opened = all.filter(|snapshot| ring.all().iter().any(|keys| snapshot.record.open(keys).is_ok()));
    Ok(opened.map(|snapshot| snapshot.id.to_string()).collect())
}

#[test]
fn two_holders_of_a_name_open_nothing_of_each_other_in_the_cluster_a_mirror_or_a_fill() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, former, (_, url)) = (cluster.admin(), cluster.host("web")?, in_folder(&cluster));
    let (old_files, new_files) = (source(&cluster, 1, 1)?, source(&cluster, 2, 1)?);
    let old = former.snapshot(&old_files)?;
    push(admin, &url, &[])?;
    admin.run(&["host", "remove", "web", "--yes"])?.ok()?;
    let next = with_credential(&cluster, &former, "add", "web", "next.toml")?;
    let new = next.snapshot(&new_files)?;
    push(admin, &url, &[])?;
    assert_eq!(listed(&next, &url)?, [new.as_str()]);
    assert_eq!(admin.json(&["snapshots", "--mirror", &url])?[0]["host"], "web (former)");

    let filled = made_for(&url, admin)?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    for cluster in [&cluster, &filled] {
        let admin = cluster.admin();
        admin.run(&["undelete", "--host", "web (former)"])?.ok()?;
        assert_eq!(ids(admin, &["snapshots", "--host", "web-2"])?, [old.as_str()]);
        assert_eq!(ids(admin, &["snapshots", "--host", "web"])?, [new.as_str()]);
        assert_eq!(opened_by(&former.config, cluster)?, [old.as_str()]);
        assert_eq!(opened_by(&next.config, cluster)?, [new.as_str()]);
        let returned = admin.add_host("web-2")?;
        returned.expect_restores(&old, &old_files)?;
        returned.expect_restores(&returned.snapshot(&old_files)?, &old_files)?;
        admin.expect_restores(&new, &new_files)?;
    }
    Ok(())
}

#[test]
fn a_newcomer_in_a_filled_cluster_finds_nothing_in_the_mirror_that_has_yet_to_hear_of_it() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (_, url) = in_folder(&cluster);
    cluster.host("web")?.snapshot(&source(&cluster, 1, 1)?)?;
    push(cluster.admin(), &url, &[])?;
    let filled = made_for(&url, cluster.admin())?;
    filled.admin().run(&["mirror", "fill", &url])?.ok()?;
    // The note of the removal would tell the mirror.
    fs::rename(cluster.path("mirror"), cluster.path("away"))?;
    filled.admin().run(&["host", "remove", "web", "--yes"])?;
    fs::remove_dir_all(cluster.path("mirror")).ok();
    fs::rename(cluster.path("away"), cluster.path("mirror"))?;
    assert_eq!(listed(&filled.host("web")?, &url)?, [""; 0]);
    Ok(())
}

#[test]
fn a_rotation_shuts_the_old_key_out_and_keeps_the_history_and_the_series() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, first, (_, url), files) =
        (cluster.admin(), cluster.host("web")?, in_folder(&cluster), cluster.path("files"));
    // Small private files and large ones with patches are all named by the host's key.
    (0..20).try_for_each(|n| write(&files.join(format!("small/{n}")), &noise(n, 2000)))?;
    let (mut large, mut nights) = (noise(99, 2_000_000), Vec::new());
    let mut night = |host: &Client| {
        large[nights.len() * 1000] ^= 1;
        write(&files.join("large"), &large)?;
        let saved = host.run(&["backup", "--json", "--job", "nightly", text(&files)])?;
        assert!(!saved.stderr.contains("WARN"), "{saved:?}");
        nights.push((saved.snapshot()?, Manifest::of(&files)?));
        anyhow::Ok(())
    };
    night(&first)?;
    let desk = Client { config: cluster.path("desk.toml"), ..first.clone() };
    admin
        .run(&["operator", "add", "desk", "--role", "restore", "--host", "web", "--out", text(&desk.config)])?
        .ok()?;
    let second = with_credential(&cluster, &first, "rotate", "web", "second.toml")?;
    expect_refusal(&first, &["snapshots"], "revoked")?;
    night(&second)?;
    admin.run(&["host", "revoke", "web"])?.ok()?;
    let third = with_credential(&cluster, &first, "add", "web", "third.toml")?;
    night(&third)?;
    night(&third)?;

    let all = Vec::from_iter(nights.iter().map(|(id, _)| id.clone()));
    assert_eq!(opened_by(&first.config, &cluster)?, all[..1]);
    assert_eq!(opened_by(&second.config, &cluster)?, all[..2]);
    // To lack a snapshot's key is not to find it damaged.
    assert_eq!(desk.json(&["snapshots"])?[3]["damaged"], false);
    expect_refusal(&desk, &["ls", "latest"], "a key that this credential lacks")?;
    push(admin, &url, &[])?;
    for reader in [&third, admin] {
        assert_eq!(ids(reader, &["snapshots", "--job", "nightly"])?, all);
        let jobs = reader.json(&["job", "list"])?;
        assert_eq!((jobs.as_array().unwrap().len(), &jobs[0]["job"]), (1, &"nightly".into()), "{jobs}");
        nights.iter().try_for_each(|(id, manifest)| manifest.expect_same(&reader.restored(id, &files)?))?;
        reader.run(&["check", "--read-data"])?.ok()?;
        reader.run(&["check", "--read-data", "--mirror", &url])?.ok()?;
        assert_eq!(reader.json(&["find", "large"])?.as_array().unwrap().len(), 4);
        assert_eq!(reader.json(&["find", "small/7"])?[0]["snapshots"], serde_json::json!(all));
        let changes = reader.run(&["diff", &all[0], &all[1]])?.stdout;
        assert!(changes.contains("large") && !changes.contains("small"), "{changes}");
    }
    Ok(())
}

#[test]
fn a_loss_on_the_night_of_a_rotation_is_noticed() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, files) = (cluster.host("web")?, cluster.path("files"));
    (0..50).try_for_each(|n| write(&files.join(n.to_string()), &noise(n, 50_000)))?;
    let whole = host.snapshot(&files)?;
    let host = with_credential(&cluster, &host, "rotate", "web", "second.toml")?;
    (0..50).try_for_each(|n| fs::remove_file(files.join(n.to_string())))?;
    let emptied = host.run(&["backup", text(&files)])?;
    assert!(emptied.stderr.contains(&whole), "{emptied:?}");
    Ok(())
}

#[test]
fn a_recovery_without_any_ledger_keeps_enrolments_and_revocations() -> Result<()> {
    let mut cluster = crate::start(ClusterSpec::nodes(1))?;
    let (web, stolen, files) = (cluster.host("web")?, cluster.host("stolen")?, source(&cluster, 1, 1)?);
    let snapshot = web.snapshot(&files)?;
    stolen.snapshot(&files)?;
    cluster.admin().run(&["host", "revoke", "stolen"])?.ok()?;
    let idle = cluster.host("has-yet-to-back-up")?;
    let note = cluster.node_dir(0).join("data/hosts/roster");
    wait_for("the node's note", || {
        Ok(String::from_utf8_lossy(&fs::read(&note).unwrap_or_default()).contains("has-yet").then_some(()))
    })?;
    lose_ledger(&mut cluster, 0..1)?;
    await_plan(cluster.admin(), 0)?;
    cluster.admin().run(&["recover", "--yes"])?.ok()?;
    web.expect_restores(&snapshot, &files)?;
    idle.snapshot(&files)?;
    expect_refusal(&stolen, &["snapshots"], "revoked")
}

#[test]
fn each_former_holder_of_a_name_has_a_label_of_its_own_which_commands_take() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, (_, url), mut snapshots) = (cluster.admin(), in_folder(&cluster), Vec::new());
    for seed in 1..=2 {
        let holder = with_credential(&cluster, admin, "add", "web", "web.toml")?;
        snapshots.push(holder.snapshot(&source(&cluster, seed, 1)?)?);
        push(admin, &url, &[])?;
        admin.run(&["host", "remove", "web", "--yes"])?.ok()?;
    }
    with_credential(&cluster, admin, "add", "web", "web.toml")?;
    // This tells the mirror of the third holder, while it still lists the second one's snapshot.
    admin.run(&["host", "revoke", "web"])?.ok()?;
    assert_eq!(ids(admin, &["undelete", "--list", "--host", "web (former 2)"])?, snapshots[..1]);
    assert_eq!(ids(admin, &["snapshots", "--mirror", &url, "--host", "web (former)"])?, snapshots[1..]);

    let filled = made_for(&url, admin)?;
    let admin = filled.admin();
    admin.run(&["mirror", "fill", &url])?.ok()?;
    admin.run(&["ls", "latest", "--host", "web (former)"])?.ok()?;
    admin.run(&["hold", "add", "case", "--host", "web (former)"])?.ok()?;
    expect_refusal(admin, &["host", "remove", "web (former)", "--yes"], "case")?;
    admin.run(&["hold", "release", "case"])?.ok()?;
    admin.run(&["host", "remove", "web (former)", "--yes"])?.ok()?;
    assert_eq!(ids(admin, &["snapshots"])?, [""; 0]);

    // Whoever has the next label must not be taken for the host that comes back.
    admin.add_host("web-2")?;
    let taken_back = admin.run(&["undelete", "--host", "web (former)"])?.ok()?;
    assert!(taken_back.stderr.contains("now listed as web-3"), "{taken_back:?}");
    let returned = admin.add_host("web-3")?;
    assert_eq!(ids(&returned, &["snapshots"])?, snapshots[1..]);
    returned.run(&["ls", "latest", "--host", "web-3"])?.ok()?;
    expect_refusal(&returned, &["ls", "latest", "--host", "web-2"], "only its own")
}

#[test]
fn a_fill_stops_no_host_for_the_waste_in_the_mirrors_packs() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, web, (_, url), files) =
        (cluster.admin(), cluster.host("web")?, in_folder(&cluster), cluster.path("files"));
    (0..12).try_for_each(|n| write(&files.join(n.to_string()), &noise(n, 300_000)))?;
    let first = web.snapshot(&files)?;
    (6..12).try_for_each(|n| fs::remove_file(files.join(n.to_string())))?;
    web.snapshot(&files)?;
    push(admin, &url, &["--delay", "0s", "--yes"])?;
    admin.run(&["forget", &first])?.ok()?;
    admin.run(&["gc", "--purge"])?.ok()?;
    admin.run(&["host", "set", "web", "--quota", "2500KB"])?.ok()?;
    (0..2).try_for_each(|_| push(admin, &url, &[]).map(drop))?;

    let filled = made_for(&url, admin)?;
    assert_eq!(filled.admin().json(&["mirror", "fill", &url])?["forgotten"], 0);
    let usage = filled.admin().json(&["host", "usage"])?;
    assert!(usage[0]["stored_bytes"].as_u64() > Some(2_500_000), "{usage}");
    let web = filled.admin().add_host("web")?;
    write(&files.join("small"), &noise(20, 100_000))?;
    web.snapshot(&files)?;

    filled.admin().run(&["gc", "--purge"])?.ok()?;
    write(&files.join("large"), &noise(21, 1_000_000))?;
    expect_refusal(&web, &["backup", text(&files)], "quota")
}
