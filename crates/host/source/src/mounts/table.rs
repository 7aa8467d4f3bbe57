//! The kernel's table of mounts, and what each of them is to a backup. Nothing here touches a mount.

use std::{
    ops::Deref,
    path::{Path, PathBuf},
};

use cairn_sys::mount_table::{self, MountInfo, unescape};
use rustc_hash::{FxHashMap, FxHashSet};

/// The kernel makes their files up.
#[rustfmt::skip]
const KERNEL_TYPES: &[&str] = &[
    "binfmt_misc", "bpf", "cgroup", "cgroup2", "configfs", "debugfs", "devpts", "efivarfs", "fuse.lxcfs", "fusectl",
    "hugetlbfs", "mqueue", "nfsd", "nsfs", "proc", "pstore", "resctrl", "rpc_pipefs", "securityfs", "selinuxfs",
    "sysfs", "tracefs",
];
const PASSING_TYPES: &[&str] = &["devtmpfs", "overlay", "squashfs"];
/// A tmpfs in these, or at `/tmp` itself, is expected to start empty. Elsewhere it may be somebody's only copy.
const SCRATCH_FOLDERS: [&str; 2] = ["/dev", "/run"];
const DISK_TYPES: &[&str] = &["btrfs", "ext2", "ext3", "ext4", "f2fs", "xfs"];
/// These, disks and the kernel's own wait for no server. Any other is asked first.
const OTHER_LOCAL_TYPES: &[&str] =
    &["bcachefs", "devtmpfs", "erofs", "exfat", "overlay", "ramfs", "squashfs", "tmpfs", "vfat", "zfs"];

#[derive(Clone, Debug, PartialEq)]
pub enum Role {
    /// Files that would be missed. Only this role's going is a loss.
    Data,
    /// A container, a package or scratch space. It is saved while it is there.
    Passing,
    /// It shows the folder at this other path, which is saved too.
    View(PathBuf),
    /// Left out unless named.
    Kernel,
    /// A snapshot that `cairn mount` shows. Left out unless named.
    Cairn,
}

/// One mount of the table.
pub struct Row(MountInfo);

impl Deref for Row {
    type Target = MountInfo;

    fn deref(&self) -> &MountInfo {
        &self.0
    }
}

/// It is empty where `/proc` isn't mounted.
#[derive(Default)]
pub struct Table {
    /// The oldest mount comes first.
    rows: Vec<Row>,
    /// Each row's number, by the id of the mount that it lies on and its mount point.
    places: FxHashMap<(u64, PathBuf), usize>,
    /// The id of the mount that `/` lies on, or in. In a chroot it has no row.
    bottom: u64,
}

impl Row {
    fn new(mount: MountInfo) -> Self {
        // A mount that lay on itself would lead the search for a path in a circle.
        let parent = if mount.parent == mount.id { u64::MAX } else { mount.parent };
        Self(MountInfo { parent, ..mount })
    }

    pub(super) fn is_fuse(&self) -> bool {
        self.kind.starts_with("fuse") || self.kind == "virtiofs"
    }

    fn is_any(&self, kinds: &[&str]) -> bool {
        kinds.contains(&self.kind.as_str())
    }

    pub fn has_server(&self) -> bool {
        self.kind.starts_with("fuse.")
            || !(self.is_any(KERNEL_TYPES) || self.is_any(DISK_TYPES) || self.is_any(OTHER_LOCAL_TYPES))
    }

    /// Those options of the file system that are text, still escaped.
    pub fn options(&self) -> impl Iterator<Item = &str> {
        self.options.split(|&byte| byte == b',').filter_map(|option| str::from_utf8(option).ok())
    }

    /// The folders of an overlay, as whoever mounted it named them.
    pub fn layers(&self) -> Vec<Vec<u8>> {
        let keys: [&[u8]; 4] = [b"lowerdir=", b"lowerdir+=", b"datadir+=", b"upperdir="];
        let options = self.options.split(|&byte| byte == b',');
        let lists = options.filter_map(|option| keys.iter().find_map(|key| option.strip_prefix(*key)));
        lists
            .flat_map(|list| list.split(|&byte| byte == b':'))
            .filter(|path| !path.is_empty())
            .map(unescape)
            .collect()
    }

