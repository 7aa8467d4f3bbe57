//! A disk in memory with a dirty bitmap, exported over NBD and backed up into a store in memory.

use std::{
    io::{self, Write},
    ops::Range,
    os::unix::net::{UnixListener, UnixStream},
};

use cairn_content::{
    image::{Address, Disk, DiskReport, Disks, Disproofs, Errand, LateCheck, Moment, Outset},
    totals::Finder,
};
use cairn_core::Level;
use cairn_core::Timestamp;
use cairn_format::{
    series::{Part, Totals},
    snapshot::{Details, Private},
    tree::{BLOCK_BYTES, Extent},
};
use cairn_nbd::protocol::{self, OptionRequest, U32, command, context, magic, option, option_reply, reply};
use cairn_source::trust::SpotCheck;
use zerocopy::{FromZeros, IntoBytes};

use crate::tests::*;

#[derive(Default)]
pub struct Drive {
    pub bytes: Vec<u8>,
    /// These have an item for each block.
    pub marked: Vec<bool>,
    allocated: Vec<bool>,
    pub cluster_bytes: Option<u64>,
    pub lacks_bitmap: bool,
    pub is_torn: bool,
    /// Its first block is written after each read.
    pub is_live: bool,
    /// The next block status calls everything zeros.
    pub races_a_discard: bool,
    /// The notes that the last backup was given.
    pub notes: Vec<String>,
    pub served_bytes: u64,
    pub takes_two_clients: bool,
    /// How much the last backup asked for the zeros of.
    pub mapped_bytes: u64,
}

impl Drive {
    pub fn resize(&mut self, len: usize) {
        self.bytes.truncate(len);
        self.bytes.extend_from_slice(&vec![0; len - self.bytes.len()]);
        [&mut self.marked, &mut self.allocated]
            .into_iter()
            .for_each(|map| map.resize(len.div_ceil(BLOCK_BYTES), false));
    }

    /// Gives each of these blocks bytes that no other has. Those past the end are left out.
    pub fn write(&mut self, blocks: Range<usize>) {
        self.change(blocks, true, |bytes| {
            blake3::Hasher::new().update(&fastrand::u128(..).to_le_bytes()).finalize_xof().fill(bytes);
        });
    }

    pub fn zero(&mut self, blocks: Range<usize>, stays_allocated: bool) {
        self.change(blocks, stays_allocated, |bytes| bytes.fill(0));
    }

    fn change(&mut self, blocks: Range<usize>, is_allocated: bool, fill: impl Fn(&mut [u8])) {
        let (blocks, len) = (blocks.start..blocks.end.min(self.marked.len()), self.bytes.len());
        fill(&mut self.bytes[blocks.start * BLOCK_BYTES..len.min(blocks.end * BLOCK_BYTES)]);
        self.marked[blocks.clone()].fill(true);
        self.allocated[blocks].fill(is_allocated);
    }

    /// Returns whether the client gets the map of zeros, and whether the bitmap.
    fn greet(&self, stream: &mut UnixStream) -> io::Result<[bool; 2]> {
        stream.write_all(b"NBDMAGICIHAVEOPT\0\x03").and(stream.read_exact(&mut [0; 4]))?;
        let (mut asked, mut agreed) = (OptionRequest::new_zeroed(), [false; 2]);
        while asked.option != option::GO {
            stream.read_exact(asked.as_mut_bytes())?;
            let mut names = vec![0; asked.len.get() as usize];
            stream.read_exact(&mut names)?;
            let export = [&[0; 2][..], &self.bytes.len().to_be_bytes(), &[0, 3]].concat();
            let contexts = [&b"\0\0\0\0base:allocation"[..], b"\0\0\0\x01qemu:dirty-bitmap:b"];
            let replies = match asked.option.get() {
                option::GO => vec![(option_reply::INFO, &export[..])],
                option::SET_META_CONTEXT => {
                    agreed = contexts.map(|it| names.windows(it.len() - 4).any(|name| *name == it[4..]));
                    agreed[1] &= !self.lacks_bitmap;
                    (0..2)
                        .filter(|&it| agreed[it])
                        .map(|it| (option_reply::META_CONTEXT, contexts[it]))
                        .collect()
                }
                _ => Vec::new(),
            };
            for (kind, data) in replies.iter().chain(&[(option_reply::ACK, &[][..])]) {
                let fields = [asked.option.get(), *kind, data.len() as u32].map(U32::new);
                stream.write_all(&[&magic::OPTION_REPLY.to_be_bytes(), fields.as_bytes(), data].concat())?;
            }
        }
        Ok(agreed)
    }

