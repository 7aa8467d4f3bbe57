//! A hypervisor that backs up a guest's disk over NBD, by QEMU's dirty bitmaps. Each snapshot builds on the blocks of
//! earlier ones, which the keeper expires and collects meanwhile.

use std::{
    fs,
    ops::Range,
    path::Path,
    process::Command,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

use super::{Places, actor::Actor, files, host, random_time};
use crate::{
    command::{self, POLL, Process},
    record::Event,
};

const SECTOR_BYTES: usize = 512;
/// The disk never shrinks so far that a backup takes that for a loss.
const SECTORS: Range<usize> = 16_000..20_000;
/// So much is written at the start.
const FILLED_BYTES: usize = 6 << 20;

pub fn run(places: &Places, credential: &Path, duration: Duration) -> Result<()> {
    let (actor, started) = (Actor::new(places, credential, None)?, Instant::now());
    let (scratch, cache) = (actor.scratch()?, actor.cache());
    let mut disk = Disk::create(scratch.path())?;
    while started.elapsed() < duration {
        for _ in 0..fastrand::u8(..3) {
            actor.recorder.note(Event::Fault(disk.change(&actor)?.into()))?;
        }
        disk.back_up(&actor, &cache)?;
        host::harm_cache(&actor, &cache)?;
        sleep(random_time(0..500));
    }
    Ok(())
}

/// It is the qcow2 image `disk` in its folder.
struct Disk<'a> {
    folder: &'a Path,
    sectors: usize,
    /// The one that the last confirmed backup began.
    bitmap: Option<String>,
}

impl<'a> Disk<'a> {
    fn create(folder: &'a Path) -> Result<Self> {
        let disk = Self { folder, sectors: fastrand::usize(SECTORS), bitmap: None };
        disk.qemu_img(&format!("create -f qcow2 disk {}", disk.bytes()))?;
        disk.write([(0, FILLED_BYTES)]).map(|()| disk)
    }

    fn bytes(&self) -> usize {
        self.sectors * SECTOR_BYTES
    }

    /// An offset and a length.
    fn any_stretch(&self, most_sectors: usize) -> (usize, usize) {
        let sectors = fastrand::usize(1..=most_sectors);
        (fastrand::usize(..=self.sectors - sectors) * SECTOR_BYTES, sectors * SECTOR_BYTES)
    }

    /// Makes one change, and says which.
    fn change(&mut self, actor: &Actor) -> Result<&'static str> {
        let (offset, len) = self.any_stretch(1000);
        match fastrand::u8(..12) {
            0 => self.qemu_io([format!("discard {offset} {len}")]).map(|()| "disk partly discarded"),
            1 => self.qemu_io([format!("write -z {offset} {len}")]).map(|()| "disk partly zeroed"),
            2 => self.write([(offset, len)]).map(|()| "disk written in one long stretch"),
            3 => self.resize(fastrand::usize(SECTORS), "--shrink").map(|()| "disk resized"),
            4 => {
                actor.recorder.note(Event::Regrown)?;
                self.shrink_and_regrow().map(|()| "disk shrunk and grown back")
            }
            _ => {
                let writes = (0..1 << fastrand::u8(..8)).map(|_| self.any_stretch(12));
                self.write(writes).map(|()| "disk written in scattered places")
            }
        }
    }

    fn resize(&mut self, sectors: usize, option: &str) -> Result<()> {
        self.sectors = sectors;
        self.qemu_img(&format!("resize {option} disk {}", self.bytes()))
    }

    /// This marks nothing. With preallocation QEMU doesn't report the new zeros either.
    fn shrink_and_regrow(&mut self) -> Result<()> {
        let sectors = self.sectors;
        let cut = sectors - fastrand::usize(1..2000);
        // The rest of the cut's cluster keeps its bytes, and loses its marks.
        if fastrand::bool() {
            self.write([(fastrand::usize(cut..sectors.min(cut + 64)) * SECTOR_BYTES, SECTOR_BYTES)])?;
        }
        self.resize(cut, "--shrink")?;
        // QEMU refuses to preallocate if the cut has left the image's file longer than it would then be.
        if fastrand::bool() && self.resize(sectors, "--preallocation=full").is_ok() {
            return Ok(());
        }
        self.resize(sectors, "--preallocation=off")
    }

    fn write(&self, stretches: impl IntoIterator<Item = (usize, usize)>) -> Result<()> {
        let mut commands = Vec::new();
        for (number, (offset, len)) in stretches.into_iter().enumerate() {
            fs::write(self.folder.join(format!("noise{number}")), files::noise(len))?;
            commands.push(format!("write -s noise{number} {offset} {len}"));
        }
        self.qemu_io(commands)
    }

    fn back_up(&mut self, actor: &Actor, cache: &Path) -> Result<()> {
        let next = format!("{:016x}", fastrand::u64(..));
        let granularity = [512, 4096, 4096, 65536][fastrand::usize(..4)];
        self.qemu_img(&format!("bitmap --add -g {granularity} disk {next}"))?;
        self.qemu_img("convert -O raw disk raw")?;
        let content = fs::read(self.folder.join("raw"))?;
        // The path of a socket must be short.
        let sockets = tempfile::tempdir()?;
        let bitmap = self.bitmap.as_ref().map(|name| format!("--bitmap={name}"));
        let (server, uri) = self.export(sockets.path(), bitmap.as_deref())?;
        let export =
            Vec::from_iter(["--nbd", &uri, "--next-bitmap", &next].into_iter().chain(bitmap.as_deref()));
        let data_bytes = content.iter().filter(|&&byte| byte != 0).count() as u64;
        actor.recorder.note(Event::Exported { data_bytes })?;
        let snapshot = host::back_up_by(actor, |options| {
            actor.start_disk(&content, cache, &[options, &export].concat())
        })?;
        drop(server);
        let spent = if snapshot.is_some() { self.bitmap.replace(next) } else { Some(next) };
        spent.map_or(Ok(()), |name| self.qemu_img(&format!("bitmap --remove disk {name}")))
    }

    /// Returns the server and its URI.
    fn export(&self, sockets: &Path, option: Option<&str>) -> Result<(Process, String)> {
        let (socket, ready) = (sockets.join("socket"), sockets.join("pid"));
        let mut command = Command::new("qemu-nbd");
        command.args(["--read-only", "--persistent", "--shared=0", "--socket"]).arg(&socket);
        command.arg("--pid-file").arg(&ready).args(option).arg(self.folder.join("disk"));
        let mut server = Process::start(&mut command)?;
        while !ready.exists() {
            ensure!(!server.wait_for(POLL)?, "qemu-nbd didn't start");
        }
        Ok((server, format!("nbd+unix:///?socket={}", socket.display())))
    }

    fn qemu_img(&self, words: &str) -> Result<()> {
        self.run(Command::new("qemu-img").args(words.split(' ')))
    }

    fn qemu_io(&self, commands: impl IntoIterator<Item = String>) -> Result<()> {
        let commands = commands.into_iter().map(|command| format!("--cmd={command}"));
        self.run(
            Command::new("qemu-io").args(["--cache=unsafe", "--discard=unmap"]).args(commands).arg("disk"),
        )
    }

    fn run(&self, command: &mut Command) -> Result<()> {
        command::run(command.current_dir(self.folder))
    }
}
