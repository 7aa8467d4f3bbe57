//! Changed regions of large files.

use std::io::Cursor;

use rustc_hash::FxHashSet;

use super::*;

/// Three sections.
const FILE_BYTES: usize = 1200 << 10;
/// The cost of a night on which every changed chunk is a patch, and of one on which none is.
const PATCHED_BYTES: usize = FILE_BYTES / 3;
const WHOLE_BYTES: usize = FILE_BYTES / 2;

/// A file in which most chunks change each night.
struct Table {
    host: Host,
    bytes: Vec<u8>,
    night: usize,
}

impl Table {
    /// After its first backup.
    fn saved() -> Self {
        let mut table = Self { host: Host::new(), bytes: noise(1, FILE_BYTES), night: 0 };
        table.save("table");
        table
    }

    /// Each night's changes lie a little beyond the last ones, so patches grow.
    fn update(&mut self) {
        self.update_rows_of(1301);
    }

    fn update_rows_of(&mut self, row_bytes: usize) {
        self.night += 1;
        for row in self.bytes.chunks_exact_mut(row_bytes) {
            row[self.night * 37 % row_bytes] ^= 0xff;
        }
    }

    /// Returns the bytes of data that the backup offered.
    fn save(&mut self, name: &str) -> usize {
        self.host.write(name, &self.bytes);
        assert_eq!(self.host.back_up().flaws, [""; 0]);
        self.host.assert_saved();
        self.host.store.data_bytes.swap(0, Relaxed) as usize
    }

    fn next_night(&mut self) -> usize {
        self.update();
        self.save("table")
    }

    fn regions(&self) -> Vec<Region> {
        self.host.extents(self.host.entry(&self.host.path("table")).kind.extent().unwrap())
    }

    fn patches(&self) -> Vec<Region> {
        self.regions().into_iter().filter(|region| region.patch.is_some()).collect()
    }
}

impl Host {
    fn log(&self) -> PathBuf {
        self.cache.path().join("signatures").join(self.series.to_string())
    }

    fn log_bytes(&self) -> usize {
        self.log().metadata().map_or(0, |found| found.len() as usize)
    }
}

#[test]
fn weeks_of_small_changes_cost_a_fraction_from_the_first_and_leave_the_cache_in_bounds() {
    let mut table = Table::saved();
    let first_bytes = table.host.log_bytes();
    let costs: Vec<_> = (0..40).map(|_| table.next_night()).collect();
    // An edit costs a block, so a tenth of the file is the least that a night can take.
    assert!(costs[0] < FILE_BYTES / 7 && costs.iter().sum::<usize>() < 40 * FILE_BYTES * 3 / 10, "{costs:?}");
    assert!(costs.iter().any(|&cost| cost > FILE_BYTES / 3), "it never started afresh: {costs:?}");
    assert!(costs[25..].iter().any(|&cost| cost < FILE_BYTES / 6), "{costs:?}");
    assert!(table.host.log_bytes() < 5 * first_bytes);
}

#[test]
fn weeks_of_changes_to_nearly_every_chunk_are_saved_exactly() {
    let mut table = Table::saved();
    let first_bytes = table.host.log_bytes();
    let night = |_| {
        table.update_rows_of(701);
        table.save("table")
    };
    let costs: Vec<_> = (0..40).map(night).collect();
    // An edit costs a block, which comes to 23% of the file. Patches then grow, until the file is stored afresh each week.
    assert!(costs.iter().step_by(7).all(|&cost| cost < FILE_BYTES / 4), "{costs:?}");
    assert!(costs.iter().sum::<usize>() < 40 * FILE_BYTES * 45 / 100, "{costs:?}");
    assert!(table.host.log_bytes() < 5 * first_bytes);
}

#[test]
fn a_night_that_stores_only_patches_writes_no_signatures() {
    let mut table = Table::saved();
    let before = fs::read(table.host.log()).unwrap();
    let long = table.regions().into_iter().scan(0, |end, region| {
        *end += region.len as usize;
        Some((*end - region.len as usize, region.len))
    });
    long.filter(|(_, len)| *len > 1000).for_each(|(start, _)| table.bytes[start + 9] ^= 1);
    table.save("table");
    assert!(table.patches().len() > 300);
    let after = fs::read(table.host.log()).unwrap();
    // Only the landmarks and prints are new.
    assert!(after.starts_with(&before) && after.len() < before.len() + before.len() / 4);
}

