//! A host that tempts a backup to build on the night before: its large files change in small places, and its files
//! and folders change their names. Meanwhile the keeper expires and collects the snapshots that it would build on.

use std::{
    fs::{self, File, Permissions},
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use fastrand::Rng;

use super::{
    Places,
    actor::Actor,
    each_at_once,
    files::{self, pages, scatter},
    host, random_time,
};
use crate::{manifest::SECRET_NAME, record::Event};

const TABLES: usize = 3;
/// All hosts move to the same new release this often.
const RELEASE_SECONDS: u64 = 10;
const MAILBOXES: usize = 4;
const MAILS: usize = 12;

pub fn run(places: &Places, credentials: &[PathBuf], duration: Duration) -> Result<()> {
    each_at_once(credentials, |credential| run_one(places, credential, duration)).map(drop)
}

fn run_one(places: &Places, credential: &Path, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let (scratch, cache) = (actor.scratch()?, actor.cache());
    let mut site = Site::create(scratch.path())?;
    while started.elapsed() < duration {
        for _ in 0..fastrand::u8(..4) {
            let change = site.change()?;
            actor.recorder.note(Event::Fault(change.into()))?;
        }
        // Mostly the same table, since patches build on several nights in a row.
        if fastrand::u8(..5) > 0 {
            let table = if fastrand::u8(..4) > 0 { site.table(TABLES - 1) } else { site.any_table() };
            actor.recorder.note(Event::Scattered { bytes: scatter(&table)? })?;
        }
        host::back_up(&actor, &site.root, Some(&cache))?;
        host::harm_cache(&actor, &cache)?;
        sleep(random_time(0..1000));
    }
    Ok(())
}

struct Site {
    root: PathBuf,
    dumps: u32,
    /// What some table held on an earlier night.
    earlier: Vec<u8>,
}

impl Site {
    fn create(root: &Path) -> Result<Self> {
        let site = Self { root: root.to_owned(), dumps: 0, earlier: pages(&mut Rng::new(), 200) };
        for table in 0..TABLES {
            fs::write(site.table(table), pages(&mut Rng::new(), 100 << table))?;
        }
        fs::write(site.dump(), pages(&mut Rng::new(), 150))?;
        for mailbox in 0..MAILBOXES {
            fs::create_dir(site.mailbox(mailbox))?;
            (0..MAILS).try_for_each(|mail| write_mail(&site.mailbox(mailbox).join(mail.to_string())))?;
        }
        site.renew_secret()?;
        Ok(site)
    }

    fn table(&self, number: usize) -> PathBuf {
        self.root.join(format!("table{number}"))
    }

    /// The last is the least likely.
    fn any_table(&self) -> PathBuf {
        self.table(fastrand::usize(..TABLES).min(fastrand::usize(..TABLES)))
    }

    fn dump(&self) -> PathBuf {
        self.root.join(format!("dump-{}.sql", self.dumps))
    }

    fn mailbox(&self, number: usize) -> PathBuf {
        self.root.join(format!("mailbox{number}"))
    }

    fn any_mailbox(&self) -> PathBuf {
        self.mailbox(fastrand::usize(..MAILBOXES))
    }

    fn any_mail(&self) -> PathBuf {
        self.any_mailbox().join(fastrand::usize(..MAILS).to_string())
    }

    /// Makes one change, and says which.
    fn change(&mut self) -> Result<&'static str> {
        match fastrand::u8(..11) {
            0 => self.replace_dump().map(|()| "dump made anew under the next name"),
            1 => self.upgrade().map(|()| "file upgraded as on other hosts"),
            2 => self.revert().map(|()| "table put back to an earlier content"),
            3 => resize(&self.any_table()).map(|()| "table cut short, grown or given a hole"),
            4 => self.swap(&self.any_table(), &self.any_table()).map(|()| "tables swapped names"),
            5 | 6 => self.swap(&self.any_mail(), &self.any_mail()).map(|()| "like files swapped names"),
            7 => self.swap(&self.any_mailbox(), &self.any_mailbox()).map(|()| "folders swapped names"),
            8 => self.edit_and_move().map(|()| "file edited and renamed, keeping its size and time"),
            9 => self.reuse_inode().map(|()| "file removed, and a like one made under another name"),
            _ => self.renew_secret().map(|()| "private file rewritten"),
        }
    }

    /// Rows come and go, so all that follows them moves.
    fn replace_dump(&mut self) -> Result<()> {
        let mut content = fs::read(self.dump())?;
        fs::remove_file(self.dump())?;
        for _ in 0..30 {
            let at = fastrand::usize(..content.len() - 100);
            content.splice(at..at + fastrand::usize(..100), files::noise(fastrand::usize(..100)));
        }
        self.dumps += 1;
        Ok(fs::write(self.dump(), content)?)
    }

    /// Hosts reach the same release from different older ones.
    fn upgrade(&self) -> Result<()> {
        let release = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / RELEASE_SECONDS;
        let (mut content, mut random) = (pages(&mut Rng::with_seed(0), 80), Rng::with_seed(release));
        for stretch in content.chunks_exact_mut(64 << 10) {
            stretch[random.usize(..stretch.len())] = random.u8(..);
        }
        Ok(fs::write(self.root.join("release"), content)?)
    }

    fn revert(&mut self) -> Result<()> {
        let table = self.any_table();
        let earlier = std::mem::replace(&mut self.earlier, fs::read(&table)?);
        Ok(fs::write(table, earlier)?)
    }

    fn swap(&self, one: &Path, other: &Path) -> Result<()> {
        let aside = self.root.join("aside");
        let moves = [(one, aside.as_path()), (other, one), (&aside, other)];
        Ok(moves.iter().filter(|_| one != other).try_for_each(|(from, to)| fs::rename(from, to))?)
    }

    fn edit_and_move(&self) -> Result<()> {
        let mail = self.any_mail();
        write_mail(&mail)?;
        self.swap(&mail, &self.any_mail())
    }

    /// The file system is likely to give the new file the inode of the removed one.
    fn reuse_inode(&self) -> Result<()> {
        let (removed, moved) = (self.any_mail(), self.any_mail());
        fs::remove_file(&removed)?;
        if moved != removed {
            fs::rename(&moved, &removed)?;
        }
        write_mail(&moved)
    }

    fn renew_secret(&self) -> Result<()> {
        let path = self.root.join(SECRET_NAME);
        fs::write(&path, files::noise(2000))?;
        Ok(fs::set_permissions(path, Permissions::from_mode(0o600))?)
    }
}

/// All mails have one length and one modification time, so neither tells them apart.
fn write_mail(path: &Path) -> Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&files::noise(3000), 0)?;
    Ok(file.set_modified(SystemTime::UNIX_EPOCH + Duration::new(1_000_000_000, 1))?)
}

fn resize(table: &Path) -> Result<()> {
    let file = File::options().write(true).open(table)?;
    // Growing leaves a hole before the new pages.
    let len = fastrand::u64(300_000..3_000_000);
    file.set_len(len)?;
    Ok(file.write_all_at(&pages(&mut Rng::new(), fastrand::usize(..20)), len)?)
}
