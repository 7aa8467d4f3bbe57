//! Each common mistake gives one message that names it, and the right exit code.

use std::{fs, net::TcpListener, os::unix::fs::PermissionsExt};

use anyhow::Result;
use cairn_lab::harness::{Client, ClusterSpec, Finished, Process};

use crate::text;

#[track_caller]
pub fn expect_failure(finished: Finished, phrases: &[&str]) {
    let is_one_message = finished.stderr.lines().count() == 1 && finished.stdout.is_empty();
    let names_cause = phrases.iter().all(|phrase| finished.stderr.contains(phrase));
    assert!(finished.code == Some(1) && is_one_message && names_cause, "{finished:?}");
}

/// The same client, with an edited copy of its credential.
fn edited(client: &Client, edit: impl Fn(String) -> String) -> Result<Client> {
    let config = client.scratch.join("edited.toml");
    fs::copy(&client.config, &config)?;
    fs::write(&config, edit(fs::read_to_string(&client.config)?))?;
    Ok(Client { config, ..client.clone() })
}

fn line<'a>(text: &'a str, start: &str) -> &'a str {
    text.lines().find(|line| line.starts_with(start)).expect("the file has that line")
}

#[test]
fn a_wrong_key_is_named_and_never_shown() -> Result<()> {
    let (cluster, foreign) = (crate::start(ClusterSpec::nodes(1))?, crate::start(ClusterSpec::nodes(1))?);
    let (host, other) = (cluster.host("web")?, fs::read_to_string(cluster.host("db")?.config)?);
    let mixed = edited(&host, |file| file.replace(line(&file, "own ="), line(&other, "own =")))?;
    expect_failure(mixed.run(&["backup", text(&host.config)])?, &["edited.toml", "wrong key"]);

    let cut = edited(&host, |file| file.replace(line(&file, "own ="), &line(&other, "own =")[..60]))?;
    let finished = cut.run(&["snapshots"])?;
    assert!(!finished.stderr.contains(&line(&other, "own =")[10..40]), "{finished:?}");
    expect_failure(finished, &["edited.toml, line "]);

    let stray =
        edited(foreign.admin(), |file| file.replace(line(&file, "nodes ="), line(&other, "nodes =")))?;
    expect_failure(stray.run(&["snapshots"])?, &["another cluster"]);
    for admins in [&["host", "list"][..], &["gc"], &["node", "drain", "node1"]] {
        expect_failure(host.run(admins)?, &["only the admin"]);
    }
    Ok(())
}

#[test]
fn an_unreachable_cluster_is_named() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let host = cluster.host("web")?;
    cluster.freeze(0);
    expect_failure(host.run(&["backup", text(&host.config)])?, &["can't reach the cluster", "127.0.0.1:"]);
    Ok(())
}

#[test]
fn a_mistyped_setting_is_named_with_its_line() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let host = cluster.host("web")?;
    for (right, wrong, phrases) in [
        ("nodes =", "nods =", ["line 5", "`nods`"]),
        ("127.0.0.1:", "127.0.0.1/", ["line 5", "write host:port"]),
        ("version = 1", "version = 2", ["line 3", "upgrade"]),
    ] {
        expect_failure(edited(&host, |file| file.replace(right, wrong))?.run(&["status"])?, &phrases);
    }
    let missing = Client { config: cluster.path("absent.toml"), ..host.clone() };
    expect_failure(missing.run(&["status"])?, &["can't read", "absent.toml"]);

    let (dir, settings) = (cluster.node_dir(0), cluster.node_dir(0).join("node.toml"));
    expect_failure(host.run(&["node", "--dir", text(dir)])?, &["is running in"]);
    fs::write(&settings, fs::read_to_string(&settings)?.replace("domain =", "domian ="))?;
    expect_failure(host.run(&["node", "--dir", text(dir)])?, &["node.toml, line ", "`domian`"]);
    Ok(())
}

#[test]
fn a_credential_that_went_through_windows_still_works() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let host =
        edited(&cluster.host("web")?, |file| format!("\u{feff}\r\n{}\r\n", file.replace('\n', "\r\n")))?;
    assert_eq!(host.run(&["status"])?.ok()?.stderr, "");
    fs::set_permissions(&host.config, fs::Permissions::from_mode(0o644))?;
    assert!(host.run(&["status"])?.ok()?.stderr.contains("chmod 600"));
    Ok(())
}

