//! One hosting server: customers' sites and mail in closed homes, and large files that change in place.
//!
//! Files arrive in random folders, as over years, so neighbours by name lie far apart on the disk.

use std::{
    fs::{self, File, Permissions},
    io::Write,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use anyhow::Result;
use fastrand::Rng;

use super::{Content, databases, file_size, write, zipf};

const FILES_PER_CUSTOMER: usize = 1500;
const FOLDERS_PER_SITE: usize = 60;
/// Each night's share of the small files that arrive. Half as many are edited or renamed, and half as many deleted.
const ARRIVING: f64 = 0.01;
const TABLES: usize = 4;
const PAGE_BYTES: usize = 16 << 10;
/// Each night's share of a table's pages.
const UPDATED: f64 = 0.02;
const APPENDED: f64 = 0.002;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Large {
    /// Generated tables, in which 2% of the pages change each night, the newer ones more often
    Tables,
    /// PostgreSQL, MariaDB and a disk image, in which 2% of the rows change. It needs those servers
    Databases,
}

pub struct Hosting {
    root: PathBuf,
    scratch: PathBuf,
    rng: Rng,
    files: usize,
    large: Large,
    large_bytes: usize,
    small: Vec<PathBuf>,
    next_name: u64,
    /// The small files' sizes are divided by this.
    pub shrink: usize,
    /// A night's changes are spread over this many calls of [`Hosting::advance`].
    pub steps: usize,
}

impl Hosting {
    /// The databases' logs go in `scratch`.
    pub fn new(
        root: &Path,
        scratch: &Path,
        seed: u64,
        files: usize,
        large: Large,
        large_bytes: usize,
    ) -> Self {
        let (root, scratch, rng) = (root.into(), scratch.into(), Rng::with_seed(seed));
        Self {
            root,
            scratch,
            rng,
            files,
            large,
            large_bytes,
            small: Vec::new(),
            next_name: 0,
            shrink: 1,
            steps: 1,
        }
    }

    /// Night 0 makes the server, and each later one changes it.
    pub fn advance(&mut self, night: u64) -> Result<()> {
        let arriving = if night == 0 { self.files } else { (self.files as f64 * ARRIVING) as usize };
        fs::create_dir_all(&self.root)?;
        (0..self.part(arriving, night)).try_for_each(|_| self.add_small())?;
        if night > 0 {
            (0..self.part(arriving / 2, night))
                .try_for_each(|_| self.edit_small().and_then(|()| self.delete_small()))?;
        }
        match self.large {
            _ if self.large_bytes == 0 => Ok(()),
            Large::Tables => (0..TABLES).try_for_each(|table| self.advance_table(table, night)),
            Large::Databases => {
                [("postgresql", 0), ("mysql", 1), ("images", 4)].iter().try_for_each(|(name, turn)| {
                    let (saved, scratch) = (self.root.join("var/lib").join(name), self.scratch.join(name));
                    [&saved, &scratch].into_iter().try_for_each(fs::create_dir_all)?;
                    let place = databases::Place {
                        saved: &saved,
                        scratch: &scratch,
                        bytes: self.large_bytes / 3,
                        share: 1.0,
                    };
                    place.advance(*turn, &mut self.rng, night)
                })
            }
        }
    }

    /// How many of a night's `count` changes fall to this step.
    fn part(&self, count: usize, step: u64) -> usize {
        let until = |step| count * step as usize / self.steps;
        if step == 0 { count } else { until(step) - until(step - 1) }
    }

    fn add_small(&mut self) -> Result<()> {
        let rng = &mut self.rng;
        let home =
            self.root.join(format!("home/customer{}", rng.usize(..self.files.div_ceil(FILES_PER_CUSTOMER))));
        if !home.exists() {
            fs::create_dir_all(&home)?;
            fs::set_permissions(&home, Permissions::from_mode(0o750))?;
        }
        let (folder, name) = (rng.usize(..FOLDERS_PER_SITE), self.next_name);
        self.next_name += 1;
        let (path, content, len) = match rng.usize(..20) {
            0..9 => (
                format!("www/app{}/part{folder}/{name:x}.php", folder % 8),
                Content::Text,
                file_size(rng, 1.2),
            ),
            9..11 => {
                (format!("www/uploads/{}/{name}.jpg", folder % 12), Content::Media, 16 * file_size(rng, 1.0))
            }
            _ => (
                format!("mail/box{}/cur/{name:010}.M{:x}:2,", zipf(rng, 4), rng.u32(..)),
                Content::Text,
                2 * file_size(rng, 1.2),
            ),
        };
        let path = home.join(path);
        write(&path, &content.bytes(rng, len.div_ceil(self.shrink)))?;
        self.small.push(path);
        Ok(())
    }

    /// A mail gets a flag in its name, and anything else a line more.
    fn edit_small(&mut self) -> Result<()> {
        let chosen = self.rng.usize(..self.small.len());
        let path = &mut self.small[chosen];
        if path.as_os_str().as_encoded_bytes().ends_with(b",") {
            let former = path.clone();
            path.as_mut_os_string().push("S");
            return Ok(fs::rename(former, path)?);
        }
        Ok(File::options().append(true).open(path)?.write_all(&Content::Text.bytes(&mut self.rng, 80))?)
    }

    fn delete_small(&mut self) -> Result<()> {
        Ok(fs::remove_file(self.small.swap_remove(self.rng.usize(..self.small.len())))?)
    }

    /// An update gives its page a new header, and rewrites a few rows. The tables' sizes are as 1, 2, 3 and 4.
    fn advance_table(&mut self, table: usize, night: u64) -> Result<()> {
        let path = self.root.join(format!("var/lib/mysql/shop/table{table}.ibd"));
        fs::create_dir_all(path.with_file_name(""))?;
        let file = File::options().create(true).write(true).truncate(false).open(path)?;
        let old = file.metadata()?.len() as usize / PAGE_BYTES;
        let first = self.large_bytes / PAGE_BYTES * (table + 1) / (TABLES * (TABLES + 1) / 2);
        let added = if old == 0 { first } else { (first as f64 * APPENDED).ceil() as usize };
        let [added, updated] = [added, (old as f64 * UPDATED) as usize].map(|pages| self.part(pages, night));
        let rng = &mut self.rng;
        for page in old..old + added {
            file.write_all_at(&Content::Binary.bytes(rng, PAGE_BYTES), (page * PAGE_BYTES) as u64)?;
        }
        for _ in 0..updated {
            let start = databases::skewed(rng, old) * PAGE_BYTES;
            file.write_all_at(&Content::Media.bytes(rng, 16), start as u64)?;
            for _ in 0..rng.usize(1..4) {
                let offset = start + rng.usize(64..PAGE_BYTES - 256);
                file.write_all_at(&Content::Binary.bytes(rng, 200), offset as u64)?;
            }
        }
        Ok(())
    }
}
