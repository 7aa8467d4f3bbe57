//! Forming a cluster, enrolling hosts, watching it, and replacing its nodes.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, ClusterSpec, Process, Signal, wait_for},
    manifest::disk_usage,
};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{mistakes::expect_failure, text};

/// On a loopback address of this process's own, from which nothing connects, so no other test can take the port.
pub fn free_address() -> Result<String> {
    // The kernel may offer a port again before the node that was given it has started.
    static GIVEN: parking_lot::Mutex<std::collections::BTreeSet<u16>> =
        parking_lot::Mutex::new(std::collections::BTreeSet::new());
    // A process's id has at most 22 bits.
    let own = std::net::Ipv4Addr::from_bits(0x7f40_0000 | std::process::id());
    loop {
        let address = TcpListener::bind((own, 0))?.local_addr()?;
        if GIVEN.lock().insert(address.port()) {
            return Ok(address.to_string());
        }
    }
}

fn mode(path: &Path) -> Result<u32> {
    Ok(path.metadata()?.permissions().mode() & 0o777)
}

/// A cluster that began with `cairn init`.
struct Site {
    admin: Client,
    root: TempDir,
}

impl Site {
    fn init(nodes: &str) -> Result<Self> {
        let root = tempfile::tempdir()?;
        let admin =
            Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &root.path().join("admin.toml"), root.path());
        let mut init = admin.command(&["init", "a", "--nodes", nodes, "--address", &free_address()?]);
        let made =
            Process::run(init.arg("--dir").arg(root.path().join("a")).arg("--out").arg(&admin.config))?
                .ok()?;
        assert!(made.stdout.contains(&format!("KEEP {} SAFE", text(&admin.config))), "{made:?}");
        Ok(Self { admin, root })
    }

    fn dir(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    fn start(&self, name: &str) -> Result<Process> {
        Process::start(self.admin.command(&["node", "--log-format", "json", "--dir"]).arg(self.dir(name)))
    }

    fn invite(&self, name: &str, valid_for: &str) -> Result<String> {
        let args = [
            "node",
            "invite",
            name,
            "--address",
            &free_address()?,
            "--domain",
            name,
            "--valid-for",
            valid_for,
        ];
        Ok(self.admin.run(&args)?.ok()?.stdout)
    }

    /// As on a machine that has no credential.
    fn join(&self, name: &str, token: &str) -> Result<cairn_lab::harness::Finished> {
        Process::run(
            self.admin
                .command(&["node", "join", token, "--dir"])
                .arg(self.dir(name))
                .env_remove("CAIRN_CONFIG"),
        )
    }

    fn add(&self, name: &str) -> Result<Process> {
        self.join(name, &self.invite(name, "1h")?)?.ok()?;
        self.start(name)
    }

    /// Waits until exactly these nodes make up a healthy cluster.
    fn settle(&self, names: &[&str]) -> Result<Value> {
        self.admin.wait_for_status(&format!("a healthy cluster of {names:?}"), |status| {
            let nodes = || status["nodes"].as_array().into_iter().flatten();
            status["healthy"] == true
                && nodes().map(|node| &node["name"]).eq(names)
                && nodes().all(|node| node["state"] == "up")
        })
    }

    fn edit(&self, name: &str, edit: impl Fn(String) -> String) -> Result<()> {
        let file = self.dir(name).join("node.toml");
        Ok(fs::write(&file, edit(fs::read_to_string(&file)?))?)
    }
}

#[test]
fn a_cluster_grows_from_one_node_and_outlives_all_its_first_nodes() -> Result<()> {
    let site = Site::init("3")?;
    let a = site.start("a")?;
    let alone = site.admin.wait_for_status("the first node", |status| status["nodes"][0]["state"] == "up")?;
    assert_eq!(alone["healthy"], false, "one node of three can take no backup");
    let first = [a, site.add("b")?, site.add("c")?];
    site.settle(&["a", "b", "c"])?;
    let (host, source) = (site.admin.add_host("web")?, site.dir("source"));
    write(&source.join("file"), &noise(1, 3 << 20))?;
    let snapshot = host.snapshot(&source)?;
    for file in
        [site.admin.config.clone(), host.config.clone(), site.dir("a/node.toml"), site.dir("b/node.toml")]
    {
        assert_eq!(mode(&file)?, 0o600, "{file:?}");
    }
    expect_failure(site.admin.run(&["node", "drain", "a"])?, &["the shards of a under", "add a node first"]);

    let [d, _e, _f] = [site.add("d")?, site.add("e")?, site.add("f")?];
    site.settle(&["a", "b", "c", "d", "e", "f"])?;
    host.snapshot(&source)?;
    let mut names = vec!["a", "b", "c", "d", "e", "f"];
    for node in first {
        let name = names.remove(0);
        // One is replaced after its death, and the others while they run.
        let _running = (name != "b").then_some(node);
        site.admin.json(&["node", "drain", name])?;
        site.settle(&names)?;
    }
    // Neither the credentials nor the settings of this node name another that is left.
    drop(d);
    fs::remove_dir_all(site.dir("d/data"))?;
    let _d = site.start("d")?;
    wait_for("the shards to return", || Ok((disk_usage(&site.dir("d/data")) > 3 << 20).then_some(())))?;
    host.run(&["restore", &snapshot, text(&site.dir("restored"))])?.ok()?;
    assert_eq!(
        fs::read(site.dir("restored").join(source.strip_prefix("/")?).join("file"))?,
        noise(1, 3 << 20)
    );
    host.snapshot(&source)?;
    Ok(())
}