#[test]
fn an_unchanged_patch_is_recognised_without_signatures_and_whole_chunks_are_signed_anew() {
    let mut table = Table::saved();
    table.next_night();
    let before = table.regions();
    assert!(table.patches().len() > before.len() / 2);
    signatures::erase(table.host.cache.path()).unwrap();
    assert!(table.save("table") < 100);
    assert_eq!(table.regions(), before);

    // An earlier release left such a parent.
    let mut table = Table::saved();
    signatures::erase(table.host.cache.path()).unwrap();
    fs::create_dir(table.host.cache.path().join("bases")).unwrap();
    fs::write(table.host.cache.path().join("bases/0123456789abcdef"), "a chunk").unwrap();
    assert!(table.next_night() > WHOLE_BYTES);
    assert!(table.next_night() < FILE_BYTES / 5);
    assert!(!table.host.cache.path().join("bases").exists());
}

#[test]
fn a_dump_with_a_new_name_finds_its_bases_after_shifting_by_sections() {
    for has_new_series in [false, true] {
        let mut table = Table { host: Host::new(), bytes: noise(1, FILE_BYTES), night: 0 };
        let mut dump = |night: u64, inserted: usize| {
            table.update();
            table.bytes.splice(100_000..100_000, noise(2 + night, inserted));
            table.host.series = SourceId(if has_new_series { night } else { 0 });
            let path = PathBuf::from(format!("/shop-{night}.sql"));
            let source = Source::stream(&path, Box::new(Cursor::new(table.bytes.clone()))).unwrap();
            table.host.try_back_up(&source).unwrap();
            assert!(table.host.content(&table.host.entry(&path)) == table.bytes);
            (table.host.store.data_bytes.swap(0, Relaxed) as usize - inserted) * 100 / table.bytes.len()
        };
        let percents = [dump(0, 0), dump(1, 0), dump(2, 700_000), dump(3, 0), dump(4, 5), dump(5, 5)];
        assert!(percents[1..].iter().all(|&percent| percent < 20), "{percents:?}");
        assert_eq!(fs::read_dir(table.host.log().parent().unwrap()).unwrap().count(), 2);
        assert!(table.host.log_bytes() < table.bytes.len() / 2);
    }
}

#[test]
fn a_lost_base_is_done_without() {
    let mut table = Table::saved();
    table.next_night();
    let patches = table.patches();
    let (base, patch) = (patches[10].chunks().nth(1).unwrap(), patches[50].chunk.unwrap());
    table.host.store.chunks.lock().retain(|id, _| ![base.id, patch.id].contains(id));
    table.host.parent.as_mut().unwrap().is_whole = false;
    assert_eq!(table.host.back_up().read, ["table"]);
    table.host.assert_saved();
}

#[test]
fn a_snapshot_that_is_never_committed_leaves_the_signatures_of_use() {
    let mut table = Table::saved();
    let committed = table.host.parent;
    for _ in 0..3 {
        table.host.parent = committed;
        assert!(table.next_night() < PATCHED_BYTES);
    }
}

#[test]
fn a_damaged_or_stale_log_or_index_costs_only_bytes() {
    let (mut table, mut rng) = (Table::saved(), fastrand::Rng::with_seed(1));
    let paths = [table.host.log(), table.host.log().with_extension("index")];
    let mut versions: [Vec<Vec<u8>>; 2] = Default::default();
    for night in 0..24 {
        (0..2).for_each(|file| versions[file].push(fs::read(&paths[file]).unwrap()));
        let mut bytes = rng.choice(&versions[night % 2]).unwrap().clone();
        let (len, at) = (bytes.len(), rng.usize(..bytes.len()));
        match night / 2 % 4 {
            0 => {}
            1 => (0..len / 300 + 1).for_each(|_| bytes[rng.usize(..len)] ^= 1 << rng.u8(..8)),
            2 => bytes.truncate(at),
            _ => bytes.copy_within(..at / 2, at / 2),
        }
        fs::write(&paths[night % 2], bytes).unwrap();
        table.next_night();
    }
    let costs = [(); 3].map(|()| table.next_night());
    assert!(costs.iter().any(|&cost| cost < PATCHED_BYTES), "{costs:?}");
}

