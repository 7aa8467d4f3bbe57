//! Reading a saved disk image back, new or aged: at random through a mount, by a restore, and by `dump`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Read,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Stdio,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::{Content, noise},
    harness::{Client, ClusterSpec, LocalCluster, Process, Signal, wait_for},
    parallel,
    qcow::{Qcow, SAVED_AS},
};
use fastrand::Rng;
use wait4::Wait4;

use crate::{cairn_binary, percentile, spread};

const BLOCK: usize = 4096;

#[derive(clap::Args)]
pub struct Args {
    /// The programs to measure, by turns. The first also runs the nodes and the backups [default: the one beside this]
    #[arg(long)]
    cairn: Vec<PathBuf>,
    #[arg(long, default_value_t = 1024)]
    mebibytes: u64,
    /// How many further backups age the image. Before each, 0.5% of it is overwritten
    #[arg(long, default_value_t = 0)]
    rounds: u64,
    /// Save it as a guest's disk, through NBD and a bitmap, and not as a file
    #[arg(long)]
    guest: bool,
    /// Fill the image with data that compresses by half
    #[arg(long)]
    compressible: bool,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Where to put the store, the image and the restores [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterSpec,
}

type Figures = Vec<(&'static str, f64)>;

pub fn run(args: &Args) -> Result<()> {
    let programs = if args.cairn.is_empty() { vec![cairn_binary()?] } else { args.cairn.clone() };
    let parent = args.dir.clone().unwrap_or_else(std::env::temp_dir);
    let cluster = LocalCluster::start_in(&parent, &programs[0], args.cluster.clone())?;
    let (host, image, mut rng) = (cluster.host("hypervisor")?, cluster.path("disk.raw"), Rng::new());
    let (file, content) =
        (File::create(&image)?, if args.compressible { Content::Binary } else { Content::Media });
    (0..args.mebibytes).try_for_each(|at| file.write_all_at(&content.bytes(&mut rng, 1 << 20), at << 20))?;
    let saved = if args.guest { Path::new(SAVED_AS) } else { &image };
    let rounds =
        (0..=args.rounds).map(|round| if round == 0 { Vec::new() } else { writes(args.mebibytes, &mut rng) });
    if args.guest {
        let mut disk = Qcow::create(cluster.path("guest"), "qemu-img convert -O qcow2 ../disk.raw disk")?;
        for writes in rounds {
            disk.write(&writes)?;
            disk.back_up(&host, Process::run)?.ok()?;
        }
        disk.sh("qemu-img convert disk ../disk.raw; rm disk")?;
    } else {
        for writes in rounds {
            writes
                .into_iter()
                .try_for_each(|(at, len)| file.write_all_at(&noise(fastrand::u64(..), len), at))?;
            host.backup(&image)?;
        }
    }
    let mut figures: BTreeMap<String, Vec<f64>> = BTreeMap::new();
    for binary in programs.iter().cycle().take(args.runs * programs.len()) {
        let client = Client { binary: binary.clone(), ..host.clone() };
        for measure in [through_a_mount, restore, dump] {
            for (what, value) in measure(&cluster, &client, &image, saved)? {
                figures.entry(format!("{what}: {}", binary.display())).or_default().push(value);
            }
        }
    }
    figures.iter().for_each(|(what, values)| println!("{what}: {}", spread(values)));
    Ok(())
}

/// Two thirds of the writes go to a fifth of the mebibytes, and half of the bytes to lone blocks.
fn writes(mebibytes: u64, rng: &mut Rng) -> Vec<(u64, usize)> {
    let (mut left, mut writes) = ((mebibytes << 20) as usize / 200, Vec::new());
    while left > 0 {
        let mebibyte = if rng.f32() < 0.58 { rng.u64(..mebibytes) / 5 * 5 } else { rng.u64(..mebibytes) };
        let blocks = if rng.u8(..35) == 0 { rng.usize(4..=64) } else { 1 };
        let offset = (mebibyte << 20) + (rng.usize(..=256 - blocks) * BLOCK) as u64;
        writes.push((offset, blocks * BLOCK));
        left = left.saturating_sub(blocks * BLOCK);
    }
    writes
}

fn through_a_mount(cluster: &LocalCluster, client: &Client, image: &Path, saved: &Path) -> Result<Figures> {
    // Each measure has a mount of its own, and so empty caches.
    let mounted = |work: &dyn Fn(&Path) -> Result<Vec<f64>>| {
        let folder = tempfile::tempdir_in(cluster.path(""))?;
        let mount = Process::start(client.command(&["mount", "latest"]).arg(folder.path()))?;
        let shown = folder.path().join(saved.strip_prefix("/")?);
        wait_for("the mount", || Ok(shown.exists().then_some(())))?;
        let began = Instant::now();
        let (times, seconds) = (work(&shown), began.elapsed().as_secs_f64());
        mount.signal(Signal::INT);
        let finished = mount.wait()?.ok()?;
        anyhow::Ok((times?, seconds, finished))
    };
    let (alone, ..) = mounted(&|shown| read_at_random(shown, image, 2000))?;
    let crowd =
        |shown: &Path| Ok(parallel::map(&[(); 16], 16, |()| read_at_random(shown, image, 500))?.concat());
    let (together, seconds, finished) = mounted(&crowd)?;
    let (_, in_order, _) = mounted(&|shown| expect_same(File::open(shown)?, image).map(|()| Vec::new()))?;
    Ok(vec![
        ("mount, one reader, median ms", percentile(alone.iter().copied(), 0.5)),
        ("mount, one reader, 99th percentile ms", percentile(alone, 0.99)),
        ("mount, 16 readers, reads a second", together.len() as f64 / seconds),
        ("mount, 16 readers, processor ms a read", finished.cpu.as_secs_f64() * 1e3 / together.len() as f64),
        ("mount, 16 readers, peak MiB", (finished.peak_bytes >> 20) as f64),
        ("mount, in order, seconds", in_order),
    ])
}

/// Each read's milliseconds.
fn read_at_random(shown: &Path, image: &Path, count: usize) -> Result<Vec<f64>> {
    let (shown, image, mut rng) = (File::open(shown)?, File::open(image)?, Rng::new());
    let blocks = image.metadata()?.len() / BLOCK as u64;
    let read = |_| {
        let (offset, mut found, mut expected) = (rng.u64(..blocks) * BLOCK as u64, [0; BLOCK], [0; BLOCK]);
        let began = Instant::now();
        shown.read_exact_at(&mut found, offset)?;
        let took = began.elapsed();
        image.read_exact_at(&mut expected, offset)?;
        ensure!(found == expected, "the block at {offset} differs");
        Ok(took.as_secs_f64() * 1e3)
    };
    (0..count).map(read).collect()
}

fn restore(cluster: &LocalCluster, client: &Client, image: &Path, saved: &Path) -> Result<Figures> {
    let (folder, before) = (tempfile::tempdir_in(cluster.path(""))?, bytes_read(cluster)?);
    let (restored, finished) = client.restore("latest", saved, folder.path())?;
    let after = bytes_read(cluster)?;
    expect_same(File::open(restored)?, image)?;
    Ok(vec![
        ("restore, seconds", finished.elapsed.as_secs_f64()),
        ("restore, processor seconds", finished.cpu.as_secs_f64()),
        ("restore, peak MiB", (finished.peak_bytes >> 20) as f64),
        ("restore, MB that the nodes read", (after - before) / 1e6),
    ])
}

/// The timed reader only empties the pipe. A second dump is compared.
fn dump(_: &LocalCluster, client: &Client, image: &Path, saved: &Path) -> Result<Figures> {
    let start = || client.command(&["dump", "latest"]).arg(saved).stdout(Stdio::piped()).spawn();
    let (began, mut child, mut buffer) = (Instant::now(), start()?, vec![0; 1 << 20]);
    let mut pipe = child.stdout.take().context("it has no pipe")?;
    while pipe.read(&mut buffer)? > 0 {}
    let (ended, seconds) = (child.wait4()?, began.elapsed().as_secs_f64());
    let mut again = start()?;
    expect_same(again.stdout.take().context("it has no pipe")?, image)?;
    ensure!(ended.status.success() && again.wait()?.success(), "a dump failed");
    let cpu = ended.rusage.utime + ended.rusage.stime;
    Ok(vec![("dump, seconds", seconds), ("dump, processor seconds", cpu.as_secs_f64())])
}

fn expect_same(found: impl Read, image: &Path) -> Result<()> {
    let expected = blake3::Hasher::new().update_reader(File::open(image)?)?.finalize();
    ensure!(
        blake3::Hasher::new().update_reader(found)?.finalize() == expected,
        "the image came back different"
    );
    Ok(())
}

/// What the nodes have read from their files.
fn bytes_read(cluster: &LocalCluster) -> Result<f64> {
    let of_node = |node| {
        let counts = fs::read_to_string(format!("/proc/{}/io", cluster.node_pid(node)))?;
        Ok(counts
            .lines()
            .find_map(|line| line.strip_prefix("rchar: "))
            .context("no count")?
            .parse::<f64>()?)
    };
    (0..cluster.node_count()).map(of_node).sum()
}
