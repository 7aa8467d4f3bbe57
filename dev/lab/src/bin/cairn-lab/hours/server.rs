//! A hosting server of any size: customers' sites and mail, a table, and the system's packages. An hour's changes, and
//! knowing what its snapshot must hold, cost only what changed.

use std::{
    collections::{BTreeSet, VecDeque},
    fs::{self, File, Permissions},
    io::BufReader,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Stdio,
    sync::mpsc::{Receiver, RecvTimeoutError},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use cairn_lab::{
    fleet::{Content, write},
    harness::Client,
    parallel::{self, cores},
};
use fastrand::Rng;
use parking_lot::Mutex;

use super::{
    calendar::Hour,
    digest::{self, Digest, FLEETING},
    restore::Part,
    shape::Shape,
    volume::Volume,
};

const FILES_PER_CUSTOMER: usize = 5000;
/// The others lie in folders of ten.
const MAILS_PER_CUSTOMER: usize = 2250;
/// The one who restores their home.
const ACCOUNT: &str = "home/customer0";
const TABLE: &str = "var/lib/mysql/shop/orders.ibd";
const PAGE_BYTES: usize = 16 << 10;
const UPDATED_FILE_BYTES: usize = 32 << 10;

pub struct Server {
    pub root: PathBuf,
    files: usize,
    pages: usize,
    /// The files that each of the last hours wrote.
    written: VecDeque<Vec<PathBuf>>,
    /// Of the whole tree, and of the account.
    digests: Mutex<[Digest; 2]>,
    pub volume: Option<Volume>,
}

fn path_of(number: usize) -> PathBuf {
    let (customer, own) = (number / FILES_PER_CUSTOMER, number % FILES_PER_CUSTOMER);
    let name = match own.checked_sub(MAILS_PER_CUSTOMER) {
        None => format!("mail/box{}/cur/{own:010}.M{number:x}:2,S", (own / 150 + 1).ilog2()),
        Some(page) => format!("www/app{}/part{}/page{own}.php", page / 200, page / 10),
    };
    format!("home/customer{customer}/{name}").into()
}

/// Sizes are spread as real files' are, and their bytes shrink to about 55%.
fn content(mean_bytes: f64) -> Vec<u8> {
    let mut rng = Rng::new();
    let normal = (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos();
    let kind = [Content::Text, Content::Binary, Content::Media][rng.usize(..3)];
    kind.bytes(&mut rng, (mean_bytes * (1.5 * normal.min(3.5) - 1.125).exp()) as usize)
}

impl Server {
    pub fn new(folder: &Path, shape: &Shape, weight: f64) -> Result<Self> {
        let files = (f64::from(shape.files) * weight) as usize;
        let pages = (shape.table_mib * weight * 64.0) as usize;
        let bytes = files as f64 * (5000.0 + 2e3 * shape.changed * shape.file_kb * shape.held_hours as f64);
        let volume =
            shape.volumes.then(|| Volume::new(folder, files, bytes as u64 + (pages * PAGE_BYTES) as u64));
        let volume = volume.transpose()?;
        let root = volume.as_ref().map_or(folder.join("files"), |volume| volume.top.clone());
        let server = Self { root, files, pages, written: VecDeque::new(), digests: Mutex::default(), volume };
        let customers = Vec::from_iter((0..files).step_by(FILES_PER_CUSTOMER));
        parallel::map(&customers, cores(), |&first| server.fill_home(first, shape.filled_files))?;
        server.put(TABLE.as_ref(), &Content::Binary.bytes(&mut Rng::new(), pages * PAGE_BYTES))?;
        server.update(shape.update_files, 0).map(|_| server)
    }

    fn fill_home(&self, first: usize, filled: f64) -> Result<()> {
        let (mut rng, mut folder) = (Rng::new(), PathBuf::new());
        for path in (first..self.files).take(FILES_PER_CUSTOMER).map(path_of) {
            let (whole, len) =
                (self.root.join(&path), if rng.f64() < filled { rng.usize(300..700) } else { 0 });
            if whole.parent() != Some(&folder) {
                folder = whole.with_file_name("");
                fs::create_dir_all(&folder)?;
            }
            let bytes = Content::Text.bytes(&mut rng, len);
            fs::write(whole, &bytes)?;
            self.count(&path, digest::of_file(&path, &bytes[..])?);
        }
        let home = self.root.join(PathBuf::from_iter(path_of(first).iter().take(2)));
        Ok(fs::set_permissions(home, Permissions::from_mode(0o750))?)
    }

    fn count(&self, path: &Path, difference: Digest) {
        let counts = 1 + usize::from(path.starts_with(ACCOUNT));
        self.digests.lock()[..counts].iter_mut().for_each(|sum| *sum += difference);
    }

    /// Lets `change` do anything to one file.
    fn edit(&self, path: &Path, change: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
        let whole = self.root.join(path);
        let digest = || {
            if whole.try_exists()? {
                digest::of_file(path, File::open(&whole)?)
            } else {
                Ok(Digest::default())
            }
        };
        let before = digest()?;
        change(&whole)?;
        digest().map(|after| self.count(path, after - before))
    }

    fn put(&self, path: &Path, bytes: &[u8]) -> Result<u64> {
        self.edit(path, |whole| write(whole, bytes)).map(|()| bytes.len() as u64)
    }

    /// Every server gets the same bytes for the same version.
    fn update(&self, files: usize, version: u64) -> Result<u64> {
        let mut rng = Rng::with_seed(version);
        let path = |file: usize| PathBuf::from(format!("usr/lib/package{}/file{file}", file / 20));
        (0..files)
            .map(|file| self.put(&path(file), &Content::Binary.bytes(&mut rng, UPDATED_FILE_BYTES)))
            .sum()
    }

    /// Makes an hour's changes, and returns the bytes that it wrote. Half of the written files are new.
    pub fn change(&mut self, hour: &Hour, shape: &Shape) -> Result<u64> {
        if self.written.len() >= shape.held_hours {
            let remove = |whole: &Path| if whole.exists() { Ok(fs::remove_file(whole)?) } else { Ok(()) };
            self.written.pop_front().iter().flatten().try_for_each(|path| self.edit(path, remove))?;
        }
        let count = (self.files as f64 * shape.changed + fastrand::f64()) as usize;
        let draw = |serial: usize| match (path_of(fastrand::usize(..self.files)), serial % 2) {
            (path, 0) => path.with_file_name(format!("new{}-{serial}", hour.number)),
            (path, _) => path,
        };
        let paths = Vec::from_iter(BTreeSet::from_iter((0..count).map(draw)));
        let sizes = parallel::map(&paths, cores(), |path| self.put(path, &content(shape.file_kb * 1e3)))?;
        self.written.push_back(paths);
        let (pages, mut rng) = (self.pages.div_ceil(50), Rng::new());
        self.edit(TABLE.as_ref(), |whole| {
            let table = File::options().write(true).open(whole)?;
            (0..pages).try_for_each(|_| {
                let page = (rng.f64().powi(3) * self.pages as f64) as usize;
                Ok(table
                    .write_all_at(&Content::Binary.bytes(&mut rng, PAGE_BYTES), (page * PAGE_BYTES) as u64)?)
            })
        })?;
        let updated = self.update(if hour.has_update { shape.update_files } else { 0 }, hour.number)?;
        Ok(sizes.iter().sum::<u64>() + (pages * PAGE_BYTES) as u64 + updated)
    }

    /// Replaces files in random folders by renames, until the channel closes.
    pub fn work(&self, per_second: u32, ended: &Receiver<()>) -> Result<()> {
        let pause = Duration::from_secs(1).checked_div(per_second).unwrap_or(Duration::MAX);
        while ended.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let name = format!("{FLEETING}{}", fastrand::u8(..4));
            let path = self.root.join(path_of(fastrand::usize(..self.files))).with_file_name(&name);
            fs::write(path.with_extension("new"), name)?;
            fs::rename(path.with_extension("new"), path)?;
        }
        Ok(())
    }

    /// What the whole tree, and the account, must restore to.
    pub fn parts(&self) -> [Part; 2] {
        let [whole, account] = *self.digests.lock();
        [("", whole), (ACCOUNT, account)].map(|(inner, digest)| Part::Folder {
            top: self.root.clone(),
            inner: inner.into(),
            digest,
        })
    }

    /// Fails unless the snapshot, read from an empty cache, has the files that the server has now.
    pub fn expect_saved_in(&self, host: &Client, snapshot: &str) -> Result<()> {
        let cache = tempfile::tempdir_in(&host.scratch)?;
        let mut dump = Client { cache: cache.path().into(), ..host.clone() }.command(&["dump", snapshot]);
        let mut dump = dump.arg(&self.root).stdout(Stdio::piped()).spawn()?;
        let mut archive = BufReader::with_capacity(1 << 20, dump.stdout.take().context("it has a pipe")?);
        let found = digest::of_archive(&self.root, &mut archive);
        std::io::copy(&mut archive, &mut std::io::sink())?;
        ensure!(dump.wait()?.success(), "the run is void: snapshot {snapshot} can't be read");
        ensure!(
            found? == self.digests.lock()[0],
            "the run is void: snapshot {snapshot} differs from its server"
        );
        Ok(())
    }
}
