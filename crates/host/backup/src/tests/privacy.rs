//! Which files get private chunks.

use std::os::unix::fs::{PermissionsExt, symlink};

use cairn_restore::read::{FirstNames, Identity};
use rustix::fs::{XattrFlags, setxattr};

use super::*;
use crate::cut::sharing::PRIVATE_BYTES;

impl Host {
    /// A host whose source everyone may reach, whatever the umask.
    pub fn open_to_all() -> Self {
        let host = Self { source: tempfile::tempdir_in("/var/tmp").unwrap(), ..Self::new() };
        host.set_mode("", 0o755);
        host
    }

    pub fn set_mode(&self, name: &str, mode: u32) {
        fs::set_permissions(self.path(name), PermissionsExt::from_mode(mode)).unwrap();
    }

    pub fn write_public(&self, name: &str, len: u64) {
        self.write(name, noise(len, len as usize));
        self.set_mode(name, 0o644);
        Path::new(name).ancestors().skip(1).for_each(|folder| self.set_mode(folder.to_str().unwrap(), 0o755));
    }

    /// Gives everyone all rights but user 1234.
    fn shut_out_one_user(&self, name: &str) {
        let rules: [[u16; 4]; 5] =
            [[1, 7, 0, 0], [2, 0, 1234, 0], [4, 5, 0, 0], [0x10, 5, 0, 0], [0x20, 5, 0, 0]];
        let acl: Vec<u8> =
            [2, 0].iter().chain(rules.as_flattened()).flat_map(|word| word.to_le_bytes()).collect();
        setxattr(self.path(name), cairn_format::acl::ACCESS_ACL, &acl, XattrFlags::empty()).unwrap();
    }

    /// Whether another host can name none of the file's chunks. It fails if that host can name only some.
    fn is_private(&self, path: &Path) -> bool {
        let chunks =
            self.extents(self.entry(path).kind.extent().unwrap()).into_iter().filter_map(|part| part.chunk);
        let other = HostKeys { host: Key([9; 32]), ..KEYS };
        let hidden: Vec<_> = chunks.map(|chunk| !chunk.names(&other, &self.chunk(chunk).content)).collect();
        assert!(hidden.iter().all(|&is_hidden| is_hidden == hidden[0]), "{path:?}");
        hidden[0]
    }

    fn private_names(&self) -> Vec<String> {
        let files = self.saved().into_iter().filter(|(_, entry)| entry.kind.extent().is_some());
        let names = files.map(|(path, _)| path.to_string_lossy().into_owned());
        names.filter(|name| self.is_private(&self.path(name))).collect()
    }
}

#[test]
fn a_small_file_is_private_if_anyone_is_kept_from_it() {
    let mut host = Host::open_to_all();
    let private = ["acl", "acl-above/file", "closed/inner/file", "group-denied", "largest", "owner-only"];
    private.iter().chain(&["public", "searchable/file"]).for_each(|name| host.write_public(name, 5000));
    host.write_public("largest", PRIVATE_BYTES);
    host.write_public("too-large", PRIVATE_BYTES + 1);
    ["acl", "acl-above"].iter().for_each(|name| host.shut_out_one_user(name));
    ["largest", "owner-only", "too-large"].iter().for_each(|name| host.set_mode(name, 0o600));
    for (name, mode) in [("closed", 0o750), ("group-denied", 0o604), ("searchable", 0o711)] {
        host.set_mode(name, mode);
    }
    host.back_up();
    assert_eq!(host.private_names(), private);
    host.assert_saved();
    assert_eq!(host.back_up().read, [""; 0]);
}

#[test]
fn a_file_becomes_private_when_a_folder_above_it_is_closed_or_the_level_rises() {
    let mut host = Host::open_to_all();
    ["home/one-chunk", "other/public", "secret"].iter().for_each(|name| host.write_public(name, 300));
    host.write_public("home/inner/many-chunks", 50_000);
    host.set_mode("secret", 0o600);
    host.level = Level::FIRST;
    host.back_up();
    assert_eq!(host.private_names(), [""; 0]);

    host.level = Level::SECOND;
    assert_eq!(host.back_up().read, ["secret"]);
    host.set_mode("home", 0o700);
    assert_eq!(host.back_up().read, ["many-chunks", "one-chunk"]);
    assert_eq!(host.private_names(), ["home/inner/many-chunks", "home/one-chunk", "secret"]);
    assert_eq!(host.back_up().read, [""; 0]);
}

#[test]
fn folders_above_the_named_path_count_also_behind_a_symlink() {
    for named in ["home/user/www/file", "link/file"] {
        let mut host = Host::open_to_all();
        host.write_public("home/user/www/file", 5000);
        symlink("home/user/www", host.path("link")).unwrap();
        for (mode, is_private) in [(0o755, false), (0o700, true)] {
            host.set_mode("home", mode);
            host.back_up_only(&[named], Filter::default());
            assert_eq!(host.is_private(&host.path(named)), is_private, "{named}");
        }
    }
}

#[test]
fn a_commands_short_output_is_private() {
    for len in [20, PRIVATE_BYTES, PRIVATE_BYTES + 1] {
        let (mut host, path, output) = (Host::new(), Path::new("/dump.sql"), noise(1, len as usize));
        host.try_back_up(&Source::stream(path, Box::new(std::io::Cursor::new(output.clone()))).unwrap())
            .unwrap();
        assert_eq!(host.is_private(path), len <= PRIVATE_BYTES);
        assert_eq!(host.content(&host.entry(path)), output);
    }
}

#[test]
fn a_private_and_a_shared_name_of_one_file_are_restored_as_one() {
    let mut host = Host::open_to_all();
    ["closed/other", "open/file", "open/other"].iter().for_each(|name| host.write_public(name, 5000));
    host.write("open/other", noise(1, 5000));
    fs::hard_link(host.path("open/file"), host.path("closed/file")).unwrap();
    host.set_mode("closed", 0o700);
    host.back_up();
    assert_eq!(host.private_names(), ["closed/file", "closed/other"]);

    let [private, shared] = ["closed/file", "open/file"].map(|name| host.entry(&host.path(name)));
    let mut first_names = FirstNames::default();
    let mut earlier = |entry: &Entry| first_names.earlier(Identity::all_of(entry), || "first");
    assert_eq!([earlier(&private), earlier(&shared)], [None, Some("first")]);
    assert_eq!(earlier(&Entry { stamp: None, ..shared.clone() }), Some("first"));

    // Another file may have been given the inode, with the same length and mtime.
    let mut successor = Entry { kind: host.entry(&host.path("open/other")).kind, ..shared };
    successor.stamp.as_mut().unwrap().ctime.seconds += 1;
    assert_eq!(earlier(&successor), None);
}