#[test]
fn no_base_is_kept_for_sixty_days_whether_or_not_its_file_changes() {
    for keeps_changing in [false, true] {
        let mut table = Table::saved();
        table.next_night();
        let bases: Vec<_> = table.patches().iter().flat_map(|patch| patch.patch.clone()).collect();
        let is_kept = |table: &Table| {
            let held: FxHashSet<_> = table.patches().iter().flat_map(Region::chunks).collect();
            bases.iter().flat_map(|patch| &patch.bases).any(|base| held.contains(base))
        };
        for today in [20, 41, 54, 60] {
            assert!(today > 54 || is_kept(&table));
            table.host.days = Days { today, of_parent: table.host.days.today };
            if keeps_changing {
                table.next_night();
            } else {
                table.host.back_up();
            }
        }
        assert!(!is_kept(&table));
        table.host.assert_saved();
    }
}

#[test]
fn a_file_that_has_shrunk_keeps_its_bases_no_longer() {
    let mut table = Table { host: Host::open_to_all(), bytes: noise(1, FILE_BYTES / 2), night: 0 };
    table.host.write_public("table", 0);
    for _ in 0..2 {
        table.next_night();
    }
    table.update();
    table.bytes.truncate(5000);
    table.save("table");
    assert!(!table.patches().is_empty());
    table.host.days.today = 60;
    assert_eq!(table.host.back_up().read, ["table"]);
    assert_eq!(table.patches(), []);
}

#[test]
fn the_signatures_of_a_deleted_file_go_within_four_weeks_and_those_of_an_idle_one_stay() {
    let mut table = Table::saved();
    let one_bytes = table.host.log_bytes();
    table.host.write("other", noise(2, FILE_BYTES / 8));
    table.host.back_up();
    assert!(table.host.log_bytes() > one_bytes);
    fs::remove_file(table.host.path("other")).unwrap();
    table.host.back_up();
    table.host.days.today = 28;
    table.host.back_up();
    assert_eq!(table.host.log_bytes(), one_bytes);
    table.host.store.data_bytes.store(0, Relaxed);
    assert!(table.next_night() < FILE_BYTES / 5);
}

#[test]
fn a_job_whose_room_others_have_taken_is_advised_a_limit_that_is_enough() {
    let mut host = Host::new();
    host.base_cache_bytes = 1 << 20;
    let others = host.cache.path().join("signatures");
    std::fs::create_dir_all(&others).unwrap();
    std::fs::File::create(others.join("other")).unwrap().set_len(64 << 20).unwrap();
    let night = |host: &mut Host, seed| {
        host.write("table", noise(seed, 16 * FILE_BYTES));
        host.back_up().shortage
    };
    let shortage = night(&mut host, 0).unwrap();
    assert_eq!((shortage.room_bytes, shortage.is_full), (0, true));
    host.base_cache_bytes = shortage.wanted_bytes;
    assert_eq!(night(&mut host, 1), None);
}

#[test]
fn blocks_double_until_a_first_backup_fits_and_every_file_gains_from_its_first_change() {
    let (mut host, room_bytes) = (Host::new(), 8 * FILE_BYTES / 10);
    host.base_cache_bytes = room_bytes as u64;
    let mut tables: Vec<_> = (0..8).map(|seed| noise(seed, FILE_BYTES)).collect();
    let mut night = |host: &mut Host, night: usize| {
        for (number, table) in tables.iter_mut().enumerate() {
            table.iter_mut().skip(night).step_by(20_011).for_each(|byte| *byte ^= 1);
            host.write(&format!("table-{}", char::from(b'a' + number as u8)), table);
        }
        let shortage = host.back_up().shortage;
        host.assert_saved();
        assert!(host.log_bytes() as u64 <= host.base_cache_bytes);
        shortage
    };
    let shortage = night(&mut host, 0).unwrap();
    assert!(!shortage.is_full && shortage.block_bytes > 128 && shortage.wanted_bytes > room_bytes as u64);
    night(&mut host, 1);
    for entry in host.saved().values() {
        let regions = host.extents(entry.kind.extent().unwrap());
        assert!(regions.iter().filter(|region| region.patch.is_some()).count() > 25);
    }

    host.base_cache_bytes = 100_000;
    assert!(night(&mut host, 2).unwrap().is_full);
    host.base_cache_bytes = 1 << 30;
    assert_eq!(night(&mut host, 3), None);
    host.store.data_bytes.store(0, Relaxed);
    night(&mut host, 4000);
    assert!(host.store.data_bytes.load(Relaxed) < 8 * 60 * 400);
}