#[test]
fn no_command_overwrites_the_admins_key() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, dir) = (cluster.admin(), cluster.path("second"));
    let (file, before) = (text(&admin.config), fs::read(&admin.config)?);
    expect_failure(admin.run(&["host", "add", "web", "--out", file])?, &["is an admin's credential"]);
    let init = ["init", "first", "--address", "127.0.0.1:1", "--dir", text(&dir), "--out", file];
    expect_failure(admin.run(&init)?, &["exists already"]);
    assert_eq!(fs::read(&admin.config)?, before);
    Ok(())
}

#[test]
fn wrong_usage_exits_with_2_and_makes_nothing() -> Result<()> {
    let scratch = tempfile::tempdir()?;
    for (args, phrase) in [
        ("dev --dir c --lease 60", "such as 500ms"),
        ("dev --dir c --code 4-2", "such as 4+2"),
        ("dev --dir c --nodes 3 --code 4+2", "needs 6 nodes"),
        ("dev --dir c --chunk-size 1000", "power of two"),
        ("init a --address nowhere --dir c --out f", "host:port"),
        ("init a/b --address 127.0.0.1:1 --dir c --out f", "not a valid name"),
        ("node", "--dir"),
        ("bakup", "backup"),
    ] {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_cairn"));
        let finished = Process::run(command.args(args.split(' ')).current_dir(&scratch))?;
        assert!(finished.code == Some(2) && finished.stderr.contains(phrase), "{finished:?}");
    }
    assert_eq!(fs::read_dir(&scratch)?.count(), 0);
    Ok(())
}

#[test]
fn a_port_that_is_taken_is_named() -> Result<()> {
    let (scratch, taken) = (tempfile::tempdir()?, TcpListener::bind("127.0.0.1:0")?);
    let admin =
        Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &scratch.path().join("admin.toml"), scratch.path());
    let (address, dir) = (taken.local_addr()?.to_string(), scratch.path().join("node"));
    admin.json(&[
        "init",
        "first",
        "--address",
        &address,
        "--dir",
        text(&dir),
        "--out",
        text(&admin.config),
    ])?;
    expect_failure(admin.run(&["node", "--dir", text(&dir)])?, &["can't listen on", &address]);
    Ok(())
}

#[test]
fn a_script_tells_failures_apart_by_their_codes() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    let code = |client: &Client, words: &str| -> Result<String> {
        let finished = client.run(&Vec::from_iter(words.split(' ').chain(["--json"])))?;
        assert!(finished.code != Some(0) && finished.stdout.is_empty(), "{finished:?}");
        let line: serde_json::Value =
            serde_json::from_str(finished.stderr.lines().last().unwrap_or_default())?;
        let error = line.get("error").unwrap_or(&line);
        assert!(error["message"].is_string(), "{finished:?}");
        Ok(error["code"].as_str().unwrap_or_default().into())
    };
    assert_eq!(code(&host, "ls latest")?, "no_such_snapshot");
    let folder = cluster.path("site");
    fs::create_dir(&folder)?;
    let saved = host.json(&["backup", text(&folder)])?;
    let id = saved["snapshot"].as_str().expect("a backup names its snapshot");
    admin.json(&["hold", "add", "case", id])?;
    let missing = Client { config: cluster.path("absent.toml"), ..host.clone() };
    for (client, words, wanted) in [
        (&host, "ls 00000000", "no_such_snapshot"),
        (&host, "ls 00000000 --log-format json", "no_such_snapshot"),
        (&host, &format!("ls {id} /absent"), "no_such_path"),
        (&host, &format!("restore {id} {} --path /absent", text(&cluster.path("back"))), "no_such_path"),
        (&host, &format!("backup {}", text(&cluster.path("absent"))), "no_such_file"),
        (&host, "job show absent", "no_such_job"),
        (&host, "gc", "denied"),
        (&host, "bakup", "usage"),
        (&missing, "status", "bad_credential"),
        (admin, "host remove web", "not_confirmed"),
        (admin, "undelete --host absent", "no_such_host"),
        // The leader makes these errors, so their codes have crossed the network.
        (admin, &format!("forget {id}"), "held"),
        (admin, "operator revoke absent", "no_such_operator"),
    ] {
        assert_eq!(code(client, words)?, wanted, "{words}");
    }
    admin.json(&["host", "revoke", "web"])?;
    assert_eq!(code(&host, "snapshots")?, "revoked");
    cluster.freeze(0);
    for words in ["snapshots", "level", "recover"] {
        assert_eq!(code(admin, words)?, "no_cluster", "{words}");
    }
    Ok(())
}
