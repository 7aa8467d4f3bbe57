//! Which files get private chunks.

use std::{
    io::Cursor,
    os::unix::fs::{PermissionsExt, symlink},
};

use cairn_content::cut::sharing::PRIVATE_BYTES;
use rustix::fs::{XattrFlags, setxattr};

use super::*;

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
        let parts = self.extents(self.entry(path).kind.extent().unwrap());
        let chunks = parts.iter().flat_map(Region::chunks);
        let other = HostKeys { host: Key([9; 32]), ..KEYS };
        let hidden: Vec<_> = chunks.map(|chunk| !chunk.names(&other, &self.chunk(chunk).content)).collect();
        assert!(hidden.iter().all(|&is_hidden| is_hidden == hidden[0]), "{path:?}");
        hidden[0]
    }

    /// The content of every data chunk that the newest snapshot keeps in the store, and that any host can name.
    fn shared_contents(&self) -> Vec<Vec<u8>> {
        let (mut ahead, mut shared) = (vec![self.parent.unwrap().root], Vec::new());
        while let Some(chunk) = ahead.pop().map(|reference| self.chunk(reference)) {
            if ChunkRef::of_data(&KEYS, &chunk.content) == chunk.reference {
                shared.push(chunk.content.to_vec());
            }
            ahead.extend(chunk.children);
        }
        shared
    }

    fn shares_short_chunks(&self) -> bool {
        let is_short = |content: &Vec<u8>| content.iter().filter(|&&byte| byte != 0).count() < 480;
        self.shared_contents().iter().any(is_short)
    }

    fn cache_shows(&self, text: &[u8]) -> bool {
        let files =
            fs::read_dir(self.cache.path()).unwrap().filter_map(|it| fs::read(it.unwrap().path()).ok());
        files.into_iter().any(|bytes| bytes.windows(text.len()).any(|window| window == text))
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
    ["acl", "acl-above"].iter().for_each(|name| host.shut_out_one_user(name));
    ["largest", "owner-only"].iter().for_each(|name| host.set_mode(name, 0o600));
    for (name, mode) in [("closed", 0o750), ("group-denied", 0o604), ("searchable", 0o711)] {
        host.set_mode(name, mode);
    }
    host.back_up();
    assert_eq!(host.private_names(), private);
    host.assert_saved();
    assert_eq!(host.back_up().read, [""; 0]);
}

#[test]
fn a_file_becomes_private_when_a_folder_above_it_is_closed() {
    let mut host = Host::open_to_all();
    ["home/one-chunk", "other/public", "secret"].iter().for_each(|name| host.write_public(name, 300));
    host.write_public("home/inner/many-chunks", 50_000);
    host.set_mode("secret", 0o600);
    host.back_up();
    assert_eq!(host.private_names(), ["secret"]);

    host.set_mode("home", 0o700);
    assert_eq!(host.back_up().read, ["many-chunks", "one-chunk"]);
    assert_eq!(host.private_names(), ["home/inner/many-chunks", "home/one-chunk", "secret"]);
    assert_eq!(host.back_up().read, [""; 0]);
}

#[test]
fn closed_homes_share_nothing_however_many_owners_have_it() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can make other users' files");
    }
    let mut host = Host::open_to_all();
    let homes = [("ann", 2001), ("bob", 2002), ("eve", 2003), ("eve2", 2003)];
    for (number, (home, owner)) in (0..).zip(homes) {
        // Each is a name, a length, a seed and a mode.
        let files = [
            ("app", 50_000, 0, 0o644),
            ("closed", 3000, 0, 0o640),
            ("own", 4000, number, 0o644),
            ("pair", 5000, number.min(1), 0o644),
        ];
        for (name, len, seed, mode) in files {
            let name = format!("{home}/www/{name}");
            host.write(&name, noise(len + seed, len as usize));
            host.set_mode(&name, mode);
            std::os::unix::fs::chown(host.path(&name), Some(owner), None).unwrap();
        }
        host.set_mode(home, 0o750);
    }
    host.back_up();
    let private =
        homes.map(|(home, _)| ["app", "closed", "own", "pair"].map(|name| format!("{home}/www/{name}")));
    assert_eq!(host.private_names(), private.as_flattened());
    assert_eq!(host.content(&host.entry(&host.path("ann/www/app"))), noise(50_000, 50_000));
    assert_eq!(host.back_up().read, [""; 0]);

    host.set_mode("ann/www/app", 0o600);
    host.write("bob/www/app", noise(1, 50_000));
    host.back_up();
    assert!(["ann", "bob"].iter().all(|home| host.is_private(&host.path(&format!("{home}/www/app")))));
}

