//! A small tree of files, some of which are open or mapped before any source begins to follow them.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use fastrand::Rng;

use crate::{
    WAYS, Way,
    calls::{Aio, BLOCK_BYTES, Block, Mapping},
    picture::names_in,
};

const HELD: usize = 3;
/// Names that begin so are changed only through what holds them.
const HELD_PREFIX: &str = "held";
const LEAST_FILES: usize = 20;

pub(crate) struct Held {
    /// The name by which these three were opened is gone, and the file has another.
    pub file: File,
    pub direct: File,
    pub mapping: Mapping,
    /// Of another file, whose descriptor is closed.
    pub orphan: Mapping,
    /// A third file, opened through the overlay.
    pub overlaid: Option<File>,
}

pub struct Tree {
    pub top: PathBuf,
    pub(crate) rng: Rng,
    pub(crate) aio: Aio,
    held: Vec<Held>,
    files: Vec<PathBuf>,
    pub(crate) folders: Vec<PathBuf>,
    names_made: u64,
}

impl Tree {
    /// `top` is an empty folder. `overlay` is the mount point of an overlay that has it as its upper layer.
    pub fn plant(top: &Path, overlay: Option<&Path>, seed: u64) -> Self {
        let (rng, aio) = (Rng::with_seed(seed), Aio::new().unwrap());
        let mut tree =
            Self { top: top.into(), rng, aio, held: vec![], files: vec![], folders: vec![], names_made: 0 };
        for number in 0..40 {
            let folder = top.join(format!("d{}", number % 5));
            fs::create_dir_all(&folder).unwrap();
            tree.create(&folder.join(format!("f{number}"))).unwrap();
        }
        for number in 0..HELD {
            let held = tree.hold(overlay, |name| format!("{HELD_PREFIX}-{name}{number}")).unwrap();
            tree.held.push(held);
        }
        tree
    }

    fn hold(&mut self, overlay: Option<&Path>, name: impl Fn(&str) -> String) -> io::Result<Held> {
        let [first, second, orphan] = ["first", "second", "orphan"].map(|it| self.top.join(name(it)));
        let file = self.create(&first)?;
        let direct = File::options().write(true).custom_flags(libc::O_DIRECT).open(&first)?;
        fs::hard_link(&first, second).and_then(|()| fs::remove_file(first))?;
        let overlaid = overlay.map(|overlay| self.create(&overlay.join(name("overlaid")))).transpose()?;
        Ok(Held {
            mapping: Mapping::of(&file)?,
            orphan: Mapping::of(&self.create(&orphan)?)?,
            file,
            direct,
            overlaid,
        })
    }

    /// Returns whether the call succeeded. Some ways fail on some file systems, or for the files that were drawn.
    pub fn change(&mut self, way: &Way) -> bool {
        (self.files, self.folders) = (Vec::new(), Vec::new());
        let mut waiting = vec![self.top.clone()];
        while let Some(path) = waiting.pop() {
            let found = path.symlink_metadata().unwrap();
            if found.is_dir() {
                waiting.extend(names_in(&path).into_iter().map(|(name, _)| name));
                self.folders.push(path);
            } else if found.is_file() && !path.file_name().unwrap().to_string_lossy().starts_with(HELD_PREFIX)
            {
                self.files.push(path);
            }
        }
        (way.change)(self).is_ok()
    }

    /// Draws any way whose change moves a stamp.
    pub fn change_at_random(&mut self) -> &'static Way {
        let way = self.rng.choice(Vec::from_iter(WAYS.iter().filter(|way| way.moves_stamp))).unwrap();
        self.change(way);
        way
    }

    pub(crate) fn create(&mut self, path: &Path) -> io::Result<File> {
        let mut file = File::options().read(true).write(true).create_new(true).open(path)?;
        (0..4).try_for_each(|_| file.write_all(&self.noise().0)).map(|()| file)
    }

    pub(crate) fn noise(&mut self) -> Box<Block> {
        let mut block = Box::new(Block([0; BLOCK_BYTES]));
        self.rng.fill(&mut block.0);
        block
    }

    pub(crate) fn held(&mut self) -> &Held {
        &self.held[self.rng.usize(..HELD)]
    }

    pub(crate) fn file(&mut self) -> PathBuf {
        self.rng.choice(&self.files).unwrap().clone()
    }

    /// A file that may lose its name.
    pub(crate) fn spare_file(&mut self) -> io::Result<PathBuf> {
        (self.files.len() > LEAST_FILES).then(|| self.file()).ok_or(io::ErrorKind::NotFound.into())
    }

    pub(crate) fn open_file(&mut self, flags: i32) -> io::Result<File> {
        File::options().read(true).write(true).custom_flags(flags | libc::O_NOATIME).open(self.file())
    }

    pub(crate) fn folder(&mut self) -> PathBuf {
        self.rng.choice(&self.folders).unwrap().clone()
    }

    /// It lies at most four folders deep.
    pub(crate) fn new_name(&mut self) -> PathBuf {
        let folder = Some(self.folder()).filter(|it| it.iter().count() < self.top.iter().count() + 4);
        self.names_made += 1;
        folder.unwrap_or(self.top.clone()).join(format!("n{}", self.names_made))
    }
}
