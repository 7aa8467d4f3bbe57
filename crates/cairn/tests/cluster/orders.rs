//! Hosts whose files are overwritten with random bytes are flagged, and orders bring them back.

use std::{
    fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::write,
    harness::{Client, ClusterSpec, Finished, LocalCluster, Process, Signal, wait_for},
    manifest::Manifest,
    parallel,
};
use serde_json::{Value, json};

use crate::{
    manual::{Page, shell},
    mistakes::expect_failure,
    text,
};

const ALL: &str = r#"orders = ["restore", "run", "test", "accept-loss"]"#;
const PAGES: usize = 20;

/// A host with two homes. Its job also covers its own file of jobs and its state.
pub struct Server {
    pub name: String,
    client: Client,
    root: PathBuf,
}

impl Server {
    pub fn new(cluster: &LocalCluster, name: &str) -> Result<Self> {
        let server = Self {
            name: name.into(),
            client: cluster.host(name)?,
            root: cluster.path(&format!("root-of-{name}")),
        };
        for (home, number) in
            ["ann", "bob"].into_iter().flat_map(|home| (0..PAGES).map(move |number| (home, number)))
        {
            write(
                &server.page(home, number),
                format!("<?php /* {name} {home} {number} */ ?>\n").repeat(1 + number * 20).as_bytes(),
            )?;
        }
        server.allow(ALL)?;
        Ok(server)
    }

    fn allow(&self, orders: &str) -> Result<()> {
        let jobs = format!("{orders}\n[[job]]\nname = 'homes'\npaths = ['{}']\n", text(&self.root));
        write(&self.root.join("etc/jobs.toml"), jobs.as_bytes())
    }

    fn page(&self, home: &str, number: usize) -> PathBuf {
        self.root.join(format!("home/{home}/site/{}/{number}.php", number % 3))
    }

    fn homes(&self) -> Result<Manifest> {
        Manifest::of(&self.root.join("home"))
    }

    fn command(&self, args: &[&str]) -> Command {
        let mut command = self.client.command(args);
        command.arg("--json").arg("--jobs").arg(self.root.join("etc/jobs.toml"));
        command.env("CAIRN_STATE_DIR", self.root.join("var/lib/state"));
        command
    }

    /// Runs its job, and returns the figures of the backup.
    pub fn back_up(&self) -> Result<Value> {
        Ok(Process::run(&mut self.command(&["run"]))?.json()?[0]["backup"].take())
    }

    pub fn take(&self) -> Result<Finished> {
        Process::run(&mut self.command(&["order", "take"]))
    }

    pub fn encrypt(&self, home: &str, numbers: std::ops::Range<usize>, suffix: &str) -> Result<()> {
        for page in numbers.map(|number| self.page(home, number)) {
            fs::write(&page, random(fs::metadata(&page)?.len(), &page))?;
            fs::rename(&page, format!("{}{suffix}", text(&page)))?;
        }
        Ok(())
    }
}