    fn serve(drive: &Mutex<Self>, mut stream: UnixStream) -> io::Result<()> {
        let [has_zeros, has_bitmap] = drive.lock().greet(&mut stream)?;
        let mut request = protocol::Request::new_zeroed();
        while stream.read_exact(request.as_mut_bytes()).is_ok() && request.command != command::DISC {
            let drive = &mut *drive.lock();
            let (start, len) = (request.offset.get() as usize, request.len.get() as usize);
            let mut send = |flags: u16, kind: u16, data: &[u8]| {
                let head = [magic::STRUCTURED_REPLY, u32::from(flags) << 16 | u32::from(kind)].map(U32::new);
                stream.write_all(
                    &[head.as_bytes(), request.cookie.as_bytes(), &(data.len() as u32).to_be_bytes(), data]
                        .concat(),
                )
            };
            if request.command == command::READ {
                drive.served_bytes += len as u64;
                send(
                    reply::FLAG_DONE,
                    reply::OFFSET_DATA,
                    &[request.offset.as_bytes(), &drive.bytes[start..][..len]].concat(),
                )?;
                if drive.is_live {
                    drive.write(0..1);
                }
                continue;
            }
            let status = |id: u32, map: &[bool], flags: [u32; 2]| {
                let runs = map[start / BLOCK_BYTES..].chunk_by(bool::eq);
                let words =
                    runs.flat_map(|run| [(run.len() * BLOCK_BYTES) as u32, flags[usize::from(run[0])]]);
                Vec::from_iter([id].into_iter().chain(words).flat_map(u32::to_be_bytes))
            };
            if has_bitmap {
                send(
                    if has_zeros { 0 } else { reply::FLAG_DONE },
                    reply::BLOCK_STATUS,
                    &status(1, &drive.marked, [0, context::STATE_DIRTY]),
                )?;
            }
            if !has_zeros {
                continue;
            }
            drive.mapped_bytes += len as u64;
            let is_right = !std::mem::take(&mut drive.races_a_discard);
            let allocated = Vec::from_iter(drive.allocated.iter().map(|&it| it && is_right));
            // A hole alone doesn't promise zeros.
            send(
                reply::FLAG_DONE,
                reply::BLOCK_STATUS,
                &status(0, &allocated, [context::STATE_ZERO, context::STATE_HOLE]),
            )?;
        }
        Ok(())
    }
}

struct Hypervisor {
    drive: Arc<Mutex<Drive>>,
    folder: TempDir,
    errand: Errand,
}

impl Disks for Hypervisor {
    fn open(&self, notes: &BTreeMap<String, String>) -> Result<Moment> {
        self.drive.lock().notes = notes.values().cloned().collect();
        let cluster_bytes = self.drive.lock().cluster_bytes;
        let may_change = self.drive.lock().is_live;
        let takes_two_clients = self.drive.lock().takes_two_clients;
        let (socket, drive) = (self.folder.path().join("s"), self.drive.clone());
        let listener = UnixListener::bind(&socket)?;
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten().take(1 + usize::from(takes_two_clients)) {
                let drive = drive.clone();
                std::thread::spawn(move || Drive::serve(&drive, stream));
            }
        });
        let disk = Disk {
            name: "vda.raw".into(),
            address: Address::unix(socket, ""),
            bitmap: Some("b".into()),
            note: "next".into(),
            cluster_bytes,
            is_staged: false,
            takes_two_clients,
            may_change,
            is_encrypted: false,
        };
        Ok(Moment {
            disks: vec![disk],
            files: vec![("definition".into(), b"text".into())],
            ..Moment::default()
        })
    }

    fn is_hurried(&self) -> bool {
        self.errand == Errand::SaveFirst
    }

    fn errand(&self) -> Errand {
        self.errand.clone()
    }

    fn confirm(&self) -> Result<Vec<String>> {
        ensure!(!self.drive.lock().is_torn, Io, "the job is gone");
        Ok(Vec::new())
    }
}

pub struct Guest {
    pub drive: Arc<Mutex<Drive>>,
    pub(super) store: Store,
    pub cache: TempDir,
    pub parent: Option<Parent>,
    record: Option<(Details, Private)>,
    pub spot_check: SpotCheck,
    pub level: Level,
    pub flaws: Vec<String>,
    /// What the last backup took the disk of its parent to hold. `None` spares it that work.
    pub bytes_before: Option<u64>,
}

impl Guest {
    pub fn new(len: usize) -> Self {
        let (drive, store, parent, record, spot_check, flaws) = Default::default();
        let guest = Self {
            drive,
            store,
            cache: tempfile::tempdir().unwrap(),
            parent,
            record,
            spot_check,
            level: Level::NEWEST,
            flaws,
            bytes_before: None,
        };
        guest.drive.lock().resize(len);
        guest
    }

    pub fn back_up(&mut self) -> Result<DiskReport> {
        self.run(Errand::Save)
    }

