//! What a backup reads. Each kind of source builds a tree in its own way, and the rest of a pass is the same for all.

mod files;

pub use files::KeysBefore;

use std::{
    io::Read,
    os::unix::ffi::OsStrExt,
    path::{Component, Path, PathBuf},
    sync::Arc,
};

use cairn_changes::Miss;
use cairn_content::{
    image::{DiskReport, Disks, Images},
    report::Counters,
    stages::Stages,
    store::{Inventory, Outboxes, ParentSnapshot},
};
use cairn_core::{Error, Result, ensure};
use cairn_env::Env;
use cairn_format::{chunk::ChunkRef, surroundings::Surroundings};
use cairn_series::{Layout, Survey};
use cairn_source::{
    filter::Filter,
    mounts::{self, Mounts},
    stand_ins::StandIns,
    trust::Trust,
};
use cairn_walk as walk;
use cairn_walk::{Streams, VolumeReport, Walked};
use parking_lot::Mutex;

use self::files::Files;

/// What to back up.
pub struct Source {
    pub(crate) paths: Vec<PathBuf>,
    kind: Kind,
}

enum Kind {
    Files(Box<Files>),
    Stream(Mutex<Streams>),
    Images(Box<Images>),
}

impl Source {
    pub fn files(paths: &[PathBuf], filter: Filter) -> Result<Self> {
        Self::files_from(StandIns::default(), paths, filter)
    }

    pub fn files_from(stand_ins: StandIns, paths: &[PathBuf], filter: Filter) -> Result<Self> {
        Self::files_among(Mounts::read(mounts::PATIENCE), stand_ins, paths, filter)
    }

    pub(crate) fn files_among(
        mounts: Mounts,
        stand_ins: StandIns,
        paths: &[PathBuf],
        filter: Filter,
    ) -> Result<Self> {
        let (files, paths) = Files::new(mounts, stand_ins, paths, filter)?;
        Ok(Self { kind: Kind::Files(files.into()), paths })
    }

    /// A file at `path`, counted from `/`, with what `stream` gives. If that fails, no snapshot is saved.
    pub fn stream(path: &Path, stream: Box<dyn Read + Send>) -> Result<Self> {
        Self::streams(path, Streams::One(stream))
    }

    /// The same, or a folder of such files.
    pub fn streams(path: &Path, streams: Streams) -> Result<Self> {
        Self::saved_as(path, Kind::Stream(Mutex::new(streams)))
    }

    /// A `folder`, counted from `/`, with the disks and files of one [`Moment`](cairn_content::image::Moment).
    pub fn images(folder: &Path, disks: Arc<dyn Disks>) -> Result<Self> {
        Self::saved_as(folder, Kind::Images(Images::new(disks).into()))
    }

    fn saved_as(path: &Path, kind: Kind) -> Result<Self> {
        let absolute: PathBuf = Path::new("/").join(path).components().collect();
        let is_plain = |part| matches!(part, Component::Normal(_));
        ensure!(
            absolute.file_name().is_some() && absolute.components().skip(1).all(is_plain),
            Invalid,
            "{path:?} can't name a file in a snapshot; use a name such as dump.sql"
        );
        Ok(Self { paths: vec![absolute], kind })
    }

    /// What the backup's last pass did with each disk.
    pub fn disk_reports(&self) -> Vec<DiskReport> {
        self.as_images().map(Images::reports).unwrap_or_default()
    }

    /// How the backup's last pass found the changes of each volume.
    pub fn volume_reports(&self) -> Vec<VolumeReport> {
        let reports = |files: &Files| files.volumes.lock().iter().map(|(report, _)| report.clone()).collect();
        self.as_files().map(reports).unwrap_or_default()
    }

    /// Lets go of the volumes. Once a day, after a snapshot `is_saved`, a scan checks the journal that it went by.
    pub(crate) fn end_following(&self, is_saved: bool) -> Vec<Miss> {
        let take =
            |files: &Files| Vec::from_iter(files.volumes.lock().iter_mut().filter_map(|(_, it)| it.take()));
        let followers = self.as_files().map(take).into_iter().flatten();
        followers.filter(|_| is_saved).filter_map(|mut follower| follower.check()).collect()
    }