#[test]
fn files_that_are_new_each_night_leave_no_signatures_behind() {
    let mut table = Table::saved();
    let one_bytes = table.host.log_bytes();
    for night in 10..22 {
        table.bytes = noise(night, FILE_BYTES);
        table.save("table");
        assert!(table.host.log_bytes() < 5 * one_bytes);
    }
}

#[test]
fn a_second_backup_of_the_same_job_goes_without_signatures() {
    let mut table = Table::saved();
    let (before, running) = (fs::read(table.host.log()).unwrap(), fs::File::open(table.host.log()).unwrap());
    running.lock().unwrap();
    assert!(table.next_night() > WHOLE_BYTES);
    assert_eq!(fs::read(table.host.log()).unwrap(), before);
}

#[test]
fn a_second_read_agrees_with_a_first_that_made_patches() {
    let mut table = Table::saved();
    table.update();
    table.host.write("table", &table.bytes);
    let path = table.host.path("table");
    let append = move || {
        std::io::Write::write_all(&mut fs::File::options().append(true).open(&path).unwrap(), b"more")
    };
    table.host.on_open = Some(Box::new(move || append().unwrap()));
    assert_eq!(table.host.back_up().flaws, [""; 0]);
    assert!(!table.patches().is_empty());
}

/// From a file's second change on, prints decide which chunks are unchanged.
#[test]
fn no_flip_swap_shift_or_reversion_is_missed_whatever_happens_to_the_log() {
    let (mut table, mut rng) = (Table::saved(), fastrand::Rng::with_seed(2));
    let mut earlier = vec![table.bytes.clone()];
    for night in 0..30 {
        for _ in 0..20 {
            let at = rng.usize(..FILE_BYTES - 5000);
            match rng.u8(..4) {
                0 => table.bytes[at] ^= 1 << rng.u8(..8),
                1 => table.bytes[at..at + 32].rotate_left(16),
                2 if night % 3 == 0 => table.bytes[at..].rotate_right(rng.usize(..3000)),
                _ => table.bytes[at..][..5000].copy_from_slice(&rng.choice(&earlier).unwrap()[at..][..5000]),
            }
        }
        if night % 4 == 3 {
            let mut log = fs::read(table.host.log()).unwrap();
            log.iter_mut().step_by(997).for_each(|byte| *byte ^= 1);
            fs::write(table.host.log(), log).unwrap();
        }
        table.save("table");
        earlier.push(table.bytes.clone());
    }
}

#[test]
fn a_print_keeps_no_shared_chunk_that_a_closed_file_may_not_have() {
    let mut host = Host::open_to_all();
    host.write_public("table", 0);
    let secret = [vec![0; 9000], b"hunter2".into(), vec![0; 9000]].concat();
    let mut table = [noise(1, 300 << 10), secret, noise(2, 9000)].concat();
    for (night, mode) in [0o644, 0o644, 0o644, 0o600].into_iter().enumerate() {
        table[night] ^= 1;
        host.write("table", &table);
        host.set_mode("table", mode);
        host.back_up();
        let regions = host.extents(host.entry(&host.path("table")).kind.extent().unwrap());
        let shows_secret =
            |chunk: &ChunkRef| host.chunk(*chunk).content.windows(4).any(|it| it == b"unte" || it == b"ter2");
        let holders: Vec<_> = regions.iter().flat_map(Region::chunks).filter(shows_secret).collect();
        assert!(!holders.is_empty() && holders.iter().all(|chunk| chunk.is_private() == (mode == 0o600)));
    }
}

#[test]
fn a_sheet_that_outgrows_memory_serves_like_any_other_and_is_rewritten_in_its_place() {
    let mut table = Table { host: Host::new(), bytes: noise(1, 12 << 20), night: 0 };
    table.host.chunk_bytes = 32 << 10;
    table.save("table");
    let first_bytes = table.host.log_bytes();
    for night in 1..3 {
        table.bytes[night << 22..][..100_000].copy_from_slice(&noise(night as u64 + 1, 100_000));
        table.bytes.iter_mut().skip(night).step_by(30_000).for_each(|byte| *byte ^= 1);
        assert!(table.save("table") < 1 << 20);
    }
    assert!(table.host.log_bytes() < first_bytes + first_bytes / 10);
}

