//! Finds the paths that had files earlier in the series and have none now. A disk that isn't mounted reads as an
//! empty folder, without any error.

use std::{
    fs,
    io::Read,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::mpsc,
    time::Duration,
};

use cairn_core::{ErrorKind, Result};
use cairn_format::{snapshot::Details, tree::Kind};
use cairn_restore::read::{Depth, SnapshotPath, Step, Tree, Walk};
use futures::{StreamExt, stream};
use rustc_hash::FxHashSet;

use super::{
    Job, Past,
    paths::{Region, as_path, overlap},
};

/// A record has room for this many bytes of mount points. A host with more has thousands of containers.
const MOUNTS_BYTES: usize = 32 << 10;
/// The kernel's own file systems, and the layers of containers and packages, which come and go.
const PASSING_TYPES: &[&str] = &[
    "autofs",
    "binfmt_misc",
    "bpf",
    "cgroup",
    "cgroup2",
    "configfs",
    "debugfs",
    "devpts",
    "devtmpfs",
    "efivarfs",
    "fusectl",
    "hugetlbfs",
    "mqueue",
    "nsfs",
    "overlay",
    "proc",
    "pstore",
    "rpc_pipefs",
    "securityfs",
    "squashfs",
    "sysfs",
    "tracefs",
];
/// What is mounted here is expected to start empty.
const SCRATCH_FOLDERS: [&str; 2] = ["/dev", "/run"];
/// The walk has already named a path whose file system doesn't answer. This keeps it from hanging the backup here.
const PATIENCE: Duration = Duration::from_secs(30);
const LOOKUPS_AT_ONCE: usize = 32;

pub struct Emptied {
    pub path: Vec<u8>,
    /// A file system used to be mounted there. Otherwise its files may simply have been deleted.
    pub is_unmounted: bool,
}

impl Job {
    /// The mount points that bear on this job's paths, outermost first.
    pub(super) fn mounts(&self) -> Vec<Vec<u8>> {
        let region = Region::of(&self.paths);
        let mut mounts = if self.is_stream { Vec::new() } else { mount_points() };
        mounts.retain(|mount| mount != b"/" && region.touches(as_path(mount)));
        mounts.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        mounts.dedup();
        super::ending::first_that_fit(mounts, MOUNTS_BYTES)
    }

    /// `tree` is that of `baseline`, and `saved` describes the pass that has just ended.
    pub async fn find_emptied(&self, baseline: &Past, tree: &Tree, saved: &Details) -> Vec<Emptied> {
        if self.allows_empty {
            return Vec::new();
        }
        let mut suspects = Vec::new();
        if !self.is_stream {
            let filled = self.filled_mounts(baseline, tree).await;
            suspects = self.look(self.vanished_mounts(baseline), filled, tree).await;
        }
        let checked =
            stream::iter(suspects).map(async |suspect| (has_files(tree, &suspect.path).await, suspect));
        let mut emptied = Vec::new();
        for (had_files, suspect) in checked.buffered(LOOKUPS_AT_ONCE).collect::<Vec<_>>().await {
            // A damaged baseline protects nothing, but one that can't be reached just now may.
            if had_files.unwrap_or_else(|error| error.is(ErrorKind::Unavailable)) {
                emptied.push(suspect);
            }
        }
        let is_void = saved.bytes == 0 && baseline.details.bytes > 0;
        if emptied.is_empty() && is_void {
            emptied
                .extend(self.paths.first().map(|path| Emptied { path: path.clone(), is_unmounted: false }));
        }
        emptied
    }

    fn vanished_mounts(&self, baseline: &Past) -> Vec<Vec<u8>> {
        let before = baseline.private.as_ref().map_or(&[][..], |private| &private.mounts);
        // A wildcard gives nothing from a disk that is gone, so a mount counts even if no path leads there now.
        if before.is_empty() || overlap(&baseline.details.paths, &self.paths) == 0 {
            return Vec::new();
        }
        let now: FxHashSet<_> = mount_points().into_iter().collect();
        before.iter().filter(|mount| !now.contains(*mount)).cloned().collect()
    }

    /// The mounts below the named paths that had files in the baseline. Any of them may be a new, empty disk by now.
    /// The baseline is asked first, so that a mount which the job leaves out isn't touched.
    async fn filled_mounts(&self, baseline: &Past, tree: &Tree) -> Vec<Vec<u8>> {
        let before = baseline.private.as_ref().map_or(&[][..], |private| &private.mounts);
        let named: FxHashSet<_> = self.paths.iter().map(|path| as_path(path)).collect();
        let is_inside = |mount: &&Vec<u8>| {
            !named.contains(as_path(mount))
                && as_path(mount).ancestors().any(|folder| named.contains(folder))
                && mount.as_slice() != b"/tmp"
                && !SCRATCH_FOLDERS.iter().any(|folder| as_path(mount).starts_with(folder))
        };
        let mut filled = Vec::new();
        for mount in before.iter().filter(is_inside) {
            if has_files(tree, mount).await.unwrap_or(false) {
                filled.push(mount.clone());
            }
        }
        filled
    }