    /// Absolute, and sorted.
    pub fn paths(&self) -> Vec<Vec<u8>> {
        self.paths.iter().map(|path| path.as_os_str().as_bytes().to_vec()).collect()
    }

    /// Whether a named path is a pipe or a socket, which may bring anything.
    pub fn has_pipe(&self) -> bool {
        self.as_files().is_some_and(|files| files.has_pipe(&self.paths))
    }

    /// The device of the file system that holds `path`. It fails rather than wait long for a server.
    pub fn device_of(&self, path: &Path) -> std::io::Result<u64> {
        self.as_files().map_or(Ok(0), |files| files.mounts.device_of(path))
    }

    /// Its size, without reading it. A stream has no size yet.
    pub fn measure_bytes(&self) -> Option<u64> {
        match &self.kind {
            Kind::Files(files) => files.measure_bytes(),
            Kind::Stream(_) | Kind::Images(_) => None,
        }
    }

    /// Whether another pass can be made.
    pub(crate) fn can_be_read_again(&self) -> bool {
        match self.kind {
            Kind::Files(_) | Kind::Images(_) => true,
            Kind::Stream(_) => false,
        }
    }

    /// Returns the snapshot's root. `survey` then has its totals.
    pub(crate) fn read(
        &self,
        stages: &Stages,
        cache_folder: Option<&Path>,
        cores: usize,
        survey: &mut Survey,
    ) -> Result<ChunkRef> {
        match &self.kind {
            Kind::Files(files) => files.read(stages, cache_folder, cores, survey),
            Kind::Stream(streams) => {
                let walked = walk::save_streams(stages, &self.paths[0], &mut streams.lock())?;
                conclude(&walked, stages, survey).map(|()| walked.root)
            }
            Kind::Images(images) => {
                // An inventory of the parent would list each unchanged chunk.
                let no_parent = ParentSnapshot { parent: None, reloaded: None.into(), ..*stages.parent };
                let inventory = &Inventory::of(&no_parent);
                let outboxes = &Outboxes { inventory, ..*stages.outboxes };
                let stages = &Stages { inventory, outboxes, ..*stages };
                let folder = &self.paths[0];
                let before = images.weigh_parents(stages, folder, |path| !survey.knows(path));
                let walked = walk::save_folder(stages, folder, images.save(stages, folder)?);
                conclude(&walked, stages, survey)?;
                survey.weigh_disks(folder, [before, images.weights(folder)]);
                survey.follow_next_disks(folder, &images.saved_disks(), |note| images.disks.image_in(note));
                Ok(walked.root)
            }
        }
    }

    pub(crate) fn as_images(&self) -> Option<&Images> {
        if let Kind::Images(images) = &self.kind { Some(images) } else { None }
    }

    /// `None` for a source that lies in no file system, and so has no mounts, links or timestamps.
    pub(crate) fn as_files(&self) -> Option<&Files> {
        if let Kind::Files(files) = &self.kind { Some(files) } else { None }
    }

    pub(crate) fn layout(&self) -> Layout {
        self.as_files().map(Files::layout).unwrap_or_default()
    }

    /// Tells `trust` which folders are read in place of others.
    pub(crate) fn inform(&self, trust: Trust) -> Trust {
        match self.as_files() {
            Some(files) => trust.reading(&files.stand_ins),
            None => trust,
        }
    }

    /// Adds what the pass has covered to what it `found` on the machine.
    pub(crate) fn complete(&self, found: Surroundings, is_import: bool) -> Surroundings {
        match self.as_files() {
            Some(files) => files.complete(&self.paths, found, is_import),
            None => found,
        }
    }

    /// Returns if a pass is stuck in a source that has fallen silent.
    pub(crate) async fn stall(&self, env: &Env, counters: &Counters) -> Error {
        match self.as_files() {
            Some(files) => files.stall(env, counters).await,
            None => std::future::pending().await,
        }
    }
}

/// Counts the tree that was saved, and reports the named paths that it lacks.
fn conclude(walked: &Walked, stages: &Stages, survey: &mut Survey) -> Result<()> {
    walked.dumps.iter().for_each(|path| survey.add_part(path.clone()));
    survey.conclude(&|node| walked.node(node), walked.root, stages.report);
    stages.report.verdict()
}
