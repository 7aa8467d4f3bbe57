//! Small files whose packs aren't in the order of their names.

use std::{collections::HashSet, fs, os::unix::fs::MetadataExt};

use cairn_client::Located;
use cairn_core::{GroupId, ObjectId, ObjectRef, Place, error};
use cairn_env::OsDisk;
use parking_lot::Mutex;

use super::*;
use crate::regroup::regroup;

const FILES: u32 = 6000;
const PACKS: u32 = 20;
const PLENTY: usize = 8 << 20;

/// Gives the pack of a file, and its rank there.
type Layout = fn(u32) -> (u32, u32);
const FRESH: Layout = |file| (file / (FILES / PACKS), file % (FILES / PACKS));
const AGED: Layout = |file| (file % PACKS, file / PACKS);
const SCATTERED: Layout = |file| FRESH(file * 2411 % FILES);
/// As a backup's bins leave them: each pack has a run of each third of the names, in the order of the host's disk.
const BINNED: Layout = |file| {
    let (bin, rank) = (file / 2000, file % 100 * 20 + file % 2000 / 100);
    (rank / 100, bin * 100 + rank % 100)
};

struct Packed {
    scripted: Scripted,
    layout: Layout,
    most_bytes: usize,
    scratch: Arc<OsDisk>,
    /// The packs that each batch reads.
    reads: Arc<Mutex<Vec<HashSet<ObjectId>>>>,
}

impl Source for Packed {
    fn env(&self) -> &Env {
        self.scripted.env()
    }

    fn keys(&self) -> &HostKeys {
        &KEYS
    }

    fn steps_of(&self, file: Entry) -> Steps {
        self.scripted.steps_of(file)
    }

    fn fetch(&self, batches: Batches) -> Fetched {
        let (script, layout, reads) = (self.scripted.script.clone(), self.layout, self.reads.clone());
        let place = Arc::new(move |chunk: &ChunkRef| {
            let (pack, rank) = layout(u32::from_le_bytes(*script.chunks[chunk].first_chunk().unwrap()));
            let pack = ObjectRef { id: ObjectId(pack.into()), group: GroupId(0), len: 8 << 20 };
            Some(Place { pack, offset: rank * 25_000, len: 25_000 })
        });
        let expected = place.clone();
        let located = batches.map_ok(move |batch| {
            let places = batch.chunks.iter().map(&*place).collect();
            Located { batch, places, withheld_bytes: 0 }
        });
        let read = move |Located { batch, places, .. }: Located<Batch>| {
            assert!(batch.chunks.iter().map(&*expected).eq(places.iter().copied()));
            reads.lock().push(places.iter().flatten().map(|place| place.pack.id).collect());
            batch
        };
        self.scripted.fetch(
            regroup(self.env().clone(), located.boxed(), self.scratch.clone(), self.most_bytes)
                .map_ok(read)
                .boxed(),
        )
    }

    fn open(&self, reference: ChunkRef, stored: &[u8]) -> Result<Chunk> {
        self.scripted.open(reference, stored)
    }

    fn read_late(&self, chunk: ChunkRef) -> Result<Chunk> {
        self.scripted.read_late(chunk)
    }
}

/// Nearly all have one chunk. Some have two, and two are long.
fn content(file: u32) -> Vec<u8> {
    let words = if file % 3000 == 1500 {
        700_000
    } else if file % 1000 == 999 {
        70_000
    } else {
        3
    };
    file.to_le_bytes().repeat(words)
}

fn script() -> Script {
    let mut script = Script::default();
    for folder in 0..FILES / 100 {
        script = script.enter(&format!("{folder:02}"));
        for file in folder * 100..(folder + 1) * 100 {
            script = script.name_of(&format!("{file:04}"), &content(file), (file == 2001).then_some(1));
            let entry = script.entries.last_mut().unwrap().as_mut().unwrap();
            (entry.permissions, entry.mtime.seconds) = (0o600 | (file % 64) as u16, file.into());
        }
        script = script.leave();
    }
    let first_name = script.entries.iter().flatten().find(|entry| entry.hard_link.is_some()).unwrap().clone();
    script.entries.push(Some(Entry { name: b"link".into(), ..first_name }));
    script
}

