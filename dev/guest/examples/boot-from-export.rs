//! Times the emulated guest's boot from its own disk and from `cairn serve-nbd`, by turns. Its argument is the program to measure.

use std::{os::unix::net::UnixStream, path::Path, time::Instant};

use anyhow::{Context, Result};
use cairn_guest::{Image, Machine};
use cairn_lab::{
    harness::{ClusterSpec, LocalCluster, Process, wait_for},
    qcow::{Qcow, SAVED_AS},
};

const RUNS: usize = 3;

fn main() -> Result<()> {
    let program = std::env::args().nth(1).context("name the cairn program")?;
    let (cluster, root) = (LocalCluster::start(program, ClusterSpec::nodes(6))?, image()?.root());
    let (host, make) =
        (cluster.host("hypervisor")?, format!("qemu-img create -q -f qcow2 -F raw -b {root:?} disk"));
    Qcow::create(cluster.path("guest"), &make)?.back_up(&host, Process::run)?.ok()?;
    for run in 0..RUNS {
        // Each server begins with empty caches.
        let socket = cluster.path(&format!("socket{run}"));
        let _server =
            Process::start(host.command(&["serve-nbd", "latest", SAVED_AS, "--socket"]).arg(&socket))?;
        wait_for("the export", || Ok(UnixStream::connect(&socket).ok()))?;
        let uri = format!("nbd+unix:///?socket={}", socket.display());
        let (local, exported) = (seconds_to_boot(&root)?, seconds_to_boot(uri.as_ref())?);
        println!("local {local:.1} s, exported {exported:.1} s: {:.2} times", exported / local);
    }
    Ok(())
}

fn image() -> Result<Image> {
    Image::find()?.context("there is no guest's image; see dev/guest/image")
}

fn seconds_to_boot(disk: &Path) -> Result<f64> {
    let (image, began) = (image()?, Instant::now());
    Machine::boot_from(disk, image, 0, &[], Vec::new()).map(|_machine| began.elapsed().as_secs_f64())
}
