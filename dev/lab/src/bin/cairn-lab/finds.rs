//! `cairn find` and `cairn host usage` in a fleet with many snapshots.
//!
//! The snapshots are written through the libraries, since half a million processes would take hours. All of a host's trees
//! lie in one pack, and its files are small enough to lie in them.

use std::{collections::HashSet, fs, path::PathBuf, time::Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use cairn_core::{HostId, ObjectKind};
use cairn_credentials::credential::Credential;
use cairn_format::{
    chunk::{Chunk, ChunkRef},
    keys::HostKeys,
    pack::PackBuilder,
    snapshot::{Details, SnapshotRecord},
    tree::{Content, DirectoryBuilder, Entry, Kind},
};
use cairn_lab::harness::{ClusterSpec, LocalCluster, Process};
use cairn_ledger::{Batch, Command, Lease, Role};
use cairn_store::ObjectWriter;
use futures::{StreamExt, TryStreamExt, stream};

use crate::{
    index::{connect, until_consolidated},
    spread,
};

const FOLDERS: usize = 10;
const FILES_A_FOLDER: usize = 10;
/// How many different trees each host has. Each changes `file0` of one folder.
const VERSIONS: usize = 28;
const HOSTS_AT_ONCE: usize = 128;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterSpec,
    #[arg(long, default_value_t = 2000)]
    hosts: usize,
    /// Snapshots of each host. Beyond 28 they repeat trees
    #[arg(long, default_value_t = VERSIONS)]
    snapshots: usize,
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Once the store is filled, hold the nodes and the commands to these cores, such as 4-7
    #[arg(long)]
    cores: Option<String>,
    /// Where to put the store [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!(args.snapshots >= VERSIONS, "give at least {VERSIONS} snapshots");
    let (dir, began) = (args.dir.clone().unwrap_or_else(std::env::temp_dir), Instant::now());
    let cluster = LocalCluster::start_in(&dir, &crate::cairn_binary()?, args.cluster.clone())?;
    let (admin, list, credentials) = (cluster.admin(), cluster.path("names"), cluster.path("credentials"));
    let names = Vec::from_iter((0..args.hosts).map(|number| format!("host{number}")));
    fs::write(&list, names.join("\n"))?;
    admin
        .run(&["host", "import", &list.to_string_lossy(), "--out-dir", &credentials.to_string_lossy()])?
        .ok()?;
    let trees = tokio::runtime::Runtime::new()?.block_on(async {
        let fill = |name| tokio::spawn(fill(credentials.join(format!("{name}.toml")), args.snapshots));
        let filled = stream::iter(&names).map(fill).buffer_unordered(HOSTS_AT_ONCE).map(|trees| trees?);
        let trees: Vec<usize> = filled.try_collect().await?;
        until_consolidated(&connect(&admin.config)?).await?;
        anyhow::Ok(trees.iter().sum::<usize>())
    })?;
    println!(
        "{} snapshots with {trees} tree chunks, made in {:.0?}",
        args.hosts * args.snapshots,
        began.elapsed()
    );

    if let Some(cores) = &args.cores {
        for pid in (0..cluster.node_count()).map(|node| cluster.node_pid(node)).chain([std::process::id()]) {
            Process::run(std::process::Command::new("taskset").args(["-apc", cores, &pid.to_string()]))?
                .ok()?;
        }
    }
    println!(
        "command: seconds; the client's processor seconds; its peak memory, or this program's if that is more"
    );
    let changes = (1..VERSIONS).filter(|version| version % FOLDERS == 3).count();
    for (line, rows) in [
        ("host usage", args.hosts),
        ("find file0 --host host7", FOLDERS + VERSIONS - 1),
        ("find /srv/folder3/file0", args.hosts * (1 + changes)),
        ("find *.pdf", 0),
        ("snapshots", args.hosts * args.snapshots),
    ] {
        let (mut seconds, mut cpu, mut peak) = (Vec::new(), Vec::new(), 0);
        for _ in 0..args.runs {
            let finished = admin.run(&Vec::from_iter(line.split(' ')))?.ok()?;
            ensure!(finished.stdout.lines().skip(1).count() == rows, "`{line}` didn't give {rows} rows");
            seconds.push(finished.elapsed.as_secs_f64());
            cpu.push(finished.cpu.as_secs_f64());
            peak = finished.peak_bytes.max(peak);
        }
        println!("{line}: {}; {}; {} MB", spread(&seconds), spread(&cpu), peak / 1_000_000);
    }
    Ok(())
}