fn random(len: u64, seed: &Path) -> Vec<u8> {
    let mut bytes = vec![0; len as usize];
    blake3::Hasher::new().update(text(seed).as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn order(by: &Client, line: &str) -> Result<String> {
    Ok(by.json(&[&["order"], &words(line)[..], &["--job", "homes"]].concat())?["order"]
        .as_str()
        .context("no id")?
        .into())
}

/// The first host's part of an order.
fn part(cluster: &LocalCluster, id: &str) -> Result<Value> {
    Ok(cluster.admin().json(&["order", "list", id])?[0]["hosts"][0].take())
}

fn operator(cluster: &LocalCluster, name: &str, role: &str) -> Result<Client> {
    let config = cluster.path(&format!("{name}.toml"));
    cluster.admin().run(&["operator", "add", name, "--role", role, "--out", text(&config)])?.ok()?;
    Ok(Client { config, ..cluster.admin().clone() })
}

/// `CAIRN_SEEDS` gives the number of hosts.
#[test]
fn a_fleet_is_flagged_and_one_order_brings_it_back_while_a_node_is_down_and_hosts_are_killed() -> Result<()> {
    let count: usize = std::env::var("CAIRN_SEEDS").map_or(Ok(6), |count| count.parse())?;
    let (cluster, numbers) = (crate::start(ClusterSpec::nodes(6))?, Vec::from_iter(0..count));
    let (admin, threads) = (cluster.admin(), 6);
    let servers = parallel::map(&numbers, threads, |number| {
        Ok((*number, Server::new(&cluster, &format!("web{number}"))?))
    })?;
    let clean = parallel::map(&servers, threads, |(number, server)| {
        // Each is hit at another hour, and its customers work until then.
        let mut last = server.back_up()?;
        for hour in 0..number % 4 {
            write(&server.root.join("home/bob/news"), format!("It is {hour} o'clock.").as_bytes())?;
            last = server.back_up()?;
        }
        let (homes, steps, suffix) =
            (server.homes()?, if number % 3 == 2 { 5 } else { 1 }, ["", ".locked"][number % 2]);
        for step in 0..steps {
            let end = (step + 1) * PAGES / steps;
            server.encrypt("ann", step * PAGES / steps..end, suffix)?;
            let expected =
                Vec::from_iter((2 * end > PAGES).then(|| text(&server.root).to_owned() + "/home/ann"));
            let mut flagged: Vec<String> = serde_json::from_value(server.back_up()?["emptied"].take())?;
            flagged.retain(|path| path.ends_with("ann"));
            assert_eq!(flagged, expected, "step {step} of {}", server.name);
        }
        Ok((last["snapshot"].clone(), homes))
    })?;
    assert_eq!(admin.json(&["status"])?["hosts"]["encrypted"].as_array().map(Vec::len), Some(count));
    admin.run(&["forget", "--keep-last", "1"])?.ok()?;

    let list = cluster.path("hosts.txt");
    fs::write(&list, String::from_iter(servers.iter().map(|(_, server)| format!("{}\n", server.name))))?;
    let (ann, line) = (
        operator(&cluster, "ann", "order")?,
        format!("restore --hosts {} --before-loss --delete", text(&list)),
    );
    let plan = ann.json(&[&["order"], &words(&line)[..], &["--job", "homes", "--dry-run"]].concat())?;
    assert!(
        plan["hosts"]
            .as_array()
            .into_iter()
            .flatten()
            .map(|it| &it["snapshot"])
            .eq(clean.iter().map(|(id, _)| id))
    );
    assert_eq!(admin.json(&["order", "list"])?, json!([]));

    cluster.kill((cluster.leader()? + 1) % 6)?;
    let id = order(&ann, &line)?;
    parallel::map(&servers, threads, |(number, server)| {
        if number % 3 == 1 {
            let taking = Process::start(&mut server.command(&["order", "take"]))?;
            let note = server.root.join("var/lib/state/half-restored/homes");
            while !note.exists() && !taking.has_ended()? {
                std::thread::yield_now();
            }
            taking.signal(Signal::KILL);
            taking.wait()?;
        }
        server.take()?.ok().map(drop)
    })?;
    for ((_, server), (_, homes)) in servers.iter().zip(&clean) {
        homes.expect_same(&server.homes()?)?;
    }
    let listed = admin.json(&["order", "list", &id])?;
    assert_eq!((&listed[0]["state"], &listed[0]["percent"]), (&json!("done"), &json!(100)), "{listed}");
    let events = admin.json(&["audit"])?;
    let is_done = |event: &&Value| event["action"] == "order take" && event["details"][1] == "done";
    assert_eq!(events.as_array().into_iter().flatten().filter(is_done).count(), count);

    order(&ann, &format!("accept-loss --hosts {}", text(&list)))?;
    parallel::map(&servers, threads, |(_, server)| server.take()?.ok().map(drop))?;
    assert_eq!(admin.json(&["status"])?["hosts"]["incomplete"], json!([]));
    Ok(())
}

#[test]
fn a_host_does_only_what_its_file_allows_and_an_operator_with_the_right_has_signed() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
    server.back_up()?;
    fs::remove_file(server.page("ann", 0))?;
    for (role, client) in [("manage", operator(&cluster, "bob", "manage")?), ("host", server.client.clone())]
    {
        expect_failure(client.run(&words("order run --host web --job homes")).context(role)?, &["`order`"]);
    }
    expect_failure(admin.run(&words("order run --host web --host nobody --job homes"))?, &["nobody"]);
    expect_failure(admin.run(&words("order restore --host web --job homes --before-loss"))?, &["no loss"]);
    let expect = |id: &str, state: &str, reason: &str| -> Result<()> {
        let taken = server.take()?;
        assert_eq!(
            (taken.code == Some(0), taken.stderr.contains(reason)),
            (reason == "cancelled", reason != "cancelled"),
            "{taken:?}"
        );
        let part = part(&cluster, id)?;
        assert!(
            part["state"] == state && part["reason"].as_str().is_some_and(|it| it.contains(reason)),
            "{part}"
        );
        assert!(!server.page("ann", 0).exists());
        Ok(())
    };
    for allowed in ["", "orders = ['run', 'test']"] {
        server.allow(allowed)?;
        expect(&order(admin, "restore --host web")?, "refused", "`orders`")?;
    }
    server.allow(ALL)?;
    expect(&order(admin, "restore --host web --path /etc")?, "refused", "outside the paths")?;
    let cancelled = order(admin, "restore --host web")?;
    admin.run(&["order", "cancel", &cancelled])?.ok()?;
    expect(&cancelled, "dropped", "cancelled")?;
    let revoked = order(&operator(&cluster, "ann", "order")?, "restore --host web")?;
    admin.run(&words("operator revoke ann"))?.ok()?;
    expect(&revoked, "dropped", "no longer counts")?;

    for kind in ["test", "run"] {
        let id = order(admin, &format!("{kind} --host web"))?;
        server.take()?.ok()?;
        assert_eq!(part(&cluster, &id)?["state"], "done");
    }
    assert_eq!(admin.json(&["snapshots"])?.as_array().map(Vec::len), Some(2));
    assert!(
        admin
            .run(&["audit"])?
            .stdout
            .lines()
            .any(|line| line.contains("job test") && line.contains("passed"))
    );
    Ok(())
}

#[test]
fn a_restore_saves_first_and_leaves_cairns_own_files_and_whatever_a_link_leads_to() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server, outside) = (cluster.admin(), Server::new(&cluster, "web")?, cluster.path("outside"));
    let (homes, _) = (server.homes()?, server.back_up()?);
    let (site, note) = (server.root.join("home/ann/site"), server.root.join("home/bob/note"));
    let id = order(admin, "restore --host web --delete")?;
    server.allow("orders = ['restore']")?;
    write(&note, b"new")?;
    write(&outside.join("other"), b"other")?;
    fs::remove_dir_all(&site)?;
    symlink(&outside, &site)?;
    server.take()?.ok()?;
    homes.expect_same(&server.homes()?)?;
    assert_eq!(fs::read_dir(&outside)?.count(), 1);
    assert!(fs::read_to_string(server.root.join("etc/jobs.toml"))?.starts_with("orders = ['restore']"));
    assert_eq!(fs::read_dir(server.root.join("var/lib/state/orders"))?.count(), 1);
    let saved = part(&cluster, &id)?["saved"].take();
    assert_eq!(
        admin.run(&["dump", saved.as_str().context("nothing was saved")?, text(&note)])?.stdout,
        "new"
    );

    // A host that can't save changes nothing, unless the order says so.
    write(&note, b"newer")?;
    server.back_up()?;
    std::thread::sleep(std::time::Duration::from_secs(1));
    let now = jiff::Timestamp::now();
    fs::remove_file(&note)?;
    let jobs = server.root.join("etc/jobs.toml");
    fs::write(&jobs, fs::read_to_string(&jobs)? + "before = 'false'\n")?;
    for (options, state) in [("", "failed"), (" --no-save", "done")] {
        let id = order(admin, &format!("restore --host web --at {now} --path {}{options}", text(&note)))?;
        server.take()?;
        assert_eq!((part(&cluster, &id)?["state"].as_str(), note.exists()), (Some(state), state == "done"));
    }
    Ok(())
}