    pub fn run(&mut self, errand: Errand) -> Result<DiskReport> {
        let is_dry = errand == Errand::Check;
        let hypervisor = Hypervisor { drive: self.drive.clone(), folder: tempfile::tempdir()?, errand };
        let (source, observer) = (Source::images(Path::new("g"), Arc::new(hypervisor))?, Record::default());
        let (images, cache) = (source.as_images().unwrap(), FileCache::of(self.cache.path(), SourceId(1))?);
        *images.outset.lock() = Outset {
            parent: self.record.clone(),
            is_same_series: true,
            is_forced: false,
            level: self.level,
            spot_check: self.spot_check.clone(),
        };
        *images.late_check.lock() = LateCheck::open(self.cache.path().join("late"), Timestamp(1), None).0;
        *images.disproofs.lock() = Disproofs::open(self.cache.path().join("missed"), false).into();
        self.drive.lock().served_bytes = 0;
        self.drive.lock().mapped_bytes = 0;
        let mut setup = Setup::new(KEYS, CHUNK_BYTES, &observer);
        (setup.destination, setup.parent, setup.cache) = (Some(&self.store as _), self.parent, Some(&cache));
        let root = setup.run(|stages| {
            if let Some(bytes) = &mut self.bytes_before {
                *bytes = images.weigh_parents(stages, Path::new("/g"), |_| true)[0].1;
            }
            let root = source.read(stages, None, 2, &mut Survey::default());
            assert!(!stages.inventory.is_made());
            root
        })?;
        images.late_check.lock().close(Timestamp(1));
        let report = source.disk_reports().remove(0);
        if is_dry {
            return Ok(report);
        }
        images.disproofs.lock().note_commit();
        cache.tidy(root, cache.has_grown_by_a_quarter())?;
        let details =
            Details { root, paths: source.paths(), tags: Vec::new(), files: 0, bytes: 0, flawed_files: 0 };
        let mut private = Private { disks: images.saved_disks(), ..Private::default() };
        let totals = Some(Totals { files: 1, bytes: report.bytes_of_data });
        private.contents.parts.push(Part { path: b"/g/vda.raw".into(), totals, is_passing: false });
        self.record = Some((details, private));
        self.parent = Some(Parent { root, is_whole: true });
        self.flaws = observer.flaws.lock().clone();
        self.drive.lock().marked.fill(false);
        Ok(report)
    }

    fn chunk(&self, reference: ChunkRef) -> Chunk {
        self.store.chunks.lock()[&reference.id].clone()
    }

    pub fn image(&self) -> Extent {
        let found = Finder::new(self.parent.unwrap().root)
            .find(&|node| Some(self.chunk(node)), Path::new("/g/vda.raw"));
        found.flatten().unwrap().extent().unwrap()
    }

    /// Compares the last snapshot with the drive, read in order and at random. Returns the most nodes above any byte.
    pub fn compare(&self) -> usize {
        let drive = self.drive.lock();
        let check = |start: u64, region: &Region| {
            let mut chunks = region.chunks().map(|chunk| Ok(self.chunk(chunk)));
            let bytes = region.chunk.map_or_else(
                || vec![0; region.len as usize].into(),
                |_| region.bytes(&KEYS, &mut chunks).unwrap(),
            );
            assert!(
                bytes == drive.bytes[start as usize..][..region.len as usize],
                "other bytes from {start} on"
            );
        };
        let (mut ahead, mut start, mut most_depth) = (vec![(Region::from(self.image()), 0)], 0, 0);
        while let Some((region, depth)) = ahead.pop() {
            if let Some(node) = region.node() {
                ahead.extend(
                    region.parts(&self.chunk(node)).unwrap().into_iter().rev().map(|part| (part, depth + 1)),
                );
                continue;
            }
            check(start, &region);
            let wanted = fastrand::u64(..region.len);
            let [(offset, piece)] = region.narrowed(wanted..wanted + 1).try_into().unwrap();
            assert!(piece.chunks().count() <= 1 && (offset..offset + piece.len).contains(&wanted));
            check(start + offset, &piece);
            (start, most_depth) = (start + region.len, most_depth.max(depth));
        }
        assert_eq!(start, drive.bytes.len() as u64);
        most_depth
    }

    /// Drops all that the last snapshot doesn't list as a child, as collection does.
    pub fn collect(&self) {
        let (mut ahead, mut kept) = (vec![self.parent.unwrap().root], HashMap::new());
        while let Some(chunk) = ahead.pop().map(|reference| self.chunk(reference)) {
            ahead.extend(&chunk.children);
            kept.insert(chunk.id(), chunk);
        }
        *self.store.chunks.lock() = kept;
    }

    /// With each chunk's rows in its pack and in the index.
    pub fn stored_bytes(&self) -> usize {
        self.store.chunks.lock().values().map(|chunk| chunk.most_stored_bytes() + 100).sum()
    }
}