/// Makes one host's snapshots, and says how many tree chunks they have.
async fn fill(config: PathBuf, snapshots: usize) -> Result<usize> {
    let (store, keys) = (connect(&config)?, *Credential::load(&config)?.keyring()?);
    let (roots, mut chunks) = trees(&keys);
    let (count, paths) = (chunks.len(), vec![b"/srv".to_vec()]);
    for night in 0..snapshots {
        let lease = Lease::open(&store.ledger, Role::Backup { source: keys.source(&paths) }).await?;
        let (output, mut batch) = (ObjectWriter::new(&store.objects, &lease, None), Batch::default());
        if night == 0 {
            let mut pack = PackBuilder::default();
            for chunk in chunks.drain(..) {
                let mut sealed = Vec::new();
                chunk.seal_into(&mut sealed)?;
                pack.push(chunk.id(), &sealed, HostId(0));
            }
            let (stored, pack) = output.put_pack(pack).await?;
            let delta = cairn_index::write_delta(&output, pack.entries(stored).collect()).await?;
            batch = Batch { packs: vec![stored], segments: vec![delta] };
        }
        let (root, opened) = (roots[night * VERSIONS / snapshots], lease.opened());
        let details =
            Details { root, paths: paths.clone(), tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
        let snapshot = SnapshotRecord::seal(&keys, opened.writer, opened.host.clone(), opened.time, &details);
        let encoded = Bytes::from(snapshot.encode());
        let record = output.put(ObjectKind::SnapshotRecord, encoded.len(), |_| vec![encoded.clone()]).await?;
        let checked_loss = opened.last_loss;
        lease
            .commit(Command::Finish {
                batch,
                snapshot,
                record,
                checked_loss,
                bytes: 0,
                reliance: None,
                figures: None,
            })
            .await?;
        lease.note_ended();
    }
    Ok(count)
}

/// The root of each version, and all their distinct chunks.
fn trees(keys: &HostKeys) -> (Vec<ChunkRef>, Vec<Chunk>) {
    let mut chunks = Vec::new();
    let mut folder = |entries: Vec<(String, Kind)>| {
        let mut builder = DirectoryBuilder::default();
        for (name, kind) in entries {
            let (permissions, uid, gid, mtime, xattrs, hard_link, stamp) = Default::default();
            let entry =
                Entry { name: name.into(), kind, permissions, uid, gid, mtime, xattrs, hard_link, stamp };
            builder.push(keys, entry, &mut chunks);
        }
        builder.finish(keys, &mut chunks)
    };
    let files = || {
        let file = |number| {
            (format!("file{number}"), Kind::File(Content::Inline(fastrand::u64(..).to_le_bytes().into())))
        };
        Vec::from_iter((0..FILES_A_FOLDER).map(file))
    };
    let mut contents = [(); FOLDERS].map(|()| files());
    let mut folders = contents.clone().map(&mut folder);
    let mut roots = Vec::new();
    for version in 0..VERSIONS {
        let changed = version % FOLDERS;
        if version > 0 {
            contents[changed][0] = files().remove(0);
            folders[changed] = folder(contents[changed].clone());
        }
        let named =
            (0..).zip(folders).map(|(number, node)| (format!("folder{number}"), Kind::Directory(node)));
        let top = folder(named.collect());
        roots.push(folder(vec![("srv".into(), Kind::Directory(top))]));
    }
    let mut seen = HashSet::new();
    chunks.retain(|chunk| seen.insert(chunk.id()));
    (roots, chunks)
}
