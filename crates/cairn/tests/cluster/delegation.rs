//! Daily work without the admin's key: support for a group of hosts, enrolling, and reading jobs' reasons.

use anyhow::Result;
use cairn_core::SnapshotId;
use cairn_credentials::Connection;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, LocalCluster},
};

use crate::text;

/// Runs a command that writes a credential, and returns a client that has it.
fn made(by: &Client, words: &str) -> Result<Client> {
    let config = by.scratch.join(words.replace(' ', "_"));
    by.run(&Vec::from_iter(words.split(' ').chain(["--out", text(&config)])))?.ok()?;
    Ok(Client { cache: config.with_extension("cache"), config, ..by.clone() })
}

fn refusal<T>(result: Result<T>) -> String {
    result.err().map(|error| format!("{error:#}")).unwrap_or_default()
}

/// The snapshots that its keys decrypt, whatever the nodes would allow.
fn decrypted_by(client: &Client) -> Result<Vec<String>> {
    let connection = Connection::new(Some(client.config.clone()), Some(client.cache.clone()), |_| {});
    let all = async { connection.ledger()?.snapshots(None, SnapshotId(0)..=SnapshotId(u64::MAX)).await };
    let (all, credential) = (tokio::runtime::Runtime::new()?.block_on(all)?, connection.credential()?);
    let opens = |record| credential.keys_for(record).and_then(|keys| record.open(&keys)).is_ok();
    Ok(all
        .iter()
        .filter(|(snapshot, _)| opens(&snapshot.record))
        .map(|(snapshot, _)| snapshot.id.to_string())
        .collect())
}

fn start() -> Result<(LocalCluster, std::path::PathBuf)> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let data = cluster.path("data");
    write(&data.join("file"), &noise(1, 200_000))?;
    Ok((cluster, data))
}

#[test]
fn support_opens_its_groups_hosts_later_ones_included_and_no_others() -> Result<()> {
    let (cluster, data) = start()?;
    let admin = cluster.admin();
    let desk = made(admin, "operator add desk --role support --group 2")?;
    let (web, db) = (made(admin, "host add web --group 2")?, made(admin, "host add db")?);
    let (first, of_db) = (web.snapshot(&data)?, db.snapshot(&data)?);
    let rotated = made(admin, "host rotate web")?.snapshot(&data)?;
    desk.expect_restores(&first, &data)?;
    desk.expect_restores(&rotated, &data)?;
    desk.run(&["ls", "latest", "--host", "web"])?.ok()?;
    assert!(!desk.run(&["find", "file", "--json"])?.ok()?.stdout.contains(&of_db));
    assert!(refusal(desk.run(&["ls", &of_db])?.ok()).contains("not in this credential's group"));
    assert!(refusal(desk.run(&["check"])?.ok()).contains("can't check"));
    assert!(desk.snapshot(&data).is_err() && desk.run(&["forget", &first])?.ok().is_err());
    assert!(made(&desk, "host add more").is_err());

    assert!(refusal(made(admin, "host add db --group 2")).contains("host rotate"));
    let joined = made(admin, "host rotate db --group 2")?.snapshot(&data)?;
    made(admin, "host rotate web --group 3")?.snapshot(&data)?;
    desk.expect_restores(&joined, &data)?;
    assert!(refusal(desk.run(&["ls", &first])?.ok()).contains("not in this credential's group"));
    let search = desk.run(&["find", "file", "--host", "web"])?;
    assert!(search.stdout.is_empty() && refusal(search.ok()).contains("not in this credential's group"));
    assert_eq!(decrypted_by(&desk)?, [first, rotated, joined]);
    Ok(())
}

