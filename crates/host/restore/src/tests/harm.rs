//! What a restore must leave alone, and what it must not pass over in silence.

use std::{
    fs::{self, Permissions},
    os::unix::fs::{MetadataExt, PermissionsExt, lchown, symlink},
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use fuser::{Errno, FileAttr, FileHandle, FileType, Filesystem, INodeNo, LockOwner, Request};
use rustix::process::geteuid;

use super::{Arc, FOLDER_MODE, Kernel, OsRuntime, Scope, Script, Scripted, files_in, restore};
use crate::durable::FileSystem;

fn mode_of(path: &Path) -> u16 {
    path.metadata().unwrap().mode() as u16 & 0o7777
}

fn site() -> Script {
    Script::default().enter("home").enter("user").enter("www").file("index", b"good").leave().leave().leave()
}

fn text(path: &Path) -> String {
    fs::read_to_string(path).unwrap()
}

fn make_folders(root: &Path, path: &str) {
    fs::create_dir_all(root.join(path)).unwrap();
    for folder in root.join(path).ancestors().take_while(|folder| folder.starts_with(root)) {
        fs::set_permissions(folder, Permissions::from_mode(0o700)).unwrap();
    }
}

#[tokio::test]
async fn only_the_folders_asked_for_and_new_ones_get_the_snapshots_attributes() {
    let target = tempfile::tempdir().unwrap();
    let at = |path| target.path().join(path);
    make_folders(target.path(), "home");
    let modes = || ["home", "home/user", "home/user/www"].map(|path| mode_of(&at(path)));
    assert_eq!(restore(&site(), target.path(), "/home/user/www").await, [""; 0]);
    assert_eq!(modes(), [0o700, FOLDER_MODE, FOLDER_MODE]);

    make_folders(target.path(), "home/user/www");
    assert_eq!(restore(&site(), target.path(), "/home/user/www").await, [""; 0]);
    assert_eq!(modes(), [0o700, 0o700, FOLDER_MODE]);
}

#[tokio::test]
async fn a_symlink_above_the_path_is_followed_within_the_target() {
    for link in ["data/homes", "/data/homes", "../../data/./homes/", "other"] {
        let target = tempfile::tempdir().unwrap();
        let at = |path| target.path().join(path);
        make_folders(target.path(), "data/homes");
        symlink(link, at("home")).unwrap();
        symlink("data/homes", at("other")).unwrap();
        assert_eq!(restore(&site(), target.path(), "/home/user/www/index").await, [""; 0]);
        assert!(at("home").is_symlink() && mode_of(&at("data/homes")) == 0o700, "{link}");
        assert_eq!(text(&at("data/homes/user/www/index")), "good");
    }
}

#[tokio::test]
async fn what_leads_nowhere_stays_and_is_named_once() {
    let outside = tempfile::tempdir().unwrap();
    for link in [None, Some(Path::new("unmounted/disk")), Some(Path::new("home")), Some(outside.path())] {
        let target = tempfile::tempdir().unwrap();
        let home = target.path().join("home");
        link.map_or_else(|| fs::write(&home, "a file"), |link| symlink(link, &home)).unwrap();
        let problems = restore(&site(), target.path(), "/home/user/www").await;
        assert!(problems.len() == 1 && problems[0].starts_with("/home: "), "{problems:?}");
        assert!(!home.symlink_metadata().unwrap().is_dir() && files_in(outside.path()).is_empty());
    }
}

#[tokio::test]
async fn a_symlink_that_a_user_can_have_planted_redirects_nothing() {
    if !geteuid().is_root() {
        eprintln!("skipped: only root can make another user's files");
        return;
    }
    // A user owns the link, or can have moved one of root's there.
    for (owned, mode) in [("home/user/www", 0o755), ("home/user", 0o755), ("home", 0o755), ("etc", 0o777)] {
        let target = tempfile::tempdir().unwrap();
        let at = |path| target.path().join(path);
        ["home/user", "etc"].iter().for_each(|path| make_folders(target.path(), path));
        symlink("/etc", at("home/user/www")).unwrap();
        lchown(at(owned), Some(1234), None).unwrap();
        fs::set_permissions(at("home/user"), Permissions::from_mode(mode)).unwrap();
        let problems = restore(&site(), target.path(), "/home/user/www/index").await;
        assert!(problems.len() == 1 && problems[0].contains("another user"), "{problems:?}");
        assert!(at("home/user/www").is_symlink() && files_in(target.path()).is_empty(), "{owned}");
    }
}

/// To the restore, one name given twice looks just like two that the target can't tell apart.
#[tokio::test]
async fn names_that_the_target_takes_for_one_do_not_overwrite_each_other() {
    let script = Script::default().file("notes", b"one").file("notes", b"two");
    let script = script.enter("x").file("a", b"three").leave().enter("x").file("a", b"four").leave();
    let target = tempfile::tempdir().unwrap();
    for round in 1..=2 {
        let mut problems = restore(&script, target.path(), "/").await;
        problems.sort();
        assert!(problems.len() == 2 && problems[0].contains("saved as notes.twin-"), "{problems:?}");
        assert!(problems[1].starts_with("/x: nothing in this folder"), "{problems:?}");
        let files = files_in(target.path());
        assert_eq!(
            files.iter().map(|file| text(file)).collect::<Vec<_>>(),
            ["one", "two", "three"],
            "{round}"
        );
        fs::remove_file(&files[1]).unwrap();
    }
}

#[tokio::test]
async fn names_that_differ_in_case_each_replace_their_own() {
    let target = tempfile::tempdir().unwrap();
    fs::write(target.path().join("notes"), "old").unwrap();
    let script = Script::default().file("NOTES", b"one").enter("Notes").leave().file("notes", b"two");
    for _ in 0..2 {
        assert_eq!(restore(&script, target.path(), "/").await, [""; 0]);
        assert_eq!(files_in(target.path()).iter().map(|file| text(file)).collect::<Vec<_>>(), ["one", "two"]);
    }
}

#[tokio::test]
async fn the_drafts_of_a_killed_restore_go_and_those_of_a_running_one_stay() {
    let target = tempfile::tempdir().unwrap();
    // No process has an id above 2^22.
    let [dead, alive] =
        [(1 << 22) + 1, 1].map(|pid| target.path().join(format!(".cairn-draft-{pid}-{:016x}", 7)));
    [&dead, &alive].iter().for_each(|draft| fs::write(draft, "half").unwrap());
    assert_eq!(restore(&Script::default(), target.path(), "/").await, [""; 0]);
    assert_eq!(files_in(target.path()), [alive]);
}

#[tokio::test]
async fn deep_folders_are_reached_from_their_neighbours() {
    let mut script = Script::default();
    for level in 0..100 {
        script = script.enter("a").file("in", format!("a{level}").as_bytes()).leave().enter("b");
    }
    for level in (0..100).rev() {
        script = script.leave().file("c", format!("c{level}").as_bytes());
    }
    let target = tempfile::tempdir().unwrap();
    assert_eq!(restore(&script, target.path(), "/").await, [""; 0]);
    for level in 0..100 {
        let folder = target.path().join("b/".repeat(level));
        assert_eq!(
            (text(&folder.join("a/in")), text(&folder.join("c"))),
            (format!("a{level}"), format!("c{level}"))
        );
        assert_eq!(mode_of(&folder.join("b")), FOLDER_MODE);
    }
}

/// Like a full NFS server, it takes every write and refuses them when the file is closed.
struct FullAtClose;

impl Filesystem for FullAtClose {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: fuser::ReplyAttr) {
        let (kind, time) = (FileType::RegularFile, UNIX_EPOCH);
        #[rustfmt::skip]
        let attributes = FileAttr {
            ino, kind, size: 0, blocks: 0, atime: time, mtime: time, ctime: time, crtime: time,
            perm: 0o666, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 512, flags: 0,
        };
        reply.attr(&Duration::ZERO, &attributes);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: fuser::ReplyEmpty) {
        reply.error(Errno::ENOSPC);
    }
}

