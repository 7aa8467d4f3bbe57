//! The memory and the cold start of a node with full disks.
//!
//! The tables are real, and written here from the documented format. The volumes are empty files of the right length.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, Result};
use cairn_core::{Code, GroupId, LedgerId, ObjectId, ObjectKind, ObjectRef, WriterId, envelope::Envelope};
use cairn_env::{Env, OsDisk, OsRuntime};
use cairn_lab::parallel;
use cairn_store::{ShardHeader, Shelf};
use futures::future::try_join_all;

use super::hardware::Spindle;
use crate::shelf::NoNetwork;

const TABLE: Envelope = Envelope { name: "volume table", magic: *b"CRNV", version: 2 };
const VOLUME_BYTES: u64 = 32 << 30;
const PACK_BYTES: u32 = 8 << 20;
/// So many backups write at once, and each leaves so many shards on a disk.
const WRITERS_AT_ONCE: u64 = 300;
const SHARDS_A_WRITER: u64 = 30;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value_t = 2)]
    disks: usize,
    /// What each disk holds
    #[arg(long, default_value_t = 20)]
    terabytes: u64,
    /// The `k` of the code, which sets the size of a shard
    #[arg(long, default_value_t = 8)]
    data_shards: u8,
    /// One shard in this many is still wanted, as on a disk that has aged
    #[arg(long, default_value_t = 1)]
    thinning: u64,
    #[arg(long, default_value = "/dev/shm")]
    images: PathBuf,
}

pub fn run(args: &Args) -> Result<()> {
    super::isolate()?;
    let root = tempfile::Builder::new().prefix("cairn-cold-").tempdir()?;
    let spindle = |number| Spindle::new(&args.images, root.path().join(format!("disk{number}")));
    let spindles: Vec<Spindle> = (0..args.disks).map(spindle).collect::<Result<_>>()?;
    parallel::map(&spindles, args.disks, |spindle| {
        fill(args, &spindle.folder)?;
        spindle.remount()?;
        spindle.set_capped(true)
    })?;
    let (runtime, reads_before) = (tokio::runtime::Runtime::new()?, spindles[0].work()?.reads);
    let (memory_before, began) = (memory_bytes("VmRSS:")?, Instant::now());
    let shelves = runtime.block_on(async {
        let env = Env::new(OsRuntime::current(), Arc::new(NoNetwork));
        try_join_all(spindles.iter().map(|spindle| Shelf::open(&env, OsDisk::named(&spindle.folder)))).await
    })?;
    let (seconds, shards) = (began.elapsed().as_secs_f64(), shelves.iter().map(|it| it.count()).sum::<u64>());
    let peak_bytes = memory_bytes("VmHWM:")? - memory_before;
    println!(
        "{shards} shards, {:.1} TB: loaded in {seconds:.1} s with {} reads a disk; at most {:.2} GB, {:.1} bytes a shard",
        shelves.iter().map(|shelf| shelf.used_bytes()).sum::<u64>() as f64 / 1e12,
        spindles[0].work()?.reads - reads_before,
        peak_bytes as f64 / 1e9,
        peak_bytes as f64 / shards as f64
    );
    Ok(())
}

fn fill(args: &Args, disk: &Path) -> Result<()> {
    let (folder, mut serial) = (disk.join("volumes"), 0);
    fs::create_dir(&folder)?;
    for number in 1..=args.terabytes * args.thinning * 1_000_000_000_000 / VOLUME_BYTES {
        let (mut offset, mut entries) = (0, Vec::new());
        while offset < VOLUME_BYTES {
            let header = header(args, serial);
            entries.extend(offset.to_le_bytes());
            entries.extend(header.encode());
            offset += (header.stored_bytes() + size_of::<u64>() as u64) * args.thinning;
            serial += 1;
        }
        let name = folder.join(format!("{number:08x}-{number:016x}"));
        File::create(name.with_extension("volume"))?.set_len(offset)?;
        fs::write(name.with_extension("table"), TABLE.wrap(&[&offset.to_le_bytes()[..], &entries].concat()))?;
    }
    Ok(())
}

fn header(args: &Args, serial: u64) -> ShardHeader {
    let (wave, turn) =
        (serial / WRITERS_AT_ONCE / SHARDS_A_WRITER, serial / WRITERS_AT_ONCE % SHARDS_A_WRITER);
    let id = ObjectId::new(WriterId(wave * WRITERS_AT_ONCE + serial % WRITERS_AT_ONCE), turn as u32);
    ShardHeader {
        ledger: LedgerId(1),
        object: ObjectRef { id, group: GroupId(serial as u32 % 100), len: PACK_BYTES },
        kind: ObjectKind::Pack,
        code: Code { data: args.data_shards, parity: 3 },
        slot: 0,
        is_closed: false,
    }
}

fn memory_bytes(field: &str) -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kibibytes = status.lines().find_map(|line| line.strip_prefix(field)?.split_whitespace().next());
    Ok(kibibytes.context("the kernel doesn't say how much memory is used")?.parse::<u64>()? << 10)
}