#[test]
fn a_restore_replaces_nothing_unsaved_and_follows_no_new_link_above_its_job() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
    let (home, site) = (server.root.join("home/ann"), server.root.join("home/ann/site"));
    let jobs = format!(
        "{ALL}\n[[job]]\nname = 'homes'\npaths = ['{}']\nexclude_larger_than = '100KB'\nexclude_if_present = ['.no']",
        text(&site)
    );
    write(&server.root.join("etc/jobs.toml"), jobs.as_bytes())?;
    server.back_up()?;
    let fails = |line: &str, words: &str| {
        let id = order(admin, line)?;
        server.take()?;
        let reason = part(&cluster, &id)?["reason"].to_string();
        anyhow::ensure!(reason.contains(words), "{reason}");
        Ok(())
    };
    fails(&format!("restore --host web --path {}/absent", text(&site)), "lacks")?;
    assert_eq!(server.back_up()?["flawed_files"], 0);

    let (outside, away) = (cluster.path("outside"), cluster.path("away"));
    write(&outside.join("site/precious"), b"precious")?;
    fs::rename(&home, &away)?;
    symlink(&outside, &home)?;
    fails("restore --host web --delete", "is a symlink")?;
    assert_eq!(fs::read_dir(outside.join("site"))?.count(), 1);
    fs::remove_file(&home)?;
    fs::rename(&away, &home)?;

    let (large, marked) = (server.page("ann", 0), server.page("ann", 1));
    write(&large, &[b'y'; 200_000])?;
    write(&marked, b"new")?;
    write(&marked.with_file_name(".no"), b"")?;
    fails("restore --host web", "hasn't saved it")?;
    assert_eq!((fs::metadata(&large)?.len(), fs::read(&marked)?), (200_000, b"new".into()));

    // What was saved after that failure is no way out of it.
    server.back_up()?;
    std::thread::sleep(std::time::Duration::from_secs(1));
    fails(&format!("restore --host web --at {}", jiff::Timestamp::now()), "may itself be half restored")
}