#[test]
fn an_error_that_only_closing_shows_is_not_lost() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let Ok(_mounted) = fuser::spawn_mount(FullAtClose, file.path(), &fuser::Config::default()) else {
        eprintln!("skipped: this machine has no FUSE");
        return;
    };
    let opened = fs::File::options().write(true).open(file.path()).unwrap();
    let file_system = FileSystem::new(std::os::fd::AsFd::as_fd(&opened), None);
    assert_eq!(file_system.close(opened, true).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
}

#[tokio::test]
async fn an_old_file_that_changes_after_it_was_compared_lends_no_wrong_bytes() {
    let content = Vec::from_iter((0..600_000u32).map(|at| (at % 251) as u8));
    let (target, script) =
        (tempfile::tempdir().unwrap(), Script::default().file("a", b"first").file("b", &content));
    let old = target.path().join("b");
    fs::write(&old, &content).unwrap();
    let mut source = Scripted::new(OsRuntime::current(), script.into());
    // The chunk of `a` is opened after the comparison, and before `b` is written.
    source.before_open = Box::new(move || fs::write(&old, vec![1; 600_000]).unwrap());
    let problems = source.restore(target.path(), Scope::new(&[], &[]), Arc::new(Kernel)).await.unwrap();
    assert!(problems.is_empty() && fs::read(target.path().join("b")).unwrap() == content);
}