    /// The vanished mounts that left their folder behind, and the named paths and `filled` mounts that hold no file.
    async fn look(&self, vanished: Vec<Vec<u8>>, filled: Vec<Vec<u8>>, tree: &Tree) -> Vec<Emptied> {
        let (mut paths, (tell, told)) = (self.paths.clone(), mpsc::channel());
        paths.extend(filled.into_iter().filter(|mount| !vanished.contains(mount)));
        std::thread::spawn(move || {
            let unmounted: Vec<_> = vanished.into_iter().filter(|mount| as_path(mount).is_dir()).collect();
            for path in &unmounted {
                let _ = tell.send(Some(Emptied { path: path.clone(), is_unmounted: true }));
            }
            let explained: FxHashSet<_> = unmounted.iter().map(|mount| as_path(mount)).collect();
            for path in paths {
                let is_explained = as_path(&path).ancestors().any(|folder| explained.contains(folder));
                let is_suspect = !is_explained && !holds_a_file(as_path(&path));
                let _ = tell.send(is_suspect.then_some(Emptied { path, is_unmounted: false }));
            }
        });
        tree.env
            .blocking(move || std::iter::from_fn(|| told.recv_timeout(PATIENCE).ok()).flatten().collect())
            .await
    }
}

/// Programs may make their folders anew on a bare mount point, so folders alone don't count.
fn holds_a_file(path: &Path) -> bool {
    if let Some(status) = path.metadata().ok().filter(|status| !status.is_dir()) {
        // A dump that failed leaves an empty file. Those of `/proc` only seem so, and its private ones aren't saved.
        let has_a_byte =
            || fs::File::open(path).is_ok_and(|mut file| file.read(&mut [0]).is_ok_and(|read| read > 0));
        return !status.is_file() || status.len() > 0 || (status.mode() & 0o004 != 0 && has_a_byte());
    }
    // Breadth first, so as to find a file before it strays into a mount far below.
    let mut folders = std::collections::VecDeque::from([PathBuf::from(path)]);
    while let Some(folder) = folders.pop_front() {
        let listing = match fs::read_dir(&folder) {
            Err(error) if error.kind() == std::io::ErrorKind::InvalidFilename => return true,
            listing => listing,
        };
        for entry in listing.into_iter().flatten().map_while(Result::ok) {
            if !entry.file_type().is_ok_and(|kind| kind.is_dir()) {
                return true;
            }
            folders.push_back(entry.path());
        }
    }
    false
}

async fn has_files(tree: &Tree, path: &[u8]) -> Result<bool> {
    let path = SnapshotPath::parse(path)?;
    let node = match tree.kind_at(&path).await? {
        Some(Kind::Directory(node)) => node,
        // A link that dangles was saved as a link, and has lost nothing.
        None | Some(Kind::Symlink(_)) => return Ok(false),
        Some(Kind::File(content)) => return Ok(content.size() > 0),
        Some(_) => return Ok(true),
    };
    let mut walk = Walk::inside(tree, path, node, Depth::Entries);
    while let Some(step) = walk.next().await? {
        if matches!(step, Step::Entry(entry) if !matches!(entry.kind, Kind::Directory(_))) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn mount_points() -> Vec<Vec<u8>> {
    parse_mounts(&fs::read("/proc/self/mounts").unwrap_or_default())
}

/// Each line has a device, a mount point and a type. Blanks and backslashes are written in octal, as `\040`.
fn parse_mounts(table: &[u8]) -> Vec<Vec<u8>> {
    let parse = |line: &[u8]| {
        let mut fields = line.split(|&byte| byte == b' ').skip(1);
        let (point, kind) = (fields.next()?, fields.next()?);
        let mut parts = point.split(|&byte| byte == b'\\');
        let mut path = parts.next()?.to_vec();
        for part in parts {
            let (digits, rest) = part.split_at_checked(3)?;
            path.push(u8::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()?);
            path.extend(rest);
        }
        (!PASSING_TYPES.iter().any(|passing| passing.as_bytes() == kind)).then_some(path)
    };
    table.split(|&byte| byte == b'\n').filter_map(parse).collect()
}

#[test]
fn mount_points_are_unescaped_and_passing_ones_left_out() {
    let table = b"proc /proc proc rw 0 0\n/dev/sdb /mnt/old\\040disk\\134 ext4 rw 0 0\n";
    assert_eq!(parse_mounts(table), [b"/mnt/old disk\\"]);
}