#[test]
fn a_token_works_once_and_not_after_its_time() -> Result<()> {
    let site = Site::init("1")?;
    let _node = site.start("a")?;
    site.settle(&["a"])?;
    let token = site.invite("b", "1h")?;
    expect_failure(site.join("b", &token[..token.len() - 9])?, &["token is damaged"]);
    expect_failure(site.join("a", &token)?, &["holds a node already"]);
    site.join("b", &token)?.ok()?;
    expect_failure(site.join("again", &token)?, &["expired or was used"]);
    expect_failure(site.join("c", &site.invite("c", "1ns")?)?, &["expired or was used"]);

    site.invite("b", "1h")?;
    assert_eq!(
        site.admin.json(&["node", "list"])?[2]["id"],
        4,
        "the id that the first token gave is retired"
    );
    expect_failure(
        site.admin.run(&["node", "invite", "a", "--address", "127.0.0.1:1"])?,
        &["called a already"],
    );

    // Nodes that never started neither count against health nor have to stay.
    assert_eq!(site.admin.json(&["status"])?["healthy"], true);
    for name in ["b", "c"] {
        site.admin.json(&["node", "drain", name])?;
    }
    site.settle(&["a"]).map(drop)
}

#[test]
fn a_node_may_move_to_another_address_and_domain() -> Result<()> {
    let site = Site::init("3")?;
    let [_a, _b, c] = [site.start("a")?, site.add("b")?, site.add("c")?];
    let status = site.settle(&["a", "b", "c"])?;
    c.signal(Signal::TERM);
    c.wait()?.ok()?;
    let (old, new) = (status["nodes"][2]["address"].to_string(), json!(free_address()?));
    site.edit("c", |file| {
        file.replace(&old, &new.to_string()).replace("domain = \"c\"", "domain = \"rack2\"")
    })?;
    let _c = site.start("c")?;
    site.admin.wait_for_status("the move", |status| {
        status["healthy"] == true
            && status["nodes"][2]["address"] == new
            && status["nodes"][2]["domain"] == "rack2"
    })?;
    Ok(())
}

#[test]
fn metrics_have_all_that_the_example_alerts_use_and_logs_are_json() -> Result<()> {
    let (site, address) = (Site::init("1")?, free_address()?);
    site.edit("a", |file| format!("metrics = {address:?}\n{file}"))?;
    let node = site.start("a")?;
    site.settle(&["a"])?;
    let (host, source) = (site.admin.add_host("web")?, site.dir("source"));
    write(&source.join("file"), &noise(1, 100_000))?;
    host.snapshot(&source)?;
    site.admin.add_host("idle")?;
    site.admin.json(&["gc"])?;
    site.join("b", &site.invite("b", "1ns")?)?;

    let mut scrape = TcpStream::connect(&address)?;
    scrape.write_all(b"GET /metrics HTTP/1.1\r\nHost: cairn\r\n\r\n")?;
    let mut page = String::new();
    scrape.read_to_string(&mut page)?;
    for line in ["cairn_snapshots 1", "cairn_hosts 2", "cairn_hosts_never_backed_up 1", "cairn_node_leader 1"]
    {
        assert!(page.lines().any(|found| found == line), "{line} is not in {page}");
    }
    let words =
        include_str!("../../../../packaging/alerts.yml").split(|c: char| !c.is_ascii_lowercase() && c != '_');
    // Only a cluster with a witness has sites, and the test of their guide looks for that metric.
    for metric in words.filter(|word| word.starts_with("cairn_") && *word != "cairn_site_loss_borne") {
        assert!(
            page.lines().any(|line| line.split([' ', '{']).next() == Some(metric)),
            "{metric} is not in {page}"
        );
    }

    node.signal(Signal::TERM);
    let log =
        node.wait()?.ok()?.stderr.lines().map(serde_json::from_str).collect::<Result<Vec<Value>, _>>()?;
    assert_eq!((&log[0]["message"], &log[0]["node"]), (&json!("starting"), &json!("a")));
    Ok(())
}