#[test]
fn an_enroller_adds_new_hosts_and_gains_nothing_of_known_ones() -> Result<()> {
    let (mut cluster, data) = start()?;
    let admin = cluster.admin().clone();
    let desk = made(&admin, "operator add desk --role support --group 2")?;
    let [robot, other] = ["robot --role enrol --group 2", "other --role enrol"]
        .map(|words| made(&admin, &format!("operator add {words}")));
    let (robot, other) = (robot?, other?);
    cluster.kill(0)?;
    cluster.restart(0)?;
    let (db, web) = (made(&admin, "host add db")?, made(&robot, "host add web")?);
    for host in [&db, &web, &made(&other, "host add mail")?, &made(&robot, "host add web2")?] {
        admin.expect_restores(&host.snapshot(&data)?, &data)?;
    }
    // Or the robot would hold a certificate of that host.
    let number = cairn_credentials::credential::Credential::load(&db.config)?.principal()?.host().0;
    assert!(number > 2 * cairn_ledger::Operator::HOSTS_TO_ENROL);
    let id = web.snapshot(&data)?;
    desk.expect_restores(&id, &data)?;
    admin.run(&["host", "revoke", "db"])?.ok()?;
    for words in ["host add db", "host add web", "host rotate web"] {
        assert!(refusal(made(&robot, words)).contains("only the admin"), "{words}");
    }
    assert!(refusal(made(&robot, "host add web3 --group 0")).contains("its own group"));
    assert!(
        made(&robot, "operator add more --role enrol").is_err() && robot.run(&["ls", &id])?.ok().is_err()
    );
    assert_eq!(admin.json(&["audit", "--by", "robot"])?[0]["action"], "host add");

    let revoked = admin.run(&["operator", "revoke", "robot"])?;
    assert!(revoked.code == Some(3) && revoked.stderr.trim_end().ends_with(": web, web2"), "{revoked:?}");
    assert!(refusal(made(&robot, "host add web4")).contains("revoked"));
    web.snapshot(&data)?;
    made(&admin, "host rotate web")?.expect_restores(&id, &data)?;
    assert!(admin.run(&["operator", "revoke", "robot"])?.stderr.trim_end().ends_with(": web2"));
    made(&admin, "host rotate web2")?;
    admin.run(&["operator", "revoke", "robot"])?.ok().map(drop)
}

#[test]
fn the_revocation_of_a_member_names_the_host_to_rotate() -> Result<()> {
    let (cluster, _) = start()?;
    made(cluster.admin(), "host add pool --member hv1")?;
    let revoked = cluster.admin().run(&["host", "revoke", "pool", "--member", "hv1"])?;
    assert!(revoked.code == Some(3) && revoked.stderr.contains("`cairn host rotate pool`"), "{revoked:?}");
    Ok(())
}

#[test]
fn a_watcher_may_read_the_reasons_of_later_hosts_and_no_snapshot() -> Result<()> {
    let (cluster, data) = start()?;
    let admin = cluster.admin();
    let (plain, noc) = (
        made(admin, "operator add plain --role monitor")?,
        made(admin, "operator add noc --role manage --read-reasons")?,
    );
    let robot = made(admin, "operator add robot --role enrol")?;
    made(admin, "host add c")?;
    for host in [made(admin, "host add a")?, made(&robot, "host add b")?, made(admin, "host rotate c")?] {
        host.start_backup(&data, &["--job", "homes"])?.wait()?.ok()?;
        assert!(host.start_backup(&data.join("unmounted"), &["--job", "mail"])?.wait()?.ok().is_err());
    }
    let failed = |client: &Client| client.json(&["job", "list", "--failed"]).map(|jobs| jobs.to_string());
    assert!(failed(admin)?.matches("unmounted").count() >= 3 && !failed(&plain)?.contains("unmounted"));
    assert_eq!(failed(&noc)?, failed(admin)?);
    assert_eq!(decrypted_by(&noc)?, [""; 0]);
    noc.run(&["policy", "set", "--host", "a", "--job", "homes", "--keep-last", "9"])?.ok()?;
    let plan = noc.json(&["forget", "--host", "a", "--job", "homes", "--keep-last", "1", "--dry-run"])?;
    assert_eq!(plan["kept"].as_array().map(Vec::len), Some(1));
    Ok(())
}
