//! The commands that make and remove snapshots of LVM and ZFS.

use std::{
    fs,
    os::unix::process::CommandExt,
    path::Path,
    process::{Command, Stdio},
};

use cairn_core::{Context, Result, ensure, error};
use serde::{Deserialize, Serialize};

use crate::btrfs;

/// Runs a program with its arguments, and returns what it printed.
pub type Run<'a> = &'a dyn Fn(&[&str]) -> Result<String>;

pub fn run(words: &[&str]) -> Result<String> {
    let mut command = Command::new(words[0]);
    // Ctrl-C must not leave a volume half frozen.
    command.args(&words[1..]).env("LC_ALL", "C").stdin(Stdio::null()).process_group(0);
    let ended = command.output().context(|| format!("can't run {}", words[0]))?;
    let message = String::from_utf8_lossy(&ended.stderr);
    ensure!(
        ended.status.success(),
        Io,
        "`{}` failed ({})\n{}",
        words.join(" "),
        ended.status,
        message.trim()
    );
    Ok(String::from_utf8_lossy(&ended.stdout).into())
}

/// What a snapshot is made of.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Volume {
    /// The folder at the top of a subvolume.
    Btrfs(String),
    Lvm {
        group: String,
        name: String,
        is_thin: bool,
        file_system: String,
    },
    /// A dataset.
    Zfs(String),
}

/// One snapshot. It is noted before it is made, so it may not exist.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub of: Volume,
    pub name: String,
    /// Where its files show.
    pub folder: String,
    /// The id of its Btrfs.
    #[serde(default)]
    pub file_system: Option<[u8; 16]>,
}

impl Volume {
    pub fn of_device(device: &str, file_system: &str, run: Run) -> Result<Self> {
        let line =
            run(&["lvs", "--noheadings", "--separator=/", "--options=vg_name,lv_name,segtype", device])?;
        // A volume that has grown may have a line for each of its segments.
        match Vec::from_iter(line.trim().lines().next().unwrap_or_default().split('/'))[..] {
            [group, name, kind] => Ok(Self::Lvm {
                group: group.into(),
                name: name.into(),
                is_thin: kind == "thin",
                file_system: file_system.into(),
            }),
            _ => Err(error!(Invalid, "{device} is no logical volume")),
        }
    }
}

impl Snapshot {
    /// LVM freezes the file system by itself. `size_bytes` is the room for changes, where it needs some set aside.
    pub fn make(&self, size_bytes: Option<u64>, run: Run) -> Result<()> {
        let Self { of, name, folder, .. } = self;
        let mount = |kind: &str, options: &str, source: &str| {
            fs::create_dir(folder).context(|| format!("can't make {folder}"))?;
            run(&["mount", "-t", kind, "-o", options, source, folder])
        };
        match of {
            Volume::Btrfs(_) => unreachable!("a shelf makes those"),
            Volume::Zfs(dataset) => {
                run(&["zfs", "snapshot", &format!("{dataset}@{name}")])?;
                mount("zfs", "ro", &format!("{dataset}@{name}"))?
            }
            Volume::Lvm { group, name: origin, is_thin, file_system } => {
                let room = match (is_thin, size_bytes) {
                    // A thin snapshot takes its room from the pool, and isn't activated unless that is asked for.
                    (true, _) => "--setactivationskip=n".into(),
                    (false, Some(bytes)) => format!("--size={}m", bytes.div_ceil(1 << 20)),
                    (false, None) => "--extents=10%ORIGIN".into(),
                };
                run(&["lvcreate", "--snapshot", &room, "--name", name, &format!("{group}/{origin}")])?;
                let device = run(&["lvs", "--noheadings", "--options=lv_path", &format!("{group}/{name}")])?;
                // XFS refuses a second file system with the same id.
                mount(file_system, if file_system == "xfs" { "ro,nouuid" } else { "ro" }, device.trim())?
            }
        };
        Ok(())
    }

    /// Removes as much of it as there is.
    pub fn remove(&self, run: Run) -> Result<()> {
        let Self { of, name, folder, file_system } = self;
        let exists = Path::new(folder).try_exists().context(|| format!("can't look at {folder}"))?;
        let unmount = || {
            // A folder that is mounted on can't be removed.
            if exists && fs::remove_dir(folder).is_err() {
                run(&["umount", folder])?;
                fs::remove_dir(folder).context(|| format!("can't remove {folder}"))?;
            }
            Result::<()>::Ok(())
        };
        let remove_if_listed = |list: &[&str], wanted: &str, remove: &[&str]| {
            unmount()?;
            if run(list)?.lines().any(|line| line.trim() == wanted) { run(remove).map(drop) } else { Ok(()) }
        };
        match of {
            Volume::Btrfs(_) => {
                Ok(btrfs::remove_lost(name, *file_system).map(|()| _ = fs::remove_dir(folder))?)
            }
            Volume::Zfs(dataset) => {
                let name = format!("{dataset}@{name}");
                let list = ["zfs", "list", "-H", "-o", "name", "-t", "snapshot", "-d", "1", dataset];
                remove_if_listed(&list, &name, &["zfs", "destroy", &name])
            }
            Volume::Lvm { group, .. } => {
                let list = ["lvs", "--noheadings", "--options=lv_name", group];
                remove_if_listed(&list, name, &["lvremove", "--yes", &format!("{group}/{name}")])
            }
        }
    }
}

/// These are the commands that lvcreate(8), lvmthin(7), zfs-snapshot(8) and zfs-destroy(8) describe.
#[test]
fn each_kind_is_made_and_removed_by_its_documented_commands() {
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("s").to_str().unwrap().to_owned();
    let commands = |of: Volume, size_bytes, listed: &str| {
        let log = std::cell::RefCell::new(Vec::new());
        let run = |words: &[&str]| {
            match words[0] {
                "mount" => fs::write(format!("{folder}/file"), "").unwrap(),
                "umount" => fs::remove_file(format!("{folder}/file")).unwrap(),
                _ => {}
            }
            let is_query = words[0] == "lvs" || words[1] == "list";
            log.borrow_mut().extend((!is_query).then(|| words.join(" ").replace(&folder, "M")));
            Ok(if words.contains(&"--options=lv_path") { "  /dev/vg/s\n" } else { listed }.to_owned())
        };
        let snapshot = Snapshot { of, name: "s".into(), folder: folder.clone(), file_system: None };
        snapshot.make(size_bytes, &run).and_then(|()| snapshot.remove(&run)).unwrap();
        log.into_inner().join("; ")
    };
    let lvm = |line: &str, kind| Volume::of_device("/dev/dm-0", kind, &|_| Ok(line.into())).unwrap();
    assert_eq!(
        commands(Volume::Zfs("tank/db".into()), None, "tank/db@other\ntank/db@s\n"),
        "zfs snapshot tank/db@s; mount -t zfs -o ro tank/db@s M; umount M; zfs destroy tank/db@s"
    );
    assert_eq!(
        commands(lvm("  vg/db/thin\n", "xfs"), Some(1), "  db\n  s\n"),
        "lvcreate --snapshot --setactivationskip=n --name s vg/db; mount -t xfs -o ro,nouuid /dev/vg/s M; umount M; lvremove --yes vg/s"
    );
    // Someone else has removed this one.
    assert_eq!(
        commands(lvm("  vg/db/linear\n  vg/db/linear\n", "ext4"), Some(5 << 20), "  db\n"),
        "lvcreate --snapshot --size=5m --name s vg/db; mount -t ext4 -o ro /dev/vg/s M; umount M"
    );
}
