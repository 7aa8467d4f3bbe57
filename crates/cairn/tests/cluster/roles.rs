//! Operators' credentials. Refusals are asked of a node itself, past the command line's own checks.

use std::{fs, time::Duration};

use anyhow::Result;
use cairn_core::{Code, HostId, NodeId, SnapshotId, SourceId};
use cairn_env::{Network, Payload};
use cairn_format::keys::HostKeys;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster, wait_for},
};
use cairn_ledger::{Command, NodeSpec, OperatorSpec, Policy, Role};
use cairn_net::TcpNetwork;

use crate::{
    confinement::{Caller, DENIED, refusal},
    text,
};

fn add(cluster: &LocalCluster, name: &str, options: &[&str]) -> Result<Client> {
    let config = cluster.path(&format!("{name}.toml"));
    cluster.admin().run(&[&["operator", "add", name, "--out", text(&config)], options].concat())?.ok()?;
    Ok(Client { config, ..cluster.admin().clone() })
}

fn keys(client: &Client) -> Result<toml::Value> {
    Ok(fs::read_to_string(&client.config)?.parse::<toml::Table>()?["keys"].clone())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_refuses_each_role_all_that_it_does_not_need() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let source = cluster.path("source");
    write(&source.join("file"), b"text")?;
    let id = |host| anyhow::Ok(SnapshotId(u64::from_str_radix(&cluster.host(host)?.snapshot(&source)?, 16)?));
    let (own, other) = (id("web")?, id("db")?);
    let spec = NodeSpec {
        name: "rogue".into(),
        address: "127.0.0.1:1".into(),
        domain: "rogue".into(),
        is_witness: false,
    };
    let role = cairn_core::OperatorRole::Manage;
    let operator = OperatorSpec { nonce: 1, name: "more".into(), role, folder: None, valid_for: None };
    let commands = [
        ("restore", Command::Open { nonce: 1, role: Role::Reader { snapshot: Some(own) } }),
        ("manage", Command::Forget(Vec::new())),
        ("manage", Command::Undelete(Vec::new())),
        ("manage", Command::Discard { grace: Policy::DEFAULT_GRACE }),
        ("", Command::Discard { grace: Duration::ZERO }),
        ("manage", Command::SetLock(Duration::ZERO)),
        ("manage", Command::SetPolicy(Policy::default())),
        ("manage", Command::SetCode(Code { data: 1, parity: 0 })),
        ("manage", Command::Drain(NodeId(9))),
        ("manage", Command::RevokeHost("nobody".into())),
        ("manage", Command::RevokeOperator("nobody".into())),
        ("manage", Command::DismissJob { host: HostId(1), source: SourceId(1) }),
        ("", Command::Open { nonce: 2, role: Role::Backup { source: SourceId(1) } }),
        ("", Command::Open { nonce: 3, role: Role::Maintenance }),
        ("", Command::AddHosts(vec!["more".into()])),
        ("", Command::AddOperator(operator)),
        ("", Command::InviteNode(spec.clone())),
        ("", Command::AddNode(spec)),
        ("", Command::Reject(Vec::new())),
        ("", Command::MoveSlots(Vec::new())),
        ("", Command::EndRecovery),
        ("", Command::Halt),
    ];
    let methods = [
        ("monitor restore manage", &["ledger.get_status", "ledger.snapshots"][..]),
        (
            "monitor manage",
            &[
                "ledger.fleet",
                "ledger.late_checks",
                "ledger.audit",
                "ledger.operators",
                "ledger.forgotten",
                "ledger.running",
            ],
        ),
        ("restore", &["store.read", "store.survey", "index.locate"]),
        ("manage", &["collect.run", "ledger.stop_backups", "ledger.hold", "ledger.raise"]),
        (
            "",
            &["store.put", "store.seal", "index.lookup", "index.consolidate", "node.invite", "raft.message"],
        ),
        ("", &["recovery.examine", "ledger.succeed_in_pieces", "ledger.report", "ledger.is_asking"]),
    ];
    for (role, scope) in [("monitor", &[][..]), ("restore", &["--host", "web"]), ("manage", &[])] {
        let client = add(&cluster, role, &[&["--role", role], scope].concat())?;
        assert_eq!(keys(&client)?.as_str() == Some("none"), role != "restore");
        let caller = Caller::of(&client)?;
        let (ledger, network) = (caller.ledger()?, TcpNetwork::new(&caller.identity)?);
        for (who, command) in &commands {
            let is_denied = refusal(ledger.submit(command.clone()).await) == DENIED;
            assert_eq!(is_denied, *who != role, "{role}: {command:?}");
        }
        let is_denied =
            async |method| refusal(network.call(&caller.node(0), method, Payload::default()).await) == DENIED;
        for (who, methods) in methods {
            for &method in methods {
                assert_eq!(is_denied(method).await, !who.contains(role), "{role}: {method}");
            }
        }
        let listed = ledger.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?;
        assert_eq!(listed.len(), if role == "restore" { 1 } else { 2 });
        assert!(
            ledger
                .submit(Command::Open { nonce: 4, role: Role::Reader { snapshot: Some(other) } })
                .await
                .is_err()
        );

        // The connection is still open.
        cluster.admin().run(&["operator", "revoke", role])?.ok()?;
        assert!(is_denied("ledger.get_status").await && is_denied("store.read").await);
    }
    Ok(())
}

