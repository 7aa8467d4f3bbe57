//! Restores from an empty cache, and their comparison with what the host held.

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Result, ensure};
use cairn_lab::{
    harness::{Client, Process},
    manifest::disk_usage,
};
use tempfile::TempDir;

use super::{
    digest::{self, Digest},
    running::{on_two_cores_each, persist},
};

/// What a part of a snapshot must restore to.
#[derive(Clone)]
pub enum Part {
    /// The folder `inner` of the tree at `top`.
    Folder {
        top: PathBuf,
        inner: PathBuf,
        digest: Digest,
    },
    Image {
        saved_as: PathBuf,
        digest: Digest,
    },
}

impl Part {
    fn saved_as(&self) -> PathBuf {
        match self {
            Self::Folder { top, inner, .. } => top.join(inner),
            Self::Image { saved_as, .. } => saved_as.clone(),
        }
    }
}

/// A restore that is yet to be made.
pub struct Order {
    pub machine: usize,
    pub host: Client,
    pub snapshot: String,
    pub part: Part,
}

pub struct Restored<'a> {
    order: &'a Order,
    folder: TempDir,
    /// From the start of the window.
    pub seconds: f64,
    pub failures: u64,
}

/// All machines begin at once, and each makes its restores in turn. A machine's orders must be adjacent.
pub fn run_all(orders: &[Order]) -> Result<Vec<Restored<'_>>> {
    let began = Instant::now();
    let machines = orders.chunk_by(|a, b| a.machine == b.machine).map(|own| (own[0].machine, own));
    on_two_cores_each(machines, |own| own.iter().map(|order| order.run(began)).collect())
}

impl Order {
    pub fn run(&self, began: Instant) -> Result<Restored<'_>> {
        let folder = tempfile::tempdir_in(&self.host.scratch)?;
        let cold = Client { cache: folder.path().join("cache"), ..self.host.clone() };
        let mut command = cold.command(&["restore", &self.snapshot]);
        command.arg(folder.path().join("target")).arg("--path").arg(self.part.saved_as());
        let (_, failures) = persist(|| Process::run(&mut command))?;
        Ok(Restored { order: self, folder, seconds: began.elapsed().as_secs_f64(), failures })
    }
}

impl Restored<'_> {
    /// Fails if anything differs. Returns the bytes restored.
    pub fn verify(&self) -> Result<u64> {
        let Order { snapshot, part, .. } = self.order;
        let restored =
            |path: &Path| anyhow::Ok(self.folder.path().join("target").join(path.strip_prefix("/")?));
        let is_equal = match part {
            Part::Folder { top, inner, digest } => digest::of_tree(&restored(top)?, inner)? == *digest,
            Part::Image { saved_as, digest } => digest::of_image(&restored(saved_as)?)? == *digest,
        };
        let saved_as = part.saved_as();
        ensure!(
            is_equal,
            "the run is void: {} restored wrongly from snapshot {snapshot}",
            saved_as.display()
        );
        Ok(disk_usage(&restored(&saved_as)?))
    }
}
