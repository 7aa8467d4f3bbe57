//! A manager's command does all that it says, or nothing, and no more than its role allows.

use std::fs;

use anyhow::Result;
use cairn_lab::{
    fleet::write,
    harness::{Client, ClusterSpec, LocalCluster, Process},
};
use serde_json::{Value, json};

use crate::{mistakes::expect_failure, text};

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn ask(client: &Client, line: &str) -> Result<Value> {
    client.json(&words(line))
}

fn add_operator(cluster: &LocalCluster, name: &str, role: &str) -> Result<Client> {
    let config = cluster.path(name);
    ask(cluster.admin(), &format!("operator add {name} --role {role} --out {}", text(&config)))?;
    Ok(Client { config, ..cluster.admin().clone() })
}

fn one_snapshot(cluster: &LocalCluster) -> Result<String> {
    write(&cluster.path("source/file"), b"text")?;
    cluster.host("web")?.snapshot(&cluster.path("source"))
}

#[test]
fn a_policy_that_is_refused_in_part_is_not_stored_in_part() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, before) = (cluster.admin(), ask(cluster.admin(), "policy")?);
    let line = "policy set --keep-last 1 --keep-yearly 11 --grace 30d --lock 11years";
    expect_failure(admin.run(&words(line))?, &["10 years"]);
    assert_eq!(ask(admin, "policy")?, before);
    // Here the first of the commands is sound.
    let line = "policy set --lock 1d --keep-yearly 1 --grace 1h";
    expect_failure(add_operator(&cluster, "ann", "manage")?.run(&words(line))?, &["only the admin"]);
    assert_eq!(ask(admin, "policy")?, before);
    Ok(())
}

#[test]
fn changes_of_the_policy_that_run_at_once_all_count() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let names = ["keep_last", "keep_hourly", "keep_yearly", "max_backups"];
    for count in 1..12 {
        let start = |name: &str| {
            let line = format!("policy set --{} {count}", name.replace('_', "-"));
            Process::start(&mut cluster.admin().command(&words(&line)))
        };
        names.map(start).into_iter().try_for_each(|command| command?.wait()?.ok().map(drop))?;
        let policy = ask(cluster.admin(), "policy")?;
        assert!(names.iter().all(|name| policy[name] == count), "{policy}");
    }
    Ok(())
}

#[test]
fn only_the_admin_cuts_the_grace_period_short() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (snapshot, manager) = (one_snapshot(&cluster)?, add_operator(&cluster, "ann", "manage")?);
    ask(&manager, "policy set --grace 7d")?;
    ask(&manager, &format!("forget {snapshot}"))?;
    for line in ["gc --grace 0s", "gc --grace 6d", "gc --purge", "policy set --grace 1d"] {
        expect_failure(manager.run(&words(line))?, &["only the admin"]);
    }
    assert_eq!(ask(&manager, "policy clear")?["grace"], "7days");
    for line in ["gc", "gc --grace 8d", "gc --purge --dry-run"] {
        ask(&manager, line)?;
    }
    assert_eq!(ask(&manager, "undelete --list")?[0]["id"], snapshot);
    ask(cluster.admin(), "gc --grace 0s")?;
    assert_eq!(ask(&manager, "undelete --list")?, json!([]));
    Ok(())
}

#[test]
fn no_option_takes_a_duration_that_is_ambiguous_or_endless() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let init = format!("init n1 --address 127.0.0.1:1 --dir {0}/d --out {0}/o", text(&cluster.path("")));
    for (line, cause) in [
        ("policy set --lock 6m", "minutes or months"),
        ("policy set --grace 6m", "minutes or months"),
        ("gc --grace 6m", "minutes or months"),
        ("find x --since 6m", "minutes or months"),
        ("policy set --collect-every 18446744073709551615s", "at most"),
        (&format!("{init} --lease 584542046090y"), "at most 1d"),
    ] {
        let refusal = cluster.admin().run(&words(line))?;
        assert!(refusal.code == Some(2) && refusal.stderr.contains(cause), "{line}: {refusal:?}");
    }
    Ok(())
}

#[test]
fn a_host_stays_revoked_if_its_new_credential_cannot_be_written() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, folder) = (cluster.admin(), cluster.path("folder"));
    cluster.host("web")?;
    ask(admin, "host revoke web")?;
    fs::create_dir(&folder)?;
    for out in [folder.join("absent/web.toml"), folder] {
        expect_failure(admin.run(&["host", "add", "web", "--out", text(&out)])?, &["can't write"]);
        assert_eq!(ask(admin, "host list")?[0]["revoked"], true);
    }
    Ok(())
}

#[test]
fn a_search_and_a_check_are_in_the_audit_record_with_all_else_that_concerns_the_host() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    one_snapshot(&cluster)?;
    let (admin, helpdesk) = (cluster.admin(), add_operator(&cluster, "helpdesk", "restore --host web")?);
    for (client, line) in [
        (&helpdesk, "find *"),
        (&helpdesk, "check --read-data"),
        (admin, "find *"),
        (admin, "hold add case --host web"),
        (admin, "host set web --quota 1GB"),
    ] {
        ask(client, line)?;
    }
    let events = ask(admin, "audit --host web")?;
    let deed = |event: &Value| json!([event["by"], event["action"]]);
    let deeds = Vec::from_iter(events.as_array().into_iter().flatten().map(deed));
    let expected = json!([
        ["admin", "host add"],
        ["admin", "operator add"],
        ["helpdesk", "read"],
        ["helpdesk", "read"],
        ["admin", "read"],
        ["admin", "hold add"],
        ["admin", "host set"]
    ]);
    assert_eq!(json!(deeds), expected);
    Ok(())
}

#[test]
fn holding_and_releasing_the_level_are_in_the_audit_record() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let manager = add_operator(&cluster, "ann", "manage")?;
    ask(&manager, "level hold")?;
    ask(&manager, "level release")?;
    let events = ask(cluster.admin(), "audit --by ann")?;
    let actions = Vec::from_iter(events.as_array().into_iter().flatten().map(|event| &event["action"]));
    assert_eq!(actions, ["level hold", "level release"]);
    Ok(())
}
