//! The commands of `docs/sites.md` and `docs/troubleshooting/lost-site.md`, run as they are printed.

use std::{collections::BTreeMap, fs};

use anyhow::Result;
use cairn_lab::{
    fleet::{noise, write},
    harness::{Client, Process, scrape, wait_for},
};
use serde_json::Value;

use crate::{manual::Page, mistakes::expect_failure, operations::free_address, text};

fn losses(status: &Value) -> Vec<&str> {
    status["sites"].as_array().into_iter().flatten().filter_map(|site| site["loss"].as_str()).collect()
}

#[test]
fn the_guide_for_two_sites_works() -> Result<()> {
    let desk = tempfile::tempdir()?;
    let (desk, guide) = (desk.path(), Page::read("docs/sites.md"));
    let admin = Client::new(env!("CARGO_BIN_EXE_cairn").as_ref(), &desk.join("admin.toml"), desk);
    let shop = desk.join("shop");
    let outage = Page::read("docs/troubleshooting/lost-site.md").replace("/srv/shop", text(&shop));
    let blocks = [guide.blocks("sh"), outage.blocks("sh")].concat();
    let [set_up, ask, go_on, rebuild] = blocks[..] else { panic!("the guide has other steps: {blocks:?}") };
    let run_as = |client: &Client, line: &str| {
        let (command, said) = line.split_once("# says: ").unwrap_or((line, ""));
        let address = free_address()?;
        let words = command.split_whitespace().skip(1);
        let words = Vec::from_iter(words.map(|word| if word.ends_with(":7440") { &address } else { word }));
        wait_for(line, || {
            let finished = Process::run(client.command(&words).current_dir(desk))?;
            let stdout = if said.is_empty() { finished.ok()?.stdout } else { finished.stdout };
            Ok(stdout.contains(said.trim()).then_some(stdout))
        })
    };
    let run = |line: &str| run_as(&admin, line);
    let start = |name: &str| Process::start(admin.command(&["node", "--dir", name]).current_dir(desk));
    let until_borne = || {
        let has_joined =
            |status: &Value| status["nodes"].as_array().into_iter().flatten().all(|it| it["state"] == "up");
        admin.wait_for_status("each site's loss is borne", |it| has_joined(it) && losses(it) == ["borne"; 3])
    };

    let (mut nodes, mut metrics) = (BTreeMap::new(), Vec::new());
    for line in set_up.lines() {
        let (token, words) = (run(line)?, Vec::from_iter(line.split_whitespace()));
        let name = if words[1] == "init" { words[2] } else { words[3] };
        if words[1] != "init" {
            run(&format!("cairn node join {token} --dir {name}"))?;
        }
        let (file, address) = (desk.join(name).join("node.toml"), free_address()?);
        fs::write(&file, format!("metrics = {address:?}\n{}", fs::read_to_string(&file)?))?;
        metrics.push(address);
        nodes.insert(name, start(name)?);
        admin.wait_for_status("a leader", |_| true)?;
    }
    until_borne()?;
    run(ask)?;
    let until_metric_of_east_is = |value: u8| {
        let line = format!("\ncairn_site_loss_borne{{site=\"east\"}} {value}\n");
        wait_for(&line, || Ok(metrics.iter().flat_map(|node| scrape(node)).find(|page| page.contains(&line))))
    };
    until_metric_of_east_is(1)?;
    expect_failure(admin.run(&["node", "drain", "judge"])?, &["the only witness", "--yes"]);
    let beside =
        ["node", "invite", "judge2", "--address", "127.0.0.2:1", "--domain", "east/rack9", "--witness"];
    expect_failure(admin.run(&beside)?, &["choose another --domain"]);
    write(&shop.join("old"), &noise(1, 2 << 20))?;
    admin.run(&["policy", "set", "--lock", "1h"])?.ok()?;
    let host = admin.add_host("web")?;
    host.snapshot(&shop)?;

    nodes.retain(|name, _| !name.starts_with("west"));
    write(&shop.join("new"), &noise(2, 2 << 20))?;
    go_on.lines().try_for_each(|line| run_as(&host, line).map(drop))?;
    assert!(fs::read(desk.join("restored").join(shop.strip_prefix("/")?).join("old"))? == noise(1, 2 << 20));
    let status = admin.json(&["status"])?;
    assert!(
        losses(&status)[..2] == ["loses_data", "stops_ledger"] && status["bears"]["nodes"] == 0,
        "{status}"
    );
    until_metric_of_east_is(0)?;
    expect_failure(admin.run(&["node", "rebuild", "--site", "east"])?, &["nothing to rebuild"]);
    expect_failure(admin.run(&["node", "rebuild", "--site", "north"])?, &["no site"]);
    run(rebuild)?;
    assert!(run("cairn audit")?.contains("node rebuild"));
    admin.wait_for_status("a node's loss is borne", |status| status["bears"]["nodes"] == 1)?;

    for name in ["west1", "west2", "west3"] {
        nodes.insert(name, start(name)?);
    }
    let witness = until_borne()?["nodes"][7].clone();
    assert!(witness["witness"] == true && witness["used_bytes"] == 0, "{witness}");
    nodes.retain(|name, _| !name.starts_with("east"));
    write(&shop.join("last"), &noise(3, 2 << 20))?;
    host.expect_restores(&host.snapshot(&shop)?, &shop)
}
