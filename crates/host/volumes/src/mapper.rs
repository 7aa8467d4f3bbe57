//! Asks device-mapper about a snapshot of LVM, and gives up a thin one before it fills its pool.
//!
//! Nothing here goes through LVM's own programs. They wait for locks and write to `/etc`, which may lie in that very pool.

use std::{
    fmt, fs,
    sync::{Arc, OnceLock},
};

use cairn_core::{Context, Error, Result, ensure, error};

use crate::{
    tools::run,
    watcher::{LIMIT_PERCENT, Watcher},
};

/// A pool that would be full after so many more looks, which take two seconds, is short of room already.
const LOOKS_AHEAD: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Device {
    pub major: u32,
    pub minor: u32,
}

impl Device {
    pub fn of(number: u64) -> Self {
        Self { major: rustix::fs::major(number), minor: rustix::fs::minor(number) }
    }

    fn parse(text: &str) -> Option<Self> {
        let (major, minor) = text.split_once(':')?;
        Some(Self { major: major.parse().ok()?, minor: minor.parse().ok()? })
    }

    /// Which program made it, such as `LVM` or `CRYPT`, unless it isn't device-mapper's.
    pub fn kind(self) -> Option<String> {
        let id = fs::read_to_string(format!("/sys/dev/block/{self}/dm/uuid")).ok()?;
        Some(id.split_once('-')?.0.into())
    }

    fn dmsetup(self, command: &str, arguments: &[&str]) -> Result<String> {
        let (major, minor) = (format!("--major={}", self.major), format!("--minor={}", self.minor));
        run(&[&["dmsetup", command, &major, &minor], arguments].concat())
    }

    pub fn is_read_only(self) -> bool {
        fs::read_to_string(format!("/sys/dev/block/{self}/ro")).is_ok_and(|flag| flag.trim() == "1")
    }

    /// Whether it is mapped straight to a volume of a thin pool.
    pub fn is_thin(self) -> Result<bool> {
        Ok(Thin::parse(self, &self.dmsetup("table", &[])?).is_some())
    }

    /// Without the option, a pool would commit its metadata for each look.
    fn status(self) -> Result<String> {
        self.dmsetup("status", &["--noflush"])
    }
}

impl fmt::Display for Device {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.major, self.minor)
    }
}

/// Knows whether a snapshot still shows its origin's old content.
#[derive(Clone)]
pub enum Health {
    Thick(Device),
    /// Holds the reason once the snapshot was given up.
    Thin(Arc<OnceLock<Error>>),
}

impl Health {
    pub fn check(&self) -> Result<()> {
        match self {
            Self::Thin(given_up) => given_up.get().cloned().map_or(Ok(()), Err),
            Self::Thick(device) => {
                let status = device.status().context(|| "can't tell whether its snapshot held")?;
                ensure!(
                    thick_snapshot_is_valid(&status),
                    Io,
                    "its snapshot filled up with the changes to the volume, or lost its disk; raise `snapshot_size`"
                );
                Ok(())
            }
        }
    }
}

/// Watches a snapshot until it is dropped. That must come before the snapshot's removal, which frees its numbers.
pub struct Watch {
    pub device: Device,
    pub health: Health,
    _watcher: Option<Watcher>,
}