#[test]
fn operators_without_keys_do_their_work_until_they_expire() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, source) = (cluster.host("web")?, cluster.path("source"));
    write(&source.join("file"), &noise(1, 1 << 20))?;
    let snapshot = host.snapshot(&source)?;
    let (monitor, manager) =
        (add(&cluster, "nagios", &["--role=monitor"])?, add(&cluster, "ann", &["--role=manage"])?);
    for line in [
        "status",
        "status --running",
        "host list",
        "node list",
        "job list --host web",
        "job list --failed",
        "host usage",
        "hold list",
        "policy",
        "level",
        "code",
    ] {
        monitor.run(&Vec::from_iter(line.split(' ')))?.ok()?;
    }
    assert_eq!(monitor.json(&["snapshots"])?[0]["damaged"], false);
    assert_eq!(manager.run(&["ls", &snapshot])?.code, Some(1));

    manager.run(&["forget", &snapshot])?.ok()?;
    assert_eq!(manager.json(&["gc"])?["packs_retired"], 0);
    manager.run(&["undelete", &snapshot[..8]])?.ok()?;
    add(&cluster, "helpdesk", &["--role=restore", "--host=web"])?.expect_restores(&snapshot, &source)?;
    manager.run(&["forget", &snapshot])?.ok()?;
    assert_ne!(manager.json(&["gc", "--grace=0s", "--dry-run"])?["packs_retired"], 0);
    assert_eq!(monitor.json(&["undelete", "--list"])?[0]["id"], snapshot);
    assert_eq!(manager.run(&["gc", "--grace=0s"])?.code, Some(1));
    assert_ne!(cluster.admin().json(&["gc", "--grace=0s"])?["packs_retired"], 0);
    assert_eq!(manager.run(&["undelete", &snapshot])?.code, Some(1));

    let record = monitor.json(&["audit", "--host", "web"])?;
    let line = |event: &serde_json::Value| format!("{} {}", event["by"], event["action"]).replace('"', "");
    let lines: Vec<_> = record.as_array().into_iter().flatten().map(line).collect();
    assert_eq!(
        lines,
        [
            "admin host add",
            "ann forget",
            "ann undelete",
            "admin operator add",
            "helpdesk read",
            "ann forget",
            "admin destroy"
        ]
    );

    let brief = add(&cluster, "temp", &["--role=monitor", "--valid-for=1s"])?;
    wait_for("the expiry", || Ok(brief.run(&["status"])?.stderr.contains("has expired").then_some(())))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_credential_for_a_folder_has_no_key_to_anything_else() -> Result<()> {
    use std::os::unix::fs::PermissionsExt;
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (host, homes) = (cluster.host("web")?, cluster.path("homes"));
    let (ann, mut table) = (homes.join("ann"), noise(3, 4 << 20));
    write(&homes.join("bob/telltale"), &noise(1, 1000))?;
    write(&ann.join("deep/private"), &noise(2, 1000))?;
    write(&ann.join("table"), &table)?;
    for closed in ["deep/private", "table"] {
        fs::set_permissions(ann.join(closed), fs::Permissions::from_mode(0o600))?;
    }
    host.snapshot(&homes)?;
    table[100_000] ^= 1;
    fs::write(ann.join("table"), &table)?;
    let snapshot = host.snapshot(&homes)?;
    let customer = add(&cluster, "ann", &["--role=restore", "--host=web", "--path", text(&ann)])?;

    customer.expect_restores("latest", &ann)?;
    let listing = customer.run(&["ls", &snapshot, text(&homes)])?.ok()?.stdout;
    assert!(listing.contains("ann") && !listing.contains("bob"), "{listing}");
    assert_eq!(customer.run(&["dump", &snapshot, text(&homes.join("bob/telltale"))])?.code, Some(1));
    let found = |name| anyhow::Ok(customer.run(&["find", name])?.stdout.contains(name));
    assert!(found("private")? && !found("telltale")?);
    let later = host.snapshot(&homes)?;
    assert!(customer.run(&["ls", &later])?.stderr.contains("newer than the credential"));
    assert_eq!(customer.json(&["snapshots"])?.as_array().map(Vec::len), Some(2));

    // Nor can another program do more with the file.
    let (own, held) = (keys(&host)?, keys(&customer)?);
    let key = |value: &toml::Value| hex::decode(value.as_str().unwrap_or_default());
    let excerpts = key(&held["folder"]["excerpts"])?;
    assert_eq!(held["folder"].as_table().map(toml::Table::len), Some(2));
    let host_key = cairn_format::keys::Key(key(&own["host"]["own"])?[..].try_into()?);
    let real = HostKeys::new(host_key, host_key);
    for (listed, _) in
        Caller::of(&customer)?.ledger()?.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await?
    {
        assert!(listed.record.open(&HostKeys::for_excerpts(host_key)).is_err());
        let root = listed.record.open(&real)?.root;
        assert!(!excerpts.windows(32).any(|window| window == host_key.0 || window == root.key.0));
    }
    Ok(())
}