#[test]
fn a_quiet_section_gets_a_quarter_of_the_signatures_and_fine_ones_once_it_is_stored_anew() {
    let mut table = Table { host: Host::new(), bytes: noise(1, 12 << 20), night: 0 };
    table.host.chunk_bytes = 64 << 10;
    table.save("table");
    let fine_bytes = table.host.log_bytes();
    let flip = |table: &mut Table, night: usize, step: usize| {
        table.bytes.iter_mut().skip(night * 100_000).step_by(step).for_each(|byte| *byte ^= 1);
        table.save("table") / table.bytes.len().div_ceil(step)
    };
    let costs = [0, 1, 2].map(|night| flip(&mut table, night, 1_000_000));
    assert!(costs[0] < 200 && costs[1..].iter().all(|cost| (400..1200).contains(cost)), "{costs:?}");
    assert!(table.host.log_bytes() < fine_bytes / 3);
    table.bytes = noise(2, 12 << 20);
    table.save("table");
    let costs = [0, 1].map(|night| flip(&mut table, night, 30_000));
    assert!(costs[0] < 200 && costs[1] < 400, "{costs:?}");
}

#[test]
fn a_file_of_forty_times_the_cache_is_patched_all_over_from_its_first_change() {
    let mut table = Table { host: Host::new(), bytes: noise(1, 16 << 20), night: 0 };
    (table.host.chunk_bytes, table.host.base_cache_bytes) = (64 << 10, (16 << 20) / 40);
    table.host.write("table", &table.bytes);
    assert_eq!(table.host.back_up().shortage.map(|it| (it.block_bytes, it.is_full)), Some((512, false)));
    table.host.store.data_bytes.store(0, Relaxed);
    table.bytes.iter_mut().step_by(300_007).for_each(|byte| *byte ^= 1);
    assert!(table.save("table") < 56 * 700 + 200_000);
    assert!(table.patches().len() >= 54);
}

#[test]
fn the_log_of_a_job_that_another_has_followed_goes_within_days_unless_it_runs_again() {
    for runs_again in [false, true] {
        let mut table = Table::saved();
        let (first_log, first_parent) = (table.host.log(), table.host.parent);
        (table.host.series, table.bytes) = (SourceId(2), noise(2, FILE_BYTES));
        table.save("table");
        if runs_again {
            (table.host.series, table.host.parent_series, table.host.parent) =
                (SourceId(1), None, first_parent);
            table.host.back_up();
        }
        let index = fs::File::open(first_log.with_extension("index")).unwrap();
        index
            .set_modified(index.metadata().unwrap().modified().unwrap() - Duration::from_secs(4 * 86_400))
            .unwrap();
        (table.host.series, table.host.parent_series) = (SourceId(2), None);
        table.host.back_up();
        assert_eq!(first_log.exists(), runs_again);
    }
}

#[test]
fn a_bit_that_flips_while_a_patch_is_made_fails_the_backup() {
    use cairn_content::cut::{FilePatches, New, Patcher, sharing::Privacy};

    for flip in [0, 1] {
        let mut table = Table::saved();
        let old = table.host.entry(&table.host.path("table")).kind.extent();
        let mut content = table.bytes[..table.regions()[0].len as usize].to_vec();
        content[0] ^= 0xff;
        table.host.on_start = Some(Box::new(move |stages| {
            let (cutter, privacy, range) = (stages.cutter, Privacy::Nothing, 0..FILE_BYTES as u64);
            let name = privacy.name_chunk(&KEYS, &content);
            content[0] ^= flip;
            let (file, old) =
                (FilePatches::new(cutter, old, privacy), cutter.old_content(old, &range, privacy));
            let mut patcher = Patcher::new(cutter, &file, &old.into(), &range).unwrap();
            let new = New { offset: 0, id: name.id, content: &content };
            assert_eq!(patcher.patch(new, &name, &mut stages.outboxes.open()).is_some(), flip == 0);
        }));
        let source = Source::files(&[table.host.path("")], Filter::default()).unwrap();
        let failure = table.host.try_back_up(&source).err();
        assert_eq!(failure.map(|error| error.message.contains("memory")), (flip != 0).then_some(true));
    }
}