    /// Its role, unless it is a view.
    pub fn role(&self) -> Role {
        let is_scratch = self.kind == "tmpfs"
            && (self.point == Path::new("/tmp")
                || SCRATCH_FOLDERS.iter().any(|folder| self.point.starts_with(folder)));
        // A share from a server that is called `cairn` has a path there, and a type such as `fuse.sshfs`.
        let is_id = |id: &[u8]| id.len() == 16 && id.iter().all(u8::is_ascii_hexdigit);
        // ZFS mounts a snapshot when somebody looks at it, and unmounts it minutes later.
        let is_zfs_snapshot =
            self.kind == "zfs" && self.point.parent().is_some_and(|above| above.ends_with(".zfs/snapshot"));
        if self.is_any(KERNEL_TYPES) {
            Role::Kernel
        } else if self.kind == "fuse" && self.source.strip_prefix(b"cairn:").is_some_and(is_id) {
            Role::Cairn
        } else if self.is_any(PASSING_TYPES) || is_scratch || is_zfs_snapshot {
            Role::Passing
        } else {
            Role::Data
        }
    }
}

impl Table {
    pub fn read() -> Self {
        Self::of(mount_table::read())
    }

    pub fn parse(text: &[u8]) -> Self {
        Self::of(mount_table::parse(text))
    }

    fn of(mounts: Vec<MountInfo>) -> Self {
        let rows: Vec<_> = mounts.into_iter().map(Row::new).collect();
        let places = rows.iter().enumerate().map(|(number, row)| ((row.parent, row.point.clone()), number));
        let ids: FxHashSet<_> = rows.iter().map(|row| row.id).collect();
        let bottom = rows.iter().map(|row| row.parent).find(|parent| !ids.contains(parent)).unwrap_or(0);
        Self { places: places.collect(), bottom, rows }
    }

    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    pub fn row(&self, id: u64) -> Option<&Row> {
        self.rows.iter().find(|row| row.id == id)
    }

    /// The uppermost of the mounts at `point` that lie on the mount `below`.
    pub fn on(&self, below: u64, point: &Path) -> Option<&Row> {
        let over = |id| self.places.get(&(id, point.into())).map(|&number| &self.rows[number]);
        // The table isn't read in one go, so it could hold a circle.
        std::iter::successors(over(below), |row| over(row.id)).take(self.rows.len()).last()
    }

    /// The mount that a path without symlinks leads into.
    pub fn holding(&self, path: &Path) -> Option<&Row> {
        let folders: Vec<_> = path.ancestors().collect();
        folders.into_iter().rev().fold(None, |holder: Option<&Row>, folder| {
            self.on(holder.map_or(self.bottom, |row| row.id), folder).or(holder)
        })
    }

    /// The id of that mount, even if it has no row.
    pub fn id_holding(&self, path: &Path) -> u64 {
        self.holding(path).map_or(self.bottom, |row| row.id)
    }

    /// Whether the mount `id` is one of those that a path without symlinks passes, but not the one that it leads into.
    pub fn lies_beneath(&self, path: &Path, id: u64) -> bool {
        let passed = std::iter::successors(self.holding(path), |row| self.row(row.parent));
        passed.take(self.rows.len()).any(|row| row.parent == id)
    }

    /// Each path that leads to the same folder as this one, which has no symlinks, through any mount of its file system.
    pub fn paths_to(&self, path: &Path) -> Vec<PathBuf> {
        let Some(own) = self.holding(path) else { return vec![path.into()] };
        let within: PathBuf = own.root.iter().chain(path.iter().skip(own.point.iter().count())).collect();
        let through = |row: &Row| {
            let path: PathBuf = row.point.iter().chain(within.strip_prefix(&row.root).ok()?).collect();
            (self.holding(&path)?.id == row.id).then_some(path)
        };
        self.rows.iter().filter(|row| row.device == own.device).filter_map(through).collect()
    }

    /// Whether an automounter has the folder that holds `point`.
    pub fn is_automounted(&self, point: &Path) -> bool {
        point.parent().and_then(|above| self.holding(above)).is_some_and(|row| row.kind == "autofs")
    }

    /// The table also lists mounts that a later one has hidden.
    pub fn visible(&self) -> impl Iterator<Item = &Row> {
        self.rows.iter().filter(|row| self.holding(&row.point).is_some_and(|holder| holder.id == row.id))
    }

