//! A guest may have rules of retention of its own.

use anyhow::Result;
use cairn_lab::harness::{Client, Process};

use crate::rig::Rig;

#[test]
fn a_manager_gives_one_guest_of_a_job_its_own_rules() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    let (admin, config) = (rig.cluster.admin(), rig.cluster.path("manager.toml"));
    Process::run(admin.command(&["operator", "add", "ann", "--role=manage", "--out"]).arg(&config))?.ok()?;
    let manager = Client { config, ..admin.clone() };
    let (mut running, mut snapshots) = (Vec::new(), Vec::new());
    for (name, digit) in [("gold", 1), ("plain", 2)] {
        rig.image(&format!("{name}.qcow2"))?;
        let uuid = format!("{digit}1111111-2222-3333-4444-555555555555");
        running.push(rig.boot(name, &[&format!("{name}.qcow2")], &["-uuid", &uuid])?);
        for _ in 0..3 {
            snapshots.push(rig.back_up(name, &["--job=guests"])?["snapshot"].clone());
        }
    }
    let run = |who: &Client, line: &str| who.json(&Vec::from_iter(line.split(' ')));
    let kept = || {
        run(admin, "forget --policy")?;
        let listed = run(admin, "snapshots")?.to_string();
        anyhow::Ok(Vec::from_iter(
            snapshots.iter().map(|id| listed.contains(id.as_str().expect("it is an id"))),
        ))
    };
    run(admin, "policy set --daily-floor 0")?;
    let shown = run(admin, "policy set --host hypervisor --guest gold --keep-last 3")?;
    let id = shown["own_rules"][0]["job"].as_str().expect("the guest's rules are shown");
    assert_eq!(shown["own_rules"][0]["is_guest"], true);
    assert_eq!(kept()?, [true; 6]);
    run(admin, "policy set --host hypervisor --job guests --keep-last 1")?;
    assert_eq!(kept()?, [true, true, true, false, false, true]);

    // A manager can't read names, and so gives the id.
    assert!(
        manager
            .run(&["policy", "clear", "--host=hypervisor", "--guest=gold"])?
            .stderr
            .contains("gives the id")
    );
    run(&manager, &format!("policy set --host hypervisor --guest {id} --keep-last 2"))?;
    assert_eq!(kept()?, [false, true, true, false, false, true]);
    run(&manager, &format!("policy clear --host hypervisor --guest {id}"))?;
    assert_eq!(kept()?, [false, false, true, false, false, true]);
    Ok(())
}

#[test]
fn a_guests_shorter_rules_spare_its_namesake_on_another_machine() -> Result<()> {
    let Some(rig) = Rig::start()? else { return Ok(()) };
    rig.image("a.qcow2")?;
    let _qemu = rig.boot("vm100", &["a.qcow2"], &[])?;
    for machine in ["--machine=one", "--machine=other"].repeat(2) {
        rig.back_up("vm100", &["--job=guests", machine])?;
    }
    let admin = rig.cluster.admin();
    let run = |line: &str| admin.run(&Vec::from_iter(line.split(' ')));
    run("policy set --daily-floor 0 --keep-last 5")?.ok()?;
    let refusal = run("policy set --host hypervisor --guest vm100 --keep-last 1")?.stderr;
    let id = refusal.split(" on one").next().and_then(|start| start.rsplit(' ').next()).unwrap_or_default();
    assert!(refusal.contains(" on other"), "{refusal}");
    run(&format!("policy set --host hypervisor --guest {id} --keep-last 1"))?.ok()?;
    run("forget --policy")?.ok()?;
    assert_eq!(admin.json(&["snapshots"])?.as_array().map(Vec::len), Some(3));
    Ok(())
}