#[test]
fn a_fleet_is_enrolled_in_one_command_and_status_names_the_hosts_that_need_a_look() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1).lease("1s"))?;
    let (admin, list, folder) = (cluster.admin(), cluster.path("hosts.txt"), cluster.path("credentials"));
    let import = || admin.run(&["host", "import", text(&list), "--out-dir", text(&folder)]);
    fs::write(&list, "good\n../bad\n")?;
    expect_failure(import()?, &["line 2", "not a valid name"]);
    let names: String = (0..300).map(|number| format!(" web{number}\r\n\r\n")).collect();
    fs::write(&list, format!("\u{feff}# Our fleet\r\n{names}web7"))?;
    import()?.ok()?;
    assert_eq!((fs::read_dir(&folder)?.count(), mode(&folder)?), (300, 0o700));

    let host = |name| Client { config: folder.join(format!("{name}.toml")), ..admin.clone() };
    write(&cluster.path("source/file"), &noise(1, 100_000))?;
    host("web7").snapshot(&cluster.path("source"))?;
    cluster.hooks().arm("backup.record_stored")?;
    let crashing = host("web8").start_backup(&cluster.path("source"), &[])?;
    cluster.hooks().reached("backup.record_stored")?;
    drop(crashing);
    admin.json(&["host", "revoke", "web9"])?;
    let hosts = wait_for("the failure to show", || {
        let hosts = admin.json(&["status", "--old-after", "1ns"])?["hosts"].take();
        Ok((hosts["failed"] == json!(["web8"])).then_some(hosts))
    })?;
    assert_eq!((&hosts["old"], hosts["never"].as_array().map(Vec::len)), (&json!(["web7"]), Some(298)));
    assert_eq!(admin.json(&["status"])?["hosts"]["old"], json!([]));
    assert!(admin.run(&["status"])?.ok()?.stdout.contains("failed    1: web8"));
    assert_eq!(host("web7").json(&["status"])?["hosts"], Value::Null);
    Ok(())
}

#[test]
fn a_credential_that_names_one_follower_is_enough_and_an_early_one_outlives_the_first_node() -> Result<()> {
    let site = Site::init("3")?;
    let first = site.start("a")?;
    let tokens = [site.invite("b", "1h")?, site.invite("c", "1h")?];
    let early = site.admin.add_host("early")?;
    site.join("b", &tokens[0])?.ok()?;
    site.join("c", &tokens[1])?.ok()?;
    let _others = [site.start("b")?, site.start("c")?];
    site.settle(&["a", "b", "c"])?;

    first.signal(Signal::STOP);
    early.wait_for_status("another leader", |status| status["leader"] == "b" || status["leader"] == "c")?;
    first.signal(Signal::CONT);
    site.settle(&["a", "b", "c"])?;
    for command in [&["gc"][..], &["snapshots"], &["policy"], &["check"]] {
        fs::remove_dir_all(&site.admin.cache).ok();
        site.admin.run(command)?.ok()?;
    }
    Ok(())
}

#[test]
fn a_layout_bears_no_domain_if_one_has_most_of_the_voters() -> Result<()> {
    let site = Site::init("3")?;
    let mut nodes = vec![site.start("a")?];
    for (name, domain) in [("b", "b"), ("c", "c"), ("d", "c"), ("e", "c")] {
        site.join(name, &site.invite(name, "1h")?)?.ok()?;
        site.edit(name, |file| file.replace(&format!("domain = {name:?}"), &format!("domain = {domain:?}")))?;
        nodes.push(site.start(name)?);
    }
    let status = site.settle(&["a", "b", "c", "d", "e"])?;
    assert_eq!(
        (&status["ledger_bears"]["domains"], &status["layout_bears_domain"]),
        (&json!(0), &json!(false))
    );
    Ok(())
}

#[test]
fn status_does_not_say_that_every_node_answers_if_only_a_restarted_follower_does() -> Result<()> {
    let site = Site::init("3")?;
    let mut nodes = vec![site.start("a")?, site.add("b")?, site.add("c")?];
    site.settle(&["a", "b", "c"])?;
    nodes.push(site.add("d")?);
    let status = site.settle(&["a", "b", "c", "d"])?;
    assert_eq!(status["nodes"][3]["role"], "follower");
    drop(nodes);
    let _follower = site.start("d")?;
    let settings = fs::read_to_string(&site.admin.config)?;
    let (first, last) =
        (status["nodes"][0]["address"].to_string(), status["nodes"][3]["address"].to_string());
    fs::write(&site.admin.config, settings.replace(&first, &last))?;
    expect_failure(site.admin.run(&["status"])?, &["start the nodes"]);
    Ok(())
}