#[test]
fn closed_folders_are_shared_on_request_and_no_longer() {
    let mut host = Host::open_to_all();
    (300..340).for_each(|len| host.write_public(&format!("home/www/{len}"), len));
    host.write_public("home/secret", 5000);
    host.set_mode("home/secret", 0o640);
    host.set_mode("home", 0o750);
    for (shares, read) in [(false, 41), (true, 41), (true, 0), (false, 41), (false, 0)] {
        host.trust = Some(Trust::new(Vec::new(), &host.uptime).sharing_closed_folders(shares));
        assert_eq!(host.back_up().read.len(), read);
        assert_eq!(host.shared_contents().len(), if shares { 40 } else { 0 });
        assert!(host.is_private(&host.path("home/secret")));
        host.assert_saved();
    }
}

#[test]
fn a_small_file_on_a_share_is_private_unless_the_host_shares_closed_folders() {
    let (mut host, served) = (Host::open_to_all(), Host::open_to_all());
    served.write_public("inner/file", 5000);
    served.write_public("top", 6000);
    ["bound", "local", "share/beneath"].iter().for_each(|name| host.write_public(name, 7000));
    let server = share::Server::of(served.source.path(), Duration::ZERO);
    let Some(_share) = server.mount(&host.path("share")) else { return };
    rustix::mount::mount_bind(host.path("share/top"), host.path("bound")).unwrap();
    let private_names = [false, true].map(|shares| {
        host.trust = Some(Trust::new(Vec::new(), &host.uptime).sharing_closed_folders(shares));
        assert!(host.back_up().flaws.is_empty());
        host.private_names()
    });
    rustix::mount::unmount(host.path("bound"), rustix::mount::UnmountFlags::DETACH).unwrap();
    assert_eq!(private_names, [&["bound", "share/inner/file", "share/top"][..], &[]]);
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
fn a_named_symlink_shares_nothing_of_a_file_in_a_closed_folder() {
    let mut host = Host::open_to_all();
    host.write_public("closed/file", 5000);
    host.write_public("plain", 6000);
    symlink("closed/file", host.path("link")).unwrap();
    host.set_mode("closed", 0o700);
    for read in [2, 0] {
        assert_eq!(host.back_up_only(&["link", "plain"], Filter::default()).read.len(), read);
    }
    assert_eq!(host.private_names(), ["link"]);
}

#[test]
fn a_stream_is_private_at_any_size_and_so_are_its_patches() {
    for len in [20, 600 << 10] {
        let (mut host, path, mut output) = (Host::new(), Path::new("/dump.sql"), noise(1, len));
        for night in 0..3 {
            output.iter_mut().skip(night).step_by(701).for_each(|byte| *byte ^= 1);
            host.try_back_up(&Source::stream(path, Box::new(Cursor::new(output.clone()))).unwrap()).unwrap();
            assert!(host.shared_contents().is_empty());
            assert_eq!(host.content(&host.entry(path)), output);
        }
        let regions = host.extents(host.entry(path).kind.extent().unwrap());
        assert_eq!(regions.iter().any(|region| region.patch.is_some()), len > 20);
    }
}

#[test]
fn a_large_closed_file_shares_its_long_chunks_and_nothing_that_can_be_guessed() {
    let mut host = Host::open_to_all();
    let mut table =
        [noise(1, 300 << 10), vec![0; 9000], b"hunter2".into(), vec![0; 9000], noise(2, 9000)].concat();
    for night in 0..8 {
        table.iter_mut().take(100 << 10).skip(night).step_by(701).for_each(|byte| *byte ^= 1);
        table.extend(noise(night as u64, 300));
        host.write("table", &table);
        host.set_mode("table", 0o600);
        host.back_up();
        assert!(!host.shares_short_chunks(), "night {night}");
        assert!(host.shared_contents().concat().len() > 290 << 10);
    }
    host.assert_saved();
    let regions = host.extents(host.entry(&host.path("table")).kind.extent().unwrap());
    assert!(regions.iter().any(|region| region.patch.is_some()));
    assert!(regions.iter().all(|region| region.patch.is_none() || region.chunk.unwrap().is_private()));
}

#[test]
fn a_large_file_gives_up_its_short_shared_chunks_when_its_folder_is_closed_or_moved() {
    for is_moved in [false, true] {
        let mut host = Host::open_to_all();
        host.write_public("closed/other", 10);
        host.set_mode("closed", 0o700);
        // Its second section is one short chunk.
        host.write_public("home/inner/log", (512 << 10) + 30);
        host.back_up();
        assert!(host.shares_short_chunks());
        match is_moved {
            true => fs::rename(host.path("home"), host.path("closed/home")).unwrap(),
            false => host.set_mode("home", 0o700),
        }
        assert_eq!(host.back_up().read, ["log"]);
        assert!(!host.shares_short_chunks());
        host.days.today += 7;
        assert_eq!(host.back_up().read, [""; 0]);
    }
}

#[test]
fn no_listing_keeps_the_shared_copy_of_a_file_that_was_closed() {
    let closings: [fn(&Host); 2] = [
        |host| host.set_mode("etc/320", 0o600),
        |host| fs::rename(host.path("etc/320"), host.path("closed/320")).unwrap(),
    ];
    for close in closings {
        let mut host = Host::open_to_all();
        (300..340).for_each(|len| host.write_public(&format!("etc/{len}"), len));
        host.write_public("closed/other", 10);
        host.set_mode("closed", 0o700);
        host.back_up();
        assert!(host.shared_contents().contains(&noise(320, 320)));
        close(&host);
        host.back_up();
        assert!(!host.shared_contents().contains(&noise(320, 320)));
    }
}

#[test]
fn a_deleted_secret_leaves_the_cache_within_four_weeks_or_when_it_is_erased() {
    for is_forced in [false, true] {
        let mut host = Host::new();
        host.write("pgpass", "correct-horse");
        host.back_up();
        fs::remove_file(host.path("pgpass")).unwrap();
        host.back_up();
        assert!(host.cache_shows(b"correct-horse"));
        match is_forced {
            true => cache::erase(host.cache.path()).unwrap(),
            false => host.days.today += 28,
        }
        host.back_up();
        assert!(!host.cache_shows(b"correct-horse"));
    }
}

#[test]
fn a_folder_that_takes_the_place_of_a_closed_one_becomes_private() {
    let mut host = Host::open_to_all();
    ["home/site/old", "staging/config"].iter().for_each(|name| host.write_public(name, 5000));
    host.set_mode("home", 0o700);
    host.back_up();
    fs::rename(host.path("home/site"), host.path("home/site.old")).unwrap();
    fs::rename(host.path("staging"), host.path("home/site")).unwrap();
    host.back_up();
    assert!(host.shared_contents().is_empty());
}

#[test]
fn a_file_that_comes_as_a_descriptor_is_private_at_any_size() {
    let mut host = Host::open_to_all();
    host.write_public("dump", 600 << 10);
    let file = fs::File::open(host.path("dump")).unwrap();
    let path = PathBuf::from(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file)));
    host.try_back_up(&Source::files(std::slice::from_ref(&path), Filter::default()).unwrap()).unwrap();
    assert!(host.is_private(&path));
}

