//! A hypervisor's window: one job saves many running guests, each of which has written scattered blocks.

use std::{fs, path::PathBuf, process::Command};

use anyhow::{Context, Result};
use cairn_lab::harness::{ClusterSpec, LocalCluster, Process, Qemu};

const BLOCK_BYTES: u64 = 4096;
/// A prime, so that its multiples visit each block of a disk once.
const STRIDE: u64 = 1_000_003;

#[derive(clap::Args)]
pub struct Args {
    /// The program to measure [default: the one beside this]
    #[arg(long)]
    cairn: Option<PathBuf>,
    #[arg(long, default_value_t = 20)]
    guests: usize,
    /// The random data on each guest's disk of 40 GiB
    #[arg(long, default_value_t = 64)]
    data_mib: u64,
    /// How many blocks of 4 KiB each guest writes between two windows
    #[arg(long, default_value_t = 500)]
    writes: u64,
    /// The windows after the first
    #[arg(long, default_value_t = 3)]
    windows: u64,
    /// The processors for the job, as `taskset` takes them
    #[arg(long, default_value = "0,1")]
    cores: String,
}

pub fn run(args: &Args) -> Result<()> {
    let binary = args.cairn.clone().map_or_else(crate::cairn_binary, Ok)?.canonicalize()?;
    let cluster = LocalCluster::start(&binary, ClusterSpec::nodes(1))?;
    let (host, folder) = (cluster.host("hypervisor")?, cluster.path("vm"));
    fs::create_dir(&folder)?;
    let sh = |script: &str| {
        let mut shell = Command::new("bash");
        shell.args(["-ec", script]).arg(&binary).current_dir(&folder);
        Process::run(shell.env("CAIRN_CONFIG", &host.config).env("CAIRN_CACHE_DIR", &host.cache))?.ok()
    };
    let boot = |number| {
        let (name, image) = (format!("g{number}"), format!("g{number}.qcow2"));
        sh(&format!(
            "head -c {}M /dev/urandom >seed; truncate -s 40G seed; qemu-img convert -f raw -O qcow2 seed {image}; rm seed",
            args.data_mib
        ))?;
        Ok((Qemu::boot(&folder, &name, &[&image], &[])?, name))
    };
    let guests = (0..args.guests).map(boot).collect::<Result<Vec<_>>>()?;
    let (sockets, scratch) = (folder.join("*.qmp"), folder.join("scratch"));
    fs::write(
        folder.join("jobs"),
        format!("[[job]]\nname = 'guests'\nguests = {sockets:?}\nscratch = {scratch:?}"),
    )?;

    println!("window  seconds  processor  peak MiB  written MB  read MB  checked MB  sent MB");
    for window in 0..=args.windows {
        let writes = if window == 0 { 0 } else { args.writes };
        let offset = |write: u64| (window * writes + write) * STRIDE % (args.data_mib << 8) * BLOCK_BYTES;
        for (qemu, name) in &guests {
            sh(&format!(
                "head -c {} /dev/urandom | split -b {BLOCK_BYTES} -da 6 - block",
                writes * BLOCK_BYTES
            ))?;
            let commands =
                Vec::from_iter((0..writes).map(|it| format!("write -s block{it:06} {} 4k", offset(it))));
            qemu.io(name, &Vec::from_iter(commands.iter().map(String::as_str)))?;
        }
        let ended =
            sh(&format!("exec taskset -c {} \"$0\" run --json --jobs jobs --state-dir state", args.cores))?;
        let outcomes = ended.json()?[0]["guests"].as_array().context("the job names no guests")?.clone();
        let megabytes = |figure| {
            outcomes.iter().filter_map(|it| it["backup"].pointer(figure)?.as_f64()).sum::<f64>() / 1e6
        };
        println!(
            "{window:6} {:8.2} {:10.2} {:9} {:11.1} {:8.1} {:11.1} {:8.1}",
            ended.elapsed.as_secs_f64(),
            ended.cpu.as_secs_f64(),
            ended.peak_bytes >> 20,
            (writes * BLOCK_BYTES * guests.len() as u64) as f64 / 1e6,
            megabytes("/disks/0/bytes_read"),
            megabytes("/disks/0/bytes_checked"),
            megabytes("/bytes_sent"),
        );
        for outcome in outcomes.iter().filter(|_| window == args.windows) {
            let (name, snapshot) = (&outcome["guest"], &outcome["backup"]["snapshot"]);
            sh(&format!(
                "CAIRN_CACHE_DIR=$PWD/back/cache \"$0\" restore {snapshot} back/files
                qemu-img compare -U -F raw {name}.qcow2 back/files/{name}/{name}.raw; rm -r back"
            ))?;
        }
    }
    Ok(())
}
