//! Snapshots whose listings are amendments of earlier ones.

use std::fs;

use anyhow::Result;
use cairn_lab::fleet::noise;

use super::Scene;

#[test]
fn renamed_mail_costs_little_and_every_reader_gives_it_back_once_its_first_snapshots_are_collected()
-> Result<()> {
    let scene = Scene::new()?;
    let name = |number: u64, flags: &str| format!("cur/{number:04}.mail:2,{flags}");
    fs::create_dir(scene.source.join("cur"))?;
    (0..2000).try_for_each(|number| scene.write(&name(number, ""), &noise(number, 1000)))?;
    let mut snapshots = vec![scene.back_up()?];
    for night in 1..=3 {
        for number in (night..2000).step_by(25) {
            fs::rename(scene.source.join(name(number, "")), scene.source.join(name(number, "S")))?;
        }
        fs::remove_file(scene.source.join(name(night * 100, "")))?;
        let report = scene.host.backup(&scene.source)?;
        // The folder's plain listing takes 170 kB.
        assert!(report["bytes_sent"].as_u64() < Some(70_000), "{report}");
        snapshots.extend(report["snapshot"].as_str().map(String::from));
    }
    let (admin, last) = (scene.cluster.admin(), &snapshots[3]);
    assert_eq!(scene.host.run(&["diff", &snapshots[2], last])?.ok()?.stdout.lines().count(), 2 * 80 + 1);

    admin.run(&["forget", &snapshots[0], &snapshots[1], &snapshots[2]])?.ok()?;
    admin.run(&["gc", "--grace", "0s"])?.ok()?;
    admin.run(&["check", "--read-data"])?.ok()?;
    scene.host.expect_restores(last, &scene.source)?;
    let dump = |name: &str| scene.host.command(&["dump", last, &scene.name(name)]).output();
    assert!(dump(&name(103, "S"))?.stdout == noise(103, 1000));
    assert!(!dump(&name(100, ""))?.status.success());
    Ok(())
}
