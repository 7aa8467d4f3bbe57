//! Changed regions of large files.

use std::io::Cursor;

use rustc_hash::FxHashSet;

use super::*;

/// Three sections.
const FILE_BYTES: usize = 1200 << 10;

/// A file in which nearly every chunk changes each night.
struct Table {
    host: Host,
    bytes: Vec<u8>,
    night: usize,
}

impl Table {
    /// After a first backup, and the first change, which fills the cache.
    fn warm() -> Self {
        let mut table = Self { host: Host::new(), bytes: noise(1, FILE_BYTES), night: 0 };
        table.save("table");
        table.update();
        assert!(table.save("table") > FILE_BYTES / 2);
        table
    }

    fn update(&mut self) {
        self.night += 1;
        for row in self.bytes.chunks_exact_mut(701) {
            row[self.night * 37 % 701] ^= 0xff;
        }
    }

    /// Returns the bytes of data that the backup offered.
    fn save(&mut self, name: &str) -> usize {
        self.host.write(name, &self.bytes);
        assert_eq!(self.host.back_up().flaws, [""; 0]);
        self.host.assert_saved();
        self.host.store.data_bytes.swap(0, Relaxed) as usize
    }

    fn regions(&self) -> Vec<Region> {
        self.host.extents(self.host.entry(&self.host.path("table")).kind.extent().unwrap())
    }

    fn patches(&self) -> Vec<Region> {
        self.regions().into_iter().filter(|region| region.patch.is_some()).collect()
    }

    fn cached(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.host.cache.path().join("bases")).into_iter().flatten();
        files.map(|file| file.unwrap().path()).collect()
    }
}

#[test]
fn weeks_of_small_changes_cost_a_fraction_and_leave_the_cache_no_larger() {
    let mut table = Table::warm();
    let night = |_| {
        table.update();
        table.save("table")
    };
    let costs: Vec<_> = (0..40).map(night).collect();
    assert!(costs.iter().sum::<usize>() < 40 * FILE_BYTES / 4, "{costs:?}");
    // A section's bases are replaced on one night, so that they lie together and die together.
    assert!(costs.iter().any(|&cost| cost > FILE_BYTES / 3), "{costs:?}");
    assert!(costs[25..].iter().any(|&cost| cost < FILE_BYTES / 8), "{costs:?}");
    assert!(table.cached().len() < table.regions().len() * 3 / 2);
}

#[test]
fn an_unchanged_patch_is_recognised_without_its_base() {
    let mut table = Table::warm();
    table.update();
    table.save("table");
    let before = table.regions();
    assert!(table.patches().len() > before.len() / 2);
    fs::remove_dir_all(table.host.cache.path().join("bases")).unwrap();
    assert!(table.save("table") < 100);
    assert_eq!(table.regions(), before);
}

#[test]
fn a_dump_with_a_new_name_finds_its_bases_after_shifting_by_sections() {
    let mut table = Table { host: Host::new(), bytes: noise(1, FILE_BYTES), night: 0 };
    let mut dump = |night: usize, inserted: usize| {
        table.update();
        table.bytes.splice(100_000..100_000, noise(2 + night as u64, inserted));
        let path = PathBuf::from(format!("/shop-{night}.sql"));
        let source = Source::stream(&path, Box::new(Cursor::new(table.bytes.clone()))).unwrap();
        table.host.try_back_up(&source).unwrap();
        assert!(table.host.content(&table.host.entry(&path)) == table.bytes);
        table.host.store.data_bytes.swap(0, Relaxed) as usize - inserted
    };
    let costs = [dump(0, 0), dump(1, 0), dump(2, 700_000), dump(3, 0), dump(4, 0)];
    assert!(costs[1] > FILE_BYTES / 2 && costs[2] < FILE_BYTES / 5, "{costs:?}");
    // What was inserted enters the cache with its own first change.
    assert!(costs[3] < 700_000 + FILE_BYTES / 5 && costs[4] < FILE_BYTES / 5, "{costs:?}");
}

#[test]
fn a_lost_base_is_stored_again_from_the_cache_or_else_done_without() {
    for has_cache in [true, false] {
        let mut table = Table::warm();
        table.update();
        table.save("table");
        let patches = table.patches();
        let (base, patch) = (patches[10].chunks().nth(1).unwrap(), patches[50].chunk.unwrap());
        table.host.store.chunks.lock().retain(|id, _| ![base.id, patch.id].contains(id));
        table.host.parent.as_mut().unwrap().is_whole = false;
        if !has_cache {
            fs::remove_dir_all(table.host.cache.path().join("bases")).unwrap();
        }
        assert_eq!(table.host.back_up().read, ["table"]);
        table.host.assert_saved();
        assert_eq!(table.host.store.chunks.lock().contains_key(&base.id), has_cache);
    }
}

#[test]
fn a_damaged_cache_costs_only_bytes() {
    let mut table = Table::warm();
    for (number, path) in table.cached().iter().enumerate() {
        let mut bytes = fs::read(path).unwrap();
        bytes[20] ^= 1;
        fs::write(path, &bytes[..if number % 2 == 0 { bytes.len() } else { number % 20 }]).unwrap();
    }
    table.update();
    assert!(table.save("table") > FILE_BYTES / 2);
    table.update();
    assert!(table.save("table") < FILE_BYTES / 5);
}

#[test]
fn no_base_is_kept_for_sixty_days_whether_or_not_its_file_changes() {
    for keeps_changing in [false, true] {
        let mut table = Table::warm();
        table.update();
        table.save("table");
        let bases: Vec<_> = table.patches().iter().flat_map(|patch| patch.patch.clone()).collect();
        let is_kept = |table: &Table| {
            let held: FxHashSet<_> = table.patches().iter().flat_map(Region::chunks).collect();
            bases.iter().flat_map(|patch| &patch.bases).any(|base| held.contains(base))
        };
        for today in [20, 41, 54, 60] {
            assert!(today > 54 || is_kept(&table));
            table.host.days = Days { today, of_parent: table.host.days.today };
            if keeps_changing {
                table.update();
                table.save("table");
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
        table.update();
        table.save("table");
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
fn the_cache_keeps_to_its_limit_and_what_fits_goes_on_serving() {
    let mut table = Table::warm();
    table.host.base_cache_bytes = 600 * 4096;
    for _ in 0..4 {
        table.update();
        table.save("table");
        assert!(table.cached().len() <= 608);
    }
    assert!(table.patches().len() > 200);
}

#[test]
fn logs_and_hopeless_files_take_little_or_no_room() {
    let mut table = Table { host: Host::new(), bytes: noise(1, FILE_BYTES), night: 0 };
    for night in 0..3 {
        table.bytes.extend(noise(night, 50_000));
        table.save("table");
    }
    assert_eq!(table.cached().len(), 0);

    for night in 10..15 {
        table.bytes = noise(night, FILE_BYTES);
        table.save("table");
        table.bytes = noise(night + 10, FILE_BYTES / 8);
        table.save(&format!("photo-{night}.jpg"));
    }
    assert_eq!(table.cached().len(), 0);

    // Its first bytes are always the same, so it takes a night to find out.
    for night in 20..25 {
        table.bytes = [noise(1, 10_000), noise(night, FILE_BYTES)].concat();
        table.save("table");
    }
    assert!(table.cached().len() < table.regions().len() / 3);
}

#[test]
fn a_second_read_agrees_with_a_first_that_made_patches() {
    let mut table = Table::warm();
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