#[test]
fn a_file_that_is_saved_after_the_last_look_is_not_overwritten() {
    use crate::{folder::Folder, place::Place, target::Target};

    for saves in 0..3 {
        let scene = tempfile::tempdir().unwrap();
        let page = scene.path().join("page");
        super::write_apart(&page, "old");
        let root = Folder::enter_root(&Target::open(scene.path(), 0, None).unwrap(), &Place::root()).unwrap();
        let (mut file, draft) = root.create(rustix::fs::Mode::RWXU, 0).unwrap();
        std::io::Write::write_all(&mut file, b"restored").unwrap();
        let looks = std::cell::Cell::new(0);
        let keeps = |found: &cairn_source::inspect::Status| {
            let look = looks.replace(looks.get() + 1);
            if look < saves {
                super::write_apart(&page, &format!("fresh {look}"));
            }
            found.size != 3
        };
        let published = draft.publish(&root, b"page", Some(&keeps)).ok();
        let left = Vec::from_iter(files_in(scene.path()).iter().map(|path| text(path)));
        let expected: [(_, &[&str]); 3] =
            [(Some(true), &["restored"]), (Some(false), &["fresh 0"]), (None, &["fresh 0", "fresh 1"])];
        assert!(published == expected[saves].0 && left == expected[saves].1, "{published:?}, {left:?}");
    }
}

#[tokio::test]
async fn a_further_name_is_not_linked_to_a_file_that_took_the_first_name_meanwhile() {
    let script = Script::default().name_of("ann", b"saved", Some(1)).file("max", b"between");
    let (target, script) = (tempfile::tempdir().unwrap(), script.name_of("zoe", b"saved", Some(1)));
    let at = |name| target.path().join(name);
    assert_eq!(restore(&script, target.path(), "/").await, [""; 0]);
    ["max", "zoe"].into_iter().for_each(|name| fs::remove_file(at(name)).unwrap());
    let (mut source, ann) = (Scripted::new(OsRuntime::current(), script.into()), at("ann"));
    // The chunk of `max` is opened after `ann` was found right, and before `zoe` is linked.
    source.before_open =
        Box::new(move || fs::remove_file(&ann).and_then(|()| fs::write(&ann, "ann's")).unwrap());
    let problems = source.restore(target.path(), Scope::new(&[], &[]), Arc::new(Kernel)).await.unwrap();
    assert_eq!((problems.len(), &*text(&at("ann")), &*text(&at("zoe"))), (0, "ann's", "saved"));
}