    /// The mounts at, above and below the `named` paths. Of two that show one folder, the view is the one that shows
    /// less of the file system, or else the younger.
    pub fn roles(&self, named: &[PathBuf]) -> Vec<(PathBuf, Role)> {
        let ways: FxHashSet<_> = named.iter().flat_map(|path| path.ancestors()).collect();
        let named: FxHashSet<_> = named.iter().map(PathBuf::as_path).collect();
        let is_saved = |path: &Path| path.ancestors().any(|folder| named.contains(folder));
        let mut rows: Vec<_> =
            self.visible().filter(|row| ways.contains(row.point.as_path()) || is_saved(&row.point)).collect();
        rows.sort_by_key(|row| row.root.iter().count());
        let mut originals = FxHashMap::<u64, Vec<&Row>>::default();
        let mut roles = Vec::new();
        for row in rows {
            let originals = originals.entry(row.device).or_default();
            let origin = originals.iter().find_map(|original| {
                let path: PathBuf =
                    original.point.iter().chain(row.root.strip_prefix(&original.root).ok()?).collect();
                (is_saved(&path) && self.holding(&path)?.id == original.id).then_some(path)
            });
            let role = match (row.role(), origin) {
                (Role::Data | Role::Passing, Some(origin)) if !ways.contains(row.point.as_path()) => {
                    Role::View(origin)
                }
                (role, _) => {
                    originals.push(row);
                    role
                }
            };
            roles.push((row.point.clone(), role));
        }
        roles.sort_by(|a, b| a.0.cmp(&b.0));
        roles
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: &[u8] = b"21 1 8:1 / / rw - ext4 /dev/sda1 rw
30 21 0:40 / /mnt/a\\040b\\134 rw shared:5 master:1 - autofs systemd-1 rw
31 30 8:2 /sub /mnt/a\\040b\\134 rw - xfs /dev/sdb ro
nonsense
32 21 8:1 /usr /jail/usr rw - ext4 /dev/sda1 rw
33 21 0:4 / /jail/proc rw - proc proc rw
34 21 0:50 / /jail/old rw - fuse cairn:3f9c0a1b22d4e5f6 ro
35 21 8:1 /srv /srv rw - ext4 /dev/sda1 rw
36 21 8:3 / /home rw - ext4 /dev/sdc rw
37 21 8:3 / /jail/home rw - ext4 /dev/sdc rw
38 21 8:1 /home/beneath /jail/beneath rw - ext4 /dev/sda1 rw
39 21 0:60 / /home/hidden rw - tmpfs x rw
40 21 0:61 / /run rw - tmpfs x rw
41 21 0:62 / /box rw - overlay x rw,lowerdir=/a\\054b:/c,upperdir=/up,workdir=/work
";

    fn roles(named: &[&str]) -> Vec<String> {
        let roles = Table::parse(HOST).roles(&named.iter().map(PathBuf::from).collect::<Vec<_>>());
        roles.iter().map(|(point, role)| format!("{} {role:?}", point.display())).collect()
    }

    #[test]
    fn each_visible_mount_has_one_role() {
        let expected = [
            "/ Data",
            "/box Passing",
            "/home Data",
            "/jail/beneath Data",
            "/jail/home View(\"/home\")",
            "/jail/old Cairn",
            "/jail/proc Kernel",
            "/jail/usr View(\"/usr\")",
            "/mnt/a b\\ Data",
            "/run Passing",
            "/srv Data",
        ];
        assert_eq!(roles(&["/"]), expected);
    }

    #[test]
    fn a_mount_is_no_view_if_it_is_named_or_its_origin_is_not_saved() {
        assert!(roles(&["/jail"]).iter().all(|role| !role.contains("View")));
        assert_eq!(roles(&["/jail/usr", "/usr"]), ["/ Data", "/jail/usr Data"]);
    }

    #[test]
    fn a_share_from_a_server_called_cairn_and_an_automounter_hold_data() {
        for mount in
            ["fuse.sshfs cairn:/export", "fuse.rclone cairn:", "fuse cairn:/export", "autofs systemd-1"]
        {
            let table = Table::parse(format!("21 1 0:9 / /srv rw - {mount} rw").as_bytes());
            assert_eq!(table.rows()[0].role(), Role::Data, "{mount}");
        }
    }

    #[test]
    fn virtiofs_is_fuse_and_a_snapshot_that_zfs_has_mounted_may_go() {
        let table = Table::parse(b"21 1 0:9 / /srv rw - virtiofs tag rw\n22 1 0:10 / /tank/.zfs/snapshot/noon ro - zfs tank@noon ro");
        assert!(table.rows().iter().any(Row::is_fuse));
        assert_eq!(table.rows()[1].role(), Role::Passing);
    }

    #[test]
    fn a_folder_is_reached_through_each_mount_that_shows_it() {
        let paths_to = |path: &str| Table::parse(HOST).paths_to(path.as_ref());
        assert_eq!(paths_to("/jail/usr/bin"), ["/usr/bin", "/jail/usr/bin"].map(PathBuf::from));
        assert_eq!(paths_to("/jail/beneath"), [PathBuf::from("/jail/beneath")]);
    }

    #[test]
    fn options_are_read_with_their_escapes() {
        let table = Table::parse(HOST);
        assert_eq!(table.row(41).unwrap().layers(), [&b"/a,b"[..], b"/c", b"/up"]);
    }
}
