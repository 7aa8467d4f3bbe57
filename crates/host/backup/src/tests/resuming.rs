//! A backup that was stopped carries on, and never takes over what has changed or gone since.

use std::os::unix::fs::FileExt;

use super::{rig::Rig, *};

const SMALL_FILES: u64 = 600;
const LARGE_BYTES: u64 = 24 << 20;

fn log_of(host: &Host) -> PathBuf {
    Progress::new(host.cache.path(), SourceId(1), &KEYS).path().into()
}

/// Makes a backup that fails once the store has taken `room` chunks, or else just before its commit.
pub fn stop_after(host: &mut Host, room: u64) {
    let progress = Arc::new(Progress::new(host.cache.path(), SourceId(1), &KEYS));
    (host.store.progress, host.store.room) = (Some(progress.clone()), Some(room));
    let (parent, uptime) = (host.parent, host.uptime.clone());
    host.try_back_up(&Source::files(&[host.path("")], Filter::default()).unwrap()).ok();
    (host.parent, host.uptime, host.store.room) = (parent, uptime, None);
    host.store.offered.store(0, Relaxed);
    progress.save();
}

fn edit(host: &Host, name: &str, offset: u64, byte: u8) {
    let file = fs::File::options().write(true).open(host.path(name)).unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[byte; 9], offset).and_then(|()| file.set_modified(modified)).unwrap();
}

fn mixed_host() -> Host {
    let host = Host::new();
    (0..SMALL_FILES).for_each(|number| host.write(&format!("{}/{number}", number % 5), noise(number, 3000)));
    host.write("large", noise(1000, 3 << 20));
    host
}

#[test]
fn one_huge_file_is_saved_over_several_windows() {
    let mut host = Host::new();
    host.write("large", noise(1, LARGE_BYTES as usize));
    // It has some 24,000 chunks, so no window could get further than a third by itself.
    (0..3).for_each(|_| stop_after(&mut host, 7000));
    let bytes_read = host.back_up().bytes_read;
    assert!(bytes_read < LARGE_BYTES * 2 / 3, "{bytes_read}");
    host.assert_saved();
    assert!(host.back_up().read.is_empty());
}

#[test]
fn only_what_has_changed_since_the_stop_is_read() {
    let mut host = mixed_host();
    stop_after(&mut host, u64::MAX);
    edit(&host, "2/7", 5, 1);
    assert_eq!(host.back_up().bytes_read, 3000);
    host.assert_saved();
    // Most chunks of this version are the parent's, and have no receipts.
    fs::remove_file(log_of(&host)).unwrap();
    edit(&host, "large", 1 << 20, 1);
    stop_after(&mut host, u64::MAX);
    assert_eq!(host.back_up().bytes_read, 0);
    host.assert_saved();
}

#[test]
fn trees_that_never_left_the_host_are_stored_from_its_cache() {
    let mut host = mixed_host();
    stop_after(&mut host, u64::MAX);
    host.store.chunks.lock().retain(|_, chunk| chunk.reference.kind == ChunkKind::Data);
    assert_eq!(host.back_up().bytes_read, 0);
    host.assert_saved();
}

#[test]
fn a_copy_in_another_pack_is_not_taken_on_trust() {
    let mut host = mixed_host();
    stop_after(&mut host, u64::MAX);
    host.store.pack += 1;
    assert_eq!(host.back_up().bytes_read, SMALL_FILES * 3000 + (3 << 20));
}

#[test]
fn the_log_is_erased_with_the_cache() {
    let mut host = mixed_host();
    stop_after(&mut host, u64::MAX);
    assert!(log_of(&host).exists());
    cache::erase(host.cache.path()).unwrap();
    assert!(!log_of(&host).exists());
}

#[test]
fn nothing_is_taken_over_from_another_mount_or_from_memory() {
    let mut host = Host { source: tempfile::tempdir_in("/dev/shm").unwrap(), ..Host::new() };
    host.write("file", noise(1, 5000));
    stop_after(&mut host, u64::MAX);
    assert!(host.back_up().bytes_read >= 5000);
    let Some(mut rig) = Rig::with("mkfs.ext4") else { return };
    rig.run("mkfs.ext4 image 16M; mount image $M");
    rig.host.write("file", noise(1, 5000));
    stop_after(&mut rig.host, u64::MAX);
    rig.run("unmount; mount image $M; warm");
    assert_eq!(rig.host.back_up().bytes_read, 5000);
}

#[test]
fn a_file_that_was_closed_since_the_stop_gets_private_chunks() {
    use std::os::unix::fs::PermissionsExt;

    let mut host = Host::new();
    host.write("home/secret", noise(1, 400));
    let set_mode = |host: &Host, name, mode| {
        fs::set_permissions(host.path(name), fs::Permissions::from_mode(mode)).unwrap()
    };
    set_mode(&host, "", 0o755);
    stop_after(&mut host, u64::MAX);
    set_mode(&host, "home", 0o700);
    host.back_up();
    assert!(host.entry(&host.path("home/secret")).chunk().unwrap().is_private());
}

#[test]
fn stops_edits_lost_chunks_and_damage_to_the_log_never_spoil_a_snapshot() {
    for seed in 0..8 {
        let (mut host, mut dice) = (mixed_host(), fastrand::Rng::with_seed(seed));
        for _ in 0..12 {
            let small = dice.u64(..SMALL_FILES);
            match dice.u8(..6) {
                0 => edit(&host, "large", dice.u64(..3 << 20), dice.u8(..)),
                1 => edit(&host, &format!("{}/{small}", small % 5), 0, dice.u8(..)),
                2 => {
                    host.store.chunks.lock().retain(|id, _| id.prefix() % 997 != small);
                    host.parent.iter_mut().for_each(|parent| parent.is_whole = false);
                }
                3 => {
                    let Ok(mut log) = fs::read(log_of(&host)) else { continue };
                    let at = dice.usize(..=log.len());
                    log.get_mut(at).into_iter().for_each(|byte| *byte ^= 1);
                    fs::write(log_of(&host), if dice.bool() { &log[..at] } else { &log }).unwrap();
                }
                4 => {
                    host.back_up();
                    host.assert_saved();
                }
                _ => {}
            }
            stop_after(&mut host, dice.u64(..8000));
        }
        host.back_up();
        host.assert_saved();
    }
}