#[test]
fn a_file_that_is_made_after_its_folder_was_listed_is_judged_like_an_old_one() {
    use crate::{folder::Folder, place::Place, target::Target};

    let scene = tempfile::tempdir().unwrap();
    let root = Folder::enter_root(&Target::open(scene.path(), 0, None).unwrap(), &Place::root()).unwrap();
    let (page, (_, draft)) = (scene.path().join("page"), root.create(rustix::fs::Mode::RWXU, 0).unwrap());
    fs::write(&page, "fresh").unwrap();
    assert!(!draft.publish(&root, b"page", Some(&|_| true)).unwrap());
    assert_eq!((text(&page), files_in(scene.path())), ("fresh".into(), vec![page]));
}

/// Its syncs of all interrupt the restore, and last until their sender is dropped.
struct Busy(Arc<super::Progress>, parking_lot::Mutex<std::sync::mpsc::Receiver<()>>);

impl super::Syncs for Busy {
    fn sync_one(&self, _: std::os::fd::BorrowedFd) -> std::io::Result<()> {
        Ok(())
    }

    fn sync_all(&self, _: std::os::fd::BorrowedFd) -> std::io::Result<()> {
        self.0.interrupt();
        let _ = self.1.lock().recv();
        Ok(())
    }
}

#[tokio::test]
async fn an_interrupt_removes_the_drafts_without_waiting_for_their_sync() {
    let script = (0..100).fold(Script::default(), |script, number| script.file(&number.to_string(), b"text"));
    let (target, source) = (tempfile::tempdir().unwrap(), Scripted::new(OsRuntime::current(), script.into()));
    let (_busy, until_idle) = std::sync::mpsc::channel();
    let syncs = Arc::new(Busy(source.progress.clone(), until_idle.into()));
    let restoring = source.restore(target.path(), Scope::new(&[], &[]), syncs);
    let ended =
        tokio::time::timeout(Duration::from_secs(60), restoring).await.expect("it waits for the sync");
    assert!(ended.is_err() && files_in(target.path()).is_empty());
}

#[tokio::test]
async fn a_file_from_nfs_4_that_loses_its_acl_is_no_more_open_and_one_without_real_rules_is_no_failure() {
    let target = tempfile::tempdir().unwrap();
    for (who, problems, mode) in [(b"700000", 1, 0o600), (b"GROUP@", 0, 0o640)] {
        // Its one rule lets `who` read.
        let value = [[1u32, 0, 0, 1, 6].map(u32::to_be_bytes).as_flattened(), who, b"\0\0"].concat();
        let mut script = Script::default().file("pay", b"secret");
        let entry = script.entries[0].as_mut().unwrap();
        (entry.permissions, entry.xattrs) =
            (0o640, vec![cairn_format::tree::Xattr { name: b"system.nfs4_acl".into(), value }]);
        assert_eq!(restore(&script, target.path(), "/").await.len(), problems);
        assert_eq!(mode_of(&target.path().join("pay")), mode);
    }
}

#[tokio::test]
async fn a_write_that_lands_after_the_guard_has_answered_is_kept() {
    use super::{Notice, Overwrite, Place, Planner, Pool, Target, Tools};

    let (scene, script) = (tempfile::tempdir().unwrap(), Script::default().file("page", b"restored"));
    let page = scene.path().join("page");
    fs::write(&page, "old").unwrap();
    let target = Target::open(scene.path(), 0, None).unwrap();
    let mut tools = Tools::new(target, Arc::default(), Overwrite::IfChanged, false);
    tools.guard = Some(Arc::new(move |_| Ok(fs::write(&page, "fresh")?)));
    let (root, steps, mut problems) = (Place::root(), script.steps(&script.entries), 0);
    let pool =
        Pool::new(Scripted::new(OsRuntime::current(), script.into()), tools.into(), &root, None).unwrap();
    let count = |notice| problems += usize::from(matches!(notice, Notice::Problem(_)));
    pool.run(Planner::new(root, None, Scope::new(&[], &[])), steps, count).await.unwrap();
    let left = Vec::from_iter(files_in(scene.path()).iter().map(|path| text(path)));
    assert!(left == ["fresh"] && problems == 1, "{left:?}");
}

