//! The homes of a hosting server, with tiny files: sites, uploads and Maildirs, at about 4.5 files to a folder.

use std::{
    fs,
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::Result;
use cairn_lab::parallel;
use fastrand::Rng;

const FILES_PER_ACCOUNT: u64 = 2500;
const FIRST_UPLOAD: u64 = 1250;
const FIRST_MESSAGE: u64 = 2000;

pub struct Tree {
    pub top: PathBuf,
    files: u64,
    random: Rng,
}

impl Tree {
    pub fn at(top: PathBuf, files: u64) -> Self {
        Self { top, files, random: Rng::new() }
    }

    pub fn plant(&self) -> Result<()> {
        let firsts = Vec::from_iter((0..self.files).step_by(FILES_PER_ACCOUNT as usize));
        let plant_account = |&first: &u64| {
            let mut random = Rng::new();
            (first..self.files.min(first + FILES_PER_ACCOUNT))
                .try_for_each(|it| write(&self.path(it), &mut random))
        };
        parallel::map(&firsts, parallel::cores().min(12), plant_account).map(drop)
    }

    fn path(&self, number: u64) -> PathBuf {
        let (account, own) = (number / FILES_PER_ACCOUNT, number % FILES_PER_ACCOUNT);
        match own {
            ..FIRST_UPLOAD => {
                let folder = own * 2 / 5;
                self.top.join(format!(
                    "user{account}/www/plugin{}/part{}/file-{own}.php",
                    folder / 20,
                    folder % 20
                ))
            }
            FIRST_UPLOAD..FIRST_MESSAGE => {
                self.top.join(format!("user{account}/uploads/{}/{own}.jpg", own / 30))
            }
            FIRST_MESSAGE.. => {
                self.maildir(account).join(format!("cur/{}.M{number}.mail:2,", 1_700_000_000 + number))
            }
        }
    }

    /// Most have 500 messages, some have 2,000, and one has a hundredth of all.
    fn maildir(&self, account: u64) -> PathBuf {
        let owner = match account % 100 {
            99 => 99,
            rest if rest % 8 < 4 => account - rest % 8,
            _ => account,
        };
        self.top.join(format!("user{owner}/Maildir"))
    }

    /// Half of the changes are anywhere, and the others favour the first accounts.
    pub fn change(&mut self) -> Result<()> {
        let share = self.random.f64().powi(if self.random.bool() { 1 } else { 4 });
        let number = (share * self.files as f64) as u64;
        let (path, maildir) = (self.path(number), self.maildir(number / FILES_PER_ACCOUNT));
        let (kind, unique) = (self.random.u32(..100), self.random.u64(..));
        let mut deliver = |draft: PathBuf, to: PathBuf| {
            write(&draft, &mut self.random)?;
            fs::create_dir_all(to.parent().expect("it lies in the tree"))?;
            Ok(fs::rename(draft, to)?)
        };
        match kind {
            ..15 => deliver(path.with_extension("draft"), path),
            15..35 => {
                deliver(maildir.join("tmp/draft"), maildir.join(format!("cur/1800000000.M{unique}.mail:2,")))
            }
            35..45 if path.exists() => Ok(fs::rename(&path, path.with_added_extension("S"))?),
            45..50 if path.exists() => Ok(fs::remove_file(path)?),
            _ => write(&path, &mut self.random),
        }
    }
}

fn write(path: &Path, random: &mut Rng) -> Result<()> {
    let mut bytes = vec![0; random.usize(300..700)];
    random.fill(&mut bytes);
    bytes.iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
    let mut file = fs::File::create(path).or_else(|cause| match cause.kind() {
        ErrorKind::NotFound => fs::create_dir_all(path.parent().expect("it lies in the tree"))
            .and_then(|()| fs::File::create(path)),
        _ => Err(cause),
    })?;
    Ok(file.write_all(&bytes)?)
}