#[test]
fn an_acceptance_covers_no_later_attack_and_the_first_save_outlives_expiry() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
    server.back_up()?;
    server.encrypt("ann", 0..PAGES, ".x")?;
    server.back_up()?;
    let restore = order(admin, "restore --host web --before-loss --delete")?;
    server.take()?.ok()?;
    server.back_up()?;
    let early = order(admin, "accept-loss --host web")?;
    server.encrypt("ann", 0..PAGES, ".y")?;
    server.take()?;
    assert!(part(&cluster, &early)?["reason"].to_string().contains("nothing is accepted"));
    assert_eq!(admin.json(&["status"])?["hosts"]["encrypted"], json!(["web"]));

    order(admin, "accept-loss --host web")?;
    server.take()?.ok()?;
    admin.run(&["forget", "--host", "web", "--keep-last", "1"])?.ok()?;
    let saved = part(&cluster, &restore)?["saved"].take();
    admin.run(&["ls", saved.as_str().context("nothing was saved")?])?.ok().map(drop)
}

/// The `attack` comes after an order to accept the loss, and before the host takes that. Snapshot `clean` must stay.
fn expect_refusal(
    cluster: &LocalCluster,
    server: &Server,
    clean: &str,
    attack: impl Fn() -> Result<()>,
) -> Result<()> {
    let early = order(cluster.admin(), "accept-loss --host web")?;
    attack()?;
    server.take()?;
    let part = part(cluster, &early)?;
    assert!(part["reason"].to_string().contains("nothing is accepted"), "{part}");
    cluster.admin().run(&words("forget --host web --keep-last 1"))?.ok()?;
    cluster.admin().run(&["ls", clean])?.ok().map(drop)
}

#[test]
fn an_acceptance_covers_no_second_attack_though_no_backup_has_run_since_the_restore() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
    let clean = server.back_up()?["snapshot"].as_str().context("no snapshot")?.to_owned();
    let home = server.root.join("home");
    let by_hand = || server.client.run(&["restore", &clean, "/", "--path", text(&home)])?.ok();
    server.encrypt("ann", 0..PAGES, ".x")?;
    server.back_up()?;
    order(admin, "restore --host web --before-loss --delete")?;
    server.take()?.ok()?;
    expect_refusal(&cluster, &server, &clean, || server.encrypt("ann", 0..PAGES, ".y"))?;
    by_hand()?;
    expect_refusal(&cluster, &server, &clean, || server.encrypt("ann", 0..PAGES, ".z"))?;

    by_hand()?;
    order(admin, "accept-loss --host web")?;
    server.take()?.ok()?;
    assert_eq!(admin.json(&["status"])?["hosts"]["encrypted"], json!([]));
    Ok(())
}