#[test]
fn a_new_account_rests_on_nothing_of_its_neighbours() {
    let mut host = Host::new();
    let mut table = noise(1, 600 << 10);
    for account in ["c1001", "c1002"] {
        table.iter_mut().step_by(701).for_each(|byte| *byte ^= 1);
        host.write(&format!("{account}/table"), &table);
        host.back_up();
    }
    let regions = host.extents(host.entry(&host.path("c1002/table")).kind.extent().unwrap());
    assert!(regions.iter().all(|region| region.patch.is_none()));
}

#[test]
fn another_users_symlink_or_label_is_not_believed_and_an_exact_path_is_not_followed() {
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root can make other users' files");
    }
    let mut host = Host::new();
    ["bob/secret", "shared/staging/work", "shared/label"].iter().for_each(|name| host.write(name, "CDSK"));
    ["planted", "listed", "shared/planted"]
        .iter()
        .for_each(|name| symlink(host.path("bob"), host.path(name)).unwrap());
    for name in ["planted", "shared/planted", "shared/label"] {
        std::os::unix::fs::lchown(host.path(name), Some(2001), None).unwrap();
    }
    let filter = Filter { exact: [host.path("listed")].into(), ..Filter::default() };
    let flaws = host.back_up_only(&["listed", "planted", "shared", "shared/planted"], filter).flaws;
    assert!(flaws.len() == 1 && flaws[0].contains("another user"), "{flaws:?}");
    let saved =
        ["listed", "shared", "shared/label", "shared/planted", "shared/staging", "shared/staging/work"];
    assert_eq!(host.saved_names(), saved);
}
