//! A hypervisor's running guests, which write unevenly.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use cairn_lab::{
    fleet::guest::{BLOCK_BYTES, Guest, Sample, Template, qemu_img, uneven_shares},
    harness::{Client, Process},
    parallel::{self, cores},
};
use fastrand::Rng;
use tempfile::TempDir;

use super::{digest, ideal::Ideal, restore::Part, shape::Shape};

/// What all guests of one process are made from.
pub struct Stock {
    sample: Sample,
    template: Template,
}

pub struct Hypervisor {
    /// Each with its writes between two backups, and the seed of their places.
    guests: Vec<(Guest, usize, u64)>,
    stock: Arc<Stock>,
    /// It has a link to each guest's monitor.
    folder: PathBuf,
    images: Vec<TempDir>,
}

fn saved_as(guest: &str) -> PathBuf {
    format!("/{guest}/{guest}.raw").into()
}

impl Stock {
    pub fn new(folder: &Path, shape: &Shape) -> Result<Arc<Self>> {
        let sample = Sample::generated()?;
        let template =
            Template::create(&folder.join("template"), shape.guest_mib << 20, shape.filled_guests, &sample)?;
        Ok(Arc::new(Self { sample, template }))
    }
}

impl Hypervisor {
    /// Its guests end with the thread that calls this.
    pub fn boot(folder: &Path, shape: &Shape, weight: f64, stock: &Arc<Stock>) -> Result<Self> {
        let own = [folder.into()];
        let parents = if shape.image_dirs.is_empty() { &own[..] } else { &shape.image_dirs };
        let images = parents.iter().map(tempfile::tempdir_in).collect::<Result<Vec<_>, _>>()?;
        let count = (shape.guests.get() as f64 * weight).round().max(1.0) as usize;
        let boot = |(number, share): (usize, f64)| {
            let (name, home) = (format!("g{number}"), images[number % images.len()].path());
            let guest = Guest::boot(home, &name, &stock.template, (shape.guest_mib * 4 / 3) << 20)?;
            let monitor = format!("{name}.qmp");
            std::os::unix::fs::symlink(home.join(&monitor), folder.join(monitor))?;
            Ok((guest, (share * shape.written_mb * 1e6) as usize / BLOCK_BYTES, fastrand::u64(..)))
        };
        let guests = uneven_shares(count).into_iter().enumerate().map(boot).collect::<Result<_>>()?;
        Ok(Self { guests, stock: stock.clone(), folder: folder.into(), images })
    }

    pub fn len(&self) -> usize {
        self.guests.len()
    }

    /// Its lines in a file of jobs.
    pub fn job(&self) -> String {
        format!("guests = {:?}\nscratch = {:?}", self.folder.join("*.qmp"), self.folder)
    }

    /// The processor time that QEMU has used.
    pub fn cpu(&self) -> Duration {
        self.guests.iter().map(|(guest, ..)| guest.qemu.cpu()).sum()
    }

    /// Returns the bytes of the blocks that have changed.
    pub fn change(&self, same_places: bool) -> Result<u64> {
        parallel::map(&self.guests, cores(), |(guest, writes, seed)| {
            let mut places = if same_places { Rng::with_seed(*seed) } else { Rng::new() };
            guest.write_at(&mut places, &self.stock.sample, *writes, BLOCK_BYTES)
        })?;
        Ok(self.guests.iter().map(|(_, writes, _)| (writes * BLOCK_BYTES) as u64).sum())
    }

    /// The guest's name, and the folder of its image.
    fn image(&self, number: usize) -> (&str, &Path) {
        (&self.guests[number].0.name, self.images[number % self.images.len()].path())
    }

    /// Reads one guest's disk, to learn what a snapshot of this moment must restore to, and what that adds to `ideal`.
    pub fn survey(&self, number: usize, ideal: Option<&Ideal>) -> Result<Part> {
        let (name, home) = self.image(number);
        let raw = self.folder.join(format!("{name}.raw"));
        Process::run(qemu_img(home, &format!("convert -U -O raw {name}.qcow2")).arg(&raw))?.ok()?;
        ideal.iter().try_for_each(|ideal| ideal.add(&raw))?;
        let part = Part::Image { saved_as: saved_as(name), digest: digest::of_image(&raw)? };
        Ok(fs::remove_file(raw).map(|()| part)?)
    }

    /// The guest's number for its name.
    pub fn number_of(&self, name: &str) -> Result<usize> {
        self.guests
            .iter()
            .position(|(guest, ..)| guest.name == name)
            .context("the job names an unknown guest")
    }

    /// It restores the disk, since comparing it through an export waits for a round trip at each lone block.
    pub fn expect_saved_in(&self, number: usize, host: &Client, snapshot: &str) -> Result<()> {
        let folder = self.images.last().context("it has no folder of images")?.path();
        self.guests[number].0.expect_restored_in(folder, host, snapshot).context("the run is void")
    }
}