impl Watch {
    /// Fails if the snapshot's pool is too full already.
    pub fn begin(snapshot: Device) -> Result<Self> {
        let Some(thin) = Thin::parse(snapshot, &snapshot.dmsetup("table", &[])?) else {
            return Ok(Self { device: snapshot, health: Health::Thick(snapshot), _watcher: None });
        };
        let mut gauge = Gauge::default();
        if let Some(shortage) = gauge.shortage(&thin.pool.status()?) {
            return Err(error!(Full, "{shortage}, and a snapshot could fill it; extend the pool"));
        }
        let given_up = Arc::new(OnceLock::new());
        let health = Health::Thin(given_up.clone());
        // A look or a step that fails, as for lack of memory, is tried again.
        let look = move || {
            let Some(shortage) = thin.pool.status().ok().and_then(|status| gauge.shortage(&status)) else {
                return false;
            };
            // The reason is noted before any read can fail.
            let _ = given_up.set(error!(
                Full,
                "its snapshot was given up to keep room for the host's writes, as {shortage}; extend the pool"
            ));
            let warn = |cause: &Error| {
                tracing::warn!("can't give up a snapshot yet: {}", cairn_core::escape(&cause.message))
            };
            thin.give_up().inspect_err(warn).is_ok()
        };
        Ok(Self { device: snapshot, health, _watcher: Some(Watcher::start(look)?) })
    }
}

/// A pool that is full usually has writers wait until the snapshot is given up. One that fails them at once leaves no time
/// for that, and so must have room for all of the volume to be overwritten.
pub fn check_room_for_snapshot(origin: Device) -> Result<()> {
    let Some(thin) = Thin::parse(origin, &origin.dmsetup("table", &[])?) else { return Ok(()) };
    ensure!(
        could_fail_writes(&thin.pool.status()?, &origin.status()?) != Some(true),
        Full,
        "a snapshot could fill its thin pool, which would fail the host's writes at once; extend the pool, or set \
         `lvchange --errorwhenfull n`"
    );
    Ok(())
}

fn could_fail_writes(pool_status: &str, origin_status: &str) -> Option<bool> {
    let pool = Vec::from_iter(pool_status.split_whitespace());
    let (used, all) = pool.get(5)?.split_once('/')?;
    let [sectors, used, all, mapped] =
        [pool[1], used, all, origin_status.split_whitespace().nth(3)?].map(|it| it.parse::<u64>().ok());
    Some(
        pool.contains(&"error_if_no_space")
            && sectors?.checked_div(all?)? * all?.saturating_sub(used?) < mapped?,
    )
}

/// Frees the blocks of a thin snapshot, unless that has been done.
pub fn give_up(snapshot: Device) -> Result<()> {
    Thin::parse(snapshot, &snapshot.dmsetup("table", &[])?).map_or(Ok(()), |thin| thin.give_up())
}

/// Ends the `transaction` in which the pool has made its device `id`, if that is still open. Returns whether it was.
///
/// A pool that had a device of that number before is left alone, since it is another volume's.
pub fn end_transaction(pool: Device, id: u64, transaction: u64) -> Result<bool> {
    let fourth = |line: String| line.split_whitespace().nth(3).unwrap_or_default().to_owned();
    if fourth(pool.status()?) != transaction.to_string() {
        return Ok(false);
    }
    let metadata = Device::parse(&fourth(pool.dmsetup("table", &[])?))
        .and_then(|Device { major, minor }| cairn_source::device::name(rustix::fs::makedev(major, minor)))
        .ok_or_else(|| error!(Io, "can't find the metadata of the thin pool {pool}"))?;
    let tell = |message: &str| pool.dmsetup("message", &["0", message]);
    tell("reserve_metadata_snap")?;
    let listed = run(&[
        "thin_ls",
        "--metadata-snap",
        "--no-headers",
        "--format",
        "DEV,TRANSACTION",
        &format!("/dev/{metadata}"),
    ]);
    tell("release_metadata_snap")?;
    let is_ours =
        listed?.lines().any(|line| line.split_whitespace().map(str::parse).eq([Ok(id), Ok(transaction)]));
    if is_ours {
        tell(&format!("set_transaction_id {transaction} {}", transaction + 1))?;
    }
    Ok(is_ours)
}

struct Thin {
    device: Device,
    sectors: u64,
    pool: Device,
    /// Its number in the pool.
    id: u32,
}