/// Restores, checks the outcome, and counts the visits: the packs that a batch needs and the one before didn't.
/// The second count is of all the packs of all batches.
async fn visits(layout: Layout, most_bytes: usize, walk: Result<()>) -> (usize, usize) {
    visits_with(OsDisk::named("/proc/nowhere"), layout, most_bytes, walk).await
}

async fn visits_with(
    scratch: Arc<OsDisk>,
    layout: Layout,
    most_bytes: usize,
    walk: Result<()>,
) -> (usize, usize) {
    let target = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let scripted = Scripted::new(OsRuntime::current(), script().into());
    let (steps, reads) = (scripted.script.steps(&scripted.script.entries), Arc::new(Mutex::default()));
    let steps = steps.chain(stream::iter(walk.clone().err().map(Err))).boxed();
    let source = Packed { scripted, layout, most_bytes, scratch, reads: reads.clone() };
    let (opened, scope) = (Target::open(target.path(), 0, None).unwrap(), Scope::new(&[], &[]));
    assert_eq!(
        run(source, opened, Arc::default(), steps, scope, |problem| panic!("{}", problem.error)).await,
        walk
    );

    // A walk that fails loses its last, unfinished batch.
    for file in 0..if walk.is_ok() { FILES } else { FILES - 400 } {
        let path = target.path().join(format!("{:02}/{file:04}", file / 100));
        let (status, folder) = (path.metadata().unwrap(), path.parent().unwrap().metadata().unwrap());
        assert!(fs::read(&path).unwrap() == content(file), "{file}");
        assert_eq!((status.mode() & 0o777, status.mtime()), (0o600 | (file % 64), file.into()));
        assert_eq!(status.nlink(), 1 + u64::from(file == 2001 && walk.is_ok()));
        assert_eq!((folder.mode() & 0o777, folder.mtime()), (FOLDER_MODE.into(), 0));
    }
    let reads = reads.lock();
    let later = reads.windows(2).map(|pair| pair[1].difference(&pair[0]).count());
    (reads[0].len() + later.sum::<usize>(), reads.iter().map(HashSet::len).sum())
}

#[tokio::test]
async fn scattered_files_are_restored_pack_by_pack() {
    for layout in [SCATTERED, BINNED] {
        let (visits, reads) = visits(layout, PLENTY, Ok(())).await;
        // The long files and the one with two names aren't held.
        assert!(visits <= PACKS as usize + 5 && reads <= 2 * PACKS as usize + 5, "{visits} {reads}");
    }
}

#[tokio::test]
async fn with_scratch_space_one_stretch_covers_far_more_than_fits_in_memory() {
    let scratch = tempfile::tempdir().unwrap();
    let (visits, _) = visits_with(OsDisk::named(scratch.path()), SCATTERED, 100_000, Ok(())).await;
    assert!(visits <= PACKS as usize + 5 && files_in(scratch.path()).is_empty(), "{visits}");
}

#[tokio::test]
async fn without_scratch_space_each_stretch_visits_each_pack_once() {
    let (visits, reads) = visits(SCATTERED, 500_000, Ok(())).await;
    assert!(
        (2 * PACKS as usize..=3 * PACKS as usize + 5).contains(&visits) && reads < 100,
        "{visits} {reads}"
    );
}

#[tokio::test]
async fn packs_in_the_order_of_names_are_read_as_the_walk_goes() {
    for layout in [FRESH, AGED] {
        assert_eq!(visits(layout, PLENTY, Ok(())).await, visits(layout, 0, Ok(())).await);
    }
}

#[tokio::test]
async fn what_is_held_when_the_walk_fails_is_still_restored() {
    visits(SCATTERED, PLENTY, Err(error!(Io, "the walk failed"))).await;
}