#[test]
fn the_admins_list_of_nodes_keeps_itself_current() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(3))?;
    let (admin, all) = (cluster.admin(), Caller::of(cluster.admin())?.nodes);
    let mut file: toml::Table = fs::read_to_string(&admin.config)?.parse()?;
    file["nodes"] = vec![all[2].clone()].into();
    fs::write(&admin.config, format!("# Ann's note\n{file}"))?;
    admin.run(&["status"])?.ok()?;
    assert_eq!(Caller::of(admin)?.nodes, all);
    assert!(fs::read_to_string(&admin.config)?.starts_with("# Ann's note\n"));
    admin.run(&["status"])?.ok().map(drop)
}

#[test]
fn a_backup_leaves_out_the_credential_that_it_runs_with() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (etc, desk) = (cluster.path("etc"), add(&cluster, "desk", &["--role", "support"])?);
    let (host, copy) = (cluster.host("web")?, etc.join("web.toml"));
    let key = fs::read(&host.config)?;
    let host = Client { config: etc.join("credential.toml"), ..host };
    for file in [&host.config, &copy] {
        write(file, &key)?;
    }
    write(&etc.join("jobs.toml"), b"text")?;
    let snapshot = host.snapshot(&etc)?;
    let listing = desk.run(&["ls", &snapshot, text(&etc)])?.ok()?.stdout;
    assert!(listing.contains("jobs.toml") && listing.matches(".toml").count() == 1, "{listing}");
    // The record lists both as left out, so a restore doesn't take them for files that came later.
    host.run(&["restore", &snapshot, "/", "--path", text(&etc), "--delete"])?.ok()?;
    assert_eq!([fs::read(&host.config)?, fs::read(&copy)?], [key.clone(), key]);
    let named = host.run(&["backup", text(&host.config), text(&etc.join("jobs.toml"))])?.ok()?;
    assert!(named.stderr.contains("credential.toml is left out"), "{named:?}");
    Ok(())
}

#[test]
fn host_add_for_a_known_name_never_advises_removing_the_host() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (source, out) = (cluster.path("source"), cluster.path("new.toml"));
    write(&source.join("file"), b"text")?;
    cluster.host("web")?.snapshot(&source)?;
    let again = ["host", "add", "web", "--out", text(&out)];
    for role in ["manage", "enrol"] {
        let refusal = add(&cluster, role, &["--role", role])?.run(&again)?;
        assert!(refusal.code == Some(1) && !out.exists(), "{refusal:?}");
        assert!(!refusal.stderr.contains("remove") && !refusal.stderr.contains("reads its"), "{refusal:?}");
    }
    let warning = cluster.admin().run(&again)?.ok()?.stderr;
    assert!(warning.contains("reads its 1 snapshots") && !warning.contains("remove"), "{warning}");
    Ok(())
}

#[test]
fn the_audit_of_a_name_that_nobody_has_is_refused() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let admin = cluster.admin();
    cluster.host("web")?;
    add(&cluster, "bob", &["--role=manage"])?;
    for (option, name) in [("--by", "Bob"), ("--by", "operator bob"), ("--host", "wbe")] {
        let refused = admin.run(&["audit", option, name])?;
        assert!(refused.code == Some(1) && refused.stderr.contains("is called"), "{refused:?}");
    }
    for name in ["bob", "web", "cluster"] {
        admin.run(&["audit", "--by", name])?.ok()?;
    }
    admin.run(&["host", "remove", "web", "--yes"])?.ok()?;
    assert_eq!(admin.json(&["audit", "--host", "web"])?[0]["action"], "host add");
    Ok(())
}