#[test]
fn an_acceptance_covers_no_removal_of_what_was_restored_by_hand_beside_the_encrypted_files() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let server = Server::new(&cluster, "web")?;
    let clean = server.back_up()?["snapshot"].as_str().context("no snapshot")?.to_owned();
    server.encrypt("ann", 0..PAGES, ".x")?;
    server.back_up()?;
    server.client.run(&["restore", &clean, "/", "--path", text(&server.root.join("home"))])?.ok()?;
    let remove = || Ok((0..PAGES).try_for_each(|number| fs::remove_file(server.page("ann", number)))?);
    expect_refusal(&cluster, &server, &clean, remove)
}

#[test]
fn an_acceptance_covers_no_second_attack_on_a_few_files_with_many_bytes() -> Result<()> {
    for has_backed_up_since in [false, true] {
        let cluster = crate::start(ClusterSpec::nodes(1))?;
        let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
        let clean = server.back_up()?["snapshot"].as_str().context("no snapshot")?.to_owned();
        server.encrypt("ann", 0..PAGES, ".x")?;
        server.back_up()?;
        order(admin, "restore --host web --before-loss --delete")?;
        server.take()?.ok()?;
        if has_backed_up_since {
            server.back_up()?;
        }
        expect_refusal(&cluster, &server, &clean, || server.encrypt("ann", PAGES - 3..PAGES, ""))?;

        // The edit of a small file is no reason to refuse.
        order(admin, "accept-loss --host web")?;
        write(&server.page("ann", 0), b"edited")?;
        server.take()?.ok()?;
        assert_eq!(admin.json(&["status"])?["hosts"]["encrypted"], json!([]));
    }
    Ok(())
}

#[test]
fn an_acceptance_covers_no_second_wipe_that_leaves_just_what_its_snapshot_shows() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
    let clean = server.back_up()?["snapshot"].as_str().context("no snapshot")?.to_owned();
    let wipe = || Ok(fs::remove_dir_all(server.root.join("home"))?);
    wipe()?;
    server.back_up()?;
    order(admin, "restore --host web --before-loss")?;
    server.take()?.ok()?;
    expect_refusal(&cluster, &server, &clean, wipe)?;
    server.client.run(&["restore", &clean, "/", "--path", text(&server.root.join("home"))])?.ok()?;
    expect_refusal(&cluster, &server, &clean, wipe)?;

    order(admin, "accept-loss --host web")?;
    server.take()?.ok()?;
    assert_eq!(admin.json(&["status"])?["hosts"]["incomplete"], json!([]));
    Ok(())
}

#[test]
fn an_acceptance_covers_no_second_removal_of_a_named_path_but_lets_the_others_be_in_use() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let server = Server::new(&cluster, "web")?;
    let [ann, bob] = ["home/ann", "home/bob"].map(|home| server.root.join(home));
    let name = |paths: String| {
        write(
            &server.root.join("etc/jobs.toml"),
            format!("{ALL}\n[[job]]\nname = 'homes'\npaths = {paths}").as_bytes(),
        )
    };
    name(format!("{:?}", [&ann, &bob]))?;
    let clean = server.back_up()?["snapshot"].as_str().context("no snapshot")?.to_owned();
    let remove = || Ok(fs::remove_dir_all(&ann)?);
    remove()?;
    server.back_up()?;
    for paths in [format!("{:?}", [&ann, &bob]), format!("{:?}", [&bob])] {
        name(paths)?;
        server.client.run(&["restore", &clean, "/", "--path", text(&ann)])?.ok()?;
        expect_refusal(&cluster, &server, &clean, remove)?;
    }
    order(cluster.admin(), "accept-loss --host web")?;
    (PAGES..3 * PAGES).try_for_each(|number| write(&server.page("bob", number), b"new"))?;
    server.take()?.ok()?;
    assert_eq!(cluster.admin().json(&["status"])?["hosts"]["incomplete"], json!([]));
    Ok(())
}

