//! Files are encrypted, in one backup or over several, and others change in ways that only look like it.

use super::*;

const HOUR_MS: u64 = DAY_MS / 24;

struct Server {
    host: Host,
    job: Job,
    dice: fastrand::Rng,
}

impl Server {
    /// It has two homes of 40 pages each, which were written a month ago, and it has made one backup.
    fn new() -> (Self, SnapshotId) {
        let mut server = Self {
            host: Host::at(Level::NEWEST),
            job: named(job("/home")),
            dice: fastrand::Rng::with_seed(1),
        };
        ["ann", "bob"]
            .into_iter()
            .for_each(|home| (0..40).for_each(|number| server.write_text(&page(home, number))));
        server.host.now.0 += 30 * DAY_MS;
        let first = server.after(0).id;
        (server, first)
    }

    fn write(&mut self, path: &str, content: Vec<u8>) {
        self.host.contents.insert(path.into(), (Timestamp(self.host.now.0 + 1), content));
    }

    fn write_text(&mut self, path: &str) {
        self.write(path, format!("<?php echo 'this is {path}, as it was at {}'; ?>", self.host.now.0).into());
    }

    /// It is longer than a text, since a path that shrinks keeps its peak too.
    fn write_random(&mut self, path: &str, start: &[u8]) {
        let content = start.iter().copied().chain((0..96).map(|_| self.dice.u8(..))).collect();
        self.write(path, content);
    }

    fn encrypt(&mut self, home: &str, numbers: std::ops::Range<u32>, suffix: &str) {
        for path in numbers.map(|number| page(home, number)) {
            self.host.contents.remove(Path::new(&path));
            self.write_random(&(path + suffix), b"");
        }
    }

    /// Backs up so many hours later, and expires all that it may.
    fn after(&mut self, hours: u64) -> Saved {
        let saved = self.back_up(hours);
        self.host.left_by_keep_last();
        saved
    }

    fn back_up(&mut self, hours: u64) -> Saved {
        self.host.now.0 += hours * HOUR_MS + 2;
        let files =
            self.host.contents.iter().map(|(path, (_, content))| (path.clone(), content.len() as u64));
        self.host.back_up(&self.job, &Found { files: files.collect(), ..Found::default() })
    }

    fn before_loss(&self, has_key: bool, paths: &[Vec<u8>]) -> Option<SnapshotId> {
        let open = |it: &Snapshot| it.record.open_all(&KEYS).ok().filter(|_| has_key)?.1;
        before_loss(&Vec::from_iter(self.host.listed.iter().map(|(it, _)| it)), open, paths).map(|it| it.id)
    }
}

fn page(home: &str, number: u32) -> String {
    format!("/home/{home}/site/{}/{number}.php", number % 3)
}

fn lost(saved: &Saved) -> Vec<(String, SnapshotId)> {
    saved.losses.iter().map(|loss| (escape(&loss.path), loss.hold.snapshot)).collect()
}

#[test]
fn one_home_that_is_encrypted_keeps_the_snapshot_before_until_that_is_accepted() {
    for suffix in ["", ".locked"] {
        let (mut server, _) = Server::new();
        let clean = server.after(1).id;
        server.encrypt("ann", 0..21, suffix);
        for hours in [1, 24, 2400] {
            assert_eq!(lost(&server.after(hours)), [("/home/ann".into(), clean)]);
            assert_eq!([true, false].map(|has_key| server.before_loss(has_key, &[])), [Some(clean); 2]);
        }
        assert_eq!(server.before_loss(true, &[b"/home/bob".into()]), None);
        server.job.accepted = vec!["/home/ann".into()];
        assert_eq!((lost(&server.after(1)), server.host.get(clean)), (vec![], None));
    }
}

#[test]
fn encryption_over_five_backups_is_counted_from_the_first() {
    for (hours, suffix) in [(1, ""), (1, ".x"), (24, ""), (24, ".x"), (168, ".x")] {
        let (mut server, _) = Server::new();
        let clean = server.after(24 * 8).id;
        for (step, end) in [(0, 1), (1, 8), (8, 14), (14, 20), (20, 21)] {
            server.encrypt("ann", step..end, suffix);
            // The site goes on writing files of its own.
            server.write_text("/home/ann/log");
            let expected = Vec::from_iter((end > 20).then(|| ("/home/ann".to_owned(), clean)));
            assert_eq!(lost(&server.after(hours)), expected, "every {hours} hours");
            assert!(server.host.get(clean).is_some());
        }
    }
}