impl Thin {
    fn parse(device: Device, table: &str) -> Option<Self> {
        let [_, sectors, "thin", pool, id, ..] = Vec::from_iter(table.split_whitespace())[..] else {
            return None;
        };
        Some(Self {
            device,
            sectors: sectors.parse().ok()?,
            pool: Device::parse(pool)?,
            id: id.parse().ok()?,
        })
    }

    /// Frees the snapshot's blocks at once, though the backup has its files open. Every later read of it fails.
    /// LVM still lists it, so its number isn't given to another, and `lvremove` accepts that the pool has lost it.
    fn give_up(&self) -> Result<()> {
        self.device.dmsetup("load", &["--readonly", "--table", &format!("0 {} error", self.sectors)])?;
        self.device.dmsetup("resume", &["--nolockfs", "--noflush", "--noudevsync"])?;
        self.pool.dmsetup("message", &["0", &format!("delete {}", self.id)]).map(drop)
    }
}

/// Judges each look at a pool.
#[derive(Default)]
struct Gauge {
    /// The blocks of data that were in use at the last one.
    last_used: Option<u64>,
}

impl Gauge {
    /// Says what the pool is short of. The kernel's thin-provisioning.rst describes its `status`.
    fn shortage(&mut self, status: &str) -> Option<String> {
        let [_, _, "thin-pool", _, metadata, data, ..] = Vec::from_iter(status.split_whitespace())[..] else {
            return None;
        };
        let blocks = |text: &str| {
            let (used, all) = text.split_once('/')?;
            Some((used.parse::<u64>().ok()?, all.parse::<u64>().ok().filter(|&all| all > 0)?))
        };
        let ((used, all), (metadata_used, metadata_all)) = (blocks(data)?, blocks(metadata)?);
        let growth = self.last_used.replace(used).map_or(0, |last| used.saturating_sub(last));
        let (percent, metadata_percent) = (used * 100 / all, metadata_used * 100 / metadata_all);
        if percent >= LIMIT_PERCENT {
            Some(format!("its thin pool is {percent}% full"))
        } else if metadata_percent >= LIMIT_PERCENT {
            Some(format!("its thin pool's metadata is {metadata_percent}% full"))
        } else {
            (used + growth * LOOKS_AHEAD >= all)
                .then(|| format!("its thin pool is {percent}% full, and filling fast"))
        }
    }
}

/// A sound one gives its used and total sectors, where another has a word such as `Invalid`.
fn thick_snapshot_is_valid(status: &str) -> bool {
    matches!(Vec::from_iter(status.split_whitespace())[..], [_, _, "snapshot", sectors, ..] if sectors.contains('/'))
}

#[test]
fn a_pool_is_short_when_its_data_or_metadata_is_nearly_full_or_about_to_be() {
    let status = |blocks: &str| format!("0 204800 thin-pool 2 {blocks} - rw discard_passdown");
    let shortage = |blocks| Gauge::default().shortage(&status(blocks));
    assert_eq!(shortage("949/1000 1519/1600"), None);
    assert_eq!(shortage("100/1000 1520/1600").unwrap(), "its thin pool is 95% full");
    assert_eq!(shortage("990/1000 16/1600").unwrap(), "its thin pool's metadata is 99% full");
    let mut gauge = Gauge::default();
    let is_short =
        [500, 550, 500, 570].map(|used| gauge.shortage(&status(&format!("1/1000 {used}/1000"))).is_some());
    assert_eq!(is_short, [false, false, false, true]);
}

#[test]
fn a_pool_that_fails_writes_at_once_needs_room_for_the_whole_volume() {
    let pool = |policy: &str| {
        format!("0 204800 thin-pool 2 9/1000 1000/1600 - rw discard_passdown {policy}_if_no_space -")
    };
    let could_fail =
        |(policy, mapped)| could_fail_writes(&pool(policy), &format!("0 204800 thin {mapped} 9")).unwrap();
    assert_eq!([("error", 76800), ("error", 76801), ("queue", 76801)].map(could_fail), [false, true, false]);
}