#[test]
fn a_job_waits_for_a_restore_and_is_flawed_after_one_that_failed() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
    let (homes, _) = (server.homes()?, server.back_up()?);
    server.encrypt("ann", 0..PAGES, "")?;
    server.back_up()?;
    let open = fs::File::options().append(true).open(server.page("ann", 7))?;
    let failed = order(admin, "restore --host web --before-loss")?;
    assert_eq!(server.take()?.code, Some(1));
    assert!(part(&cluster, &failed)?["reason"].as_str().is_some_and(|reason| reason.contains("7.php")));
    for _ in 0..2 {
        assert!(
            server.back_up()?["flaws"][0]["problem"].as_str().is_some_and(|it| it.contains("half restored"))
        );
    }

    order(admin, "restore --host web --before-loss --overwrite always")?;
    cluster.hooks().arm("order.restored")?;
    let taking = Process::start(&mut server.command(&["order", "take"]))?;
    cluster.hooks().reached("order.restored")?;
    let running = Process::start(&mut server.command(&["run"]))?;
    wait_for("the job to wait", || Ok(running.stderr()?.contains("waiting for the restore").then_some(())))?;
    cluster.hooks().release("order.restored")?;
    taking.wait()?.ok()?;
    assert_eq!(running.wait()?.ok()?.json()?[0]["backup"]["flawed_files"], 0);
    drop(open);
    homes.expect_same(&server.homes()?)
}

#[test]
fn the_cluster_flags_a_jump_that_the_host_hides() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, server) = (cluster.admin(), Server::new(&cluster, "web")?);
    let before = [server.back_up()?, server.back_up()?][1]["snapshot"].clone();
    server.encrypt("ann", 0..PAGES, "")?;
    write(&server.page("bob", 0), &random(17 << 20, &server.root))?;
    Process::run(&mut server.command(&["run", "--accept-loss", "/"]))?.ok()?;
    server.client.run(&words("job dismiss homes"))?.ok()?;
    let hosts = admin.json(&["status"])?["hosts"].take();
    assert_eq!((&hosts["encrypted"], &hosts["jumped"]), (&json!([]), &json!(["web"])));
    assert_eq!(admin.json(&words("job show homes --host web"))?["jump"]["before"], before);
    admin.run(&words("job dismiss homes --host web"))?.ok()?;
    assert_eq!(admin.json(&["status"])?["hosts"]["jumped"], json!([]));
    Ok(())
}

#[test]
fn the_guide_to_orders_works() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (server, desk, guide) =
        (Server::new(&cluster, "web1")?, cluster.path("desk"), Page::read("docs/orders.md"));
    server.allow(guide.block_with("orders = ").lines().next().unwrap_or_default())?;
    let (homes, _) = (server.homes()?, server.back_up()?);
    server.encrypt("bob", 0..PAGES, ".locked")?;
    server.back_up()?;
    write(&desk.join("admin.toml"), &fs::read(&cluster.admin().config)?)?;
    let script = format!(
        "systemctl() {{ :; }}\n{}",
        guide.replace("/home/acme", text(&server.root.join("home/bob"))).script()
    );
    let following = Process::start(&mut shell(&script, &desk))?;
    wait_for("the guide's end", || Ok(server.take()?.ok().and(following.has_ended())?.then_some(())))?;
    assert!(following.wait()?.ok()?.stdout.contains("ENCRYPTED"));
    homes.expect_same(&server.homes()?)?;
    assert_eq!(cluster.admin().json(&["status"])?["hosts"]["incomplete"], json!([]));

    let in_desk = |line: &str| Process::run(cluster.admin().command(&words(line)).current_dir(&desk));
    fs::write(desk.join("typo.txt"), "web1\nweb2\n")?;
    expect_failure(in_desk("host revoke --hosts typo.txt")?, &["web2"]);
    server.client.run(&["snapshots"])?.ok()?;
    in_desk("host revoke --hosts hit.txt")?.ok()?;
    expect_failure(server.client.run(&["snapshots"])?, &["revoked"]);
    in_desk("host rotate --hosts hit.txt --out-dir new")?.ok()?;
    Client { config: desk.join("new/web1.toml"), ..server.client }.run(&["snapshots"])?.ok().map(drop)
}