#[test]
fn a_path_keeps_only_the_oldest_snapshot_and_each_home_knows_its_own_time() {
    let (mut server, _) = Server::new();
    (0..200).for_each(|number| server.write_text(&page("cem", number)));
    let first = server.after(24).id;
    server.encrypt("ann", 0..40, "");
    server.after(24);
    let later = server.after(24 * 30).id;
    server.encrypt("bob", 0..40, ".x");
    let saved = server.back_up(24);
    assert_eq!(lost(&saved), ["/home/ann", "/home/bob"].map(|home| (home.to_owned(), first)));
    assert_eq!(server.before_loss(true, &[b"/home/bob/site".into()]), Some(later));
    server.after(24);
    assert_eq!(
        (server.host.get(later), server.before_loss(true, &[b"/home/bob".into()])),
        (None, Some(first))
    );
}

#[test]
fn a_rotated_dump_hides_no_attack_that_uses_its_extension() {
    let (mut server, _) = Server::new();
    server.write_random("/home/bob/dumps/1.enc", b"");
    let clean = server.after(1).id;
    server.host.contents.remove(Path::new("/home/bob/dumps/1.enc"));
    server.write_random("/home/bob/dumps/2.enc", b"");
    server.encrypt("ann", 0..30, ".enc");
    assert_eq!(lost(&server.after(1)), [("/home/ann".into(), clean)]);
}

#[test]
fn files_that_go_into_one_archive_with_a_password_are_lost() {
    let (mut server, first) = Server::new();
    server.host.contents.retain(|path, _| !path.starts_with("/home/ann"));
    (0..8).for_each(|part| server.write_random(&format!("/home/ann/all.7z.{part}"), b""));
    assert_eq!(lost(&server.after(1)), [("/home/ann".into(), first)]);
}

#[test]
fn young_files_count_only_in_a_young_job() {
    for (days, is_loss) in [(1, true), (8, false)] {
        let (mut server, _) = Server::new();
        server.after(24 * days);
        (0..40).for_each(|number| server.write_text(&page("cache", number)));
        server.after(1);
        server.encrypt("cache", 0..40, "");
        assert_eq!(!server.after(1).losses.is_empty(), is_loss);
    }
}

#[test]
fn upgrades_photographs_tables_and_moves_raise_no_alarm() {
    let (mut server, _) = Server::new();
    let changes: [fn(&mut Server); 6] = [
        |server| (0..40).for_each(|number| server.write_text(&page("ann", number))),
        |server| (0..200).for_each(|number| server.write_random(&format!("/home/bob/new/{number}.raw"), b"")),
        |server| {
            let moved = Vec::from_iter(
                server.host.contents.extract_if(.., |path, _| path.starts_with("/home/bob/new")),
            );
            let renamed = |(path, file): (PathBuf, _)| {
                (Path::new("/home/bob/old").join(path.file_name().unwrap()), file)
            };
            server.host.contents.extend(moved.into_iter().map(renamed));
        },
        |server| {
            (0..200).for_each(|number| {
                server.write_random(&format!("/home/bob/old/{number}.raw"), b"\xff\xd8\xff")
            })
        },
        |server| server.write_random("/home/ann/table.ibd", b""),
        |server| server.write_random("/home/ann/table.ibd", b""),
    ];
    for change in changes {
        change(&mut server);
        assert_eq!([server.after(24), server.after(24 * 8)].map(|saved| lost(&saved)), [[], []]);
    }
}

#[test]
fn sixty_days_of_rotating_archives_raise_no_alarm_however_many_are_kept() {
    // Those without an extension, and those that reuse their names, are told from an attack only by their pace.
    for (kept, suffix, reuses_names) in
        (1..=31).flat_map(|kept| [(kept, ".gpg", false), (kept, "", false), (kept, "", true)])
    {
        let (mut server, _) = Server::new();
        for day in 0..60 + kept {
            for database in 0..5 {
                let name = |day| {
                    format!("/home/dumps/{database}-{}{suffix}", if reuses_names { day % kept } else { day })
                };
                server.host.contents.remove(Path::new(&name(day + 100 - kept)));
                server.write_random(&name(day + 100), b"");
            }
            if day == 0 {
                server.after(24 * 7);
            }
            assert_eq!(lost(&server.after(24)), [], "day {day} with {kept} kept");
            assert!(server.host.listed.len() <= 3);
        }
    }
}