/// A folder in which names can't be swapped. Where this gives none, it has run the `test` again with one.
fn share_for(test: &str) -> Option<std::path::PathBuf> {
    use std::process::Command;

    const SHARE: &str = "CAIRN_TEST_SHARE";
    if let Some(share) = std::env::var_os(SHARE) {
        return Some(share.into());
    }
    if !geteuid().is_root()
        || Command::new("bindfs").arg("-V").output().is_err()
        || !Path::new("/dev/fuse").exists()
    {
        eprintln!("skipped: it takes root, FUSE and bindfs");
        return None;
    }
    // The mount gets a namespace of its own, so that no other test's keeps it alive.
    let (scene, script) =
        (tempfile::tempdir().unwrap(), r#"bindfs "$0" "$0"; trap 'umount -l "$0"' EXIT; "$@""#);
    let mut inside = Command::new("unshare");
    inside.args(["-m", "sh", "-ec", script]).arg(scene.path()).arg(std::env::current_exe().unwrap());
    assert!(inside.arg(test).env(SHARE, scene.path()).status().unwrap().success());
    None
}

/// The save races with the restore's calls, and must last wherever it falls among them.
#[test]
fn a_file_that_is_renamed_into_place_at_any_moment_is_kept_on_a_share() {
    use crate::{folder::Folder, place::Place, target::Target};

    let Some(share) = share_for("at_any_moment_is_kept_on_a_share") else { return };
    let (page, next) = (share.join("page"), share.join("next"));
    for round in 0..200 {
        fs::write(&next, "fresh").unwrap();
        (round % 2 == 0).then(|| fs::write(&page, "old").unwrap());
        let root = Folder::enter_root(&Target::open(&share, 0, None).unwrap(), &Place::root()).unwrap();
        let draft = root.create(rustix::fs::Mode::RWXU, 0).unwrap().1;
        std::thread::scope(|scope| {
            scope.spawn(|| {
                (0..round / 2 % 20).for_each(|_| _ = rustix::fs::statvfs(&share));
                fs::rename(&next, &page).unwrap();
            });
            let _ = draft.publish(&root, b"page", Some(&|found| found.size == 5));
        });
        let left = files_in(&share);
        assert!(left.contains(&page) && left.iter().any(|path| text(path) == "fresh"), "{round}: {left:?}");
        left.iter().for_each(|path| fs::remove_file(path).unwrap());
    }
}

#[test]
fn a_file_that_is_written_after_the_last_look_is_kept_where_names_cannot_be_swapped() {
    use crate::{folder::Folder, place::Place, target::Target};

    let Some(share) = share_for("is_kept_where_names_cannot_be_swapped") else { return };
    let page = share.join("page");
    fs::write(&page, "old").unwrap();
    let root = Folder::enter_root(&Target::open(&share, 0, None).unwrap(), &Place::root()).unwrap();
    let (draft, is_saved) = (root.create(rustix::fs::Mode::RWXU, 0).unwrap().1, std::cell::Cell::new(false));
    let keeps = |found: &cairn_source::inspect::Status| {
        if !is_saved.replace(true) {
            fs::write(&page, "fresh").unwrap();
        }
        found.size != 3
    };
    assert_ne!(draft.publish(&root, b"page", Some(&keeps)).ok(), Some(true));
    assert!(files_in(&share).iter().any(|path| text(path) == "fresh"));
}