impl Table {
    const PAGE_BYTES: usize = 4 << 10;

    /// It has 128 chunks of eight pages.
    fn of_pages() -> Self {
        let mut table = Self { host: Host::new(), bytes: noise(1, 4 << 20), night: 0 };
        table.host.chunk_bytes = 32 << 10;
        table.save("table");
        table
    }

    fn rewrite_pages(&mut self, count: usize) {
        self.night += 1;
        let mut rng = fastrand::Rng::with_seed(self.night as u64);
        for _ in 0..count {
            let start = rng.usize(..self.bytes.len() / Self::PAGE_BYTES) * Self::PAGE_BYTES;
            self.bytes[start..][..Self::PAGE_BYTES].copy_from_slice(&noise(rng.u64(..), Self::PAGE_BYTES));
        }
    }
}

#[test]
fn a_late_patch_repeats_little_of_the_earlier_ones_and_none_of_those_is_kept_for_sixty_days() {
    let mut table = Table::of_pages();
    let night = |_| {
        table.rewrite_pages(40);
        table.save("table") * 100 / (40 * Table::PAGE_BYTES)
    };
    let percents = Vec::from_iter((0..10).map(night));
    assert!(percents[5..].iter().sum::<usize>() / 5 < 180, "{percents:?}");

    let scripts = FxHashSet::from_iter(table.patches().iter().flat_map(|region| region.chunk));
    for (today, is_kept) in [(30, true), (60, false)] {
        table.host.days = Days { today, of_parent: table.host.days.today };
        table.rewrite_pages(40);
        table.save("table");
        let bases = Vec::from_iter(table.patches().iter().flat_map(|region| region.chunks().skip(1)));
        assert_eq!(bases.iter().any(|base| scripts.contains(base)), is_kept);
    }
}

#[test]
fn an_earlier_patch_serves_as_no_base_once_it_is_lost_or_its_file_is_closed() {
    for is_lost in [false, true] {
        let mut table = Table { host: Host::open_to_all(), bytes: noise(1, 1 << 20), night: 0 };
        table.host.chunk_bytes = 32 << 10;
        table.host.write_public("table", 0);
        for _ in 0..2 {
            table.rewrite_pages(20);
            table.save("table");
        }
        let scripts = FxHashSet::from_iter(table.patches().iter().map(|region| region.chunk.unwrap().id));
        assert!(scripts.len() > 5);
        if is_lost {
            table.host.store.chunks.lock().retain(|id, _| !scripts.contains(id));
            table.host.parent.as_mut().unwrap().is_whole = false;
        } else {
            table.host.set_mode("table", 0o600);
        }
        table.rewrite_pages(20);
        table.save("table");
        // A lost patch may have been made again.
        let is_allowed = |chunk: ChunkRef| match is_lost {
            true => table.host.store.chunks.lock().contains_key(&chunk.id),
            false => !scripts.contains(&chunk.id),
        };
        assert!(table.regions().iter().flat_map(Region::chunks).all(is_allowed));
    }
}

#[test]
fn a_lone_change_in_a_table_rewrites_only_short_nodes() {
    let mut table = Table::of_pages();
    table.rewrite_pages(100);
    table.save("table");
    let references = |table: &Table| -> usize {
        table.host.store.chunks.lock().values().map(|it| it.children.len()).sum()
    };
    let before = references(&table);
    for _ in 0..8 {
        table.rewrite_pages(1);
        table.save("table");
    }
    let each = (references(&table) - before) / 8;
    assert!(each < 50, "{each} references");
}

#[test]
fn regions_keep_their_ends_when_pages_are_rewritten_and_an_insertion_changes_only_its_own() {
    let lengths = |table: &Table| Vec::from_iter(table.regions().iter().map(|region| region.len));
    let mut table = Table::of_pages();
    table.bytes.insert(lengths(&table)[0] as usize - 1000, 7);
    table.save("table");
    assert_eq!(table.patches().len(), 1);

    let mut table = Table::of_pages();
    let before = lengths(&table);
    table.rewrite_pages(60);
    table.save("table");
    // The last region has no end to keep.
    assert_eq!(lengths(&table)[..before.len() - 1], before[..before.len() - 1]);
}
