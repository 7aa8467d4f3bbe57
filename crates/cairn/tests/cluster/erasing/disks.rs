//! Guests' disks that rest on each other's blocks.

use anyhow::Result;
use cairn_lab::{
    fleet::write,
    harness::{Client, ClusterSpec, Process},
    qcow::{Qcow, SAVED_AS},
};
use serde_json::Value;

use super::site::{expect_gone, planted, planted_chunks};

fn save(image: &mut Qcow, host: &Client, job: &str, path: &str) -> Result<Value> {
    image.bitmap = None;
    let saved = image.back_up_as(job, host, |command| {
        let args = command.get_args().filter(|arg| *arg != SAVED_AS);
        Process::run(host.command(&[]).args(args).args([path, "--accept-loss=/guest"]))
    });
    saved?.ok()?.json()
}

#[test]
fn a_disk_that_was_saved_over_an_erased_one_keeps_none_of_its_blocks() -> Result<()> {
    let cluster = crate::start(ClusterSpec::nodes(1))?;
    let (admin, host) = (cluster.admin(), cluster.host("web")?);
    let mut image = Qcow::create(cluster.path("image"), "qemu-img create -q -f qcow2 disk 9M")?;
    image.write(&[(0, 9 << 20)])?;
    write(&image.folder.join("secret"), &planted(1, 32_768))?;
    let offsets = [0, 5 << 20];
    for offset in offsets {
        image.sh(&format!("qemu-io -c 'write -q -s secret {offset} 32k' disk"))?;
    }
    save(&mut image, &host, "slot", "/guest/1/vda.raw")?;
    let chunks = planted_chunks(admin)?;
    // One of its chunks is hidden, and half of the other.
    image.write(&[(offsets[0], 65_536), (offsets[1], 32_768)])?;
    let next = save(&mut image, &host, "slot", "/guest/2/vda.raw")?;
    let apart = save(&mut image, &host, "another", "/guest/3/vda.raw")?;
    assert_eq!(apart["disks"][0]["read_whole"], "no_parent");
    let erased = admin.run(&["erase", "--json", "--host=web", "--yes", "--path=/guest/1"])?.json()?;
    assert_eq!(erased["bytes_stored_whole"], 32_768, "{erased} {next}");
    assert!(
        erased["unfinished"][0]["reason"]
            .as_str()
            .is_some_and(|why| why.starts_with("/guest/2 is in the series")),
        "{erased}"
    );
    expect_gone(admin, &chunks)?;
    image.sh("qemu-img convert disk raw")?;
    let dumped = host.command(&["dump", next["snapshot"].as_str().unwrap(), "/guest/2/vda.raw"]).output()?;
    assert!(dumped.stdout == std::fs::read(image.folder.join("raw"))?);
    Ok(())
}
